//! The exchange of prepare signatures, which precedes the signing of a block while a peer lags. It ends for good once this disk
//! has a certified checkpoint, from which a restore recomputes every block that this validator has signed.
//!
//! If more than f disks are lost, a restore keeps an uncertified block that f+1 survivors have executed. A peer that cannot catch
//! up from this validator's log is no such survivor. While there is one, this validator signs a block only after it has logged
//! a `PreparedCertificate`, which proves the block without any peer.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use mojave_crypto::Digest;
use mojave_execution::Executor;
use mojave_types::storage::{Log, LogPosition};
use mojave_types::{
    BlockHeader, Height, MoveId, MoveTask, PreparedCertificate, ValidatorIndex, ValidatorSet,
};
use rand_chacha::ChaCha20Rng;

use super::block_signatures::BlockSignatures;
use crate::config::Config;
use crate::message::{BlockSignature, PeerMessage};
use crate::outbox::Outbox;

pub(crate) struct PreparePhase {
    config: Arc<Config>,
    /// Whether this disk has a certified checkpoint.
    pub is_obsolete: bool,
    /// The highest block that each peer has signed since the start, in either domain.
    peer_heights: BTreeMap<ValidatorIndex, Height>,
    /// A peer below this height needs a snapshot or a bucket, which it accepts only from f+1 validators.
    min_peer_height: Height,
    /// The height of the newest snapshot that is executed or installed.
    snapshot_height: Height,
    /// The incoming moves without whose bucket no further block can be executed.
    required_move_ids: BTreeSet<MoveId>,
    /// The prepare signatures and the block signatures of each uncertified height.
    signatures: BTreeMap<Height, BlockSignatures>,
    /// The highest decided block with an own prepare signature.
    own_height: Height,
    /// The newest logged certificate. It has no descendants.
    certificate: Option<PreparedCertificate>,
    /// The height of each certificate that may not be durable yet, and the end of its log record.
    unsynced: VecDeque<(Height, LogPosition)>,
    /// The height of the newest certificate that is durable.
    durable_height: Height,
}

impl PreparePhase {
    pub fn new(config: Arc<Config>, snapshot_height: Height) -> Self {
        let mut peers = config.network.committee_size.members();
        peers.remove(config.id.index);
        Self {
            config,
            is_obsolete: false,
            peer_heights: peers.iter().map(|peer| (peer, Height(0))).collect(),
            min_peer_height: snapshot_height,
            snapshot_height,
            required_move_ids: BTreeSet::new(),
            signatures: BTreeMap::new(),
            own_height: Height(0),
            certificate: None,
            unsynced: VecDeque::new(),
            durable_height: Height(0),
        }
    }

    pub fn set_replayed_certificate(&mut self, certificate: Option<PreparedCertificate>) {
        self.certificate = certificate;
        self.durable_height = self.get_logged_height();
    }

    /// Returns whether a block needs a durable `PreparedCertificate` before this validator signs it.
    pub fn is_required(&self) -> bool {
        !self.is_obsolete && self.peer_heights.values().any(|height| *height < self.min_peer_height)
    }

    /// Must be called after each decided commit, before a later one is executed.
    pub fn follow_execution(&mut self, executor: &Executor, tasks: &[MoveTask]) {
        let get_required_id = |task: &MoveTask| match *task {
            MoveTask::Stage { id, is_required, .. } => is_required.then_some(id),
            MoveTask::Export { .. } => None,
        };
        let ids: BTreeSet<_> = tasks.iter().filter_map(get_required_id).collect();
        if !ids.is_subset(&self.required_move_ids) {
            // A peer that signs the next block has those buckets.
            self.min_peer_height = self.min_peer_height.max(executor.get_height() + 1);
        }
        self.required_move_ids = ids;
    }

    /// Until a later block is certified, the log is retained from the snapshot before the one at `height`. Genesis is no
    /// snapshot, so the first one retains nothing before itself.
    pub fn observe_snapshot(&mut self, height: Height) {
        let previous_height = std::mem::replace(&mut self.snapshot_height, height);
        self.min_peer_height =
            self.min_peer_height.max(if previous_height == Height(0) { height } else { previous_height });
    }

    pub fn observe_signed_height(&mut self, signer: ValidatorIndex, height: Height) {
        self.peer_heights.entry(signer).and_modify(|peer_height| *peer_height = height.max(*peer_height));
    }

    /// Returns the highest height that `peer_count` peers have signed since the start.
    pub fn find_signed_height(&self, peer_count: usize) -> Height {
        let mut heights: Vec<_> = self.peer_heights.values().copied().collect();
        heights.sort_unstable();
        heights.into_iter().nth_back(peer_count - 1).unwrap_or_default()
    }

    pub(super) fn get_signatures_mut(&mut self, height: Height) -> &mut BlockSignatures {
        self.signatures.entry(height).or_default()
    }

    pub fn remove_signatures(&mut self, certified_height: Height) {
        self.signatures = self.signatures.split_off(&(certified_height + 1));
    }

    /// Sends the own prepare signature on `header` to the committee.
    pub fn broadcast_signature(
        &self,
        header: &BlockHeader,
        is_tentative: bool,
        outbox: &mut Outbox,
    ) -> BlockSignature {
        let (config, hash) = (&self.config, header.compute_hash());
        let signature =
            BlockSignature::sign_in_domain(config, &config.network.prepare_domain, header.height, hash);
        outbox.broadcast(PeerMessage::PrepareSignature { signature, is_tentative });
        signature
    }

    /// Takes the own prepare signature on a decided block.
    pub fn insert_own_signature(&mut self, signature: BlockSignature) {
        let index = self.config.id.index;
        self.get_signatures_mut(signature.height).insert_prepare_signature(index, signature, false);
        self.own_height = signature.height;
    }

    pub fn get_own_height(&self) -> Height {
        self.own_height
    }

    /// Returns the message that repeats the own prepare signature at `height`, if there is one.
    pub fn find_own_message(&self, height: Height) -> Option<PeerMessage> {
        let signature = self.signatures.get(&height)?.get_prepare_signature(self.config.id.index)?;
        Some(PeerMessage::PrepareSignature { signature, is_tentative: false })
    }

    pub fn get_certificate(&self) -> Option<&PreparedCertificate> {
        self.certificate.as_ref()
    }

    /// Returns the height of the newest logged certificate, which may not be durable yet.
    pub fn get_logged_height(&self) -> Height {
        self.get_certificate().map_or(Height(0), |certificate| certificate.0.header.height)
    }

    /// Returns the highest block that a certificate before `durable_end` proves.
    pub fn poll_durable_height(&mut self, durable_end: LogPosition) -> Height {
        while let Some((height, _)) = self.unsynced.pop_front_if(|(_, end)| *end <= durable_end) {
            self.durable_height = height;
        }
        self.durable_height
    }

    /// Logs a certificate of the decided `header`, whose hash is `hash`, if 2f+1 have signed it. Returns whether they have.
    pub fn log_certificate(
        &mut self,
        (hash, header): (&Digest, &BlockHeader),
        misbehaving: &mut ValidatorSet,
        rng: &mut ChaCha20Rng,
        log: &mut dyn Log,
    ) -> bool {
        let signatures = self.signatures.entry(header.height).or_default();
        let Some(certificate) =
            signatures.assemble_certificate((hash, header), misbehaving, &self.config, rng)
        else {
            return false;
        };
        let certificate = PreparedCertificate(certificate);
        mojave_consensus::log_prepared_certificate(certificate.clone(), log);
        log.request_sync();
        self.unsynced.push_back((header.height, log.get_end()));
        self.certificate = Some(certificate);
        true
    }
}
