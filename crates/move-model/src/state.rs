//! The replicated state of the shards, the channels between them, and what an omniscient observer knows.

use std::collections::{BTreeMap, VecDeque};

pub const SHARD_COUNT: usize = 3;
pub const CONTROL_SHARD: Shard = 0;

pub type Shard = usize;
pub type MoveId = u8;
pub type Epoch = u8;

/// The bucket: one account, and the record of the one request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Rows {
    pub balance: i8,
    pub has_record: bool,
    /// Whether the request's id is frozen, so that its record would be a late one.
    pub is_frozen: bool,
    pub has_late_record: bool,
    /// Whether the id counts as sealed, so that `has_record` is not read.
    pub is_sealed: bool,
    /// Once the sealed range is known, whether its volume has the record.
    pub volume: Option<bool>,
}

/// The new value of one row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Write {
    Balance(i8),
    Record,
    LateRecord,
    SealedRange(bool),
}

impl Rows {
    pub fn apply_write(&mut self, write: Write) {
        match write {
            Write::Balance(balance) => self.balance = balance,
            Write::Record => self.has_record = true,
            Write::LateRecord => self.has_late_record = true,
            Write::SealedRange(has_record) => self.volume = Some(has_record),
        }
    }

    /// Returns whether the request has executed, or `None` if it must be refused.
    pub fn find_record(&self) -> Option<bool> {
        match (self.has_late_record, self.is_sealed) {
            (true, _) => Some(true),
            (false, true) => self.volume,
            (false, false) => Some(self.has_record),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Move {
    pub id: MoveId,
    pub source: Shard,
    pub destination: Shard,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Message {
    Credit,
    Epoch(Move),
    Prepare(Move),
    Abort(Move),
    /// The rows stand for the chunks that the manifest lists.
    Manifest(Move, Rows),
    Ready(MoveId),
    Delta(MoveId, Write),
    CaughtUp(MoveId),
    /// It tells whether the id counts as sealed.
    Handoff(MoveId, bool),
    Activated(MoveId),
    /// It tells whether the volume has the record.
    SealedRange(bool),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum SourcePhase {
    /// Holds the pinned snapshot.
    Exporting(Rows),
    Copying,
    CatchingUp,
    /// Changed rows go straight to the channel.
    CaughtUp,
    HandedOff,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct OutgoingMove {
    pub destination: Shard,
    pub phase: SourcePhase,
    /// The newest value of each row that changed since the snapshot and was not sent.
    pub backlog: Vec<Write>,
    /// Whether the export omits the frozen record.
    pub has_residue: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct IncomingMove {
    pub route: Move,
    pub rows: Rows,
    pub is_ready: bool,
    pub parked_count: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct ShardState {
    pub epoch: Epoch,
    /// The bucket's owner in `epoch`.
    pub owner: Shard,
    /// Present while this shard executes the bucket.
    pub active: Option<Rows>,
    pub outgoing: BTreeMap<MoveId, OutgoingMove>,
    pub incoming: Option<IncomingMove>,
    /// Present from a handoff with a residue until its seal: whether it has the record.
    pub residue: Option<bool>,
    /// A manifest with a lower id belongs to a finished move.
    pub min_move_id: MoveId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ControlPhase {
    Copying,
    CaughtUp,
    Switched,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct CurrentMove {
    pub route: Move,
    pub phase: ControlPhase,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct ControlState {
    pub current: Option<CurrentMove>,
    /// Also the next move id.
    pub plan_count: u8,
    pub abort_count: u8,
}

/// Only the properties read it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Oracle {
    /// The balance as if the bucket had never moved.
    pub balance: i8,
    pub sent_credit_count: u8,
    pub applied_credit_count: u8,
    pub execution_count: u8,
    pub has_early_message: bool,
    pub has_unexpected_message: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub shards: [ShardState; SHARD_COUNT],
    pub control: ControlState,
    /// Indexed by sender and receiver. Each message has the epoch that it was sent in.
    pub channels: [[VecDeque<(Epoch, Message)>; SHARD_COUNT]; SHARD_COUNT],
    pub oracle: Oracle,
}

impl State {
    pub fn new(owner: Shard) -> Self {
        let mut state = Self::default();
        state.shards.iter_mut().for_each(|shard| shard.owner = owner);
        state.shards[owner].active = Some(Rows::default());
        state
    }

    pub fn list_active_rows(&self) -> impl Iterator<Item = Rows> {
        self.shards.iter().filter_map(|shard| shard.active)
    }

    pub fn count_pending_credits(&self) -> u8 {
        let messages = self.channels.iter().flatten().flatten();
        let parked = self.shards.iter().filter_map(|shard| shard.incoming.as_ref());
        messages.filter(|(_, message)| *message == Message::Credit).count() as u8
            + parked.map(|incoming| incoming.parked_count).sum::<u8>()
    }

    pub fn is_complete(&self) -> bool {
        let control_shard = &self.shards[CONTROL_SHARD];
        let is_finished = |shard: &ShardState| {
            (shard.epoch, shard.owner) == (control_shard.epoch, control_shard.owner)
                && shard.outgoing.is_empty()
                && shard.incoming.is_none()
        };
        self.control.current.is_none()
            && self.shards.iter().all(is_finished)
            && self.shards[control_shard.owner].active.is_some_and(|rows| rows.find_record().is_some())
            && self.oracle.applied_credit_count == self.oracle.sent_credit_count
    }
}
