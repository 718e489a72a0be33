//! Which log records concern which round: for serving peers, reloading the DAG and releasing the log.

use std::collections::{BTreeMap, BTreeSet};

use mojave_types::storage::LogPosition;
use mojave_types::{Round, ValidatorIndex};

use crate::record::Record;

struct RoundRecords {
    /// The first record that the round needs, its batches included.
    first_position: LogPosition,
    /// At most two per author: the first proposal, and the certified one if it differs.
    proposals: Vec<(ValidatorIndex, LogPosition)>,
    /// Votes and certificates. They are forgotten below the floor, where links prove the vertices.
    proofs: Vec<LogPosition>,
}

#[derive(Default)]
pub(crate) struct LogIndex {
    rounds: BTreeMap<Round, RoundRecords>,
    floor: Round,
    /// The log is incomplete below this round.
    oldest_round: Round,
}

impl LogIndex {
    pub fn oldest_round(&self) -> Round {
        self.oldest_round
    }

    fn get_round_mut(&mut self, round: Round, position: LogPosition) -> &mut RoundRecords {
        let records = self.rounds.entry(round).or_insert_with(|| RoundRecords {
            first_position: position,
            proposals: Vec::new(),
            proofs: Vec::new(),
        });
        records.first_position = records.first_position.min(position);
        records
    }

    /// Notes that `round` needs the batch at `position`.
    pub fn insert_batch(&mut self, round: Round, position: LogPosition) {
        self.get_round_mut(round, position);
    }

    /// Indexes `record` under those of its rounds that are at or above the floor. A peer can vote for any round, so its
    /// votes count only up to `max_vote_round`. An own vote must be found again however far it is ahead.
    pub fn insert_record(&mut self, record: &Record, position: LogPosition, max_vote_round: Round) {
        let max_round = if matches!(record, Record::Votes(_)) { max_vote_round } else { Round::MAX };
        let references = match record {
            Record::Proposal(proposal) | Record::OwnProposal(proposal) => {
                let id = proposal.vertex.id;
                return self.get_round_mut(id.round, position).proposals.push((id.author, position));
            }
            Record::Votes(votes) | Record::OwnVotes(votes) => votes.references.as_slice(),
            Record::Certificate(reference, _) => std::slice::from_ref(reference),
            Record::Certified(references) => references,
            Record::Batch(_) | Record::Decision(_) | Record::Signing(_) | Record::Prepared(_) => return,
        };
        for round in references.iter().map(|reference| reference.id.round) {
            if (self.floor..=max_round).contains(&round) {
                let proofs = &mut self.get_round_mut(round, position).proofs;
                if proofs.last() != Some(&position) {
                    proofs.push(position);
                }
            }
        }
    }

    /// Returns the first position that concerns a round at or above the floor.
    pub fn find_first_position(&self) -> Option<LogPosition> {
        self.rounds.range(self.floor..).map(|(_, records)| records.first_position).min()
    }

    /// Returns the position of the first proposal of the lowest round at or above `round`.
    pub fn find_proposal_position(&self, round: Round) -> Option<LogPosition> {
        self.rounds.range(round..).find_map(|(_, records)| Some(records.proposals.first()?.1))
    }

    /// Returns the proposals, votes and certificates at or above the floor, in log order.
    pub fn list_positions(&self) -> BTreeSet<LogPosition> {
        let rounds = self.rounds.range(self.floor..).map(|(_, records)| records);
        rounds
            .flat_map(|records| records.proposals.iter().map(|pair| &pair.1).chain(&records.proofs))
            .copied()
            .collect()
    }

    /// Returns the positions of the proposals of `round`, of one author or of all.
    pub fn list_proposals(
        &self,
        round: Round,
        author: Option<ValidatorIndex>,
    ) -> impl Iterator<Item = LogPosition> {
        let pairs = self.rounds.get(&round).into_iter().flat_map(|records| &records.proposals);
        pairs.filter(move |pair| author.is_none_or(|author| author == pair.0)).map(|pair| pair.1)
    }

    pub fn set_floor(&mut self, floor: Round) {
        for (_, records) in self.rounds.range_mut(self.floor.min(floor)..floor) {
            records.proofs = Vec::new();
        }
        self.floor = floor;
    }

    pub fn set_oldest_round(&mut self, round: Round) {
        self.oldest_round = round;
        self.rounds = self.rounds.split_off(&round);
    }
}
