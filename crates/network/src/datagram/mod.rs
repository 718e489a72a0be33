//! The datagram path of a connection: the connection's frames over UDP, with parity, so that a lost packet delays nothing.
//!
//! A path continues the byte stream of its TCP connection, so frames stay in order and arrive once, whichever way they
//! take. The stream travels in blocks, each a burst of packets of one size with Reed-Solomon parity. When the path
//! fails, the unacknowledged bytes are repeated over TCP. See `journal/decisions/datagram-streams.md`.

mod block;
mod cipher;
mod congestion;
mod format;
#[cfg(any(test, feature = "fuzzing"))]
mod fuzz_packets;
mod path;
mod prober;
mod receiver;
mod route;
mod routes;
mod selector;
mod sender;
#[cfg(test)]
mod simulation;
mod small_code;
#[cfg(test)]
mod tests;
mod timers;
mod urgent_frames;

#[cfg(any(test, feature = "fuzzing"))]
pub use self::fuzz_packets::DATAGRAMS;
pub(crate) use self::routes::Routes;
