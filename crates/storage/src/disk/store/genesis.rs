//! The genesis store: a directory with the tables of a shard's initial state, and an index of them.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::Digest;
use mojave_types::ShardId;
use mojave_types::storage::{ChangeSet, Partition};
use rayon::prelude::*;

use super::options::create_table_options;
use super::pacing::Pacing;
use super::table_writer::write_tables;
use crate::disk::error::{Context, Result, StorageError};
use crate::disk::files;

/// The file with the [`Index`]. It is written last.
const INDEX_NAME: &str = "tables";

#[derive(BorshSerialize, BorshDeserialize)]
struct Index {
    network_id: Digest,
    shard: ShardId,
    table_names: Vec<String>,
    /// The CRC-32 of each table. It is empty if the store was built with disk version 1.
    checksums: Vec<u32>,
}

/// It also loads the table into the page cache, from which `SstFileWriter` evicts it.
fn compute_checksum(path: &Path) -> Result<u32> {
    let mut reader = BufReader::with_capacity(256 << 10, File::open(path).context("open", path)?);
    let mut hasher = crc32fast::Hasher::new();
    loop {
        let bytes = reader.fill_buf().context("read", path)?;
        let byte_count = bytes.len();
        if byte_count == 0 {
            return Ok(hasher.finalize());
        }
        hasher.update(bytes);
        reader.consume(byte_count);
    }
}

/// Writes the initial rows of a shard, one piece per thread. The key ranges of the pieces must not overlap.
pub fn write_genesis_store(
    path: impl AsRef<Path>,
    network_id: Digest,
    shard: ShardId,
    rows: Vec<Box<dyn ChangeSet>>,
) -> Result<()> {
    let path = path.as_ref();
    files::create_directory(path)?;
    // Data directories may link the old tables, so they must be unlinked and not overwritten.
    files::remove_path(&path.join(INDEX_NAME))?;
    for name in files::list_names(path)?.iter().filter(|name| name.ends_with(".sst")) {
        files::remove_path(&path.join(name))?;
    }
    let options = create_table_options();
    let write_piece = |(index, mut piece): (usize, Box<dyn ChangeSet>)| {
        let stem = path.join(format!("{index:06}"));
        let describe_table = |table_path: &PathBuf| {
            let name = table_path.file_name().unwrap_or_default().to_string_lossy().into_owned();
            Ok((name, compute_checksum(table_path)?))
        };
        let split_key = Partition::SHARD.prefix();
        write_tables(&options, &stem, piece.as_mut(), Some(&split_key), &Pacing::PROMPT)?
            .iter()
            .map(describe_table)
            .collect()
    };
    let pieces: Vec<Vec<(String, u32)>> =
        rows.into_par_iter().with_max_len(1).enumerate().map(write_piece).collect::<Result<_>>()?;
    let (table_names, checksums) = pieces.into_iter().flatten().unzip();
    files::write_value(&path.join(INDEX_NAME), &Index { network_id, shard, table_names, checksums })
}

/// Reads every table of the store. After [`StorageError::UnusableGenesisStore`], the store must be built again.
pub fn verify_genesis_store(path: impl AsRef<Path>, network_id: Digest, shard: ShardId) -> Result<()> {
    GenesisStore::open(path.as_ref(), network_id, shard)?.verify_tables()
}

pub struct GenesisStore {
    path: PathBuf,
    version: u16,
    index: Index,
}

impl GenesisStore {
    /// Fails unless the store holds the initial state of `shard` in the network `network_id`.
    pub fn open(path: &Path, network_id: Digest, shard: ShardId) -> Result<Self> {
        let index_path = path.join(INDEX_NAME);
        let read_index = || match files::read_sealed(&index_path)? {
            (1, body) => {
                let (network_id, shard, table_names) = files::decode_body(&body, &index_path)?;
                Ok((1, Index { network_id, shard, table_names, checksums: Vec::new() }))
            }
            (version, body) => Ok((version, files::decode_body(&body, &index_path)?)),
        };
        let (version, index) = read_index().map_err(|error| match error {
            StorageError::Damaged { .. } => report_unusable(path, error),
            error => error,
        })?;
        if (index.network_id, index.shard) != (network_id, shard) {
            return Err(StorageError::WrongGenesisStore {
                path: path.to_owned(),
                expected: format!("shard {shard} of network {network_id}"),
                actual: format!("shard {} of network {}", index.shard, index.network_id),
            });
        }
        Ok(Self { path: path.to_owned(), version, index })
    }

    pub fn list_tables(&self) -> Vec<PathBuf> {
        self.index.table_names.iter().map(|name| self.path.join(name)).collect()
    }

    pub fn verify_tables(&self) -> Result<()> {
        let verify_table = |(index, path): (usize, &PathBuf)| match self.index.checksums.get(index) {
            None => Err("it was built with disk version 1, which has no checksums".to_owned()),
            Some(expected) => match compute_checksum(path) {
                Ok(actual) if actual == *expected => Ok(()),
                Ok(_) => Err(format!("the checksum of {} does not match", path.display())),
                Err(error) => Err(error.to_string()),
            },
        };
        let result = self.list_tables().iter().enumerate().try_for_each(verify_table);
        result.map_err(|reason| report_unusable(&self.path, reason))
    }

    /// Atomically rewrites an index of disk version 1, after which release 0.1.0 refuses the store. Later versions have
    /// one layout, so a validator that is not upgraded yet can still start from a store that it shares.
    pub fn migrate(self) -> Result<()> {
        if self.version > 1 {
            return Ok(());
        }
        // The validators of a host share the store and start together.
        let lock = File::open(&self.path).context("open", &self.path)?;
        lock.lock().context("lock", &self.path)?;
        let store = Self::open(&self.path, self.index.network_id, self.index.shard)?;
        files::write_value(&self.path.join(INDEX_NAME), &store.index)
    }
}

fn report_unusable(path: &Path, reason: impl ToString) -> StorageError {
    StorageError::UnusableGenesisStore { path: path.to_owned(), reason: reason.to_string() }
}
