//! The delay, the loss and the bandwidth of an emulated link.

use std::str::FromStr;
use std::time::Duration;

use mojave_types::{Micros, RateLimiter};
use serde::{Deserialize, Serialize};

const PACKET_BYTES: usize = 1500;
/// Of IP and TCP.
const HEADER_BYTES: usize = 52;
pub(super) const MAX_SEGMENT_BYTES: usize = PACKET_BYTES - HEADER_BYTES;
const RETRANSMISSION_ROUND_TRIPS: f64 = 1.5;
const MAX_RETRANSMISSIONS: i32 = 8;
const MAX_DELAY_MS: f64 = 60_000.0;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct LinkEmulation {
    pub rtt_ms: f64,
    /// The upper bound of a uniform addition to the round trip.
    pub jitter_ms: f64,
    /// The probability of losing each 1,500-byte packet, in each direction.
    pub loss_percent: f64,
    /// Caps what the process sends on all its connections and datagram paths together.
    pub link_mbit_s: Option<f64>,
}

impl LinkEmulation {
    fn validate(&self) -> Result<(), String> {
        for (name, value, minimum, limit) in [
            ("rtt_ms", self.rtt_ms, 0.0, MAX_DELAY_MS),
            ("jitter_ms", self.jitter_ms, 0.0, MAX_DELAY_MS),
            ("loss_percent", self.loss_percent, 0.0, 100.0),
            ("link_mbit_s", self.link_mbit_s.unwrap_or(1.0), 0.001, 1e6),
        ] {
            if !(minimum..=limit).contains(&value) {
                return Err(format!("{name} must be {minimum} to {limit}, got {value}"));
            }
        }
        Ok(())
    }

    /// Returns the one-way delay of a write of `byte_count` bytes, given two uniform samples from 0 to 1.
    fn compute_delay(&self, byte_count: usize, jitter_sample: f64, loss_sample: f64) -> Duration {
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
    fn compute_packet_delay(&self, jitter_sample: f64) -> Duration {
        Duration::from_secs_f64((self.rtt_ms + jitter_sample * self.jitter_ms) / 2000.0)
    }
}

/// The sending side of one process's link.
pub(super) struct Uplink {
    link: LinkEmulation,
    /// The shortest one-way delay.
    pub min_delay: Duration,
    /// The queue that all streams and datagrams share, in bytes.
    queue: Option<RateLimiter>,
}

impl Uplink {
    pub fn new(link: LinkEmulation) -> Result<Self, String> {
        link.validate()?;
        let queue = link.link_mbit_s.map(|mbit_s| RateLimiter::new((mbit_s * 1e6 / 8.0) as u64, 0));
        Ok(Self { link, min_delay: Duration::from_secs_f64(link.rtt_ms / 2000.0), queue })
    }

    /// Queues packets, and returns the time at which the last has been transmitted.
    fn transmit_packets(&mut self, packet_count: usize, payload_bytes: usize, wall_time: Micros) -> Micros {
        let Some(queue) = &mut self.queue else { return wall_time };
        queue.spend((payload_bytes + packet_count * HEADER_BYTES) as u64, wall_time);
        wall_time + queue.get_debt(wall_time)
    }

    /// Returns the delivery time of a write on a stream. A dialer's first also waits for the TCP handshake.
    pub fn stamp_segment(&mut self, byte_count: usize, is_connecting: bool, wall_time: Micros) -> Micros {
        let delay = self.link.compute_delay(byte_count + HEADER_BYTES, rand::random(), rand::random());
        let delay = if is_connecting { delay + 2 * self.min_delay } else { delay };
        self.transmit_packets(byte_count.div_ceil(MAX_SEGMENT_BYTES), byte_count, wall_time)
            + delay.as_micros() as Micros
    }

    /// Returns the delivery time of the datagrams of one write.
    pub fn stamp_packets(&mut self, packet_count: usize, packet_bytes: usize, wall_time: Micros) -> Micros {
        self.transmit_packets(packet_count, packet_count * packet_bytes, wall_time)
            + self.link.compute_packet_delay(rand::random()).as_micros() as Micros
    }

    pub fn draw_packet_loss(&self) -> bool {
        rand::random::<f64>() < self.link.loss_percent / 100.0
    }
}

impl std::fmt::Display for LinkEmulation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{},{},{}", self.rtt_ms, self.jitter_ms, self.loss_percent)?;
        self.link_mbit_s.map_or(Ok(()), |mbit_s| write!(formatter, ",{mbit_s}"))
    }
}

impl FromStr for LinkEmulation {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let values: Result<Vec<f64>, _> = text.splitn(4, ',').map(|value| value.trim().parse()).collect();
        let Ok(&[rtt_ms, jitter_ms, loss_percent, ref cap @ ..]) = values.as_deref() else {
            return Err(format!(
                "expected RTT_MS,JITTER_MS,LOSS_PERCENT[,MBIT_S] such as 50,5,0.5, got {text:?}"
            ));
        };
        let emulation = Self { rtt_ms, jitter_ms, loss_percent, link_mbit_s: cap.first().copied() };
        emulation.validate().map(|()| emulation)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LINK: LinkEmulation =
        LinkEmulation { rtt_ms: 50.0, jitter_ms: 10.0, loss_percent: 1.0, link_mbit_s: None };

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
        let uplink = Uplink::new(LINK).unwrap();
        assert!((700..1300).contains(&(0..100_000).filter(|_| uplink.draw_packet_loss()).count()));
    }

    #[test]
    fn streams_and_datagrams_share_one_queue() {
        // A packet of 1,500 bytes takes 1 ms.
        let mut uplink = Uplink::new("0,0,0,12".parse().unwrap()).unwrap();
        assert_eq!(uplink.stamp_segment(100 * MAX_SEGMENT_BYTES, false, 0), 100_000);
        assert_eq!(uplink.stamp_packets(2, MAX_SEGMENT_BYTES, 40_000), 102_000);
        assert_eq!(uplink.stamp_segment(MAX_SEGMENT_BYTES, false, 500_000), 501_000);
    }

    #[test]
    fn text_form_round_trips_and_is_validated() {
        for link in [LINK, LinkEmulation { link_mbit_s: Some(100.0), ..LINK }] {
            assert_eq!(link.to_string().parse(), Ok(link));
        }
        for text in ["50", "50,5,101", "-1,0,0", "NaN,0,0", "a,b,c", "50,5,0,0", "50,5,0,1,1"] {
            assert!(text.parse::<LinkEmulation>().is_err(), "{text}");
        }
    }
}
