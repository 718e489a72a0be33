//! Fetches: faulty validators cannot make one correct validator leave another's request unanswered, if it asks for a
//! recent certified vertex or batch that the recipient has voted for.

use std::collections::{BTreeMap, BTreeSet};

use mojave_consensus::{GC_DEPTH, Message, Vertex, VertexId};
use mojave_crypto::Digest;
use mojave_types::{Micros, Round, ValidatorId, ValidatorIndex, ValidatorSet};

const MAX_REPLY_TIME: Micros = 1_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Vertex(VertexId),
    Batch(Digest),
}

/// The requester, the server and the subject.
type Fetch = (ValidatorIndex, ValidatorIndex, Subject);

/// Observes the consensus messages of one shard.
#[derive(Clone, Default)]
pub struct FetchMonitor {
    /// Of a correct author.
    newest_round: Round,
    /// What each proposed vertex consists of, by its digest.
    contents: BTreeMap<Digest, Vec<Subject>>,
    /// The round of each correct validator's newest vote for a vertex with the subject.
    vote_rounds: BTreeMap<(ValidatorIndex, Subject), Round>,
    /// The subjects of the vertices that a correct author has linked. A request often precedes the link.
    certified: BTreeSet<Subject>,
    /// The digests of those vertices.
    certified_digests: BTreeSet<Digest>,
    /// Which of an equivocating author's vertices each correct validator has voted for.
    voted_digests: BTreeMap<(ValidatorIndex, VertexId), BTreeSet<Digest>>,
    open: BTreeMap<Fetch, Micros>,
    /// A repetition has a low weight, so only the first reply is due.
    answered: BTreeSet<Fetch>,
}

impl FetchMonitor {
    /// Notes a proposal of any author.
    pub fn observe_vertex(&mut self, vertex: &Vertex) {
        let batches = vertex.batches.iter().copied().map(Subject::Batch);
        let subjects = batches.chain([Subject::Vertex(vertex.id)]).collect();
        self.contents.insert(vertex.compute_reference().digest, subjects);
    }

    /// Notes a message of the correct validator `from` for `to`, which the network delivers to `reached`.
    pub fn observe_message(
        &mut self,
        from: ValidatorIndex,
        (to, reached): (ValidatorSet, ValidatorSet),
        message: &Message,
        now: Micros,
    ) {
        match message {
            Message::Votes(votes) => {
                for reference in &votes.references {
                    self.voted_digests.entry((from, reference.id)).or_default().insert(reference.digest);
                    let subjects = self.contents.get(&reference.digest).into_iter().flatten();
                    self.vote_rounds.extend(subjects.map(|subject| ((from, *subject), reference.id.round)));
                }
            }
            Message::Proposal(proposal) => {
                let Vertex { id, parents, weak_links, .. } = &proposal.vertex;
                self.newest_round = self.newest_round.max(id.round);
                let weak_digests = weak_links.iter().map(|link| &link.digest);
                for digest in parents.iter().map(|(_, digest)| digest).chain(weak_digests) {
                    self.certified_digests.insert(*digest);
                    self.certified.extend(self.contents.get(digest).into_iter().flatten());
                }
            }
            Message::FetchBatches { digests, is_bulk: false } => {
                digests.iter().for_each(|digest| self.open_fetch(from, reached, Subject::Batch(*digest), now))
            }
            Message::FetchVertices(ids) => {
                ids.iter().for_each(|id| self.open_fetch(from, reached, Subject::Vertex(*id), now))
            }
            Message::FetchedBatch { batch, .. } => self.close_fetch(from, to, Subject::Batch(batch.digest())),
            Message::Vertices(evidence) => {
                for proposal in &evidence.proposals {
                    self.close_fetch(from, to, Subject::Vertex(proposal.vertex.id));
                }
            }
            _ => {}
        }
    }

    fn open_fetch(
        &mut self,
        requester: ValidatorIndex,
        servers: ValidatorSet,
        subject: Subject,
        now: Micros,
    ) {
        for server in servers.iter() {
            // The log of an older round may be released before the request arrives.
            let is_recent = |round: &Round| *round + GC_DEPTH / 2 >= self.newest_round;
            if self.vote_rounds.get(&(server, subject)).is_some_and(is_recent)
                && !self.answered.contains(&(requester, server, subject))
            {
                self.open.entry((requester, server, subject)).or_insert(now);
            }
        }
    }

    fn close_fetch(&mut self, server: ValidatorIndex, requesters: ValidatorSet, subject: Subject) {
        for requester in requesters.iter() {
            self.open.remove(&(requester, server, subject));
            self.answered.insert((requester, server, subject));
        }
    }

    /// Forgets the open requests and the votes, because an outage may lose a request or outlast the retained log.
    pub fn suspend(&mut self) {
        self.open.clear();
        self.vote_rounds.clear();
    }

    /// A voter drops its vertex once another one of the same author and round is certified.
    fn is_owed(&self, server: ValidatorIndex, subject: Subject) -> bool {
        match subject {
            Subject::Vertex(id) => self
                .voted_digests
                .get(&(server, id))
                .is_some_and(|digests| !digests.is_disjoint(&self.certified_digests)),
            Subject::Batch(_) => self.certified.contains(&subject),
        }
    }

    /// Fails if a request of `requester` is overdue.
    pub fn check_replies(&self, requester: ValidatorId, now: Micros) -> Result<(), String> {
        let is_overdue = |((index, server, subject), sent_at): &(&Fetch, &Micros)| {
            *index == requester.index && now - **sent_at > MAX_REPLY_TIME && self.is_owed(*server, *subject)
        };
        self.open.iter().find(is_overdue).map_or(Ok(()), |((_, server, subject), _)| {
            Err(format!(
                "fetch: validator {requester} has no reply from its correct peer {server} for {subject:?} after {} ms",
                MAX_REPLY_TIME / 1000
            ))
        })
    }
}
