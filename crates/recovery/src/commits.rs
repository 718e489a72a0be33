//! The commits of one shard in one generation: the archived ones, those that the merged logs decide, and at most one
//! tentative commit.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use mojave_consensus::{Commit, LogReplay, SignedRecord};
use mojave_crypto::Digest;
use mojave_execution::Executor;
use mojave_types::{BlockHeader, Certificate, Height, ItemVerifier, Network};
use mojave_validator::{ArchivedCommit, VerifiedCommit, start_log_replay};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use rayon::prelude::*;

use crate::{InputSource, PlanError, ShardChain};

/// The commits from logs that are verified in parallel.
const MAX_RUN_LENGTH: usize = 64;

#[derive(Clone)]
pub enum Origin {
    /// `certificate` is verified, and of the commit's last block.
    Archived {
        certificate: Box<Certificate>,
        digest: Digest,
    },
    Decided,
    /// The lost validators may have certified its blocks.
    Tentative,
}

struct MergedLogs {
    replay: LogReplay,
    /// The number of records read, indexed by source.
    record_counts: Vec<usize>,
}

/// The commits that earlier attempts have ruled out.
#[derive(Default)]
pub(crate) struct CommitLimits {
    /// The archived commits that have not yielded the block of their certificate, each with the height before it.
    pub refuted_commits: BTreeSet<(Height, Digest)>,
    /// How often the commit that the logs have given after a height was ruled out. Survivors without a later block may have
    /// logged a fork, so from the first time on their logs count only up to that height. From the second, no log counts there.
    logged_refutation_counts: BTreeMap<Height, usize>,
}

impl CommitLimits {
    pub fn refute_logged_commit(&mut self, height: Height) {
        *self.logged_refutation_counts.entry(height).or_default() += 1;
    }

    pub fn has_refuted_commit(&self, height: Height) -> bool {
        self.refuted_commits.iter().any(|(previous_height, _)| *previous_height == height)
    }
}

pub(crate) struct CommitReader<'a, 's> {
    chain: &'a ShardChain<'s>,
    network: &'a Network,
    sources: Vec<&'s dyn InputSource>,
    logs: Option<MergedLogs>,
    has_ended: bool,
    queue: VecDeque<(VerifiedCommit, Origin)>,
    /// Those from which it has derived commits, until the caller takes them.
    pub signed_records: Vec<SignedRecord>,
}

impl<'a, 's> CommitReader<'a, 's> {
    /// `network` is that of the commits' generation.
    pub fn new(chain: &'a ShardChain<'s>, network: &'a Network) -> Self {
        let sources = chain.list_commit_sources(Height(0));
        Self {
            chain,
            network,
            sources,
            logs: None,
            has_ended: false,
            queue: VecDeque::new(),
            signed_records: Vec::new(),
        }
    }

    /// `executor` must have executed the previous result.
    pub fn read_commit(
        &mut self,
        executor: &Executor,
        limits: &CommitLimits,
        rng: &mut ChaCha20Rng,
    ) -> Result<Option<(VerifiedCommit, Origin)>, PlanError> {
        let refutation_count =
            limits.logged_refutation_counts.get(&executor.get_height()).copied().unwrap_or(0);
        if refutation_count > 0 {
            self.sources = self.chain.list_commit_sources(executor.get_height() + 1);
            (self.logs, self.queue, self.has_ended) = (None, VecDeque::new(), false);
        }
        if executor.has_ended_term() && self.logs.take().is_some() {
            // The later commits of that committee are void.
            (self.queue, self.has_ended) = (VecDeque::new(), false);
        }
        if self.queue.is_empty() && !self.has_ended {
            let mut run = self.read_archived_run(executor.get_header(), limits, rng)?;
            if run.is_empty() && refutation_count < 2 {
                run = self.read_logged_run(executor, rng)?;
                self.signed_records
                    .extend(self.logs.iter_mut().flat_map(|logs| logs.replay.take_signed_records()));
            } else {
                self.logs = None;
            }
            let seeds: Vec<[u8; 32]> = run.iter().map(|_| rng.random()).collect();
            let verify_commit = |((commit, origin), seed)| {
                let verifier = ItemVerifier { network: self.network, shard: self.chain.shard };
                (VerifiedCommit::new(commit, verifier, &mut ChaCha20Rng::from_seed(seed)), origin)
            };
            self.queue = run.into_par_iter().zip(seeds).map(verify_commit).collect();
        }
        Ok(self.queue.pop_front())
    }

    /// Returns whether `archived` is certified, on the chain, and not known to follow another block than `previous`.
    fn can_follow(
        &self,
        archived: &ArchivedCommit,
        previous: &BlockHeader,
        rng: &mut ChaCha20Rng,
    ) -> Result<bool, PlanError> {
        let (chain, header) = (self.chain, &archived.certificate.header);
        let is_valid = archived.previous_height == previous.height
            && header.height > previous.height
            && (header.shard, header.epoch.get_generation()) == (chain.shard, self.network.get_generation())
            && archived.commit.timestamp_ms <= header.ledger_time_ms
            && archived
                .commit
                .batches
                .iter()
                .all(|(author, _)| author.index() < self.network.committee_size.0)
            && chain.generations.verify_certificate(&archived.certificate, rng);
        let is_on_chain = match is_valid {
            false => false,
            true if archived.certificate.signatures.is_empty() => chain.is_compatible(header.compute_id())?,
            true => chain.observe_header(header)?,
        };
        let is_child = header.height == Height(1) || header.parent == previous.compute_hash();
        Ok(is_on_chain && (is_child || header.height > previous.height + 1))
    }

    fn read_archived_run(
        &self,
        last_header: &BlockHeader,
        limits: &CommitLimits,
        rng: &mut ChaCha20Rng,
    ) -> Result<Vec<(Commit, Origin)>, PlanError> {
        let mut accepted = Vec::new();
        for source in &self.sources {
            for run in source.read_commits(self.network.get_generation(), last_header.height)? {
                // The first commit of each further run may show a fork.
                let (is_alternative, mut previous) = (!accepted.is_empty(), last_header.clone());
                for archived in run {
                    let digest = archived.compute_digest();
                    if !self.can_follow(&archived, &previous, rng)?
                        || is_alternative
                        || limits.refuted_commits.contains(&(previous.height, digest))
                    {
                        break;
                    }
                    previous = archived.certificate.header.clone();
                    accepted.push((
                        archived.commit,
                        Origin::Archived { certificate: archived.certificate.into(), digest },
                    ));
                }
            }
        }
        Ok(accepted)
    }

    fn read_logged_run(
        &mut self,
        executor: &Executor,
        rng: &mut ChaCha20Rng,
    ) -> Result<Vec<(Commit, Origin)>, PlanError> {
        let logs = match &mut self.logs {
            Some(logs) => logs,
            vacant => {
                let Some(replay) = start_log_replay(self.network, executor, rng.random()) else {
                    return Ok(Vec::new());
                };
                let replay = replay.map_err(PlanError::UnsupportedVersion)?;
                vacant.insert(MergedLogs { replay, record_counts: vec![0; self.sources.len()] })
            }
        };
        while !self.has_ended {
            let commits = std::iter::from_fn(|| logs.replay.next_commit()).take(MAX_RUN_LENGTH);
            let run: Vec<_> = commits.map(|commit| (commit, Origin::Decided)).collect();
            if !run.is_empty() {
                return Ok(run);
            }
            self.has_ended = true;
            for (source, record_count) in self.sources.iter().zip(&mut logs.record_counts) {
                for record in source.read_log_records(self.network.get_generation(), *record_count)? {
                    logs.replay.insert_record(&record);
                    (*record_count, self.has_ended) = (*record_count + 1, false);
                }
            }
        }
        Ok(Vec::from_iter(logs.replay.peek_tentative_commit().map(|commit| (commit, Origin::Tentative))))
    }
}
