//! Verifies the commits of a plan that have no certificate.
//!
//! **Invariant:** a host installs only a state whose last commit validators have signed: by a certificate, or by the proposals
//! and votes that decide it. The plan's signer could otherwise invent a commit, with any attestation.

use anyhow::{Result, bail};
use mojave_archive::{Archive, ArchivedInputs};
use mojave_consensus::{Commit, LogReplay};
use mojave_execution::Executor;
use mojave_types::{BlockHeader, Network};
use mojave_validator::start_log_replay;

/// The state of one shard's replay.
#[derive(Default)]
pub struct CommitVerifier {
    /// It continues after the previous commit.
    logs: Option<LogReplay>,
    /// The last header of the first commit that nobody has signed, unless a later signature covers it.
    unsigned_header: Option<BlockHeader>,
}

impl CommitVerifier {
    /// Keeps `logs` if they can continue after `commit`. Returns whether that is their next one.
    fn follow_logs(&mut self, mut logs: LogReplay, commit: &Commit) -> bool {
        commit.batches.iter().for_each(|(_, batch)| logs.insert_batch(batch.clone()));
        let is_equal = |other: Commit| other.compute_digest() == commit.compute_digest();
        let Some(decided) = logs.next_commit() else {
            return logs.peek_tentative_commit().is_some_and(is_equal);
        };
        self.logs = is_equal(decided).then_some(logs);
        self.logs.is_some()
    }

    /// The next commit has a certificate, or the host's own genesis names it. Either covers all earlier ones.
    pub fn accept_commit(&mut self) {
        *self = Self::default();
    }

    /// `commit` follows the state of `executor`, and ends with `header`. `network` is that of its generation.
    pub fn verify_commit(
        &mut self,
        (archive, network): (&Archive, &Network),
        executor: &Executor,
        (commit, header): (&Commit, &BlockHeader),
    ) -> Result<()> {
        let generation = network.get_generation();
        // The signer may have invented the position. Votes of a later generation cover the cut before it.
        if self.unsigned_header.as_ref().is_some_and(|header| header.epoch.get_generation() == generation) {
            return Ok(());
        }
        let logs = self.logs.take().filter(|_| {
            executor.get_header().epoch.get_generation() == generation && !executor.has_ended_term()
        });
        if logs.is_some_and(|logs| self.follow_logs(logs, commit)) {
            return Ok(());
        }
        for records in ArchivedInputs::new(archive, header.shard)
            .read_signed_records(generation, executor.get_height())?
        {
            let Some(Ok(mut logs)) = start_log_replay(network, executor, rand::random()) else { break };
            records.iter().for_each(|record| logs.insert_record(record));
            if self.follow_logs(logs, commit) {
                self.unsigned_header = None;
                return Ok(());
            }
        }
        self.unsigned_header = Some(header.clone());
        Ok(())
    }

    pub fn require_signed_state(&self) -> Result<()> {
        let Some(BlockHeader { shard, height, .. }) = &self.unsigned_header else { return Ok(()) };
        bail!(
            "the plan names block {height} of shard {shard}, which has no certificate, and the archive has no votes that decide \
             it; if an earlier restore has kept that block, copy its genesis.json to this host"
        )
    }
}
