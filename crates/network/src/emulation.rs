//! The delay model of emulated wide-area links.
//!
//! The sender writes at once and stamps each write with its delivery time, and the receiver holds the frames until
//! then. The stamp is wall-clock time, so both ends must share a clock.

use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

const PACKET_BYTES: usize = 1500;
/// The TCP payload of such a packet.
pub(crate) const MAX_SEGMENT_BYTES: usize = PACKET_BYTES - 52;
const RETRANSMISSION_ROUND_TRIPS: f64 = 1.5;
const MAX_RETRANSMISSIONS: i32 = 8;
/// One for TCP and one for TLS.
const HANDSHAKE_ROUND_TRIPS: f64 = 2.0;
const MAX_DELAY_MS: f64 = 60_000.0;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct LinkEmulation {
    pub rtt_ms: f64,
    /// The upper bound of a uniform addition to the round trip.
    pub jitter_ms: f64,
    /// The probability of losing each 1,500-byte packet, in each direction.
    pub loss_percent: f64,
}

impl LinkEmulation {
    pub(crate) fn validate(&self) -> Result<(), String> {
        for (name, value, limit) in [
            ("rtt_ms", self.rtt_ms, MAX_DELAY_MS),
            ("jitter_ms", self.jitter_ms, MAX_DELAY_MS),
            ("loss_percent", self.loss_percent, 100.0),
        ] {
            if !(0.0..=limit).contains(&value) {
                return Err(format!("{name} must be 0 to {limit}, got {value}"));
            }
        }
        Ok(())
    }

    /// Returns the shortest one-way delay.
    pub(crate) fn get_min_delay(&self) -> Duration {
        Duration::from_secs_f64(self.rtt_ms / 2000.0)
    }

    /// Returns the time from a dial to the first write.
    pub(crate) fn get_handshake_delay(&self) -> Duration {
        Duration::from_secs_f64(HANDSHAKE_ROUND_TRIPS * self.rtt_ms / 1000.0)
    }

    /// Returns the one-way delay of a write of `byte_count` bytes, given two uniform samples from 0 to 1.
    pub(crate) fn compute_delay(&self, byte_count: usize, jitter_sample: f64, loss_sample: f64) -> Duration {
        let packet_count = byte_count.div_ceil(PACKET_BYTES) as i32;
        let loss = self.loss_percent / 100.0;
        // The write waits for k retransmissions if any of its packets is lost k times in a row.
        let retransmission_count = (1..=MAX_RETRANSMISSIONS)
            .take_while(|k| loss_sample < 1.0 - (1.0 - loss.powi(*k)).powi(packet_count))
            .count();
        let stall_ms = retransmission_count as f64 * RETRANSMISSION_ROUND_TRIPS * self.rtt_ms;
        self.compute_packet_delay(jitter_sample) + Duration::from_secs_f64(stall_ms / 1000.0)
    }

    /// Returns the one-way delay of a packet that is not lost, given a uniform sample from 0 to 1.
    pub(crate) fn compute_packet_delay(&self, jitter_sample: f64) -> Duration {
        Duration::from_secs_f64((self.rtt_ms + jitter_sample * self.jitter_ms) / 2000.0)
    }

    /// Removes the lost datagrams from `packets`, given a source of uniform samples from 0 to 1.
    pub(crate) fn drop_packets(
        &self,
        packets: &mut Vec<u8>,
        packet_bytes: usize,
        mut sample: impl FnMut() -> f64,
    ) {
        for offset in (0..packets.len()).step_by(packet_bytes).rev() {
            if sample() < self.loss_percent / 100.0 {
                packets.drain(offset..offset + packet_bytes);
            }
        }
    }
}

impl std::fmt::Display for LinkEmulation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{},{},{}", self.rtt_ms, self.jitter_ms, self.loss_percent)
    }
}

impl FromStr for LinkEmulation {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let values: Result<Vec<f64>, _> = text.split(',').map(|value| value.trim().parse()).collect();
        let Ok(&[rtt_ms, jitter_ms, loss_percent]) = values.as_deref() else {
            return Err(format!("expected RTT_MS,JITTER_MS,LOSS_PERCENT such as 50,5,0.5, got {text:?}"));
        };
        let emulation = Self { rtt_ms, jitter_ms, loss_percent };
        emulation.validate().map(|()| emulation)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LINK: LinkEmulation = LinkEmulation { rtt_ms: 50.0, jitter_ms: 10.0, loss_percent: 1.0 };

    fn compute_delay_ms(byte_count: usize, jitter_sample: f64, loss_sample: f64) -> u128 {
        (LINK.compute_delay(byte_count, jitter_sample, loss_sample).as_micros() + 500) / 1000
    }

    #[test]
    fn each_direction_has_half_the_round_trip_and_half_the_jitter() {
        assert_eq!(compute_delay_ms(100, 0.0, 0.5), 25);
        assert_eq!(compute_delay_ms(100, 1.0, 0.5), 30);
    }

    #[test]
    fn loss_is_per_packet_and_costs_one_and_a_half_round_trips() {
        assert_eq!(compute_delay_ms(1500, 0.0, 0.009), 100);
        assert_eq!(compute_delay_ms(1500, 0.0, 0.011), 25);
        assert_eq!(compute_delay_ms(1501, 0.0, 0.011), 100);
        assert_eq!(compute_delay_ms(1500, 0.0, 0.00009), 175);
    }

    #[test]
    fn each_datagram_is_lost_independently() {
        let (mut packets, mut samples) = (vec![1, 1, 2, 2, 3, 3], [0.011, 0.009, 0.5].into_iter());
        LINK.drop_packets(&mut packets, 2, || samples.next().unwrap());
        assert_eq!(packets, [1, 1, 3, 3]);
    }

    #[test]
    fn text_form_round_trips_and_is_validated() {
        assert_eq!(LINK.to_string().parse(), Ok(LINK));
        for text in ["50", "50,5,101", "-1,0,0", "NaN,0,0", "a,b,c"] {
            assert!(text.parse::<LinkEmulation>().is_err(), "{text}");
        }
    }
}
