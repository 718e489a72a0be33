//! One connection's use of the limits that all connections share.

use std::net::IpAddr;
use std::sync::atomic::{AtomicBool, AtomicIsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::Duration;

use axum::body::Bytes;
use axum::http::{HeaderValue, Version};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use crate::connections::ConnectionLimits;
use crate::eviction::{EvictionPool, Lease};

/// About the memory of an HTTP/2 stream without its head and bodies. The number of connections does not bound it.
const STREAM_OVERHEAD_BYTES: usize = 2 << 10;
/// An HTTP/2 stream in the send queue whose response was cancelled, or is the library's own.
const UNLEASED_STREAM_BYTES: usize = 512;
/// A connection with more calls whose bodies are incomplete gets no further one while the buffers are half full.
const MAX_RECEIVING_CALL_COUNT: usize = 512;

/// The stream tables of all connections may have this many times the entries of those of the idle ones.
const BUSY_STREAM_TABLE_FACTOR: usize = 4;

/// The resources that all connections share.
#[derive(Clone)]
pub struct ConnectionPools {
    buffers: Arc<EvictionPool>,
    pub idle_connections: Arc<EvictionPool>,
    /// h2 never shrinks a connection's table of streams, so each connection holds as many entries as it ever had streams.
    stream_tables: Arc<EvictionPool>,
    /// The same for idle connections. They include all those without a token, which thus cannot evict a busy one.
    idle_stream_tables: Arc<EvictionPool>,
}

impl ConnectionPools {
    pub fn new(limits: ConnectionLimits) -> Self {
        Self {
            buffers: EvictionPool::new(limits.max_buffered_bytes),
            idle_connections: EvictionPool::new(0),
            stream_tables: EvictionPool::new(limits.max_idle_stream_entries * BUSY_STREAM_TABLE_FACTOR),
            idle_stream_tables: EvictionPool::new(limits.max_idle_stream_entries),
        }
    }
}

#[derive(Default)]
struct StreamTable {
    entry_count: usize,
    lease: Option<Lease>,
    /// Set while the connection is idle and has entries.
    idle_lease: Option<Lease>,
}

struct Activity {
    call_count: usize,
    /// When the connection opened, a call ended or a part of a body arrived.
    progressed_at: Instant,
    /// Set while `call_count` is 0. A new connection may then replace this one.
    idle_lease: Option<Lease>,
    /// Of the streams without a lease of their own, since the connection could last be written.
    queue_lease: Option<Lease>,
    queued_stream_count: usize,
    stream_table: StreamTable,
}

pub struct Caller {
    pub address: IpAddr,
    pub stall_timeout: Duration,
    /// That of the first call.
    pub http_version: OnceLock<Version>,
    close_signal: Arc<Notify>,
    pools: ConnectionPools,
    activity: Mutex<Activity>,
    /// Whether the last write of an HTTP/2 connection had to wait.
    is_write_blocked: AtomicBool,
    /// The HTTP/2 calls that this poll of the connection has read, less those that it has passed to the guard.
    unseen_call_count: AtomicIsize,
    /// Each call whose body is incomplete has a clone.
    receiving_token: Arc<()>,
    /// Each unsent response has a clone.
    sending_token: Arc<()>,
}

/// A complete call that the gateway works on. A connection without one is idle.
pub struct ActiveCall {
    caller: Arc<Caller>,
    /// The calls of its connection when it started, including itself.
    pub concurrent_count: usize,
}

struct LeasedBuffer {
    bytes: Bytes,
    caller: Arc<Caller>,
    _lease: Lease,
    _token: Arc<()>,
}

impl Drop for LeasedBuffer {
    /// A blocked connection has not written it. h2 then keeps its stream queued, and no longer counts that toward its limit.
    fn drop(&mut self) {
        self.caller.charge_queued_streams(1);
    }
}

impl AsRef<[u8]> for LeasedBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Caller {
    pub fn new(address: IpAddr, stall_timeout: Duration, pools: ConnectionPools) -> Self {
        let close_signal = Arc::new(Notify::new());
        let idle_lease = Some(pools.idle_connections.create_lease(close_signal.clone()));
        let activity = Mutex::new(Activity {
            call_count: 0,
            progressed_at: Instant::now(),
            idle_lease,
            queue_lease: None,
            queued_stream_count: 0,
            stream_table: StreamTable::default(),
        });
        let http_version = OnceLock::new();
        Self {
            address,
            stall_timeout,
            http_version,
            close_signal,
            pools,
            activity,
            is_write_blocked: AtomicBool::new(false),
            unseen_call_count: AtomicIsize::new(0),
            receiving_token: Arc::default(),
            sending_token: Arc::default(),
        }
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
        (activity.idle_lease, activity.stream_table.idle_lease) = (None, None);
        ActiveCall { caller: self.clone(), concurrent_count: activity.call_count }
    }

    /// Returns what a call holds while it receives its body, unless it must be refused. An HTTP/2 caller sends all heads
    /// of a burst before their bodies. Full buffers would close its connection, and its resends would be the next burst.
    pub fn try_start_receiving(&self) -> Option<Arc<()>> {
        let has_few_calls = Arc::strong_count(&self.receiving_token) <= MAX_RECEIVING_CALL_COUNT;
        (has_few_calls || !self.pools.buffers.is_half_full()).then(|| self.receiving_token.clone())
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
        let lease = self.pools.buffers.create_lease(self.close_signal.clone());
        lease.add_amount(byte_count + if self.is_multiplexed() { STREAM_OVERHEAD_BYTES } else { 0 });
        lease
    }

    /// Charges `bytes` until the result is dropped, which hyper does once it has written them.
    pub fn lease_response(self: &Arc<Self>, bytes: Bytes) -> Bytes {
        let _lease = self.create_buffer_lease(bytes.len());
        Bytes::from_owner(LeasedBuffer {
            bytes,
            caller: self.clone(),
            _lease,
            _token: self.sending_token.clone(),
        })
    }

    /// Returns a copy of `value` that charges its HTTP/2 response until the head is written.
    pub fn lease_header(self: &Arc<Self>, value: &HeaderValue) -> HeaderValue {
        let bytes = self.lease_response(Bytes::copy_from_slice(value.as_bytes()));
        let mut leased_value =
            HeaderValue::from_maybe_shared(bytes).expect("the bytes are those of a header");
        // The table of the header compression would otherwise keep it.
        leased_value.set_sensitive(true);
        leased_value
    }

    pub fn set_write_blocked(&self, is_blocked: bool) {
        self.is_write_blocked.store(is_blocked, Ordering::Relaxed);
    }

    pub fn add_unseen_calls(&self, call_count: isize) {
        let unseen_count = self.unseen_call_count.fetch_add(call_count, Ordering::Relaxed) + call_count;
        if call_count > 0 {
            self.charge_stream_table(unseen_count.max(0) as usize);
        }
    }

    /// Grows the table to the streams that the connection has now.
    fn charge_stream_table(&self, unseen_count: usize) {
        let activity = &mut *self.lock_activity();
        let transferring_count =
            [&self.receiving_token, &self.sending_token].map(|token| Arc::strong_count(token) - 1);
        let stream_count = unseen_count
            + activity.call_count
            + activity.queued_stream_count
            + transferring_count.iter().sum::<usize>();
        let table = &mut activity.stream_table;
        if stream_count > table.entry_count {
            let create_lease = || self.pools.stream_tables.create_lease(self.close_signal.clone());
            table.lease.get_or_insert_with(create_lease).add_amount(stream_count - table.entry_count);
            table.entry_count = stream_count;
            if activity.call_count == 0 {
                self.charge_idle_stream_table(table);
            }
        }
    }

    fn charge_idle_stream_table(&self, table: &mut StreamTable) {
        table.idle_lease = None;
        if table.entry_count > 0 {
            let lease = self.pools.idle_stream_tables.create_lease(self.close_signal.clone());
            table.idle_lease.insert(lease).add_amount(table.entry_count);
        }
    }

    fn charge_queued_streams(&self, stream_count: usize) {
        if stream_count > 0 && self.is_write_blocked.load(Ordering::Relaxed) {
            let mut activity = self.lock_activity();
            activity.queued_stream_count += stream_count;
            let lease = activity
                .queue_lease
                .get_or_insert_with(|| self.pools.buffers.create_lease(self.close_signal.clone()));
            lease.add_amount(stream_count * UNLEASED_STREAM_BYTES);
        }
    }

    /// Runs after each poll of the connection. One whose last write has not waited has emptied the send queue.
    pub fn finish_poll(&self) {
        self.charge_queued_streams(self.unseen_call_count.swap(0, Ordering::Relaxed).max(0) as usize);
        if !self.is_write_blocked.load(Ordering::Relaxed) {
            let mut activity = self.lock_activity();
            (activity.queue_lease, activity.queued_stream_count) = (None, 0);
        }
    }
}

impl Drop for ActiveCall {
    fn drop(&mut self) {
        let mut activity = self.caller.lock_activity();
        activity.call_count -= 1;
        if activity.call_count == 0 {
            activity.progressed_at = Instant::now();
            activity.idle_lease =
                Some(self.caller.pools.idle_connections.create_lease(self.caller.close_signal.clone()));
            self.caller.charge_idle_stream_table(&mut activity.stream_table);
        }
    }
}
