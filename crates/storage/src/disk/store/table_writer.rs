//! Writes tables. RocksDB would queue one on the device as fast as it builds it, so this writer waits for each piece.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::Instant;

use mojave_types::storage::ChangeSet;
use rocksdb::{Options, SstFileWriter};

use super::pacing::Pacing;
use crate::disk::error::{Context, Result};
use crate::disk::system;

/// RocksDB passes a table to the kernel in pieces of about 1 MiB. Checking more often finds each one early.
const CHECK_INTERVAL_BYTES: usize = 64 << 10;

pub struct TableWriter<'a> {
    writer: SstFileWriter<'a>,
    path: PathBuf,
    file: File,
    pacing: Pacing,
    unchecked_bytes: usize,
}

impl<'a> TableWriter<'a> {
    pub fn create(options: &'a Options, path: &Path, pacing: Pacing) -> Result<Self> {
        let writer = SstFileWriter::create(options);
        writer.open(path).context("create table", path)?;
        let file = File::open(path).context("open", path)?;
        Ok(Self { writer, path: path.to_owned(), file, pacing, unchecked_bytes: 0 })
    }

    /// Keys must ascend. A `value` of `None` is a deletion.
    #[inline]
    pub fn write_row(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<()> {
        self.unchecked_bytes += key.len() + value.map_or(0, <[u8]>::len);
        if self.unchecked_bytes >= CHECK_INTERVAL_BYTES {
            self.unchecked_bytes = 0;
            let start = Instant::now();
            system::wait_for_writeback(&self.file);
            self.pacing.pause_after(start.elapsed());
        }
        match value {
            Some(value) => self.writer.put(key, value),
            None => self.writer.delete(key),
        }
        .context("write table", &self.path)
    }

    /// Syncs the table and returns its path.
    pub fn finish(mut self) -> Result<PathBuf> {
        self.writer.finish().context("write table", &self.path)?;
        Ok(self.path)
    }
}

/// Writes `rows` to the table `STEM.sst`, except that rows from `split_key` on go to `STEM-2.sst`.
/// Returns the tables that are not empty.
pub fn write_tables(
    options: &Options,
    stem: &Path,
    rows: &mut dyn ChangeSet,
    split_key: Option<&[u8]>,
    pacing: &Pacing,
) -> Result<Vec<PathBuf>> {
    let paths = [".sst", "-2.sst"].map(|suffix| PathBuf::from(format!("{}{suffix}", stem.display())));
    let mut writers = [None, None];
    let mut write_row = |key: &[u8], value: Option<&[u8]>| {
        let index = usize::from(split_key.is_some_and(|split_key| key >= split_key));
        match &mut writers[index] {
            Some(writer) => writer,
            vacant => vacant.insert(TableWriter::create(options, &paths[index], pacing.clone())?),
        }
        .write_row(key, value)
    };
    let mut result = Ok(());
    rows.visit_sorted(&mut |key, value| {
        if result.is_ok() {
            result = write_row(key, value);
        }
    });
    result?;
    writers.into_iter().flatten().map(TableWriter::finish).collect()
}
