//! The datagram path of a connection between two validators: writes that need no retransmission and no order.
//!
//! A write is a sequence of frames. It travels as UDP packets of one size, with parity packets while the receiver
//! sees loss, and is delivered whole or not at all. Nothing is retransmitted. When the window is full or closed,
//! the endpoint uses the TCP streams instead. See `journal/packet-loss.md`.

mod cipher;
mod fragments;
#[cfg(any(test, feature = "fuzzing"))]
mod fuzz_packets;
mod path;
mod routes;
#[cfg(test)]
mod tests;
mod window;

#[cfg(any(test, feature = "fuzzing"))]
pub use self::fuzz_packets::DATAGRAMS;
pub(crate) use self::routes::Routes;
