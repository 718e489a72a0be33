//! Flow control without I/O, for validators, clients and gateways. See `docs/fairness.md`.

mod hot_accounts;
mod retry_budget;
mod window;

pub use hot_accounts::HotAccounts;
pub use retry_budget::RetryBudget;
pub use window::{Window, WindowConfig};
