//! The parameters and role keys in force. They start as those of genesis, and proposals change them.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::PublicKey;
use serde::{Deserialize, Serialize};

use crate::{AccountId, Genesis, Parameters};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    pub parameters: Parameters,
    /// Each of them alone signs plans and credentials.
    pub operator_keys: Vec<PublicKey>,
    /// How many of `operator_keys` must approve a proposal.
    pub operator_threshold: u8,
    /// The former operator keys, each with the client keys whose credentials stay valid. `None` stands for all.
    pub former_operator_keys: BTreeMap<PublicKey, Option<BTreeSet<PublicKey>>>,
    pub planner_key: PublicKey,
    pub registrar: AccountId,
    pub fee_account: AccountId,
}

impl Settings {
    pub fn for_genesis(genesis: &Genesis) -> Self {
        Self {
            parameters: genesis.parameters.clone(),
            operator_keys: vec![genesis.operator_key],
            operator_threshold: 1,
            former_operator_keys: BTreeMap::new(),
            planner_key: genesis.planner_key,
            registrar: genesis.registrar,
            fee_account: genesis.fee_account,
        }
    }

    pub fn is_operator_key(&self, key: &PublicKey) -> bool {
        self.operator_keys.contains(key)
    }

    /// Iterates over the keys that may have issued a valid credential for `client_key`.
    pub fn list_issuers(&self, client_key: PublicKey) -> impl Iterator<Item = &PublicKey> {
        let former_keys = self.former_operator_keys.iter().filter_map(move |(issuer, client_keys)| {
            client_keys.as_ref().is_none_or(|keys| keys.contains(&client_key)).then_some(issuer)
        });
        self.operator_keys.iter().chain(former_keys)
    }

    /// Returns whether `key` is an operator's or the planner's, which sign plans and connect without a credential.
    pub fn is_role_key(&self, key: &PublicKey) -> bool {
        self.is_operator_key(key) || *key == self.planner_key
    }
}
