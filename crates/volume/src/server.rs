//! The volumes on this validator's disk, and reads of pages from them, within a budget per requester.

use std::collections::{BTreeMap, BTreeSet};

use mojave_crypto::Digest;
use mojave_types::volume::{SharedVolumeStore, VolumeKey};
use mojave_types::{Micros, RateLimiters, ValidatorId};

use crate::file::{Extent, read_pages};
use crate::message::{Message, PageRequest};
use crate::output::{JobResult, Outbox};

/// A peer may cause this many reads of a page per second. A read of a node counts as `NODE_COST` of them.
const PEER_READS_PER_S: u64 = 500;
const PEER_BURST_READS: u64 = 100;
const NODE_COST: u64 = 10;
const MAX_PENDING_READS_PER_PEER: usize = 32;

pub(crate) struct Server {
    id: ValidatorId,
    pub store: SharedVolumeStore,
    pub stored_roots: BTreeSet<Digest>,
    /// The stored volumes in which a read has failed.
    pub damaged_roots: BTreeSet<Digest>,
    budgets: RateLimiters<ValidatorId>,
    pending_read_counts: BTreeMap<ValidatorId, usize>,
}

impl Server {
    pub fn open(id: ValidatorId, store: SharedVolumeStore) -> Self {
        Self {
            id,
            stored_roots: store.list_roots().into_iter().collect(),
            store,
            damaged_roots: BTreeSet::new(),
            budgets: RateLimiters::new(PEER_READS_PER_S, PEER_BURST_READS),
            pending_read_counts: BTreeMap::new(),
        }
    }

    pub fn has_intact(&self, root: &Digest) -> bool {
        self.stored_roots.contains(root) && !self.damaged_roots.contains(root)
    }

    pub fn handle_request(
        &mut self,
        from: ValidatorId,
        request: PageRequest,
        outbox: &mut Outbox,
        now: Micros,
    ) {
        let cost = match request.extent {
            Extent::Page => 1,
            Extent::Node if from.shard == self.id.shard => NODE_COST,
            Extent::Node => return,
        };
        // No page covers `VolumeKey::MAX`, so reading it would look like damage.
        if request.key == VolumeKey::MAX
            || self.pending_read_counts.get(&from).is_some_and(|count| *count >= MAX_PENDING_READS_PER_PEER)
            || !self.budgets.try_spend(from, cost, now)
        {
            return;
        }
        if !self.start_read(from, request, outbox) {
            outbox.send(from, Message::Pages { request, proof: None });
        }
    }

    /// Returns false if the volume is not stored.
    pub fn start_read(&mut self, requester: ValidatorId, request: PageRequest, outbox: &mut Outbox) -> bool {
        let is_stored = self.stored_roots.contains(&request.root);
        if is_stored {
            *self.pending_read_counts.entry(requester).or_default() += 1;
            let store = self.store.clone();
            outbox.run(move || {
                let proof = read_pages(&*store, &request.root, request.key, request.extent);
                JobResult::Read { requester, request, proof }
            });
        }
        is_stored
    }

    pub fn finish_read(&mut self, requester: ValidatorId) {
        self.pending_read_counts.entry(requester).and_modify(|count| *count -= 1);
    }

    pub fn delete_volumes(&mut self, is_selected: impl FnMut(&Digest) -> bool, outbox: &mut Outbox) {
        for root in self.stored_roots.extract_if(.., is_selected) {
            self.damaged_roots.remove(&root);
            let store = self.store.clone();
            outbox.run(move || {
                store.delete_volume(&root);
                JobResult::Deleted
            });
        }
    }
}
