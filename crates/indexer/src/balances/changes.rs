//! The effect of a range of entries on the balances and on the money in flight.

use std::collections::BTreeMap;
use std::ops::Range;

use foldhash::HashMap;
use mojave_types::{AccountId, Amount, BUCKET_COUNT, BucketId, RequestKey, decode};

use crate::IndexError;
use crate::database::{Connection, Parameter, run_in_chunks};
use crate::entries::require_count;

/// The columns of an entry that concern money.
pub struct Movement {
    pub ledger_time_ms: u64,
    pub account: AccountId,
    request: RequestKey,
    balance_change: i64,
    balance: Amount,
}

/// Reads the entries of `range`, all of which must exist.
pub fn read_movements(connection: &mut Connection, range: Range<u64>) -> Result<Vec<Movement>, IndexError> {
    let (mut movements, entry_count) = (Vec::new(), (range.end - range.start) as usize);
    run_in_chunks(entry_count, |chunk| {
        let sequences = range.start + chunk.start as u64..range.start + chunk.end as u64;
        query_movements(connection, sequences).map(|rows| movements.extend(rows))
    })?;
    require_count(movements.len(), entry_count).map(|()| movements)
}

fn query_movements(connection: &mut Connection, range: Range<u64>) -> Result<Vec<Movement>, IndexError> {
    connection.query_rows(
        "SELECT ledger_time_ms, account, sender, request_id, balance_change, balance FROM entries \
         WHERE sequence >= $1 AND sequence < $2 ORDER BY sequence",
        &[Parameter::from_unsigned(range.start), Parameter::from_unsigned(range.end)],
        |row| {
            Ok(Movement {
                ledger_time_ms: row.get_unsigned(0)?,
                account: decode(row.get_bytes(1)?)?,
                request: RequestKey { account: decode(row.get_bytes(2)?)?, id: decode(row.get_bytes(3)?)? },
                balance_change: row.get_unsigned(4)? as i64,
                balance: row.get_unsigned(5)?,
            })
        },
    )
}

pub struct BalanceChanges {
    /// The newest balance of each changed account, by bucket.
    balances: Vec<HashMap<AccountId, Amount>>,
    /// What each request has debited and not credited. No value is 0.
    pub in_flight: HashMap<RequestKey, i64>,
}

impl BalanceChanges {
    pub fn new(in_flight: Vec<(RequestKey, i64)>) -> Self {
        Self { balances: vec![HashMap::default(); BUCKET_COUNT], in_flight: in_flight.into_iter().collect() }
    }

    pub fn apply_movement(&mut self, movement: &Movement) {
        if movement.balance_change == 0 {
            return;
        }
        self.balances[movement.account.bucket().index()].insert(movement.account, movement.balance);
        let amount =
            self.in_flight.remove(&movement.request).unwrap_or(0).wrapping_sub(movement.balance_change);
        if amount != 0 {
            self.in_flight.insert(movement.request, amount);
        }
    }

    /// Returns `earlier` with the changes of `bucket`. A later item of `earlier` replaces a former one.
    pub fn update_bucket(
        &self,
        bucket: BucketId,
        earlier: impl IntoIterator<Item = (AccountId, Amount)>,
    ) -> BTreeMap<AccountId, Amount> {
        let changed = self.balances[bucket.index()].iter().map(|(account, balance)| (*account, *balance));
        earlier.into_iter().chain(changed).collect()
    }
}
