//! `/health`, `/ready` and `/metrics` of the services. Ready means that a service can do its job now.

mod listener;
mod report;
mod start_time;
mod status;

pub use listener::{MAX_MONITOR_CONNECTIONS, start_listener};
pub use report::{METRICS_CONTENT_TYPE, Report, build_routes};
pub use start_time::get_start_time_s;
pub use status::{ServiceStatus, Task};
