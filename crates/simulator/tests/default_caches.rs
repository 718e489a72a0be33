//! Measures the heap of each cache at its default size, which a simulated run is too short to fill.

use std::sync::Arc;

use mojave_crypto::{Digest, PublicKey, Signature};
use mojave_execution::{BlockInput, Executor};
use mojave_simulator::{CountingAllocator, measure_retained_bytes};
use mojave_state::keys::{ACCOUNT_TABLE, RowKey};
use mojave_state::{Bucket, BucketTable, CacheConfig, Seals, State};
use mojave_types::storage::StateReader;
use mojave_types::testing::{assume_verified, build_genesis};
use mojave_types::*;

#[global_allocator]
static ALLOCATOR: CountingAllocator<std::alloc::System> = CountingAllocator(std::alloc::System);

const KEY: PublicKey = PublicKey([1; 32]);
const ROWS_PER_BLOCK: u32 = 20_000;
const START_TIME_MS: u64 = 1_800_000_000_000;

/// Has every account, and no other row.
struct MockStore;

impl StateReader for MockStore {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        let account_key = RowKey::for_account(Bucket::new(BucketId(0), true).partition, get_account_id(0));
        let is_account =
            key.len() == account_key.as_bytes().len() && RowKey::from_bytes(key).get_table() == ACCOUNT_TABLE;
        is_account.then(|| encode(&Account::new(1000, KEY, None)))
    }

    fn scan(&self, _: &[u8], _: &[u8], _: &mut dyn FnMut(&[u8], &[u8]) -> bool) {}
}

fn build_population() -> Population {
    Population {
        seed: 1,
        wallet_count: 2 * ROWS_PER_BLOCK,
        initial_balance: 1000,
        promoter_accounts: Vec::new(),
    }
}

fn get_account_id(index: u32) -> AccountId {
    build_population().get_wallet_id(index)
}

fn create_network() -> Arc<Network> {
    let genesis =
        Genesis { created_at_ms: START_TIME_MS, population: Some(build_population()), ..build_genesis(1, 4) };
    Arc::new(Network::new(genesis).expect("the genesis is valid"))
}

/// Returns the heap of a state after `block_count` flushed blocks. `add_row` takes the row's index and the ledger time.
fn measure_state_mib(block_count: u32, add_row: impl Fn(&mut State, u32, u64)) -> u64 {
    let buckets = (0..BUCKET_COUNT as u16).map(|index| {
        let mut bucket = Bucket::new(BucketId(index), true);
        // This is too many accounts to preload.
        bucket.summary.account_count = 100_000_000;
        bucket
    });
    let (buckets, seals) =
        (BucketTable::new(buckets.collect()), Seals::load(&create_network(), ShardId(0), &MockStore));
    let mut state = State::open(Arc::new(MockStore), CacheConfig::default(), buckets, seals, Height(0));
    for block_index in 0..block_count {
        let (height, time_ms) =
            (state.journal.get_open_height(), START_TIME_MS + 100 * u64::from(block_index));
        (0..ROWS_PER_BLOCK)
            .for_each(|offset| add_row(&mut state, block_index * ROWS_PER_BLOCK + offset, time_ms));
        state.journal.finish_block();
        state.journal.undo.remove_oldest();
        state.journal.take_changes();
        state.confirm_flush(height);
        state.evict(time_ms);
    }
    measure_retained_bytes(state) >> 20
}

/// The lower bound shows that the workload has filled the cache.
#[track_caller]
fn assert_within_budget(size_mib: u64, budget_mib: u64) {
    let expected = budget_mib / 2..=budget_mib + budget_mib / 8;
    assert!(expected.contains(&size_mib), "the heap has {size_mib} MiB, expected {expected:?}");
}

#[test]
fn default_account_cache_stays_within_its_budget() {
    let size_mib = measure_state_mib(400, |state, index, _| {
        let id = get_account_id(index);
        assert!(state.accounts.load(&state.buckets, id.bucket(), id).is_some());
    });
    assert_within_budget(size_mib, 256);
}

#[test]
fn default_record_cache_stays_within_its_budget() {
    // No record reaches `record_age_ms`.
    let size_mib = measure_state_mib(200, |state, index, time_ms| {
        let key = RequestKey { account: get_account_id(index), id: RequestId::new(time_ms, index.into()) };
        let (digest, height) = (Digest::default(), state.journal.get_open_height());
        let record = Record { digest, status: Status::Settled, height, next_hop: None, seats: Vec::new() };
        state.records.insert(
            &mut state.buckets,
            &mut state.journal,
            key.account.bucket(),
            key,
            &record,
            None,
        );
    });
    assert_within_budget(size_mib, 192);
}

#[test]
fn default_row_cache_stays_within_its_budget() {
    let write_ticket = |state: &mut State, seat, _| {
        let holder = get_account_id(seat);
        let ticket = TicketId { event: EventId { issuer: holder, number: 0 }, seat };
        let key = RowKey::for_ticket(state.buckets[holder.bucket()].partition, holder, ticket);
        state.rows.write(&mut state.buckets, &mut state.journal, holder.bucket(), key, Some(&[0_u8; 24]));
    };
    // An eviction empties this cache, so its size oscillates.
    let sizes_mib = (10..=50).step_by(10).map(|block_count| measure_state_mib(block_count, write_ticket));
    assert_within_budget(sizes_mib.max().unwrap(), 64);
}

#[test]
fn default_row_cache_stays_within_its_budget_with_hashed_rows() {
    let write_sale_row = |state: &mut State, index, _| {
        let account = get_account_id(index);
        let key = RowKey::for_sale_row(state.buckets[account.bucket()].partition, &(account, index));
        state.rows.write(&mut state.buckets, &mut state.journal, account.bucket(), key, Some(&[0_u8; 24]));
    };
    let sizes_mib = (10..=50).step_by(10).map(|block_count| measure_state_mib(block_count, write_sale_row));
    assert_within_budget(sizes_mib.max().unwrap(), 64);
}

/// Returns the heap of an executor after 80 blocks of transfers within `version_retention_ms`.
fn measure_executor_mib(version_bytes: usize) -> u64 {
    // Without a preload, it reads each account with `get`.
    let config = CacheConfig { account_bytes: 0, version_bytes, ..CacheConfig::default() };
    let mut executor = Executor::open(create_network(), ShardId(0), Arc::new(MockStore), config);
    for timestamp_ms in START_TIME_MS..START_TIME_MS + 80 {
        let build_transfer = |index| {
            let key = RequestKey { account: get_account_id(index), id: RequestId::new(timestamp_ms, 0) };
            let operation = Operation::Transfer { to: get_account_id(ROWS_PER_BLOCK + index), amount: 1 };
            let request = Request { key, expires_at_ms: None, reference: None, operation };
            assume_verified(Item::Request(SignedRequest {
                request,
                public_key: KEY,
                signature: Signature([0; 64]),
            }))
        };
        let transfers: Vec<_> = (0..ROWS_PER_BLOCK).map(build_transfer).collect();
        let items: Vec<_> = transfers.iter().map(|item| (ValidatorIndex(0), item)).collect();
        executor.execute(BlockInput {
            timestamp_ms,
            eligible: ValidatorSet::full(4),
            position: &[],
            summary: Default::default(),
            items: &items,
        });
    }
    measure_retained_bytes(executor) >> 20
}

#[test]
fn default_undo_log_stays_within_its_budget_and_spare_capacity() {
    let size_mib = measure_executor_mib(CacheConfig::default().version_bytes) - measure_executor_mib(0);
    // The budget of 32 MiB counts entries, and `UndoLog::finish_block` reserves a quarter more.
    assert!((32..=40).contains(&size_mib), "the undo log has {size_mib} MiB");
}
