//! The control state, which shard 0 runs: the ownership map, the moves in progress, the system configuration and
//! the plan check.

#![deny(clippy::disallowed_methods)]

mod demand;
mod inflows;
mod plan_check;
mod sale_forecast;
mod state;
mod system;
#[cfg(test)]
mod tests;
mod verdict_history;

pub use demand::{MAX_REFUSED_RATIO, ShardDemands};
pub use inflows::{InflowReport, Inflows};
pub use plan_check::{
    check_plan, check_sale_plan, count_projected_buckets, project_shard_loads, retain_comparable_shards,
};
pub use sale_forecast::{SaleForecast, UpcomingSale, estimate_sale_cost};
pub use state::{ControlEffect, ControlState, LoadReport};
pub use system::SystemControl;
