//! Windows, fair queues, rate limits and retry timers, without I/O. See `docs/flow-control.md`.

mod fair_queue;
mod hot_accounts;
mod pacing;
mod shared_window;
mod window;

pub use fair_queue::*;
pub use hot_accounts::{AccountFrequency, HotAccounts};
pub use pacing::*;
pub use shared_window::{SharedWindow, SlotClass};
pub use window::{Window, WindowConfig};
