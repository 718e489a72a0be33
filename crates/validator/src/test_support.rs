//! A network of two shards of four, as validator 1 of shard 0 sees it.

use std::sync::Arc;

use mojave_crypto::coin::deal;
use mojave_types::testing::{build_genesis, derive_key, derive_validator_key};
use mojave_types::{
    AccountId, Item, Micros, Network, Operation, Request, RequestId, RequestKey, ShardId, SignedRequest,
    ValidatorId, ValidatorIndex,
};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use crate::config::{Config, Tuning};
use crate::effect::Effect;
use crate::message::PeerMessage;
use crate::outbox::Outbox;

pub const SECOND: Micros = 1_000_000;
pub const START: Micros = 1000 * SECOND;

pub fn create_rng() -> ChaCha20Rng {
    ChaCha20Rng::seed_from_u64(1)
}

pub fn get_validator_id(shard: u16, index: u8) -> ValidatorId {
    ValidatorId { shard: ShardId(shard), index: ValidatorIndex(index) }
}

pub fn create_config() -> Arc<Config> {
    let id = get_validator_id(0, 1);
    Arc::new(Config {
        network: Arc::new(Network::new(build_genesis(2, 4)).unwrap()),
        id,
        secret_key: derive_validator_key(id),
        later_coin_secrets: Vec::new(),
        coin_secret: deal(4, 3, &mut create_rng()).swap_remove(1),
        tuning: Tuning::default(),
        seed: [1; 32],
    })
}

pub fn create_key(number: u64) -> RequestKey {
    RequestKey { account: AccountId([1; 16]), id: RequestId::new(START / 1000, number.into()) }
}

pub fn sign_transfer(config: &Config, number: u64) -> SignedRequest {
    let operation = Operation::Transfer { to: AccountId([2; 16]), amount: 1 };
    Request { key: create_key(number), expires_at_ms: None, reference: None, operation }
        .sign(&config.network, &derive_key("registrar"))
}

/// Returns a request whose signature is that of another one.
pub fn forge_transfer(config: &Config, number: u64) -> Item {
    let mut signed = sign_transfer(config, u64::MAX);
    signed.request.key = create_key(number);
    Item::Request(signed)
}

pub fn take_peer_messages(outbox: &mut Outbox) -> Vec<PeerMessage> {
    let get_message =
        |effect| if let Effect::SendPeer { message, .. } = effect { Some(message) } else { None };
    outbox.take_effects().into_iter().filter_map(get_message).collect()
}
