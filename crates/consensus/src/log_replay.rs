//! Derives commits from the logs of any validators, with the committer that validators use.
//!
//! No log is trusted. Only signed proposals, signed votes and batches that match their digest count, so a faulty source can
//! only withhold.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::BorshDeserialize;
use mojave_crypto::Digest;
use mojave_types::storage::LogPosition;
use mojave_types::{
    CommitteeSize, Network, ProtocolVersion, Round, ShardId, ValidatorIndex, ValidatorSet, encode,
};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use crate::api::Commit;
use crate::batch::{Batch, MAX_BATCH_BYTES};
use crate::coins::Coins;
use crate::committer::{Block, Committer};
use crate::dag::Dag;
use crate::decider::is_commit;
use crate::position::{GC_DEPTH, Position};
use crate::record::Record;
use crate::verifier::Verifier;
use crate::vertex::{Node, VertexId, VertexRef, Votes};

/// The signatures of one batch verification.
const MAX_UNVERIFIED_COUNT: usize = 1024;

/// It keeps in memory what it was given until commits have passed that, so alternate its methods on a long log.
pub struct LogReplay {
    size: CommitteeSize,
    /// It ignores the records of other terms.
    term_index: u32,
    rng: ChaCha20Rng,
    verifier: Verifier,
    coins: Coins,
    dag: Dag,
    committer: Committer,
    /// `position.round` of the last commit that was returned.
    commit_round: Round,
    /// The next commit, while one of its batches is missing.
    decided_block: Option<Block>,
    /// Each ballot, with the proposal if it is the vote of that proposal's author.
    unverified: Vec<(Arc<Votes>, Option<Arc<Node>>)>,
    /// The highest round, the voter and the digest of each verified ballot.
    verified_ballots: BTreeSet<(Round, ValidatorIndex, Digest)>,
    /// Unlike the DAG, it counts both votes of a validator that has signed two vertices.
    voters: BTreeMap<VertexRef, ValidatorSet>,
    /// Every verified proposal. The DAG has only one per round and author.
    nodes: BTreeMap<VertexRef, Arc<Node>>,
    /// Each batch, with the highest round in which it was named or logged.
    batches: BTreeMap<Digest, (Option<Batch>, Round)>,
    /// The batches that were inserted since the last verification. A vertex that names them may follow.
    logged_digests: Vec<Digest>,
    signed_records: Vec<SignedRecord>,
}

/// A log record with one verified proposal or ballot.
pub struct SignedRecord {
    /// The highest that it concerns. A [`LogReplay`] ignores it if that is below the floor of its position.
    pub round: Round,
    pub bytes: Vec<u8>,
}

/// Returns the coin of `round`. If too few vertices are certified, it verifies the shares of all proposals.
fn compute_coin(
    round: Round,
    (dag, nodes): (&Dag, &BTreeMap<VertexRef, Arc<Node>>),
    coins: &mut Coins,
    rng: &mut ChaCha20Rng,
) -> Option<Digest> {
    coins.compute_coin(round, dag).or_else(|| {
        let nodes = nodes.range(get_first_reference(round)..get_first_reference(round + 1));
        coins.verify_shares(&nodes.map(|(_, node)| node.clone()).collect::<Vec<_>>(), rng);
        coins.compute_coin(round, dag)
    })
}

fn get_first_reference(round: Round) -> VertexRef {
    VertexRef { id: VertexId::first_of(round), digest: Digest::default() }
}

fn identify_ballot(ballot: &Votes) -> (Round, ValidatorIndex, Digest) {
    (ballot.get_highest_round(), ballot.voter, ballot.compute_digest())
}

impl LogReplay {
    /// Commits continue after `position`, which must come from certified state, or after genesis for `None`. The error is
    /// the version of a position that this release does not support.
    pub fn new(
        network: &Network,
        shard: ShardId,
        position: Option<&[u8]>,
        seed: [u8; 32],
    ) -> Result<Self, ProtocolVersion> {
        let size = network.committee_size;
        let committee = network.get_committee(shard).expect("the shard is in genesis");
        let position = match position {
            Some(bytes) => Position::decode_supported(bytes)?,
            None => Position::create_genesis(size, network.genesis.protocol_version),
        };
        Ok(Self {
            size,
            rng: ChaCha20Rng::from_seed(seed),
            verifier: Verifier::new(network, shard, committee),
            term_index: network.get_newest_term(shard).index,
            coins: Coins::without_secret((network.compute_consensus_id(shard), shard), committee),
            dag: Dag::new(size, position.floor),
            commit_round: position.round,
            committer: Committer::new(size, GC_DEPTH, position),
            decided_block: None,
            unverified: Vec::new(),
            verified_ballots: BTreeSet::new(),
            voters: BTreeMap::new(),
            nodes: BTreeMap::new(),
            batches: BTreeMap::new(),
            logged_digests: Vec::new(),
            signed_records: Vec::new(),
        })
    }

    /// Takes one record of any validator's log, in any order. It ignores one that is malformed, repeated or not needed.
    pub fn insert_record(&mut self, bytes: &[u8]) {
        let (term_index, mut bytes) = crate::split_term_prefix(bytes);
        let Some(Ok(record)) = (term_index == self.term_index).then(|| Record::deserialize(&mut bytes))
        else {
            return;
        };
        match record {
            Record::Batch(digest) => {
                self.logged_digests.push(digest);
                let is_held = self.batches.get(&digest).is_some_and(|(batch, _)| batch.is_some());
                if !is_held && bytes.len() <= MAX_BATCH_BYTES {
                    self.insert_batch(Batch::new(bytes.to_vec()));
                }
            }
            Record::Proposal(proposal) | Record::OwnProposal(proposal) => {
                if proposal.vertex.is_well_formed(self.size) && proposal.vertex.id.round >= self.dag.floor() {
                    let node = Node::new(proposal);
                    if !self.nodes.contains_key(&node.reference) {
                        self.unverified.push((node.author_vote.clone(), Some(node)));
                    }
                }
            }
            Record::Votes(ballot) | Record::OwnVotes(ballot) => self.queue_ballot(ballot),
            Record::Certificate(_, ballots) => {
                ballots.into_iter().for_each(|ballot| self.queue_ballot(ballot))
            }
            // These are conclusions of the log's owner.
            Record::Certified(_) | Record::Decision(_) | Record::Signing(_) | Record::Prepared(_) => {}
        }
        if self.unverified.len() >= MAX_UNVERIFIED_COUNT {
            self.verify_signatures();
        }
    }

    pub fn insert_batch(&mut self, batch: Batch) {
        self.batches.entry(batch.digest()).or_default().0.get_or_insert(batch);
    }

    /// Returns what it has verified since the last call. With those records and the batches, another replay derives the same commits.
    pub fn take_signed_records(&mut self) -> Vec<SignedRecord> {
        std::mem::take(&mut self.signed_records)
    }

    fn queue_ballot(&mut self, ballot: Arc<Votes>) {
        if ballot.is_well_formed(self.size)
            && ballot.get_highest_round() >= self.dag.floor()
            && !self.verified_ballots.contains(&identify_ballot(&ballot))
        {
            self.unverified.push((ballot, None));
        }
    }

    /// Moves the valid ones of `unverified` into the DAG.
    fn verify_signatures(&mut self) {
        let statements = std::mem::take(&mut self.unverified);
        let validity =
            self.verifier.verify_ballots(statements.iter().map(|(ballot, _)| ballot), &mut self.rng);
        for ((ballot, node), _) in statements.into_iter().zip(validity).filter(|(_, is_valid)| *is_valid) {
            let is_new_ballot = self.verified_ballots.insert(identify_ballot(&ballot));
            let record = match &node {
                Some(node) if !self.nodes.contains_key(&node.reference) => {
                    Some(Record::Proposal(node.proposal.clone()))
                }
                _ => is_new_ballot.then(|| Record::Votes(ballot.clone())),
            };
            self.signed_records.extend(record.map(|record| SignedRecord {
                round: ballot.get_highest_round(),
                bytes: [crate::encode_term_prefix(self.term_index), encode(&record)].concat(),
            }));
            for reference in &ballot.references {
                let voters = self.voters.entry(*reference).or_default();
                if voters.insert(ballot.voter) && voters.len() == self.size.quorum() {
                    self.dag.mark_certified(vec![*reference]);
                }
            }
            let Some(node) = node else { continue };
            for digest in &node.vertex().batches {
                let (_, round) = self.batches.entry(*digest).or_default();
                *round = node.id().round.max(*round);
            }
            // Another validator may have counted the links of an author's second vertex.
            if !self.dag.insert_vertex(&node) {
                self.dag.count_proposal(&node, Vec::new());
            }
            self.nodes.insert(node.reference, node);
        }
        for digest in self.logged_digests.drain(..) {
            self.batches.entry(digest).and_modify(|(_, round)| *round = self.dag.quorum_round().max(*round));
        }
        loop {
            let certified = self.dag.take_newly_certified();
            if certified.is_empty() {
                return;
            }
            for node in certified.iter().filter_map(|reference| self.nodes.get(reference)) {
                self.dag.insert_vertex(node);
            }
        }
    }

    fn build_commit(&self, block: &Block, position: &Position) -> Option<Commit> {
        let find_batch =
            |(id, digest): &(VertexId, Digest)| Some((id.author, self.batches.get(digest)?.0.clone()?));
        Some(Commit {
            round: block.last_leader.round,
            timestamp_ms: block.timestamp_ms,
            eligible: position.compute_eligible(self.size),
            batches: block.batches.iter().map(find_batch).collect::<Option<_>>()?,
            position: encode(position),
            durable_after: LogPosition(0),
            replay_from: LogPosition(0),
        })
    }

    /// Returns the next decided commit, or `None` until further records complete it.
    pub fn next_commit(&mut self) -> Option<Commit> {
        self.verify_signatures();
        loop {
            let Self { committer, dag, nodes, coins, rng, .. } = self;
            if self.decided_block.is_none() {
                dag.complete_vertices();
                self.decided_block =
                    committer.decide_block(dag, &mut |round| compute_coin(round, (dag, nodes), coins, rng));
            }
            let (block, position) = (self.decided_block.as_ref()?, self.committer.position());
            let commit = match is_commit(block, position, self.commit_round) {
                true => Some(self.build_commit(block, position)?),
                false => None,
            };
            let (round, floor) = (position.round, position.floor);
            self.decided_block = None;
            self.evict_before(floor);
            if commit.is_some() {
                self.commit_round = round;
                return commit;
            }
        }
    }

    /// Returns the undecided commit whose blocks validators may have signed tentatively. Call it once
    /// [`Self::next_commit`] has returned `None`.
    pub fn peek_tentative_commit(&mut self) -> Option<Commit> {
        let Self { committer, dag, nodes, coins, rng, decided_block: None, .. } = self else { return None };
        let mut get_coin = |round| compute_coin(round, (dag, nodes), coins, rng);
        let (block, position) = committer.predict_block(committer.eligible(), dag, &mut get_coin)?;
        self.build_commit(&block, &position).filter(|commit| !commit.batches.is_empty())
    }

    fn evict_before(&mut self, floor: Round) {
        self.dag.raise_floor(floor);
        self.coins.evict_before(floor);
        self.verified_ballots =
            self.verified_ballots.split_off(&(floor, ValidatorIndex(0), Digest::default()));
        self.voters = self.voters.split_off(&get_first_reference(floor));
        let kept_nodes = self.nodes.split_off(&get_first_reference(floor));
        for node in std::mem::replace(&mut self.nodes, kept_nodes).into_values() {
            for digest in &node.vertex().batches {
                if self.batches.get(digest).is_some_and(|(_, round)| *round < floor) {
                    self.batches.remove(digest);
                }
            }
        }
    }
}
