//! The snapshots that an archiver downloads, to start a backup without the earlier blocks.

use std::collections::BTreeMap;

use mojave_types::archive::SnapshotChunk;
use mojave_types::{Height, Micros};

use crate::catalog::Catalog;
use crate::checkpoint::ServedRows;
use crate::chunk::Selection;
use crate::sections::SectionSet;

/// Chunks must be equal on all validators, so this is no setting.
const CHUNK_BYTES: usize = 1 << 20;
const LEASE_TIMEOUT: Micros = 300_000_000;
const MAX_LEASE_COUNT: usize = 2;

#[derive(Default)]
pub struct ArchiverReads {
    /// When each snapshot was last read.
    leases: BTreeMap<Height, Micros>,
    pub is_reading: bool,
}

impl ArchiverReads {
    /// Leases the snapshot at `height`, and returns the job that reads its chunk at `start_key`.
    pub fn start_read(
        &mut self,
        catalog: &Catalog,
        (height, start_key): (Height, Vec<u8>),
        now: Micros,
    ) -> Option<impl FnOnce() -> Option<SnapshotChunk> + Send + use<>> {
        let snapshot = catalog.snapshots.get(&height)?;
        self.leases.insert(height, now);
        if self.leases.len() > MAX_LEASE_COUNT {
            let oldest = self.leases.iter().min_by_key(|(_, read_at)| **read_at).map(|(height, _)| *height);
            self.leases.retain(|height, _| Some(*height) != oldest);
        }
        if std::mem::replace(&mut self.is_reading, true) {
            return None;
        }
        let scope = &snapshot.record.scope;
        let sections = SectionSet::from_partitions(&scope.live_partitions);
        let selection = Selection::for_snapshot(sections, scope.watermarks.clone());
        let rows = ServedRows { checkpoint: snapshot.checkpoint.clone(), selection };
        Some(move || {
            let chunk = rows.read_chunk(start_key, CHUNK_BYTES)?;
            Some(SnapshotChunk { bytes: chunk.bytes, end_key: chunk.end_key })
        })
    }

    pub fn list_leased_heights(&self, now: Micros) -> impl Iterator<Item = Height> {
        let leases =
            self.leases.iter().filter(move |(_, read_at)| now.saturating_sub(**read_at) < LEASE_TIMEOUT);
        leases.map(|(height, _)| *height)
    }
}
