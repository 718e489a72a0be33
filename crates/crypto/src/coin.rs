//! The threshold coin.
