//! What successive messages of one kind tell each recipient.

use std::collections::{BTreeMap, VecDeque};

use mojave_types::{ValidatorId, ValidatorSet};
use mojave_validator::PeerMessage;
use rand::{Rng, RngExt};

use super::distortion::Distortion;
use super::observations::{Observations, push_bounded};
use crate::sampling::{choose_one, draw_size};

const MAX_STALE_AGE: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Version {
    True,
    Distorted(Distortion),
    /// The message of this kind that was sent `age` messages earlier, with its signatures.
    Stale {
        age: usize,
    },
}

/// Each recipient gets the versions of a cycle in turn.
#[derive(Debug)]
pub struct Variation {
    /// For the victim, and for the others.
    cycles: [Vec<Version>; 2],
    sent_counts: BTreeMap<ValidatorId, usize>,
    /// Newest last.
    earlier_messages: VecDeque<PeerMessage>,
}

fn draw_cycle(rng: &mut impl Rng) -> Vec<Version> {
    let length = choose_one(&[1, 2, 2, 2, 3, 7], rng);
    let draw_version = |_| match rng.random_range(0..8) {
        0 => Version::Stale { age: draw_size(MAX_STALE_AGE, rng) },
        1 | 2 => Version::True,
        _ => Version::Distorted(Distortion::draw(rng)),
    };
    (0..length).map(draw_version).collect()
}

impl Variation {
    pub fn draw(rng: &mut impl Rng) -> Self {
        let victim_cycle = draw_cycle(rng);
        let other_cycle = if rng.random() { victim_cycle.clone() } else { draw_cycle(rng) };
        Self {
            cycles: [victim_cycle, other_cycle],
            sent_counts: BTreeMap::new(),
            earlier_messages: VecDeque::new(),
        }
    }

    /// Returns what the recipients `to` in the shard of `victim` get instead of `message`.
    pub fn vary_message(
        &mut self,
        message: PeerMessage,
        to: ValidatorSet,
        victim: ValidatorId,
        observations: &Observations,
    ) -> Vec<(ValidatorSet, PeerMessage)> {
        let mut groups: Vec<(ValidatorSet, Version)> = Vec::new();
        for index in to.iter() {
            let cycle = &self.cycles[usize::from(index != victim.index)];
            let sent_count = self.sent_counts.entry(ValidatorId { index, ..victim }).or_default();
            let version = cycle[*sent_count % cycle.len()];
            *sent_count += 1;
            match groups.iter_mut().find(|(_, other)| *other == version) {
                Some((recipients, _)) => _ = recipients.insert(index),
                None => groups.push((ValidatorSet::from_iter([index]), version)),
            }
        }
        let create_message = |version| match version {
            Version::True => message.clone(),
            Version::Stale { age } => {
                let index = self.earlier_messages.len().saturating_sub(age);
                self.earlier_messages.get(index).unwrap_or(&message).clone()
            }
            Version::Distorted(distortion) => {
                let mut message = message.clone();
                distortion.alter_message(&mut message, observations);
                message
            }
        };
        let messages = groups.into_iter().map(|(to, version)| (to, create_message(version))).collect();
        push_bounded(&mut self.earlier_messages, message, MAX_STALE_AGE);
        messages
    }
}
