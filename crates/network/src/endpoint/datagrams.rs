//! Sending and receiving frames on the datagram paths of data-lane sessions.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use mio::{Interest, Token};
use mojave_types::{Lane, Micros, ValidatorId};
use socket2::SockRef;

use super::receive::Handler;
use super::{DATAGRAM_TOKEN, Endpoint, Event, Peer};
use crate::clock::read_wall_clock;
use crate::datagram::{
    Cipher, DatagramSocket, MAX_WRITE_BYTES, MIN_PACKET_BYTES, Path, PathId, REPORT_DELAY, ReceiverState,
    SECRET_BYTES, read_path_id,
};
use crate::emulation::MAX_SEGMENT_BYTES;
use crate::framing::{FrameDecoder, LENGTH_BYTES, STAMP_BYTES, append_frame, clear_buffer, encode_stamp};

const EXPORTER_LABEL: &[u8] = b"EXPORTER-mojave-datagrams";
/// Peers are asked for parity for this long after a lost packet on any path.
const PARITY_LIFETIME: Duration = Duration::from_secs(20);
/// Bounds the time that one turn spends on datagrams.
const MAX_READS_PER_TURN: usize = 16;
/// On an emulated link, further writes are dropped while this many wait for their delivery time.
const MAX_HELD_WRITES: usize = 4096;

struct Route {
    path: Path,
    validator: ValidatorId,
    destination: SocketAddr,
    /// The frames of the next write, after room for a stamp if the link is emulated.
    write: Vec<u8>,
    /// Whether the path is in `dirty_paths`.
    is_dirty: bool,
    /// The newest emulated delivery time. Jitter does not reorder.
    last_stamp: Micros,
}

pub(super) struct Datagrams {
    socket: DatagramSocket,
    pub is_readable: bool,
    routes: HashMap<PathId, Route>,
    dirty_paths: Vec<PathId>,
    /// In order of time. An entry is obsolete unless its path still has that deadline.
    report_deadlines: VecDeque<(Instant, PathId)>,
    last_loss_at: Instant,
    /// By emulated delivery time and order of arrival.
    held_writes: BTreeMap<(Micros, u64), (ValidatorId, FrameDecoder)>,
    held_count: u64,
    send_buffer: Vec<u8>,
    receive_buffer: Vec<u8>,
}

impl Route {
    fn mark_dirty(&mut self, dirty_paths: &mut Vec<PathId>) {
        if !std::mem::replace(&mut self.is_dirty, true) {
            dirty_paths.push(self.path.get_id());
        }
    }
}

impl Datagrams {
    pub fn remove_path(&mut self, id: PathId) {
        self.routes.remove(&id);
    }

    pub fn get_report_deadline(&self) -> Option<Instant> {
        self.report_deadlines.front().map(|(deadline, _)| *deadline)
    }

    pub fn get_delivery_time(&self) -> Option<Micros> {
        self.held_writes.first_key_value().map(|((time, _), _)| *time)
    }

    /// Marks the paths whose report is due, and drops obsolete deadlines so that they cause no wake-up.
    fn poll_reports(&mut self, now: Instant) {
        while let Some(&(deadline, id)) = self.report_deadlines.front() {
            match self.routes.get_mut(&id).filter(|route| route.path.report_deadline == Some(deadline)) {
                Some(_) if deadline > now => return,
                Some(route) => route.mark_dirty(&mut self.dirty_paths),
                None => {}
            }
            self.report_deadlines.pop_front();
        }
    }
}

impl Endpoint {
    pub(super) fn bind_datagram_socket(&mut self, address: SocketAddr) -> io::Result<()> {
        let mut socket = DatagramSocket::bind(address)?;
        self.poller.get_registry().register(&mut socket.socket, DATAGRAM_TOKEN, Interest::READABLE)?;
        self.datagrams = Some(Datagrams {
            socket,
            is_readable: false,
            routes: HashMap::default(),
            dirty_paths: Vec::new(),
            report_deadlines: VecDeque::new(),
            last_loss_at: Instant::now(),
            held_writes: BTreeMap::new(),
            held_count: 0,
            send_buffer: Vec::new(),
            receive_buffer: vec![0; DatagramSocket::RECEIVE_BUFFER_BYTES],
        });
        Ok(())
    }

    /// Derives the path of a data-lane session whose handshake has completed. Packets go to the validator's address
    /// in genesis, and never to the source of a packet.
    pub(super) fn add_datagram_path(&mut self, token: Token, validator: ValidatorId) -> Option<()> {
        let (datagrams, session) = (self.datagrams.as_mut()?, self.sessions.get_mut(&token)?);
        let address = &self.network.get_validator(validator)?.address;
        let port = address.rsplit_once(':')?.1.parse().ok()?;
        let destination = address.parse().unwrap_or(SocketAddr::new(session.remote_address.ip(), port));
        let segment_bytes = SockRef::from(&session.connection.stream).tcp_mss().ok()? as usize;
        let packet_bytes = self.emulation.map_or(segment_bytes, |_| segment_bytes.min(MAX_SEGMENT_BYTES));
        if packet_bytes < MIN_PACKET_BYTES {
            return None;
        }
        let secret = session.connection.tls.export_keying_material([0; SECRET_BYTES], EXPORTER_LABEL, None);
        let path =
            Path::new(Cipher::new(&secret.ok()?, session.is_outbound()), packet_bytes, self.turn_start);
        let id = *session.path_id.insert(path.get_id());
        let route = Route { path, validator, destination, write: Vec::new(), is_dirty: false, last_stamp: 0 };
        datagrams.routes.insert(id, route);
        Some(())
    }

    /// Adds `frame` to the next write on the path to `validator`. Returns `None` if it must take its lane's stream.
    pub(super) fn queue_datagram_frame(
        &mut self,
        validator: ValidatorId,
        lane: Lane,
        frame: &[u8],
    ) -> Option<()> {
        let datagrams = self.datagrams.as_mut().filter(|_| lane != Lane::Bulk)?;
        let session = self.sessions.get(&self.links.get(&(validator, Lane::Data))?.active?)?;
        // A proposal must not overtake the batch that did not fit.
        if lane == Lane::Data && session.connection.count_unsent_bytes() > 0 {
            return None;
        }
        let route = datagrams.routes.get_mut(&session.path_id?)?;
        let capacity = route.path.compute_capacity(self.turn_start);
        let stamp_bytes = if self.emulation.is_some() { STAMP_BYTES } else { 0 };
        let offset = route.write.len().max(stamp_bytes);
        let fits = offset + LENGTH_BYTES + frame.len() <= capacity;
        if fits || route.path.has_due_packet(self.turn_start) {
            route.mark_dirty(&mut datagrams.dirty_paths);
        }
        fits.then(|| {
            route.write.resize(offset, 0);
            append_frame(&mut route.write, frame);
            self.statistics.datagram_frame_count += 1;
        })
    }

    /// Sends the queued writes, and the probes and reports that are due.
    pub(super) fn flush_datagrams(&mut self) {
        let (Some(datagrams), now) = (&mut self.datagrams, self.turn_start) else { return };
        datagrams.poll_reports(now);
        let state = ReceiverState {
            max_window_bytes: datagrams.socket.max_window_bytes,
            needs_parity: now.duration_since(datagrams.last_loss_at) < PARITY_LIFETIME,
        };
        for id in datagrams.dirty_paths.drain(..) {
            let Some(route) = datagrams.routes.get_mut(&id) else { continue };
            route.is_dirty = false;
            if let (Some(emulation), Some(stamp)) = (self.emulation, route.write.first_chunk_mut()) {
                let delay = emulation.compute_packet_delay(rand::random());
                route.last_stamp = route.last_stamp.max(read_wall_clock() + delay.as_micros() as Micros);
                *stamp = encode_stamp(route.last_stamp);
            }
            let packets = &mut datagrams.send_buffer;
            let packet_bytes = route.path.seal_packets(&route.write, state, now, packets);
            clear_buffer(&mut route.write);
            if let Some(emulation) = self.emulation {
                emulation.drop_packets(packets, packet_bytes, rand::random);
            }
            datagrams.socket.send_packets(route.destination, packets, packet_bytes);
        }
        datagrams.poll_reports(now);
    }

    pub(super) fn read_datagrams(&mut self, handle: &mut Handler<'_>) {
        let mut writes = Vec::new();
        let (Some(datagrams), now) = (&mut self.datagrams, self.turn_start) else { return };
        for _ in 0..MAX_READS_PER_TURN {
            if !datagrams.is_readable {
                break;
            }
            let (packets, has_more) = datagrams.socket.receive_packets(&mut datagrams.receive_buffer);
            datagrams.is_readable = has_more;
            for packet in packets {
                let Some(route) = read_path_id(packet).and_then(|id| datagrams.routes.get_mut(&id)) else {
                    continue;
                };
                let previous_deadline = route.path.report_deadline;
                let Some(reception) = route.path.receive_packet(packet, now) else { continue };
                match route.path.report_deadline.filter(|deadline| Some(*deadline) != previous_deadline) {
                    Some(deadline) if deadline == now + REPORT_DELAY => {
                        datagrams.report_deadlines.push_back((deadline, route.path.get_id()));
                    }
                    Some(_) => route.mark_dirty(&mut datagrams.dirty_paths),
                    None => {}
                }
                if reception.lost_packet_count > 0 {
                    datagrams.last_loss_at = now;
                    let total = &mut self.statistics.lost_packet_count;
                    *total = total.saturating_add(reception.lost_packet_count);
                }
                writes.extend(reception.write.map(|write| (route.validator, FrameDecoder::from(write))));
            }
        }
        let wall_time = self.network.genesis.is_test_network.then(read_wall_clock);
        let due_time = (wall_time.unwrap_or(0).saturating_add(1), 0);
        let due: Vec<_> = datagrams.held_writes.extract_if(..due_time, |_, _| true).collect();
        for (validator, mut decoder) in due.into_iter().map(|(_, write)| write).chain(writes) {
            if self.unreachable.contains(&validator) {
                continue;
            }
            let result = decoder.deliver_frames(MAX_WRITE_BYTES, wall_time, |bytes| {
                self.statistics.received_frame_count += 1;
                self.statistics.received_bytes += bytes.len() as u64;
                handle(Event::Frame { from: Peer::Validator(validator), bytes });
            });
            if let Ok(Some(time)) = result
                && datagrams.held_writes.len() < MAX_HELD_WRITES
            {
                datagrams.held_count += 1;
                datagrams.held_writes.insert((time, datagrams.held_count), (validator, decoder));
            }
        }
    }
}
