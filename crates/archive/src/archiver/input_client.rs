//! Requests for inputs to the validators of one committee.

use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::Result;
use mojave_network::{CallClient, LinkEmulation};
use mojave_types::archive::{ArchiveReply, ArchiveRequest};
use mojave_types::checkpoint::{CertifiedCheckpoint, CheckpointRoot};
use mojave_types::inputs::{InputReply, InputRequest, MIN_INPUTS_WIRE_VERSION};
use mojave_types::{ClientMessage, Height, Network, ServerMessage, ValidatorId, decode, encode};

use super::committee::create_endpoint;
use super::shard::ShardContext;

/// A small request is repeated this often until it has a reply.
pub const RESEND_INTERVAL: Duration = Duration::from_secs(2);
/// A reply counts for this long after the last repetition of its request.
pub const REPLY_TIMEOUT: Duration = Duration::from_secs(120);
/// After 2f+1 replies to a small request, the other members have this long.
const LATE_REPLY_TIMEOUT: Duration = Duration::from_millis(250);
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
        Self::connect_from_version(context, emulation, MIN_INPUTS_WIRE_VERSION)
    }

    /// It sends nothing to a member below `min_wire_version`.
    pub fn connect_from_version(
        context: &ShardContext,
        emulation: Option<LinkEmulation>,
        min_wire_version: u16,
    ) -> Result<Arc<Self>> {
        let network = context.get_network().clone();
        let endpoint = create_endpoint(network.clone(), Some(context.credential.clone()), emulation)?;
        Ok(Arc::new(Self {
            calls: CallClient::start(endpoint, min_wire_version, decode_reply)?,
            members: network.validators().filter(|id| id.shard == context.shard).collect(),
            network,
        }))
    }

    /// Sends the small `request` to all members, and waits only briefly for those after the first 2f+1.
    pub fn collect_replies(self: &Arc<Self>, request: InputRequest) -> BTreeMap<ValidatorId, InputReply> {
        let (calls, mut replies) = (CallGroup::new(self.clone()), BTreeMap::new());
        let (mut deadline, mut resend_at) = (calls.started_at + REPLY_TIMEOUT, calls.started_at);
        while replies.len() < self.members.len() && Instant::now() < deadline {
            if resend_at <= Instant::now() {
                calls.send_request(
                    self.members.iter().copied().filter(|id| !replies.contains_key(id)),
                    request,
                );
                resend_at = Instant::now() + RESEND_INTERVAL;
            }
            let timeout = deadline.min(resend_at).saturating_duration_since(Instant::now());
            if let Some((from, reply)) = calls.receive_reply(timeout)
                && replies.insert(from, reply).is_none()
            {
                deadline = calls.compute_deadline(replies.len());
            }
        }
        replies
    }

    /// Returns the newest verified checkpoint of the current generation above `above` that a member offers, and those
    /// members. It prefers one that f+1 offer, since a single member may withhold its rows.
    pub fn find_checkpoint(
        self: &Arc<Self>,
        above: Option<Height>,
    ) -> Option<(CheckpointRoot, CertifiedCheckpoint, Vec<ValidatorId>)> {
        let (mut offers, size) = (BTreeMap::new(), self.network.committee_size);
        for (from, reply) in self.collect_replies(InputRequest::GetCheckpoint { above }) {
            if let InputReply::Checkpoint(checkpoint) = reply
                && checkpoint.certificate.header.epoch.get_generation() == self.network.get_generation()
                && let Ok(root) = checkpoint.verify(&self.network, from.shard, &mut rand::rng())
                && Some(root.height) > above
            {
                offers.entry(root).or_insert((root, *checkpoint, Vec::new())).2.push(from);
            }
        }
        offers.into_values().max_by_key(|(root, _, holders)| (holders.len() >= size.weak_quorum(), *root))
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

    /// Returns how long to wait for further members, after the reply that made `reply_count`.
    pub fn compute_deadline(&self, reply_count: usize) -> Instant {
        let has_quorum = reply_count >= self.client.network.committee_size.quorum();
        Instant::now()
            + if has_quorum { LATE_REPLY_TIMEOUT } else { RESEND_INTERVAL + self.started_at.elapsed() }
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
