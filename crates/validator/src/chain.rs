//! Certified blocks: the newest ones in memory for proofs, and the older ones on disk.
//!
//! The `read_*` methods may wait for the disk, so they serve only heights that this validator has chosen itself. For
//! a height that a peer or client names, use the `get_*` methods, and then [`StoredBlocks`] in a job.

use std::collections::VecDeque;

use mojave_crypto::{MerkleTree, hash_leaf};
use mojave_execution::EntryList;
use mojave_types::storage::BlockArchive;
use mojave_types::{Certificate, ChannelState, Height, ServerMessage, ShardEvent, encode};

use crate::local_blocks::LocalBlocks;
use crate::stored_blocks::StoredBlocks;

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
    /// `None` at genesis.
    pub tip: Option<CertifiedTip>,
    /// Each with the part of its encoding between the certificate and the entries.
    recent: VecDeque<(RecentBlock, Vec<u8>)>,
}

impl Chain {
    pub fn new(archive: Box<dyn BlockArchive>, archives_entries: bool) -> Self {
        Self { blocks: LocalBlocks::new(archive, archives_entries), tip: None, recent: VecDeque::new() }
    }

    pub fn get_height(&self) -> Height {
        self.tip.as_ref().map_or(Height(0), |tip| tip.certificate.header.height)
    }

    /// Returns whether `height` is on the disk, but was certified before a restart or ahead of its decision here.
    pub fn awaits_replay(&self, height: Height) -> bool {
        self.get_height() < height && height <= self.blocks.get_newest_height()
    }

    /// Continues from a snapshot.
    pub fn reset(&mut self, tip: Option<CertifiedTip>) {
        self.tip = tip;
        self.recent.clear();
        self.blocks.mark_unchecked(self.get_height());
    }

    /// Makes watches order new proofs. A client accepts no outcome from a committee that has ended.
    pub fn forget_recent_blocks(&mut self) {
        self.recent.clear();
    }

    /// Writes a block unless the disk has it, and returns the part of its encoding between the certificate and the entries.
    pub fn write_block(
        &mut self,
        certificate: &Certificate,
        events: &[ShardEvent],
        entries: &EntryList,
    ) -> Vec<u8> {
        // The three parts are the encoding of a `CertifiedBlock`.
        let prefix = encode(&(events, entries.len() as u32));
        self.blocks.append(&certificate.header, &[&encode(certificate), &prefix, entries.as_bytes()]);
        prefix
    }

    pub fn append(&mut self, tip: CertifiedTip, block: RecentBlock, events: &[ShardEvent]) {
        let prefix = self.write_block(&block.certificate, events, &block.entries);
        self.blocks.skip_entryless_block(block.certificate.header.height);
        self.tip = Some(tip);
        self.recent.push_back((block, prefix));
        while self.recent.len() > MAX_RECENT_BLOCKS
            || self.recent.iter().skip(1).map(|(block, _)| block.entries.len()).sum::<usize>()
                > MAX_RECENT_ENTRIES
        {
            self.recent.pop_front();
        }
    }

    fn get_recent_parts(&self, height: Height) -> Option<&(RecentBlock, Vec<u8>)> {
        let offset = height.0.checked_sub(self.recent.front()?.0.certificate.header.height.0)?;
        self.recent.get(usize::try_from(offset).ok()?)
    }

    pub fn get_recent(&self, height: Height) -> Option<&RecentBlock> {
        self.get_recent_parts(height).map(|(block, _)| block)
    }

    /// Returns an encoded `CertifiedBlock` that is in memory. With an archive, so does a validator that stores no entries,
    /// which would otherwise list the archive for each new block.
    pub fn get_block(&self, height: Height) -> Option<Vec<u8>> {
        let (block, prefix) =
            self.get_recent_parts(height).filter(|_| self.blocks.has_entries || self.blocks.has_archive)?;
        Some([&encode(&block.certificate), prefix, block.entries.as_bytes()].concat())
    }

    /// Returns a certificate that is in memory.
    pub fn get_certificate(&self, height: Height) -> Option<Certificate> {
        let recent = self.get_recent(height).map(|block| &block.certificate);
        let tip = self.tip.as_ref().map(|tip| &tip.certificate).filter(|tip| tip.header.height == height);
        recent.or(tip).cloned()
    }

    /// Returns what a job needs to read the blocks that are not in memory.
    pub fn get_stored_blocks(&self) -> StoredBlocks {
        StoredBlocks::new(self.blocks.get_disk_reader())
    }

    /// Returns the job that finds the oldest stored block that is not known to be archived.
    pub fn prepare_unarchived_search(&self) -> impl FnOnce() -> Option<Height> + Send + use<> {
        let (archived_height, last_height) = (self.blocks.get_archived_height(), self.get_height());
        let reader = self.blocks.get_disk_reader();
        move || reader.find_next_height(archived_height).filter(|height| *height <= last_height)
    }

    pub fn read_certificate(&self, height: Height) -> Option<Certificate> {
        self.get_certificate(height).or_else(|| self.get_stored_blocks().read_certificate(height))
    }
}
