//! Endpoints on loopback.

mod delivery;
mod fixture;
