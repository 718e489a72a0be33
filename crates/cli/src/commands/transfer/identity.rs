//! Decides which batch a payout file belongs to. Where that is in doubt, the user must say it.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Error, Result, anyhow};
use indicatif::HumanDuration;
use mojave_types::RequestId;

use super::batch::{Batch, PaymentStatus};
use super::journal::{JournalDirectory, StoredBatch};
use super::payout_file::Payout;

/// What the command line says about the batch.
#[derive(Clone, Copy)]
pub struct BatchChoice<'a> {
    /// The value of `--batch`.
    pub name: Option<&'a str>,
    /// The value of `--amend`.
    pub is_amendment: bool,
}

/// Returns the batch that `payouts` continue, or a new one with `new_id`. It writes nothing.
pub fn identify_batch(
    directory: &JournalDirectory,
    (path, payouts): (&Path, &[Payout]),
    BatchChoice { name, is_amendment }: BatchChoice,
    new_id: RequestId,
) -> Result<StoredBatch> {
    match (directory.read_adjacent(path)?, name) {
        (Some(adjacent), None) => {
            if let Some(reason) = find_sign_of_new_batch(&adjacent.batch, payouts) {
                return Err(describe_ambiguity(path, &adjacent.batch, &reason, ""));
            }
            let is_rewritten = path.metadata()?.modified()? > adjacent.modified_at;
            if !is_amendment && let Some(reason) = find_sign_of_edit(&adjacent.batch, payouts, is_rewritten) {
                return Err(describe_ambiguity(path, &adjacent.batch, reason, "--amend or "));
            }
            return Ok(adjacent);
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
            return Err(describe_ambiguity(path, &stored.batch, &reason, ""));
        }
    }
    StoredBatch::new(Batch::new(directory.network, directory.sender, new_id, name.map(str::to_owned)))
}

fn describe_ambiguity(path: &Path, batch: &Batch, reason: &str, alternative_option: &str) -> Error {
    let started_at = SystemTime::UNIX_EPOCH + Duration::from_millis(batch.header.id.timestamp_ms());
    let (name, age) = (batch.get_name(), HumanDuration(started_at.elapsed().unwrap_or_default()));
    anyhow!(
        "{} may be batch {name}, which was started {age} ago, or a new one: {reason}. Nothing was paid.\n\
         To pay only what that batch has not paid, add {alternative_option}--batch {name:?}.\n\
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

/// Returns how `payouts` contradict the rows that `batch` has sent.
fn find_sign_of_new_batch(batch: &Batch, payouts: &[Payout]) -> Option<String> {
    let (payments, keys) = (&batch.payments, batch.assign_keys(payouts));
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
    (missing_count > 0).then(|| format!("it lacks {missing_count} of the rows that were sent"))
}

/// Returns why `payouts` are not the file of the last run, if that matters. No content distinguishes an amended file
/// from that of a next batch which repeats the sent rows.
fn find_sign_of_edit(batch: &Batch, payouts: &[Payout], is_rewritten: bool) -> Option<&'static str> {
    let has_status = |status| batch.payments.values().any(|payment| payment.status == status);
    // An interrupted run has not recorded the rows that it did not reach.
    let is_interrupted = has_status(PaymentStatus::Unknown);
    let is_edited = |(payout, key): (&Payout, _)| {
        batch.payments.get(&key).map_or(!is_interrupted, |payment| payment.amount != payout.amount)
    };
    if !is_interrupted && !has_status(PaymentStatus::Paid) {
        None
    } else if payouts.iter().zip(batch.assign_keys(payouts)).any(is_edited) {
        Some("it repeats the rows that were sent, and adds or changes others")
    } else {
        is_rewritten.then_some("it was written after the last run of that batch")
    }
}
