//! The checkpoints, staged buckets and snapshots that an archiver downloads.

use std::collections::BTreeMap;

use mojave_types::archive::SnapshotChunk;
use mojave_types::{Height, Micros};

use crate::catalog::{Catalog, RootedRows};

/// Chunks must be equal on all validators, so this is no setting.
const CHUNK_BYTES: usize = 1 << 20;
const LEASE_TIMEOUT: Micros = 300_000_000;
/// For snapshots, and again for staged buckets.
const MAX_LEASE_COUNT: usize = 2;

#[derive(Default)]
pub struct ArchiverReads {
    /// When each was last read.
    leases: BTreeMap<RootedRows, Micros>,
    pub is_reading: bool,
}

impl ArchiverReads {
    pub fn renew_lease(&mut self, rows: RootedRows, now: Micros) {
        self.leases.insert(rows, now);
        let is_alike = |other: &RootedRows| std::mem::discriminant(other) == std::mem::discriminant(&rows);
        let alike = self.leases.iter().filter(|(other, _)| is_alike(other));
        if alike.clone().count() > MAX_LEASE_COUNT
            && let Some((&oldest, _)) = alike.min_by_key(|(_, read_at)| **read_at)
        {
            self.leases.remove(&oldest);
        }
    }

    /// Leases the snapshot at `height`, and returns the job that reads its chunk at `start_key`.
    pub fn start_read(
        &mut self,
        catalog: &Catalog,
        (height, start_key): (Height, Vec<u8>),
        now: Micros,
    ) -> Option<impl FnOnce() -> Option<SnapshotChunk> + Send + use<>> {
        let rows = catalog.snapshots.get(&height)?.select_rows();
        self.renew_lease(RootedRows::Checkpoint(height), now);
        if std::mem::replace(&mut self.is_reading, true) {
            return None;
        }
        Some(move || {
            let chunk = rows.read_chunk(start_key, CHUNK_BYTES)?;
            Some(SnapshotChunk { bytes: chunk.bytes, end_key: chunk.end_key })
        })
    }

    pub fn list_leases(&self, now: Micros) -> impl Iterator<Item = RootedRows> {
        let leases =
            self.leases.iter().filter(move |(_, read_at)| now.saturating_sub(**read_at) < LEASE_TIMEOUT);
        leases.map(|(rows, _)| *rows)
    }

    pub fn list_leased_heights(&self, now: Micros) -> impl Iterator<Item = Height> {
        self.list_leases(now).filter_map(|rows| match rows {
            RootedRows::Checkpoint(height) => Some(height),
            RootedRows::StagedBucket(_) => None,
        })
    }
}
