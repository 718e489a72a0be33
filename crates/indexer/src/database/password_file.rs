//! libpq's password file, whose lines are `host:port:database:user:password`.

use std::os::unix::fs::PermissionsExt;

use tokio_postgres::Config;
use tokio_postgres::config::Host;

use crate::IndexError;

const DEFAULT_PORT: u16 = 5432;

/// Returns each field with its escapes resolved, and whether it is the wildcard.
fn split_fields(line: &str) -> Vec<(String, bool)> {
    let (mut fields, mut text, mut has_escape) = (Vec::new(), String::new(), false);
    let mut characters = line.chars();
    loop {
        match characters.next() {
            Some('\\') => {
                text.push(characters.next().unwrap_or('\\'));
                has_escape = true;
            }
            end @ (None | Some(':')) => {
                let is_wildcard = text == "*" && !std::mem::take(&mut has_escape);
                fields.push((std::mem::take(&mut text), is_wildcard));
                has_escape = false;
                if end.is_none() {
                    return fields;
                }
            }
            Some(character) => text.push(character),
        }
    }
}

fn find_in_text(text: &str, key: [&str; 4]) -> Option<String> {
    text.lines().filter(|line| !line.starts_with('#')).map(split_fields).find_map(|fields| {
        let (password, _) = fields.get(key.len())?;
        let is_match =
            fields.iter().zip(key).all(|((field, is_wildcard), value)| *is_wildcard || field == value);
        is_match.then(|| password.clone())
    })
}

/// Returns the password that the file at `path` has for every host of `config`, since the driver sends one to all.
/// As in libpq, a file that is missing or that others can access has none.
pub(super) fn find_password(
    path: &str,
    config: &Config,
    socket_directory: &str,
) -> Result<Option<String>, IndexError> {
    let is_private = std::fs::metadata(path).is_ok_and(|file| file.permissions().mode() & 0o077 == 0);
    let Some(bytes) = is_private.then(|| std::fs::read(path).ok()).flatten() else { return Ok(None) };
    let text = String::from_utf8_lossy(&bytes);
    let user = config.get_user().map_or_else(|| whoami::username().unwrap_or_default(), str::to_owned);
    let mut hosts = Vec::from_iter(config.get_hosts().iter().map(|host| match host {
        Host::Tcp(name) => name.clone(),
        Host::Unix(directory) if directory == socket_directory => "localhost".to_owned(),
        Host::Unix(directory) => directory.display().to_string(),
    }));
    if hosts.is_empty() {
        hosts.extend(config.get_hostaddrs().iter().map(ToString::to_string));
    }
    let ports = config.get_ports();
    let mut passwords = Vec::from_iter(hosts.iter().enumerate().map(|(index, host)| {
        let port = ports.get(index).or(ports.first()).unwrap_or(&DEFAULT_PORT).to_string();
        find_in_text(&text, [host, &port, config.get_dbname().unwrap_or(&user), &user])
    }));
    passwords.dedup();
    if passwords.len() > 1 {
        return Err(IndexError::Database(format!(
            "{path} must have the same password for all hosts of the URL"
        )));
    }
    Ok(passwords.pop().flatten())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_matching_line_has_the_password() {
        let text = "#db:*:*:*:comment\r\n\\*:*:*:*:escaped\r\ndb:1:*:ann\r\n\\:\\:1:*:*:ann:a\\:b\\\\\r\n*:1:*:*:other:x";
        assert_eq!(find_in_text(text, ["::1", "1", "ledger", "ann"]).unwrap(), "a:b\\");
        assert_eq!(find_in_text(text, ["db", "1", "ledger", "ann"]).unwrap(), "other");
        assert_eq!(find_in_text(text, ["db", "2", "ledger", "ann"]), None);
    }
}
