//! TLS connections: their buffers, their limits and their timeouts.

mod connection;
mod read_queue;
mod session;
mod table;
mod timeouts;

pub(crate) use self::read_queue::ReadQueue;
pub(crate) use self::session::{Class, Role, Session};
pub(crate) use self::table::{ClosedSession, Sessions};
pub(crate) use self::timeouts::{SLOW_HANDSHAKE_DOUBLINGS, double_timeout};
