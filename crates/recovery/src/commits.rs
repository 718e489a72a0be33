//! The commits of one shard in one generation: the archived ones, those that the merged logs decide, and at most one
//! tentative commit.

use std::collections::{BTreeSet, VecDeque};

use mojave_consensus::{Commit, LogReplay};
use mojave_crypto::Digest;
use mojave_execution::Executor;
use mojave_types::{Certificate, Height, ItemVerifier, Network, ShardId};
use mojave_validator::{ArchivedCommit, VerifiedCommit, start_log_replay};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use rayon::prelude::*;

use crate::{Generations, PlanError, Sources};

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

pub(crate) struct CommitReader<'a> {
    generations: &'a Generations,
    network: &'a Network,
    shard: ShardId,
    sources: Sources<'a>,
    logs: Option<MergedLogs>,
    has_ended: bool,
    queue: VecDeque<(VerifiedCommit, Origin)>,
}

impl<'a> CommitReader<'a> {
    /// `network` is that of the commits' generation.
    pub fn new(
        generations: &'a Generations,
        network: &'a Network,
        shard: ShardId,
        sources: Sources<'a>,
    ) -> Self {
        Self { generations, network, shard, sources, logs: None, has_ended: false, queue: VecDeque::new() }
    }

    /// `executor` must have executed the previous result. It skips the archived commits with `refuted_digests`.
    pub fn read_commit(
        &mut self,
        executor: &Executor,
        refuted_digests: &BTreeSet<Digest>,
        rng: &mut ChaCha20Rng,
    ) -> Result<Option<(VerifiedCommit, Origin)>, PlanError> {
        if executor.has_ended_term() && self.logs.take().is_some() {
            // The later commits of that committee are void.
            (self.queue, self.has_ended) = (VecDeque::new(), false);
        }
        if self.queue.is_empty() && !self.has_ended {
            let mut run = self.read_archived_run(executor.get_height(), refuted_digests, rng)?;
            if run.is_empty() {
                run = self.read_logged_run(executor, rng)?;
            } else {
                self.logs = None;
            }
            let seeds: Vec<[u8; 32]> = run.iter().map(|_| rng.random()).collect();
            let verify_commit = |((commit, origin), seed)| {
                let verifier = ItemVerifier { network: self.network, shard: self.shard };
                (VerifiedCommit::new(commit, verifier, &mut ChaCha20Rng::from_seed(seed)), origin)
            };
            self.queue = run.into_par_iter().zip(seeds).map(verify_commit).collect();
        }
        Ok(self.queue.pop_front())
    }

    fn read_archived_run(
        &self,
        height: Height,
        refuted_digests: &BTreeSet<Digest>,
        rng: &mut ChaCha20Rng,
    ) -> Result<Vec<(Commit, Origin)>, PlanError> {
        let generation = self.network.get_generation();
        for source in self.sources {
            for run in source.read_commits(generation, height)? {
                let mut previous_height = height;
                let accept_commit = |archived: ArchivedCommit| {
                    let (digest, header) = (archived.compute_digest(), &archived.certificate.header);
                    let is_valid = std::mem::replace(&mut previous_height, header.height)
                        == archived.previous_height
                        && (header.shard, header.epoch.get_generation()) == (self.shard, generation)
                        && archived.commit.timestamp_ms <= header.ledger_time_ms
                        && archived
                            .commit
                            .batches
                            .iter()
                            .all(|(author, _)| author.index() < self.network.committee_size.0)
                        && !refuted_digests.contains(&digest)
                        && self.generations.verify_certificate(&archived.certificate, rng);
                    is_valid.then(|| {
                        (
                            archived.commit,
                            Origin::Archived { certificate: archived.certificate.into(), digest },
                        )
                    })
                };
                let run: Vec<_> = run.into_iter().map_while(accept_commit).collect();
                if !run.is_empty() {
                    return Ok(run);
                }
            }
        }
        Ok(Vec::new())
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
