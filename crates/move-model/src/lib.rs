//! A `stateright` model of the move protocol in `docs/moves.md`.
//!
//! One bucket moves among three shards while credits to it are in flight and a client resends one request. Each
//! shard is one correct state machine and each channel is an exactly-once FIFO queue, which is what consensus and
//! relay provide. The checker explores every interleaving of deliveries, plans, aborts and switches. Every action
//! consumes a budget or a message, so a run is finite, and a property of quiescent states is one of liveness.

pub mod cart;
mod protocol;
pub mod shard_set;
mod state;

use stateright::{Model, Property};

use protocol::Step;
use state::{ControlPhase, SHARD_COUNT, Shard, SourcePhase, State};

/// A rule of the protocol that a variant of the model leaves out, to show that the properties need it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Weakening {
    /// The old owner drops late receipts.
    NoForwarding,
    /// The new owner applies early receipts to its staged copy.
    NoParking,
    /// Only the control shard sends epoch markers.
    NoMarkerRelay,
    /// The source executes the bucket until it learns of the activation.
    LateCut,
    /// Changed request records are not sent.
    RecordsLeftBehind,
    /// The control state accepts an abort of a switched move.
    AbortAfterSwitch,
    /// The control state forgets a move at its switch, so that the next one may start before the activation.
    NoActivationWait,
    /// The control state takes any `CaughtUp` for the current move's.
    NoMoveIdInCaughtUp,
    /// The destination accepts the manifest of a move that it knows to be aborted.
    NoMinimumMoveId,
    /// A shard keeps all copies of the bucket under one key prefix, so deleting an old one erases the current one.
    SharedPartition,
    /// The handoff does not declare the ids of a residue sealed.
    UnsealedResidue,
    /// A shard drops the sealed range of a residue if the bucket has moved on.
    NoRangeForwarding,
    /// After an early switch, the source does not send the rest of its backlog.
    NoBacklogAtCut,
}

#[derive(Clone, Debug)]
pub struct MoveModel {
    /// Shard 0 is the control shard.
    pub first_owner: usize,
    pub max_plan_count: u8,
    pub max_abort_count: u8,
    pub max_credit_count: u8,
    /// Whether a client sends, and keeps resending, one debit.
    pub has_request: bool,
    /// From this move on, the request's id is so old that the source leaves its record in a residue.
    pub first_residue_move: Option<u8>,
    /// Whether the control state may switch a move as soon as its destination has staged it.
    pub has_early_switch: bool,
    pub weakening: Option<Weakening>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Plan {
        destination: Shard,
    },
    Abort,
    Switch,
    /// f+1 validators of the source attest to one manifest.
    Export(Shard),
    /// A quorum of the destination has staged the copy.
    Stage(Shard),
    /// The same, with a `Staged` that the control state takes for `CaughtUp`.
    StageAndSwitch(Shard),
    /// The source sends its backlog of changed rows.
    SendBacklog(Shard),
    /// A quorum of a former owner attests to the volume of its residue.
    SealResidue(Shard),
    Deliver {
        source: Shard,
        destination: Shard,
    },
    /// An account on this shard pays into the bucket.
    SendCredit(Shard),
    SubmitRequest(Shard),
}

pub const SINGLE_OWNER: &str = "at most one shard executes the bucket";
pub const CURRENT_STATE: &str = "the executing shard has every earlier write";
pub const AT_MOST_ONCE: &str = "the request executes at most once";
pub const CONSERVATION: &str =
    "each credit is in exactly one of the bucket, a channel and the parked receipts";
pub const CONSISTENT_CUT: &str = "no message is executed in an earlier epoch than it was sent in";
pub const EXPECTED_MESSAGES: &str =
    "no message arrives in a state that the implementation asserts to be impossible";
pub const COMPLETION: &str = "at quiescence the bucket is active, all credits are applied, the request is not refused and no move is left";

impl MoveModel {
    /// Lists the actions that validators take by themselves.
    fn list_protocol_actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.control.current.is_some_and(|current| current.phase == ControlPhase::CaughtUp) {
            actions.push(Action::Switch);
        }
        for (index, shard) in state.shards.iter().enumerate() {
            for outgoing in shard.outgoing.values() {
                match outgoing.phase {
                    SourcePhase::Exporting(_) => actions.push(Action::Export(index)),
                    SourcePhase::CatchingUp => actions.push(Action::SendBacklog(index)),
                    _ => {}
                }
            }
            if shard.incoming.as_ref().is_some_and(|incoming| !incoming.is_ready) {
                actions.push(Action::Stage(index));
                actions.extend(self.has_early_switch.then_some(Action::StageAndSwitch(index)));
            }
            actions.extend(shard.residue.map(|_| Action::SealResidue(index)));
            let senders = (0..SHARD_COUNT).filter(|source| !state.channels[*source][index].is_empty());
            actions.extend(senders.map(|source| Action::Deliver { source, destination: index }));
        }
    }

    fn is_quiescent(&self, state: &State) -> bool {
        let mut actions = Vec::new();
        self.list_protocol_actions(state, &mut actions);
        actions.is_empty()
    }
}

impl Model for MoveModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::new(self.first_owner)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        self.list_protocol_actions(state, actions);
        let is_abortable =
            |phase| phase != ControlPhase::Switched || self.weakening == Some(Weakening::AbortAfterSwitch);
        match state.control.current {
            None if state.control.plan_count < self.max_plan_count => {
                let destinations = (0..SHARD_COUNT).filter(|shard| *shard != state.shards[0].owner);
                actions.extend(destinations.map(|destination| Action::Plan { destination }));
            }
            Some(current)
                if state.control.abort_count < self.max_abort_count && is_abortable(current.phase) =>
            {
                actions.push(Action::Abort);
            }
            _ => {}
        }
        for (index, shard) in state.shards.iter().enumerate() {
            if state.oracle.sent_credit_count < self.max_credit_count {
                actions.push(Action::SendCredit(index));
            }
            if self.has_request && shard.active.is_some_and(|rows| rows.find_record() == Some(false)) {
                actions.push(Action::SubmitRequest(index));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        Step {
            state: &mut state,
            weakening: self.weakening,
            has_early_switch: self.has_early_switch,
            first_residue_move: self.first_residue_move,
        }
        .apply_action(action);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SINGLE_OWNER, |_, state: &State| state.list_active_rows().count() <= 1),
            Property::always(CURRENT_STATE, |_, state: &State| {
                let has_executed = state.oracle.execution_count > 0;
                (state.list_active_rows()).all(|rows| {
                    rows.balance == state.oracle.balance && rows.find_record() != Some(!has_executed)
                })
            }),
            Property::always(AT_MOST_ONCE, |_, state: &State| state.oracle.execution_count <= 1),
            Property::always(CONSERVATION, |_, state: &State| {
                state.oracle.applied_credit_count + state.count_pending_credits()
                    == state.oracle.sent_credit_count
            }),
            Property::always(CONSISTENT_CUT, |_, state: &State| !state.oracle.has_early_message),
            Property::always(EXPECTED_MESSAGES, |_, state: &State| !state.oracle.has_unexpected_message),
            Property::always(COMPLETION, |model: &Self, state| {
                !model.is_quiescent(state) || state.is_complete()
            }),
        ]
    }
}
