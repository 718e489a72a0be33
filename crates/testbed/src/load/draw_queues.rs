//! The wallets of a workload in the order in which a draw admits them.

use std::sync::atomic::{AtomicUsize, Ordering};

use mojave_types::{Draw, Micros};
use rand::{Rng, RngExt};
use rayon::prelude::*;

use super::traffic::{Actor, TrafficModel};

/// A larger population is represented by its busiest wallets. Ranking one takes about 150 ns.
const MAX_QUEUED_FANS: u32 = 8_000_000;
/// A block's ledger time can precede the sending of its requests by a round or two.
const LEDGER_TIME_LAG_MS: i64 = 250;
/// A fan orders within this time of its admission.
const FAN_REACTION_MS: i64 = 500;

/// Pairs of an admission time, in milliseconds from the start of the load, and an index. They ascend.
type Queue = Vec<(i32, u32)>;

pub struct DrawQueue {
    fans: Queue,
    bots: Queue,
    /// The index in `bots` of the first one that has not ordered since its admission.
    next_bot_index: AtomicUsize,
}

fn count_admitted(queue: &Queue, time_ms: i64) -> usize {
    queue.partition_point(|(admitted_at_ms, _)| i64::from(*admitted_at_ms) <= time_ms)
}

fn convert_to_ledger_time_ms(time_s: f64) -> i64 {
    (time_s * 1000.0) as i64 - LEDGER_TIME_LAG_MS
}

impl DrawQueue {
    /// `draw` is one of `draw_count` in the workload. This process has every `part_count`-th bot from `part_index` on.
    pub fn new(
        model: &TrafficModel,
        (draw, draw_count): (&Draw, usize),
        started_at: Micros,
        (part_index, part_count): (usize, usize),
    ) -> Self {
        let build_queue = |indexes: Vec<u32>, to_actor: fn(u32) -> Actor| {
            let pair_with_time = |index| {
                let time_ms = draw.compute_admission_time_ms(model.get_account(to_actor(index)), 0);
                (time_ms.saturating_sub(started_at / 1000) as i32, index)
            };
            let mut queue: Queue = indexes.into_par_iter().map(pair_with_time).collect();
            queue.par_sort_unstable();
            queue
        };
        let fan_count = model.workload.population.wallets.min(MAX_QUEUED_FANS / draw_count as u32);
        let bot_indexes = (part_index as u32..model.workload.count_bot_accounts()).step_by(part_count);
        Self {
            fans: build_queue((0..fan_count).collect(), Actor::Wallet),
            bots: build_queue(bot_indexes.collect(), Actor::Bot),
            next_bot_index: AtomicUsize::new(0),
        }
    }

    /// Returns the rank of a wallet that has just been admitted at `time_s`, or else of the last one that was.
    pub fn choose_fan(&self, time_s: f64, rng: &mut impl Rng) -> Option<u32> {
        let time_ms = convert_to_ledger_time_ms(time_s);
        let end = count_admitted(&self.fans, time_ms);
        if end == 0 || end == self.fans.len() {
            return None;
        }
        let start = count_admitted(&self.fans, time_ms - FAN_REACTION_MS).min(end - 1);
        Some(self.fans[rng.random_range(start..end)].1)
    }

    /// Returns each bot once, as soon as it is admitted.
    pub fn take_admitted_bot(&self, time_s: f64) -> Option<u32> {
        let end = count_admitted(&self.bots, convert_to_ledger_time_ms(time_s));
        let advance = |index| (index < end).then_some(index + 1);
        let index = self.next_bot_index.fetch_update(Ordering::Relaxed, Ordering::Relaxed, advance).ok()?;
        Some(self.bots[index].1)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use mojave_types::{DrawSchedule, DrawSeed, Height};

    use super::*;
    use crate::workload::Workload;

    #[test]
    fn fans_have_just_been_admitted_and_each_bot_orders_once_it_is() {
        let text = include_str!("../../../../workloads/stadium-draw.toml");
        let text = text.replace("6_000_000", "60_000").replace("250_000", "2500");
        let model = TrafficModel::new(&Workload::parse(&text).unwrap());
        let draw = Draw {
            event: model.population.get_promoter_event(0).unwrap().0,
            revision: 1,
            schedule: DrawSchedule { closes_at_ms: 119_000, starts_at_ms: 119_000, ends_at_ms: 160_000 },
            seed: Some(DrawSeed { value: Default::default(), closing_height: Height(1), shares: Vec::new() }),
        };
        let queue = DrawQueue::new(&model, (&draw, 1), 100_000_000, (0, 1));
        let get_time_ms = |actor| draw.compute_admission_time_ms(model.get_account(actor), 0);
        assert_eq!(queue.choose_fan(19.0, &mut rand::rng()), None);
        for _ in 0..1000 {
            let fan = Actor::Wallet(queue.choose_fan(30.0, &mut rand::rng()).unwrap());
            assert!((129_250..=129_750).contains(&get_time_ms(fan)));
        }
        let taken: Vec<_> = std::iter::from_fn(|| queue.take_admitted_bot(30.0)).collect();
        let expected: BTreeSet<_> =
            (0..2500).filter(|index| get_time_ms(Actor::Bot(*index)) <= 129_750).collect();
        assert!(expected.len() > 500 && taken.len() == expected.len());
        assert_eq!(BTreeSet::from_iter(taken), expected);
    }
}
