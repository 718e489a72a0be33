//! The parameters and result rows of statements.

use rusqlite::types::{Assign, ValueRef};
use tokio_postgres::types::{ToSql, Type};

use crate::IndexError;

#[derive(Clone, Copy)]
pub(crate) enum Parameter<'a> {
    Integer(i64),
    Bytes(&'a [u8]),
    OptionalInteger(Option<i64>),
    OptionalBytes(Option<&'a [u8]>),
    OptionalText(Option<&'a str>),
    /// An array in PostgreSQL, and JSON text in SQLite.
    Integers(&'a [i64]),
    /// An array in PostgreSQL, and JSON text with hexadecimal strings in SQLite.
    ByteStrings(&'a [Vec<u8>]),
}

impl Parameter<'_> {
    /// Stores the bits of `value`; [`Row::get_unsigned`] restores them.
    pub fn from_unsigned(value: u64) -> Self {
        Self::Integer(value as i64)
    }

    pub(super) fn as_postgres(&self) -> &(dyn ToSql + Sync) {
        match self {
            Self::Integer(value) => value,
            Self::Bytes(bytes) => bytes,
            Self::OptionalInteger(value) => value,
            Self::OptionalBytes(bytes) => bytes,
            Self::OptionalText(text) => text,
            Self::Integers(values) => values,
            Self::ByteStrings(values) => values,
        }
    }

    pub(super) fn get_postgres_type(&self) -> Type {
        match self {
            Self::Integer(_) | Self::OptionalInteger(_) => Type::INT8,
            Self::Bytes(_) | Self::OptionalBytes(_) => Type::BYTEA,
            Self::OptionalText(_) => Type::TEXT,
            Self::Integers(_) => Type::INT8_ARRAY,
            Self::ByteStrings(_) => Type::BYTEA_ARRAY,
        }
    }
}

impl rusqlite::ToSql for Parameter<'_> {
    fn to_sql(&self, target: Assign<'_>) -> rusqlite::Result<()> {
        match self {
            Self::Integer(value) => rusqlite::ToSql::to_sql(value, target),
            Self::Bytes(bytes) => rusqlite::ToSql::to_sql(bytes, target),
            Self::OptionalInteger(value) => rusqlite::ToSql::to_sql(value, target),
            Self::OptionalBytes(bytes) => rusqlite::ToSql::to_sql(bytes, target),
            Self::OptionalText(text) => rusqlite::ToSql::to_sql(text, target),
            Self::Integers(values) => rusqlite::ToSql::to_sql(&format!("{values:?}"), target),
            Self::ByteStrings(values) => {
                let texts: Vec<_> = values.iter().map(const_hex::encode).collect();
                rusqlite::ToSql::to_sql(&format!("{texts:?}"), target)
            }
        }
    }
}

pub(crate) enum Row<'a> {
    Sqlite(&'a rusqlite::Row<'a>),
    Postgres(&'a tokio_postgres::Row),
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
