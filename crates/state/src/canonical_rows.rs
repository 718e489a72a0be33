//! The rows of a bucket in an encoding that depends only on their meaning.
//!
//! The stored ones also depend on how they were written: a balance may be in two rows, and a record has two encodings.

use mojave_types::storage::{Partition, StateReader};
use mojave_types::{Account, AccountId, encode};

use crate::accounts::scan_balances;
use crate::keys::{ACCOUNT_TABLE, BALANCE_TABLE, RECORD_TABLE, RowKey, decode_row};
use crate::values::{RecordValue, decode_record};

/// The number of accounts that share one scan of the balances.
const ACCOUNT_PAGE_SIZE: usize = 8192;

/// Returns the full encoding of the record that is stored as `value` under `key`.
pub fn expand_record(key: &RowKey, value: &[u8]) -> Vec<u8> {
    encode(&RecordValue(&decode_record(key.parse_request_key(), value)))
}

/// Visits the rows of `partition` in ascending order. Each balance is in its account's row.
pub fn visit_canonical_rows(
    store: &dyn StateReader,
    partition: Partition,
    mut visit: impl FnMut(&RowKey, &[u8]),
) {
    let mut start = RowKey::for_table(partition, ACCOUNT_TABLE);
    let accounts_end = start.get_prefix_end();
    loop {
        let mut accounts: Vec<(AccountId, Account)> = Vec::new();
        store.scan(start.as_bytes(), accounts_end.as_bytes(), &mut |key, value| {
            accounts.push((RowKey::from_bytes(key).parse_account_id(), decode_row(value)));
            accounts.len() < ACCOUNT_PAGE_SIZE
        });
        let Some((last_id, _)) = accounts.last() else { break };
        start = RowKey::for_account(partition, *last_id).get_successor();
        scan_balances(store, partition, accounts.iter_mut());
        for (id, account) in &accounts {
            visit(&RowKey::for_account(partition, *id), &encode(account));
        }
    }
    store.scan(accounts_end.as_bytes(), &partition.end(), &mut |key, value| {
        let key = RowKey::from_bytes(key);
        match key.get_table() {
            BALANCE_TABLE => {}
            RECORD_TABLE => visit(&key, &expand_record(&key, value)),
            _ => visit(&key, value),
        }
        true
    });
}
