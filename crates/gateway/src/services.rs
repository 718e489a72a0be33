//! The clients, the index and the monitor that the routes use.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::Json;
use futures_util::future::OptionFuture;
use mojave_client::{Client, Pending};
use mojave_indexer::{IndexError, IndexReader, ShardProgress};
use mojave_monitor::ServiceStatus;
use mojave_types::{AccountId, Answer, BucketId, Query, ShardId};
use tokio::sync::Semaphore;

use crate::access::CallerId;
use crate::admission::Admission;
use crate::applied_additions::AppliedAdditions;
use crate::availability::AvailabilityCache;
use crate::call_counts::CallCounts;
use crate::error::{ApiError, Code};
use crate::long_polls::LongPolls;
use crate::overview::{Freshness, Monitor};
use crate::page_reads::{LightPageReads, LightReadSlot};
use crate::routes::balance_sheet::SheetCache;
use crate::routes::duplicates::ConfirmationSlots;
use crate::signatures::SharedVerifier;

/// Requests that need no slot in a window have clients of their own, since a client's backlog and a validator's limits
/// apply to a whole connection (`journal/decisions/gateway-fairness.md`).
pub const LIGHT_CLIENT_COUNT: usize = 2;
/// A block's results arrive all at once, and each client verifies its share on its own thread
/// (`journal/decisions/gateway-latency.md`).
pub const BUSY_CLIENT_COUNT: usize = 4;
/// Consecutive single requests go to one client, so that one wake-up of its thread serves several.
const REQUESTS_PER_CLIENT_TURN: u64 = 64;
/// The most index queries at a time, and so the most database connections.
const MAX_INDEX_QUERIES: usize = 16;
/// The most batch reads at a time. Their rows leave most of a busy client's calls to requests.
const MAX_BATCH_READS: usize = 32;
/// How often a waiting call checks the database, which another process may write.
pub const INDEX_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long a call that only reports the index's lag waits for quorum reads. It then reports the samples' bound.
pub const LAG_REPORT_TIMEOUT: Duration = Duration::from_secs(2);

pub type State = axum::extract::State<Arc<Services>>;
pub type ApiResult<T> = Result<Json<T>, ApiError>;

pub struct Services {
    /// Serves the reads of single rows.
    pub client: Client,
    pub monitor: Arc<Monitor>,
    pub admission: Arc<Admission>,
    pub confirmation_slots: Arc<ConfirmationSlots>,
    pub availability: AvailabilityCache,
    pub applied_additions: AppliedAdditions,
    pub call_counts: Arc<CallCounts>,
    pub verifier: Arc<SharedVerifier>,
    /// The counters of `/metrics`.
    pub status: ServiceStatus,
    clients: Vec<Client>,
    light_page_reads: LightPageReads,
    pub batch_read_slots: Semaphore,
    index: Option<IndexReader>,
    index_slots: Arc<Semaphore>,
    pub sheets: SheetCache,
    /// For each caller's first waiting calls, and for its further ones.
    pub long_polls: [LongPolls; 2],
    pub light_long_polls: LightPageReads,
    max_index_lag: Duration,
}

impl Services {
    /// `clients` has the light ones first.
    pub fn new(
        clients: Vec<Client>,
        monitor: Arc<Monitor>,
        index: Option<IndexReader>,
        max_index_lag: Duration,
        max_connections: usize,
    ) -> Self {
        Self {
            client: clients[0].clone(),
            monitor,
            admission: Arc::new(Admission::new(max_connections)),
            confirmation_slots: Arc::default(),
            availability: AvailabilityCache::default(),
            applied_additions: AppliedAdditions::default(),
            call_counts: Arc::default(),
            verifier: SharedVerifier::new(clients[0].network().clone()),
            status: ServiceStatus::default(),
            clients,
            light_page_reads: LightPageReads::default(),
            batch_read_slots: Semaphore::new(MAX_BATCH_READS),
            index,
            sheets: SheetCache::default(),
            index_slots: Arc::new(Semaphore::new(MAX_INDEX_QUERIES)),
            long_polls: [(); 2].map(|()| LongPolls::new(MAX_INDEX_QUERIES * 3 / 16, INDEX_POLL_INTERVAL)),
            light_long_polls: LightPageReads::default(),
            max_index_lag,
        }
    }

    pub fn get_index(&self) -> Result<&IndexReader, ApiError> {
        let message = "history needs `mojave indexer` and the gateway's --database";
        self.index.as_ref().ok_or_else(|| ApiError::new(Code::IndexNotConfigured, message))
    }

    pub fn has_index(&self) -> bool {
        self.index.is_some()
    }

    /// Counts a call of `request_count` requests, and returns the light and the busy client for it.
    pub fn select_clients(&self, request_count: usize) -> [Client; 2] {
        let count =
            self.call_counts.submitted_request_count.fetch_add(request_count as u64, Ordering::Relaxed);
        // The hash keeps batches of one size from all getting the same client.
        let turn = ((count / REQUESTS_PER_CLIENT_TURN).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize;
        let (light, busy) = self.clients.split_at(LIGHT_CLIENT_COUNT);
        [light, busy].map(|clients| clients[turn % clients.len()].clone())
    }

    /// Returns the last light client, or a busy one if `caller` has many reads of pages in progress.
    pub fn select_page_client(&self, caller: CallerId) -> (&Client, Option<LightReadSlot<'_>>) {
        let slot = self.light_page_reads.try_acquire_slot(caller);
        (&self.clients[if slot.is_some() { LIGHT_CLIENT_COUNT - 1 } else { LIGHT_CLIENT_COUNT }], slot)
    }

    /// Reads a `query` that may scan many rows.
    pub async fn read_page<T: Send + 'static>(
        &self,
        caller: CallerId,
        query: Query,
        select: fn(Answer) -> Option<T>,
    ) -> Result<T, ApiError> {
        let (client, _slot) = self.select_page_client(caller);
        self.read_bucket(query.get_bucket(), || client.read_with(query, select)).await
    }

    /// An older validator would drop a query that it cannot decode. `subject` is a plural noun.
    pub fn require_protocol(
        &self,
        min_version: mojave_types::ProtocolVersion,
        subject: &str,
    ) -> Result<(), ApiError> {
        let genesis_version = self.client.network().genesis.protocol_version;
        let version = self.monitor.get_topology().protocol_version.unwrap_or(genesis_version);
        if version < min_version {
            let message = format!(
                "{subject} need protocol {min_version}, and this gateway has seen only {version} active"
            );
            return Err(ApiError::new(Code::Unavailable, message));
        }
        Ok(())
    }

    pub async fn read_row<T: Send + 'static>(
        &self,
        query: Query,
        select: fn(Answer) -> Option<T>,
    ) -> Result<T, ApiError> {
        self.read_bucket(query.get_bucket(), || self.client.read_with(query, select)).await
    }

    /// Fails as soon as the owner of `bucket` is stopped.
    pub async fn read_bucket<T>(
        &self,
        bucket: Option<BucketId>,
        start_read: impl FnOnce() -> Pending<T>,
    ) -> Result<T, ApiError> {
        let owner = bucket.and_then(|bucket| self.monitor.get_topology().find_bucket_owner(bucket));
        tokio::select! {
            biased;
            Some(error) = OptionFuture::from(owner.map(|shard| self.monitor.wait_for_outage(shard))) => Err(error),
            result = async { start_read().await } => Ok(result?),
        }
    }

    /// The index's timeout includes the wait for a slot. A call that ends leaves no work but its current statement.
    pub async fn query_index<T: Send + 'static>(
        &self,
        query: impl FnOnce(&IndexReader) -> Result<T, IndexError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let caller = Arc::new(());
        let index = self.get_index()?.bind_to_caller(&caller);
        let timeout = index.get_timeout();
        let run_query = async {
            let slot = self.index_slots.clone().acquire_owned().await;
            let task = tokio::task::spawn_blocking(move || {
                let _slot = slot;
                query(&index)
            });
            task.await
        };
        let result = tokio::time::timeout(timeout, run_query).await;
        let result = result.map_err(|_| IndexError::Database(format!("no result within {timeout:?}")))?;
        Ok(result.map_err(|error| ApiError::new(Code::Internal, error))??)
    }

    /// Returns an upper bound of the age of the oldest block that an index at `shards` lacks, and its shard. See
    /// [`Monitor::measure_lags`] for `tolerance` and `max_wait`.
    pub async fn measure_index_lag(
        &self,
        shards: &[ShardProgress],
        tolerance: Duration,
        max_wait: Duration,
    ) -> (Duration, usize) {
        let lags = self.monitor.measure_lags(shards, tolerance, max_wait).await;
        lags.into_iter().zip(0..).max().unwrap_or_default()
    }

    pub async fn list_freshness(&self, shards: &[ShardProgress]) -> Vec<Freshness> {
        self.monitor.list_freshness(shards, self.max_index_lag).await
    }

    pub async fn require_current_index(&self, shards: &[ShardProgress]) -> Result<(), ApiError> {
        self.require_current_index_within(shards, Duration::MAX).await
    }

    pub async fn require_current_index_within(
        &self,
        shards: &[ShardProgress],
        max_wait: Duration,
    ) -> Result<(), ApiError> {
        let limit = self.max_index_lag;
        // If one shard is outdated, no read of another changes the result.
        let is_outdated = self.list_freshness(shards).await.contains(&Freshness::Outdated);
        let max_wait = if is_outdated { Duration::ZERO } else { max_wait };
        let (lag, shard) = self.measure_index_lag(shards, limit, max_wait).await;
        if lag <= limit {
            return Ok(());
        }
        let message = format!(
            "the index is up to {lag:.1?} behind shard {shard}, and --max-index-lag-s allows {limit:?}; check the \
             indexer, and that a quorum of that shard answers"
        );
        Err(ApiError::new(Code::Unavailable, message))
    }

    /// Succeeds as soon as an index at `shards` proves current, or the index has every entry on `account`. In the
    /// second case it returns true, and the caller must repeat its query.
    pub async fn require_account_entries(
        &self,
        account: AccountId,
        shards: &[ShardProgress],
    ) -> Result<bool, ApiError> {
        let mut index_check = pin!(self.require_current_index(shards));
        let mut account_check = pin!(self.wait_for_account_entries(account, shards));
        tokio::select! {
            biased;
            result = &mut index_check => match result {
                Err(_) if account_check.await => Ok(true),
                result => result.map(|()| false),
            },
            has_entries = &mut account_check => match has_entries {
                true => Ok(true),
                false => index_check.await.map(|()| false),
            },
        }
    }

    /// Waits until the index has every entry on `account`, which depends only on the shard that owns it. Returns
    /// false if the index is outdated for that shard.
    async fn wait_for_account_entries(&self, account: AccountId, shards: &[ShardProgress]) -> bool {
        let freshness = self.list_freshness(shards).await;
        let may_be_current =
            |shard: &ShardId| freshness.get(shard.index()).is_some_and(|value| *value != Freshness::Outdated);
        // The read may follow a move to any shard, but a slow shard must not prolong the wait for a stopped owner.
        let timeouts = self
            .client
            .network()
            .live_shards()
            .filter(may_be_current)
            .map(|shard| self.monitor.get_read_timeout(shard));
        let Some(max_timeout) = timeouts.max() else { return false };
        let outdated_owner =
            self.monitor.get_topology().find_owner(account).filter(|owner| !may_be_current(owner));
        let read_timeout = outdated_owner.map_or(max_timeout, |owner| self.monitor.get_read_timeout(owner));
        let wait = async {
            let read = self.client.read(Query::Account(account));
            let read = tokio::time::timeout(read_timeout, read).await.ok()?.ok()?;
            let owner = Some(read.shard).filter(may_be_current)?;
            while self.query_index(IndexReader::get_status).await.ok()?.shards.get(owner.index())?.height
                < read.height
            {
                tokio::time::sleep(INDEX_POLL_INTERVAL).await;
            }
            Some(())
        };
        matches!(
            tokio::time::timeout(read_timeout.saturating_add(self.max_index_lag), wait).await,
            Ok(Some(()))
        )
    }
}
