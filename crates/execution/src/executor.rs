//! The executor: turns each commit into blocks.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use mojave_crypto::{MerkleTree, hash_leaf};
use mojave_types::storage::{Partition, SharedReader};
use mojave_types::{
    BlockHeader, BucketId, ChannelState, Height, Item, Network, Parameters, Refusal, ShardId, SignedRequest,
    ValidatorIndex, encode, hash_events,
};

use crate::block::OpenBlock;
use crate::channels::Message;
use crate::ledger::Outcome;
use crate::query::Version;
use crate::shard_state::ShardState;
use crate::snapshot::SnapshotProgress;
use crate::state::{BucketStatus, State};
use crate::{BlockInput, CacheConfig, ExecutedBlock, Execution, RefusedItem, VerifiedItem};

/// The retry hint for a bucket that waits for its handoff.
const MIGRATING_RETRY_MS: u32 = 50;
/// The number of items whose accounts are loaded into the CPU cache together.
pub(crate) const TOUCH_BATCH_SIZE: usize = 64;

/// The deterministic state machine of one shard. It does no I/O but reads of the store.
pub struct Executor {
    pub(crate) network: Arc<Network>,
    pub(crate) shard: ShardId,
    pub(crate) shard_state: ShardState,
    pub(crate) state: State,
    pub(crate) snapshot_progress: SnapshotProgress,
    /// The readable heights in ascending order. The last is that of the newest block.
    pub(crate) versions: VecDeque<Version>,
    /// Copies that moves have made live and that no preload has been planned for.
    pub(crate) unloaded_copies: BTreeMap<BucketId, Partition>,

    // The remaining fields are empty between commits.
    pub(crate) block: OpenBlock,
    finished_blocks: Vec<ExecutedBlock>,
    /// Control messages from this shard to itself.
    pub(crate) local_messages: VecDeque<Message>,
    /// The outcome so far of the request being executed, whose record is written after its local hops.
    pub(crate) request_outcome: Option<Outcome>,
    /// The size of the segments that this commit took from the early windows.
    pub(crate) early_segment_bytes: usize,
    pub(crate) has_control_changed: bool,
}

impl Executor {
    /// Resumes from the snapshot in `store`, or from genesis if it has only the rows of `genesis::plan_rows`.
    pub fn open(network: Arc<Network>, shard: ShardId, store: SharedReader, config: CacheConfig) -> Self {
        let (shard_state, buckets) = ShardState::load(&network, shard, &*store);
        let header = &shard_state.header;
        let mut state = State::open(store, config, buckets, header.height, header.totals.held);
        state.preload_buckets();
        Self {
            network,
            shard,
            state,
            unloaded_copies: shard_state
                .incoming_moves
                .iter()
                .filter_map(|(id, state)| state.get_live_copy(*id))
                .collect(),
            snapshot_progress: SnapshotProgress::default(),
            versions: VecDeque::from([Version::new(&shard_state)]),
            shard_state,
            block: OpenBlock::default(),
            finished_blocks: Vec::new(),
            local_messages: VecDeque::new(),
            request_outcome: None,
            early_segment_bytes: 0,
            has_control_changed: false,
        }
    }

    pub fn execute(&mut self, input: BlockInput<'_>) -> Execution {
        self.advance_ledger_time(input.timestamp_ms);
        self.shard_state.header.eligible = input.eligible;
        self.shard_state.position = Some(input.position.to_vec());
        self.block.entries.reserve(2 * input.items.len());

        self.resume_early_segments();
        for items in input.items.chunks(TOUCH_BATCH_SIZE) {
            self.touch_accounts(items);
            for (author, item) in items {
                self.execute_item(*author, item);
            }
        }
        self.advance_incoming_moves();
        self.advance_outgoing_moves();
        self.report_load();
        self.deliver_local_messages();
        self.switch_epoch();
        self.finish_block();

        self.early_segment_bytes = 0;
        let snapshot = self.take_snapshot_if_due();
        self.prune_versions();
        self.state.evict(self.get_ledger_time_ms());
        Execution { blocks: std::mem::take(&mut self.finished_blocks), snapshot }
    }

    fn advance_ledger_time(&mut self, timestamp_ms: u64) {
        let previous_ms = self.get_ledger_time_ms();
        let ledger_time_ms = previous_ms.max(timestamp_ms);
        self.shard_state.header.ledger_time_ms = ledger_time_ms;
        let period_ms = self.get_parameters().record_retention_ms.max(1);
        let period_count = ledger_time_ms / period_ms - previous_ms / period_ms;
        if period_count > 0 {
            self.state.advance_record_periods(period_count);
        }
    }

    fn touch_accounts(&mut self, items: &[(ValidatorIndex, &VerifiedItem)]) {
        let requests = items.iter().filter_map(|(_, item)| match &item.item {
            Item::Request(signed) => Some(&signed.request),
            _ => None,
        });
        let senders = requests.clone().map(|request| request.key.account);
        self.state.touch_accounts(
            senders.chain(requests.filter_map(|request| request.operation.get_counterparty())),
        );
    }

    fn execute_item(&mut self, author: ValidatorIndex, item: &VerifiedItem) {
        match &item.item {
            Item::Request(signed) => {
                if let Err(refusal) = self.execute_request(signed, item.digest) {
                    let key = signed.request.key;
                    self.block.refusals.push(RefusedItem {
                        key,
                        account: key.account,
                        signature: Some(signed.signature),
                        refusal,
                    });
                }
            }
            Item::Prove { key, account } => {
                if let Err(refusal) = self.replay_record(*key, *account, account.bucket()) {
                    self.block.refusals.push(RefusedItem {
                        key: *key,
                        account: *account,
                        signature: None,
                        refusal,
                    });
                }
            }
            Item::Bundle(bundle) => self.execute_bundle(bundle),
            Item::Plan(plan) => self.execute_plan(plan),
            Item::Attestation(attestation) => self.execute_attestation(author, *attestation),
            Item::Tick => {}
        }
    }

    /// Closes the current block. The next write belongs to a new one.
    pub(crate) fn finish_block(&mut self) {
        self.capture_changed_rows();
        let sent = self.release_segments();
        let OpenBlock { entries, events, refusals } = std::mem::take(&mut self.block);
        let entry_tree = entries.build_tree();
        let channel_states = self.get_channel_states();
        let channel_tree =
            MerkleTree::new(channel_states.iter().map(|state| hash_leaf(&encode(state))).collect());

        let previous = self.get_header();
        let parent = if previous.height == Height(0) { self.network.id } else { previous.compute_hash() };
        let header = &mut self.shard_state.header;
        header.height += 1;
        header.parent = parent;
        header.entries_root = entry_tree.root();
        header.channels_root = channel_tree.root();
        header.events_hash = hash_events(&events);
        header.write_set_hash = self.state.finish_block();
        header.totals.held = self.state.held;

        let header = header.clone();
        self.snapshot_progress.entry_count += entries.len() as u64;
        self.versions.push_back(Version::new(&self.shard_state));
        self.finished_blocks.push(ExecutedBlock {
            header,
            entries,
            entry_tree,
            events,
            channel_states,
            channel_tree,
            sent,
            refusals,
        });
    }

    /// Tells the executor that the snapshot at `height` is in the store, so that its rows may leave memory.
    pub fn confirm_flush(&mut self, height: Height) {
        self.state.confirm_flush(height);
    }

    pub fn get_height(&self) -> Height {
        self.get_header().height
    }

    /// Returns the newest header. At height 0 it holds only the shard, the time and the totals of genesis.
    pub fn get_header(&self) -> &BlockHeader {
        &self.versions.back().expect("the newest version is never pruned").header
    }

    /// Returns the consensus position of the newest commit, or `None` at genesis.
    pub fn get_position(&self) -> Option<&[u8]> {
        self.shard_state.position.as_deref()
    }

    /// Returns the leaves of the newest header's `channels_root`.
    pub fn get_channel_states(&self) -> Vec<ChannelState> {
        self.network.shards().map(|peer| self.shard_state.channels[peer.index()].get_state(peer)).collect()
    }

    /// Returns the ledger time from which the state needs another block, even an empty one.
    pub fn get_tick_deadline_ms(&self) -> Option<u64> {
        if self.has_channel_work() || self.has_move_work() {
            return Some(self.get_ledger_time_ms());
        }
        self.get_staging_deadline_ms().into_iter().chain(self.snapshot_progress.deadline_ms).min()
    }

    /// Returns an error unless `bucket` is active on this shard.
    #[inline]
    pub fn check_route(&self, bucket: BucketId) -> Result<(), Refusal> {
        if self.state.is_active(bucket) {
            return Ok(());
        }
        match self.state.buckets.get(bucket.index()).ok_or(Refusal::Malformed)?.status {
            BucketStatus::Active => Ok(()),
            BucketStatus::AwaitingHandoff(_) => {
                Err(Refusal::Migrating { retry_after_ms: MIGRATING_RETRY_MS })
            }
            BucketStatus::Absent => Err(Refusal::WrongShard { owner: self.get_owner(bucket) }),
        }
    }

    /// Returns the refusal that execution would give for the route or a channel backlog. It reads no rows.
    pub fn check_admission(&self, signed: &SignedRequest) -> Result<(), Refusal> {
        self.check_route(signed.request.key.account.bucket())?;
        self.check_backlog(signed)
    }

    #[inline]
    pub(crate) fn check_backlog(&self, signed: &SignedRequest) -> Result<(), Refusal> {
        match signed.request.operation.get_counterparty() {
            Some(account) if self.is_congested(account) => {
                Err(Refusal::Overloaded { retry_after_ms: mojave_types::CONGESTED_CHANNEL_RETRY_MS })
            }
            _ => Ok(()),
        }
    }

    #[inline]
    pub(crate) fn get_owner(&self, bucket: BucketId) -> ShardId {
        self.shard_state.ownership.get_owner(bucket)
    }

    #[inline]
    pub(crate) fn get_ledger_time_ms(&self) -> u64 {
        self.shard_state.header.ledger_time_ms
    }

    /// Returns the height of the block being executed.
    #[inline]
    pub(crate) fn get_open_height(&self) -> Height {
        self.shard_state.header.height + 1
    }

    #[inline]
    pub(crate) fn get_parameters(&self) -> &Parameters {
        &self.network.genesis.parameters
    }

    /// Returns the id time below which the active `bucket` has no records at `ledger_time_ms`.
    #[inline]
    pub(crate) fn get_watermark_ms(&self, bucket: BucketId, ledger_time_ms: u64) -> u64 {
        let inherited_ms = self.state.buckets[bucket.index()].summary.watermark_ms;
        ledger_time_ms.saturating_sub(self.get_parameters().record_retention_ms).max(inherited_ms)
    }
}
