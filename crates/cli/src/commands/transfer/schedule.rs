//! Matches the rows of a file with the payments that its batch has made, and decides what a run does with each.

#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Result, bail};
use mojave_types::AccountId;

use super::ledger_batch::LedgerBatch;
use super::manifest::Manifest;
use super::manifest_history::search_history;
use super::old_journal::OldPayments;
use super::payout_file::{Payment, PayoutRow};

const MAX_LISTED_PAYMENTS: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowAction {
    Pay,
    /// The ledger has it as paid.
    Skip,
    /// An older release paid it. The run marks its index as paid, and moves no money.
    Import,
    /// An older release may have paid it, and the record of that request has expired. Its index is marked like that of
    /// an import, and as unresolved.
    Hold,
    /// The run reports it, and sends nothing for it.
    Report(Unconfirmed),
}

/// Why the state of a row's index does not tell whether its recipient has the money.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unconfirmed {
    /// The index is paid, and an equal payment has returned, which frees no index under protocol 3.
    Returned,
    /// The index is paid, and the returns after a restore are unknown.
    UnknownReturns,
    /// The index is unpaid, as the release with protocol 3 left that of a journal's row without an outcome, and
    /// the payer's history is unknown.
    UnmarkedImport,
}

pub struct Schedule {
    pub manifest: Manifest,
    /// Per row of the file, its index in the manifest.
    pub indexes: Vec<u32>,
    /// Per row of the file.
    pub actions: Vec<RowAction>,
}

/// Pairs each of `payments` with another equal row among `candidates`, preferring earlier candidates. It fails if
/// one has none.
fn match_rows<T>(
    rows: &[PayoutRow],
    candidates: impl Iterator<Item = usize>,
    mut payments: Vec<(Payment, T)>,
) -> Result<Vec<(usize, T)>> {
    if payments.is_empty() {
        return Ok(Vec::new());
    }
    let mut candidates: Vec<usize> = candidates.collect();
    candidates.sort_by_key(|row_index| rows[*row_index].payment);
    payments.sort_by_key(|(payment, _)| *payment);
    let mut candidates = candidates.into_iter().peekable();
    let (mut matches, mut missing_payments, mut unmatched_rows) = (Vec::new(), Vec::new(), Vec::new());
    for (payment, value) in payments {
        while let Some(row_index) = candidates.next_if(|row_index| rows[*row_index].payment < payment) {
            unmatched_rows.push(row_index);
        }
        match candidates.next_if(|row_index| rows[*row_index].payment == payment) {
            Some(row_index) => matches.push((row_index, value)),
            None => missing_payments.push(payment),
        }
    }
    if missing_payments.is_empty() {
        return Ok(matches);
    }
    unmatched_rows.extend(candidates);
    let describe_payment = |Payment { to, amount }: &Payment| match unmatched_rows
        .iter()
        .map(|row_index| &rows[*row_index])
        .find(|row| row.payment.to == *to)
    {
        Some(row) => format!("line {}: an earlier run paid {amount} instead", row.line),
        None => format!("no row has the payment of {amount} to {to}"),
    };
    let lines: Vec<_> = missing_payments.iter().take(MAX_LISTED_PAYMENTS).map(describe_payment).collect();
    bail!(
        "the file lacks or changes {} of the payments of the batch; nothing was paid. Restore those rows, or pass \
         a new name if every row is a new payment\n{}",
        missing_payments.len(),
        lines.join("\n")
    )
}

impl Schedule {
    /// Fails unless the file has every payment of `batch`, and of `unresolved`, whose indexes are those of the rows to hold.
    /// `directory` has the saved manifests.
    pub fn new(
        rows: &[PayoutRow],
        batch: &LedgerBatch,
        unresolved: &LedgerBatch,
        directory: &Path,
    ) -> Result<Self> {
        let manifest = Manifest::new(rows.iter().map(|row| row.payment).collect());
        let totals = batch.totals;
        let mut indexes: Vec<u32> = (0..rows.len() as u32).collect();
        let is_matching =
            |manifest: &Manifest| batch.matches_manifest(manifest) && unresolved.matches_manifest(manifest);
        let load_manifest = |batch: &LedgerBatch| batch.load_manifests(directory).find(is_matching);
        // A run without the previous manifest may have swapped paid rows, after which a return invalidates both manifests.
        let find_merged_manifest = || {
            let list_candidates = |earlier: Manifest| {
                [
                    manifest.merge_earlier(&earlier),
                    manifest.swap_returned(&earlier, |index| batch.is_paid(index)),
                ]
            };
            let merged = batch.load_manifests(directory).flat_map(list_candidates).find(is_matching);
            merged.or_else(|| search_history(&manifest, directory, is_matching))
        };
        let manifest = if is_matching(&manifest) {
            // A return frees the index under which its row was paid, so paid rows keep theirs wherever those are known.
            let has_other_order = |previous: &Manifest| {
                (batch.list_paid_indexes()).any(|index| {
                    previous.payments.get(index as usize) != manifest.payments.get(index as usize)
                })
            };
            match (manifest.hash != totals.manifest_hash)
                .then(|| load_manifest(batch))
                .flatten()
                .filter(has_other_order)
            {
                Some(previous) => amend_manifest(rows, batch, unresolved, previous.payments, &mut indexes)?,
                None => manifest,
            }
        } else if totals.paid_count as usize == rows.len()
            && unresolved.totals.paid_count == 0
            && batch.matches_payments(manifest.payments.iter().copied())
        {
            return Ok(Self { manifest, indexes, actions: vec![RowAction::Skip; rows.len()] });
        } else if let Some(previous) =
            load_manifest(batch).or_else(|| load_manifest(unresolved)).or_else(find_merged_manifest)
        {
            drop(manifest);
            amend_manifest(rows, batch, unresolved, previous.payments, &mut indexes)?
        } else {
            bail!(
                "the batch has made {} payments, which this file lacks, changes or has in other rows; nothing was \
                 paid. Use the file of an earlier run with any new rows at the end, or copy all files of {} from the \
                 machines of those runs. Pass a new name if every row is a new payment",
                totals.paid_count,
                directory.display()
            );
        };
        let choose_action = |index: &u32| match (unresolved.is_paid(*index), batch.is_paid(*index)) {
            (true, _) => RowAction::Hold,
            (false, true) => RowAction::Skip,
            (false, false) => RowAction::Pay,
        };
        Ok(Self { manifest, actions: indexes.iter().map(choose_action).collect(), indexes })
    }

    pub fn list_rows(&self, action: RowAction) -> impl Iterator<Item = usize> + Clone {
        (0..self.actions.len()).filter(move |row_index| self.actions[*row_index] == action)
    }

    /// Protects the rows that an older release has or may have paid. Among equal rows, those that the ledger has as
    /// paid are the imported ones, because a run imports before it pays.
    pub fn add_old_payments(&mut self, rows: &[PayoutRow], old: OldPayments) -> Result<()> {
        let attach_unit =
            |payments: Vec<Payment>| payments.into_iter().map(|payment| (payment, ())).collect();
        let candidates = [RowAction::Skip, RowAction::Pay, RowAction::Hold]
            .into_iter()
            .flat_map(|action| self.list_rows(action));
        let paid_rows = match_rows(rows, candidates, attach_unit(old.paid))?;
        self.replace_actions(paid_rows, RowAction::Import);
        let candidates = [RowAction::Hold, RowAction::Pay, RowAction::Skip]
            .into_iter()
            .flat_map(|action| self.list_rows(action));
        let unresolved_rows = match_rows(rows, candidates, attach_unit(old.unresolved))?;
        self.replace_actions(unresolved_rows, RowAction::Hold);
        Ok(())
    }

    /// Holds the unpaid rows of `recipients`. Returns whether there is one.
    pub fn hold_rows(&mut self, rows: &[PayoutRow], recipients: &BTreeSet<AccountId>) -> bool {
        let row_indexes: Vec<_> = (self.list_rows(RowAction::Pay))
            .filter(|row_index| recipients.contains(&rows[*row_index].payment.to))
            .collect();
        row_indexes.iter().for_each(|row_index| self.actions[*row_index] = RowAction::Hold);
        !row_indexes.is_empty()
    }

    /// Reports the rows with `action` for whose indexes in the file `is_selected` holds. Returns whether there is one.
    pub fn report_rows(
        &mut self,
        action: RowAction,
        reason: Unconfirmed,
        is_selected: impl Fn(usize) -> bool,
    ) -> bool {
        let row_indexes: Vec<_> =
            self.list_rows(action).filter(|row_index| is_selected(*row_index)).collect();
        row_indexes.iter().for_each(|row_index| self.actions[*row_index] = RowAction::Report(reason));
        !row_indexes.is_empty()
    }

    fn replace_actions(&mut self, matches: Vec<(usize, ())>, action: RowAction) {
        for (row_index, ()) in matches {
            if self.actions[row_index] == RowAction::Pay {
                self.actions[row_index] = action;
            }
        }
    }
}

/// Keeps the paid and the unresolved indexes of `payments`, and gives the other rows the lowest free ones. It rewrites `indexes`.
fn amend_manifest(
    rows: &[PayoutRow],
    batch: &LedgerBatch,
    unresolved: &LedgerBatch,
    mut payments: Vec<Payment>,
    indexes: &mut [u32],
) -> Result<Manifest> {
    let mut paid_payments = Vec::new();
    for index in
        batch.list_paid_indexes().chain(unresolved.list_paid_indexes().filter(|index| !batch.is_paid(*index)))
    {
        let Some(payment) = payments.get(index as usize) else {
            bail!("index {index} of the batch is paid, but its manifest has {} payments", payments.len());
        };
        paid_payments.push((*payment, index));
    }
    let mut is_paid = vec![false; rows.len()];
    for (row_index, index) in match_rows(rows, 0..rows.len(), paid_payments)? {
        (indexes[row_index], is_paid[row_index]) = (index, true);
    }
    payments.resize(payments.len().max(rows.len()), rows[0].payment);
    let free_indexes = (0..).filter(|index| !batch.is_paid(*index) && !unresolved.is_paid(*index));
    for (row_index, index) in (0..rows.len()).filter(|row_index| !is_paid[*row_index]).zip(free_indexes) {
        (indexes[row_index], payments[index as usize]) = (index, rows[row_index].payment);
    }
    Ok(Manifest::new(payments))
}
