//! One turn of the event loop: waiting, then timers, sockets and held frames.

use std::cmp::Reverse;
use std::io;
use std::time::{Duration, Instant};

use mio::Token;

use super::datagrams::Datagrams;
use super::link::LinkKey;
use super::{DATAGRAM_TOKEN, Endpoint, Event, LISTENER_TOKEN};
use crate::ConnectionError;
use crate::clock::read_wall_clock;
use crate::poller::Readiness;

/// With a shorter emulated delay, sleeping through socket events saves nothing.
const MIN_DEFERRED_READ_DELAY: Duration = Duration::from_millis(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Timer {
    Handshake(Token),
    Dial(LinkKey),
    Accept,
}

impl Endpoint {
    /// Passes events to `handle`. It returns after a turn with events, a call of a waker or `timeout`.
    pub fn poll(&mut self, timeout: Option<Duration>, handle: &mut dyn FnMut(Event<'_>)) -> io::Result<()> {
        let deadline = timeout.and_then(|timeout| Instant::now().checked_add(timeout));
        loop {
            let is_woken = self.wait_for_work(deadline)?;
            self.turn_start = Instant::now();
            self.statistics.turn_count += 1;
            let mut has_events = false;
            self.run_turn(&mut |event| {
                has_events = true;
                handle(event);
            });
            if has_events || is_woken || deadline.is_some_and(|deadline| deadline <= Instant::now()) {
                return Ok(());
            }
            self.flush_datagrams();
        }
    }

    fn run_turn(&mut self, handle: &mut dyn FnMut(Event<'_>)) {
        let mut ready_sockets = std::mem::take(&mut self.ready_sockets);
        for readiness in ready_sockets.drain(..) {
            self.handle_readiness(readiness);
        }
        self.ready_sockets = ready_sockets;
        while let Some((key, addresses)) = self.resolver.take_result() {
            self.dial_addresses(key, addresses);
        }
        self.accept_connections();
        self.read_sockets(handle);
        self.release_held_frames(handle);
        self.read_datagrams(handle);
        self.fire_timers();
        self.emit_pending_events(handle);
    }

    /// Returns whether a waker was called.
    fn wait_for_work(&mut self, caller_deadline: Option<Instant>) -> io::Result<bool> {
        let now = Instant::now();
        let datagrams = self.datagrams.as_ref();
        let has_backlog = self.is_listener_ready
            || datagrams.is_some_and(|datagrams| datagrams.is_readable)
            || !(self.pending_events.is_empty()
                && self.readable_validators.is_empty()
                && self.readable_clients.is_empty());
        let next_timer = self.timers.peek().map(|Reverse((time, _))| *time);
        let next_report = datagrams.and_then(Datagrams::get_report_deadline);
        let stream_delivery = self.held_sessions.peek().map(|Reverse((wall_time, _))| *wall_time);
        let deliveries = stream_delivery.into_iter().chain(datagrams.and_then(Datagrams::get_delivery_time));
        let next_delivery = deliveries.min().and_then(|wall_time| {
            now.checked_add(Duration::from_micros(wall_time.saturating_sub(read_wall_clock())))
        });
        let deadline = [caller_deadline, next_timer, next_report, next_delivery].into_iter().flatten().min();
        let is_immediate = has_backlog || caller_deadline.is_some_and(|deadline| deadline <= now);
        let earliest_turn = if is_immediate { now } else { self.turn_start + self.limits.min_turn_interval };
        let deadline =
            if is_immediate { Some(now) } else { deadline.map(|deadline| deadline.max(earliest_turn)) };

        // On an emulated link, a frame is written at least `min_delay` before its delivery time. While frames are
        // held, which schedules a wake-up anyway, the sockets need only be read once per `min_delay`.
        let min_delay = self.emulation.map(|emulation| emulation.get_min_delay());
        if let Some(min_delay) = min_delay.filter(|delay| *delay >= MIN_DEFERRED_READ_DELAY)
            && let Some(deadline) = deadline.filter(|_| next_delivery.is_some())
        {
            let deadline = deadline.min(self.last_socket_poll + min_delay);
            let is_woken = self.poller.sleep(deadline.duration_since(now));
            let is_poll_due = self.last_socket_poll.elapsed() >= min_delay / 2;
            return Ok(is_woken | (is_poll_due && self.poll_sockets(Some(Instant::now()))?));
        }
        let is_woken = earliest_turn > now && self.poller.sleep(earliest_turn - now);
        Ok(is_woken | self.poll_sockets(if is_woken { Some(now) } else { deadline })?)
    }

    fn poll_sockets(&mut self, deadline: Option<Instant>) -> io::Result<bool> {
        let timeout = deadline.map(|deadline| deadline.duration_since(Instant::now()));
        let result = self.poller.poll_sockets(timeout, &mut self.ready_sockets);
        self.last_socket_poll = Instant::now();
        result
    }

    fn handle_readiness(&mut self, Readiness { token, is_readable, is_writable, is_closed }: Readiness) {
        self.is_listener_ready |= token == LISTENER_TOKEN;
        if let (DATAGRAM_TOKEN, Some(datagrams)) = (token, &mut self.datagrams) {
            datagrams.is_readable = true;
        }
        let Some(session) = self.sessions.get_mut(&token) else { return };
        session.is_closing |= is_closed;
        session.is_readable |= is_readable || is_closed;
        if is_writable && !is_closed {
            session.connection.is_write_blocked = false;
            if session.connection.tls.wants_write() {
                self.flush_session(token);
            }
        }
        self.queue_read(token);
    }

    fn fire_timers(&mut self) {
        while let Some(Reverse((time, timer))) = self.timers.peek().copied() {
            let is_obsolete = matches!(timer, Timer::Handshake(token)
                if self.sessions.get(&token).is_none_or(|session| session.get_peer(token).is_some()));
            if time > self.turn_start && !is_obsolete {
                return;
            }
            self.timers.pop();
            match timer {
                Timer::Handshake(_) if is_obsolete => {}
                Timer::Handshake(token) => {
                    self.close_session(
                        token,
                        ConnectionError::HandshakeTimeout(self.limits.handshake_timeout),
                    );
                }
                Timer::Dial(key) => self.start_dial(key),
                Timer::Accept => self.is_listener_ready = true,
            }
        }
    }
}
