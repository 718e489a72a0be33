//! The simulated network: delay, reordering, duplication, loss and one-way partitions.

use std::collections::BTreeSet;

use mojave_types::Micros;
use rand::RngExt;
use rand_chacha::ChaCha20Rng;

use crate::agenda::NodeIndex;
use crate::scenario::Scenario;

pub struct Links {
    rng: ChaCha20Rng,
    base_delay: Micros,
    is_chaotic: bool,
    loss_probability: f64,
    /// Pairs of (sender, recipient) whose messages are lost.
    pub blocked: BTreeSet<(NodeIndex, NodeIndex)>,
    /// Nodes that exchange no messages with other nodes.
    pub isolated: BTreeSet<NodeIndex>,
}

impl Links {
    pub fn new(scenario: &Scenario, rng: ChaCha20Rng) -> Self {
        let Scenario { base_delay, is_chaotic, loss_probability, .. } = *scenario;
        let (blocked, isolated) = Default::default();
        Self { rng, base_delay, is_chaotic, loss_probability, blocked, isolated }
    }

    /// Ends loss and partitions. Delays stay as irregular as they were.
    pub fn heal(&mut self) {
        self.blocked.clear();
        self.isolated.clear();
        self.loss_probability = 0.0;
    }

    pub fn is_open(&self, sender: NodeIndex, recipient: NodeIndex) -> bool {
        !self.blocked.contains(&(sender, recipient))
            && !self.isolated.contains(&sender)
            && !self.isolated.contains(&recipient)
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
