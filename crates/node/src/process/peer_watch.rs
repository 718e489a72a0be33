//! What a validator observes of each other member of its committee. It is only reported.

use std::collections::VecDeque;

use mojave_network::{Endpoint, LinkStatistics, Peer};
use mojave_types::{CommitteeSize, Micros, Round, ValidatorId};
use mojave_validator::Validator;

const SAMPLE_INTERVAL: Micros = 1_000_000;
/// A member is stalled if it has not reached the round that this validator had this long ago.
const STALL_TIMEOUT: Micros = 10_000_000;
/// A correct member may trail by this many rounds, however long they take.
const TOLERATED_LAG_ROUNDS: u64 = 4;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Traffic {
    pub sent_bytes: u64,
    pub received_bytes: u64,
}

#[derive(Clone, Debug)]
pub(super) struct PeerSample {
    pub id: ValidatorId,
    pub link: LinkStatistics,
    pub traffic: Traffic,
    /// It is 0 until the member has claimed a round.
    pub lag_rounds: u64,
    /// Whether it takes no part in the recent rounds, as when it is paused or catches up.
    pub is_stalled: bool,
}

pub(super) struct PeerWatch {
    id: ValidatorId,
    committee_size: CommitteeSize,
    /// By validator index.
    traffic: Vec<Traffic>,
    /// The time and this validator's round at each sample within `STALL_TIMEOUT`, oldest first.
    recent_rounds: VecDeque<(Micros, Round)>,
    due_at: Micros,
}

impl PeerWatch {
    pub fn new(id: ValidatorId, committee_size: CommitteeSize) -> Self {
        let traffic = vec![Traffic::default(); committee_size.0];
        Self { id, committee_size, traffic, recent_rounds: VecDeque::new(), due_at: 0 }
    }

    /// Returns `None` unless `peer` is in this committee.
    pub fn get_traffic_mut(&mut self, peer: Peer) -> Option<&mut Traffic> {
        match peer {
            Peer::Validator(id) if id.shard == self.id.shard => self.traffic.get_mut(id.index.index()),
            _ => None,
        }
    }

    pub fn poll(&mut self, get_round: impl FnOnce() -> Round, now: Micros) {
        if now >= self.due_at {
            self.due_at = now.saturating_add(SAMPLE_INTERVAL);
            self.recent_rounds.retain(|(time, _)| now - time < STALL_TIMEOUT);
            self.recent_rounds.push_back((now, get_round()));
        }
    }

    /// In an idle committee no member is stalled, because one that has caught up there has no reason to say so.
    fn is_stalled(&self, claimed_round: Round) -> bool {
        let rounds = self.recent_rounds.front().zip(self.recent_rounds.back());
        claimed_round > Round(0)
            && rounds.is_some_and(|((_, oldest), (_, newest))| {
                oldest < newest && oldest.0.saturating_sub(claimed_round.0) > TOLERATED_LAG_ROUNDS
            })
    }

    pub fn list_peers(&self, validator: &Validator, endpoint: &mut Endpoint) -> Vec<PeerSample> {
        let own_round = validator.get_round();
        let sample_peer = |index| {
            let (id, claimed_round) = (ValidatorId { index, ..self.id }, validator.get_claimed_round(index));
            PeerSample {
                id,
                link: endpoint.read_link_statistics(id),
                traffic: self.traffic[id.index.index()],
                lag_rounds: if claimed_round == Round(0) {
                    0
                } else {
                    own_round.0.saturating_sub(claimed_round.0)
                },
                is_stalled: self.is_stalled(claimed_round),
            }
        };
        self.committee_size
            .members()
            .iter()
            .filter(|index| *index != self.id.index)
            .map(sample_peer)
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use mojave_types::{ShardId, ValidatorIndex};

    use super::*;

    #[test]
    fn member_is_stalled_only_while_rounds_advance_without_it() {
        let id = ValidatorId { shard: ShardId(0), index: ValidatorIndex(0) };
        let mut watch = PeerWatch::new(id, CommitteeSize(4));
        let list_verdicts =
            |watch: &PeerWatch| [0, 105, 106, u64::MAX].map(|round| watch.is_stalled(Round(round)));
        (0..=20).for_each(|time_s| watch.poll(|| Round(10 * time_s), time_s * SAMPLE_INTERVAL));
        assert_eq!(list_verdicts(&watch), [false, true, false, false]);
        (21..=30).for_each(|time_s| watch.poll(|| Round(200), time_s * SAMPLE_INTERVAL));
        assert_eq!(list_verdicts(&watch), [false; 4]);
    }
}
