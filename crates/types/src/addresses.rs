//! Where validators listen. TLS authenticates their keys, so an address is only a hint, and genesis.json may override any.
//!
//! **Invariant:** the address in genesis.json holds until its validator makes an announcement that this file does not count.
//! An entry of `governance.addresses` with an unchanged `next_number` overrides the address in a certified record.

use std::collections::{BTreeMap, BTreeSet};

use mojave_crypto::PublicKey;

use crate::{AnnouncedAddress, Genesis, Governance, Member, Network, ValidatorId};

impl Genesis {
    /// Iterates over the addresses that it lists, in ascending order of precedence, without those of `governance.addresses`.
    fn iter_member_addresses(&self) -> impl Iterator<Item = (PublicKey, &String)> {
        let governance = self.governance.iter();
        let successors = governance.clone().flat_map(|governance| governance.committees.values());
        let additions = governance.flat_map(|governance| &governance.additions);
        let additions = additions.filter_map(|signed| Some(&signed.proposal.find_addition()?.members));
        let members = successors.chain(additions).flatten();
        let first_members = self.committees.iter().flat_map(|committee| &committee.validators);
        (members.map(|Member { public_key, address, .. }| (*public_key, address)))
            .chain(first_members.map(|info| (info.public_key, &info.address)))
    }

    fn list_addresses(&self) -> BTreeMap<PublicKey, AnnouncedAddress> {
        let members = self.iter_member_addresses();
        let members = members
            .map(|(key, address)| (key, AnnouncedAddress { address: address.clone(), next_number: 0 }));
        members.chain(self.governance.iter().flat_map(|governance| governance.addresses.clone())).collect()
    }

    fn override_address(&mut self, key: PublicKey, address: String) {
        let mut governance = self.governance.take().unwrap_or_else(|| Governance::for_genesis(self));
        let next_number = governance.get_next_number(Some(key));
        governance.addresses.insert(key, AnnouncedAddress { address, next_number });
        self.governance = Some(governance);
    }

    /// Returns it with `governance` from the ledger. Its addresses stay, except where `governance` has a later announcement.
    pub fn with_governance(&self, governance: &Governance) -> Self {
        let governance = (governance.get_version() > 0).then(|| governance.clone());
        let mut genesis = Self { governance, ..self.clone() };
        let new_addresses = genesis.list_addresses();
        for (key, old) in self.list_addresses() {
            let is_kept =
                |new: &AnnouncedAddress| new.next_number <= old.next_number && new.address != old.address;
            let is_override =
                self.governance.as_ref().is_some_and(|installed| installed.addresses.contains_key(&key));
            if new_addresses.get(&key).map_or(is_override, is_kept) {
                genesis.override_address(key, old.address);
            }
        }
        genesis
    }
}

impl Network {
    /// Returns the address of genesis.json, or a later one that the validator has announced, as far as this process knows.
    pub fn find_address(&self, id: ValidatorId) -> Option<String> {
        let (info, known) = (self.get_validator(id)?, self.get_known_governance());
        let installed = self.genesis.governance.as_ref();
        // Of equal ones, `max_by_key` returns the last.
        let entries = [Some(&*known), installed].into_iter().flatten();
        let entry = entries
            .filter_map(|governance| governance.addresses.get(&info.public_key))
            .max_by_key(|entry| entry.next_number);
        let has_key = |key| key == info.public_key;
        // A pinned term replaces the first one, so `get_first_committee` would not do.
        let first_key = match self.genesis.committees.get(id.shard.index()) {
            Some(committee) => Some(committee.validators[id.index.index()].public_key),
            None => self
                .governance
                .find_addition(id.shard)
                .map(|addition| addition.members[id.index.index()].public_key),
        };
        let is_first_member = first_key.is_some_and(has_key);
        let successor =
            installed.and_then(|governance| governance.committees.get(&id.shard)?.get(id.index.index()));
        let successor = successor.filter(|member| !is_first_member && has_key(member.public_key));
        let address = entry.map(|entry| &entry.address).or(successor.map(|member| &member.address));
        Some(address.unwrap_or(&info.address).clone())
    }

    /// Returns its genesis, in which each of `ids` has the address that it has in `source`, if it has the same key there.
    pub fn build_genesis_with_addresses(&self, source: &Self, ids: &BTreeSet<ValidatorId>) -> Genesis {
        let mut genesis = self.genesis.clone();
        for &id in ids {
            let find_key = |network: &Self| network.get_validator(id).map(|info| info.public_key);
            if let Some((key, address)) = find_key(source).zip(source.find_address(id))
                && find_key(self) == Some(key)
                && self.find_address(id).as_ref() != Some(&address)
            {
                genesis.override_address(key, address);
            }
        }
        genesis
    }
}

#[cfg(test)]
mod tests;
