//! One connection type over SQLite and PostgreSQL. Statements use `$1` parameters, integers and byte strings.

mod backup;
mod chunks;
mod libpq;
mod location;
mod password_file;
mod pool;
mod postgres;
mod schema;
mod sqlite_file;
mod tls;
mod values;
mod writer_lock;

use std::sync::Weak;
use std::time::Duration;

pub use self::backup::{create_backup, restore_backup};
pub(crate) use self::chunks::{ChunkSize, run_in_chunks};
pub use self::location::DatabaseLocation;
pub(crate) use self::pool::ConnectionPool;
use self::postgres::PostgresConnection;
pub(crate) use self::schema::build_incomplete_table_count;
use self::sqlite_file::SqliteFile;
pub(crate) use self::values::{Parameter, Row};
pub(crate) use self::writer_lock::WriterLock;
use crate::IndexError;

enum Backend {
    Sqlite(rusqlite::Connection, SqliteFile),
    Postgres(PostgresConnection),
}

/// After an [`IndexError::Database`] or an [`IndexError::Io`], it must be dropped.
pub(crate) struct Connection {
    backend: Backend,
    /// Once its value is dropped, each query fails with [`IndexError::Cancelled`].
    pub caller: Option<Weak<()>>,
}

impl Connection {
    /// `timeout` limits each wait for a locked SQLite file or for PostgreSQL.
    pub fn open_locked(
        location: &DatabaseLocation,
        timeout: Duration,
    ) -> Result<(Self, WriterLock), IndexError> {
        let (backend, lock) = match location {
            DatabaseLocation::Sqlite(path) => {
                let (connection, file) = SqliteFile::open_connection(path, true, timeout)?;
                let lock = WriterLock::acquire_file(path)?;
                (Backend::Sqlite(connection, file), lock)
            }
            DatabaseLocation::Postgres(location) => (
                Backend::Postgres(PostgresConnection::open(location, timeout)?),
                WriterLock::acquire_postgres(location, timeout)?,
            ),
        };
        Ok((Self { backend, caller: None }, lock))
    }

    /// Unlike [`Self::open_locked`], it never creates or configures a SQLite file.
    pub fn open_existing(location: &DatabaseLocation, timeout: Duration) -> Result<Self, IndexError> {
        let backend = match location {
            DatabaseLocation::Sqlite(path) => {
                let (connection, file) = SqliteFile::open_connection(path, false, timeout)?;
                Backend::Sqlite(connection, file)
            }
            DatabaseLocation::Postgres(location) => {
                Backend::Postgres(PostgresConnection::open(location, timeout)?)
            }
        };
        Ok(Self { backend, caller: None })
    }

    /// Replaces a connection that has failed. SQLite keeps its own, and with it its settings and its file.
    pub fn reconnect(&mut self, location: &DatabaseLocation, timeout: Duration) -> Result<(), IndexError> {
        match &self.backend {
            Backend::Sqlite(connection, _) if connection.is_autocommit() => Ok(()),
            Backend::Sqlite(..) => self.run_script("ROLLBACK"),
            Backend::Postgres(_) => {
                Self::open_existing(location, timeout).map(|connection| *self = connection)
            }
        }
    }

    /// Sets the limit of each wait for PostgreSQL.
    pub fn set_timeout(&mut self, timeout: Duration) {
        if let Backend::Postgres(connection) = &mut self.backend {
            connection.set_timeout(timeout);
        }
    }

    /// A writer calls it between its transactions.
    pub fn limit_log_size(&mut self) -> Result<(), IndexError> {
        let Backend::Sqlite(connection, file) = &mut self.backend else { return Ok(()) };
        file.limit_log_size(connection)
    }

    pub fn require_same_file(&self) -> Result<(), IndexError> {
        if let Backend::Sqlite(_, file) = &self.backend { file.require_same_file() } else { Ok(()) }
    }

    pub fn is_postgres(&self) -> bool {
        matches!(self.backend, Backend::Postgres(_))
    }

    /// Drops a PostgreSQL table and returns true, unless another transaction uses it or another role owns it. A wait would
    /// stop the indexer.
    pub fn try_drop_table(&mut self, table: &str) -> Result<bool, IndexError> {
        self.run_script(&format!(
            "DO $$ BEGIN LOCK TABLE {table} NOWAIT; DROP TABLE {table}; \
             EXCEPTION WHEN lock_not_available OR dependent_objects_still_exist OR insufficient_privilege THEN END $$"
        ))?;
        Ok(!self.has_table(table)?)
    }

    /// Creates the PostgreSQL table `child` with the constraint `check` and returns true, unless another transaction keeps
    /// `parent` from changing, or the role lacks a privilege.
    pub fn try_create_child(&mut self, parent: &str, child: &str, check: &str) -> Result<bool, IndexError> {
        // `INHERITS` in `CREATE TABLE` would log a notice for each column.
        self.run_script(&format!(
            "DO $$ BEGIN LOCK TABLE ONLY {parent} IN SHARE UPDATE EXCLUSIVE MODE NOWAIT; \
             CREATE TABLE {child} (LIKE {parent} INCLUDING INDEXES, CHECK ({check})); \
             ALTER TABLE {child} INHERIT {parent}; \
             EXCEPTION WHEN lock_not_available OR insufficient_privilege THEN END $$"
        ))?;
        self.has_table(child)
    }

    pub fn select_dialect(&self, sqlite: &'static str, postgres: &'static str) -> &'static str {
        if self.is_postgres() { postgres } else { sqlite }
    }

    fn run_script(&mut self, script: &str) -> Result<(), IndexError> {
        match &self.backend {
            Backend::Sqlite(connection, _) => Ok(connection.execute_batch(script)?),
            Backend::Postgres(connection) => connection.run_script(script),
        }
    }

    /// Runs `action` on one snapshot.
    pub fn read_snapshot<T>(
        &mut self,
        action: impl FnOnce(&mut Self) -> Result<T, IndexError>,
    ) -> Result<T, IndexError> {
        let begin = self.select_dialect("BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
        self.run_transaction(begin, action)
    }

    pub fn write_atomically<T>(
        &mut self,
        action: impl FnOnce(&mut Self) -> Result<T, IndexError>,
    ) -> Result<T, IndexError> {
        self.run_transaction(
            self.select_dialect("BEGIN IMMEDIATE", "BEGIN ISOLATION LEVEL READ COMMITTED"),
            action,
        )
    }

    fn run_transaction<T>(
        &mut self,
        begin: &str,
        action: impl FnOnce(&mut Self) -> Result<T, IndexError>,
    ) -> Result<T, IndexError> {
        match &mut self.backend {
            Backend::Sqlite(connection, _) => connection.execute_batch(begin)?,
            Backend::Postgres(connection) => connection.begin_transaction(begin)?,
        }
        let result = action(self);
        if matches!(result, Err(IndexError::Database(_) | IndexError::Io { .. })) {
            // A rollback could wait for another timeout. Dropping the connection rolls back too.
            return result;
        }
        let end_result = self.run_script(if result.is_ok() { "COMMIT" } else { "ROLLBACK" });
        result.and_then(|value| end_result.map(|()| value))
    }

    /// Runs `sql` and converts each row. Parameters must first appear in `sql` in ascending order.
    pub fn query_rows<T>(
        &mut self,
        sql: &str,
        parameters: &[Parameter<'_>],
        mut convert: impl FnMut(Row<'_>) -> Result<T, IndexError>,
    ) -> Result<Vec<T>, IndexError> {
        if self.caller.as_ref().is_some_and(|caller| caller.strong_count() == 0) {
            return Err(IndexError::Cancelled);
        }
        match &self.backend {
            Backend::Sqlite(connection, _) => {
                let mut statement = connection.prepare_cached(sql)?;
                let rows = statement.query(rusqlite::params_from_iter(parameters))?;
                rows.and_then(|row| convert(Row::Sqlite(row))).collect()
            }
            Backend::Postgres(connection) => connection
                .query_rows(sql, parameters)?
                .iter()
                .map(|row| convert(Row::Postgres(row)))
                .collect(),
        }
    }

    /// Returns the number of rows of the statement's `RETURNING` clause.
    pub fn execute_statement(
        &mut self,
        sql: &str,
        parameters: &[Parameter<'_>],
    ) -> Result<usize, IndexError> {
        Ok(self.query_rows(sql, parameters, |_| Ok(()))?.len())
    }

    /// Deletes the rows of `table` whose `column` is one of `keys`.
    pub fn delete_rows(
        &mut self,
        table: &'static str,
        column: &'static str,
        keys: &[Vec<u8>],
    ) -> Result<(), IndexError> {
        let condition = self.select_dialect("IN (SELECT unhex(value) FROM json_each($1))", "= ANY($1)");
        let sql = format!("DELETE FROM {table} WHERE {column} {condition}");
        run_in_chunks(keys.len(), |range| {
            self.execute_statement(&sql, &[Parameter::ByteStrings(&keys[range])]).map(drop)
        })
    }

    /// Appends `rows`, which have a value for every column of `table`.
    pub fn insert_rows<'a, const COLUMN_COUNT: usize>(
        &mut self,
        table: &str,
        rows: impl Iterator<Item = [Parameter<'a>; COLUMN_COUNT]>,
    ) -> Result<(), IndexError> {
        match &self.backend {
            Backend::Sqlite(connection, _) => {
                let sql = format!("INSERT INTO {table} VALUES ({})", ["?"; COLUMN_COUNT].join(","));
                let mut statement = connection.prepare_cached(&sql)?;
                for row in rows {
                    statement.execute(rusqlite::params_from_iter(row))?;
                }
                Ok(())
            }
            Backend::Postgres(connection) => {
                let rows: Vec<_> = rows.collect();
                run_in_chunks(rows.len(), |range| connection.copy_rows(table, &rows[range]))
            }
        }
    }
}
