//! The address of a database, as the operator writes it.

use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use tokio_postgres::config::{Host, SslMode};

use super::libpq::{collect_parameters, take_parameter};
use super::password_file::find_password;
use super::tls::TlsOptions;
use crate::IndexError;

/// It is below the time after which firewalls and load balancers drop an idle connection.
const DEFAULT_KEEPALIVE_IDLE_S: &str = "60";
/// That of libpq in Debian and Red Hat.
const DEFAULT_SOCKET_DIRECTORY: &str = "/var/run/postgresql";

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

/// `url` is without its scheme. The driver does not know most of libpq's TLS parameters, and gets the others.
fn parse_postgres_url(
    url: &str,
    get_variable: impl Fn(&str) -> Option<String>,
) -> Result<PostgresLocation, IndexError> {
    let mut parameters = collect_parameters(url, get_variable)?;
    let tls = TlsOptions::take_parameters(&mut parameters)?;
    if take_parameter(&mut parameters, "gssencmode").is_some_and(|mode| mode == "require") {
        return Err(IndexError::Database("gssencmode=require is not supported".to_owned()));
    }
    parameters.entry("keepalives_idle".to_owned()).or_insert(DEFAULT_KEEPALIVE_IDLE_S.into());
    if !parameters.contains_key("hostaddr") {
        parameters.entry("host".to_owned()).or_insert(DEFAULT_SOCKET_DIRECTORY.into());
    }
    let (password, password_path) =
        (parameters.remove("password"), take_parameter(&mut parameters, "passfile"));
    let format_pair = |(name, value): (String, Vec<u8>)| {
        format!("{name}='{}' ", String::from_utf8_lossy(&value).replace('\\', "\\\\").replace('\'', "\\'"))
    };
    let mut config: tokio_postgres::Config =
        parameters.into_iter().map(format_pair).collect::<String>().parse()?;
    if let Some(password) = password {
        config.password(password);
    } else if let Some(path) = password_path
        && let Some(password) = find_password(&path, &config, DEFAULT_SOCKET_DIRECTORY)?
    {
        config.password(password);
    }
    // As in libpq, `sslmode` does not apply to a Unix socket.
    let hosts = config.get_hosts();
    let is_local = !hosts.is_empty() && hosts.iter().all(|host| matches!(host, Host::Unix(_)));
    let has_address = !config.get_hostaddrs().is_empty();
    config.ssl_mode(if is_local && !has_address { SslMode::Disable } else { tls.driver_mode });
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
            Some(("postgres" | "postgresql", url)) => {
                Ok(Self::Postgres(Box::new(parse_postgres_url(url, |name| std::env::var(name).ok())?)))
            }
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
            let config = parse_postgres_url(&url["postgresql://".len()..], |_| None).unwrap().config;
            assert_eq!(config.get_ssl_mode(), SslMode::Require, "{url}");
            assert_eq!(config.get_password(), Some(password.as_bytes()), "{url}");
            assert_eq!(
                (&config.get_hosts()[0], config.get_dbname()),
                (&Host::Tcp("db".into()), Some("ledger"))
            );
        }
    }

    #[test]
    fn variables_supply_what_the_url_omits() {
        let variables =
            [("PGHOST", "other"), ("PGPORT", "6432"), ("PGUSER", "a'\\b"), ("PGSSLMODE", "verify-full")];
        let get_variable = |name: &str| Some(variables.iter().find(|pair| pair.0 == name)?.1.to_owned());
        let config = parse_postgres_url("[::1]/ledger", get_variable).unwrap().config;
        assert_eq!((config.get_hosts(), config.get_ports()), (&[Host::Tcp("::1".into())][..], &[6432][..]));
        assert_eq!((config.get_user(), config.get_ssl_mode()), (Some("a'\\b"), SslMode::Require));
        let config = parse_postgres_url("a:1,[::1]:2,b?sslmode=disable", get_variable).unwrap().config;
        assert_eq!((config.get_ports(), config.get_ssl_mode()), (&[1, 2, 5432][..], SslMode::Disable));
    }

    #[test]
    fn private_password_file_supplies_the_password_of_its_hosts() {
        use std::os::unix::fs::PermissionsExt;
        let home = tempfile::tempdir().unwrap();
        let path = home.path().join(".pgpass");
        std::fs::write(&path, "db:5432:ledger:ann:first\nlocalhost:*:ann:ann:local").unwrap();
        let get_password = |url| {
            let location =
                parse_postgres_url(url, |name| (name == "HOME").then(|| home.path().display().to_string()));
            location.map(|location| location.config.get_password().unwrap_or_default().to_vec())
        };
        std::fs::set_permissions(&path, PermissionsExt::from_mode(0o600)).unwrap();
        for (url, expected) in [
            ("ann@db/ledger", "first"),
            ("ann:own@db/ledger", "own"),
            ("ann@db:1/ledger", ""),
            ("ann@", "local"),
        ] {
            assert_eq!(get_password(url).unwrap(), expected.as_bytes(), "{url}");
        }
        assert!(get_password("ann@db,other/ledger").is_err());
        std::fs::set_permissions(&path, PermissionsExt::from_mode(0o640)).unwrap();
        assert_eq!(get_password("ann@db/ledger").unwrap(), b"");
    }

    #[test]
    fn variable_with_an_unsupported_restriction_is_refused() {
        for variable in ["PGSERVICE", "PGREQUIREAUTH", "PGREQUIREPEER", "PGGSSENCMODE"] {
            assert!(
                parse_postgres_url("db", |name| (name == variable).then(|| "require".into())).is_err(),
                "{variable}"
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
            ("postgresql://user:hunter2@db?service=ledger", "unknown option `service`"),
        ] {
            let message = text.parse::<DatabaseLocation>().err().unwrap().to_string();
            assert!(message.contains(expected) && !message.contains("hunter2"), "{message}");
        }
    }
}
