//! The transitions. Each corresponds to one handler in `mojave-execution`.

use std::mem::discriminant;

use crate::state::{
    CONTROL_SHARD, ControlPhase, CurrentMove, Epoch, IncomingMove, Message, Move, MoveId, OutgoingMove, Rows,
    SHARD_COUNT, Shard, SourcePhase, State, Write,
};
use crate::{Action, Weakening};

pub struct Step<'a> {
    pub state: &'a mut State,
    pub weakening: Option<Weakening>,
    pub has_early_switch: bool,
    pub first_residue_move: Option<MoveId>,
}

impl Step<'_> {
    fn has_weakening(&self, weakening: Weakening) -> bool {
        self.weakening == Some(weakening)
    }

    pub fn apply_action(&mut self, action: Action) {
        match action {
            Action::Plan { destination } => self.accept_plan(destination),
            Action::Abort => self.accept_abort(),
            Action::Switch => self.switch_owner(),
            Action::Export(shard) | Action::SendBacklog(shard) => self.advance_outgoing_moves(shard),
            Action::Stage(shard) | Action::StageAndSwitch(shard) => {
                if let Some(incoming) = &mut self.state.shards[shard].incoming {
                    incoming.is_ready = true;
                    let route = incoming.route;
                    self.send_message(shard, route.source, Message::Ready(route.id));
                    if action == Action::StageAndSwitch(shard) {
                        self.send_message(shard, CONTROL_SHARD, Message::CaughtUp(route.id));
                    }
                }
            }
            Action::Deliver { source, destination } => {
                if let Some((epoch, message)) = self.state.channels[source][destination].pop_front() {
                    self.execute_message(destination, epoch, message);
                }
            }
            Action::SendCredit(shard) => {
                self.state.oracle.sent_credit_count += 1;
                self.route_credit(shard);
            }
            Action::SubmitRequest(shard) => {
                self.state.oracle.execution_count += 1;
                self.change_balance(shard, -1);
                let is_frozen = self.state.shards[shard].active.is_some_and(|rows| rows.is_frozen);
                self.write_row(shard, if is_frozen { Write::LateRecord } else { Write::Record });
            }
            Action::SealResidue(shard) => {
                if let Some(has_record) = self.state.shards[shard].residue.take() {
                    let owner = self.state.shards[shard].owner;
                    self.send_message(shard, owner, Message::SealedRange(has_record));
                }
            }
        }
    }

    fn send_message(&mut self, source: Shard, destination: Shard, message: Message) {
        let epoch = self.state.shards[source].epoch;
        if source == destination {
            self.execute_message(destination, epoch, message);
        } else {
            self.state.channels[source][destination].push_back((epoch, message));
        }
    }

    fn execute_message(&mut self, shard: Shard, epoch: Epoch, message: Message) {
        let is_from_later_epoch = epoch > self.state.shards[shard].epoch;
        self.state.oracle.has_early_message |= is_from_later_epoch && !matches!(message, Message::Epoch(_));
        match message {
            Message::Credit => self.route_credit(shard),
            Message::Epoch(route) if is_from_later_epoch => self.start_epoch(shard, route),
            Message::Epoch(_) => {}
            Message::Prepare(route) => self.prepare_move(shard, route),
            Message::Abort(route) if route.source == shard => {
                _ = self.state.shards[shard].outgoing.remove(&route.id)
            }
            Message::Abort(route) => self.discard_incoming_move(shard, route.id + 1),
            Message::Manifest(route, rows) => self.start_staging(shard, route, rows),
            Message::Ready(id) => {
                let outgoing = self.state.shards[shard].outgoing.get_mut(&id);
                if let Some(outgoing) = outgoing.filter(|outgoing| outgoing.phase == SourcePhase::Copying) {
                    outgoing.phase = SourcePhase::CatchingUp;
                }
            }
            Message::Delta(id, write) => {
                let incoming = self.state.shards[shard].incoming.as_mut();
                if let Some(incoming) = incoming.filter(|incoming| incoming.route.id == id) {
                    incoming.rows.apply_write(write);
                }
            }
            Message::CaughtUp(id) => {
                let ignores_id = self.has_weakening(Weakening::NoMoveIdInCaughtUp);
                if let Some(current) = &mut self.state.control.current
                    && (current.route.id == id || ignores_id)
                    && current.phase == ControlPhase::Copying
                {
                    current.phase = ControlPhase::CaughtUp;
                }
            }
            Message::Handoff(id, is_sealed) => self.activate_bucket(shard, id, is_sealed),
            Message::SealedRange(has_record) => self.route_sealed_range(shard, has_record),
            Message::Activated(id) => self.finish_move(shard, id),
        }
    }

    fn accept_plan(&mut self, destination: Shard) {
        let source = self.state.shards[CONTROL_SHARD].owner;
        let route = Move { id: self.state.control.plan_count, source, destination };
        self.state.control.plan_count += 1;
        self.state.control.current = Some(CurrentMove { route, phase: ControlPhase::Copying });
        self.send_message(CONTROL_SHARD, source, Message::Prepare(route));
    }

    fn accept_abort(&mut self) {
        let Some(CurrentMove { route, .. }) = self.state.control.current.take() else { return };
        self.state.control.abort_count += 1;
        self.send_message(CONTROL_SHARD, route.source, Message::Abort(route));
        self.send_message(CONTROL_SHARD, route.destination, Message::Abort(route));
    }

    fn switch_owner(&mut self) {
        let Some(CurrentMove { route, .. }) = self.state.control.current.take() else { return };
        if !self.has_weakening(Weakening::NoActivationWait) {
            self.state.control.current = Some(CurrentMove { route, phase: ControlPhase::Switched });
        }
        self.start_epoch(CONTROL_SHARD, route);
    }

    fn start_epoch(&mut self, shard: Shard, route: Move) {
        self.state.shards[shard].epoch += 1;
        self.state.shards[shard].owner = route.destination;
        if shard == CONTROL_SHARD || !self.has_weakening(Weakening::NoMarkerRelay) {
            for peer in (0..SHARD_COUNT).filter(|peer| *peer != shard) {
                self.send_message(shard, peer, Message::Epoch(route));
            }
        }
        self.discard_incoming_move(shard, route.id);
        if shard == route.source {
            self.hand_off_bucket(shard, route);
        }
    }

    fn prepare_move(&mut self, shard: Shard, route: Move) {
        let Some(rows) = &mut self.state.shards[shard].active else {
            self.state.oracle.has_unexpected_message = true;
            return;
        };
        let has_residue = !rows.is_sealed && self.first_residue_move.is_some_and(|id| id <= route.id);
        rows.is_frozen |= has_residue;
        let phase = SourcePhase::Exporting(Rows { has_record: rows.has_record && !has_residue, ..*rows });
        let outgoing =
            OutgoingMove { destination: route.destination, phase, backlog: Vec::new(), has_residue };
        self.state.shards[shard].outgoing.insert(route.id, outgoing);
    }

    fn advance_outgoing_moves(&mut self, shard: Shard) {
        let mut messages = Vec::new();
        for (&id, outgoing) in &mut self.state.shards[shard].outgoing {
            let destination = outgoing.destination;
            if let SourcePhase::Exporting(rows) = outgoing.phase {
                outgoing.phase = SourcePhase::Copying;
                messages
                    .push((destination, Message::Manifest(Move { id, source: shard, destination }, rows)));
            } else if outgoing.phase == SourcePhase::CatchingUp {
                outgoing.phase = SourcePhase::CaughtUp;
                messages
                    .extend(outgoing.backlog.drain(..).map(|write| (destination, Message::Delta(id, write))));
                messages.push((CONTROL_SHARD, Message::CaughtUp(id)));
            }
        }
        messages
            .into_iter()
            .for_each(|(destination, message)| self.send_message(shard, destination, message));
    }

    fn hand_off_bucket(&mut self, shard: Shard, route: Move) {
        let state = &mut self.state.shards[shard];
        let has_residue = state.outgoing.get(&route.id).is_some_and(|outgoing| outgoing.has_residue);
        let rows = state.active.unwrap_or_default();
        if has_residue {
            state.residue = Some(rows.has_record);
        }
        let is_sealed = rows.is_sealed || has_residue && !self.has_weakening(Weakening::UnsealedResidue);
        let mut backlog = Vec::new();
        match self.state.shards[shard].outgoing.get_mut(&route.id) {
            Some(outgoing)
                if !matches!(outgoing.phase, SourcePhase::Exporting(_) | SourcePhase::HandedOff) =>
            {
                (outgoing.phase, backlog) = (SourcePhase::HandedOff, std::mem::take(&mut outgoing.backlog));
            }
            _ => self.state.oracle.has_unexpected_message = true,
        }
        if self.has_early_switch && !self.has_weakening(Weakening::NoBacklogAtCut) {
            for write in backlog {
                self.send_message(shard, route.destination, Message::Delta(route.id, write));
            }
        }
        if !self.has_weakening(Weakening::LateCut) {
            self.state.shards[shard].active = None;
        }
        self.send_message(shard, route.destination, Message::Handoff(route.id, is_sealed));
    }

    fn finish_move(&mut self, shard: Shard, id: MoveId) {
        let erases_bucket =
            self.has_weakening(Weakening::SharedPartition) || self.has_weakening(Weakening::LateCut);
        if self.state.shards[shard].outgoing.remove(&id).is_some() && erases_bucket {
            self.state.shards[shard].active = None;
        }
        if shard == CONTROL_SHARD {
            self.state.control.current.take_if(|current| current.route.id == id);
        }
    }

    fn start_staging(&mut self, shard: Shard, route: Move, rows: Rows) {
        if route.id >= self.state.shards[shard].min_move_id || self.has_weakening(Weakening::NoMinimumMoveId)
        {
            self.discard_incoming_move(shard, route.id);
            self.state.shards[shard].incoming =
                Some(IncomingMove { route, rows, is_ready: false, parked_count: 0 });
        }
    }

    fn discard_incoming_move(&mut self, shard: Shard, min_id: MoveId) {
        let shard = &mut self.state.shards[shard];
        shard.min_move_id = shard.min_move_id.max(min_id);
        shard.incoming.take_if(|incoming| incoming.route.id < min_id);
    }

    fn activate_bucket(&mut self, shard: Shard, id: MoveId, is_sealed: bool) {
        let Some(incoming) = self.state.shards[shard].incoming.take_if(|incoming| incoming.route.id == id)
        else {
            self.state.oracle.has_unexpected_message = true;
            return;
        };
        self.state.shards[shard].active = Some(Rows { is_sealed, ..incoming.rows });
        (0..incoming.parked_count).for_each(|_| self.route_credit(shard));
        self.send_message(shard, incoming.route.source, Message::Activated(id));
        if incoming.route.source != CONTROL_SHARD {
            self.send_message(shard, CONTROL_SHARD, Message::Activated(id));
        }
    }

    /// Applies, parks or sends on a credit that is on `shard`.
    fn route_credit(&mut self, shard: Shard) {
        let (skips_parking, drops_late) =
            (self.has_weakening(Weakening::NoParking), self.has_weakening(Weakening::NoForwarding));
        let state = &mut self.state.shards[shard];
        let owner = state.owner;
        if state.active.is_some() {
            self.state.oracle.applied_credit_count += 1;
            self.change_balance(shard, 1);
        } else if owner != shard {
            if !drops_late || state.outgoing.is_empty() {
                self.send_message(shard, owner, Message::Credit);
            }
        } else if let Some(incoming) = &mut state.incoming {
            if skips_parking {
                incoming.rows.balance += 1;
                self.state.oracle.balance += 1;
                self.state.oracle.applied_credit_count += 1;
            } else {
                incoming.parked_count += 1;
            }
        } else {
            self.state.oracle.has_unexpected_message = true;
        }
    }

    fn route_sealed_range(&mut self, shard: Shard, has_record: bool) {
        let state = &mut self.state.shards[shard];
        let (owner, write) = (state.owner, Write::SealedRange(has_record));
        if state.active.is_some() {
            self.write_row(shard, write);
        } else if owner != shard {
            if !self.has_weakening(Weakening::NoRangeForwarding) {
                self.send_message(shard, owner, Message::SealedRange(has_record));
            }
        } else if let Some(incoming) = &mut state.incoming {
            incoming.rows.apply_write(write);
        } else {
            self.state.oracle.has_unexpected_message = true;
        }
    }

    fn change_balance(&mut self, shard: Shard, change: i8) {
        self.state.oracle.balance += change;
        let balance = self.state.shards[shard].active.map_or(0, |rows| rows.balance);
        self.write_row(shard, Write::Balance(balance + change));
    }

    /// Writes a row of the active bucket, and passes it on to the move in progress.
    fn write_row(&mut self, shard: Shard, write: Write) {
        self.state.shards[shard].active.iter_mut().for_each(|rows| rows.apply_write(write));
        if write == Write::Record && self.has_weakening(Weakening::RecordsLeftBehind) {
            return;
        }
        let mut deltas = Vec::new();
        for (&id, outgoing) in &mut self.state.shards[shard].outgoing {
            match outgoing.phase {
                SourcePhase::HandedOff => {}
                SourcePhase::CaughtUp => deltas.push((outgoing.destination, Message::Delta(id, write))),
                _ => {
                    outgoing.backlog.retain(|other| discriminant(other) != discriminant(&write));
                    outgoing.backlog.push(write);
                }
            }
        }
        deltas.into_iter().for_each(|(destination, delta)| self.send_message(shard, destination, delta));
    }
}
