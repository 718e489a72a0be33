//! Connects the machines that share one check.

use std::io::{self, Write};
use std::net::{IpAddr, TcpListener, TcpStream, ToSocketAddrs};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use mojave_checker::Mesh;
use mojave_crypto::Digest;
use mojave_types::{encode, hash_value};
use socket2::{SockRef, TcpKeepalive};

/// The machines must start within this time of each other.
const START_TIMEOUT: Duration = Duration::from_secs(300);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const KEEPALIVE_TIME: Duration = Duration::from_secs(15);

/// The machines of a check. The default is this one alone.
#[derive(Clone, Debug, Default)]
pub struct CheckPeers {
    /// `host:port` of every machine, in the same order on all of them.
    pub addresses: Vec<String>,
    /// This machine's index in `addresses`.
    pub index: usize,
}

/// The machine with the higher index connects, and sends this.
#[derive(BorshSerialize, BorshDeserialize)]
struct Handshake {
    /// Of the network id and the addresses.
    check_hash: Digest,
    index: u32,
}

fn configure_stream(stream: TcpStream) -> io::Result<TcpStream> {
    stream.set_nodelay(true)?;
    stream.set_read_timeout(None)?;
    let socket = SockRef::from(&stream);
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_TIME).with_interval(KEEPALIVE_TIME))?;
    // CUBIC is a hundred times slower under packet loss. A kernel without BBR keeps its default.
    let _ = socket.set_tcp_congestion(b"bbr");
    Ok(stream)
}

/// A host name may resolve to loopback on its own machine, so only a literal address restricts the interface.
fn listen(address: &str) -> Result<TcpListener> {
    let (host, port) = address.rsplit_once(':').context("expected HOST:PORT")?;
    let listener = match host.trim_matches(['[', ']']).parse::<IpAddr>() {
        Ok(ip) => TcpListener::bind((ip, port.parse()?))?,
        Err(_) => mojave_network::bind_all_interfaces(port.parse()?)?,
    };
    listener.set_nonblocking(true)?;
    Ok(listener)
}

fn dial(address: &str, handshake: &Handshake, deadline: Instant) -> Result<TcpStream> {
    let socket_addresses: Vec<_> = address.to_socket_addrs()?.collect();
    loop {
        let mut streams =
            socket_addresses.iter().map(|address| TcpStream::connect_timeout(address, HANDSHAKE_TIMEOUT));
        if let Some(mut stream) = streams.find_map(Result::ok) {
            stream.write_all(&encode(handshake))?;
            return Ok(configure_stream(stream)?);
        }
        ensure!(Instant::now() < deadline, "it did not listen within {START_TIMEOUT:?}");
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// Returns `None` if no connection waits, or if it sends no handshake.
fn accept_handshake(listener: &TcpListener) -> Option<(Handshake, TcpStream)> {
    let (mut stream, _) = listener.accept().ok()?;
    stream.set_read_timeout(Some(HANDSHAKE_TIMEOUT)).ok()?;
    Some((Handshake::deserialize_reader(&mut stream).ok()?, stream))
}

impl CheckPeers {
    pub(super) fn connect(&self, network_id: Digest) -> Result<Mesh> {
        let Self { addresses, index } = self;
        let count = addresses.len().max(1);
        ensure!(*index < count, "the peer index must be below {count}, got {index}");
        if count == 1 {
            return Ok(Mesh::default());
        }
        let listener =
            listen(&addresses[*index]).with_context(|| format!("cannot listen on {}", addresses[*index]))?;
        let check_hash = hash_value("mojave/check:", &(network_id, addresses));
        let (handshake, deadline) =
            (Handshake { check_hash, index: *index as u32 }, Instant::now() + START_TIMEOUT);
        let mut streams: Vec<Option<TcpStream>> = addresses.iter().map(|_| None).collect();
        for (address, stream) in addresses.iter().zip(&mut streams).take(*index) {
            *stream = Some(
                dial(address, &handshake, deadline)
                    .with_context(|| format!("cannot connect to {address}"))?,
            );
        }
        while let Some(missing) = (index + 1..count).find(|peer| streams[*peer].is_none()) {
            ensure!(
                Instant::now() < deadline,
                "{} did not connect within {START_TIMEOUT:?}",
                addresses[missing]
            );
            let Some((peer, stream)) = accept_handshake(&listener) else {
                std::thread::sleep(POLL_INTERVAL);
                continue;
            };
            ensure!(
                peer.check_hash == check_hash,
                "peer {} has another network or list of peers",
                peer.index
            );
            let slot = streams
                .get_mut(peer.index as usize)
                .filter(|slot| slot.is_none() && peer.index > handshake.index);
            *slot.with_context(|| format!("two machines have the peer index {}", peer.index))? =
                Some(configure_stream(stream)?);
        }
        Ok(Mesh::new(*index, streams.into_iter().flatten().collect()))
    }
}
