//! Logs that a test writes and releases shard by shard, and a database to index them into.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use mojave_client::ClientError;
use mojave_indexer::*;
use mojave_types::testing::build_genesis;
use mojave_types::*;

const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Only a failing test waits this long.
const TEST_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Default)]
struct ShardLog {
    blocks: Vec<CertifiedBlock>,
    pruned_count: usize,
    is_hidden: bool,
}

pub struct Logs(Mutex<Vec<ShardLog>>);

impl BlockSource for Logs {
    fn fetch_blocks(&self, shard: ShardId, height: Height) -> Result<Vec<CertifiedBlock>, ClientError> {
        std::thread::sleep(POLL_INTERVAL);
        let log = &self.0.lock().unwrap()[shard.index()];
        if height <= Height(log.pruned_count as u64) {
            return Err(ClientError::BlocksUnavailable {
                shard,
                height,
                next_height: Some(Height(log.pruned_count as u64 + 1)),
            });
        }
        match &log.blocks[height.0 as usize - 1..] {
            blocks if log.is_hidden || blocks.is_empty() => Err(ClientError::Timeout { last_refusal: None }),
            blocks => Ok(blocks.to_vec()),
        }
    }
}

pub struct Harness {
    pub network: Network,
    pub location: DatabaseLocation,
    logs: Arc<Logs>,
    _directory: tempfile::TempDir,
}

pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let started_at = Instant::now();
    while !condition() {
        assert!(started_at.elapsed() < TEST_TIMEOUT, "the condition did not become true");
        std::thread::sleep(POLL_INTERVAL);
    }
}

pub fn build_account(number: u64) -> AccountId {
    AccountId(u128::from(number).to_le_bytes())
}

/// Returns a hop of request `request_number` of account 0, whose id has that number as its time.
pub fn build_entry(request_number: u64, account: u64, step: Step, status: Status) -> Entry {
    Entry {
        key: RequestKey { account: build_account(0), id: RequestId::new(request_number, 0) },
        digest: Default::default(),
        account: build_account(account),
        step,
        status,
        balance_change: 0,
        balance: 0,
        seats: Vec::new(),
    }
}

pub fn build_request(request_number: u64, account: u64, operation: Operation, status: Status) -> Entry {
    build_entry(request_number, account, Step::Request { expires_at_ms: None, operation }, status)
}

impl Harness {
    pub fn new(shard_count: u16) -> Self {
        let directory = tempfile::tempdir().unwrap();
        Self {
            network: Network::new(build_genesis(shard_count, 4)).unwrap(),
            location: DatabaseLocation::Sqlite(directory.path().join("index.sqlite")),
            logs: Arc::new(Logs(Mutex::new((0..shard_count).map(|_| ShardLog::default()).collect()))),
            _directory: directory,
        }
    }

    /// An `EpochStarted` among `events` increments the shard's epoch.
    pub fn append_block(&self, shard: u16, events: Vec<ShardEvent>, entries: Vec<Entry>) {
        let blocks = &mut self.logs.0.lock().unwrap()[usize::from(shard)].blocks;
        let has_cut = events.iter().any(|event| matches!(event, ShardEvent::EpochStarted { .. }));
        let epoch =
            blocks.last().map_or(Epoch(0), |block| block.certificate.header.epoch) + u64::from(has_cut);
        let header = BlockHeader {
            shard: ShardId(shard),
            height: Height(blocks.len() as u64 + 1),
            epoch,
            ..Default::default()
        };
        let certificate =
            Certificate { header, descendants: vec![], signers: ValidatorSet(0), signatures: vec![] };
        blocks.push(CertifiedBlock { certificate, events, entries });
    }

    pub fn set_hidden(&self, shard: usize, is_hidden: bool) {
        self.logs.0.lock().unwrap()[shard].is_hidden = is_hidden;
    }

    pub fn prune_blocks(&self, shard: usize, pruned_count: usize) {
        self.logs.0.lock().unwrap()[shard].pruned_count = pruned_count;
    }

    pub fn start_indexer(&self, options: FollowerOptions) -> Indexer {
        Indexer::start(self.logs.clone(), IndexWriter::open(&self.location, &self.network).unwrap(), options)
    }

    pub fn open_reader(&self) -> IndexReader {
        IndexReader::open(self.location.clone(), &self.network).unwrap()
    }

    pub fn wait_for_heights(&self, expected: &[Height]) {
        let reader = self.open_reader();
        wait_until(|| reader.get_status().unwrap().shards.iter().map(|shard| &shard.height).eq(expected));
    }

    pub fn list_feed(&self) -> Vec<Entry> {
        let page = self.open_reader().list_changes(None, usize::MAX).unwrap();
        page.entries.into_iter().map(|indexed| indexed.entry).collect()
    }
}

pub fn wait_for_error(indexer: &mut Indexer) -> IndexError {
    let mut error = None;
    wait_until(|| {
        error = indexer.require_running().err();
        error.is_some()
    });
    error.unwrap()
}
