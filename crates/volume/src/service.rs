//! The volume service: its inputs, and which volumes a validator keeps.

use std::collections::BTreeSet;
use std::sync::Arc;

use mojave_crypto::Digest;
use mojave_types::archive::SharedArchive;
use mojave_types::storage::{Job, SharedReader};
use mojave_types::volume::{ProvenPages, SealTask, SealedRange, SharedVolumeStore, Volume, VolumeKey};
use mojave_types::{BucketId, Height, Micros, Network, RequestKey, ValidatorId};

use crate::file::{Extent, read_pages};
use crate::lookups::Lookups;
use crate::message::{Message, PageRequest};
use crate::output::{Completion, JobResult, Outbox, Output};
use crate::repair::Repair;
use crate::sealer::Sealer;
use crate::server::Server;

/// A reply to the archiver has this many index nodes, about 1.6 MB.
const NODES_PER_READ: usize = 3;

pub struct VolumeService {
    id: ValidatorId,
    outbox: Outbox,
    sealer: Sealer,
    server: Server,
    lookups: Lookups,
    repair: Repair,
    /// The volumes of the executed state.
    volumes: Arc<Vec<Volume>>,
    /// The roots of those that the archive is not known to have, oldest first.
    unarchived_roots: Vec<Digest>,
    archived_roots: BTreeSet<Digest>,
    /// The volumes that were on the disk when this process started.
    initial_roots: BTreeSet<Digest>,
    /// The height of the seal that is pending in the executed state, and the root of its volume once that is durable.
    pending_seal: Option<(Height, Option<Digest>)>,
    /// Whether the stored volumes must be compared with `volumes` again.
    needs_reconciliation: bool,
    has_built_volume: bool,
    /// That of the last poll.
    flushed_height: Height,
}

impl VolumeService {
    /// Lists the stored volumes, so it blocks. `state` is the flushed state.
    pub fn open(network: &Network, id: ValidatorId, state: SharedReader, store: SharedVolumeStore) -> Self {
        let seal_duration = network.genesis.parameters.snapshot_interval_ms.saturating_mul(800);
        let server = Server::open(id, store.clone());
        Self {
            id,
            archived_roots: BTreeSet::new(),
            initial_roots: server.stored_roots.clone(),
            outbox: Outbox::default(),
            sealer: Sealer::new(state, store.clone(), seal_duration),
            server,
            lookups: Lookups::new(id, network.committee_size),
            repair: Repair::new(id, network.committee_size, store),
            volumes: Arc::default(),
            unarchived_roots: Vec::new(),
            pending_seal: None,
            needs_reconciliation: true,
            has_built_volume: false,
            flushed_height: Height(0),
        }
    }

    /// Must be called whenever the executed state has changed.
    pub fn set_tasks(&mut self, seal: Option<&Arc<SealTask>>, volumes: &Arc<Vec<Volume>>) {
        if !Arc::ptr_eq(volumes, &self.volumes) {
            self.volumes = volumes.clone();
            self.classify_volumes();
            self.needs_reconciliation = true;
        }
        if seal.map(|task| task.height) != self.pending_seal.map(|(height, _)| height) {
            self.pending_seal = seal.map(|task| (task.height, None));
            seal.into_iter().for_each(|task| self.sealer.add_task(task.clone()));
        }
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

    /// Returns false for a volume that an earlier process has stored, and has had time to read back.
    pub fn is_new(&self, root: &Digest) -> bool {
        !self.initial_roots.contains(root)
    }

    /// Removes the volume from the archiver's backlog. This validator keeps its copy.
    pub fn set_archived(&mut self, root: Digest) {
        self.archived_roots.insert(root);
        self.classify_volumes();
    }

    /// Returns a job that reads the pages of a few index nodes, from the one that covers `key`.
    pub fn prepare_node_read(&self, root: Digest, mut key: VolumeKey) -> Job<Vec<ProvenPages>> {
        let store = self.server.store.clone();
        let read_node = move || {
            let node =
                read_pages(&*store, &root, Some(key).filter(|key| *key != VolumeKey::MAX)?, Extent::Node)?;
            key = node.iter_from(key).last()?.end;
            Some(node)
        };
        Box::new(|| std::iter::from_fn(read_node).take(NODES_PER_READ).collect())
    }

    /// Starts fetching the witness of `key` in `bucket`. [`Output::LookedUp`] follows within two seconds.
    pub fn look_up(&mut self, bucket: BucketId, key: RequestKey, range: SealedRange, now: Micros) {
        self.lookups.start((bucket, key), range, &mut self.server, &mut self.outbox, now);
    }

    /// Returns the number of the shard's volumes that this validator lacks. Until it has built one, that of the pending
    /// seal counts too, since it may have attested to it with a disk that is lost.
    pub fn count_missing_volumes(&self) -> usize {
        self.volumes.iter().filter(|volume| !self.server.has_intact(&volume.root)).count()
            + usize::from(self.pending_seal.is_some() && !self.has_built_volume)
    }

    pub fn handle_message(&mut self, from: ValidatorId, message: Message, now: Micros) {
        match message {
            Message::GetPages(request) => self.server.handle_request(from, request, &mut self.outbox, now),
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
                let Some((height, root)) = self.sealer.handle_step(progress) else { return };
                self.add_volume(root);
                if self.pending_seal == Some((height, None)) {
                    self.pending_seal = Some((height, Some(root)));
                    self.has_built_volume = true;
                    self.outbox.0.push(Output::Sealed { height, root });
                }
            }
            JobResult::Repaired(progress) => {
                self.repair.handle_written(progress, now).into_iter().for_each(|root| self.add_volume(root))
            }
            JobResult::Read { requester, request, proof } => {
                self.server.finish_read(requester);
                // The file stays until the repair replaces it, since its other pages may be the last copies.
                if proof.is_none() && self.server.damaged_roots.insert(request.root) {
                    tracing::warn!(root = %request.root, "a volume is damaged; downloading it again");
                    self.needs_reconciliation = true;
                }
                self.deliver_pages(requester, request, proof, now);
            }
            JobResult::ReadForRepair { request, nodes } => {
                self.repair.handle_reply(self.id.index, request, nodes, &mut self.outbox, now)
            }
            JobResult::Deleted => {}
        }
    }

    fn deliver_pages(
        &mut self,
        requester: ValidatorId,
        request: PageRequest,
        proof: Option<ProvenPages>,
        now: Micros,
    ) {
        if requester == self.id {
            self.lookups.handle_reply(requester, request.key, proof, &mut self.outbox, now);
        } else {
            self.outbox.send(requester, Message::Pages { request, proof });
        }
    }

    fn add_volume(&mut self, root: Digest) {
        self.server.stored_roots.insert(root);
        self.server.damaged_roots.remove(&root);
        self.needs_reconciliation = true;
    }

    /// `is_current` tells whether the executed state is at least as new as any that this disk has had. An older one
    /// does not list every volume that must be kept.
    pub fn poll(&mut self, flushed_height: Height, is_current: bool, now: Micros) {
        if is_current && std::mem::take(&mut self.needs_reconciliation) {
            self.reconcile_volumes();
        }
        // Consensus may drop a proposal, as in a state sync, and the seal may need every honest attestation.
        if std::mem::replace(&mut self.flushed_height, flushed_height) != flushed_height
            && let Some((height, Some(root))) = self.pending_seal
        {
            self.outbox.0.push(Output::Sealed { height, root });
        }
        self.sealer.poll(flushed_height, &mut self.outbox, now);
        self.lookups.poll(&mut self.outbox, now);
        self.repair.poll(&mut self.outbox, now);
    }

    fn reconcile_volumes(&mut self) {
        let is_missing = |volume: &&Volume| {
            !self.server.has_intact(&volume.root)
                && self.sealer.list_task_heights().all(|height| height != volume.height)
        };
        self.repair
            .set_missing(self.volumes.iter().rev().filter(is_missing).map(|volume| volume.root).collect());
        // Until its root is known, any stored volume may be the one that this validator attested to before a restart.
        let pending_root = match self.pending_seal {
            Some((_, None)) => return,
            pending_seal => pending_seal.and_then(|(_, root)| root),
        };
        let used_roots: BTreeSet<_> =
            self.volumes.iter().map(|volume| volume.root).chain(pending_root).collect();
        self.server.delete_volumes(|root| !used_roots.contains(root), &mut self.outbox);
    }

    pub fn next_deadline(&self) -> Option<Micros> {
        [self.sealer.next_deadline(), self.lookups.next_deadline(), self.repair.next_deadline()]
            .into_iter()
            .flatten()
            .min()
    }

    pub fn take_outputs(&mut self) -> Vec<Output> {
        std::mem::take(&mut self.outbox.0)
    }
}
