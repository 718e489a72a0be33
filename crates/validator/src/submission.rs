//! A client's request between its arrival and its commit.

use mojave_types::{AccountId, ClientId, Item, Micros, VerifiedItem};
use rand_chacha::ChaCha20Rng;

use crate::config::Config;
use crate::mempool::Slot;

/// Who sent a pending request, and when.
#[derive(Clone, Copy)]
pub(crate) struct Origin {
    pub client: ClientId,
    pub account: AccountId,
    /// When it passed the throttle.
    pub arrived_at: Micros,
    pub slot: Slot,
}

/// Each request with its origin. An error is a request with a bad signature.
pub(crate) type CheckedSubmissions = Vec<(Origin, Result<VerifiedItem, Box<Item>>)>;

pub(crate) fn check_submissions(
    (origins, items): (Vec<Origin>, Vec<Item>),
    config: &Config,
    rng: &mut ChaCha20Rng,
) -> CheckedSubmissions {
    origins.into_iter().zip(config.get_item_verifier().verify_each(items, rng)).collect()
}
