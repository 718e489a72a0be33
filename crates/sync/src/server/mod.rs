//! Computes manifests on demand, attests to exports, and answers peers in turn with bounded work for each.

mod leases;
mod source;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use mojave_types::storage::Partition;
use mojave_types::{Attestation, Height, Micros, MoveId, MoveTask, ShardId, ValidatorId};

use self::leases::Leases;
use self::source::{Answer, Source};
use crate::catalog::Catalog;
use crate::chunk::Selection;
use crate::config::RateLimiter;
use crate::output::{Outbox, ScanStep};
use crate::{Manifest, Message, Offer, Output, Part, Subject, Tuning};

/// The requests that one peer may have waiting. Further ones are dropped.
pub const MAX_QUEUED_REQUEST_COUNT: usize = 64;
/// Few enough that no job waits long on the bulk queue, and enough that its thread does not idle.
const MAX_SCAN_JOB_COUNT: usize = 4;
const MAX_SERVE_JOB_COUNT: usize = 4;
/// No further small bucket is kept in memory once this much is.
const MAX_CACHED_BYTES: usize = 32 << 20;
/// What a request costs besides the bytes of its answer, for the rate limit.
const REQUEST_COST_BYTES: usize = 16 << 10;

struct Export {
    destination: ShardId,
    partition: Partition,
    height: Height,
    /// An export whose task has ended is served while its snapshot is retained for other reasons.
    is_listed: bool,
    needs_attestation: bool,
    has_attested: bool,
    needs_loss_report: bool,
    has_reported_loss: bool,
}

#[derive(Default)]
struct Client {
    requests: VecDeque<(Subject, Part)>,
    limiter: RateLimiter,
}

pub struct Server {
    shard: ShardId,
    tuning: Tuning,
    exports: BTreeMap<MoveId, Export>,
    sources: BTreeMap<Subject, Source>,
    leases: Leases,
    clients: BTreeMap<ValidatorId, Client>,
    /// The clients with requests, in the order of their turns.
    waiting_peers: VecDeque<ValidatorId>,
    scan_job_count: usize,
    serve_job_count: usize,
}

impl Server {
    pub fn new(shard: ShardId, tuning: Tuning) -> Self {
        Self {
            shard,
            tuning,
            exports: BTreeMap::new(),
            sources: BTreeMap::new(),
            leases: Leases::default(),
            clients: BTreeMap::new(),
            waiting_peers: VecDeque::new(),
            scan_job_count: 0,
            serve_job_count: 0,
        }
    }

    pub fn set_exports(&mut self, tasks: &[MoveTask]) {
        for export in self.exports.values_mut() {
            (export.is_listed, export.needs_attestation, export.needs_loss_report) = (false, false, false);
        }
        for task in tasks {
            if let MoveTask::Export {
                id,
                destination,
                partition,
                height,
                needs_attestation,
                needs_loss_report,
            } = *task
            {
                let previous = self.exports.get(&id);
                let has_attested = previous.is_some_and(|export| export.has_attested);
                let has_reported_loss = previous.is_some_and(|export| export.has_reported_loss);
                self.exports.insert(
                    id,
                    Export {
                        destination,
                        partition,
                        height,
                        is_listed: true,
                        needs_attestation,
                        has_attested,
                        needs_loss_report,
                        has_reported_loss,
                    },
                );
            }
        }
        for (id, _) in self.exports.iter().filter(|(_, export)| !export.is_listed) {
            self.sources.entry(Subject::Move(*id)).and_modify(|source| source.cached_chunk = None);
        }
    }

    /// Makes the exports attest again. A state sync may drop proposals that were not committed.
    pub fn forget_attestations(&mut self) {
        for export in self.exports.values_mut() {
            (export.has_attested, export.has_reported_loss) = (false, false);
        }
    }

    /// Deletes the snapshots and releases the log that neither the catalog, an export nor a lease needs.
    pub fn release_unused(&mut self, catalog: &mut Catalog, now: Micros, outbox: &mut Outbox) {
        self.leases.remove_expired(&self.tuning, now);
        let export_heights =
            self.exports.values().filter(|export| export.is_listed).map(|export| export.height);
        catalog.release_snapshots(export_heights.chain(self.leases.list_heights_since(0)).collect());
        self.exports.retain(|_, export| export.is_listed || catalog.snapshots.contains_key(&export.height));
        self.sources.retain(|subject, source| match subject {
            Subject::Snapshot(height) => catalog.snapshots.contains_key(height),
            Subject::Move(id) => {
                self.exports.contains_key(id)
                    || catalog.copies.get(id).is_some_and(|copy| copy.checkpoint.id == source.checkpoint.id)
            }
        });
        catalog.delete_unused_checkpoints(outbox);
        let leased_heights =
            self.leases.list_heights_since(now.saturating_sub(self.tuning.max_log_lease_duration));
        catalog.release_log(leased_heights, &self.tuning, now, outbox);
    }

    /// Creates the source of `subject` if its checkpoint exists. Its manifest is computed only from then on.
    fn open_source(&mut self, subject: Subject, catalog: &Catalog) -> Option<&Source> {
        if !self.sources.contains_key(&subject) {
            let source = match subject {
                Subject::Snapshot(height) => {
                    let snapshot = catalog.snapshots.get(&height)?;
                    let manifest =
                        Manifest { scope: Some(snapshot.record.scope.clone()), chunks: Vec::new() };
                    Source::new(snapshot.checkpoint.clone(), snapshot.select_rows(), manifest)
                }
                Subject::Move(id) if let Some(export) = self.exports.get(&id) => {
                    let snapshot = catalog.snapshots.get(&export.height)?;
                    let selection =
                        Selection::for_bucket(export.partition, snapshot.record.scope.watermark_ms);
                    Source::new(snapshot.checkpoint.clone(), selection, Manifest::default())
                }
                Subject::Move(id) => {
                    let copy = catalog.copies.get(&id)?;
                    let selection = Selection::for_bucket(Partition::for_move(id), 0);
                    Source::from_complete_manifest(copy.checkpoint.clone(), selection, copy.manifest.clone())
                }
            };
            self.sources.insert(subject, source);
        }
        self.sources.get(&subject)
    }

    fn is_snapshot_pending(sources: &BTreeMap<Subject, Source>, height: Height) -> bool {
        sources.get(&Subject::Snapshot(height)).is_none_or(Source::is_pending)
    }

    /// Ends the lease of `peer` unless one of its manifests is still being computed.
    pub fn end_offered_lease(&mut self, peer: ValidatorId) {
        if !self
            .leases
            .get_heights(peer)
            .iter()
            .any(|height| Self::is_snapshot_pending(&self.sources, *height))
        {
            self.leases.remove(peer);
        }
    }

    pub fn handle_get_offers(
        &mut self,
        from: ValidatorId,
        above: Height,
        catalog: &Catalog,
        now: Micros,
        outbox: &mut Outbox,
    ) {
        let is_pending = |height| Self::is_snapshot_pending(&self.sources, height);
        self.leases.lease_offers(from, above, is_pending, catalog, &self.tuning, now);
        self.send_offers(from, catalog, outbox);
    }

    fn send_offers(&self, to: ValidatorId, catalog: &Catalog, outbox: &mut Outbox) {
        let heights = self.leases.get_heights(to);
        let create_offer = |height: &Height| {
            let manifest = self.sources.get(&Subject::Snapshot(*height))?.get_manifest_id()?;
            Some(Offer { certificate: catalog.snapshots.get(height)?.record.certificate.clone(), manifest })
        };
        let has_pending = heights.iter().any(|height| Self::is_snapshot_pending(&self.sources, *height));
        outbox.send(
            to,
            Message::Offers { offers: heights.iter().filter_map(create_offer).collect(), has_pending },
        );
    }

    pub fn handle_request(
        &mut self,
        from: ValidatorId,
        subject: Subject,
        part: Part,
        catalog: &mut Catalog,
        now: Micros,
        outbox: &mut Outbox,
    ) {
        let is_allowed = match subject {
            Subject::Move(id) if let Some(export) = self.exports.get(&id) => export.destination == from.shard,
            _ if from.shard != self.shard => false,
            Subject::Move(id) => catalog.copies.get_mut(&id).map(|copy| copy.requested_at = now).is_some(),
            Subject::Snapshot(height) => self.leases.lease_download(from, height, catalog, now),
        };
        if !is_allowed || self.open_source(subject, catalog).and_then(Source::get_manifest_id).is_none() {
            return outbox.send(from, Message::Unavailable { subject, part });
        }
        let requests = &mut self.clients.entry(from).or_default().requests;
        if requests.is_empty() {
            self.waiting_peers.push_back(from);
        }
        if requests.len() < MAX_QUEUED_REQUEST_COUNT && !requests.contains(&(subject, part)) {
            requests.push_back((subject, part));
        }
    }

    pub fn handle_scan_step(
        &mut self,
        subject: Subject,
        step: Option<ScanStep>,
        catalog: &Catalog,
        outbox: &mut Outbox,
    ) {
        self.scan_job_count -= 1;
        let cached_chunks = self.sources.values().filter_map(|source| source.cached_chunk.as_deref());
        let may_cache = cached_chunks.map(<[u8]>::len).sum::<usize>() < MAX_CACHED_BYTES;
        let Some(source) = self.sources.get_mut(&subject) else { return };
        source.apply_scan_step(step, may_cache);
        if let (Subject::Snapshot(height), false) = (subject, source.is_pending()) {
            for peer in
                self.leases.list_peers().filter(|peer| self.leases.get_heights(*peer).contains(&height))
            {
                self.send_offers(peer, catalog, outbox);
            }
        }
    }

    pub fn handle_served(&mut self, to: ValidatorId, message: Message, outbox: &mut Outbox) {
        self.serve_job_count -= 1;
        outbox.send(to, message);
    }

    pub fn poll(&mut self, catalog: &Catalog, now: Micros, outbox: &mut Outbox) {
        self.attest_exports(catalog, outbox);
        self.report_lost_exports(catalog, outbox);
        self.start_scans(catalog, outbox);
        self.serve_requests(now, outbox);
    }

    fn attest_exports(&mut self, catalog: &Catalog, outbox: &mut Outbox) {
        let unattested =
            self.exports.iter().filter(|(_, export)| export.needs_attestation && !export.has_attested);
        for id in unattested.map(|(id, _)| *id).collect::<Vec<_>>() {
            if let Some(manifest) =
                self.open_source(Subject::Move(id), catalog).and_then(Source::get_manifest_id)
            {
                self.exports.entry(id).and_modify(|export| export.has_attested = true);
                tracing::info!(%id, size_bytes = manifest.size_bytes, "exported a bucket");
                outbox.push(Output::Attest(Attestation::Exported { id, manifest }));
            }
        }
    }

    /// Reports the exports whose snapshot is damaged, or was skipped by a state sync.
    fn report_lost_exports(&mut self, catalog: &Catalog, outbox: &mut Outbox) {
        let flushed_height = catalog.get_flushed().map_or(Height(0), |record| record.scope.height);
        for (&id, export) in &mut self.exports {
            let is_lost = export.height < flushed_height && !catalog.snapshots.contains_key(&export.height)
                || self.sources.get(&Subject::Move(id)).is_some_and(Source::has_failed);
            if is_lost && export.needs_loss_report && !export.has_reported_loss {
                export.has_reported_loss = true;
                tracing::warn!(%id, height = %export.height, "the snapshot of an exported bucket is lost");
                outbox.push(Output::Attest(Attestation::ExportLost { id }));
            }
        }
    }

    /// Scans the newest pending snapshot of each lease and the pending exports, one chunk per job.
    fn start_scans(&mut self, catalog: &Catalog, outbox: &mut Outbox) {
        let find_pending = |peer| {
            self.leases
                .get_heights(peer)
                .iter()
                .find(|height| Self::is_snapshot_pending(&self.sources, **height))
        };
        let heights: BTreeSet<Height> = self.leases.list_peers().filter_map(find_pending).copied().collect();
        for height in &heights {
            self.open_source(Subject::Snapshot(*height), catalog);
        }
        for (subject, source) in &mut self.sources {
            let is_needed = match subject {
                Subject::Snapshot(height) => heights.contains(height),
                Subject::Move(id) => self.exports.get(id).is_some_and(|export| export.is_listed),
            };
            if is_needed
                && self.scan_job_count < MAX_SCAN_JOB_COUNT
                && source.continue_scan(*subject, self.tuning.chunk_bytes, outbox)
            {
                self.scan_job_count += 1;
            }
        }
    }

    fn serve_requests(&mut self, now: Micros, outbox: &mut Outbox) {
        while self.serve_job_count < MAX_SERVE_JOB_COUNT
            && let Some(turn) =
                self.waiting_peers.iter().position(|peer| self.clients[peer].limiter.get_ready_time() <= now)
            && let Some(peer) = self.waiting_peers.remove(turn)
            && let Some(client) = self.clients.get_mut(&peer)
            && let Some((subject, part)) = client.requests.pop_front()
        {
            if !client.requests.is_empty() {
                self.waiting_peers.push_back(peer);
            }
            match self.sources.get(&subject).and_then(|source| source.serve_part(peer, subject, part, outbox))
            {
                Some(Answer { size_bytes, is_job }) => {
                    self.serve_job_count += usize::from(is_job);
                    client.limiter.spend_bytes(
                        size_bytes + REQUEST_COST_BYTES,
                        self.tuning.max_served_bytes_per_s,
                        now,
                    );
                }
                None => outbox.send(peer, Message::Unavailable { subject, part }),
            }
        }
    }

    pub fn next_deadline(&self) -> Option<Micros> {
        let ready_times = self.waiting_peers.iter().map(|peer| self.clients[peer].limiter.get_ready_time());
        ready_times.min().filter(|_| self.serve_job_count < MAX_SERVE_JOB_COUNT)
    }
}
