//! The connections between the client and the validators, as the link emulation models them.

use std::collections::BTreeMap;

use mojave_types::{Micros, ValidatorId};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha12Rng;

const PACKET_BYTES: usize = 1500;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Direction {
    ToValidator,
    ToClient,
}

/// By default, every write takes exactly the one-way delay.
pub struct Links {
    /// Per packet. A loss delays its write, and all later ones on that connection, by 1.5 round trips.
    pub loss_probability: f64,
    /// Whether the first write on a connection waits for two round trips.
    pub needs_handshakes: bool,
    arrival_times: BTreeMap<(ValidatorId, Direction), Micros>,
    rng: ChaCha12Rng,
}

impl Links {
    pub fn new(seed: u64) -> Self {
        Self {
            loss_probability: 0.0,
            needs_handshakes: false,
            arrival_times: BTreeMap::new(),
            rng: ChaCha12Rng::seed_from_u64(seed),
        }
    }

    /// Returns when a write of `byte_count` bytes arrives.
    pub fn transmit(
        &mut self,
        link: (ValidatorId, Direction),
        byte_count: usize,
        one_way_delay: Micros,
        now: Micros,
    ) -> Micros {
        if self.loss_probability == 0.0 && !self.needs_handshakes {
            return now + one_way_delay;
        }
        let is_lost =
            (0..byte_count.div_ceil(PACKET_BYTES)).any(|_| self.rng.random_bool(self.loss_probability));
        let needs_handshake = self.needs_handshakes && link.1 == Direction::ToValidator;
        let first_arrival = now + 5 * one_way_delay * u64::from(needs_handshake);
        let arrival = self.arrival_times.entry(link).or_insert(first_arrival);
        *arrival = (now + one_way_delay * if is_lost { 4 } else { 1 }).max(*arrival);
        *arrival
    }
}
