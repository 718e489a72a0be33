//! A network in which the test orders every item.
//!
//! Each shard has two replicas. The primary has default caches and flushes at once. The secondary has no cache
//! budget, flushes late and restarts. Their headers must be equal, and `mojave-checker` checks the whole history.

mod replica;
mod requests;
mod restore;

use std::collections::BTreeMap;
use std::sync::Arc;

use mojave_checker::{BlockLog, CheckOptions, History, check_history};
use mojave_crypto::{Digest, hash_bulk};
use mojave_execution::{CacheConfig, ExecutedBlock, Executor, StoreReads};
use mojave_types::testing::{assume_verified, build_genesis, certify_header};
use mojave_types::*;

pub use self::replica::{Commit, Replica, Rows};
pub use self::requests::*;

pub const START_TIME_MS: u64 = 1_800_000_000_000;
pub const INITIAL_BALANCE: Amount = 100_000;
/// The ledger time between consecutive commits.
const COMMIT_INTERVAL_MS: u64 = 5;

pub struct TestShard {
    pub primary: Replica,
    pub secondary: Replica,
    pub blocks: Vec<ExecutedBlock>,
    commits: Vec<Commit>,
    /// The previous read of the secondary, with its expected answer, after one attempt and the job that followed.
    suspended_read: Option<(Height, Query, Answer, StoreReads)>,
}

pub struct TestNetwork {
    pub network: Arc<Network>,
    pub shards: Vec<TestShard>,
    pub history: History,
    pub now_ms: u64,
    /// Indexed by shard: how far its ledger time is behind `now_ms`.
    pub clock_lags_ms: Vec<u64>,
    /// Whether exporters attest to a digest and a size, as in the released fixtures. Real validators attest to zeros.
    pub attests_scanned_manifests: bool,
    request_count: u64,
    exports: BTreeMap<MoveId, Rows>,
}

/// Returns a genesis with wallets `0..wallet_count`, where wallet i starts on shard i modulo `shard_count`, and a
/// promoter with 2,000 seats in bucket 1.
pub fn build_test_genesis(shard_count: u16, wallet_count: u32) -> Genesis {
    let promoter = PromoterAccount { bucket: BucketId(1), ticket_count: 2000, extra_wallet_count: 3 };
    let population = Population {
        seed: 7,
        wallet_count,
        initial_balance: INITIAL_BALANCE,
        promoter_accounts: vec![promoter],
    };
    Genesis { created_at_ms: START_TIME_MS, population: Some(population), ..build_genesis(shard_count, 4) }
}

/// Reads as a validator does, with a job between attempts.
fn finish_read(
    executor: &mut Executor,
    height: Height,
    query: &Query,
    mut reads: StoreReads,
) -> Option<Answer> {
    loop {
        let read = |executor: &mut Executor| executor.read(height, query);
        match storage::forbid_blocking_reads(|| executor.try_read(&mut reads, read)) {
            Some(answer) => return answer,
            None => reads.read_misses(),
        }
    }
}

impl TestNetwork {
    pub fn new(shard_count: u16) -> Self {
        Self::with_parameters(shard_count, Parameters::default())
    }

    pub fn with_protocol(shard_count: u16, protocol_version: ProtocolVersion) -> Self {
        Self::from_genesis(Genesis { protocol_version, ..build_test_genesis(shard_count, 24) })
    }

    pub fn with_parameters(shard_count: u16, parameters: Parameters) -> Self {
        Self::from_genesis(Genesis { parameters, ..build_test_genesis(shard_count, 24) })
    }

    pub fn from_genesis(genesis: Genesis) -> Self {
        let network = Arc::new(Network::new(genesis).unwrap());
        let mut test = Self {
            shards: Vec::new(),
            history: History::default(),
            now_ms: START_TIME_MS,
            clock_lags_ms: Vec::new(),
            attests_scanned_manifests: false,
            request_count: 0,
            exports: BTreeMap::new(),
            network: network.clone(),
        };
        network.shards().for_each(|_| _ = test.start_added_shard(network.clone()));
        test
    }

    /// Starts the replicas of the next shard of `network`, and returns that shard.
    pub fn start_added_shard(&mut self, network: Arc<Network>) -> u16 {
        let shard = ShardId(self.shards.len() as u16);
        let no_cache = CacheConfig {
            account_bytes: 0,
            record_bytes: 0,
            record_age_ms: 0,
            row_bytes: 0,
            version_retention_ms: 8 * COMMIT_INTERVAL_MS,
            ..CacheConfig::default()
        };
        self.shards.push(TestShard {
            primary: Replica::new(&network, shard, CacheConfig::default()),
            secondary: Replica::new(&network, shard, no_cache.clone()),
            blocks: Vec::new(),
            commits: Vec::new(),
            suspended_read: None,
        });
        self.clock_lags_ms.push(0);
        self.network = network;
        shard.0
    }

    pub fn get_executor(&mut self, shard: u16) -> &mut Executor {
        &mut self.shards[usize::from(shard)].primary.executor
    }

    /// Commits `items`, all from validator 0, and returns the new blocks.
    pub fn commit(&mut self, shard: u16, items: Vec<Item>) -> &[ExecutedBlock] {
        self.commit_from(shard, items.into_iter().map(|item| (ValidatorIndex(0), item)).collect())
    }

    pub fn commit_from(&mut self, shard: u16, items: Vec<(ValidatorIndex, Item)>) -> &[ExecutedBlock] {
        self.now_ms += COMMIT_INTERVAL_MS;
        let verify = |(author, item): (ValidatorIndex, Item)| (author, assume_verified(item));
        let timestamp_ms = self.now_ms - self.clock_lags_ms[usize::from(shard)];
        let commit = Commit { timestamp_ms, items: items.into_iter().map(verify).collect() };
        let state = &mut self.shards[usize::from(shard)];
        let first_index = state.blocks.len();
        state.blocks.extend(state.primary.execute(&commit, &self.exports));
        state.commits.push(commit);
        state.primary.flush_snapshot();
        for task in state.primary.executor.list_move_tasks(ValidatorIndex(0)) {
            if let MoveTask::Export { id, partition, height, records_from_ms, .. } = task
                && !self.exports.contains_key(&id)
            {
                assert_eq!(height, state.primary.executor.get_height());
                let record_watermarks_ms = vec![(partition, records_from_ms)];
                let residue = storage::Watermarks { watermark_ms: 0, record_watermarks_ms };
                let mut rows = state.primary.read_partitions(&[partition]);
                rows.0.retain(|(key, _)| !residue.is_expired(key));
                self.exports.insert(id, rows);
            }
        }
        if state.secondary.pending_flushes.len() > 1 {
            state.secondary.flush_snapshot();
        }
        self.catch_up_secondary(shard);
        &self.shards[usize::from(shard)].blocks[first_index..]
    }

    fn catch_up_secondary(&mut self, shard: u16) {
        let state = &mut self.shards[usize::from(shard)];
        for commit in &state.commits[state.secondary.count_commits()..] {
            for block in state.secondary.execute(commit, &self.exports) {
                let expected = &state.blocks[block.header.height.0 as usize - 1];
                assert_eq!(block.header, expected.header);
                assert_eq!((&block.refusals, &block.sent), (&expected.refusals, &expected.sent));
            }
        }
        let [primary, secondary] = [&state.primary.executor, &state.secondary.executor];
        if secondary.get_error().is_some() {
            return;
        }
        assert_eq!(primary.get_tick_deadline_ms(), secondary.get_tick_deadline_ms());
        assert_eq!(primary.get_hold_end_ms(), secondary.get_hold_end_ms());
        assert_eq!(primary.list_move_tasks(ValidatorIndex(1)), secondary.list_move_tasks(ValidatorIndex(1)));
    }

    pub fn restart_secondary(&mut self, shard: u16) {
        self.shards[usize::from(shard)].secondary.restart();
        self.catch_up_secondary(shard);
    }

    pub fn sync_secondary(&mut self, shard: u16) {
        let state = &mut self.shards[usize::from(shard)];
        state.secondary.sync_state(&state.primary);
        self.catch_up_secondary(shard);
    }

    /// Returns what a relayer would propose on `destination`, with the segments from `first_sequence`.
    pub fn build_bundle(
        &mut self,
        source: u16,
        destination: u16,
        first_sequence: u64,
        max_bytes: usize,
    ) -> Item {
        let state = &mut self.shards[usize::from(source)];
        let block = state.blocks.last().unwrap();
        let channel_state = block.channel_states[usize::from(destination)];
        let run = state.primary.executor.get_segments(&channel_state, first_sequence, max_bytes).unwrap();
        assert_eq!(
            Some(&run),
            state.secondary.executor.get_segments(&channel_state, first_sequence, max_bytes).as_ref()
        );
        let bundle = Bundle {
            certificate: certify_header(&self.network, block.header.clone()),
            state: channel_state,
            path: block.channel_tree.build_path(destination.into()),
            run,
        };
        bundle.verify_contents(ShardId(destination)).unwrap();
        Item::for_bundle(Box::new(bundle), &self.network)
    }

    /// Returns a bundle if `destination` lacks a segment or an acknowledgement of `source`.
    pub fn build_missing_bundle(&mut self, source: u16, destination: u16) -> Option<Item> {
        (!self.get_executor(destination).get_network().is_retired(ShardId(source))).then_some(())?;
        (!self.get_executor(source).get_network().is_retired(ShardId(destination))).then_some(())?;
        (usize::from(source) < self.get_executor(destination).get_network().shard_count()).then_some(())?;
        let sender = self.get_executor(source).get_channel_progress(ShardId(destination));
        let receiver = self.get_executor(destination).get_channel_progress(ShardId(source));
        (receiver.next_missing < sender.sent_count || receiver.acknowledged_count < sender.received_count)
            .then(|| self.build_bundle(source, destination, receiver.next_missing, MAX_BUNDLE_SEGMENT_BYTES))
    }

    /// Commits one missing bundle and returns whether there was one.
    pub fn relay(&mut self, source: u16, destination: u16) -> bool {
        let bundle = self.build_missing_bundle(source, destination);
        bundle.map(|bundle| _ = self.commit(destination, vec![bundle])).is_some()
    }

    pub fn create_staged_attestation(&mut self, shard: u16, id: MoveId) -> Attestation {
        match self.get_executor(shard).get_checkpoint_status(ValidatorIndex(0)).staged_roots.contains_key(&id)
        {
            true => Attestation::StagedWithRoot { id, manifest_root: hash_bulk(&encode(&id)) },
            false => Attestation::Staged { id },
        }
    }

    /// Returns the attestations that `validator` owes.
    pub fn list_attestations(&mut self, shard: u16, validator: u8) -> Vec<(ValidatorIndex, Item)> {
        let tasks = self.get_executor(shard).list_move_tasks(ValidatorIndex(validator));
        let attest = |task| match task {
            MoveTask::Export { id, needs_attestation: true, .. } => {
                let manifest = if self.attests_scanned_manifests {
                    let bytes = encode(&self.exports[&id].0);
                    ManifestId { digest: hash_bulk(&bytes), size_bytes: bytes.len() as u64 }
                } else {
                    ManifestId { digest: Digest([0; 32]), size_bytes: 0 }
                };
                Some(Attestation::Exported { id, manifest })
            }
            MoveTask::Stage { id, needs_attestation: true, .. } => {
                Some(self.create_staged_attestation(shard, id))
            }
            _ => None,
        };
        let attestations = tasks.into_iter().filter_map(attest);
        attestations.map(|attestation| (ValidatorIndex(validator), Item::Attestation(attestation))).collect()
    }

    /// Commits the attestations of all validators and returns whether there were any.
    pub fn attest(&mut self, shard: u16) -> bool {
        let items: Vec<_> = (0..4).flat_map(|validator| self.list_attestations(shard, validator)).collect();
        !items.is_empty() && !self.commit_from(shard, items).is_empty()
    }

    /// Commits the attestations of the source `shard`, and returns whether there were any exactly if its protocol needs them.
    pub fn finish_exports(&mut self, shard: u16) -> bool {
        self.get_executor(shard).get_protocol().sends_manifest_with_snapshot != self.attest(shard)
    }

    /// Relays, attests and ticks among `shards` until nothing is due. An idle network must get there.
    pub fn drain_shards(&mut self, shards: &[u16]) {
        for _ in 0..1000 {
            let mut has_progressed = false;
            for &shard in shards {
                for &source in shards {
                    has_progressed |= self.relay(source, shard);
                }
                has_progressed |= self.attest(shard);
                let ledger_time_ms = self.now_ms - self.clock_lags_ms[usize::from(shard)];
                let executor = self.get_executor(shard);
                let deadlines = [executor.get_tick_deadline_ms(), executor.get_hold_end_ms()];
                if deadlines.into_iter().flatten().any(|time_ms| time_ms <= ledger_time_ms) {
                    self.commit(shard, vec![Item::Tick]);
                    has_progressed = true;
                }
            }
            if !has_progressed {
                return;
            }
        }
        panic!("shards {shards:?} are not idle after 1000 rounds");
    }

    pub fn drain(&mut self) {
        self.drain_shards(&(0..self.shards.len() as u16).collect::<Vec<_>>());
    }

    /// Reads both replicas at `height`, and records the answer for the checker.
    pub fn read_at(&mut self, shard: u16, height: Height, query: Query) -> Option<Answer> {
        let state = &mut self.shards[usize::from(shard)];
        let answer = state.primary.executor.read(height, &query)?;
        let secondary = &mut state.secondary.executor;
        let mut reads = StoreReads::default();
        secondary.try_read(&mut reads, |executor| executor.read(height, &query));
        reads.read_misses();
        // Commits, flushes and restarts happen while a read is suspended.
        let previous = state.suspended_read.replace((height, query.clone(), answer.clone(), reads));
        let current = (height, query.clone(), answer.clone(), StoreReads::default());
        for (height, query, expected, reads) in previous.into_iter().chain([current]) {
            if let Some(secondary_answer) = finish_read(secondary, height, &query, reads) {
                assert_eq!(secondary_answer, expected, "{query:?} at height {height}");
            }
        }
        if !matches!(answer, Answer::Refused(_)) {
            self.history.record_state(ShardId(shard), height, query, answer.clone());
        }
        Some(answer)
    }

    pub fn find_active_shard(&mut self, bucket: BucketId) -> Option<u16> {
        (0..self.shards.len() as u16).find(|shard| self.get_executor(*shard).check_route(bucket).is_ok())
    }

    /// Reads the newest state on the shard that executes the query's bucket, or else on the control shard.
    pub fn read(&mut self, query: Query) -> Answer {
        self.try_read(query).unwrap()
    }

    /// Like `read`, but returns `None` for a record that needs a witness.
    pub fn try_read(&mut self, query: Query) -> Option<Answer> {
        let shard = query.get_bucket().map_or(0, |bucket| self.find_active_shard(bucket).unwrap());
        let height = self.get_executor(shard).get_height();
        self.read_at(shard, height, query)
    }

    /// Drains the network, and lets the next snapshot of every shard pass.
    pub fn wait_for_snapshots(&mut self) {
        self.drain();
        self.now_ms += self.network.genesis.parameters.snapshot_interval_ms;
        for shard in 0..self.shards.len() as u16 {
            self.commit(shard, vec![Item::Tick]);
        }
        self.drain();
    }

    /// Drains the network and checks its history against the checker's model.
    pub fn verify_history(mut self) {
        self.drain();
        let mut log = BlockLog::default();
        for block in self.shards.iter().flat_map(|shard| &shard.blocks) {
            log.push(&CertifiedBlock {
                certificate: certify_header(&self.network, block.header.clone()),
                events: block.events.clone(),
                entries: block.entries.iter().collect(),
            });
        }
        let options = CheckOptions { use_threads: false, use_porcupine: false };
        let report = check_history(&self.network, &self.history, &log, options);
        assert!(report.passed, "{report}");
    }
}
