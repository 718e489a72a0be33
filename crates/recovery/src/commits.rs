//! The commits of one shard: the archived ones, those that the merged logs decide, and at most one tentative commit.

use std::collections::BTreeSet;

use mojave_consensus::{Commit, LogReplay};
use mojave_execution::Executor;
use mojave_types::{BlockId, Network};
use rand::RngExt;
use rand_chacha::ChaCha20Rng;

use crate::PlanError;
use crate::source::{ArchivedCommit, Sources};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    Archived {
        source_index: usize,
        last_block: BlockId,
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

impl MergedLogs {
    /// Reads a part of each log. Returns false at the end of all.
    fn read_records(&mut self, sources: Sources<'_>) -> Result<bool, PlanError> {
        let mut has_read = false;
        for (source, record_count) in sources.iter().zip(&mut self.record_counts) {
            for record in source.read_log_records(*record_count)? {
                self.replay.insert_record(&record);
                (*record_count, has_read) = (*record_count + 1, true);
            }
        }
        Ok(has_read)
    }
}

pub(crate) struct CommitReader<'a> {
    sources: Sources<'a>,
    /// The sources that have paired a certificate with another commit.
    refuted_indexes: BTreeSet<usize>,
    logs: Option<MergedLogs>,
    has_ended: bool,
}

impl<'a> CommitReader<'a> {
    pub fn new(sources: Sources<'a>, refuted_indexes: BTreeSet<usize>) -> Self {
        Self { sources, refuted_indexes, logs: None, has_ended: false }
    }

    /// `executor` must have executed the previous result.
    pub fn read_commit(
        &mut self,
        network: &Network,
        executor: &Executor,
        rng: &mut ChaCha20Rng,
    ) -> Result<Option<(Commit, Origin)>, PlanError> {
        if self.has_ended {
            return Ok(None);
        }
        for (source_index, source) in self.sources.iter().enumerate() {
            if !self.refuted_indexes.contains(&source_index)
                && let Some(ArchivedCommit { commit, certificate }) =
                    source.read_commit(executor.get_height())?
                && commit.batches.iter().all(|(author, _)| author.index() < network.committee_size.0)
                && commit.timestamp_ms <= certificate.header.ledger_time_ms
                && certificate.verify(network, rng).is_ok()
            {
                self.logs = None;
                let last_block = certificate.header.compute_id();
                return Ok(Some((commit, Origin::Archived { source_index, last_block })));
            }
        }
        let logs = match &mut self.logs {
            Some(logs) => logs,
            vacant => {
                let replay = LogReplay::new(
                    network,
                    executor.get_header().shard,
                    executor.get_position(),
                    rng.random(),
                )
                .map_err(PlanError::UnsupportedVersion)?;
                vacant.insert(MergedLogs { replay, record_counts: vec![0; self.sources.len()] })
            }
        };
        while !self.has_ended {
            if let Some(commit) = logs.replay.next_commit() {
                return Ok(Some((commit, Origin::Decided)));
            }
            self.has_ended = !logs.read_records(self.sources)?;
        }
        Ok(logs.replay.peek_tentative_commit().map(|commit| (commit, Origin::Tentative)))
    }
}
