//! The commits that the log retains, and the cursor of their consumer.

use std::collections::VecDeque;

use mojave_types::Round;
use mojave_types::storage::{Log, LogPosition, allow_blocking_reads};

use crate::record::{Decision, DecisionKind, Record};

/// This many decisions after the cursor are in memory. The rest wait on disk.
const MAX_LOADED_DECISIONS: usize = 128;

#[derive(Clone, Copy)]
struct Entry {
    /// `position.round` of the decision.
    round: Round,
    floor: Round,
    replay_from: LogPosition,
    record_position: LogPosition,
    /// A position at or after the end of the record.
    record_end: LogPosition,
}

impl Entry {
    fn read_decision(&self, log: &dyn Log) -> Decision {
        // Only a validator that replays its log, or that is far behind, gets here.
        match allow_blocking_reads(|| Record::read(log, self.record_position)) {
            Some(Record::Decision(decision)) => *decision,
            _ => unreachable!("the log retains the unconsumed decision at {:?}", self.record_position),
        }
    }
}

pub(crate) struct CommitQueue {
    /// Consecutive decisions. It is never empty: the first entry is genesis, a jump or a consumed decision.
    entries: VecDeque<Entry>,
    /// The index of the newest consumed entry.
    cursor: usize,
    /// The decisions directly after the cursor.
    loaded: VecDeque<Decision>,
}

impl CommitQueue {
    pub fn new() -> Self {
        let start = LogPosition(0);
        let genesis = Entry {
            round: Round(1),
            floor: Round(1),
            replay_from: start,
            record_position: start,
            record_end: start,
        };
        Self { entries: VecDeque::from([genesis]), cursor: 0, loaded: VecDeque::new() }
    }

    /// Returns `position.round` of the newest commit or jump.
    pub fn get_commit_round(&self) -> Round {
        self.entries[self.entries.len() - 1].round
    }

    /// Returns a log position at or after the end of the newest commit or jump.
    pub fn get_record_end(&self) -> LogPosition {
        self.entries[self.entries.len() - 1].record_end
    }

    pub fn get_consumed_round(&self) -> Round {
        self.entries[self.cursor].round
    }

    pub fn count_pending(&self) -> usize {
        self.entries.len() - 1 - self.cursor
    }

    /// Adds a logged decision. One that does not continue the sequence restarts it, and counts as consumed:
    /// it is a jump, or the log has lost its predecessor.
    pub fn push_decision(
        &mut self,
        decision: &Decision,
        record_position: LogPosition,
        record_end: LogPosition,
    ) {
        if decision.kind == DecisionKind::Empty {
            return;
        }
        if decision.kind == DecisionKind::Jump || decision.previous_round != self.get_commit_round() {
            self.entries.clear();
            self.loaded.clear();
            self.cursor = 0;
        } else if self.loaded.len() == self.count_pending() && self.loaded.len() < MAX_LOADED_DECISIONS {
            self.loaded.push_back(decision.clone());
        }
        let (round, floor) = (decision.position.round, decision.position.floor);
        let replay_from = LogPosition(decision.replay_from);
        self.entries.push_back(Entry { round, floor, replay_from, record_position, record_end });
    }

    /// Moves the cursor to the decision with `position.round == round`. Returns false if there is none.
    pub fn seek_round(&mut self, round: Round) -> bool {
        let Ok(index) = self.entries.binary_search_by_key(&round, |entry| entry.round) else { return false };
        self.cursor = index;
        self.loaded.clear();
        true
    }

    /// Reads decisions from the log until enough are in memory, and returns those.
    pub fn load_decisions(&mut self, log: &dyn Log) -> &VecDeque<Decision> {
        while self.loaded.len() < self.count_pending().min(MAX_LOADED_DECISIONS) {
            self.loaded.push_back(self.entries[self.cursor + 1 + self.loaded.len()].read_decision(log));
        }
        &self.loaded
    }

    /// Reads the first decision above `round` that is neither consumed nor loaded.
    pub fn read_unloaded_decision(&self, round: Round, log: &dyn Log) -> Option<Decision> {
        let index = self
            .entries
            .partition_point(|entry| entry.round <= round)
            .max(self.cursor + 1 + self.loaded.len());
        Some(self.entries.get(index)?.read_decision(log))
    }

    pub fn peek_decision(&self) -> Option<&Decision> {
        self.loaded.front()
    }

    /// Consumes the first loaded decision, and returns it with the end of its record.
    pub fn pop_decision(&mut self) -> Option<(Decision, LogPosition)> {
        let decision = self.loaded.pop_front()?;
        self.cursor += 1;
        Some((decision, self.entries[self.cursor].record_end))
    }

    /// Returns the lowest round from which a log that begins at `start` is complete.
    pub fn find_oldest_round(&self, start: LogPosition) -> Round {
        let is_covered = |entry: &&Entry| entry.replay_from >= start;
        self.entries.iter().find(is_covered).unwrap_or(&self.entries[self.entries.len() - 1]).floor
    }

    /// Forgets the consumed decisions that need records before `before`, except the newest consumed one.
    /// Returns the first position that is still needed, and the floor of the oldest remaining decision.
    pub fn release_before(&mut self, before: LogPosition) -> (LogPosition, Round) {
        while self.cursor > 0 && self.entries[0].replay_from < before {
            self.entries.pop_front();
            self.cursor -= 1;
        }
        (before.min(self.entries[0].replay_from), self.entries[0].floor)
    }
}
