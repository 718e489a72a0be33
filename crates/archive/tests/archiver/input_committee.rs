//! A scripted committee that serves blocks, commits, checkpoints and staged buckets, with faults.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard};
use std::thread::JoinHandle;

use mojave_archive::{ArchivedInputs, ArchiverExit};
use mojave_consensus::Commit;
use mojave_crypto::{Digest, hash_bulk};
use mojave_monitor::ServiceStatus;
use mojave_recovery::{ArchivedCommit, InputSource};
use mojave_types::checkpoint::{
    CertifiedCheckpoint, CheckpointRoot, ChunkInfo, Manifest, RootProof, SnapshotScope,
};
use mojave_types::inputs::{InputReply, InputRequest};
use mojave_types::storage::LogPosition;

use super::*;

const WAIT_TIMEOUT: Duration = Duration::from_secs(120);

/// What all members have. Each commit has one block.
pub struct MockLedger {
    network: Arc<Network>,
    pub commits: Vec<ArchivedCommit>,
    /// Members list the digests of the commits up to this height, but their logs have released the contents.
    pub released_height: u64,
    /// The ledger time of new blocks.
    pub time_ms: u64,
    pub checkpoint: Option<CertifiedCheckpoint>,
    /// The chunks of checkpoints and staged buckets, by the root of their manifest.
    pub rows: BTreeMap<Digest, Vec<Vec<u8>>>,
    /// The rows that the shard exports, to itself.
    pub export_root: Option<Digest>,
    /// The members that answer nothing.
    pub silent_indexes: BTreeSet<usize>,
    /// The members that answer everything but requests for the contents of commits and for chunks.
    pub withholding_indexes: BTreeSet<usize>,
    /// Whether no member answers a request for a chunk.
    pub withholds_chunks: bool,
    pub withholds_volume_lists: bool,
    /// The volumes that members list, but neither report as unarchived nor serve.
    pub volume_roots: Vec<Digest>,
    /// Whether each member lacks the chunks whose index is its own, modulo 4.
    pub has_partial_rows: bool,
    /// Each request for an input, with the index of its member.
    pub requests: Vec<(usize, InputRequest)>,
}

fn build_manifest(chunks: &[Vec<u8>]) -> Manifest {
    let describe_chunk = |chunk: &Vec<u8>| ChunkInfo {
        end_key: None,
        size_bytes: chunk.len() as u32,
        digest: hash_bulk(chunk),
    };
    Manifest::new(chunks.iter().map(describe_chunk).collect())
}

pub fn encode_block(archived: &ArchivedCommit) -> Vec<u8> {
    encode(&CertifiedBlock {
        certificate: archived.certificate.clone(),
        events: Vec::new(),
        entries: Vec::new(),
    })
}

pub fn create_credential() -> ClientCredential {
    ClientCredential { secret_key: derive_key("operator"), signed: None }
}

impl MockLedger {
    pub fn get_height(&self) -> u64 {
        self.commits.len() as u64
    }

    /// Returns the root of new rows with `chunk_count` chunks.
    pub fn add_rows(&mut self, chunk_count: usize) -> Digest {
        self.add_chunks(Vec::from_iter((0..chunk_count).map(|_| rand::random::<[u8; 16]>().to_vec())))
    }

    pub fn add_chunks(&mut self, chunks: Vec<Vec<u8>>) -> Digest {
        let root = build_manifest(&chunks).get_root();
        self.rows.insert(root, chunks);
        root
    }

    /// Each header is unique, so blocks that follow a truncation of `commits` are a fork.
    pub fn add_commit(&mut self, bucket_roots: Vec<Digest>) {
        let header = BlockHeader {
            height: Height(self.get_height() + 1),
            parent: self
                .commits
                .last()
                .map_or(self.network.id, |last| last.certificate.header.compute_hash()),
            ledger_time_ms: self.time_ms,
            entries_root: MerkleTree::new(Vec::new()).root(),
            events_hash: hash_events(&[]),
            write_set_hash: hash_bulk(&rand::random::<[u8; 16]>()),
            ..BlockHeader::default()
        };
        let commit = Commit {
            round: Round(header.height.0),
            timestamp_ms: 0,
            eligible: ValidatorSet::default(),
            batches: Vec::new(),
            position: Vec::new(),
            durable_after: LogPosition(0),
            replay_from: LogPosition(0),
        };
        let (previous_height, certificate) = (header.height - 1, certify_header(&self.network, header));
        self.commits.push(ArchivedCommit { previous_height, commit, bucket_roots, certificate });
    }

    pub fn add_commits(&mut self, commit_count: usize) {
        (0..commit_count).for_each(|_| self.add_commit(Vec::new()));
    }

    /// Takes a checkpoint at the last block, and returns the root of its rows.
    pub fn add_checkpoint(&mut self, chunk_count: usize) -> Digest {
        let (certificate, scope) =
            (self.commits.last().unwrap().certificate.clone(), SnapshotScope::default());
        let root = CheckpointRoot::new(&certificate.header, &scope, &[], self.add_rows(chunk_count));
        let events = vec![ShardEvent::CheckpointCertified(root)];
        let header = BlockHeader { events_hash: hash_events(&events), ..certificate.header.clone() };
        let proof = RootProof { certificate: certify_header(&self.network, header), events };
        self.checkpoint = Some(CertifiedCheckpoint { certificate, scope, position: Vec::new(), proof });
        root.manifest_root
    }

    fn list_commits_after(&self, height: Height) -> &[ArchivedCommit] {
        self.commits.get(height.0 as usize..).unwrap_or_default()
    }

    fn answer_input_request(&self, index: usize, request: InputRequest) -> Option<InputReply> {
        let reply = match request {
            InputRequest::GetCommits { needs_contents: true, .. } | InputRequest::GetChunk { .. }
                if self.withholding_indexes.contains(&index) =>
            {
                return None;
            }
            InputRequest::GetChunk { .. } if self.withholds_chunks => return None,
            InputRequest::GetChunk { index: chunk_index, .. }
                if self.has_partial_rows && chunk_index as usize % 4 == index =>
            {
                None
            }
            InputRequest::GetCommits { height, needs_contents } => {
                let commits = self.list_commits_after(height);
                let has_contents = needs_contents && height.0 >= self.released_height;
                Some(InputReply::Commits {
                    digests: commits.iter().map(ArchivedCommit::compute_digest).collect(),
                    contents: commits.iter().filter(|_| has_contents).map(encode).collect(),
                })
            }
            InputRequest::ListExports => {
                Some(InputReply::Exports(self.export_root.iter().map(|_| (MoveId(1), SHARD)).collect()))
            }
            InputRequest::GetExportEntries { first_index, .. } => self.export_root.map(|root| {
                // The scan has not reached the last chunk.
                let manifest = build_manifest(&self.rows[&root]);
                let entries = manifest.get_chunks().split_last().unwrap().1;
                InputReply::ExportEntries(entries.iter().skip(first_index as usize).cloned().collect())
            }),
            InputRequest::GetExportChunk { index, .. } => {
                self.export_root.map(|root| InputReply::Chunk(self.rows[&root][index as usize].clone()))
            }
            InputRequest::GetCheckpoint { .. } => {
                self.checkpoint.clone().map(|checkpoint| InputReply::Checkpoint(checkpoint.into()))
            }
            InputRequest::GetPage { root, index } => (self.rows.get(&root))
                .and_then(|chunks| build_manifest(chunks).get_page(index as usize))
                .map(InputReply::Page),
            InputRequest::GetChunk { root, index: tag } => self
                .rows
                .get(&root)
                .and_then(|chunks| chunks.get(mojave_sync::split_tag(tag).0 as usize))
                .map(|chunk| mojave_sync::select_part(chunk, tag))
                .filter(|bytes| bytes.len() < mojave_types::MAX_REPLY_FRAME_BYTES)
                .map(|bytes| InputReply::Chunk(bytes.to_vec())),
        };
        Some(reply.unwrap_or(InputReply::Unavailable))
    }

    fn answer_message(&self, index: usize, message: &ClientMessage) -> Option<ServerMessage> {
        Some(match *message {
            ClientMessage::Archive(ArchiveRequest::Input(request)) => ServerMessage::Archive(
                ArchiveReply::Input(request, self.answer_input_request(index, request)?),
            ),
            ClientMessage::Archive(ArchiveRequest::GetBacklog) => {
                let backlog = Backlog { has_archive: true, first_height: None, roots: Vec::new() };
                ServerMessage::Archive(ArchiveReply::Backlog(backlog))
            }
            ClientMessage::Archive(ArchiveRequest::GetVolumes) if !self.withholds_volume_lists => {
                ServerMessage::Archive(ArchiveReply::Volumes(self.volume_roots.clone()))
            }
            ClientMessage::GetBlocks { id, first_height } if first_height.0 <= self.get_height() => {
                let blocks = self.list_commits_after(first_height - 1).iter().map(encode_block).collect();
                ServerMessage::Blocks { id, blocks }
            }
            ClientMessage::Archive(ArchiveRequest::GetPages { root, key }) => {
                ServerMessage::Archive(ArchiveReply::Pages { root, key, nodes: Vec::new() })
            }
            ClientMessage::GetStatus { id } => {
                let status = ValidatorStatus {
                    certified_height: Height(self.get_height()),
                    active_protocol: ProtocolVersion::LATEST,
                    ..ValidatorStatus::default()
                };
                ServerMessage::Status { id, status: status.into() }
            }
            ClientMessage::ProbeHeight { id } => {
                ServerMessage::Height { id, executed: Height(self.get_height()) }
            }
            ClientMessage::Read { id, height, ref queries }
            | ClientMessage::ReadFrom { id, min_height: height, ref queries, .. } => {
                let archived = self.commits.get((height.0 as usize).checked_sub(1)?);
                let header = &archived.or(self.commits.last())?.certificate.header;
                let answer_query =
                    |query: &Query| (*query == Query::Header).then(|| Answer::Header(header.clone().into()));
                let answers = queries.iter().map(answer_query).collect::<Option<_>>()?;
                match message {
                    ClientMessage::Read { .. } => ServerMessage::Answers { id, answers },
                    _ => ServerMessage::AnswersAt { id, answers, height: header.height },
                }
            }
            _ => return None,
        })
    }
}

/// Serves until the fixture is dropped.
fn serve_ledger(mut endpoints: Vec<Endpoint>, ledger: &Mutex<MockLedger>, is_stopping: &AtomicBool) {
    let mut block_queries = Vec::new();
    while !is_stopping.load(Ordering::Relaxed) {
        let mut messages = std::mem::take(&mut block_queries);
        for (index, endpoint) in endpoints.iter_mut().enumerate() {
            let received = receive_messages(endpoint).into_iter();
            messages.extend(received.map(|(client, message)| (index, client, message)));
        }
        let mut ledger = ledger.lock().unwrap();
        for (index, client, message) in messages {
            if let ClientMessage::Archive(ArchiveRequest::Input(request)) = message {
                ledger.requests.push((index, request));
            }
            match ledger.answer_message(index, &message) {
                _ if ledger.silent_indexes.contains(&index) => {}
                Some(reply) => endpoints[index].send(client, Lane::Data, &encode(&reply)),
                None if matches!(message, ClientMessage::GetBlocks { .. }) => {
                    block_queries.push((index, client, message));
                }
                None => {}
            }
        }
        drop(ledger);
        endpoints.iter_mut().for_each(|endpoint| endpoint.flush());
    }
}

pub struct InputFixture {
    pub network: Arc<Network>,
    pub status: ServiceStatus,
    ledger: Arc<Mutex<MockLedger>>,
    is_stopping: Arc<AtomicBool>,
    pub is_archiver_stopping: Arc<AtomicBool>,
    directory: TempDir,
}

impl Drop for InputFixture {
    fn drop(&mut self) {
        self.is_stopping.store(true, Ordering::Relaxed);
    }
}

impl InputFixture {
    pub fn new(member_count: u8) -> Self {
        let (committee, network) = MockCommittee::start_with_size(member_count);
        let ledger = Arc::new(Mutex::new(MockLedger {
            network: network.clone(),
            commits: Vec::new(),
            released_height: 0,
            time_ms: 0,
            checkpoint: None,
            rows: BTreeMap::new(),
            export_root: None,
            silent_indexes: BTreeSet::new(),
            withholding_indexes: BTreeSet::new(),
            withholds_chunks: false,
            withholds_volume_lists: false,
            volume_roots: Vec::new(),
            has_partial_rows: false,
            requests: Vec::new(),
        }));
        let is_stopping = Arc::new(AtomicBool::new(false));
        let (served_ledger, is_server_stopping) = (ledger.clone(), is_stopping.clone());
        let MockCommittee { endpoints, .. } = committee;
        std::thread::spawn(move || serve_ledger(endpoints, &served_ledger, &is_server_stopping));
        Self {
            network,
            status: ServiceStatus::default(),
            ledger,
            is_stopping,
            is_archiver_stopping: Arc::default(),
            directory: TempDir::new().unwrap(),
        }
    }

    pub fn lock_ledger(&self) -> MutexGuard<'_, MockLedger> {
        self.ledger.lock().unwrap()
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(self.network.id.to_string()).join(name)
    }

    /// Returns the archiver's metric `name` of the shard, or -1 if it has none.
    pub fn read_metric(&self, name: &str) -> f64 {
        let text = self.status.build_report().encode_metrics("archiver");
        let line = text.lines().find(|line| line.starts_with(&format!("mojave_archiver_{name}{{")));
        line.map_or(-1.0, |line| line.rsplit(' ').next().unwrap().parse().unwrap())
    }

    pub fn wait_for_recovery_height(&self, height: u64) {
        self.wait_until(&format!("block {height} is restorable"), || {
            self.read_metric("recovery_height") == height as f64
        });
    }

    pub fn is_recovery_point_failing(&self) -> bool {
        self.status.build_report().problems.iter().any(|problem| problem.contains("advance_recovery_point_0"))
    }

    pub fn verify_archive(&self) -> mojave_archive::ShardReport {
        let client = mojave_client::Client::connect(self.network.clone(), Default::default(), None).unwrap();
        mojave_archive::verify_shard(&self.open_archive(), &client, None, SHARD, Height(1), Duration::ZERO)
            .unwrap()
    }

    pub fn open_archive(&self) -> Archive {
        Archive::open(&ArchiveLocation::Directory(self.directory.path().to_owned()), self.network.clone())
            .unwrap()
    }

    pub fn start_archiver(&self) -> JoinHandle<anyhow::Result<ArchiverExit>> {
        let (archive, status) = (self.open_archive(), self.status.clone());
        let is_archiver_stopping = self.is_archiver_stopping.clone();
        std::thread::spawn(move || {
            run_archiver(archive, create_credential(), None, &status, || {
                is_archiver_stopping.load(Ordering::Relaxed)
            })
        })
    }

    pub fn wait_until(&self, description: &str, is_done: impl Fn() -> bool) {
        let deadline = Instant::now() + WAIT_TIMEOUT;
        while !is_done() {
            assert!(Instant::now() < deadline, "timeout while waiting until {description}");
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    /// Returns whether the archive has a commit that ends with block `height`.
    pub fn has_commit(&self, height: u64) -> bool {
        let runs = ArchivedInputs::new(&self.open_archive(), SHARD).read_commits(0, Height(height - 1));
        runs.is_ok_and(|runs| runs.iter().any(|run| !run.is_empty()))
    }

    pub fn list_checkpoint_heights(&self) -> Vec<u64> {
        let checkpoints = ArchivedInputs::new(&self.open_archive(), SHARD).list_checkpoints();
        checkpoints.iter().flatten().map(|checkpoint| checkpoint.certificate.header.height.0).collect()
    }

    pub fn count_requests(&self, is_counted: impl Fn(usize, InputRequest) -> bool) -> usize {
        self.lock_ledger().requests.iter().filter(|(index, request)| is_counted(*index, *request)).count()
    }
}
