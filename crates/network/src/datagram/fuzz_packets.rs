//! The fuzz target of a datagram path, whose peer has the key and seals any plaintext.

use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::encode;
use mojave_types::fuzzing::FuzzTarget;

use super::cipher::{Cipher, PREFIX_BYTES, SECRET_BYTES, TAG_BYTES};
use super::format::{Body, MIN_PACKET_BYTES, MissingBlock, Offer, Report, Status, StreamMessage};
use super::path::{Path, Workspace};

pub const DATAGRAMS: FuzzTarget = FuzzTarget { build_samples, check_input };

const SECRET: [u8; SECRET_BYTES] = [1; SECRET_BYTES];
const OFFER: Offer = Offer { path_id: [2; 8], window_bytes: 64 << 10, burst_bytes: 64 << 10 };
const MAX_FRAME_BYTES: usize = 4000;

/// An input is a sequence of these.
#[derive(BorshSerialize, BorshDeserialize)]
enum Action {
    ReceivePlaintext(Vec<u8>),
    ReceiveUnsealed(Vec<u8>),
    ReceiveMessage(StreamMessage),
    LosePackets(u8),
    /// The peer answers a probe, whose challenge an input cannot guess.
    OpenPath,
    SendFrame {
        byte_count: u16,
        is_urgent: bool,
    },
    WaitMilliseconds(u16),
}

fn seal_plaintext(peer: &mut Cipher, plaintext: &[u8]) -> Vec<u8> {
    let mut packet = [&[0; PREFIX_BYTES], plaintext, &[0; TAG_BYTES]].concat();
    peer.seal_packet(&mut packet);
    packet
}

fn open_path(path: &mut Path, now: Instant) {
    let challenge = path.prober.start_probe(now);
    path.prober.apply_response(challenge, now);
}

/// Returns inputs with the packets of one block each, of which the first is lost, and then a repair and a segment.
fn build_samples() -> Vec<Vec<u8>> {
    let build_sample = |frame_bytes| {
        let (now, mut cipher) = (Instant::now(), Cipher::new(&SECRET, false));
        let mut peer = Path::new(Cipher::new(&SECRET, true), MIN_PACKET_BYTES, OFFER, now);
        peer.apply_message(StreamMessage::Offer(OFFER)).expect("the first offer is valid");
        open_path(&mut peer, now);
        peer.sender.queue_frame(b"vote", true);
        peer.sender.queue_frame(&vec![7; frame_bytes], false);
        let mut actions = vec![Action::ReceiveMessage(StreamMessage::Offer(OFFER)), Action::OpenPath];
        actions.extend([Action::SendFrame { byte_count: 3000, is_urgent: false }, Action::LosePackets(1)]);
        peer.send_packets(&mut Workspace::default(), now, &mut |_, packets, packet_bytes| {
            for packet in packets.to_vec().chunks_mut(packet_bytes).skip(1) {
                actions.extend(
                    cipher.open_packet(packet).map(|(_, bytes)| Action::ReceivePlaintext(bytes.to_vec())),
                );
            }
        });
        let missing_blocks = vec![MissingBlock { sequence: 0, received_bits: 1 }];
        let report = Report { end_number: 5, lost_count: 4, ..Report::default() };
        let status =
            Body::Status(Status { challenge: Some(1), response: Some(2), end_sequence: 3, missing_blocks });
        let segment =
            StreamMessage::Segment { offset: frame_bytes as u64 + 4, next_sequence: 2, bytes: vec![0; 4] };
        actions.extend([Action::WaitMilliseconds(50), Action::ReceivePlaintext(encode(&(report, status)))]);
        actions.extend([Action::ReceiveMessage(segment), Action::ReceiveUnsealed(vec![1; 64])]);
        actions.extend([500; 5].map(Action::WaitMilliseconds));
        actions.iter().flat_map(encode).collect()
    };
    [10, 1200].map(build_sample).into()
}

fn check_input(mut input: &[u8]) -> bool {
    let (mut now, mut has_frame, mut peer) = (Instant::now(), false, Cipher::new(&SECRET, true));
    let mut path = Path::new(Cipher::new(&SECRET, false), MIN_PACKET_BYTES, OFFER, now);
    let mut workspace = Workspace::default();
    while let Ok(action) = Action::deserialize(&mut input) {
        match action {
            Action::ReceivePlaintext(plaintext) => {
                let mut packet = seal_plaintext(&mut peer, &plaintext);
                let reception = path.receive_packet(&mut packet.clone(), now);
                if let Some(sequence) = reception.and_then(|reception| reception.completed_block) {
                    path.receiver.get_urgent_frames(sequence, &mut workspace.coder);
                }
                assert!(path.receive_packet(&mut packet, now).is_none(), "a replayed packet is accepted");
            }
            Action::ReceiveUnsealed(mut packet) => {
                assert!(path.receive_packet(&mut packet, now).is_none(), "a forged packet is accepted")
            }
            Action::ReceiveMessage(message) => drop(path.apply_message(message)),
            Action::LosePackets(count) => (0..count).for_each(|_| drop(seal_plaintext(&mut peer, &[]))),
            Action::OpenPath if path.has_peer_offer() => open_path(&mut path, now),
            Action::SendFrame { byte_count, is_urgent } if path.prober.is_open() => {
                path.sender.queue_frame(&vec![0; byte_count.into()], is_urgent)
            }
            Action::OpenPath | Action::SendFrame { .. } => {}
            Action::WaitMilliseconds(duration_ms) => now += Duration::from_millis(duration_ms.into()),
        }
        let result = path.deliver_frames((usize::MAX, MAX_FRAME_BYTES), &mut workspace, now, &mut |frame| {
            assert!(frame.len() <= MAX_FRAME_BYTES);
            has_frame = true;
        });
        if result.is_err() {
            break;
        }
        assert!(
            path.receiver.count_buffered_bytes() <= 2 * OFFER.window_bytes as usize + MAX_FRAME_BYTES + 8
        );
        path.send_packets(&mut workspace, now, &mut |_, _, packet_bytes| {
            assert!(packet_bytes <= MIN_PACKET_BYTES)
        });
        assert!(path.get_deadline().is_none_or(|deadline| deadline > now), "a deadline outlasts its flush");
    }
    has_frame
}

#[test]
fn mutated_packets_deliver_only_bounded_frames_and_take_bounded_memory() {
    DATAGRAMS.check_seeded_inputs(20_000);
}
