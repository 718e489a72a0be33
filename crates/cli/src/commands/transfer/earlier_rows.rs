//! Confirms the rows that another run has sent. Their indexes are paid while their money is in transit, and may yet return.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use mojave_types::{AccountId, Answer, Query};

use super::ledger_batch::LedgerBatch;
use super::report::Summary;
use super::sender::Sender;

/// The most recipients that are read at once.
const MAX_RECIPIENT_READS: usize = 4096;
/// Each attempt ends early only if the batch has changed meanwhile.
const MAX_ATTEMPT_COUNT: usize = 5;

/// The reason to report for each row to such a recipient.
type RefusingRecipients = BTreeMap<AccountId, &'static str>;

impl Sender<'_> {
    /// Adds each row of `row_indexes` to `summary`, as paid only if its payment has settled.
    pub fn confirm_earlier_rows(&self, row_indexes: &[usize], summary: &mut Summary) {
        if row_indexes.is_empty() {
            return;
        }
        let mut recipients = Vec::from_iter(row_indexes.iter().map(|index| self.rows[*index].payment.to));
        recipients.sort_unstable();
        recipients.dedup();
        let (batch, refusing_recipients) = match self.read_settled_batch(&recipients) {
            Ok(result) => result,
            Err(error) => {
                let reason = format!("another run sent it, but it may still return: {error:#}");
                return self.add_failures(row_indexes.iter().copied(), &reason, summary);
            }
        };
        for &row_index in row_indexes {
            let row = &self.rows[row_index];
            if !batch.is_paid(self.schedule.indexes[row_index]) {
                summary.add_failure(row.line, "another run sent it, but it has returned");
            } else if let Some(reason) = refusing_recipients.get(&row.payment.to) {
                summary.add_failure(row.line, reason);
            } else {
                summary.earlier_count += 1;
            }
        }
    }

    /// Returns a state of the batch that has outlasted its payments in transit, and the recipients for which that does not
    /// exclude a return.
    fn read_settled_batch(&self, recipients: &[AccountId]) -> Result<(LedgerBatch, RefusingRecipients)> {
        let read_batch = || LedgerBatch::read(self.client, self.payer, self.batch_id);
        for _ in 0..MAX_ATTEMPT_COUNT {
            let batch = read_batch()?;
            let are_channels_drained = self.client.wait_for_saved_payments(self.payer, recipients)?;
            // The checksum changes with every payment and every return.
            if read_batch()?.totals != batch.totals {
                continue;
            }
            let mut refusing_recipients = BTreeMap::new();
            // Under protocol 3 an index stays paid after its return.
            if !are_channels_drained || !self.client.network().genesis.restores.is_empty() {
                refusing_recipients = self.find_refusing_recipients(recipients, Query::Account)?;
            }
            if !are_channels_drained {
                refusing_recipients
                    .extend(self.find_refusing_recipients(recipients, Query::AccountControls)?);
            }
            return Ok((batch, refusing_recipients));
        }
        bail!("that run is still paying")
    }

    fn find_refusing_recipients(
        &self,
        recipients: &[AccountId],
        build_query: fn(AccountId) -> Query,
    ) -> Result<RefusingRecipients> {
        let mut reasons = BTreeMap::new();
        for accounts in recipients.chunks(MAX_RECIPIENT_READS) {
            let reads =
                Vec::from_iter(accounts.iter().map(|account| self.client.read(build_query(*account))));
            for (account, read) in accounts.iter().zip(reads) {
                let reason = match read.wait().context("cannot read a recipient")?.answer {
                    Answer::Account(None) => "an earlier run sent it, but a restore has lost its recipient",
                    Answer::AccountControls(Some(controls)) if controls.is_closed => {
                        "another run sent it, but its recipient is closed, and a shard that may hold it does not answer"
                    }
                    _ => continue,
                };
                reasons.insert(*account, reason);
            }
        }
        Ok(reasons)
    }
}
