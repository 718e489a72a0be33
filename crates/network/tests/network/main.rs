//! Endpoints on loopback.

mod authentication;
mod datagrams;
mod delivery;
mod fixture;
mod limits;
