//! Refuses the operations that only a restore by execution reproduces, until the archive has a checkpoint of every shard.
//!
//! Between the activation of checkpoints and that moment, the archive can only be restored by a replay of entries, which ends
//! before the first such operation.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Result;
use mojave_archive::{Archive, ArchivedInputs};
use mojave_recovery::InputSource;
use mojave_types::{Network, Request, Restore, ShardId};
use mojave_validator::Validator;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);

pub(super) struct CheckpointGate {
    /// Until the activation, which starts the search.
    archive: Option<Arc<Archive>>,
    is_closed: Arc<AtomicBool>,
}

fn has_checkpoints(validator: &Validator) -> bool {
    validator.get_system_config().1.protocol_version.get_config().has_checkpoints
}

fn has_archived_checkpoint(archive: &Archive, network: &Network, shard: ShardId) -> Result<bool> {
    let checkpoints = ArchivedInputs::new(archive, shard).list_checkpoints()?;
    let mut generations =
        checkpoints.iter().map(|checkpoint| checkpoint.certificate.header.epoch.get_generation());
    Ok(generations
        .any(|generation| network.genesis.restores.iter().skip(generation).all(Restore::is_executed)))
}

fn wait_for_checkpoints(archive: &Archive, network: &Network) {
    // An added shard starts from its first state.
    for shard in network.live_shards().filter(|shard| !network.is_added_shard(*shard)) {
        let mut delay = MIN_RETRY_DELAY;
        loop {
            let cause = match has_archived_checkpoint(archive, network, shard) {
                Ok(true) => break,
                Ok(false) => "the archiver must run".to_owned(),
                Err(error) => format!("{error:#}"),
            };
            if delay == MAX_RETRY_DELAY {
                tracing::warn!(
                    "refusing the operations of protocol 5 until the archive has a checkpoint of shard {shard}: {cause}"
                );
            }
            std::thread::sleep(delay);
            delay = (delay + delay / 4).min(MAX_RETRY_DELAY);
        }
    }
}

impl CheckpointGate {
    /// It is open without an archive, and for a validator that starts after the activation, so that no later failure of the
    /// archive refuses a request.
    pub fn new(validator: &Validator, archive: Option<Arc<Archive>>) -> Self {
        let last_restore = validator.get_config().network.genesis.restores.last();
        let follows_entry_replay =
            validator.awaits_first_block() && !last_restore.is_some_and(Restore::is_executed);
        let archive = archive.filter(|_| !has_checkpoints(validator) || follows_entry_replay);
        Self { archive, is_closed: Arc::default() }
    }

    /// Must run after each turn of `validator`.
    pub fn poll(&mut self, validator: &Validator) -> Result<()> {
        let Some(archive) = self.archive.take_if(|_| has_checkpoints(validator)) else { return Ok(()) };
        self.is_closed.store(true, Ordering::Relaxed);
        let (network, is_closed) = (validator.get_config().network.clone(), self.is_closed.clone());
        let span = tracing::Span::current();
        std::thread::Builder::new().name("checkpoint-gate".into()).spawn(move || {
            span.in_scope(|| wait_for_checkpoints(&archive, &network));
            is_closed.store(false, Ordering::Relaxed);
        })?;
        Ok(())
    }

    #[inline]
    pub fn should_refuse(&self, request: &Request) -> bool {
        self.is_closed.load(Ordering::Relaxed) && request.get_min_version().get_config().has_checkpoints
    }
}
