//! The state that mirrors the log: the DAG, the batches, their index and the signing state.

use std::sync::Arc;

use mojave_crypto::Digest;
use mojave_types::storage::{Log, LogPosition};
use mojave_types::{CommitteeSize, Micros, PreparedCertificate, Round, ValidatorIndex, decode, encode};

use crate::batch::Batch;
use crate::batch_store::BatchStore;
use crate::dag::{Dag, MAX_LOOKAHEAD_ROUNDS};
use crate::fence::Fence;
use crate::log_index::LogIndex;
use crate::payload_budget::PayloadBudget;
use crate::planted::PlantedBug;
use crate::record::{BATCH_HEADER_BYTES, Decision, Record};
use crate::vertex::{Node, Votes};

pub(crate) struct Store {
    pub dag: Dag,
    pub batches: BatchStore,
    /// What each author may still add to `batches`.
    pub payload_budget: PayloadBudget,
    pub log_index: LogIndex,
    pub fence: Fence,
    /// The end of the newest record with an own signature. Nothing may reveal that signature earlier.
    pub signed_end: LogPosition,
    /// The last one that was in the log at the start.
    pub replayed_certificate: Option<Box<PreparedCertificate>>,
}

impl Store {
    pub fn new(
        size: CommitteeSize,
        own_index: ValidatorIndex,
        payload_budget: PayloadBudget,
        log_end: LogPosition,
    ) -> Self {
        Self {
            dag: Dag::new(size, Round(1)),
            batches: BatchStore::default(),
            payload_budget,
            log_index: LogIndex::default(),
            fence: Fence::new(size, own_index),
            signed_end: log_end,
            replayed_certificate: None,
        }
    }

    pub fn append_record(&mut self, record: Record, log: &mut dyn Log) {
        let position = record.append_to(log);
        self.log_index.insert_record(&record, position, self.dag.complete_round() + MAX_LOOKAHEAD_ROUNDS + 1);
        if matches!(record, Record::OwnProposal(_) | Record::OwnVotes(_)) {
            if PlantedBug::VoteBeforeSync.is_selected() {
                return log.request_sync();
            }
            self.signed_end = log.get_end();
        }
    }

    pub fn log_batch(&mut self, batch: &Batch, log: &mut dyn Log) -> LogPosition {
        self.batches.log_batch(batch, self.payload_budget.compute_weight(batch.bytes()), log)
    }

    /// Keeps a logged batch in the log as long as `round`. Returns false if it is not logged.
    pub fn retain_batch(&mut self, round: Round, digest: &Digest, log: &mut dyn Log) -> bool {
        let position = self.batches.renew_batch(digest, log);
        position.inspect(|position| self.log_index.insert_batch(round, *position)).is_some()
    }

    pub fn refill_payload_budget(&mut self, now: Micros) {
        self.payload_budget.refill_accounts(&self.dag, now);
    }

    pub fn log_signing_state(&self, log: &mut dyn Log) {
        Record::Signing(self.fence.state).append_to(log);
        log.request_sync();
    }

    /// Records that `time_ms` has passed. It is the suffix of a `Record::Signing`, which older releases ignore.
    pub fn log_heartbeat(&self, time_ms: u64, log: &mut dyn Log) {
        log.append(&[&encode(&(Record::Signing(self.fence.state), time_ms))]);
        log.request_sync();
    }

    /// Logs a verified `ballot` that the DAG does not store, if a recovering peer may need it.
    pub fn log_highest_ballot(&mut self, ballot: &Arc<Votes>, log: &mut dyn Log) {
        if self.fence.is_highest(ballot) {
            self.fence.observe_logged_votes(ballot);
            self.append_record(Record::Votes(ballot.clone()), log);
        }
    }

    /// Returns whether a vertex that this validator may have voted for before it lost its log can still be committed.
    /// Such a vote promised to store the vertex's batches, and its certificate may stay hidden until the floor passes
    /// it. Until then, the loss of further disks could delete the last copy of a batch that is committed later.
    pub fn has_open_lost_votes(&self) -> bool {
        self.dag.floor() < self.fence.state.min_round
    }

    /// Rebuilds the indexes and the signing state, but not the DAG. Returns the position of the first record, and the
    /// time of the last heartbeat or 0.
    pub fn scan_log(
        &mut self,
        log: &dyn Log,
        mut visit_decision: impl FnMut(Decision, LogPosition),
    ) -> (LogPosition, u64) {
        let (mut start, mut newest_round, mut heartbeat_time_ms) = (None, Round(0), 0);
        log.replay(&mut |position, bytes| {
            start.get_or_insert(position);
            let record = Record::decode(bytes);
            // A Byzantine vote for a distant round must not keep the log from being released.
            self.log_index.insert_record(&record, position, newest_round + MAX_LOOKAHEAD_ROUNDS + 1);
            let is_own = matches!(record, Record::OwnProposal(_) | Record::OwnVotes(_));
            let ballots = match record {
                Record::Proposal(proposal) | Record::OwnProposal(proposal) => {
                    newest_round = newest_round.max(proposal.vertex.id.round);
                    vec![Node::new(proposal).author_vote.clone()]
                }
                Record::Votes(votes) | Record::OwnVotes(votes) => vec![votes],
                Record::Certificate(_, certificate) => certificate,
                Record::Batch(digest) => {
                    return self.batches.insert_position(
                        digest,
                        position,
                        bytes.len() - BATCH_HEADER_BYTES,
                        self.payload_budget.compute_weight(&bytes[BATCH_HEADER_BYTES..]),
                    );
                }
                Record::Certified(_) => return,
                Record::Prepared(certificate) => return self.replayed_certificate = Some(certificate),
                Record::Signing(state) => {
                    if let Ok((_, time_ms)) = decode::<(Record, u64)>(bytes) {
                        heartbeat_time_ms = time_ms;
                    }
                    return self.fence.state = state;
                }
                Record::Decision(decision) => {
                    newest_round = newest_round.max(decision.position.round);
                    self.log_index.set_floor(decision.position.floor);
                    self.batches.raise_horizon(LogPosition(decision.replay_from));
                    self.fence.state = decision.signing;
                    return visit_decision(*decision, position);
                }
            };
            for ballot in ballots {
                self.fence.observe_logged_votes(&ballot);
                if is_own {
                    self.fence.state.sequence = ballot.sequence;
                }
            }
        });
        (start.unwrap_or(log.get_end()), heartbeat_time_ms)
    }
}
