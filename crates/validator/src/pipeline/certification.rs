//! Signs executed blocks and collects 2f+1 signatures on them.
//!
//! A certificate also certifies the ancestors of its block, so only the newest block needs retransmission.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use mojave_crypto::Digest;
use mojave_execution::ExecutedBlock;
use mojave_flow::{Backoff, RetryTimer};
use mojave_types::storage::{Log, LogPosition, StateChanges};
use mojave_types::{
    Certificate, Height, MAX_CERTIFICATE_DESCENDANTS, Micros, PreparedCertificate, ValidatorId,
    ValidatorIndex, ValidatorSet,
};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use super::block_signatures::BlockSignatures;
use super::certificate_prefetcher::{CertificatePrefetcher, HEIGHT_STEP};
use super::certificate_server::{send_certificate, send_reply};
use super::prepare_phase::PreparePhase;
use crate::chain::Chain;
use crate::config::Config;
use crate::cost::{self, Cost};
use crate::effect::HaltCause;
use crate::message::{BlockSignature, PeerMessage};
use crate::outbox::Outbox;

/// Execution pauses while this many blocks lack a certificate. Certifying them needs no further rounds.
const MAX_UNCERTIFIED_BLOCKS: usize = 64;
/// Of the signatures further above the certified height, only those of every `HEIGHT_STEP`-th block are kept. They certify
/// a backlog without a round trip, during which it would grow again.
const MAX_SIGNATURE_LEAD: u64 = 512;
/// Signatures further above the certified height are dropped. It is over 20 minutes of blocks.
const MAX_SAMPLED_SIGNATURE_LEAD: u64 = 4096 * HEIGHT_STEP;

/// The timeout doubles after this many requests, at most `MAX_DOUBLING_COUNT` times.
const REQUESTS_PER_DOUBLING: u32 = 4;
const MAX_DOUBLING_COUNT: u32 = 3;

/// Returns the highest block whose signatures may certify the one after `certified_height`. Since every validator
/// obeys it, a peer's certificate of that next block is always acceptable.
fn get_highest_signed_height(certified_height: Height) -> Height {
    certified_height.saturating_add(1 + MAX_CERTIFICATE_DESCENDANTS as u64)
}

pub(super) fn is_within_reach(certificate: &Certificate, certified_height: Height) -> bool {
    certificate.header.height.saturating_add(certificate.descendants.len() as u64)
        <= get_highest_signed_height(certified_height)
}

/// State to flush once its block is certified.
pub(crate) struct PendingSnapshot {
    pub changes: StateChanges,
    pub position: Vec<u8>,
    pub replay_from: LogPosition,
    pub pinned_heights: Vec<Height>,
}

pub(crate) struct PendingBlock {
    pub block: ExecutedBlock,
    pub snapshot: Option<PendingSnapshot>,
    /// The decision on the block is in the log before this position.
    pub durable_after: LogPosition,
    /// The own signature, if it was sent before the decision.
    pub tentative_signature: Option<BlockSignature>,
    /// The same for the own prepare signature.
    pub tentative_prepare_signature: Option<BlockSignature>,
    /// Whether the relay had the block when this validator signed it.
    pub is_pushed: bool,
}

pub(crate) struct Certification {
    config: Arc<Config>,
    rng: ChaCha20Rng,
    certified_height: Height,
    /// The blocks from `certified_height + 1`, with their hashes.
    pending: VecDeque<(Digest, PendingBlock)>,
    signed_height: Height,
    signatures: BTreeMap<Height, BlockSignatures>,
    /// Whether a signature or block was added since the last search for a quorum.
    has_changed: bool,
    /// Runs while a pending block waits, from the last new certificate on.
    request_timer: RetryTimer,
    certified: Vec<(Certificate, PendingBlock)>,
    pub prepare_phase: PreparePhase,
    pub prefetcher: CertificatePrefetcher,
    pub misbehaving: ValidatorSet,
}

impl Certification {
    pub fn new(config: Arc<Config>, certified_height: Height, rng: ChaCha20Rng) -> Self {
        Self {
            prepare_phase: PreparePhase::new(config.clone(), certified_height),
            config,
            rng,
            certified_height,
            pending: VecDeque::new(),
            signed_height: certified_height,
            signatures: BTreeMap::new(),
            has_changed: false,
            request_timer: RetryTimer::default(),
            certified: Vec::new(),
            prefetcher: CertificatePrefetcher::default(),
            misbehaving: ValidatorSet::default(),
        }
    }

    /// Drops all blocks and signatures, and continues from a snapshot at `certified_height`.
    pub fn restart(&mut self, certified_height: Height) {
        let (prefetcher, rng) = (std::mem::take(&mut self.prefetcher), ChaCha20Rng::from_rng(&mut self.rng));
        *self = Self { prefetcher, ..Self::new(self.config.clone(), certified_height, rng) };
    }

    pub fn count_pending(&self) -> usize {
        self.pending.len()
    }

    pub fn iter_pending(&self) -> impl Iterator<Item = &PendingBlock> {
        self.pending.iter().map(|(_, pending)| pending)
    }

    pub fn is_full(&self) -> bool {
        self.pending.len() >= MAX_UNCERTIFIED_BLOCKS
    }

    /// Counts the snapshots among the pending blocks that must be certified before `is_full` returns false.
    pub fn count_excess_snapshots(&self) -> usize {
        let excess = self.iter_pending().take(self.pending.len().saturating_sub(MAX_UNCERTIFIED_BLOCKS - 1));
        excess.filter(|pending| pending.snapshot.is_some()).count()
    }

    /// Returns the newest executed block that the next certificate may be signed for.
    fn get_certifiable_height(&self) -> Height {
        (self.certified_height + self.pending.len() as u64)
            .min(get_highest_signed_height(self.certified_height))
    }

    fn get_pending(&self, height: Height) -> Option<&(Digest, PendingBlock)> {
        self.pending.get(usize::try_from(height.0.checked_sub(self.certified_height.0 + 1)?).ok()?)
    }

    pub fn push_block(&mut self, block: PendingBlock, now: Micros) {
        if block.snapshot.is_some() {
            self.prepare_phase.observe_snapshot(block.block.header.height);
        }
        self.pending.push_back((block.block.header.compute_hash(), block));
        if self.pending.len() == 1 {
            self.restart_timer(now);
        }
        self.has_changed = true;
    }

    pub fn handle_signature(&mut self, from: ValidatorIndex, signature: BlockSignature) {
        self.insert_signature(from, signature, false);
    }

    pub fn handle_tentative_signature(&mut self, from: ValidatorIndex, signature: BlockSignature) {
        self.insert_signature(from, signature, true);
    }

    fn insert_signature(&mut self, from: ValidatorIndex, signature: BlockSignature, is_tentative: bool) {
        if self.admit_signature(from, signature.height) {
            self.has_changed |=
                self.signatures.entry(signature.height).or_default().insert(from, signature, is_tentative);
            if !self.prepare_phase.is_obsolete {
                self.prepare_phase.get_signatures_mut(signature.height).insert(from, signature, is_tentative);
            }
        }
    }

    pub fn handle_prepare_signature(
        &mut self,
        from: ValidatorIndex,
        signature: BlockSignature,
        is_tentative: bool,
    ) {
        if !self.prepare_phase.is_obsolete && self.admit_signature(from, signature.height) {
            let signatures = self.prepare_phase.get_signatures_mut(signature.height);
            signatures.insert_prepare_signature(from, signature, is_tentative);
        }
    }

    /// Notes that `from` has signed at `height`, and returns whether to keep that signature.
    fn admit_signature(&mut self, from: ValidatorIndex, height: Height) -> bool {
        self.prepare_phase.observe_signed_height(from, height);
        let is_sampled = height.0.is_multiple_of(HEIGHT_STEP);
        let max_lead = if is_sampled { MAX_SAMPLED_SIGNATURE_LEAD } else { MAX_SIGNATURE_LEAD };
        (1..=max_lead).contains(&height.count_since(self.certified_height))
    }

    /// Returns the message that repeats the newest own prepare signature up to `max_height`, unless that block is signed.
    fn find_own_prepare_message(&self, max_height: Height) -> Option<PeerMessage> {
        let height = self.prepare_phase.get_own_height().min(max_height);
        self.prepare_phase.find_own_message(height).filter(|_| height > self.signed_height)
    }

    fn get_own_signature(&self, height: Height) -> Option<BlockSignature> {
        self.signatures.get(&height)?.get(self.config.id.index)
    }

    /// Answers a `PeerMessage::GetCertificate`.
    pub fn handle_request(
        &mut self,
        from: ValidatorId,
        (certified, executed): (Height, Height),
        chain: &Chain,
        outbox: &mut Outbox,
        now: Micros,
    ) -> Cost {
        let signature =
            self.get_own_signature(executed.min(self.signed_height)).map(PeerMessage::BlockSignature);
        send_reply(from.index, signature, outbox)
            + send_reply(from.index, self.find_own_prepare_message(executed), outbox)
            + send_certificate(from, (certified, executed), chain, outbox, now)
    }

    pub fn handle_certificate(
        &mut self,
        from: ValidatorIndex,
        mut certificate: Certificate,
        outbox: &mut Outbox,
        now: Micros,
    ) -> Cost {
        let height = certificate.header.height;
        let is_pending = self.get_pending(height).is_some();
        let previous_height =
            is_pending.then_some(self.certified_height).or(self.prefetcher.find_previous_height(height));
        if previous_height.is_none_or(|previous| !is_within_reach(&certificate, previous)) {
            return 0;
        }
        let verification_cost = cost::estimate_verification(&certificate);
        if certificate.header.shard != self.config.id.shard
            || certificate.verify(&self.config.network, &mut self.rng).is_err()
        {
            self.misbehaving.insert(from);
            return verification_cost;
        }
        if !is_pending {
            self.prefetcher.push_certificate(certificate);
            return verification_cost;
        }
        // It also certifies the descendants that are executed.
        let executed_count =
            certificate.descendants.len().min((self.get_certifiable_height() - height) as usize);
        certificate.header =
            certificate.descendants.drain(..executed_count).next_back().unwrap_or(certificate.header);
        self.apply_certificate(certificate, outbox, now);
        verification_cost
    }

    /// Certifies the pending blocks up to the one in the valid `certificate`, unless the first would get too many descendants.
    pub fn apply_certificate(&mut self, certificate: Certificate, outbox: &mut Outbox, now: Micros) {
        let height = certificate.header.height;
        let Some((_, own)) = self.get_pending(height) else { return };
        if own.block.header != certificate.header {
            let (own, certified) = (&own.block.header, &certificate.header);
            return outbox.halt(
                HaltCause::Divergence,
                format!("the executed header {own:?} differs from the certified header {certified:?}"),
            );
        }
        if !is_within_reach(&certificate, self.certified_height) {
            return;
        }
        let blocks: Vec<_> =
            self.pending.drain(..(height - self.certified_height) as usize).map(|(_, block)| block).collect();
        let mut headers: VecDeque<_> = blocks.iter().map(|pending| pending.block.header.clone()).collect();
        headers.extend(certificate.descendants);
        for block in blocks {
            let header = block.block.header.clone();
            // Peers would otherwise take a validator for lagging if it always has the certificate before it can sign.
            if block.snapshot.is_some()
                && header.height > self.signed_height
                && !self.prepare_phase.is_obsolete
            {
                let signature = BlockSignature::new(&self.config, header.height, header.compute_hash());
                outbox.broadcast(PeerMessage::BlockSignature(signature));
            }
            headers.pop_front();
            let descendants = headers.iter().cloned().collect();
            let (signers, signatures) = (certificate.signers, certificate.signatures.clone());
            self.certified.push((Certificate { header, descendants, signers, signatures }, block));
        }
        self.certified_height = height;
        self.signed_height = self.signed_height.max(height);
        self.signatures = self.signatures.split_off(&(height + 1));
        self.prepare_phase.remove_signatures(height);
        self.restart_timer(now);
    }

    /// While a peer lags, sends prepare signatures on the blocks whose decision is durable, and logs the newest certificate.
    pub fn prepare_blocks(&mut self, log: &mut dyn Log, outbox: &mut Outbox) {
        if !self.prepare_phase.is_required() {
            return;
        }
        let certifiable_count = (self.get_certifiable_height() - self.certified_height) as usize;
        let Self { prepare_phase: phase, pending, misbehaving, rng, .. } = self;
        let unsigned =
            pending.range((self.signed_height - self.certified_height) as usize..certifiable_count);
        for (_, pending) in unsigned.clone() {
            let header = &pending.block.header;
            if header.height <= phase.get_own_height() {
                continue;
            }
            if pending.tentative_prepare_signature.is_none() && pending.durable_after > log.get_durable_end()
            {
                break;
            }
            let signature = pending.tentative_prepare_signature;
            phase.insert_own_signature(
                signature.unwrap_or_else(|| phase.broadcast_signature(header, false, outbox)),
            );
        }
        for (hash, pending) in unsigned.rev() {
            let header = &pending.block.header;
            if header.height <= phase.get_logged_height()
                || phase.log_certificate((hash, header), misbehaving, rng, log)
            {
                break;
            }
        }
    }

    /// Returns the logged certificate, starting at the first uncertified block, if its block is pending.
    pub fn build_prepared_certificate(&self) -> Option<PreparedCertificate> {
        let PreparedCertificate(logged) = self.prepare_phase.get_certificate()?;
        self.get_pending(logged.header.height)?;
        let headers = self.iter_pending().map(|pending| pending.block.header.clone());
        let mut headers = headers.take_while(|header| header.height <= logged.header.height);
        Some(PreparedCertificate(Certificate {
            header: headers.next()?,
            descendants: headers.collect(),
            ..logged.clone()
        }))
    }

    /// Signs the next block if its decision is durable, and its prepared certificate too while a peer lags. It sends the
    /// signature to the committee.
    pub fn sign_next_block(
        &mut self,
        durable_end: LogPosition,
        outbox: &mut Outbox,
    ) -> Option<(&mut PendingBlock, BlockSignature)> {
        let height = self.signed_height + 1;
        let awaits_prepare_phase =
            height > self.prepare_phase.poll_durable_height(durable_end) && self.prepare_phase.is_required();
        let (header_hash, pending) = self.get_pending(height)?;
        let tentative_signature = pending.tentative_signature;
        if tentative_signature.is_none() && (pending.durable_after > durable_end || awaits_prepare_phase)
            || height > self.get_certifiable_height()
        {
            return None;
        }
        let signature =
            tentative_signature.unwrap_or_else(|| BlockSignature::new(&self.config, height, *header_hash));
        self.signed_height = height;
        self.handle_signature(self.config.id.index, signature);
        if tentative_signature.is_none() {
            outbox.broadcast(PeerMessage::BlockSignature(signature));
        }
        Some((&mut self.pending[(height - self.certified_height - 1) as usize].1, signature))
    }

    /// Returns a certificate if 2f+1 valid signatures match the pending block at `height`.
    fn assemble_certificate(&mut self, height: Height, outbox: &mut Outbox) -> Option<Certificate> {
        let (hash, pending) = self.pending.get((height - self.certified_height - 1) as usize)?;
        let (header, signatures) = (&pending.block.header, self.signatures.get_mut(&height)?);
        let quorum = self.config.network.committee_size.quorum();
        if signatures.list_dissenters(hash).len() >= quorum {
            outbox.halt(
                HaltCause::Divergence,
                format!("{quorum} validators signed another header than {header:?}"),
            );
        }
        signatures.assemble_certificate((hash, header), &mut self.misbehaving, &self.config, &mut self.rng)
    }

    /// Returns the block at `height`, which is pending or among `tentative`, if 2f+1 have signed it. It stays uncertified.
    pub fn find_signed_block<'a>(
        &'a mut self,
        height: Height,
        tentative: &'a [PendingBlock],
    ) -> Option<(Certificate, &'a ExecutedBlock)> {
        let signatures = self.signatures.get_mut(&height)?;
        let mut blocks = self.pending.iter().map(|(_, pending)| pending).chain(tentative);
        let pending = blocks.find(|pending| pending.block.header.height == height)?;
        if let Some(signature) = pending.tentative_signature {
            signatures.insert(self.config.id.index, signature, true);
        }
        let header = &pending.block.header;
        // A peer that has signed another header may be right, since this one may be tentative.
        let mut suspects = self.misbehaving;
        let certificate = signatures.assemble_certificate(
            (&header.compute_hash(), header),
            &mut suspects,
            &self.config,
            &mut self.rng,
        );
        self.misbehaving.0 |= signatures.list_invalid_signers().0;
        Some((certificate?, &pending.block))
    }

    /// Asks two peers in turn, since any of them may be silent, and repeats the newest own signatures.
    fn request_certificate(&self, outbox: &mut Outbox) {
        let request = PeerMessage::GetCertificate {
            certified: self.certified_height,
            executed: self.get_certifiable_height(),
        };
        let first = self.config.id.index.index()
            + self.certified_height.0 as usize % 64
            + 2 * self.request_timer.attempt_count.saturating_sub(2) as usize;
        for peer in outbox.peers.iter().cycle().skip(first % outbox.peers.len()).take(2) {
            outbox.send_to_member(peer, request.clone());
        }
        if let Some(signature) = self.get_own_signature(self.signed_height) {
            outbox.broadcast(PeerMessage::BlockSignature(signature));
        }
        if let Some(message) = self.find_own_prepare_message(Height::MAX) {
            outbox.broadcast(message);
        }
    }

    /// Signs, collects and requests, and returns the blocks that were certified since the last call.
    pub fn poll(
        &mut self,
        log: &mut dyn Log,
        outbox: &mut Outbox,
        now: Micros,
    ) -> Vec<(Certificate, PendingBlock)> {
        // A first signature and a flush wait for a durable decision.
        let needs_sync =
            |block: &PendingBlock| block.tentative_signature.is_none() || block.snapshot.is_some();
        if let Some((_, newest)) = self.pending.iter().rfind(|(_, block)| needs_sync(block)) {
            outbox.require_durable(newest.durable_after, log);
        }
        while let Some(certificate) = self.prefetcher.pop_certificate(self.get_certifiable_height()) {
            self.apply_certificate(certificate, outbox, now);
        }
        self.prepare_blocks(log, outbox);
        while self.sign_next_block(log.get_durable_end(), outbox).is_some() {}
        if std::mem::take(&mut self.has_changed) {
            for height in (self.certified_height + 1).iter_through(self.get_certifiable_height()) {
                if let Some(certificate) = self.assemble_certificate(height, outbox) {
                    self.apply_certificate(certificate, outbox, now);
                }
            }
        }
        // A validator that catches up has missed its peers' signatures, and execution is waiting.
        if self.is_full() && self.request_timer.attempt_count == 1 {
            self.request_timer.deadline = Some(now);
        }
        if !self.pending.is_empty() && self.request_timer.poll_expiry(self.get_backoff(), now) {
            self.request_certificate(outbox);
        }
        let backoff = self.get_backoff().with_attempts_per_doubling(1);
        self.prefetcher.poll(self.get_certifiable_height(), backoff, outbox, now);
        std::mem::take(&mut self.certified)
    }

    pub fn next_deadline(&self) -> Option<Micros> {
        let deadline = (!self.pending.is_empty()).then(|| self.request_timer.deadline.unwrap_or(0));
        deadline.into_iter().chain(self.prefetcher.next_deadline()).min()
    }

    /// Takes the number of decided commits that wait for execution.
    pub fn observe_backlog(&mut self, commit_count: usize) {
        self.prefetcher.request_backlog(self.get_certifiable_height(), commit_count, self.is_full());
    }

    fn get_backoff(&self) -> Backoff {
        let initial = Duration::from_micros(self.config.tuning.certificate_timeout);
        Backoff::with_max_doublings(initial, MAX_DOUBLING_COUNT)
            .with_attempts_per_doubling(REQUESTS_PER_DOUBLING)
    }

    fn restart_timer(&mut self, now: Micros) {
        self.request_timer = RetryTimer::default();
        self.request_timer.start_attempt(self.get_backoff(), now);
    }
}
