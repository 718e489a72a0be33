//! The volume service: its inputs, and which volumes a validator keeps.

use std::collections::BTreeSet;
use std::sync::Arc;

use mojave_crypto::Digest;
use mojave_types::archive::SharedArchive;
use mojave_types::storage::{Job, SharedReader};
use mojave_types::volume::{ProvenPages, SealTask, SealedRange, SharedVolumeStore, Volume, VolumeKey};
use mojave_types::{BucketId, Height, Micros, Network, RequestKey, ValidatorId};

use crate::file::{Extent, read_pages};
use crate::inventory::Inventory;
use crate::lookups::Lookups;
use crate::message::{Message, PageRequest};
use crate::output::{Completion, JobResult, Outbox, Output};
use crate::repair::Repair;
use crate::sealer::Sealer;
use crate::server::{PageRead, Requester, Server};

/// A reply to the archiver has this many index nodes, about 1.6 MB.
const NODES_PER_READ: usize = 3;

pub struct VolumeService {
    id: ValidatorId,
    outbox: Outbox,
    sealer: Sealer,
    inventory: Inventory,
    server: Server,
    lookups: Lookups,
    repair: Repair,
    /// The volumes of the executed state.
    volumes: Arc<Vec<Volume>>,
    /// The roots of those that the archive is not known to have, oldest first.
    unarchived_roots: Vec<Digest>,
    archived_roots: BTreeSet<Digest>,
    /// The seal that is pending in the executed state.
    pending_task: Option<Arc<SealTask>>,
    /// The root of its volume, once that is durable.
    pending_root: Option<Digest>,
    /// The newest seal when the state first was current. This validator may have attested to it with a disk that is lost.
    inherited_height: Option<Height>,
    /// False while the disk has no space for repairs.
    pub may_repair: bool,
    /// True while a bucket that has moved away waits for a seal of this shard.
    pub is_seal_urgent: bool,
    /// That of the last poll.
    flushed_height: Height,
}

impl VolumeService {
    /// Lists the stored volumes, so it blocks. `state` is the flushed state.
    pub fn open(network: &Network, id: ValidatorId, state: SharedReader, store: SharedVolumeStore) -> Self {
        let seal_duration = network.genesis.parameters.snapshot_interval_ms.saturating_mul(800);
        let inventory = Inventory::open(store.clone());
        Self {
            id,
            archived_roots: BTreeSet::new(),
            outbox: Outbox::default(),
            sealer: Sealer::new(state, store.clone(), seal_duration),
            inventory,
            server: Server::new(store.clone()),
            lookups: Lookups::new(id, network.committee_size),
            repair: Repair::new(id, network.committee_size, store),
            volumes: Arc::default(),
            unarchived_roots: Vec::new(),
            pending_task: None,
            pending_root: None,
            inherited_height: None,
            may_repair: true,
            is_seal_urgent: false,
            flushed_height: Height(0),
        }
    }

    /// Must be called whenever the executed state has changed.
    pub fn set_tasks(&mut self, seal: Option<&Arc<SealTask>>, volumes: &Arc<Vec<Volume>>) {
        if !Arc::ptr_eq(volumes, &self.volumes) {
            self.volumes = volumes.clone();
            self.classify_volumes();
            self.inventory.has_changed = true;
        }
        if seal.map(|task| task.height) != self.get_pending_height() {
            self.pending_task = seal.cloned();
            self.start_build();
        }
    }

    fn get_pending_height(&self) -> Option<Height> {
        self.pending_task.as_ref().map(|task| task.height)
    }

    fn start_build(&mut self) {
        self.pending_root = None;
        self.pending_task.iter().for_each(|task| self.sealer.add_task(task.clone()));
    }

    fn classify_volumes(&mut self) {
        let roots = self.volumes.iter().map(|volume| volume.root);
        let (archived, unarchived): (Vec<_>, _) = roots.partition(|root| self.archived_roots.contains(root));
        (self.archived_roots, self.unarchived_roots) = (archived.into_iter().collect(), unarchived);
    }

    /// Adds `archive` to the sources of repairs.
    pub fn attach_archive(&mut self, archive: SharedArchive) {
        self.repair.archive = Some(archive);
    }

    pub fn get_unarchived_roots(&self) -> &[Digest] {
        &self.unarchived_roots
    }

    pub fn list_roots(&self) -> Vec<Digest> {
        self.volumes.iter().map(|volume| volume.root).collect()
    }

    /// Removes the volume from the archiver's backlog. This validator keeps its copy.
    pub fn set_archived(&mut self, root: Digest) {
        if let Some(index) = self.unarchived_roots.iter().position(|other| *other == root) {
            self.archived_roots.insert(self.unarchived_roots.remove(index));
        }
    }

    /// Returns a job that reads the pages of a few index nodes, from the one that covers `key`.
    pub fn prepare_node_read(&self, root: Digest, mut key: VolumeKey) -> Job<Vec<ProvenPages>> {
        let store = self.inventory.store.clone();
        let read_node = move || {
            let node =
                read_pages(&*store, &root, Some(key).filter(|key| *key != VolumeKey::MAX)?, Extent::Node)?;
            key = node.iter_from(key).last()?.end;
            Some(node)
        };
        Box::new(|| std::iter::from_fn(read_node).take(NODES_PER_READ).collect())
    }

    /// Starts fetching the witness of `key` in `bucket`. [`Output::LookedUp`] follows within seconds.
    pub fn look_up(&mut self, bucket: BucketId, key: RequestKey, range: SealedRange, now: Micros) {
        if let Some(request) = self.lookups.start(bucket, key, range, now) {
            self.start_read(Requester::Own, request, now);
        }
    }

    /// Returns the number of the shard's volumes of which this validator is not known to have an intact copy. One that
    /// it is building counts only if the seal started before this process.
    pub fn count_missing_volumes(&self) -> usize {
        let is_inherited = |height| self.inherited_height.is_none_or(|inherited| height <= inherited);
        let is_missing = |volume: &&Volume| {
            !self.inventory.is_intact(&volume.root)
                && (is_inherited(volume.height) || !self.is_building(volume))
        };
        let lacks_pending = match self.pending_root {
            None => self.get_pending_height().is_some_and(is_inherited),
            Some(root) => !self.inventory.is_intact(&root),
        };
        self.volumes.iter().filter(is_missing).count() + usize::from(lacks_pending)
    }

    fn is_building(&self, volume: &Volume) -> bool {
        self.sealer.list_task_heights().any(|height| height == volume.height)
    }

    fn start_read(&mut self, requester: Requester, request: PageRequest, now: Micros) {
        let refused = match self.inventory.contains(&request.root) {
            true => self.server.push(requester, request),
            false => vec![(requester, request)],
        };
        for (requester, request) in refused {
            self.deliver_pages(PageRead { requester, request, proof: None }, now);
        }
    }

    pub fn handle_message(&mut self, from: ValidatorId, message: Message, now: Micros) {
        match message {
            // No page covers `VolumeKey::MAX`, so reading it would look like damage.
            Message::GetPages(request) => {
                if request.key != VolumeKey::MAX
                    && (request.extent == Extent::Page || from.shard == self.id.shard)
                {
                    self.start_read(Requester::Peer(from), request, now)
                }
            }
            Message::Pages { request, proof } if request.extent == Extent::Page => {
                self.lookups.handle_reply(from, request.key, proof, &mut self.outbox, now)
            }
            Message::Pages { request, proof } if from.shard == self.id.shard && from != self.id => {
                self.repair.handle_reply(from.index, request, Vec::from_iter(proof), &mut self.outbox, now)
            }
            Message::Pages { .. } => {}
        }
    }

    pub fn handle_completion(&mut self, completion: Completion, now: Micros) {
        match completion.0 {
            JobResult::Sealed(progress) => {
                let Some((height, file)) = self.sealer.handle_step(progress) else { return };
                let root = file.root;
                self.inventory.insert_intact(file, now);
                self.inventory.has_changed = true;
                if self.get_pending_height() == Some(height) && self.pending_root.is_none() {
                    self.pending_root = Some(root);
                    self.outbox.outputs.push(Output::Sealed { height, root });
                }
            }
            JobResult::Repaired(progress) => {
                if let Some(file) = self.repair.handle_written(progress, now) {
                    tracing::info!(root = %file.root, "repaired a volume");
                    self.inventory.insert_intact(file, now);
                }
            }
            JobResult::Read(reads) => {
                self.server.finish_job();
                for read in reads {
                    if read.proof.is_none() {
                        self.inventory.set_damaged(read.request.root);
                    }
                    self.deliver_pages(read, now);
                }
            }
            JobResult::Inspected(changes) => self.inventory.handle_inspection(changes, now),
            JobResult::Checked(file, result) => self.inventory.handle_check(file, result, now),
            JobResult::ReadForRepair { request, nodes } => {
                self.repair.handle_reply(self.id.index, request, nodes, &mut self.outbox, now)
            }
            JobResult::Deleted => {}
        }
    }

    fn deliver_pages(&mut self, PageRead { requester, request, proof }: PageRead, now: Micros) {
        match requester {
            Requester::Own => self.lookups.handle_reply(self.id, request.key, proof, &mut self.outbox, now),
            Requester::Peer(peer) => self.outbox.send(peer, Message::Pages { request, proof }),
        }
    }

    /// `is_current` tells whether the executed state is at least as new as any that this disk has had. An older one
    /// does not list every volume that must be kept.
    pub fn poll(&mut self, flushed_height: Height, is_current: bool, now: Micros) {
        if is_current {
            let newest_height = self.volumes.last().map_or(Height(0), |volume| volume.height);
            self.inherited_height.get_or_insert(self.get_pending_height().unwrap_or(newest_height));
            if std::mem::take(&mut self.inventory.has_changed) {
                self.reconcile_volumes();
            }
        }
        // Consensus may drop a proposal, as in a state sync, and the seal may need every honest attestation.
        if std::mem::replace(&mut self.flushed_height, flushed_height) != flushed_height
            && let Some((height, root)) = self.get_pending_height().zip(self.pending_root)
        {
            self.outbox.outputs.push(Output::Sealed { height, root });
        }
        self.outbox.timers.clear();
        self.lookups.poll(&mut self.outbox, now);
        self.server.poll(&mut self.outbox);
        self.sealer.poll(flushed_height, self.is_seal_urgent, &mut self.outbox, now);
        self.inventory.poll(&mut self.outbox, now);
        if self.may_repair {
            self.repair.poll(&mut self.outbox, now);
        }
    }

    fn reconcile_volumes(&mut self) {
        let is_missing =
            |volume: &&Volume| self.inventory.needs_repair(&volume.root) && !self.is_building(volume);
        self.repair
            .set_missing(self.volumes.iter().rev().filter(is_missing).map(|volume| volume.root).collect());
        if self.pending_root.is_some_and(|root| self.inventory.needs_repair(&root)) {
            self.start_build();
        }
        // Until its root is known, any stored volume may be the one that this validator attested to before a restart.
        if self.pending_task.is_some() && self.pending_root.is_none() {
            return;
        }
        let used_roots: BTreeSet<_> =
            self.volumes.iter().map(|volume| volume.root).chain(self.pending_root).collect();
        self.inventory.delete_volumes(|root| !used_roots.contains(root), &mut self.outbox);
    }

    pub fn next_deadline(&self) -> Option<Micros> {
        self.outbox.timers.get_earliest()
    }

    pub fn take_outputs(&mut self) -> Vec<Output> {
        std::mem::take(&mut self.outbox.outputs)
    }
}
