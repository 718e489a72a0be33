//! The journal files of a batch of payouts.
//!
//! A journal has two equal copies. `FILE.journal` says which batch a payout file belongs to, and can move to another
//! machine with it. The copy in the payer's journal directory identifies the batch under any other file name.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use mojave_crypto::Digest;
use mojave_types::{AccountId, RequestId};

use super::batch::{Batch, Line};
use crate::logging::print_notice;
use crate::output_file::write_file;

const EXTENSION: &str = "journal";
/// Twice the longest kernel tick, by which modification times advance.
const FILE_TIME_MARGIN: Duration = Duration::from_millis(20);

/// A journal as it was read.
pub struct StoredBatch {
    pub batch: Batch,
    pub modified_at: SystemTime,
    text: String,
}

impl StoredBatch {
    pub fn new(batch: Batch) -> Result<Self> {
        let text = encode_lines(&[Line::Batch(batch.header.clone())])?;
        Ok(Self { batch, modified_at: SystemTime::now(), text })
    }

    /// Returns `None` for a missing or empty file.
    fn read(path: &Path) -> Result<Option<Self>> {
        let read = || match fs::read_to_string(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => anyhow::Ok(None),
            Err(error) => Err(error.into()),
            Ok(text) if text.is_empty() => Ok(None),
            Ok(text) => Ok(Some(Self {
                batch: Batch::parse(&text)?,
                modified_at: path.metadata()?.modified()?,
                text,
            })),
        };
        read().with_context(|| format!("cannot use {}", path.display()))
    }
}

fn encode_lines(lines: &[Line]) -> Result<String> {
    lines.iter().map(|line| Ok(serde_json::to_string(line)? + "\n")).collect()
}

/// Returns `FILE.journal` for the target of a symbolic link, unless the link has a journal itself. A pipe has none.
fn find_adjacent_path(payout_path: &Path) -> Option<PathBuf> {
    let target = payout_path.canonicalize().ok().filter(|target| target.is_file())?;
    let own_path = payout_path.with_added_extension(EXTENSION);
    Some(if own_path.exists() { own_path } else { target.with_added_extension(EXTENSION) })
}

/// The journals of all batches of one payer.
pub struct JournalDirectory {
    path: PathBuf,
    pub network: Digest,
    pub sender: AccountId,
}

impl JournalDirectory {
    pub fn new(root: &Path, network: Digest, sender: AccountId) -> Self {
        Self { path: root.join(sender.to_string()), network, sender }
    }

    fn get_journal_path(&self, batch_id: RequestId) -> PathBuf {
        self.path.join(format!("{batch_id}.{EXTENSION}"))
    }

    /// Creates the directory, and waits until no other run of this payer holds its lock.
    pub fn lock(&self) -> Result<File> {
        let lock = || {
            fs::create_dir_all(&self.path)?;
            for parent in std::path::absolute(&self.path)?.ancestors().skip(1).take(2) {
                File::open(parent)?.sync_all()?;
            }
            let directory = File::open(&self.path)?;
            if directory.try_lock().is_err() {
                print_notice(format_args!("waiting for another payout of account {} to end", self.sender));
                directory.lock()?;
            }
            io::Result::Ok(directory)
        };
        lock().with_context(|| format!("cannot write to {}; see --journal-directory", self.path.display()))
    }

    pub fn list_batches(&self) -> Result<impl Iterator<Item = Result<StoredBatch>>> {
        let entries = match fs::read_dir(&self.path).and_then(Iterator::collect::<io::Result<Vec<_>>>) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            entries => entries.with_context(|| format!("cannot list {}", self.path.display()))?,
        };
        let paths = entries.into_iter().map(|entry| entry.path());
        Ok(paths
            .filter(|path| path.extension().is_some_and(|extension| extension == EXTENSION))
            .filter_map(|path| StoredBatch::read(&path).transpose())
            .filter(|stored| {
                !stored.as_ref().is_ok_and(|stored| stored.batch.header.network != self.network)
            }))
    }

    /// Returns the batch that `FILE.journal` names, from the longer of its two copies.
    pub fn read_adjacent(&self, payout_path: &Path) -> Result<Option<StoredBatch>> {
        let Some(path) = find_adjacent_path(payout_path) else { return Ok(None) };
        let Some(adjacent) = StoredBatch::read(&path)? else { return Ok(None) };
        let (header, path) = (&adjacent.batch.header, path.display());
        ensure!(
            header.network == self.network,
            "{path} is for another network; delete it to pay the file on this one"
        );
        ensure!(
            header.sender == self.sender,
            "{path} is for the payer {}, but --from is {}",
            header.sender,
            self.sender
        );
        let copy_path = self.get_journal_path(header.id);
        match StoredBatch::read(&copy_path)? {
            Some(copy) if copy.text.starts_with(&adjacent.text) => Ok(Some(copy)),
            Some(copy) if !adjacent.text.starts_with(&copy.text) => Err(anyhow!(
                "{path} and {} record different runs of one batch; compare them with the payer's statement, and \
                 delete the wrong one",
                copy_path.display()
            )),
            _ => Ok(Some(adjacent)),
        }
    }

    /// Makes `stored` the batch of `payout_path`. The caller holds the lock.
    pub fn open_journal(&self, payout_path: &Path, stored: StoredBatch) -> Result<Journal> {
        let StoredBatch { batch, mut text, .. } = stored;
        if let Some(replaced) =
            self.read_adjacent(payout_path)?.filter(|old| old.batch.header.id != batch.header.id)
        {
            write_file(&self.get_journal_path(replaced.batch.header.id), replaced.text.as_bytes())?;
        }
        if !text.ends_with('\n') {
            text.push('\n');
        }
        let open_copy = |path: PathBuf| {
            write_file(&path, text.as_bytes())?;
            Ok((File::options().append(true).open(&path)?, path))
        };
        let paths =
            [self.get_journal_path(batch.header.id)].into_iter().chain(find_adjacent_path(payout_path));
        Ok(Journal {
            copies: paths.map(open_copy).collect::<Result<_>>()?,
            batch,
            unwritten_lines: Vec::new(),
        })
    }
}

pub struct Journal {
    batch: Batch,
    copies: Vec<(File, PathBuf)>,
    unwritten_lines: Vec<Line>,
}

impl Journal {
    pub fn get_batch(&self) -> &Batch {
        &self.batch
    }

    /// The line is durable after the next [`Self::sync`].
    pub fn append(&mut self, line: Line) {
        self.batch.apply_line(&line);
        self.unwritten_lines.push(line);
    }

    pub fn sync(&mut self) -> Result<()> {
        let text = encode_lines(&std::mem::take(&mut self.unwritten_lines))?;
        self.copies.iter_mut().try_for_each(|(file, path)| {
            let result = file.write_all(text.as_bytes()).and_then(|()| file.sync_data());
            result.with_context(|| format!("cannot write {}", path.display()))
        })
    }
}

impl Drop for Journal {
    /// Ensures that a payout file which is written right after this run has a later modification time than the journal.
    fn drop(&mut self) {
        std::thread::sleep(FILE_TIME_MARGIN);
    }
}
