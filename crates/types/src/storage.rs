//! The storage interfaces of the protocol code. `mojave-storage` implements them on disk and in memory.
//!
//! No method returns an I/O error: an implementation that fails to read, write or sync stops the process.

use std::cell::Cell;
use std::sync::Arc;

use crate::{BUCKET_COUNT, BucketId, Height, MoveId};

/// A byte offset in the write-ahead log. It grows across restarts and segment deletions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LogPosition(pub u64);

/// What opening a data directory found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskCondition {
    /// The first-start record exists and every record before the tail is valid.
    Intact,
    /// The directory was empty or damaged, so the validator may have forgotten what it signed.
    /// Every later start reports this too, until a record was appended and made durable.
    Lost,
}

/// An append-only log of opaque records with group commit.
pub trait Log {
    /// Buffers one record, the concatenation of `parts`, and returns its position. It does not block.
    fn append(&mut self, parts: &[&[u8]]) -> LogPosition;
    /// Returns the position of the next record.
    fn get_end(&self) -> LogPosition;
    /// Starts making everything before `get_end()` durable. It does not block.
    fn request_sync(&mut self);
    /// Returns the position before which every record is durable.
    fn get_durable_end(&self) -> LogPosition;
    /// Returns the record at `position`, durable or not, or `None` if it was deleted.
    fn read(&self, position: LogPosition) -> Option<Vec<u8>>;
    /// Like [`Self::read`], but for another thread. It does not block.
    fn prepare_read(&self, position: LogPosition) -> Job<Option<Vec<u8>>>;
    /// Visits every retained record in order.
    fn replay(&self, visit: &mut dyn FnMut(LogPosition, &[u8]));
    /// Allows the deletion of whole segments before `position`. It does not block.
    fn release_before(&mut self, position: LogPosition);
    /// Returns the size of the retained records.
    fn get_size_bytes(&self) -> u64;
}

/// The first four bytes of every state key, big-endian.
///
/// A bucket gets a new partition with each move. A copy can therefore be staged in the live store before it is
/// used, and deleting an old copy can never erase a bucket that has come back.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, borsh::BorshSerialize, borsh::BorshDeserialize,
)]
pub struct Partition(pub u32);

impl Partition {
    /// Replicated state that belongs to no bucket: channels, ownership, moves and the control state.
    pub const SHARD: Self = Self(u32::MAX - 1);

    pub fn for_genesis(bucket: BucketId) -> Self {
        Self(bucket.0.into())
    }

    pub fn for_move(id: MoveId) -> Self {
        Self(BUCKET_COUNT as u32 + id.0)
    }

    pub fn prefix(self) -> [u8; 4] {
        self.0.to_be_bytes()
    }

    /// Returns the smallest key after this partition.
    pub fn end(self) -> [u8; 4] {
        (self.0 + 1).to_be_bytes()
    }
}

/// The byte after the partition names a table. In tables from this value up, the next 6 bytes are a big-endian
/// time in milliseconds, and the row logically ceases to exist once that time is below the pruning watermark.
pub const FIRST_EXPIRING_TABLE: u8 = 0x80;

/// Returns the time in `key` if it belongs to an expiring table.
pub fn get_row_time_ms(key: &[u8]) -> Option<u64> {
    let (table, time) = key.get(4..11)?.split_first()?;
    (*table >= FIRST_EXPIRING_TABLE).then(|| time.iter().fold(0, |value, byte| value << 8 | u64::from(*byte)))
}

/// The times below which expiring rows no longer exist. None ever decreases.
#[derive(Clone, Debug, Default, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct Watermarks {
    /// It applies to every expiring table.
    pub watermark_ms: u64,
    /// Each applies to table [`FIRST_EXPIRING_TABLE`] of its partition. They ascend by partition.
    pub record_watermarks_ms: Vec<(Partition, u64)>,
}

impl Watermarks {
    /// If the row at `key` has expired, returns the watermark of its table.
    #[inline]
    pub fn find_passed_watermark_ms(&self, key: &[u8]) -> Option<u64> {
        let time_ms = get_row_time_ms(key)?;
        let partition = Partition(u32::from_be_bytes(*key.first_chunk()?));
        let watermark_ms = match self.record_watermarks_ms.binary_search_by_key(&partition, |pair| pair.0) {
            Ok(index) if key[4] == FIRST_EXPIRING_TABLE => {
                self.watermark_ms.max(self.record_watermarks_ms[index].1)
            }
            _ => self.watermark_ms,
        };
        (time_ms < watermark_ms).then_some(watermark_ms)
    }

    pub fn is_expired(&self, key: &[u8]) -> bool {
        self.find_passed_watermark_ms(key).is_some()
    }
}

/// Receives one key and its value, or `None` for a deletion.
pub type ChangeVisitor<'a> = dyn FnMut(&[u8], Option<&[u8]>) + 'a;

/// What a store may trade for a lighter load on its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteClass {
    /// Something waits for these rows.
    Prompt,
    /// A part of a large download, which the disk limits rather than the CPU.
    Bulk,
    /// A periodic flush, for which only the next one waits.
    Deferrable,
}

/// Changed rows. The trait lets a background thread pay for sorting and encoding them.
pub trait ChangeSet: Send {
    /// Visits each changed key once, in ascending order.
    fn visit_sorted(&mut self, visit: &mut ChangeVisitor<'_>);

    fn get_write_class(&self) -> WriteClass {
        WriteClass::Prompt
    }
}

/// Everything that changed between the previous flush and the end of block `height`.
pub struct StateChanges {
    pub height: Height,
    pub rows: Box<dyn ChangeSet>,
    /// The partitions that make up the state at `height`, in ascending order, [`Partition::SHARD`] included.
    /// Only these belong to a snapshot, and only in these may expired rows be deleted.
    pub live_partitions: Vec<Partition>,
    /// Partitions to delete. `rows` has no key in them, and they are never used again.
    pub dropped_partitions: Vec<Partition>,
    /// Expiring rows with a time below this are never read again.
    pub watermark_ms: u64,
    /// The same for table [`FIRST_EXPIRING_TABLE`] of single partitions, in ascending order.
    pub record_watermarks_ms: Vec<(Partition, u64)>,
}

pub trait StateReader: Send + Sync {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>>;
    /// Visits the rows in `start..end` in ascending order until `visit` returns false.
    /// It may or may not visit expired rows.
    fn scan(&self, start: &[u8], end: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool);

    /// Like [`Self::scan`], but may give up and return false after it has passed `max_skipped_count` deleted or
    /// overwritten rows without finding a live one.
    fn try_scan(
        &self,
        start: &[u8],
        end: &[u8],
        _max_skipped_count: u64,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> bool {
        self.scan(start, end, visit);
        true
    }

    /// Returns whether a read has found nothing only because it was left to a job. No result may be cached then.
    fn has_missed(&self) -> bool {
        false
    }
}

/// Reads a [`BlockArchive`] from any thread. Both methods may wait for the disk.
pub trait BlockReader: Send + Sync {
    fn read(&self, height: Height) -> Option<Vec<u8>>;
    /// Returns the lowest retained height above `height`.
    fn find_next_height(&self, height: Height) -> Option<Height>;
}

/// Certified blocks by height, kept for indexers and auditors. Heights may have gaps after a state sync.
pub trait BlockArchive {
    /// Stores an encoded block without blocking. It is written at once, and durable soon. A `height` that is not above the newest one is ignored.
    fn append(&mut self, height: Height, ledger_time_ms: u64, parts: &[&[u8]]);
    /// Returns the height of the newest block, or 0.
    fn get_newest_height(&self) -> Height;
    /// Returns a reader that sees all earlier and later appends.
    fn get_reader(&self) -> Arc<dyn BlockReader>;
    /// Returns a blocking function, for a background thread, that makes all earlier appends durable and deletes
    /// whole segments whose ledger time is below `oldest_time_ms`.
    fn prepare_sync(&mut self, oldest_time_ms: u64) -> Box<dyn FnOnce() + Send>;

    fn read(&self, height: Height) -> Option<Vec<u8>> {
        self.get_reader().read(height)
    }

    fn find_next_height(&self, height: Height) -> Option<Height> {
        self.get_reader().find_next_height(height)
    }
}

/// Blocking work that the shell runs off the protocol thread. Its result returns as an event.
pub type Job<T> = Box<dyn FnOnce() -> T + Send>;

/// A shared handle to flushed state.
pub type SharedReader = Arc<dyn StateReader>;

thread_local! {
    static MAY_BLOCK: Cell<bool> = const { Cell::new(true) };
}

/// Restores `MAY_BLOCK`, also after a panic.
struct BlockingScope(bool);

impl Drop for BlockingScope {
    fn drop(&mut self) {
        MAY_BLOCK.set(self.0);
    }
}

/// Runs a turn of the protocol thread in a test. The disk in memory panics if `work` reads it.
pub fn forbid_blocking_reads<T>(work: impl FnOnce() -> T) -> T {
    let _scope = BlockingScope(MAY_BLOCK.replace(false));
    work()
}

/// Marks work of the protocol thread that may read the disk: executing ordered commits, and recovering the own state.
/// What a peer or a client asks for never may.
pub fn allow_blocking_reads<T>(work: impl FnOnce() -> T) -> T {
    let _scope = BlockingScope(MAY_BLOCK.replace(true));
    work()
}

pub fn assert_blocking_reads_allowed() {
    assert!(MAY_BLOCK.get(), "the protocol thread reads the disk outside allow_blocking_reads; use a job");
}
