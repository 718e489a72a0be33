//! Test networks, whose keys all derive from the network's name. Every host can compute its own, and so can anyone.

use anyhow::Result;
use mojave_crypto::{SecretKey, coin, hash_parts};
use mojave_types::{AccountId, Amount, Committee, GenesisAccount, Network, ValidatorInfo};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use super::{HostsFile, Placement};
use crate::ValidatorKeys;

const TREASURY_BALANCE: Amount = 1_000_000_000_000_000;

pub struct TestNetwork {
    pub network: Network,
    /// Indexed by shard, then by validator index.
    pub validator_keys: Vec<Vec<ValidatorKeys>>,
    /// The name, the account and the key of the registrar, the treasury, the operator and the planner.
    pub role_keys: Vec<(&'static str, Option<AccountId>, SecretKey)>,
}

pub fn derive_test_network(file: &HostsFile, placement: &Placement) -> Result<TestNetwork> {
    let mut rng = ChaCha20Rng::from_seed(hash_parts(&[b"mojave/test-network:", file.name.as_bytes()]).0);
    let mut file = file.clone();
    let [registrar_key, treasury_key, operator_key, planner_key] =
        std::array::from_fn(|_| SecretKey::from_seed(&rng.random()));
    let [registrar, treasury] = std::array::from_fn(|_| AccountId(rng.random()));
    let accounts = [(registrar, &registrar_key, 0), (treasury, &treasury_key, TREASURY_BALANCE)]
        .map(|(id, key, balance)| GenesisAccount { id, key: key.public_key(), recovery_key: None, balance });
    file.accounts.splice(0..0, accounts);
    file.registrar.get_or_insert(registrar);
    file.fee_account.get_or_insert(treasury);
    file.operator_key.get_or_insert(operator_key.public_key());
    file.planner_key.get_or_insert(planner_key.public_key());

    let size = file.get_committee_size();
    let (mut committees, mut validator_keys) = (Vec::new(), Vec::new());
    for assignments in &placement.committees {
        let keys: Vec<_> = coin::deal(size.0, size.quorum(), &mut rng)
            .into_iter()
            .map(|coin_secret| ValidatorKeys { secret_key: SecretKey::from_seed(&rng.random()), coin_secret })
            .collect();
        let validators = assignments.iter().zip(&keys).map(|(assignment, keys)| ValidatorInfo {
            address: assignment.address.clone(),
            public_key: keys.secret_key.public_key(),
            coin_key: keys.coin_secret.public_key(),
        });
        committees.push(Committee { validators: validators.collect() });
        validator_keys.push(keys);
    }
    let role_keys = vec![
        ("registrar", Some(registrar), registrar_key),
        ("treasury", Some(treasury), treasury_key),
        ("operator", None, operator_key),
        ("planner", None, planner_key),
    ];
    Ok(TestNetwork {
        network: Network::new(file.build_genesis(committees, true)?)?,
        validator_keys,
        role_keys,
    })
}
