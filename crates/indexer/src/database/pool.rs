//! The idle connections of a reader.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::{Duration, Instant};

use super::{Backend, Connection};

/// While any connection is open, a stopping indexer leaves its write-ahead log beside the file. So an idle gateway has none.
const SQLITE_IDLE_TIMEOUT: Duration = Duration::from_millis(20);

#[derive(Default)]
struct PoolState {
    /// With the time at which each became idle.
    connections: Vec<(Connection, Instant)>,
    has_closing_thread: bool,
}

#[derive(Clone, Default)]
pub(crate) struct ConnectionPool(Arc<Mutex<PoolState>>);

impl ConnectionPool {
    fn lock_state(&self) -> MutexGuard<'_, PoolState> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns the newest connection, unless its SQLite file was deleted or replaced.
    pub fn take_connection(&self) -> Option<Connection> {
        let (connection, _) = self.lock_state().connections.pop()?;
        connection.require_same_file().is_ok().then_some(connection)
    }

    pub fn return_connection(&self, connection: Connection) {
        let is_sqlite = matches!(connection.backend, Backend::Sqlite(..));
        let mut state = self.lock_state();
        state.connections.push((connection, Instant::now()));
        if is_sqlite && !state.has_closing_thread {
            let pool = Arc::downgrade(&self.0);
            state.has_closing_thread =
                std::thread::Builder::new().spawn(move || Self::close_idle_connections(&pool)).is_ok();
        }
    }

    pub fn clear_connections(&self) {
        self.lock_state().connections.clear();
    }

    /// Returns once `pool` is empty or dropped. A dropped reader closes its connections at once.
    fn close_idle_connections(pool: &Weak<Mutex<PoolState>>) {
        let mut has_connections = true;
        while has_connections {
            std::thread::sleep(SQLITE_IDLE_TIMEOUT);
            let Some(pool) = pool.upgrade().map(Self) else { return };
            let mut state = pool.lock_state();
            let idle_count =
                state.connections.partition_point(|(_, time)| time.elapsed() >= SQLITE_IDLE_TIMEOUT);
            let idle_connections: Vec<_> = state.connections.drain(..idle_count).collect();
            has_connections = !state.connections.is_empty();
            state.has_closing_thread = has_connections;
            drop((state, idle_connections));
        }
    }
}
