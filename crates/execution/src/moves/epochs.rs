//! Epoch boundaries, and the wiring of the control state into the control shard.

use std::sync::Arc;

use mojave_types::{BucketMove, Epoch, MoveId, ShardEvent, SignedPlan};

use crate::Executor;
use crate::channels::Message;
use crate::control::{ControlEffect, ControlState};
use crate::state::BucketStatus;

impl Executor {
    /// Ends the current block and starts the first one of `epoch`. That boundary is the cut of `moves`.
    pub(crate) fn start_epoch(&mut self, epoch: Epoch, moves: Vec<(MoveId, BucketMove)>) {
        self.finish_block();
        self.shard_state.header.epoch = epoch;
        let ownership = Arc::make_mut(&mut self.shard_state.ownership);
        ownership.epoch = epoch;
        for (_, route) in &moves {
            ownership.owners[route.bucket.index()] = route.destination;
        }
        let shard = self.shard;
        for peer in self.network.shards().filter(|peer| *peer != shard) {
            self.send_message(peer, Message::Epoch { moves: moves.clone() });
        }
        for &(id, route) in &moves {
            self.discard_incoming_moves(route.bucket, id);
            if route.source == shard {
                self.hand_off_bucket(id);
            } else if route.destination == shard {
                self.state.set_status(route.bucket, BucketStatus::AwaitingHandoff(id));
            }
        }
        self.block.events.push(ShardEvent::EpochStarted { moves });
    }

    /// Calls `update` with the control state and ledger time if this is the control shard.
    pub(crate) fn update_control(&mut self, update: impl FnOnce(&mut ControlState, u64)) {
        let ledger_time_ms = self.get_ledger_time_ms();
        if let Some(control) = &mut self.shard_state.control {
            update(Arc::make_mut(control), ledger_time_ms);
            self.has_control_changed = true;
        }
    }

    pub(crate) fn execute_plan(&mut self, plan: &SignedPlan) {
        let network = self.network.clone();
        let mut effects = Vec::new();
        self.update_control(|control, time_ms| control.apply_plan(&network, plan, time_ms, &mut effects));
        self.apply_control_effects(effects);
    }

    pub(crate) fn abort_lost_export(&mut self, id: MoveId) {
        let mut effects = Vec::new();
        self.update_control(|control, time_ms| control.abort_move(id, time_ms, &mut effects));
        self.apply_control_effects(effects);
    }

    /// Lets the control state start an epoch at the end of a commit that changed it.
    pub(crate) fn switch_epoch(&mut self) {
        if self.has_control_changed {
            let mut effects = Vec::new();
            self.update_control(|control, time_ms| control.end_block(time_ms, &mut effects));
            self.apply_control_effects(effects);
            self.has_control_changed = false;
        }
    }

    fn apply_control_effects(&mut self, effects: Vec<ControlEffect>) {
        for effect in effects {
            match effect {
                ControlEffect::Prepare { id, route } => {
                    self.send_message(route.source, Message::Prepare { id, route });
                }
                ControlEffect::Abort { id, route } => {
                    self.send_message(route.source, Message::Abort { id, route });
                    self.send_message(route.destination, Message::Abort { id, route });
                }
                ControlEffect::Switch { epoch, moves } => self.start_epoch(epoch, moves),
                ControlEffect::Event(event) => self.block.events.push(event),
            }
        }
        self.deliver_local_messages();
    }
}
