//! The vertices and votes in memory, and the rules by which a vertex becomes certified and complete.
//!
//! A vertex is known to be *certified* when it has 2f+1 votes, when f+1 authors strongly link it, or when a
//! certified vertex links it. In the last two cases an honest validator knew it to be certified earlier.
//! It is *complete* when it is certified and held, and so is its causal history down to the floor.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use mojave_crypto::Digest;
use mojave_types::{CommitteeSize, Round, ValidatorIndex, ValidatorSet};

use crate::vertex::{Node, VertexId, VertexRef, Votes};

/// Messages for rounds this far above the highest complete vertex are not stored.
pub(crate) const MAX_LOOKAHEAD_ROUNDS: u64 = 128;

pub(crate) struct Vote {
    pub digest: Digest,
    pub ballot: Arc<Votes>,
    pub is_verified: bool,
}

/// What is known about one (round, author).
#[derive(Default)]
pub(crate) struct Entry {
    /// The certified vertex, or until that is known the first one with a valid signature.
    pub node: Option<Arc<Node>>,
    pub certified_digest: Option<Digest>,
    /// 2f+1 verified votes, or nothing if only links prove the vertex certified.
    pub certificate: Vec<Arc<Votes>>,
    /// At most one per voter.
    pub votes: Vec<Vote>,
    pub own_vote: Option<Arc<Votes>>,
    pub is_complete: bool,
    /// The authors of the complete vertices that strongly link this one.
    pub complete_children: ValidatorSet,
    /// The authors of the signed proposals that abstain from this vertex. With 2f+1 it is never certified.
    pub abstainers: ValidatorSet,
    /// Per digest, the authors of the signed proposals that strongly link it.
    linkers: Vec<(Digest, ValidatorSet)>,
}

impl Entry {
    /// Returns who voted for `digest`, whether or not the signature was verified.
    pub fn get_voters(&self, digest: Digest) -> ValidatorSet {
        self.votes.iter().filter(|vote| vote.digest == digest).map(|vote| vote.ballot.voter).collect()
    }

    /// Returns whether a validator other than `author` has voted, and so can no longer abstain.
    pub fn has_peer_vote(&self, author: ValidatorIndex) -> bool {
        self.votes.iter().any(|vote| vote.ballot.voter != author)
    }

    /// Returns the authors of the signed proposals that strongly link the certified vertex.
    pub fn get_linkers(&self) -> ValidatorSet {
        let linkers = self.linkers.iter().find(|linkers| Some(linkers.0) == self.certified_digest);
        linkers.map(|linkers| linkers.1).unwrap_or_default()
    }

    /// Returns whether stored votes or strong links show the vertex to be certified. A fetched reply may have shown that by a
    /// link of an author's second proposal, which is neither stored nor logged.
    pub fn has_stored_proof(&self, size: CommitteeSize) -> bool {
        !self.certificate.is_empty() || self.get_linkers().len() >= size.weak_quorum()
    }

    pub fn get_certified_node(&self) -> Option<&Arc<Node>> {
        self.node.as_ref().filter(|_| self.certified_digest.is_some())
    }

    /// Returns whether a vertex with `digest` would be stored.
    pub fn accepts_vertex(&self, digest: Digest) -> bool {
        self.node.is_none() && self.certified_digest.is_none_or(|certified| certified == digest)
    }
}

struct RoundEntries {
    entries: Vec<Entry>,
    certified: ValidatorSet,
    proposed: ValidatorSet,
}

pub(crate) struct Dag {
    size: CommitteeSize,
    rounds: BTreeMap<Round, RoundEntries>,
    floor: Round,
    /// The highest round with 2f+1 certified vertices, or 0.
    quorum_round: Round,
    /// The highest round with a complete vertex, or the round below the floor.
    complete_round: Round,
    /// Certified and held, but not complete.
    incomplete: BTreeSet<VertexId>,
    /// Certified, but linked by no certified vertex.
    unlinked: BTreeSet<VertexId>,
    newly_certified: Vec<VertexRef>,
}

impl Dag {
    pub fn new(size: CommitteeSize, floor: Round) -> Self {
        Self {
            size,
            rounds: BTreeMap::new(),
            floor,
            quorum_round: Round(0),
            complete_round: floor - 1,
            incomplete: BTreeSet::new(),
            unlinked: BTreeSet::new(),
            newly_certified: Vec::new(),
        }
    }

    pub fn floor(&self) -> Round {
        self.floor
    }

    pub fn quorum_round(&self) -> Round {
        self.quorum_round
    }

    pub fn complete_round(&self) -> Round {
        self.complete_round
    }

    /// Returns whether messages from peers about `round` are stored.
    pub fn is_in_window(&self, round: Round) -> bool {
        (self.floor..=self.complete_round + MAX_LOOKAHEAD_ROUNDS).contains(&round)
    }

    pub fn get_entry(&self, id: VertexId) -> Option<&Entry> {
        self.rounds.get(&id.round)?.entries.get(id.author.index())
    }

    pub fn get_node(&self, id: VertexId) -> Option<&Arc<Node>> {
        self.get_entry(id)?.node.as_ref()
    }

    /// Returns a vertex in the history of a complete one, at or above the floor.
    pub fn get_complete_node(&self, id: VertexId) -> &Node {
        self.get_node(id).expect("the history of a complete vertex is held down to the floor")
    }

    pub fn get_certified_digest(&self, id: VertexId) -> Option<Digest> {
        self.get_entry(id)?.certified_digest
    }

    pub fn get_certified_authors(&self, round: Round) -> ValidatorSet {
        self.rounds.get(&round).map(|entries| entries.certified).unwrap_or_default()
    }

    pub fn get_proposed_authors(&self, round: Round) -> ValidatorSet {
        self.rounds.get(&round).map(|entries| entries.proposed).unwrap_or_default()
    }

    /// Returns whether an honest validator has proposed in `round`.
    pub fn has_round_started(&self, round: Round) -> bool {
        self.get_proposed_authors(round).len() >= self.size.weak_quorum()
    }

    pub fn iter_entries(&self, round: Round) -> impl Iterator<Item = (ValidatorIndex, &Entry)> {
        self.size.members().iter().zip(self.rounds.get(&round).into_iter().flat_map(|round| &round.entries))
    }

    /// Iterates over the certified vertices in `rounds` that no certified vertex links, oldest first.
    pub fn iter_unlinked(&self, rounds: std::ops::Range<Round>) -> impl Iterator<Item = VertexRef> {
        let ids = self
            .unlinked
            .range(VertexId::first_of(rounds.start)..)
            .take_while(move |id| id.round < rounds.end);
        ids.filter_map(|&id| Some(VertexRef { id, digest: self.get_certified_digest(id)? }))
    }

    /// Returns the lowest round with a certified vertex that is not held, or else the first incomplete round.
    pub fn find_first_missing_round(&self) -> Round {
        let is_missing = |entry: &Entry| entry.certified_digest.is_some() && entry.node.is_none();
        let mut rounds = self.rounds.range(..=self.complete_round);
        rounds
            .find(|(_, round)| round.entries.iter().any(is_missing))
            .map_or(self.complete_round + 1, |pair| *pair.0)
    }

    fn get_round_mut(&mut self, round: Round) -> Option<&mut RoundEntries> {
        let entry_count = self.size.0;
        (round >= self.floor).then(|| {
            self.rounds.entry(round).or_insert_with(|| RoundEntries {
                entries: std::iter::repeat_with(Entry::default).take(entry_count).collect(),
                certified: ValidatorSet::default(),
                proposed: ValidatorSet::default(),
            })
        })
    }

    /// Creates the entry if needed. Returns `None` below the floor.
    pub fn get_entry_mut(&mut self, id: VertexId) -> Option<&mut Entry> {
        self.get_round_mut(id.round)?.entries.get_mut(id.author.index())
    }

    /// Stores a vertex whose signature is valid. Returns false if the entry does not accept it.
    pub fn insert_vertex(&mut self, node: &Arc<Node>) -> bool {
        let VertexRef { id, digest } = node.reference;
        let Some(round) = self.get_round_mut(id.round) else { return false };
        let entry = &mut round.entries[id.author.index()];
        if !entry.accepts_vertex(digest) {
            return false;
        }
        entry.node = Some(node.clone());
        let mut proven = Vec::new();
        if entry.certified_digest.is_some() {
            self.adopt_certified_vertex(node, &mut proven);
        }
        self.count_proposal(node, proven);
        true
    }

    /// Counts the author, the abstentions and the strong links of a signed vertex. It marks `proven` as certified too.
    pub fn count_proposal(&mut self, node: &Node, mut proven: Vec<VertexRef>) {
        let id = node.id();
        let Some(round) = self.get_round_mut(id.round) else { return };
        round.proposed.insert(id.author);
        for author in node.vertex().abstentions.iter() {
            if let Some(entry) = self.get_entry_mut(VertexId { round: id.round - 1, author }) {
                entry.abstainers.insert(id.author);
            }
        }
        let weak_quorum = self.size.weak_quorum();
        for link in node.vertex().iter_strong_links() {
            let Some(parent) = self.get_entry_mut(link.id) else { break };
            let index =
                parent.linkers.iter().position(|linkers| linkers.0 == link.digest).unwrap_or_else(|| {
                    parent.linkers.push((link.digest, ValidatorSet::default()));
                    parent.linkers.len() - 1
                });
            parent.linkers[index].1.insert(id.author);
            if parent.certified_digest.is_none() && parent.linkers[index].1.len() >= weak_quorum {
                proven.push(link);
            }
        }
        self.mark_certified(proven);
    }

    /// Stores one vote of `ballot`, and returns how many votes `reference` has if this one changed anything.
    /// A verified vote replaces an unverified one, so that replaying the verified ones gives the same result.
    pub fn insert_vote(
        &mut self,
        reference: VertexRef,
        ballot: &Arc<Votes>,
        is_verified: bool,
    ) -> Option<usize> {
        let quorum = self.size.quorum();
        let entry = self.get_entry_mut(reference.id)?;
        let vote = Vote { digest: reference.digest, ballot: ballot.clone(), is_verified };
        match entry.votes.iter_mut().find(|vote| vote.ballot.voter == ballot.voter) {
            Some(existing) if existing.is_verified || !is_verified => return None,
            Some(existing) => *existing = vote,
            None => entry.votes.push(vote),
        }
        let matching = entry.votes.iter().filter(|vote| vote.digest == reference.digest);
        let vote_count = matching.clone().count();
        let verified = matching.filter(|vote| vote.is_verified);
        if entry.certificate.is_empty() && verified.clone().count() >= quorum {
            let certificate = verified.map(|vote| vote.ballot.clone()).collect();
            self.insert_certificate(reference, certificate);
        }
        Some(vote_count)
    }

    /// Removes the unverified votes of `ballot`, whose signature turned out to be invalid.
    pub fn remove_votes(&mut self, ballot: &Arc<Votes>) {
        for reference in &ballot.references {
            if let Some(round) = self.rounds.get_mut(&reference.id.round) {
                round.entries[reference.id.author.index()]
                    .votes
                    .retain(|vote| !Arc::ptr_eq(&vote.ballot, ballot));
            }
        }
    }

    pub fn insert_certificate(&mut self, reference: VertexRef, certificate: Vec<Arc<Votes>>) {
        self.mark_certified(vec![reference]);
        if let Some(entry) = self.get_entry_mut(reference.id) {
            entry.certificate = certificate;
        }
    }

    /// Marks `references` as certified, and with them everything that the held ones link.
    pub fn mark_certified(&mut self, mut references: Vec<VertexRef>) {
        let quorum = self.size.quorum();
        while let Some(reference) = references.pop() {
            let VertexRef { id, digest } = reference;
            let Some(round) = self.get_round_mut(id.round) else { continue };
            if !round.certified.insert(id.author) {
                continue;
            }
            let entry = &mut round.entries[id.author.index()];
            entry.certified_digest = Some(digest);
            entry.node.take_if(|node| node.reference.digest != digest);
            let node = entry.node.clone();
            if round.certified.len() >= quorum {
                self.quorum_round = self.quorum_round.max(id.round);
            }
            self.newly_certified.push(reference);
            self.unlinked.insert(id);
            if let Some(node) = node {
                self.adopt_certified_vertex(&node, &mut references);
            }
        }
    }

    fn adopt_certified_vertex(&mut self, node: &Node, proven: &mut Vec<VertexRef>) {
        self.incomplete.insert(node.id());
        proven.extend(node.vertex().iter_links().filter(|link| self.get_certified_digest(link.id).is_none()));
    }

    pub fn take_newly_certified(&mut self) -> Vec<VertexRef> {
        std::mem::take(&mut self.newly_certified)
    }

    /// Marks the vertices whose links have become complete, and returns them in ascending order.
    pub fn complete_vertices(&mut self) -> Vec<Arc<Node>> {
        let mut completed = Vec::new();
        for id in std::mem::take(&mut self.incomplete) {
            let Some(node) = self.get_node(id).cloned() else { continue };
            let is_satisfied = |link: VertexRef| {
                link.id.round < self.floor || self.get_entry(link.id).is_some_and(|entry| entry.is_complete)
            };
            if !node.vertex().iter_links().all(is_satisfied) {
                self.incomplete.insert(id);
                continue;
            }
            for link in node.vertex().iter_links() {
                self.unlinked.remove(&link.id);
                if let Some(parent) = self.get_entry_mut(link.id).filter(|_| link.id.round + 1 == id.round) {
                    parent.complete_children.insert(id.author);
                }
            }
            if let Some(entry) = self.get_entry_mut(id) {
                entry.is_complete = true;
            }
            self.complete_round = self.complete_round.max(id.round);
            completed.push(node);
        }
        completed
    }

    /// Evicts the rounds below `floor`. Vertices that waited for them complete at the next call.
    pub fn raise_floor(&mut self, floor: Round) {
        self.floor = floor;
        self.complete_round = self.complete_round.max(floor - 1);
        self.rounds = self.rounds.split_off(&floor);
        self.incomplete = self.incomplete.split_off(&VertexId::first_of(floor));
        self.unlinked = self.unlinked.split_off(&VertexId::first_of(floor));
    }

    /// Estimates the memory in use from the number of rounds, assuming that all authors vote and propose.
    pub fn estimate_bytes(&self) -> usize {
        let per_validator_bytes = size_of::<Vote>() + 2 * size_of::<VertexRef>() + size_of::<Arc<Votes>>();
        let entry_bytes =
            size_of::<Entry>() + size_of::<Node>() + size_of::<crate::Proposal>() + 2 * size_of::<Votes>();
        self.rounds.len() * self.size.0 * (entry_bytes + self.size.0 * per_validator_bytes)
    }
}
