//! Serves snapshots and buckets to the peers that may have them, within a budget for each peer.

mod budgets;
mod cache;
mod exports;
mod leases;
mod relay;
mod scanner;
mod uploader;

use std::collections::BTreeMap;
use std::sync::Arc;

use mojave_crypto::Digest;
use mojave_types::{Attestation, Height, Micros, MoveId, MoveTask, ValidatorId};

use self::budgets::Budgets;
use self::exports::Exports;
use self::leases::Leases;
use self::relay::Relay;
use self::scanner::Scanner;
use self::uploader::{ChunkOrigin, ChunkRequest, Uploader};
use crate::archiver_reads::ArchiverReads;
use crate::catalog::{Catalog, RootedRows};
use crate::checkpoint::ServedRows;
use crate::chunk::Selection;
use crate::config::Config;
use crate::download::MAX_RELAYED_CHUNK_COUNT;
use crate::hasher::Hasher;
use crate::message::{Message, Offer, SnapshotId, Subject};
use crate::output::{Outbox, Output, ScanStep, SnapshotRead};
use crate::pacer::Pacer;
use crate::sections::SectionSet;

#[derive(Clone, Copy)]
struct PageRequest {
    subject: Subject,
    manifest_root: Digest,
    page_index: u32,
}

pub struct Server {
    config: Arc<Config>,
    exports: Exports,
    leases: Leases,
    pub archiver_reads: ArchiverReads,
    /// While it is set, no lease of a peer or an archiver retains anything.
    pub has_disk_pressure: bool,
    pub hasher: Hasher,
    /// The newest request of each peer that waits for `hasher`.
    page_requests: BTreeMap<ValidatorId, PageRequest>,
    /// The flushed height at the last `Attestation::CheckpointNeeded`.
    checkpoint_request_height: Option<Height>,
    scanner: Scanner,
    relay: Relay,
    uploader: Uploader,
    budgets: Budgets,
}

impl Server {
    pub fn new(config: Arc<Config>) -> Self {
        Self {
            exports: Exports::default(),
            leases: Leases::new(config.tuning.lease_timeout),
            archiver_reads: ArchiverReads::default(),
            has_disk_pressure: false,
            hasher: Hasher::new(config.clone()),
            page_requests: BTreeMap::new(),
            checkpoint_request_height: None,
            scanner: Scanner::default(),
            relay: Relay::default(),
            uploader: Uploader::new(config.tuning.clone()),
            budgets: Budgets::new(config.tuning.max_served_bytes_per_s),
            config,
        }
    }

    pub fn count_exported_bytes(&self) -> u64 {
        self.scanner.exported_bytes
    }

    pub fn set_tasks(&mut self, tasks: &[MoveTask]) {
        self.exports.set_tasks(tasks);
        self.uploader.cache.retain_moves(|id| self.exports.is_listed(id));
        self.relay.set_tasks(tasks);
    }

    /// Offers the committee a verified chunk of a bucket that this validator is downloading.
    pub fn relay_chunk(&mut self, id: MoveId, index: u32, bytes: Vec<u8>) {
        self.relay.insert_chunk(id, index, bytes, &mut self.uploader);
    }

    /// Returns whether the log and staged copies are kept for a peer.
    pub fn has_leases(&self) -> bool {
        !self.leases.is_empty() && !self.has_disk_pressure
    }

    /// Returns the checkpoints and staged buckets that are kept for archivers.
    pub fn list_archiver_leases(&self, now: Micros) -> impl Iterator<Item = RootedRows> {
        self.archiver_reads.list_leases(now).filter(|_| !self.has_disk_pressure)
    }

    pub fn forget_attestations(&mut self) {
        self.exports.forget_attestations();
    }

    /// Deletes the snapshots and releases the log that neither the catalog, an export nor a lease needs.
    pub fn release_unused(&mut self, catalog: &mut Catalog, now: Micros, outbox: &mut Outbox) {
        let leased_heights = (self.leases.list_heights(catalog))
            .chain(self.archiver_reads.list_leased_heights(now))
            .filter(|_| !self.has_disk_pressure);
        let export_heights = self.exports.list_heights(|id| self.scanner.is_running(id));
        catalog.release_snapshots(export_heights.chain(leased_heights).collect());
        self.exports.remove_ended(catalog);
        let is_served = |id| self.exports.get_destination(id).is_some() || catalog.copies.contains_key(&id);
        let is_leased = |peer, id: SnapshotId| {
            self.leases.is_downloading(peer, id.height) && catalog.snapshots.contains_key(&id.height)
        };
        self.scanner.retain_scans(is_leased, is_served);
        self.uploader.cache.retain_moves(is_served);
        catalog.delete_unused_checkpoints(outbox);
        self.uploader.retain_checkpoints(|id| catalog.has_checkpoint(id), outbox);
        let tuning = &self.config.tuning;
        let leased_bytes = if self.has_leases() { tuning.max_leased_log_bytes } else { 0 };
        catalog.release_log(leased_bytes, tuning, now, outbox);
    }

    /// Orders a checkpoint, unless one above `above` is certified or pending. It does so once per snapshot.
    pub fn request_checkpoint(&mut self, above: Height, catalog: &Catalog, outbox: &mut Outbox) {
        let (status, flushed_height) = (&catalog.roots.status, catalog.get_flushed_height());
        if status.pending_height.is_none()
            && status.certified_height.is_some_and(|height| height <= above)
            && self.checkpoint_request_height.replace(flushed_height) != Some(flushed_height)
        {
            outbox.push(Output::Attest(Attestation::CheckpointNeeded { above }));
        }
    }

    /// Handles a request. Only members of this validator's committee send those about snapshots.
    pub fn handle_request(
        &mut self,
        from: ValidatorId,
        message: Message,
        catalog: &Catalog,
        now: Micros,
        outbox: &mut Outbox,
    ) {
        match message {
            Message::GetOffer { search_id, base, above, min_height } => {
                let reply = self.lease_offer(from, (search_id, min_height), (base, above), catalog, now);
                outbox.send(from, reply);
            }
            Message::GetPage { subject, manifest_root, page_index } => {
                if let Subject::Snapshot(id) = subject {
                    self.leases.lease_download(from, Some(id.height), now);
                }
                let request = PageRequest { subject, manifest_root, page_index };
                if !self.answer_page_request(from, request, catalog, outbox) {
                    self.page_requests.insert(from, request);
                }
            }
            Message::RenewLease { height } => self.leases.lease_download(from, height, now),
            Message::EndLease => self.leases.end_lease(from),
            Message::GetManifest { subject, first_index, sections } => {
                if self.open_scan(from, subject, sections, catalog, now) {
                    self.scanner.add_request(from, subject, first_index, outbox);
                } else {
                    outbox.send(from, Message::Unavailable { subject, index: None });
                }
            }
            Message::GetChunk { subject, index, start_key, sections } => {
                let rows = match subject {
                    Subject::Snapshot(id) => find_snapshot_rows(catalog, id.height, sections),
                    Subject::Move(id) if self.may_request_move(from, id, catalog) => {
                        self.exports.find_rows(id, catalog)
                    }
                    Subject::Move(_) => None,
                };
                let is_relayable = from.shard == self.config.id.shard && index < MAX_RELAYED_CHUNK_COUNT;
                let relayed_id = subject.get_move_id().filter(|id| is_relayable && self.relay.is_listed(*id));
                let relayed = relayed_id.and_then(|id| self.relay.find_chunk(id, index));
                match (relayed.or(rows.map(|rows| ChunkOrigin::Stored { rows, start_key })), relayed_id) {
                    (Some(origin), _) => self.uploader.add_request(
                        from,
                        subject,
                        index,
                        ChunkRequest { origin, received_at: now },
                    ),
                    (None, Some(id)) => self.relay.add_request(from, id, index, now),
                    (None, None) => outbox.send(from, Message::Unavailable { subject, index: Some(index) }),
                }
            }
            _ => {}
        }
    }

    /// Returns the reply to a request for an offer. Once the committee has a certified checkpoint, no other snapshot is offered.
    fn lease_offer(
        &mut self,
        from: ValidatorId,
        (search_id, min_height): (u64, Height),
        (base, above): (Height, Height),
        catalog: &Catalog,
        now: Micros,
    ) -> Message {
        // A new member may be needed to certify the first checkpoint of its committee.
        let term = self.config.network.get_term(self.config.id.shard, catalog.get_flushed_height() + 1);
        let checkpoint_height = catalog.find_checkpoint_height();
        if catalog.roots.status.certified_height.is_none() && checkpoint_height.is_none()
            || term.index > 0 && checkpoint_height.is_none_or(|height| height + 1 < term.first_height)
        {
            let height =
                self.leases.lease_offer(from, search_id, min_height, catalog.get_flushed_height(), now);
            return Message::Offer { search_id, offer: create_offer(catalog, height, base, above) };
        }
        let lease_checkpoint = |newest: Height| {
            let leased = self.leases.lease_checkpoint(from, search_id, newest, now);
            catalog.describe_checkpoint(leased).or_else(|| catalog.describe_checkpoint(newest))
        };
        let is_usable = |height: &Height| *height > above && !self.hasher.is_damaged(*height);
        match catalog.find_checkpoint_height().filter(is_usable).and_then(lease_checkpoint) {
            Some(checkpoint) => Message::CheckpointOffer { search_id, checkpoint: Box::new(checkpoint) },
            None => Message::Offer { search_id, offer: None },
        }
    }

    /// Returns false if `request` must wait for `hasher`.
    fn answer_page_request(
        &mut self,
        from: ValidatorId,
        request: PageRequest,
        catalog: &Catalog,
        outbox: &mut Outbox,
    ) -> bool {
        let PageRequest { subject, manifest_root, page_index } = request;
        let rows = catalog.find_rooted_rows(manifest_root);
        let can_hash =
            matches!(rows, Some(RootedRows::Checkpoint(height)) if !self.hasher.is_damaged(height));
        let manifest = rows.and_then(|rows| self.hasher.request_rooted_manifest(rows, catalog));
        let reply = match manifest.map(|manifest| manifest.get_page(page_index as usize)) {
            None if can_hash => return false,
            Some(Some(page)) => Message::Page { subject, page },
            None | Some(None) => Message::Unavailable { subject, index: None },
        };
        outbox.send(from, reply);
        true
    }

    /// Returns whether a peer has asked for an export whose snapshot is above `height`.
    pub fn has_request_above(&self, height: Height) -> bool {
        self.exports.list_ids_above(height).any(|id| self.scanner.is_open(id))
    }

    /// Returns whether a bucket is being scanned.
    pub fn has_move_job(&self) -> bool {
        self.scanner.has_move_job()
    }

    pub fn poll_hasher(&mut self, catalog: &Catalog, is_queue_busy: bool, now: Micros, outbox: &mut Outbox) {
        self.hasher.poll(catalog, is_queue_busy, now, outbox);
        let mut requests = std::mem::take(&mut self.page_requests);
        requests.retain(|peer, request| !self.answer_page_request(*peer, *request, catalog, outbox));
        self.page_requests = requests;
    }

    /// Returns whether `from` may have the bucket: as the destination of an export, or as a member that lacks its copy.
    fn may_request_move(&self, from: ValidatorId, id: MoveId, catalog: &Catalog) -> bool {
        match self.exports.get_destination(id) {
            Some(destination) => destination == from.shard,
            None => from.shard == self.config.id.shard && catalog.copies.contains_key(&id),
        }
    }

    fn open_scan(
        &mut self,
        from: ValidatorId,
        subject: Subject,
        sections: Option<SectionSet>,
        catalog: &Catalog,
        now: Micros,
    ) -> bool {
        match subject {
            Subject::Snapshot(id) => {
                self.leases.lease_download(from, Some(id.height), now);
                let sections = sections.filter(|sections| sections.compute_digest() == id.sections);
                let rows = sections.and_then(|sections| find_snapshot_rows(catalog, id.height, sections));
                self.scanner.open_snapshot(from, id, rows)
            }
            Subject::Move(id) if self.may_request_move(from, id, catalog) => {
                self.scanner
                    .open_move(id, catalog.copies.get(&id).map_or(&[], |copy| copy.manifest.get_chunks()));
                true
            }
            Subject::Move(_) => false,
        }
    }

    pub fn handle_scan_steps(&mut self, mut steps: Vec<ScanStep>, now: Micros, outbox: &mut Outbox) {
        let reads = steps.iter_mut().filter_map(|step| step.snapshot_read.take());
        reads.for_each(|read| self.budgets.charge_read(read, 0, now));
        self.scanner.finish_job(steps, &mut self.uploader.cache, outbox);
    }

    pub fn handle_chunk_read(&mut self, read: Option<SnapshotRead>, now: Micros) {
        read.into_iter().for_each(|read| self.budgets.charge_read(read, self.config.tuning.chunk_bytes, now));
    }

    /// `queued_height` is that of the newest flush that has started.
    pub fn poll(
        &mut self,
        catalog: &mut Catalog,
        queued_height: Height,
        pacer: &mut Pacer,
        now: Micros,
        outbox: &mut Outbox,
    ) {
        if self.leases.poll_releases(now, outbox) {
            self.release_unused(catalog, now, outbox);
        }
        for id in
            self.exports.attest_exports(catalog, queued_height, |id| self.scanner.is_damaged(id), outbox)
        {
            self.scanner.open_move(id, &[]);
        }
        let chunk_bytes = self.config.tuning.chunk_bytes;
        self.scanner.scan_snapshots(&self.budgets.limiters, chunk_bytes, now, outbox);
        self.relay.poll(self.config.tuning.request_timeout / 2, now, outbox);
        self.uploader.poll(&mut self.budgets.limiters, pacer, now, outbox);
        self.scanner.scan_moves(|id| self.exports.find_rows(id, catalog), chunk_bytes, outbox);
    }
}

/// Describes the first snapshot from `first_height` on, or else the newest one, if it is above `above`.
fn create_offer(catalog: &Catalog, first_height: Height, base: Height, above: Height) -> Option<Box<Offer>> {
    let leased = catalog.snapshots.range(first_height..).next().map(|(_, snapshot)| &*snapshot.record);
    let record = leased.or(catalog.get_flushed()).filter(|record| record.scope.height > above)?;
    Some(Box::new(Offer {
        certificate: record.certificate.clone(),
        scope: record.scope.clone(),
        position: record.position.clone(),
        changed_sections: record.history.list_changes_since(base),
    }))
}

fn find_snapshot_rows(catalog: &Catalog, height: Height, sections: SectionSet) -> Option<ServedRows> {
    let snapshot = catalog.snapshots.get(&height)?;
    let selection = Selection::for_snapshot(sections, snapshot.record.scope.watermarks.clone());
    Some(ServedRows { checkpoint: snapshot.checkpoint.clone(), selection })
}
