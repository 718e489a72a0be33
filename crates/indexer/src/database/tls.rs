//! libpq's TLS parameters. Unlike in libpq, every mode that uses TLS verifies the server's certificate.

use std::fmt::Display;
use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme};
use tokio_postgres::config::SslMode;
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::IndexError;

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

fn read_certificates(parameter: &str, path: &str) -> Result<Vec<CertificateDer<'static>>, IndexError> {
    match CertificateDer::pem_file_iter(path).and_then(Iterator::collect::<Result<Vec<_>, _>>) {
        Ok(certificates) if certificates.is_empty() => {
            Err(build_error(parameter, path, "it has no certificate"))
        }
        result => result.map_err(|error| build_error(parameter, path, error)),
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
    pub fn build_connector(&self) -> Result<MakeRustlsConnect, IndexError> {
        let trusted = match self.root_path.as_deref() {
            _ if self.mode == Some(SslMode::Disable) => Vec::new(),
            None | Some("system") => rustls_native_certs::load_native_certs().certs,
            Some(path) => read_certificates("sslrootcert", path)?,
        };
        #[allow(deprecated, reason = "ring is the one cryptographic backend of this workspace")]
        let provider = rustls::crypto::ring::default_provider();
        let algorithms = provider.signature_verification_algorithms;
        let builder = ClientConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()
            .expect("ring supports the default versions");
        let verifier = ServerVerifier { trusted, algorithms, accepts_any_name: self.accepts_any_name };
        let builder = builder.dangerous().with_custom_certificate_verifier(Arc::new(verifier));
        let config = match (&self.certificate_path, &self.key_path) {
            (None, None) => builder.with_no_client_auth(),
            (Some(certificate_path), Some(key_path)) => {
                let key = PrivateKeyDer::from_pem_file(key_path)
                    .map_err(|error| build_error("sslkey", key_path, error))?;
                let result =
                    builder.with_client_auth_cert(read_certificates("sslcert", certificate_path)?, key);
                result.map_err(|error| build_error("sslcert", certificate_path, error))?
            }
            _ => return Err(IndexError::Database("sslcert and sslkey must be given together".to_owned())),
        };
        Ok(MakeRustlsConnect::new(config))
    }
}

/// rustls's own checks, with the two exceptions that libpq makes: `verify-ca`, and a self-signed server certificate
/// that is itself listed as trusted.
#[derive(Debug)]
struct ServerVerifier {
    trusted: Vec<CertificateDer<'static>>,
    algorithms: WebPkiSupportedAlgorithms,
    accepts_any_name: bool,
}

impl ServerCertVerifier for ServerVerifier {
    fn verify_server_cert(
        &self,
        end_entity: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let certificate = ParsedCertificate::try_from(end_entity)?;
        if !self.trusted.contains(end_entity) {
            let mut roots = RootCertStore::empty();
            roots.add_parsable_certificates(self.trusted.iter().cloned());
            verify_server_cert_signed_by_trust_anchor(
                &certificate,
                &roots,
                intermediates,
                now,
                self.algorithms.all,
            )?;
        }
        if !self.accepts_any_name {
            verify_server_name(&certificate, server_name)?;
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls12_signature(message, certificate, signature, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}
