//! Proposes bucket moves from load reports. The planner is untrusted: the control state checks every plan.

mod aborts;
mod backlog;
mod base_levels;
mod bucket_costs;
mod buckets;
mod config;
mod planner;
mod refusals;
mod sales;
mod saturation;
mod selection;
mod service;
mod settled_costs;
mod shard_changes;
mod spread;
mod stalls;
mod step_demand;
mod submission;
mod trend;
mod view_timer;

pub use config::PlannerConfig;
pub use planner::Planner;
pub use service::run_planner;
pub use spread::spread_buckets;
pub use submission::{PlanSubmitter, build_plan, estimate_ledger_time_ms};
