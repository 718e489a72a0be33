//! A data directory in a temporary directory, and ways to damage it.

use std::fs::{self, OpenOptions};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use mojave_crypto::Digest;
use mojave_storage::{DataDirectory, Result};
use mojave_types::storage::{ChangeSet, ChangeVisitor, Log, Partition, StateReader};
use mojave_types::{ShardId, ValidatorId, ValidatorIndex};
use tempfile::TempDir;

pub const NETWORK_ID: Digest = Digest([7; 32]);
pub const ID: ValidatorId = ValidatorId { shard: ShardId(0), index: ValidatorIndex(1) };
pub const GENESIS_ROW_COUNT: u32 = 20_000;
/// It only turns a hang into a failure.
const WAIT_TIMEOUT: Duration = Duration::from_secs(120);

pub struct Changes(pub Vec<(Vec<u8>, Option<Vec<u8>>)>);

impl ChangeSet for Changes {
    fn visit_sorted(&mut self, visit: &mut ChangeVisitor<'_>) {
        self.0.iter().for_each(|(key, value)| visit(key, value.as_deref()));
    }
}

/// In an expiring table, `number` is the row's time.
pub fn create_key(partition: Partition, table: u8, number: u32) -> Vec<u8> {
    [&partition.prefix()[..], &[table, 0, 0], &number.to_be_bytes()].concat()
}

pub fn create_run(
    partitions: &[Partition],
    table: u8,
    numbers: std::ops::Range<u32>,
    value: u8,
) -> Box<dyn ChangeSet> {
    let keys = partitions
        .iter()
        .flat_map(|partition| numbers.clone().map(|number| create_key(*partition, table, number)));
    Box::new(Changes(keys.map(|key| (key, Some(vec![value; 40]))).collect()))
}

pub fn count_rows(reader: &dyn StateReader, partition: Partition) -> u32 {
    let mut row_count = 0;
    reader.scan(&partition.prefix(), &partition.end(), &mut |_, _| {
        row_count += 1;
        true
    });
    row_count
}

pub fn open_root(root: &Path) -> Result<DataDirectory> {
    mojave_storage::open(root.join("data"), root.join("genesis"), NETWORK_ID, ID, Box::new(|| {}))
}

pub struct Fixture(TempDir);

impl Fixture {
    /// Genesis has partitions 0 and 1 and the shard's, with the value 0 in table 1.
    pub fn new() -> Self {
        let fixture = Self(TempDir::new().unwrap());
        let pieces = [&[Partition(0)][..], &[], &[Partition(1), Partition::SHARD]];
        let rows = pieces.map(|partitions| create_run(partitions, 1, 0..GENESIS_ROW_COUNT, 0)).into();
        mojave_storage::write_genesis_store(fixture.get_path("genesis"), NETWORK_ID, ID.shard, rows).unwrap();
        mojave_storage::initialize(fixture.get_path("data"), fixture.get_path("genesis"), NETWORK_ID, ID)
            .unwrap();
        fixture
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn open(&self) -> DataDirectory {
        open_root(self.0.path()).unwrap()
    }

    pub fn list_files(&self, directory: &str, extension: &str) -> Vec<PathBuf> {
        let paths = fs::read_dir(self.get_path(directory)).unwrap().map(|entry| entry.unwrap().path());
        let mut paths: Vec<_> =
            paths.filter(|path| path.extension().is_some_and(|actual| actual == extension)).collect();
        paths.sort();
        paths
    }
}

pub fn flip_bit(path: &Path, offset: u64) {
    let file = OpenOptions::new().read(true).write(true).open(path).unwrap();
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 4], offset).unwrap();
}

pub fn truncate_file(path: &Path, size_bytes: u64) {
    OpenOptions::new().write(true).open(path).unwrap().set_len(size_bytes).unwrap();
}

pub fn wait_until(is_done: impl Fn() -> bool) {
    let start = Instant::now();
    while !is_done() {
        assert!(start.elapsed() < WAIT_TIMEOUT, "the condition fails after {WAIT_TIMEOUT:?}");
        std::thread::sleep(Duration::from_micros(200));
    }
}

pub fn sync_log(log: &mut dyn Log) {
    log.request_sync();
    wait_until(|| log.get_durable_end() == log.get_end());
}

pub fn list_records(log: &dyn Log) -> Vec<Vec<u8>> {
    let mut records = Vec::new();
    log.replay(&mut |position, record| {
        assert_eq!(log.read(position).as_deref(), Some(record));
        records.push(record.to_vec());
    });
    records
}
