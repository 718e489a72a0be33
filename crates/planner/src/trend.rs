//! Classifies the load of one shard over time: normal, slowly rising, or a step.

/// A step is a rise by this multiple of the mean load above the shard's baseline.
const STEP_RATIO: f64 = 0.25;
/// The time constant of the baseline.
const BASELINE_MS: f64 = 5000.0;
/// The baseline never exceeds this, so a shard that small plans cannot keep up with counts as a step.
const MAX_BASELINE_RATIO: f64 = 1.35;
/// A shard that catches up after a stall looks hot until it has done the work of that stall. It must therefore do
/// this much more work than the mean, in milliseconds of the mean load, before it counts as hot.
const MIN_EXCESS_MS: f64 = 1500.0;
/// A shard that stays hot this long without a step gets small plans, which cost little even if it was only catching up.
const MIN_GRADUAL_MS: f64 = 2000.0;
/// A burst that ends within two reports is over before any move could finish.
const MIN_REPORT_COUNT: u32 = 3;
/// A step on some of a shard's buckets needs only two reports once it has caused this much work above the mean, which
/// is that of about 2,700 requests. Waiting longer would cost more than moving buckets for a mere burst.
const DECISIVE_EXCESS_COST: f64 = 8000.0;
/// A step may go on rising, so the reports of this period complete its plan.
const FOLLOW_UP_MS: f64 = 2000.0;
/// A load that lasts this long is not the opening of a sale.
const MIN_LASTING_MS: f64 = 50_000.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// One small plan at a time.
    Gradual,
    /// One plan that removes the whole excess.
    Immediate,
}

/// Loads are multiples of the mean load.
#[derive(Clone, Copy)]
pub struct LoadSample {
    /// From the newest reports.
    pub ratio: f64,
    pub smoothed_ratio: f64,
    /// The shard is never hot at or below this.
    pub hot_ratio: f64,
    /// The mean load itself, in cost per second.
    pub mean_load: f64,
    /// The time over which the load was measured. A sample may overlap earlier ones.
    pub report_interval_ms: u64,
    /// Whether the load has shifted among the shard's buckets.
    pub is_concentrated: bool,
}

/// An uninterrupted period of high load.
#[derive(Clone, Copy, Default)]
struct Period {
    report_count: u32,
    duration_ms: f64,
    /// The work above the mean, in milliseconds of the mean load.
    excess_ms: f64,
    is_concentrated: bool,
}

impl Period {
    fn is_confirmed(self) -> bool {
        self.report_count >= MIN_REPORT_COUNT && self.excess_ms >= MIN_EXCESS_MS
    }
}

#[derive(Clone, Default)]
pub struct LoadTrend {
    /// The moving average of the ratio before any step in progress.
    baseline_ratio: f64,
    step: Option<Period>,
    /// It follows the smoothed ratio, so that one low report does not end it.
    hot: Option<Period>,
    /// What remains of `FOLLOW_UP_MS` after a confirmed step.
    follow_up_ms: f64,
}

impl LoadTrend {
    pub fn is_lasting(&self) -> bool {
        self.hot.is_some_and(|hot| hot.duration_ms >= MIN_LASTING_MS)
    }

    /// Returns whether the load was near the mean before the step. Otherwise a ramp has outrun its plans, and has a known size.
    pub fn is_sudden(&self) -> bool {
        self.baseline_ratio < 1.0 + STEP_RATIO
    }

    /// Call it once per load report of the shard, with the time that it covers. Returns `None` unless the shard needs a plan.
    pub fn add_report(&mut self, sample: LoadSample, interval_ms: u64) -> Option<Urgency> {
        let interval_ms = interval_ms as f64;
        let extend_period = |period: Option<Period>| {
            let period = period.unwrap_or_default();
            Period {
                report_count: period.report_count.saturating_add(1),
                duration_ms: period.duration_ms + interval_ms,
                excess_ms: period.excess_ms + (sample.ratio - 1.0) * interval_ms,
                is_concentrated: period.is_concentrated || sample.is_concentrated,
            }
        };
        let baseline_ratio = self.baseline_ratio.clamp(1.0, MAX_BASELINE_RATIO);
        let is_hot = sample.ratio > sample.hot_ratio;
        let is_step = is_hot && sample.ratio > baseline_ratio + STEP_RATIO;
        self.step = is_step.then(|| extend_period(self.step));
        self.hot = (sample.smoothed_ratio > sample.hot_ratio).then(|| extend_period(self.hot));
        if !is_step {
            let weight = interval_ms / (interval_ms + BASELINE_MS);
            self.baseline_ratio = baseline_ratio + weight * (sample.ratio - baseline_ratio);
        }
        let sample_excess_ms = (sample.ratio - 1.0) * sample.report_interval_ms as f64;
        let is_decisive = |step: Period| {
            step.is_confirmed()
                || (step.is_concentrated
                    && step.report_count > 1
                    && step.excess_ms.max(sample_excess_ms) / 1000.0 * sample.mean_load
                        >= DECISIVE_EXCESS_COST)
        };
        self.follow_up_ms = if self.step.is_some_and(is_decisive) {
            FOLLOW_UP_MS
        } else {
            (self.follow_up_ms - interval_ms).max(0.0)
        };
        if is_hot && self.follow_up_ms > 0.0 {
            Some(Urgency::Immediate)
        } else {
            let has_lasted =
                |hot: Period| hot.report_count >= MIN_REPORT_COUNT && hot.duration_ms >= MIN_GRADUAL_MS;
            (is_hot && !is_step && self.hot.is_some_and(has_lasted)).then_some(Urgency::Gradual)
        }
    }
}
