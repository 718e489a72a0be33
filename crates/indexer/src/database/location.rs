//! The address of a database, as the operator writes it.

use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use percent_encoding::percent_decode_str;
use tokio_postgres::config::{Host, SslMode};

use super::tls::TlsOptions;
use crate::IndexError;

/// A SQLite file or a PostgreSQL database. `Display` omits the password.
#[derive(Clone)]
pub enum DatabaseLocation {
    Sqlite(PathBuf),
    Postgres(Box<PostgresLocation>),
}

#[derive(Clone)]
pub struct PostgresLocation {
    pub(super) config: tokio_postgres::Config,
    pub(super) tls: TlsOptions,
}

impl PostgresLocation {
    /// A longer `connect_timeout` in the URL replaces `timeout`.
    pub(crate) fn extend_timeout(&self, timeout: Duration) -> Duration {
        timeout.max(self.config.get_connect_timeout().copied().unwrap_or_default())
    }
}

/// Splits `url` where the driver does: at the first `?` after the credentials, which end at the first `@`. A general URL
/// parser would differ, since a password may contain `?`, and there may be several hosts.
fn split_query(url: &str) -> Result<(&str, &str), IndexError> {
    let (credentials, _) = url.split_once('@').unwrap_or_default();
    if credentials.split_once('?').is_some_and(|(_, rest)| rest.contains('=')) {
        return Err(IndexError::Database(
            "the first @ of the URL is ambiguous: in a parameter, write it as %40; in a password, write ? as %3F"
                .to_owned(),
        ));
    }
    let query = url[credentials.len()..].split_once('?').map(|(_, query)| query);
    Ok(query.map_or((url, ""), |query| (&url[..url.len() - query.len() - 1], query)))
}

/// Takes out libpq's TLS parameters, most of which the driver does not know, and leaves the rest to the driver.
fn parse_postgres_url(url: &str) -> Result<PostgresLocation, IndexError> {
    let (base, query) = split_query(url)?;
    let mut tls = TlsOptions::default();
    let mut other_pairs = Vec::new();
    for pair in query.split('&') {
        let (name, value) = pair.split_once('=').unwrap_or_default();
        let [name, value] = [name, value].map(|text| percent_decode_str(text).decode_utf8_lossy());
        if !tls.try_set_parameter(&name, &value)? {
            other_pairs.push(pair);
        }
    }
    let mut config: tokio_postgres::Config = format!("{base}?{}", other_pairs.join("&")).parse()?;
    // As in libpq, `sslmode` does not apply to a Unix socket.
    let hosts = config.get_hosts();
    let is_local = !hosts.is_empty() && hosts.iter().all(|host| matches!(host, Host::Unix(_)));
    let has_address = !config.get_hostaddrs().is_empty();
    config.ssl_mode(if is_local && !has_address { SslMode::Disable } else { tls.get_driver_mode() });
    Ok(PostgresLocation { config, tls })
}

impl FromStr for DatabaseLocation {
    type Err = IndexError;

    fn from_str(text: &str) -> Result<Self, IndexError> {
        match text.split_once("://") {
            // As a file name, libpq's other format would show its password in errors and in the directory.
            None if text.split([' ', '=']).any(|word| ["host", "dbname", "password"].contains(&word)) => {
                Err(IndexError::Database("write the connection parameters as a postgresql:// URL".to_owned()))
            }
            None => Ok(Self::Sqlite(text.into())),
            Some(("postgres" | "postgresql", _)) => Ok(Self::Postgres(Box::new(parse_postgres_url(text)?))),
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
            Self::Postgres(location) => {
                write!(
                    formatter,
                    "PostgreSQL database {}",
                    location.config.get_dbname().unwrap_or("(default)")
                )
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sslmode_applies_whatever_else_the_url_contains() {
        for (url, password) in [
            ("postgresql://user@db/ledger?sslmode=require&password=ab?cd", "ab?cd"),
            ("postgresql://user@db/ledger?password=ab?cd&sslmode=require", "ab?cd"),
            ("postgresql://user@db/ledger?sslmode=require&password=ab@c?d=e", "ab@c?d=e"),
            ("postgresql://user:ab?cd@db/ledger?sslmode=require", "ab?cd"),
            ("postgresql://user:ab@db,standby:5433/ledger?ssl%6Dode=require", "ab"),
        ] {
            let config = parse_postgres_url(url).unwrap().config;
            assert_eq!(config.get_ssl_mode(), SslMode::Require, "{url}");
            assert_eq!(config.get_password(), Some(password.as_bytes()), "{url}");
            assert_eq!(
                (&config.get_hosts()[0], config.get_dbname()),
                (&Host::Tcp("db".into()), Some("ledger"))
            );
        }
    }

    #[test]
    fn invalid_location_is_refused_without_its_password() {
        for (text, expected) in [
            ("host=db password=hunter2", "as a postgresql:// URL"),
            ("mysql://user:hunter2@db", "got the scheme \"mysql\""),
            ("postgresql://user:hunter2@db?sslmode=verify", "cannot use sslmode=verify: expected"),
            ("postgresql://user:hunter2@db?sslkey=a%00b", "it contains a NUL byte"),
            ("postgresql://db/ledger?sslmode=require&password=hunter2@x", "write it as %40"),
            ("postgresql://user:hunter2@db?sslcrl=file", "unknown option `sslcrl`"),
        ] {
            let message = text.parse::<DatabaseLocation>().err().unwrap().to_string();
            assert!(message.contains(expected) && !message.contains("hunter2"), "{message}");
        }
    }
}
