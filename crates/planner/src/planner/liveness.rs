//! Which shards run, by their validators' answers to the planner's status requests.
//!
//! A move needs both of its shards, so the planner uses a shard only while a quorum of its validators answers. Load is no
//! such evidence: an idle shard has none, and other shards report load for a stopped one.

use std::collections::BTreeMap;

use mojave_types::{CommitteeSize, ShardId, ValidatorId};

/// A validator counts as stopped after this many consecutive failed requests, since one may time out in an overload.
const MAX_FAILURE_COUNT: u32 = 2;

struct LastAnswer {
    is_ready: bool,
    /// The requests that have failed since.
    failure_count: u32,
}

#[derive(Default)]
pub struct Liveness(BTreeMap<ValidatorId, LastAnswer>);

impl Liveness {
    pub fn record_answer(&mut self, validator: ValidatorId, is_ready: bool) {
        self.0.insert(validator, LastAnswer { is_ready, failure_count: 0 });
    }

    pub fn record_failure(&mut self, validator: ValidatorId) {
        self.0.entry(validator).and_modify(|answer| answer.failure_count += 1);
        self.0.retain(|_, answer| answer.failure_count < MAX_FAILURE_COUNT);
    }

    fn list_answers(&self, shard: ShardId) -> impl Iterator<Item = &LastAnswer> {
        self.0.iter().filter(move |(validator, _)| validator.shard == shard).map(|(_, answer)| answer)
    }

    pub fn is_running(&self, shard: ShardId, committee_size: CommitteeSize) -> bool {
        self.list_answers(shard).count() >= committee_size.quorum()
    }

    /// Returns whether a correct validator of `shard` is ready, which one that is cut off from its quorum is not. Only a
    /// destination must be ready, since an overloaded source may not be.
    pub fn is_ready(&self, shard: ShardId, committee_size: CommitteeSize) -> bool {
        self.list_answers(shard).filter(|answer| answer.is_ready).count() >= committee_size.weak_quorum()
    }
}
