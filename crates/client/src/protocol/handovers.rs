//! Follows the handovers of all committees.

use mojave_types::{ClientMessage, Handover, MAX_HANDOVERS_PER_MESSAGE, Micros, ValidatorId};

use super::ClientCore;
use super::context::Context;

impl Context {
    /// Asks `validator` for the handovers that this client lacks, and for each later one.
    pub fn request_handovers(&mut self, validator: ValidatorId) {
        self.send(validator, &ClientMessage::FollowHandovers { counts: self.network.count_handovers() });
    }
}

impl ClientCore {
    /// Must be called for each new connection to a validator with `HANDOVER_WIRE_VERSION`.
    pub fn follow_handovers(&mut self, validator: ValidatorId) {
        self.context.request_handovers(validator);
    }

    pub(super) fn handle_handovers(&mut self, from: ValidatorId, handovers: &[Handover], now: Micros) {
        let network = self.context.network.clone();
        let mut results =
            handovers.iter().take(MAX_HANDOVERS_PER_MESSAGE).map(|handover| network.add_handover(handover));
        // One that was pushed may follow others that this client lacks.
        let has_gap = results.any(|result| result.is_err());
        if (has_gap || handovers.len() >= MAX_HANDOVERS_PER_MESSAGE)
            && self.handover_requests.insert(from, network.count_handovers())
                != Some(network.count_handovers())
        {
            self.context.request_handovers(from);
        }
        self.adopt_handovers(now);
    }

    /// Acts on the handovers that this or another client of the same network has added.
    pub(super) fn adopt_handovers(&mut self, now: Micros) {
        let network = self.context.network.clone();
        for shard in network.shards() {
            let newest = network.get_newest_term(shard);
            let previous_index = self.term_indexes.get(&shard).copied().unwrap_or(0);
            if previous_index == newest.index {
                continue;
            }
            self.term_indexes.insert(shard, newest.index);
            let previous =
                network.get_first_term(shard).iter_terms().find(|term| term.index == previous_index);
            let members = newest.committee.to_members();
            for index in
                previous.iter().flat_map(|term| term.committee.list_replaced_indexes(&members).iter())
            {
                self.handle_disconnect(ValidatorId { shard, index }, now);
            }
            // A quorum of the old members need not include one that has signed the newest block.
            self.reads.restart_shard(shard, &mut self.context);
        }
    }
}
