//! The kernel's sockets, and the interface through which a wrapper can alter their traffic.

mod batch;
mod kernel;
mod options;
mod poller;
mod udp;

pub(crate) use self::kernel::{KernelSockets, PacketHandler, Sockets};
pub use self::options::bind_all_interfaces;
pub(crate) use self::options::{PacketCounts, StreamState};
pub(crate) use self::poller::Readiness;
pub use self::poller::Waker;
pub(crate) use self::udp::{DatagramInfo, PacketQueue, compute_read_cost};
