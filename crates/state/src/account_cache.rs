//! Cached accounts: one dense array of 64-byte rows per bucket, with a hash index.
//!
//! A table per bucket keeps each rehash short and lets a move drop its bucket at once.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashMap;
use mojave_crypto::PublicKey;
use mojave_types::{Account, AccountId, Amount, BUCKET_COUNT, BucketId, ControlFlags, Height};

use crate::cpu_cache::prefetch_value;
use crate::row_index::RowIndex;

/// The memory of one row and its share of the index.
const BYTES_PER_ROW: usize = 74;
/// One call of `evict` stops at the first table after this many rows.
const MAX_EVICTION_SCAN_ROWS: usize = 200_000;
/// How far reads and prefetches may take the cache over its budget.
const MAX_SPARE_ROWS: usize = 100_000;

const EXISTS: u64 = 1;
const IS_FROZEN: u64 = 2;
const HAS_RECOVERY_KEY: u64 = 4;
/// Written since the last eviction pass over the table.
const IS_RECENT: u64 = 8;
const HAS_RESERVES: u64 = 16;
const CONTROL_FLAGS_SHIFT: u32 = 5;
const CONTROL_FLAGS: u64 = 0xff << CONTROL_FLAGS_SHIFT;
const FLAG_BITS: u32 = 13;

/// A row without `EXISTS` remembers that the store has no such account.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub struct AccountRow {
    pub id: AccountId,
    pub balance: Amount,
    pub key: PublicKey,
    /// The height of the last write, or 0 for a row from the store, above the flags.
    stamp: u64,
}

impl AccountRow {
    pub fn exists(&self) -> bool {
        self.stamp & EXISTS != 0
    }

    #[inline]
    pub fn get_control_flags(&self) -> ControlFlags {
        ControlFlags((self.stamp >> CONTROL_FLAGS_SHIFT) as u8)
    }

    pub fn get_written_height(&self) -> Height {
        Height(self.stamp >> FLAG_BITS)
    }

    pub fn set_written_height(&mut self, height: Height) {
        self.stamp = height.0 << FLAG_BITS | self.stamp & ((1 << FLAG_BITS) - 1) | IS_RECENT;
    }
}

/// The position of a cached row. It is valid until the next eviction.
#[derive(Clone, Copy)]
pub struct AccountSlot {
    pub bucket: BucketId,
    index: u32,
}

/// It takes one cache line.
#[derive(Default)]
#[repr(align(64))]
struct Table {
    index: RowIndex,
    rows: Vec<AccountRow>,
}

impl Table {
    /// Makes the capacity `row_count`, which is at least the number of rows.
    fn set_capacity(&mut self, hasher: &RandomState, row_count: usize) {
        self.rows.shrink_to(row_count);
        self.rows.reserve_exact(row_count - self.rows.len());
        self.index = RowIndex::build(row_count, self.rows.iter().map(|row| hash_id(hasher, row.id)));
    }
}

pub struct AccountCache {
    tables: Vec<Table>,
    /// Per bucket, whether its table has all its accounts.
    complete_flags: Vec<bool>,
    /// Few accounts have one, so it is kept outside the row.
    recovery_keys: HashMap<AccountId, PublicKey>,
    hasher: RandomState,
    row_count: usize,
    max_row_count: usize,
    next_eviction_index: usize,
    /// The buckets and the hashes of the accounts that `finish_prefetch` will load.
    prefetches: Vec<(BucketId, u64)>,
}

#[inline]
fn hash_id(hasher: &RandomState, id: AccountId) -> u64 {
    hasher.hash_one(u128::from_le_bytes(id.0))
}

impl AccountCache {
    pub fn new(max_bytes: usize) -> Self {
        Self {
            tables: (0..BUCKET_COUNT).map(|_| Table::default()).collect(),
            complete_flags: vec![false; BUCKET_COUNT],
            recovery_keys: HashMap::new(),
            hasher: RandomState::default(),
            row_count: 0,
            max_row_count: max_bytes / BYTES_PER_ROW,
            next_eviction_index: 0,
            prefetches: Vec::new(),
        }
    }

    #[inline]
    pub fn find(&self, bucket: BucketId, id: AccountId) -> Option<AccountSlot> {
        let table = &self.tables[bucket.index()];
        let index = table.index.find(hash_id(&self.hasher, id), |index| table.rows[index].id == id)?;
        Some(AccountSlot { bucket, index: index as u32 })
    }

    #[inline]
    pub fn start_prefetch(&mut self, bucket: BucketId, id: AccountId) {
        prefetch_value(&self.tables[bucket.index()]);
        self.prefetches.push((bucket, hash_id(&self.hasher, id)));
    }

    /// Loads the rows named by `start_prefetch` into the CPU cache. A look-up is a chain of three loads. Each pass
    /// starts one of them for all accounts, so that their misses overlap.
    pub fn finish_prefetch(&mut self) {
        for (bucket, hash) in &self.prefetches {
            self.tables[bucket.index()].index.prefetch(*hash);
        }
        for (bucket, hash) in self.prefetches.drain(..) {
            let Table { index, rows } = &self.tables[bucket.index()];
            index.find(hash, |_| true).into_iter().for_each(|index| prefetch_value(&rows[index]));
        }
    }

    #[inline]
    pub fn get_row(&self, slot: AccountSlot) -> &AccountRow {
        &self.tables[slot.bucket.index()].rows[slot.index as usize]
    }

    #[inline]
    pub fn get_row_mut(&mut self, slot: AccountSlot) -> &mut AccountRow {
        &mut self.tables[slot.bucket.index()].rows[slot.index as usize]
    }

    /// The row must exist.
    #[inline]
    pub fn get_account(&self, slot: AccountSlot) -> Account {
        let row = self.get_row(slot);
        Account {
            balance: row.balance,
            key: row.key,
            recovery_key: (row.stamp & HAS_RECOVERY_KEY != 0).then(|| self.recovery_keys[&row.id]),
            is_frozen: row.stamp & IS_FROZEN != 0,
            has_reserves: row.stamp & HAS_RESERVES != 0,
            control_flags: row.get_control_flags(),
        }
    }

    /// Replaces the contents of a row and keeps its written height.
    pub fn set_account(&mut self, slot: AccountSlot, account: &Account) {
        let row = &mut self.tables[slot.bucket.index()].rows[slot.index as usize];
        row.balance = account.balance;
        row.key = account.key;
        row.stamp = row.stamp & !(IS_FROZEN | HAS_RESERVES | HAS_RECOVERY_KEY | CONTROL_FLAGS) | EXISTS;
        row.stamp |= u64::from(account.control_flags.0) << CONTROL_FLAGS_SHIFT;
        if account.has_reserves {
            row.stamp |= HAS_RESERVES;
        }
        if account.is_frozen {
            row.stamp |= IS_FROZEN;
        }
        if let Some(recovery_key) = account.recovery_key {
            row.stamp |= HAS_RECOVERY_KEY;
            self.recovery_keys.insert(row.id, recovery_key);
        }
    }

    /// Adds the row of `id`, which must not be cached.
    pub fn insert(&mut self, bucket: BucketId, id: AccountId, account: Option<&Account>) -> AccountSlot {
        let table = &mut self.tables[bucket.index()];
        let index = table.rows.len();
        if index == table.index.get_capacity() {
            // Doubling would waste half of a preloaded table on its first new account.
            table.set_capacity(&self.hasher, index + index / 4 + 4);
        }
        table.rows.push(AccountRow { id, balance: 0, key: PublicKey([0; 32]), stamp: 0 });
        table.index.insert(hash_id(&self.hasher, id), index);
        let slot = AccountSlot { bucket, index: index as u32 };
        self.row_count += 1;
        if let Some(account) = account {
            self.set_account(slot, account);
        }
        slot
    }

    /// Returns whether rows that execution does not need yet may be added. Only commits evict, so without this
    /// limit reads and prefetches could grow the cache of an idle shard for ever.
    pub fn has_room(&self) -> bool {
        self.row_count < self.max_row_count + MAX_SPARE_ROWS
    }

    pub fn is_complete(&self, bucket: BucketId) -> bool {
        self.complete_flags[bucket.index()]
    }

    pub fn get_complete_flags(&self) -> &[bool] {
        &self.complete_flags
    }

    /// Returns whether `account_count` more rows leave a quarter of the budget free.
    pub fn can_preload(&self, account_count: usize) -> bool {
        self.row_count + account_count < self.max_row_count / 4 * 3
    }

    /// Makes room for `account_count` rows in all in the table of `bucket`.
    pub fn reserve(&mut self, bucket: BucketId, account_count: usize) {
        let table = &mut self.tables[bucket.index()];
        if account_count > table.index.get_capacity() {
            table.set_capacity(&self.hasher, account_count);
        }
    }

    pub fn mark_complete(&mut self, bucket: BucketId) {
        self.complete_flags[bucket.index()] = true;
    }

    pub fn clear_bucket(&mut self, bucket: BucketId) {
        let table = std::mem::take(&mut self.tables[bucket.index()]);
        self.complete_flags[bucket.index()] = false;
        self.row_count -= table.rows.len();
        for row in table.rows.iter().filter(|row| row.stamp & HAS_RECOVERY_KEY != 0) {
            self.recovery_keys.remove(&row.id);
        }
    }

    /// While over budget, removes rows written at or below `evictable_height`, with a second chance for recent ones.
    pub fn evict(&mut self, evictable_height: Height) {
        let mut scanned_count = 0;
        for _ in 0..BUCKET_COUNT {
            if self.row_count <= self.max_row_count || scanned_count > MAX_EVICTION_SCAN_ROWS {
                return;
            }
            scanned_count += self.tables[self.next_eviction_index].rows.len();
            self.evict_table(self.next_eviction_index, evictable_height);
            self.next_eviction_index = (self.next_eviction_index + 1) % BUCKET_COUNT;
        }
    }

    fn evict_table(&mut self, table_index: usize, evictable_height: Height) {
        let rows = &mut self.tables[table_index].rows;
        let old_count = rows.len();
        rows.retain_mut(|row| {
            let is_kept = row.get_written_height() > evictable_height || row.stamp & IS_RECENT != 0;
            row.stamp &= !IS_RECENT;
            if !is_kept && row.stamp & HAS_RECOVERY_KEY != 0 {
                self.recovery_keys.remove(&row.id);
            }
            is_kept
        });
        if rows.len() == old_count {
            return;
        }
        self.row_count -= old_count - rows.len();
        self.complete_flags[table_index] = false;
        // Without spare rows, the next insertion would rebuild the index again.
        let row_count = rows.len() + rows.len() / 4;
        self.tables[table_index].set_capacity(&self.hasher, row_count.min(old_count));
    }
}
