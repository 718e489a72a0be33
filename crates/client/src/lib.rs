//! Routing, retries, certificate checks and quorum reads.
//!
//! [`ClientCore`] is the protocol, without I/O. [`Driver`] connects it to sockets on the caller's thread, and
//! [`Client`] runs a driver on a background thread.

mod call_table;
mod client;
mod config;
mod credential_file;
mod driver;
mod error;
mod event;
mod id_clock;
mod in_transit;
mod key_file;
mod outcome;
mod pending;
mod proposals;
mod protocol;
mod worker;

pub use call_table::CallTable;
pub use client::Client;
pub use config::ClientConfig;
pub use credential_file::{CREDENTIAL_VARIABLE, load_credential, save_credential};
pub use driver::{Driver, report_clock};
pub use error::ClientError;
pub use event::{CallId, ClientCounters, ClientEvent, ReadResult, RequestRecord};
pub use id_clock::{IdClock, LedgerLead};
pub use in_transit::{PollTimer, RELEASED_REFERENCE_MESSAGE, select_query_protocol};
pub use key_file::{KeyFile, create_secret_file};
pub use mojave_network::LinkEmulation;
pub use outcome::Outcome;
pub use pending::Pending;
pub use proposals::{GovernanceFollower, ProposalError};
pub use protocol::{CertificateCache, ClientCore};
