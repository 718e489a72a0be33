//! The validity of an item. It depends on genesis and the item alone, so all validators agree on it.

use mojave_crypto::{BatchVerifier, Digest};
use mojave_execution::VerifiedItem;
use mojave_types::{Item, Network, ShardId};
use rand::CryptoRng;

/// Pairs an item with its digest. It may be executed only after [`check_items`] or the verdicts of f+1 validators accept it.
pub(crate) fn attach_digest(item: Item) -> VerifiedItem {
    let digest = match &item {
        Item::Request(signed) => signed.request.compute_digest(),
        _ => Digest::default(),
    };
    VerifiedItem { item, digest }
}

/// Returns whether each item is well-formed and correctly signed for `shard`.
pub(crate) fn check_items<'a>(
    network: &Network,
    shard: ShardId,
    items: impl Iterator<Item = &'a VerifiedItem>,
    rng: &mut impl CryptoRng,
) -> Vec<bool> {
    let mut verifier = BatchVerifier::default();
    let mut validity = Vec::new();
    let mut item_of_signature = Vec::new();
    for (index, VerifiedItem { item, digest }) in items.enumerate() {
        validity.push(match item {
            Item::Request(signed) => {
                verifier.push(&signed.public_key, &network.request_domain, *digest, &signed.signature);
                signed.request.operation.is_well_formed()
            }
            Item::Plan(signed) => {
                let digest = signed.plan.compute_digest();
                verifier.push(&signed.public_key, &network.plan_domain, digest, &signed.signature);
                true
            }
            Item::Bundle(bundle) => {
                bundle.verify_contents(shard).is_ok()
                    && bundle.certificate.prepare_verification(network, &mut verifier).is_ok()
            }
            Item::Prove { .. } | Item::Attestation(_) | Item::Tick => true,
        });
        item_of_signature.resize(verifier.len(), index);
    }
    for signature_index in verifier.find_invalid(rng) {
        validity[item_of_signature[signature_index]] = false;
    }
    validity
}

/// Removes the items for which `validity` is false.
pub(crate) fn retain_valid<T>(items: &mut Vec<T>, validity: &[bool]) {
    let mut validity = validity.iter();
    items.retain(|_| validity.next() == Some(&true));
}
