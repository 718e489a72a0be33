//! The order in which readable sessions are read: every validator in each turn, then clients within a shared budget.

use std::collections::VecDeque;

use mio::Token;

use super::session::{Class, Session};
use crate::config::Limits;

/// The bytes that one turn reads from one client.
const CLIENT_READ_BYTES: usize = 64 << 10;
/// A read counts as at least this much of the clients' budget, which bounds the system calls of one turn.
const MIN_READ_COST_BYTES: usize = 1 << 10;
/// The share of the clients' budget that one handshake step uses.
const HANDSHAKE_COST_BYTES: usize = 32 << 10;

#[derive(Default)]
pub(crate) struct ReadQueue {
    validators: VecDeque<Token>,
    /// With the least cost of each read.
    clients: VecDeque<(Token, usize)>,
    /// The entries of each queue that the current turn may still take.
    remaining_validator_count: usize,
    remaining_client_count: usize,
    remaining_client_bytes: usize,
    /// What `take_next` charged for the current read, or `None` if it is a validator's.
    prepaid_bytes: Option<usize>,
}

impl ReadQueue {
    pub fn is_empty(&self) -> bool {
        self.validators.is_empty() && self.clients.is_empty()
    }

    /// Queues `session` if its socket or its datagram path may have bytes.
    pub fn push_session(&mut self, session: &mut Session) {
        if (session.connection.is_readable || session.has_path_input)
            && !std::mem::replace(&mut session.is_read_queued, true)
        {
            let token = session.connection.token;
            match session.role.get_class() {
                Class::Validator | Class::Dial => self.validators.push_back(token),
                Class::Client => self.clients.push_back((token, MIN_READ_COST_BYTES)),
                Class::Handshake | Class::UnknownPeer => {
                    self.clients.push_back((token, HANDSHAKE_COST_BYTES))
                }
            }
        }
    }

    pub fn start_turn(&mut self, limits: &Limits) {
        self.remaining_validator_count = self.validators.len();
        self.remaining_client_count = self.clients.len();
        self.remaining_client_bytes = limits.max_client_read_bytes.max(1);
    }

    /// Returns the next session of this turn and the most bytes to read from it.
    pub fn take_next(&mut self, limits: &Limits) -> Option<(Token, usize)> {
        if self.remaining_validator_count > 0 {
            self.remaining_validator_count -= 1;
            self.prepaid_bytes = None;
            return Some((self.validators.pop_front()?, limits.max_validator_read_bytes.max(1)));
        }
        self.remaining_client_count =
            self.remaining_client_count.checked_sub(1).filter(|_| self.remaining_client_bytes > 0)?;
        let (token, min_cost_bytes) = self.clients.pop_front()?;
        self.prepaid_bytes = Some(min_cost_bytes);
        self.remaining_client_bytes = self.remaining_client_bytes.saturating_sub(min_cost_bytes);
        Some((token, CLIENT_READ_BYTES))
    }

    /// Charges the read that `take_next` granted, and queues the session for the next turn if it has more.
    pub fn finish_read(&mut self, session: Option<&mut Session>, byte_count: usize) {
        let unpaid_bytes =
            self.prepaid_bytes.map_or(0, |prepaid_bytes| byte_count.saturating_sub(prepaid_bytes));
        self.remaining_client_bytes = self.remaining_client_bytes.saturating_sub(unpaid_bytes);
        if let Some(session) = session {
            session.is_read_queued = false;
            self.push_session(session);
        }
    }
}
