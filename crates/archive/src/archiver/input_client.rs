//! Requests for inputs to the validators of one committee.

use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::Result;
use mojave_crypto::Digest;
use mojave_network::{CallClient, LinkEmulation};
use mojave_recovery::InputSource;
use mojave_types::archive::{ArchiveError, ArchiveReply, ArchiveRequest};
use mojave_types::checkpoint::{CertifiedCheckpoint, CheckpointRoot, ManifestPage};
use mojave_types::inputs::{InputReply, InputRequest, MIN_INPUTS_WIRE_VERSION};
use mojave_types::{ClientMessage, Height, Network, ServerMessage, ValidatorId, decode, encode};

use super::committee::create_endpoint;
use super::shard::ShardContext;

const SEARCH_TIMEOUT: Duration = Duration::from_secs(3);
const ROWS_TIMEOUT: Duration = Duration::from_secs(30);
const ROWS_RETRY_DELAY: Duration = Duration::from_millis(250);
/// A small request is repeated this often until it has a reply.
pub const RESEND_INTERVAL: Duration = Duration::from_secs(2);
/// A reply counts for this long after the last repetition of its request.
const REPLY_TIMEOUT: Duration = Duration::from_secs(120);
/// The limits of the time after which a large request also goes to another member.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(250);
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(30);

pub struct InputClient {
    calls: CallClient<InputRequest, InputReply>,
    pub network: Arc<Network>,
    pub members: Vec<ValidatorId>,
}

fn decode_reply(bytes: &[u8]) -> Option<(InputRequest, InputReply)> {
    let Ok(ServerMessage::Archive(ArchiveReply::Input(request, reply))) = decode(bytes) else { return None };
    Some((request, reply))
}

impl InputClient {
    pub fn connect(context: &ShardContext, emulation: Option<LinkEmulation>) -> Result<Arc<Self>> {
        let network = context.get_network().clone();
        let endpoint = create_endpoint(network.clone(), Some(context.credential.clone()), emulation)?;
        Ok(Arc::new(Self {
            calls: CallClient::start(endpoint, MIN_INPUTS_WIRE_VERSION, decode_reply)?,
            members: network.validators().filter(|id| id.shard == context.shard).collect(),
            network,
        }))
    }

    pub fn call_all(
        &self,
        requests: impl IntoIterator<Item = (ValidatorId, InputRequest)>,
        timeout: Duration,
    ) -> impl Iterator<Item = (ValidatorId, InputReply)> {
        let encode_request =
            |(to, request)| (to, request, encode(&ClientMessage::Archive(ArchiveRequest::Input(request))));
        self.calls.call_all(requests.into_iter().map(encode_request), timeout)
    }

    /// Returns members that have the staged bucket `root`. It waits for no single one, since the others release it soon.
    pub fn find_bucket_holders(&self, root: Digest) -> Vec<ValidatorId> {
        let (request, deadline) = (InputRequest::GetPage { root, index: 0 }, Instant::now() + SEARCH_TIMEOUT);
        while let Some(timeout) = deadline.checked_duration_since(Instant::now()) {
            let replies = self.call_all(self.members.iter().map(|id| (*id, request)), timeout);
            let holders = Vec::from_iter(
                (replies.take(self.network.committee_size.quorum()))
                    .filter_map(|(from, reply)| matches!(reply, InputReply::Page(_)).then_some(from)),
            );
            if !holders.is_empty() {
                return holders;
            }
            std::thread::sleep(ROWS_RETRY_DELAY);
        }
        Vec::new()
    }

    /// Returns the newest verified checkpoint of the current generation that a member offers, and those members.
    pub fn find_checkpoint(
        &self,
        above: Option<Height>,
    ) -> Option<(CheckpointRoot, CertifiedCheckpoint, Vec<ValidatorId>)> {
        let (request, mut offers) = (InputRequest::GetCheckpoint { above }, BTreeMap::new());
        for (from, reply) in self.call_all(self.members.iter().map(|id| (*id, request)), SEARCH_TIMEOUT) {
            if let InputReply::Checkpoint(checkpoint) = reply
                && checkpoint.certificate.header.epoch.get_generation() == self.network.get_generation()
                && let Ok(root) = checkpoint.verify(&self.network, from.shard, &mut rand::rng())
            {
                offers.entry(root).or_insert((root, *checkpoint, Vec::new())).2.push(from);
            }
        }
        offers.into_values().next_back().filter(|(root, ..)| Some(root.height) > above)
    }
}

/// Calls that start at different times, and whose replies are received together.
pub struct CallGroup {
    client: Arc<InputClient>,
    sender: mpsc::Sender<(ValidatorId, InputReply)>,
    replies: mpsc::Receiver<(ValidatorId, InputReply)>,
    pub started_at: Instant,
}

impl CallGroup {
    pub fn new(client: Arc<InputClient>) -> Self {
        let (sender, replies) = mpsc::channel();
        Self { client, sender, replies, started_at: Instant::now() }
    }

    pub fn send_request(&self, members: impl IntoIterator<Item = ValidatorId>, request: InputRequest) {
        let frame = encode(&ClientMessage::Archive(ArchiveRequest::Input(request)));
        let calls = members.into_iter().map(|id| (id, request, frame.clone()));
        self.client.calls.send_calls(calls, REPLY_TIMEOUT, &self.sender);
    }

    pub fn receive_reply(&self, timeout: Duration) -> Option<(ValidatorId, InputReply)> {
        self.replies.recv_timeout(timeout).ok()
    }
}

#[derive(Clone, Copy, Default)]
struct SourceRecord {
    /// The requests since its last valid reply.
    unanswered_count: u32,
    latency: Duration,
    /// The time that it would have needed for all that was requested.
    total_latency: Duration,
}

/// Which member to ask for large replies.
#[derive(Default)]
pub struct SourceRanking(BTreeMap<ValidatorId, SourceRecord>);

impl SourceRanking {
    /// The member with the lowest rank is asked first.
    pub fn get_rank(&self, id: ValidatorId) -> (u32, Duration) {
        self.0
            .get(&id)
            .map_or_else(Default::default, |record| (record.unanswered_count, record.total_latency))
    }

    /// Returns the time after which another member is asked too. It doubles with each of `earlier_count` unanswered requests
    /// for the same data, so that they do not saturate a slow link.
    pub fn record_request(&mut self, id: ValidatorId, earlier_count: u32) -> Duration {
        let record = self.0.entry(id).or_default();
        record.unanswered_count = record.unanswered_count.saturating_add(1);
        let delay = (2 * record.latency).max(MIN_HEDGE_DELAY);
        delay.saturating_mul(2u32.saturating_pow(earlier_count)).min(MAX_HEDGE_DELAY)
    }

    /// All that was requested would take `reply_count` such replies.
    pub fn record_success(&mut self, id: ValidatorId, latency: Duration, reply_count: u32) {
        self.0
            .insert(id, SourceRecord { unanswered_count: 0, latency, total_latency: latency * reply_count });
    }
}

/// The rows of one running validator.
pub struct LiveRows<'a>(pub &'a InputClient, pub ValidatorId);

impl LiveRows<'_> {
    /// Repeats `request` while the validator may be computing a manifest, or is busy.
    fn request_rows(&self, request: InputRequest) -> Option<InputReply> {
        let deadline = Instant::now() + ROWS_TIMEOUT;
        loop {
            match self
                .0
                .call_all([(self.1, request)], deadline.checked_duration_since(Instant::now())?)
                .next()?
            {
                (_, InputReply::Unavailable) => std::thread::sleep(ROWS_RETRY_DELAY),
                (_, reply) => return Some(reply),
            }
        }
    }
}

impl InputSource for LiveRows<'_> {
    fn list_checkpoints(&self) -> Result<Vec<CertifiedCheckpoint>, ArchiveError> {
        Ok(Vec::new())
    }

    fn read_manifest_page(&self, root: Digest, index: usize) -> Result<Option<ManifestPage>, ArchiveError> {
        let reply = self.request_rows(InputRequest::GetPage { root, index: index as u32 });
        Ok(if let Some(InputReply::Page(page)) = reply { Some(page) } else { None })
    }

    fn read_chunk(&self, root: Digest, index: usize) -> Result<Option<Vec<u8>>, ArchiveError> {
        let reply = self.request_rows(InputRequest::GetChunk { root, index: index as u32 });
        Ok(if let Some(InputReply::Chunk(bytes)) = reply { Some(bytes) } else { None })
    }
}
