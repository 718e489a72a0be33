//! The block being executed, and the chain of headers.

use mojave_crypto::{Digest, MerkleTree, hash_leaf};
use mojave_state::State;
use mojave_types::{BlockHeader, Height, ShardEvent, encode, hash_events};

use crate::block::{EntryList, ExecutedBlock, RefusedItem};
use crate::channels::Channels;
use crate::expiry_ticks::ExpiryTicks;

pub struct BlockBuilder {
    /// The epoch, time, eligibility and totals are those of the open block, and the rest is of the previous one.
    pub header: BlockHeader,
    pub entries: EntryList,
    pub events: Vec<ShardEvent>,
    pub refusals: Vec<RefusedItem>,
    pub expiry_ticks: ExpiryTicks,
    /// The open block's header also covers this. Tentative signatures of different rounds then never add up.
    pub position_digest: Option<Digest>,
    /// The encoded size of the first `measured_event_count` events.
    event_bytes: usize,
    measured_event_count: usize,
    finished_header: BlockHeader,
    network_id: Digest,
}

impl BlockBuilder {
    pub fn new(network_id: Digest, header: BlockHeader, expiry_ticks: ExpiryTicks) -> Self {
        Self {
            finished_header: header.clone(),
            header,
            entries: EntryList::default(),
            events: Vec::new(),
            refusals: Vec::new(),
            expiry_ticks,
            position_digest: None,
            event_bytes: 0,
            measured_event_count: 0,
            network_id,
        }
    }

    pub fn get_finished_header(&self) -> &BlockHeader {
        &self.finished_header
    }

    /// Returns the encoded size of the entries and events of the open block.
    pub fn measure_bytes(&mut self) -> usize {
        let new_events = &self.events[std::mem::replace(&mut self.measured_event_count, self.events.len())..];
        self.event_bytes += new_events.iter().map(|event| encode(event).len()).sum::<usize>();
        self.entries.as_bytes().len() + self.event_bytes
    }

    /// Closes the open block. The next write and the next message belong to a new one.
    pub fn finish_block(&mut self, state: &mut State, channels: &mut Channels) -> ExecutedBlock {
        let sent = channels.release_segments(state);
        let entry_tree = self.entries.build_tree();
        let channel_states = channels.list_states();
        let channel_tree =
            MerkleTree::new(channel_states.iter().map(|state| hash_leaf(&encode(state))).collect());

        let (header, previous) = (&mut self.header, &self.finished_header);
        header.height += 1;
        header.parent = if previous.height == Height(0) { self.network_id } else { previous.compute_hash() };
        header.entries_root = entry_tree.root();
        header.channels_root = channel_tree.root();
        header.events_hash = hash_events(&self.events);
        header.write_set_hash = state.journal.finish_block();
        if let Some(position_digest) = self.position_digest.take() {
            header.write_set_hash =
                mojave_crypto::hash_parts(&[&header.write_set_hash.0, &position_digest.0]);
        }
        header.totals.held = state.buckets.get_held();

        self.expiry_ticks.remove_passed_times(header.ledger_time_ms);
        (self.event_bytes, self.measured_event_count) = (0, 0);
        self.finished_header = header.clone();
        ExecutedBlock {
            header: header.clone(),
            entries: std::mem::take(&mut self.entries),
            entry_tree,
            events: std::mem::take(&mut self.events),
            channel_states,
            channel_tree,
            sent,
            refusals: std::mem::take(&mut self.refusals),
        }
    }
}
