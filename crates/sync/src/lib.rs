//! Snapshots, bucket copies and state sync, without I/O.
