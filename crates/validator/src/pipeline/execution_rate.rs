//! How fast the jobs execute large commits, including their waits for a CPU, and how much of the time they run.

use mojave_types::Micros;

/// A pause before a job counts as at most this many times the job, so that an idle period is soon forgotten.
const MAX_PAUSE_FACTOR: u64 = 4;

/// Sums over the recent jobs. Each job multiplies the weight of the earlier ones by 3/4.
#[derive(Default)]
pub(crate) struct ExecutionRate {
    size_bytes: u64,
    busy_duration: Micros,
    idle_duration: Micros,
    ended_at: Micros,
}

impl ExecutionRate {
    pub fn record_job(&mut self, size_bytes: usize, started_at: Micros, now: Micros) {
        let duration = now.saturating_sub(started_at);
        let pause = started_at.saturating_sub(self.ended_at).min(MAX_PAUSE_FACTOR * duration);
        let add_sample = |sum: u64, sample: u64| sum - sum / 4 + sample;
        *self = Self {
            size_bytes: add_sample(self.size_bytes, size_bytes as u64),
            busy_duration: add_sample(self.busy_duration, duration),
            idle_duration: add_sample(self.idle_duration, pause),
            ended_at: now,
        };
    }

    /// Returns the size of the commits that take `duration`, divided by the square of the busy share of the time. As a window,
    /// it thus limits only a saturated executor. It is `None` before the first job.
    pub fn compute_window_bytes(&self, duration: Micros, now: Micros) -> Option<usize> {
        let busy = Some(self.busy_duration as f64).filter(|busy| *busy > 0.0)?;
        let busy_share = busy / (busy + (self.idle_duration + now.saturating_sub(self.ended_at)) as f64);
        Some((self.size_bytes as f64 * duration as f64 / busy / (busy_share * busy_share)) as usize)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn window_is_the_work_of_its_duration_and_grows_with_idle_time() {
        let compute_window = |interval: Micros, delay: Micros| {
            let mut rate = ExecutionRate::default();
            assert_eq!(rate.compute_window_bytes(50_000, 0), None);
            (1..=100)
                .for_each(|index| rate.record_job(200_000, index * interval - 100_000, index * interval));
            (rate.compute_window_bytes(50_000, 100 * interval + delay).unwrap() + 500) / 1000
        };
        assert_eq!(
            [(100_000, 0), (200_000, 0), (100_000, 400_000)]
                .map(|(interval, delay)| compute_window(interval, delay)),
            [100, 400, 400]
        );
    }
}
