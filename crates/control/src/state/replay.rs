//! Rebuilds the control state from the events of the control shard, for a restore.

use mojave_types::{Epoch, MoveId, Network, Ownership, ShardEvent, SystemConfig};

use super::ControlState;

impl ControlState {
    /// Applies an event of a block of `epoch` at `ledger_time_ms`. A move ends at its switch, and loads stay 0.
    pub fn replay_event(&mut self, event: &ShardEvent, epoch: Epoch, ledger_time_ms: u64) {
        match event {
            ShardEvent::PlanDecided(verdict) => {
                self.verdicts.push(verdict.clone());
                if verdict.rejection.is_none() {
                    self.next_plan_number += 1;
                    self.apply_action(&verdict.plan.action, ledger_time_ms, &mut Vec::new());
                }
            }
            ShardEvent::MoveAborted { id } => _ = self.end_move(*id, ledger_time_ms),
            ShardEvent::EpochStarted { moves } => {
                self.ownership.epoch = epoch;
                for (id, route) in moves {
                    self.ownership.owners[route.bucket.index()] = route.destination;
                    self.end_move(*id, ledger_time_ms);
                }
            }
            ShardEvent::SystemConfigChanged(config) => self.system.config = config.clone(),
            ShardEvent::MoveStarted { .. }
            | ShardEvent::BucketActivated { .. }
            | ShardEvent::CheckpointCertified(_)
            | ShardEvent::BucketStaged { .. }
            | ShardEvent::OrderRateReceived { .. }
            | ShardEvent::DrawReceived { .. }
            | ShardEvent::TimerLeadChanged { .. }
            | ShardEvent::ProposalApplied(_)
            | ShardEvent::ShardRetired(_)
            | ShardEvent::CommitteeEnded(_)
            | ShardEvent::EventCancelled { .. } => {}
        }
    }

    /// Makes `epoch` the first after a restore. Returns the moves that this aborts, and the configuration.
    ///
    /// It resets what no block determines, so that a replay from the validators' state ends like one from genesis.
    pub fn start_generation(&mut self, network: &Network, epoch: Epoch) -> (Vec<MoveId>, SystemConfig) {
        let Self { loads, reported_at_ms, move_ended_at_ms, system, .. } = Self::new(network);
        (self.loads, self.reported_at_ms, self.move_ended_at_ms) = (loads, reported_at_ms, move_ended_at_ms);
        self.system.supported_versions = system.supported_versions;
        self.demands = crate::ShardDemands::default();
        self.ownership.epoch = epoch;
        // Every shard starts with the accepted changes, so they need no further epoch.
        self.system.take_change(0);
        (self.moves.drain(..).map(|status| status.id).collect(), self.system.config.clone())
    }

    /// Renumbers the current epoch, at a restore that keeps the moves.
    pub fn set_epoch(&mut self, epoch: Epoch) {
        self.ownership.epoch = epoch;
    }

    pub fn get_ownership(&self) -> &Ownership {
        &self.ownership
    }
}
