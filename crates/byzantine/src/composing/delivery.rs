//! Rules that decide, for each kind of message, who receives it, when, how often and with which values. They also
//! cover the kinds that are added later.

use std::collections::BTreeMap;

use mojave_types::{Micros, ValidatorIndex, ValidatorSet};
use mojave_validator::PeerMessage;
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::kinds::{MessageKind, Service};
use super::variation::Variation;
use crate::sampling::{choose_one, draw_size};

const MAX_DELAY_STEP_COUNT: usize = 2048;
const MAX_GROWING_DELAY: Micros = 100_000_000;
const MAX_REPEAT_COUNT: usize = 16;
/// Repeating a larger message would only measure the link.
const MAX_REPEATED_BYTES: usize = 4096;

/// Which correct validators receive a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Audience {
    All,
    Victim,
    AllButVictim,
    Nobody,
}

impl Audience {
    pub fn select(self, correct: ValidatorSet, victim: ValidatorIndex) -> ValidatorSet {
        let is_selected = |index: &ValidatorIndex| match self {
            Self::All => true,
            Self::Victim => *index == victim,
            Self::AllButVictim => *index != victim,
            Self::Nobody => false,
        };
        correct.iter().filter(is_selected).collect()
    }
}

#[derive(Clone, Copy, Debug)]
enum Delay {
    Fixed {
        step_count: u64,
    },
    /// Each message waits this much longer than the previous one of its kind.
    Growing {
        percent: u64,
    },
}

#[derive(Debug)]
struct Rule {
    audience: Audience,
    delay: Delay,
    /// The further copies, and the steps between two.
    repeats: (u64, u64),
    /// `None` keeps the true values.
    variation: Option<Variation>,
    previous_delay: Micros,
}

/// The probability with which each dimension is altered for a kind.
#[derive(Clone, Copy, Debug)]
pub struct DeliveryTactics {
    seed: u64,
    groups_replies: bool,
    audience_probability: f64,
    delay_probability: f64,
    repeat_probability: f64,
    variation_probability: f64,
    /// In the order of `Service::ALL`. A quorum needs every correct validator only if all kinds of a service are withheld.
    service_audiences: [Audience; Service::ALL.len()],
}

impl DeliveryTactics {
    pub fn draw(rng: &mut impl Rng) -> Self {
        use Audience::*;
        let withholding_probability = choose_one(&[0.0, 0.5, 1.0], rng);
        Self {
            service_audiences: Service::ALL.map(|_| match rng.random_bool(withholding_probability) {
                true => choose_one(&[Nobody, Nobody, Nobody, AllButVictim], rng),
                false => All,
            }),
            seed: rng.random(),
            groups_replies: rng.random(),
            audience_probability: choose_one(&[0.0, 0.2, 0.5], rng),
            delay_probability: choose_one(&[0.0, 0.2, 0.5], rng),
            repeat_probability: choose_one(&[0.0, 0.5, 1.0], rng),
            variation_probability: choose_one(&[0.0, 0.5, 1.0, 1.0], rng),
        }
    }

    fn draw_rule(&self, kind: MessageKind) -> Rule {
        use Audience::*;
        let rng = &mut ChaCha8Rng::seed_from_u64(self.seed);
        rng.set_stream(kind.0.into());
        let audience = choose_one(&[Victim, AllButVictim, Nobody], rng);
        let delays = [
            Delay::Fixed { step_count: draw_size(MAX_DELAY_STEP_COUNT, rng) as u64 },
            Delay::Growing { percent: choose_one(&[2, 5, 10, 20, 100], rng) },
        ];
        let delay = choose_one(&delays, rng);
        // Requests time out, so the timing of replies matters most.
        let delay_probability = if kind == MessageKind::REPLY { 0.8 } else { self.delay_probability };
        let repeats = (draw_size(MAX_REPEAT_COUNT, rng) as u64, draw_size(32, rng) as u64);
        Rule {
            audience: if rng.random_bool(self.audience_probability) { audience } else { All },
            delay: if rng.random_bool(delay_probability) { delay } else { Delay::Fixed { step_count: 0 } },
            repeats: if rng.random_bool(self.repeat_probability) { repeats } else { (0, 0) },
            variation: rng.random_bool(self.variation_probability).then(|| Variation::draw(rng)),
            previous_delay: 0,
        }
    }
}

/// The rules of one phase.
pub struct DeliveryRules {
    tactics: DeliveryTactics,
    rules: BTreeMap<MessageKind, Rule>,
}

impl DeliveryRules {
    pub fn new(tactics: DeliveryTactics) -> Self {
        Self { tactics, rules: BTreeMap::new() }
    }

    fn get_rule(&mut self, message: &PeerMessage) -> &mut Rule {
        self.rules.entry(MessageKind::classify(message, self.tactics.groups_replies)).or_insert_with_key(
            |kind| {
                let rule = self.tactics.draw_rule(*kind);
                tracing::info!(?kind, ?rule, "drew a delivery rule");
                rule
            },
        )
    }

    pub fn find_variation(&mut self, message: &PeerMessage) -> Option<&mut Variation> {
        self.get_rule(message).variation.as_mut()
    }

    /// Returns the audience of `message`, and the delay of each copy.
    pub fn plan_delivery(&mut self, message: &PeerMessage, step_interval: Micros) -> (Audience, Vec<Micros>) {
        let service_audience = Service::classify(message)
            .map(|service| self.tactics.service_audiences[service as usize])
            .filter(|audience| *audience != Audience::All);
        let rule = self.get_rule(message);
        let delay = match rule.delay {
            Delay::Fixed { step_count } => step_count * step_interval,
            Delay::Growing { percent } => (rule.previous_delay * (100 + percent) / 100)
                .clamp(step_interval, MAX_GROWING_DELAY.max(step_interval)),
        };
        rule.previous_delay = delay;
        let Rule { audience, repeats: (repeat_count, step_count), .. } = *rule;
        let is_small = || borsh::object_length(message).is_ok_and(|size| size <= MAX_REPEATED_BYTES);
        let repeat_count = if repeat_count > 0 && is_small() { repeat_count } else { 0 };
        let delays = (0..=repeat_count).map(|index| delay + index * step_count * step_interval);
        (service_audience.unwrap_or(audience), delays.collect())
    }
}
