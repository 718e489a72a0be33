//! The UDP socket, with segmentation and receive offload: one system call sends a write, and one receives many.

use std::io::{self, IoSliceMut};
use std::net::SocketAddr;

use mio::net::UdpSocket;
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};

/// The kernel grants at most `net.core.rmem_max` and `net.core.wmem_max`.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
/// A peer may have this fraction of the receive buffer in flight.
const WINDOW_DIVISOR: usize = 16;
const MAX_OFFLOAD_BYTES: usize = 65_000;
const RECEIVE_SLOT_BYTES: usize = 64 << 10;
const RECEIVE_SLOT_COUNT: usize = 16;

pub(crate) struct DatagramSocket {
    pub socket: UdpSocket,
    state: UdpSocketState,
    pub max_window_bytes: u32,
}

impl DatagramSocket {
    pub const RECEIVE_BUFFER_BYTES: usize = RECEIVE_SLOT_COUNT * RECEIVE_SLOT_BYTES;

    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = UdpSocket::bind(address)?;
        let state = UdpSocketState::new((&socket).into())?;
        state.set_send_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
        state.set_recv_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
        let max_window_bytes = (state.recv_buffer_size((&socket).into())? / WINDOW_DIVISOR) as u32;
        Ok(Self { socket, state, max_window_bytes })
    }

    /// Sends `packets`, each of `packet_bytes`. A failure is packet loss, to which the path's window responds.
    pub fn send_packets(&self, destination: SocketAddr, packets: &[u8], packet_bytes: usize) {
        let segment_count = self.state.max_gso_segments().min(MAX_OFFLOAD_BYTES / packet_bytes).max(1);
        for contents in packets.chunks(segment_count * packet_bytes) {
            let segment_size = (contents.len() > packet_bytes).then_some(packet_bytes);
            let transmit = Transmit { destination, ecn: None, contents, segment_size, src_ip: None };
            if let Err(error) = self.state.try_send((&self.socket).into(), &transmit) {
                tracing::debug!(%destination, %error, "cannot send a datagram");
            }
        }
    }

    /// Reads once into `buffer`, of `RECEIVE_BUFFER_BYTES`. Returns the packets, and whether more may be waiting.
    pub fn receive_packets<'a>(
        &self,
        buffer: &'a mut [u8],
    ) -> (impl Iterator<Item = &'a mut [u8]> + use<'a>, bool) {
        let mut slots = buffer.chunks_mut(RECEIVE_SLOT_BYTES);
        let mut slices: [_; RECEIVE_SLOT_COUNT] =
            std::array::from_fn(|_| IoSliceMut::new(slots.next().unwrap_or_default()));
        let mut metadata = [RecvMeta::default(); RECEIVE_SLOT_COUNT];
        let (slot_count, has_more) = match self.state.recv((&self.socket).into(), &mut slices, &mut metadata)
        {
            Ok(slot_count) => (slot_count, slot_count == RECEIVE_SLOT_COUNT),
            Err(error) => (0, error.kind() != io::ErrorKind::WouldBlock),
        };
        let filled = buffer.chunks_mut(RECEIVE_SLOT_BYTES).zip(metadata).take(slot_count);
        (filled.flat_map(|(slot, meta)| slot[..meta.len].chunks_mut(meta.stride.max(1))), has_more)
    }
}
