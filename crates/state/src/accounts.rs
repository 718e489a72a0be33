//! Reads and writes of account rows.

use std::collections::BTreeMap;
use std::ops::Bound;

use mojave_types::storage::{Partition, SharedReader, StateReader};
use mojave_types::{Account, AccountId, Amount, BucketId, Height, Value, encode};

use crate::account_cache::{AccountCache, AccountSlot};
use crate::bucket::BucketTable;
use crate::journal::Journal;
use crate::keys::{ACCOUNT_TABLE, BALANCE_TABLE, RowKey, decode_row};
use crate::values::{TrailingInteger, decode_trailing_integer};

pub fn read_stored_account(store: &dyn StateReader, partition: Partition, id: AccountId) -> Option<Account> {
    let mut account: Account = decode_row(&store.get(RowKey::for_account(partition, id).as_bytes())?);
    if let Some(value) = store.get(RowKey::for_balance(partition, id).as_bytes()) {
        account.balance = decode_trailing_integer(&value);
    }
    Some(account)
}

/// Applies the stored balance rows to `accounts`, which are in ascending order.
pub fn scan_balances<'a>(
    store: &dyn StateReader,
    partition: Partition,
    accounts: impl Iterator<Item = &'a mut (AccountId, Account)>,
) {
    let mut accounts = accounts.peekable();
    let Some((first_id, _)) = accounts.peek() else { return };
    let start = RowKey::for_balance(partition, *first_id);
    let end = RowKey::for_table(partition, BALANCE_TABLE).get_prefix_end();
    store.scan(start.as_bytes(), end.as_bytes(), &mut |key, value| {
        let balance_id = RowKey::from_bytes(key).parse_account_id();
        while let Some((id, account)) = accounts.next_if(|(id, _)| *id <= balance_id) {
            if *id == balance_id {
                account.balance = decode_trailing_integer(value);
            }
        }
        accounts.peek().is_some()
    });
}

pub struct AccountStore {
    store: SharedReader,
    cache: AccountCache,
    /// Accounts that a scan of the store may miss, with the height that wrote them.
    new_accounts: BTreeMap<(BucketId, AccountId), Height>,
}

impl AccountStore {
    pub(crate) fn new(store: SharedReader, max_bytes: usize) -> Self {
        Self { store, cache: AccountCache::new(max_bytes), new_accounts: BTreeMap::new() }
    }

    pub(crate) fn can_preload(&self, account_count: usize) -> bool {
        self.cache.can_preload(account_count)
    }

    /// Caches `pages`, all stored accounts of `bucket`. Cached rows are newer, and stay.
    pub(crate) fn insert_bucket(&mut self, bucket: BucketId, pages: &[Vec<(AccountId, Account)>]) {
        self.cache.reserve(bucket, pages.iter().map(Vec::len).sum());
        for (id, account) in pages.iter().flatten() {
            if self.cache.find(bucket, *id).is_none() {
                self.cache.insert(bucket, *id, Some(account));
            }
        }
        self.cache.mark_complete(bucket);
    }

    /// Notes that the store has every account created up to `evictable_height`.
    pub(crate) fn confirm_stored(&mut self, evictable_height: Height) {
        self.new_accounts.retain(|_, written_height| *written_height > evictable_height);
    }

    pub(crate) fn evict(&mut self, evictable_height: Height) {
        self.cache.evict(evictable_height);
    }

    /// Returns the slot of `id` if the account exists. `bucket` is its bucket and must be active.
    #[inline]
    pub fn load(&mut self, buckets: &BucketTable, bucket: BucketId, id: AccountId) -> Option<AccountSlot> {
        let slot = self.cache.find(bucket, id).or_else(|| self.load_uncached(buckets, bucket, id))?;
        self.cache.get_row(slot).exists().then_some(slot)
    }

    #[cold]
    fn load_uncached(
        &mut self,
        buckets: &BucketTable,
        bucket: BucketId,
        id: AccountId,
    ) -> Option<AccountSlot> {
        if self.cache.is_complete(bucket) {
            return None;
        }
        let account = self.read_stored(buckets, bucket, id);
        (!self.store.has_missed()).then(|| self.cache.insert(bucket, id, account.as_ref()))
    }

    fn read_stored(&self, buckets: &BucketTable, bucket: BucketId, id: AccountId) -> Option<Account> {
        read_stored_account(&*self.store, buckets[bucket].partition, id)
    }

    /// Returns whether every account of every active bucket is cached.
    pub fn has_all_accounts(&self, buckets: &BucketTable) -> bool {
        let flags = buckets.list_active_flags().zip(self.cache.get_complete_flags());
        // Without an early exit the loop is vectorized.
        flags.fold(true, |has_all, (is_active, is_complete)| has_all & (!is_active | is_complete))
    }

    /// Returns whether [`Self::insert_stored`] would cache a row.
    pub fn has_room(&self) -> bool {
        self.cache.has_room()
    }

    /// Returns whether `load_account` would read the store.
    #[inline]
    pub fn needs_read(&self, buckets: &BucketTable, bucket: BucketId, id: AccountId) -> bool {
        buckets.is_active(bucket) && !self.cache.is_complete(bucket) && self.cache.find(bucket, id).is_none()
    }

    /// Caches an up-to-date row from the store unless it is cached already or the cache is full.
    pub fn insert_stored(
        &mut self,
        buckets: &BucketTable,
        bucket: BucketId,
        id: AccountId,
        account: Option<&Account>,
    ) {
        if self.cache.has_room() && self.needs_read(buckets, bucket, id) {
            self.cache.insert(bucket, id, account);
        }
    }

    /// Starts loading into the CPU cache what a hop on `id` reads, if its `bucket` is active. Call
    /// [`Self::finish_prefetch`] after a group of accounts.
    #[inline]
    pub fn start_prefetch(&mut self, buckets: &BucketTable, bucket: BucketId, id: AccountId) {
        if buckets.is_active(bucket) {
            buckets.prefetch_bucket(bucket);
            self.cache.start_prefetch(bucket, id);
        }
    }

    pub fn finish_prefetch(&mut self) {
        self.cache.finish_prefetch();
    }

    #[inline]
    pub fn get(&self, slot: AccountSlot) -> Account {
        self.cache.get_account(slot)
    }

    #[inline]
    pub fn get_balance(&self, slot: AccountSlot) -> Amount {
        self.cache.get_row(slot).balance
    }

    #[inline]
    pub fn get_control_flags(&self, slot: AccountSlot) -> mojave_types::ControlFlags {
        self.cache.get_row(slot).get_control_flags()
    }

    /// Marks the row as written, and saves its balance if this is the block's first write.
    #[inline]
    fn prepare_write(&mut self, journal: &mut Journal, slot: AccountSlot) {
        let row = self.cache.get_row_mut(slot);
        if row.get_written_height() != journal.get_open_height() {
            row.set_written_height(journal.get_open_height());
            journal.undo.current.balances.push(row.id, row.balance);
        }
    }

    #[inline]
    fn get_key(&self, buckets: &BucketTable, slot: AccountSlot) -> RowKey {
        RowKey::for_account(buckets[slot.bucket].partition, self.cache.get_row(slot).id)
    }

    /// Adds `change`, which must not overdraw the account, and returns the new balance.
    #[inline]
    pub fn change_balance(
        &mut self,
        buckets: &mut BucketTable,
        journal: &mut Journal,
        slot: AccountSlot,
        change: i64,
    ) -> Amount {
        if change != 0 {
            self.prepare_write(journal, slot);
            let row = self.cache.get_row_mut(slot);
            row.balance = row.balance.checked_add_signed(change).expect("a balance stays within the supply");
            buckets.change_held(journal, slot.bucket, Value { money: change as u64, tickets: 0 });
            let row = self.cache.get_row(slot);
            let key = RowKey::for_balance(buckets[slot.bucket].partition, row.id);
            journal.write_log.append_value(&key, &TrailingInteger(row.balance));
        }
        self.get_balance(slot)
    }

    /// Replaces the keys and the frozen flag. The balance in `account` must be the current one.
    pub fn update(
        &mut self,
        buckets: &mut BucketTable,
        journal: &mut Journal,
        slot: AccountSlot,
        account: &Account,
    ) {
        let key = self.get_key(buckets, slot);
        let old_value = self.cache.get_row(slot).exists().then(|| encode(&self.get(slot)));
        let old_bytes = old_value.as_ref().map_or(0, |value| key.as_bytes().len() + value.len());
        journal.undo.current.rows.push(key, old_value.map(Vec::into_boxed_slice));
        self.prepare_write(journal, slot);
        self.cache.set_account(slot, account);
        let new_bytes = key.as_bytes().len() + journal.write_log.append_value(&key, account).len();
        buckets.change_row_bytes(slot.bucket, old_bytes, new_bytes);
    }

    fn reserve_slot(&mut self, journal: &Journal, bucket: BucketId, id: AccountId) -> AccountSlot {
        self.new_accounts.insert((bucket, id), journal.get_open_height());
        self.cache.find(bucket, id).unwrap_or_else(|| self.cache.insert(bucket, id, None))
    }

    /// Creates the absent account `id`. The balance in `account` must be 0.
    pub fn create(
        &mut self,
        buckets: &mut BucketTable,
        journal: &mut Journal,
        bucket: BucketId,
        id: AccountId,
        account: &Account,
    ) {
        let slot = self.reserve_slot(journal, bucket, id);
        self.update(buckets, journal, slot, account);
        buckets.get_summary_mut(bucket).account_count += 1;
    }

    /// Returns the key and the encoding of the whole account whose balance row `key` was written in this commit.
    /// A delta carries that, so that the destination need not read its copy.
    pub fn expand_balance_row(&self, key: &RowKey) -> (RowKey, Vec<u8>) {
        let id = key.parse_account_id();
        let slot =
            self.cache.find(id.bucket(), id).expect("a written account stays cached until it is flushed");
        (RowKey::for_account(key.get_partition(), id), encode(&self.get(slot)))
    }

    pub(crate) fn install(&mut self, journal: &mut Journal, bucket: BucketId, key: &RowKey, value: &[u8]) {
        let (id, account): (_, Account) = (key.parse_account_id(), decode_row(value));
        let slot = self.reserve_slot(journal, bucket, id);
        self.cache.set_account(slot, &account);
        self.cache.get_row_mut(slot).set_written_height(journal.get_open_height());
        journal.write_log.append(key, Some(value));
        // The staged copy may have an older balance row.
        journal
            .write_log
            .append_value(&RowKey::for_balance(key.get_partition(), id), &TrailingInteger(account.balance));
    }

    /// Forgets a copy of `bucket` that will never be read again.
    pub(crate) fn discard_bucket(&mut self, bucket: BucketId) {
        self.cache.clear_bucket(bucket);
        let range = (bucket, AccountId::default())..=(bucket, AccountId([u8::MAX; 16]));
        self.new_accounts.extract_if(range, |_, _| true).for_each(drop);
    }

    fn resolve_at(
        &self,
        buckets: &BucketTable,
        journal: &mut Journal,
        height: Height,
        slot: AccountSlot,
    ) -> Option<Account> {
        let row = *self.cache.get_row(slot);
        let mut account = row.exists().then(|| self.get(slot))?;
        if row.get_written_height() > height {
            if let Some(old_value) = journal.undo.find_row(height, &self.get_key(buckets, slot)) {
                account = decode_row(old_value.as_deref()?);
            }
            account.balance = journal.undo.find_balance(height, row.id).unwrap_or(row.balance);
        }
        Some(account)
    }

    pub fn get_at(
        &mut self,
        buckets: &BucketTable,
        journal: &mut Journal,
        height: Height,
        id: AccountId,
    ) -> Option<Account> {
        let bucket = id.bucket();
        if !self.cache.has_room() && self.needs_read(buckets, bucket, id) {
            return self.read_stored(buckets, bucket, id);
        }
        let slot = self.load(buckets, bucket, id)?;
        self.resolve_at(buckets, journal, height, slot)
    }

    /// Returns the first `limit` accounts of `bucket` after `after`.
    pub fn list_at(
        &mut self,
        buckets: &BucketTable,
        journal: &mut Journal,
        height: Height,
        bucket: BucketId,
        after: Option<AccountId>,
        limit: usize,
    ) -> Vec<(AccountId, Account)> {
        let mut accounts = Vec::new();
        let partition = buckets[bucket].partition;
        let prefix = RowKey::for_table(partition, ACCOUNT_TABLE);
        let start = after.map_or(prefix, |id| RowKey::for_account(partition, id).get_successor());
        self.store.clone().scan(start.as_bytes(), prefix.get_prefix_end().as_bytes(), &mut |key, value| {
            let id = RowKey::from_bytes(key).parse_account_id();
            let account = match self.cache.find(bucket, id) {
                Some(slot) => self.resolve_at(buckets, journal, height, slot),
                None => Some(decode_row(value)),
            };
            accounts.extend(account.map(|account| (id, account)));
            accounts.len() < limit
        });

        scan_balances(&*self.store, partition, accounts.iter_mut());
        if self.store.has_missed() {
            return Vec::new();
        }
        for (id, account) in &mut accounts {
            // A cached balance is newer than the stored one.
            if let Some(slot) = self.cache.find(bucket, *id) {
                *account = self.resolve_at(buckets, journal, height, slot).unwrap_or(*account);
            }
        }

        let mut lower_bound =
            after.map_or(Bound::Included((bucket, AccountId::default())), |id| Bound::Excluded((bucket, id)));
        let upper_bound = Bound::Included((bucket, AccountId([u8::MAX; 16])));
        let max_length = accounts.len() + limit;
        while accounts.len() < max_length
            && let Some((&(_, id), _)) = self.new_accounts.range((lower_bound, upper_bound)).next()
        {
            accounts.extend(self.get_at(buckets, journal, height, id).map(|account| (id, account)));
            lower_bound = Bound::Excluded((bucket, id));
        }
        accounts.sort_by_key(|(id, _)| *id);
        accounts.dedup_by_key(|(id, _)| *id);
        accounts.truncate(limit);
        accounts
    }
}
