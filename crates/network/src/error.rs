//! The reasons for which a connection closes.

use std::io;
use std::time::Duration;

use mojave_crypto::Digest;
use mojave_types::{CredentialError, WIRE_VERSIONS};

#[derive(Debug, thiserror::Error)]
pub enum ConnectionError {
    #[error("cannot resolve the host name: {0}")]
    Resolution(io::Error),
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the peer closed the connection")]
    Closed,
    #[error("the handshake did not complete within {0:.0?}")]
    HandshakeTimeout(Duration),
    #[error(
        "the peer is not on network {0} with a wire version in {WIRE_VERSIONS:?}; compare the genesis files and releases"
    )]
    WrongNetwork(Digest),
    #[error("the peer does not hold the key that genesis lists for it; check its address and key file")]
    WrongKey,
    #[error("access denied: {0}")]
    CredentialRefused(CredentialError),
    #[error("TLS error: {0}")]
    Tls(rustls::Error),
    #[error("the first frame is not a credential or a verdict")]
    MalformedGreeting,
    #[error("a message or a block of the datagram path is malformed")]
    MalformedPathMessage,
    #[error("a frame has {size} bytes, but the limit is {limit}")]
    FrameTooLarge { size: usize, limit: usize },
    #[error("{name} exceeded its limit of {limit}")]
    LimitExceeded { name: &'static str, limit: usize },
    #[error("a newer connection replaced this one")]
    Replaced,
}

impl ConnectionError {
    pub(crate) fn is_timeout(&self) -> bool {
        match self {
            Self::Io(error) => error.kind() == io::ErrorKind::TimedOut,
            other => matches!(other, Self::HandshakeTimeout(_)),
        }
    }

    /// Returns whether a peer that stops or has not started yet causes this error.
    pub(crate) fn is_expected_in_restart(&self) -> bool {
        use io::ErrorKind::{BrokenPipe, ConnectionRefused, ConnectionReset};
        match self {
            Self::Io(error) => matches!(error.kind(), BrokenPipe | ConnectionRefused | ConnectionReset),
            other => matches!(other, Self::Closed | Self::Replaced),
        }
    }
}
