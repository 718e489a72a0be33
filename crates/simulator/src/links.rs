//! The simulated network: delay, reordering, duplication, loss, limited bandwidth and one-way partitions.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use mojave_byzantine::MessageKind;
use mojave_types::Micros;
use mojave_validator::PeerMessage;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::fault::NodeIndex;
use crate::scenario::Scenario;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Direction {
    Sent,
    Received,
}

/// One queue for everything that a node sends to other nodes, or receives from them.
#[derive(Default)]
pub struct Bottleneck {
    pub bytes_per_second: u64,
    idle_at: Micros,
}

/// Some kinds of messages that a node sends during `period` leave it only at the end of that.
#[derive(Debug)]
pub struct Hold {
    pub period: Range<Micros>,
    /// It selects one to four quarters of the kinds. Without it, the replies to fetches are held.
    pub seed: Option<u64>,
    /// If set, the period of each kind starts with its first message, and so meets every step of a peer's recovery.
    pub release_times: Option<BTreeMap<MessageKind, Micros>>,
}

impl Hold {
    pub fn compute_delay(&mut self, message: &PeerMessage, now: Micros) -> Micros {
        let kind = MessageKind::classify(message, self.seed.is_none());
        let is_selected = |seed: u64| {
            ChaCha20Rng::seed_from_u64(seed ^ u64::from(kind.0)).random_ratio(1 + (seed % 4) as u32, 4)
        };
        if now < self.period.start || !self.seed.map_or(kind == MessageKind::REPLY, is_selected) {
            return 0;
        }
        let Range { start, end } = self.period;
        let times = self.release_times.as_mut();
        times.map_or(end, |times| *times.entry(kind).or_insert(now + end - start)).saturating_sub(now)
    }

    /// Returns when the last message that was held so far leaves.
    pub fn get_release_time(&self) -> Micros {
        self.release_times.iter().flat_map(BTreeMap::values).copied().fold(self.period.end, Micros::max)
    }
}

pub struct Links {
    rng: ChaCha20Rng,
    base_delay: Micros,
    is_chaotic: bool,
    loss_probability: f64,
    /// If set, it replaces `base_delay` between clients and nodes.
    pub client_delay: Option<Micros>,
    /// Pairs of (sender, recipient) whose messages are lost.
    pub blocked: BTreeSet<(NodeIndex, NodeIndex)>,
    /// Nodes that exchange no messages with other nodes.
    pub isolated: BTreeSet<NodeIndex>,
    pub holds: BTreeMap<NodeIndex, Hold>,
    /// Other nodes have unlimited bandwidth.
    pub bottlenecks: BTreeMap<(NodeIndex, Direction), Bottleneck>,
}

impl Links {
    pub fn new(scenario: &Scenario, rng: ChaCha20Rng) -> Self {
        let Scenario { base_delay, is_chaotic, loss_probability, .. } = *scenario;
        let (blocked, isolated, bottlenecks) = Default::default();
        Self {
            rng,
            base_delay,
            is_chaotic,
            loss_probability,
            client_delay: None,
            blocked,
            isolated,
            holds: BTreeMap::new(),
            bottlenecks,
        }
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

    /// Returns how long a frame of `byte_count` bytes waits for bandwidth.
    pub fn queue_frame(
        &mut self,
        sender: NodeIndex,
        recipient: NodeIndex,
        byte_count: usize,
        now: Micros,
    ) -> Micros {
        let mut time = now;
        for key in [(sender, Direction::Sent), (recipient, Direction::Received)] {
            if let Some(queue) = self.bottlenecks.get_mut(&key) {
                time = queue.idle_at.max(time) + byte_count as u64 * 1_000_000 / queue.bytes_per_second;
                queue.idle_at = time;
            }
        }
        time - now
    }

    fn draw_delay(&mut self, base_delay: Micros) -> Micros {
        let factor = match self.rng.random_range(0..100) {
            _ if !self.is_chaotic => return base_delay + self.rng.random_range(0..base_delay / 5),
            0 => 40,
            1..8 => 8,
            _ => 2,
        };
        self.rng.random_range(1..base_delay * factor)
    }

    /// Returns the delay of each copy of a message that arrives: none, one or two.
    pub fn draw_deliveries(&mut self) -> impl Iterator<Item = Micros> + use<> {
        self.draw_copies(self.base_delay)
    }

    /// Like [`Self::draw_deliveries`], for a message from or to a client.
    pub fn draw_client_deliveries(&mut self) -> impl Iterator<Item = Micros> + use<> {
        self.draw_copies(self.client_delay.unwrap_or(self.base_delay))
    }

    fn draw_copies(&mut self, base_delay: Micros) -> impl Iterator<Item = Micros> + use<> {
        let first = (!self.rng.random_bool(self.loss_probability)).then(|| self.draw_delay(base_delay));
        let duplicate =
            (self.is_chaotic && self.rng.random_bool(0.02)).then(|| 4 * self.draw_delay(base_delay));
        first.into_iter().chain(duplicate)
    }
}
