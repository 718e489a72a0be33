//! The limits on what a peer can make a validator do.

use mojave_sync::{Message, Output, SectionSet, SnapshotId, Subject, Tuning};
use mojave_types::storage::Partition;
use mojave_types::{Height, Micros, MoveId, ValidatorId};

use crate::cluster::{Cluster, DESTINATION, SECOND, SOURCE, create_tuning, get_id};
use crate::moves::Exports;
use crate::rows::Flush;
use crate::state_sync::sync_to_newest;

fn deliver(cluster: &mut Cluster, from: ValidatorId, to: ValidatorId, message: Message) {
    cluster.call(to, |service, now| service.handle_message(from, message, now));
}

fn create_chunk_request(subject: Subject, index: u32) -> Message {
    Message::GetChunk { subject, index, start_key: Vec::new(), sections: SectionSet::default() }
}

fn create_scan_request(height: Height, partitions: &[Partition]) -> Message {
    let sections = SectionSet::from_partitions(partitions);
    let subject = Subject::Snapshot(SnapshotId { height, sections: sections.compute_digest() });
    Message::GetManifest { subject, first_index: u32::MAX, sections: Some(sections) }
}

#[test]
fn requests_of_the_wrong_shard_or_for_unknown_subjects_start_no_job() {
    let mut cluster = Cluster::new(4, create_tuning(), 1);
    Exports::new(&mut cluster, &[100]);
    let (member, stranger, now) = (get_id(SOURCE, 1), get_id(DESTINATION, 0), cluster.now);
    let service = &mut cluster.nodes.get_mut(&get_id(SOURCE, 0)).unwrap().service;
    let create_subject = |height| Subject::Snapshot(SnapshotId { height, sections: Default::default() });
    for (from, subject) in [
        (member, create_subject(Height::MAX)),
        (member, Subject::Move(MoveId(0))),
        (stranger, Subject::Move(MoveId(u32::MAX))),
    ] {
        let manifest_request = Message::GetManifest { subject, first_index: 0, sections: None };
        for (request, index) in [(manifest_request, None), (create_chunk_request(subject, 7), Some(7))] {
            service.handle_message(from, request, now);
            service.poll(now);
            let expected = Message::Unavailable { subject, index };
            assert!(
                matches!(&service.take_outputs()[..], [Output::Send { message, .. }] if *message == expected)
            );
        }
    }
    for message in [
        Message::Chunk { subject: Subject::Move(MoveId(0)), index: 0, bytes: vec![1] },
        Message::GetOffer { search_id: 0, base: Height(0), above: Height(0), min_height: Height(1) },
        Message::Probe { sent_at: 0 },
        create_scan_request(Height(2), &[Partition(0)]),
        create_chunk_request(create_subject(Height(2)), 0),
    ] {
        service.handle_message(stranger, message, now);
        service.poll(now);
        assert!(service.take_outputs().is_empty());
    }
}

#[test]
fn a_flood_of_requests_is_bounded_and_starves_neither_another_peer_nor_a_later_move() {
    for (other_move, max_position) in [(MoveId(0), 5), (MoveId(1), 8)] {
        let mut cluster = Cluster::new(4, create_tuning(), 1);
        Exports::new(&mut cluster, &[3000, 100]);
        let (server, flooder, other) = (get_id(SOURCE, 0), get_id(DESTINATION, 0), get_id(DESTINATION, 1));
        cluster.call(server, |service, now| {
            for index in 0..10_000 {
                service.handle_message(
                    flooder,
                    create_chunk_request(Subject::Move(MoveId(0)), index % 400),
                    now,
                );
            }
            service.handle_message(other, create_chunk_request(Subject::Move(other_move), 0), now);
        });
        cluster.run_until(Cluster::is_idle);
        assert!(cluster.count_chunks_sent_to(flooder) <= 68);
        assert!(cluster.sent_chunks.iter().position(|(_, to, _)| *to == other).unwrap() <= max_position);
    }
}

#[test]
fn a_peer_that_requests_ever_new_scans_gets_only_its_budget() {
    let mut cluster = Cluster::new(4, Tuning { max_served_bytes_per_s: 170_000, ..create_tuning() }, 1);
    let (server, peer) = (get_id(SOURCE, 0), get_id(SOURCE, 1));
    cluster.flush_all(&[server], &Flush::new(Height(1), &[Partition(0)], 3000));
    for number in 2..10_000 {
        deliver(
            &mut cluster,
            peer,
            server,
            create_scan_request(Height(1), &[Partition(0), Partition(number)]),
        );
        cluster.run_for(SECOND / 1000);
    }
    // A job costs 17 kB. Each repeated one takes the budget of 6.4 s.
    assert_eq!(cluster.get_node(server).job_count, 5);
}

#[test]
fn a_peer_that_requests_the_same_rows_again_gets_a_small_part_of_its_budget() {
    let mut cluster = Cluster::new(4, Tuning::default(), 1);
    let (server, peer) = (get_id(SOURCE, 0), get_id(SOURCE, 1));
    cluster.flush_all(&[server], &Flush::new(Height(1), &[Partition(0)], 3000));
    let subject = Subject::Snapshot(SnapshotId { height: Height(1), sections: Default::default() });
    for index in 0..10_000 {
        let sections = SectionSet::from_partitions(&[Partition(0)]);
        deliver(
            &mut cluster,
            peer,
            server,
            Message::GetChunk { subject, index, start_key: Vec::new(), sections },
        );
        cluster.run_for(SECOND / 1000);
    }
    let sent_bytes: usize = cluster.sent_chunks.iter().map(|(.., size_bytes)| size_bytes).sum();
    assert!((30_000_000..45_000_000).contains(&sent_bytes), "{sent_bytes} bytes in 10 s");
}

/// Returns the simulated duration of a state sync, after the laggard has had its peers scan `partitions` of that snapshot
/// and has waited for `pause`.
fn measure_sync_after_scan(partitions: &[Partition], pause: Micros) -> Micros {
    let mut cluster = Cluster::new(4, Tuning { max_served_bytes_per_s: 10_000_000, ..create_tuning() }, 1);
    let members = cluster.list_members(DESTINATION);
    let (laggard, all_partitions) = (members[0], Vec::from_iter((0..100).map(Partition)));
    cluster.flush_all(&members[1..], &Flush::new(Height(1), &all_partitions, 40));
    for &server in members[1..].iter().filter(|_| !partitions.is_empty()) {
        deliver(&mut cluster, laggard, server, create_scan_request(Height(1), partitions));
    }
    cluster.run_until(Cluster::is_idle);
    cluster.run_for(pause);
    let started_at = cluster.now;
    sync_to_newest(&mut cluster, laggard);
    cluster.now - started_at
}

fn assert_sync_is_not_throttled_after_scan(partitions: &[Partition], pause: Micros) {
    let [duration, usual_duration] =
        [partitions, &[]].map(|partitions| measure_sync_after_scan(partitions, pause));
    assert!(
        duration < 2 * usual_duration,
        "the download is throttled: {duration} us instead of {usual_duration}"
    );
}

#[test]
fn a_peer_that_has_read_only_the_last_rows_of_a_snapshot_downloads_it_with_its_whole_budget() {
    assert_sync_is_not_throttled_after_scan(&[Partition(99)], 0);
}

#[test]
fn a_peer_that_has_paused_after_reading_most_of_a_snapshot_downloads_it_with_its_whole_budget() {
    // That pass takes about 90 s at the rate of repeated reads.
    assert_sync_is_not_throttled_after_scan(&Vec::from_iter((1..100).map(Partition)), 120 * SECOND);
}

/// See journal/bugs/flooder-downloads-slowly.md.
#[test]
#[should_panic(expected = "the download is throttled")]
fn a_peer_that_has_read_most_of_a_snapshot_downloads_it_with_its_whole_budget() {
    assert_sync_is_not_throttled_after_scan(&Vec::from_iter((1..100).map(Partition)), 0);
}

#[test]
fn default_lease_retains_one_gibibyte_of_the_log() {
    let mut cluster = Cluster::new(4, create_tuning(), 1);
    let (server, peer) = (get_id(SOURCE, 0), get_id(SOURCE, 1));
    // Each flush follows 100 MB of log.
    let get_height = |flush_index: u64| Height(flush_index * 1_000_000);
    for flush_index in 1..20 {
        cluster.flush_all(&[server], &Flush::new(get_height(flush_index), &[], 5));
        let request =
            Message::GetOffer { search_id: 0, base: Height(0), above: Height(0), min_height: Height(1) };
        deliver(&mut cluster, peer, server, request);
        deliver(&mut cluster, peer, server, Message::RenewLease { height: Some(get_height(1)) });
        cluster.run_for(10 * SECOND);
        let expected = (100 * get_height(flush_index - 1).0).saturating_sub(1 << 30);
        assert_eq!(cluster.get_node(server).released_before, expected, "after flush {flush_index}");
    }
}

#[test]
fn a_peer_keeps_two_snapshots_and_a_bounded_log_until_it_stops_renewing() {
    let mut cluster = Cluster::new(4, Tuning { max_leased_log_bytes: 500, ..create_tuning() }, 1);
    let (server, peer) = (get_id(SOURCE, 0), get_id(SOURCE, 1));
    for height in 1..40 {
        cluster.flush_all(&[server], &Flush::new(Height(height), &[], 5));
        let (search_id, leased_height) = (height / 7, Height(height / 10 * 10));
        deliver(&mut cluster, peer, server, Message::RenewLease { height: Some(leased_height) });
        let request =
            Message::GetOffer { search_id, base: Height(0), above: Height(0), min_height: Height(1) };
        deliver(&mut cluster, peer, server, request);
        cluster.run_for(10 * SECOND);
        let node = cluster.get_node(server);
        assert_eq!(node.released_before, 100 * height.saturating_sub(6), "at height {height}");
        assert!(node.store.list_checkpoints().len() <= 4, "at height {height}");
    }
    assert_eq!(cluster.get_node(server).store.list_checkpoints().len(), 4);
    cluster.run_until(Cluster::is_idle);
    let node = cluster.get_node(server);
    assert_eq!((node.store.list_checkpoints().len(), node.released_before), (2, 3800));
}
