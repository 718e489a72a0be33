//! The state of one link.
//!
//! Either end may dial, and a connection carries both directions. When both dial at once, both ends send on the
//! connection that the lower validator id dialed. The other stays open as a standby, so no frame in flight is lost.

use std::time::{Duration, Instant};

use mio::Token;
use mojave_types::ValidatorId;

use super::dial::Dial;
use crate::error::ConnectionError;
use crate::event::LinkKey;
use crate::sessions::{Session, Sessions, double_timeout};

const MIN_DIAL_BACKOFF: Duration = Duration::from_millis(10);
/// A connection that lasted this long resets the backoff.
const MIN_STABLE_LIFETIME: Duration = Duration::from_secs(1);
/// A peer that refuses connections for less time, as in a restart, causes no warning. The interval between the
/// warnings about one outage starts here and doubles.
const WARNING_INTERVAL: Duration = Duration::from_secs(15);
const MAX_WARNING_DOUBLINGS: u32 = 6;

#[derive(Default)]
pub(super) struct Link {
    /// The session on which frames are sent.
    pub active: Option<Token>,
    /// The session that lost a simultaneous dial. It only receives.
    pub standby: Option<Token>,
    pub dial: Option<Dial>,
    /// When the dial takes its next step.
    pub timer: Option<Instant>,
    pub is_resolving: bool,
    /// Frames that wait for a connection. A failed dial drops them.
    pub queued_frames: Vec<u8>,
    /// The consecutive dials that reached their deadline.
    pub timeout_count: u32,
    pub earliest_dial: Option<Instant>,
    pub last_error: Option<ConnectionError>,
    failure_count: u32,
    warning_count: u32,
    next_warning_at: Option<Instant>,
    /// It outlasts a connection, so that a peer cannot fill the log by reconnecting.
    last_warning_at: Option<Instant>,
}

impl Link {
    /// Keeps `error` for the caller, and logs it unless that happened recently.
    pub fn report_error(
        &mut self,
        (validator, lane): LinkKey,
        address: &str,
        error: ConnectionError,
        now: Instant,
    ) {
        let is_due = *self.next_warning_at.get_or_insert(now + WARNING_INTERVAL) <= now;
        let is_first =
            self.warning_count == 0 && self.last_warning_at.is_none_or(|time| time + WARNING_INTERVAL <= now);
        if is_due || (is_first && !error.is_expected_in_restart()) {
            tracing::warn!(peer = %validator, address, ?lane, %error, "no connection");
            let interval = double_timeout(WARNING_INTERVAL, self.warning_count.min(MAX_WARNING_DOUBLINGS));
            (self.last_warning_at, self.next_warning_at) = (Some(now), Some(now + interval));
            self.warning_count += 1;
        }
        self.last_error = Some(error);
    }

    /// The first dial after a stable connection starts at once.
    pub fn delay_next_dial(&mut self, connection_lifetime: Duration, max_backoff: Duration, now: Instant) {
        if connection_lifetime >= MIN_STABLE_LIFETIME {
            self.failure_count = 0;
        }
        let backoff = self.failure_count.checked_sub(1).map(|count| double_timeout(MIN_DIAL_BACKOFF, count));
        self.earliest_dial = backoff.map(|backoff| now + backoff.min(max_backoff));
        self.failure_count = self.failure_count.saturating_add(1);
    }

    pub fn clear_error(&mut self, (validator, lane): LinkKey) {
        if self.warning_count > 0 {
            tracing::info!(peer = %validator, ?lane, "connected");
        }
        (self.last_error, self.next_warning_at, self.warning_count) = (None, None, 0);
    }

    /// Adds `session`, whose handshake has just completed, and returns the sessions that it replaces.
    pub fn add_session(
        &mut self,
        session: &Session,
        sessions: &Sessions,
        local_id: Option<ValidatorId>,
        peer: ValidatorId,
    ) -> Vec<Token> {
        let get_completion_time = |session: &Session| session.opened_at + session.handshake_duration;
        // An end stops dialing once it has a connection, so simultaneous handshakes complete within a round trip. Any
        // other connection is one that the peer has lost, for example in a restart.
        let is_simultaneous = |other: &Token| {
            sessions.get(*other).is_some_and(|other| {
                let max_gap = session.handshake_duration.max(other.handshake_duration)
                    + sessions.get_limits().handshake_timeout;
                other.is_outbound() != session.is_outbound()
                    && get_completion_time(session) - get_completion_time(other) < max_gap
            })
        };
        let (simultaneous, stale): (Vec<_>, Vec<_>) =
            self.active.into_iter().chain(self.standby).partition(is_simultaneous);
        let is_preferred = session.is_outbound() == (local_id < Some(peer));
        let token = Some(session.connection.token);
        (self.active, self.standby) = match simultaneous.first() {
            Some(other) if !is_preferred => (Some(*other), token),
            other => (token, other.copied()),
        };
        self.timeout_count = 0;
        stale
    }
}
