//! Running the committer, logging its decisions, raising the floor and handing out commits.

use mojave_types::storage::{Log, LogPosition};
use mojave_types::{Round, encode};

use super::Consensus;
use crate::committer::Block;
use crate::record::{Decision, DecisionKind, Record};
use crate::{Commit, VertexId};

/// After this many rounds without payload, a block becomes a commit anyway. The log is released only at
/// snapshots, so a Byzantine validator could otherwise fill the disk by keeping an idle committee running.
const MAX_EMPTY_ROUNDS: u64 = 1024;

impl Consensus {
    pub(super) fn complete_vertices(&mut self) {
        for node in self.dag.complete_vertices() {
            self.proposer.follow_vertex(node.vertex());
            if !node.vertex().batches.is_empty() && !self.committer.position().is_committed(node.id()) {
                self.proposer.uncommitted_vertices.insert(node.id());
            }
        }
    }

    pub(super) fn decide_blocks(&mut self, log: &mut dyn Log) {
        loop {
            self.complete_vertices();
            let (dag, coins) = (&self.dag, &mut self.coins);
            let Some(block) = self.committer.decide_block(dag, &mut |round| coins.compute_coin(round, dag))
            else {
                return;
            };
            tracing::debug!(round = %block.last_leader.round, vertex_count = block.vertices.len(), eligible = %format_args!("{:b}", self.committer.eligible().0), "decided");
            self.log_decision(Some(&block), log);
            self.apply_position();
        }
    }

    /// Logs the committer's position after `block`, or after a jump if there is no block.
    pub(super) fn log_decision(&mut self, block: Option<&Block>, log: &mut dyn Log) {
        let position = self.committer.position().clone();
        let list_batches = |id: &VertexId| {
            let (id, digests) =
                (*id, self.dag.get_node(*id).into_iter().flat_map(|node| &node.vertex().batches));
            digests.map(move |digest| (id, *digest))
        };
        let batches: Vec<_> =
            block.into_iter().flat_map(|block| &block.vertices).flat_map(list_batches).collect();
        self.log_index.set_floor(position.floor);
        let replay_from =
            self.batches.raise_horizon(self.log_index.find_first_position().unwrap_or(log.get_end()));
        let previous_round = self.commits.get_commit_round();
        let kind = match block {
            None => DecisionKind::Jump,
            Some(_) if batches.is_empty() && position.round < previous_round + MAX_EMPTY_ROUNDS => {
                DecisionKind::Empty
            }
            Some(_) => DecisionKind::Commit,
        };
        let decision = Decision {
            position,
            kind,
            previous_round,
            leader_round: block.map_or(Round(0), |block| block.last_leader.round),
            timestamp_ms: block.map_or(0, |block| block.timestamp_ms),
            batches,
            replay_from: replay_from.0,
            signing: self.fence.state,
        };
        let record_position = Record::Decision(Box::new(decision.clone())).append_to(log);
        self.commits.push_decision(&decision, record_position, log.get_end());
        self.fetcher.needs_commit_scan = true;
        // A vertex that this block commits may also be below the new floor, where the position forgets it.
        for id in block.into_iter().flat_map(|block| &block.vertices).filter(|id| id.author == self.own_index)
        {
            self.proposer.forget_batches(id.round);
        }
    }

    /// Evicts what the committer's position no longer needs.
    pub(super) fn apply_position(&mut self) {
        let position = self.committer.position();
        let floor = position.floor;
        self.proposer.apply_position(position, self.own_index);
        self.coins.evict_before(position.round);
        self.dag.raise_floor(floor);
        self.fetcher.evict_before(floor);
    }

    /// Returns the next block with payload, once all of its batches are held.
    pub fn next_commit(&mut self, log: &mut dyn Log) -> Option<Commit> {
        let decision = self.commits.load_decisions(log).front()?;
        if !decision.batches.iter().all(|(_, digest)| self.batches.is_logged(digest)) {
            return None;
        }
        let read_batch =
            |(id, digest): &(VertexId, _)| Some((id.author, self.batches.read_batch(digest, log)?));
        let batches = decision.batches.iter().map(read_batch).collect::<Option<_>>()?;
        let (decision, record_end) = self.commits.pop_decision()?;
        decision.batches.iter().for_each(|(_, digest)| self.batches.evict_batch(digest));
        if self.commits.count_pending() > 0 {
            self.fetcher.needs_commit_scan = true;
            self.request_poll();
        }
        if log.get_durable_end() < record_end {
            log.request_sync();
        }
        Some(Commit {
            round: decision.leader_round,
            timestamp_ms: decision.timestamp_ms,
            eligible: decision.position.compute_eligible(self.size),
            batches,
            position: encode(&decision.position),
            durable_after: record_end,
            replay_from: LogPosition(decision.replay_from),
        })
    }

    /// Lets the log delete records before `before`, the `replay_from` of the oldest retained snapshot.
    /// Whatever `before` is, the records that a restart from the newest returned commit needs are kept.
    pub fn release_log(&mut self, before: LogPosition, log: &mut dyn Log) {
        let (before, oldest_round) = self.commits.release_before(before);
        self.log_index.set_oldest_round(oldest_round);
        self.batches.release_before(before);
        self.fetcher.needs_commit_scan = true;
        self.request_poll();
        log.release_before(before);
    }
}
