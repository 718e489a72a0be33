//! A validator's work on sealed request records: it writes the volume of each seal, proves records from volumes,
//! fetches such proofs from other validators, and checks and repairs its volumes. `docs/records.md` has the design.
//!
//! It does no I/O. Messages, job results and the time go in, and [`Output`]s come out.

#![deny(clippy::disallowed_methods)]

mod check;
mod file;
mod inventory;
mod lookups;
mod message;
mod output;
mod repair;
mod sealer;
mod server;
mod service;

pub use file::{Extent, VolumeWriter, read_pages, read_pages_with};
pub use inventory::INSPECTION_INTERVAL;
pub use message::{Message, PageRequest};
pub use output::{Completion, Output};
pub use sealer::build_volume;
pub use service::VolumeService;
