//! TLS 1.3 with raw Ed25519 public keys (RFC 7250) that are pinned to genesis.
//!
//! The ALPN protocol name is `mojave/<wire version>/<network id>/<lane or "client">`, so the handshake also checks the
//! network, selects the lane and negotiates the highest common version.

use std::ops::RangeInclusive;
use std::sync::Arc;

use foldhash::HashMap;
use mojave_crypto::{Digest, PublicKey, SecretKey};
use mojave_types::{Lane, Network, ValidatorId};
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

use crate::config::Identity;
use crate::error::ConnectionError;
use crate::event::LinkKey;

/// The DER encoding of an Ed25519 `SubjectPublicKeyInfo` up to the key (RFC 8410).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
/// The DER encoding of an Ed25519 PKCS #8 key up to the seed (RFC 8410).
const SECRET_KEY_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
const LANE_NAMES: [(Option<Lane>, &str); 4] = [
    (Some(Lane::Control), "control"),
    (Some(Lane::Data), "data"),
    (Some(Lane::Bulk), "bulk"),
    (None, "client"),
];

pub(crate) struct Protocol {
    pub version: u16,
    /// `None` if the dialer is a client.
    lane: Option<Lane>,
    name: Vec<u8>,
}

/// What the other end of a completed handshake has proved.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum RemoteIdentity {
    Validator(LinkKey),
    Client(Option<PublicKey>),
    /// It is on the `data` lane, with a key of no validator.
    UnknownPeer(PublicKey),
}

pub(crate) struct TlsContext {
    network_id: Digest,
    verifier: Arc<GenesisVerifier>,
    /// Highest version first, since a listener selects the first that the dialer offers.
    protocols: Vec<Protocol>,
    client_config: Arc<ClientConfig>,
    /// `None` for a client.
    server_config: Option<Arc<ServerConfig>>,
}

impl TlsContext {
    pub fn new(
        network: &Network,
        identity: &Identity,
        wire_versions: RangeInclusive<u16>,
    ) -> Result<Self, Error> {
        #[allow(deprecated, reason = "a post-quantum key exchange would not protect Ed25519 signatures")]
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256],
            kx_groups: vec![ring::kx_group::X25519],
            ..ring::default_provider()
        });
        let list_key = |id| Some((network.get_validator(id)?.public_key, id));
        let verifier = Arc::new(GenesisVerifier {
            validators: (network.validators())
                // A client may still read the blocks of a retired shard.
                .filter(|id| matches!(identity, Identity::Client(_)) || !network.is_retired(id.shard))
                .filter_map(list_key)
                .collect(),
            algorithms: provider.signature_verification_algorithms,
        });
        let list_protocols = |version| {
            LANE_NAMES.map(|(lane, name)| Protocol {
                version,
                lane,
                name: format!("mojave/{version}/{}/{name}", network.id).into(),
            })
        };
        let protocols: Vec<_> = wire_versions.rev().flat_map(list_protocols).collect();
        let (secret_key, is_validator) = match identity {
            Identity::Validator(_, secret_key) => (Some(secret_key), true),
            Identity::Client(credential) => {
                (credential.as_ref().map(|credential| &credential.secret_key), false)
            }
        };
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
            config.alpn_protocols = protocols.iter().map(|protocol| protocol.name.clone()).collect();
            config.session_storage = Arc::new(NoServerSessionStorage {});
            config.send_tls13_tickets = 0;
            Ok::<_, Error>(Arc::new(config))
        };
        let server_config = key.filter(|_| is_validator).map(build_server_config).transpose()?;
        Ok(Self {
            network_id: network.id,
            verifier,
            protocols,
            client_config: client_config.into(),
            server_config,
        })
    }

    /// Iterates over the validators whose key `newer` does not accept at the same index.
    pub fn list_replaced_validators<'a>(&'a self, newer: &'a Self) -> impl Iterator<Item = ValidatorId> {
        let validators = self.verifier.validators.iter();
        validators.filter(|(key, id)| newer.verifier.validators.get(*key) != Some(*id)).map(|(_, id)| *id)
    }

    pub fn start_dial(&self, lane: Lane) -> Result<Connection, ConnectionError> {
        let lane = self.server_config.is_some().then_some(lane);
        let protocols = self.protocols.iter().filter(|protocol| protocol.lane == lane);
        let protocols = protocols.map(|protocol| protocol.name.clone()).collect();
        // The key alone identifies a validator, so the server name is neither sent nor checked.
        let name = ServerName::from(std::net::Ipv4Addr::UNSPECIFIED);
        let connection = ClientConnection::new_with_alpn(self.client_config.clone(), name, protocols);
        connection.map(Connection::from).map_err(ConnectionError::Tls)
    }

    pub fn start_accept(&self) -> Connection {
        let config = self.server_config.clone().expect("only a validator has a listener");
        ServerConnection::new(config).expect("only a custom max_fragment_size can be invalid").into()
    }

    pub fn find_protocol(&self, connection: &Connection) -> Option<&Protocol> {
        self.protocols.iter().find(|protocol| connection.alpn_protocol() == Some(&protocol.name))
    }

    pub fn identify_peer(&self, connection: &Connection) -> Result<RemoteIdentity, ConnectionError> {
        let lane = self.find_protocol(connection).ok_or(ConnectionError::WrongNetwork(self.network_id))?.lane;
        let key = connection.peer_certificates().and_then(|keys| decode_public_key(keys.first()?));
        if let (None, Connection::Server(_)) = (lane, connection) {
            return Ok(RemoteIdentity::Client(key));
        }
        let key = key.ok_or(ConnectionError::WrongKey)?;
        match self.verifier.validators.get(&key) {
            Some(validator) => Ok(RemoteIdentity::Validator((*validator, lane.unwrap_or(Lane::Data)))),
            None if lane == Some(Lane::Data) => Ok(RemoteIdentity::UnknownPeer(key)),
            None => Err(ConnectionError::WrongKey),
        }
    }

    pub fn is_validator_key(&self, key: &PublicKey) -> bool {
        self.verifier.validators.contains_key(key)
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

fn decode_public_key(encoded_key: &[u8]) -> Option<PublicKey> {
    encoded_key.strip_prefix(PUBLIC_KEY_PREFIX)?.try_into().ok().map(PublicKey)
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

/// Accepts any validator's key from a listener, and any Ed25519 key from a dialer. No frame passes before
/// `TlsContext::identify_peer` has shown whose it is.
#[derive(Debug)]
struct GenesisVerifier {
    validators: HashMap<PublicKey, ValidatorId>,
    algorithms: WebPkiSupportedAlgorithms,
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
        let key = decode_public_key(key).filter(|key| self.validators.contains_key(key));
        key.map(|_| ServerCertVerified::assertion()).ok_or(CertificateError::UnknownIssuer.into())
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
        decode_public_key(key)
            .map(|_| ClientCertVerified::assertion())
            .ok_or(CertificateError::BadEncoding.into())
    }
}

#[cfg(test)]
mod tests {
    use mojave_types::testing::{build_genesis, derive_validator_key};

    use super::*;

    fn negotiate_version(dialer: RangeInclusive<u16>, listener: RangeInclusive<u16>) -> Option<u16> {
        let network = Network::new(build_genesis(1, 4)).unwrap();
        let id = network.validators().next().unwrap();
        let dialer = TlsContext::new(&network, &Identity::Client(None), dialer).unwrap();
        let listener =
            TlsContext::new(&network, &Identity::Validator(id, derive_validator_key(id)), listener).unwrap();
        let (mut hello, mut connection) = (Vec::new(), listener.start_accept());
        dialer.start_dial(Lane::Data).unwrap().write_tls(&mut hello).unwrap();
        connection.read_tls(&mut &hello[..]).unwrap();
        connection.process_new_packets().ok()?;
        Some(listener.find_protocol(&connection).unwrap().version)
    }

    #[test]
    fn highest_common_wire_version_is_selected() {
        assert_eq!(negotiate_version(2..=4, 1..=3), Some(3));
        assert_eq!(negotiate_version(1..=3, 2..=5), Some(3));
        assert_eq!(negotiate_version(1..=1, 2..=3), None);
    }
}
