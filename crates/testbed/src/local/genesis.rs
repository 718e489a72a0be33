//! Derives the keys and the genesis of a test network from one seed.

use mojave_client::KeyFile;
use mojave_crypto::{SecretKey, coin};
use mojave_node::ValidatorKeys;
use mojave_types::{
    AccountId, Amount, Committee, CommitteeSize, FORMAT_VERSION, Genesis, GenesisAccount, Parameters,
    Population, ValidatorInfo,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use super::directory::Role;

/// What a test network is made of. Equal specifications give equal keys and an equal network id.
#[derive(Clone, Debug)]
pub struct NetworkSpec {
    pub name: String,
    pub shard_count: usize,
    pub validators_per_shard: usize,
    pub parameters: Parameters,
    pub population: Option<Population>,
    /// It is lowered if the supply would exceed its maximum.
    pub treasury_balance: Amount,
    pub key_seed: [u8; 32],
    pub created_at_ms: u64,
}

pub struct TestKeys {
    pub roles: Vec<(Role, KeyFile)>,
    /// In the order of `Network::validators`.
    pub validators: Vec<ValidatorKeys>,
}

impl NetworkSpec {
    pub const DEFAULT_TREASURY_BALANCE: Amount = 1_000_000_000_000;

    /// Returns a network with random keys and no accounts but the registrar and the treasury.
    pub fn new(name: &str, shard_count: usize, validators_per_shard: usize) -> Self {
        Self {
            name: name.to_owned(),
            shard_count,
            validators_per_shard,
            parameters: Parameters::default(),
            population: None,
            treasury_balance: Self::DEFAULT_TREASURY_BALANCE,
            key_seed: rand::random(),
            created_at_ms: mojave_network::Clock::new().now() / 1000,
        }
    }

    /// Returns a genesis whose validators have no addresses yet, and all its secret keys.
    pub fn derive_genesis(&self) -> (Genesis, TestKeys) {
        let mut rng = ChaCha20Rng::from_seed(self.key_seed);
        let [registrar_id, treasury_id] = [(); 2].map(|()| AccountId(rng.random()));
        let [registrar, treasury, operator, planner] = [Some(registrar_id), Some(treasury_id), None, None]
            .map(|account| KeyFile { account, secret_key: SecretKey::from_seed(&rng.random()) });
        let size = CommitteeSize(self.validators_per_shard);
        let mut validators = Vec::new();
        for _ in 0..self.shard_count {
            for coin_secret in coin::deal(size.0, size.quorum(), &mut rng) {
                validators.push(ValidatorKeys { secret_key: SecretKey::from_seed(&rng.random()), coin_secret });
            }
        }
        let describe_validator = |keys: &ValidatorKeys| ValidatorInfo {
            address: String::new(),
            public_key: keys.secret_key.public_key(),
            coin_key: keys.coin_secret.public_key(),
        };
        let describe_account = |id, key_file: &KeyFile, balance| GenesisAccount {
            id,
            key: key_file.secret_key.public_key(),
            recovery_key: None,
            balance,
        };
        let derived_supply = self.population.as_ref().map_or(0, Population::compute_supply);
        let spare_supply = (i64::MAX as u128).saturating_sub(derived_supply) as Amount;
        let genesis = Genesis {
            format_version: FORMAT_VERSION,
            name: self.name.clone(),
            is_test_network: true,
            created_at_ms: self.created_at_ms,
            parameters: self.parameters.clone(),
            committees: validators
                .chunks(size.0)
                .map(|members| Committee { validators: members.iter().map(describe_validator).collect() })
                .collect(),
            planner_key: planner.secret_key.public_key(),
            operator_key: operator.secret_key.public_key(),
            registrar: registrar_id,
            fee_account: treasury_id,
            accounts: vec![
                describe_account(registrar_id, &registrar, 0),
                describe_account(treasury_id, &treasury, self.treasury_balance.min(spare_supply)),
            ],
            population: self.population.clone(),
        };
        let roles = vec![
            (Role::Registrar, registrar),
            (Role::Treasury, treasury),
            (Role::Operator, operator),
            (Role::Planner, planner),
        ];
        (genesis, TestKeys { roles, validators })
    }
}
