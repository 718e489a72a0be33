//! A client's request between its arrival and its commit.

use mojave_execution::VerifiedItem;
use mojave_types::{AccountId, ClientId, Micros};
use rand_chacha::ChaCha20Rng;

use crate::config::Config;
use crate::item_check::check_items;

/// Who sent a pending request, and when.
#[derive(Clone, Copy)]
pub(crate) struct Origin {
    pub client: ClientId,
    pub account: AccountId,
    pub arrived_at: Micros,
}

pub(crate) type Submission = (Origin, VerifiedItem);

pub(crate) struct CheckedSubmissions {
    pub submissions: Vec<Submission>,
    pub validity: Vec<bool>,
}

pub(crate) fn check_submissions(
    submissions: Vec<Submission>,
    config: &Config,
    rng: &mut ChaCha20Rng,
) -> CheckedSubmissions {
    let validity =
        check_items(&config.network, config.id.shard, submissions.iter().map(|(_, item)| item), rng);
    CheckedSubmissions { submissions, validity }
}
