//! Stores a shard's commits, and continues from a checkpoint where validators no longer have them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::Result;
use mojave_crypto::Digest;
use mojave_recovery::ArchivedCommit;
use mojave_types::Height;

use super::chain::ChainLink;
use super::commit_fetcher::{CommitFetcher, FetchedCommits};
use super::input_client::InputClient;
use super::shard::ShardContext;
use crate::header_hashes::HeaderHashes;
use crate::inputs::{ArchivedInputs, TARGET_COMMITS_BYTES, count_commit_bytes};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const WAIT_STEP: Duration = Duration::from_millis(20);
/// While no new block is known.
const IDLE_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// Commits are normally stored just before the segment of their blocks.
const MAX_STORE_INTERVAL: Duration = Duration::from_secs(10);
/// A segment that waits for later commits delays the fetched ones by at most this.
const MAX_AWAITED_TIME: Duration = Duration::from_secs(1);
/// It seeks a checkpoint once a known block has had no commit for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);

pub struct CommitFollower {
    context: Arc<ShardContext>,
    client: Arc<InputClient>,
    fetcher: CommitFetcher,
    /// The last block whose commit it has accepted, unless the archive must be listed to find out.
    height: Option<Height>,
    /// The fetched commits whose blocks the block follower has yet to receive.
    unchecked_commits: VecDeque<ArchivedCommit>,
    /// The accepted ones that are not stored yet.
    commits: Vec<ArchivedCommit>,
    commit_bytes: usize,
    /// Those of the last accepted commit.
    bucket_roots: Vec<Digest>,
    /// When the last fetch ended, and whether validators had further commits.
    last_fetch: Option<(Instant, bool)>,
    stored_at: Instant,
    awaited_since: Option<Instant>,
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
            unchecked_commits: VecDeque::new(),
            commits: Vec::new(),
            commit_bytes: 0,
            bucket_roots: Vec::new(),
            last_fetch: None,
            stored_at: Instant::now(),
            awaited_since: None,
            stalled_since: None,
            offered_height: None,
        }
    }

    fn find_start_height(&self) -> Result<Height> {
        let ShardContext { archive, shard, .. } = &*self.context;
        let network = self.context.get_network();
        let cut_height =
            network.genesis.restores.last().map_or(Height(0), |restore| restore.get_height(*shard));
        // Validators may have released the commits that one of two stores has missed. The first checkpoint replaces those.
        let mut last_height = None;
        for store in archive.list_stores() {
            last_height = last_height.max(ArchivedInputs::new(store, *shard).find_resume_height()?);
        }
        self.context.lock_inputs().record_start(last_height, cut_height, network);
        Ok(last_height.unwrap_or(cut_height))
    }

    /// Accepts the fetched commits as far as the chain has their blocks, and returns the new height.
    fn accept_commits(&mut self, mut height: Height) -> Result<Height> {
        let mut hashes = HeaderHashes::new(&self.context.archive, self.context.shard);
        while let Some(archived) = self.unchecked_commits.front() {
            match self.context.check_header(&archived.certificate.header, &mut hashes)? {
                ChainLink::OnChain | ChainLink::Unlinked => {}
                ChainLink::Pending => break,
                ChainLink::Contradicted => {
                    self.unchecked_commits.clear();
                    self.last_fetch = Some((Instant::now() + IDLE_POLL_INTERVAL, false));
                    break;
                }
            }
            height = archived.get_height();
            let mut inputs = self.context.lock_inputs();
            for root in &archived.bucket_roots {
                inputs.require_bucket(*root, archived.previous_height + 1, !self.bucket_roots.contains(root));
            }
            inputs.accepted_height = height;
            self.bucket_roots.clone_from(&archived.bucket_roots);
            self.commit_bytes += count_commit_bytes(archived);
            self.commits.extend(self.unchecked_commits.pop_front());
            self.height = Some(height);
        }
        Ok(height)
    }

    fn store_commits_if_due(&mut self, height: Height) -> Result<()> {
        let Some(first) = self.commits.first() else { return Ok(()) };
        let (awaited_height, stored_height, is_following) = {
            let inputs = self.context.lock_inputs();
            (inputs.awaited_height, inputs.stored_height, inputs.is_following)
        };
        self.awaited_since =
            (stored_height < awaited_height).then(|| self.awaited_since.unwrap_or_else(Instant::now));
        let is_due = self.commit_bytes >= TARGET_COMMITS_BYTES
            || self.stored_at.elapsed() >= MAX_STORE_INTERVAL
            || self
                .awaited_since
                .is_some_and(|time| height >= awaited_height || time.elapsed() >= MAX_AWAITED_TIME)
            || self.context.is_stopping.load(Ordering::Relaxed)
            || !is_following;
        if is_due {
            self.context.record_restores_before(first.previous_height + 1)?;
            ArchivedInputs::new(&self.context.archive, self.context.shard).store_commits(&self.commits)?;
            let mut inputs = self.context.lock_inputs();
            inputs.commit_bytes = inputs.commit_bytes.saturating_add(std::mem::take(&mut self.commit_bytes));
            (inputs.stored_height, inputs.is_following) = (height, true);
            (self.stored_at, self.awaited_since) = (Instant::now(), None);
            self.commits.clear();
        }
        Ok(())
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

    fn is_fetch_due(&self, height: Height) -> bool {
        let is_awaited = self.context.lock_inputs().awaited_height > height && self.stalled_since.is_none();
        self.last_fetch.is_none_or(|(time, has_more)| {
            let interval = match is_awaited || has_more && self.stalled_since.is_none() {
                true => Duration::ZERO,
                false if has_more || self.is_behind(height) => POLL_INTERVAL,
                false => IDLE_POLL_INTERVAL,
            };
            time + interval <= Instant::now()
        })
    }

    pub fn run_round(&mut self) -> Result<()> {
        let height = self.height.map_or_else(|| self.find_start_height(), Ok)?;
        self.height = Some(height);
        let height = self.accept_commits(height)?;
        // After a failed write it fetches nothing, so it holds little more than one object.
        self.store_commits_if_due(height)?;
        if !self.unchecked_commits.is_empty() || !self.is_fetch_due(height) {
            std::thread::sleep(WAIT_STEP);
            return Ok(());
        }
        let fetched = self.fetcher.poll_commits(height);
        // Validators list the digests of commits that their logs have released, so only contents are progress.
        let is_stalled = match &fetched {
            Some(FetchedCommits { commits, has_more }) => {
                commits.is_empty() && (*has_more || self.is_behind(height))
            }
            None => self.stalled_since.is_some() || self.is_behind(height),
        };
        self.stalled_since = is_stalled.then(|| self.stalled_since.unwrap_or_else(Instant::now));
        self.offered_height = self.offered_height.filter(|_| is_stalled);
        if self.stalled_since.is_some_and(|time| time.elapsed() >= STALL_TIMEOUT) {
            self.context.lock_inputs().is_following = false;
            if fetched.is_some() && self.commits.is_empty() && !self.context.has_contradiction() {
                self.skip_to_checkpoint(height);
            }
        }
        self.last_fetch = fetched.as_ref().map(|fetched| (Instant::now(), fetched.has_more));
        self.unchecked_commits.extend(fetched.into_iter().flat_map(|fetched| fetched.commits));
        Ok(())
    }
}
