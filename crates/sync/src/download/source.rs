//! What one download knows about a peer, and which peer it asks for a chunk.

use mojave_types::{Micros, ValidatorId};

use super::requests::RequestTable;
use crate::chunk::parts::PartialChunks;
use crate::output::Outbox;

#[derive(Default)]
pub struct Source {
    pub is_backup: bool,
    pub is_corrupt: bool,
    /// Whether its last reply was a refusal.
    pub is_refusing: bool,
    pub failed_at: Micros,
    pub retry_at: Micros,
    pub partial_chunks: PartialChunks,
}

/// Returns one of `sources` that has room for a request. All downloaders prefer the same one, which then reads the chunk
/// once. Sources that failed since `progressed_at` come last, the earliest failure first, so that every source is asked
/// whatever the timers are.
pub fn choose_source<'a>(
    sources: impl Iterator<Item = (&'a ValidatorId, &'a Source)>,
    is_preferred: impl Fn(ValidatorId) -> bool,
    chunk_number: u64,
    requests: &RequestTable,
    progressed_at: Micros,
    now: Micros,
    outbox: &mut Outbox,
) -> Option<ValidatorId> {
    let usable = sources.filter(|(id, source)| {
        !source.is_corrupt
            && outbox.poll_timer(source.retry_at, now)
            && requests.poll_window(**id, now, outbox)
    });
    let rank_source = |(id, source): &(&ValidatorId, &Source)| {
        let recent_failure = Some(source.failed_at).filter(|time| *time >= progressed_at);
        (recent_failure, !is_preferred(**id), compute_rendezvous_weight(chunk_number, **id))
    };
    usable.min_by_key(rank_source).map(|(id, _)| *id)
}

/// A multiplicative hash, which spreads chunks evenly over any subset of a committee.
pub fn compute_rendezvous_weight(chunk_number: u64, id: ValidatorId) -> u64 {
    const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
    let mix = |value: u64| (value ^ value >> 32).wrapping_mul(GOLDEN_RATIO);
    mix(mix(mix(chunk_number) ^ u64::from(id.index.0)))
}
