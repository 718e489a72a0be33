//! Rebuilds the ownership of every bucket from the shards' events, and checks that it has one owner per epoch.

use std::collections::{BTreeMap, BTreeSet};

use mojave_types::{
    BUCKET_COUNT, BucketId, BucketMove, CONTROL_SHARD, Epoch, MoveId, Network, Ownership, ShardEvent, ShardId,
};

use crate::logs::{BlockIndex, Logs};
use crate::report::{Findings, ViolationKind};

/// One change of a bucket's owner.
pub struct Switch {
    pub id: MoveId,
    pub route: BucketMove,
    pub epoch: Epoch,
    /// The source's first block of `epoch`.
    pub cut: Option<BlockIndex>,
    /// The destination's block with `BucketActivated`.
    pub activation: Option<BlockIndex>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Activity {
    Inactive,
    /// The bucket becomes active at some point within this block.
    Activating,
    Active,
}

pub struct OwnershipLog {
    shard_count: usize,
    genesis_shard_count: usize,
    /// In the order of epochs.
    switches: BTreeMap<BucketId, Vec<Switch>>,
}

type EpochMoves = [(MoveId, BucketMove)];

/// Returns the moves of the epoch that `block` starts, if it starts one.
fn find_epoch_moves(logs: &Logs, block: BlockIndex) -> Result<Option<&EpochMoves>, String> {
    let header = logs.get_header(block);
    let parent = header.height.checked_sub(1).and_then(|height| logs.find_block(header.shard, height));
    let expected_count =
        usize::from(parent.is_some_and(|parent| logs.get_header(parent).epoch != header.epoch));
    let mut markers = logs.get_block(block).events.iter().filter_map(|event| match event {
        ShardEvent::EpochStarted { moves } => Some(moves.as_slice()),
        _ => None,
    });
    let count = markers.clone().count();
    if count != expected_count {
        return Err(format!("it has {count} EpochStarted events, expected {expected_count}"));
    }
    Ok(markers.next())
}

impl OwnershipLog {
    /// Returns `None` if the events do not define one owner per bucket and epoch.
    pub fn verify(network: &Network, logs: &Logs, findings: &Findings) -> Option<Self> {
        let mut ownership = Self {
            shard_count: network.shard_count(),
            genesis_shard_count: network.genesis.committees.len(),
            switches: BTreeMap::new(),
        };
        let result =
            ownership.add_control_log(logs).and_then(|epochs| ownership.add_shard_logs(logs, &epochs));
        if let Err((block, message)) = result {
            findings
                .add(ViolationKind::InvalidMove, format!("{}: {message}", logs.get_block(block).describe()));
            return None;
        }
        Some(ownership)
    }

    /// Returns the moves of each epoch.
    fn add_control_log<'a>(&mut self, logs: &'a Logs) -> Result<Vec<&'a EpochMoves>, (BlockIndex, String)> {
        let mut epochs: Vec<&EpochMoves> = vec![&[]];
        let mut used_ids = BTreeSet::new();
        let mut copying = BTreeMap::new();
        for &block in &logs.chains[CONTROL_SHARD.index()] {
            // The marker belongs to the start of the block, wherever it is among the events.
            if let Some(moves) = find_epoch_moves(logs, block).map_err(|message| (block, message))? {
                for (id, route) in moves {
                    if copying.remove(id) != Some(*route) {
                        return Err((block, format!("move {id} {route:?} switches, but is not in progress")));
                    }
                    self.add_switch(*id, *route, Epoch(epochs.len() as u64))
                        .map_err(|message| (block, message))?;
                }
                epochs.push(moves);
            }
            for event in &logs.get_block(block).events {
                match event {
                    ShardEvent::MoveStarted { id, route } => {
                        if !used_ids.insert(*id) {
                            return Err((block, format!("move id {id} is used again")));
                        }
                        copying.insert(*id, *route);
                    }
                    ShardEvent::MoveAborted { id } if copying.remove(id).is_none() => {
                        return Err((block, format!("move {id} is aborted, but is not in progress")));
                    }
                    _ => {}
                }
            }
        }
        Ok(epochs)
    }

    fn add_switch(&mut self, id: MoveId, route: BucketMove, epoch: Epoch) -> Result<(), String> {
        let BucketMove { bucket, source, destination } = route;
        let is_valid = bucket.index() < BUCKET_COUNT
            && destination.index() < self.shard_count
            && destination != source
            && self.find_switch(bucket, epoch).is_none_or(|switch| switch.epoch < epoch);
        let owner = self.get_owner(bucket, epoch);
        if !is_valid || owner != source {
            return Err(format!(
                "move {id} {route:?} is invalid in epoch {epoch}; the owner is shard {owner}"
            ));
        }
        self.switches.entry(bucket).or_default().push(Switch {
            id,
            route,
            epoch,
            cut: None,
            activation: None,
        });
        Ok(())
    }

    fn add_shard_logs(&mut self, logs: &Logs, epochs: &[&EpochMoves]) -> Result<(), (BlockIndex, String)> {
        for block in 0..logs.blocks.len() as BlockIndex {
            self.add_block(logs, epochs, block).map_err(|message| (block, message))?;
        }
        match self.list_switches().find_map(|switch| switch.activation.filter(|_| switch.cut.is_none())) {
            Some(block) => Err((block, "it activates a bucket that its source has not cut".to_owned())),
            None => Ok(()),
        }
    }

    fn add_block(&mut self, logs: &Logs, epochs: &[&EpochMoves], block: BlockIndex) -> Result<(), String> {
        let (shard, epoch) = (logs.get_header(block).shard, logs.get_header(block).epoch);
        if let Some(moves) = find_epoch_moves(logs, block)? {
            let expected = epochs.get(epoch.0 as usize).copied();
            if expected != Some(moves) {
                return Err(format!(
                    "epoch {epoch} has moves {moves:?}, but {expected:?} on the control shard"
                ));
            }
            for (id, route) in moves.iter().filter(|(_, route)| route.source == shard) {
                if self
                    .find_switch(route.bucket, epoch - 1)
                    .is_some_and(|earlier| earlier.activation.is_none())
                {
                    return Err(format!("move {id} cuts bucket {} before it was activated", route.bucket));
                }
                self.find_switch_mut(route.bucket, epoch)
                    .into_iter()
                    .for_each(|switch| switch.cut = Some(block));
            }
        }
        for event in &logs.get_block(block).events {
            if let ShardEvent::BucketActivated { id, bucket, .. } = *event {
                let switch = self.find_switch_mut(bucket, epoch).filter(|switch| {
                    switch.id == id && switch.route.destination == shard && switch.activation.is_none()
                });
                let describe = || format!("it activates bucket {bucket}, but does not wait for move {id}");
                switch.ok_or_else(describe)?.activation = Some(block);
            }
        }
        Ok(())
    }

    pub fn list_switches(&self) -> impl Iterator<Item = &Switch> {
        self.switches.values().flatten()
    }

    pub fn get_switches(&self, bucket: BucketId) -> &[Switch] {
        self.switches.get(&bucket).map_or(&[], Vec::as_slice)
    }

    /// Returns the last switch of `bucket` up to `epoch`.
    fn find_switch(&self, bucket: BucketId, epoch: Epoch) -> Option<&Switch> {
        self.get_switches(bucket).iter().rfind(|switch| switch.epoch <= epoch)
    }

    fn find_switch_mut(&mut self, bucket: BucketId, epoch: Epoch) -> Option<&mut Switch> {
        self.switches.get_mut(&bucket)?.iter_mut().rfind(|switch| switch.epoch <= epoch)
    }

    pub fn get_owner(&self, bucket: BucketId, epoch: Epoch) -> ShardId {
        let genesis_owner = ShardId((bucket.index() % self.genesis_shard_count) as u16);
        self.find_switch(bucket, epoch).map_or(genesis_owner, |switch| switch.route.destination)
    }

    pub fn build_map(&self, epoch: Epoch) -> Ownership {
        let owners = (0..BUCKET_COUNT as u16).map(|bucket| self.get_owner(BucketId(bucket), epoch)).collect();
        Ownership { epoch, owners }
    }

    pub fn get_activity(&self, logs: &Logs, bucket: BucketId, block: BlockIndex) -> Activity {
        let header = logs.get_header(block);
        if bucket.index() >= BUCKET_COUNT || self.get_owner(bucket, header.epoch) != header.shard {
            return Activity::Inactive;
        }
        match self.find_switch(bucket, header.epoch).map(|switch| switch.activation) {
            None => Activity::Active,
            Some(Some(activation)) if activation < block => Activity::Active,
            Some(Some(activation)) if activation == block => Activity::Activating,
            Some(_) => Activity::Inactive,
        }
    }
}
