//! What is in transit at a cut of all shards, for the plan of a restore.

use std::ops::Range;

use mojave_state::keys::RowKey;
use mojave_types::{Receipt, Request, ShardId, Value};

use super::Executor;
use crate::channels::{Message, parse_segment, sum_segment_values};

fn convert_receipt(message: Message) -> Option<Receipt> {
    if let Message::Receipt(receipt) = message {
        return Some(receipt);
    }
    let Message::FirstReceipt { key, expires_at_ms, account, body } = message else { return None };
    let digest = Request::infer_from_receipt(key, expires_at_ms, account, &body)?.compute_digest();
    Some(Receipt { key, digest, account, reference: None, body, payout_slot: None })
}

impl Executor {
    /// Returns the shard of `recipient`, and the stored segments for it that it has not executed.
    fn find_segments_in_transit(&self, recipient: &Self) -> (ShardId, Range<u64>) {
        let received_count = recipient.get_channel_progress(self.shard).received_count;
        let channel = self.channels.as_slice().get(recipient.shard.index());
        let sequences = channel.map_or(0..0, |channel| {
            received_count.max(channel.get_acknowledged_count())..channel.get_closed_count()
        });
        (recipient.shard, sequences)
    }

    /// Returns whether this shard has received a segment in place of which `sender` has sent another, as after a start from old
    /// disks. Neither may be ahead of the other. Without `chains_received_segments`, it compares only the early window.
    pub fn has_received_from_fork(&self, sender: &Self) -> bool {
        let incoming = self.channels.as_slice().get(sender.shard.index());
        let Some((incoming, outgoing)) = incoming.zip(sender.channels.as_slice().get(self.shard.index()))
        else {
            return false;
        };
        let sent_head = outgoing.find_previous_head(incoming.get_progress().received_count);
        let heads = self.channels.received_heads.get(&sender.shard).copied().zip(sent_head);
        heads.is_some_and(|(received_head, sent_head)| received_head != sent_head)
            || incoming.has_other_early_segment(&self.state.rows, sender.shard, outgoing)
    }

    /// Returns the value that this shard has sent to `recipient`, and which that has not executed.
    pub fn sum_value_in_transit(&self, recipient: &Self) -> Value {
        let (peer, sequences) = self.find_segments_in_transit(recipient);
        sum_segment_values(&self.state.rows, peer, sequences).0
    }

    /// Returns the receipts that this shard has sent to `recipient`, and which that has not executed.
    pub fn list_receipts_in_transit(&self, recipient: &Self) -> Vec<Receipt> {
        let (peer, sequences) = self.find_segments_in_transit(recipient);
        let segments = sequences
            .filter_map(|sequence| self.state.rows.get_uncached(RowKey::for_segment(peer, sequence)));
        segments
            .flat_map(|segment| Vec::from_iter(parse_segment(&segment).1.filter_map(convert_receipt)))
            .collect()
    }

    /// Returns the receipts that wait on this shard for the handoff of their bucket.
    pub fn list_parked_receipts(&self) -> Vec<Receipt> {
        self.destination.list_parked_receipts(&self.state)
    }
}
