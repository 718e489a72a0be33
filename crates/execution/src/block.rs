//! The input and the output of `Executor::execute`.

use std::ops::Range;

use mojave_crypto::{Digest, MerkleTree, Signature, hash_leaves};
use mojave_state::keys::{decode_row, read_array};
use mojave_types::checkpoint::CommitSummary;
use mojave_types::storage::StateChanges;
use mojave_types::{
    AccountId, BlockHeader, ChannelState, Entry, ProtocolVersion, Refusal, RequestId, RequestKey, SegmentRun,
    ShardEvent, ShardId, Step, ValidatorIndex, ValidatorSet, VerifiedItem, encode_into,
};

/// One commit of consensus.
#[derive(Clone, Copy)]
pub struct BlockInput<'a> {
    pub timestamp_ms: u64,
    pub eligible: ValidatorSet,
    /// The consensus position after this commit. A snapshot stores it.
    pub position: &'a [u8],
    pub summary: CommitSummary,
    /// Each item with the author that ordered it.
    pub items: &'a [(ValidatorIndex, &'a VerifiedItem)],
}

/// What a watch must know of an entry, so that only those in a reply are decoded.
#[derive(Clone, Copy, Debug)]
pub struct EntryFlags {
    /// Whether it says anything about the outcome of its request.
    pub is_on_route: bool,
    /// Whether it is on the route and has a final status.
    pub is_outcome: bool,
    pub is_replay: bool,
}

/// Encoded entries in one buffer.
#[derive(Clone, Debug, Default)]
pub struct EntryList {
    bytes: Vec<u8>,
    end_offsets: Vec<usize>,
    flags: Vec<EntryFlags>,
}

impl EntryList {
    pub fn len(&self) -> usize {
        self.end_offsets.len()
    }

    pub fn is_empty(&self) -> bool {
        self.end_offsets.is_empty()
    }

    /// Returns the encoding of the entry at `index`.
    #[inline]
    pub fn get_bytes(&self, index: usize) -> &[u8] {
        let start_offset = index.checked_sub(1).map_or(0, |previous| self.end_offsets[previous]);
        &self.bytes[start_offset..self.end_offsets[index]]
    }

    /// Returns `Entry::key` without decoding the entry.
    #[inline]
    pub fn get_key(&self, index: usize) -> RequestKey {
        let bytes = self.get_bytes(index);
        RequestKey { account: AccountId(read_array(bytes, 0)), id: RequestId(read_array(bytes, 16)) }
    }

    /// Returns `Entry::account` without decoding the entry.
    #[inline]
    pub fn get_account(&self, index: usize) -> AccountId {
        AccountId(read_array(self.get_bytes(index), size_of::<RequestKey>() + size_of::<Digest>()))
    }

    #[inline]
    pub fn get_flags(&self, index: usize) -> EntryFlags {
        self.flags[index]
    }

    /// Returns each run of consecutive entries with one key, from the last run to the first.
    pub fn iter_runs_backwards(&self) -> impl Iterator<Item = (RequestKey, Range<usize>)> {
        let mut end = self.len();
        std::iter::from_fn(move || {
            let key = self.get_key(end.checked_sub(1)?);
            let start = (0..end - 1).rfind(|index| self.get_key(*index) != key).map_or(0, |index| index + 1);
            Some((key, start..std::mem::replace(&mut end, start)))
        })
    }

    pub fn get(&self, index: usize) -> Entry {
        decode_row(self.get_bytes(index))
    }

    pub fn iter(&self) -> impl Iterator<Item = Entry> + '_ {
        (0..self.len()).map(|index| self.get(index))
    }

    /// Returns the concatenated entries, without a count.
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Makes room for `entry_count` entries of the size of a transfer's.
    pub(crate) fn reserve(&mut self, entry_count: usize) {
        self.bytes.reserve(entry_count * 128);
        self.end_offsets.reserve(entry_count);
        self.flags.reserve(entry_count);
    }

    #[inline]
    pub(crate) fn push(&mut self, entry: &Entry) {
        encode_into(entry, &mut self.bytes);
        self.end_offsets.push(self.bytes.len());
        let is_on_route = !matches!(&entry.step, Step::Receipt(body) if body.is_outside_route());
        let (is_outcome, is_replay) =
            (is_on_route && entry.status.is_final(), matches!(entry.step, Step::Replay));
        self.flags.push(EntryFlags { is_on_route, is_outcome, is_replay });
    }

    pub(crate) fn build_tree(&self) -> MerkleTree {
        MerkleTree::new(hash_leaves((0..self.len()).map(|index| self.get_bytes(index))))
    }
}

#[derive(Clone, Debug)]
pub struct ExecutedBlock {
    pub header: BlockHeader,
    pub entries: EntryList,
    pub entry_tree: MerkleTree,
    pub events: Vec<ShardEvent>,
    /// Indexed by shard.
    pub channel_states: Vec<ChannelState>,
    pub channel_tree: MerkleTree,
    /// This block's new segments per destination, with empty `later_digests`.
    pub sent: Vec<(ShardId, SegmentRun)>,
    pub refusals: Vec<RefusedItem>,
}

/// A request or an `Item::Prove` that wrote no record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RefusedItem {
    pub key: RequestKey,
    /// The account that it was addressed to.
    pub account: AccountId,
    /// `None` for an `Item::Prove`.
    pub signature: Option<Signature>,
    pub refusal: Refusal,
}

pub struct Execution {
    /// One block, and one more for each epoch that the commit starts and for each that reached its size limit.
    pub blocks: Vec<ExecutedBlock>,
    /// The changes up to the last block. They may be flushed once it is certified.
    pub snapshot: Option<StateChanges>,
    /// If it is present, there are no blocks, and the validator must stop.
    pub error: Option<ExecutionError>,
}

/// Why this release cannot go on. The commit leaves nothing behind, so a newer release can execute it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ExecutionError {
    #[error(
        "protocol version {active} is active, but this release supports at most {supported}; install a newer release"
    )]
    UnsupportedVersion { active: ProtocolVersion, supported: ProtocolVersion },
    #[error(
        "segment {sequence} from shard {sender} has a message that this release cannot decode; install a newer release"
    )]
    UndecodableMessage { sender: ShardId, sequence: u64 },
}
