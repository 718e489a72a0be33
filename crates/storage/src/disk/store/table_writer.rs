//! Writes one table. RocksDB would queue it on the device as fast as it builds it, so this writer waits for each piece.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::Instant;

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
            std::thread::sleep(self.pacing.take_pause(start.elapsed()));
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
