//! What a member has learned from the messages that its validator sends and receives.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use mojave_consensus::{Batch, GC_DEPTH, Message, Proposal, VertexId, VertexRef};
use mojave_crypto::Digest;
use mojave_types::{
    BlockHeader, Bundle, Certificate, CommitteeSize, Height, Item, Micros, Round, ShardId, SignedRequest,
    ValidatorId, ValidatorIndex, ValidatorSet, decode, extend_chain, hash_segment,
};
use mojave_validator::PeerMessage;

const MAX_REQUESTS: usize = 4096;
const MAX_PROPOSALS: usize = 256;
const MAX_BATCH_DIGESTS: usize = 256;
const MAX_BUNDLES: usize = 16;
const MAX_HEADERS: usize = 1 << 14;
const MAX_SEGMENTS_PER_CHANNEL: usize = 1024;

pub fn push_bounded<T>(queue: &mut VecDeque<T>, value: T, max_length: usize) {
    queue.push_back(value);
    queue.drain(..queue.len().saturating_sub(max_length));
}

pub struct Observations {
    id: ValidatorId,
    size: CommitteeSize,
    members: ValidatorSet,
    /// The highest round in which a correct validator has proposed, and when it was first seen.
    pub newest_round: Round,
    pub newest_round_time: Micros,
    voters: BTreeMap<VertexRef, ValidatorSet>,
    certified: BTreeMap<VertexId, Digest>,
    pub proposals: VecDeque<Arc<Proposal>>,
    pub batch_digests: VecDeque<Digest>,
    /// From one batch per round, oldest first.
    pub requests: VecDeque<SignedRequest>,
    sampled_round: Round,
    pub inbound_bundles: VecDeque<Box<Bundle>>,
    /// Per destination and sequence number, the head of the chain before an outgoing segment, and the segment.
    pub segments: BTreeMap<ShardId, BTreeMap<u64, (Digest, Vec<u8>)>>,
    pub signed_height: Height,
    /// The newest certificate of the own shard, and the consecutive headers before it.
    pub certificate: Option<Certificate>,
    headers: VecDeque<BlockHeader>,
    pub snapshot_height: Height,
}

impl Observations {
    pub fn new(id: ValidatorId, size: CommitteeSize, members: ValidatorSet) -> Self {
        Self {
            id,
            size,
            members,
            newest_round: Round(0),
            newest_round_time: 0,
            voters: BTreeMap::new(),
            certified: BTreeMap::new(),
            proposals: VecDeque::new(),
            batch_digests: VecDeque::new(),
            requests: VecDeque::new(),
            sampled_round: Round(0),
            inbound_bundles: VecDeque::new(),
            segments: BTreeMap::new(),
            signed_height: Height(0),
            certificate: None,
            headers: VecDeque::new(),
            snapshot_height: Height(0),
        }
    }

    /// Returns the certified vertices from `first_round` through `last_round`.
    pub fn list_certified(&self, first_round: Round, last_round: Round) -> Vec<VertexRef> {
        let get_first_id = |round| VertexId { round, author: ValidatorIndex(0) };
        let certified = self.certified.range(get_first_id(first_round)..get_first_id(last_round + 1));
        certified.map(|(id, digest)| VertexRef { id: *id, digest: *digest }).collect()
    }

    /// Returns a valid certificate for the block up to `descendant_count` below the newest.
    pub fn build_padded_certificate(&self, descendant_count: usize) -> Option<Certificate> {
        let newest = self.certificate.clone()?;
        let older = self.headers.range(self.headers.len().saturating_sub(descendant_count)..);
        let mut headers = older.chain([&newest.header]).chain(&newest.descendants).cloned();
        Some(Certificate { header: headers.next()?, descendants: headers.collect(), ..newest })
    }

    fn observe_vote(&mut self, voter: ValidatorIndex, reference: VertexRef) {
        if voter.max(reference.id.author).index() >= self.size.0 {
            return;
        }
        let voters = self.voters.entry(reference).or_default();
        voters.insert(voter);
        voters.insert(reference.id.author);
        if voters.len() >= self.size.quorum() {
            self.certified.insert(reference.id, reference.digest);
        }
    }

    fn observe_proposal(&mut self, proposal: &Arc<Proposal>, now: Micros) {
        let VertexId { round, author } = proposal.vertex.id;
        if self.members.contains(author) {
            return;
        }
        push_bounded(&mut self.proposals, proposal.clone(), MAX_PROPOSALS);
        for &(author, digest) in &proposal.vertex.parents {
            self.certified.insert(VertexId { round: round.saturating_sub(1), author }, digest);
        }
        if round > self.newest_round {
            (self.newest_round, self.newest_round_time) = (round, now);
            let first_id = VertexId { round: round.saturating_sub(2 * GC_DEPTH), author: ValidatorIndex(0) };
            self.certified = self.certified.split_off(&first_id);
            self.voters = self.voters.split_off(&VertexRef { id: first_id, digest: Digest::default() });
        }
    }

    fn observe_batch(&mut self, batch: &Batch) {
        push_bounded(&mut self.batch_digests, batch.digest(), MAX_BATCH_DIGESTS);
    }

    /// Collects the requests of a batch that the validator `from` has sent.
    pub fn sample_requests(&mut self, from: ValidatorIndex, batch: &Batch) {
        if self.members.contains(from) || self.sampled_round == self.newest_round {
            return;
        }
        self.sampled_round = self.newest_round;
        for item in decode::<Vec<Item>>(batch.bytes()).unwrap_or_default() {
            if let Item::Request(request) = item {
                push_bounded(&mut self.requests, request, MAX_REQUESTS);
            }
        }
    }

    fn observe_certificate(&mut self, certificate: &Certificate) {
        if self.certificate.as_ref().is_some_and(|newest| newest.header.height >= certificate.header.height)
            || certificate.header.height > self.signed_height
        {
            return;
        }
        match self.certificate.replace(certificate.clone()) {
            Some(parent) if parent.header.height + 1 == certificate.header.height => {
                push_bounded(&mut self.headers, parent.header, MAX_HEADERS)
            }
            _ => self.headers.clear(),
        }
    }

    fn observe_outbound_bundle(&mut self, bundle: &Bundle) {
        let segments = self.segments.entry(bundle.state.peer).or_default();
        let mut head = bundle.run.previous_head;
        for (sequence, segment) in
            (bundle.run.first_sequence..bundle.run.end_sequence()).zip(&bundle.run.segments)
        {
            segments.insert(sequence, (head, segment.clone()));
            head = extend_chain(&head, &hash_segment(segment));
        }
        while segments.len() > MAX_SEGMENTS_PER_CHANNEL {
            segments.pop_first();
        }
    }

    pub fn observe_message(&mut self, message: &PeerMessage, now: Micros) {
        match message {
            PeerMessage::Consensus(Message::Proposal(proposal)) => self.observe_proposal(proposal, now),
            PeerMessage::Consensus(Message::Votes(votes)) => {
                votes.references.iter().for_each(|reference| self.observe_vote(votes.voter, *reference))
            }
            PeerMessage::Consensus(Message::Batch(batch)) => self.observe_batch(batch),
            PeerMessage::Certificate(certificate) => self.observe_certificate(certificate),
            PeerMessage::Bundle { bundle, .. } if bundle.source() == self.id.shard => {
                self.observe_outbound_bundle(bundle)
            }
            PeerMessage::Bundle { bundle, .. } => {
                push_bounded(&mut self.inbound_bundles, bundle.clone(), MAX_BUNDLES)
            }
            PeerMessage::Sync(message) => {
                self.snapshot_height = message.find_offered_height().unwrap_or(self.snapshot_height);
            }
            _ => {}
        }
    }
}
