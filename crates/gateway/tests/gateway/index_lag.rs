//! History from an index that trails the ledger, on a gateway that has just started.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

use mojave_client::{ClientConfig, ClientError};
use mojave_gateway::GatewayConfig;
use mojave_indexer::{BlockSource, DatabaseLocation, IndexReader, IndexWriter, Indexer};
use mojave_types::*;
use tempfile::TempDir;

use crate::fixture::{Fixture, wait_until};
use crate::mock_committee::{ShardState, start_committee, start_committees, start_first_committee};

const MINUTE_MS: u64 = 60_000;

/// The only block of shard 0 that is not pruned.
struct SingleBlock(BlockHeader);

impl BlockSource for SingleBlock {
    fn fetch_blocks(&self, shard: ShardId, height: Height) -> Result<Vec<CertifiedBlock>, ClientError> {
        if shard == ShardId(0) && height < self.0.height {
            return Err(ClientError::BlocksUnavailable { shard, height, next_height: Some(self.0.height) });
        }
        if (shard, height) != (ShardId(0), self.0.height) {
            std::thread::sleep(Duration::from_millis(50));
            return Err(ClientError::Timeout { last_refusal: None });
        }
        let header = self.0.clone();
        let certificate =
            Certificate { header, descendants: vec![], signers: ValidatorSet(0), signatures: vec![] };
        Ok(vec![CertifiedBlock { certificate, events: vec![], entries: vec![] }])
    }

    fn fetch_newest_header(&self, _: ShardId) -> Option<BlockHeader> {
        None
    }
}

fn get_wall_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

/// Starts a gateway on an index that ends with a block of shard 0 at height 1 and `ledger_time_ms`.
fn start_gateway(network: Arc<Network>, ledger_time_ms: u64, max_lag_s: u64) -> (Fixture, TempDir) {
    let config = GatewayConfig { max_index_lag: Duration::from_secs(max_lag_s), ..Default::default() };
    start_indexed_gateway(network, ledger_time_ms, config)
}

pub fn start_indexed_gateway(
    network: Arc<Network>,
    ledger_time_ms: u64,
    config: GatewayConfig,
) -> (Fixture, TempDir) {
    let directory = tempfile::tempdir().unwrap();
    let location = DatabaseLocation::Sqlite(directory.path().join("index.sqlite"));
    let header = BlockHeader { height: Height(1), parent: network.id, ledger_time_ms, ..Default::default() };
    let writer = IndexWriter::open(&location, &network).unwrap();
    let _indexer = Indexer::start(Arc::new(SingleBlock(header)), writer);
    let index = IndexReader::open(location, &network).unwrap();
    wait_until(|| index.get_status().unwrap().shards[0].height == Height(1));
    let config = GatewayConfig { index: Some(index), ..config };
    (Fixture::connect(network, ClientConfig::default(), config).unwrap(), directory)
}

/// Returns the statuses of a statement of `account`, a ticket's history and the feed.
fn list_statuses(fixture: &Fixture, account: AccountId) -> [u16; 3] {
    let paths = [
        format!("/v1/accounts/{account}/statement"),
        format!("/v1/events/{account}/1/seats/1/history"),
        "/v1/changes".to_owned(),
    ];
    paths.map(|path| fixture.get_path(&path).status)
}

fn get_lag_ms(fixture: &Fixture) -> u64 {
    fixture.get_path("/v1/index").body["lag_ms"].as_u64().unwrap()
}

#[test]
fn outdated_index_is_refused_from_the_first_call() {
    let now_ms = get_wall_time_ms();
    for (description, indexed_ms, newest_ms) in [
        ("busy ledger", now_ms - 5 * MINUTE_MS, now_ms),
        ("idle ledger", now_ms - 5 * MINUTE_MS - 1, now_ms - 5 * MINUTE_MS),
        ("slow wall clock", now_ms - 1000, now_ms + 5 * MINUTE_MS),
        ("stopped ledger time", now_ms + 60 * MINUTE_MS, now_ms + 60 * MINUTE_MS),
    ] {
        let (network, state) = start_committee();
        state.lock().unwrap().header.height = Height(2);
        state.lock().unwrap().header.ledger_time_ms = newest_ms;
        let (fixture, _directory) = start_gateway(network, indexed_ms, 10);
        assert_eq!(list_statuses(&fixture, AccountId([1; 16])), [503; 3], "{description}");
        assert!(get_lag_ms(&fixture) >= 5 * MINUTE_MS, "{description}");
    }
}

#[test]
fn idle_time_is_not_lag() {
    let (network, state) = start_committee();
    let (fixture, _directory) = start_gateway(network, 0, 600);
    assert_eq!((list_statuses(&fixture, AccountId([1; 16])), get_lag_ms(&fixture)), ([200; 3], 0));
    state.lock().unwrap().header =
        BlockHeader { height: Height(2), ledger_time_ms: get_wall_time_ms(), ..Default::default() };
    wait_until(|| get_lag_ms(&fixture) > 0);
    assert_eq!(list_statuses(&fixture, AccountId([1; 16])), [200; 3]);
}

#[test]
fn index_is_refused_while_no_quorum_can_confirm_it() {
    let (network, state) = start_committee();
    let (fixture, _directory) = start_gateway(network, 0, 1);
    assert_eq!(list_statuses(&fixture, AccountId([1; 16])), [200; 3]);
    drop(state);
    wait_until(|| list_statuses(&fixture, AccountId([1; 16])) == [503; 3]);
}

#[test]
fn lag_covers_a_block_that_no_sample_has_shown() {
    // With a ledger time that is ahead, the indexed block seems 10 minutes younger than it is.
    for lead_ms in [0, 10 * MINUTE_MS] {
        let (network, state) = start_committee();
        let ledger_time_ms = get_wall_time_ms() + lead_ms;
        state.lock().unwrap().header.ledger_time_ms = ledger_time_ms;
        let (fixture, _directory) = start_gateway(network, ledger_time_ms, 10);
        wait_until(|| get_lag_ms(&fixture) == 0);
        state.lock().unwrap().header.height = Height(2);
        let certified_at = Instant::now();
        std::thread::sleep(Duration::from_millis(10));
        let age_ms = certified_at.elapsed().as_millis() as u64;
        let lag_ms = get_lag_ms(&fixture);
        assert!(lag_ms >= age_ms, "lag_ms is {lag_ms} for a block that is {age_ms} ms old");
    }
}

#[test]
fn outdated_index_serves_only_the_periods_before_its_watermark() {
    let (network, state) = start_committee();
    state.lock().unwrap().header.height = Height(2);
    let (fixture, _directory) = start_gateway(network, 1000, 10);
    assert_eq!(fixture.get_path("/v1/index").body["watermark_ms"], 1000);
    let read_period = |query: &str| {
        fixture.get_path(&format!("/v1/accounts/{}/statement?{query}&timeout_ms=25000", AccountId([1; 16])))
    };
    assert_eq!(read_period("until_ms=999").body["is_final"], true);
    let [near_ms, distant_ms] = [5, 60].map(|minutes| get_wall_time_ms() + minutes * MINUTE_MS);
    for (query, status, expected) in [
        ("until_ms=1000".to_owned(), 503, "complete only before 1000"),
        (format!("until_ms={near_ms}"), 503, "in the future"),
        (format!("since_ms=0&until_ms={distant_ms}"), 400, "in the future"),
        (format!("until_ms={distant_ms}"), 503, "behind shard"),
    ] {
        let response = read_period(&query);
        assert!(
            response.status == status && response.body.to_string().contains(expected),
            "{}",
            response.body
        );
    }
}

#[test]
fn past_balance_waits_for_an_index_within_the_allowed_lag() {
    let (network, state) = start_committee();
    let ledger_time_ms = get_wall_time_ms();
    let first = BlockHeader { height: Height(1), parent: network.id, ledger_time_ms, ..Default::default() };
    let second = BlockHeader { height: Height(2), parent: first.compute_hash(), ..first };
    state.lock().unwrap().header = second.clone();
    state.lock().unwrap().account = Some(Account::new(7, network.genesis.accounts[0].key, None));
    let (fixture, directory) = start_gateway(network.clone(), ledger_time_ms, 600);
    let location = DatabaseLocation::Sqlite(directory.path().join("index.sqlite"));
    let indexer = std::thread::spawn(move || {
        std::thread::sleep(Duration::from_secs(5));
        let writer = IndexWriter::open(&location, &network).unwrap();
        Indexer::start(Arc::new(SingleBlock(second)), writer)
    });
    let response = fixture.get_path(&format!("/v1/accounts/{}/balance?time_ms=1", AccountId([1; 16])));
    indexer.join().unwrap();
    assert_eq!(response.body["balance"], "7", "{}", response.body);
}

#[test]
fn past_balance_is_served_if_a_read_of_the_account_takes_3_s() {
    let (network, state) = start_committee();
    state.lock().unwrap().account = Some(Account::new(7, network.genesis.accounts[0].key, None));
    state.lock().unwrap().account_delay = Duration::from_secs(3);
    let (fixture, _directory) = start_gateway(network, 2, 600);
    let response = fixture.get_path(&format!("/v1/accounts/{}/balance?time_ms=1", AccountId([1; 16])));
    assert_eq!(response.body["balance"], "7", "{}", response.body);
}

#[test]
fn statement_is_served_beside_a_stopped_shard_if_reads_take_3_s() {
    let (network, state) = start_first_committee(2);
    state.lock().unwrap().account_delay = Duration::from_secs(3);
    state.lock().unwrap().read_delay = Duration::from_secs(3);
    let (fixture, _directory) = start_gateway(network, 0, 600);
    wait_until(|| list_statuses(&fixture, AccountId([0; 16])) == [200, 503, 503]);
}

#[test]
fn current_index_of_an_idle_ledger_is_served_if_reads_take_3_s() {
    let (network, state) = start_committee();
    state.lock().unwrap().read_delay = Duration::from_secs(3);
    let (fixture, _directory) = start_gateway(network, 0, 1);
    wait_until(|| fixture.get_path("/v1/changes").status == 200);
}

/// The index is current, and reads of shard 1 take 12 s, which exceeds a call's timeout. Any further shards are stopped.
pub fn start_gateway_with_slow_shard(
    shard_count: u16,
    max_lag_s: u64,
) -> (Fixture, TempDir, Arc<Mutex<ShardState>>) {
    let (network, state) = start_committees(shard_count, &[ShardId(0), ShardId(1)]);
    state.lock().unwrap().header.height = Height(0);
    state.lock().unwrap().slow_shard = Some((ShardId(1), Duration::from_secs(12)));
    let (fixture, directory) = start_gateway(network, 0, max_lag_s);
    wait_until(|| fixture.get_path("/v1/overview").body["shards"][1]["height"] == 0);
    // The gateway's next sample records that quorum.
    std::thread::sleep(Duration::from_secs(2));
    (fixture, directory, state)
}

#[test]
fn slow_shard_fails_no_call_that_does_not_need_it() {
    let (fixture, _directory, _state) = start_gateway_with_slow_shard(2, 10);
    let paths = [format!("/v1/accounts/{}/statement", AccountId([0; 16])), "/v1/index".to_owned()];
    assert_eq!(paths.map(|path| fixture.get_path(&path).status), [200; 2]);
}

#[test]
fn stopped_shard_is_reported_without_a_wait_for_a_slow_shard() {
    let (fixture, _directory, _state) = start_gateway_with_slow_shard(3, 10);
    let owners = Ownership::for_genesis(3).owners;
    let mut accounts = (0..=u8::MAX).map(|byte| AccountId([byte; 16]));
    let account = accounts.find(|account| owners[account.bucket().index()] == ShardId(2)).unwrap();
    assert_eq!(list_statuses(&fixture, account), [503; 3]);
}

#[test]
fn past_balance_does_not_await_another_shard() {
    let (fixture, _directory, state) = start_gateway_with_slow_shard(2, 1);
    state.lock().unwrap().account = Some(Account::new(7, fixture.network.genesis.accounts[0].key, None));
    state.lock().unwrap().header.height = Height(2);
    let response = fixture.get_path(&format!("/v1/accounts/{}/balance?time_ms=1", AccountId([0; 16])));
    assert!(response.body.to_string().contains("behind the shard of account"), "{}", response.body);
}

#[test]
fn long_polls_hold_no_slot_while_they_await_a_slow_shard() {
    let (fixture, _directory, _state) = start_gateway_with_slow_shard(2, 10);
    let poll_feed = || fixture.get_path("/v1/changes?wait_ms=1&timeout_ms=25000").status;
    let statuses = std::thread::scope(|scope| {
        [(); 40].map(|()| scope.spawn(poll_feed)).map(|thread| thread.join().unwrap())
    });
    assert_eq!(statuses, [200; 40]);
}
