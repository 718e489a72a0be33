//! Which snapshots are certified checkpoints, and the local row that keeps the proofs of that.

use std::collections::BTreeMap;
use std::sync::Arc;

use mojave_types::checkpoint::{
    CertifiedCheckpoint, CheckpointRoot, CheckpointStatus, RootProof, find_certified_root,
};
use mojave_types::storage::StateReader;
use mojave_types::{Height, decode, encode};

use crate::checkpoint::Snapshot;
use crate::writes::ROOT_PROOFS_KEY;

type Snapshots = BTreeMap<Height, Snapshot>;

#[derive(Default)]
pub struct CertifiedRoots {
    /// Of the executed state, which is ahead of the certified blocks and so of `proofs`.
    pub status: CheckpointStatus,
    /// By the height of the checkpoint.
    proofs: BTreeMap<Height, (CheckpointRoot, Arc<RootProof>)>,
}

/// Returns the value of the row at [`ROOT_PROOFS_KEY`].
pub fn encode_proofs<'a>(proofs: impl IntoIterator<Item = &'a RootProof>) -> Vec<u8> {
    encode(&Vec::from_iter(proofs))
}

impl CertifiedRoots {
    pub fn load(store: &dyn StateReader) -> Self {
        let decode_row = |row: Vec<u8>| decode(&row).expect("the store has verified the checksum of its row");
        let proofs: Vec<RootProof> = store.get(ROOT_PROOFS_KEY).map(decode_row).unwrap_or_default();
        let mut roots = Self::default();
        proofs.into_iter().for_each(|proof| roots.insert_proof(proof));
        roots
    }

    /// The next flush stores it. It must precede the flush of its own block.
    pub fn insert_proof(&mut self, proof: RootProof) {
        if let Some(root) = find_certified_root(&proof.events) {
            self.proofs.insert(root.height, (root, Arc::new(proof)));
        }
    }

    /// Returns the row that a flush must write, if there is a proof.
    pub fn encode_row(&self) -> Option<Vec<u8>> {
        (!self.proofs.is_empty()).then(|| encode_proofs(self.proofs.values().map(|(_, proof)| &**proof)))
    }

    pub fn find_root(&self, height: Height) -> Option<CheckpointRoot> {
        self.proofs.get(&height).map(|(root, _)| *root)
    }

    /// Iterates over the certified checkpoints among `snapshots`, newest first.
    pub fn iter_held<'a>(
        &'a self,
        snapshots: &'a Snapshots,
    ) -> impl Iterator<Item = (CheckpointRoot, &'a RootProof)> {
        let held = self.proofs.values().rev().filter(|(root, _)| snapshots.contains_key(&root.height));
        held.map(|(root, proof)| (*root, &**proof))
    }

    pub fn describe_checkpoint(&self, snapshots: &Snapshots, height: Height) -> Option<CertifiedCheckpoint> {
        let (record, (_, proof)) = (&snapshots.get(&height)?.record, self.proofs.get(&height)?);
        Some(CertifiedCheckpoint {
            certificate: record.certificate.clone(),
            scope: record.scope.clone(),
            position: record.position.clone(),
            proof: RootProof::clone(proof),
        })
    }

    /// Returns the newest checkpoint whose rows and proof are both durable: a later flush has stored the proof, or the
    /// installation of that checkpoint has.
    pub fn find_durable_height(
        &self,
        snapshots: &Snapshots,
        stored_height: Option<Height>,
    ) -> Option<Height> {
        let flushed_height = *snapshots.last_key_value()?.0;
        let is_durable = |(root, proof): &(CheckpointRoot, &RootProof)| {
            proof.certificate.header.height <= flushed_height || Some(root.height) <= stored_height
        };
        self.iter_held(snapshots).find(is_durable).map(|(root, _)| root.height)
    }

    /// Returns the heights of the checkpoints that may become, or are, the newest durable one.
    pub fn list_retained_heights(&self, durable_height: Option<Height>) -> impl Iterator<Item = Height> {
        let proven = self.proofs.range(durable_height.unwrap_or_default()..).map(|(height, _)| *height);
        proven.chain(self.status.certified_height).chain(self.status.pending_height)
    }

    /// Forgets the proofs of snapshots that were deleted or skipped.
    pub fn remove_unused_proofs(&mut self, snapshots: &Snapshots) {
        self.proofs
            .retain(|height, _| snapshots.range(height..).next().is_none_or(|(next, _)| next == height));
    }
}
