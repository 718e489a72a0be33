//! The payout journals of releases that had no `Payout` operation. They are read, and never written.

mod batch;
mod files;
mod records;

pub use files::{OldJournals, read_adjacent_name};
pub use records::{OldPayments, RecordReader};
