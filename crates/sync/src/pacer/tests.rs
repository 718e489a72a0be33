//! The queue of an endless upload on a slow link, while f peers answer probes falsely.

use std::collections::BTreeMap;
use std::sync::Arc;

use mojave_types::testing::build_genesis;
use mojave_types::{Network, ShardId, ValidatorIndex};

use super::*;
use crate::config::Tuning;
use crate::output::Output;

const LINK_BYTES_PER_S: u64 = 15_000_000;
const CHUNK_BYTES: u64 = 32 << 10;
const ROUND_TRIP: Micros = 50_000;
const START: Micros = 1_000_000;
const DURATION: Micros = 8_000_000;

/// Returns the longest queue in milliseconds, and the used percentage of the link. The f lowest indexes reply with a time
/// that gives the round trip `claim_round_trip(probe number)`.
fn run_upload(size: u8, claim_round_trip: fn(u64) -> Micros) -> (u64, u64) {
    let network = Arc::new(Network::new(build_genesis(1, size)).unwrap());
    let faulty_count = network.committee_size.max_faulty();
    let id = ValidatorId { shard: ShardId(0), index: ValidatorIndex(size - 1) };
    let mut pacer = Pacer::new(&Config { network, id, tuning: Tuning::default(), seed: [0; 32] });
    let (mut replies, mut probe_count) = (BTreeMap::new(), 0);
    let (mut idle_at, mut max_queue, mut sent_bytes) = (START, 0, 0);
    for now in (START..START + DURATION).step_by(500) {
        while let Some(reply) = replies.first_entry().filter(|reply| *reply.key() < (now, 0)) {
            let (from, sent_at) = reply.remove();
            pacer.handle_probe_reply(from, sent_at, now);
        }
        let (mut outbox, queue) = (Outbox::default(), idle_at.saturating_sub(now));
        while pacer.poll_credit(Direction::Upload, now, &mut outbox) {
            pacer.spend_bytes(Direction::Upload, CHUNK_BYTES as usize, now, &mut outbox);
            idle_at = idle_at.max(now) + CHUNK_BYTES * 1_000_000 / LINK_BYTES_PER_S;
            sent_bytes += CHUNK_BYTES;
        }
        pacer.poll(now, &mut outbox);
        for output in outbox.outputs {
            let Output::Send { to, message: Message::Probe { sent_at } } = output else { continue };
            probe_count += 1;
            let arrival = now + ROUND_TRIP + queue;
            let is_faulty = to.index.index() < faulty_count;
            let claimed_time = if is_faulty { arrival - claim_round_trip(probe_count) } else { sent_at };
            replies.insert((arrival, probe_count), (to, claimed_time));
        }
        max_queue = max_queue.max(queue);
    }
    (max_queue / 1000, 100 * sent_bytes / (LINK_BYTES_PER_S * DURATION / 1_000_000))
}

#[test]
fn peers_that_hide_the_queue_cannot_make_it_long() {
    let queues_ms = [4, 7, 10].map(|size| run_upload(size, |_| 0).0);
    assert!(queues_ms.iter().all(|queue_ms| *queue_ms < 400), "{queues_ms:?}");
}

#[test]
fn peers_that_invent_a_queue_cannot_idle_the_link() {
    let percents =
        [4, 7, 10].map(|size| run_upload(size, |number| if number < 10 { 0 } else { ROUND_TRIP }).1);
    assert!(percents.iter().all(|percent| *percent >= 70), "{percents:?}");
}

/// Returns the bytes that an endless upload sends in half a second, before any probe returns, with a turn every `interval`.
fn count_sent_bytes(interval: usize) -> u64 {
    let network = Arc::new(Network::new(build_genesis(1, 4)).unwrap());
    let id = ValidatorId { shard: ShardId(0), index: ValidatorIndex(0) };
    let mut pacer = Pacer::new(&Config { network, id, tuning: Tuning::default(), seed: [0; 32] });
    let (mut outbox, mut sent_bytes) = (Outbox::default(), 0);
    for now in (START..=START + 500_000).step_by(interval) {
        while pacer.poll_credit(Direction::Upload, now, &mut outbox) {
            pacer.spend_bytes(Direction::Upload, CHUNK_BYTES as usize, now, &mut outbox);
            sent_bytes += CHUNK_BYTES;
        }
        pacer.poll(now, &mut outbox);
    }
    sent_bytes
}

#[test]
fn late_turns_keep_the_rate_up_to_a_bounded_burst() {
    assert_eq!(count_sent_bytes(50_000), count_sent_bytes(500));
    assert!(count_sent_bytes(500_000) < MAX_CATCH_UP_BYTES + 5 * CHUNK_BYTES);
}
