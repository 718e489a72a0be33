//! Runs of one batch from edited files and several machines, against a model of the ledger.

use mojave_types::{AccountId, PAYOUTS_PER_PAGE};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use super::super::manifest::hash_payment;
use super::RowAction::{Hold, Import, Pay, Skip};
use super::*;

/// Amounts that differ by 10 have one recipient.
fn build_payment(amount: u64) -> Payment {
    Payment { to: AccountId([(amount % 10) as u8; 16]), amount }
}

fn build_rows(amounts: &[u64]) -> Vec<PayoutRow> {
    amounts
        .iter()
        .zip(2..)
        .map(|(amount, line)| PayoutRow { line, payment: build_payment(*amount) })
        .collect()
}

/// Applies the rules of `Payout` that concern its slot, and returns whether it pays.
fn execute_payout(
    batch: &mut LedgerBatch,
    schedule: &Schedule,
    base_checksum: u64,
    row_index: usize,
) -> bool {
    let (index, manifest) = (schedule.indexes[row_index], &schedule.manifest);
    let is_current = batch.totals.manifest_hash == manifest.hash || batch.totals.checksum == base_checksum;
    if !is_current || batch.is_paid(index) {
        return false;
    }
    let page_index = (index / PAYOUTS_PER_PAGE) as usize;
    batch.pages.resize(batch.pages.len().max(page_index + 1), Default::default());
    batch.pages[page_index].mark_paid(index);
    batch.totals.manifest_hash = manifest.hash;
    batch.totals.checksum =
        batch.totals.checksum.wrapping_add(hash_payment(manifest.payments[index as usize]));
    batch.totals.paid_count += 1;
    true
}

/// Returns a batch that has paid `paid_rows` of `amounts`, and the directory with its manifest.
fn build_batch(amounts: &[u64], paid_rows: &[usize]) -> (LedgerBatch, tempfile::TempDir) {
    let (mut batch, directory) = (LedgerBatch::default(), tempfile::tempdir().unwrap());
    let schedule =
        Schedule::new(&build_rows(amounts), &batch, &LedgerBatch::default(), directory.path()).unwrap();
    schedule.manifest.save(directory.path()).unwrap();
    assert!(paid_rows.iter().all(|row_index| execute_payout(&mut batch, &schedule, 0, *row_index)));
    (batch, directory)
}

#[test]
fn edits_that_move_paid_rows_need_the_manifest() {
    let (batch, directory) = build_batch(&[1, 2, 3], &[0, 2]);
    let cases: [(&[u64], &[RowAction], bool); 5] = [
        (&[1, 2, 3], &[Skip, Pay, Skip], false),
        (&[1, 9, 3, 1], &[Skip, Pay, Skip, Pay], false),
        (&[3, 1], &[Skip, Skip], false),
        (&[2, 3, 1], &[Pay, Skip, Skip], true),
        (&[4, 1, 2, 3], &[Pay, Skip, Pay, Skip], true),
    ];
    for (amounts, expected, needs_manifest) in cases {
        let rows = build_rows(amounts);
        assert_eq!(
            Schedule::new(&rows, &batch, &LedgerBatch::default(), directory.path()).unwrap().actions,
            expected
        );
        let actions = Schedule::new(&rows, &batch, &LedgerBatch::default(), Path::new("missing"))
            .map(|schedule| schedule.actions);
        assert_eq!(actions.ok().as_deref(), (!needs_manifest).then_some(expected));
    }
}

#[test]
fn file_that_lacks_or_changes_a_payment_is_refused() {
    let (batch, directory) = build_batch(&[1, 2, 3], &[0, 2]);
    for (amounts, expected) in [
        ([1, 2, 13], "line 4: an earlier run paid 3 instead"),
        ([2, 3, 3], "no row has the payment of 1 to 0101"),
    ] {
        let error = Schedule::new(&build_rows(&amounts), &batch, &LedgerBatch::default(), directory.path())
            .err()
            .unwrap();
        assert!(error.to_string().contains(expected), "{error}");
        assert!(
            Schedule::new(&build_rows(&amounts), &batch, &LedgerBatch::default(), Path::new("missing"))
                .is_err()
        );
    }
}

#[test]
fn old_payments_are_imported_once_among_equal_rows() {
    let rows = build_rows(&[5, 5, 5, 5, 6]);
    let (batch, directory) = build_batch(&[5, 5, 5, 5, 6], &[1]);
    let mut schedule = Schedule::new(&rows, &batch, &LedgerBatch::default(), directory.path()).unwrap();
    let old = OldPayments { paid: vec![build_payment(5); 2], unresolved: vec![build_payment(5)] };
    schedule.add_old_payments(&rows, old).unwrap();
    assert_eq!(schedule.actions, [Import, Skip, Hold, Pay, Pay]);
    let edited = OldPayments { paid: Vec::new(), unresolved: vec![build_payment(16)] };
    assert!(schedule.add_old_payments(&rows, edited).is_err());
}

#[test]
fn unresolved_row_keeps_its_index_while_its_import_is_unfinished() {
    let (unresolved, directory) = build_batch(&[5, 5, 6], &[1]);
    let rows = build_rows(&[7, 6, 5, 5]);
    let mut schedule = Schedule::new(&rows, &LedgerBatch::default(), &unresolved, directory.path()).unwrap();
    let old = OldPayments { paid: vec![build_payment(6)], unresolved: vec![build_payment(5)] };
    schedule.add_old_payments(&rows, old).unwrap();
    assert_eq!((schedule.actions, schedule.indexes), (vec![Pay, Import, Hold, Pay], vec![0, 2, 1, 3]));
    assert!(Schedule::new(&rows, &LedgerBatch::default(), &unresolved, Path::new("missing")).is_err());
}

#[test]
fn interleaved_runs_from_edited_files_never_pay_a_row_twice_or_skip_an_unpaid_one() {
    let count_equal = |amounts: &[u64], amount: u64| amounts.iter().filter(|other| **other == amount).count();
    let (mut rng, mut payment_count) = (StdRng::seed_from_u64(1), 0);
    for _ in 0..100 {
        let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (mut batch, mut paid, mut runs) = (LedgerBatch::default(), Vec::new(), Vec::new());
        let mut amounts: Vec<u64> = (0..6).map(|_| rng.random_range(0..4)).collect();
        for _ in 0..6 {
            let position = rng.random_range(0..amounts.len());
            match rng.random_range(0..6) {
                0 => amounts.shuffle(&mut rng),
                1 => amounts.insert(position, rng.random_range(0..6)),
                2 if amounts.len() > 1 => _ = amounts.remove(position),
                3 => amounts[position] = rng.random_range(0..6),
                _ => {}
            }
            let directory = directories[rng.random_range(0..2)].path();
            if let Ok(schedule) =
                Schedule::new(&build_rows(&amounts), &batch, &LedgerBatch::default(), directory)
            {
                let mut skipped: Vec<u64> =
                    schedule.list_rows(Skip).map(|row_index| amounts[row_index]).collect();
                skipped.sort();
                assert_eq!(skipped, paid);
                schedule.manifest.save(directory).unwrap();
                runs.push((schedule, batch.totals.checksum, amounts.clone()));
            }
            // A request of any earlier run may still be in flight.
            for _ in 0..rng.random_range(0..5) {
                let (schedule, base_checksum, amounts) = &runs[rng.random_range(0..runs.len())];
                let row_index = rng.random_range(0..amounts.len());
                if schedule.actions[row_index] == Pay
                    && execute_payout(&mut batch, schedule, *base_checksum, row_index)
                {
                    paid.push(amounts[row_index]);
                    paid.sort();
                    payment_count += 1;
                    assert!(
                        paid.iter()
                            .all(|amount| count_equal(&paid, *amount) <= count_equal(amounts, *amount))
                    );
                }
            }
        }
    }
    assert!(payment_count > 300, "only {payment_count} payments were made");
}
