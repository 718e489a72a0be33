//! The timeouts of inbound handshakes and of silent peers. Each doubles, per remote network, after it has expired.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use mojave_flow::compute_backoff;
use mojave_types::Micros;

/// A handshake that may just be slow gets `Limits::handshake_timeout` doubled this many times.
pub(crate) const SLOW_HANDSHAKE_DOUBLINGS: u32 = 5;
/// Below three times the kernel's longest keepalive interval.
const MAX_TIMEOUT: Duration = Duration::from_hours(24);
/// Beyond it, the entry that expires first is dropped.
const MAX_RAISED_TIMEOUTS: usize = 1024;
/// A raised timeout applies for its own duration doubled this many times.
const RETENTION_DOUBLINGS: u32 = 6;

pub(crate) fn double_timeout(timeout: Duration, doubling_count: u32) -> Duration {
    let [timeout, limit] =
        [timeout.min(MAX_TIMEOUT), MAX_TIMEOUT].map(|duration| duration.as_micros() as Micros);
    Duration::from_micros(compute_backoff(timeout, doubling_count, limit))
}

/// Returns the IPv4 address or the IPv6 /64 prefix, which one party usually controls whole.
pub(super) fn get_remote_network(address: SocketAddr) -> IpAddr {
    match address.ip() {
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into(),
        ip => ip,
    }
}

#[derive(Default)]
pub(super) struct RaisedTimeouts {
    /// The timeout, and the time until which it applies.
    entries: HashMap<IpAddr, (Duration, Instant)>,
}

impl RaisedTimeouts {
    pub fn get_timeout(&self, address: SocketAddr, base: Duration, now: Instant) -> Duration {
        let entry =
            self.entries.get(&get_remote_network(address)).filter(|(_, expires_at)| now < *expires_at);
        entry.map_or(base, |(timeout, _)| base.max(*timeout)).min(MAX_TIMEOUT)
    }

    /// Concurrent failures with the same `expired_timeout` double it only once.
    pub fn raise_timeout(&mut self, address: SocketAddr, expired_timeout: Duration, now: Instant) {
        let timeout = self.get_timeout(address, double_timeout(expired_timeout, 1), now);
        let expires_at = now + double_timeout(timeout, RETENTION_DOUBLINGS);
        self.entries.insert(get_remote_network(address), (timeout, expires_at));
        if self.entries.len() > MAX_RAISED_TIMEOUTS
            && let Some((&oldest, _)) = self.entries.iter().min_by_key(|(_, (_, expires_at))| *expires_at)
        {
            self.entries.remove(&oldest);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    const BASE: Duration = Duration::from_secs(5);

    fn make_address(number: u32) -> SocketAddr {
        (Ipv4Addr::from_bits(Ipv4Addr::LOCALHOST.to_bits() + number), 1).into()
    }

    #[test]
    fn timeout_doubles_only_for_its_address_and_returns_to_the_base() {
        let (mut timeouts, now) = (RaisedTimeouts::default(), Instant::now());
        (0..100).for_each(|_| timeouts.raise_timeout(make_address(0), BASE, now));
        assert_eq!(timeouts.get_timeout(make_address(0), BASE, now), 2 * BASE);
        timeouts.raise_timeout(make_address(0), 2 * BASE, now);
        assert_eq!(
            [0, 1].map(|number| timeouts.get_timeout(make_address(number), BASE, now)),
            [4 * BASE, BASE]
        );
        assert_eq!(timeouts.get_timeout(make_address(0), BASE, now + Duration::from_hours(1)), BASE);
    }

    #[test]
    fn table_is_bounded() {
        let mut timeouts = RaisedTimeouts::default();
        (0..2000).for_each(|number| timeouts.raise_timeout(make_address(number), BASE, Instant::now()));
        assert_eq!(timeouts.entries.len(), MAX_RAISED_TIMEOUTS);
    }
}
