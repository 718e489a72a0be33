//! The path from a list of hosts to a genesis file and the keys of each host.

mod ceremony;
mod ciphersuite;
mod dealer;
mod directory;
mod exchange;
mod hosts;
mod placement;
mod replacement;
mod restore_nonces;

pub use ceremony::{
    CeremonyProgress, advance_ceremony, assemble_committees, assemble_genesis, find_next_file,
    generate_validator_keys,
};
pub use dealer::{TestNetwork, derive_test_network, rederive_test_network, refuse_derived_keys};
pub use directory::{HostDirectory, parse_validator_id};
pub use exchange::ExchangeDirectory;
pub use hosts::{Host, HostsFile};
pub use placement::{Assignment, Placement};
pub use replacement::{PlannedMember, Replacement, ReplacementPlan, create_candidate, initialize_candidate};
pub use restore_nonces::RestoreNonces;
pub(crate) use restore_nonces::delete_nonce;
