//! The certified checkpoint and the staged buckets on a disk whose validator is not running. Every method blocks.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::BorshDeserialize;
use mojave_types::checkpoint::{CertifiedCheckpoint, Manifest, RootProof};
use mojave_types::storage::BlockReader;
use mojave_types::{Height, MoveId};

use crate::certified::CertifiedRoots;
use crate::checkpoint::{Checkpoint, ServedRows, Snapshot};
use crate::metadata::{Label, StagedBucket, decode_label};
use crate::store::{DamagePolicy, StateStore};

/// It writes nothing, and verifies nothing. The rows after a damaged block are absent, so their digests differ.
pub struct StoredInputs {
    roots: CertifiedRoots,
    snapshots: BTreeMap<Height, Snapshot>,
    buckets: BTreeMap<MoveId, StoredRows>,
}

pub struct StoredRows {
    pub manifest: Manifest,
    rows: ServedRows,
}

impl StoredRows {
    /// Returns `None` if the rows are unreadable, or `index` is not in the manifest.
    pub fn read_chunk(&self, index: usize) -> Option<Vec<u8>> {
        self.rows.prepare_chunk_read(&self.manifest, index)?()
    }
}

impl StoredInputs {
    pub fn open(store: &Arc<dyn StateStore>) -> Self {
        let (mut snapshots, mut buckets) = (BTreeMap::new(), BTreeMap::new());
        for (id, label) in store.list_checkpoints() {
            let checkpoint = Checkpoint::new(store, id).bypass_cache(DamagePolicy::EndRead);
            match decode_label(&label) {
                Label::Snapshot(record) => {
                    _ = snapshots.insert(record.scope.height, Snapshot { record, checkpoint })
                }
                Label::Staged(staged) => {
                    buckets.extend(staged.into_iter().map(|StagedBucket { id, manifest, .. }| {
                        let rows = ServedRows::for_staged_bucket(checkpoint.clone(), id);
                        (id, StoredRows { manifest: Manifest::new(manifest), rows })
                    }))
                }
            }
        }
        Self { roots: CertifiedRoots::load(&**store), snapshots, buckets }
    }

    /// Takes the proof of the first checkpoint from `blocks`. Only the next flush stores it, and an idle shard makes none.
    pub fn recover_first_proof(&mut self, blocks: &dyn BlockReader) {
        let mut height = self.snapshots.keys().next().copied();
        while self.get_checkpoint().is_none()
            && let Some(next) = height.and_then(|height| blocks.find_next_height(height))
        {
            // A proof is the start of an encoded block.
            if let Some(proof) =
                blocks.read(next).and_then(|block| RootProof::deserialize(&mut &block[..]).ok())
            {
                self.roots.insert_proof(proof);
            }
            height = Some(next);
        }
    }

    /// Returns the newest one. The disk has the log and the staged buckets from it on. Without one, a network that has
    /// had checkpoints from its genesis has those from genesis on.
    pub fn get_checkpoint(&self) -> Option<CertifiedCheckpoint> {
        let (root, _) = self.roots.iter_held(&self.snapshots).next()?;
        self.roots.describe_checkpoint(&self.snapshots, root.height)
    }

    /// Scans the checkpoint at `height`. `chunk_bytes` must be that of the validators' `Tuning`.
    pub fn hash_checkpoint(&self, height: Height, chunk_bytes: usize) -> Option<StoredRows> {
        let rows = self.snapshots.get(&height)?.select_rows();
        Some(StoredRows {
            manifest: Manifest::new(rows.hash_chunks(Vec::new(), chunk_bytes, usize::MAX)?),
            rows,
        })
    }

    pub fn find_bucket_by_root(&self, manifest_root: mojave_crypto::Digest) -> Option<&StoredRows> {
        self.buckets.values().find(|rows| rows.manifest.get_root() == manifest_root)
    }

    pub fn find_bucket(&self, id: MoveId) -> Option<&StoredRows> {
        self.buckets.get(&id)
    }
}
