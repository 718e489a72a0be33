//! Endpoints on loopback.

mod authentication;
mod credentials;
mod datagrams;
mod delivery;
mod fixture;
mod limits;
mod timeouts;
