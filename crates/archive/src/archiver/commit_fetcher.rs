//! Fetches the commits after a block from a committee.
//!
//! Only execution proves a commit, so it returns those whose digest f+1 validators list. It requests the contents only
//! from members that have just listed the digests, and asks the next one instead of waiting for any.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use mojave_crypto::Digest;
use mojave_recovery::ArchivedCommit;
use mojave_types::inputs::{InputReply, InputRequest};
use mojave_types::{Height, ValidatorId, decode};

use super::input_client::{CallGroup, InputClient, RESEND_INTERVAL, SourceRanking};

const POLL_TIMEOUT: Duration = Duration::from_millis(20);

pub struct FetchedCommits {
    /// It is empty if there is no further commit, or if validators no longer have the next one.
    pub commits: Vec<ArchivedCommit>,
    /// Whether f+1 members have listed a commit after these.
    pub has_more: bool,
}

/// The requests for the commits after one block. A reply counts however late it is.
struct Attempt {
    height: Height,
    calls: CallGroup,
    resend_at: Instant,
    /// The digests of each member that has replied.
    lists: BTreeMap<ValidatorId, Vec<Digest>>,
    /// Without a confirmed digest, the attempt ends at this time.
    list_deadline: Option<Instant>,
    /// When each member was last asked for contents.
    request_times: BTreeMap<ValidatorId, Instant>,
    /// The members that were asked for contents, and have replied without the next commit.
    lacking_members: BTreeSet<ValidatorId>,
    /// When the next member is asked for contents.
    hedge_at: Instant,
    request_count: u32,
}

pub struct CommitFetcher {
    client: Arc<InputClient>,
    ranking: SourceRanking,
    attempt: Option<Attempt>,
}

impl Attempt {
    /// Returns how many of `digests`, from the first on, at least `min_count` members list at the same index.
    fn count_confirmed(&self, digests: impl Iterator<Item = Digest>, min_count: usize) -> usize {
        let is_confirmed = |(index, digest): &(usize, Digest)| {
            self.lists.values().filter(|list| list.get(*index) == Some(digest)).count() >= min_count
        };
        digests.enumerate().take_while(is_confirmed).count()
    }

    /// Returns the number of confirmed commits of each member that lists one.
    fn list_holders(&self, min_count: usize) -> BTreeMap<ValidatorId, usize> {
        let counts =
            self.lists.iter().map(|(id, list)| (*id, self.count_confirmed(list.iter().copied(), min_count)));
        counts.filter(|(_, commit_count)| *commit_count > 0).collect()
    }
}

impl CommitFetcher {
    pub fn new(client: Arc<InputClient>) -> Self {
        Self { client, ranking: SourceRanking::default(), attempt: None }
    }

    fn start_attempt(&self, height: Height) -> Attempt {
        Attempt {
            height,
            calls: CallGroup::new(self.client.clone()),
            resend_at: Instant::now(),
            lists: BTreeMap::new(),
            list_deadline: None,
            request_times: BTreeMap::new(),
            lacking_members: BTreeSet::new(),
            hedge_at: Instant::now(),
            request_count: 0,
        }
    }

    /// Returns the first of `contents` that are confirmed and have a certificate of their own last block.
    fn verify_contents(
        &self,
        attempt: &Attempt,
        source: ValidatorId,
        contents: &[Vec<u8>],
    ) -> Vec<ArchivedCommit> {
        let network = &self.client.network;
        let mut commits: Vec<ArchivedCommit> =
            contents.iter().map_while(|bytes| decode(bytes).ok()).collect();
        let digests = commits.iter().map(ArchivedCommit::compute_digest);
        commits.truncate(attempt.count_confirmed(digests, network.committee_size.weak_quorum()));
        let is_certified = |archived: &&ArchivedCommit| {
            let header = &archived.certificate.header;
            (header.shard, header.epoch.get_generation()) == (source.shard, network.get_generation())
                && archived.certificate.verify(network, &mut rand::rng()).is_ok()
        };
        commits.truncate(commits.iter().take_while(is_certified).count());
        commits
    }

    /// Waits briefly for one reply, and returns its commits if it has any.
    fn receive_reply(&mut self, attempt: &mut Attempt) -> Option<FetchedCommits> {
        let (source, reply) = attempt.calls.receive_reply(POLL_TIMEOUT)?;
        let size = self.client.network.committee_size;
        let (digests, contents) = match reply {
            InputReply::Commits { digests, contents } => (digests, contents),
            _ => Default::default(),
        };
        let Some(requested_at) = attempt.request_times.get(&source).copied() else {
            attempt.lists.insert(source, digests);
            attempt.list_deadline = Some(attempt.calls.compute_deadline(attempt.lists.len()));
            return None;
        };
        let commits = self.verify_contents(attempt, source, &contents);
        if commits.is_empty() {
            attempt.lacking_members.insert(source);
            attempt.hedge_at = Instant::now();
            return None;
        }
        let available_count = attempt.list_holders(size.weak_quorum()).into_values().max().unwrap_or(0);
        // A source that sends one commit per reply must not set the pace.
        let reply_count = available_count.div_ceil(commits.len()) as u32;
        self.ranking.record_success(source, requested_at.elapsed(), reply_count);
        Some(FetchedCommits { has_more: commits.len() < available_count, commits })
    }

    /// Sends the requests that are due. Returns a result without commits if no further reply is worth waiting for.
    fn send_requests(&mut self, attempt: &mut Attempt) -> Option<FetchedCommits> {
        let (size, now, height) = (self.client.network.committee_size, Instant::now(), attempt.height);
        if attempt.resend_at <= now {
            let unlisted = self.client.members.iter().filter(|id| !attempt.lists.contains_key(id));
            attempt
                .calls
                .send_request(unlisted.copied(), InputRequest::GetCommits { height, needs_contents: false });
            attempt.resend_at = now + RESEND_INTERVAL;
        }
        let holders = attempt.list_holders(size.weak_quorum());
        if holders.is_empty() {
            let has_ended = attempt.lists.len() == size.0
                || attempt.lists.len() >= size.quorum() && attempt.lists.values().all(Vec::is_empty)
                || attempt.list_deadline.is_some_and(|deadline| deadline <= now);
            return has_ended.then_some(FetchedCommits { commits: Vec::new(), has_more: false });
        }
        if now < attempt.hedge_at {
            return None;
        }
        let source = (holders.keys().filter(|id| !attempt.lacking_members.contains(id))).min_by_key(|id| {
            (attempt.request_times.get(id), self.ranking.get_rank(**id), Reverse(holders[id]))
        });
        // Those that have not replied may be slow, unless a correct member lacks the commit too.
        let lacking_count = attempt.lists.len() - holders.len() + attempt.lacking_members.len();
        let Some(source) =
            source.filter(|id| !attempt.request_times.contains_key(id) || lacking_count < size.weak_quorum())
        else {
            return Some(FetchedCommits { commits: Vec::new(), has_more: true });
        };
        attempt.calls.send_request([*source], InputRequest::GetCommits { height, needs_contents: true });
        attempt.request_times.insert(*source, now);
        let unanswered_count = attempt.request_count.saturating_sub(attempt.lacking_members.len() as u32);
        attempt.hedge_at = now + self.ranking.record_request(*source, unanswered_count);
        attempt.request_count += 1;
        None
    }

    /// Continues to fetch the commits after the block at `height`. It blocks only briefly, and returns `None` until it has a
    /// result.
    pub fn poll_commits(&mut self, height: Height) -> Option<FetchedCommits> {
        let attempt = self.attempt.take().filter(|attempt| attempt.height == height);
        let mut attempt = attempt.unwrap_or_else(|| self.start_attempt(height));
        let result = self.send_requests(&mut attempt).or_else(|| self.receive_reply(&mut attempt));
        self.attempt = result.is_none().then_some(attempt);
        result
    }
}
