//! The client core against a model of committees, in virtual time.

#![allow(clippy::unwrap_used)]

mod allocation;
mod blocks;
mod credentials;
mod id_clock;
mod key_file;
mod ledger;
mod links;
mod long_delay;
mod on_sale;
mod outcome_wait;
mod overload;
mod reads;
mod submissions;
mod tentative_replies;
mod world;
