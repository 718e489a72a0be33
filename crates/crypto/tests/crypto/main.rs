//! Signatures against an independent implementation, and the threshold coin.

#![allow(clippy::unwrap_used)]

mod coin;
mod signatures;
