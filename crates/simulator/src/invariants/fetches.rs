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
    /// The round of each proposed vertex and what it consists of, by its digest.
    contents: BTreeMap<Digest, (Round, Vec<Subject>)>,
    /// The correct voters of each vertex.
    voters: BTreeMap<Digest, ValidatorSet>,
    /// Of the vertex with each subject that a correct author has linked last: its round, and its correct voters by then.
    holders: BTreeMap<Subject, (Round, ValidatorSet)>,
    open: BTreeMap<Fetch, Micros>,
    /// A repetition has a low weight, so only the first reply is due.
    answered: BTreeSet<Fetch>,
}

impl FetchMonitor {
    /// Notes a proposal of any author.
    pub fn observe_vertex(&mut self, vertex: &Vertex) {
        let batches = vertex.batches.iter().copied().map(Subject::Batch);
        let subjects = batches.chain([Subject::Vertex(vertex.id)]).collect();
        self.contents.insert(vertex.compute_reference().digest, (vertex.id.round, subjects));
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
                    self.voters.entry(reference.digest).or_default().insert(from);
                }
            }
            Message::Proposal(proposal) => {
                let Vertex { id, parents, weak_links, .. } = &proposal.vertex;
                self.newest_round = self.newest_round.max(id.round);
                let weak_digests = weak_links.iter().map(|link| &link.digest);
                for digest in parents.iter().map(|(_, digest)| digest).chain(weak_digests) {
                    let voters = self.voters.get(digest).copied().unwrap_or_default();
                    if let Some((round, subjects)) = self.contents.get(digest) {
                        self.holders.extend(subjects.iter().map(|subject| (*subject, (*round, voters))));
                    }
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
        // The log of an older round may be released before the request arrives.
        let recent =
            self.holders.get(&subject).filter(|(round, _)| *round + GC_DEPTH / 2 >= self.newest_round);
        let Some((_, holders)) = recent else { return };
        for server in ValidatorSet(servers.0 & holders.0).iter() {
            if !self.answered.contains(&(requester, server, subject)) {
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

    /// Forgets the open requests and the holders, because an outage may lose a request or outlast the retained log.
    pub fn suspend(&mut self) {
        self.open.clear();
        self.holders.clear();
    }

    /// Fails if a request of `requester` is overdue.
    pub fn check_replies(&self, requester: ValidatorId, now: Micros) -> Result<(), String> {
        let is_overdue = |((index, ..), sent_at): &(&Fetch, &Micros)| {
            *index == requester.index && now - **sent_at > MAX_REPLY_TIME
        };
        self.open.iter().find(is_overdue).map_or(Ok(()), |((_, server, subject), _)| {
            Err(format!(
                "fetch: validator {requester} has no reply from its correct peer {server} for {subject:?} after {} ms",
                MAX_REPLY_TIME / 1000
            ))
        })
    }
}
