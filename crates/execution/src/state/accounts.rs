//! Reads and writes of account rows.

use std::ops::Bound;

use mojave_types::storage::{Partition, StateReader};
use mojave_types::{Account, AccountId, Amount, BucketId, Height, Value, encode};

use super::keys::{ACCOUNT_TABLE, BALANCE_TABLE, RowKey, decode_row};
use super::values::{TrailingInteger, decode_trailing_integer};
use super::{AccountSlot, State};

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

impl State {
    /// Returns the slot of `id` if the account exists. `bucket` is its bucket and must be active.
    #[inline]
    pub fn load_account(&mut self, bucket: BucketId, id: AccountId) -> Option<AccountSlot> {
        let slot = self.accounts.find(bucket, id).or_else(|| self.load_uncached_account(bucket, id))?;
        self.accounts.get_row(slot).exists().then_some(slot)
    }

    #[cold]
    fn load_uncached_account(&mut self, bucket: BucketId, id: AccountId) -> Option<AccountSlot> {
        if self.accounts.is_complete(bucket) {
            return None;
        }
        let account = self.read_stored_account(bucket, id);
        Some(self.accounts.insert(bucket, id, account.as_ref()))
    }

    fn read_stored_account(&self, bucket: BucketId, id: AccountId) -> Option<Account> {
        read_stored_account(&*self.store, self.get_partition(bucket), id)
    }

    /// Returns whether every account of every active bucket is cached.
    pub fn has_all_accounts(&self) -> bool {
        let flags = self.active_flags.iter().zip(self.accounts.get_complete_flags());
        // Without an early exit the loop is vectorized.
        flags.fold(true, |has_all, (is_active, is_complete)| has_all & (!is_active | is_complete))
    }

    /// Returns whether `load_account` would read the store.
    #[inline]
    pub fn needs_account_read(&self, bucket: BucketId, id: AccountId) -> bool {
        self.is_active(bucket)
            && !self.accounts.is_complete(bucket)
            && self.accounts.find(bucket, id).is_none()
    }

    /// Caches an up-to-date row from the store unless it is cached already or the cache is full.
    pub fn insert_stored_account(&mut self, bucket: BucketId, id: AccountId, account: Option<&Account>) {
        if self.accounts.has_room() && self.needs_account_read(bucket, id) {
            self.accounts.insert(bucket, id, account);
        }
    }

    /// Loads the cached rows of `ids` into the CPU cache, with overlapping memory accesses.
    pub fn touch_accounts(&mut self, ids: impl Iterator<Item = AccountId>) {
        self.accounts.touch(ids);
    }

    #[inline]
    pub fn get_account(&self, slot: AccountSlot) -> Account {
        self.accounts.get_account(slot)
    }

    #[inline]
    pub fn get_balance(&self, slot: AccountSlot) -> Amount {
        self.accounts.get_row(slot).balance
    }

    /// Marks the row as written, and saves its balance if this is the block's first write.
    #[inline]
    fn prepare_account_write(&mut self, slot: AccountSlot) {
        let row = self.accounts.get_row_mut(slot);
        if row.get_written_height() != self.write_height {
            row.set_written_height(self.write_height);
            self.undo.current.balances.push(row.id, row.balance);
        }
    }

    #[inline]
    fn get_account_key(&self, slot: AccountSlot) -> RowKey {
        RowKey::for_account(self.get_partition(slot.bucket), self.accounts.get_row(slot).id)
    }

    /// Adds `change`, which must not overdraw the account, and returns the new balance.
    #[inline]
    pub fn change_balance(&mut self, slot: AccountSlot, change: i64) -> Amount {
        if change != 0 {
            self.prepare_account_write(slot);
            let row = self.accounts.get_row_mut(slot);
            row.balance = row.balance.checked_add_signed(change).expect("a balance stays within the supply");
            self.change_held(slot.bucket, Value { money: change as u64, tickets: 0 });
            let row = self.accounts.get_row(slot);
            let key = RowKey::for_balance(self.get_partition(slot.bucket), row.id);
            self.write_log.append_value(&key, &TrailingInteger(row.balance));
        }
        self.get_balance(slot)
    }

    /// Replaces the keys and the frozen flag. The balance in `account` must be the current one.
    pub fn update_account(&mut self, slot: AccountSlot, account: &Account) {
        let key = self.get_account_key(slot);
        let old_value = self.accounts.get_row(slot).exists().then(|| encode(&self.get_account(slot)));
        let old_bytes = old_value.as_ref().map_or(0, |value| key.as_bytes().len() + value.len());
        self.undo.current.rows.push(key, old_value.map(Vec::into_boxed_slice));
        self.prepare_account_write(slot);
        self.accounts.set_account(slot, account);
        let new_bytes = key.as_bytes().len() + self.write_log.append_value(&key, account).len();
        self.change_row_bytes(slot.bucket, old_bytes, new_bytes);
    }

    fn reserve_slot(&mut self, bucket: BucketId, id: AccountId) -> AccountSlot {
        self.new_accounts.insert((bucket, id), self.write_height);
        self.accounts.find(bucket, id).unwrap_or_else(|| self.accounts.insert(bucket, id, None))
    }

    /// Creates the absent account `id`. The balance in `account` must be 0.
    pub fn create_account(&mut self, bucket: BucketId, id: AccountId, account: &Account) {
        let slot = self.reserve_slot(bucket, id);
        self.update_account(slot, account);
        self.buckets[bucket.index()].summary.account_count += 1;
    }

    /// Returns the key and the encoding of the whole account whose balance row `key` was written in this commit.
    /// A delta carries that, so that the destination need not read its copy.
    pub fn expand_balance_row(&self, key: &RowKey) -> (RowKey, Vec<u8>) {
        let id = key.parse_account_id();
        let slot =
            self.accounts.find(id.bucket(), id).expect("a written account stays cached until it is flushed");
        (RowKey::for_account(key.get_partition(), id), encode(&self.get_account(slot)))
    }

    pub(super) fn install_account(&mut self, bucket: BucketId, key: &RowKey, value: &[u8]) {
        let (id, account): (_, Account) = (key.parse_account_id(), decode_row(value));
        let slot = self.reserve_slot(bucket, id);
        self.accounts.set_account(slot, &account);
        self.accounts.get_row_mut(slot).set_written_height(self.write_height);
        self.write_log.append(key, Some(value));
        // The staged copy may have an older balance row.
        self.write_log
            .append_value(&RowKey::for_balance(key.get_partition(), id), &TrailingInteger(account.balance));
    }

    /// Forgets a copy of `bucket` that will never be read again.
    pub fn discard_cached_bucket(&mut self, bucket: BucketId) {
        self.accounts.clear_bucket(bucket);
        self.cache_info[bucket.index()].loaded_records_from_ms = None;
        let range = (bucket, AccountId::default())..=(bucket, AccountId([u8::MAX; 16]));
        self.new_accounts.extract_if(range, |_, _| true).for_each(drop);
    }

    fn resolve_account_at(&mut self, height: Height, slot: AccountSlot) -> Option<Account> {
        let row = *self.accounts.get_row(slot);
        let mut account = row.exists().then(|| self.get_account(slot))?;
        if row.get_written_height() > height {
            if let Some(old_value) = self.undo.find_row(height, &self.get_account_key(slot)) {
                account = decode_row(old_value.as_deref()?);
            }
            account.balance = self.undo.find_balance(height, row.id).unwrap_or(row.balance);
        }
        Some(account)
    }

    pub fn get_account_at(&mut self, height: Height, id: AccountId) -> Option<Account> {
        let bucket = id.bucket();
        if !self.accounts.has_room() && self.needs_account_read(bucket, id) {
            return self.read_stored_account(bucket, id);
        }
        let slot = self.load_account(bucket, id)?;
        self.resolve_account_at(height, slot)
    }

    /// Returns the first `limit` accounts of `bucket` after `after`.
    pub fn list_accounts_at(
        &mut self,
        height: Height,
        bucket: BucketId,
        after: Option<AccountId>,
        limit: usize,
    ) -> Vec<(AccountId, Account)> {
        let mut accounts = Vec::new();
        let partition = self.get_partition(bucket);
        let prefix = RowKey::for_table(partition, ACCOUNT_TABLE);
        let start = after.map_or(prefix, |id| RowKey::for_account(partition, id).get_successor());
        self.store.clone().scan(start.as_bytes(), prefix.get_prefix_end().as_bytes(), &mut |key, value| {
            let id = RowKey::from_bytes(key).parse_account_id();
            let account = match self.accounts.find(bucket, id) {
                Some(slot) => self.resolve_account_at(height, slot),
                None => Some(decode_row(value)),
            };
            accounts.extend(account.map(|account| (id, account)));
            accounts.len() < limit
        });

        scan_balances(&*self.store, partition, accounts.iter_mut());
        for (id, account) in &mut accounts {
            // A cached balance is newer than the stored one.
            if let Some(slot) = self.accounts.find(bucket, *id) {
                *account = self.resolve_account_at(height, slot).unwrap_or(*account);
            }
        }

        let mut lower_bound =
            after.map_or(Bound::Included((bucket, AccountId::default())), |id| Bound::Excluded((bucket, id)));
        let upper_bound = Bound::Included((bucket, AccountId([u8::MAX; 16])));
        let max_length = accounts.len() + limit;
        while accounts.len() < max_length
            && let Some((&(_, id), _)) = self.new_accounts.range((lower_bound, upper_bound)).next()
        {
            accounts.extend(self.get_account_at(height, id).map(|account| (id, account)));
            lower_bound = Bound::Excluded((bucket, id));
        }
        accounts.sort_by_key(|(id, _)| *id);
        accounts.dedup_by_key(|(id, _)| *id);
        accounts.truncate(limit);
        accounts
    }
}
