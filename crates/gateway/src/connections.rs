//! Accepts connections, and bounds the descriptors and buffers that their callers hold.

use std::future::poll_fn;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::{HeaderValue, Request, header};
use futures_util::FutureExt;
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use hyper_util::server::graceful::{GracefulShutdown, Watcher};
use socket2::{Domain, SockRef, Socket, Type};
use std::convert::Infallible;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_rustls::TlsAcceptor;

use crate::caller::{Caller, ConnectionPools};
use crate::coalesced_writes::CoalescedWrites;
use crate::connection_task::{CallExecutor, run_connection};
use crate::eviction::EvictionPool;
use crate::guard::{Guard, guard_call};

/// The kernel lowers it to `net.core.somaxconn`.
const LISTEN_BACKLOG: i32 = 65_535;
/// The buffer of one connection, and so the longest head of a call.
const MAX_BUFFER_BYTES: usize = 64 << 10;
/// The calls of one HTTP/2 connection. Its caller holds further ones back.
pub const MAX_STREAMS_PER_CONNECTION: u32 = 16_384;
/// How often a new connection looks for an idle one to replace while all are in a call.
const EVICTION_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug)]
pub struct ConnectionLimits {
    pub max_connections: usize,
    /// The most HTTP/2 calls in progress, on all connections together.
    pub max_multiplexed_calls: usize,
    /// The most bytes in bodies that are partly received or partly sent.
    pub max_buffered_bytes: usize,
    /// The most entries, of about 1 KiB, in the stream tables of idle HTTP/2 connections.
    pub max_idle_stream_entries: usize,
    /// How long a caller may take for a head, or make no progress with a body or a response.
    pub stall_timeout: Duration,
}

impl Default for ConnectionLimits {
    fn default() -> Self {
        Self {
            max_connections: 8192,
            max_multiplexed_calls: 65_536,
            max_buffered_bytes: 128 << 20,
            max_idle_stream_entries: 16 * MAX_STREAMS_PER_CONNECTION as usize,
            stall_timeout: Duration::from_secs(75),
        }
    }
}

/// Binds the first address of `host:port` that works.
pub fn bind_listener(address: &str) -> io::Result<std::net::TcpListener> {
    let bind = |address: SocketAddr| {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        socket.set_nonblocking(true)?;
        socket.bind(&address.into())?;
        socket.listen(LISTEN_BACKLOG)?;
        Ok(socket.into())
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

/// Serves HTTP/1 and HTTP/2, which it tells apart by a connection's first bytes.
struct HttpServer {
    tls_acceptor: Option<TlsAcceptor>,
    guard: Arc<Guard>,
}

impl HttpServer {
    async fn serve_calls(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        caller: &Arc<Caller>,
        watcher: Watcher,
    ) {
        let service = service_fn(|mut request: Request<Incoming>| {
            caller.http_version.get_or_init(|| request.version());
            caller.add_unseen_calls(-1);
            // HTTP/2 has `:authority` instead of `Host`.
            let authority =
                request.uri().authority().map(|authority| HeaderValue::from_str(authority.as_str()));
            if let Some(Ok(host)) = authority {
                request.headers_mut().insert(header::HOST, host);
            }
            guard_call(self.guard.clone(), caller.clone(), request.map(Body::new)).map(Ok::<_, Infallible>)
        });
        let executor = CallExecutor::default();
        let mut builder = Builder::new(executor.clone());
        builder.http1().timer(TokioTimer::new()).header_read_timeout(caller.stall_timeout);
        // Without vectored writes, hyper would copy a response into a buffer that no lease covers.
        builder.http1().max_buf_size(MAX_BUFFER_BYTES).writev(true);
        builder.http2().max_concurrent_streams(MAX_STREAMS_PER_CONNECTION);
        // A gateway that is behind reads calls together with their cancellations. By default, 21 close the connection.
        builder.http2().max_pending_accept_reset_streams(MAX_STREAMS_PER_CONNECTION as usize);
        let stream = TokioIo::new(CoalescedWrites::new(stream, caller.clone()));
        let mut connection = pin!(watcher.watch(builder.serve_connection(stream, service)));
        let connection = poll_fn(|context| {
            let result = connection.as_mut().poll(context);
            caller.finish_poll();
            result
        });
        run_connection(connection, executor).await;
    }

    async fn serve_connection(&self, stream: TcpStream, caller: &Arc<Caller>, watcher: Watcher) {
        match &self.tls_acceptor {
            None => self.serve_calls(stream, caller, watcher).await,
            Some(acceptor) => match acceptor.accept(stream).await {
                Ok(stream) => self.serve_calls(stream, caller, watcher).await,
                Err(error) => tracing::debug!(%error, address = %caller.address, "a TLS handshake failed"),
            },
        }
    }
}

pub async fn accept_connections(
    mut listener: TcpListener,
    guard: Guard,
    tls_acceptor: Option<TlsAcceptor>,
    limits: ConnectionLimits,
    shutdown: &GracefulShutdown,
) {
    let ConnectionLimits { max_connections, stall_timeout, .. } = limits;
    let server = Arc::new(HttpServer { tls_acceptor, guard: Arc::new(guard) });
    let slots = Arc::new(Semaphore::new(max_connections));
    let pools = ConnectionPools::new(limits);
    loop {
        // Unlike tokio's, this method waits and retries after an error.
        let (stream, peer) = axum::serve::Listener::accept(&mut listener).await;
        let slot = acquire_slot(&slots, &pools.idle_connections).await;
        drop(stream.set_nodelay(true));
        // The write timeout. It also covers a closed receive window, and frees the kernel's buffer.
        drop(SockRef::from(&stream).set_tcp_user_timeout(Some(stall_timeout)));
        let caller = Arc::new(Caller::new(peer.ip(), stall_timeout, pools.clone()));
        let (server, watcher) = (server.clone(), shutdown.watcher());
        tokio::spawn(async move {
            tokio::select! {
                () = server.serve_connection(stream, &caller, watcher) => {}
                () = caller.wait_for_close() => {}
            }
            drop(slot);
        });
    }
}
