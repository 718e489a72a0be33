//! What the commands that talk to a running network share: their options, the connection and the output.

mod account_key;
mod connection;
mod names;
mod outcome;
mod plans;
mod proof_file;
mod reports;
mod request_id;
mod signer;

use std::time::Duration;

use mojave_network::read_wall_clock;
use mojave_types::GovernanceView;

pub use account_key::{AccountKey, ExternalKeyFile};
pub use connection::{
    DEFAULT_TIMEOUT, NetworkArguments, Session, load_network, locate_network, wait_for_current_view,
};
pub use names::Names;
pub use outcome::{describe_entry, describe_status};
pub use plans::submit_action;
pub use proof_file::{read_proof, write_proof};
pub use reports::CommitteeReports;
pub use request_id::{check_request_id, parse_request_id};
pub use signer::{SignerArguments, explain_error};

/// Returns the end of a `lifetime` that starts now. The ledger time of an idle shard is that of its last block.
pub fn compute_expiry_ms(view: &GovernanceView, lifetime: Duration) -> u64 {
    let lifetime_ms = u64::try_from(lifetime.as_millis()).unwrap_or(u64::MAX);
    view.ledger_time_ms.max(read_wall_clock() / 1000).saturating_add(lifetime_ms)
}
