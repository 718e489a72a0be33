//! Signs executed blocks and collects 2f+1 signatures on them.
//!
//! A certificate also certifies the ancestors of its block, so only the newest block needs retransmission.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use mojave_crypto::{BatchVerifier, Digest};
use mojave_execution::ExecutedBlock;
use mojave_types::storage::{Log, LogPosition, StateChanges};
use mojave_types::{Certificate, Height, Micros, RateLimiters, ValidatorIndex, ValidatorSet};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use crate::chain::Chain;
use crate::config::Config;
use crate::message::{BlockSignature, PeerMessage};
use crate::outbox::Outbox;

/// Execution pauses while this many blocks lack a certificate. Certifying them needs no further rounds.
const MAX_UNCERTIFIED_BLOCKS: usize = 64;
/// Signatures further above the certified height are dropped.
const MAX_SIGNATURE_LEAD: u64 = 512;

/// Per peer.
const MAX_REQUESTS_PER_S: u64 = 200;

/// State to flush once its block is certified.
pub(crate) struct PendingSnapshot {
    pub changes: StateChanges,
    pub replay_from: LogPosition,
    pub pinned_heights: Vec<Height>,
}

pub(crate) struct PendingBlock {
    pub block: ExecutedBlock,
    pub snapshot: Option<PendingSnapshot>,
    /// The decision on the block is in the log before this position.
    pub durable_after: LogPosition,
}

pub(crate) struct Certification {
    config: Arc<Config>,
    rng: ChaCha20Rng,
    certified_height: Height,
    /// The blocks from `certified_height + 1`, with their hashes.
    pending: VecDeque<(Digest, PendingBlock)>,
    signed_height: Height,
    signatures: BTreeMap<Height, BTreeMap<ValidatorIndex, BlockSignature>>,
    /// Whether a signature or block was added since the last search for a quorum.
    has_changed: bool,
    /// Since when a block has been pending without a new certificate.
    waiting_since: Option<Micros>,
    last_request_at: Micros,
    request_count: usize,
    certified: Vec<(Certificate, PendingBlock)>,
    request_limiters: RateLimiters<ValidatorIndex>,
    pub misbehaving: ValidatorSet,
}

impl Certification {
    pub fn new(config: Arc<Config>, certified_height: Height, rng: ChaCha20Rng) -> Self {
        Self {
            config,
            rng,
            certified_height,
            pending: VecDeque::new(),
            signed_height: certified_height,
            signatures: BTreeMap::new(),
            has_changed: false,
            waiting_since: None,
            last_request_at: 0,
            request_count: 0,
            certified: Vec::new(),
            request_limiters: RateLimiters::new(MAX_REQUESTS_PER_S, MAX_REQUESTS_PER_S / 2),
            misbehaving: ValidatorSet::default(),
        }
    }

    /// Drops all blocks and signatures, and continues from a snapshot at `certified_height`.
    pub fn restart(&mut self, certified_height: Height) {
        *self = Self::new(self.config.clone(), certified_height, ChaCha20Rng::from_rng(&mut self.rng));
    }

    pub fn count_pending(&self) -> usize {
        self.pending.len()
    }

    pub fn is_full(&self) -> bool {
        self.pending.len() >= MAX_UNCERTIFIED_BLOCKS
    }

    fn get_executed_height(&self) -> Height {
        self.certified_height + self.pending.len() as u64
    }

    fn get_pending(&self, height: Height) -> Option<&(Digest, PendingBlock)> {
        self.pending.get(usize::try_from(height.0.checked_sub(self.certified_height.0 + 1)?).ok()?)
    }

    pub fn push_block(&mut self, block: PendingBlock, now: Micros) {
        self.pending.push_back((block.block.header.compute_hash(), block));
        self.waiting_since.get_or_insert(now);
        self.has_changed = true;
    }

    pub fn handle_signature(&mut self, from: ValidatorIndex, signature: BlockSignature) {
        if (1..=MAX_SIGNATURE_LEAD).contains(&signature.height.count_since(self.certified_height)) {
            self.signatures.entry(signature.height).or_default().insert(from, signature);
            self.has_changed = true;
        }
    }

    fn get_own_signature(&self, height: Height) -> Option<BlockSignature> {
        self.signatures.get(&height)?.get(&self.config.id.index).copied()
    }

    pub fn handle_request(
        &mut self,
        from: ValidatorIndex,
        (certified, executed): (Height, Height),
        chain: &Chain,
        outbox: &mut Outbox,
        now: Micros,
    ) {
        if !self.request_limiters.try_spend(from, 1, now) {
            return;
        }
        if let Some(signature) = self.get_own_signature(executed.min(self.signed_height)) {
            outbox.send_to_member(from, PeerMessage::BlockSignature(signature));
        }
        let height = executed.min(chain.get_height());
        if height > certified
            && let Some(certificate) = chain
                .read_certificate(height)
                .or_else(|| chain.tip.as_ref().map(|tip| tip.certificate.clone()))
        {
            outbox.send_to_member(from, PeerMessage::Certificate(Box::new(certificate)));
        }
    }

    pub fn handle_certificate(
        &mut self,
        from: ValidatorIndex,
        certificate: Certificate,
        outbox: &mut Outbox,
        now: Micros,
    ) {
        if certificate.header.height <= self.certified_height || self.pending.is_empty() {
            return;
        }
        if certificate.header.shard != self.config.id.shard
            || certificate.verify(&self.config.network, &mut self.rng).is_err()
        {
            self.misbehaving.insert(from);
        } else {
            self.apply_certificate(certificate, outbox, now);
        }
    }

    /// Certifies the pending blocks up to the one in the valid `certificate`.
    pub fn apply_certificate(&mut self, certificate: Certificate, outbox: &mut Outbox, now: Micros) {
        let height = certificate.header.height;
        let Some((_, own)) = self.get_pending(height) else { return };
        if own.block.header != certificate.header {
            let (own, certified) = (&own.block.header, &certificate.header);
            return outbox.halt(format!(
                "the executed header {own:?} differs from the certified header {certified:?}"
            ));
        }
        let blocks: Vec<_> =
            self.pending.drain(..(height - self.certified_height) as usize).map(|(_, block)| block).collect();
        let mut headers: VecDeque<_> = blocks.iter().map(|pending| pending.block.header.clone()).collect();
        headers.extend(certificate.descendants);
        for block in blocks {
            let header = block.block.header.clone();
            headers.pop_front();
            let descendants = headers.iter().cloned().collect();
            let (signers, signatures) = (certificate.signers, certificate.signatures.clone());
            self.certified.push((Certificate { header, descendants, signers, signatures }, block));
        }
        self.certified_height = height;
        self.signed_height = self.signed_height.max(height);
        self.signatures = self.signatures.split_off(&(height + 1));
        self.waiting_since = (!self.pending.is_empty()).then_some(now);
        self.request_count = 0;
    }

    fn sign_durable_blocks(&mut self, durable_end: LogPosition, outbox: &mut Outbox) {
        while let Some((header_hash, pending)) = self.get_pending(self.signed_height + 1)
            && pending.durable_after <= durable_end
        {
            let signature = self.config.secret_key.sign(&self.config.network.block_domain, header_hash);
            let signature =
                BlockSignature { height: self.signed_height + 1, header_hash: *header_hash, signature };
            self.signed_height += 1;
            self.handle_signature(self.config.id.index, signature);
            outbox.broadcast(PeerMessage::BlockSignature(signature));
        }
    }

    /// Returns a certificate if 2f+1 valid signatures match the block at `height`. Drops invalid ones.
    fn assemble_certificate(&mut self, height: Height, outbox: &mut Outbox) -> Option<Certificate> {
        let network = self.config.network.clone();
        let quorum = network.committee_size.quorum();
        let committee = network.get_committee(self.config.id.shard)?;
        loop {
            let received = self.signatures.get(&height).filter(|received| received.len() >= quorum)?;
            let (hash, pending) = self.get_pending(height)?;
            let (mut matching, differing): (Vec<_>, Vec<_>) = received
                .iter()
                .map(|(signer, signature)| (*signer, *signature))
                .partition(|(_, signature)| signature.header_hash == *hash);
            if differing.len() >= quorum {
                outbox.halt(format!(
                    "{quorum} validators signed another header than {:?}",
                    pending.block.header
                ));
            }
            if matching.len() < quorum {
                return None;
            }
            let header = pending.block.header.clone();
            self.misbehaving.0 |= differing.iter().map(|(signer, _)| *signer).collect::<ValidatorSet>().0;
            // The own signature needs no verification, so it is always among the chosen.
            matching.sort_by_key(|(signer, _)| *signer != self.config.id.index);
            matching.truncate(quorum);
            let unverified: Vec<_> =
                matching.iter().filter(|(signer, _)| *signer != self.config.id.index).collect();
            let mut verifier = BatchVerifier::default();
            for (signer, BlockSignature { header_hash, signature, .. }) in &unverified {
                verifier.push(
                    &committee.validators[signer.index()].public_key,
                    &network.block_domain,
                    *header_hash,
                    signature,
                );
            }
            let invalid = verifier.find_invalid(&mut self.rng);
            for index in &invalid {
                self.misbehaving.insert(unverified[*index].0);
                self.signatures.get_mut(&height)?.remove(&unverified[*index].0);
            }
            if invalid.is_empty() {
                matching.sort_by_key(|(signer, _)| *signer);
                let signers = matching.iter().map(|(signer, _)| *signer).collect();
                let signatures = matching.iter().map(|(_, signature)| signature.signature).collect();
                return Some(Certificate { header, descendants: Vec::new(), signers, signatures });
            }
        }
    }

    /// Asks two peers in turn, since any of them may be silent, and repeats the newest own signature.
    fn request_certificate(&mut self, outbox: &mut Outbox, now: Micros) {
        let request = PeerMessage::GetCertificate {
            certified: self.certified_height,
            executed: self.get_executed_height(),
        };
        let first =
            self.config.id.index.index() + self.certified_height.0 as usize % 64 + 2 * self.request_count;
        for peer in outbox.peers.iter().cycle().skip(first % outbox.peers.len()).take(2) {
            outbox.send_to_member(peer, request.clone());
        }
        if let Some(signature) = self.get_own_signature(self.signed_height) {
            outbox.broadcast(PeerMessage::BlockSignature(signature));
        }
        self.last_request_at = now;
        self.request_count += 1;
    }

    /// Signs, collects and requests, and returns the blocks that were certified since the last call.
    pub fn poll(
        &mut self,
        log: &mut dyn Log,
        outbox: &mut Outbox,
        now: Micros,
    ) -> Vec<(Certificate, PendingBlock)> {
        if let Some((_, newest)) = self.pending.back() {
            outbox.require_durable(newest.durable_after, log);
        }
        self.sign_durable_blocks(log.get_durable_end(), outbox);
        if std::mem::take(&mut self.has_changed) {
            for height in (self.certified_height + 1).iter_through(self.get_executed_height()) {
                if let Some(certificate) = self.assemble_certificate(height, outbox) {
                    self.apply_certificate(certificate, outbox, now);
                }
            }
        }
        if self.next_deadline().is_some_and(|deadline| deadline <= now) {
            self.request_certificate(outbox, now);
        }
        std::mem::take(&mut self.certified)
    }

    pub fn next_deadline(&self) -> Option<Micros> {
        let since = self.waiting_since?;
        // A validator that catches up has missed its peers' signatures, and execution is waiting.
        let is_urgent = self.is_full() && self.request_count == 0;
        let timeout = if is_urgent { 0 } else { self.config.tuning.certificate_timeout.max(1) };
        Some(since.max(self.last_request_at).saturating_add(timeout))
    }
}
