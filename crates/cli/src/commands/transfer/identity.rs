//! Decides which batch a payout file belongs to. Where that is in doubt, the user must say it with `--batch`.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Error, Result, anyhow};
use indicatif::HumanDuration;
use mojave_types::RequestId;

use super::batch::{Batch, PaymentStatus};
use super::journal::{JournalDirectory, StoredBatch};
use super::payout_file::Payout;

/// A file that is rewritten this long after its batch was paid in full is more likely the next batch than a correction.
const MAX_CORRECTION_AGE: Duration = Duration::from_secs(3 * 24 * 3600);

/// Returns the batch that `payouts` continue, or a new one with `new_id`. It writes nothing.
pub fn identify_batch(
    directory: &JournalDirectory,
    (path, payouts): (&Path, &[Payout]),
    name: Option<&str>,
    new_id: RequestId,
) -> Result<StoredBatch> {
    match (directory.read_adjacent(path)?, name) {
        (Some(adjacent), None) => {
            return match find_sign_of_new_batch(&adjacent, payouts, path.metadata()?.modified()?) {
                Some(reason) => Err(describe_ambiguity(path, &adjacent.batch, &reason)),
                None => Ok(adjacent),
            };
        }
        (Some(adjacent), Some(name)) if adjacent.batch.get_name() == name => return Ok(adjacent),
        _ => {}
    }
    for stored in directory.list_batches()? {
        let stored = stored?;
        if name == Some(&stored.batch.get_name()) {
            return Ok(stored);
        }
        if name.is_none()
            && let Some(reason) = find_sign_of_copy(&stored.batch, payouts)
        {
            return Err(describe_ambiguity(path, &stored.batch, &reason));
        }
    }
    StoredBatch::new(Batch::new(directory.network, directory.sender, new_id, name.map(str::to_owned)))
}

fn describe_ambiguity(path: &Path, batch: &Batch, reason: &str) -> Error {
    let started_at = SystemTime::UNIX_EPOCH + Duration::from_millis(batch.header.id.timestamp_ms());
    let (name, age) = (batch.get_name(), HumanDuration(started_at.elapsed().unwrap_or_default()));
    anyhow!(
        "{} may be batch {name}, which was started {age} ago, or a new one: {reason}. Nothing was paid.\n\
         To pay only what that batch has not paid, add --batch {name:?}.\n\
         To pay every row, add --batch with a new name.",
        path.display()
    )
}

/// Returns why a file without a journal may be a copy of the file of `batch`.
fn find_sign_of_copy(batch: &Batch, payouts: &[Payout]) -> Option<String> {
    let sent_count =
        batch.payments.values().filter(|payment| payment.status != PaymentStatus::Rejected).count();
    let payments = batch.assign_keys(payouts).into_iter().map(|key| batch.payments.get(&key));
    let shared_count = (payments.zip(payouts))
        .filter(|(payment, payout)| {
            payment.is_some_and(|payment| {
                payment.status != PaymentStatus::Rejected && payment.amount == payout.amount
            })
        })
        .count();
    (shared_count > 0 && 2 * shared_count >= sent_count.min(payouts.len()))
        .then(|| format!("{shared_count} of its {} rows are payments of that batch", payouts.len()))
}

/// Returns why the file beside the journal of `stored` may have been replaced by that of the next batch.
fn find_sign_of_new_batch(
    stored: &StoredBatch,
    payouts: &[Payout],
    modified_at: SystemTime,
) -> Option<String> {
    let payments = &stored.batch.payments;
    let keys = stored.batch.assign_keys(payouts);
    let has_new_rows = keys.iter().any(|key| !payments.contains_key(key));
    for (payout, key) in payouts.iter().zip(&keys) {
        let Some(payment) = payments.get(key).filter(|payment| payment.status != PaymentStatus::Rejected)
        else {
            continue;
        };
        if payment.notes.is_some_and(|notes| notes != payout.notes)
            || (has_new_rows && payment.amount != payout.amount)
        {
            return Some(format!("line {} differs from the row that was sent", payout.line));
        }
    }
    let keys = BTreeSet::from_iter(keys);
    let sent = payments.iter().filter(|(_, payment)| payment.status != PaymentStatus::Rejected);
    let missing_count = sent.filter(|(key, _)| !keys.contains(key)).count();
    if missing_count > 0 {
        return Some(format!("it lacks {missing_count} of the rows that were sent"));
    }
    let is_complete =
        !payments.is_empty() && payments.values().all(|payment| payment.status == PaymentStatus::Paid);
    let age = modified_at.duration_since(stored.modified_at).unwrap_or_default();
    let max_age = if has_new_rows { MAX_CORRECTION_AGE } else { Duration::ZERO };
    (is_complete && age > max_age).then(|| "it was written after that batch had been paid in full".to_owned())
}
