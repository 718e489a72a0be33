//! Downloads the volumes of its shard that a validator lacks, one at a time, and one index node per request.

use mojave_crypto::Digest;
use mojave_types::volume::{ProvenPages, SharedVolumeStore, VolumeKey};
use mojave_types::{CommitteeSize, Micros, ValidatorId, ValidatorIndex, ValidatorSet, compute_backoff};

use crate::file::{Extent, FANOUT, VolumeWriter};
use crate::message::{Message, PageRequest};
use crate::output::{JobResult, Outbox, Progress};

/// With nodes of 540 kB, a repair takes at most 18 MB/s.
const REQUEST_INTERVAL: Micros = 30_000;
/// The next peer is asked after this time, which doubles once all were. A reply counts however late it is.
const MIN_TIMEOUT: Micros = 500_000;
const MAX_TIMEOUT: Micros = 16_000_000;

struct Download {
    root: Digest,
    /// The start of the first page that is missing.
    cursor: VolumeKey,
    writer: Option<Box<VolumeWriter>>,
    /// It is `None` while a job writes the last reply.
    next_request_at: Option<Micros>,
    /// The following three fields describe the requests for `cursor`.
    request_count: usize,
    awaited_peers: ValidatorSet,
    refusing_peers: ValidatorSet,
}

pub(crate) struct Repair {
    id: ValidatorId,
    committee_size: CommitteeSize,
    store: SharedVolumeStore,
    /// The roots to download. The first is that of `download`.
    missing_roots: Vec<Digest>,
    download: Option<Download>,
    /// Selects the peer that is asked first: the last one that sent a whole node.
    peer_offset: usize,
}

impl Repair {
    pub fn new(id: ValidatorId, committee_size: CommitteeSize, store: SharedVolumeStore) -> Self {
        Self { id, committee_size, store, missing_roots: Vec::new(), download: None, peer_offset: 0 }
    }

    pub fn set_missing(&mut self, mut roots: Vec<Digest>) {
        let current = self.download.as_ref().map(|download| download.root);
        let current_index = roots.iter().position(|root| Some(*root) == current);
        roots.rotate_left(current_index.unwrap_or(0));
        self.missing_roots = roots;
    }

    pub fn next_deadline(&self) -> Option<Micros> {
        self.download.as_ref()?.next_request_at
    }

    pub fn poll(&mut self, outbox: &mut Outbox, now: Micros) {
        let peer_count = self.committee_size.0 - 1;
        let mut request_count = 0;
        if let Some(download) = &self.download {
            if download.next_request_at.is_none_or(|due_at| due_at > now) {
                return;
            }
            request_count = download.request_count;
            // A volume that nobody has must not block the others.
            let is_lost = download.refusing_peers.len() >= 2 * self.committee_size.max_faulty()
                && ValidatorSet(download.refusing_peers.0 | download.awaited_peers.0).len() == peer_count;
            if is_lost && self.missing_roots.first() == Some(&download.root) {
                self.missing_roots.rotate_left(1);
            }
        }
        self.download.take_if(|download| self.missing_roots.first() != Some(&download.root));
        let Some(&root) = self.missing_roots.first() else { return };
        let download =
            self.download.get_or_insert(Download { request_count, ..Download::new(root, VolumeKey::MIN) });
        let offset = 1 + (self.peer_offset + download.request_count) % peer_count;
        let index = ValidatorIndex(((self.id.index.index() + offset) % self.committee_size.0) as u8);
        let timeout = compute_backoff(MIN_TIMEOUT, (download.request_count / peer_count) as u32, MAX_TIMEOUT);
        download.request_count += 1;
        download.awaited_peers.insert(index);
        download.next_request_at = Some(now.saturating_add(timeout));
        let request = PageRequest { root, key: download.cursor, extent: Extent::Node };
        outbox.send(ValidatorId { index, ..self.id }, Message::GetPages(request));
    }

    /// `from` must be a member of the committee.
    pub fn handle_reply(
        &mut self,
        from: ValidatorIndex,
        request: PageRequest,
        proof: Option<ProvenPages>,
        outbox: &mut Outbox,
    ) {
        let Some(download) = &mut self.download else { return };
        let (root, cursor) = (download.root, download.cursor);
        if (request.root, request.key) != (root, cursor) || !download.awaited_peers.contains(from) {
            return;
        }
        download.awaited_peers.remove(from);
        let Some(proof) = proof.filter(|proof| proof.pages.len() <= FANOUT && proof.verify(&root, cursor))
        else {
            download.refusing_peers.insert(from);
            return;
        };
        let size = self.committee_size.0;
        self.peer_offset = (from.index() + size - self.id.index.index() - 1) % size
            + usize::from(proof.pages.len() < FANOUT);
        let end = proof.iter_from(cursor).last().map_or(cursor, |page| page.end);
        let (writer, store) =
            (std::mem::replace(download, Download::new(root, end)).writer, self.store.clone());
        outbox.run(move || {
            let mut writer = writer.unwrap_or_else(|| Box::new(VolumeWriter::new(&*store)));
            for (key, value) in proof.iter_from(cursor).flat_map(|page| page.iter_rows()) {
                writer.append_row(key, value);
            }
            JobResult::Repaired(match end {
                VolumeKey::MAX => Progress::Committed(writer.commit()),
                _ => Progress::Partial(writer, ()),
            })
        });
    }

    /// Returns the root of the volume after its last page.
    pub fn handle_written(&mut self, progress: Progress<()>, now: Micros) -> Option<Digest> {
        match progress {
            Progress::Committed(root) => self.download.take().map(|_| root),
            Progress::Partial(writer, ()) => {
                let download = self.download.as_mut()?;
                download.writer = Some(writer);
                download.next_request_at = Some(now.saturating_add(REQUEST_INTERVAL));
                None
            }
        }
    }
}

impl Download {
    fn new(root: Digest, cursor: VolumeKey) -> Self {
        let (awaited_peers, refusing_peers) = Default::default();
        Self {
            root,
            cursor,
            writer: None,
            next_request_at: None,
            request_count: 0,
            awaited_peers,
            refusing_peers,
        }
    }
}
