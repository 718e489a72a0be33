//! Test networks, whose keys all derive from the network's name. Every host can compute its own, and so can anyone.

use anyhow::{Result, ensure};
use mojave_crypto::{SecretKey, coin, hash_parts};
use mojave_types::{AccountId, Amount, Committee, Genesis, GenesisAccount, Network, ValidatorInfo};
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

/// Fails if a role or an account of `genesis` has a key that the test network of the same name hands out.
pub(super) fn refuse_derived_keys(genesis: &Genesis) -> Result<()> {
    let derived_keys = derive_role_keys(&genesis.name).0.map(|key| key.public_key());
    let mut keys = vec![
        ("operator_key".to_owned(), genesis.operator_key),
        ("planner_key".to_owned(), genesis.planner_key),
    ];
    for account in &genesis.accounts {
        keys.push((format!("key of account {}", account.id), account.key));
        keys.extend(account.recovery_key.map(|key| (format!("recovery_key of account {}", account.id), key)));
    }
    for (role, key) in keys {
        ensure!(
            !derived_keys.contains(&key),
            "the {role}, {key}, is from a test network: anyone can derive it from the name {:?}; create a key with \
             `mojave keygen`",
            genesis.name
        );
    }
    Ok(())
}

/// Returns the keys in the order of `TestNetwork::role_keys`, and the generator of all further values.
fn derive_role_keys(name: &str) -> ([SecretKey; 4], ChaCha20Rng) {
    let mut rng = ChaCha20Rng::from_seed(hash_parts(&[b"mojave/test-network:", name.as_bytes()]).0);
    (std::array::from_fn(|_| SecretKey::from_seed(&rng.random())), rng)
}

pub fn derive_test_network(file: &HostsFile, placement: &Placement) -> Result<TestNetwork> {
    let ([registrar_key, treasury_key, operator_key, planner_key], mut rng) = derive_role_keys(&file.name);
    let mut file = file.clone();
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
