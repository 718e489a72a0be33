//! Packet protection: AES-128-GCM under keys exported from a TLS session, and the replay window.
//!
//! A packet is its receiver's path id, the packet number, the ciphertext and the tag. The id and the number are the associated
//! data, and the number is the nonce. Each direction and each epoch of packet numbers has a key of its own.

use ring::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce};
use ring::hkdf::{HKDF_SHA256, Prk};

/// The secrets of the dialer's and the listener's packets.
pub(super) const SECRET_BYTES: usize = 32 + 32;
pub(super) const PREFIX_BYTES: usize = 16;
pub(super) const TAG_BYTES: usize = 16;
/// Half of the confidentiality limit that RFC 9001 sets for AES-GCM.
const PACKETS_PER_EPOCH: u64 = 1 << 22;

pub(super) type PathId = [u8; 8];

pub(super) fn read_path_id(packet: &[u8]) -> Option<PathId> {
    packet.first_chunk().copied()
}

fn derive_key(secret: &Prk, epoch: u64) -> LessSafeKey {
    let information: [&[u8]; 1] = [&epoch.to_le_bytes()];
    LessSafeKey::new(secret.expand(&information, &AES_128_GCM).expect("HKDF can output 16 bytes").into())
}

fn build_nonce(number: u64) -> Nonce {
    let mut nonce = [0; NONCE_LEN];
    nonce[..8].copy_from_slice(&number.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}

struct Direction {
    secret: Prk,
    epoch: u64,
    key: LessSafeKey,
    /// The highest packet number plus one.
    end_number: u64,
}

impl Direction {
    fn new(secret: &[u8]) -> Self {
        let secret = Prk::new_less_safe(HKDF_SHA256, secret);
        Self { key: derive_key(&secret, 0), secret, epoch: 0, end_number: 0 }
    }
}

pub(super) struct Cipher {
    /// The id that the peer has offered. Nothing is sent before it is known.
    pub peer_path_id: Option<PathId>,
    sending: Direction,
    receiving: Direction,
    /// Bit i tells whether packet `receiving.end_number - 1 - i` has arrived. Older packets are dropped.
    received_bits: u128,
    received_count: u64,
}

impl Cipher {
    pub fn new(secret: &[u8; SECRET_BYTES], is_dialer: bool) -> Self {
        let (dialer, listener) = (Direction::new(&secret[..32]), Direction::new(&secret[32..]));
        let (sending, receiving) = if is_dialer { (dialer, listener) } else { (listener, dialer) };
        Self { peer_path_id: None, sending, receiving, received_bits: 0, received_count: 0 }
    }

    pub fn get_next_number(&self) -> u64 {
        self.sending.end_number
    }

    /// Returns the highest received packet number plus one, and how many packets have arrived.
    pub fn count_received(&self) -> (u64, u64) {
        (self.receiving.end_number, self.received_count)
    }

    /// Encrypts what lies between the first `PREFIX_BYTES` and the last `TAG_BYTES` of `packet`, and fills both.
    pub fn seal_packet(&mut self, packet: &mut [u8]) {
        let direction = &mut self.sending;
        let number = direction.end_number;
        direction.end_number += 1;
        if number / PACKETS_PER_EPOCH != direction.epoch {
            direction.epoch = number / PACKETS_PER_EPOCH;
            direction.key = derive_key(&direction.secret, direction.epoch);
        }
        let (prefix, rest) = packet.split_at_mut(PREFIX_BYTES);
        let (body, tag) = rest.split_at_mut(rest.len() - TAG_BYTES);
        prefix[..8].copy_from_slice(&self.peer_path_id.unwrap_or_default());
        prefix[8..].copy_from_slice(&number.to_le_bytes());
        let result = direction.key.seal_in_place_separate_tag(build_nonce(number), Aad::from(&*prefix), body);
        tag.copy_from_slice(result.expect("a packet is far below the size limit of AES-GCM").as_ref());
    }

    /// Returns the number and the plaintext of an authentic packet that has not arrived before.
    pub fn open_packet<'a>(&mut self, packet: &'a mut [u8]) -> Option<(u64, &'a [u8])> {
        let direction = &mut self.receiving;
        let (prefix, body) = packet.split_first_chunk_mut::<PREFIX_BYTES>()?;
        let number = u64::from_le_bytes(*prefix.last_chunk()?);
        let end_number = direction.end_number.max(number.checked_add(1)?);
        let shift = |bits: u128, distance: u64| bits.checked_shl(distance.try_into().ok()?);
        let received_bits = shift(self.received_bits, end_number - direction.end_number).unwrap_or(0);
        let bit = shift(1, end_number - 1 - number).filter(|bit| received_bits & bit == 0)?;

        let epoch = number / PACKETS_PER_EPOCH;
        let other_key = (epoch != direction.epoch).then(|| derive_key(&direction.secret, epoch));
        let key = other_key.as_ref().unwrap_or(&direction.key);
        let plaintext = key.open_in_place(build_nonce(number), Aad::from(&*prefix), body).ok()?;
        if let Some(key) = other_key.filter(|_| epoch > direction.epoch) {
            (direction.epoch, direction.key) = (epoch, key);
        }
        direction.end_number = end_number;
        self.received_bits = received_bits | bit;
        self.received_count += 1;
        Some((number, plaintext))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_ciphers() -> (Cipher, Cipher) {
        let secret = std::array::from_fn(|index| index as u8);
        (Cipher::new(&secret, true), Cipher::new(&secret, false))
    }

    fn seal_packet(cipher: &mut Cipher) -> [u8; 40] {
        let mut packet = [7; 40];
        cipher.seal_packet(&mut packet);
        packet
    }

    #[test]
    fn altered_truncated_reflected_and_replayed_packets_are_dropped() {
        let (mut sender, mut receiver) = create_ciphers();
        let packet = seal_packet(&mut sender);
        assert_ne!(packet[PREFIX_BYTES..][..8], [7; 8]);
        for index in 0..packet.len() {
            let mut altered = packet;
            altered[index] ^= 0x80;
            assert_eq!(receiver.open_packet(&mut altered), None);
            altered = packet;
            assert_eq!(receiver.open_packet(&mut altered[..index]), None);
        }
        assert_eq!(sender.open_packet(&mut packet.clone()), None);
        assert_eq!(receiver.open_packet(&mut packet.clone()), Some((0, &[7; 8][..])));
        assert_eq!(receiver.open_packet(&mut packet.clone()), None);
    }

    #[test]
    fn replay_window_admits_128_reordered_packets_across_a_key_change() {
        let (mut sender, mut receiver) = create_ciphers();
        sender.sending.end_number = PACKETS_PER_EPOCH - 150;
        let packets: Vec<_> = (0..200).map(|_| seal_packet(&mut sender)).collect();
        let deliveries = packets.iter().rev().chain(&packets);
        assert_eq!(
            deliveries.filter(|packet| receiver.open_packet(&mut { **packet }).is_some()).count(),
            128
        );
        assert_eq!((sender.sending.epoch, receiver.receiving.epoch), (1, 1));
    }
}
