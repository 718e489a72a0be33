//! Refuses the operations that only a restore by execution reproduces, until the archive has a consistent cut of
//! checkpoints and commits.
//!
//! Between the activation of checkpoints and that moment, the archive can only be restored by a replay of entries, which ends
//! before the first such operation. From protocol 6, execution also refuses them until f+1 gates have opened.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Result;
use mojave_archive::Archive;
use mojave_types::{Request, Restore};
use mojave_validator::Validator;

use crate::files::{Access, write_json};

/// This file is in the data directory while the gate is closed.
const MARKER_NAME: &str = "awaits-checkpoints.json";
const MIN_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);

pub(super) struct CheckpointGate {
    /// Until the activation, which starts the search.
    archive: Option<Arc<Archive>>,
    is_closed: Arc<AtomicBool>,
    marker_path: PathBuf,
}

fn has_checkpoints(validator: &Validator) -> bool {
    validator.get_system_config().1.protocol_version.get_config().has_checkpoints
}

fn wait_for_checkpoints(archive: &Archive) {
    let mut delay = MIN_RETRY_DELAY;
    loop {
        let cause = match archive.has_cut_record() {
            Ok(true) => return,
            Ok(false) => "an archiver of this release must run".to_owned(),
            Err(error) => format!("{error:#}"),
        };
        if delay == MAX_RETRY_DELAY {
            tracing::warn!(
                "refusing the operations and proposals of protocol 5 until the archive has a consistent checkpoint of every shard: {cause}"
            );
        }
        std::thread::sleep(delay);
        delay = (delay + delay / 8).min(MAX_RETRY_DELAY);
    }
}

impl CheckpointGate {
    /// It is open without an archive, and for a validator that starts after it has opened once, so that no later failure of the
    /// archive refuses a request.
    pub fn new(validator: &mut Validator, archive: Option<Arc<Archive>>, data_directory: &Path) -> Self {
        let last_restore = validator.get_config().network.genesis.restores.last();
        let follows_entry_replay =
            validator.awaits_first_block() && !last_restore.is_some_and(Restore::is_executed);
        let marker_path = data_directory.join(MARKER_NAME);
        let archive = archive.filter(|_| {
            !has_checkpoints(validator)
                || follows_entry_replay
                || marker_path.exists()
                || validator.lacks_archive_attestation()
        });
        validator.set_archive_restorable(archive.is_none());
        let is_closed = archive.is_some() && has_checkpoints(validator);
        Self { archive, is_closed: Arc::new(is_closed.into()), marker_path }
    }

    /// Must run after each turn of `validator`.
    pub fn poll(&mut self, validator: &mut Validator) -> Result<()> {
        validator.set_archive_restorable(self.archive.is_none() && !self.is_closed());
        let Some(archive) = self.archive.take_if(|_| has_checkpoints(validator)) else { return Ok(()) };
        self.is_closed.store(true, Ordering::Relaxed);
        write_json(&self.marker_path, &(), Access::Public)?;
        let is_closed = self.is_closed.clone();
        let (span, marker_path) = (tracing::Span::current(), self.marker_path.clone());
        std::thread::Builder::new().name("checkpoint-gate".into()).spawn(move || {
            span.in_scope(|| wait_for_checkpoints(&archive));
            // If the file stays, the next start repeats the search.
            _ = std::fs::remove_file(marker_path);
            is_closed.store(false, Ordering::Relaxed);
        })?;
        Ok(())
    }

    #[inline]
    pub fn is_closed(&self) -> bool {
        self.is_closed.load(Ordering::Relaxed)
    }

    #[inline]
    pub fn should_refuse(&self, request: &Request) -> bool {
        self.is_closed() && request.get_min_version().get_config().has_checkpoints
    }
}
