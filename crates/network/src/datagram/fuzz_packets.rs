//! The fuzz target of a datagram path, whose peer has the key and seals any plaintext.

use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::encode;
use mojave_types::fuzzing::FuzzTarget;

use super::cipher::{Cipher, PREFIX_BYTES, SECRET_BYTES, TAG_BYTES};
use super::fragments::MAX_WRITE_BYTES;
use super::path::{MIN_PACKET_BYTES, Path, ReceiverState};

pub const DATAGRAMS: FuzzTarget = FuzzTarget { build_samples, check_input };

const SECRET: [u8; SECRET_BYTES] = [1; SECRET_BYTES];
const STATE: ReceiverState = ReceiverState { max_window_bytes: 512 << 10, needs_parity: true };

/// An input is a sequence of these.
#[derive(BorshSerialize, BorshDeserialize)]
enum Action {
    ReceivePlaintext(Vec<u8>),
    ReceiveUnsealed(Vec<u8>),
    LosePackets(u8),
    SendBytes(u16),
    WaitMilliseconds(u16),
}

fn seal_plaintext(peer: &mut Cipher, plaintext: &[u8]) -> Vec<u8> {
    let mut packet = [&[0; PREFIX_BYTES], plaintext, &[0; TAG_BYTES]].concat();
    peer.seal_packet(&mut packet);
    packet
}

/// Returns inputs with the packets of one write each, of which the first is lost.
fn build_samples() -> Vec<Vec<u8>> {
    let build_sample = |write_bytes| {
        let (now, mut packets, mut cipher) = (Instant::now(), Vec::new(), Cipher::new(&SECRET, false));
        let mut sender = Path::new(Cipher::new(&SECRET, true), MIN_PACKET_BYTES, now);
        let packet_bytes = sender.seal_packets(&vec![7; write_bytes], STATE, now, &mut packets);
        let mut actions = vec![Action::SendBytes(0), Action::WaitMilliseconds(50), Action::LosePackets(1)];
        let plaintexts =
            packets.chunks_mut(packet_bytes).skip(1).filter_map(|packet| cipher.open_packet(packet));
        actions.extend(plaintexts.map(|(_, plaintext)| Action::ReceivePlaintext(plaintext.to_vec())));
        actions.extend([Action::ReceiveUnsealed(vec![1; 64]), Action::SendBytes(3000)]);
        actions.iter().flat_map(encode).collect()
    };
    [10, 2500].map(build_sample).into()
}

fn check_input(mut input: &[u8]) -> bool {
    let (mut now, mut has_write, mut peer) = (Instant::now(), false, Cipher::new(&SECRET, true));
    let mut path = Path::new(Cipher::new(&SECRET, false), MIN_PACKET_BYTES, now);
    while let Ok(action) = Action::deserialize(&mut input) {
        match action {
            Action::ReceivePlaintext(plaintext) => {
                let mut packet = seal_plaintext(&mut peer, &plaintext);
                if let Some(write) =
                    path.receive_packet(&mut packet.clone(), now).and_then(|reception| reception.write)
                {
                    assert!((1..=MAX_WRITE_BYTES).contains(&write.len()));
                    has_write = true;
                }
                assert!(path.receive_packet(&mut packet, now).is_none(), "a replayed packet is accepted");
            }
            Action::ReceiveUnsealed(mut packet) => {
                assert!(path.receive_packet(&mut packet, now).is_none(), "a forged packet is accepted")
            }
            Action::LosePackets(count) => (0..count).for_each(|_| drop(seal_plaintext(&mut peer, &[]))),
            Action::SendBytes(byte_count) => {
                let write = vec![0; path.compute_capacity(now).min(byte_count.into())];
                assert!(path.seal_packets(&write, STATE, now, &mut Vec::new()) <= MIN_PACKET_BYTES);
            }
            Action::WaitMilliseconds(duration_ms) => now += Duration::from_millis(duration_ms.into()),
        }
    }
    has_write
}

#[test]
fn mutated_packets_deliver_only_bounded_writes_once() {
    DATAGRAMS.check_seeded_inputs(20_000);
}
