//! Stamped datagrams: each is followed by its 8-byte stamp and a marker, so the kernel steers it as usual.

use std::collections::VecDeque;
use std::net::SocketAddr;

use mojave_types::Micros;

use super::site::{EmulatedSite, decode_stamp};
use crate::sockets::{PacketHandler, compute_read_cost};

/// An unstamped packet ends with a pseudorandom tag.
const PACKET_MARKER: [u8; 8] = [0xff; 8];
pub(super) const STAMP_BYTES: usize = PACKET_MARKER.len() + 8;
/// Further packets are dropped while this many groups wait for their delivery time.
const MAX_HELD_GROUPS: usize = 8192;

pub(super) fn append_stamped_packet(buffer: &mut Vec<u8>, packet: &[u8], stamp: u64) {
    buffer.extend_from_slice(packet);
    buffer.extend_from_slice(&stamp.to_le_bytes());
    buffer.extend_from_slice(&PACKET_MARKER);
}

/// The packets of one system call, without their stamps.
struct PacketGroup {
    delivery_time: Micros,
    source: SocketAddr,
    packets: Vec<u8>,
    packet_bytes: usize,
}

/// Received packets, by delivery time and then in order of arrival.
#[derive(Default)]
pub(super) struct HeldPackets(VecDeque<PacketGroup>);

impl HeldPackets {
    /// Takes `packets`, each of `size` bytes, if they are stamped, and returns whether they are.
    pub fn hold_packets(
        &mut self,
        site: Option<&EmulatedSite>,
        source: SocketAddr,
        packets: &[u8],
        size: usize,
    ) -> bool {
        let stamp = packets.strip_suffix(&PACKET_MARKER).and_then(<[u8]>::last_chunk);
        let Some(delivery_time) = stamp.map(|stamp| decode_stamp(site, u64::from_le_bytes(*stamp))) else {
            return false;
        };
        if size > STAMP_BYTES && self.0.len() < MAX_HELD_GROUPS {
            let mut group = PacketGroup {
                delivery_time,
                source,
                packets: Vec::with_capacity(packets.len()),
                packet_bytes: size - STAMP_BYTES,
            };
            for packet in packets.chunks_exact(size) {
                group.packets.extend_from_slice(&packet[..size - STAMP_BYTES]);
            }
            self.0.insert(self.0.partition_point(|other| other.delivery_time <= delivery_time), group);
        }
        true
    }

    pub fn get_delivery_time(&self) -> Option<Micros> {
        self.0.front().map(|group| group.delivery_time)
    }

    /// Passes the packets that are due to `handle`, until their cost reaches `max_bytes`.
    pub fn release_packets(&mut self, wall_time: Micros, max_bytes: usize, handle: &mut PacketHandler<'_>) {
        let mut cost_bytes = 0;
        while let Some(mut group) =
            self.0.pop_front_if(|group| group.delivery_time <= wall_time && cost_bytes <= max_bytes)
        {
            cost_bytes += compute_read_cost(group.packets.len(), group.packet_bytes);
            handle(group.source, &mut group.packets, group.packet_bytes);
        }
    }
}
