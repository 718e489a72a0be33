//! Follows a shard's commits, and continues from a checkpoint where validators no longer have them.
//!
//! Only execution proves a commit, so it stores those whose digest f+1 validators report.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::Result;
use mojave_crypto::Digest;
use mojave_recovery::ArchivedCommit;
use mojave_types::inputs::{InputReply, InputRequest};
use mojave_types::{Height, decode};

use super::input_client::InputClient;
use super::shard::ShardContext;
use crate::inputs::{ArchivedInputs, TARGET_COMMITS_BYTES, count_commit_bytes};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const WAIT_STEP: Duration = Duration::from_millis(20);
/// While no new block is known.
const IDLE_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// It doubles whenever no validator has sent the contents in time.
const MIN_REPLY_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_REPLY_TIMEOUT: Duration = Duration::from_secs(120);
/// Commits are normally stored just before the segment of their blocks.
const MAX_STORE_INTERVAL: Duration = Duration::from_secs(10);
/// It seeks a checkpoint once a known block has had no commit for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);

pub struct CommitFollower {
    context: Arc<ShardContext>,
    client: InputClient,
    /// The last block whose commit it has, unless the archive must be listed to find out.
    height: Option<Height>,
    /// Those that are not stored yet.
    commits: Vec<ArchivedCommit>,
    commit_bytes: usize,
    /// The index of the member that sends the contents.
    source_index: usize,
    reply_timeout: Duration,
    reached_at: Option<Instant>,
    stored_at: Instant,
    stalled_since: Option<Instant>,
}

/// Returns how many of `digests`, from the first on, at least `min_count` of `lists` have at the same index.
fn count_confirmed(digests: &[Digest], lists: &[Vec<Digest>], min_count: usize) -> usize {
    let is_confirmed = |(index, digest): &(usize, &Digest)| {
        lists.iter().filter(|list| list.get(*index) == Some(digest)).count() >= min_count
    };
    digests.iter().enumerate().take_while(is_confirmed).count()
}

impl CommitFollower {
    pub fn new(context: Arc<ShardContext>, client: InputClient) -> Self {
        Self {
            source_index: rand::random_range(0..client.members.len()),
            context,
            client,
            height: None,
            commits: Vec::new(),
            commit_bytes: 0,
            reply_timeout: MIN_REPLY_TIMEOUT,
            reached_at: None,
            stored_at: Instant::now(),
            stalled_since: None,
        }
    }

    /// Returns the confirmed commits after `height`, and whether f+1 members have further ones.
    fn fetch_commits(&mut self, height: Height) -> (Vec<ArchivedCommit>, bool) {
        let (network, started_at) = (self.context.get_network(), Instant::now());
        let (size, source) = (network.committee_size, self.client.members[self.source_index]);
        let requests = self
            .client
            .members
            .iter()
            .map(|id| (*id, InputRequest::GetCommits { height, needs_contents: *id == source }));
        let (mut lists, mut commits, mut has_source_replied) =
            (Vec::new(), Vec::<ArchivedCommit>::new(), false);
        let mut digests = Vec::new();
        for (from, reply) in self.client.call_all(requests, self.reply_timeout) {
            let InputReply::Commits { digests: list, contents } = reply else { continue };
            lists.push(list);
            if from == source {
                commits = contents.iter().map_while(|bytes| decode(bytes).ok()).collect();
                (digests, has_source_replied) =
                    (commits.iter().map(ArchivedCommit::compute_digest).collect(), true);
            }
            if has_source_replied && lists.len() >= size.quorum() {
                break;
            }
        }
        commits.truncate(count_confirmed(&digests, &lists, size.weak_quorum()));
        let is_certified = |archived: &&ArchivedCommit| {
            archived.certificate.header.shard == source.shard
                && archived.certificate.verify(network, &mut rand::rng()).is_ok()
        };
        commits.truncate(commits.iter().take_while(is_certified).count());
        let available_count =
            lists.iter().map(|list| count_confirmed(list, &lists, size.weak_quorum())).max().unwrap_or(0);
        // A few more are certified while it waits for the replies.
        if lists.len() >= size.quorum() && commits.len() >= available_count {
            self.reached_at = Some(started_at);
        }
        if started_at.elapsed() >= self.reply_timeout && !has_source_replied {
            self.reply_timeout = (2 * self.reply_timeout).min(MAX_REPLY_TIMEOUT);
        } else {
            self.reply_timeout = (4 * started_at.elapsed()).clamp(MIN_REPLY_TIMEOUT, self.reply_timeout);
        }
        // A source that lags or withholds must not set the pace.
        let has_more = commits.len() < available_count;
        if has_more || commits.is_empty() {
            self.source_index = (self.source_index + 1) % self.client.members.len();
        }
        (commits, has_more)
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

    /// Continues from a checkpoint above `height`, once validators have one.
    fn skip_to_checkpoint(&mut self, height: Height) -> Result<()> {
        self.store_commits(height)?;
        self.context.lock_inputs().stored_height = None;
        let Some((root, ..)) = self.client.find_checkpoint(Some(height)) else {
            std::thread::sleep(IDLE_POLL_INTERVAL);
            return Ok(());
        };
        // The validators may only have been unreachable.
        if let (commits, false) = self.fetch_commits(height)
            && commits.is_empty()
        {
            tracing::info!(%height, checkpoint = %root.height, "validators lack the next commit; continuing from a checkpoint");
            self.context.lock_inputs().record_gap(root.height - 1);
            self.height = Some(root.height);
        }
        self.stalled_since = None;
        Ok(())
    }

    fn is_awaited(&self) -> bool {
        let inputs = self.context.lock_inputs();
        inputs.stored_height.is_some_and(|height| height < inputs.awaited_height)
    }

    pub fn run_round(&mut self) -> Result<()> {
        let mut height = self.height.map_or_else(|| self.find_start_height(), Ok)?;
        // After a failed write, it holds no more than one object.
        let (commits, has_more) = if self.commit_bytes < TARGET_COMMITS_BYTES {
            self.fetch_commits(height)
        } else {
            (Vec::new(), true)
        };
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
        let is_stopping = self.context.is_stopping.load(Ordering::Relaxed);
        if self.commit_bytes >= TARGET_COMMITS_BYTES
            || self.stored_at.elapsed() >= MAX_STORE_INTERVAL
            || (is_stopping || self.is_awaited()) && !has_more
            || self.context.lock_inputs().stored_height.is_none()
        {
            self.store_commits(height)?;
        }
        let is_behind = || self.context.next_height.load(Ordering::Relaxed) > height.0 + 1;
        self.stalled_since = (!has_progress && !has_more && is_behind())
            .then(|| self.stalled_since.unwrap_or_else(Instant::now));
        if self.stalled_since.is_some_and(|time| time.elapsed() >= STALL_TIMEOUT) {
            return self.skip_to_checkpoint(height);
        }
        let started_at = Instant::now();
        while !(has_more && has_progress) && started_at.elapsed() < IDLE_POLL_INTERVAL {
            std::thread::sleep(WAIT_STEP);
            if self.is_awaited() || (is_behind() || has_more) && started_at.elapsed() >= POLL_INTERVAL {
                break;
            }
        }
        Ok(())
    }
}
