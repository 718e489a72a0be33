//! Routing, retries, certificate checks and quorum reads.

mod key_file;

pub use key_file::KeyFile;
