//! Dispatches channel messages and the effects of the control state, and starts epochs.

use std::sync::Arc;

use mojave_control::{ControlEffect, ControlState};
use mojave_state::TOUCH_BATCH_SIZE;
use mojave_types::{BucketMove, Bundle, Epoch, MoveId, ShardEvent, ShardId, SignedPlan};

use super::Executor;
use crate::channels::{Message, parse_segment};

impl Executor {
    pub(super) fn execute_bundle(&mut self, bundle: &Bundle) {
        if !self.channels.accept_bundle(&mut self.state, bundle) {
            return;
        }
        let (source, run) = (bundle.source(), &bundle.run);
        for (sequence, segment) in (run.first_sequence..run.end_sequence()).zip(&run.segments) {
            if self.channels.accept_segment(&mut self.state, source, sequence, segment) {
                self.execute_segment(source, segment);
                self.execute_early_segments(source);
            }
        }
    }

    /// Continues with the segments that the previous commit's limit left in the windows.
    pub(super) fn resume_early_segments(&mut self) {
        // The first source rotates, so that no channel starves the others.
        let shard_count = self.network.shard_count() as u64;
        let first_index = self.state.journal.get_open_height().0;
        for index in first_index..first_index + shard_count {
            self.execute_early_segments(ShardId((index % shard_count) as u16));
        }
    }

    fn execute_early_segments(&mut self, source: ShardId) {
        while let Some(segment) = self.channels.take_early_segment(&mut self.state, source) {
            self.execute_segment(source, &segment);
        }
    }

    fn execute_segment(&mut self, source: ShardId, segment: &[u8]) {
        let (epoch, mut messages) = parse_segment(segment);
        let mut batch = Vec::with_capacity(TOUCH_BATCH_SIZE.min(segment.len() / 64));
        loop {
            batch.extend(messages.by_ref().take(TOUCH_BATCH_SIZE));
            if batch.is_empty() {
                break;
            }
            self.state.accounts.touch(batch.iter().filter_map(Message::get_addressee));
            for message in batch.drain(..) {
                self.execute_message(source, epoch, message);
            }
        }
        // After the messages, so that a segment that starts an epoch counts in that epoch's block.
        self.channels.finish_segment(source);
        self.deliver_local_messages();
    }

    pub(super) fn deliver_local_messages(&mut self) {
        while let Some(message) = self.channels.take_local_message() {
            self.execute_message(self.shard, self.block.header.epoch, message);
        }
    }

    /// `epoch` is the one in which `sender` sent `message`.
    #[inline]
    fn execute_message(&mut self, sender: ShardId, epoch: Epoch, message: Message) {
        let Self { state, source, destination, .. } = self;
        match message {
            Message::Receipt(receipt) => self.create_hop_executor().accept_receipt(receipt),
            Message::Epoch { moves } => {
                if epoch > self.block.header.epoch {
                    self.start_epoch(epoch, moves);
                }
            }
            Message::Prepare { id, route } => source.prepare_move(state, id, route),
            Message::Abort { id, route } if route.source == self.shard => source.abort_move(state, id),
            Message::Abort { id, route } => destination.discard_moves(state, route.bucket, MoveId(id.0 + 1)),
            Message::Manifest { id, route, manifest, exporters } => {
                destination.start_staging(state, id, route, manifest, exporters);
            }
            Message::Ready { id } => source.start_catch_up(id),
            Message::Delta { id, suffix, value } => destination.apply_delta(state, id, &suffix, value),
            Message::CaughtUp { id } => self.update_control(|control, _| control.apply_caught_up(id)),
            Message::Handoff { id, summary } => {
                let parameters = &self.network.genesis.parameters;
                destination.apply_handoff(state, &mut self.block, parameters, id, summary);
            }
            Message::Activated { id } => {
                source.finish_move(state, id);
                self.update_control(|control, time_ms| control.apply_activated(id, time_ms));
            }
            Message::ExportLost { id } => {
                self.run_control(|control, time_ms, effects| control.abort_move(id, time_ms, effects));
            }
            Message::Load(report) => {
                self.update_control(|control, time_ms| control.apply_load_report(sender, report, time_ms));
            }
        }
    }

    /// Ends the current block and starts the first one of `epoch`. That boundary is the cut of `moves`.
    fn start_epoch(&mut self, epoch: Epoch, moves: Vec<(MoveId, BucketMove)>) {
        self.finish_block();
        let Self { state, channels, block, .. } = self;
        block.header.epoch = epoch;
        let ownership = Arc::make_mut(&mut self.ownership);
        ownership.epoch = epoch;
        channels.start_epoch(state, epoch, &Message::Epoch { moves: moves.clone() });
        for &(id, route) in &moves {
            ownership.owners[route.bucket.index()] = route.destination;
            self.destination.discard_moves(state, route.bucket, id);
            if route.source == self.shard {
                let parameters = &self.network.genesis.parameters;
                self.source.hand_off_bucket(state, channels, parameters, &mut block.header, id);
            } else if route.destination == self.shard {
                state.await_handoff(route.bucket, id);
            }
        }
        block.events.push(ShardEvent::EpochStarted { moves });
    }

    pub(super) fn execute_plan(&mut self, plan: &SignedPlan) {
        let network = self.network.clone();
        self.run_control(|control, time_ms, effects| control.apply_plan(&network, plan, time_ms, effects));
    }

    /// Lets the control state start an epoch at the end of a commit that changed it.
    pub(super) fn switch_epoch(&mut self) {
        if self.has_control_changed {
            self.run_control(ControlState::end_block);
            self.has_control_changed = false;
        }
    }

    /// Calls `update` with the control state and ledger time if this is the control shard.
    fn update_control(&mut self, update: impl FnOnce(&mut ControlState, u64)) {
        if let Some(control) = &mut self.control {
            update(Arc::make_mut(control), self.block.header.ledger_time_ms);
            self.has_control_changed = true;
        }
    }

    /// Like `update_control`, for a `transition` that has effects.
    fn run_control(&mut self, transition: impl FnOnce(&mut ControlState, u64, &mut Vec<ControlEffect>)) {
        let mut effects = Vec::new();
        self.update_control(|control, time_ms| transition(control, time_ms, &mut effects));
        for effect in effects {
            self.apply_control_effect(effect);
        }
        self.deliver_local_messages();
    }

    fn apply_control_effect(&mut self, effect: ControlEffect) {
        let Self { state, channels, .. } = self;
        match effect {
            ControlEffect::Prepare { id, route } => {
                channels.send_message(state, route.source, Message::Prepare { id, route });
            }
            ControlEffect::Abort { id, route } => {
                channels.send_message(state, route.source, Message::Abort { id, route });
                channels.send_message(state, route.destination, Message::Abort { id, route });
            }
            ControlEffect::Switch { epoch, moves } => self.start_epoch(epoch, moves),
            ControlEffect::Event(event) => self.block.events.push(event),
        }
    }
}
