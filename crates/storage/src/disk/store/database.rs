//! One RocksDB instance. It changes only by the ingestion of tables, so its memtable and its WAL stay empty.

use std::cell::Cell;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Instant;

use mojave_sync::{DamagePolicy, RowStore};
use mojave_types::storage::{ChangeSet, Partition, StateReader, WriteClass};
use rocksdb::checkpoint::Checkpoint;
use rocksdb::{DB, IngestExternalFileOptions, Options, ReadOptions, SstFileWriter};

use super::manifest::check_manifest;
use super::options::{self, Expiry, SharedExpiry};
use super::pacing::{Pacing, Urgency};
use super::table_writer::write_tables;
use crate::disk::error::{Context, Failure, Result, StorageError, UNPOISONED};
use crate::disk::files;

/// The subdirectory of tables that are not yet ingested.
const INCOMING_NAME: &str = "incoming";
/// The table of a checkpoint that has only the rows of one ingestion, and the database that is built to read it.
const ONLY_TABLE_NAME: &str = "rows";
const READER_NAME: &str = "reader";
/// One in this many point reads fills the block cache. That reloads filters and indexes after a restart or an
/// eviction, and keeps out most data blocks, whose rows the executor caches. One in as many scans fills it with the
/// blocks at its start. A seek reads a block of every table, and the last block of a flush has the large shard row.
const CACHE_FILL_INTERVAL: u64 = 32;

fn create_read_options(fills_cache: bool) -> ReadOptions {
    let mut options = ReadOptions::default();
    options.fill_cache(fills_cache);
    options
}

pub struct Database {
    database: DB,
    table_options: Options,
    compressed_table_options: Options,
    /// When the newest deferrable write began, or the database was opened.
    flushed_at: Mutex<Instant>,
    pub flush_urgency: Arc<Urgency>,
    expiry: SharedExpiry,
    next_table_number: AtomicU64,
    scan_count: AtomicU64,
    damage_policy: DamagePolicy,
    failure: Failure,
}

/// With a limit on open files, RocksDB opens only 16 tables at first, and would find the loss of another at its first
/// read.
fn verify_table_sizes(database: &DB, path: &Path) -> Result<()> {
    let list_tables = || database.live_files().context("list the tables of", path);
    for table in list_tables()? {
        let table_path = path.join(table.name.trim_start_matches('/'));
        let reason = match fs::metadata(&table_path) {
            Ok(metadata) if metadata.len() == table.size as u64 => continue,
            Ok(metadata) => format!("expected {} bytes, got {}", table.size, metadata.len()),
            Err(error) if error.kind() == ErrorKind::NotFound => error.to_string(),
            Err(error) => return Err(error).context("read the size of", &table_path),
        };
        // A compaction may have replaced the table since it was listed.
        if list_tables()?.iter().any(|live| live.name == table.name) {
            return Err(StorageError::damaged(&table_path, reason));
        }
    }
    Ok(())
}

/// RocksDB reports a missing MANIFEST as an I/O error.
fn classify_open_error(result: std::result::Result<DB, rocksdb::Error>, path: &Path) -> Result<DB> {
    match result {
        Err(error) if error.as_ref().starts_with("IO error: No such file") => {
            Err(StorageError::damaged(path, error))
        }
        result => result.context("open", path),
    }
}

fn check_opened_database(result: std::result::Result<DB, rocksdb::Error>, path: &Path) -> Result<DB> {
    let database = classify_open_error(result, path)?;
    verify_table_sizes(&database, path).map(|()| database)
}

/// If the write or the sync of an ingestion's MANIFEST record fails, RocksDB unlinks the tables, although the record may
/// be complete. This links them again from `incoming`. RocksDB numbers tables in the order in which they are passed, and
/// compares the unique id of each with the MANIFEST, so it would refuse a wrong one.
fn relink_incoming_tables(path: &Path) -> Result<()> {
    let directory = path.join(INCOMING_NAME);
    let mut names = if files::is_present(&directory)? { files::list_names(&directory)? } else { Vec::new() };
    if names.is_empty() {
        return Ok(());
    }
    let parse_number = |name: &str| name.trim_start_matches('/').trim_end_matches(".sst").parse::<u64>().ok();
    names.sort_by_key(|name| parse_number(name));
    let mut candidates = Vec::new();
    for candidate_path in names.iter().map(|name| directory.join(name)) {
        let metadata = fs::metadata(&candidate_path).context("read the size of", &candidate_path)?;
        candidates.push((metadata.len(), candidate_path));
    }
    let mut options = options::create_checkpoint_options();
    options.set_paranoid_checks(false);
    let database = classify_open_error(DB::open_for_read_only(&options, path, false), path)?;
    let mut tables = database.live_files().context("list the tables of", path)?;
    tables.sort_by_key(|table| parse_number(&table.name));
    for table in tables {
        let table_path = path.join(table.name.trim_start_matches('/'));
        if !files::is_present(&table_path)?
            && let Some(index) =
                candidates.iter().position(|(size_bytes, _)| *size_bytes == table.size as u64)
        {
            tracing::warn!(path = %table_path.display(), "recovering the table of a failed ingestion");
            files::rename_durably(&candidates.remove(index).1, &table_path)?;
        }
    }
    Ok(())
}

impl Database {
    fn new(database: DB, expiry: SharedExpiry, failure: Failure) -> Self {
        Self {
            database,
            table_options: options::create_table_options(),
            compressed_table_options: options::create_compressed_table_options(),
            flushed_at: Mutex::new(Instant::now()),
            flush_urgency: Arc::default(),
            expiry,
            next_table_number: AtomicU64::new(0),
            scan_count: AtomicU64::new(0),
            damage_policy: DamagePolicy::StopProcess,
            failure,
        }
    }

    pub fn open(path: &Path, may_create: bool, failure: Failure) -> Result<Self> {
        let expiry = SharedExpiry::default();
        let mut options = options::create_database_options(expiry.clone());
        options.create_if_missing(may_create);
        if may_create {
            files::create_directory(path)?;
        } else {
            check_manifest(path)?;
            relink_incoming_tables(path)?;
        }
        // Opening writes a MANIFEST, for which an unfinished table may have left no space.
        files::remove_path(&path.join(INCOMING_NAME))?;
        let database = check_opened_database(DB::open(&options, path), path)?;
        files::create_directory(&path.join(INCOMING_NAME))?;
        Ok(Self::new(database, expiry, failure))
    }

    pub fn open_checkpoint(path: &Path, failure: Failure) -> Result<Self> {
        if files::is_present(&path.join(ONLY_TABLE_NAME))? {
            files::remove_path(&path.join(READER_NAME))?;
            let database = Self::open(&path.join(READER_NAME), true, failure)?;
            return database.link_tables(&[path.join(ONLY_TABLE_NAME)]).map(|()| database);
        }
        check_manifest(path)?;
        let result = DB::open_for_read_only(&options::create_checkpoint_options(), path, false);
        Ok(Self::new(check_opened_database(result, path)?, SharedExpiry::default(), failure))
    }

    /// Opens the same files again, read-only and without the block cache.
    pub fn reopen_uncached(&self, damage_policy: DamagePolicy) -> Result<Self> {
        let (path, options) = (self.get_path(), options::create_uncached_checkpoint_options());
        let database = check_opened_database(DB::open_for_read_only(&options, path, false), path)?;
        Ok(Self { damage_policy, ..Self::new(database, SharedExpiry::default(), self.failure.clone()) })
    }

    /// Returns `default` for damage that the policy tolerates.
    fn check_read<T>(&self, result: Result<T>, default: T) -> T {
        match result {
            Err(error @ StorageError::Damaged { .. }) if self.damage_policy == DamagePolicy::EndRead => {
                tracing::warn!(%error, "a checkpoint cannot be read in full");
                default
            }
            result => self.failure.check(result),
        }
    }

    pub fn get_path(&self) -> &Path {
        self.database.path()
    }

    pub fn set_expiry(&self, expiry: Expiry) {
        self.expiry.set(expiry);
    }

    pub fn stop_compactions(&self) {
        self.database.cancel_all_background_work(true);
    }

    fn allocate_table_path(&self) -> PathBuf {
        let number = self.next_table_number.fetch_add(1, Ordering::Relaxed);
        self.get_path().join(INCOMING_NAME).join(number.to_string())
    }

    fn ingest_tables(&self, paths: Vec<PathBuf>) -> Result<()> {
        if paths.is_empty() {
            return Ok(());
        }
        // After a failure, these links are the only ones.
        files::sync_directory(&self.get_path().join(INCOMING_NAME))?;
        let mut options = IngestExternalFileOptions::default();
        options.set_move_files(true);
        self.database
            .ingest_external_file_opts(&options, paths)
            .context("ingest tables into", self.get_path())
    }

    /// Adds tables by hard link, or by copy across file systems. RocksDB never modifies an ingested table.
    pub fn link_tables(&self, source_paths: &[PathBuf]) -> Result<()> {
        let link_table = |source_path: &PathBuf| {
            let path = self.allocate_table_path();
            fs::hard_link(source_path, &path)
                .or_else(|_| fs::copy(source_path, &path).map(drop))
                .context("link or copy", source_path)?;
            Ok(path)
        };
        self.ingest_tables(source_paths.iter().map(link_table).collect::<Result<_>>()?)
    }

    fn write_table(&self, rows: &mut dyn ChangeSet) -> Result<Vec<PathBuf>> {
        let class = rows.get_write_class();
        let mut flushed_at = self.flushed_at.lock().expect(UNPOISONED);
        let pacing = Pacing::new(class, flushed_at.elapsed(), &self.flush_urgency);
        if class == WriteClass::Deferrable {
            *flushed_at = Instant::now();
        }
        drop(flushed_at);
        let options = if pacing.is_compressed { &self.compressed_table_options } else { &self.table_options };
        write_tables(options, &self.allocate_table_path(), rows, None, &pacing)
    }

    fn write_and_ingest(&self, runs: Vec<Box<dyn ChangeSet>>) -> Result<()> {
        let mut paths = Vec::new();
        for mut run in runs {
            paths.extend(self.write_table(run.as_mut())?);
        }
        self.ingest_tables(paths)
    }

    /// Ingests `rows`, which must not be empty, and links their table into a new directory at `path`.
    pub fn ingest_with_checkpoint(&self, rows: &mut dyn ChangeSet, path: &Path) -> Result<()> {
        let table_paths = self.write_table(rows)?;
        let [table_path] = &table_paths[..] else { panic!("expected one table, got {table_paths:?}") };
        files::create_directory(path)?;
        fs::hard_link(table_path, path.join(ONLY_TABLE_NAME)).context("link", table_path)?;
        self.ingest_tables(table_paths)
    }

    pub fn delete_partitions(&self, partitions: &[Partition]) -> Result<()> {
        let mut stored_partitions = partitions.to_vec();
        stored_partitions.sort();
        stored_partitions.dedup();
        stored_partitions.retain(|partition| {
            mojave_sync::find_first_key(self, &partition.prefix(), &partition.end()).is_some()
        });
        if stored_partitions.is_empty() {
            return Ok(());
        }
        let path = self.allocate_table_path();
        let mut writer = SstFileWriter::create(&self.table_options);
        writer.open(&path).context("create table", &path)?;
        for partition in &stored_partitions {
            writer.delete_range(partition.prefix(), partition.end()).context("write table", &path)?;
        }
        writer.finish().context("write table", &path)?;
        self.ingest_tables(vec![path])?;
        // The tombstones hide the rows. This frees the space of a large partition without a compaction. It
        // could also delete a table with only a tombstone, which the end key, below any real one, excludes.
        for partition in &stored_partitions {
            let last_key = [&partition.prefix()[..], &[0xff; 8]].concat();
            self.database
                .delete_file_in_range(&partition.prefix()[..], &last_key)
                .context("delete tables of", self.get_path())?;
        }
        Ok(())
    }

    pub fn create_checkpoint(&self, path: &Path) -> Result<()> {
        Checkpoint::new(&self.database)
            .and_then(|checkpoint| checkpoint.create_checkpoint(path))
            .context("create checkpoint", path)?;
        // RocksDB renames the directory to `path`, and syncs it but not its parent.
        files::sync_parent(path)
    }
}

impl StateReader for Database {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        thread_local! {
            static OPTIONS: [ReadOptions; 2] = [false, true].map(create_read_options);
            static READ_COUNT: Cell<u64> = const { Cell::new(0) };
        }
        let fills_cache = READ_COUNT.replace(READ_COUNT.get() + 1).is_multiple_of(CACHE_FILL_INTERVAL);
        let result =
            OPTIONS.with(|options| self.database.get_pinned_opt(key, &options[usize::from(fills_cache)]));
        self.check_read(result.context("read", self.get_path()), None).map(|value| value.to_vec())
    }

    fn scan(&self, start: &[u8], end: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.try_scan(start, end, u64::MAX, visit);
    }

    fn try_scan(
        &self,
        start: &[u8],
        end: &[u8],
        max_skipped_count: u64,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> bool {
        if start >= end {
            return true;
        }
        let seek_start = |fills_cache, max_skipped_count: u64| {
            let mut options = create_read_options(fills_cache);
            options.set_iterate_upper_bound(end);
            // RocksDB takes zero for no limit.
            options.set_max_skippable_internal_keys(max_skipped_count.max(1));
            let mut iterator = self.database.raw_iterator_opt(options);
            iterator.seek(start);
            iterator
        };
        if self.scan_count.fetch_add(1, Ordering::Relaxed).is_multiple_of(CACHE_FILL_INTERVAL) {
            seek_start(true, 1);
        }
        let mut iterator = seek_start(false, max_skipped_count);
        while let Some((key, value)) = iterator.item()
            && visit(key, value)
        {
            iterator.next();
        }
        let is_complete = match iterator.status() {
            Err(error) if error.kind() == rocksdb::ErrorKind::Incomplete => Ok(false),
            status => status.map(|()| true),
        };
        self.check_read(is_complete.context("scan", self.get_path()), true)
    }
}

impl RowStore for Database {
    fn ingest(&self, runs: Vec<Box<dyn ChangeSet>>) {
        self.failure.check(self.write_and_ingest(runs));
    }
}
