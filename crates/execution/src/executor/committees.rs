//! The replicated registry of committee records, and the end of this shard's committee.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::planted_bugs::{PlantedBug, is_selected};
use mojave_types::{
    BlockHeader, BlockId, Bundle, Committee, CommitteeRecord, Item, Member, Network, OrderedHandover,
    ShardEvent, ShardId, ValidatorSet,
};

use super::Executor;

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
        header: &BlockHeader,
        signers: Option<&Arc<CommitteeRecord>>,
    ) -> bool {
        let first_term = network.find_first_term(header.shard, generation);
        header.epoch.get_generation() == generation
            && first_term.is_ok_and(|term| {
                self.find_record(header.shard).or(term.get_carried_record()) == signers
                    || is_selected(PlantedBug::AnyRecordAccepted)
            })
    }

    fn append_record(&mut self, network: &Network, last_header: &BlockHeader, members: &[Member]) {
        let first_term = network.find_first_term(last_header.shard, last_header.epoch.get_generation());
        let previous = (self.find_record(last_header.shard).map(|record| record.compute_hash()))
            .or(first_term.ok().and_then(|term| term.record_hash));
        let record = CommitteeRecord::for_handover(previous.unwrap_or(network.id), last_header, members);
        self.records.insert(last_header.shard, Arc::new(record));
    }
}

/// Returns the header that a bundle or a handover proves, and the record that it carries.
fn find_signed_header(item: &Item) -> Option<(&BlockHeader, Option<&Arc<CommitteeRecord>>)> {
    if let Item::Handover(ordered) = item {
        return Some((&ordered.handover.certificate.header, ordered.signers.as_ref()));
    }
    let record = if let Item::RecordedBundle(_, record) = item { Some(record) } else { None };
    Some((&item.get_bundle()?.certificate.header, record))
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

    pub fn has_pending_handover(&self) -> bool {
        !self.committees.successors.is_empty()
    }

    /// Returns whether the next commit ends the committee.
    pub(super) fn is_handover_due(&self) -> bool {
        self.has_pending_handover() && !self.awaits_draw_seed()
    }

    /// Runs after the last block of a commit. It adds a block with only the event, so that a handover has a bounded size.
    pub(super) fn end_term_if_due(&mut self) {
        if self.is_handover_due()
            && let Some(members) = self.committees.successors.pop_front()
        {
            // Tallies count indexes, so the faults of two committees would add up, and a copy would count that has left.
            let replaced =
                self.committees.get_committee(&self.network, self.shard).list_replaced_indexes(&members);
            self.forget_attestations(replaced);
            self.demand_reports.forget_reports(replaced);
            replaced.iter().for_each(|index| self.version_reports.apply_report(index, self.protocol.version));
            self.block.events.push(ShardEvent::CommitteeEnded(members.clone()));
            self.finish_block();
            self.committees.append_record(&self.network, self.block.get_finished_header(), &members);
            self.snapshots.require_snapshot();
        }
    }

    /// Removes `validators` from the tallies of moves and seals. The caller starts a new checkpoint.
    pub(super) fn forget_attestations(&mut self, validators: ValidatorSet) {
        let timer_ms = self.get_timer_ms();
        self.state.seals.forget_attestations(validators);
        self.source.forget_attestations(validators);
        self.destination.forget_attestations(validators, self.network.committee_size, timer_ms);
        self.checkpoints.forget_staged_roots(validators);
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

    /// Returns whether `header` is of this generation and of a live shard, whose current committee is `signers`.
    fn is_current_block(&self, header: &BlockHeader, signers: Option<&Arc<CommitteeRecord>>) -> bool {
        let generation = self.ownership.epoch.get_generation();
        !self.network.is_retired(header.shard)
            && self.committees.is_current(&self.network, generation, header, signers)
    }

    /// Returns the bundle in `item`, unless execution ignores it. Any validator can order one under a record of its own,
    /// and retired keys could otherwise create money.
    pub fn find_current_bundle<'a>(&self, item: &'a Item) -> Option<&'a Bundle> {
        let (header, signers) = find_signed_header(item)?;
        item.get_bundle().filter(|_| self.is_current_block(header, signers))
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
            let (header, signers) = find_signed_header(item)?;
            if self.network.is_retired(header.shard)
                || !registry.is_current(network, generation, header, signers)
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

    pub(super) fn execute_handover(&mut self, OrderedHandover { signers, handover }: &OrderedHandover) {
        let header = &handover.certificate.header;
        if header.shard != self.shard && self.is_current_block(header, signers.as_ref()) {
            self.committees.append_record(&self.network, header, &handover.members);
        }
    }
}
