//! The executor, its store, and the jobs that load rows for it ahead of time.

use std::sync::Arc;

use mojave_consensus::Commit;
use mojave_execution::{Executor, PrefetchPlan, Prefetched};
use mojave_sync::{StateStore, SyncService};
use mojave_types::{Item, MoveTask, ValidatorIndex, VerifiedItems};

use super::{PendingBlock, PendingSnapshot, SharedExecutor};
use crate::config::Config;
use crate::effect::{JobQueue, JobResult};
use crate::execution::execute_commit;
use crate::outbox::Outbox;

const MAX_PREFETCH_JOBS: usize = 16;
/// The most jobs that read the accounts of one commit.
const MAX_COMMIT_ACCOUNT_JOBS: usize = 8;

pub(crate) struct ExecutedState {
    config: Arc<Config>,
    store: Arc<dyn StateStore>,
    pub executor: SharedExecutor,
    /// How often `executor` was reopened.
    generation: u64,
    job_count: usize,
    /// The running jobs that read rows of the next commit, or `None` before their start.
    awaited_job_count: Option<usize>,
}

fn open_executor(config: &Config, store: &Arc<dyn StateStore>) -> SharedExecutor {
    let mut executor =
        Executor::open(config.network.clone(), config.id.shard, store.clone(), config.tuning.cache.clone());
    executor.set_supported_version(config.tuning.supported_protocol);
    SharedExecutor::new(executor)
}

/// Executes `commit`, whose valid items are `batches`. It returns no block if the executor stops with an error.
fn build_blocks(
    executor: &mut Executor,
    own_index: ValidatorIndex,
    commit: &Commit,
    batches: &[VerifiedItems],
) -> Vec<PendingBlock> {
    let execution = execute_commit(executor, commit, batches);
    let mut snapshot = execution.snapshot.map(|changes| {
        let tasks = executor.list_move_tasks(own_index);
        let pinned_heights = tasks.into_iter().filter_map(|task| match task {
            MoveTask::Export { height, .. } => Some(height),
            MoveTask::Stage { .. } => None,
        });
        PendingSnapshot {
            changes,
            position: commit.position.clone(),
            replay_from: commit.replay_from,
            pinned_heights: pinned_heights.collect(),
        }
    });
    let blocks = execution.blocks.into_iter().map(|block| {
        let snapshot = snapshot.take_if(|snapshot| snapshot.changes.height == block.header.height);
        PendingBlock {
            block,
            snapshot,
            durable_after: commit.durable_after,
            tentative_signature: None,
            tentative_prepare_signature: None,
            is_pushed: false,
        }
    });
    blocks.collect()
}

impl ExecutedState {
    pub fn open(config: Arc<Config>, store: Arc<dyn StateStore>) -> Self {
        Self {
            executor: open_executor(&config, &store),
            config,
            store,
            generation: 0,
            job_count: 0,
            awaited_job_count: None,
        }
    }

    pub fn reopen(&mut self) {
        self.executor = open_executor(&self.config, &self.store);
        self.generation += 1;
    }

    /// Returns whether `batches` may be executed. If they name many records or accounts that are not in memory, as in a
    /// replay, concurrent jobs read those first.
    pub fn poll_rows(&mut self, batches: &[VerifiedItems], outbox: &mut Outbox) -> bool {
        let min_count = self.config.tuning.min_offloaded_item_count.max(1);
        if self.awaited_job_count.is_none()
            && batches.iter().map(|items| items.len()).sum::<usize>() >= min_count
        {
            let items = batches.iter().flat_map(|items| items.iter()).map(|item| item.item());
            let (records, accounts) =
                (self.executor.plan_record_prefetch(items.clone()), self.executor.plan_prefetch(items));
            let account_job_count = (accounts.count_account_reads() / min_count).min(MAX_COMMIT_ACCOUNT_JOBS);
            let mut plans =
                if account_job_count > 0 { accounts.split_accounts(account_job_count) } else { Vec::new() };
            plans.extend((records.count_record_reads() >= min_count).then_some(records));
            self.awaited_job_count = Some(plans.len());
            // On the other queues they would delay verification, or wait for an export.
            plans.into_iter().for_each(|plan| self.start_job(JobQueue::Archive, plan, outbox));
        }
        self.awaited_job_count.take_if(|count| *count == 0);
        self.awaited_job_count.is_none()
    }

    pub fn execute_commit(&mut self, commit: &Commit, batches: &[VerifiedItems]) -> Vec<PendingBlock> {
        build_blocks(&mut self.executor, self.config.id.index, commit, batches)
    }

    /// Like [`Self::execute_commit`], in the job with `number`. `SharedExecutor::finish_loan` returns the blocks.
    pub fn start_commit_job(
        &mut self,
        number: u64,
        commit: Commit,
        batches: Vec<VerifiedItems>,
        outbox: &mut Outbox,
    ) {
        let own_index = self.config.id.index;
        let job =
            self.executor.start_loan(move |executor| build_blocks(executor, own_index, &commit, &batches));
        outbox.run(JobQueue::Execution, move || {
            job();
            JobResult::Executed(number)
        });
    }

    /// Loads the accounts of a large batch ahead of its commit.
    pub fn prefetch_accounts<'a>(
        &mut self,
        items: impl ExactSizeIterator<Item = &'a Item>,
        sync: &SyncService,
        outbox: &mut Outbox,
    ) {
        if items.len() >= self.config.tuning.min_offloaded_item_count
            && self.job_count < MAX_PREFETCH_JOBS
            && !sync.is_syncing()
        {
            let plan = self.executor.plan_prefetch(items);
            if !plan.is_empty() {
                self.start_job(JobQueue::Compute, plan, outbox);
            }
        }
    }

    /// Loads the buckets that move in, and the rows that a read would have taken too long to find.
    pub fn start_preloads(&mut self, sync: &SyncService, outbox: &mut Outbox) {
        while self.job_count < MAX_PREFETCH_JOBS / 2
            && !sync.is_syncing()
            && let Some(plan) = self.executor.plan_preload()
        {
            self.start_job(JobQueue::Bulk, plan, outbox);
        }
    }

    fn start_job(&mut self, queue: JobQueue, plan: PrefetchPlan, outbox: &mut Outbox) {
        self.job_count += 1;
        let (generation, is_awaited) = (self.generation, queue == JobQueue::Archive);
        outbox.run(queue, move || JobResult::Prefetch { generation, is_awaited, rows: plan.run() });
    }

    pub fn handle_job_result(
        &mut self,
        generation: u64,
        is_awaited: bool,
        rows: Prefetched,
        sync: &SyncService,
    ) {
        self.job_count -= 1;
        self.awaited_job_count.iter_mut().for_each(|count| *count -= usize::from(is_awaited));
        if generation == self.generation && !sync.is_syncing() {
            self.executor.insert_prefetched(rows);
        }
    }
}
