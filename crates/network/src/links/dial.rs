//! One dial of a link: up to two concurrent attempts.
//!
//! A dialer cannot tell a slow path from a lost packet or a dead address. So the oldest attempt continues until the
//! dial's deadline, which doubles each time it passes, while a second attempt is replaced at a fixed interval.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use mio::Token;

use crate::sessions::{SLOW_HANDSHAKE_DOUBLINGS, double_timeout};

const MAX_CONCURRENT_ATTEMPTS: usize = 2;

pub(super) struct Dial {
    /// The sessions in their handshake, oldest first.
    pub attempts: Vec<Token>,
    /// Last first.
    untried_addresses: Vec<SocketAddr>,
    /// The earlier dials that reached their deadline.
    timeout_count: u32,
    attempt_interval: Duration,
    started_at: Instant,
    /// When the newest attempt counts as stalled.
    stall_time: Instant,
}

impl Dial {
    pub fn new(attempt_interval: Duration, timeout_count: u32, started_at: Instant) -> Self {
        let (attempts, untried_addresses) = Default::default();
        Self {
            attempts,
            untried_addresses,
            timeout_count,
            attempt_interval,
            started_at,
            stall_time: started_at,
        }
    }

    pub fn get_timeout(&self) -> Duration {
        double_timeout(self.attempt_interval, SLOW_HANDSHAKE_DOUBLINGS.saturating_add(self.timeout_count))
    }

    pub fn get_deadline(&self) -> Instant {
        self.started_at + self.get_timeout()
    }

    pub fn get_next_attempt_time(&self) -> Instant {
        self.stall_time.min(self.get_deadline())
    }

    /// Successive dials start with different addresses, so that each gets the long attempt.
    pub fn set_addresses(&mut self, mut addresses: Vec<SocketAddr>) {
        let first_index = self.timeout_count as usize % addresses.len().max(1);
        addresses.rotate_left(first_index);
        addresses.reverse();
        self.untried_addresses = addresses;
    }

    pub fn has_untried_address(&self) -> bool {
        !self.untried_addresses.is_empty()
    }

    pub fn take_address(&mut self, now: Instant) -> Option<SocketAddr> {
        self.stall_time = now + self.attempt_interval;
        self.untried_addresses.pop()
    }

    /// Returns the dial's duration so far if its newest attempt has had its interval.
    pub fn measure_stall(&self, now: Instant) -> Option<Duration> {
        (!self.attempts.is_empty() && self.stall_time <= now).then(|| now - self.started_at)
    }

    /// Returns the attempt that must end before another starts.
    pub fn take_replaced_attempt(&mut self) -> Option<Token> {
        (self.attempts.len() == MAX_CONCURRENT_ATTEMPTS).then(|| self.attempts.pop())?
    }
}
