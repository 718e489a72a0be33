//! libpq's TLS parameters. OpenSSL verifies the server, as it does for libpq (`journal/decisions/indexer-tls.md`).

use std::fmt::Display;
use std::net::IpAddr;

use openssl::error::ErrorStack;
use openssl::nid::Nid;
use openssl::ssl::{ConnectConfiguration, SslConnector, SslFiletype, SslMethod, SslVerifyMode, SslVersion};
use openssl::x509::X509Ref;
use openssl::x509::store::{X509Lookup, X509StoreBuilder};
use openssl::x509::verify::X509VerifyFlags;
use postgres_openssl::MakeTlsConnector;
use tokio_postgres::config::SslMode;

use super::libpq::{Parameters, take_parameter};
use crate::IndexError;

/// `X509_V_ERR_IP_ADDRESS_MISMATCH`, which the `openssl` crate does not export.
const IP_ADDRESS_MISMATCH: i32 = 64;

#[derive(Clone)]
pub struct TlsOptions {
    pub driver_mode: SslMode,
    verifies_name: bool,
    min_version: SslVersion,
    /// The server's certificate is verified unless it is `None`.
    root_path: Option<String>,
    revocation_list_path: Option<String>,
    revocation_directory: Option<String>,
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
    pub(super) fn take_parameters(parameters: &mut Parameters) -> Result<Self, IndexError> {
        // The `openssl` crate panics on such a path.
        if let Some((name, _)) = parameters.iter().find(|(_, value)| value.contains(&0)) {
            return Err(IndexError::Database(format!("cannot use {name}: it contains a NUL byte")));
        }
        let mut take = |name| take_parameter(parameters, name);
        let (mode, root_path) = (take("sslmode"), take("sslrootcert"));
        let mode = mode.as_deref().unwrap_or("prefer");
        let driver_mode = match (mode, root_path.as_deref()) {
            // Anyone can get a certificate from the system's roots, for another name.
            ("verify-ca", None) | (_, Some("system")) if mode != "verify-full" => {
                return Err(build_error("sslmode", mode, "name a file in sslrootcert, or use verify-full"));
            }
            ("disable", _) => SslMode::Disable,
            ("allow" | "prefer", _) => SslMode::Prefer,
            ("require" | "verify-ca" | "verify-full", _) => SslMode::Require,
            _ => {
                let cause = "expected disable, allow, prefer, require, verify-ca or verify-full";
                return Err(build_error("sslmode", mode, cause));
            }
        };
        let min_version = match take("ssl_min_protocol_version").map(|text| text.to_lowercase()).as_deref() {
            None | Some("tlsv1" | "tlsv1.1" | "tlsv1.2") => SslVersion::TLS1_2,
            Some("tlsv1.3") => SslVersion::TLS1_3,
            Some(text) => {
                return Err(build_error("ssl_min_protocol_version", text, "expected TLSv1.2 or TLSv1.3"));
            }
        };
        Ok(Self {
            driver_mode,
            verifies_name: !matches!(mode, "require" | "verify-ca"),
            min_version,
            root_path: root_path.or((mode == "verify-full").then(|| "system".to_owned())),
            revocation_list_path: take("sslcrl"),
            revocation_directory: take("sslcrldir"),
            certificate_path: take("sslcert"),
            key_path: take("sslkey"),
        })
    }

    /// Reads the files again, so that a new connection uses renewed certificates.
    pub fn build_connector(&self) -> Result<MakeTlsConnector, IndexError> {
        let mut builder = SslConnector::builder(SslMethod::tls_client())?;
        if self.driver_mode == SslMode::Disable {
            return Ok(MakeTlsConnector::new(builder.build()));
        }
        builder.set_min_proto_version(Some(self.min_version))?;
        postgres_openssl::set_postgresql_alpn(&mut builder)?;
        match self.root_path.as_deref() {
            None => builder.set_verify(SslVerifyMode::NONE),
            Some("system") => {}
            Some(path) => {
                // The builder starts with the system's roots.
                builder.set_cert_store(X509StoreBuilder::new()?.build());
                builder.set_ca_file(path).map_err(|error| build_error("sslrootcert", path, error))?;
            }
        }
        let store = builder.cert_store_mut();
        if let Some(path) = &self.revocation_list_path {
            let result = store.add_lookup(X509Lookup::file())?.load_crl_file(path, SslFiletype::PEM);
            result.map_err(|error| build_error("sslcrl", path, error))?;
        }
        if let Some(path) = &self.revocation_directory {
            store.add_lookup(X509Lookup::hash_dir())?.add_dir(path, SslFiletype::PEM)?;
        }
        if self.revocation_list_path.is_some() || self.revocation_directory.is_some() {
            store.set_flags(X509VerifyFlags::CRL_CHECK | X509VerifyFlags::CRL_CHECK_ALL)?;
        }
        match (&self.certificate_path, &self.key_path) {
            (None, _) => {}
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
        let verifies_name = self.verifies_name;
        connector.set_callback(move |connection, host| {
            connection.set_verify_hostname(verifies_name);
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
