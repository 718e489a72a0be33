//! The sockets of a test network: they hold stamped traffic, and stamp their own if they have a link model.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use mio::Token;
use mojave_types::{Micros, Network};

use super::model::{LinkEmulation, MAX_SEGMENT_BYTES, Uplink};
use super::packets::{HeldPackets, STAMP_BYTES, append_stamped_packet};
use super::site::{EmulatedSite, encode_stamp};
use super::stream::{StreamReader, StreamWriter};
use crate::clock::read_wall_clock;
use crate::sockets::{KernelSockets, PacketHandler, PacketQueue, Readiness, Sockets, StreamState};

/// With a shorter emulated delay, sleeping through socket events saves nothing.
const MIN_DEFERRED_READ_DELAY: Duration = Duration::from_millis(2);

/// Returns `kernel` itself on a real network.
pub(crate) fn wrap_sockets(
    kernel: KernelSockets,
    network: &Network,
    emulation: Option<LinkEmulation>,
) -> Result<Box<dyn Sockets>, String> {
    match (network.genesis.is_test_network, emulation) {
        (false, None) => Ok(Box::new(kernel)),
        (false, Some(_)) => Err("link emulation requires a genesis with is_test_network set".to_owned()),
        (true, _) => Ok(Box::new(EmulatedSockets {
            kernel,
            site: emulation.and_then(|link| link.site),
            uplink: emulation.map(Uplink::new).transpose()?,
            streams: HashMap::default(),
            deliveries: BinaryHeap::new(),
            held_packets: Default::default(),
            last_packet_stamps: HashMap::default(),
            packet_buffer: Vec::new(),
            last_socket_poll: Instant::now(),
            wall_time: 0,
        })),
    }
}

type Deliveries = BinaryHeap<Reverse<(Micros, Token)>>;

#[derive(Default)]
struct Stream {
    reader: StreamReader,
    writer: StreamWriter,
    /// Whether the token is in `deliveries`.
    is_scheduled: bool,
}

impl Stream {
    fn new(site: Option<EmulatedSite>) -> Self {
        Self { reader: StreamReader::new(site), ..Self::default() }
    }

    /// Reads the socket, and returns whether a read has a result at `wall_time`. Otherwise it schedules the next.
    fn poll_delivery(
        &mut self,
        kernel: &mut KernelSockets,
        token: Token,
        wall_time: Micros,
        deliveries: &mut Deliveries,
    ) -> bool {
        self.reader.drain_socket(kernel, token);
        let Some(time) = self.reader.get_delivery_time() else { return self.reader.is_bypassed() };
        if time > wall_time && !std::mem::replace(&mut self.is_scheduled, true) {
            deliveries.push(Reverse((time, token)));
        }
        time <= wall_time
    }
}

struct EmulatedSockets {
    kernel: KernelSockets,
    site: Option<EmulatedSite>,
    uplink: Option<Uplink>,
    streams: HashMap<Token, Stream>,
    /// The streams whose next segment waits for its delivery time.
    deliveries: Deliveries,
    /// Indexed by `PacketQueue`.
    held_packets: [HeldPackets; 2],
    /// The newest delivery time per destination, since jitter does not reorder.
    last_packet_stamps: HashMap<SocketAddr, Micros>,
    packet_buffer: Vec<u8>,
    last_socket_poll: Instant,
    /// The end of the last wait. Whatever is due by then is delivered in this turn.
    wall_time: Micros,
}

impl EmulatedSockets {
    fn wait_for_kernel(
        &mut self,
        earliest_end: Instant,
        mut deadline: Option<Instant>,
        ready: &mut Vec<Readiness>,
    ) -> io::Result<bool> {
        let stream_delivery = self.deliveries.peek().map(|Reverse((time, _))| *time);
        if let Some(time) =
            self.held_packets.iter().filter_map(HeldPackets::get_delivery_time).chain(stream_delivery).min()
        {
            let now = Instant::now();
            let delivery = now + Duration::from_micros(time.saturating_sub(read_wall_clock()));
            let end = deadline.map_or(delivery, |deadline| deadline.min(delivery)).max(earliest_end);
            deadline = Some(end);
            // Traffic is written at least `min_delay` before its delivery time. While some is held, which schedules
            // a wake-up anyway, the sockets need only be read once per `min_delay`.
            let min_delay = self.uplink.as_ref().map_or(Duration::ZERO, |uplink| uplink.min_delay);
            if min_delay >= MIN_DEFERRED_READ_DELAY {
                let end = self.kernel.limit_deadline(deadline, now).unwrap_or(end);
                let is_woken = self.kernel.sleep(end.min(self.last_socket_poll + min_delay) - now);
                let now = Instant::now();
                if now < self.last_socket_poll + min_delay * 7 / 8 {
                    return Ok(is_woken);
                }
                self.last_socket_poll = now;
                return Ok(is_woken | self.kernel.wait_for_readiness(now, Some(now), ready)?);
            }
        }
        let result = self.kernel.wait_for_readiness(earliest_end, deadline, ready);
        self.last_socket_poll = Instant::now();
        result
    }
}

impl Sockets for EmulatedSockets {
    fn get_kernel(&mut self) -> &mut KernelSockets {
        &mut self.kernel
    }

    fn read_stream(
        &mut self,
        token: Token,
        max_bytes: usize,
        consume: &mut dyn FnMut(&[u8]),
    ) -> io::Result<bool> {
        let stream = self.streams.entry(token).or_insert_with(|| Stream::new(self.site));
        if stream.reader.is_bypassed() {
            return self.kernel.read_stream(token, max_bytes, consume);
        }
        stream.reader.release_bytes(max_bytes, self.wall_time, consume)?;
        Ok(stream.poll_delivery(&mut self.kernel, token, self.wall_time, &mut self.deliveries))
    }

    fn write_stream(&mut self, token: Token, parts: &[IoSlice<'_>]) -> io::Result<usize> {
        let Some(uplink) = &mut self.uplink else { return self.kernel.write_stream(token, parts) };
        let stream = self.streams.entry(token).or_insert_with(|| Stream::new(self.site));
        // Only a dialer's first write precedes all reads.
        let is_connecting = stream.reader.is_stamped.is_none();
        let stamp_segment = |size| uplink.stamp_segment(size, is_connecting, read_wall_clock());
        stream.writer.write_parts(&mut self.kernel, token, parts, stamp_segment)
    }

    fn close_stream(&mut self, token: Token) {
        self.streams.remove(&token);
        self.last_packet_stamps.retain(|_, stamp| *stamp > self.wall_time);
        self.kernel.close_stream(token);
    }

    fn get_segment_bytes(&self, token: Token) -> io::Result<usize> {
        let size = self.kernel.get_segment_bytes(token)?;
        Ok(if self.uplink.is_some() { size.min(MAX_SEGMENT_BYTES) } else { size })
    }

    /// The kernel does not see the emulated loss, which is the same for streams and datagrams.
    fn read_stream_state(&self, token: Token) -> Option<StreamState> {
        self.kernel.read_stream_state(token).filter(|_| self.uplink.is_none())
    }

    fn queue_packets(&mut self, destination: SocketAddr, packets: &[u8], packet_bytes: usize) {
        let Some(uplink) = &mut self.uplink else {
            return self.kernel.queue_packets(destination, packets, packet_bytes);
        };
        let stamp = self.last_packet_stamps.entry(destination).or_default();
        *stamp =
            uplink.stamp_packets(packets.len() / packet_bytes, packet_bytes, read_wall_clock()).max(*stamp);
        let stamp = encode_stamp(self.site.as_ref(), *stamp, 1);
        self.packet_buffer.clear();
        for packet in packets.chunks_exact(packet_bytes).filter(|_| !uplink.draw_packet_loss()) {
            append_stamped_packet(&mut self.packet_buffer, packet, stamp);
        }
        self.kernel.queue_packets(destination, &self.packet_buffer, STAMP_BYTES + packet_bytes);
    }

    fn receive_packets(&mut self, queue: PacketQueue, max_bytes: usize, handle: &mut PacketHandler<'_>) {
        let held_packets = &mut self.held_packets[queue as usize];
        self.kernel.receive_packets(queue, max_bytes, &mut |source, packets, size| {
            if !held_packets.hold_packets(self.site.as_ref(), source, packets, size) {
                handle(source, packets, size);
            }
        });
        held_packets.release_packets(self.wall_time, max_bytes, handle);
    }

    fn wait_for_readiness(
        &mut self,
        earliest_end: Instant,
        deadline: Option<Instant>,
        ready: &mut Vec<Readiness>,
    ) -> io::Result<bool> {
        let is_woken = self.wait_for_kernel(earliest_end, deadline, ready)?;
        self.wall_time = read_wall_clock();
        for readiness in ready.iter_mut().filter(|readiness| readiness.is_readable) {
            let stream = self.streams.entry(readiness.token).or_insert_with(|| Stream::new(self.site));
            stream.reader.is_socket_readable = true;
            readiness.is_readable =
                stream.poll_delivery(&mut self.kernel, readiness.token, self.wall_time, &mut self.deliveries);
        }
        while let Some(&Reverse((time, token))) = self.deliveries.peek()
            && time <= self.wall_time
        {
            self.deliveries.pop();
            self.streams.entry(token).and_modify(|stream| stream.is_scheduled = false);
            ready.push(Readiness { token, is_readable: true, is_writable: false });
        }
        Ok(is_woken)
    }
}
