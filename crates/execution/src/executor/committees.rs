//! The replicated registry of committee records, and the end of this shard's committee.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::{
    BlockHeader, BlockId, Bundle, Committee, CommitteeRecord, Item, Member, Network, OrderedHandover,
    ShardEvent, ShardId,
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

    fn is_current(
        &self,
        network: &Network,
        generation: usize,
        shard: ShardId,
        signers: Option<&Arc<CommitteeRecord>>,
    ) -> bool {
        let first_term = network.find_first_term(shard, generation);
        first_term.is_ok_and(|term| self.find_record(shard).or(term.get_carried_record()) == signers)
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
        if let Some(records) = self.find_first_records() {
            self.committees.records = records;
        }
    }

    fn find_first_records(&self) -> Option<BTreeMap<ShardId, Arc<CommitteeRecord>>> {
        let is_new = self.get_height().0 == 0 && !self.awaits_first_block();
        let addition = self.network.governance.find_addition(self.shard).filter(|_| is_new)?;
        Some(addition.start.records.iter().map(|record| (record.shard, Arc::new(record.clone()))).collect())
    }

    fn is_current_committee(&self, shard: ShardId, signers: Option<&Arc<CommitteeRecord>>) -> bool {
        self.committees.is_current(&self.network, self.ownership.epoch.get_generation(), shard, signers)
    }

    /// Returns the blocks of `generation` on which a next commit of `items` depends. Any validator can order a bundle or
    /// a handover under a record of its own, which execution ignores. `network` must have the shards that the commit adds.
    pub fn list_source_blocks<'a>(
        &self,
        network: &Network,
        generation: usize,
        items: impl Iterator<Item = &'a Item>,
    ) -> Vec<BlockId> {
        let records = self.find_first_records().unwrap_or_else(|| self.committees.records.clone());
        let mut registry = CommitteeRegistry { records, successors: VecDeque::new() };
        let find_source = |item: &Item| {
            let (header, signers) = if let Item::Handover(ordered) = item {
                (&ordered.handover.certificate.header, ordered.signers.as_ref())
            } else {
                let record = if let Item::RecordedBundle(_, record) = item { Some(record) } else { None };
                (&item.get_bundle()?.certificate.header, record)
            };
            if header.epoch.get_generation() != generation
                || !registry.is_current(network, generation, header.shard, signers)
            {
                return None;
            }
            if let Item::Handover(ordered) = item
                && header.shard != self.shard
            {
                registry.append_record(network, header, &ordered.handover.members);
            }
            Some(header.compute_id())
        };
        items.filter_map(find_source).collect()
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
