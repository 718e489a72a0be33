//! Logs that a test writes and releases shard by shard, and a database to index them into.

use std::cell::Cell;
use std::ops::Range;
use std::path::PathBuf;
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
    /// The most blocks that one fetch returns.
    page_size: Option<usize>,
}

pub struct Logs(Mutex<Vec<ShardLog>>);

impl BlockSource for Logs {
    fn fetch_blocks(&self, shard: ShardId, height: Height) -> Result<Vec<CertifiedBlock>, ClientError> {
        std::thread::sleep(POLL_INTERVAL);
        let log = &mut self.0.lock().unwrap()[shard.index()];
        if height <= Height(log.pruned_count as u64) {
            return Err(ClientError::BlocksUnavailable {
                shard,
                height,
                next_height: Some(Height(log.pruned_count as u64 + 1)),
            });
        }
        match log.blocks.get(height.0 as usize - 1..).unwrap_or_default() {
            blocks if log.is_hidden || blocks.is_empty() => Err(ClientError::Timeout { last_refusal: None }),
            blocks => Ok(blocks.iter().take(log.page_size.unwrap_or(usize::MAX)).cloned().collect()),
        }
    }

    fn fetch_newest_header(&self, shard: ShardId) -> Option<BlockHeader> {
        Some(self.0.lock().unwrap()[shard.index()].blocks.last()?.certificate.header.clone())
    }
}

pub struct Harness {
    pub network: Network,
    pub location: DatabaseLocation,
    /// The time of the next appended block.
    pub ledger_time_ms: Cell<u64>,
    logs: Arc<Logs>,
    directory: tempfile::TempDir,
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
        reference: None,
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

pub fn build_freeze(request_number: u64) -> Entry {
    build_request(request_number, 0, Operation::FreezeAccount, Status::Settled)
}

impl Harness {
    pub fn new(shard_count: u16) -> Self {
        let directory = tempfile::tempdir().unwrap();
        Self {
            network: Network::new(build_genesis(shard_count, 4)).unwrap(),
            location: DatabaseLocation::Sqlite(directory.path().join("index.sqlite")),
            ledger_time_ms: Cell::new(0),
            logs: Arc::new(Logs(Mutex::new((0..shard_count).map(|_| ShardLog::default()).collect()))),
            directory,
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
            parent: blocks.last().map_or(self.network.id, |block| block.certificate.header.compute_hash()),
            epoch,
            ledger_time_ms: self.ledger_time_ms.get(),
            entries_root: hash_value("test:", &entries),
            ..Default::default()
        };
        let certificate =
            Certificate { header, descendants: vec![], signers: ValidatorSet(0), signatures: vec![] };
        blocks.push(CertifiedBlock { certificate, events, entries });
    }

    /// Appends one block per request number.
    pub fn append_freezes(&self, shard: u16, request_numbers: Range<u64>) {
        request_numbers.for_each(|number| self.append_block(shard, vec![], vec![build_freeze(number)]));
    }

    /// Does what restoring the validators from a backup does.
    pub fn truncate_log(&self, shard: usize, block_count: usize) {
        self.logs.0.lock().unwrap()[shard].blocks.truncate(block_count);
    }

    /// Replaces the epoch of the newest block of `shard`, which later blocks inherit.
    pub fn set_epoch(&self, shard: usize, epoch: Epoch) {
        self.logs.0.lock().unwrap()[shard].blocks.last_mut().unwrap().certificate.header.epoch = epoch;
    }

    pub fn get_newest_header(&self, shard: u16) -> BlockHeader {
        self.logs.fetch_newest_header(ShardId(shard)).unwrap()
    }

    pub fn get_database_path(&self) -> PathBuf {
        self.directory.path().join("index.sqlite")
    }

    pub fn open_sqlite(&self) -> rusqlite::Connection {
        rusqlite::Connection::open(self.get_database_path()).unwrap()
    }

    pub fn set_hidden(&self, shard: usize, is_hidden: bool) {
        self.logs.0.lock().unwrap()[shard].is_hidden = is_hidden;
    }

    pub fn set_page_size(&self, shard: usize, page_size: usize) {
        self.logs.0.lock().unwrap()[shard].page_size = Some(page_size);
    }

    pub fn prune_blocks(&self, shard: usize, pruned_count: usize) {
        self.logs.0.lock().unwrap()[shard].pruned_count = pruned_count;
    }

    pub fn start_indexer(&self) -> Indexer {
        self.start_indexer_with(|_| {})
    }

    pub fn start_indexer_with(&self, configure: impl FnOnce(&mut IndexWriter)) -> Indexer {
        let mut writer = IndexWriter::open(&self.location, &self.network).unwrap();
        configure(&mut writer);
        Indexer::start(self.logs.clone(), writer)
    }

    /// Appends an empty block with `time_ms` to every shard.
    pub fn append_ticks(&self, time_ms: u64) {
        self.ledger_time_ms.set(time_ms);
        self.network.shards().for_each(|shard| self.append_block(shard.0, vec![], vec![]));
    }

    pub fn index_until(&self, heights: &[u64]) {
        let _indexer = self.start_indexer();
        self.wait_for_heights(heights);
    }

    /// Removes all that format version 3 added, and lists `gaps` as skipped. No move may be in progress.
    pub fn downgrade_to_version_2(&self, gaps: &[Gap]) {
        let (connection, shards) = (self.open_sqlite(), self.open_reader().get_status().unwrap().shards);
        let sql = "SELECT state FROM progress WHERE id = 0";
        let mut state: Vec<u8> = connection.query_row(sql, [], |row| row.get(0)).unwrap();
        state[0] = 2;
        state.truncate(state.len() - encode(&([0_u64; 6], [0_u32; 2])).len());
        let gaps_offset = encode(&((0_u16, self.network.id, 0_u32), (0_u64, 0_u64, shards, 0_u32))).len();
        state.splice(gaps_offset..gaps_offset + 4, encode(&gaps));
        connection.execute("UPDATE progress SET state = ? WHERE id = 0", [state]).unwrap();
        let sql = "DELETE FROM progress WHERE id > 0; DROP TABLE entry_facts; DROP TABLE seat_prices; \
                   DROP TABLE frozen_accounts; DROP TABLE open_requests; \
                   DROP TABLE balance_snapshots; DROP TABLE balance_pages; \
                   CREATE TABLE sale_parts (request); CREATE TABLE books_progress (id)";
        connection.execute_batch(sql).unwrap();
        let columns = "kind status rejection sender request_id counterparty balance event_issuer event_number reference reference_code";
        for column in columns.split(' ') {
            connection.execute_batch(&format!("ALTER TABLE entries DROP COLUMN {column}")).unwrap();
        }
    }

    pub fn open_reader(&self) -> IndexReader {
        IndexReader::open(self.location.clone(), &self.network).unwrap()
    }

    pub fn wait_for_heights(&self, expected: &[u64]) {
        let reader = self.open_reader();
        wait_until(|| reader.get_status().unwrap().shards.iter().map(|shard| &shard.height.0).eq(expected));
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

/// Returns the three hops of a purchase that the seller, account 9, rejects with `code`.
pub fn build_failed_purchase(request_number: u64, code: RejectCode) -> [Entry; 3] {
    let (event, seats) = (EventId { issuer: build_account(9), number: 1 }, SeatChoice::Any(1));
    let purchase = Operation::Purchase { seller: event.issuer, event, seats: seats.clone(), max_total: 1 };
    [
        build_request(request_number, 0, purchase, Status::Saved),
        build_entry(
            request_number,
            9,
            Step::Receipt(ReceiptBody::Order { event, seats, payment: 1 }),
            Status::Saved,
        ),
        build_entry(
            request_number,
            0,
            Step::Receipt(ReceiptBody::Return { amount: 1, code }),
            Status::Rejected(code),
        ),
    ]
}

/// Returns the issue of `seats` of event 1 by account 9.
pub fn build_issue(request_number: u64, seats: Range<u32>, face_price: Amount, royalty_bps: u16) -> Entry {
    let terms = TicketTerms { face_price, royalty_bps, resale_cap: Amount::MAX };
    let range =
        SeatRange { first_seat: seats.start, seat_count: seats.end - seats.start, terms, opens_at_ms: 0 };
    build_request(request_number, 9, Operation::IssueTickets { event_number: 1, range }, Status::Settled)
}
