//! The exactly-once FIFO channels between shards. `docs/channels.md` explains the protocol.

mod channel;
mod message;
mod parked_backlogs;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Index;

use mojave_crypto::Digest;
use mojave_state::State;
use mojave_types::{
    Bundle, CONTROL_SHARD, ChannelState, Epoch, Receipt, SegmentCounts, SegmentRun, ShardId, extend_chain,
    hash_segment,
};

pub use self::channel::{Channel, ChannelProgress, MAX_SEGMENTS_IN_FLIGHT, sum_segment_values};
pub use self::message::{Message, parse_segment};
use self::parked_backlogs::ParkedBacklogs;
use crate::inflows::SentReceipts;

/// A commit takes segments from the early windows until they reach this size.
const MAX_EARLY_BYTES_PER_COMMIT: usize = 4 << 20;

/// The channels of one shard. They order and store segments, and leave their execution to the caller.
pub struct Channels {
    shard: ShardId,
    /// The epoch of the messages being sent.
    epoch: Epoch,
    pub max_backlog_bytes: u64,
    /// That of the active protocol version.
    pub segment_limit_bytes: usize,
    /// Indexed by shard.
    peers: Vec<Channel>,
    pub parked_backlogs: ParkedBacklogs,
    /// The head of each peer's chain after the segments that this shard has executed. Only a restore reads it.
    pub received_heads: BTreeMap<ShardId, Digest>,
    /// The retired shards. Nothing is sent to them or taken from them.
    pub closed_peers: std::collections::BTreeSet<ShardId>,
    /// Control messages from this shard to itself. It is empty between commits.
    local_messages: VecDeque<Message>,
    /// The size of the segments that this commit took from the early windows.
    early_segment_bytes: usize,
    pub sent_receipts: SentReceipts,
    /// Whether this commit has applied a new acknowledgement of the control shard.
    pub has_control_acknowledgement: bool,
}

impl Index<ShardId> for Channels {
    type Output = Channel;

    #[inline]
    fn index(&self, peer: ShardId) -> &Channel {
        &self.peers[peer.index()]
    }
}

impl Channels {
    pub fn new(shard: ShardId, epoch: Epoch, max_backlog_bytes: u64, peers: Vec<Channel>) -> Self {
        Self {
            shard,
            epoch,
            max_backlog_bytes,
            segment_limit_bytes: usize::MAX,
            peers,
            parked_backlogs: ParkedBacklogs::default(),
            received_heads: BTreeMap::new(),
            local_messages: VecDeque::new(),
            early_segment_bytes: 0,
            sent_receipts: SentReceipts::default(),
            has_control_acknowledgement: false,
            closed_peers: Default::default(),
        }
    }

    /// Returns the channels, indexed by shard.
    pub fn as_slice(&self) -> &[Channel] {
        &self.peers
    }

    pub fn add_peer(&mut self) {
        self.peers.push(Channel::default());
    }

    pub fn discard_segments(&mut self, state: &mut State, peer: ShardId) {
        self.peers[peer.index()].discard_segments(state, peer);
    }

    fn list_shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.peers.len() as u16).map(ShardId)
    }

    /// Returns the leaves of `channels_root`.
    pub fn list_states(&self) -> Vec<ChannelState> {
        self.list_shards().map(|peer| self[peer].get_state(peer)).collect()
    }

    pub fn list_acknowledged_counts(&self) -> Vec<u64> {
        self.peers.iter().map(Channel::get_acknowledged_count).collect()
    }

    pub fn list_segment_counts(&self) -> Vec<SegmentCounts> {
        let get_counts = |peer: ShardId| SegmentCounts {
            queued_count: self[peer].get_closed_count(),
            executed_count: self[peer].get_state(peer).received_count,
        };
        self.list_shards().map(get_counts).collect()
    }

    #[inline]
    pub fn is_congested(&self, peer: ShardId) -> bool {
        self[peer].get_backlog_bytes() > self.max_backlog_bytes
    }

    pub fn is_any_congested(&self) -> bool {
        self.list_shards().any(|peer| self.is_congested(peer))
    }

    /// Returns whether a per-block limit left segments to send or to execute.
    pub fn has_work(&self) -> bool {
        self.peers.iter().any(Channel::has_work)
    }

    pub fn start_commit(&mut self) {
        self.early_segment_bytes = 0;
        self.sent_receipts.clear();
        self.has_control_acknowledgement = false;
    }

    /// Sends `marker` as the first message of `epoch` on every channel. The block must have no messages yet.
    pub fn start_epoch(&mut self, state: &mut State, epoch: Epoch, marker: &Message) {
        self.epoch = epoch;
        self.broadcast_message(state, marker);
    }

    /// Queues `message` for `destination`, which may be this shard unless it is a receipt.
    #[inline]
    pub fn send_message(&mut self, state: &mut State, destination: ShardId, message: Message) {
        if destination == self.shard {
            self.local_messages.push_back(message);
        } else if !self.closed_peers.contains(&destination) {
            if let Message::Receipt(Receipt { account, body, .. })
            | Message::FirstReceipt { account, body, .. } = &message
            {
                self.sent_receipts.add_receipt(account.bucket(), body);
            }
            self.peers[destination.index()].send_message(
                state,
                destination,
                (self.epoch, self.segment_limit_bytes),
                &message,
            );
        }
    }

    /// Queues `message` for every other shard.
    pub fn broadcast_message(&mut self, state: &mut State, message: &Message) {
        for peer in self.list_shards().filter(|peer| *peer != self.shard && !self.closed_peers.contains(peer))
        {
            self.peers[peer.index()].send_message(
                state,
                peer,
                (self.epoch, self.segment_limit_bytes),
                message,
            );
        }
    }

    /// Queues `message` for every other shard whose channel is within its backlog limit.
    pub fn broadcast_hint(&mut self, state: &mut State, message: &Message) {
        for peer in self.list_shards() {
            if peer != self.shard && !self.is_congested(peer) {
                self.send_message(state, peer, message.clone());
            }
        }
    }

    pub fn take_local_message(&mut self) -> Option<Message> {
        self.local_messages.pop_front()
    }

    /// Ends the block, and returns the segments that it adds to each chain.
    pub fn release_segments(&mut self, state: &mut State) -> Vec<(ShardId, SegmentRun)> {
        let channels = self.list_shards().zip(&mut self.peers);
        channels.filter_map(|(peer, channel)| Some((peer, channel.release_segments(state, peer)?))).collect()
    }

    /// Applies the acknowledgement in `bundle`. Returns false if the bundle is for no channel to this shard.
    pub fn accept_bundle(&mut self, state: &mut State, bundle: &Bundle) -> bool {
        let source = bundle.source();
        // Channels start again after a restore, so earlier segments have the same sequence numbers.
        let is_current = bundle.certificate.header.epoch.get_generation() == self.epoch.get_generation();
        let is_valid = is_current
            && source != self.shard
            && !self.closed_peers.contains(&source)
            && source.index() < self.peers.len()
            && bundle.state.peer == self.shard;
        if is_valid {
            let previous_count = self[source].get_acknowledged_count();
            self.peers[source.index()].acknowledge_segments(state, source, bundle.state.received_count);
            self.has_control_acknowledgement |=
                source == CONTROL_SHARD && self[source].get_acknowledged_count() > previous_count;
        }
        is_valid
    }

    /// Returns whether `segment` is the next to execute. It stores an early segment, and ignores a repeated one.
    pub fn accept_segment(
        &mut self,
        state: &mut State,
        source: ShardId,
        sequence: u64,
        segment: &[u8],
    ) -> bool {
        self.peers[source.index()].accept_segment(state, source, sequence, segment)
    }

    /// Returns the next segment to execute if it is stored and the commit's limit allows it.
    pub fn take_early_segment(&mut self, state: &mut State, source: ShardId) -> Option<Vec<u8>> {
        if self.early_segment_bytes >= MAX_EARLY_BYTES_PER_COMMIT {
            return None;
        }
        let segment = self.peers[source.index()].take_early_segment(state, source)?;
        self.early_segment_bytes += segment.len();
        Some(segment)
    }

    /// Takes the head before the next segment from `run`, which has that segment, unless it has one of `source`.
    pub fn start_received_chain(&mut self, source: ShardId, run: &SegmentRun) {
        let received_count = self[source].get_state(source).received_count;
        self.received_heads.entry(source).or_insert_with(|| {
            let executed = run.segments.iter().take((received_count - run.first_sequence) as usize);
            executed.fold(run.previous_head, |head, segment| extend_chain(&head, &hash_segment(segment)))
        });
    }

    /// Counts `segment`, the next one from `source`, as executed, which acknowledges it.
    pub fn finish_segment(&mut self, source: ShardId, segment: &[u8]) {
        if let Some(head) = self.received_heads.get_mut(&source) {
            *head = extend_chain(head, &hash_segment(segment));
        }
        self.peers[source.index()].finish_segment();
    }
}
