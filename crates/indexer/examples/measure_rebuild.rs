//! Measures the rebuild of an index from an S3 server on loopback that takes 50 ms per request.
//!
//! Usage: `cargo run --release -p mojave-indexer --example measure_rebuild -- SHARD_COUNT HISTORY_SECONDS`
//!
//! The history has 10 transfers per second, on committees of 10. Each transfer has three blocks of its own: the debit,
//! the credit, and one without entries.

use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

use mojave_archive::Archive;
use mojave_archive::testing::{TestStore, store_blocks};
use mojave_client::{Client, ClientConfig};
use mojave_crypto::{MerkleTree, hash_leaf, hash_parts};
use mojave_indexer::*;
use mojave_types::*;

const TRANSFER_INTERVAL_MS: u64 = 100;
/// The archiver ends a segment after the first interval if it has this size, and otherwise after the second.
const SMALL_SEGMENT_BYTES: usize = 128 << 10;
const SEGMENT_INTERVALS_MS: [u64; 2] = [3000, 8000];
const LATENCY: Duration = Duration::from_millis(50);

fn build_entry(number: u64, is_credit: bool) -> Entry {
    let [from, to] = [0, 1].map(|offset| AccountId(u128::from((2 * number + offset) % 9973).to_le_bytes()));
    let key = RequestKey { account: from, id: RequestId::new(number * TRANSFER_INTERVAL_MS, number.into()) };
    let operation = Operation::Transfer { to, amount: 100 };
    let (account, step, status, balance_change) = match is_credit {
        true => (to, Step::Receipt(ReceiptBody::Credit { amount: 100 }), Status::Settled, 100),
        false => (from, Step::Request { expires_at_ms: None, operation }, Status::Saved, -100),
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
}

fn archive_shard(archive: &Archive, network: &Network, shard: ShardId, transfer_count: u64) {
    let shard_count = network.shards().count() as u64;
    let mut header = BlockHeader { shard, events_hash: hash_events(&[]), ..BlockHeader::default() };
    let (mut blocks, mut parent) = (Vec::new(), network.id);
    let (mut size_bytes, mut age_ms) = (0, 0);
    for number in 0..transfer_count {
        for hop in (0..3).filter(|hop| (number + hop % 2) % shard_count == u64::from(shard.0)) {
            let entries = Vec::from_iter((hop < 2).then(|| build_entry(number, hop == 1)));
            let leaves = entries.iter().map(|entry| hash_leaf(&encode(entry))).collect();
            (header.height, header.parent) = (header.height + 1, parent);
            header.ledger_time_ms = number * TRANSFER_INTERVAL_MS + hop;
            header.entries_root = MerkleTree::new(leaves).root();
            parent = header.compute_hash();
            let certificate = testing::certify_header(network, header.clone());
            let block = CertifiedBlock { certificate, events: Vec::new(), entries };
            size_bytes += encode(&block).len();
            blocks.push(block);
        }
        age_ms += TRANSFER_INTERVAL_MS;
        if age_ms >= SEGMENT_INTERVALS_MS[usize::from(size_bytes < SMALL_SEGMENT_BYTES)]
            || number + 1 == transfer_count
        {
            (size_bytes, age_ms) = (0, 0);
            store_blocks(archive, &std::mem::take(&mut blocks)).expect("the store has no faults");
        }
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let [shard_count, history_s] = &std::env::args().skip(1).collect::<Vec<_>>()[..] else {
        return Err("usage: measure_rebuild SHARD_COUNT HISTORY_SECONDS".into());
    };
    let history_s: u64 = history_s.parse()?;
    let transfer_count = history_s * 1000 / TRANSFER_INTERVAL_MS;
    let network = Arc::new(Network::new(testing::build_genesis(shard_count.parse()?, 10))?);
    let (store, directory) = (TestStore::start()?, tempfile::tempdir()?);
    let archive = store.open_archive(network.clone())?;
    std::thread::scope(|scope| {
        let (archive, network) = (&archive, &network);
        for shard in network.shards() {
            scope.spawn(move || archive_shard(archive, network, shard, transfer_count));
        }
    });
    store.lock().faults.latency = LATENCY;
    store.lock().counts = Default::default();

    let location = DatabaseLocation::Sqlite(directory.path().join("index.sqlite"));
    let (writer, started_at) = (IndexWriter::open(&location, &network)?, Instant::now());
    let reader = IndexReader::open(location, &network)?;
    // The validators have no addresses, so every block comes from the archive.
    let source = ArchivedSource::new(archive, Client::connect(network, ClientConfig::default(), None)?);
    let mut indexer = Indexer::start(Arc::new(source), writer);
    while reader.get_status()?.end_cursor.sequence < 2 * transfer_count {
        indexer.require_running()?;
        std::thread::sleep(Duration::from_millis(20));
    }
    let elapsed_s = started_at.elapsed().as_secs_f64();
    println!(
        "{elapsed_s:.2} s, {:.0} times real time, {:?}",
        history_s as f64 / elapsed_s,
        store.lock().counts
    );
    Ok(())
}
