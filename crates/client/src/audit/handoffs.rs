//! The value of the buckets that are between their owners at a cut.
//!
//! A handoff has no entry. It shows as the change in held value that the entries of a block do not explain, and one block
//! can send and receive several buckets. So only a group of blocks that has both ends of its moves gives an exact sum.
//! While a channel holds up a handoff, the blocks inside the cut give that sum instead.

use foldhash::HashSet;
use mojave_types::{BlockHeader, CertifiedBlock, Epoch, Height, MoveId, ShardEvent, ShardId, Value};

use super::flows::compute_held_change;

/// A block that hands off or activates at least one bucket.
pub struct HandoffBlock {
    shard: ShardId,
    height: Height,
    epoch: Epoch,
    sent_ids: Vec<MoveId>,
    activated_ids: Vec<MoveId>,
    /// The value activated minus the value handed off. It is `None` if the parent or the entries do not show it.
    change: Option<Value>,
}

#[derive(Default)]
pub struct HandoffSum {
    /// The value of the buckets that left their source inside the cut, and arrive after it.
    pub value: Value,
    /// The moves that are activated inside the cut, or whose value is included.
    pub resolved_ids: HashSet<MoveId>,
}

fn compute_unexplained_change(parent: &BlockHeader, block: &CertifiedBlock) -> Option<Value> {
    let (before, after) = (&parent.totals, &block.certificate.header.totals);
    let issued = Value { money: 0, tickets: after.issued_tickets.wrapping_sub(before.issued_tickets) };
    let change = after.held.wrapping_sub(before.held).wrapping_sub(issued);
    block.entries.iter().try_fold(change, |rest, entry| Some(rest.wrapping_sub(compute_held_change(entry)?)))
}

impl HandoffBlock {
    pub fn from_block(parent: Option<&BlockHeader>, block: &CertifiedBlock) -> Option<Self> {
        let BlockHeader { shard, height, epoch, .. } = block.certificate.header;
        let (mut sent_ids, mut activated_ids) = (Vec::new(), Vec::new());
        for event in &block.events {
            if let ShardEvent::EpochStarted { moves } = event {
                sent_ids.extend(moves.iter().filter(|(_, route)| route.source == shard).map(|(id, _)| *id));
            } else if let ShardEvent::BucketActivated { id, .. } = event {
                activated_ids.push(*id);
            }
        }
        (!sent_ids.is_empty() || !activated_ids.is_empty()).then(|| {
            let change = parent.and_then(|parent| compute_unexplained_change(parent, block));
            Self { shard, height, epoch, sent_ids, activated_ids, change }
        })
    }

    fn list_ids(&self) -> impl Iterator<Item = &MoveId> {
        self.sent_ids.iter().chain(&self.activated_ids)
    }

    fn is_inside(&self, cut: &[Height]) -> bool {
        self.height <= cut[self.shard.index()]
    }
}

/// Returns whether one of `blocks` activates a move of `switched_ids` after `cut`.
pub fn has_later_activation(blocks: &[HandoffBlock], cut: &[Height], switched_ids: &[MoveId]) -> bool {
    let later_blocks = blocks.iter().filter(|block| !block.is_inside(cut));
    later_blocks.flat_map(|block| &block.activated_ids).any(|id| switched_ids.contains(id))
}

/// Adds up the handoffs that cross `cut`, as far as the blocks inside `end` show them. `blocks` must have the handoff of
/// each activation inside `end`, unless that handoff is inside `cut`.
pub fn sum_handoffs(blocks: &[HandoffBlock], cut: &[Height], end: &[Height]) -> HandoffSum {
    let (earlier, later): (Vec<_>, Vec<_>) = blocks.iter().partition(|block| block.is_inside(cut));
    let (mut usable, mut unusable): (Vec<_>, Vec<_>) =
        later.into_iter().partition(|block| block.is_inside(end) && block.change.is_some());
    loop {
        let activated_ids: HashSet<_> = usable.iter().flat_map(|block| &block.activated_ids).collect();
        let unknown_ids: HashSet<_> = unusable.iter().flat_map(|block| &block.sent_ids).collect();
        let is_incomplete = |block: &&HandoffBlock| {
            block.sent_ids.iter().any(|id| !activated_ids.contains(id))
                || block.activated_ids.iter().any(|id| unknown_ids.contains(id))
        };
        let Some(index) = usable.iter().position(is_incomplete) else { break };
        unusable.push(usable.swap_remove(index));
    }
    HandoffSum {
        value: usable.iter().filter_map(|block| block.change).fold(Value::default(), Value::wrapping_add),
        resolved_ids: earlier.iter().chain(&usable).flat_map(|block| &block.activated_ids).copied().collect(),
    }
}

/// Adds up the handoffs of `switched_ids` that `blocks` show inside `cut` without their activation. `blocks` must have
/// all of the epochs after `start_epoch`. Returns `None` if they do not determine the sum.
pub fn sum_departures(
    blocks: &[HandoffBlock],
    cut: &[Height],
    start_epoch: Epoch,
    switched_ids: &[MoveId],
) -> Option<Value> {
    let mut others: Vec<_> = blocks.iter().filter(|block| block.is_inside(cut)).collect();
    let is_activated = |id: &&MoveId| others.iter().any(|block| block.activated_ids.contains(id));
    let mut ids: HashSet<_> = switched_ids.iter().filter(|id| !is_activated(id)).collect();
    // The other moves of these blocks cancel out with the blocks that have their other end.
    let mut group = Vec::new();
    while let Some(index) = others.iter().position(|block| block.list_ids().any(|id| ids.contains(id))) {
        let block = others.swap_remove(index);
        ids.extend(block.list_ids());
        group.push(block);
    }
    let sent_ids: HashSet<_> = group.iter().flat_map(|block| &block.sent_ids).collect();
    group.iter().try_fold(Value::default(), |sum, block| {
        let is_complete =
            block.epoch > start_epoch && block.activated_ids.iter().all(|id| sent_ids.contains(id));
        Some(sum.wrapping_sub(block.change.filter(|_| is_complete)?))
    })
}
