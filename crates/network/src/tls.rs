//! TLS 1.3 with raw Ed25519 public keys (RFC 7250) that are pinned to genesis.
//!
//! The ALPN protocol name is `mojave/<format version>/<network id>/<lane>`, so the handshake also checks the network
//! and selects the lane. A dialer that presents a key is a validator, and one that presents none is a client.

use std::io;
use std::sync::Arc;

use foldhash::HashMap;
use mojave_crypto::{Digest, PublicKey, SecretKey};
use mojave_types::{Lane, Network, ValidatorId, WIRE_VERSIONS};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{ResolvesClientCert, Resumption};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, ring};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, SubjectPublicKeyInfoDer, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::{
    AlertDescription, CertificateError, ClientConfig, ClientConnection, Connection, DigitallySignedStruct,
    DistinguishedName, Error, ServerConfig, ServerConnection, SignatureScheme,
};

use crate::ConnectionError;

/// The DER encoding of an Ed25519 `SubjectPublicKeyInfo` up to the key (RFC 8410).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
/// The DER encoding of an Ed25519 PKCS #8 key up to the seed (RFC 8410).
const SECRET_KEY_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
const LANE_NAMES: [(Lane, &str); 3] =
    [(Lane::Control, "control"), (Lane::Data, "data"), (Lane::Bulk, "bulk")];

pub(crate) struct TlsContext {
    network_id: Digest,
    verifier: Arc<GenesisVerifier>,
    protocols: [(Lane, Vec<u8>); 3],
    client_config: Arc<ClientConfig>,
    server_config: Option<Arc<ServerConfig>>,
}

impl TlsContext {
    pub fn new(network: &Network, secret_key: Option<&SecretKey>) -> io::Result<Self> {
        Self::build(network, secret_key).map_err(io::Error::other)
    }

    fn build(network: &Network, secret_key: Option<&SecretKey>) -> Result<Self, Error> {
        #[allow(deprecated, reason = "a post-quantum key exchange would not protect Ed25519 signatures")]
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256],
            kx_groups: vec![ring::kx_group::X25519],
            ..ring::default_provider()
        });
        let list_key = |id| Some((network.get_validator(id)?.public_key, id));
        let verifier = Arc::new(GenesisVerifier {
            validators: network.validators().filter_map(list_key).collect(),
            algorithms: provider.signature_verification_algorithms,
        });
        let protocols = LANE_NAMES.map(|(lane, name)| {
            (lane, format!("mojave/{}/{}/{name}", WIRE_VERSIONS.end(), network.id).into())
        });
        let key = secret_key.map(convert_secret_key).transpose()?;

        let mut client_config = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_client_cert_resolver(Arc::new(OptionalClientKey(key.clone())));
        client_config.resumption = Resumption::disabled();
        client_config.enable_sni = false;

        let build_server_config = |key| {
            let mut config = ServerConfig::builder_with_provider(provider)
                .with_protocol_versions(&[&rustls::version::TLS13])?
                .with_client_cert_verifier(verifier.clone())
                .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key)));
            config.alpn_protocols = protocols.iter().map(|(_, protocol)| Vec::clone(protocol)).collect();
            config.session_storage = Arc::new(NoServerSessionStorage {});
            config.send_tls13_tickets = 0;
            Ok::<_, Error>(Arc::new(config))
        };
        let server_config = key.map(build_server_config).transpose()?;
        Ok(Self {
            network_id: network.id,
            verifier,
            protocols,
            client_config: client_config.into(),
            server_config,
        })
    }

    pub fn start_dial(&self, lane: Lane) -> Result<Connection, ConnectionError> {
        let protocols = self.protocols.iter().filter(|(candidate, _)| *candidate == lane);
        let protocols = protocols.map(|(_, protocol)| protocol.clone()).collect();
        // The key alone identifies a validator, so the server name is neither sent nor checked.
        let name = ServerName::from(std::net::Ipv4Addr::UNSPECIFIED);
        let connection = ClientConnection::new_with_alpn(self.client_config.clone(), name, protocols);
        connection.map(Connection::from).map_err(ConnectionError::Tls)
    }

    pub fn start_accept(&self) -> Result<Connection, ConnectionError> {
        let config = self.server_config.clone().expect("an endpoint with a listener has an identity");
        ServerConnection::new(config).map(Connection::from).map_err(ConnectionError::Tls)
    }

    /// Returns the validator that a completed handshake authenticated, or `None` for a client, and the lane.
    pub fn identify_peer(
        &self,
        connection: &Connection,
    ) -> Result<(Option<ValidatorId>, Lane), ConnectionError> {
        let (lane, _) = self
            .protocols
            .iter()
            .find(|(_, protocol)| connection.alpn_protocol() == Some(protocol))
            .ok_or(ConnectionError::WrongNetwork(self.network_id))?;
        let key = connection.peer_certificates().and_then(<[_]>::first);
        let validator = key.map(|key| self.verifier.find_validator(key)).transpose();
        Ok((validator.map_err(|_| ConnectionError::WrongKey)?, *lane))
    }

    /// Replaces the TLS errors that a misconfiguration causes with ones that name it.
    pub fn explain_error(&self, error: ConnectionError) -> ConnectionError {
        match error {
            ConnectionError::Tls(
                Error::NoApplicationProtocol | Error::AlertReceived(AlertDescription::NoApplicationProtocol),
            ) => ConnectionError::WrongNetwork(self.network_id),
            ConnectionError::Tls(Error::InvalidCertificate(_)) => ConnectionError::WrongKey,
            other => other,
        }
    }
}

/// TLS signs bytes that start with 64 spaces, and no protocol signature does, so one key can serve both.
fn convert_secret_key(secret_key: &SecretKey) -> Result<Arc<CertifiedKey>, Error> {
    let encoded_secret = PrivatePkcs8KeyDer::from([SECRET_KEY_PREFIX, &secret_key.to_seed()].concat());
    let encoded_public = CertificateDer::from([PUBLIC_KEY_PREFIX, &secret_key.public_key().0].concat());
    Ok(Arc::new(CertifiedKey::new(vec![encoded_public], ring::sign::any_eddsa_type(&encoded_secret)?)))
}

/// Negotiates raw public keys even for a client that has no key, since the server requires that key type.
#[derive(Debug)]
struct OptionalClientKey(Option<Arc<CertifiedKey>>);

impl ResolvesClientCert for OptionalClientKey {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        self.0.clone()
    }

    fn only_raw_public_keys(&self) -> bool {
        true
    }

    fn has_certs(&self) -> bool {
        self.0.is_some()
    }
}

/// Accepts any validator's key. A dialer checks that it is the expected validator before it sends a frame.
#[derive(Debug)]
struct GenesisVerifier {
    validators: HashMap<PublicKey, ValidatorId>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl GenesisVerifier {
    fn find_validator(&self, encoded_key: &[u8]) -> Result<ValidatorId, Error> {
        let key = encoded_key.strip_prefix(PUBLIC_KEY_PREFIX).and_then(|key| key.try_into().ok());
        let validator = key.and_then(|key| self.validators.get(&PublicKey(key)));
        validator.copied().ok_or(Error::InvalidCertificate(CertificateError::UnknownIssuer))
    }
}

/// The methods that the client's and the server's verifier traits have in common.
macro_rules! impl_signature_verification {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let key = SubjectPublicKeyInfoDer::from(key.as_ref());
            rustls::crypto::verify_tls13_signature_with_raw_key(message, &key, signature, &self.algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for GenesisVerifier {
    impl_signature_verification!();

    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.find_validator(key).map(|_| ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for GenesisVerifier {
    impl_signature_verification!();

    fn client_auth_mandatory(&self) -> bool {
        false
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.find_validator(key).map(|_| ClientCertVerified::assertion())
    }
}
