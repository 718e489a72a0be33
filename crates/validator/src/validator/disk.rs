//! Applies the pressure on the disk to requests, repairs and ledger time.

use mojave_types::{ClientId, ClientMessage, Micros, OverloadCause};

use super::Validator;
use crate::disk_space::{DiskPressure, DiskSpace};

impl Validator {
    /// A shell calls it several times per second under load, and otherwise before each poll.
    pub fn set_disk_space(&mut self, space: DiskSpace, now: Micros) {
        self.disk.update(space, self.pipeline.executor().estimate_state_bytes());
        self.sealed.volumes.may_repair = self.disk.pressure < DiskPressure::Refusing;
        let interval = self.config.network.genesis.parameters.snapshot_interval_ms.saturating_mul(1000);
        if self.disk.poll_tick(interval, now) {
            self.mempool.protocol_queue.push_tick();
        }
    }

    pub fn get_disk_pressure(&self) -> DiskPressure {
        self.disk.pressure
    }

    /// Returns whether it has refused `message`. Until the validator pauses, a resend still gets its recorded outcome.
    #[inline]
    pub(super) fn refuse_if_disk_is_full(&mut self, client: ClientId, message: &ClientMessage) -> bool {
        let ClientMessage::Submit(signed) = message else { return false };
        let key = signed.request.key;
        let is_refused = match self.disk.pressure {
            DiskPressure::Normal | DiskPressure::Warning => false,
            DiskPressure::Refusing => {
                !self.can_read_state()
                    || self.pipeline.state.executor.get_record(key, key.account) == Ok(None)
            }
            DiskPressure::Paused => true,
        };
        if is_refused {
            self.outbox.refuse(client, key, key.account, OverloadCause::NotReady.into());
        }
        is_refused
    }
}
