//! Open-loop payments through the production client, and what became of them. All times are simulated.

use std::ops::Range;

use mojave_crypto::SecretKey;
use mojave_simulator::{Scenario, World, get_account_id, get_wallet_id};
use mojave_types::testing::derive_key;
use mojave_types::{Micros, Operation, Request, RequestId, RequestKey, ShardId};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

pub const MILLISECOND: Micros = 1000;
pub const SECOND: Micros = 1_000_000;
/// The shard of the hot account.
pub const HOT_SHARD: ShardId = ShardId(1);
const STEP: Micros = 4 * MILLISECOND;
const WALLET_COUNT: usize = 60_000;

pub type TestResult = Result<(), String>;

struct Payment {
    key: RequestKey,
    is_hot: bool,
    started_at: Micros,
}

pub struct Load {
    pub world: World,
    wallet_key: SecretKey,
    rng: ChaCha20Rng,
    started_at: Micros,
    payments: Vec<Payment>,
}

/// Returns committees with a round trip of 50 ms, whose windows suit an eighth of a real committee's rate.
pub fn create_scenario(shard_count: u16, committee_size: u8) -> Scenario {
    Scenario {
        base_delay: 25 * MILLISECOND,
        wallet_count: WALLET_COUNT,
        adjust_tuning: |tuning| tuning.min_committee_window_size /= 8,
        ..Scenario::create_quiet(shard_count, committee_size)
    }
}

impl Load {
    pub fn start(scenario: Scenario) -> Result<Self, String> {
        let mut world = World::new(scenario);
        world.run_for(2 * SECOND)?;
        let (rng, started_at) = (ChaCha20Rng::seed_from_u64(1), world.get_time());
        Ok(Self { world, wallet_key: derive_key("wallet"), rng, started_at, payments: Vec::new() })
    }

    pub fn slow_down_shard(&mut self, shard: ShardId, slowdown: u64) {
        self.world.list_nodes(shard).into_iter().for_each(|node| self.world.slow_down_cpu(node, slowdown));
    }

    /// Offers payments between random wallets at `rate_per_s`, and payments to one account at `hot_rate_per_s`.
    pub fn run_phase(&mut self, duration_s: u64, rate_per_s: u64, hot_rate_per_s: u64) -> TestResult {
        for step in 0..duration_s * SECOND / STEP {
            for (rate_per_s, is_hot) in [(rate_per_s, false), (hot_rate_per_s, true)] {
                let count_before = |step: u64| step * STEP * rate_per_s / SECOND;
                (count_before(step)..count_before(step + 1)).for_each(|_| self.submit_payment(is_hot));
            }
            self.world.run_for(STEP)?;
        }
        Ok(())
    }

    fn submit_payment(&mut self, is_hot: bool) {
        let [account, wallet] = [(); 2].map(|()| get_wallet_id(self.rng.random_range(0..WALLET_COUNT)));
        let to = if is_hot { get_account_id(HOT_SHARD.index()) } else { wallet };
        let started_at = self.world.get_time();
        let key = RequestKey { account, id: RequestId::new(started_at / 1000, self.payments.len() as u128) };
        let request = Request {
            key,
            expires_at_ms: None,
            reference: None,
            operation: Operation::Transfer { to, amount: 0 },
        };
        self.world.submit(request.sign(self.world.get_network(), &self.wallet_key));
        self.payments.push(Payment { key, is_hot, started_at });
    }

    fn is_within(&self, seconds: &Range<u64>, time: Micros) -> bool {
        seconds.contains(&((time - self.started_at) / SECOND))
    }

    /// Returns the payments per second that ended in `seconds`.
    pub fn measure_goodput(&self, seconds: Range<u64>) -> u64 {
        let times = self.payments.iter().filter_map(|payment| self.world.get_result_times(payment.key));
        times.filter(|(_, ended_at)| self.is_within(&seconds, *ended_at)).count() as u64
            / (seconds.end - seconds.start)
    }

    /// Returns the p99 of the payments between wallets that started in `seconds`. An unfinished one counts as infinite.
    pub fn measure_p99_ms(&self, seconds: Range<u64>) -> u64 {
        self.measure_class_p99_ms(seconds, false)
    }

    /// Like [`Self::measure_p99_ms`], for the payments to the hot account.
    pub fn measure_hot_p99_ms(&self, seconds: Range<u64>) -> u64 {
        self.measure_class_p99_ms(seconds, true)
    }

    fn measure_class_p99_ms(&self, seconds: Range<u64>, is_hot: bool) -> u64 {
        let selected = self
            .payments
            .iter()
            .filter(|payment| payment.is_hot == is_hot && self.is_within(&seconds, payment.started_at));
        let get_latency = |payment: &Payment| {
            let times = self.world.get_result_times(payment.key);
            times.map_or(Micros::MAX, |(_, ended_at)| ended_at - payment.started_at)
        };
        let mut latencies: Vec<_> = selected.map(get_latency).collect();
        latencies.sort_unstable();
        latencies.get(latencies.len() * 99 / 100).map_or(0, |latency| latency / MILLISECOND)
    }

    /// Returns the longest time from being saved to the outcome, among the payments that ended in `seconds`.
    pub fn measure_max_completion_ms(&self, seconds: Range<u64>) -> u64 {
        let times = self.payments.iter().filter_map(|payment| self.world.get_result_times(payment.key));
        let selected = times.filter(|(_, ended_at)| self.is_within(&seconds, *ended_at));
        selected.map(|(saved_at, ended_at)| (ended_at - saved_at) / MILLISECOND).max().unwrap_or(0)
    }

    pub fn print_timeline(&self, label: &str) {
        let format_row = |name: &str, measure: fn(&Self, Range<u64>) -> u64| {
            let seconds = 0..(self.world.get_time() - self.started_at) / SECOND;
            let cells = seconds.map(|second| format!("{:6}", measure(self, second..second + 1).min(99_999)));
            format!("{name:14}{}\n", cells.collect::<String>())
        };
        println!(
            "{label}: {} payments, {:?}\n{}{}{}{}",
            self.payments.len(),
            self.world.get_client_counters(),
            format_row("goodput", Self::measure_goodput),
            format_row("p99_ms", Self::measure_p99_ms),
            format_row("hot_p99_ms", Self::measure_hot_p99_ms),
            format_row("completion_ms", Self::measure_max_completion_ms),
        );
    }
}
