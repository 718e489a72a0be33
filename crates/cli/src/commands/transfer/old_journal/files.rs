//! Finds journals: `FILE.journal` beside a payout file, and the copies in the payer's journal directory.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufReader};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use mojave_crypto::Digest;
use mojave_types::AccountId;

use super::super::payout_file::{Payment, PayoutRow};
use super::batch::{BatchHeader, OldBatch, PaymentStatus};

const EXTENSION: &str = "journal";

fn parse_file<T>(path: &Path, parse: impl FnOnce(BufReader<File>) -> Result<T>) -> Result<T> {
    let file = File::open(path).map_err(Into::into);
    file.and_then(|file| parse(BufReader::new(file)))
        .with_context(|| format!("cannot use {}", path.display()))
}

/// Returns `None` for a missing or empty file.
fn read_header(path: &Path) -> Result<Option<BatchHeader>> {
    match path.metadata() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Ok(metadata) if metadata.len() == 0 => Ok(None),
        _ => parse_file(path, |mut journal| BatchHeader::parse(&mut journal)).map(Some),
    }
}

/// Returns `FILE.journal` for the target of a symbolic link, unless the link has a journal itself. A pipe has none.
fn find_adjacent_path(payout_path: &Path) -> Option<PathBuf> {
    let target = payout_path.canonicalize().ok().filter(|target| target.is_file())?;
    let own_path = payout_path.with_added_extension(EXTENSION);
    Some(if own_path.exists() { own_path } else { target.with_added_extension(EXTENSION) })
}

/// Returns the name of the batch in `FILE.journal`.
pub fn read_adjacent_name(payout_path: &Path) -> Option<String> {
    Some(read_header(&find_adjacent_path(payout_path)?).ok()??.get_name())
}

/// Returns the longest of the copies at `paths`, each of which must be a prefix of it.
fn read_longest_copy(paths: &[&Path]) -> Result<OldBatch> {
    let get_length = |path: &&&Path| path.metadata().map_or(0, |metadata| metadata.len());
    let longest = *paths.iter().max_by_key(get_length).context("a batch has no journal")?;
    for path in paths.iter().filter(|path| **path != longest) {
        let is_prefix = |copy: BufReader<File>| {
            for pair in io::Read::bytes(copy).zip(io::Read::bytes(BufReader::new(File::open(longest)?))) {
                if pair.0? != pair.1? {
                    return Ok(false);
                }
            }
            Ok(true)
        };
        if !parse_file(path, is_prefix)? {
            bail!(
                "{} and {} record different runs of one batch; compare them with the payer's statement, and delete \
                 the wrong one",
                path.display(),
                longest.display()
            );
        }
    }
    parse_file(longest, OldBatch::parse)
}

/// The journals of one payer on one network.
pub struct OldJournals {
    journals: Vec<(PathBuf, BatchHeader)>,
    adjacent_path: Option<PathBuf>,
}

impl OldJournals {
    pub fn list(directory: &Path, payout_path: &Path, network: Digest, payer: AccountId) -> Result<Self> {
        let entries = match fs::read_dir(directory).and_then(Iterator::collect::<io::Result<Vec<_>>>) {
            Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => {
                Vec::new()
            }
            entries => entries.with_context(|| format!("cannot list {}", directory.display()))?,
        };
        let copies = (entries.into_iter().map(|entry| entry.path()))
            .filter(|path| path.extension().is_some_and(|extension| extension == EXTENSION));
        let (adjacent_path, mut journals) = (find_adjacent_path(payout_path), Vec::new());
        for path in adjacent_path.clone().into_iter().chain(copies) {
            let header =
                read_header(&path)?.filter(|header| (header.network, header.sender) == (network, payer));
            journals.extend(header.map(|header| (path, header)));
        }
        Ok(Self { journals, adjacent_path })
    }

    fn list_copies(&self, name: &str) -> Vec<&Path> {
        let copies = self.journals.iter().filter(|(_, header)| header.get_name() == name);
        copies.map(|(path, _)| path.as_path()).collect()
    }

    pub fn find_batch(&self, name: &str) -> Result<Option<OldBatch>> {
        let paths = self.list_copies(name);
        (!paths.is_empty()).then(|| read_longest_copy(&paths)).transpose()
    }

    /// Fails if `rows` may be those of a batch without a name, to which the user has only now given one: it is that of
    /// `FILE.journal`, or half of its payments or of `rows` are in both.
    pub fn require_no_unnamed_copy(&self, rows: &[PayoutRow]) -> Result<()> {
        for (path, header) in self.journals.iter().filter(|(_, header)| header.name.is_none()) {
            let (batch, mut sent_counts) = (parse_file(path, OldBatch::parse)?, BTreeMap::<_, usize>::new());
            for (&(to, _), payment) in
                batch.payments.iter().filter(|(_, payment)| payment.status != PaymentStatus::Rejected)
            {
                *sent_counts.entry(Payment { to, amount: payment.amount }).or_default() += 1;
            }
            let sent_count: usize = sent_counts.values().sum();
            for row in rows {
                sent_counts.entry(row.payment).and_modify(|count| *count = count.saturating_sub(1));
            }
            let shared_count = sent_count - sent_counts.values().sum::<usize>();
            if self.adjacent_path.as_ref() == Some(path)
                || 2 * shared_count >= sent_count.min(rows.len()).max(1)
            {
                let name = header.get_name();
                let paths: Vec<_> =
                    self.list_copies(&name).iter().map(|path| path.display().to_string()).collect();
                bail!(
                    "it may be the batch that an older release ran without a name, and that sent {shared_count} of \
                     these {} rows. Nothing was paid.\n\
                     To pay only what that batch has not paid, pass --batch {name}.\n\
                     To pay every row, first move away {}.",
                    rows.len(),
                    paths.join(" and ")
                );
            }
        }
        Ok(())
    }
}
