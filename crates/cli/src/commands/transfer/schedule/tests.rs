//! Runs of one batch from edited files and several machines, against a model of the ledger.

use mojave_types::{AccountId, PAYOUTS_PER_PAGE, PayoutBatchId, PayoutSlot};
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
        .map(|(amount, line)| PayoutRow { line, payment: build_payment(*amount), reference: None })
        .collect()
}

/// Applies the rules of `Payout` that concern its slot, and returns the slot if it pays.
fn execute_payout(
    batch: &mut LedgerBatch,
    schedule: &Schedule,
    base_checksum: u64,
    row_index: usize,
) -> Option<PayoutSlot> {
    let (index, Manifest { payments, hash }) = (schedule.indexes[row_index], &schedule.manifest);
    let payment_hash = hash_payment(payments[index as usize]);
    let slot = PayoutSlot {
        batch: PayoutBatchId::default(),
        index,
        manifest_hash: *hash,
        base_checksum,
        payment_hash,
    };
    if !batch.totals.accepts_manifest(&slot) || batch.is_paid(index) {
        return None;
    }
    batch.totals.add_payment(&slot);
    batch.pages.resize(batch.totals.page_count as usize, Default::default());
    batch.pages[(index / PAYOUTS_PER_PAGE) as usize].mark_paid(index);
    Some(slot)
}

fn return_payout(batch: &mut LedgerBatch, slot: &PayoutSlot) {
    batch.pages[(slot.index / PAYOUTS_PER_PAGE) as usize].mark_unpaid(slot.index);
    batch.totals.remove_payment(slot);
}

/// Returns a batch that has paid `paid_rows` of `amounts`, and the directory with its manifest.
fn build_batch(amounts: &[u64], paid_rows: &[usize]) -> (LedgerBatch, tempfile::TempDir) {
    let (mut batch, directory) = (LedgerBatch::default(), tempfile::tempdir().unwrap());
    let schedule =
        Schedule::new(&build_rows(amounts), &batch, &LedgerBatch::default(), directory.path()).unwrap();
    schedule.manifest.save(directory.path()).unwrap();
    assert!(paid_rows.iter().all(|row_index| execute_payout(&mut batch, &schedule, 0, *row_index).is_some()));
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
                    && execute_payout(&mut batch, schedule, *base_checksum, row_index).is_some()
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

/// A batch, with every run that has started on it. A request of any of them may still be in flight.
#[derive(Default)]
struct BatchModel {
    batch: LedgerBatch,
    /// Each has its base checksum, and the amounts of its file.
    runs: Vec<(Schedule, u64, Vec<u64>)>,
    /// The amount of each payment that has not returned, and its slot unless protocol 3 has executed it.
    payments: Vec<(u64, Option<PayoutSlot>)>,
}

impl BatchModel {
    fn list_paid_amounts(&self) -> Vec<u64> {
        let mut amounts: Vec<_> = self.payments.iter().map(|(amount, _)| *amount).collect();
        amounts.sort();
        amounts
    }

    /// Returns whether the file is accepted.
    fn start_run(&mut self, amounts: &[u64], directory: &Path) -> bool {
        let Ok(schedule) =
            Schedule::new(&build_rows(amounts), &self.batch, &LedgerBatch::default(), directory)
        else {
            return false;
        };
        let mut skipped: Vec<_> = schedule.list_rows(Skip).map(|row_index| amounts[row_index]).collect();
        skipped.sort();
        assert_eq!(
            skipped,
            self.list_paid_amounts(),
            "the skipped rows of {amounts:?} must be the paid ones"
        );
        self.runs.push((schedule, self.batch.totals.checksum, amounts.to_vec()));
        true
    }

    fn send_row(&mut self, run_index: usize, row_index: usize, is_returnable: bool) {
        let (schedule, base_checksum, amounts) = &self.runs[run_index];
        if schedule.actions.get(row_index) == Some(&Pay)
            && let Some(slot) = execute_payout(&mut self.batch, schedule, *base_checksum, row_index)
        {
            self.payments.push((amounts[row_index], is_returnable.then_some(slot)));
            // A manifest keeps the deleted rows at its end, so a run with those rows may share it.
            let has_all_payments = |(other, _, amounts): &(Schedule, u64, Vec<u64>)| {
                let payments = self.payments.iter().map(|(amount, _)| (build_payment(*amount), ()));
                other.manifest.hash == slot.manifest_hash
                    && match_rows(&build_rows(amounts), 0..amounts.len(), payments.collect()).is_ok()
            };
            assert!(self.runs.iter().any(has_all_payments), "no file has {:?}", self.list_paid_amounts());
        }
    }

    /// Returns whether the payment at `position` exists and has freed its slot.
    fn return_payment(&mut self, position: usize) -> bool {
        let Some(&(_, Some(slot))) = self.payments.get(position) else { return false };
        self.payments.remove(position);
        return_payout(&mut self.batch, &slot);
        true
    }
}

#[test]
fn stalled_run_is_rejected_after_its_paid_row_has_returned_and_moved() {
    let (mut model, directory) = (BatchModel::default(), Path::new("missing"));
    assert!(model.start_run(&[1, 2, 3], directory));
    model.send_row(0, 0, true);
    assert!(model.start_run(&[1, 2, 3], directory) && model.return_payment(0));
    assert!(model.start_run(&[2, 1, 3], directory));
    model.send_row(2, 1, true);
    model.send_row(1, 2, true);
    assert_eq!(model.list_paid_amounts(), [1]);
}

#[test]
fn returned_row_is_paid_after_its_file_was_reordered_and_extended() {
    let (mut batch, directory) = (LedgerBatch::default(), tempfile::tempdir().unwrap());
    let mut slots = Vec::new();
    let mut run_batch = |batch: &mut LedgerBatch, amounts: &[u64]| {
        let schedule =
            Schedule::new(&build_rows(amounts), batch, &LedgerBatch::default(), directory.path()).unwrap();
        schedule.manifest.save(directory.path()).unwrap();
        let base_checksum = batch.totals.checksum;
        for row_index in schedule.list_rows(Pay) {
            slots.push(execute_payout(batch, &schedule, base_checksum, row_index).unwrap());
        }
        (schedule.actions, slots[0])
    };
    run_batch(&mut batch, &[1, 2]);
    let (_, first_slot) = run_batch(&mut batch, &[2, 1, 3]);
    return_payout(&mut batch, &first_slot);
    assert_eq!(run_batch(&mut batch, &[2, 1, 3]).0, [Skip, Pay, Skip]);
}

/// Pays each of `files` on a machine of its own, except the amount 0, which is rejected. The payments at `positions` then
/// return in turn, and a machine with all manifests repeats the last file.
fn repeat_last_file_after_returns(files: &[&[u64]], positions: &[usize]) {
    let (mut model, directory) = (BatchModel::default(), tempfile::tempdir().unwrap());
    for (run_index, amounts) in files.iter().enumerate() {
        assert!(model.start_run(amounts, Path::new("missing")));
        model.runs[run_index].0.manifest.save(directory.path()).unwrap();
        (0..amounts.len())
            .filter(|row_index| amounts[*row_index] != 0)
            .for_each(|row_index| model.send_row(run_index, row_index, true));
    }
    let (amounts, expected) = (files[files.len() - 1], model.list_paid_amounts());
    assert!(positions.iter().all(|position| model.return_payment(*position)));
    assert!(model.start_run(amounts, directory.path()), "the last of {files:?} is refused");
    (0..amounts.len()).for_each(|row_index| model.send_row(files.len(), row_index, true));
    assert_eq!(model.list_paid_amounts(), expected);
}

#[test]
fn returned_row_is_paid_after_a_machine_without_the_manifest_reordered_its_file() {
    repeat_last_file_after_returns(&[&[1, 2], &[2, 1, 3]], &[0]);
    repeat_last_file_after_returns(&[&[1, 2, 0], &[2, 1, 3]], &[0]);
    repeat_last_file_after_returns(&[&[1, 2], &[1, 2, 2], &[2, 2, 1, 3], &[2, 2, 1, 3, 4]], &[0]);
}

#[test]
fn returned_row_is_paid_after_two_machines_without_the_manifests_reordered_its_file() {
    repeat_last_file_after_returns(&[&[1, 2], &[2, 1, 3], &[3, 2, 1, 4]], &[0]);
    repeat_last_file_after_returns(&[&[1, 2, 3], &[3, 1, 2, 4], &[4, 3, 1, 2, 5]], &[0, 0]);
}

#[test]
fn returned_rows_of_two_manifests_are_paid_after_their_file_was_reordered_twice() {
    repeat_last_file_after_returns(&[&[1, 2, 3], &[2, 3, 1, 4, 5], &[3, 4, 2, 5, 1, 6]], &[3, 0]);
}

fn pay_sorted_files_after_shuffling_runs(batch_count: usize, run_counts: std::ops::RangeInclusive<usize>) {
    let mut rng = StdRng::seed_from_u64(3);
    for _ in 0..batch_count {
        let (mut model, directory) = (BatchModel::default(), tempfile::tempdir().unwrap());
        let (mut amounts, run_count, mut next_amount) =
            (Vec::new(), rng.random_range(run_counts.clone()), 1..);
        let mut rejected_amount = None;
        for run_index in 0..run_count {
            amounts.shuffle(&mut rng);
            // The row that the previous run could not pay now follows the new ones.
            amounts.extend(next_amount.by_ref().take(rng.random_range(1..6)).chain(rejected_amount));
            let paid_count = amounts.len();
            rejected_amount = rng.random_bool(0.5).then(|| next_amount.next()).flatten();
            let file = Vec::from_iter(amounts.iter().copied().chain(rejected_amount));
            assert!(model.start_run(&file, Path::new("missing")));
            model.runs[run_index].0.manifest.save(directory.path()).unwrap();
            (0..paid_count).for_each(|row_index| model.send_row(run_index, row_index, true));
        }
        for _ in 0..rng.random_range(1..5) {
            model.return_payment(rng.random_range(0..amounts.len()));
        }
        amounts.sort();
        assert!(model.start_run(&amounts, directory.path()), "{amounts:?} is refused");
        (0..amounts.len()).for_each(|row_index| model.send_row(run_count, row_index, true));
        assert_eq!(model.list_paid_amounts(), amounts);
    }
}

#[test]
fn any_returns_are_paid_from_a_sorted_file_after_each_run_has_shuffled_the_paid_rows() {
    pay_sorted_files_after_shuffling_runs(300, 2..=4);
}

#[test]
fn any_returns_are_paid_after_up_to_forty_runs_have_shuffled_the_paid_rows() {
    pay_sorted_files_after_shuffling_runs(40, 7..=40);
}

#[test]
fn return_invalidates_a_manifest_that_has_swapped_paid_rows() {
    let (mut model, directory) = (BatchModel::default(), tempfile::tempdir().unwrap());
    assert!(model.start_run(&[1, 2, 3], directory.path()));
    model.runs[0].0.manifest.save(directory.path()).unwrap();
    (0..2).for_each(|row_index| model.send_row(0, row_index, true));
    assert!(model.start_run(&[2, 1, 3], Path::new("missing")));
    model.send_row(1, 2, true);
    assert!(model.return_payment(0));
    assert!(!model.start_run(&[2, 1, 3], Path::new("missing")));
    assert!(model.start_run(&[2, 1, 3], directory.path()));
    model.send_row(2, 1, true);
    assert_eq!(model.list_paid_amounts(), [1, 2, 3]);
}

#[test]
fn returns_between_interleaved_runs_never_pay_a_row_twice_or_skip_an_unpaid_one() {
    let (mut rng, mut return_count, mut accepted_count) = (StdRng::seed_from_u64(2), 0, 0);
    // The first machine has the manifests of all files with up to 3 rows, and the second has none.
    let saved_directory = tempfile::tempdir().unwrap();
    let directories = [saved_directory.path(), Path::new("missing")];
    let mut files = vec![Vec::new()];
    for index in 0..13 {
        let longer_files = [1, 2, 3].map(|amount| [&files[index][..], &[amount]].concat());
        files.extend(longer_files);
    }
    for amounts in &files[1..] {
        Manifest::new(amounts.iter().copied().map(build_payment).collect()).save(directories[0]).unwrap();
    }
    for _ in 0..10_000 {
        let (mut model, activation_step) = (BatchModel::default(), rng.random_range(-20..10));
        let mut amounts = files[rng.random_range(4..files.len())].clone();
        assert!(model.start_run(&amounts, directories[1]));
        for step in 0..40 {
            match rng.random_range(0..10) {
                0..3 => {
                    amounts.shuffle(&mut rng);
                    if rng.random_bool(0.2) {
                        amounts = files[rng.random_range(1..files.len())].clone();
                    }
                    accepted_count +=
                        usize::from(model.start_run(&amounts, directories[rng.random_range(0..2)]));
                }
                3..5 => return_count += usize::from(model.return_payment(rng.random_range(0..3))),
                _ => {
                    let run_index = rng.random_range(0..model.runs.len());
                    model.send_row(run_index, rng.random_range(0..3), step >= activation_step);
                }
            }
        }
    }
    assert!(return_count > 5000 && accepted_count > 20_000, "{return_count} returns, {accepted_count} runs");
}
