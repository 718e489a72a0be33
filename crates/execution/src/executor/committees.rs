//! The replicated registry of committee records, and the end of this shard's committee.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::{
    BlockHeader, Bundle, Committee, CommitteeRecord, Member, Network, OrderedHandover, ShardEvent, ShardId,
};

use super::Executor;
use crate::block::ExecutionError;

/// The committees that execution knows, which unlike those of a [`Network`] are the same on all validators of a shard.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct CommitteeRegistry {
    /// The current record of each shard that has had a handover in this generation.
    records: BTreeMap<ShardId, Arc<CommitteeRecord>>,
    /// The approved successors of this shard's committee, in order.
    successors: VecDeque<Vec<Member>>,
}

impl CommitteeRegistry {
    /// Returns `None` while `shard` has the first committee of the generation.
    pub fn find_record(&self, shard: ShardId) -> Option<&Arc<CommitteeRecord>> {
        self.records.get(&shard)
    }

    pub(super) fn list_records(&self) -> Vec<Arc<CommitteeRecord>> {
        self.records.values().cloned().collect()
    }

    /// The newest generation of `network` must be that of the state.
    pub fn get_committee<'a>(&'a self, network: &'a Network, shard: ShardId) -> &'a Committee {
        self.find_record(shard).map_or(&network.get_first_term(shard).committee, |record| &record.committee)
    }

    /// The manifest of a restore makes each shard's last committee the first of the next generation.
    pub(super) fn begin_generation(&mut self) {
        self.records.clear();
    }

    fn append_record(&mut self, network: &Network, last_header: &BlockHeader, members: &[Member]) {
        let first_term = network.find_first_term(last_header.shard, last_header.epoch.get_generation());
        let previous = (self.find_record(last_header.shard).map(|record| record.compute_hash()))
            .or(first_term.ok().and_then(|term| term.record_hash));
        let record = CommitteeRecord::for_handover(previous.unwrap_or(network.id), last_header, members);
        self.records.insert(last_header.shard, Arc::new(record));
    }
}

impl Executor {
    pub fn get_committees(&self) -> &CommitteeRegistry {
        &self.committees
    }

    /// Returns whether the newest block is the last one of a committee. The next commit must be the first of its successor.
    pub fn has_ended_term(&self) -> bool {
        self.committees.find_record(self.shard).is_some_and(|record| record.first_height > self.get_height())
    }

    /// Makes `members` take over after the committees that are scheduled already.
    pub(super) fn schedule_handover(&mut self, members: Vec<Member>) {
        self.committees.successors.push_back(members);
    }

    /// Returns whether the next commit ends the committee.
    pub(super) fn is_handover_due(&self) -> bool {
        !self.committees.successors.is_empty() && !self.awaits_draw_seed()
    }

    /// Runs after the last block of a commit. It adds a block with only the event, so that a handover has a bounded size.
    pub(super) fn end_term_if_due(&mut self) {
        if self.is_handover_due()
            && let Some(members) = self.committees.successors.pop_front()
        {
            self.block.events.push(ShardEvent::CommitteeEnded(members.clone()));
            self.finish_block();
            self.committees.append_record(&self.network, self.block.get_finished_header(), &members);
            self.snapshots.require_snapshot();
        }
    }

    /// Starts the registry of an added shard with the records that its proposal names.
    pub(super) fn adopt_first_records(&mut self) {
        if let Some(addition) = self.network.governance.find_addition(self.shard)
            && self.get_height().0 == 0
            && !self.awaits_first_block()
        {
            let records = addition.start.records.iter();
            self.committees.records =
                records.map(|record| (record.shard, Arc::new(record.clone()))).collect();
        }
    }

    fn is_current_committee(&self, shard: ShardId, signers: Option<&Arc<CommitteeRecord>>) -> bool {
        let first_term = self.network.find_first_term(shard, self.ownership.epoch.get_generation());
        first_term
            .is_ok_and(|term| self.committees.find_record(shard).or(term.get_carried_record()) == signers)
    }

    /// Ignores a bundle unless `signers` are the current committee of its source. Retired keys could otherwise create money.
    pub(super) fn execute_signed_bundle(
        &mut self,
        bundle: &Bundle,
        signers: Option<&Arc<CommitteeRecord>>,
    ) -> Result<(), ExecutionError> {
        if !self.is_current_committee(bundle.source(), signers) {
            return Ok(());
        }
        self.execute_bundle(bundle)
    }

    pub(super) fn execute_handover(&mut self, OrderedHandover { signers, handover }: &OrderedHandover) {
        let header = &handover.certificate.header;
        if header.shard != self.shard
            && header.shard.index() < self.network.shard_count()
            && header.epoch.get_generation() == self.ownership.epoch.get_generation()
            && self.is_current_committee(header.shard, signers.as_ref())
        {
            self.committees.append_record(&self.network, header, &handover.members);
        }
    }
}
