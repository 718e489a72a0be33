//! Downloads the volumes of its shard that a validator lacks, one at a time and in key order. The sources take turns.
//! The validator's own index stands for what is left of its own copy, and for the archive.

use std::time::Duration;

use mojave_crypto::Digest;
use mojave_flow::{Backoff, add_duration};
use mojave_types::archive::SharedArchive;
use mojave_types::volume::{ProvenPages, SharedVolumeStore, VolumeKey};
use mojave_types::{CommitteeSize, Micros, ValidatorId, ValidatorIndex, ValidatorSet};

use crate::file::{Extent, FANOUT, VolumeWriter, read_pages};
use crate::inventory::StoredFile;
use crate::message::{Message, PageRequest};
use crate::output::{Completion, JobResult, Outbox, Output, Progress};

/// With nodes of 540 kB, a repair takes at most 18 MB/s.
const NODE_INTERVAL: Duration = Duration::from_millis(30);
/// The next source is asked after this time, which doubles once all were. A reply counts however late it is.
const BACKOFF: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_secs(16));

struct Download {
    root: Digest,
    /// The start of the first page that is missing.
    cursor: VolumeKey,
    writer: Option<Box<VolumeWriter>>,
    /// It is `None` while a job writes the last reply.
    next_request_at: Option<Micros>,
    /// The following three fields describe the requests for `cursor`.
    request_count: usize,
    awaited_sources: ValidatorSet,
    refusing_sources: ValidatorSet,
}

pub(crate) struct Repair {
    id: ValidatorId,
    committee_size: CommitteeSize,
    store: SharedVolumeStore,
    pub archive: Option<SharedArchive>,
    /// The roots to download. The first is that of `download`.
    missing_roots: Vec<Digest>,
    download: Option<Download>,
    /// The index of the source that is asked first: the last one that sent a whole node.
    first_source: usize,
    /// How often no source had a volume, since the last one was stored.
    failure_count: usize,
    is_reading_archive: bool,
}

impl Repair {
    pub fn new(id: ValidatorId, committee_size: CommitteeSize, store: SharedVolumeStore) -> Self {
        Self {
            id,
            committee_size,
            store,
            archive: None,
            missing_roots: Vec::new(),
            download: None,
            first_source: id.index.index() + 1,
            failure_count: 0,
            is_reading_archive: false,
        }
    }

    pub fn set_missing(&mut self, mut roots: Vec<Digest>) {
        let current = self.download.as_ref().map(|download| download.root);
        let current_index = roots.iter().position(|root| Some(*root) == current);
        roots.rotate_left(current_index.unwrap_or(0));
        self.missing_roots = roots;
    }

    pub fn poll(&mut self, outbox: &mut Outbox, now: Micros) {
        let source_count = self.committee_size.0;
        if let Some(download) = &self.download {
            if download.next_request_at.is_none_or(|due_at| due_at > now) {
                return outbox.schedule_poll(download.next_request_at);
            }
            // A volume that nobody has must not block the others. Of a sealed one, at most 2f sources refuse.
            let is_lost = download.request_count % source_count == 0
                && download.refusing_sources.len() > 2 * self.committee_size.max_faulty()
                && !download.awaited_sources.contains(self.id.index);
            if is_lost && self.missing_roots.first() == Some(&download.root) {
                self.missing_roots.rotate_left(1);
                self.failure_count += 1;
            }
        }
        self.download.take_if(|download| self.missing_roots.first() != Some(&download.root));
        let Some(&root) = self.missing_roots.first() else { return };
        let download = self.download.get_or_insert(Download::new(root, VolumeKey::MIN));
        let index = ValidatorIndex(((self.first_source + download.request_count) % source_count) as u8);
        let pass_count =
            (download.request_count / source_count).max(self.failure_count / self.missing_roots.len());
        download.request_count += 1;
        download.next_request_at = Some(BACKOFF.compute_expiry(pass_count as u32, now));
        outbox.schedule_poll(download.next_request_at);
        let request = PageRequest { root, key: download.cursor, extent: Extent::Node };
        if index != self.id.index {
            download.awaited_sources.insert(index);
            outbox.send(ValidatorId { index, ..self.id }, Message::GetPages(request));
        } else if !std::mem::replace(&mut self.is_reading_archive, true) {
            download.awaited_sources.insert(index);
            let (store, archive) = (self.store.clone(), self.archive.clone());
            outbox.outputs.push(Output::ReadArchive(Box::new(move || {
                let nodes = read_pages(&*store, &root, request.key, Extent::Node)
                    .map(|node| vec![node])
                    .or_else(|| archive?.read_nodes(&root, request.key).ok());
                Completion(JobResult::ReadForRepair { request, nodes: nodes.unwrap_or_default() })
            })));
        }
    }

    /// `from` must be a member of the committee. No `nodes` are a refusal.
    pub fn handle_reply(
        &mut self,
        from: ValidatorIndex,
        request: PageRequest,
        nodes: Vec<ProvenPages>,
        outbox: &mut Outbox,
        now: Micros,
    ) {
        self.is_reading_archive &= from != self.id.index;
        let Some(download) = &mut self.download else { return };
        let (root, cursor) = (download.root, download.cursor);
        if (request.root, request.key) != (root, cursor) || !download.awaited_sources.contains(from) {
            return;
        }
        download.awaited_sources.remove(from);
        // Own reads are verified by their job.
        let is_valid = |node: &ProvenPages| {
            from == self.id.index || node.pages.len() <= FANOUT && node.verify(&root, cursor)
        };
        if !nodes.first().is_some_and(is_valid) {
            download.refusing_sources.insert(from);
            // Only the last request of a pass waits for its timeout.
            let source_count = self.committee_size.0;
            if (self.first_source + download.request_count - 1) % source_count == from.index()
                && download.request_count % source_count != 0
            {
                download.next_request_at = Some(now);
            }
            return;
        }
        let end =
            nodes.iter().fold(cursor, |key, node| node.iter_from(key).last().map_or(key, |page| page.end));
        self.first_source =
            from.index() + usize::from(nodes[0].pages.len() < FANOUT && end != VolumeKey::MAX);
        let (writer, store) =
            (std::mem::replace(download, Download::new(root, end)).writer, self.store.clone());
        outbox.run(move || {
            let mut writer = writer.unwrap_or_else(|| Box::new(VolumeWriter::new(&*store)));
            nodes.iter().fold(cursor, |cursor, node| writer.append_pages(node, cursor));
            JobResult::Repaired(match end {
                VolumeKey::MAX => Progress::Committed(StoredFile::inspect(&store, writer.commit())),
                _ => Progress::Partial(writer, nodes.len()),
            })
        });
    }

    /// Returns the file after its last page. A partial `progress` has the number of written nodes.
    pub fn handle_written(&mut self, progress: Progress<usize>, now: Micros) -> Option<StoredFile> {
        match progress {
            Progress::Committed(file) => {
                self.failure_count = 0;
                self.missing_roots.retain(|root| *root != file.root);
                self.download.take().map(|_| file)
            }
            Progress::Partial(writer, node_count) => {
                let download = self.download.as_mut()?;
                download.writer = Some(writer);
                download.next_request_at = Some(add_duration(now, NODE_INTERVAL * node_count as u32));
                None
            }
        }
    }
}

impl Download {
    fn new(root: Digest, cursor: VolumeKey) -> Self {
        let (awaited_sources, refusing_sources) = Default::default();
        Self {
            root,
            cursor,
            writer: None,
            next_request_at: None,
            request_count: 0,
            awaited_sources,
            refusing_sources,
        }
    }
}
