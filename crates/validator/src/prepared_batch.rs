//! A batch that is decoded, and perhaps verified.

use std::sync::Arc;

use mojave_consensus::Batch;
use mojave_crypto::Digest;
use mojave_execution::VerifiedItem;
use mojave_types::{Item, decode};
use rand_chacha::ChaCha20Rng;

use crate::config::Config;
use crate::item_check::{attach_digest, check_items, retain_valid};

/// A batch with more items is invalid. This bounds its decoded size, since an item can be a single byte.
pub(crate) const MAX_ITEMS_PER_BATCH: usize = 4096;

pub(crate) type SharedItems = Arc<Vec<VerifiedItem>>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Verdict {
    Unchecked,
    AllValid,
    /// The invalid items were removed.
    SomeInvalid,
}

pub(crate) struct PreparedBatch {
    pub digest: Digest,
    pub items: SharedItems,
    pub verdict: Verdict,
}

/// Returns the item count that `batch` declares.
pub(crate) fn count_items(batch: &Batch) -> usize {
    batch.bytes().first_chunk().map_or(0, |count| u32::from_le_bytes(*count) as usize)
}

impl PreparedBatch {
    /// A batch that does not decode has no items.
    pub fn decode(batch: &Batch) -> Self {
        let digest = batch.digest();
        match (count_items(batch) <= MAX_ITEMS_PER_BATCH).then(|| decode::<Vec<Item>>(batch.bytes())) {
            Some(Ok(items)) => Self {
                digest,
                items: Arc::new(items.into_iter().map(attach_digest).collect()),
                verdict: Verdict::Unchecked,
            },
            _ => Self { digest, items: Arc::default(), verdict: Verdict::SomeInvalid },
        }
    }
}

/// Gives each of `batches` a verdict. All their signatures form one batch verification.
pub(crate) fn verify_batches(batches: &mut [PreparedBatch], config: &Config, rng: &mut ChaCha20Rng) {
    let items = batches.iter().flat_map(|batch| batch.items.iter());
    let validity = check_items(&config.network, config.id.shard, items, rng);
    let mut remaining = validity.as_slice();
    for batch in batches {
        let validity;
        (validity, remaining) = remaining.split_at(batch.items.len());
        if validity.contains(&false) {
            retain_valid(Arc::make_mut(&mut batch.items), validity);
            batch.verdict = Verdict::SomeInvalid;
        } else if batch.verdict == Verdict::Unchecked {
            batch.verdict = Verdict::AllValid;
        }
    }
}
