//! The simulated network: delay, reordering, duplication, loss and one-way partitions.

use std::collections::BTreeSet;

use mojave_types::Micros;
use rand::RngExt;
use rand_chacha::ChaCha20Rng;

use crate::agenda::NodeIndex;
use crate::scenario::{Scenario, Scheduler, Timers};

pub struct Links {
    rng: ChaCha20Rng,
    base_delay: Micros,
    is_chaotic: bool,
    loss_probability: f64,
    /// Pairs of (sender, recipient) whose messages are lost.
    pub blocked: BTreeSet<(NodeIndex, NodeIndex)>,
}

impl Links {
    pub fn new(scenario: &Scenario, mut rng: ChaCha20Rng) -> Self {
        // With zero timers every turn retransmits, so long delays would only multiply the messages in flight.
        let base_delay = if scenario.timers == Timers::Zero { 4000 } else { rng.random_range(8000..30_000) };
        let is_chaotic = scenario.scheduler == Scheduler::Chaotic;
        let loss_probability = if is_chaotic { [0.0, 0.01, 0.1][rng.random_range(0..3)] } else { 0.0 };
        Self { rng, base_delay, is_chaotic, loss_probability, blocked: BTreeSet::new() }
    }

    /// Ends loss and partitions. Delays stay as irregular as they were.
    pub fn heal(&mut self) {
        self.blocked.clear();
        self.loss_probability = 0.0;
    }

    fn draw_delay(&mut self) -> Micros {
        let factor = match self.rng.random_range(0..100) {
            _ if !self.is_chaotic => return self.base_delay + self.rng.random_range(0..self.base_delay / 5),
            0 => 40,
            1..8 => 8,
            _ => 2,
        };
        self.rng.random_range(1..self.base_delay * factor)
    }

    /// Returns the delay of each copy of a message that arrives: none, one or two.
    pub fn draw_deliveries(&mut self) -> impl Iterator<Item = Micros> + use<> {
        let first = (!self.rng.random_bool(self.loss_probability)).then(|| self.draw_delay());
        let duplicate = (self.is_chaotic && self.rng.random_bool(0.02)).then(|| 4 * self.draw_delay());
        first.into_iter().chain(duplicate)
    }
}
