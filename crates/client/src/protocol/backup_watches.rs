//! Has a second validator watch the last hop of each saved request, so that neither a lost packet nor a validator that
//! falls silent delays its outcome.
//!
//! A backup causes no write: it joins the next one to another validator of its shard, or is dropped.

use std::collections::VecDeque;

use mojave_types::{AccountId, ClientMessage, Micros, RequestKey, ValidatorIndex};

pub struct BackupWatch {
    pub key: RequestKey,
    pub account: AccountId,
    /// The validator that already watches.
    pub primary: ValidatorIndex,
    /// A later watch would reach its validator after the entry.
    pub expires_at: Micros,
}

/// The unsent backups of one shard.
#[derive(Default)]
pub struct BackupWatches(VecDeque<BackupWatch>);

impl BackupWatches {
    pub fn push(&mut self, watch: BackupWatch, now: Micros) {
        while self.0.pop_front_if(|oldest| oldest.expires_at < now).is_some() {}
        self.0.push_back(watch);
    }

    /// Passes to `send` the watches that may join a write to `validator`.
    pub fn drain_for(
        &mut self,
        validator: ValidatorIndex,
        now: Micros,
        mut send: impl FnMut(&ClientMessage),
    ) {
        self.0.retain(|&BackupWatch { key, account, primary, expires_at }| {
            if expires_at >= now && primary != validator {
                send(&ClientMessage::Watch { key, account });
            }
            expires_at >= now && primary == validator
        });
    }
}
