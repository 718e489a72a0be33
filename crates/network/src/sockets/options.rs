//! Socket creation and options. No timeout of the kernel ends a handshake before the endpoint's own does.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::AsRawFd;
use std::time::Duration;

use mio::net::{TcpListener, TcpStream};
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};

const LISTEN_BACKLOG: i32 = 4096;
/// The kernel's maximum, which lasts 4 hours. Its default gives up after 131 s.
const SYN_RETRY_COUNT: i32 = 127;
/// They last 10 minutes, and the default 63 s. A flood fills at most the backlog, beyond which SYN cookies apply.
const SYN_ACK_RETRY_COUNT: i32 = 10;
const KEEPALIVE_IDLE_TIME: Duration = Duration::from_secs(10);
const KEEPALIVE_PROBE_COUNT: u32 = 3;
/// BBR cuts its window to 4 packets for a round trip every 10 s, so on a longer path it hardly sends anything else.
const MAX_BBR_ROUND_TRIP: Duration = Duration::from_secs(2);
/// From `linux/tcp.h`, since Linux 6.15. The value must be 1 to 120 s.
const TCP_RTO_MAX_MS: i32 = 44;
const MIN_RETRANSMISSION_LIMIT: Duration = Duration::from_secs(1);
const MAX_RETRANSMISSION_LIMIT: Duration = Duration::from_secs(120);
/// They take at least 600 ms. One alone may be the loss of a last segment.
const STALL_TIMEOUT_COUNT: u8 = 2;

/// Totals since the start of a connection, modulo 2^32.
#[derive(Clone, Copy, Default)]
pub(crate) struct PacketCounts {
    pub sent_count: u32,
    pub lost_count: u32,
}

/// The sending direction of a TCP connection.
#[derive(Clone, Copy, Default)]
pub(crate) struct StreamState {
    pub counts: PacketCounts,
    /// An upper bound on the written bytes that the peer has not acknowledged.
    pub unacknowledged_bytes: usize,
    /// Whether `STALL_TIMEOUT_COUNT` consecutive timeouts have passed without an acknowledgement.
    pub is_stalled: bool,
}

/// An IPv6 socket also carries IPv4, whatever `net.ipv6.bindv6only` says.
pub(super) fn create_socket(address: SocketAddr, socket_type: Type) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), socket_type.nonblocking(), None)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    Ok(socket)
}

/// Listens on every IPv4 address and, unless the kernel lacks IPv6, on every IPv6 address.
pub fn bind_all_interfaces(port: u16) -> io::Result<std::net::TcpListener> {
    let address = SocketAddr::from((Ipv6Addr::UNSPECIFIED, port));
    let Ok(socket) = create_socket(address, Type::STREAM) else {
        return std::net::TcpListener::bind((Ipv4Addr::UNSPECIFIED, port));
    };
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    socket.listen(LISTEN_BACKLOG)?;
    Ok(socket.into())
}

#[allow(unsafe_code, reason = "neither socket2 nor rustix wraps these options")]
fn set_option<T>(socket: &Socket, level: i32, name: i32, value: &T) -> io::Result<()> {
    let (value, size) = (std::ptr::from_ref(value).cast(), size_of::<T>() as libc::socklen_t);
    // SAFETY: the descriptor is open, and `value` points to `size` readable bytes.
    let result = unsafe { libc::setsockopt(socket.as_raw_fd(), level, name, value, size) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Makes the kernel pass the packets that start with `prefix` to the first UDP socket that was bound to the port of
/// `socket`, and all others to the second.
pub(super) fn steer_packets(socket: &Socket, prefix: [u8; 4]) -> io::Result<()> {
    let build_instruction = |code: u32, jf, k| libc::sock_filter { code: code as u16, jt: 0, jf, k };
    let mut instructions = [
        // A load beyond the end of a packet would select the first socket.
        build_instruction(libc::BPF_LD | libc::BPF_W | libc::BPF_LEN, 0, 0),
        build_instruction(libc::BPF_JMP | libc::BPF_JGE | libc::BPF_K, 3, prefix.len() as u32),
        build_instruction(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, 0),
        build_instruction(libc::BPF_JMP | libc::BPF_JEQ | libc::BPF_K, 1, u32::from_be_bytes(prefix)),
        build_instruction(libc::BPF_RET | libc::BPF_K, 0, 0),
        build_instruction(libc::BPF_RET | libc::BPF_K, 0, 1),
    ];
    let program = libc::sock_fprog { len: instructions.len() as u16, filter: instructions.as_mut_ptr() };
    set_option(socket, libc::SOL_SOCKET, libc::SO_ATTACH_REUSEPORT_CBPF, &program)
}

#[allow(unsafe_code, reason = "neither socket2 nor rustix wraps TCP_INFO")]
fn read_tcp_info(socket: &Socket) -> io::Result<libc::tcp_info> {
    // SAFETY: the struct consists of integers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let (value, mut size) = ((&raw mut info).cast(), size_of::<libc::tcp_info>() as libc::socklen_t);
    // SAFETY: the descriptor is open, and `value` points to `size` writable bytes.
    let result = unsafe {
        libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, value, &raw mut size)
    };
    if result == 0 { Ok(info) } else { Err(io::Error::last_os_error()) }
}

/// Returns the kernel's smoothed round trip, which is zero if it has no sample.
pub(super) fn read_round_trip(socket: &Socket) -> io::Result<Duration> {
    read_tcp_info(socket).map(|info| Duration::from_micros(info.tcpi_rtt.into()))
}

/// Counts the segments with data. A retransmitted one counts as lost, unless the peer reports it as a duplicate.
pub(super) fn read_stream_state(socket: &Socket) -> io::Result<StreamState> {
    let info = read_tcp_info(socket)?;
    let lost_count = info.tcpi_total_retrans.wrapping_sub(info.tcpi_dsack_dups);
    // The segment size may have fallen since the segments in flight were sent.
    let segment_bytes = info.tcpi_snd_mss.max(info.tcpi_advmss) as usize;
    Ok(StreamState {
        counts: PacketCounts { sent_count: info.tcpi_data_segs_out, lost_count },
        unacknowledged_bytes: info.tcpi_notsent_bytes as usize + info.tcpi_unacked as usize * segment_bytes,
        // The kernel probes instead of retransmitting if a local firewall drops the segments.
        is_stalled: info.tcpi_retransmits.max(info.tcpi_probes) >= STALL_TIMEOUT_COUNT,
    })
}

/// Returns the longest time between two retransmissions, so that traffic resumes that soon after an outage.
fn compute_retransmission_limit(round_trip: Duration) -> Duration {
    (4 * round_trip).clamp(MIN_RETRANSMISSION_LIMIT, MAX_RETRANSMISSION_LIMIT)
}

/// Returns whether an outage has made the kernel wait far longer than that limit, as one before Linux 6.15 does.
pub(super) fn has_long_backoff(socket: &Socket) -> io::Result<bool> {
    let info = read_tcp_info(socket)?;
    let limit = compute_retransmission_limit(Duration::from_micros(info.tcpi_rtt.into()));
    Ok(info.tcpi_retransmits > 2 && Duration::from_micros(info.tcpi_rto.into()) > 2 * limit)
}

fn configure_socket(socket: &Socket, syn_retry_count: i32) -> io::Result<()> {
    socket.set_tcp_nodelay(true)?;
    // CUBIC carries only 400 kB/s at 0.5% loss and a 50 ms round trip; see journal/decisions/many-machines.md. If the
    // kernel lacks BBR or does not allow it for this user, the socket keeps the system's default.
    let _ = socket.set_tcp_congestion(b"bbr");
    set_option(socket, libc::IPPROTO_TCP, libc::TCP_SYNCNT, &syn_retry_count)
}

/// Makes the kernel detect a dead peer, which costs an idle process no wake-up.
pub(super) fn configure_established(
    socket: &Socket,
    round_trip: Duration,
    dead_peer_timeout: Duration,
) -> io::Result<()> {
    if round_trip > MAX_BBR_ROUND_TRIP {
        // Every kernel allows Reno.
        socket.set_tcp_congestion(b"cubic").or_else(|_| socket.set_tcp_congestion(b"reno"))?;
    }
    let limit_ms = compute_retransmission_limit(round_trip).as_millis() as i32;
    // An older kernel refuses it; see `has_long_backoff`.
    let _ = set_option(socket, libc::IPPROTO_TCP, TCP_RTO_MAX_MS, &limit_ms);
    let interval = dead_peer_timeout.saturating_sub(KEEPALIVE_IDLE_TIME) / KEEPALIVE_PROBE_COUNT;
    let keepalive = TcpKeepalive::new().with_time(KEEPALIVE_IDLE_TIME);
    socket.set_tcp_keepalive(&keepalive.with_interval(interval.max(Duration::from_secs(1))))?;
    // It limits both the retransmission of data and the keepalive probes.
    socket.set_tcp_user_timeout(Some(dead_peer_timeout))
}

/// Accepted sockets inherit the options of the listener.
pub(super) fn configure_listener(listener: std::net::TcpListener) -> io::Result<TcpListener> {
    let socket = SockRef::from(&listener);
    socket.set_nonblocking(true)?;
    configure_socket(&socket, SYN_ACK_RETRY_COUNT)?;
    socket.listen(LISTEN_BACKLOG)?;
    Ok(TcpListener::from_std(listener))
}

/// Starts a non-blocking connection attempt.
pub(super) fn start_connect(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = create_socket(address, Type::STREAM)?;
    configure_socket(&socket, SYN_RETRY_COUNT)?;
    // The ephemeral port may be the listening port of a stopped validator, which must be able to bind it again.
    socket.set_reuse_address(true)?;
    match socket.connect(&address.into()) {
        Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => Err(error),
        _ => Ok(TcpStream::from_std(socket.into())),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retransmission_limit_is_a_second_and_follows_a_long_round_trip() {
        let compute_limit_s =
            |round_trip_ms| compute_retransmission_limit(Duration::from_millis(round_trip_ms)).as_secs();
        assert_eq!([0, 50, 4000, 600_000].map(compute_limit_s), [1, 1, 16, 120]);
    }

    #[test]
    fn dead_peer_timeout_applies_only_after_the_handshake() {
        let listener = configure_listener(std::net::TcpListener::bind("127.0.0.1:0").unwrap()).unwrap();
        let dialed = start_connect(listener.local_addr().unwrap()).unwrap();
        SockRef::from(&listener).set_nonblocking(false).unwrap();
        for stream in [listener.accept().unwrap().0, dialed] {
            let socket = SockRef::from(&stream);
            assert!(socket.tcp_nodelay().unwrap() && !socket.keepalive().unwrap());
            assert_eq!(socket.tcp_user_timeout().unwrap(), None);
            let round_trip = read_round_trip(&socket).unwrap();
            assert!(!round_trip.is_zero());
            configure_established(&socket, round_trip, Duration::from_secs(16)).unwrap();
            assert!(socket.keepalive().unwrap());
            assert_eq!(socket.tcp_keepalive_time().unwrap(), Duration::from_secs(10));
            assert_eq!(socket.tcp_keepalive_interval().unwrap(), Duration::from_secs(2));
            assert_eq!(socket.tcp_user_timeout().unwrap(), Some(Duration::from_secs(16)));
        }
    }
}
