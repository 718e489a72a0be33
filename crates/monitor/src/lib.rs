//! `/health`, `/ready` and `/metrics` of the services. Ready means that a service can do its job now.

mod listener;
mod report;
mod status;

pub use listener::{MAX_MONITOR_CONNECTIONS, start_listener};
pub use report::{METRICS_CONTENT_TYPE, Report, build_routes};
pub use status::{ServiceStatus, Task};
