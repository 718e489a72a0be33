//! What the event loop drives: a validator, or on a test network a wrapper around one.

use mojave_types::{ClientId, ClientMessage, Micros, ValidatorId};
use mojave_validator::{Effect, PeerMessage, Validator};

/// The methods of [`Validator`] that carry messages.
pub(super) trait Protocol {
    fn get_validator(&mut self) -> &mut Validator;
    fn handle_peer_message(&mut self, from: ValidatorId, message: PeerMessage, now: Micros);
    fn handle_client_message(&mut self, client: ClientId, message: ClientMessage, now: Micros);
    /// Ends a turn.
    fn poll_effects(&mut self, now: Micros) -> Vec<Effect>;
    fn get_deadline(&self) -> Option<Micros>;
}

impl Protocol for Validator {
    fn get_validator(&mut self) -> &mut Validator {
        self
    }

    fn handle_peer_message(&mut self, from: ValidatorId, message: PeerMessage, now: Micros) {
        Validator::handle_peer_message(self, from, message, now);
    }

    fn handle_client_message(&mut self, client: ClientId, message: ClientMessage, now: Micros) {
        Validator::handle_client_message(self, client, message, now);
    }

    fn poll_effects(&mut self, now: Micros) -> Vec<Effect> {
        self.poll(now);
        self.take_effects()
    }

    fn get_deadline(&self) -> Option<Micros> {
        self.next_deadline()
    }
}
