//! Finds the credits that returned after a restore, which kept their debits and lost the openings of their recipients.

use std::collections::BTreeSet;

use mojave_client::{Client, ClientError};
use mojave_types::{AccountId, Height, ReceiptBody, Refusal, Restore, ShardId, Status, Step};

use super::payout_file::Payment;

/// Returns the payments of `payer` that the first blocks after `restores` have returned, once the money is back.
pub fn wait_for_returns(
    client: &Client,
    payer: AccountId,
    restores: &[Restore],
) -> Result<BTreeSet<Payment>, ClientError> {
    let (mut payments, mut error) = (BTreeSet::new(), None);
    let governance = client.network().get_known_governance();
    // A restore by execution keeps the channels, and so delivers no receipt itself.
    for restore in restores.iter().filter(|restore| !restore.is_executed()) {
        for (shard, kept_height) in client.network().shards().zip(&restore.heights) {
            let Some(height) = kept_height.0.checked_add(1).map(Height) else { continue };
            if governance.retired_shards.contains_key(&shard) {
                error = Some(ClientError::BlocksUnavailable { shard, height, next_height: None });
            } else {
                payments.extend(wait_for_shard_returns(client, payer, shard, height)?);
            }
        }
    }
    error.map_or(Ok(payments), Err)
}

fn wait_for_shard_returns(
    client: &Client,
    payer: AccountId,
    shard: ShardId,
    mut height: Height,
) -> Result<Vec<Payment>, ClientError> {
    let (mut payments, mut last_key) = (Vec::new(), None);
    'blocks: loop {
        for block in client.get_blocks(shard, height).wait()? {
            for entry in block.entries.iter().filter(|entry| entry.key.account == payer) {
                // A credit that is not settled has emitted a return.
                if let (Step::Receipt(ReceiptBody::Credit { amount }), Status::Saved) =
                    (&entry.step, entry.status)
                {
                    payments.push(Payment { to: entry.account, amount: *amount });
                    last_key = Some(entry.key);
                }
            }
            // The receipts that were in transit count as parked until they are delivered.
            if block.certificate.header.totals.parked.money == 0 {
                break 'blocks;
            }
            height = block.certificate.header.height + 1;
        }
    }
    // The returns of one shard arrive in order.
    match last_key.map(|key| client.prove(key).wait()) {
        None | Some(Ok(_) | Err(ClientError::Refused(Refusal::OutcomeUnknown))) => Ok(payments),
        Some(Err(error)) => Err(error),
    }
}
