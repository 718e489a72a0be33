//! Measures how long peers take to deliver requested batches and rounds.
//!
//! When this validator's own link is full, all replies are late, and asking another peer would only queue another
//! copy on that link. See `journal/congestion.md`.

use std::collections::BTreeMap;

use mojave_crypto::Digest;
use mojave_types::{CommitteeSize, Micros, ValidatorIndex};

/// A timeout is at most this many times the limit of the retry timeout.
const MAX_DELAY_FACTOR: u64 = 16;
/// Per peer. Further requests are not timed.
const MAX_TIMED_REQUESTS: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Subject {
    Batch(Digest),
    Rounds,
}

#[derive(Clone, Default)]
struct Peer {
    request_times: BTreeMap<Subject, Micros>,
    /// The arrival time and the delay of the newest reply.
    newest_reply: (Micros, Micros),
}

pub(crate) struct ReplyTimes {
    size: CommitteeSize,
    peers: Vec<Peer>,
    /// Longer delays are not measured, and older replies do not count.
    max_delay: Micros,
}

impl ReplyTimes {
    pub fn new(size: CommitteeSize, retry_limit: Micros) -> Self {
        let mut times = Self { size, peers: vec![Peer::default(); size.0], max_delay: 0 };
        times.set_retry_limit(retry_limit);
        times
    }

    pub fn set_retry_limit(&mut self, retry_limit: Micros) {
        self.max_delay = retry_limit.saturating_mul(MAX_DELAY_FACTOR);
    }

    pub fn record_request(
        &mut self,
        peer: ValidatorIndex,
        subjects: impl Iterator<Item = Subject>,
        now: Micros,
    ) {
        let request_times = &mut self.peers[peer.index()].request_times;
        request_times.retain(|_, time| now.saturating_sub(*time) < self.max_delay);
        for subject in subjects {
            // After a repeated request the delay is too short at worst. Timing the first would measure an outage.
            if request_times.len() < MAX_TIMED_REQUESTS || request_times.contains_key(&subject) {
                request_times.insert(subject, now);
            }
        }
    }

    pub fn record_reply(&mut self, peer: ValidatorIndex, subject: Subject, now: Micros) {
        let peer = &mut self.peers[peer.index()];
        if let Some(time) = peer.request_times.remove(&subject) {
            peer.newest_reply = (now, now.saturating_sub(time));
        }
    }

    /// Returns twice a delay that f+1 peers have recently had, and so at least one honest peer.
    pub fn compute_timeout(&self, now: Micros) -> Micros {
        let get_timeout = |peer: &Peer| {
            let (arrival, timeout) = (peer.newest_reply.0, peer.newest_reply.1.saturating_mul(2));
            if now.saturating_sub(arrival) < self.max_delay { timeout } else { 0 }
        };
        let mut timeouts: Vec<_> = self.peers.iter().map(get_timeout).collect();
        timeouts.sort_unstable();
        timeouts[self.size.0 - self.size.weak_quorum()].min(self.max_delay)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeout_needs_more_than_f_slow_peers_and_expires() {
        let mut times = ReplyTimes::new(CommitteeSize(4), 1_000_000);
        for (peer, expected_timeout) in [(ValidatorIndex(1), 0), (ValidatorIndex(2), 6_000_000)] {
            times.record_request(peer, [Subject::Rounds].into_iter(), 0);
            times.record_reply(peer, Subject::Rounds, 3_000_000);
            assert_eq!(times.compute_timeout(3_000_000), expected_timeout);
        }
        assert_eq!(times.compute_timeout(19_000_000), 0);
    }
}
