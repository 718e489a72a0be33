//! One connection type over SQLite and PostgreSQL. Statements use `$1` parameters, integers and byte strings.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use postgres::binary_copy::BinaryCopyInWriter;
use postgres::config::SslMode;
use postgres::types::{ToSql, Type};
use rusqlite::types::{Assign, ValueRef};
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::IndexError;

/// How long to wait for a locked SQLite file or for a PostgreSQL connection.
const ACCESS_TIMEOUT: Duration = Duration::from_secs(10);

/// `synchronous = FULL` matters: a sequence number that a consumer has seen must survive a power loss.
const SQLITE_SETTINGS: &str = "
    PRAGMA page_size = 16384;
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    PRAGMA secure_delete = OFF;
    PRAGMA cache_size = -32768;
    PRAGMA journal_size_limit = 268435456;";

const SQLITE_SCHEMA: &str = "
    BEGIN IMMEDIATE;
    CREATE TABLE IF NOT EXISTS progress (id INTEGER PRIMARY KEY, revision INTEGER NOT NULL, state BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS entries (
        sequence INTEGER PRIMARY KEY, shard INTEGER NOT NULL, height INTEGER NOT NULL,
        ledger_time_ms INTEGER NOT NULL, account BLOB NOT NULL, balance_change INTEGER NOT NULL,
        entry BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS posting_pages (
        run INTEGER NOT NULL, last_posting BLOB NOT NULL, postings BLOB NOT NULL, UNIQUE (run, last_posting));
    COMMIT;";

/// The advisory lock orders processes that create the tables at the same time. Plain storage keeps PostgreSQL
/// from trying to compress each page.
const POSTGRES_SCHEMA: &str = "
    BEGIN;
    SELECT pg_advisory_xact_lock(hashtext('mojave'));
    DO $$ BEGIN IF to_regclass('progress') IS NULL THEN
        CREATE TABLE progress (id BIGINT PRIMARY KEY, revision BIGINT NOT NULL, state BYTEA NOT NULL);
        CREATE TABLE entries (
            sequence BIGINT PRIMARY KEY, shard BIGINT NOT NULL, height BIGINT NOT NULL,
            ledger_time_ms BIGINT NOT NULL, account BYTEA NOT NULL, balance_change BIGINT NOT NULL,
            entry BYTEA NOT NULL);
        CREATE TABLE posting_pages (
            run BIGINT NOT NULL, last_posting BYTEA NOT NULL, postings BYTEA NOT NULL,
            PRIMARY KEY (run, last_posting));
        ALTER TABLE posting_pages ALTER postings SET STORAGE PLAIN;
    END IF; END $$;
    COMMIT;";

/// Every statement has a suitable index. Without these settings, a plan made while a table was empty would scan it.
const POSTGRES_SETTINGS: &str =
    "SET enable_seqscan = off; SET enable_bitmapscan = off; SET synchronous_commit = on;";

/// A SQLite file or a PostgreSQL database. `Display` omits the password.
#[derive(Clone)]
pub enum DatabaseLocation {
    Sqlite(PathBuf),
    Postgres(Box<postgres::Config>),
}

impl FromStr for DatabaseLocation {
    type Err = IndexError;

    fn from_str(text: &str) -> Result<Self, IndexError> {
        match text.split_once("://") {
            None => Ok(Self::Sqlite(text.into())),
            Some(("postgres" | "postgresql", _)) => Ok(Self::Postgres(Box::new(text.parse()?))),
            Some((scheme, _)) => Err(IndexError::Database(format!(
                "the database must be a file path or a postgresql:// URL, got the scheme {scheme:?}"
            ))),
        }
    }
}

impl std::fmt::Display for DatabaseLocation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Sqlite(path) => path.display().fmt(formatter),
            Self::Postgres(config) => {
                write!(formatter, "PostgreSQL database {}", config.get_dbname().unwrap_or("(default)"))
            }
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) enum Parameter<'a> {
    Integer(i64),
    Bytes(&'a [u8]),
    /// An array in PostgreSQL, and JSON text in SQLite.
    Integers(&'a [i64]),
}

impl Parameter<'_> {
    /// Stores the bits of `value`; [`Row::get_unsigned`] restores them.
    pub fn from_unsigned(value: u64) -> Self {
        Self::Integer(value as i64)
    }

    fn as_postgres(&self) -> &(dyn ToSql + Sync) {
        match self {
            Self::Integer(value) => value,
            Self::Bytes(bytes) => bytes,
            Self::Integers(values) => values,
        }
    }

    fn get_postgres_type(&self) -> Type {
        match self {
            Self::Integer(_) => Type::INT8,
            Self::Bytes(_) => Type::BYTEA,
            Self::Integers(_) => Type::INT8_ARRAY,
        }
    }
}

impl rusqlite::ToSql for Parameter<'_> {
    fn to_sql(&self, target: Assign<'_>) -> rusqlite::Result<()> {
        match self {
            Self::Integer(value) => rusqlite::ToSql::to_sql(value, target),
            Self::Bytes(bytes) => rusqlite::ToSql::to_sql(bytes, target),
            Self::Integers(values) => rusqlite::ToSql::to_sql(&format!("{values:?}"), target),
        }
    }
}

pub(crate) enum Row<'a> {
    Sqlite(&'a rusqlite::Row<'a>),
    Postgres(&'a postgres::Row),
}

impl Row<'_> {
    pub fn get_unsigned(&self, column: usize) -> Result<u64, IndexError> {
        let value: i64 = match self {
            Self::Sqlite(row) => row.get(column)?,
            Self::Postgres(row) => row.try_get(column)?,
        };
        Ok(value as u64)
    }

    pub fn get_bytes(&self, column: usize) -> Result<&[u8], IndexError> {
        match self {
            Self::Sqlite(row) => match row.get_ref(column)? {
                ValueRef::Blob(bytes) => Ok(bytes),
                _ => Err(IndexError::Damaged(format!("column {column} is not a blob"))),
            },
            Self::Postgres(row) => Ok(row.try_get(column)?),
        }
    }
}

pub(crate) enum Connection {
    Sqlite(rusqlite::Connection),
    Postgres { client: Box<postgres::Client>, statements: HashMap<&'static str, postgres::Statement> },
}

impl Connection {
    pub fn open(location: &DatabaseLocation) -> Result<Self, IndexError> {
        match location {
            DatabaseLocation::Sqlite(path) => Self::open_sqlite(path),
            DatabaseLocation::Postgres(config) => Self::open_postgres(config),
        }
    }

    fn open_sqlite(path: &Path) -> Result<Self, IndexError> {
        let connection = rusqlite::Connection::open(path)?;
        connection.busy_timeout(ACCESS_TIMEOUT)?;
        connection.execute_batch(SQLITE_SETTINGS)?;
        Ok(Self::Sqlite(connection))
    }

    fn open_postgres(config: &postgres::Config) -> Result<Self, IndexError> {
        let mut config = config.clone();
        if config.get_connect_timeout().is_none() {
            config.connect_timeout(ACCESS_TIMEOUT);
        }
        let mut client = if config.get_ssl_mode() == SslMode::Disable {
            config.connect(postgres::NoTls)?
        } else {
            let (connector, _) = MakeRustlsConnect::with_native_certs().map_err(|errors| {
                IndexError::Database(format!("cannot load the system's root certificates: {errors:?}"))
            })?;
            config.connect(connector)?
        };
        client.batch_execute(POSTGRES_SETTINGS)?;
        Ok(Self::Postgres { client: Box::new(client), statements: HashMap::new() })
    }

    pub fn create_tables(&mut self) -> Result<(), IndexError> {
        self.run_script(self.select_dialect(SQLITE_SCHEMA, POSTGRES_SCHEMA))
    }

    pub fn select_dialect(&self, sqlite: &'static str, postgres: &'static str) -> &'static str {
        if matches!(self, Self::Sqlite(_)) { sqlite } else { postgres }
    }

    fn run_script(&mut self, script: &str) -> Result<(), IndexError> {
        match self {
            Self::Sqlite(connection) => Ok(connection.execute_batch(script)?),
            Self::Postgres { client, .. } => Ok(client.batch_execute(script)?),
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
        self.run_transaction(self.select_dialect("BEGIN IMMEDIATE", "BEGIN"), action)
    }

    fn run_transaction<T>(
        &mut self,
        begin: &str,
        action: impl FnOnce(&mut Self) -> Result<T, IndexError>,
    ) -> Result<T, IndexError> {
        self.run_script(begin)?;
        let result = action(self);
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
        match self {
            Self::Sqlite(connection) => {
                let mut statement = connection.prepare_cached(sql)?;
                let rows = statement.query(rusqlite::params_from_iter(parameters))?;
                rows.and_then(|row| convert(Row::Sqlite(row))).collect()
            }
            Self::Postgres { client, statements } => {
                if !statements.contains_key(sql) {
                    statements.insert(sql, client.prepare(sql)?);
                }
                let values: Vec<_> = parameters.iter().map(Parameter::as_postgres).collect();
                client
                    .query(&statements[sql], &values)?
                    .iter()
                    .map(|row| convert(Row::Postgres(row)))
                    .collect()
            }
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
        let mut rows = rows.peekable();
        let Some(first_row) = rows.peek() else { return Ok(()) };
        match self {
            Self::Sqlite(connection) => {
                let sql = format!("INSERT INTO {table} VALUES ({})", ["?"; COLUMN_COUNT].join(","));
                let mut statement = connection.prepare_cached(&sql)?;
                for row in rows {
                    statement.execute(rusqlite::params_from_iter(row))?;
                }
            }
            Self::Postgres { client, .. } => {
                let types = first_row.each_ref().map(Parameter::get_postgres_type);
                let stream = client.copy_in(&format!("COPY {table} FROM STDIN BINARY"))?;
                let mut writer = BinaryCopyInWriter::new(stream, &types);
                for row in rows {
                    writer.write(&row.each_ref().map(Parameter::as_postgres))?;
                }
                writer.finish()?;
            }
        }
        Ok(())
    }
}
