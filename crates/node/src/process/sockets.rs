//! The validator's listener, its share of the file descriptors and its first dials.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};

use anyhow::{Context, Result};
use mojave_monitor::MAX_MONITOR_CONNECTIONS;
use mojave_network::{Endpoint, Limits, bind_all_interfaces};
use mojave_types::{Lane, Network, ValidatorId};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// The file descriptors that are kept for state tables, log segments and snapshots.
const STORAGE_DESCRIPTOR_COUNT: usize = 4096;
/// The fewest clients and handshakes that are admitted, however low the descriptor limit is.
const MIN_CONNECTION_LIMIT: usize = 32;

/// In a larger network, a validator dials most others only when it has a frame for them.
const MAX_FULLY_CONNECTED_VALIDATORS: usize = 256;

/// Binds `listen_address`, or else the port of `genesis_address`.
pub fn bind_listener(genesis_address: &str, listen_address: Option<SocketAddr>) -> Result<TcpListener> {
    let (host, port) =
        (genesis_address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?))))
            .with_context(|| format!("a validator's address must be HOST:PORT, got {genesis_address:?}"))?;
    let loopback_address = match genesis_address.parse::<SocketAddr>() {
        Ok(address) => address.ip().is_loopback().then_some(address),
        Err(_) => (host == "localhost").then(|| (Ipv4Addr::LOCALHOST, port).into()),
    };
    match listen_address.or(loopback_address) {
        Some(address) => TcpListener::bind(address).with_context(|| format!("cannot listen on {address}")),
        // A public address may belong to a NAT gateway, so it cannot be bound, and a name may have either family.
        None => bind_all_interfaces(port).with_context(|| format!("cannot listen on port {port}")),
    }
}

/// Raises the descriptor limit, and lowers the client limits if need be, so that clients cannot take the descriptors
/// that storage and validator connections need.
pub(super) fn fit_limits_to_descriptors(mut limits: Limits, network: &Network) -> Limits {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    let descriptor_limit = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize);
    // Two connections on each of three lanes, to the own committee and to one validator of each other shard,
    // and on one lane to every other validator.
    let reserved_count = STORAGE_DESCRIPTOR_COUNT
        + MAX_MONITOR_CONNECTIONS
        + 6 * (network.committee_size.0 + network.shard_count())
        + 2 * network.validators().count();
    let required_count = reserved_count + limits.max_clients + limits.max_handshakes;
    if descriptor_limit < required_count {
        let spare_count = descriptor_limit.saturating_sub(reserved_count);
        limits.max_handshakes = limits.max_handshakes.min((spare_count / 4).max(MIN_CONNECTION_LIMIT));
        let client_count = spare_count.saturating_sub(limits.max_handshakes).max(MIN_CONNECTION_LIMIT);
        limits.max_clients = limits.max_clients.min(client_count);
        tracing::warn!(
            descriptor_limit,
            required_count,
            limits.max_clients,
            "the limit on open files is low"
        );
    }
    limits
}

/// Dials the own committee, and the validators of other shards that relay to this one: those with the same index, and
/// unless the network is large all others, which send their block signatures.
pub(super) fn dial_regular_peers(endpoint: &mut Endpoint, network: &Network, id: ValidatorId) {
    let is_small = network.validators().count() <= MAX_FULLY_CONNECTED_VALIDATORS;
    for peer in network.validators() {
        if peer.shard == id.shard {
            endpoint.connect(peer, Lane::Control);
        }
        if is_small || peer.shard == id.shard || peer.index == id.index {
            endpoint.connect(peer, Lane::Data);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv6Addr, TcpStream};

    use super::*;

    #[test]
    fn validator_with_a_host_name_listens_on_both_address_families() {
        let listener = bind_listener("validator.example:0", None).unwrap();
        let port = listener.local_addr().unwrap().port();
        TcpStream::connect((Ipv4Addr::LOCALHOST, port)).unwrap();
        let has_ipv6 = TcpListener::bind((Ipv6Addr::LOCALHOST, 0)).is_ok();
        assert_eq!(TcpStream::connect((Ipv6Addr::LOCALHOST, port)).is_ok(), has_ipv6);
        assert!(bind_listener("localhost:0", None).unwrap().local_addr().unwrap().ip().is_loopback());
    }
}
