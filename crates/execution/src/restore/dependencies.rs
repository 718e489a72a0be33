//! Which blocks of other shards a block depends on. A cut is consistent if it has the dependencies of all its blocks.
//!
//! Only what reaches the restored state counts. Acknowledgements, load reports and the copy of a bucket do not.

use mojave_types::{
    CONTROL_SHARD, CertifiedBlock, Entry, EventId, Operation, Restore, ShardEvent, Status, Step,
};

use super::Replay;

impl Replay {
    /// Returns whether `block` changes state that only execution reproduces. A replay ends before it, unless an earlier replay
    /// of entries has kept it, whose result it must repeat.
    pub fn needs_execution(&self, block: &CertifiedBlock) -> bool {
        let generation = block.certificate.header.epoch.get_generation();
        self.network.genesis.restores.get(generation).is_none_or(Restore::is_executed)
            && (block.entries.iter().any(is_unknown_request) || block.events.iter().any(is_unknown_event))
    }

    /// Returns whether it knows all rules of `block`, the next one of its shard, and everything that the block has received was
    /// sent in a replayed one.
    pub fn can_apply(&self, block: &CertifiedBlock) -> bool {
        let header = &block.certificate.header;
        let generation = header.epoch.get_generation();
        let follows_earlier_generations = generation.checked_sub(1).is_none_or(|previous| {
            let is_complete =
                |shard| self.get_header(shard).height >= self.network.get_last_kept_height(shard, previous);
            self.network.shards().all(is_complete)
        });
        follows_earlier_generations
            && !self.needs_execution(block)
            && (0..block.events.len()).all(|index| self.has_event_cause(block, index))
            && (0..block.entries.len()).all(|index| self.has_entry_cause(&block.entries, index))
    }

    fn has_event_cause(&self, block: &CertifiedBlock, index: usize) -> bool {
        let header = &block.certificate.header;
        match &block.events[index] {
            // A switch follows the copy of its bucket, and so the previous activation, also if a restore has made that.
            ShardEvent::EpochStarted { moves } if header.shard == CONTROL_SHARD => {
                moves.iter().all(|(_, route)| !self.switches.contains_key(&route.bucket))
            }
            ShardEvent::EpochStarted { .. } => {
                self.starts_generation(header) || self.get_header(CONTROL_SHARD).epoch >= header.epoch
            }
            ShardEvent::BucketActivated { bucket, .. } => self.switches.get(bucket).is_some_and(|switch| {
                self.get_header(switch.route.source).epoch >= switch.epoch
                    || switch.epoch.get_generation() < header.epoch.get_generation()
            }),
            // The control shard starts a move only after the activation that ends the previous one, unless a restore has ended it.
            ShardEvent::MoveStarted { route, .. } => {
                let is_activation = |event: &ShardEvent| matches!(event, ShardEvent::BucketActivated { bucket, .. } if *bucket == route.bucket);
                let previous = self.switches.get(&route.bucket);
                previous.is_none_or(|switch| switch.epoch.get_generation() < header.epoch.get_generation())
                    || block.events[..index].iter().any(is_activation)
            }
            ShardEvent::EventCancelled { event, .. } => {
                self.partial_cancellations.contains_key(event)
                    || self.cancellations.contains(event)
                    || block.entries.iter().any(|entry| cancels_event(entry, *event))
            }
            ShardEvent::PlanDecided(_)
            | ShardEvent::MoveAborted { .. }
            | ShardEvent::CheckpointCertified(_)
            | ShardEvent::BucketStaged { .. }
            | ShardEvent::OrderRateReceived { .. }
            | ShardEvent::DrawReceived { .. }
            | ShardEvent::TimerLeadChanged { .. }
            | ShardEvent::ProposalApplied(_)
            | ShardEvent::ShardRetired(_)
            | ShardEvent::CommitteeEnded(_)
            | ShardEvent::SystemConfigChanged(_) => true,
        }
    }

    fn has_entry_cause(&self, entries: &[Entry], index: usize) -> bool {
        let entry = &entries[index];
        // A receipt cannot leave the shard and return within one block, so an earlier hop here has emitted it here.
        let is_earlier_hop = |earlier: &Entry| earlier.key == entry.key && emits_receipt(earlier);
        !matches!(entry.step, Step::Receipt(_))
            || self.ledger.has_receipt(entry)
            || entries[..index].iter().rev().any(is_earlier_hop)
    }
}

fn is_unknown_request(entry: &Entry) -> bool {
    let Step::Request { operation, .. } = &entry.step else { return false };
    // These change only rows of one account, by the ledger's rules.
    let is_local = matches!(
        operation,
        Operation::SetResaleCap { .. }
            | Operation::SetOrderLimits { .. }
            | Operation::ListTicketForBuyer { .. }
    );
    entry.reference.is_some() || operation.get_min_version().get_config().has_checkpoints && !is_local
}

fn is_unknown_event(event: &ShardEvent) -> bool {
    match event {
        ShardEvent::DrawReceived { .. }
        | ShardEvent::ProposalApplied(_)
        | ShardEvent::ShardRetired(_)
        | ShardEvent::CommitteeEnded(_) => true,
        ShardEvent::EpochStarted { .. }
        | ShardEvent::BucketActivated { .. }
        | ShardEvent::MoveStarted { .. }
        | ShardEvent::EventCancelled { .. }
        | ShardEvent::PlanDecided(_)
        | ShardEvent::MoveAborted { .. }
        | ShardEvent::CheckpointCertified(_)
        | ShardEvent::BucketStaged { .. }
        | ShardEvent::OrderRateReceived { .. }
        | ShardEvent::TimerLeadChanged { .. }
        | ShardEvent::SystemConfigChanged(_) => false,
    }
}

fn emits_receipt(entry: &Entry) -> bool {
    match &entry.step {
        // It is settled, and still emits a fee.
        Step::Request { operation: Operation::ReleaseEscrow { .. }, .. } => entry.status == Status::Settled,
        Step::Request { .. } => entry.status == Status::Saved,
        Step::Receipt(mojave_types::ReceiptBody::SeatHold { .. }) => entry.status == Status::Settled,
        Step::Receipt(body) => entry.status == Status::Saved && !body.is_outside_route(),
        Step::Replay => false,
    }
}

fn cancels_event(entry: &Entry, event: EventId) -> bool {
    let operation = Operation::CancelEvent { event_number: event.number };
    entry.account == event.issuer
        && entry.status == Status::Saved
        && matches!(&entry.step, Step::Request { operation: executed, .. } if *executed == operation)
}
