//! Deletes the damaged files of a lost disk once the validator has recovered.

use mojave_storage::DamagedCopies;
use mojave_types::Micros;
use mojave_validator::Validator;

pub(super) struct CopyCleanup(pub Option<DamagedCopies>);

impl CopyCleanup {
    pub fn poll(&mut self, validator: &Validator, now: Micros) {
        let Some(status) = self.0.as_ref().map(|_| validator.get_status(now)) else { return };
        let Some(copies) = self.0.take_if(|_| status.is_ready) else { return };
        // A deletion waits for the disk. If it fails or is interrupted, the next start repeats it.
        std::thread::spawn(move || {
            if let Err(error) = copies.release(status.executed_height) {
                tracing::warn!(%error, "cannot release the damaged files");
            }
        });
    }
}
