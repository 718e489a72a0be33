//! Certified blocks: the newest ones in memory for proofs, and all of them in the archive.

use std::cell::Cell;
use std::collections::VecDeque;

use borsh::BorshDeserialize;
use mojave_crypto::{MerkleTree, hash_leaf};
use mojave_execution::EntryList;
use mojave_types::storage::BlockArchive;
use mojave_types::{Certificate, ChannelState, Height, ServerMessage, ShardEvent, encode, encode_into};

use crate::cost::{self, Cost};

/// A watch that arrives after its entry is answered from these blocks, without ordering a proof.
const MAX_RECENT_BLOCKS: usize = 64;
const MAX_RECENT_ENTRIES: usize = 100_000;

/// A certified block's channels, which prove every unacknowledged segment up to it.
pub(crate) struct CertifiedTip {
    pub certificate: Certificate,
    pub channel_states: Vec<ChannelState>,
    pub channel_tree: MerkleTree,
}

impl CertifiedTip {
    pub fn new(certificate: Certificate, channel_states: Vec<ChannelState>) -> Self {
        let leaves = channel_states.iter().map(|state| hash_leaf(&encode(state))).collect();
        Self { certificate, channel_states, channel_tree: MerkleTree::new(leaves) }
    }
}

pub(crate) struct RecentBlock {
    pub certificate: Certificate,
    pub entries: EntryList,
    pub entry_tree: MerkleTree,
}

impl RecentBlock {
    /// Returns the reply with the entries at `indexes`, which ascend strictly.
    pub fn prove_entries(&self, indexes: Vec<u32>) -> ServerMessage {
        ServerMessage::Entries {
            certificate: self.certificate.clone(),
            entries: indexes.iter().map(|index| self.entries.get(*index as usize)).collect(),
            proof: self.entry_tree.build_multi_proof(indexes),
        }
    }
}

pub(crate) struct Chain {
    pub archive: Box<dyn BlockArchive>,
    archives_entries: bool,
    /// `None` at genesis.
    pub tip: Option<CertifiedTip>,
    recent: VecDeque<RecentBlock>,
    /// The cost of the reads of `archive` during `measure_reads`.
    read_cost: Cell<Cost>,
}

impl Chain {
    pub fn new(archive: Box<dyn BlockArchive>, archives_entries: bool) -> Self {
        Self { archive, archives_entries, tip: None, recent: VecDeque::new(), read_cost: Cell::new(0) }
    }

    pub fn get_height(&self) -> Height {
        self.tip.as_ref().map_or(Height(0), |tip| tip.certificate.header.height)
    }

    /// Continues from a snapshot.
    pub fn reset(&mut self, tip: Option<CertifiedTip>) {
        self.tip = tip;
        self.recent.clear();
    }

    pub fn append(&mut self, tip: CertifiedTip, block: RecentBlock, events: &[ShardEvent]) {
        // With the entries, the two parts are the encoding of a `CertifiedBlock`.
        let (mut prefix, mut entries) = (encode(&block.certificate), [].as_slice());
        if self.archives_entries {
            encode_into(&(events, block.entries.len() as u32), &mut prefix);
            entries = block.entries.as_bytes();
        }
        let header = &block.certificate.header;
        self.archive.append(header.height, header.ledger_time_ms, &[&prefix, entries]);

        self.tip = Some(tip);
        self.recent.push_back(block);
        while self.recent.len() > MAX_RECENT_BLOCKS
            || self.recent.iter().skip(1).map(|block| block.entries.len()).sum::<usize>() > MAX_RECENT_ENTRIES
        {
            self.recent.pop_front();
        }
    }

    pub fn get_recent(&self, height: Height) -> Option<&RecentBlock> {
        let offset = height.0.checked_sub(self.recent.front()?.certificate.header.height.0)?;
        self.recent.get(usize::try_from(offset).ok()?)
    }

    fn read_archive(&self, height: Height) -> Option<Vec<u8>> {
        let block = self.archive.read(height)?;
        self.read_cost.update(|total| total + cost::FILE_READ + cost::estimate_bytes(block.len()));
        Some(block)
    }

    /// Returns the result of `read`, and the cost of its reads of the archive.
    pub fn measure_reads<T>(&self, read: impl FnOnce(&Self) -> T) -> (T, Cost) {
        self.read_cost.set(0);
        (read(self), self.read_cost.get())
    }

    /// Returns an encoded `CertifiedBlock`, unless the archive lacks it or has only its certificate.
    pub fn read_block(&self, height: Height) -> Option<Vec<u8>> {
        let block = self.read_archive(height)?;
        let mut contents = block.as_slice();
        let has_contents = Certificate::deserialize(&mut contents).is_ok() && !contents.is_empty();
        has_contents.then_some(block)
    }

    /// Returns the next height after `height` that [`Self::read_block`] has, if that is known.
    pub fn find_next_block(&self, height: Height) -> Option<Height> {
        self.archive.find_next_height(height).filter(|next| self.read_block(*next).is_some())
    }

    pub fn read_certificate(&self, height: Height) -> Option<Certificate> {
        let recent = self.get_recent(height).map(|block| &block.certificate);
        let tip = self.tip.as_ref().map(|tip| &tip.certificate).filter(|tip| tip.header.height == height);
        match recent.or(tip) {
            Some(certificate) => Some(certificate.clone()),
            None => Certificate::deserialize(&mut self.read_archive(height)?.as_slice()).ok(),
        }
    }
}
