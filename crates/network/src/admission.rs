//! The admission of clients by credential, and their removal at its expiry or revocation.
//!
//! A client's first frame is its `Option<SignedCredential>`, for the key that it proved in the TLS handshake. The
//! validator's first frame is its verdict, an `Option<CredentialError>`. The client does not wait for it.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use mio::Token;
use mojave_crypto::PublicKey;
use mojave_flow::RateLimiter;
use mojave_types::{AuthenticatedClient, ClientId, CredentialError, Network, SignedCredential};

use crate::clock::{Clock, read_wall_clock};

/// The limit on the first frame in either direction.
pub(crate) const MAX_GREETING_BYTES: usize = 512;
const MAX_LOG_LINES_PER_S: u64 = 1;
const MAX_LOG_BURST: u64 = 10;
/// The longest wait for an expiry, since the wall clock may be set in the meantime.
const MAX_EXPIRY_WAIT: Duration = Duration::from_secs(600);

/// Returns whether a client is revoked, by a source other than the validator's own state.
pub type RevocationCheck = Box<dyn Fn(&AuthenticatedClient) -> bool + Send>;

pub(crate) struct Admission {
    network: Arc<Network>,
    revocations: BTreeMap<PublicKey, u64>,
    is_revoked: RevocationCheck,
    /// That of the governance with which the connected clients were last checked.
    governance_version: u64,
    clients: HashMap<Token, AuthenticatedClient>,
    expiries_ms: BTreeSet<(u64, Token)>,
    refused_count: u64,
    clock: Clock,
    log_limiter: RateLimiter,
}

fn read_wall_time_ms() -> u64 {
    read_wall_clock() / 1000
}

impl Admission {
    pub fn new(network: Arc<Network>) -> Self {
        let (revocations, clients, expiries_ms) = Default::default();
        let log_limiter = RateLimiter::new(MAX_LOG_LINES_PER_S, MAX_LOG_BURST);
        Self {
            network,
            revocations,
            is_revoked: Box::new(|_| false),
            governance_version: 0,
            clients,
            expiries_ms,
            refused_count: 0,
            clock: Clock::new(),
            log_limiter,
        }
    }

    pub fn get_refused_count(&self) -> u64 {
        self.refused_count
    }

    pub fn get_next_expiry_ms(&self) -> Option<u64> {
        self.expiries_ms.first().map(|(expiry_ms, _)| *expiry_ms)
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        let wait = Duration::from_millis(self.get_next_expiry_ms()?.saturating_sub(read_wall_time_ms()));
        Some(Instant::now() + wait.min(MAX_EXPIRY_WAIT))
    }

    /// Returns whether a failure that a stranger can cause may be logged now.
    pub fn try_reserve_log_line(&mut self) -> bool {
        self.log_limiter.try_spend(1, self.clock.now())
    }

    pub fn admit_client(
        &mut self,
        token: Token,
        address: SocketAddr,
        key: Option<PublicKey>,
        signed: Option<&SignedCredential>,
    ) -> Result<AuthenticatedClient, CredentialError> {
        let result = AuthenticatedClient::authenticate(&self.network, key, signed).and_then(|client| {
            client.check_validity(&self.revocations, read_wall_time_ms())?;
            if (self.is_revoked)(&client) { Err(CredentialError::Revoked) } else { Ok(client) }
        });
        match result {
            Ok(client) => {
                self.clients.insert(token, client);
                self.expiries_ms.extend(client.expires_at_ms.map(|expiry_ms| (expiry_ms, token)));
            }
            Err(cause) => {
                self.refused_count += 1;
                if self.try_reserve_log_line() {
                    let authentic = signed.filter(|_| cause != CredentialError::Invalid);
                    let name = authentic.map(|signed| signed.credential.name.as_str());
                    tracing::warn!(%address, name, ?cause, "refused a client's credential");
                }
            }
        }
        result
    }

    /// The hash has a secret key, so a client cannot choose a key that shares the number of another credential.
    pub fn create_client_id(&self, token: Token, key: Option<PublicKey>) -> ClientId {
        let credential_number = key.map_or(0, |key| self.clients.hasher().hash_one(key) as u32 | 1);
        ClientId::new(credential_number, token.0 as u64)
    }

    pub fn get_client(&self, token: Token) -> Option<&AuthenticatedClient> {
        self.clients.get(&token)
    }

    pub fn remove_client(&mut self, token: Token) {
        if let Some(expiry_ms) = self.clients.remove(&token).and_then(|client| client.expires_at_ms) {
            self.expiries_ms.remove(&(expiry_ms, token));
        }
    }

    /// Returns a client that must be disconnected because its credential has expired.
    pub fn take_expired_client(&mut self) -> Option<Token> {
        self.get_next_expiry_ms().filter(|expiry_ms| *expiry_ms <= read_wall_time_ms())?;
        self.refused_count += 1;
        self.expiries_ms.pop_first().map(|(_, token)| token)
    }

    /// Returns the clients that must be disconnected.
    pub fn set_revocation_check(&mut self, check: RevocationCheck) -> Vec<(Token, CredentialError)> {
        let revoked = self.clients.iter().filter(|(_, client)| check(client));
        let clients: Vec<_> = revoked.map(|(token, _)| (*token, CredentialError::Revoked)).collect();
        self.is_revoked = check;
        self.refused_count += clients.len() as u64;
        clients
    }

    /// Returns the clients that must be disconnected.
    pub fn set_revocations(
        &mut self,
        revocations: &BTreeMap<PublicKey, u64>,
    ) -> Vec<(Token, CredentialError)> {
        let governance = self.network.get_known_governance();
        let version = std::mem::replace(&mut self.governance_version, governance.get_version());
        if self.revocations == *revocations && version == self.governance_version {
            return Vec::new();
        }
        self.revocations = revocations.clone();
        let wall_time_ms = read_wall_time_ms();
        let invalid_clients: Vec<_> = (self.clients.iter())
            .filter_map(|(token, client)| {
                let lost_authority =
                    client.has_lost_authority(&governance.settings).then_some(CredentialError::Revoked);
                Some((*token, client.check_validity(revocations, wall_time_ms).err().or(lost_authority)?))
            })
            .collect();
        self.refused_count += invalid_clients.len() as u64;
        invalid_clients
    }
}
