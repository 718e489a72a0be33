//! Sealed request records. A *seal* moves the old records of a shard out of its live state into a *volume*: an
//! immutable sequence of sorted pages under a Merkle root. The key ranges of the pages cover all keys, so one page
//! proves the presence or the absence of a record.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::{Digest, MerklePath, MerkleTree, hash_leaf};

use crate::storage::Partition;
use crate::{AccountId, BucketId, Height, RequestId, RequestKey, ShardId};

/// It is above the size of every page.
pub const MAX_PAGE_BYTES: usize = 4096;

/// `bucket (2, big-endian) || request id (16) || sender (16)`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct VolumeKey(pub [u8; 34]);

impl VolumeKey {
    pub const MIN: Self = Self([0; _]);
    /// It is above the key of every record, since no bucket has this number.
    pub const MAX: Self = Self([u8::MAX; _]);

    pub fn new(bucket: BucketId, key: RequestKey) -> Self {
        Self::from_fields(bucket, [key.id.0, key.account.0].as_flattened())
    }

    /// `fields` are the last 32 bytes of the record's key in the state store.
    pub fn from_fields(bucket: BucketId, fields: &[u8]) -> Self {
        let mut key = Self::MIN;
        key.0[..2].copy_from_slice(&bucket.0.to_be_bytes());
        key.0[2..].copy_from_slice(fields);
        key
    }

    /// The inverse of [`Self::new`].
    pub fn split_fields(self) -> (BucketId, RequestKey) {
        let [high, low, ..] = self.0;
        let read_field = |offset: usize| std::array::from_fn(|index| self.0[offset + index]);
        let key = RequestKey { id: RequestId(read_field(2)), account: AccountId(read_field(18)) };
        (BucketId(u16::from_be_bytes([high, low])), key)
    }
}

/// The records with keys in `start..end`: `start || rows || end`, where a row is `key || value length (2) || value`.
pub struct Page<'a> {
    pub start: VolumeKey,
    pub end: VolumeKey,
    rows: &'a [u8],
}

impl<'a> Page<'a> {
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let (start, remainder) = bytes.split_first_chunk()?;
        let (rows, end) = remainder.split_last_chunk()?;
        Some(Self { start: VolumeKey(*start), end: VolumeKey(*end), rows })
    }

    pub fn append_row(bytes: &mut Vec<u8>, key: &VolumeKey, value: &[u8]) {
        let length = u16::try_from(value.len()).expect("the seat limit of a purchase bounds a record");
        bytes.extend_from_slice(&key.0);
        bytes.extend_from_slice(&length.to_le_bytes());
        bytes.extend_from_slice(value);
    }

    pub fn covers(&self, key: &VolumeKey) -> bool {
        (self.start..self.end).contains(key)
    }

    pub fn iter_rows(&self) -> impl Iterator<Item = (VolumeKey, &'a [u8])> + use<'a> {
        let mut remainder = self.rows;
        std::iter::from_fn(move || {
            let (key, length) = <(VolumeKey, u16)>::deserialize(&mut remainder).ok()?;
            Some((key, remainder.split_off(..usize::from(length))?))
        })
    }
}

/// The pages of one subtree of a volume, and the path from that subtree to the root.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProvenPages {
    pub pages: Vec<Vec<u8>>,
    pub path: MerklePath,
}

impl ProvenPages {
    pub fn is_single_page(&self) -> bool {
        matches!(&self.pages[..], [page] if page.len() <= MAX_PAGE_BYTES)
    }

    /// Returns the pages from the one that covers `key` on. They are not verified.
    pub fn iter_from(&self, key: VolumeKey) -> impl Iterator<Item = Page<'_>> {
        self.pages.iter().filter_map(|page| Page::parse(page)).skip_while(move |page| !page.covers(&key))
    }

    /// Returns whether the pages belong to the volume with `root`, and one of them covers `key`.
    pub fn verify(&self, root: &Digest, key: VolumeKey) -> bool {
        let compute_root = || MerkleTree::new(self.pages.iter().map(|page| hash_leaf(page)).collect()).root();
        self.iter_from(key).next().is_some() && self.path.verify(compute_root(), root)
    }
}

/// The volume that holds a bucket's records with id times in `start_ms..end_ms`. It is a row of the bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealedRange {
    pub start_ms: u64,
    pub end_ms: u64,
    /// The shard that sealed the records, and whose validators keep the volume.
    pub shard: ShardId,
    pub root: Digest,
}

/// Proves what the volume of the bucket's [`SealedRange`] that ends at `end_ms` holds under `key`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecordWitness {
    pub bucket: BucketId,
    pub key: RequestKey,
    pub end_ms: u64,
    pub proof: ProvenPages,
}

/// The records of one bucket in a seal: those in `partition` with id times from `start_ms` on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealSource {
    pub bucket: BucketId,
    pub partition: Partition,
    pub start_ms: u64,
}

/// A seal in progress. Until 2f+1 validators attest to its volume, its records are unchanged in every snapshot from
/// `height` on.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealTask {
    pub height: Height,
    pub end_ms: u64,
    /// In ascending order of bucket.
    pub sources: Vec<SealSource>,
}

/// A finished seal of a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Volume {
    /// That of its [`SealTask`].
    pub height: Height,
    pub end_ms: u64,
    pub root: Digest,
}

/// It changes whenever a file is written or replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileVersion(pub Digest);

/// The volumes of one validator, named by their roots. Every method may block.
pub trait VolumeStore: Send + Sync {
    fn create_file(&self) -> Box<dyn VolumeFile>;
    /// Returns the size of a volume, or `None` if it is missing.
    fn get_size_bytes(&self, root: &Digest) -> Option<u64>;
    /// Returns `None` if the volume is missing. It reads no contents.
    fn get_version(&self, root: &Digest) -> Option<FileVersion>;
    /// Returns `None` if the volume is missing, too short or unreadable.
    fn read_range(&self, root: &Digest, offset: u64, length: usize) -> Option<Vec<u8>>;
    fn list_roots(&self) -> Vec<Digest>;
    fn delete_volume(&self, root: &Digest);
}

/// A volume that is being written. Dropping it, or a crash, discards it.
pub trait VolumeFile: Send {
    fn append(&mut self, bytes: &[u8]);
    /// Stores the file under `root`, atomically and durably.
    fn commit(self: Box<Self>, root: &Digest);
}

pub type SharedVolumeStore = Arc<dyn VolumeStore>;
