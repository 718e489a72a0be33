//! Runs a validator on sockets, threads and disks.
