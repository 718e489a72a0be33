//! Windows in front of a model of a committee, whose rounds take a fixed time plus a time per request.

use std::collections::VecDeque;

use mojave_flow::{FairClass, SharedWindow, SlotClass, Window, WindowConfig};
use mojave_types::Micros;

const SECOND: Micros = 1_000_000;
const MIN_SIZE: usize = 256;

struct Model {
    windows: Vec<Window>,
    /// The start time of each uncommitted round, and its request count per window.
    rounds: VecDeque<(Micros, Vec<usize>)>,
    round_delay: Micros,
    request_cost: Micros,
    now: Micros,
}

#[derive(Debug, Default)]
struct Measurement {
    rates_per_s: Vec<u64>,
    refused_count: usize,
    max_latency: Micros,
}

impl Measurement {
    fn get_total_rate(&self) -> u64 {
        self.rates_per_s.iter().sum()
    }
}

impl Model {
    /// Its capacity is 50,000 requests/s, and its base latency 150 ms.
    fn new() -> Self {
        Self::with_windows(MIN_SIZE, 4096)
    }

    fn with_windows(min_size: usize, initial_size: usize) -> Self {
        let config = WindowConfig::for_throughput(min_size, initial_size);
        let windows = (0..4).map(|_| Window::new(config)).collect();
        Self { windows, rounds: VecDeque::new(), round_delay: 50_000, request_cost: 20, now: 1000 * SECOND }
    }

    fn run_phase(&mut self, rate_per_s: u64, duration_s: u64) -> Measurement {
        let end = self.now + duration_s * SECOND;
        let mut result = Measurement { rates_per_s: vec![0; self.windows.len()], ..Measurement::default() };
        let mut round_time = self.round_delay;
        while self.now < end {
            let demand = (rate_per_s * round_time / SECOND) as usize / self.windows.len();
            let mut counts = Vec::new();
            for window in &mut self.windows {
                // Arrivals are spread over the three rounds in flight.
                let free_count = window.get_size().saturating_sub(window.count_in_flight());
                let count = demand.min(free_count).min(window.get_size().div_ceil(3));
                (0..count).for_each(|_| window.occupy_slot(self.now));
                if count < demand {
                    window.record_shortage();
                }
                result.refused_count += demand - count;
                counts.push(count);
            }
            round_time = self.round_delay.max(counts.iter().sum::<usize>() as u64 * self.request_cost);
            self.rounds.push_back((self.now, counts));
            self.now += round_time;
            if self.rounds.len() == 3 {
                let (started_at, counts) = self.rounds.pop_front().unwrap_or_default();
                result.max_latency = result.max_latency.max(self.now - started_at);
                for (index, count) in counts.into_iter().enumerate() {
                    (0..count)
                        .for_each(|_| self.windows[index].complete_request(self.now - started_at, self.now));
                    result.rates_per_s[index] += count as u64;
                }
            }
        }
        result.rates_per_s.iter_mut().for_each(|count| *count /= duration_s);
        result
    }
}

#[test]
fn overload_keeps_the_goodput_and_a_bounded_latency() {
    for (rate_per_s, warm_up_s) in [(100_000, 3), (250_000, 3), (250_000, 0)] {
        let mut model = Model::new();
        if warm_up_s > 0 {
            model.run_phase(5000, warm_up_s);
        }
        model.run_phase(rate_per_s, 6);
        let result = model.run_phase(rate_per_s, 300);
        assert!(result.get_total_rate() > 48_000 && result.max_latency < 450_000, "{result:?}");
    }
}

#[test]
fn low_demand_does_not_shrink_the_window() {
    let mut model = Model::new();
    model.run_phase(5000, 3);
    model.run_phase(100_000, 10);
    model.run_phase(500, 60);
    assert_eq!(model.run_phase(45_000, 5).refused_count, 0);
}

/// In the second case the latency has risen to the target before the step, so the slack alone would allow no growth.
#[test]
fn small_window_follows_a_step_within_a_few_round_trips() {
    for round_delay in [200_000, 300_000] {
        let mut model = Model::with_windows(16, 64);
        model.round_delay = 200_000;
        model.run_phase(120, 10);
        model.round_delay = round_delay;
        model.run_phase(120, 10);
        model.run_phase(20_000, 6);
        let result = model.run_phase(20_000, 3);
        assert_eq!(result.refused_count, 0, "round_delay {round_delay}: {result:?}");
    }
}

#[test]
fn longer_rounds_do_not_lower_the_goodput() {
    for round_delay in [100_000, 150_000, 200_000, 300_000, 500_000] {
        let mut model = Model::new();
        model.run_phase(40_000, 5);
        model.round_delay = round_delay;
        model.run_phase(40_000, 10);
        let result = model.run_phase(40_000, 30);
        assert!(result.get_total_rate() > 36_000, "round_delay {round_delay}: {result:?}");
    }
}

#[test]
fn base_latency_falls_again_during_an_overload() {
    let mut model = Model::new();
    model.run_phase(5000, 3);
    model.round_delay = 300_000;
    model.run_phase(250_000, 20);
    model.round_delay = 50_000;
    model.run_phase(250_000, 40);
    let result = model.run_phase(250_000, 20);
    assert!(result.get_total_rate() > 45_000 && result.max_latency < 600_000, "{result:?}");
}

#[test]
fn window_follows_a_lower_capacity() {
    let mut model = Model::new();
    model.run_phase(5000, 3);
    model.run_phase(100_000, 10);
    model.request_cost = 80;
    model.run_phase(100_000, 10);
    let result = model.run_phase(100_000, 60);
    assert!(result.get_total_rate() > 11_250 && result.max_latency < 600_000, "{result:?}");
}

#[test]
fn window_that_starts_during_an_overload_does_not_escalate_the_latency() {
    let mut model = Model::new();
    model.run_phase(5000, 3);
    model.run_phase(500_000, 10);
    model.windows.push(Window::new(WindowConfig::for_throughput(MIN_SIZE, 4096)));
    model.run_phase(500_000, 60);
    let result = model.run_phase(500_000, 60);
    assert!(result.max_latency < 700_000, "{result:?}");
    assert!(result.rates_per_s.iter().all(|rate| *rate > 2500), "{result:?}");
}

/// A group, and a member of it.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Member(u8, Option<u16>);

impl FairClass for Member {
    fn get_parent(&self) -> Option<Self> {
        self.1.map(|_| Self(self.0, None))
    }
}

impl SlotClass for Member {}

fn fill_window(window: &mut SharedWindow<Member>, member: Member) -> usize {
    std::iter::from_fn(|| window.check_slot(&member).then(|| window.occupy_slot(member, SECOND))).count()
}

#[test]
fn full_window_admits_small_classes_up_to_twice_its_size() {
    let mut window = SharedWindow::new(WindowConfig::for_throughput(100, 1000));
    assert_eq!(fill_window(&mut window, Member(0, Some(0))), 1000);
    let other_count = fill_window(&mut window, Member(1, Some(0)));
    assert!((400..500).contains(&other_count), "{other_count}");
    (1..1000).for_each(|member| _ = fill_window(&mut window, Member(0, Some(member))));
    assert_eq!(window.window.count_in_flight(), 2000);
}

#[test]
fn further_members_get_a_large_group_no_slots() {
    let mut window = SharedWindow::new(WindowConfig::for_throughput(100, 1000));
    let count = (0..5000).filter(|member| {
        let member = Member(0, Some(*member));
        window.check_slot(&member).then(|| window.occupy_slot(member, SECOND)).is_some()
    });
    assert_eq!(count.count(), 1000);
    assert!(window.check_slot(&Member(1, Some(0))));
    (0..1000).for_each(|member| window.free_slot(Member(0, Some(member))));
    assert_eq!(fill_window(&mut window, Member(1, Some(0))), 1000);
}

/// A server completes 10,000 requests/s after a delay, and the window always has a backlog, as in a gateway.
#[test]
fn saturated_window_follows_a_changing_delay_at_each_phase_of_the_clock() {
    for start_s in 1000..1012 {
        let mut window = Window::new(WindowConfig::for_throughput(64, 2048));
        let (mut start_times, mut now) = (VecDeque::new(), start_s * SECOND);
        for delay in [100_000, SECOND, 100_000] {
            let mut latencies = Vec::new();
            for tick in 0..1000 {
                while window.has_free_slot() {
                    window.occupy_slot(now);
                    start_times.push_back(now);
                }
                now += 20_000;
                for _ in 0..200 {
                    let Some(started_at) = start_times.pop_front_if(|time| now - *time >= delay) else {
                        break;
                    };
                    window.complete_request(now - started_at, now);
                    window.record_shortage();
                    latencies.extend((tick >= 500).then_some(now - started_at));
                }
            }
            let (rate, latency) =
                (latencies.len() / 10, latencies.iter().sum::<u64>() / latencies.len() as u64);
            assert!(
                rate >= 8500 && latency <= delay * 3 / 2 + 250_000,
                "{rate}/s in {latency} us at a delay of {delay} us from {start_s} s"
            );
        }
    }
}
