//! The commit that is executed before its decision, and the rollback if the decision differs.
//!
//! A validator whose proposal links every leader of the undecided round executes and signs that round's block at once.
//! 2f+1 such signatures prove the decision, so a certificate is as final as ever; see `docs/consensus.md`. Only this
//! validator's executor can be wrong. It is then reopened on the last snapshot, and repeats the commits up to the last
//! decided block. That is slow but rare, and needs no state that a restart does not.

use mojave_consensus::Commit;
use mojave_execution::ExecutedBlock;
use mojave_types::storage::Log;
use mojave_types::{BlockHeader, Height, VerifiedItems};

use super::certification::PendingBlock;
use super::prepare_phase::PreparePhase;
use super::rollback_backoff::RollbackBackoff;
use crate::config::Config;
use crate::effect::HaltCause;
use crate::message::{BlockSignature, PeerMessage};
use crate::outbox::Outbox;

/// What a tentative commit has produced.
pub(crate) struct Tentative {
    pub commit: Commit,
    pub items: Vec<VerifiedItems>,
    pub blocks: Vec<PendingBlock>,
    /// The last decided block, and the consensus position after it.
    pub previous_header: BlockHeader,
    pub previous_position: Option<Vec<u8>>,
    /// False if it is executed only for the archiver.
    pub is_signable: bool,
}

impl Tentative {
    /// Returns whether the decided `commit` is this one.
    pub fn is_confirmed_by(&self, commit: &Commit) -> bool {
        let own = &self.commit;
        !self.blocks.is_empty()
            && (&own.position, own.timestamp_ms, &own.batches)
                == (&commit.position, commit.timestamp_ms, &commit.batches)
    }
}

#[derive(Default)]
pub(crate) enum Stage {
    /// The executor holds decided blocks only.
    #[default]
    Decided,
    Tentative(Box<Tentative>),
    /// The executor is wrong. It is reopened once the blocks up to this last decided one are certified and flushed,
    /// or once certification has stalled.
    Refuted(BlockHeader),
    /// The executor repeats the commits up to this block. No block is published meanwhile, since its flush could put the store
    /// ahead of the executor.
    Replaying(BlockHeader),
}

#[derive(Default)]
pub(crate) struct Speculation {
    pub stage: Stage,
    pub backoff: RollbackBackoff,
    pub tentative_count: u64,
    pub rollback_count: u64,
}

impl Speculation {
    pub fn can_start(&self) -> bool {
        matches!(self.stage, Stage::Decided) && !self.backoff.is_paused()
    }

    pub fn get_tentative(&self) -> Option<&Tentative> {
        if let Stage::Tentative(tentative) = &self.stage { Some(tentative) } else { None }
    }

    /// Returns whether the executor is wrong, or lags behind blocks that this validator has signed.
    pub fn is_rolling_back(&self) -> bool {
        matches!(self.stage, Stage::Refuted(_) | Stage::Replaying(_))
    }

    pub fn is_replaying(&self) -> bool {
        matches!(self.stage, Stage::Replaying(_))
    }

    /// Returns the height of the last decided block, if that is not the executor's.
    pub fn find_decided_height(&self) -> Option<Height> {
        match &self.stage {
            Stage::Decided => None,
            Stage::Tentative(tentative) => Some(tentative.previous_header.height),
            Stage::Refuted(header) | Stage::Replaying(header) => Some(header.height),
        }
    }

    pub fn start(&mut self, tentative: Tentative) {
        self.tentative_count += 1;
        self.stage = Stage::Tentative(Box::new(tentative));
    }

    /// Signs the tentative blocks once the own proposal is durable, and passes each to `push`. While a peer lags, it only sends
    /// prepare signatures.
    pub fn sign_blocks(
        &mut self,
        config: &Config,
        prepare_phase: &PreparePhase,
        log: &mut dyn Log,
        outbox: &mut Outbox,
        mut push: impl FnMut(&ExecutedBlock, BlockSignature, &mut Outbox),
    ) {
        let Stage::Tentative(tentative) = &mut self.stage else { return };
        if !tentative.is_signable {
            return;
        }
        outbox.require_durable(tentative.commit.durable_after, log);
        let is_durable = tentative.commit.durable_after <= log.get_durable_end();
        for pending in tentative.blocks.iter_mut().filter(|pending| is_durable && !pending.is_pushed) {
            let header = &pending.block.header;
            if prepare_phase.is_required() {
                let broadcast_signature = || prepare_phase.broadcast_signature(header, true, outbox);
                pending.tentative_prepare_signature.get_or_insert_with(broadcast_signature);
                continue;
            }
            let signature = BlockSignature::new(config, header.height, header.compute_hash());
            outbox.broadcast(PeerMessage::TentativeSignature(signature));
            push(&pending.block, signature, outbox);
            (pending.tentative_signature, pending.is_pushed) = (Some(signature), true);
        }
    }

    /// Ends a rollback once the header of its replay, `own`, has reached the last decided block.
    pub fn observe_replay(&mut self, own: &BlockHeader, outbox: &mut Outbox) {
        if let Stage::Replaying(decided) = &self.stage
            && own.height >= decided.height
        {
            if own != decided {
                let reason =
                    format!("the replayed header {own:?} differs from the decided header {decided:?}");
                outbox.halt(HaltCause::Divergence, reason);
            }
            self.stage = Stage::Decided;
        }
    }

    /// Ends the tentative stage. Returns its result if `decided` confirms it, and otherwise starts a rollback.
    pub fn resolve(&mut self, decided: Option<&Commit>) -> Option<Box<Tentative>> {
        let tentative = match std::mem::take(&mut self.stage) {
            Stage::Tentative(tentative) => tentative,
            stage => {
                self.stage = stage;
                return None;
            }
        };
        if decided.is_some_and(|commit| tentative.is_confirmed_by(commit)) {
            return Some(tentative);
        }
        tracing::warn!(round = %tentative.commit.round, "a tentative block was not decided; rolling back");
        self.rollback_count += 1;
        self.backoff.record_rollback();
        self.stage = Stage::Refuted(tentative.previous_header);
        None
    }
}
