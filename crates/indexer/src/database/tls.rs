//! libpq's TLS parameters. OpenSSL verifies the server, as it does for libpq (`journal/indexer-tls.md`).

use std::fmt::Display;
use std::net::IpAddr;

use openssl::error::ErrorStack;
use openssl::nid::Nid;
use openssl::ssl::{ConnectConfiguration, SslConnector, SslFiletype, SslMethod, SslVerifyMode, SslVersion};
use openssl::x509::X509Ref;
use openssl::x509::store::X509StoreBuilder;
use postgres_openssl::MakeTlsConnector;
use tokio_postgres::config::SslMode;

use crate::IndexError;

/// `X509_V_ERR_IP_ADDRESS_MISMATCH`, which the `openssl` crate does not export.
const IP_ADDRESS_MISMATCH: i32 = 64;

#[derive(Clone, Default)]
pub struct TlsOptions {
    mode: Option<SslMode>,
    accepts_any_name: bool,
    root_path: Option<String>,
    certificate_path: Option<String>,
    key_path: Option<String>,
}

fn build_error(parameter: &str, value: &str, cause: impl Display) -> IndexError {
    IndexError::Database(format!("cannot use {parameter}={value}: {cause}"))
}

impl From<ErrorStack> for IndexError {
    fn from(error: ErrorStack) -> Self {
        Self::Database(format!("cannot configure TLS: {error}"))
    }
}

impl TlsOptions {
    /// Returns whether `name` is a TLS parameter.
    pub fn try_set_parameter(&mut self, name: &str, value: &str) -> Result<bool, IndexError> {
        match (name, value) {
            ("sslmode", "disable") => self.mode = Some(SslMode::Disable),
            ("sslmode", "allow" | "prefer") => self.mode = Some(SslMode::Prefer),
            ("sslmode", "require" | "verify-ca" | "verify-full") => {
                (self.mode, self.accepts_any_name) = (Some(SslMode::Require), value == "verify-ca");
            }
            ("sslmode", _) => {
                return Err(build_error(
                    name,
                    value,
                    "expected disable, allow, prefer, require, verify-ca or verify-full",
                ));
            }
            // The `openssl` crate panics on such a path.
            ("sslrootcert" | "sslcert" | "sslkey", _) if value.contains('\0') => {
                return Err(build_error(name, &value.escape_debug().to_string(), "it contains a NUL byte"));
            }
            ("sslrootcert", _) => self.root_path = Some(value.to_owned()),
            ("sslcert", _) => self.certificate_path = Some(value.to_owned()),
            ("sslkey", _) => self.key_path = Some(value.to_owned()),
            _ => return Ok(false),
        }
        Ok(true)
    }

    pub fn get_driver_mode(&self) -> SslMode {
        self.mode.unwrap_or(if self.root_path.is_some() { SslMode::Require } else { SslMode::Prefer })
    }

    /// Reads the files again, so that a new connection uses renewed certificates.
    pub fn build_connector(&self) -> Result<MakeTlsConnector, IndexError> {
        let mut builder = SslConnector::builder(SslMethod::tls_client())?;
        builder.set_min_proto_version(Some(SslVersion::TLS1_2))?;
        match (self.get_driver_mode(), self.root_path.as_deref()) {
            // With `prefer`, an impostor can decline TLS, so verification would only refuse genuine servers.
            (SslMode::Disable, _) | (SslMode::Prefer, None) => builder.set_verify(SslVerifyMode::NONE),
            (_, None | Some("system")) => {}
            (_, Some(path)) => {
                // The builder starts with the system's roots.
                builder.set_cert_store(X509StoreBuilder::new()?.build());
                builder.set_ca_file(path).map_err(|error| build_error("sslrootcert", path, error))?;
            }
        }
        match (&self.certificate_path, &self.key_path) {
            (None, None) => {}
            (Some(certificate_path), Some(key_path)) => {
                let result = builder.set_certificate_chain_file(certificate_path);
                result.map_err(|error| build_error("sslcert", certificate_path, error))?;
                // JDBC and some hosting providers issue keys in DER.
                (builder.set_private_key_file(key_path, SslFiletype::PEM))
                    .or_else(|error| builder.set_private_key_file(key_path, SslFiletype::ASN1).or(Err(error)))
                    .and_then(|()| builder.check_private_key())
                    .map_err(|error| build_error("sslkey", key_path, error))?;
            }
            _ => return Err(IndexError::Database("sslcert and sslkey must be given together".to_owned())),
        }
        let mut connector = MakeTlsConnector::new(builder.build());
        let accepts_any_name = self.accepts_any_name;
        connector.set_callback(move |connection, host| {
            connection.set_verify_hostname(!accepts_any_name);
            accept_address_as_name(connection, host);
            Ok(())
        });
        Ok(connector)
    }
}

/// OpenSSL looks for an IP address only among the `iPAddress` names. Every other failure of verification stands.
fn accept_address_as_name(connection: &mut ConnectConfiguration, host: &str) {
    if host.parse::<IpAddr>().is_ok() {
        let (host, mode) = (host.to_owned(), connection.verify_mode());
        connection.set_verify_callback(mode, move |is_verified, context| {
            is_verified
                || (context.error().as_raw() == IP_ADDRESS_MISMATCH
                    && context.current_cert().is_some_and(|leaf| has_address_as_name(leaf, &host)))
        });
    }
}

/// libpq's rule: the address is a `dNSName`, or it is the common name of a certificate without an `iPAddress`.
fn has_address_as_name(certificate: &X509Ref, address: &str) -> bool {
    let names: Vec<_> = certificate.subject_alt_names().into_iter().flatten().collect();
    let common_name = certificate.subject_name().entries_by_nid(Nid::COMMONNAME).next();
    names.iter().any(|name| name.dnsname() == Some(address))
        || (names.iter().all(|name| name.ipaddress().is_none())
            && common_name.is_some_and(|name| name.data().as_slice() == address.as_bytes()))
}
