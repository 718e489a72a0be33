//! Gives the archiver the blocks that get no certificate, because the committee has lost its quorum.
//!
//! The lost validators may have certified them, and told clients. Any f+1 correct survivors include a signer of each
//! certificate, from which the others fetch what the block rests on. So all of them can execute it, and a restore keeps
//! it on their f+1 signatures. If one of them lags too far for that, the signer has a `PreparedCertificate`.
//!
//! A validator with a certified checkpoint reports nothing, since a restore recomputes those blocks from its disk.

use mojave_types::archive::{ArchiveReply, UncertifiedSignature};
use mojave_types::storage::allow_blocking_reads;
use mojave_types::{
    Certificate, CertifiedBlock, ClientId, Height, Micros, ServerMessage, ValidatorId, encode,
};

use super::Validator;

/// A shorter wait for a certificate is not reported.
const MIN_STALL_DURATION: Micros = 5_000_000;
/// A download is abandoned after the longer of these without progress. That timeout must not grow with earlier stalls, since
/// step 1 of `docs/restore-before-protocol-5.md` waits 30 s for a change of height.
const MIN_DOWNLOAD_TIMEOUT: Micros = 10_000_000;
const DOWNLOAD_TIMEOUT_ROUND_TRIPS: u64 = 8;

/// It advances only with the polls of an archiver.
#[derive(Default)]
pub(super) struct CertificationStall {
    /// The certified height at the last poll.
    height: Height,
    /// The first of the consecutive polls that have found an uncertified block after `height`.
    started_at: Option<Micros>,
    has_expired: bool,
}

impl CertificationStall {
    pub fn is_stalled_at(&self, certified_height: Height) -> bool {
        self.has_expired && self.height == certified_height
    }

    fn update(&mut self, height: Height, is_waiting: bool, now: Micros) {
        let started_at = self.started_at.filter(|_| self.height == height).unwrap_or(now);
        let has_expired = is_waiting && now.saturating_sub(started_at) >= MIN_STALL_DURATION;
        *self = Self { height, started_at: is_waiting.then_some(started_at), has_expired };
    }
}

impl Validator {
    /// Tells a slow download from a stalled one. Call it before [`Self::report_uncertified_blocks`]. `get_read_time` returns
    /// when bytes of a peer's incomplete frame last arrived on `Lane::Bulk`.
    pub fn observe_partial_frames(&mut self, get_read_time: impl Fn(ValidatorId) -> Option<Micros>) {
        self.sync.observe_partial_frames(get_read_time);
    }

    /// Returns whether a snapshot is being downloaded or installed.
    pub fn has_chosen_snapshot(&self) -> bool {
        self.sync.has_chosen_snapshot()
    }

    /// Returns from a stalled state sync to the log. A download needs f+1 sources, which may be lost although they are
    /// connected, but the log of one survivor suffices.
    fn abandon_stalled_sync(&mut self, now: Micros) {
        let timeout =
            self.get_round_trip().saturating_mul(DOWNLOAD_TIMEOUT_ROUND_TRIPS).max(MIN_DOWNLOAD_TIMEOUT);
        if !self.pipeline.executor().is_before_restore() && self.sync.poll_snapshot_stall(timeout, now) {
            tracing::info!("the download of the snapshot has stalled; executing the log instead");
            self.return_to_executed_state(now);
        }
    }

    /// Handles an `ArchiveRequest::GetBacklog` of `client`. The caller must have checked that it is an archiver.
    pub fn report_uncertified_blocks(&mut self, client: ClientId, now: Micros) {
        if self.sync.has_durable_checkpoint() {
            return self.certification_stall = CertificationStall::default();
        }
        self.abandon_stalled_sync(now);
        let is_waiting = self.pipeline.iter_uncertified_blocks().next().is_some()
            || allow_blocking_reads(|| self.consensus.peek_undecided_commit(&mut *self.log)).is_some();
        self.certification_stall.update(self.pipeline.chain.get_height(), is_waiting, now);
        if !self.certification_stall.has_expired {
            return;
        }
        let signatures = self.pipeline.iter_uncertified_blocks().map(|block| {
            let header_hash = block.header.compute_hash();
            let signature =
                self.config.secret_key.sign(&self.config.network.uncertified_block_domain, &header_hash);
            UncertifiedSignature { height: block.header.height, header_hash, signature }
        });
        let reply = ArchiveReply::UncertifiedSignatures(signatures.collect());
        self.outbox.reply(client, ServerMessage::Archive(reply));
        if let Some(certificate) = self.pipeline.certification.build_prepared_certificate() {
            let reply = ArchiveReply::PreparedCertificate(Box::new(certificate));
            self.outbox.reply(client, ServerMessage::Archive(reply));
        }
    }

    /// The caller must have checked that `client` is an archiver. There is no reply if the block is not uncertified.
    pub fn send_uncertified_block(&mut self, client: ClientId, height: Height) {
        let Some(block) = self.pipeline.iter_uncertified_blocks().find(|block| block.header.height == height)
        else {
            return;
        };
        let (descendants, signers, signatures) = Default::default();
        let block = CertifiedBlock {
            certificate: Certificate { header: block.header.clone(), descendants, signers, signatures },
            events: block.events.clone(),
            entries: block.entries.iter().collect(),
        };
        self.outbox.reply(client, ServerMessage::Archive(ArchiveReply::UncertifiedBlock(encode(&block))));
    }
}
