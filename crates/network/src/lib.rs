//! Authenticated connections, framing, limits and link emulation, on one thread.
//!
//! An [`Endpoint`] delivers frames on a best-effort basis: a frame may be lost when a connection closes or a queue is
//! full. Only `Lane::Control` frames between validators may be reordered, or lost when UDP fails. A frame is never
//! altered or duplicated.
//!
//! | Component | State |
//! |---|---|
//! | `sockets` | The kernel's sockets and the wait for them. `emulation` wraps it on a test network. |
//! | `sessions` | TLS connections, their buffers, limits and timeouts |
//! | `links` | Which session carries each lane to each validator, and the dials |
//! | `admission` | The credentials of connected clients, and the revocations |
//! | `datagram` | The UDP path of each client connection and each `data` connection |

mod admission;
mod buffer;
mod call_client;
mod clock;
mod config;
mod datagram;
mod emulation;
mod endpoint;
mod error;
mod event;
mod framing;
#[cfg(any(test, feature = "fuzzing"))]
mod fuzz_frames;
mod links;
mod resolver;
mod sessions;
mod sockets;
mod tls;

pub use admission::RevocationCheck;
pub use call_client::CallClient;
pub use clock::{Clock, ClockOffset, read_wall_clock};
pub use config::{EndpointConfig, Identity, Limits};
pub use emulation::{EmulatedSite, LinkEmulation, MAX_SITE_COUNT};
pub use endpoint::{Endpoint, UnknownPeer};
pub use error::ConnectionError;
pub use event::{Event, LinkStatistics, Peer, Statistics};
pub use sockets::{Waker, bind_all_interfaces};
#[cfg(any(test, feature = "fuzzing"))]
pub use {datagram::DATAGRAMS, fuzz_frames::FRAMES};
