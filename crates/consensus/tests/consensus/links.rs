//! The network model: one ordered stream per pair and lane, or unordered datagrams.

use std::collections::BTreeMap;

use mojave_types::{Lane, Micros};
use rand::{Rng, RngExt};

const PACKET_BYTES: usize = 1500;

#[derive(Clone, Debug, Default)]
pub struct Links {
    pub one_way_delay: Micros,
    pub jitter: Micros,
    /// A lost packet stalls its stream for 1.5 round trips.
    pub packet_loss: f64,
    /// The probabilities that a whole message is dropped or delivered twice.
    pub drop_probability: f64,
    pub duplicate_probability: f64,
    pub is_unordered: bool,
    pub last_arrivals: BTreeMap<(usize, usize, Lane), Micros>,
}

impl Links {
    pub fn with_round_trip(round_trip: Micros) -> Self {
        Self { one_way_delay: round_trip / 2, jitter: round_trip / 20, ..Self::default() }
    }

    /// Returns the times at which a message of `byte_count` bytes arrives.
    pub fn schedule_arrivals(
        &mut self,
        stream: (usize, usize, Lane),
        byte_count: usize,
        now: Micros,
        rng: &mut impl Rng,
    ) -> Vec<Micros> {
        let copy_count = usize::from(!rng.random_bool(self.drop_probability))
            + usize::from(rng.random_bool(self.duplicate_probability));
        let stall_probability = 1.0 - (1.0 - self.packet_loss).powi(byte_count.div_ceil(PACKET_BYTES) as i32);
        let schedule_copy = |_| {
            let stall = u64::from(rng.random_bool(stall_probability)) * 3 * self.one_way_delay;
            let arrival = now + self.one_way_delay + rng.random_range(0..=self.jitter) + stall;
            let last_arrival = self.last_arrivals.entry(stream).or_default();
            *last_arrival = if self.is_unordered { arrival } else { arrival.max(*last_arrival) };
            *last_arrival
        };
        (0..copy_count).map(schedule_copy).collect()
    }
}
