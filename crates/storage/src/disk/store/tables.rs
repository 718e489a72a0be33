//! Writes sorted rows to table files, and the genesis store, which is a directory of such files.

use std::fs::File;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::Digest;
use mojave_types::ShardId;
use mojave_types::storage::{ChangeSet, Partition};
use rayon::prelude::*;
use rocksdb::Options;

use super::options::create_table_options;
use super::pacing::Pacing;
use super::table_writer::TableWriter;
use crate::disk::error::{Context, Result, StorageError};
use crate::disk::files;

/// The file with a genesis store's [`GenesisIndex`]. It is written last.
const INDEX_NAME: &str = "tables";

#[derive(BorshSerialize, BorshDeserialize)]
struct GenesisIndex {
    network_id: Digest,
    shard: ShardId,
    table_names: Vec<String>,
}

/// Writes `rows` to the table `STEM.sst`, except that rows from `split_key` on go to `STEM-2.sst`.
/// Returns the tables that are not empty.
pub fn write_tables(
    options: &Options,
    stem: &Path,
    rows: &mut dyn ChangeSet,
    split_key: Option<&[u8]>,
    pacing: Pacing,
) -> Result<Vec<PathBuf>> {
    let paths = [".sst", "-2.sst"].map(|suffix| PathBuf::from(format!("{}{suffix}", stem.display())));
    let mut writers = [None, None];
    let mut write_row = |key: &[u8], value: Option<&[u8]>| {
        let index = usize::from(split_key.is_some_and(|split_key| key >= split_key));
        match &mut writers[index] {
            Some(writer) => writer,
            vacant => vacant.insert(TableWriter::create(options, &paths[index], pacing)?),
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

/// Reads a new table into the page cache, from which `SstFileWriter` evicts it.
pub fn load_into_page_cache(path: &Path) -> Result<()> {
    File::open(path)
        .and_then(|mut file| std::io::copy(&mut file, &mut std::io::sink()))
        .context("read", path)
        .map(drop)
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
        let table_paths =
            write_tables(&options, &stem, piece.as_mut(), Some(&Partition::SHARD.prefix()), Pacing::PROMPT)?;
        table_paths.iter().try_for_each(|table_path| load_into_page_cache(table_path))?;
        Ok(table_paths)
    };
    let pieces: Vec<Vec<PathBuf>> =
        rows.into_par_iter().with_max_len(1).enumerate().map(write_piece).collect::<Result<_>>()?;
    let names = pieces.iter().flatten().filter_map(|table_path| table_path.file_name()?.to_str());
    let table_names = names.map(str::to_owned).collect();
    files::write_value(&path.join(INDEX_NAME), &GenesisIndex { network_id, shard, table_names })
}

/// Fails unless the store holds the initial state of `shard` in the network `network_id`.
pub fn list_genesis_tables(path: &Path, network_id: Digest, shard: ShardId) -> Result<Vec<PathBuf>> {
    let index: GenesisIndex = files::read_value(&path.join(INDEX_NAME)).map_err(|error| match error {
        StorageError::Damaged { .. } => StorageError::Io {
            action: "use the genesis store",
            path: path.to_owned(),
            error: std::io::Error::other(error),
        },
        error => error,
    })?;
    if (index.network_id, index.shard) != (network_id, shard) {
        return Err(StorageError::WrongGenesisStore {
            path: path.to_owned(),
            expected: format!("shard {shard} of network {network_id}"),
            actual: format!("shard {} of network {}", index.shard, index.network_id),
        });
    }
    Ok(index.table_names.iter().map(|name| path.join(name)).collect())
}
