//! Moves of buckets between shards. `docs/moves.md` explains the protocol.

mod backlog_credits;
mod destination;
mod exporters;
mod ledger_leads;
mod residues;
mod source;

pub use self::destination::{MigrationDestination, ParkedMessage};
pub use self::ledger_leads::LedgerLeads;
pub use self::residues::{IdAges, create_residues, estimate_copied_bytes, get_step_ms, route_sealed_range};
pub use self::source::MigrationSource;
