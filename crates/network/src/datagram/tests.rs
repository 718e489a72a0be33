//! Two paths, with the test as the network and the clock.

use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use super::cipher::Cipher;
use super::fragments::MAX_WRITE_BYTES;
use super::path::{Path, ReceiverState};
use super::window;

const STATE: ReceiverState = ReceiverState { max_window_bytes: 512 << 10, needs_parity: true };
const PACKET_BYTES: usize = 1448;

struct Pair {
    sender: Path,
    receiver: Path,
    now: Instant,
}

fn seal_packets(path: &mut Path, write: &[u8], state: ReceiverState, now: Instant) -> Vec<Vec<u8>> {
    let mut packets = Vec::new();
    let packet_bytes = path.seal_packets(write, state, now, &mut packets);
    assert!(packet_bytes <= PACKET_BYTES);
    packets.chunks(packet_bytes).map(Vec::from).collect()
}

impl Pair {
    fn open() -> Self {
        let (secret, now) = (std::array::from_fn(|index| index as u8), Instant::now());
        let [sender, receiver] =
            [true, false].map(|is_dialer| Path::new(Cipher::new(&secret, is_dialer), PACKET_BYTES, now));
        let mut pair = Self { sender, receiver, now };
        assert!(pair.sender.has_due_packet(now) && pair.sender.compute_capacity(now) == 0);
        pair.transmit(&[], |_| {});
        pair.send_report(STATE);
        assert_eq!(pair.sender.compute_capacity(now), window::INITIAL_WINDOW_BYTES);
        pair
    }

    /// Sends `write`, lets `disturb` edit its packets, and returns what is delivered.
    fn transmit(&mut self, write: &[u8], disturb: impl FnOnce(&mut Vec<Vec<u8>>)) -> Vec<Vec<u8>> {
        let mut packets = seal_packets(&mut self.sender, write, STATE, self.now);
        disturb(&mut packets);
        packets
            .iter_mut()
            .filter_map(|packet| self.receiver.receive_packet(packet, self.now)?.write.map(Vec::from))
            .collect()
    }

    fn send_report(&mut self, state: ReceiverState) {
        for mut packet in seal_packets(&mut self.receiver, &[], state, self.now) {
            assert!(self.sender.receive_packet(&mut packet, self.now).is_some());
        }
    }
}

#[test]
fn write_survives_one_loss_reordering_and_duplication_and_is_delivered_once() {
    let (mut pair, mut rng) = (Pair::open(), StdRng::seed_from_u64(1));
    for size in [1, 200, 1387, 1388, 2774, 11_096, 11_097, 30_000, MAX_WRITE_BYTES].repeat(50) {
        let write: Vec<u8> = (0..size).map(|_| rng.random()).collect();
        let delivered = pair.transmit(&write, |packets| {
            packets.remove(rng.random_range(0..packets.len()));
            packets.extend_from_within(..);
            packets.shuffle(&mut rng);
        });
        assert!(delivered == [write], "size {size}");
    }
}

#[test]
fn burst_is_repaired_up_to_the_parity_count() {
    let mut pair = Pair::open();
    let write: Vec<u8> = (0..30_000).map(|offset| (offset % 251) as u8).collect();
    assert!(pair.transmit(&write, |packets| drop(packets.drain(5..8))) == [write.clone()]);
    assert!(pair.transmit(&write, |packets| drop(packets.drain(5..9))).is_empty());
}

#[test]
fn parity_is_sent_only_on_request() {
    let mut pair = Pair::open();
    pair.transmit(b"vote", |packets| assert_eq!(packets.len(), 2));
    pair.send_report(ReceiverState { needs_parity: false, ..STATE });
    assert_eq!(pair.transmit(b"vote", |packets| assert_eq!(packets.len(), 1)), [b"vote"]);
}

#[test]
fn unreported_writes_fill_the_window_and_then_close_it_until_a_probe_arrives() {
    let mut pair = Pair::open();
    (0..2).for_each(|_| drop(pair.transmit(&[0; 32 << 10], Vec::clear)));
    assert!(pair.sender.compute_capacity(pair.now) == 0 && pair.sender.window.is_open());
    pair.now += Duration::from_secs(1);
    assert!(pair.sender.compute_capacity(pair.now) == 0 && !pair.sender.window.is_open());
    pair.now += Duration::from_secs(1);
    assert!(pair.sender.has_due_packet(pair.now));
    pair.transmit(&[], |_| {});
    assert!(pair.receiver.has_due_packet(pair.now));
    pair.send_report(STATE);
    assert_eq!(pair.sender.compute_capacity(pair.now), window::INITIAL_WINDOW_BYTES);
}

#[test]
fn report_timeout_and_destination_follow_the_answered_probe() {
    let (mut pair, round_trip) = (Pair::open(), Duration::from_secs(60));
    pair.transmit(b"vote", Vec::clear);
    pair.now += round_trip;
    assert_eq!(pair.sender.compute_capacity(pair.now), 0);
    for index in 0..4 {
        pair.now += round_trip / 3;
        pair.transmit(&[], |packets| packets.truncate(usize::from(index == 1)));
        assert_eq!(pair.sender.get_probe_index(), index);
    }
    pair.now += round_trip / 3;
    for _ in 0..3 {
        pair.send_report(STATE);
        pair.transmit(b"vote", |_| {});
        pair.now += round_trip;
        assert!(pair.sender.compute_capacity(pair.now) > 0 && pair.sender.get_probe_index() == 1);
    }
    assert_eq!(pair.sender.compute_capacity(pair.now + 2 * round_trip), 0);
}

#[test]
fn window_stays_open_under_light_loss_and_closes_under_heavy_loss() {
    for (loss_probability, is_open) in [(0.02, true), (0.3, false)] {
        let (mut pair, mut rng) = (Pair::open(), StdRng::seed_from_u64(2));
        for _ in 0..1000 {
            pair.transmit(&[0; 8000], |packets| packets.retain(|_| !rng.random_bool(loss_probability)));
            pair.send_report(STATE);
        }
        assert_eq!(pair.sender.compute_capacity(pair.now) >= 16_000, is_open, "{loss_probability}");
    }
}

#[test]
fn window_closes_when_the_mtu_shrinks_although_small_writes_arrive() {
    let mut pair = Pair::open();
    for _ in 0..4 {
        assert!(pair.sender.window.is_open());
        for size in [2700, 100, 900, 100, 100] {
            let delivered =
                pair.transmit(&vec![0; size], |packets| packets.retain(|packet| packet.len() < 1300));
            assert_eq!(delivered.is_empty(), size == 2700);
            pair.send_report(STATE);
        }
    }
    assert!(!pair.sender.window.is_open());
}

#[test]
fn frame_and_datagram_format_is_pinned() {
    let (mut pair, mut frames) = (Pair::open(), Vec::new());
    [&b"vote"[..], &[7; 1400]].iter().for_each(|frame| crate::framing::append_frame(&mut frames, frame));
    let mut lines = vec![format!("frames {}", hex::encode(&frames))];
    pair.transmit(&frames, |packets| {
        lines.extend(packets.iter().map(|packet| format!("packet {}", hex::encode(packet))));
    });
    let reports = seal_packets(&mut pair.receiver, &[], STATE, pair.now);
    lines.push(format!("report {}", hex::encode(reports.concat())));
    mojave_fixtures::assert_fixture("frames-and-datagrams", lines);
}
