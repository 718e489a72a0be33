//! Routing, retries, certificate checks and quorum reads.
