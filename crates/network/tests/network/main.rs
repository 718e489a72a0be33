//! Endpoints on loopback.

mod authentication;
mod delivery;
mod fixture;
mod limits;
