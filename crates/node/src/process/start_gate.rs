//! Keeps a restored validator from its peers until the archive records that its generation has started.
//!
//! A restore depends only on genesis and the archive. Without that record, the next one would repeat the generation, and
//! whatever was signed in this one would be valid in it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Result;
use mojave_archive::Archive;
use mojave_crypto::Digest;
use mojave_types::{Network, Restore};

const MIN_RETRY_DELAY: Duration = Duration::from_secs(2);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);

/// Clones share their state. An open gate never closes.
#[derive(Clone)]
pub(super) struct StartGate {
    pub generation_id: Digest,
    is_open: Arc<AtomicBool>,
}

impl StartGate {
    /// It opens once this process finds or writes the record in `archive`, unless [`Self::open`] is called earlier.
    pub fn start(network: &Network, awaits_first_block: bool, archive: Option<Arc<Archive>>) -> Result<Self> {
        let is_closed =
            awaits_first_block && network.genesis.restores.last().is_some_and(Restore::requires_start_record);
        let gate =
            Self { generation_id: network.compute_generation_id(), is_open: Arc::new((!is_closed).into()) };
        let generation = network.get_generation();
        if is_closed {
            tracing::warn!(
                "waiting until the archive records the start of restore {generation}; the archiver must run"
            );
        }
        // A restore of the release with protocol 3 has no record yet, although its validators do not wait for one.
        if let Some(archive) = archive.filter(|_| generation > 0) {
            let (gate, span) = (gate.clone(), tracing::Span::current());
            let record_start = move || span.in_scope(|| gate.record_start(&archive));
            std::thread::Builder::new().name("start-record".into()).spawn(record_start)?;
        }
        Ok(gate)
    }

    fn record_start(&self, archive: &Archive) {
        let mut delay = MIN_RETRY_DELAY;
        while let Err(error) = archive.record_start() {
            tracing::info!("leaving the start record to the archiver: {error:#}");
            std::thread::sleep(delay);
            delay = (2 * delay).min(MAX_RETRY_DELAY);
        }
        self.open();
    }

    pub fn is_open(&self) -> bool {
        self.is_open.load(Ordering::Relaxed)
    }

    pub fn open(&self) {
        if !self.is_open.swap(true, Ordering::Relaxed) {
            tracing::info!("the start of the restore is recorded");
        }
    }
}
