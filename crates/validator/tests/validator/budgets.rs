//! What floods get from a validator, and what it tells those that it refuses.

use mojave_sync::{Message as SyncMessage, Subject};
use mojave_types::archive::{ArchiveReply, ArchiveRequest};
use mojave_types::volume::VolumeKey;
use mojave_types::{
    ClientId, ClientMessage, Height, MoveId, Operation, OverloadCause, ProtocolVersion, Query, Refusal,
    ServerMessage, encode,
};
use mojave_validator::PeerMessage;
use mojave_volume::{Extent, Message as VolumeMessage, PageRequest};

use crate::committee::{ACCOUNT, Committee};

fn start_committee() -> Committee {
    Committee::start(ProtocolVersion::LATEST, [ProtocolVersion::LATEST; 4])
}

#[test]
fn peer_that_exhausts_its_budget_does_not_affect_another_peer() {
    let mut committee = start_committee();
    committee.open_accounts(0..1);
    let request = PeerMessage::GetCertificate { certified: Height(0), executed: Height(1) };
    committee
        .in_flight
        .extend(std::iter::repeat_n((1, 0, request.clone()), 100_000).chain([(2, 0, request)]));
    committee.run_for_ms(1);
    let count_replies = |index| {
        let messages = committee.in_flight.iter();
        messages
            .filter(|(_, to, message)| *to == index && matches!(message, PeerMessage::Certificate(_)))
            .count()
    };
    assert!((1..5000).contains(&count_replies(1)), "{} requests were answered", count_replies(1));
    assert_eq!(count_replies(2), 1);
}

#[test]
fn repeated_requests_for_offers_are_bounded_and_do_not_starve_chunk_requests() {
    let mut committee = start_committee();
    let subject = Subject::Move(MoveId(0));
    let offer_request =
        SyncMessage::GetOffer { search_id: 0, base: Height(0), above: Height(0), min_height: Height(1) };
    let chunk_request =
        SyncMessage::GetChunk { subject, index: 7, start_key: Vec::new(), sections: Default::default() };
    let requests = std::iter::repeat_n(offer_request, 1000).chain([chunk_request]);
    committee.in_flight.extend(requests.map(|request| (1, 0, PeerMessage::Sync(request))));
    committee.run_for_ms(1);
    let count_replies = |is_expected: &dyn Fn(&SyncMessage) -> bool| {
        let messages = committee.in_flight.iter();
        messages
            .filter(|(_, to, message)| {
                *to == 1 && matches!(message, PeerMessage::Sync(reply) if is_expected(reply))
            })
            .count()
    };
    let offer_count = count_replies(&|reply| matches!(reply, SyncMessage::Offer { .. }));
    assert!((1..50).contains(&offer_count), "{offer_count} replies");
    assert_eq!(count_replies(&|reply| *reply == SyncMessage::Unavailable { subject, index: Some(7) }), 1);
}

#[test]
fn requests_for_volumes_are_charged_for_their_replies() {
    let mut committee = start_committee();
    let request = PageRequest { root: Default::default(), key: VolumeKey::MIN, extent: Extent::Node };
    let message = PeerMessage::Volume(VolumeMessage::GetPages(request));
    committee.in_flight.extend(std::iter::repeat_n((1, 0, message.clone()), 1000).chain([(2, 0, message)]));
    committee.run_for_ms(1);
    let count_replies = |index| {
        let messages = committee.in_flight.iter();
        messages.filter(|(_, to, message)| *to == index && matches!(message, PeerMessage::Volume(_))).count()
    };
    assert!((1..100).contains(&count_replies(1)), "{} requests were answered", count_replies(1));
    assert_eq!(count_replies(2), 1);
}

/// Floods validator 0 with messages of distinct ids for a second, and asserts that a second client is served within
/// 20 ms throughout. Returns the number and the size of the replies to the flood.
fn send_flood(committee: &mut Committee, create_message: impl Fn(u64) -> ClientMessage) -> (usize, usize) {
    let (mut reply_count, mut size_bytes) = (0, 0);
    for id in 0..50 {
        (0..100).for_each(|offset| committee.send_message(1, create_message(100 * id + offset)));
        committee.send_message(2, ClientMessage::GetStatus { id });
        committee.run_for_ms(20);
        assert_eq!(committee.replies.extract_if(.., |(client, _)| *client == ClientId(2)).count(), 1);
        for (_, reply) in committee.replies.drain(..) {
            reply_count += usize::from(!matches!(reply, ServerMessage::ReadDropped { .. }));
            size_bytes += encode(&reply).len();
        }
    }
    (reply_count, size_bytes)
}

#[test]
fn scans_are_charged_for_their_rows_and_blocks_for_their_bytes() {
    let mut committee = start_committee();
    committee.open_accounts(0..1000);
    let height = committee.get_status(0).certified_height;
    let [short_count, long_count] = [10, 1000].map(|limit| {
        let queries = vec![Query::Accounts { bucket: ACCOUNT.bucket(), after: None, limit }];
        send_flood(&mut committee, |id| ClientMessage::Read { id, height, queries: queries.clone() }).0
    });
    assert_eq!(short_count, 5000);
    assert!((100..=510).contains(&long_count), "{long_count} scans of 1,000 rows were served in a second");

    let (_, size_bytes) =
        send_flood(&mut committee, |id| ClientMessage::GetBlocks { id, first_height: Height(1) });
    assert!((20_000_000..100_000_000).contains(&size_bytes), "{size_bytes} bytes were sent in a second");
}

#[test]
fn resends_and_answered_series_do_not_fill_the_queue_of_an_idle_shard() {
    let mut committee = start_committee();
    let queries = vec![Query::Accounts { bucket: ACCOUNT.bucket(), after: None, limit: 1 }; 8];
    for id in 0..100 {
        let message =
            ClientMessage::ReadFrom { id, min_height: Height(0), height_count: 2, queries: queries.clone() };
        (0..50).for_each(|_| committee.send_message(1, message.clone()));
        // One step per job, for the accounts and for their balances, and one for the reply.
        committee.run_for_ms(3);
        let replies = std::mem::take(&mut committee.replies);
        assert!(matches!(replies[..], [(_, ServerMessage::AnswersAt { .. })]), "read {id} got {replies:?}");
    }
}

#[test]
fn validator_that_recovers_names_that_as_the_cause_of_its_refusal() {
    let mut committee = start_committee();
    committee.restart_member(0, ProtocolVersion::LATEST);
    committee.submit_operation(Operation::Transfer { to: ACCOUNT, amount: 1 });
    committee.run_for_ms(1);
    let expected = Refusal::from(OverloadCause::NotReady);
    assert!(
        matches!(committee.replies[..], [(_, ServerMessage::Refused { refusal, .. })] if refusal == expected)
    );
}

#[test]
fn flood_of_archive_queries_does_not_block_the_archiver() {
    const ARCHIVER: u64 = 0;
    const FLOOD_CONNECTION_COUNT: u64 = 100;
    const ROUND_COUNT: usize = 5;
    let mut committee = start_committee();
    let message = ClientMessage::Archive(ArchiveRequest::GetBacklog);
    for _ in 0..ROUND_COUNT {
        // The archiver asks every 2 s. The flood has 10,000 messages per second.
        for step in 0..2000 {
            for offset in 0..10 {
                committee.send_message(1 + (10 * step + offset) % FLOOD_CONNECTION_COUNT, message.clone());
            }
            if step == 1000 {
                committee.send_message(ARCHIVER, message.clone());
            }
            committee.run_for_ms(1);
        }
    }
    committee.run_for_ms(5000);
    let is_backlog =
        |reply: &ServerMessage| matches!(reply, ServerMessage::Archive(ArchiveReply::Backlog(_)));
    let replies =
        committee.replies.iter().filter(|(client, reply)| client.0 == ARCHIVER && is_backlog(reply));
    assert_eq!(replies.count(), ROUND_COUNT);
}

#[test]
fn replies_from_the_disk_count_toward_the_rate_of_all_replies() {
    let mut committee = start_committee();
    committee.open_accounts(0..1000);
    while committee.get_status(0).certified_height < Height(100) {
        committee.submit_operation(Operation::Transfer { to: ACCOUNT, amount: 0 });
        committee.run_for_ms(10);
    }
    committee.run_for_ms(1000);
    let recent_height = committee.get_status(0).certified_height;
    committee.open_accounts(1000..2000);
    let mut size_bytes = 0;
    for id in 0..1000 {
        for (client, first_height) in [(1, Height(1)), (2, recent_height)] {
            committee.send_message(client, ClientMessage::GetBlocks { id, first_height });
        }
        committee.run_for_ms(1);
        size_bytes += committee.replies.drain(..).map(|(_, reply)| encode(&reply).len()).sum::<usize>();
    }
    // The rate is 83 MB/s, after a burst.
    assert!((50_000_000..85_000_000).contains(&size_bytes), "{size_bytes} bytes were sent in a second");
}
