//! Authenticated connections, framing, limits and link emulation, on one thread.
//!
//! An [`Endpoint`] delivers frames on a best-effort basis: a frame may be lost when a connection closes, a queue is
//! full or datagrams are lost, and frames between validators may be reordered. A frame is never altered or duplicated.

mod clock;
mod config;
mod connection;
mod datagram;
mod emulation;
mod endpoint;
mod error;
mod framing;
mod poller;
mod resolver;
mod socket;
mod tls;

pub use clock::{Clock, read_wall_clock};
pub use config::{EndpointConfig, Identity, Limits};
pub use emulation::LinkEmulation;
pub use endpoint::{Endpoint, Event, Peer, Statistics};
pub use error::ConnectionError;
pub use poller::Waker;
