//! Entries whose Merkle proof and certificate were verified.

use std::sync::Arc;

use mojave_crypto::{MultiProof, PartialTree, hash_leaf};
use mojave_types::{BlockHeader, Certificate, Entry, OutcomeProof, ProvenEntry, Status, encode_into};

/// The entries of one reply, and the part of their block's tree that proves them.
pub(crate) struct VerifiedEntries {
    certificate: Arc<Certificate>,
    pub entries: Vec<Entry>,
    tree: PartialTree,
}

impl VerifiedEntries {
    /// Returns `None` unless `proof` places `entries` in the block of `certificate`, which the caller has verified.
    pub fn verify(
        certificate: Arc<Certificate>,
        entries: Vec<Entry>,
        proof: MultiProof,
    ) -> Option<Arc<Self>> {
        let mut bytes = Vec::with_capacity(2 * size_of::<Entry>());
        let leaves = entries.iter().map(|entry| {
            bytes.clear();
            encode_into(entry, &mut bytes);
            hash_leaf(&bytes)
        });
        let tree = proof.verify(leaves.collect(), &certificate.header.entries_root)?;
        Some(Arc::new(Self { certificate, entries, tree }))
    }

    /// `offset` is an index of `entries`.
    pub fn create_outcome(self: &Arc<Self>, offset: usize) -> Outcome {
        Outcome { reply: self.clone(), offset }
    }
}

/// A verified entry. It keeps the whole reply that it came in allocated, so store [`Outcome::to_proof`] instead.
#[derive(Clone)]
pub struct Outcome {
    reply: Arc<VerifiedEntries>,
    offset: usize,
}

impl Outcome {
    pub fn status(&self) -> Status {
        self.entry().status
    }

    pub fn entry(&self) -> &Entry {
        &self.reply.entries[self.offset]
    }

    /// Returns the index of the entry in its block.
    pub fn entry_index(&self) -> u32 {
        self.reply.tree.get_index(self.offset)
    }

    pub fn certificate(&self) -> &Arc<Certificate> {
        &self.reply.certificate
    }

    pub fn header(&self) -> &BlockHeader {
        &self.certificate().header
    }

    pub fn to_proven_entry(&self) -> ProvenEntry {
        ProvenEntry { entry: self.entry().clone(), path: self.reply.tree.build_path(self.offset) }
    }

    pub fn to_proof(&self) -> OutcomeProof {
        OutcomeProof { certificate: Certificate::clone(self.certificate()), proven: self.to_proven_entry() }
    }
}

/// Two outcomes are equal if they are the same entry of the same block.
impl PartialEq for Outcome {
    fn eq(&self, other: &Self) -> bool {
        self.header() == other.header() && self.entry_index() == other.entry_index()
    }
}

impl Eq for Outcome {}

impl std::fmt::Debug for Outcome {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Outcome").field("header", self.header()).field("entry", self.entry()).finish()
    }
}
