//! Compares `quinn-proto` datagrams with the endpoint's paths, over the same sockets, link emulation and parity.
//!
//! The QUIC side has no repair, no order and no fallback, which favors it. Run it with
//! `cargo test --release -p mojave-network --lib compare_with_quinn -- --ignored --nocapture`.

use std::any::Any;
use std::collections::HashMap;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::{Duration, Instant};

use borsh::BorshDeserialize;
use mojave_types::testing::{build_genesis, derive_validator_key};
use mojave_types::{Lane, Network, ValidatorId, WIRE_VERSIONS, encode};
use quinn_proto::congestion::{BbrConfig, Controller, ControllerFactory, CubicConfig};
use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn_proto::{AckFrequencyConfig, Connection, ConnectionHandle, DatagramEvent, TransportConfig};
use rustix::time::{ClockId, clock_gettime};

use super::block::{Coder, Layout, MAX_DATA_COUNT, Protection};
use super::format::FragmentHeader;
use super::receiver::Receiver;
use crate::emulation::wrap_sockets;
use crate::sockets::{KernelSockets, PacketQueue, Sockets};
use crate::tls::TlsContext;
use crate::{Endpoint, EndpointConfig, Event, Identity, Limits, LinkEmulation, Peer};

const LINK: LinkEmulation =
    LinkEmulation { rtt_ms: 50.0, jitter_ms: 0.0, loss_percent: 0.5, link_mbit_s: None };
const FRAGMENT_BYTES: usize = 1370;
const SETUP_TIME: Duration = Duration::from_secs(2);
const DURATION: Duration = Duration::from_secs(6);

#[derive(Clone, Copy, Debug)]
struct Traffic {
    sender_count: usize,
    frame_bytes: usize,
    interval: Duration,
}

trait Transport {
    /// The frame starts with the time of its sending.
    fn broadcast_frame(&mut self, frame: &[u8]);
    fn run_turn(&mut self, deadline: Instant, deliver: &mut dyn FnMut(u64));
    fn count_packets(&self) -> u64;
}

impl Transport for (Endpoint, Vec<ValidatorId>) {
    fn broadcast_frame(&mut self, frame: &[u8]) {
        self.1.iter().for_each(|peer| self.0.send(Peer::Validator(*peer), Lane::Data, frame));
    }

    fn run_turn(&mut self, deadline: Instant, deliver: &mut dyn FnMut(u64)) {
        self.0.flush();
        let result = self.0.poll(Some(deadline - Instant::now()), &mut |event| {
            if let Event::Frame { bytes, .. } = event {
                deliver(u64::from_le_bytes(*bytes.first_chunk().unwrap()));
            }
        });
        result.unwrap();
    }

    fn count_packets(&self) -> u64 {
        self.0.get_statistics().sent_packet_count
    }
}

/// The best case: no congestion control.
#[derive(Clone)]
struct FixedWindow;

impl Controller for FixedWindow {
    fn on_congestion_event(&mut self, _: Instant, _: Instant, _: bool, _: u64) {}
    fn on_mtu_update(&mut self, _: u16) {}
    fn window(&self) -> u64 {
        4 << 20
    }
    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(Self)
    }
    fn initial_window(&self) -> u64 {
        self.window()
    }
    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

impl ControllerFactory for FixedWindow {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        Box::new(Self)
    }
}

struct QuicPeer {
    connection: Connection,
    receiver: Receiver,
    next_sequence: u64,
    /// The complete blocks of each frame, by the time of its sending.
    block_counts: HashMap<u64, u8>,
    is_dirty: bool,
    timer: Option<Instant>,
}

struct Quic {
    endpoint: quinn_proto::Endpoint,
    sockets: Box<dyn Sockets>,
    peers: HashMap<ConnectionHandle, QuicPeer>,
    coder: Coder,
    buffer: Vec<u8>,
}

impl QuicPeer {
    fn new(connection: Connection) -> Self {
        let (receiver, block_counts) = (Receiver::new(16 << 20), HashMap::new());
        Self { connection, receiver, next_sequence: 0, block_counts, is_dirty: true, timer: None }
    }

    fn transmit_packets(&mut self, sockets: &mut dyn Sockets, buffer: &mut Vec<u8>, now: Instant) {
        buffer.clear();
        while let Some(transmit) = self.connection.poll_transmit(now, 44, buffer) {
            let size = transmit.segment_size.unwrap_or(transmit.size);
            let (packets, last) = buffer[..transmit.size].split_at(transmit.size / size * size);
            sockets.queue_packets(transmit.destination, packets, size);
            if !last.is_empty() {
                sockets.queue_packets(transmit.destination, last, last.len());
            }
            buffer.clear();
        }
    }
}

impl Quic {
    fn new(network: &Network, id: ValidatorId, controller: &str, traffic: Traffic) -> Self {
        let get_address = |id| network.get_validator(id).unwrap().address.parse::<SocketAddr>().unwrap();
        let mut sockets = wrap_sockets(KernelSockets::new().unwrap(), network, Some(LINK)).unwrap();
        sockets.get_kernel().bind_datagram_sockets(Some(get_address(id))).unwrap();
        let mut acks = AckFrequencyConfig::default();
        acks.ack_eliciting_threshold(32u32.into()).reordering_threshold(0u32.into());
        acks.max_ack_delay(Some(Duration::from_millis(300)));
        let mut transport = TransportConfig::default();
        transport.initial_mtu(1448).min_mtu(1448).mtu_discovery_config(None).ack_frequency_config(Some(acks));
        transport.datagram_send_buffer_size(64 << 20).datagram_receive_buffer_size(Some(16 << 20));
        // Segmentation offload needs packets of one size.
        transport.pad_to_mtu(traffic.frame_bytes > FRAGMENT_BYTES).initial_rtt(Duration::from_millis(50));
        transport.congestion_controller_factory(match controller {
            "quinn cubic" => Arc::new(CubicConfig::default().initial_window(512 << 10).clone()),
            "quinn bbr" => Arc::new(BbrConfig::default().initial_window(512 << 10).clone()),
            _ => Arc::new(FixedWindow),
        });
        let transport = Arc::new(transport);
        let tls = TlsContext::new(network, &Identity::Validator(id, derive_validator_key(id)), WIRE_VERSIONS)
            .unwrap();
        let (server_tls, mut client_tls) = (tls.server_config.unwrap(), (*tls.client_config).clone());
        client_tls.alpn_protocols = server_tls.alpn_protocols.clone();
        let mut server =
            quinn_proto::ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(server_tls).unwrap()));
        let mut client =
            quinn_proto::ClientConfig::new(Arc::new(QuicClientConfig::try_from(client_tls).unwrap()));
        server.transport_config(transport.clone());
        client.transport_config(transport);
        let mut endpoint = quinn_proto::Endpoint::new(Arc::default(), Some(Arc::new(server)), false, None);
        let mut peers = HashMap::new();
        for peer in network.validators().filter(|peer| *peer < id) {
            let (handle, connection) =
                endpoint.connect(Instant::now(), client.clone(), get_address(peer), "0.0.0.0").unwrap();
            peers.insert(handle, QuicPeer::new(connection));
        }
        Self { endpoint, sockets, peers, coder: Coder::default(), buffer: Vec::new() }
    }
}

impl Transport for Quic {
    fn broadcast_frame(&mut self, frame: &[u8]) {
        let block_count = frame.len().div_ceil(MAX_DATA_COUNT * FRAGMENT_BYTES - 10);
        let now = Instant::now();
        for peer in self.peers.values_mut() {
            for bytes in frame.chunks(frame.len().div_ceil(block_count)) {
                let mut block = [&[0; 10], bytes].concat();
                let layout = Layout::plan(block.len(), FRAGMENT_BYTES, Protection::Normal);
                self.coder.append_parity(layout, &mut block);
                for (index, fragment) in (0..).zip(block.chunks(layout.get_fragment_bytes())) {
                    let header =
                        FragmentHeader { sequence: peer.next_sequence, layout, index, needs_report: false };
                    let header = encode(&(header, frame.first_chunk::<8>().unwrap(), block_count as u8));
                    peer.connection.datagrams().send([&header, fragment].concat().into(), false).unwrap();
                    // Otherwise a small fragment would share its packet with its own parity.
                    if layout.get_data_count() == 1 {
                        peer.transmit_packets(&mut *self.sockets, &mut self.buffer, now);
                    }
                }
                peer.next_sequence += 1;
            }
            peer.is_dirty = true;
        }
    }

    fn run_turn(&mut self, deadline: Instant, deliver: &mut dyn FnMut(u64)) {
        let Self { endpoint, sockets, peers, coder, buffer } = self;
        let now = Instant::now();
        for (handle, peer) in peers.iter_mut() {
            if std::mem::take(&mut peer.is_dirty) || peer.timer.is_some_and(|time| time <= now) {
                peer.connection.handle_timeout(now);
                while let Some(event) = peer.connection.poll_endpoint_events() {
                    endpoint
                        .handle_event(*handle, event)
                        .into_iter()
                        .for_each(|event| peer.connection.handle_event(event));
                }
                while peer.connection.poll().is_some() {}
                peer.transmit_packets(&mut **sockets, buffer, now);
                peer.timer = peer.connection.poll_timeout();
            }
        }
        sockets.get_kernel().flush_packets();
        let deadline = peers.values().filter_map(|peer| peer.timer).fold(deadline, Instant::min);
        sockets.wait_for_readiness(now, Some(deadline), &mut Vec::new()).unwrap();
        let now = Instant::now();
        let mut receive_packet =
            |source, packet: &[u8]| match endpoint.handle(now, source, None, None, packet.into(), buffer) {
                Some(DatagramEvent::NewConnection(incoming)) => {
                    let (handle, connection) = endpoint.accept(incoming, now, buffer, None).unwrap();
                    peers.insert(handle, QuicPeer::new(connection));
                }
                Some(DatagramEvent::ConnectionEvent(handle, event)) => {
                    let peer = peers.get_mut(&handle).unwrap();
                    peer.is_dirty = true;
                    peer.connection.handle_event(event);
                    while let Some(datagram) = peer.connection.datagrams().recv() {
                        let mut rest = &datagram[..];
                        let (header, sent_at, block_count) =
                            <(FragmentHeader, u64, u8)>::deserialize(&mut rest).unwrap();
                        if peer.receiver.add_fragment(header, rest) {
                            peer.receiver.get_urgent_frames(header.sequence, coder);
                            peer.receiver.add_segment(0, header.sequence.saturating_sub(2), &[]).unwrap();
                            let count = peer.block_counts.remove(&sent_at).unwrap_or(0) + 1;
                            if count == block_count {
                                deliver(sent_at)
                            } else {
                                _ = peer.block_counts.insert(sent_at, count)
                            }
                        }
                    }
                }
                _ => {}
            };
        for queue in [PacketQueue::Validators, PacketQueue::Others] {
            sockets.receive_packets(queue, 16 << 20, &mut |source, packets, size| {
                packets.chunks(size).for_each(|packet| receive_packet(source, packet))
            });
        }
    }

    fn count_packets(&self) -> u64 {
        self.peers.values().map(|peer| peer.connection.stats().udp_tx.datagrams).sum()
    }
}

/// Returns the CPU time, the packets sent and the delays in microseconds.
fn run_traffic(
    transport: &mut dyn Transport,
    traffic: Traffic,
    is_sender: bool,
    start: Instant,
) -> (Duration, u64, Vec<u64>) {
    let read_cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    while Instant::now() < start + SETUP_TIME {
        transport.run_turn(start + SETUP_TIME, &mut |_| {});
    }
    let (cpu_time, packet_count, mut delays) = (read_cpu_time(), transport.count_packets(), Vec::new());
    let (mut frame, end) = (vec![0; traffic.frame_bytes], start + SETUP_TIME + DURATION);
    let mut next_time =
        if is_sender { Instant::now() + traffic.interval.mul_f64(rand::random()) } else { end };
    while Instant::now() < end {
        if Instant::now() >= next_time {
            next_time += traffic.interval;
            frame[..8].copy_from_slice(&(start.elapsed().as_micros() as u64).to_le_bytes());
            transport.broadcast_frame(&frame);
        }
        transport.run_turn(next_time.min(end), &mut |sent_at| {
            delays.push(start.elapsed().as_micros() as u64 - sent_at)
        });
    }
    (read_cpu_time() - cpu_time, transport.count_packets() - packet_count, delays)
}

fn measure_transport(name: &'static str, traffic: Traffic) {
    let mut genesis = build_genesis(1, 10);
    let listeners: Vec<_> = (0..10).map(|_| TcpListener::bind("127.0.0.1:0").unwrap()).collect();
    for (validator, listener) in genesis.committees[0].validators.iter_mut().zip(&listeners) {
        validator.address = listener.local_addr().unwrap().to_string();
    }
    let (network, start) = (Arc::new(Network::new(genesis).unwrap()), Instant::now());
    let spawn_validator = |(index, (id, listener)): (usize, (ValidatorId, TcpListener))| {
        let network = network.clone();
        std::thread::spawn(move || {
            let is_sender = index < traffic.sender_count;
            if name != "ours" {
                return run_traffic(&mut Quic::new(&network, id, name, traffic), traffic, is_sender, start);
            }
            let peers: Vec<_> = network.validators().filter(|peer| *peer != id).collect();
            let identity = Identity::Validator(id, derive_validator_key(id));
            let (listener, emulation, limits) = (Some(listener), Some(LINK), Limits::default());
            let mut endpoint =
                Endpoint::new(EndpointConfig { network, identity, listener, emulation, limits }).unwrap();
            peers.iter().filter(|peer| **peer < id).for_each(|peer| endpoint.connect(*peer, Lane::Data));
            run_traffic(&mut (endpoint, peers), traffic, is_sender, start)
        })
    };
    let threads: Vec<_> = network.validators().zip(listeners).enumerate().map(spawn_validator).collect();
    let (mut cpu_time, mut packet_count, mut delays) = (Duration::ZERO, 0, Vec::new());
    for (thread_time, thread_count, thread_delays) in threads.into_iter().map(|thread| thread.join().unwrap())
    {
        (cpu_time, packet_count) = (cpu_time + thread_time, packet_count + thread_count);
        delays.extend(thread_delays);
    }
    delays.sort_unstable();
    let (count, offered) =
        (delays.len(), 9.0 * traffic.sender_count as f64 * DURATION.div_duration_f64(traffic.interval));
    println!(
        "{:>7} B x{:<2} {name:<12} {:3.0}% delivered, {:6.1} us and {:6.2} packets per frame, p50 {:6.1} ms, p99 {:6.1} ms",
        traffic.frame_bytes,
        traffic.sender_count,
        100.0 * count as f64 / offered,
        cpu_time.as_secs_f64() * 1e6 / count as f64,
        packet_count as f64 / count as f64,
        delays[count / 2] as f64 / 1000.0,
        delays[count * 99 / 100] as f64 / 1000.0,
    );
}

#[test]
#[ignore = "a measurement"]
fn compare_with_quinn() {
    for (sender_count, frame_bytes, interval_ms) in
        [(1, 110, 59), (10, 300, 17), (2, 100_000, 50), (1, 600_000, 150)]
    {
        let traffic = Traffic { sender_count, frame_bytes, interval: Duration::from_millis(interval_ms) };
        std::thread::scope(|scope| {
            for name in ["ours", "quinn fixed", "quinn cubic", "quinn bbr"] {
                scope.spawn(move || measure_transport(name, traffic));
            }
        });
    }
}

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
