//! The validity of an item. It depends on genesis and the item alone, so all validators agree on it.
//!
//! A [`VerifiedItem`] comes only from this module: by verifying, or on the word of a [`VerifierQuorum`].

use std::sync::Arc;

use mojave_crypto::{BatchVerifier, Digest};
use rand::CryptoRng;

use crate::{CommitteeSize, Item, Network, ShardId, ValidatorSet};

/// A well-formed item whose signatures, certificate and bundle contents are valid.
#[derive(Clone, Debug)]
pub struct VerifiedItem {
    item: Item,
    digest: Digest,
}

impl VerifiedItem {
    #[inline]
    pub fn item(&self) -> &Item {
        &self.item
    }

    /// Returns `Request::compute_digest` for `Item::Request`, and zero otherwise.
    #[inline]
    pub fn digest(&self) -> Digest {
        self.digest
    }
}

pub type VerifiedItems = Arc<Vec<VerifiedItem>>;

#[inline]
pub(crate) fn attach_digest(item: Item) -> VerifiedItem {
    let digest =
        if let Item::Request(signed) = &item { signed.request.compute_digest() } else { Digest::default() };
    VerifiedItem { item, digest }
}

/// Returns `None` if `item` has a signature or a proof, and so needs an [`ItemVerifier`].
pub fn accept_unsigned(item: Item) -> Option<VerifiedItem> {
    match item {
        Item::Request(_)
        | Item::Plan(_)
        | Item::Proposal(_)
        | Item::Bundle(_)
        | Item::RecordedBundle(..)
        | Item::Handover(_) => None,
        Item::Prove { .. }
        | Item::Attestation(_)
        | Item::Tick
        | Item::Demand(_)
        | Item::DrawShare { .. }
        | Item::SupportedVersion(_)
        | Item::Witness(_) => Some(attach_digest(item)),
    }
}

/// Shows that f+1 validators, and thus an honest one, have verified a list of items.
#[derive(Clone, Copy, Debug)]
pub struct VerifierQuorum(());

impl VerifierQuorum {
    pub fn new(verifiers: ValidatorSet, size: CommitteeSize) -> Option<Self> {
        (verifiers.is_subset(size.members()) && verifiers.len() >= size.weak_quorum()).then_some(Self(()))
    }
}

/// The items of one batch with their digests. Clones share them.
#[derive(Clone, Debug)]
pub struct UnverifiedItems(VerifiedItems);

impl UnverifiedItems {
    pub fn new(items: Vec<Item>) -> Self {
        Self(Arc::new(items.into_iter().map(attach_digest).collect()))
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Item> {
        self.0.iter().map(|item| &item.item)
    }

    /// Skips the verification, which the validators of `_quorum` have done.
    pub fn accept(&self, _quorum: VerifierQuorum) -> VerifiedItems {
        self.0.clone()
    }
}

impl From<VerifiedItems> for UnverifiedItems {
    fn from(items: VerifiedItems) -> Self {
        Self(items)
    }
}

/// Checks that items are well-formed and correctly signed for `shard`.
#[derive(Clone, Copy)]
pub struct ItemVerifier<'a> {
    pub network: &'a Network,
    pub shard: ShardId,
}

impl<'a> ItemVerifier<'a> {
    /// Checks everything but the signatures, which it adds to `signatures`.
    fn prepare_item(self, item: &VerifiedItem, signatures: &mut BatchVerifier<'a>) -> bool {
        let network = self.network;
        match &item.item {
            Item::Request(signed) => {
                signatures.push(&signed.public_key, &network.request_domain, item.digest, &signed.signature);
                if let Some(token) = signed.request.operation.get_scan_token() {
                    let digest = token.permit.compute_digest();
                    signatures.push(&token.public_key, &network.request_domain, digest, &token.signature);
                }
                signed.request.operation.is_well_formed()
            }
            Item::Proposal(signed) => {
                let digest = signed.proposal.compute_digest();
                let is_small = crate::encode(signed).len() <= crate::MAX_PROPOSAL_BYTES;
                for approval in signed.approvals.iter().filter(|_| is_small) {
                    signatures.push(&approval.key, &network.proposal_domain, digest, &approval.signature);
                }
                is_small
            }
            Item::Plan(signed) => {
                let digest = signed.plan.compute_digest();
                signatures.push(&signed.public_key, &network.plan_domain, digest, &signed.signature);
                true
            }
            Item::Bundle(bundle) => {
                bundle.verify_contents(self.shard).is_ok()
                    && bundle.certificate.prepare_under_record(network, None, signatures).is_ok()
            }
            Item::RecordedBundle(bundle, record) => {
                bundle.verify_contents(self.shard).is_ok()
                    && bundle.certificate.prepare_under_record(network, Some(record), signatures).is_ok()
            }
            Item::Handover(ordered) => {
                let (handover, signers) = (&ordered.handover, ordered.signers.as_deref());
                handover.verify_contents(network.committee_size).is_ok()
                    && handover.certificate.prepare_under_record(network, signers, signatures).is_ok()
            }
            Item::Prove { .. }
            | Item::Attestation(_)
            | Item::Tick
            | Item::Demand(_)
            | Item::DrawShare { .. }
            | Item::SupportedVersion(_) => true,
            Item::Witness(witness) => witness.proof.is_single_page(),
        }
    }

    /// Returns one result per item, in which the error is an invalid item. Finding those costs several times as much
    /// as verifying valid ones.
    pub fn verify_each<R: CryptoRng>(
        self,
        items: Vec<Item>,
        rng: &mut R,
    ) -> impl Iterator<Item = Result<VerifiedItem, Box<Item>>> + use<R> {
        let items: Vec<_> = items.into_iter().map(attach_digest).collect();
        let mut signatures = BatchVerifier::default();
        let mut validity = Vec::with_capacity(items.len());
        let mut item_of_signature = Vec::with_capacity(items.len());
        for (index, item) in items.iter().enumerate() {
            validity.push(self.prepare_item(item, &mut signatures));
            item_of_signature.resize(signatures.len(), index);
        }
        for signature_index in signatures.find_invalid(rng) {
            validity[item_of_signature[signature_index]] = false;
        }
        items
            .into_iter()
            .zip(validity)
            .map(|(item, is_valid)| if is_valid { Ok(item) } else { Err(Box::new(item.item)) })
    }

    /// Returns `None` if any item of any list is invalid. All their signatures form one batch verification.
    pub fn verify_all(
        self,
        lists: &[UnverifiedItems],
        rng: &mut impl CryptoRng,
    ) -> Option<Vec<VerifiedItems>> {
        let mut signatures = BatchVerifier::default();
        let is_valid =
            lists.iter().flat_map(|list| list.0.iter()).all(|item| self.prepare_item(item, &mut signatures))
                && signatures.verify_all(rng);
        is_valid.then(|| lists.iter().map(|list| list.0.clone()).collect())
    }
}
