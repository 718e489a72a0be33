//! The file beside a payout file that makes its payments repeatable.
//!
//! The batch id and each row's payment key are durable before anything is sent, and they determine every request
//! id. The ledger executes an id at most once, so losing a `Paid` line costs only time.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use mojave_crypto::Digest;
use mojave_types::{AccountId, Amount, RequestId, hash_value};
use serde::{Deserialize, Serialize};

/// The format of a payout journal.
const JOURNAL_VERSION: u16 = 1;

/// Identifies a payment by its recipient and a number. It leaves out the amount and the line, so that editing or
/// sorting the file does not pay a recipient again.
pub type PaymentKey = (AccountId, u32);

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Line {
    Batch { format_version: u16, network: Digest, sender: AccountId, id: RequestId },
    Run,
    Planned { to: AccountId, occurrence: u32, amount: Amount },
    Paid { to: AccountId, occurrence: u32, amount: Amount },
}

pub struct Journal {
    path: PathBuf,
    /// The runs so far, this one included.
    pub run_count: u32,
    /// What earlier runs are known to have paid.
    pub paid: BTreeMap<PaymentKey, Amount>,
    /// The amounts that rows had when they last got each key.
    planned: BTreeMap<PaymentKey, Amount>,
    batch_id: RequestId,
    file: File,
}

pub fn get_journal_path(payout_path: &Path) -> PathBuf {
    let mut path = payout_path.as_os_str().to_owned();
    path.push(".journal");
    path.into()
}

impl Journal {
    /// Opens and locks the journal, and records a run. A new journal takes `new_batch_id`.
    pub fn open(path: PathBuf, network: Digest, sender: AccountId, new_batch_id: RequestId) -> Result<Self> {
        let mut file = File::options().read(true).append(true).create(true).open(&path)?;
        file.try_lock().map_err(|error| anyhow!("another run holds it: {error}"))?;
        let mut text = String::new();
        file.read_to_string(&mut text)?;
        let mut journal = Self {
            path,
            run_count: 1,
            paid: BTreeMap::new(),
            planned: BTreeMap::new(),
            batch_id: new_batch_id,
            file,
        };
        if let Some(first_line) = text.lines().next() {
            journal.read_batch(first_line, network, sender)?;
            if !text.ends_with('\n') {
                writeln!(journal.file)?;
            }
        } else {
            journal.append(&Line::Batch {
                format_version: JOURNAL_VERSION,
                network,
                sender,
                id: new_batch_id,
            })?;
        }
        // An interrupted write leaves a line that does not parse.
        for line in text.lines().filter_map(|line| serde_json::from_str(line).ok()) {
            match line {
                Line::Batch { .. } => {}
                Line::Run => journal.run_count += 1,
                Line::Planned { to, occurrence, amount } => {
                    _ = journal.planned.insert((to, occurrence), amount)
                }
                Line::Paid { to, occurrence, amount } => _ = journal.paid.insert((to, occurrence), amount),
            }
        }
        journal.append(&Line::Run)?;
        journal.file.sync_all()?;
        File::open(std::path::absolute(&journal.path)?.parent().context("it has no directory")?)?
            .sync_all()?;
        Ok(journal)
    }

    fn read_batch(&mut self, line: &str, expected_network: Digest, expected_sender: AccountId) -> Result<()> {
        let Ok(Line::Batch { format_version: JOURNAL_VERSION, network, sender, id }) =
            serde_json::from_str(line)
        else {
            bail!("its first line is not a batch of format version {JOURNAL_VERSION}");
        };
        ensure!(
            network == expected_network,
            "it is for another network; delete it to pay the file on this one"
        );
        ensure!(sender == expected_sender, "it is for the payer {sender}, but --from is {expected_sender}");
        self.batch_id = id;
        Ok(())
    }

    fn append(&mut self, line: &Line) -> Result<()> {
        Ok(self.file.write_all((serde_json::to_string(line)? + "\n").as_bytes())?)
    }

    /// Durably gives each row a key: that of an earlier row with its recipient and amount, or else the
    /// recipient's lowest free one. A row whose amount was edited thus takes the key of its old version.
    pub fn assign_keys(&mut self, rows: &[(AccountId, Amount)]) -> Result<Vec<PaymentKey>> {
        let mut unmatched: BTreeMap<(AccountId, Amount), Vec<PaymentKey>> = BTreeMap::new();
        for (key, amount) in self.planned.iter().rev() {
            unmatched.entry((key.0, *self.paid.get(key).unwrap_or(amount))).or_default().push(*key);
        }
        let matches: Vec<_> = rows.iter().map(|row| unmatched.get_mut(row)?.pop()).collect();
        let matched_keys: BTreeSet<PaymentKey> = matches.iter().flatten().copied().collect();

        let (mut keys, mut lines, mut next_occurrences) = (Vec::new(), String::new(), BTreeMap::new());
        for (&(to, amount), matched) in rows.iter().zip(matches) {
            if let Some(key) = matched {
                keys.push(key);
                continue;
            }
            let mut occurrence = next_occurrences.get(&to).copied().unwrap_or(0);
            while matched_keys.contains(&(to, occurrence)) {
                occurrence += 1;
            }
            next_occurrences.insert(to, occurrence + 1);
            keys.push((to, occurrence));
            lines += &(serde_json::to_string(&Line::Planned { to, occurrence, amount })? + "\n");
        }
        self.file.write_all(lines.as_bytes())?;
        self.file.sync_all()?;
        Ok(keys)
    }

    /// Returns the id of one attempt at a payment. The next attempt may follow only a certified rejection.
    pub fn derive_request_id(&self, payment: PaymentKey, attempt: u32) -> RequestId {
        let digest = hash_value("mojave/payout:", &(self.batch_id, payment, attempt));
        RequestId::new(
            self.batch_id.timestamp_ms(),
            u128::from_be_bytes(std::array::from_fn(|index| digest.0[index])),
        )
    }

    pub fn record_payment(&mut self, (to, occurrence): PaymentKey, amount: Amount) -> Result<()> {
        self.append(&Line::Paid { to, occurrence, amount })
            .with_context(|| format!("cannot write {}", self.path.display()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_keep_their_keys_when_the_file_is_sorted_extended_or_edited() {
        let directory = tempfile::tempdir().unwrap();
        let recipient = AccountId([1; 16]);
        let assign_occurrences = |amounts: &[Amount]| {
            let path = directory.path().join("journal");
            let mut journal =
                Journal::open(path, Digest::default(), recipient, RequestId::default()).unwrap();
            let rows: Vec<_> = amounts.iter().map(|amount| (recipient, *amount)).collect();
            journal.assign_keys(&rows).unwrap().into_iter().map(|key| key.1).collect::<Vec<_>>()
        };
        assert_eq!(assign_occurrences(&[10, 20, 10]), [0, 1, 2]);
        assert_eq!(assign_occurrences(&[5, 20, 10, 10]), [3, 1, 0, 2]);
        assert_eq!(assign_occurrences(&[5, 21, 10, 10]), [3, 1, 0, 2]);
    }
}
