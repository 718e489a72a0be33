//! Shares, debts and the bound in bytes.

use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::{Capacity, FairClass, FairQueue, PacedQueue};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Class {
    Weighted(u32),
    Credential(u32),
    Connection(u32, u32),
}

use Class::{Connection, Credential, Weighted};

impl FairClass for Class {
    fn get_parent(&self) -> Option<Self> {
        match *self {
            Connection(credential, _) => Some(Credential(credential)),
            Weighted(_) | Credential(_) => None,
        }
    }

    fn get_weight(&self) -> u32 {
        if let Weighted(weight) = *self { weight } else { 1 }
    }
}

/// Keeps one job of each class queued, and charges its cost after the pop. Asserts each class's percentage of the total.
fn assert_shares(costs: &[(Class, u64)], expected_percents: &[u64]) {
    let mut queue = FairQueue::new(100, usize::MAX);
    let mut totals = vec![0; costs.len()];
    for (index, (class, _)) in costs.iter().enumerate() {
        queue.push(*class, index, 1, 1);
    }
    while totals.iter().sum::<u64>() < 2_000_000 {
        let (class, index) = queue.pop().unwrap();
        queue.charge(&class, costs[index].1 - 1);
        totals[index] += costs[index].1;
        queue.push(class, index, 1, 1);
    }
    let percents: Vec<_> = totals.iter().map(|total| (total + 10_000) / 20_000).collect();
    assert_eq!(percents, expected_percents);
}

#[test]
fn shares_follow_the_weights_whatever_a_job_costs() {
    assert_shares(&[(Weighted(1), 5000), (Weighted(2), 7), (Weighted(7), 300)], &[10, 20, 70]);
}

#[test]
fn more_connections_do_not_raise_the_share_of_a_credential() {
    let mut costs = vec![(Connection(0, 0), 20)];
    costs.extend((0..5).map(|connection| (Connection(1, connection), 10 + 400 * u64::from(connection))));
    assert_shares(&costs, &[50, 10, 10, 10, 10, 10]);
}

#[test]
fn class_in_any_debt_is_served_when_it_is_alone() {
    let mut queue = FairQueue::new(1, 100);
    for job in 0..3 {
        queue.push(Connection(0, 0), job, 1, u64::MAX);
    }
    queue.charge(&Connection(0, 0), u64::MAX);
    assert_eq!(std::iter::from_fn(|| queue.pop()).map(|(_, job)| job).collect::<Vec<_>>(), [0, 1, 2]);
}

#[test]
fn new_class_waits_for_one_turn_of_a_flood() {
    let mut queue = FairQueue::new(10, 10_000);
    for class in std::iter::repeat_n(Credential(0), 1000).chain([Credential(1)]) {
        queue.push(class, (), 1, 10);
    }
    assert_eq!(std::iter::from_fn(|| queue.pop()).position(|(class, _)| class == Credential(1)), Some(1));
}

#[test]
fn full_queue_drops_the_newest_job_of_the_longest_class() {
    let mut queue = FairQueue::new(1, 100);
    assert!((0..10).all(|job| queue.push(Connection(0, 0), job, 10, 1).is_empty()));
    assert_eq!(queue.push(Connection(0, 0), 10, 10, 1), [(Connection(0, 0), 10)]);
    assert_eq!(queue.push(Connection(0, 1), 11, 5, 1), [(Connection(0, 0), 9)]);
    assert_eq!(queue.push(Connection(1, 0), 12, 20, 1), [(Connection(0, 0), 8), (Connection(0, 0), 7)]);
    assert_eq!(queue.push(Connection(2, 0), 13, 101, 1), [(Connection(2, 0), 13)]);
    assert_eq!((queue.len(), queue.get_size_bytes(), queue.get_class_bytes(&Credential(0))), (9, 95, 75));
}

#[test]
fn classes_without_jobs_do_not_accumulate() {
    let mut queue = FairQueue::new(1, 10);
    for connection in 0..10_000 {
        queue.push(Connection(connection % 3, connection), (), 1, 1);
    }
    for connection in 0..10_000 {
        queue.push(Connection(3, connection), (), 1, 5);
        queue.pop();
    }
    assert!(queue.nodes.len() < 200, "{} nodes", queue.nodes.len());
}

#[test]
fn random_operations_keep_each_class_in_order_and_drop_only_from_long_ones() {
    let mut rng = SmallRng::seed_from_u64(1);
    let mut queue = FairQueue::new(50, 2000);
    let mut expected: BTreeMap<Class, Vec<(u32, usize)>> = BTreeMap::new();
    let sum_bytes = |expected: &BTreeMap<Class, Vec<(u32, usize)>>, parent: Option<Class>| -> usize {
        let classes = expected.iter().filter(|(class, _)| parent.is_none() || class.get_parent() == parent);
        classes.flat_map(|(_, jobs)| jobs).map(|(_, size_bytes)| size_bytes).sum()
    };
    for job in 0..50_000 {
        let class = Connection(rng.random_range(0..4), rng.random_range(0..30));
        match rng.random_range(0..100) {
            0..55 => {
                let size_bytes = rng.random_range(1..100);
                expected.entry(class).or_default().push((job, size_bytes));
                for (class, job) in queue.push(class, job, size_bytes, rng.random_range(0..200)) {
                    let longest = (0..4).map(|index| sum_bytes(&expected, Some(Credential(index)))).max();
                    assert!(2 * sum_bytes(&expected, class.get_parent()) > longest.unwrap());
                    assert_eq!(expected.get_mut(&class).unwrap().pop().unwrap().0, job);
                }
            }
            55..90 => match queue.pop() {
                Some((class, job)) => assert_eq!(expected.get_mut(&class).unwrap().remove(0).0, job),
                None => assert_eq!(sum_bytes(&expected, None), 0),
            },
            90..99 => queue.charge(&class, rng.random_range(0..10_000)),
            _ => {
                for (class, job) in queue.remove_class(&class.get_parent().unwrap()) {
                    assert_eq!(expected.get_mut(&class).unwrap().remove(0).0, job);
                }
                assert_eq!(sum_bytes(&expected, class.get_parent()), 0);
            }
        }
        assert_eq!(queue.get_size_bytes(), sum_bytes(&expected, None));
        assert!(queue.get_size_bytes() <= 2000);
    }
}

const CAPACITY: Capacity = Capacity { cost_per_s: 1_000_000, burst_cost: 5000, quantum: 100, max_bytes: 100 };

/// For 10 s, each class has a job of its cost at each multiple of its interval in microseconds. Returns for each the
/// cost per millisecond of the jobs that ran, and whether all of them ran at once.
fn run_paced_jobs(loads: &[(Class, u64, u64)]) -> Vec<(u64, bool)> {
    let mut queue = PacedQueue::new(CAPACITY);
    let mut results = vec![(0, true); loads.len()];
    for now in (0..10_000_000).step_by(100) {
        for (index, &(class, cost, _)) in loads.iter().enumerate().filter(|(_, load)| now % load.2 == 0) {
            if queue.can_run(&class, now) {
                queue.charge(&class, cost, now);
                results[index].0 += cost;
            } else {
                queue.push(class, index, 1, now);
                results[index].1 = false;
            }
        }
        while let Some((class, index)) = queue.pop(now) {
            queue.charge(&class, loads[index].1, now);
            results[index].0 += loads[index].1;
        }
    }
    results.into_iter().map(|(cost, is_prompt)| ((cost + 50_000) / 100_000 * 10, is_prompt)).collect()
}

#[test]
fn one_class_may_use_the_whole_rate_and_no_more() {
    assert_eq!(run_paced_jobs(&[(Weighted(1), 900, 1000)]), [(900, true)]);
    assert_eq!(run_paced_jobs(&[(Weighted(1), 900, 100)]), [(1000, false)]);
}

#[test]
fn class_within_its_share_never_waits_behind_expensive_jobs() {
    let loads = [(Weighted(1), 200, 1000), (Weighted(2), 40_000, 100), (Credential(0), 10, 100)];
    assert_eq!(run_paced_jobs(&loads), [(200, true), (700, false), (100, true)]);
}

#[test]
fn paced_subclasses_divide_the_share_of_their_class() {
    let loads = [(Connection(0, 0), 70, 100), (Connection(0, 1), 3000, 100), (Weighted(4), 500, 100)];
    assert_eq!(run_paced_jobs(&loads), [(100, false), (100, false), (800, false)]);
}

#[test]
fn debt_is_repaid_without_calls_and_unused_time_adds_only_one_burst() {
    let mut queue = PacedQueue::new(CAPACITY);
    queue.charge(&Weighted(1), 1_000_000, 0);
    assert_eq!([990_000, 1_000_000].map(|now| queue.can_run(&Weighted(1), now)), [false, true]);
    assert_eq!(queue.get_turn_time(), None);
    (0..100).for_each(|job| _ = queue.push(Weighted(1), job, 1, 1_000_000));
    let mut job_count = 0;
    while let Some((class, _)) = queue.pop(60_000_000) {
        queue.charge(&class, 1000, 60_000_000);
        job_count += 1;
    }
    assert!((5..=11).contains(&job_count), "{job_count} jobs ran at once");
    assert!(queue.get_turn_time().is_some_and(|time| (60_000_001..=60_000_100).contains(&time)));
}

/// Queues one job for each of `connection_count` connections of one credential, and then one of another outermost class.
/// Returns the time in microseconds until all have been popped, with the capacity of a validator's disk reads.
fn measure_drain_time_us(connection_count: u32) -> u64 {
    const JOB_COST: u64 = 1_000_000;
    let capacity =
        Capacity { cost_per_s: 240_000_000, burst_cost: 3_000_000, quantum: 200_000, max_bytes: 16 << 20 };
    let mut queue = PacedQueue::new(capacity);
    for connection in 0..connection_count {
        queue.push(Connection(0, connection), (), 1, 0);
    }
    queue.push(Weighted(10), (), 1, 0);
    let mut now = 0;
    while let Some(turn_time) = queue.get_turn_time() {
        now = turn_time.max(now);
        if let Some((class, ())) = queue.pop(now) {
            queue.charge(&class, JOB_COST, now);
        }
    }
    now
}

#[test]
fn paced_queue_keeps_its_rate_below_the_pruning_threshold() {
    let drain_time_us = measure_drain_time_us(61);
    assert!(drain_time_us < 1_000_000, "62 jobs of 1 ms took {drain_time_us} us");
}

/// The credential, its 62 connections and the new outermost class are `MIN_PRUNING_THRESHOLD` classes.
#[test]
fn paced_queue_keeps_its_rate_when_a_new_outermost_class_reaches_the_pruning_threshold() {
    let drain_time_us = measure_drain_time_us(62);
    assert!(drain_time_us < 1_000_000, "63 jobs of 1 ms took {drain_time_us} us");
}
