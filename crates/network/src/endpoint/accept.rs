//! Accepting connections, and evicting handshakes and clients. An authenticated validator is never evicted.

use std::cmp::Reverse;
use std::io::ErrorKind;
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use mio::net::TcpStream;

use super::Endpoint;
use super::session::Role;
use super::turn::Timer;
use crate::ConnectionError;
use crate::connection::Connection;

/// Bounds the time that one turn spends on new handshakes.
const MAX_ACCEPTS_PER_TURN: usize = 16;
/// The delay after `accept` fails for lack of descriptors or memory.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(500);

impl Endpoint {
    pub(super) fn accept_connections(&mut self) {
        for _ in 0..MAX_ACCEPTS_PER_TURN {
            let Some(listener) = self.listener.as_ref().filter(|_| self.is_listener_ready) else { return };
            match listener.accept() {
                Ok((stream, address)) => {
                    if let Err(error) = self.open_inbound_session(stream, address) {
                        tracing::warn!(%address, %error, "cannot start a handshake");
                    }
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_listener_ready = false,
                Err(error)
                    if matches!(error.kind(), ErrorKind::ConnectionAborted | ErrorKind::Interrupted) => {}
                Err(error) => {
                    self.is_listener_ready = false;
                    if !self.timers.iter().any(|Reverse((_, timer))| *timer == Timer::Accept) {
                        tracing::warn!(%error, "cannot accept a connection");
                        self.timers.push(Reverse((Instant::now() + ACCEPT_RETRY_DELAY, Timer::Accept)));
                    }
                }
            }
        }
    }

    fn open_inbound_session(
        &mut self,
        stream: TcpStream,
        address: SocketAddr,
    ) -> Result<(), ConnectionError> {
        self.open_session(Connection::new(stream, self.tls.start_accept()?), Role::Accepting, address)?;
        self.handshake_count += 1;
        if self.handshake_count > self.limits.max_handshakes {
            self.evict_session(Role::Accepting, "handshake_count", self.limits.max_handshakes);
        }
        Ok(())
    }

    pub(super) fn enforce_client_limit(&mut self) {
        if self.statistics.client_connection_count > self.limits.max_clients {
            self.evict_session(Role::Client, "client_connection_count", self.limits.max_clients);
        }
    }

    /// Closes the least recently active session of the address with the most sessions in `role`, so a flood from
    /// one address displaces only itself.
    fn evict_session(&mut self, role: Role, name: &'static str, limit: usize) {
        let candidates = self.sessions.iter().filter(|(_, session)| session.role == role);
        let mut counts = HashMap::<IpAddr, usize>::default();
        for (_, session) in candidates.clone() {
            *counts.entry(session.remote_address.ip()).or_default() += 1;
        }
        let victim = candidates.min_by_key(|(token, session)| {
            (Reverse(counts.get(&session.remote_address.ip())), session.last_read_at, **token)
        });
        if let Some((token, _)) = victim {
            self.close_session(*token, ConnectionError::LimitExceeded { name, limit });
        }
    }
}
