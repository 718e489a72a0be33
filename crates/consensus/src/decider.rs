//! Runs the commit rule, logs its decisions and hands them out as commits.

use mojave_crypto::Digest;
use mojave_types::storage::{Log, LogPosition};
use mojave_types::{CommitteeSize, Round, ValidatorIndex, ValidatorSet, encode};

use crate::api::Commit;
use crate::batch::Batch;
use crate::batch_store::BatchStore;
use crate::coins::Coins;
use crate::commit_queue::CommitQueue;
use crate::committer::{Block, Committer};
use crate::dag::Dag;
use crate::planted::PlantedBug;
use crate::position::{GC_DEPTH, Position};
use crate::record::{Decision, DecisionKind, Record};
use crate::store::Store;
use crate::vertex::{Vertex, VertexId};

/// After this many rounds without payload, a block becomes a commit anyway. The log is released only at
/// snapshots, so a Byzantine validator could otherwise fill the disk by keeping an idle committee running.
const MAX_EMPTY_ROUNDS: u64 = 1024;

/// A batch that is named again after this many rounds is logged again.
const BATCH_REUSE_ROUNDS: u64 = 16;

pub(crate) struct Decider {
    size: CommitteeSize,
    committer: Committer,
    pub commits: CommitQueue,
    /// The newest prediction of the next commit, and the log position after everything that it rests on.
    prediction: Option<(Block, Position, LogPosition)>,
    /// `durable_after` of the newest consumed commit.
    pub consumed_durable_after: LogPosition,
}

/// Returns whether `block`, which leads to `position`, is executed. `previous_round` is `position.round` of the last commit.
pub(crate) fn is_commit(block: &Block, position: &Position, previous_round: Round) -> bool {
    !block.batches.is_empty() || position.round >= previous_round + MAX_EMPTY_ROUNDS
}

/// Returns the batches with their authors, unless one is not held.
fn read_batches(
    digests: &[(VertexId, Digest)],
    batch_store: &mut BatchStore,
    log: &mut dyn Log,
) -> Option<Vec<(ValidatorIndex, Batch)>> {
    if !digests.iter().all(|(_, digest)| batch_store.is_logged(digest)) {
        return None;
    }
    digests.iter().map(|(id, digest)| Some((id.author, batch_store.read_batch(digest, log)?))).collect()
}

impl Decider {
    pub fn new(size: CommitteeSize, position: Position) -> Self {
        Self {
            size,
            committer: Committer::new(size, GC_DEPTH, position),
            commits: CommitQueue::new(),
            prediction: None,
            consumed_durable_after: LogPosition(0),
        }
    }

    pub fn position(&self) -> &Position {
        self.committer.position()
    }

    pub fn eligible(&self) -> ValidatorSet {
        self.committer.eligible()
    }

    /// Returns the batches of `vertex`, each as often as a commit can contain it.
    pub fn list_ordered_batches(&self, vertex: &Vertex) -> Vec<Digest> {
        let config = self.position().version().find_config();
        let keeps_duplicates = config.is_none_or(|config| config.max_author_batches_per_commit.is_none());
        let digests = vertex.batches.iter().enumerate();
        digests
            .filter(|(index, digest)| keeps_duplicates || !vertex.batches[..*index].contains(digest))
            .map(|(_, digest)| *digest)
            .collect()
    }

    pub fn restart_at(&mut self, position: Position) {
        self.committer = Committer::new(self.size, GC_DEPTH, position);
        self.prediction = None;
    }

    /// Decides and logs the next block. The caller must then raise the floor of the DAG.
    pub fn decide_block(&mut self, store: &mut Store, coins: &mut Coins, log: &mut dyn Log) -> Option<Block> {
        let block =
            self.committer.decide_block(&store.dag, &mut |round| coins.compute_coin(round, &store.dag))?;
        tracing::debug!(round = %block.last_leader.round, vertex_count = block.vertices.len(), eligible = %format_args!("{:b}", self.eligible().0), "decided");
        self.log_decision(Some(&block), store, log);
        Some(block)
    }

    /// Predicts the next block if the proposal of `own_index` links all of its leaders, and no other is known not to.
    pub fn predict_block(&mut self, own_index: ValidatorIndex, dag: &Dag, coins: &mut Coins, log: &dyn Log) {
        let round = self.position().round + 1;
        let Some(own) = dag.get_node(VertexId { round, author: own_index }) else { return };
        // A replay of this log alone must find every leader certified.
        let has_proof = |author| {
            let entry = dag.get_entry(VertexId { round: round - 1, author });
            entry.is_some_and(|entry| entry.has_stored_proof(self.size))
        };
        if self.prediction.is_some() || !self.eligible().iter().all(has_proof) {
            return;
        }
        // A late validator's proposal may be left out of the DAG, with the only link to a leader.
        let nodes = || dag.iter_entries(round).filter_map(|(_, entry)| entry.node.as_ref());
        let omission_count = nodes().filter(|node| !self.eligible().is_subset(node.parent_set)).count();
        let ignores_links = PlantedBug::TentativeBlockWithoutLinks.is_selected();
        if omission_count <= self.size.max_faulty() || ignores_links {
            let linked = if ignores_links { self.eligible() } else { own.parent_set };
            let predicted =
                self.committer.predict_block(linked, dag, &mut |round| coins.compute_coin(round, dag));
            self.prediction = predicted.map(|(block, position)| (block, position, log.get_end()));
        }
    }

    /// Returns the predicted block if it is the next commit, has payload, and all of its batches are held. Its
    /// `replay_from` is not known yet.
    pub fn peek_prediction(&self, batch_store: &mut BatchStore, log: &mut dyn Log) -> Option<Commit> {
        self.build_predicted_commit(self.prediction.as_ref()?, batch_store, log)
    }

    /// Like [`Self::peek_prediction`], whatever the proposals of the next round link.
    pub fn peek_unlinked_prediction(
        &self,
        store: &mut Store,
        coins: &mut Coins,
        log: &mut dyn Log,
    ) -> Option<Commit> {
        let dag = &store.dag;
        let (block, position) = self
            .committer
            .predict_block(self.eligible(), dag, &mut |round| coins.compute_coin(round, dag))?;
        self.build_predicted_commit(&(block, position, log.get_end()), &mut store.batches, log)
    }

    /// Extends `log_end` over the batches of a commit and of all earlier ones. A batch may be fetched long after the
    /// prediction or the decision of a later commit, whose blocks depend on it too.
    fn compute_durable_after(
        &self,
        log_end: LogPosition,
        digests: &[(VertexId, Digest)],
        batch_store: &BatchStore,
    ) -> LogPosition {
        let positions = digests.iter().filter_map(|(_, digest)| batch_store.find_durable_position(digest));
        positions.fold(log_end.max(self.consumed_durable_after), LogPosition::max)
    }

    fn build_predicted_commit(
        &self,
        (block, position, log_end): &(Block, Position, LogPosition),
        batch_store: &mut BatchStore,
        log: &mut dyn Log,
    ) -> Option<Commit> {
        if block.batches.is_empty() || self.commits.count_pending() > 0 {
            return None;
        }
        Some(Commit {
            round: block.last_leader.round,
            timestamp_ms: block.timestamp_ms,
            eligible: position.compute_eligible(self.size),
            batches: read_batches(&block.batches, batch_store, log)?,
            position: encode(position),
            durable_after: self.compute_durable_after(*log_end, &block.batches, batch_store),
            replay_from: LogPosition(0),
        })
    }

    /// Logs the position after `block`, or after a jump if there is no block.
    pub fn log_decision(&mut self, block: Option<&Block>, store: &mut Store, log: &mut dyn Log) {
        self.prediction = None;
        let position = self.position().clone();
        let batches = block.map(|block| block.batches.clone()).unwrap_or_default();
        store.log_index.set_floor(position.floor);
        let reuse_start =
            store.log_index.find_proposal_position(position.round.saturating_sub(BATCH_REUSE_ROUNDS));
        store.batches.raise_reuse_start(reuse_start.unwrap_or_default());
        let replay_from =
            store.batches.raise_horizon(store.log_index.find_first_position().unwrap_or(log.get_end()));
        let previous_round = self.commits.get_commit_round();
        let kind = match block {
            None => DecisionKind::Jump,
            Some(block) if is_commit(block, &position, previous_round) => DecisionKind::Commit,
            Some(_) => DecisionKind::Empty,
        };
        let decision = Decision {
            position,
            kind,
            previous_round,
            leader_round: block.map_or(Round(0), |block| block.last_leader.round),
            timestamp_ms: block.map_or(0, |block| block.timestamp_ms),
            batches,
            replay_from: replay_from.0,
            signing: store.fence.state,
        };
        let record_position = Record::Decision(Box::new(decision.clone())).append_to(log);
        self.commits.push_decision(&decision, record_position, log.get_end());
    }

    /// Returns the next block with payload, once all of its batches are held.
    pub fn pop_commit(&mut self, batch_store: &mut BatchStore, log: &mut dyn Log) -> Option<Commit> {
        let decision = self.commits.load_decisions(log).front()?;
        let batches = read_batches(&decision.batches, batch_store, log)?;
        let (decision, record_end) = self.commits.pop_decision()?;
        decision.batches.iter().for_each(|(_, digest)| batch_store.evict_batch(digest));
        let durable_after = self.compute_durable_after(record_end, &decision.batches, batch_store);
        self.consumed_durable_after = durable_after;
        Some(Commit {
            round: decision.leader_round,
            timestamp_ms: decision.timestamp_ms,
            eligible: decision.position.compute_eligible(self.size),
            batches,
            position: encode(&decision.position),
            durable_after,
            replay_from: LogPosition(decision.replay_from),
        })
    }
}
