//! Measures the protocol thread's time per request, and the flush thread's.
//!
//! `cargo run --release -p mojave-execution --example transfer_benchmark -- [SHARDS] [WALLETS] [BLOCK_SIZE] [BLOCKS] [SEATS]`
//!
//! Each shard in turn executes a block of transfers between Zipf-distributed wallets, and the receipts sent to it, so
//! the time covers both hops. Execution checks no signatures, so all wallets share one key. Flushes are sorted and
//! then discarded. With SEATS above 0, each request instead buys a random one of that many seats from one issuer.

use std::sync::Arc;
use std::time::{Duration, Instant};

use mojave_crypto::{MerklePath, PublicKey, Signature};
use mojave_execution::{BlockInput, CacheConfig, ExecutedBlock, Executor, VerifiedItem};
use mojave_types::storage::StateReader;
use mojave_types::testing::{assume_verified, build_genesis};
use mojave_types::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const KEY: PublicKey = PublicKey([1; 32]);
const ACCOUNT_TABLE: u8 = 1;
const ZIPF_EXPONENT: f64 = 0.8;
const BLOCK_INTERVAL_MS: u64 = 55;
const START_TIME_MS: u64 = 1_800_000_000_000;

/// Answers the executor's initial scans of account tables, and has no other rows.
struct WalletStore(Population);

impl StateReader for WalletStore {
    fn get(&self, _: &[u8]) -> Option<Vec<u8>> {
        None
    }

    fn scan(&self, start: &[u8], _: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        if start[4..] != [ACCOUNT_TABLE] {
            return;
        }
        let account = Account {
            balance: self.0.initial_balance,
            key: KEY,
            recovery_key: None,
            is_frozen: false,
            has_reserves: false,
            control_flags: Default::default(),
        };
        let value = encode(&account);
        for id in self.0.list_accounts(BucketId(u16::from_be_bytes([start[2], start[3]]))) {
            visit(&[start, &id.0].concat(), &value);
        }
    }
}

struct Traffic {
    population: Population,
    shard_count: u32,
    seat_count: u32,
    rng: ChaCha8Rng,
}

impl Traffic {
    /// Draws a wallet of `shard`, by inverting the continuous approximation of the distribution.
    fn choose_wallet(&mut self, shard: u32) -> AccountId {
        let count = self.population.wallet_count / self.shard_count;
        let rank = (f64::from(count) * self.rng.random::<f64>().powf(1.0 / (1.0 - ZIPF_EXPONENT))) as u64;
        let index = (rank * 1_000_003 % u64::from(count)) as u32;
        self.population.get_wallet_id(index * self.shard_count + shard)
    }

    fn build_item(&mut self, time_ms: u64, account: AccountId, operation: Operation) -> VerifiedItem {
        let id = RequestId::new(time_ms - self.rng.random_range(100..250), self.rng.random());
        let request =
            Request { key: RequestKey { account, id }, expires_at_ms: None, reference: None, operation };
        let signed = SignedRequest { request, public_key: KEY, signature: Signature([0; 64]) };
        assume_verified(Item::Request(signed))
    }

    fn get_event(&self) -> EventId {
        EventId { issuer: self.population.get_wallet_id(0), number: 0 }
    }

    fn build_issues(&mut self) -> Vec<VerifiedItem> {
        let terms = TicketTerms { face_price: 1, royalty_bps: 0, resale_cap: 1 };
        let first_seats = (0..self.seat_count).step_by(MAX_SEATS_PER_ISSUE as usize);
        let build_issue = |first_seat| {
            let range = SeatRange { first_seat, seat_count: MAX_SEATS_PER_ISSUE, terms, opens_at_ms: 0 };
            self.build_item(
                START_TIME_MS,
                self.get_event().issuer,
                Operation::IssueTickets { event_number: 0, range },
            )
        };
        first_seats.map(build_issue).collect()
    }

    fn build_request(&mut self, time_ms: u64, shard: u32) -> VerifiedItem {
        let operation = if self.seat_count == 0 {
            let destination = self.rng.random_range(0..self.shard_count);
            Operation::Transfer { to: self.choose_wallet(destination), amount: self.rng.random_range(1..500) }
        } else {
            let (event, seat) = (self.get_event(), self.rng.random_range(0..self.seat_count));
            Operation::Purchase {
                seller: event.issuer,
                event,
                seats: SeatChoice::Named(vec![seat]),
                max_total: 1,
            }
        };
        let sender = self.choose_wallet(shard);
        self.build_item(time_ms, sender, operation)
    }
}

/// Returns the bundles of `block` with their destinations. Execution does not look at their proofs.
fn list_bundles(block: &ExecutedBlock) -> impl Iterator<Item = (ShardId, VerifiedItem)> {
    block.sent.iter().map(|(destination, run)| {
        let header = block.header.clone();
        let certificate =
            Certificate { header, descendants: vec![], signers: ValidatorSet(0), signatures: vec![] };
        let state = block.channel_states[destination.index()];
        let bundle = Bundle { certificate, state, path: MerklePath::default(), run: run.clone() };
        (*destination, assume_verified(Item::Bundle(Box::new(bundle))))
    })
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let parse = |index, default| std::env::args().nth(index).map_or(Ok(default), |text| text.parse::<u32>());
    let (shard_count, wallet_count) = (parse(1, 1)?, parse(2, 1_875_000)?);
    let (block_size, block_count) = (parse(3, 16_000)?, parse(4, 400)?);
    if !shard_count.is_power_of_two() {
        return Err(format!("SHARDS must be a power of two, got {shard_count}").into());
    }
    let population =
        Population { seed: 1, wallet_count, initial_balance: 100_000_000, promoter_accounts: vec![] };
    let genesis = Genesis {
        created_at_ms: START_TIME_MS,
        population: Some(population.clone()),
        ..build_genesis(shard_count as u16, 10)
    };
    let network = Arc::new(Network::new(genesis)?);
    let store = Arc::new(WalletStore(population.clone()));
    let open = |shard| Executor::open(network.clone(), shard, store.clone(), CacheConfig::default());
    let mut executors: Vec<Executor> = network.shards().map(open).collect();
    let mut queues: Vec<Vec<VerifiedItem>> = vec![Vec::new(); executors.len()];
    let mut traffic =
        Traffic { population, shard_count, seat_count: parse(5, 0)?, rng: ChaCha8Rng::seed_from_u64(1) };
    queues[0] = traffic.build_issues();

    let (mut block_times, mut flush_time) = (Vec::new(), Duration::ZERO);
    for block_index in 1..=u64::from(block_count) {
        let timestamp_ms = START_TIME_MS + block_index * BLOCK_INTERVAL_MS;
        for (shard, executor) in executors.iter_mut().enumerate() {
            let mut items = std::mem::take(&mut queues[shard]);
            items.extend((0..block_size).map(|_| traffic.build_request(timestamp_ms, shard as u32)));
            let items: Vec<_> = items.iter().map(|item| (ValidatorIndex(0), item)).collect();
            let start = Instant::now();
            let execution = executor.execute(BlockInput {
                timestamp_ms,
                eligible: ValidatorSet(1),
                position: &[],
                summary: Default::default(),
                items: &items,
            });
            block_times.push(start.elapsed());
            for block in &execution.blocks {
                assert_eq!(block.refusals, []);
                list_bundles(block).for_each(|(destination, item)| queues[destination.index()].push(item));
            }
            if let Some(mut changes) = execution.snapshot {
                let start = Instant::now();
                changes.rows.visit_sorted(&mut |key, value| {
                    _ = std::hint::black_box((key.last().copied(), value.and_then(<[u8]>::last).copied()))
                });
                flush_time += start.elapsed();
                executor.confirm_flush(changes.height);
            }
        }
    }

    let request_count = f64::from(block_size.max(1)) * block_times.len() as f64;
    let to_micros = |time: Duration| time.as_secs_f64() * 1e6;
    let total_time: Duration = block_times.iter().sum();
    block_times.sort();
    println!("execute: {:.3} us per request", to_micros(total_time) / request_count);
    println!("sort for flush: {:.3} us per request", to_micros(flush_time) / request_count);
    for percent in [50, 99, 100] {
        println!(
            "block p{percent}: {:.0} us",
            to_micros(block_times[(block_times.len() - 1) * percent / 100])
        );
    }
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    status.lines().filter(|line| line.starts_with("VmHWM")).for_each(|line| println!("{line}"));
    Ok(())
}
