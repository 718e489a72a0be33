//! Windows that admit what a queue drains within its target latency, without I/O. See `docs/flow-control.md`.

mod hot_accounts;
mod shared_window;
mod window;

pub use hot_accounts::HotAccounts;
pub use shared_window::{SharedWindow, SlotClass};
pub use window::{Window, WindowConfig};
