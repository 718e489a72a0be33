//! The values that pass between consensus and the validator.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::coin::CoinSecret;
use mojave_crypto::{Digest, SecretKey};
use mojave_types::storage::{Job, LogPosition};
use mojave_types::{
    Micros, Network, ProtocolVersion, Round, ValidatorId, ValidatorIndex, ValidatorSet, hash_value,
};

use crate::batch::Batch;
use crate::message::Message;

/// Local tuning. Validators may differ, and neither safety nor liveness depends on a value.
/// The limits grow with the measured round trip once that exceeds them.
#[derive(Clone, Debug)]
pub struct Timing {
    /// The shortest time between two proposals. It paces a committee without network delay.
    pub min_round_interval: Micros,
    /// How long a validator with a quorum of certificates waits for the other eligible authors, as a
    /// percentage of the measured round trip, within `min_grace` and `max_grace`.
    pub grace_percent: u64,
    pub min_grace: Micros,
    pub max_grace: Micros,
    /// The longest time for which a quorum of proposals waits for the others of its round, so that one batch
    /// verification, one signature and one log sync serve them all.
    pub max_vote_delay: Micros,
    /// How long a vote for a vertex with payload is postponed while execution is behind.
    pub vote_postponement: Micros,
    /// How long a missing vertex, certificate or batch may be in transit before it is requested.
    pub fetch_delay: Micros,
    /// The first timeout of a request or retransmission, unless three round trips take longer.
    /// It doubles with each attempt, up to `max_retry_timeout`. Slow replies extend it further.
    pub retry_timeout: Micros,
    pub max_retry_timeout: Micros,
    /// After this much idle time, an empty round refreshes ledger time before payload is proposed.
    pub max_timestamp_age: Micros,
    /// A wall clock that steps further ahead, or starts further past the last heartbeat, counts only once another clock
    /// confirms it, or once none has contradicted it for `clock_confirmation_timeout`.
    pub max_clock_jump: Micros,
    pub clock_confirmation_timeout: Micros,
}

impl Default for Timing {
    fn default() -> Self {
        Self {
            min_round_interval: 10_000,
            grace_percent: 175,
            min_grace: 30_000,
            max_grace: 500_000,
            max_vote_delay: 4_000,
            vote_postponement: 100_000,
            fetch_delay: 5_000,
            retry_timeout: 100_000,
            max_retry_timeout: 1_000_000,
            max_timestamp_age: 50_000,
            max_clock_jump: 600_000_000,
            clock_confirmation_timeout: 3_600_000_000,
        }
    }
}

pub struct Config {
    pub network: Arc<Network>,
    pub id: ValidatorId,
    pub secret_key: SecretKey,
    pub coin_secret: CoinSecret,
    pub timing: Timing,
    /// Returns what the bytes of a batch are charged to the budget of its author, if that is more than their length.
    pub compute_batch_weight: fn(&[u8]) -> usize,
    /// Secret, and fresh at each start. It seeds batch verification, nonces and the choice of peers.
    pub seed: [u8; 32],
}

pub trait PayloadSource {
    /// Returns whether an idle committee should wake up.
    fn has_payload(&self) -> bool;
    /// Returns at most `max_count` batches. It is called at the moment of proposing.
    /// Batches beyond a total weight of `max_weight` wait for later vertices, and delay whatever is taken after them.
    fn take_batches(&mut self, max_count: usize, max_weight: usize) -> Vec<Batch>;
    /// Reports that an own batch will not be proposed again. Clients and relayers send its contents again.
    fn discard_batch(&mut self, _digest: &Digest) {}
}

/// One closed block with payload. After 1,024 rounds without payload there is one without batches.
/// Its encoding omits the positions in the local log, and is the same on all validators.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Commit {
    /// The round of the block's last leader. It never decreases, but two commits may share it.
    pub round: Round,
    /// It lies between the clocks of two honest validators. It may decrease.
    pub timestamp_ms: u64,
    pub eligible: ValidatorSet,
    /// Each batch with its author, in commit order.
    pub batches: Vec<(ValidatorIndex, Batch)>,
    /// The committer's state after this block, identical on all validators.
    pub position: Vec<u8>,
    /// The block may be signed once the log is durable up to here.
    #[borsh(skip)]
    pub durable_after: LogPosition,
    /// A restart from `position` needs no log record before this.
    #[borsh(skip)]
    pub replay_from: LogPosition,
}

impl Commit {
    /// Returns a digest of everything that execution takes from it.
    pub fn compute_digest(&self) -> Digest {
        let batches: Vec<_> = self.batches.iter().map(|(author, batch)| (*author, batch.digest())).collect();
        hash_value("mojave/commit:", &(self.round, self.timestamp_ms, self.eligible, batches, &self.position))
    }
}

pub enum Output {
    /// Send `message` once the log is durable up to `after`. `to` never contains this validator.
    Send { to: ValidatorSet, message: Message, after: LogPosition },
    /// Like `Send`, for a reply that a job must read from the log: `record_count` records of about `size_bytes` in all.
    /// The job may be dropped.
    SendFromLog {
        to: ValidatorIndex,
        read_message: Job<Option<Message>>,
        after: LogPosition,
        record_count: usize,
        size_bytes: usize,
    },
    /// Run the job, and pass its result to `Consensus::handle_loaded_batch`. At most one is outstanding.
    LoadBatch(Job<Option<Batch>>),
    /// A peer's batch arrived. It may never be committed.
    BatchReceived { author: ValidatorIndex, batch: Batch },
    /// f+1 peers have deleted log records that this validator needs. It repeats while that holds.
    SnapshotNeeded,
}

#[derive(Clone, Debug, Default)]
pub struct Status {
    /// The highest round in which this validator has proposed or knows a quorum of certificates.
    pub round: Round,
    /// Whether this validator needs further rounds.
    pub is_active: bool,
    /// Whether proposals wait for the others of their round, so that a vote is about to be due.
    pub has_waiting_proposals: bool,
    pub eligible: ValidatorSet,
    /// Peers that sent an invalid or conflicting message.
    pub misbehaving: ValidatorSet,
    /// An estimate of the memory that vertices, votes and cached batches occupy.
    pub dag_bytes: u64,
    /// Decided blocks that `next_commit` has not returned yet.
    pub pending_commit_count: usize,
    /// Whether f+1 peers have reported a commit that this validator has not decided.
    pub lacks_commits: bool,
    /// The validator may sign, and its DAG has caught up with the committee.
    pub has_caught_up: bool,
    /// It has caught up, and stores the uncommitted vertices and batches that it may have voted for in a lost log.
    pub is_ready: bool,
    /// `next_commit` has returned every commit whose blocks this validator may have signed before the start.
    pub has_replayed: bool,
    /// How far own timestamps stay behind the wall clock, because no other clock has confirmed it.
    pub unconfirmed_clock_jump_ms: u64,
    /// The version of the commit rule.
    pub protocol_version: ProtocolVersion,
    /// The committee has switched to this version, which this release does not support. Consensus has stopped.
    pub unsupported_version: Option<ProtocolVersion>,
}
