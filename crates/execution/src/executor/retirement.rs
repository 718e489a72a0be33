//! Retires a drained shard, once no value can reach or leave it and no request needs its volumes.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::{CONTROL_SHARD, Governance, Retirement, ShardEvent, ShardId};

use super::Executor;
use super::proposals::GovernanceStep;
use crate::block::ExecutionError;
use crate::channels::Message;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub enum DrainPhase {
    /// The shard is not draining, or has buckets or moves left.
    #[default]
    Serving,
    /// A peer's `DrainReply` follows every receipt that it has sent before it knew of the last cut.
    Waiting {
        awaited_peers: BTreeSet<ShardId>,
        /// Volumes expire only at snapshots, which an idle shard does not take otherwise. It is a time of the shard's timer.
        next_snapshot_ms: u64,
    },
    Reported,
}

impl Executor {
    pub(super) fn list_live_peers(&self) -> BTreeSet<ShardId> {
        self.network.live_shards().filter(|peer| *peer != self.shard).collect()
    }

    /// Returns the time of the shard's timer at which the drain needs a commit.
    pub(super) fn get_drain_deadline_ms(&self) -> Option<u64> {
        if let DrainPhase::Waiting { next_snapshot_ms, .. } = self.drain_phase {
            Some(next_snapshot_ms)
        } else {
            None
        }
    }

    pub(super) fn count_drain_reply(&mut self, peer: ShardId) {
        if let DrainPhase::Waiting { awaited_peers, .. } = &mut self.drain_phase {
            awaited_peers.remove(&peer);
        }
    }

    /// Runs at the end of each commit.
    pub(super) fn advance_drain(&mut self) {
        if self.network.governance.accepts_buckets(self.shard) {
            return;
        }
        let (timer_ms, seals) = (self.get_timer_ms(), &self.state.seals);
        match &mut self.drain_phase {
            DrainPhase::Serving => {
                if !self.ownership.owners.contains(&self.shard)
                    && self.source.list_partitions().next().is_none()
                    && self.cancellations.is_empty()
                {
                    self.channels.broadcast_message(&mut self.state, &Message::DrainProbe);
                    self.drain_phase = DrainPhase::Waiting {
                        awaited_peers: self.list_live_peers(),
                        next_snapshot_ms: timer_ms,
                    };
                }
            }
            DrainPhase::Waiting { awaited_peers, next_snapshot_ms } => {
                let has_records = seals.get_task().is_some()
                    || seals.has_unsealed_residue()
                    || !seals.get_volumes().is_empty();
                let is_acknowledged =
                    self.channels.as_slice().iter().all(|channel| channel.get_backlog_bytes() == 0);
                // Before protocol 6, the timeout of a cart stays here when its buyer moves.
                let has_timeouts = self.cart_timeouts.get_next_deadline_ms().is_some();
                if awaited_peers.is_empty() && is_acknowledged && !has_records && !has_timeouts {
                    // Value that this commit had received would be on a channel now, so the last header's totals are final.
                    let header = self.block.get_finished_header();
                    let retirement =
                        Retirement { shard: self.shard, height: header.height, totals: header.totals };
                    self.channels.send_message(
                        &mut self.state,
                        CONTROL_SHARD,
                        Message::Drained(Box::new(retirement)),
                    );
                    self.drain_phase = DrainPhase::Reported;
                } else if *next_snapshot_ms <= timer_ms {
                    *next_snapshot_ms =
                        timer_ms.saturating_add(self.network.settings.parameters.snapshot_interval_ms);
                    self.snapshots.require_snapshot();
                }
            }
            DrainPhase::Reported => {}
        }
    }

    /// Runs on the control shard. The epoch certifies the retirement, so the last acknowledgement need not arrive.
    pub(super) fn retire_shard(&mut self, retirement: Retirement) -> Result<(), ExecutionError> {
        let Some(control) = &mut self.control else { return Ok(()) };
        let epoch = Arc::make_mut(control).start_epoch();
        self.start_epoch(epoch, Vec::new(), None, Some(GovernanceStep::Retirement(retirement)))
    }

    /// Runs on every other shard, at the start of that epoch.
    pub(super) fn apply_retirement(&mut self, retirement: Retirement) {
        let mut governance = Governance::clone(&self.network.governance);
        governance.retired_shards.insert(retirement.shard, retirement);
        self.block.events.push(ShardEvent::ShardRetired(Box::new(retirement)));
        self.set_governance(governance);
    }

    /// Stops sending to the retired shards and waiting for them. What it discards has no value, or was executed.
    pub(super) fn close_retired_channels(&mut self) {
        for peer in Vec::from_iter(self.network.governance.retired_shards.keys().copied()) {
            if self.channels.closed_peers.insert(peer) {
                self.channels.discard_segments(&mut self.state, peer);
                self.awaited_introductions.remove(&peer);
                self.count_drain_reply(peer);
                for receipt in self.cancellations.remove_peer(&mut self.state, peer) {
                    self.create_hop_executor().route_receipt(receipt, None);
                }
            }
        }
    }
}
