//! The limits on what a peer can make a validator do.

use mojave_sync::{Message, Output, Part, Subject, Tuning};
use mojave_types::{Height, MoveId, ValidatorId};

use crate::cluster::{Cluster, DESTINATION, SECOND, SOURCE, create_tuning, get_id};
use crate::moves::Exports;
use crate::rows::Flush;

fn deliver(cluster: &mut Cluster, from: ValidatorId, to: ValidatorId, message: Message) {
    cluster.call(to, |service, now| service.handle_message(from, message, now));
}

#[test]
fn requests_of_the_wrong_shard_or_for_unknown_parts_are_answered_without_a_job() {
    let mut cluster = Cluster::new(4, create_tuning(), 1);
    Exports::new(&mut cluster, &[100]);
    let (member, stranger, now) = (get_id(SOURCE, 1), get_id(DESTINATION, 0), cluster.now);
    let service = &mut cluster.nodes.get_mut(&get_id(SOURCE, 0)).unwrap().service;
    for (from, subject, part) in [
        (stranger, Subject::Snapshot(Height(2)), Part::Manifest),
        (member, Subject::Snapshot(Height::MAX), Part::Manifest),
        (member, Subject::Move(MoveId(0)), Part::Manifest),
        (stranger, Subject::Move(MoveId(u32::MAX)), Part::Manifest),
        (stranger, Subject::Move(MoveId(0)), Part::Chunk(u32::MAX)),
    ] {
        service.handle_message(from, Message::Request { subject, part }, now);
        let expected = Message::Unavailable { subject, part };
        assert!(
            matches!(&service.take_outputs()[..], [Output::Send { message, .. }] if *message == expected)
        );
        service.handle_message(from, Message::Data { subject, part, bytes: vec![1] }, now);
        service.handle_message(stranger, Message::GetOffers { above: Height(0), is_renewal: false }, now);
        assert!(service.take_outputs().is_empty());
    }
}

#[test]
fn a_flood_of_requests_is_bounded_and_does_not_starve_another_peer() {
    let mut cluster = Cluster::new(4, create_tuning(), 1);
    Exports::new(&mut cluster, &[3000]);
    let (server, flooder, other) = (get_id(SOURCE, 0), get_id(DESTINATION, 0), get_id(DESTINATION, 1));
    let create_request =
        |index| Message::Request { subject: Subject::Move(MoveId(0)), part: Part::Chunk(index) };
    (0..10_000).for_each(|index| deliver(&mut cluster, flooder, server, create_request(index % 400)));
    deliver(&mut cluster, other, server, create_request(0));
    cluster.run_until(Cluster::is_idle);
    assert!(cluster.count_chunks_sent_to(flooder) <= 68);
    assert!(cluster.sent_parts.iter().position(|(_, to, _)| *to == other).unwrap() <= 5);
}

#[test]
fn a_peer_keeps_a_snapshot_and_its_log_only_for_a_bounded_time() {
    let tuning =
        Tuning { max_log_lease_duration: 35 * SECOND, max_lease_duration: 65 * SECOND, ..create_tuning() };
    let mut cluster = Cluster::new(4, tuning, 1);
    let (server, peer) = (get_id(SOURCE, 0), get_id(SOURCE, 1));
    for height in 1..12 {
        cluster.flush_all(&[server], &Flush::new(Height(height), &[], 5));
        deliver(
            &mut cluster,
            peer,
            server,
            Message::Request { subject: Subject::Snapshot(Height(1)), part: Part::Manifest },
        );
        cluster.run_for(10 * SECOND);
        let node = cluster.get_node(server);
        assert_eq!(node.released_before > 100, height >= 5, "at height {height}");
        assert_eq!(node.store.list_checkpoints().len() == 3, (3..8).contains(&height), "at height {height}");
    }
}
