//! The undo log: what each recent block overwrote, so that earlier heights stay readable.
//!
//! Execution only appends. A block's lists are sorted by the first read that needs them.

use std::collections::VecDeque;
use std::ops::Range;

use mojave_types::{AccountId, Amount, BucketId, Height, Value};

use crate::keys::RowKey;

/// The estimated memory of an entry in `BlockUndo::rows`, besides its value.
const ROW_OVERHEAD_BYTES: usize = 128;

/// An encoded row, or `None` if it was absent.
pub type OldRow = Option<Box<[u8]>>;

/// Old values in execution order. The first one of a key is its value before the block.
pub struct UndoList<K, V> {
    entries: Vec<(K, V)>,
    is_sorted: bool,
}

impl<K, V> Default for UndoList<K, V> {
    fn default() -> Self {
        Self { entries: Vec::new(), is_sorted: false }
    }
}

impl<K: Ord, V> UndoList<K, V> {
    #[inline]
    pub fn push(&mut self, key: K, old_value: V) {
        self.entries.push((key, old_value));
    }

    /// Returns the entries from `key` on, in ascending order.
    fn list_from(&mut self, key: &K) -> &[(K, V)] {
        if !self.is_sorted {
            self.entries.sort_by(|left, right| left.0.cmp(&right.0));
            self.is_sorted = true;
        }
        &self.entries[self.entries.partition_point(|entry| entry.0 < *key)..]
    }

    fn find(&mut self, key: &K) -> Option<&V> {
        let (found_key, value) = self.list_from(key).first()?;
        (found_key == key).then_some(value)
    }
}

#[derive(Default)]
pub struct BlockUndo {
    pub balances: UndoList<AccountId, Amount>,
    pub bucket_totals: UndoList<BucketId, Value>,
    /// Everything else. The balance in an account row here is meaningless.
    pub rows: UndoList<RowKey, OldRow>,
}

impl BlockUndo {
    fn get_size_bytes(&self) -> usize {
        let values = self.rows.entries.iter().filter_map(|(_, value)| value.as_deref());
        size_of_val(self.balances.entries.as_slice())
            + size_of_val(self.bucket_totals.entries.as_slice())
            + self.rows.entries.len() * ROW_OVERHEAD_BYTES
            + values.map(<[u8]>::len).sum::<usize>()
    }
}

pub struct UndoLog {
    pub current: BlockUndo,
    /// The blocks after `oldest_height`.
    finished: VecDeque<BlockUndo>,
    oldest_height: Height,
    size_bytes: usize,
}

impl UndoLog {
    pub fn new(height: Height) -> Self {
        Self {
            current: BlockUndo::default(),
            finished: VecDeque::new(),
            oldest_height: height,
            size_bytes: 0,
        }
    }

    pub fn finish_block(&mut self) {
        let block = std::mem::take(&mut self.current);
        self.current.balances.entries.reserve(block.balances.entries.len() / 4 * 5);
        self.size_bytes += block.get_size_bytes();
        self.finished.push_back(block);
    }

    /// Returns the lowest readable height.
    pub fn get_oldest_height(&self) -> Height {
        self.oldest_height
    }

    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn remove_oldest(&mut self) {
        if let Some(block) = self.finished.pop_front() {
            self.size_bytes -= block.get_size_bytes();
            self.oldest_height += 1;
        }
    }

    fn list_blocks_after(&mut self, height: Height) -> impl Iterator<Item = &mut BlockUndo> {
        self.finished.range_mut((height - self.oldest_height) as usize..)
    }

    /// Returns the balance at `height` if a later block wrote the account.
    pub fn find_balance(&mut self, height: Height, id: AccountId) -> Option<Amount> {
        self.list_blocks_after(height).find_map(|block| block.balances.find(&id).copied())
    }

    pub fn find_bucket_total(&mut self, height: Height, bucket: BucketId) -> Option<Value> {
        self.list_blocks_after(height).find_map(|block| block.bucket_totals.find(&bucket).copied())
    }

    /// Iterates over what the writes in `range` after `height` overwrote. The first of each key is its value at `height`.
    pub fn list_rows(
        &mut self,
        height: Height,
        range: Range<RowKey>,
    ) -> impl Iterator<Item = &(RowKey, OldRow)> {
        let Range { start, end } = range;
        self.list_blocks_after(height)
            .flat_map(move |block| block.rows.list_from(&start).iter().take_while(move |(key, _)| *key < end))
    }

    pub fn find_row(&mut self, height: Height, key: &RowKey) -> Option<&OldRow> {
        self.list_blocks_after(height).find_map(|block| block.rows.find(key))
    }
}
