//! Proposes bucket moves from load reports. The planner is untrusted: the control state checks every plan.

mod config;
mod planner;
mod selection;
mod service;
mod spread;
mod trend;

pub use config::PlannerConfig;
pub use planner::{Planner, build_plan};
pub use service::run_planner;
pub use spread::spread_buckets;
