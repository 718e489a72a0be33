//! Accepts connections, and bounds the descriptors and buffers that their callers hold.

use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use axum::Router;
use axum::body::Bytes;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::graceful::GracefulShutdown;
use hyper_util::service::TowerToHyperService;
use socket2::SockRef;
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

use crate::eviction::{EvictionPool, Lease};

/// The kernel lowers it to `net.core.somaxconn`.
const LISTEN_BACKLOG: u32 = 65_535;
/// The buffer of one connection, and so the longest head of a call.
const MAX_BUFFER_BYTES: usize = 64 << 10;
/// How often a new connection looks for an idle one to replace while all are in a call.
const EVICTION_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug)]
pub struct ConnectionLimits {
    pub max_connections: usize,
    /// The most bytes in bodies that are partly received or partly sent.
    pub max_buffered_bytes: usize,
    /// How long a caller may take for a head, or make no progress with a body or a response.
    pub stall_timeout: Duration,
}

impl Default for ConnectionLimits {
    fn default() -> Self {
        Self { max_connections: 8192, max_buffered_bytes: 128 << 20, stall_timeout: Duration::from_secs(75) }
    }
}

/// One connection's use of the shared limits. Each call has it as an extension.
pub struct Caller {
    pub address: IpAddr,
    pub stall_timeout: Duration,
    close_signal: Arc<Notify>,
    buffers: Arc<EvictionPool>,
    idle_connections: Arc<EvictionPool>,
    idle_lease: Mutex<Option<Lease>>,
}

struct LeasedBuffer {
    bytes: Bytes,
    _lease: Lease,
}

impl AsRef<[u8]> for LeasedBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Caller {
    /// A connection is idle unless the gateway works on a complete call. A new connection may replace an idle one.
    pub fn set_idle(&self, is_idle: bool) {
        let lease = is_idle.then(|| self.idle_connections.create_lease(self.close_signal.clone()));
        *self.idle_lease.lock().unwrap_or_else(PoisonError::into_inner) = lease;
    }

    pub fn close_connection(&self) {
        self.close_signal.notify_one();
    }

    pub fn create_buffer_lease(&self) -> Lease {
        self.buffers.create_lease(self.close_signal.clone())
    }

    /// Charges `bytes` until the result is dropped, which hyper does once it has written them.
    pub fn lease_response(&self, bytes: Bytes) -> Bytes {
        let lease = self.create_buffer_lease();
        lease.add_amount(bytes.len());
        Bytes::from_owner(LeasedBuffer { bytes, _lease: lease })
    }
}

/// Binds the first address of `host:port` that works. It must run inside the runtime.
pub fn bind_listener(address: &str) -> io::Result<TcpListener> {
    let bind = |address: SocketAddr| {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(LISTEN_BACKLOG)
    };
    let no_address = Err(io::ErrorKind::AddrNotAvailable.into());
    address.to_socket_addrs()?.fold(no_address, |result, address| result.or_else(|_| bind(address)))
}

async fn acquire_slot(slots: &Arc<Semaphore>, idle_connections: &EvictionPool) -> OwnedSemaphorePermit {
    loop {
        if slots.available_permits() == 0 {
            idle_connections.evict_oldest();
        }
        if let Ok(Ok(slot)) = tokio::time::timeout(EVICTION_INTERVAL, slots.clone().acquire_owned()).await {
            return slot;
        }
    }
}

pub async fn accept_connections(
    mut listener: TcpListener,
    router: Router,
    limits: ConnectionLimits,
    shutdown: &GracefulShutdown,
) {
    let ConnectionLimits { max_connections, max_buffered_bytes, stall_timeout } = limits;
    let mut builder = hyper::server::conn::http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(stall_timeout);
    // Without vectored writes, hyper would copy a response into a buffer that no lease covers.
    builder.max_buf_size(MAX_BUFFER_BYTES).writev(true);
    let slots = Arc::new(Semaphore::new(max_connections));
    let (buffers, idle_connections) = (EvictionPool::new(max_buffered_bytes), EvictionPool::new(0));
    loop {
        // Unlike tokio's, this method waits and retries after an error.
        let (stream, peer) = axum::serve::Listener::accept(&mut listener).await;
        let slot = acquire_slot(&slots, &idle_connections).await;
        drop(stream.set_nodelay(true));
        // The write timeout. It also covers a closed receive window, and frees the kernel's buffer.
        drop(SockRef::from(&stream).set_tcp_user_timeout(Some(stall_timeout)));
        let close_signal = Arc::new(Notify::new());
        let caller = Arc::new(Caller {
            address: peer.ip(),
            stall_timeout,
            close_signal: close_signal.clone(),
            buffers: buffers.clone(),
            idle_connections: idle_connections.clone(),
            idle_lease: Mutex::default(),
        });
        caller.set_idle(true);
        let routes = TowerToHyperService::new(router.clone());
        let service = service_fn(move |mut request| {
            request.extensions_mut().insert(caller.clone());
            routes.call(request)
        });
        let connection = shutdown.watch(builder.serve_connection(TokioIo::new(stream), service));
        tokio::spawn(async move {
            tokio::select! {
                _ = connection => {}
                () = close_signal.notified() => {}
            }
            drop(slot);
        });
    }
}
