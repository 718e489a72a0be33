//! Deterministic execution of accounts, tickets, channels and moves.

pub mod control;
