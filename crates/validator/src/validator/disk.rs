//! Applies the pressure on the disk to requests, repairs, downloads, the log and ledger time.

use mojave_execution::StoreReads;
use mojave_types::{ClientId, ClientMessage, Micros, OverloadCause};

use super::Validator;
use crate::disk_reads::StateTask;
use crate::disk_space::{DiskPressure, DiskSpace};

impl Validator {
    /// A shell calls it several times per second under load, and otherwise before each poll.
    pub fn set_disk_space(&mut self, space: DiskSpace) {
        let state_bytes = self.pipeline.state.executor.estimate_state_bytes();
        self.disk.update(space, state_bytes);
        self.sync
            .set_disk_budget(space.compute_download_budget(state_bytes, self.sync.estimate_incoming_bytes()));
        self.sync.set_spare_disk_bytes(space.compute_spare_bytes(state_bytes));
        self.sealed.volumes.may_repair = self.disk.pressure < DiskPressure::Refusing;
    }

    /// Orders the checkpoints and blocks that free or repair the disk. History expires only as ledger time advances, and the log
    /// is released only at snapshots.
    pub(super) fn order_disk_maintenance(&mut self) {
        let mut needs_blocks = self.disk.pressure == DiskPressure::Refusing;
        if self.readiness.is_ready {
            let (horizon, executor) = (self.consensus.get_replay_horizon(), self.pipeline.executor());
            needs_blocks |=
                self.sync.limit_log_size(horizon, || executor.compute_checkpoint_interval_bytes());
            needs_blocks |= self.sync.repair_checkpoint();
        }
        self.mempool.needs_periodic_blocks = needs_blocks;
    }

    pub fn get_disk_pressure(&self) -> DiskPressure {
        self.disk.pressure
    }

    /// Returns false if it has refused `message`, or left it to a job. Until the validator pauses, a resend still gets its
    /// recorded outcome.
    #[inline]
    pub(super) fn admit_to_disk(
        &mut self,
        client: ClientId,
        message: &ClientMessage,
        reads: &mut StoreReads,
        now: Micros,
    ) -> bool {
        let ClientMessage::Submit(signed) = message else { return true };
        let key = signed.request.key;
        match self.disk.pressure {
            DiskPressure::Normal | DiskPressure::Warning => return true,
            DiskPressure::Refusing if self.can_read_state() => {
                let executor = &mut self.pipeline.state.executor;
                match executor.try_read(reads, |executor| executor.get_record(key, key.account)) {
                    Some(Ok(None)) => {}
                    Some(_) => return true,
                    None => {
                        let task = StateTask::Resend(client, Box::new(signed.clone()));
                        self.outbox.disk_reads.push_task(task, std::mem::take(reads), now);
                        return false;
                    }
                }
            }
            DiskPressure::Refusing | DiskPressure::Paused => {}
        }
        self.outbox.refuse(client, key, key.account, OverloadCause::NotReady.into());
        false
    }
}
