//! The interface of a behavior.

use mojave_types::{ClientId, ClientMessage, Micros, ServerMessage, ShardId, ValidatorId, ValidatorSet};
use mojave_validator::PeerMessage;

use crate::context::Context;

/// The default of each method is what a correct validator does.
pub(crate) trait Strategy {
    fn accepts_client_message(&mut self, _message: &ClientMessage, _context: &mut Context) -> bool {
        true
    }

    fn accepts_peer_message(
        &mut self,
        _from: ValidatorId,
        _message: &PeerMessage,
        _context: &mut Context,
    ) -> bool {
        true
    }

    fn send_to_peers(
        &mut self,
        shard: ShardId,
        to: ValidatorSet,
        message: PeerMessage,
        context: &mut Context,
    );

    fn send_to_client(&mut self, to: ClientId, message: ServerMessage, context: &mut Context) {
        context.reply(to, message);
    }

    /// Returns messages for the wrapped validator, each with the peer that it appears to come from.
    fn list_queries(&mut self, _context: &Context) -> Vec<(ValidatorId, PeerMessage)> {
        Vec::new()
    }

    /// Sends what no effect of the validator has caused. Returns when to poll again at the latest.
    fn poll(&mut self, _context: &mut Context) -> Option<Micros> {
        None
    }
}
