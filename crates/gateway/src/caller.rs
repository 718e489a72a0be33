//! One connection's use of the limits that all connections share.

use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::Duration;

use axum::body::Bytes;
use axum::http::Version;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use crate::eviction::{EvictionPool, Lease};

/// About the memory of an HTTP/2 stream without its head and bodies. The number of connections does not bound it.
const STREAM_OVERHEAD_BYTES: usize = 1 << 10;

struct Activity {
    call_count: usize,
    /// When the connection opened, a call ended or a part of a body arrived.
    progressed_at: Instant,
    /// Set while `call_count` is 0. A new connection may then replace this one.
    idle_lease: Option<Lease>,
}

pub struct Caller {
    pub address: IpAddr,
    pub stall_timeout: Duration,
    /// That of the first call.
    pub http_version: OnceLock<Version>,
    close_signal: Arc<Notify>,
    buffers: Arc<EvictionPool>,
    idle_connections: Arc<EvictionPool>,
    activity: Mutex<Activity>,
}

/// A complete call that the gateway works on. A connection without one is idle.
pub struct ActiveCall(Arc<Caller>);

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
    pub fn new(
        address: IpAddr,
        stall_timeout: Duration,
        buffers: Arc<EvictionPool>,
        idle_connections: Arc<EvictionPool>,
    ) -> Self {
        let close_signal = Arc::new(Notify::new());
        let idle_lease = Some(idle_connections.create_lease(close_signal.clone()));
        let activity = Mutex::new(Activity { call_count: 0, progressed_at: Instant::now(), idle_lease });
        let http_version = OnceLock::new();
        Self { address, stall_timeout, http_version, close_signal, buffers, idle_connections, activity }
    }

    fn lock_activity(&self) -> MutexGuard<'_, Activity> {
        self.activity.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn is_multiplexed(&self) -> bool {
        self.http_version.get() == Some(&Version::HTTP_2)
    }

    pub fn start_call(self: &Arc<Self>) -> ActiveCall {
        let mut activity = self.lock_activity();
        activity.call_count += 1;
        activity.idle_lease = None;
        ActiveCall(self.clone())
    }

    pub fn record_progress(&self) {
        self.lock_activity().progressed_at = Instant::now();
    }

    pub fn close_connection(&self) {
        self.close_signal.notify_one();
    }

    /// Covers the TLS handshake, the first head and HTTP/2. For HTTP/1, hyper and the kernel have timeouts of their own.
    async fn wait_for_stall(&self) {
        let mut idle_duration = Duration::ZERO;
        while idle_duration < self.stall_timeout {
            sleep(self.stall_timeout - idle_duration).await;
            let activity = self.lock_activity();
            let is_idle =
                activity.call_count == 0 && (self.is_multiplexed() || self.http_version.get().is_none());
            idle_duration = if is_idle { activity.progressed_at.elapsed() } else { Duration::ZERO };
        }
    }

    /// Returns once the connection was evicted or has stalled.
    pub async fn wait_for_close(&self) {
        tokio::select! {
            () = self.close_signal.notified() => {}
            () = self.wait_for_stall() => {}
        }
    }

    /// The lease is of `byte_count` bytes at first.
    pub fn create_buffer_lease(&self, byte_count: usize) -> Lease {
        let lease = self.buffers.create_lease(self.close_signal.clone());
        lease.add_amount(byte_count + if self.is_multiplexed() { STREAM_OVERHEAD_BYTES } else { 0 });
        lease
    }

    /// Charges `bytes` until the result is dropped, which hyper does once it has written them.
    pub fn lease_response(&self, bytes: Bytes) -> Bytes {
        Bytes::from_owner(LeasedBuffer { _lease: self.create_buffer_lease(bytes.len()), bytes })
    }
}

impl Drop for ActiveCall {
    fn drop(&mut self) {
        let mut activity = self.0.lock_activity();
        activity.call_count -= 1;
        if activity.call_count == 0 {
            activity.progressed_at = Instant::now();
            activity.idle_lease = Some(self.0.idle_connections.create_lease(self.0.close_signal.clone()));
        }
    }
}
