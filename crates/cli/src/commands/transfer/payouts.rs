//! Pays the rows of a CSV file, each at most once.

use std::collections::VecDeque;
use std::fmt::Write;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use indicatif::ProgressBar;
use mojave_client::ClientError;
use mojave_crypto::SecretKey;
use mojave_types::{AccountId, Amount, Operation, Request, RequestKey, Status};
use serde_json::json;

use super::journal::{Journal, PaymentKey, get_journal_path};
use crate::amount_text::parse_amount;
use crate::csv_input::read_columns;
use crate::session::{Names, NetworkArguments, Session, explain_error};

const MAX_PAYMENTS_IN_FLIGHT: usize = 4096;
/// The text output lists this many rows that were not paid. The JSON output lists all.
const MAX_LISTED_FAILURES: usize = 20;

pub struct Payout {
    line: u64,
    to: AccountId,
    amount: Amount,
}

#[derive(Default)]
struct Summary {
    paid_count: usize,
    paid_amount: u128,
    earlier_count: usize,
    /// The line and the reason of each row that is not known to be paid.
    failures: Vec<(u64, String)>,
}

/// Checks the whole file before anything is paid.
pub fn read_payouts(path: &Path, columns: &str, decimals: u8, names: &Names) -> Result<Vec<Payout>> {
    let columns: Vec<&str> = columns.split(',').collect();
    ensure!(columns.len() == 2, "--columns must name 2 columns, got {columns:?}");
    let mut payouts = Vec::new();
    for row in read_columns(path, &columns)? {
        let describe_line = || format!("cannot use {}: line {}", path.display(), row.line);
        let to = names.resolve_account(&row.fields[0]).with_context(describe_line)?;
        let amount = parse_amount(&row.fields[1], decimals).with_context(describe_line)?;
        payouts.push(Payout { line: row.line, to, amount });
    }
    ensure!(!payouts.is_empty(), "{} has no rows below its header", path.display());
    Ok(payouts)
}

fn sum_amounts(payouts: &[Payout]) -> u128 {
    payouts.iter().map(|payout| u128::from(payout.amount)).sum()
}

pub fn print_preview(payouts: &[Payout], options: &NetworkArguments) -> Result<()> {
    let mut text = String::new();
    for payout in payouts {
        writeln!(text, "{} {:>20}", payout.to, payout.amount)?;
    }
    writeln!(text, "{} payments, {} minor units in total", payouts.len(), sum_amounts(payouts))?;
    let to_json = |payout: &Payout| json!({ "line": payout.line, "to": payout.to, "amount": payout.amount.to_string() });
    options.print(text, payouts.iter().map(to_json).collect::<Vec<_>>())
}

pub fn pay_all(session: &Session, signer: &str, path: &Path, payouts: &[Payout]) -> Result<()> {
    let (sender, secret_key) = session.names.load_signer(signer)?;
    let client = &session.client;
    let journal_path = get_journal_path(path);
    if journal_path.exists() {
        eprintln!("continuing from {}; delete it only to pay the whole file anew", journal_path.display());
    } else {
        let account =
            client.get_account(sender).wait()?.with_context(|| format!("account {sender} does not exist"))?;
        let (total, balance) = (sum_amounts(payouts), account.balance);
        ensure!(
            total <= balance.into(),
            "the file pays {total}, but the balance is {balance}; nothing was paid"
        );
    }
    let mut journal =
        Journal::open(journal_path.clone(), client.network().id, sender, client.create_request_id())
            .with_context(|| format!("cannot use {}", journal_path.display()))?;
    let summary = send_payments(session, (sender, &secret_key), &mut journal, payouts)?;
    print_summary(summary, payouts.len(), &session.options)
}

fn send_payments(
    session: &Session,
    (sender, secret_key): (AccountId, &SecretKey),
    journal: &mut Journal,
    payouts: &[Payout],
) -> Result<Summary> {
    let submit = |journal: &Journal, payout: &Payout, payment: PaymentKey, attempt| {
        let key = RequestKey { account: sender, id: journal.derive_request_id(payment, attempt) };
        let operation = Operation::Transfer { to: payout.to, amount: payout.amount };
        let request = Request { key, expires_at_ms: None, operation };
        session.client.submit(request.sign(session.client.network(), secret_key))
    };
    let progress = ProgressBar::new(payouts.len() as u64);
    let mut summary = Summary::default();
    let rows: Vec<_> = payouts.iter().map(|payout| (payout.to, payout.amount)).collect();
    let mut unsent = payouts.iter().zip(journal.assign_keys(&rows).context("cannot write the journal")?);
    let mut in_flight = VecDeque::new();
    let mut has_timed_out = false;
    loop {
        while in_flight.len() < MAX_PAYMENTS_IN_FLIGHT
            && let Some((payout, payment)) = unsent.next()
        {
            match journal.paid.get(&payment) {
                Some(amount) if *amount == payout.amount => summary.earlier_count += 1,
                Some(amount) => {
                    summary.failures.push((payout.line, format!("an earlier run paid {amount} instead")))
                }
                None if has_timed_out => {
                    summary.failures.push((payout.line, "skipped after a timeout".to_owned()))
                }
                None => in_flight.push_back((payout, payment, 0, submit(journal, payout, payment, 0))),
            }
        }
        progress.set_position((summary.paid_count + summary.earlier_count + summary.failures.len()) as u64);
        let Some((payout, payment, attempt, pending)) = in_flight.pop_front() else { break };
        let result = pending.wait();
        let status = match &result {
            Ok(outcome) => Some(outcome.status()),
            Err(ClientError::IdConflict(outcome)) => Some(outcome.status()),
            Err(_) => None,
        };
        match (status, result) {
            // Each run adds one attempt, so a row that was rejected in an earlier run is tried again.
            (Some(Status::Rejected(_)), _) if attempt + 1 < journal.run_count => {
                in_flight.push_back((
                    payout,
                    payment,
                    attempt + 1,
                    submit(journal, payout, payment, attempt + 1),
                ));
            }
            (Some(Status::Rejected(code)), _) => {
                summary.failures.push((payout.line, format!("rejected: {code}")))
            }
            (_, Ok(_)) => {
                journal.record_payment(payment, payout.amount)?;
                summary.paid_count += 1;
                summary.paid_amount += u128::from(payout.amount);
            }
            (_, Err(ClientError::IdConflict(_))) => {
                summary.failures.push((payout.line, "an earlier run sent another amount".to_owned()));
            }
            (_, Err(error)) => {
                has_timed_out |=
                    matches!(error, ClientError::Timeout { .. } | ClientError::Unreachable { .. });
                summary.failures.push((payout.line, explain_error(&error)));
            }
        }
    }
    progress.finish_and_clear();
    Ok(summary)
}

fn print_summary(mut summary: Summary, row_count: usize, options: &NetworkArguments) -> Result<()> {
    summary.failures.sort();
    let Summary { paid_count, paid_amount, earlier_count, failures } = summary;
    let mut text = format!("paid      {paid_count} of {row_count} rows, {paid_amount} minor units\n");
    if earlier_count > 0 {
        writeln!(text, "skipped   {earlier_count} rows that an earlier run paid")?;
    }
    for (line, reason) in failures.iter().take(MAX_LISTED_FAILURES) {
        writeln!(text, "line {line}: {reason}")?;
    }
    let json = json!({
        "paid_count": paid_count,
        "paid_amount": paid_amount.to_string(),
        "earlier_count": earlier_count,
        "failures": failures.iter().map(|(line, reason)| json!({ "line": line, "reason": reason })).collect::<Vec<_>>(),
    });
    options.print(text, json)?;
    if !failures.is_empty() {
        bail!(
            "{} of {row_count} rows are not confirmed as paid; running the command again is safe",
            failures.len()
        );
    }
    Ok(())
}
