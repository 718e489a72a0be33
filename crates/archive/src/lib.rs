//! The archive: certified blocks and sealed volumes in object storage, and the archiver that puts them there.
//! `docs/archive.md` has the design.

mod archive;
mod archiver;
mod confirmation;
mod objects;
mod segments;
#[cfg(test)]
mod tests;
mod volumes;

pub use archive::Archive;
pub use archiver::run_archiver;
pub use objects::ArchiveLocation;
