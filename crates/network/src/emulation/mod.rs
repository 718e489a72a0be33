//! Emulated wide-area links for test networks, as a wrapper around the kernel's sockets.
//!
//! The sender writes at once and stamps each write and packet with its delivery time, and the receiver holds the bytes
//! until then. The stamp is wall-clock time, so both ends must share a clock. See
//! `journal/decisions/transport-wake-ups.md`.

mod model;
mod packets;
mod site;
mod stream;
mod wrapper;

pub use self::model::LinkEmulation;
pub use self::site::{EmulatedSite, MAX_SITE_COUNT};
pub(crate) use self::wrapper::wrap_sockets;
