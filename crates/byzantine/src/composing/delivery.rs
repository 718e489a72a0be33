//! Rules that decide, for each kind of message, who receives it, when, how often and with which values. They also
//! cover the kinds that are added later.

use std::collections::BTreeMap;

use mojave_types::{Micros, ValidatorIndex, ValidatorSet};
use mojave_validator::PeerMessage;
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::extremes::Extreme;
use super::kinds::MessageKind;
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
    /// Successive messages to one recipient alternate between these. `None` keeps the true values.
    extremes: [Option<Extreme>; 2],
    previous_delay: Micros,
    /// The recipients whose next message has the second of `extremes`.
    odd_recipients: ValidatorSet,
}

/// The probability with which each dimension is altered for a kind.
#[derive(Clone, Copy, Debug)]
pub struct DeliveryTactics {
    seed: u64,
    groups_replies: bool,
    audience_probability: f64,
    delay_probability: f64,
    repeat_probability: f64,
    extreme_probability: f64,
}

impl DeliveryTactics {
    pub fn draw(rng: &mut impl Rng) -> Self {
        Self {
            seed: rng.random(),
            groups_replies: rng.random(),
            audience_probability: choose_one(&[0.0, 0.2, 0.5], rng),
            delay_probability: choose_one(&[0.0, 0.2, 0.5], rng),
            repeat_probability: choose_one(&[0.0, 0.5, 1.0], rng),
            extreme_probability: choose_one(&[0.0, 0.5, 1.0], rng),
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
        let extremes =
            [(); 2].map(|()| choose_one(&[None, Some(Extreme::Lowest), Some(Extreme::Highest)], rng));
        Rule {
            audience: if rng.random_bool(self.audience_probability) { audience } else { All },
            delay: if rng.random_bool(delay_probability) { delay } else { Delay::Fixed { step_count: 0 } },
            repeats: if rng.random_bool(self.repeat_probability) { repeats } else { (0, 0) },
            extremes: if rng.random_bool(self.extreme_probability) { extremes } else { [None; 2] },
            previous_delay: 0,
            odd_recipients: ValidatorSet::default(),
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

    /// Divides the recipients `to` by the values that they get in `message`.
    pub fn assign_extremes(
        &mut self,
        message: &PeerMessage,
        to: ValidatorSet,
    ) -> [(ValidatorSet, Option<Extreme>); 2] {
        let rule = self.get_rule(message);
        let odd = rule.odd_recipients.0;
        rule.odd_recipients.0 ^= to.0;
        [(ValidatorSet(to.0 & !odd), rule.extremes[0]), (ValidatorSet(to.0 & odd), rule.extremes[1])]
    }

    /// Returns the audience of `message`, and the delay of each copy.
    pub fn plan_delivery(&mut self, message: &PeerMessage, step_interval: Micros) -> (Audience, Vec<Micros>) {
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
        (audience, (0..=repeat_count).map(|index| delay + index * step_count * step_interval).collect())
    }
}
