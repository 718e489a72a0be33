//! Moves of buckets between shards. `docs/moves.md` explains the protocol.

mod destination;
mod epochs;
mod load;
mod source;

use mojave_types::storage::Partition;
use mojave_types::{Attestation, BucketMove, MoveId, MoveTask, ValidatorIndex};

pub use self::destination::IncomingMove;
pub use self::source::OutgoingMove;
use crate::Executor;

impl Executor {
    pub(crate) fn execute_attestation(&mut self, author: ValidatorIndex, attestation: Attestation) {
        match attestation {
            Attestation::Exported { id, manifest } => self.count_export(author, id, manifest),
            Attestation::Staged { id } => self.count_staged_copy(author, id),
            Attestation::ExportLost { id } => self.count_lost_export(author, id),
        }
    }

    pub(crate) fn abort_move(&mut self, id: MoveId, route: BucketMove) {
        if route.source == self.shard {
            self.abort_outgoing_move(id);
        } else {
            self.discard_incoming_moves(route.bucket, MoveId(id.0 + 1));
        }
    }

    /// Returns the bulk work that the newest state asks of `validator`.
    pub fn list_move_tasks(&self, validator: ValidatorIndex) -> Vec<MoveTask> {
        let exports =
            self.shard_state.outgoing_moves.iter().filter_map(|(id, state)| state.get_task(*id, validator));
        let stages =
            self.shard_state.incoming_moves.iter().filter_map(|(id, state)| state.get_task(*id, validator));
        exports.chain(stages).collect()
    }

    /// Returns the partitions that moves keep in the state, whether or not their bucket is active.
    pub(crate) fn list_move_partitions(&self) -> Vec<Partition> {
        let outgoing =
            self.shard_state.outgoing_moves.iter().flat_map(|(id, state)| state.list_partitions(*id));
        let incoming = self
            .shard_state
            .incoming_moves
            .iter()
            .filter_map(|(id, state)| Some(state.get_live_copy(*id)?.1));
        outgoing.chain(incoming).collect()
    }

    /// Returns whether a per-block limit left deltas to send or parked receipts to apply.
    pub(crate) fn has_move_work(&self) -> bool {
        self.shard_state.outgoing_moves.values().any(|state| self.can_send_backlog(state))
            || self.shard_state.incoming_moves.values().any(IncomingMove::is_activated)
    }
}
