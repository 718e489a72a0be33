//! Flow control without I/O, for validators, clients and gateways. See `docs/fairness.md`.

mod retry_budget;
mod window;

pub use retry_budget::RetryBudget;
pub use window::{Window, WindowConfig};
