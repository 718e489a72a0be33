//! The gateway's TLS certificate, which follows its files so that a renewal needs no restart.

use std::path::{Path, PathBuf};
use std::sync::{Arc, PoisonError, RwLock};

use anyhow::{Context, Result, bail, ensure};
use rustls::client::verify_server_cert_signed_by_trust_anchor;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::{ClientHello, ParsedCertificate, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::{CertificateError, RootCertStore, ServerConfig};
use tokio_rustls::TlsAcceptor;

use crate::reload_thread::ReloadThread;

#[allow(deprecated, reason = "ring is the one TLS backend of this workspace")]
fn create_provider() -> CryptoProvider {
    rustls::crypto::ring::default_provider()
}

/// The certificate chain and the key of new connections, shared by all clones.
#[derive(Clone, Debug)]
pub struct TlsIdentity(Arc<RwLock<Arc<CertifiedKey>>>);

impl ResolvesServerCert for TlsIdentity {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.0.read().unwrap_or_else(PoisonError::into_inner).clone())
    }
}

impl TlsIdentity {
    pub(crate) fn into_acceptor(self) -> Result<TlsAcceptor> {
        let mut config = ServerConfig::builder_with_provider(Arc::new(create_provider()))
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(self));
        config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec(), b"http/1.0".to_vec()];
        Ok(Arc::new(config).into())
    }
}

pub struct TlsFiles {
    certificate_path: PathBuf,
    key_path: PathBuf,
    identity: TlsIdentity,
    /// The error of the last reload, which is logged once.
    last_error: Option<String>,
}

fn load_certified_key(certificate_path: &Path, key_path: &Path) -> Result<Arc<CertifiedKey>> {
    let chain: Vec<_> = CertificateDer::pem_file_iter(certificate_path)
        .and_then(Iterator::collect)
        .with_context(|| format!("cannot read --tls-certificate {}", certificate_path.display()))?;
    ensure!(!chain.is_empty(), "--tls-certificate {} has no PEM certificate", certificate_path.display());
    let key = PrivateKeyDer::from_pem_file(key_path).with_context(|| {
        format!("cannot read an unencrypted PEM key from --tls-key {}", key_path.display())
    })?;
    let certified_key = CertifiedKey::from_der(chain, key, &create_provider()).with_context(|| {
        format!(
            "--tls-key {} is not usable with the first certificate in {}",
            key_path.display(),
            certificate_path.display()
        )
    })?;
    Ok(Arc::new(certified_key))
}

/// Returns why callers would now refuse the first certificate of `certified_key` for its dates, if they would.
fn find_date_error(certified_key: &CertifiedKey) -> Option<&'static str> {
    let certificate = ParsedCertificate::try_from(certified_key.end_entity_cert().ok()?).ok()?;
    // The verification checks the dates before it looks for an issuer.
    let (roots, now) = (RootCertStore::empty(), UnixTime::now());
    match verify_server_cert_signed_by_trust_anchor(&certificate, &roots, &[], now, &[]).err()? {
        rustls::Error::InvalidCertificate(
            CertificateError::Expired | CertificateError::ExpiredContext { .. },
        ) => Some("has expired"),
        rustls::Error::InvalidCertificate(
            CertificateError::NotValidYet | CertificateError::NotValidYetContext { .. },
        ) => Some("is not valid yet"),
        _ => None,
    }
}

impl TlsFiles {
    pub fn open(certificate_path: PathBuf, key_path: PathBuf) -> Result<Self> {
        let certified_key = load_certified_key(&certificate_path, &key_path)?;
        if let Some(error) = find_date_error(&certified_key) {
            tracing::warn!("--tls-certificate {} {error}", certificate_path.display());
        }
        let identity = TlsIdentity(Arc::new(RwLock::new(certified_key)));
        Ok(Self { certificate_path, key_path, identity, last_error: None })
    }

    pub fn get_identity(&self) -> TlsIdentity {
        self.identity.clone()
    }

    /// Returns a function that starts a reload, and never blocks.
    pub fn into_reloader(mut self) -> Result<impl FnMut()> {
        let mut thread = ReloadThread::spawn("tls-reload", move || self.reload_certificate())?;
        Ok(move || _ = thread.request_reload())
    }

    /// A pipe has its contents once, and opening it again would block every later reload.
    fn load_regular_files(&self) -> Result<Arc<CertifiedKey>> {
        for path in [&self.certificate_path, &self.key_path] {
            ensure!(path.is_file(), "{} must be a regular file to be reloaded", path.display());
        }
        let certified_key = load_certified_key(&self.certificate_path, &self.key_path)?;
        if let Some(error) = find_date_error(&certified_key) {
            bail!("--tls-certificate {} {error}", self.certificate_path.display());
        }
        Ok(certified_key)
    }

    /// Keeps the previous certificate while the files are unusable, since a renewal replaces them one at a time.
    fn reload_certificate(&mut self) {
        match self.load_regular_files() {
            Ok(certified_key) => {
                *self.identity.0.write().unwrap_or_else(PoisonError::into_inner) = certified_key;
                self.last_error = None;
            }
            Err(error) => {
                let error = format!("{error:#}");
                if self.last_error.as_ref() != Some(&error) {
                    tracing::warn!(error, "keeping the previous TLS certificate");
                }
                self.last_error = Some(error);
            }
        }
    }
}
