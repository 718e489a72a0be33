//! The UDP sockets, with segmentation and receive offload: one system call sends a flush, and one receives many packets.
//!
//! A validator has two sockets on its port. The kernel steers the packets of other validators, which start with a
//! prefix that only they know, to the first, so no flood of other packets can fill its buffer.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use mio::net::UdpSocket;
use quinn_udp::{RecvMeta, UdpSocketState};
use socket2::{SockRef, Type};

use super::PacketHandler;
use super::batch::SendBatch;
use super::options::{create_socket, steer_packets};

/// The kernel grants at most `net.core.rmem_max` and `net.core.wmem_max`.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
/// A peer may send this fraction of the receive buffer at once.
const BURST_DIVISOR: usize = 16;
const RECEIVE_SLOT_BYTES: usize = 64 << 10;
const RECEIVE_SLOT_COUNT: usize = 16;
/// A packet counts as at least this much of a read limit.
const MIN_PACKET_COST_BYTES: usize = 512;

#[derive(Clone, Copy)]
pub(crate) enum PacketQueue {
    Validators,
    /// Clients and strangers.
    Others,
}

#[derive(Clone, Copy)]
pub(crate) struct DatagramInfo {
    /// The start of the packets that reach `PacketQueue::Validators`.
    pub validator_prefix: [u8; 4],
    /// The bytes that one peer may send at once.
    pub burst_bytes: u32,
}

pub(super) struct Queue {
    pub socket: UdpSocket,
    state: UdpSocketState,
    pub is_readable: bool,
}

pub(super) struct DatagramSockets {
    /// Indexed by `PacketQueue`. A client has only the first, which also sends.
    pub queues: Vec<Queue>,
    pub info: DatagramInfo,
    is_ipv6: bool,
    batch: SendBatch,
    receive_buffer: Box<[u8]>,
}

/// Returns what `byte_count` bytes in packets of `packet_bytes` count against a read limit.
pub(crate) fn compute_read_cost(byte_count: usize, packet_bytes: usize) -> usize {
    byte_count.max(byte_count.div_ceil(packet_bytes).max(1) * MIN_PACKET_COST_BYTES)
}

impl Queue {
    fn bind(address: SocketAddr, is_second: bool) -> io::Result<Self> {
        let socket = create_socket(address, Type::DGRAM)?;
        socket.set_reuse_port(is_second)?;
        socket.bind(&address.into())?;
        let socket = UdpSocket::from_std(socket.into());
        let state = UdpSocketState::new((&socket).into())?;
        state.set_send_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
        state.set_recv_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
        Ok(Self { socket, state, is_readable: false })
    }

    /// Binds a second socket to the address of this one, for the packets that do not start with `prefix`.
    fn bind_second(&self, prefix: [u8; 4]) -> io::Result<Self> {
        // Set only now, so that the first bind fails if another process has the port.
        SockRef::from(&self.socket).set_reuse_port(true)?;
        let second = Self::bind(self.socket.local_addr()?, true)?;
        steer_packets(&SockRef::from(&second.socket), prefix).map(|()| second)
    }
}

impl DatagramSockets {
    pub fn bind(address: Option<SocketAddr>) -> io::Result<Self> {
        let first = match address {
            Some(address) => Queue::bind(address, false)?,
            None => Queue::bind((Ipv6Addr::UNSPECIFIED, 0).into(), false)
                .or_else(|_| Queue::bind((Ipv4Addr::UNSPECIFIED, 0).into(), false))?,
        };
        let info = DatagramInfo {
            validator_prefix: rand::random(),
            burst_bytes: (first.state.recv_buffer_size((&first.socket).into())? / BURST_DIVISOR) as u32,
        };
        let second = address.map(|_| first.bind_second(info.validator_prefix)).transpose();
        let second = second
            .inspect_err(|error| tracing::warn!(%error, "clients and validators will share one UDP socket"));
        Ok(Self {
            info,
            is_ipv6: first.socket.local_addr()?.is_ipv6(),
            batch: SendBatch::new(first.state.max_gso_segments()),
            queues: [first].into_iter().chain(second.ok().flatten()).collect(),
            receive_buffer: vec![0; RECEIVE_SLOT_COUNT * RECEIVE_SLOT_BYTES].into(),
        })
    }

    pub fn queue_packets(&mut self, mut destination: SocketAddr, packets: &[u8], packet_bytes: usize) {
        if let (true, IpAddr::V4(ip)) = (self.is_ipv6, destination.ip()) {
            destination.set_ip(ip.to_ipv6_mapped().into());
        }
        self.batch.push_packets(destination, packets, packet_bytes);
        if self.batch.is_full() {
            self.flush_packets();
        }
    }

    pub fn flush_packets(&mut self) {
        self.batch.send_messages(&self.queues[0].socket);
    }

    pub fn receive_packets(&mut self, queue: PacketQueue, max_bytes: usize, handle: &mut PacketHandler<'_>) {
        let Some(queue) = self.queues.get_mut(queue as usize) else { return };
        let mut cost_bytes = 0;
        while queue.is_readable && cost_bytes <= max_bytes {
            let mut slots = self.receive_buffer.chunks_mut(RECEIVE_SLOT_BYTES);
            let mut slices: [_; RECEIVE_SLOT_COUNT] =
                std::array::from_fn(|_| IoSliceMut::new(slots.next().unwrap_or_default()));
            let mut metadata = [RecvMeta::default(); RECEIVE_SLOT_COUNT];
            let slot_count = match queue.state.recv((&queue.socket).into(), &mut slices, &mut metadata) {
                Ok(slot_count) => slot_count,
                Err(error) => return queue.is_readable = error.kind() != io::ErrorKind::WouldBlock,
            };
            queue.is_readable = slot_count == RECEIVE_SLOT_COUNT;
            for (slot, meta) in slices.iter_mut().zip(&metadata).take(slot_count) {
                cost_bytes += compute_read_cost(meta.len, meta.stride.max(1));
                handle(meta.addr, &mut slot[..meta.len], meta.stride.max(1));
            }
        }
    }
}
