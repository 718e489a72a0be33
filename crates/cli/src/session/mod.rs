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

pub use account_key::{AccountKey, ExternalKeyFile};
pub use connection::{DEFAULT_TIMEOUT, NetworkArguments, Session, load_network, locate_network};
pub use names::Names;
pub use outcome::{describe_entry, describe_status};
pub use plans::submit_action;
pub use proof_file::{read_proof, write_proof};
pub use reports::CommitteeReports;
pub use request_id::{check_request_id, parse_request_id};
pub use signer::{SignerArguments, explain_error};
