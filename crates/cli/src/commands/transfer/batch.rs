//! The state of one batch of payouts, as its journal records it.
//!
//! The journal determines each request id, and has it durably before the request is sent. The ledger executes an id at
//! most once, so losing a `Paid` or `Rejected` line costs only time.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use mojave_crypto::Digest;
use mojave_types::{AccountId, Amount, RequestId, hash_value};
use serde::{Deserialize, Serialize};

use super::payout_file::Payout;

/// Version 1 has no `Rejected` line and no attempt in `Planned`.
const JOURNAL_VERSION: u16 = 2;

/// Identifies a payment by its recipient and a number. It leaves out the amount and the line, so that editing or
/// sorting the file does not pay a recipient again.
pub type PaymentKey = (AccountId, u32);

#[derive(Clone, Serialize, Deserialize)]
pub struct BatchHeader {
    format_version: u16,
    pub network: Digest,
    pub sender: AccountId,
    pub id: RequestId,
    /// The value of `--batch`.
    name: Option<String>,
}

/// One request for a payment. The next attempt may follow only a certified rejection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempt {
    number: u32,
    /// The time in the request id.
    time_ms: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Line {
    Batch(BatchHeader),
    /// A run of version 1, which may have made one more attempt at each rejected payment without recording it.
    Run,
    Planned {
        to: AccountId,
        occurrence: u32,
        amount: Amount,
        attempt: Option<Attempt>,
        notes: Option<Digest>,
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
pub struct Payment {
    pub amount: Amount,
    pub status: PaymentStatus,
    pub notes: Option<Digest>,
    attempt: Attempt,
}

pub struct Batch {
    pub header: BatchHeader,
    pub payments: BTreeMap<PaymentKey, Payment>,
    /// The attempts with a lower number have the batch's time, and may have been sent although no line says so.
    unrecorded_attempt_count: u32,
}

impl Batch {
    pub fn new(network: Digest, sender: AccountId, id: RequestId, name: Option<String>) -> Self {
        let header = BatchHeader { format_version: JOURNAL_VERSION, network, sender, id, name };
        Self { header, payments: BTreeMap::new(), unrecorded_attempt_count: 0 }
    }

    pub fn parse(journal_text: &str) -> Result<Self> {
        let mut lines = journal_text.lines().map(serde_json::from_str);
        let Some(Ok(Line::Batch(header @ BatchHeader { format_version: 1..=JOURNAL_VERSION, .. }))) =
            lines.next()
        else {
            bail!("its first line is not a batch of format version 1 to {JOURNAL_VERSION}");
        };
        let mut batch = Self { header, payments: BTreeMap::new(), unrecorded_attempt_count: 0 };
        // An interrupted write leaves a line that does not parse.
        lines.flatten().for_each(|line| batch.apply_line(&line));
        Ok(batch)
    }

    pub fn apply_line(&mut self, line: &Line) {
        let first_attempt = Attempt { number: 0, time_ms: self.header.id.timestamp_ms() };
        let create_payment =
            |amount| Payment { amount, status: PaymentStatus::Unknown, notes: None, attempt: first_attempt };
        match *line {
            Line::Batch(_) => {}
            Line::Run => self.unrecorded_attempt_count += 1,
            Line::Planned { to, occurrence, amount, attempt, notes } => {
                let payment = self.payments.entry((to, occurrence)).or_insert(create_payment(amount));
                // Version 1 also plans the edited amount of a paid row.
                if payment.status != PaymentStatus::Paid {
                    *payment = Payment {
                        notes,
                        attempt: attempt.unwrap_or(first_attempt),
                        ..create_payment(amount)
                    };
                }
            }
            Line::Paid { to, occurrence, amount } => {
                let payment = self.payments.entry((to, occurrence)).or_insert(create_payment(amount));
                (payment.amount, payment.status) = (amount, PaymentStatus::Paid);
            }
            Line::Rejected { to, occurrence } => {
                self.payments
                    .entry((to, occurrence))
                    .and_modify(|payment| payment.status = PaymentStatus::Rejected);
            }
        }
    }

    /// Returns the value of `--batch` that selects this batch.
    pub fn get_name(&self) -> String {
        self.header.name.clone().unwrap_or_else(|| self.header.id.to_string())
    }

    /// Gives each row a key: that of an earlier row with its recipient and amount, or else the recipient's lowest
    /// free one. A row whose amount was edited thus takes the key of its old version.
    pub fn assign_keys(&self, payouts: &[Payout]) -> Vec<PaymentKey> {
        let mut unmatched: BTreeMap<(AccountId, Amount), Vec<PaymentKey>> = BTreeMap::new();
        // Rejected payments are matched last, so that a row is not tried again while an equal one was paid.
        let (rejected, sent): (Vec<_>, Vec<_>) =
            self.payments.iter().rev().partition(|(_, payment)| payment.status == PaymentStatus::Rejected);
        for (key, payment) in rejected.into_iter().chain(sent) {
            unmatched.entry((key.0, payment.amount)).or_default().push(*key);
        }
        let matches: Vec<_> =
            payouts.iter().map(|payout| unmatched.get_mut(&(payout.to, payout.amount))?.pop()).collect();
        let matched_keys: BTreeSet<PaymentKey> = matches.iter().flatten().copied().collect();
        let mut next_occurrences = BTreeMap::new();
        let mut take_free_key = |to| {
            let occurrence = next_occurrences.entry(to).or_insert(0);
            while matched_keys.contains(&(to, *occurrence)) {
                *occurrence += 1;
            }
            *occurrence += 1;
            (to, *occurrence - 1)
        };
        payouts
            .iter()
            .zip(matches)
            .map(|(payout, key)| key.unwrap_or_else(|| take_free_key(payout.to)))
            .collect()
    }

    /// Returns the attempt to send for a payment that is not paid, and whether an earlier run may have sent it. A new
    /// attempt has the time `time_ms`, so that the ledger executes it however old the batch is.
    pub fn choose_attempt(&self, key: PaymentKey, time_ms: u64) -> (Attempt, bool) {
        let Some(Payment { status, attempt, .. }) = self.payments.get(&key) else {
            return (Attempt { number: 0, time_ms }, false);
        };
        let number = attempt.number + 1;
        match status {
            PaymentStatus::Unknown | PaymentStatus::Paid => (*attempt, true),
            PaymentStatus::Rejected if number < self.unrecorded_attempt_count => {
                (Attempt { number, time_ms: self.header.id.timestamp_ms() }, true)
            }
            PaymentStatus::Rejected => (Attempt { number, time_ms }, false),
        }
    }

    pub fn derive_request_id(&self, key: PaymentKey, attempt: Attempt) -> RequestId {
        let digest = hash_value("mojave/payout:", &(self.header.id, key, attempt.number));
        RequestId::new(attempt.time_ms, u128::from_be_bytes(std::array::from_fn(|index| digest.0[index])))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TO: AccountId = AccountId([1; 16]);

    #[test]
    fn rows_keep_their_keys_when_the_file_is_sorted_extended_or_edited() {
        let mut batch = Batch::new(Digest::default(), TO, RequestId::default(), None);
        let mut assign_occurrences = |amounts: &[Amount]| {
            let create_payout =
                |amount: &Amount| Payout { line: 0, to: TO, amount: *amount, notes: Digest::default() };
            let keys = batch.assign_keys(&amounts.iter().map(create_payout).collect::<Vec<_>>());
            for (&(to, occurrence), &amount) in keys.iter().zip(amounts) {
                batch.apply_line(&Line::Planned { to, occurrence, amount, attempt: None, notes: None });
            }
            keys.into_iter().map(|key| key.1).collect::<Vec<_>>()
        };
        assert_eq!(assign_occurrences(&[10, 20, 10]), [0, 1, 2]);
        assert_eq!(assign_occurrences(&[5, 20, 10, 10]), [3, 1, 0, 2]);
        assert_eq!(assign_occurrences(&[5, 21, 10, 10]), [3, 1, 0, 2]);
    }

    #[test]
    fn every_attempt_that_version_1_may_have_sent_is_resent_before_a_new_one() {
        let (network, id) = (Digest::default(), RequestId::new(1000, 7));
        let lines = [
            serde_json::json!({"batch": {"format_version": 1, "network": network, "sender": TO, "id": id}}),
            "run".into(),
            serde_json::json!({"planned": {"to": TO, "occurrence": 0, "amount": 5}}),
            "run".into(),
        ];
        let mut batch = Batch::parse(&lines.map(|line| line.to_string()).join("\n")).unwrap();
        for (number, time_ms, is_resend) in [(0, 1000, true), (1, 1000, true), (2, 9000, false)] {
            let attempt = Attempt { number, time_ms };
            assert_eq!(batch.choose_attempt((TO, 0), 9000), (attempt, is_resend));
            batch.apply_line(&Line::Planned {
                to: TO,
                occurrence: 0,
                amount: 5,
                attempt: Some(attempt),
                notes: None,
            });
            assert_eq!(batch.choose_attempt((TO, 0), 20_000), (attempt, true));
            batch.apply_line(&Line::Rejected { to: TO, occurrence: 0 });
        }
    }
}
