//! Aborts a move to a shard whose ledger time is ahead, where the bucket's sales would open and its holds and records end early.
//!
//! The header of a bundle gives a lower bound of its sender's ledger time. So a delay can hide a lead from the source, but
//! cannot cause one, and an idle shard needs no current time until it executes a bundle.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::{BlockHeader, MAX_CLOCK_SKEW_MS, MoveId, ShardId};

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct LedgerLeads {
    /// The highest ledger time in each peer's bundles.
    peer_times_ms: BTreeMap<ShardId, u64>,
    /// The outgoing moves for which `Message::DestinationAhead` has been sent.
    rejected_ids: BTreeSet<MoveId>,
}

impl LedgerLeads {
    pub fn observe_header(&mut self, header: &BlockHeader) {
        let time_ms = self.peer_times_ms.entry(header.shard).or_default();
        *time_ms = header.ledger_time_ms.max(*time_ms);
    }

    fn get_peer_time_ms(&self, peer: ShardId) -> u64 {
        self.peer_times_ms.get(&peer).copied().unwrap_or(0)
    }

    /// Returns false only if this shard, at `ledger_time_ms`, is certainly not ahead of `source`.
    pub fn may_lead_source(&self, source: ShardId, ledger_time_ms: u64) -> bool {
        ledger_time_ms.saturating_sub(self.get_peer_time_ms(source)) > MAX_CLOCK_SKEW_MS
    }

    /// Returns the moves in `destinations` whose destination is certainly ahead of `ledger_time_ms`, each only once.
    pub fn reject_moves(
        &mut self,
        destinations: impl Iterator<Item = (MoveId, ShardId)>,
        ledger_time_ms: u64,
    ) -> Vec<MoveId> {
        let previous_ids = std::mem::take(&mut self.rejected_ids);
        for (id, destination) in destinations {
            let lead_ms = self.get_peer_time_ms(destination).saturating_sub(ledger_time_ms);
            if lead_ms > MAX_CLOCK_SKEW_MS || previous_ids.contains(&id) {
                self.rejected_ids.insert(id);
            }
        }
        self.rejected_ids.difference(&previous_ids).copied().collect()
    }
}
