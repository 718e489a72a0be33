//! One connection type over SQLite and PostgreSQL. Statements use `$1` parameters, integers and byte strings.

mod chunks;
mod location;
mod postgres;
mod schema;
mod sqlite_file;
mod sqlite_log;
mod tls;
mod values;
mod writer_lock;

use std::sync::Weak;
use std::time::Duration;

pub(crate) use self::chunks::run_in_chunks;
pub use self::location::DatabaseLocation;
use self::postgres::PostgresConnection;
use self::schema::{POSTGRES_SCHEMA, SQLITE_SCHEMA};
use self::sqlite_file::{CHECKPOINT_TIMEOUT, LOCK_SUFFIX, SqliteFile};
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

impl Drop for Connection {
    fn drop(&mut self) {
        if let Backend::Sqlite(connection, file) = &self.backend {
            // After a failure the log stays, as after a crash.
            _ = file.prepare_close(connection);
        }
    }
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
                let lock = WriterLock::acquire_file(&file.build_path(LOCK_SUFFIX))?;
                file.store_new_version(&connection, CHECKPOINT_TIMEOUT)?;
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

    pub fn require_same_file(&self) -> Result<(), IndexError> {
        if let Backend::Sqlite(connection, file) = &self.backend {
            file.require_same_contents(connection)
        } else {
            Ok(())
        }
    }

    /// Call it outside a transaction.
    pub fn retry_checkpoint(&self) -> Result<(), IndexError> {
        match &self.backend {
            Backend::Sqlite(connection, file) => file.retry_checkpoint(connection),
            Backend::Postgres(_) => Ok(()),
        }
    }

    pub fn create_tables(&mut self) -> Result<(), IndexError> {
        self.run_script(self.select_dialect(SQLITE_SCHEMA, POSTGRES_SCHEMA))
    }

    /// Returns whether `table` exists. One of a newer release is absent until its indexer has started.
    pub fn has_table(&mut self, table: &str) -> Result<bool, IndexError> {
        let sql = self.select_dialect(
            "SELECT 1 FROM sqlite_schema WHERE name = CAST($1 AS TEXT)",
            "SELECT 1 WHERE to_regclass(convert_from($1, 'UTF8')) IS NOT NULL",
        );
        Ok(self.execute_statement(sql, &[Parameter::Bytes(table.as_bytes())])? > 0)
    }

    pub fn select_dialect(&self, sqlite: &'static str, postgres: &'static str) -> &'static str {
        if matches!(self.backend, Backend::Sqlite(..)) { sqlite } else { postgres }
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
        let value = self.run_transaction(self.select_dialect("BEGIN IMMEDIATE", "BEGIN"), |connection| {
            if let Backend::Sqlite(connection, _) = &connection.backend {
                sqlite_log::increment_version(connection)?;
            }
            let value = action(connection)?;
            // The commit may make a checkpoint, after which the next check must not accept the file's former state.
            connection.require_same_file().map(|()| value)
        })?;
        self.require_same_file().map(|()| value)
    }

    fn run_transaction<T>(
        &mut self,
        begin: &str,
        action: impl FnOnce(&mut Self) -> Result<T, IndexError>,
    ) -> Result<T, IndexError> {
        match &self.backend {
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
        sql: &'static str,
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
        sql: &'static str,
        parameters: &[Parameter<'_>],
    ) -> Result<usize, IndexError> {
        Ok(self.query_rows(sql, parameters, |_| Ok(()))?.len())
    }

    /// Appends `rows`, which have a value for every column of `table`.
    pub fn insert_rows<'a, const COLUMN_COUNT: usize>(
        &mut self,
        table: &'static str,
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
