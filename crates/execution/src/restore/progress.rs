//! Saves and resumes everything of a replay that is not a row of a bucket.

use std::sync::Arc;

use mojave_state::BucketSummary;
use mojave_types::storage::SharedReader;
use mojave_types::{DISK_VERSION, Network, decode, encode};

use super::ledger::ReplayedLedger;
use super::{Replay, ReplayError, list_buckets};

/// The versions of this encoding and of the rows. A snapshot of others is not migrated, since the blocks can replace it.
const VERSIONS: (u16, u16) = (1, DISK_VERSION);

impl Replay {
    pub fn encode_progress(&self) -> Vec<u8> {
        let Self {
            network: _,
            ledger,
            shards,
            partitions,
            control,
            epochs,
            switches,
            cancellations,
            partial_cancellations,
        } = self;
        let summaries: Vec<_> = list_buckets().map(|bucket| ledger.state.buckets[bucket].summary).collect();
        let ledger = (summaries, &ledger.receipts);
        let control = (control, &control.system);
        encode(&(
            VERSIONS,
            ledger,
            shards,
            partitions,
            control,
            epochs,
            switches,
            cancellations,
            partial_cancellations,
        ))
    }

    /// `store` has the rows of all buckets as they were at the call of [`Self::encode_progress`].
    pub fn resume(network: Arc<Network>, store: SharedReader, progress: &[u8]) -> Result<Self, ReplayError> {
        let describe_error = || ReplayError("another release has written it in another format".to_owned());
        let body = progress.strip_prefix(&encode(&VERSIONS)[..]).ok_or_else(describe_error)?;
        let (
            (summaries, receipts),
            shards,
            partitions,
            (control, system),
            epochs,
            switches,
            cancellations,
            partial_cancellations,
        ) = decode(body).map_err(|_| describe_error())?;
        let summaries: Vec<BucketSummary> = summaries;
        let ledger = ReplayedLedger::open(&network, store, list_buckets().zip(summaries));
        let mut replay = Self {
            network,
            ledger,
            shards,
            partitions,
            control,
            epochs,
            switches,
            cancellations,
            partial_cancellations,
        };
        (replay.control.system, replay.ledger.receipts) = (system, receipts);
        for event in &replay.cancellations {
            // The snapshot of an older release may have a repeated cancellation in both.
            replay.partial_cancellations.remove(event);
            replay.ledger.set_cancellation_known(*event, true);
        }
        Ok(replay)
    }
}
