//! The genesis and the keys of one test committee.

use std::sync::Arc;

use mojave_consensus::Signer;
use mojave_crypto::SecretKey;
use mojave_crypto::coin::{CoinBase, CoinSecret, CoinShare, deal};
use mojave_types::{
    AccountId, Committee, CommitteeSize, DOCUMENT_VERSION, Genesis, GenesisAccount, Network, ProtocolVersion,
    Round, ShardId, ValidatorIndex, ValidatorInfo, hash_value,
};
use rand::{CryptoRng, RngExt};

pub const GENESIS_TIME_MS: u64 = 1_000_000;

pub struct Keys {
    pub network: Arc<Network>,
    pub secret_keys: Vec<SecretKey>,
    pub coin_secrets: Vec<CoinSecret>,
}

impl Keys {
    pub fn generate(
        validator_count: usize,
        protocol_version: ProtocolVersion,
        rng: &mut impl CryptoRng,
    ) -> Self {
        let secret_keys: Vec<_> = (0..validator_count).map(|_| SecretKey::from_seed(&rng.random())).collect();
        let coin_secrets = deal(validator_count, CommitteeSize(validator_count).quorum(), rng);
        let validators = secret_keys.iter().zip(&coin_secrets).map(|(key, coin_secret)| ValidatorInfo {
            address: String::new(),
            public_key: key.public_key(),
            coin_key: coin_secret.public_key(),
        });
        let (key, id) = (secret_keys[0].public_key(), AccountId::default());
        let genesis = Genesis {
            format_version: DOCUMENT_VERSION,
            protocol_version,
            name: "test".to_owned(),
            is_test_network: true,
            created_at_ms: GENESIS_TIME_MS,
            parameters: Default::default(),
            committees: vec![Committee { validators: validators.collect() }],
            planner_key: key,
            operator_key: key,
            registrar: id,
            fee_account: id,
            accounts: vec![GenesisAccount { id, key, recovery_key: None, balance: 0 }],
            population: None,
            restores: Vec::new(),
            governance: None,
            handovers: Vec::new(),
            source_coins: Vec::new(),
        };
        Self { network: Arc::new(Network::new(genesis).unwrap()), secret_keys, coin_secrets }
    }

    pub fn create_coin_share(&self, index: usize, round: Round) -> CoinShare {
        let base = CoinBase::new(hash_value("mojave/coin:", &(self.network.id, ShardId(0), round)));
        self.coin_secrets[index].create_share(&base).0
    }

    pub fn create_signer(&self, index: usize) -> Signer {
        let id =
            mojave_types::ValidatorId { shard: mojave_types::ShardId(0), index: ValidatorIndex(index as u8) };
        Signer::new(&self.network, id, self.secret_keys[index].clone())
    }
}
