//! Two routes on a simulated network with a simulated clock. End 0 sends the frames that the tests measure.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use mojave_types::{ClientId, ShardId, ValidatorId, ValidatorIndex};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::cipher::Cipher;
use super::format::{Offer, StreamMessage};
use super::path::{Path, Workspace};
use super::route::Route;
use crate::event::Peer;
use crate::framing::decode_frames;
use crate::sockets::{PacketCounts, StreamState};

pub const PACKET_BYTES: usize = 1448;
/// The kernel's first two retransmission timeouts.
const STALL_DURATION: Duration = convert_ms(600);

pub const fn convert_ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub struct Conditions {
    pub one_way_delay: Duration,
    /// It reorders packets.
    pub max_jitter: Duration,
    pub loss: f64,
    /// It is only counted, and delays nothing.
    pub stream_loss: f64,
    /// Whether TCP delivers nothing.
    pub is_stream_down: bool,
    pub duplication: f64,
    pub max_packet_bytes: usize,
    /// The rate of each direction's bottleneck in bytes per second, and the delay above which its queue drops.
    pub bottleneck: (f64, Duration),
}

enum StreamItem {
    Frame(Vec<u8>),
    Message(StreamMessage),
}

impl StreamItem {
    fn count_bytes(&self) -> usize {
        match self {
            Self::Frame(bytes) | Self::Message(StreamMessage::Segment { bytes, .. }) => bytes.len(),
            Self::Message(StreamMessage::Offer(_)) => 0,
        }
    }
}

pub struct End {
    pub route: Route,
    /// It receives only the packets for this address, and sends from it.
    pub address: SocketAddr,
    /// With the time of their delivery.
    pub frames: Vec<(Instant, Vec<u8>)>,
    pub sent_packet_count: usize,
    pub overflow_count: usize,
    pub misdirected_bytes: usize,
    /// The frames and segments that it has sent over TCP.
    pub stream_item_count: usize,
    pub max_queue_delay: Duration,
    stream_counts: PacketCounts,
    bottleneck_free_at: Instant,
    incoming_stream: VecDeque<(Instant, StreamItem)>,
}

pub struct Simulation {
    pub ends: [End; 2],
    pub conditions: Conditions,
    pub now: Instant,
    pub rng: StdRng,
    /// By arrival time and order of sending: the index of the receiver, the source and the packet.
    packets: BTreeMap<(Instant, u64), (usize, SocketAddr, Vec<u8>)>,
    packet_count: u64,
    workspace: Workspace,
}

impl Simulation {
    /// Returns open paths with a round trip of twice `one_way_delay`.
    pub fn open(seed: u64, one_way_delay: Duration, is_second_a_client: bool) -> Self {
        let (secret, now) = (std::array::from_fn(|index| index as u8), Instant::now());
        let addresses = [1, 2].map(|host| SocketAddr::from(([192, 0, 2, host], 7000)));
        let ends = [0, 1].map(|index| {
            let offer = Offer { path_id: [index as u8; 8], window_bytes: 4 << 20, burst_bytes: 512 << 10 };
            let path = Path::new(Cipher::new(&secret, index == 0), PACKET_BYTES, offer, now);
            let validator = Peer::Validator(ValidatorId { shard: ShardId(0), index: ValidatorIndex(0) });
            let peer = if is_second_a_client && index == 0 { Peer::Client(ClientId(0)) } else { validator };
            let mut route = Route::new(path, offer.path_id, peer, addresses[1 - index]);
            route.destinations.extend((peer == validator).then_some(route.session_address));
            End {
                route,
                address: addresses[index],
                frames: Vec::new(),
                sent_packet_count: 0,
                overflow_count: 0,
                misdirected_bytes: 0,
                stream_item_count: 0,
                max_queue_delay: Duration::ZERO,
                stream_counts: PacketCounts::default(),
                bottleneck_free_at: now,
                incoming_stream: VecDeque::new(),
            }
        });
        let conditions = Conditions {
            one_way_delay,
            max_jitter: Duration::ZERO,
            loss: 0.0,
            stream_loss: 0.0,
            is_stream_down: false,
            duplication: 0.0,
            max_packet_bytes: PACKET_BYTES,
            bottleneck: (125e6, Duration::MAX),
        };
        let (packets, workspace) = Default::default();
        let rng = StdRng::seed_from_u64(seed);
        let mut simulation = Self { ends, conditions, now, rng, packets, packet_count: 0, workspace };
        simulation.run_for(7 * one_way_delay);
        assert!(simulation.is_open(0) && simulation.is_open(1));
        simulation.ends.iter_mut().for_each(|end| (end.sent_packet_count, end.stream_item_count) = (0, 0));
        simulation
    }

    pub fn is_open(&self, index: usize) -> bool {
        self.ends[index].route.path.prober.is_open()
    }

    fn write_stream(&mut self, index: usize, frame: Option<&[u8]>) {
        let messages = std::mem::take(&mut self.ends[index].route.path.stream_messages);
        let frame = frame.map(|frame| StreamItem::Frame(frame.to_vec()));
        for item in messages.into_iter().map(StreamItem::Message).chain(frame) {
            // TCP has stalls of its own.
            let delay = self.conditions.one_way_delay
                + self.conditions.max_jitter.mul_f64(100.0 * self.rng.random::<f64>());
            self.ends[index].stream_item_count += 1;
            let counts = &mut self.ends[index].stream_counts;
            counts.sent_count += u32::from(!self.conditions.is_stream_down);
            counts.lost_count += u32::from(
                self.conditions.stream_loss > 0.0 && self.rng.random_bool(self.conditions.stream_loss),
            );
            self.ends[1 - index].incoming_stream.push_back((self.now + delay, item));
        }
    }

    pub fn send_frame(&mut self, index: usize, frame: &[u8], is_urgent: bool) {
        let route = &mut self.ends[index].route;
        if route.prepare_frame(self.now) {
            return route.path.sender.queue_frame(frame, is_urgent);
        }
        let is_whole = !route.path.try_queue_segments(frame);
        self.write_stream(index, is_whole.then_some(frame));
    }

    /// Returns the packets that are due, with their destinations.
    pub fn take_packets(&mut self, index: usize) -> Vec<(SocketAddr, Vec<u8>)> {
        let mut packets = Vec::new();
        self.ends[index].route.send_packets(
            &mut self.workspace,
            self.now,
            &mut |destination, bytes, size| {
                assert!(size <= PACKET_BYTES && bytes.len() % size == 0);
                packets.extend(bytes.chunks(size).map(|packet| (destination, packet.to_vec())));
            },
        );
        packets
    }

    fn flush_end(&mut self, index: usize) {
        let in_flight = &self.ends[1 - index].incoming_stream;
        let state = StreamState {
            counts: self.ends[index].stream_counts,
            unacknowledged_bytes: in_flight.iter().map(|(_, item)| item.count_bytes()).sum(),
            is_stalled: in_flight.front().is_some_and(|(time, _)| *time + STALL_DURATION <= self.now),
        };
        self.ends[index].route.path.compare_loss(|| Some(state), self.now);
        for (destination, packet) in self.take_packets(index) {
            let Conditions { bottleneck: (rate, max_queue_delay), .. } = self.conditions;
            let is_misdirected = destination != self.ends[1 - index].address;
            let end = &mut self.ends[index];
            let queue_delay = end.bottleneck_free_at.duration_since(self.now);
            end.sent_packet_count += 1;
            end.overflow_count += usize::from(queue_delay > max_queue_delay);
            end.misdirected_bytes += if is_misdirected { packet.len() } else { 0 };
            if is_misdirected
                || queue_delay > max_queue_delay
                || packet.len() > self.conditions.max_packet_bytes
            {
                continue;
            }
            end.max_queue_delay = end.max_queue_delay.max(queue_delay);
            end.bottleneck_free_at =
                self.now + queue_delay + Duration::from_secs_f64(packet.len() as f64 / rate);
            let is_delivered = !self.rng.random_bool(self.conditions.loss);
            for _ in 0..u8::from(is_delivered) + u8::from(self.rng.random_bool(self.conditions.duplication)) {
                let delay =
                    self.conditions.one_way_delay + self.conditions.max_jitter.mul_f64(self.rng.random());
                self.packet_count += 1;
                self.packets.insert(
                    (end.bottleneck_free_at + delay, self.packet_count),
                    (1 - index, end.address, packet.clone()),
                );
            }
        }
        self.write_stream(index, None);
    }

    fn receive_input(&mut self) {
        let now = self.now;
        while let Some(entry) = self.packets.first_entry().filter(|entry| entry.key().0 <= now) {
            let (index, source, mut packet) = entry.remove();
            let End { route, frames, .. } = &mut self.ends[index];
            if let Some(sequence) =
                route.receive_packet(source, &mut packet, now).and_then(|reception| reception.completed_block)
            {
                let urgent =
                    route.path.receiver.get_urgent_frames(sequence, &mut self.workspace.coder).unwrap();
                decode_frames(urgent, usize::MAX, |frame| frames.push((now, frame.to_vec()))).unwrap();
            }
        }
        for End { route: Route { path, .. }, frames, incoming_stream, .. } in &mut self.ends {
            let mut deliver = |frame: &[u8]| frames.push((now, frame.to_vec()));
            while let Some((_, item)) =
                incoming_stream.pop_front_if(|(time, _)| *time <= now && !self.conditions.is_stream_down)
            {
                match item {
                    StreamItem::Message(message) => path.apply_message(message).unwrap(),
                    StreamItem::Frame(frame) => {
                        path.receiver.skip_frame(frame.len());
                        deliver(&frame);
                    }
                }
                path.deliver_frames((0, usize::MAX), &mut self.workspace, now, &mut deliver).unwrap();
            }
            path.deliver_frames((usize::MAX, usize::MAX), &mut self.workspace, now, &mut deliver).unwrap();
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end_time = self.now + duration;
        // The end of an outage of TCP leaves input that is due.
        self.receive_input();
        while self.now < end_time {
            (0..2).for_each(|index| self.flush_end(index));
            let list_times = |end: &End| {
                let arrival_time = end.incoming_stream.front().map(|(time, _)| *time);
                [end.route.get_deadline(), arrival_time.filter(|_| !self.conditions.is_stream_down)]
            };
            let times =
                self.ends.iter().flat_map(list_times).chain([self.packets.keys().next().map(|key| key.0)]);
            let next_time = times.flatten().fold(end_time, Instant::min);
            assert!(next_time > self.now, "a deadline outlasts its flush");
            self.now = next_time;
            self.receive_input();
        }
    }

    /// Sends `frame_count` frames from end 0, one per `interval`, and returns their sorted delays.
    pub fn measure_delays(
        &mut self,
        frame_bytes: usize,
        interval: Duration,
        frame_count: u32,
    ) -> Vec<Duration> {
        let start = self.now;
        for _ in 0..frame_count {
            self.send_frame(0, &vec![7; frame_bytes], false);
            self.run_for(interval);
        }
        while self.ends[1].frames.len() < frame_count as usize {
            assert!(self.now < start + Duration::from_hours(1), "frames are lost");
            self.run_for(interval);
        }
        let arrivals = (0..).zip(self.ends[1].frames.drain(..));
        let mut delays: Vec<_> =
            arrivals.map(|(number, (time, _))| time - (start + number * interval)).collect();
        delays.sort();
        delays
    }
}
