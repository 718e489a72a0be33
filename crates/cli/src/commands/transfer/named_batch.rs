//! Previews or pays the rows of a file as a named batch.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use mojave_client::ClientError;
use mojave_types::{PayoutSlot, ProtocolVersion};

use super::batch_checks::{BatchChecks, IMPORT_CHECK_INDEX};
use super::journal_import::ImportState;
use super::ledger_batch::{LedgerBatch, derive_batch_id, require_payout_protocol};
use super::old_journal::{OldJournals, RecordReader};
use super::paid_recipients::list_paid_recipients;
use super::payout_file::PayoutRow;
use super::report::{Summary, print_preview};
use super::restored_credits::wait_for_returns;
use super::schedule::{RowAction, Schedule, Unconfirmed};
use super::sender::Sender;
use crate::commands::funds::read_funds;
use crate::commands::indexer::DatabaseArgument;
use crate::logging::print_notice;
use crate::session::Session;

pub struct NamedBatch<'a> {
    pub session: &'a Session,
    /// The value of `--from`.
    pub signer: &'a str,
    pub name: &'a str,
    pub path: &'a Path,
    pub rows: &'a [PayoutRow],
    /// It has one subdirectory per payer, for manifests and the journals of older releases.
    pub journal_directory: PathBuf,
    /// The value of `--amend`.
    pub must_exist: bool,
    /// The value of `--new-batch`.
    pub is_confirmed_new: bool,
    /// It is read only for a batch that may be an unmarked import.
    pub database: &'a DatabaseArgument,
}

/// What a run has read, and what it will do.
struct RunPlan {
    batch: LedgerBatch,
    import: ImportState,
    schedule: Schedule,
    /// Identifies the journal that the run must import before it pays.
    journal_hash: Option<u64>,
    /// Whether the run must record rows as unresolved although it imports no journal.
    has_new_holds: bool,
    /// The checks that the run records before it pays.
    check_slots: Vec<PayoutSlot>,
}

impl NamedBatch<'_> {
    fn build_plan(&self, records: &RecordReader) -> Result<RunPlan> {
        let RecordReader { client, payer, .. } = *records;
        require_payout_protocol(client, payer)?;
        let (batch_id, genesis) = (derive_batch_id(self.name), &client.network().genesis);
        let mut batch = LedgerBatch::read(client, payer, batch_id)?;
        let checks = BatchChecks::read(client, payer, batch_id)?;
        // From protocol 4 on a return frees its index, so only the returns of the last restore may still be in transit.
        let frees_all_returns = genesis.protocol_version >= ProtocolVersion::V4;
        let generation = genesis.restores.len();
        let checked_generation =
            if frees_all_returns { generation.saturating_sub(1) } else { checks.get_checked_generation() };
        let mut returns = Ok(BTreeSet::new());
        if batch.totals.paid_count > 0 && checked_generation < generation {
            returns = wait_for_returns(client, payer, &genesis.restores[checked_generation..]);
            batch = LedgerBatch::read(client, payer, batch_id)?;
        }
        let mut plan = self.match_file(records, batch, &checks)?;
        let has_unconfirmed_row = match returns {
            Ok(_) | Err(ClientError::BlocksUnavailable { .. }) if frees_all_returns => false,
            Ok(payments) => plan.schedule.report_rows(RowAction::Skip, Unconfirmed::Returned, |row_index| {
                payments.contains(&self.rows[row_index].payment)
            }),
            Err(error) => {
                print_notice(format_args!("warning: cannot read the returns after a restore: {error}"));
                plan.schedule.report_rows(RowAction::Skip, Unconfirmed::UnknownReturns, |_| true)
            }
        };
        if !frees_all_returns && !has_unconfirmed_row && checked_generation < generation {
            plan.check_slots.push(checks.build_slot(generation as u32));
        }
        Ok(plan)
    }

    /// Matches the file with `batch`, and with any journal of an older release.
    fn match_file(
        &self,
        records: &RecordReader,
        batch: LedgerBatch,
        checks: &BatchChecks,
    ) -> Result<RunPlan> {
        let RecordReader { client, payer, .. } = *records;
        let import = ImportState::read(client, payer, derive_batch_id(self.name))?;
        let directory = self.journal_directory.join(payer.to_string());
        let describe_file = || format!("cannot pay {} as batch {:?}", self.path.display(), self.name);
        let schedule =
            Schedule::new(self.rows, &batch, &import.unresolved, &directory).with_context(describe_file)?;
        let mut plan = RunPlan {
            batch,
            import,
            schedule,
            journal_hash: None,
            has_new_holds: false,
            check_slots: Vec::new(),
        };
        if plan.schedule.list_rows(RowAction::Pay).next().is_none() && !plan.import.is_unfinished() {
            return Ok(plan);
        }
        let journals = OldJournals::list(&directory, self.path, client.network().id, payer)?;
        if let Some(old_batch) = journals.find_batch(self.name)? {
            if !plan.import.has_imported(old_batch.compute_hash()) {
                let old_payments = records.resolve_payments(&old_batch, self.rows)?;
                plan.schedule.add_old_payments(self.rows, old_payments).with_context(describe_file)?;
                plan.journal_hash = Some(old_batch.compute_hash());
            }
            return Ok(plan);
        }
        let is_new = plan.batch.totals.page_count == 0;
        if plan.import.is_unfinished() {
            bail!(
                "an older release ran batch {:?}, and the import of its journal has not finished; nothing was paid. Run \
                 the command on the machine that has the journal, or copy that to {}",
                self.name,
                directory.display()
            );
        } else if is_new {
            ensure!(
                !self.must_exist,
                "there is no batch to amend: account {payer} has paid nothing as {:?}. Nothing was paid. Check the \
                 name, or leave out --amend to pay every row",
                self.name
            );
            journals.require_no_unnamed_copy(self.rows).with_context(describe_file)?;
        }
        // The release with protocol 3 imported journals without markers. Only an older network can have journals.
        if client.network().genesis.protocol_version < ProtocolVersion::V3
            && !plan.import.has_started()
            && !checks.has_passed_import_check()
        {
            if is_new {
                ensure!(
                    self.is_confirmed_new,
                    "the ledger has no batch {:?}, but this network began before protocol 3, when only a journal \
                     recorded a batch; nothing was paid.\nIf such a release has run it, run the command on the machine \
                     that has the journal. Otherwise pass --new-batch.",
                    self.name
                );
                plan.check_slots.push(checks.build_slot(IMPORT_CHECK_INDEX));
            } else {
                self.check_unmarked_import(payer, &mut plan);
            }
        }
        Ok(plan)
    }

    /// Holds the unpaid rows that a journal may have paid. Only the payer's history tells them from rejected rows.
    fn check_unmarked_import(&self, payer: mojave_types::AccountId, plan: &mut RunPlan) {
        let Session { client, options, .. } = self.session;
        let paid_recipients = (self.database.locate_database(&options.network))
            .and_then(|location| list_paid_recipients(client, location, payer, derive_batch_id(self.name)));
        match paid_recipients {
            Ok(recipients) => plan.has_new_holds = plan.schedule.hold_rows(self.rows, &recipients),
            Err(error) => {
                print_notice(format_args!("warning: cannot read the payer's statement: {error:#}"));
                plan.schedule.report_rows(RowAction::Pay, Unconfirmed::UnmarkedImport, |_| true);
            }
        }
    }

    pub fn print_preview(&self) -> Result<()> {
        let Session { client, names, options } = self.session;
        let records = RecordReader { client, payer: names.resolve_account(self.signer)?, key: None };
        print_preview(self.rows, &self.build_plan(&records)?.schedule.actions, options)
    }

    pub fn pay_rows(&self) -> Result<()> {
        let Session { client, names, options } = self.session;
        let (payer, ref key) = names.load_signer(self.signer)?;
        self.session.synchronize_id_clock(payer);
        let RunPlan { batch, import, schedule, journal_hash, has_new_holds, check_slots } =
            self.build_plan(&RecordReader { client, payer, key: Some(key) })?;
        if schedule.list_rows(RowAction::Pay).count() == self.rows.len() {
            self.check_funds(payer)?;
        }
        if (journal_hash.is_some() || has_new_holds || schedule.actions.contains(&RowAction::Pay))
            && let Err(error) = schedule.manifest.save(&self.journal_directory.join(payer.to_string()))
        {
            print_notice(format_args!(
                "warning: {error:#}; a later run of this batch will refuse a file whose paid rows have moved. See \
                 --journal-directory."
            ));
        }
        let (batch_id, base_checksum) = (derive_batch_id(self.name), batch.totals.checksum);
        let mut summary = Summary::default();
        let sender =
            Sender { client, payer, key, batch_id, base_checksum, rows: self.rows, schedule: &schedule };
        if let Some(journal_hash) = journal_hash {
            sender.import_journal(&import, journal_hash)?;
        } else if has_new_holds {
            sender.record_old_rows(&import).context("cannot record the unresolved rows; nothing was paid")?;
        }
        // Without the record, later runs only report more rows.
        if let Err(error) = check_slots.into_iter().try_for_each(|slot| sender.send_marker(slot)) {
            print_notice(format_args!("warning: cannot record the checks of the batch: {error:#}"));
        }
        sender.send_all(&mut summary);
        // A ledger that was restored during the run has lost payments that it had confirmed.
        let confirmed_count = self.rows.len() - summary.count_failures();
        if confirmed_count == self.rows.len() {
            let paid_count = (LedgerBatch::read(client, payer, batch_id)
                .map(|batch| batch.totals.paid_count))
            .context("cannot confirm the payments; running the command again is safe")?;
            ensure!(
                paid_count as usize >= confirmed_count,
                "the ledger confirmed {confirmed_count} payments, but now has {paid_count}; run the command again"
            );
        }
        summary.print(self.name, options)
    }

    /// A concurrent run of the batch lowers the balance too, so a low balance counts only if the batch is still new.
    fn check_funds(&self, payer: mojave_types::AccountId) -> Result<()> {
        let client = &self.session.client;
        let available_balance = read_funds(client, payer, &[])?.available_balance;
        let total: u128 = self.rows.iter().map(|row| u128::from(row.payment.amount)).sum();
        ensure!(
            total <= available_balance.into()
                || LedgerBatch::read(client, payer, derive_batch_id(self.name))?.totals.paid_count > 0,
            "the file pays {total}, but the available balance is {available_balance}; nothing was paid"
        );
        Ok(())
    }
}
