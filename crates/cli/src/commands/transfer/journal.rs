//! The file beside a payout file that makes its payments repeatable.
//!
//! Its first line, which is durable before anything is sent, determines every request id. The ledger executes
//! an id at most once, so losing the later lines costs only time.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use mojave_crypto::Digest;
use mojave_types::{AccountId, Amount, FORMAT_VERSION, RequestId, hash_value};
use serde::{Deserialize, Serialize};

/// Identifies a payment by its recipient and the number of earlier rows with that recipient. It leaves out the
/// amount and the line, so that editing or sorting the file does not pay a recipient again.
pub type PaymentKey = (AccountId, u32);

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Line {
    Batch { format_version: u16, network: Digest, sender: AccountId, id: RequestId },
    Run,
    Paid { to: AccountId, occurrence: u32, amount: Amount },
}

pub struct Journal {
    pub path: PathBuf,
    /// The runs so far, this one included.
    pub run_count: u32,
    /// What earlier runs are known to have paid.
    pub paid: BTreeMap<PaymentKey, Amount>,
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
        let mut journal = Self { path, run_count: 1, paid: BTreeMap::new(), batch_id: new_batch_id, file };
        if let Some(first_line) = text.lines().next() {
            journal.read_batch(first_line, network, sender)?;
            if !text.ends_with('\n') {
                writeln!(journal.file)?;
            }
        } else {
            journal.append(&Line::Batch {
                format_version: FORMAT_VERSION,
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
        let Ok(Line::Batch { format_version: FORMAT_VERSION, network, sender, id }) =
            serde_json::from_str(line)
        else {
            anyhow::bail!("its first line is not a batch of format version {FORMAT_VERSION}");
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
