//! Checks a journal against the ledger's request records, which overrule it until they expire.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use mojave_client::{Client, ClientError};
use mojave_crypto::Digest;
use mojave_types::{AccountId, Operation, Query, Refusal, Request, RequestKey, Status};

use super::super::payout_file::{Payment, PayoutRow};
use super::batch::{JournaledPayment, OldBatch, PaymentKey, PaymentStatus};
use crate::session::AccountKey;

/// The most payments that an older release had in flight. Payments that are further apart executed in order.
const OLD_WINDOW_SIZE: usize = 4096;

#[derive(Default)]
pub struct OldPayments {
    pub paid: Vec<Payment>,
    /// They may have been made, and no record can tell.
    pub unresolved: Vec<Payment>,
}

/// What the ledger says about a request id. The highest value among the ids of a payment holds for the payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Evidence {
    NotPaid,
    Expired,
    /// The request has executed, and no record has its outcome.
    Executed,
    OtherAmount,
    Paid,
}

pub struct RecordReader<'a> {
    pub client: &'a Client,
    pub payer: AccountId,
    /// Without it nothing is sent, and a request that is still in flight counts as not paid.
    pub key: Option<&'a AccountKey>,
}

fn classify_record(request: &Request, digest: Digest, status: Status) -> Evidence {
    match status {
        Status::Rejected(_) => Evidence::NotPaid,
        _ if digest == request.compute_digest() => Evidence::Paid,
        _ => Evidence::OtherAmount,
    }
}

/// Sets `evidence` at `pruned_indexes`. A request has executed if only the recipient's bucket has pruned its record.
/// `start_read` reads the payer's record, and returns a function that waits for it. The reads are concurrent.
fn classify_pruned_requests<Wait: FnOnce() -> Result<(), ClientError>>(
    evidence: &mut [Option<Evidence>],
    pruned_indexes: Vec<usize>,
    start_read: impl Fn(usize) -> Wait,
) -> Result<(), ClientError> {
    let reads: Vec<_> = pruned_indexes.into_iter().map(|index| (index, start_read(index))).collect();
    for (index, wait_for_read) in reads {
        evidence[index] = Some(match wait_for_read() {
            Ok(()) => Evidence::Executed,
            Err(ClientError::Refused(Refusal::OutcomeUnknown)) => Evidence::Expired,
            Err(error) => return Err(error),
        });
    }
    Ok(())
}

impl RecordReader<'_> {
    /// Returns `None` for a request without a record.
    fn look_up_requests(&self, requests: &[&Request]) -> Result<Vec<Option<Evidence>>> {
        let lookups: Vec<_> = requests.iter().map(|request| self.client.look_up(request.key)).collect();
        let (mut evidence, mut pruned_indexes) = (vec![None; requests.len()], Vec::new());
        for (index, (request, lookup)) in requests.iter().zip(lookups).enumerate() {
            match lookup.wait() {
                Ok(None) => {}
                Ok(Some(mojave_client::RequestRecord { record, .. })) => {
                    let is_final = record.status.is_final();
                    let status = if is_final {
                        record.status
                    } else {
                        self.client.prove(request.key).wait()?.status()
                    };
                    evidence[index] = Some(classify_record(request, record.digest, status));
                }
                Err(ClientError::Refused(Refusal::OutcomeUnknown)) => pruned_indexes.push(index),
                Err(error) => return Err(error.into()),
            }
        }
        classify_pruned_requests(&mut evidence, pruned_indexes, |index| {
            let read = self.client.read(Query::Record { key: requests[index].key, account: self.payer });
            || read.wait().map(drop)
        })?;
        Ok(evidence)
    }

    /// Ends `requests`, which may be in flight, by sending an expired request under each id, and reads their records.
    fn cancel_requests(&self, requests: &[&Request], key: &AccountKey) -> Result<Vec<Option<Evidence>>> {
        let submit_expired = |request: &&Request| {
            let expired = Request { expires_at_ms: Some(0), ..Request::clone(request) };
            Ok(self.client.submit(key.sign_request(self.client.network(), expired)?))
        };
        for submission in requests.iter().map(submit_expired).collect::<Result<Vec<_>>>()? {
            match submission.wait() {
                Ok(_) | Err(ClientError::IdConflict(_) | ClientError::Refused(Refusal::OutcomeUnknown)) => {}
                // The payer is at its quota of frozen ids, which stops the original request too.
                Err(ClientError::Timeout { last_refusal: Some(Refusal::RecordUnavailable) }) => {}
                Err(error) => return Err(error.into()),
            }
        }
        self.look_up_requests(requests)
    }

    fn read_evidence(
        &self,
        batch: &OldBatch,
        payments: &[(PaymentKey, JournaledPayment)],
        may_be_in_flight: bool,
    ) -> Result<Vec<Evidence>> {
        let mut requests = Vec::new();
        for (index, (key, payment)) in payments.iter().enumerate() {
            requests.extend(batch.list_request_ids(*key, payment).into_iter().map(|id| {
                let operation = Operation::Transfer { to: key.0, amount: payment.amount };
                (
                    index,
                    Request {
                        key: RequestKey { account: self.payer, id },
                        expires_at_ms: None,
                        reference: None,
                        operation,
                    },
                )
            }));
        }
        let mut records =
            self.look_up_requests(&Vec::from_iter(requests.iter().map(|(_, request)| request)))?;
        if let Some(key) = self.key.filter(|_| may_be_in_flight) {
            let absent: Vec<_> = (0..records.len()).filter(|position| records[*position].is_none()).collect();
            let absent_requests = Vec::from_iter(absent.iter().map(|position| &requests[*position].1));
            for (position, record) in absent.iter().zip(self.cancel_requests(&absent_requests, key)?) {
                records[*position] = record;
            }
        }
        let mut evidence = vec![Evidence::NotPaid; payments.len()];
        for ((index, _), record) in requests.iter().zip(records) {
            evidence[*index] = evidence[*index].max(record.unwrap_or(Evidence::NotPaid));
        }
        Ok(evidence)
    }

    /// Returns whether a payment of `batch` could still execute in the blocks that a restore has discarded.
    fn may_be_discarded(&self, batch: &OldBatch) -> bool {
        let genesis = &self.client.network().genesis;
        let ids = batch.payments.iter().flat_map(|(key, payment)| batch.list_request_ids(*key, payment));
        let first_restore_ms = genesis.restores.iter().map(|restore| restore.ledger_time_ms).min();
        let retention_ms = genesis.parameters.record_retention_ms;
        first_restore_ms.is_some_and(|time_ms| {
            ids.into_iter().any(|id| id.timestamp_ms().saturating_add(retention_ms) >= time_ms)
        })
    }

    /// Returns the payments of `batch`, whose file now has `rows`. No other can execute afterwards.
    pub fn resolve_payments(&self, batch: &OldBatch, rows: &[PayoutRow]) -> Result<OldPayments> {
        let (mut paid, unconfirmed): (Vec<_>, Vec<_>) =
            (batch.payments.iter().map(|(key, payment)| (*key, *payment)))
                .partition(|(_, payment)| payment.status == PaymentStatus::Paid);
        let mut old = OldPayments::default();
        let describe_error = "cannot check the journal of an older release; nothing was paid";

        // A restore loses the newest payments, so a whole window without a loss vouches for all before it.
        paid.sort_by_key(|(_, payment)| std::cmp::Reverse(payment.line_index));
        let mut is_checking = true;
        let journal_evidence = if self.may_be_discarded(batch) { Evidence::Expired } else { Evidence::Paid };
        for payments in paid.chunks(OLD_WINDOW_SIZE) {
            let mut evidence = vec![Evidence::Paid; payments.len()];
            if is_checking {
                evidence = self.read_evidence(batch, payments, false).context(describe_error)?;
                is_checking = evidence.contains(&Evidence::NotPaid)
                    || journal_evidence == Evidence::Expired && evidence.contains(&Evidence::Expired);
            }
            old.add_payments(payments, evidence, journal_evidence);
        }
        for payments in unconfirmed.chunks(OLD_WINDOW_SIZE) {
            let evidence = self.read_evidence(batch, payments, true).context(describe_error)?;
            old.add_payments(payments, evidence, Evidence::Expired);
        }
        // An outdated copy of a journal lacks later payments, but the first run's ids follow from its first line.
        let mut occurrences = BTreeMap::new();
        let mut unplanned =
            rows.iter().filter_map(|PayoutRow { payment: Payment { to, amount }, .. }| {
                let key =
                    (*to, *occurrences.entry(*to).and_modify(|occurrence| *occurrence += 1).or_insert(0));
                (!batch.payments.contains_key(&key)).then(|| (key, batch.create_first_payment(*amount)))
            });
        loop {
            let payments: Vec<_> = unplanned.by_ref().take(OLD_WINDOW_SIZE).collect();
            let evidence = self.read_evidence(batch, &payments, false).context(describe_error)?;
            if evidence.iter().all(|evidence| *evidence <= Evidence::Expired) {
                return Ok(old);
            }
            old.add_payments(&payments, evidence, Evidence::NotPaid);
        }
    }
}

impl OldPayments {
    /// `journal_evidence` holds for a payment whose records have expired.
    fn add_payments(
        &mut self,
        payments: &[(PaymentKey, JournaledPayment)],
        evidence: Vec<Evidence>,
        journal_evidence: Evidence,
    ) {
        for (&((to, _), JournaledPayment { amount, .. }), evidence) in payments.iter().zip(evidence) {
            match if evidence == Evidence::Expired { journal_evidence } else { evidence } {
                Evidence::NotPaid => {}
                Evidence::Paid => self.paid.push(Payment { to, amount }),
                Evidence::Executed if journal_evidence == Evidence::Paid => {
                    self.paid.push(Payment { to, amount })
                }
                Evidence::Expired | Evidence::Executed | Evidence::OtherAmount => {
                    self.unresolved.push(Payment { to, amount })
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn pruned_requests_are_classified_by_concurrent_reads() {
        let (started_count, mut evidence) = (&Cell::new(0), [None; 3]);
        let start_read = |index| {
            started_count.set(started_count.get() + 1);
            move || {
                assert_eq!(started_count.get(), 2, "a read was awaited before all had started");
                if index == 0 { Ok(()) } else { Err(ClientError::Refused(Refusal::OutcomeUnknown)) }
            }
        };
        classify_pruned_requests(&mut evidence, vec![0, 2], start_read).unwrap();
        assert_eq!(evidence, [Some(Evidence::Executed), None, Some(Evidence::Expired)]);
        let result = classify_pruned_requests(&mut evidence, vec![1], |_| || Err(ClientError::Stopped));
        assert_eq!(result, Err(ClientError::Stopped));
    }
}
