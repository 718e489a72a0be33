//! Test networks, whose keys are constants or derive from the network's name. Every host can compute its own, and so can anyone.

use anyhow::{Result, ensure};
use mojave_crypto::{PublicKey, SecretKey, coin, hash_parts};
use mojave_types::{AccountId, Amount, Committee, Genesis, GenesisAccount, Network, ValidatorInfo};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use super::{HostsFile, Placement};
use crate::ValidatorKeys;

const TREASURY_BALANCE: Amount = 1_000_000_000_000_000;
/// All test networks have the role keys of this name, so that a real network can recognize them.
const ROLE_KEY_NAME: &str = "";

pub struct TestNetwork {
    pub network: Network,
    /// Indexed by shard, then by validator index.
    pub validator_keys: Vec<Vec<ValidatorKeys>>,
    /// The name, the account and the key of the registrar, the treasury, the operator and the planner.
    pub role_keys: Vec<(&'static str, Option<AccountId>, SecretKey)>,
}

/// Fails if `genesis` is of a real network, and a test network hands out one of `keys`.
pub fn refuse_derived_keys(genesis: &Genesis, keys: &[(String, PublicKey)]) -> Result<()> {
    let derived_keys =
        [ROLE_KEY_NAME, &genesis.name].map(|name| derive_role_keys(name).0.map(|key| key.public_key()));
    for (role, key) in keys {
        ensure!(
            genesis.is_test_network || !derived_keys.as_flattened().contains(key),
            "the {role}, {key}, is from a test network, so anyone can derive it; create a key with `mojave keygen`"
        );
    }
    Ok(())
}

/// Returns the keys of the roles and accounts of `genesis`, each with its description.
pub(super) fn list_genesis_keys(genesis: &Genesis) -> Vec<(String, PublicKey)> {
    let mut keys = vec![
        ("operator_key".to_owned(), genesis.operator_key),
        ("planner_key".to_owned(), genesis.planner_key),
    ];
    for account in &genesis.accounts {
        keys.push((format!("key of account {}", account.id), account.key));
        keys.extend(account.recovery_key.map(|key| (format!("recovery_key of account {}", account.id), key)));
    }
    keys
}

/// Returns the keys in the order of `TestNetwork::role_keys`, and the generator of all further values.
fn derive_role_keys(name: &str) -> ([SecretKey; 4], ChaCha20Rng) {
    let mut rng = ChaCha20Rng::from_seed(hash_parts(&[b"mojave/test-network:", name.as_bytes()]).0);
    (std::array::from_fn(|_| SecretKey::from_seed(&rng.random())), rng)
}

pub fn derive_test_network(file: &HostsFile, placement: &Placement) -> Result<TestNetwork> {
    rederive_test_network(file, placement, None)
}

/// Keeps the role keys of `existing` if they derive from its name, as they did in releases before protocol 5.
pub fn rederive_test_network(
    file: &HostsFile,
    placement: &Placement,
    existing: Option<&Genesis>,
) -> Result<TestNetwork> {
    let (named_keys, mut rng) = derive_role_keys(&file.name);
    let has_named_keys = (existing.and_then(|genesis| genesis.accounts.first()))
        .is_some_and(|registrar| registrar.key == named_keys[0].public_key());
    let [registrar_key, treasury_key, operator_key, planner_key] =
        if has_named_keys { named_keys } else { derive_role_keys(ROLE_KEY_NAME).0 };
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
            .map(|coin_secret| ValidatorKeys {
                secret_key: SecretKey::from_seed(&rng.random()),
                coin_secret,
                later_coin_secrets: Vec::new(),
            })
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
