//! The write-ahead log, the state store and the block archive.
