//! Certified blocks: the newest ones in memory for proofs, and the older ones on disk.

use std::cell::Cell;
use std::collections::VecDeque;

use borsh::BorshDeserialize;
use mojave_crypto::{MerkleTree, hash_leaf};
use mojave_execution::EntryList;
use mojave_types::storage::BlockArchive;
use mojave_types::{Certificate, ChannelState, Height, ServerMessage, ShardEvent, encode};

use crate::cost::{self, Cost};
use crate::local_blocks::LocalBlocks;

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
    pub blocks: LocalBlocks,
    archives_entries: bool,
    /// `None` at genesis.
    pub tip: Option<CertifiedTip>,
    recent: VecDeque<RecentBlock>,
    /// The cost of the reads of `blocks` during `measure_reads`.
    read_cost: Cell<Cost>,
}

impl Chain {
    pub fn new(archive: Box<dyn BlockArchive>, archives_entries: bool) -> Self {
        Self {
            blocks: LocalBlocks::new(archive),
            archives_entries,
            tip: None,
            recent: VecDeque::new(),
            read_cost: Cell::new(0),
        }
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
        // The three parts are the encoding of a `CertifiedBlock`.
        let (certificate, prefix) =
            (encode(&block.certificate), encode(&(events, block.entries.len() as u32)));
        let parts = [&certificate, &prefix, block.entries.as_bytes()];
        self.blocks
            .append(&block.certificate.header, if self.archives_entries { &parts } else { &parts[..1] });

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
        let block = self.blocks.read(height)?;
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
        self.blocks.find_next_height(height).filter(|next| self.read_block(*next).is_some())
    }

    /// Returns the oldest stored block that is not known to be archived.
    pub fn find_unarchived_height(&self) -> Option<Height> {
        self.blocks
            .find_next_height(self.blocks.get_archived_height())
            .filter(|height| *height <= self.get_height())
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
