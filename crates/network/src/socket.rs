//! TCP socket options.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use mio::net::{TcpListener, TcpStream};
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};

const LISTEN_BACKLOG: i32 = 4096;
const KEEPALIVE_PROBE_INTERVAL: Duration = Duration::from_secs(2);
const KEEPALIVE_PROBE_COUNT: u32 = 3;

/// Disables Nagle's algorithm, and makes the kernel detect a dead peer, which costs an idle process no wake-up.
fn configure_socket(socket: &Socket, dead_peer_timeout: Duration) -> io::Result<()> {
    socket.set_nonblocking(true)?;
    socket.set_tcp_nodelay(true)?;
    let keepalive = TcpKeepalive::new()
        .with_time(dead_peer_timeout.max(Duration::from_secs(1)))
        .with_interval(KEEPALIVE_PROBE_INTERVAL)
        .with_retries(KEEPALIVE_PROBE_COUNT);
    socket.set_tcp_keepalive(&keepalive)?;
    // This option also ends keepalive probing, so it must leave time for every probe.
    #[cfg(target_os = "linux")]
    socket
        .set_tcp_user_timeout(Some(dead_peer_timeout + KEEPALIVE_PROBE_INTERVAL * KEEPALIVE_PROBE_COUNT))?;
    // CUBIC carries only 400 kB/s at 0.5% loss and a 50 ms round trip; see journal/many-machines.md. If the kernel
    // lacks BBR or does not allow it for this user, the socket keeps the system's default.
    #[cfg(target_os = "linux")]
    let _ = socket.set_tcp_congestion(b"bbr");
    Ok(())
}

/// Accepted sockets inherit the options of the listener.
pub(crate) fn configure_listener(
    listener: std::net::TcpListener,
    dead_peer_timeout: Duration,
) -> io::Result<TcpListener> {
    let socket = SockRef::from(&listener);
    configure_socket(&socket, dead_peer_timeout)?;
    socket.listen(LISTEN_BACKLOG)?;
    Ok(TcpListener::from_std(listener))
}

/// Starts a non-blocking connection attempt.
pub(crate) fn start_connect(address: SocketAddr, dead_peer_timeout: Duration) -> io::Result<TcpStream> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    configure_socket(&socket, dead_peer_timeout)?;
    // The ephemeral port may be the listening port of a stopped validator, which must be able to bind it again.
    socket.set_reuse_address(true)?;
    match socket.connect(&address.into()) {
        Err(error) if error.raw_os_error() != Some(rustix::io::Errno::INPROGRESS.raw_os_error()) => {
            Err(error)
        }
        _ => Ok(TcpStream::from_std(socket.into())),
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn dialed_and_accepted_sockets_have_the_same_options() {
        let dead_peer_timeout = Duration::from_secs(10);
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let listener = configure_listener(listener, dead_peer_timeout).unwrap();
        let dialed = start_connect(listener.local_addr().unwrap(), dead_peer_timeout).unwrap();
        SockRef::from(&listener).set_nonblocking(false).unwrap();
        for stream in [listener.accept().unwrap().0, dialed] {
            let socket = SockRef::from(&stream);
            assert!(socket.tcp_nodelay().unwrap() && socket.keepalive().unwrap());
            assert_eq!(socket.tcp_keepalive_time().unwrap(), dead_peer_timeout);
            assert_eq!(socket.tcp_user_timeout().unwrap(), Some(Duration::from_secs(16)));
        }
    }
}
