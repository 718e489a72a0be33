//! The contents of a journal. It determines each request id, and had it durably before the request was sent.

use std::collections::BTreeMap;
use std::io::BufRead;

use anyhow::{Result, bail};
use mojave_crypto::Digest;
use mojave_types::{AccountId, Amount, RequestId, hash_value};
use serde::Deserialize;

use super::super::manifest::truncate_digest;

/// Version 1 has no `Rejected` line and no attempt in `Planned`.
const LAST_JOURNAL_VERSION: u16 = 2;

/// Identifies a payment by its recipient and a number.
pub type PaymentKey = (AccountId, u32);

#[derive(Deserialize)]
pub struct BatchHeader {
    format_version: u16,
    pub network: Digest,
    pub sender: AccountId,
    pub id: RequestId,
    /// The value of `--batch`.
    pub name: Option<String>,
}

impl BatchHeader {
    /// Consumes the first line of `journal`.
    pub fn parse(journal: &mut impl BufRead) -> Result<Self> {
        let mut line = Vec::new();
        journal.read_until(b'\n', &mut line)?;
        match serde_json::from_slice(&line) {
            Ok(Line::Batch(header @ Self { format_version: 1..=LAST_JOURNAL_VERSION, .. })) => Ok(header),
            _ => bail!("its first line is not a batch of format version 1 to {LAST_JOURNAL_VERSION}"),
        }
    }

    /// Returns the value of `--batch` that selects this batch.
    pub fn get_name(&self) -> String {
        self.name.clone().unwrap_or_else(|| self.id.to_string())
    }
}

/// One request for a payment. The next attempt followed only a certified rejection.
#[derive(Clone, Copy, Deserialize)]
struct Attempt {
    number: u32,
    /// The time in the request id.
    time_ms: u64,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Line {
    Batch(BatchHeader),
    /// A run of version 1, which may have made one more attempt at each rejected payment without recording it.
    Run,
    Planned {
        to: AccountId,
        occurrence: u32,
        amount: Amount,
        attempt: Option<Attempt>,
    },
    Paid {
        to: AccountId,
        occurrence: u32,
        amount: Amount,
    },
    Rejected {
        to: AccountId,
        occurrence: u32,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PaymentStatus {
    /// It may have been sent.
    Unknown,
    Paid,
    Rejected,
}

#[derive(Clone, Copy)]
pub struct JournaledPayment {
    pub amount: Amount,
    pub status: PaymentStatus,
    /// The index of the line that set `status`.
    pub line_index: usize,
    attempt: Attempt,
}

pub struct OldBatch {
    pub header: BatchHeader,
    pub payments: BTreeMap<PaymentKey, JournaledPayment>,
    /// The attempts with a lower number have the batch's time, and may have been sent although no line says so.
    unrecorded_attempt_count: u32,
    line_count: u64,
}

impl OldBatch {
    pub fn parse(mut journal: impl BufRead) -> Result<Self> {
        let header = BatchHeader::parse(&mut journal)?;
        let mut batch =
            Self { header, payments: BTreeMap::new(), unrecorded_attempt_count: 0, line_count: 0 };
        for (line_index, line) in journal.split(b'\n').enumerate() {
            batch.line_count += 1;
            // An interrupted write leaves a line that does not parse.
            if let Ok(line) = serde_json::from_slice(&line?) {
                batch.apply_line(line, line_index);
            }
        }
        Ok(batch)
    }

    /// Identifies this copy of the journal. Older releases only appended lines.
    pub fn compute_hash(&self) -> u64 {
        truncate_digest(hash_value("mojave/payout-journal:", &(self.header.id, self.line_count)))
    }

    /// Returns the payment as the first run would have planned it.
    pub fn create_first_payment(&self, amount: Amount) -> JournaledPayment {
        let attempt = Attempt { number: 0, time_ms: self.header.id.timestamp_ms() };
        JournaledPayment { amount, status: PaymentStatus::Unknown, line_index: 0, attempt }
    }

    fn apply_line(&mut self, line: Line, line_index: usize) {
        match line {
            Line::Batch(_) => {}
            Line::Run => self.unrecorded_attempt_count += 1,
            Line::Planned { to, occurrence, amount, attempt } => {
                let first = self.create_first_payment(amount);
                let payment = self.payments.entry((to, occurrence)).or_insert(first);
                // Version 1 also plans the edited amount of a paid row.
                if payment.status != PaymentStatus::Paid {
                    *payment =
                        JournaledPayment { line_index, attempt: attempt.unwrap_or(first.attempt), ..first };
                }
            }
            Line::Paid { to, occurrence, amount } => {
                let first = self.create_first_payment(amount);
                let payment = self.payments.entry((to, occurrence)).or_insert(first);
                *payment = JournaledPayment { amount, status: PaymentStatus::Paid, line_index, ..*payment };
            }
            Line::Rejected { to, occurrence } => {
                self.payments
                    .entry((to, occurrence))
                    .and_modify(|payment| payment.status = PaymentStatus::Rejected);
            }
        }
    }

    /// Returns every id under which the payment may have been made.
    pub fn list_request_ids(&self, key: PaymentKey, payment: &JournaledPayment) -> Vec<RequestId> {
        let recorded = (payment.status != PaymentStatus::Rejected).then_some(payment.attempt);
        let unrecorded = (payment.attempt.number + 1..self.unrecorded_attempt_count)
            .map(|number| Attempt { number, time_ms: self.header.id.timestamp_ms() });
        let derive_id = |attempt: Attempt| {
            let digest = hash_value("mojave/payout:", &(self.header.id, key, attempt.number));
            RequestId::new(attempt.time_ms, u128::from_be_bytes(std::array::from_fn(|index| digest.0[index])))
        };
        recorded.into_iter().chain(unrecorded).map(derive_id).collect()
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn every_attempt_that_version_1_may_have_sent_has_an_id() {
        let (to, network, id) = (AccountId([1; 16]), Digest::default(), RequestId::new(1000, 7));
        let plan_attempt =
            |attempt| json!({"planned": {"to": to, "occurrence": 0, "amount": 5, "attempt": attempt}});
        let rejection = json!({"rejected": {"to": to, "occurrence": 0}});
        let steps: [(_, &[u64]); 6] = [
            (plan_attempt(json!(null)), &[1000]),
            (json!("run"), &[1000, 1000]),
            (rejection.clone(), &[1000]),
            (plan_attempt(json!({"number": 1, "time_ms": 1000})), &[1000]),
            (rejection, &[]),
            (plan_attempt(json!({"number": 2, "time_ms": 9000})), &[9000]),
        ];
        let header = json!({"batch": {"format_version": 1, "network": network, "sender": to, "id": id}});
        let (mut journal, mut all_ids) = (format!("{header}\n\"run\"\n"), std::collections::BTreeSet::new());
        for (line, expected_times_ms) in steps {
            journal += &format!("{line}\n");
            let batch = OldBatch::parse(journal.as_bytes()).unwrap();
            let ids = batch.list_request_ids((to, 0), &batch.payments[&(to, 0)]);
            assert_eq!(ids.iter().map(|id| id.timestamp_ms()).collect::<Vec<_>>(), expected_times_ms);
            all_ids.extend(ids);
        }
        assert_eq!(all_ids.len(), 3);
    }
}
