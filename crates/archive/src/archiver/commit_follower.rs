//! Follows a shard's commits, and continues from a checkpoint where validators no longer have them.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::Result;
use mojave_recovery::ArchivedCommit;
use mojave_types::Height;

use super::commit_fetcher::{CommitFetcher, FetchedCommits};
use super::input_client::InputClient;
use super::shard::ShardContext;
use crate::inputs::{ArchivedInputs, TARGET_COMMITS_BYTES, count_commit_bytes};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const WAIT_STEP: Duration = Duration::from_millis(20);
/// While no new block is known.
const IDLE_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// Commits are normally stored just before the segment of their blocks.
const MAX_STORE_INTERVAL: Duration = Duration::from_secs(10);
/// It seeks a checkpoint once a known block has had no commit for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);

pub struct CommitFollower {
    context: Arc<ShardContext>,
    client: Arc<InputClient>,
    fetcher: CommitFetcher,
    /// The last block whose commit it has, unless the archive must be listed to find out.
    height: Option<Height>,
    /// Those that are not stored yet.
    commits: Vec<ArchivedCommit>,
    commit_bytes: usize,
    /// When the current fetch began.
    fetch_started_at: Option<Instant>,
    reached_at: Option<Instant>,
    stored_at: Instant,
    stalled_since: Option<Instant>,
    /// The checkpoint that validators have offered during this stall.
    offered_height: Option<Height>,
}

impl CommitFollower {
    pub fn new(context: Arc<ShardContext>, client: Arc<InputClient>) -> Self {
        Self {
            context,
            fetcher: CommitFetcher::new(client.clone()),
            client,
            height: None,
            commits: Vec::new(),
            commit_bytes: 0,
            fetch_started_at: None,
            reached_at: None,
            stored_at: Instant::now(),
            stalled_since: None,
            offered_height: None,
        }
    }

    fn store_commits(&mut self, height: Height) -> Result<()> {
        let ShardContext { archive, shard, .. } = &*self.context;
        if let Some(first) = self.commits.first() {
            self.context.record_restores_before(first.previous_height + 1)?;
            ArchivedInputs::new(archive, *shard).store_commits(&self.commits)?;
        }
        let mut inputs = self.context.lock_inputs();
        inputs.commit_bytes = inputs.commit_bytes.saturating_add(std::mem::take(&mut self.commit_bytes));
        if !self.commits.is_empty() {
            inputs.stored_height = Some(height);
        }
        (inputs.reached_at, self.stored_at) = (self.reached_at, Instant::now());
        self.commits.clear();
        Ok(())
    }

    fn find_start_height(&self) -> Result<Height> {
        let ShardContext { archive, shard, .. } = &*self.context;
        let genesis = &self.context.get_network().genesis;
        let cut_height = genesis.restores.last().map_or(Height(0), |restore| restore.get_height(*shard));
        let last_height = ArchivedInputs::new(archive, *shard).find_last_height()?;
        if last_height.is_some() || genesis.protocol_version.get_config().has_checkpoints {
            self.context.lock_inputs().stored_height = Some(last_height.unwrap_or(cut_height));
        }
        // The previous process may have ended between a commit and the bucket that it needs.
        if let Some(height) = last_height {
            self.context.lock_inputs().record_gap(height - 1);
        }
        Ok(last_height.unwrap_or(cut_height))
    }

    /// Continues from a checkpoint above `height`, once validators have one and still send no commit. They may only have been
    /// unreachable before.
    fn skip_to_checkpoint(&mut self, height: Height) {
        if let Some(checkpoint_height) = self.offered_height.take() {
            tracing::info!(%height, checkpoint = %checkpoint_height, "validators lack the next commit; continuing from a checkpoint");
            self.context.lock_inputs().record_gap(checkpoint_height - 1);
            (self.height, self.stalled_since) = (Some(checkpoint_height), None);
            return;
        }
        self.offered_height = self.client.find_checkpoint(Some(height)).map(|(root, ..)| root.height);
        if self.offered_height.is_none() {
            std::thread::sleep(IDLE_POLL_INTERVAL);
        }
    }

    fn is_behind(&self, height: Height) -> bool {
        self.context.next_height.load(Ordering::Relaxed) > height.0 + 1
    }

    fn is_awaited(&self) -> bool {
        let inputs = self.context.lock_inputs();
        inputs.stored_height.is_some_and(|height| height < inputs.awaited_height)
    }

    pub fn run_round(&mut self) -> Result<()> {
        let mut height = self.height.map_or_else(|| self.find_start_height(), Ok)?;
        let started_at = *self.fetch_started_at.get_or_insert_with(Instant::now);
        // After a failed write, it holds no more than one object.
        let fetched =
            (self.commit_bytes < TARGET_COMMITS_BYTES).then(|| self.fetcher.poll_commits(height)).flatten();
        let is_fetching = fetched.is_none();
        let FetchedCommits { commits, has_more } =
            fetched.unwrap_or(FetchedCommits { commits: Vec::new(), has_more: false });
        let has_progress = !commits.is_empty();
        for archived in commits {
            let known_roots = self.commits.last().map_or(&[][..], |last| &last.bucket_roots);
            for root in archived.bucket_roots.iter().filter(|root| !known_roots.contains(root)) {
                self.context.lock_inputs().pending_buckets.entry(*root).or_insert(archived.get_height());
            }
            height = archived.get_height();
            self.commit_bytes += count_commit_bytes(&archived);
            self.commits.push(archived);
        }
        self.height = Some(height);
        if !is_fetching {
            self.fetch_started_at = None;
            self.reached_at = if has_more || !has_progress && self.is_behind(height) {
                self.reached_at
            } else {
                Some(started_at)
            };
        }
        let is_stopping = self.context.is_stopping.load(Ordering::Relaxed);
        if self.commit_bytes >= TARGET_COMMITS_BYTES
            || self.stored_at.elapsed() >= MAX_STORE_INTERVAL
            || is_stopping
            || self.is_awaited() && !is_fetching && !(has_more && has_progress)
            || self.is_awaited() && started_at.elapsed() >= IDLE_POLL_INTERVAL
            || self.context.lock_inputs().stored_height.is_none()
        {
            self.store_commits(height)?;
        }
        // Validators list the digests of commits that their logs have released, so only contents are progress.
        let is_stalled = !has_progress
            && (has_more || self.is_behind(height) || is_fetching && self.stalled_since.is_some());
        self.stalled_since = is_stalled.then(|| self.stalled_since.unwrap_or_else(Instant::now));
        self.offered_height = self.offered_height.filter(|_| is_stalled);
        if self.stalled_since.is_some_and(|time| time.elapsed() >= STALL_TIMEOUT) {
            self.store_commits(height)?;
            self.context.lock_inputs().stored_height = None;
            if !is_fetching {
                self.skip_to_checkpoint(height);
                return Ok(());
            }
        }
        if is_fetching {
            return Ok(());
        }
        let started_at = Instant::now();
        while !(has_more && has_progress) && started_at.elapsed() < IDLE_POLL_INTERVAL {
            std::thread::sleep(WAIT_STEP);
            if self.is_awaited()
                || (self.is_behind(height) || has_more) && started_at.elapsed() >= POLL_INTERVAL
            {
                break;
            }
        }
        Ok(())
    }
}
