//! Computes manifests on demand, and sends their entries to the waiting peers as they appear.

use std::collections::BTreeMap;

use mojave_flow::RateLimiters;
use mojave_types::{Height, Micros, MoveId, ValidatorId};

use super::cache::ChunkCache;
use crate::checkpoint::ServedRows;
use crate::chunk::is_manifest_complete;
use crate::message::{ChunkInfo, MAX_PAGE_CHUNK_COUNT, Message, SnapshotId, Subject};
use crate::output::{JobQueue, JobResult, Outbox, ScanStep, SnapshotRead};

/// A job does about this many chunks' worth of reading, so that no other job waits long on the bulk queue.
const STEP_CHUNK_COUNT: usize = 8;
/// On a saturated machine one thread gets a third of a CPU, and a plan of many buckets would wait seconds for its scans.
const MAX_MOVE_JOB_COUNT: usize = 4;
/// Small buckets share a job, since each job waits for a turn of the protocol thread.
const MAX_BUCKETS_PER_JOB: usize = 32;
/// A scan pauses this far ahead of the highest requested index.
const MAX_LEAD_CHUNK_COUNT: usize = MAX_PAGE_CHUNK_COUNT;

/// The part of one scan that a job may do.
struct ScanRequest {
    subject: Subject,
    payer: Option<(ValidatorId, Height)>,
    rows: ServedRows,
    first_index: usize,
    start_key: Vec<u8>,
}

impl ScanRequest {
    /// Reads chunks, and adds their cost to `job_cost_bytes`, until that is over the limit of a job. It blocks.
    fn read_chunks(self, chunk_bytes: usize, job_cost_bytes: &mut usize) -> ScanStep {
        let Self { subject, payer, rows, first_index, start_key } = self;
        let (mut chunks, mut last_key, mut cost_bytes, mut is_damaged) = (Vec::new(), Vec::new(), 0, false);
        let mut next_key = Some(start_key.clone());
        while *job_cost_bytes + cost_bytes <= STEP_CHUNK_COUNT * chunk_bytes
            && let Some(key) = next_key.take()
        {
            let Some(mut chunk) = rows.read_chunk(key, chunk_bytes) else {
                is_damaged = true;
                break;
            };
            next_key.clone_from(&chunk.end_key);
            last_key = last_key.max(std::mem::take(&mut chunk.last_key));
            cost_bytes += chunk.cost_bytes;
            if next_key.is_none() {
                chunk.bytes.shrink_to_fit();
            }
            chunks.push((chunk.compute_info(), chunk.bytes));
        }
        *job_cost_bytes += cost_bytes;
        let snapshot_read = payer.map(|(requester, height)| SnapshotRead {
            requester,
            is_scan: true,
            height,
            start_key,
            last_key,
            cost_bytes,
        });
        ScanStep { subject, snapshot_read, first_index, chunks, is_damaged }
    }
}

fn start_job(queue: JobQueue, requests: Vec<ScanRequest>, chunk_bytes: usize, outbox: &mut Outbox) {
    outbox.run(queue, move || {
        let mut cost_bytes = 0;
        JobResult::Scanned(
            requests.into_iter().map(|request| request.read_chunks(chunk_bytes, &mut cost_bytes)).collect(),
        )
    });
}

#[derive(Default)]
struct Scan {
    /// `None` while the flush of an export is in progress.
    rows: Option<ServedRows>,
    manifest: Vec<ChunkInfo>,
    /// The order in which buckets were opened.
    serial: u64,
    requested_index: usize,
    /// The index that each peer waits for.
    waiting_peers: BTreeMap<ValidatorId, u32>,
    is_running: bool,
    is_damaged: bool,
}

impl Scan {
    fn needs_job(&self) -> bool {
        !self.is_running
            && !self.is_damaged
            && !is_manifest_complete(&self.manifest)
            && self.manifest.len() < self.requested_index + MAX_LEAD_CHUNK_COUNT
    }

    fn get_next_key(&self) -> Vec<u8> {
        self.manifest.last().and_then(|chunk| chunk.end_key.clone()).unwrap_or_default()
    }

    /// Returns what a job must scan next, unless the rows are not flushed yet.
    fn start_step(&mut self, subject: Subject, payer: Option<(ValidatorId, Height)>) -> Option<ScanRequest> {
        let rows = self.rows.clone()?;
        self.is_running = true;
        Some(ScanRequest {
            subject,
            payer,
            rows,
            first_index: self.manifest.len(),
            start_key: self.get_next_key(),
        })
    }

    fn answer_peers(&mut self, subject: Subject, outbox: &mut Outbox) {
        let can_answer =
            |_: &ValidatorId, index: &mut u32| self.is_damaged || (*index as usize) < self.manifest.len();
        for (peer, first_index) in self.waiting_peers.extract_if(.., can_answer) {
            let page = self.manifest.iter().skip(first_index as usize).take(MAX_PAGE_CHUNK_COUNT);
            let message = match self.is_damaged {
                true => Message::Unavailable { subject, index: None },
                false => Message::Manifest { subject, first_index, chunks: page.cloned().collect() },
            };
            outbox.send(peer, message);
        }
    }
}

#[derive(Default)]
pub struct Scanner {
    scans: BTreeMap<Subject, Scan>,
    /// Each peer has at most one scan of a snapshot.
    snapshot_requests: BTreeMap<ValidatorId, SnapshotId>,
    next_serial: u64,
    move_job_count: usize,
    /// The size of the last bucket whose scan has ended.
    last_bucket_bytes: Option<usize>,
    has_snapshot_job: bool,
    /// The size of all scanned chunks of buckets.
    pub exported_bytes: u64,
}

impl Scanner {
    pub fn has_move_job(&self) -> bool {
        self.move_job_count > 0
    }

    pub fn is_running(&self, id: MoveId) -> bool {
        self.scans.get(&Subject::Move(id)).is_some_and(|scan| scan.is_running)
    }

    pub fn is_open(&self, id: MoveId) -> bool {
        self.scans.contains_key(&Subject::Move(id))
    }

    pub fn is_damaged(&self, id: MoveId) -> bool {
        self.scans.get(&Subject::Move(id)).is_some_and(|scan| scan.is_damaged)
    }

    /// Returns the entries that the scan of move `id` has found so far.
    pub fn get_move_entries(&self, id: MoveId) -> &[ChunkInfo] {
        self.scans.get(&Subject::Move(id)).map_or(&[], |scan| &scan.manifest)
    }

    /// Makes sure that the bucket of move `id` has a scan, which starts with the entries in `manifest`.
    pub fn open_move(&mut self, id: MoveId, manifest: &[ChunkInfo]) {
        self.next_serial += 1;
        self.scans.entry(Subject::Move(id)).or_insert_with(|| Scan {
            manifest: manifest.to_vec(),
            serial: self.next_serial,
            ..Scan::default()
        });
    }

    /// Replaces the scan of `peer`. Returns false if the new one does not exist and there are no `rows` to start it.
    pub fn open_snapshot(&mut self, peer: ValidatorId, id: SnapshotId, rows: Option<ServedRows>) -> bool {
        if rows.is_none() && !self.scans.contains_key(&Subject::Snapshot(id)) {
            return false;
        }
        self.scans.entry(Subject::Snapshot(id)).or_insert(Scan { rows, ..Scan::default() });
        if self.snapshot_requests.insert(peer, id).is_some_and(|previous_id| previous_id != id) {
            self.retain_scans(|_, _| true, |_| true);
        }
        true
    }

    pub fn retain_scans(
        &mut self,
        is_leased: impl Fn(ValidatorId, SnapshotId) -> bool,
        is_served: impl Fn(MoveId) -> bool,
    ) {
        self.snapshot_requests.retain(|peer, id| is_leased(*peer, *id));
        self.scans.retain(|subject, _| match subject {
            Subject::Snapshot(id) => self.snapshot_requests.values().any(|requested_id| requested_id == id),
            Subject::Move(id) => is_served(*id),
        });
    }

    /// Answers `peer` once the open scan of `subject` has passed `first_index`.
    pub fn add_request(
        &mut self,
        peer: ValidatorId,
        subject: Subject,
        first_index: u32,
        outbox: &mut Outbox,
    ) {
        let Some(scan) = self.scans.get_mut(&subject) else { return };
        scan.requested_index = scan.requested_index.max(first_index as usize);
        scan.waiting_peers.insert(peer, first_index);
        scan.answer_peers(subject, outbox);
    }

    pub fn finish_job(&mut self, steps: Vec<ScanStep>, cache: &mut ChunkCache, outbox: &mut Outbox) {
        match steps.first().expect("a job has a step").subject {
            Subject::Snapshot(_) => self.has_snapshot_job = false,
            Subject::Move(_) => self.move_job_count -= 1,
        }
        steps.into_iter().for_each(|step| self.apply_step(step, cache, outbox));
    }

    fn apply_step(&mut self, step: ScanStep, cache: &mut ChunkCache, outbox: &mut Outbox) {
        let ScanStep { subject, first_index, chunks, is_damaged, .. } = step;
        let Some(scan) = self.scans.get_mut(&subject).filter(|scan| scan.manifest.len() == first_index)
        else {
            return;
        };
        (scan.is_running, scan.is_damaged) = (false, is_damaged);
        for (info, bytes) in chunks {
            if let Subject::Move(id) = subject {
                self.exported_bytes += bytes.len() as u64;
                cache.insert_scanned((id, scan.get_next_key()), bytes);
            }
            scan.manifest.push(info);
        }
        if subject.get_move_id().is_some() && is_manifest_complete(&scan.manifest) {
            self.last_bucket_bytes = Some(scan.manifest.iter().map(|chunk| chunk.size_bytes as usize).sum());
        }
        scan.answer_peers(subject, outbox);
    }

    /// Scans buckets in the order of their first requests, so those for which this validator is only a backup come last. Each is
    /// scanned once, so no peer's budget pays for it.
    pub fn scan_moves(
        &mut self,
        find_rows: impl Fn(MoveId) -> Option<ServedRows>,
        chunk_bytes: usize,
        outbox: &mut Outbox,
    ) {
        // A job gets the buckets that it can probably finish. The next job would pass any others, and an entry needs f+1 scans.
        let bucket_bytes = self.last_bucket_bytes.unwrap_or(chunk_bytes).max(1);
        let bucket_count = (STEP_CHUNK_COUNT * chunk_bytes / bucket_bytes).clamp(1, MAX_BUCKETS_PER_JOB);
        while self.move_job_count < MAX_MOVE_JOB_COUNT {
            let mut requests = Vec::new();
            let mut waiting = Vec::from_iter(self.scans.iter_mut().filter(|(_, scan)| scan.needs_job()));
            waiting.sort_by_key(|(_, scan)| scan.serial);
            for (subject, scan) in waiting {
                // A bucket that has filled a job would leave nothing for the others in it.
                let is_large = scan.manifest.len() >= STEP_CHUNK_COUNT;
                if let Subject::Move(id) = *subject
                    && (!is_large || requests.is_empty())
                {
                    scan.rows = scan.rows.take().or_else(|| find_rows(id));
                    requests.extend(scan.start_step(*subject, None));
                    if is_large && scan.is_running || requests.len() == bucket_count {
                        break;
                    }
                }
            }
            if requests.is_empty() {
                return;
            }
            start_job(JobQueue::Scan, requests, chunk_bytes, outbox);
            self.move_job_count += 1;
        }
    }

    /// Continues the scan of the peer that has had credit for the longest time.
    pub fn scan_snapshots(
        &mut self,
        budgets: &RateLimiters<ValidatorId>,
        chunk_bytes: usize,
        now: Micros,
        outbox: &mut Outbox,
    ) {
        let requests = self.snapshot_requests.iter().map(|(peer, id)| (*peer, Subject::Snapshot(*id)));
        let waiting =
            requests.filter(|(_, subject)| !self.has_snapshot_job && self.scans[subject].needs_job());
        let next = waiting
            .map(|(peer, subject)| (budgets.get_limiter(&peer).get_credit_time(), peer, subject))
            .min();
        if let Some((credit_time, peer, subject @ Subject::Snapshot(id))) = next
            && outbox.poll_timer(credit_time, now)
            && let Some(scan) = self.scans.get_mut(&subject)
            && let Some(request) = scan.start_step(subject, Some((peer, id.height)))
        {
            start_job(JobQueue::Bulk, vec![request], chunk_bytes, outbox);
            self.has_snapshot_job = true;
        }
    }
}
