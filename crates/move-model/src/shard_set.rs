//! A model of adding shard 2 and of retiring shard 1, while a cancellation spreads, the bucket moves and credits follow it.
//!
//! A move is reduced to its epoch marker and its handoff, since the model of moves covers the rest.

use std::collections::VecDeque;

use stateright::{Model, Property};

const CONTROL: usize = 0;
const RETIRING: usize = 1;
const ADDED: usize = 2;

/// A rule that a variant of the model leaves out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ShardSetWeakening {
    /// An introduction has no cancellations.
    NoKnownCancellations,
    /// The added shard takes a bucket after the first introduction, without waiting for the others.
    NoWaitForIntroductions,
    /// The drained shard reports without having heard every peer in the epoch of its last cut.
    NoWaitForMarkers,
    /// It reports while it has unacknowledged messages.
    NoWaitForAcknowledgements,
    /// A cancellation still waits for the retired shard.
    RetiredShardConfirms,
}

pub struct ShardSetModel {
    /// The shard that executes `CancelEvent`.
    pub issuer_shard: usize,
    /// The shard that executes the bucket at first, 0 or 1.
    pub first_owner: usize,
    pub weakening: Option<ShardSetWeakening>,
}

/// The epochs are fixed: 1 adds the shard, 2 moves the bucket to it, and 3 retires shard 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Message {
    Epoch(u8),
    /// With whether the sender knows of the cancellation.
    Introduction(bool),
    Cancelled,
    Confirmed,
    Handoff,
    Credit,
    Staged,
    Drained,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Shard {
    epoch: u8,
    /// The highest epoch of each peer's markers.
    peer_epochs: [u8; 3],
    knows_cancellation: bool,
    /// The peers whose confirmations the pending cancellation needs.
    awaited_peers: Option<[bool; 3]>,
    is_active: bool,
    parked_count: u8,
    has_reported: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct ShardSetState {
    shards: [Shard; 3],
    /// Indexed by sender and receiver.
    channels: [[VecDeque<Message>; 3]; 3],
    first_owner: usize,
    has_cancelled: bool,
    is_cancellation_settled: bool,
    sent_credit_count: u8,
    applied_credit_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ShardSetAction {
    AddShard,
    Cancel,
    SendCredit,
    Stage,
    ReportDrained,
    Deliver(usize, usize),
}

pub const CANCELLATION_KNOWN: &str =
    "once a cancellation has settled, the shard that executes the bucket knows of it";
pub const SHARD_SET_COMPLETION: &str =
    "at quiescence the shard has retired, every credit is applied and the cancellation has settled";

impl Shard {
    fn has_channel(&self, peer: usize) -> bool {
        (peer != ADDED || self.epoch >= 1) && (peer != RETIRING || self.epoch < 3)
    }
}

impl ShardSetState {
    fn broadcast_message(&mut self, shard: usize, message: Message) {
        for peer in (0..3).filter(|peer| *peer != shard && self.shards[shard].has_channel(*peer)) {
            self.channels[shard][peer].push_back(message);
        }
    }

    fn route_credit(&mut self, shard: usize) {
        let owner = if self.shards[shard].epoch >= 2 { ADDED } else { self.first_owner };
        if self.shards[shard].is_active {
            self.applied_credit_count += 1;
        } else if owner == shard {
            self.shards[shard].parked_count += 1;
        } else {
            self.channels[shard][owner].push_back(Message::Credit);
        }
    }

    fn count_confirmation(&mut self, shard: usize, peer: usize) {
        let awaited = &mut self.shards[shard].awaited_peers;
        awaited.iter_mut().for_each(|peers| peers[peer] = false);
        self.is_cancellation_settled |= awaited.take_if(|peers| !peers.contains(&true)).is_some();
    }
}

impl ShardSetModel {
    fn keeps_rule(&self, weakening: ShardSetWeakening) -> bool {
        self.weakening != Some(weakening)
    }

    fn start_epoch(&self, state: &mut ShardSetState, shard: usize, epoch: u8) {
        if epoch <= state.shards[shard].epoch {
            return;
        }
        if epoch == 1 && shard != ADDED {
            state.broadcast_message(shard, Message::Epoch(1));
            let is_known = state.shards[shard].knows_cancellation
                && self.keeps_rule(ShardSetWeakening::NoKnownCancellations);
            state.channels[shard][ADDED].push_back(Message::Introduction(is_known));
            state.shards[shard].epoch = epoch;
            return;
        }
        state.shards[shard].epoch = epoch;
        state.broadcast_message(shard, Message::Epoch(epoch));
        if epoch == 2 && std::mem::take(&mut state.shards[shard].is_active) {
            state.channels[shard][ADDED].push_back(Message::Handoff);
        } else if epoch == 3 {
            state.channels[shard][RETIRING].clear();
            if self.keeps_rule(ShardSetWeakening::RetiredShardConfirms) {
                state.count_confirmation(shard, RETIRING);
            }
        }
    }

    fn execute_message(&self, state: &mut ShardSetState, (sender, shard): (usize, usize), message: Message) {
        match message {
            Message::Epoch(epoch) => {
                state.shards[shard].peer_epochs[sender] = epoch;
                self.start_epoch(state, shard, epoch);
            }
            Message::Introduction(is_known) => {
                state.shards[shard].knows_cancellation |= is_known;
                self.execute_message(state, (sender, shard), Message::Epoch(1));
            }
            Message::Cancelled => {
                state.shards[shard].knows_cancellation = true;
                state.channels[shard][sender].push_back(Message::Confirmed);
            }
            Message::Confirmed => state.count_confirmation(shard, sender),
            Message::Handoff => {
                state.shards[shard].is_active = true;
                state.applied_credit_count += std::mem::take(&mut state.shards[shard].parked_count);
            }
            Message::Credit => state.route_credit(shard),
            Message::Staged => self.start_epoch(state, shard, 2),
            Message::Drained => self.start_epoch(state, shard, 3),
        }
    }

    fn is_drained(&self, state: &ShardSetState) -> bool {
        let shard = &state.shards[RETIRING];
        let has_heard_all = shard.peer_epochs[CONTROL].min(shard.peer_epochs[ADDED]) >= 2;
        shard.epoch >= 2
            && shard.awaited_peers.is_none()
            && (has_heard_all || !self.keeps_rule(ShardSetWeakening::NoWaitForMarkers))
            && (state.channels[RETIRING].iter().all(VecDeque::is_empty)
                || !self.keeps_rule(ShardSetWeakening::NoWaitForAcknowledgements))
    }

    fn list_protocol_actions(&self, state: &ShardSetState) -> Vec<ShardSetAction> {
        let (added, mut actions) = (&state.shards[ADDED], Vec::new());
        actions.extend((state.shards[CONTROL].epoch == 0).then_some(ShardSetAction::AddShard));
        let is_introduced = added.peer_epochs[CONTROL].min(added.peer_epochs[RETIRING]) >= 1
            || added.epoch >= 1 && !self.keeps_rule(ShardSetWeakening::NoWaitForIntroductions);
        actions.extend((is_introduced && !added.has_reported).then_some(ShardSetAction::Stage));
        let may_report = !state.shards[RETIRING].has_reported && self.is_drained(state);
        actions.extend(may_report.then_some(ShardSetAction::ReportDrained));
        // The validators of the retired shard may stop as soon as the control shard has retired it.
        let is_running = |shard| shard != RETIRING || state.shards[CONTROL].epoch < 3;
        for (sender, shard) in (0..3).flat_map(|sender| (0..3).map(move |shard| (sender, shard))) {
            let is_open = is_running(sender) && is_running(shard) && state.shards[shard].has_channel(sender);
            if is_open && !state.channels[sender][shard].is_empty() {
                actions.push(ShardSetAction::Deliver(sender, shard));
            }
        }
        actions
    }
}

impl Model for ShardSetModel {
    type State = ShardSetState;
    type Action = ShardSetAction;

    fn init_states(&self) -> Vec<ShardSetState> {
        let mut state = ShardSetState { first_owner: self.first_owner, ..Default::default() };
        state.shards[self.first_owner].is_active = true;
        vec![state]
    }

    fn actions(&self, state: &ShardSetState, actions: &mut Vec<ShardSetAction>) {
        actions.extend(self.list_protocol_actions(state));
        let may_cancel = match self.issuer_shard {
            CONTROL => true,
            RETIRING => state.shards[RETIRING].epoch < 2,
            _ => state.shards[ADDED].is_active,
        };
        actions.extend((may_cancel && !state.has_cancelled).then_some(ShardSetAction::Cancel));
        actions.extend((state.sent_credit_count < 2).then_some(ShardSetAction::SendCredit));
    }

    fn next_state(&self, state: &ShardSetState, action: ShardSetAction) -> Option<ShardSetState> {
        let mut state = state.clone();
        match action {
            ShardSetAction::AddShard => self.start_epoch(&mut state, CONTROL, 1),
            ShardSetAction::Cancel => {
                let (issuer, shard) = (self.issuer_shard, &mut state.shards[self.issuer_shard]);
                shard.awaited_peers =
                    Some(std::array::from_fn(|peer| peer != issuer && shard.has_channel(peer)));
                (shard.knows_cancellation, state.has_cancelled) = (true, true);
                state.broadcast_message(issuer, Message::Cancelled);
            }
            ShardSetAction::SendCredit => {
                state.sent_credit_count += 1;
                state.route_credit(CONTROL);
            }
            ShardSetAction::Stage => {
                state.shards[ADDED].has_reported = true;
                state.channels[ADDED][CONTROL].push_back(Message::Staged);
            }
            ShardSetAction::ReportDrained => {
                state.shards[RETIRING].has_reported = true;
                state.channels[RETIRING][CONTROL].push_back(Message::Drained);
            }
            ShardSetAction::Deliver(sender, shard) => {
                let message = state.channels[sender][shard].pop_front()?;
                self.execute_message(&mut state, (sender, shard), message);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(CANCELLATION_KNOWN, |_, state: &ShardSetState| {
                !state.is_cancellation_settled
                    || state.shards.iter().all(|shard| !shard.is_active || shard.knows_cancellation)
            }),
            Property::always(SHARD_SET_COMPLETION, |model: &Self, state| {
                !model.list_protocol_actions(state).is_empty()
                    || state.shards[ADDED].epoch == 3
                        && state.applied_credit_count == state.sent_credit_count
                        && state.is_cancellation_settled == state.has_cancelled
            }),
        ]
    }
}
