//! The planner's thresholds. `journal/decisions/planner.md` has the measurements behind the defaults.

#[derive(Clone, Debug)]
pub struct PlannerConfig {
    /// A shard is hot above this multiple of the mean load.
    pub trigger_ratio: f64,
    /// After a step in its load, a plan brings a hot shard down to this multiple of the mean load.
    pub target_ratio: f64,
    /// A shard with a lower cost per second is never hot.
    pub min_hot_cost_per_s: u64,
    /// A move is stuck once it has made no progress for this long, plus the time that all moving bytes take at
    /// `min_copy_bytes_per_s`. That allows for flushing and ingesting, which report no partial progress.
    pub stuck_timeout_ms: u64,
    pub min_copy_bytes_per_s: u64,
}

impl Default for PlannerConfig {
    fn default() -> Self {
        Self {
            trigger_ratio: 1.1,
            target_ratio: 1.03,
            min_hot_cost_per_s: 400,
            stuck_timeout_ms: 20_000,
            min_copy_bytes_per_s: 10 << 20,
        }
    }
}
