//! The HTTP API and the dashboard. The gateway holds no keys: callers sign, and it routes, retries and verifies.

mod access;
mod admission;
mod availability;
mod call_counts;
mod call_slots;
mod caller;
mod coalesced_writes;
mod connection_task;
mod connections;
mod dashboard;
mod error;
mod eviction;
mod extract;
mod guard;
mod head_counter;
mod long_polls;
mod overview;
mod page_reads;
mod readiness;
mod reload_thread;
mod routes;
mod server;
mod services;
mod signatures;
mod subject;
mod text;
mod tls;
mod token_file;
mod traffic;

pub use access::{Authentication, TokenSet};
pub use connections::ConnectionLimits;
pub use readiness::Role;
pub use routes::MAX_TIMEOUT_MS;
pub use server::{CLIENT_COUNT, DEFAULT_MAX_INDEX_LAG, Gateway, GatewayConfig};
pub use tls::{TlsFiles, TlsIdentity};
pub use token_file::TokenFile;
