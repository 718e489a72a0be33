//! A batch that is decoded, and perhaps verified.

use std::sync::Arc;

use mojave_consensus::{Batch, MAX_BATCH_BYTES};
use mojave_crypto::Work;
use mojave_types::{Item, ItemVerifier, ProtocolVersion, UnverifiedItems, VerifiedItems, decode};
use rand_chacha::ChaCha20Rng;

/// A batch with more items is invalid. This bounds its decoded size, since an item can be a single byte.
pub(crate) const MAX_ITEMS_PER_BATCH: usize = 4096;
pub(crate) const MIN_ITEM_WEIGHT: usize = MAX_BATCH_BYTES / MAX_ITEMS_PER_BATCH;

/// How far to prepare a batch.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Preparation {
    Decode,
    Verify,
    /// Remove the invalid items, under a version that executes the others.
    Filter(ProtocolVersion),
}

pub(crate) enum PreparedBatch {
    Undecodable,
    Unverified(UnverifiedItems),
    Valid(VerifiedItems),
    /// At least one item is invalid.
    Invalid,
    /// The valid items of an invalid batch.
    Filtered(VerifiedItems),
}

/// Returns the item count that `batch` declares.
pub(crate) fn count_items(batch: &Batch) -> usize {
    read_item_count(batch.bytes())
}

fn read_item_count(bytes: &[u8]) -> usize {
    bytes.first_chunk().map_or(0, |count| u32::from_le_bytes(*count) as usize)
}

/// Returns whether a batch with `item` alone is within `MAX_BATCH_BYTES`.
pub(crate) fn fits_in_batch(item: &Item) -> bool {
    borsh::object_length(std::slice::from_ref(item)).is_ok_and(|size_bytes| size_bytes <= MAX_BATCH_BYTES)
}

/// Returns the bytes that a batch counts as in its author's budget. Even an item of one byte costs memory and a step of
/// execution, so a batch with the most items counts as a full one.
pub(crate) fn compute_batch_weight(bytes: &[u8]) -> usize {
    read_item_count(bytes).min(MAX_ITEMS_PER_BATCH) * MIN_ITEM_WEIGHT
}

/// Returns whether every release that supports `version` can decode `items`.
pub(crate) fn are_decodable<'a>(mut items: impl Iterator<Item = &'a Item>, version: ProtocolVersion) -> bool {
    version == ProtocolVersion::LATEST || items.all(|item| item.get_min_version() <= version)
}

fn decode_items(batch: &Batch) -> Option<Vec<Item>> {
    let items: Vec<Item> =
        (count_items(batch) <= MAX_ITEMS_PER_BATCH).then(|| decode(batch.bytes()))?.ok()?;
    Work::DecodedItem.add_count(items.len());
    Some(items)
}

impl PreparedBatch {
    pub fn new(
        batch: &Batch,
        preparation: Preparation,
        verifier: ItemVerifier<'_>,
        rng: &mut ChaCha20Rng,
    ) -> Self {
        let Some(items) = decode_items(batch) else { return Self::Undecodable };
        match preparation {
            Preparation::Decode => Self::Unverified(UnverifiedItems::new(items)),
            Preparation::Verify => {
                let lists = verifier.verify_all(&[UnverifiedItems::new(items)], rng);
                lists.and_then(|mut lists| lists.pop()).map_or(Self::Invalid, Self::Valid)
            }
            Preparation::Filter(version) if !are_decodable(items.iter(), version) => {
                Self::Filtered(Arc::default())
            }
            Preparation::Filter(_) => {
                Self::Filtered(Arc::new(verifier.verify_each(items, rng).flatten().collect()))
            }
        }
    }

    /// Returns the items, unless the batch is known to be invalid.
    pub fn get_items(&self) -> Option<UnverifiedItems> {
        match self {
            Self::Unverified(items) => Some(items.clone()),
            Self::Valid(items) => Some(items.clone().into()),
            Self::Undecodable | Self::Invalid | Self::Filtered(_) => None,
        }
    }
}
