//! The receiving side: exactly-once delivery in order, and the window of early segments.

use mojave_types::{Bundle, Epoch, ShardId};

use super::{Message, parse_segment};
use crate::Executor;
use crate::executor::TOUCH_BATCH_SIZE;
use crate::state::keys::RowKey;

/// A commit takes segments from the early windows until they reach this size.
const MAX_EARLY_BYTES_PER_COMMIT: usize = 4 << 20;

impl Executor {
    pub(crate) fn execute_bundle(&mut self, bundle: &Bundle) {
        let source = bundle.source();
        if source == self.shard
            || source.index() >= self.network.shard_count()
            || bundle.state.peer != self.shard
        {
            return;
        }
        self.acknowledge_segments(source, bundle.state.received_count);
        for (sequence, segment) in
            (bundle.run.first_sequence..bundle.run.end_sequence()).zip(&bundle.run.segments)
        {
            let channel = &mut self.shard_state.channels[source.index()];
            if !channel.needs_segment(sequence) {
                continue;
            }
            if sequence == channel.received_count {
                self.execute_segment(source, segment);
                self.execute_early_segments(source);
            } else {
                channel.early_sequences.insert(sequence);
                self.state.write_unversioned_row(
                    RowKey::for_early_segment(source, sequence),
                    Some(segment.clone()),
                );
            }
        }
    }

    /// Continues with the segments that the previous commit's limit left in the windows.
    pub(crate) fn resume_early_segments(&mut self) {
        // The first source rotates, so that no channel starves the others.
        let shard_count = self.network.shard_count() as u64;
        let first_index = self.get_open_height().0;
        for index in first_index..first_index + shard_count {
            self.execute_early_segments(ShardId((index % shard_count) as u16));
        }
    }

    fn execute_early_segments(&mut self, source: ShardId) {
        while self.early_segment_bytes < MAX_EARLY_BYTES_PER_COMMIT
            && self.shard_state.channels[source.index()].has_executable_segment()
        {
            let channel = &mut self.shard_state.channels[source.index()];
            channel.early_sequences.pop_first();
            let key = RowKey::for_early_segment(source, channel.received_count);
            let segment =
                self.state.get_unversioned_row(key).expect("the window has a row per sequence number");
            self.state.write_unversioned_row(key, None);
            self.early_segment_bytes += segment.len();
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
            self.state.touch_accounts(batch.iter().filter_map(|message| match message {
                Message::Receipt(receipt) => Some(receipt.account),
                _ => None,
            }));
            for message in batch.drain(..) {
                self.execute_message(source, epoch, message);
            }
        }
        // After the messages, so that a segment that starts an epoch counts in that epoch's block.
        self.shard_state.channels[source.index()].received_count += 1;
        self.deliver_local_messages();
    }

    pub(crate) fn deliver_local_messages(&mut self) {
        while let Some(message) = self.local_messages.pop_front() {
            self.execute_message(self.shard, self.shard_state.header.epoch, message);
        }
    }

    /// `epoch` is the one in which `source` sent `message`.
    #[inline]
    fn execute_message(&mut self, source: ShardId, epoch: Epoch, message: Message) {
        match message {
            Message::Receipt(receipt) => self.accept_receipt(receipt),
            Message::Epoch { moves } => {
                if epoch > self.shard_state.header.epoch {
                    self.start_epoch(epoch, moves);
                }
            }
            Message::Prepare { id, route } => self.prepare_move(id, route),
            Message::Abort { id, route } => self.abort_move(id, route),
            Message::Manifest { id, route, manifest, exporters } => {
                self.start_staging(id, route, manifest, exporters)
            }
            Message::Ready { id } => self.start_catch_up(id),
            Message::Delta { id, suffix, value } => self.apply_delta(id, &suffix, value),
            Message::CaughtUp { id } => self.update_control(|control, _| control.apply_caught_up(id)),
            Message::Handoff { id, summary } => self.apply_handoff(id, summary),
            Message::Activated { id } => {
                self.finish_outgoing_move(id);
                self.update_control(|control, time_ms| control.apply_activated(id, time_ms));
            }
            Message::ExportLost { id } => self.abort_lost_export(id),
            Message::Load(report) => {
                self.update_control(|control, time_ms| control.apply_load_report(source, report, time_ms));
            }
        }
    }
}
