//! The delay, the loss and the bandwidth of an emulated link.

use std::str::FromStr;
use std::time::Duration;

use mojave_flow::RateLimiter;
use mojave_types::Micros;

use super::site::{EmulatedSite, encode_stamp};

const PACKET_BYTES: usize = 1500;
/// Of IP and TCP.
const HEADER_BYTES: usize = 52;
pub(super) const MAX_SEGMENT_BYTES: usize = PACKET_BYTES - HEADER_BYTES;
/// In one-way trips.
const RETRANSMISSION_TRIP_COUNT: u32 = 3;
const MAX_RETRANSMISSIONS: i32 = 8;
pub(super) const MAX_DELAY_MS: f64 = 60_000.0;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct LinkEmulation {
    pub rtt_ms: f64,
    /// Adds the round trip between two sites, if the peer has one too.
    pub site: Option<EmulatedSite>,
    /// The upper bound of a uniform addition to the round trip.
    pub jitter_ms: f64,
    /// The probability of losing each 1,500-byte packet, in each direction.
    pub loss_percent: f64,
    /// Caps what the process sends on all its connections and datagram paths together.
    pub link_mbit_s: Option<f64>,
}

impl LinkEmulation {
    /// Returns the round trip to the most distant peer.
    pub fn get_max_rtt_ms(&self) -> f64 {
        self.rtt_ms + self.site.iter().flat_map(EmulatedSite::list_rtts_ms).fold(0.0, f64::max)
    }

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

    /// Returns the one-way trips that a write of `byte_count` bytes takes, given a uniform sample from 0 to 1.
    fn count_trips(&self, byte_count: usize, loss_sample: f64) -> u32 {
        let packet_count = byte_count.div_ceil(PACKET_BYTES) as i32;
        let loss = self.loss_percent / 100.0;
        // The write waits for k retransmissions if any of its packets is lost k times in a row.
        let retransmission_count = (1..=MAX_RETRANSMISSIONS)
            .take_while(|k| loss_sample < 1.0 - (1.0 - loss.powi(*k)).powi(packet_count))
            .count();
        1 + retransmission_count as u32 * RETRANSMISSION_TRIP_COUNT
    }

    /// Returns the delay of `trip_count` one-way trips, given a uniform sample from 0 to 1. It omits that between sites.
    fn compute_delay(&self, trip_count: u32, jitter_sample: f64) -> Duration {
        Duration::from_secs_f64(
            (f64::from(trip_count) * self.rtt_ms + jitter_sample * self.jitter_ms) / 2000.0,
        )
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

    /// Returns the stamp of a write on a stream. A dialer's first also waits for the TCP handshake.
    pub fn stamp_segment(&mut self, byte_count: usize, is_connecting: bool, wall_time: Micros) -> u64 {
        let trip_count =
            self.link.count_trips(byte_count + HEADER_BYTES, rand::random()) + 2 * u32::from(is_connecting);
        let time = self.transmit_packets(byte_count.div_ceil(MAX_SEGMENT_BYTES), byte_count, wall_time)
            + self.link.compute_delay(trip_count, rand::random()).as_micros() as Micros;
        encode_stamp(self.link.site.as_ref(), time, trip_count)
    }

    /// Returns the delivery time of the datagrams of one write, without the delay between sites.
    pub fn stamp_packets(&mut self, packet_count: usize, packet_bytes: usize, wall_time: Micros) -> Micros {
        self.transmit_packets(packet_count, packet_count * packet_bytes, wall_time)
            + self.link.compute_delay(1, rand::random()).as_micros() as Micros
    }

    pub fn draw_packet_loss(&self) -> bool {
        rand::random::<f64>() < self.link.loss_percent / 100.0
    }
}

impl std::fmt::Display for LinkEmulation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.site {
            Some(site) => site.fmt(formatter)?,
            None => self.rtt_ms.fmt(formatter)?,
        }
        write!(formatter, ",{},{}", self.jitter_ms, self.loss_percent)?;
        self.link_mbit_s.map_or(Ok(()), |mbit_s| write!(formatter, ",{mbit_s}"))
    }
}

impl FromStr for LinkEmulation {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut fields: Vec<&str> = text.splitn(4, ',').collect();
        let site = fields[0]
            .contains(['/', '@'])
            .then(|| std::mem::replace(&mut fields[0], "0").parse())
            .transpose()?;
        let values: Result<Vec<f64>, _> = fields.iter().map(|value| value.trim().parse()).collect();
        let Ok(&[rtt_ms, jitter_ms, loss_percent, ref cap @ ..]) = values.as_deref() else {
            return Err(format!(
                "expected RTT_MS,JITTER_MS,LOSS_PERCENT[,MBIT_S] such as 50,5,0.5, got {text:?}"
            ));
        };
        let emulation = Self { rtt_ms, site, jitter_ms, loss_percent, link_mbit_s: cap.first().copied() };
        emulation.validate().map(|()| emulation)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::emulation::site::decode_stamp;

    const LINK: LinkEmulation =
        LinkEmulation { rtt_ms: 50.0, site: None, jitter_ms: 10.0, loss_percent: 1.0, link_mbit_s: None };

    fn compute_delay_ms(byte_count: usize, jitter_sample: f64, loss_sample: f64) -> u128 {
        (LINK.compute_delay(LINK.count_trips(byte_count, loss_sample), jitter_sample).as_micros() + 500)
            / 1000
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
    fn the_receiver_adds_each_trip_from_the_site_of_the_sender() {
        let receiver: EmulatedSite = "2/40/90@0".parse().unwrap();
        let get_delivery_time = |sender: &str, is_connecting| {
            let stamp = Uplink::new(sender.parse().unwrap()).unwrap().stamp_segment(1, is_connecting, 7);
            decode_stamp(Some(&receiver), stamp)
        };
        assert_eq!(get_delivery_time("2/40/90@0,0,0", false), 1007);
        assert_eq!(get_delivery_time("90/60/2@2,0,0", false), 45_007);
        assert_eq!(get_delivery_time("40/2/60@1,0,0", true), 60_007);
        // The handshake and every retransmission.
        assert_eq!(get_delivery_time("40/2/60@1,0,100", true), 27 * 20_000 + 7);
    }

    #[test]
    fn text_form_round_trips_and_is_validated() {
        let site = EmulatedSite::new(1, &[40.0, 0.5]).ok();
        for link in [
            LINK,
            LinkEmulation { rtt_ms: 0.0, site, ..LINK },
            LinkEmulation { link_mbit_s: Some(100.0), ..LINK },
        ] {
            assert_eq!(link.to_string().parse(), Ok(link));
        }
        for text in [
            "50",
            "50,5,101",
            "-1,0,0",
            "NaN,0,0",
            "a,b,c",
            "50,5,0,0",
            "50,5,0,1,1",
            "1/2,0,0",
            "1/2@2,0,0",
            "1/-2@0,0,0",
        ] {
            assert!(text.parse::<LinkEmulation>().is_err(), "{text}");
        }
    }
}
