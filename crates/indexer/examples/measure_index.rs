//! Measures ordering and storage without validators, and then the statement of a busy account and all balances.
//!
//! Usage: `cargo run --release -p mojave-indexer --example measure_index -- NEW_DATABASE TRANSFER_COUNT`
//!
//! Transfers cross 16 shards between 30 million wallets. One in eight goes to the same account.

use std::error::Error;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use mojave_client::ClientError;
use mojave_crypto::{Digest, hash_parts};
use mojave_indexer::*;
use mojave_types::*;

const SHARD_COUNT: u64 = 16;
const TRANSFERS_PER_BLOCK: u64 = 200;
/// The ids are then those of 64,000 transfers/s.
const BLOCK_INTERVAL_MS: u64 = 50;
const BLOCKS_PER_PAGE: u64 = 8;
static POPULATION: Population =
    Population { seed: 1, wallet_count: 30_000_000, initial_balance: 100, promoter_accounts: Vec::new() };
const HOT_ACCOUNT: AccountId = AccountId([7; 16]);

/// Block h of a shard debits its transfers and credits those of block h-1 of the previous shard.
struct GeneratedLogs {
    last_height: Height,
    /// The hash of each shard's newest generated header.
    parents: Vec<Mutex<Digest>>,
}

fn derive_wallet(seed: u64) -> AccountId {
    let index = u128::from(seed).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 20;
    POPULATION.get_wallet_id((index % u128::from(POPULATION.wallet_count)) as u32)
}

fn generate_entries(shard: u64, height: Height, is_credit: bool) -> impl Iterator<Item = Entry> {
    let first_number = (height.0 * SHARD_COUNT + shard) * TRANSFERS_PER_BLOCK;
    (first_number..first_number + TRANSFERS_PER_BLOCK).map(move |number| {
        let key = RequestKey {
            account: derive_wallet(2 * number),
            id: RequestId::new(height.0 * BLOCK_INTERVAL_MS, number.into()),
        };
        let to = if number % 8 == 0 { HOT_ACCOUNT } else { derive_wallet(2 * number + 1) };
        let (account, step, status, balance_change) = if is_credit {
            (to, Step::Receipt(ReceiptBody::Credit { amount: 100 }), Status::Settled, 100)
        } else {
            let operation = Operation::Transfer { to, amount: 100 };
            (key.account, Step::Request { expires_at_ms: None, operation }, Status::Saved, -100)
        };
        let digest = hash_parts(&[&key.id.0]);
        Entry {
            key,
            digest,
            account,
            reference: None,
            step,
            status,
            balance_change,
            balance: number,
            seats: Vec::new(),
        }
    })
}

impl BlockSource for GeneratedLogs {
    fn fetch_blocks(&self, shard: ShardId, first_height: Height) -> Result<Vec<CertifiedBlock>, ClientError> {
        if first_height > self.last_height {
            std::thread::sleep(Duration::from_secs(1));
        }
        let generate_block = |height| {
            let mut entries = Vec::new();
            if height < self.last_height {
                entries.extend(generate_entries(shard.0.into(), height, false));
            }
            if height > Height(1) {
                entries.extend(generate_entries((u64::from(shard.0) + 1) % SHARD_COUNT, height - 1, true));
            }
            let mut parent = self.parents[shard.index()].lock().expect("no fetcher panics");
            let header = BlockHeader {
                parent: *parent,
                shard,
                height,
                ledger_time_ms: height.0,
                ..BlockHeader::default()
            };
            *parent = header.compute_hash();
            let certificate =
                Certificate { header, descendants: vec![], signers: ValidatorSet(0), signatures: vec![] };
            CertifiedBlock { certificate, events: Vec::new(), entries }
        };
        Ok(first_height
            .iter_through(self.last_height)
            .take(BLOCKS_PER_PAGE as usize)
            .map(generate_block)
            .collect())
    }

    fn fetch_newest_header(&self, _: ShardId) -> Option<BlockHeader> {
        None
    }
}

/// Reads the whole statement of `account`, and returns its length and the sorted times of its pages.
fn time_statement(reader: &IndexReader, account: AccountId) -> Result<(u64, Vec<Duration>), Box<dyn Error>> {
    let (mut entry_count, mut durations, mut cursor) = (0, Vec::new(), None);
    while durations.is_empty() || cursor.is_some() {
        let started_at = Instant::now();
        let page = reader.list_account_entries(account, cursor, 100)?;
        durations.push(started_at.elapsed());
        assert!(page.entries.iter().all(|indexed| indexed.entry.account == account));
        entry_count += page.entries.len() as u64;
        cursor = page.next_cursor;
    }
    durations.sort();
    Ok((entry_count, durations))
}

/// Returns the sorted times of look-ups by id, for one request of each block of shard 0.
fn time_lookups(reader: &IndexReader, block_count: u64) -> Result<Vec<Duration>, Box<dyn Error>> {
    let mut durations = Vec::new();
    for entry in
        (1..=block_count.min(200)).filter_map(|height| generate_entries(0, Height(height), false).last())
    {
        let started_at = Instant::now();
        assert_eq!(reader.list_request_entries(entry.key)?.entries.len(), 2);
        durations.push(started_at.elapsed());
    }
    durations.sort();
    Ok(durations)
}

fn main() -> Result<(), Box<dyn Error>> {
    let [database, transfer_count] = &std::env::args().skip(1).collect::<Vec<_>>()[..] else {
        return Err("usage: measure_index NEW_DATABASE TRANSFER_COUNT".into());
    };
    let location: DatabaseLocation = database.parse()?;
    let block_count = transfer_count.parse::<u64>()?.div_ceil(SHARD_COUNT * TRANSFERS_PER_BLOCK);
    let transfer_count = block_count * SHARD_COUNT * TRANSFERS_PER_BLOCK;
    let network = Network::new(Genesis {
        population: Some(POPULATION.clone()),
        ..testing::build_genesis(SHARD_COUNT as u16, 4)
    })?;
    let writer = IndexWriter::open(&location, &network)?;
    let reader = IndexReader::open(location, &network)?;
    let logs = Arc::new(GeneratedLogs {
        parents: network.shards().map(|_| Mutex::new(network.id)).collect(),
        last_height: Height(block_count + 1),
    });
    let mut indexer = Indexer::start(logs, writer);

    let mut previous = (Instant::now(), 0);
    for quarter in 1..=4 {
        let mut indexed_count = 0;
        while indexed_count < transfer_count * quarter / 4 {
            indexer.require_running()?;
            std::thread::sleep(Duration::from_millis(20));
            indexed_count = reader.get_status()?.end_cursor.sequence / 2;
        }
        let rate = (indexed_count - previous.1) as f64 / previous.0.elapsed().as_secs_f64();
        println!("up to {indexed_count} transfers: {rate:.0} transfers/s");
        previous = (Instant::now(), indexed_count);
    }
    let durations = time_lookups(&reader, block_count)?;
    println!(
        "look-up by id: median {:?}, maximum {:?}",
        durations[durations.len() / 2],
        durations[durations.len() - 1]
    );

    let (entry_count, durations) = time_statement(&reader, HOT_ACCOUNT)?;
    assert_eq!(entry_count, transfer_count / 8);
    let [p50, p99, maximum] = [50, 99, 100].map(|percent| durations[(durations.len() - 1) * percent / 100]);
    println!("pages of 100 of {entry_count} entries: p50 {p50:.1?}, p99 {p99:.1?}, maximum {maximum:.1?}");

    for time_ms in [block_count / 2, block_count] {
        let started_at = Instant::now();
        let sheet = reader.compute_balance_sheet(time_ms)?;
        let (mut row_count, mut position) = (0, Some(SheetPosition::default()));
        while let Some(start) = position {
            let (rows, next) = reader.list_sheet_rows(&sheet, start, 200_000)?;
            (row_count, position) = (row_count + rows.len(), next);
        }
        println!("{row_count} balances at time {time_ms}: {:.1?}", started_at.elapsed());
    }
    Ok(())
}
