//! Collects connection parameters as libpq does: from the URL, then from `PG*` variables, then from default files.

use std::collections::BTreeMap;
use std::path::Path;

use percent_encoding::percent_decode_str;

use crate::IndexError;

pub(super) type Parameters = BTreeMap<String, Vec<u8>>;

/// It includes those that only restrict a connection and that the driver refuses as unknown, since ignoring one is unsafe.
const VARIABLES: [(&str, &str); 25] = [
    ("PGHOST", "host"),
    ("PGHOSTADDR", "hostaddr"),
    ("PGPORT", "port"),
    ("PGDATABASE", "dbname"),
    ("PGUSER", "user"),
    ("PGPASSWORD", "password"),
    ("PGPASSFILE", "passfile"),
    ("PGOPTIONS", "options"),
    ("PGAPPNAME", "application_name"),
    ("PGCONNECT_TIMEOUT", "connect_timeout"),
    ("PGTARGETSESSIONATTRS", "target_session_attrs"),
    ("PGLOADBALANCEHOSTS", "load_balance_hosts"),
    ("PGCHANNELBINDING", "channel_binding"),
    ("PGSSLMODE", "sslmode"),
    ("PGSSLNEGOTIATION", "sslnegotiation"),
    ("PGSSLROOTCERT", "sslrootcert"),
    ("PGSSLCERT", "sslcert"),
    ("PGSSLKEY", "sslkey"),
    ("PGSSLCRL", "sslcrl"),
    ("PGSSLCRLDIR", "sslcrldir"),
    ("PGSSLMINPROTOCOLVERSION", "ssl_min_protocol_version"),
    ("PGGSSENCMODE", "gssencmode"),
    ("PGREQUIREAUTH", "require_auth"),
    ("PGREQUIREPEER", "requirepeer"),
    ("PGSERVICE", "service"),
];
/// In the home directory.
const DEFAULT_FILES: [(&str, &str); 5] = [
    (".pgpass", "passfile"),
    (".postgresql/root.crt", "sslrootcert"),
    (".postgresql/root.crl", "sslcrl"),
    (".postgresql/postgresql.crt", "sslcert"),
    (".postgresql/postgresql.key", "sslkey"),
];

/// `url` is without its scheme. A general URL parser would differ, since a password may contain `?`, and there may be
/// several hosts.
fn parse_url(url: &str) -> Result<Parameters, IndexError> {
    let (credentials, rest) = url.split_once('@').unwrap_or(("", url));
    if credentials.split_once('?').is_some_and(|(_, rest)| rest.contains('=')) {
        return Err(IndexError::Database(
            "the first @ of the URL is ambiguous: in a parameter, write it as %40; in a password, write ? as %3F"
                .to_owned(),
        ));
    }
    let (user, password) = credentials.split_once(':').unwrap_or((credentials, ""));
    let (rest, query) = rest.split_once('?').unwrap_or((rest, ""));
    let (addresses, database_name) = rest.split_once('/').unwrap_or((rest, ""));
    let (hosts, ports): (Vec<_>, Vec<_>) = (addresses.split(','))
        .map(|address| address.rsplit_once(':').filter(|_| !address.ends_with(']')).unwrap_or((address, "")))
        .map(|(host, port)| (host.trim_matches(['[', ']']), port))
        .unzip();
    let (hosts, ports) = (hosts.join(","), ports.join(","));
    let mut pairs = vec![
        ("user", user),
        ("password", password),
        ("host", &hosts),
        ("port", &ports),
        ("dbname", database_name),
    ];
    pairs.retain(|(_, value)| !value.is_empty());
    for pair in query.split('&').filter(|pair| !pair.is_empty()) {
        pairs.push(
            pair.split_once('=').ok_or(IndexError::Database("a URL parameter has no value".to_owned()))?,
        );
    }
    let decode_pair = |(name, value)| {
        (percent_decode_str(name).decode_utf8_lossy().into(), percent_decode_str(value).collect())
    };
    Ok(pairs.into_iter().map(decode_pair).collect())
}

pub(super) fn collect_parameters(
    url: &str,
    get_variable: impl Fn(&str) -> Option<String>,
) -> Result<Parameters, IndexError> {
    let get_variable = |name| get_variable(name).filter(|value| !value.is_empty());
    let mut parameters = parse_url(url)?;
    // Releases have documented both cases as `verify-full`. libpq's weaker meaning would silently remove that protection.
    let has_only_root = parameters.contains_key("sslrootcert") && !parameters.contains_key("sslmode");
    if has_only_root || parameters.get("sslmode").is_some_and(|mode| mode == b"require") {
        parameters.insert("sslmode".to_owned(), "verify-full".into());
    }
    let variables = VARIABLES.map(|(variable, name)| (name, get_variable(variable)));
    let required_mode =
        get_variable("PGREQUIRESSL").filter(|value| value.starts_with('1')).map(|_| "require".into());
    let files = DEFAULT_FILES.map(|(file_name, name)| {
        let path = get_variable("HOME").map(|home| format!("{home}/{file_name}"));
        (name, path.filter(|path| Path::new(path).exists()))
    });
    for (name, value) in variables.into_iter().chain([("sslmode", required_mode)]).chain(files) {
        if let Some(value) = value {
            parameters.entry(name.to_owned()).or_insert(value.into_bytes());
        }
    }
    if parameters.get("sslrootcert").is_some_and(|path| path == b"system") {
        parameters.entry("sslmode".to_owned()).or_insert("verify-full".into());
    }
    Ok(parameters)
}

pub(super) fn take_parameter(parameters: &mut Parameters, name: &str) -> Option<String> {
    parameters.remove(name).map(|value| String::from_utf8_lossy(&value).into_owned())
}
