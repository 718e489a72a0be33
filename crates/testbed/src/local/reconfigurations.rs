//! Adds shards to a local network and replaces its members. It deals their coins, since it holds every key anyway.

use std::sync::Arc;

use anyhow::Result;
use mojave_crypto::SecretKey;
use mojave_crypto::coin::deal;
use mojave_node::ValidatorKeys;
use mojave_types::{CONTROL_SHARD, Member, ShardId, ValidatorId};

use super::{LocalNetwork, host};

impl LocalNetwork {
    fn list_members(&self, shard: ShardId) -> impl Iterator<Item = ValidatorId> + use<> {
        self.network.committee_size.members().iter().map(move |index| ValidatorId { shard, index })
    }

    fn deal_keys(&self) -> Vec<ValidatorKeys> {
        let size = self.network.committee_size;
        let create_keys = |coin_secret| ValidatorKeys {
            secret_key: SecretKey::from_seed(&rand::random()),
            coin_secret,
            later_coin_secrets: Vec::new(),
        };
        deal(size.0, size.quorum(), &mut rand::rng()).into_iter().map(create_keys).collect()
    }

    /// Returns the keys of the operator, and of the members of the control shard and of `shard`.
    pub(crate) fn load_approver_keys(&self, shard: ShardId) -> Result<Vec<SecretKey>> {
        let members = self.list_members(CONTROL_SHARD).chain(self.list_members(shard));
        let keys =
            members.map(|id| Ok(ValidatorKeys::load(self.directory.paths.get_key_path(id))?.secret_key));
        keys.chain([self.directory.load_role_key("operator").map(|file| file.secret_key)]).collect()
    }

    /// Writes the key files of the new `shard`, and returns its members.
    pub(crate) fn prepare_shard(&mut self, shard: ShardId) -> Result<Vec<Member>> {
        let (ports, mut members) = (host::reserve_ports(self.network.committee_size.0)?, Vec::new());
        for ((id, keys), reservation) in self.list_members(shard).zip(self.deal_keys()).zip(ports) {
            keys.save(self.directory.paths.get_key_path(id))?;
            members.push(Member {
                address: format!("127.0.0.1:{}", reservation.port),
                public_key: keys.secret_key.public_key(),
                coin_key: keys.coin_secret.public_key(),
            });
            self._ports.push(reservation);
        }
        Ok(members)
    }

    /// Starts the validators of `shard`, whose addition the process has seen.
    pub(crate) fn start_added_shard(&mut self, shard: ShardId) -> Result<()> {
        self.install_governance()?;
        mojave_node::build_genesis_store(
            &self.network,
            shard,
            &self.directory.paths.get_genesis_store(shard),
        )?;
        self.list_members(shard).try_for_each(|id| self.start_new_validator(id))
    }

    fn start_new_validator(&mut self, id: ValidatorId) -> Result<()> {
        let (paths, network) = (&self.directory.paths, Arc::clone(&self.network));
        mojave_node::initialize_data_directory(
            &network,
            id,
            &paths.get_data_directory(id),
            &paths.get_genesis_store(id.shard),
        )?;
        self.start_validator(id)
    }

    /// Gives the members that stay their shares of a new coin. Returns the next committee and the keys of the successor of `id`.
    pub(crate) fn prepare_replacement(&self, id: ValidatorId) -> Result<(Vec<Member>, ValidatorKeys)> {
        let (mut members, mut dealt_keys) =
            (self.network.get_newest_term(id.shard).committee.to_members(), self.deal_keys());
        for ((other, member), dealt) in self.list_members(id.shard).zip(&mut members).zip(&dealt_keys) {
            member.coin_key = dealt.coin_secret.public_key();
            if other == id {
                member.public_key = dealt.secret_key.public_key();
            } else {
                let path = self.directory.paths.get_key_path(other);
                let mut keys = ValidatorKeys::load(&path)?;
                keys.later_coin_secrets.push(dealt.coin_secret.clone());
                keys.save(path)?;
            }
        }
        Ok((members, dealt_keys.swap_remove(id.index.index())))
    }

    /// Kills `id` after the handover, and starts its successor at the same address with an empty disk.
    pub(crate) fn start_successor(&mut self, id: ValidatorId, keys: &ValidatorKeys) -> Result<()> {
        self.kill_validators(&[id]);
        mojave_node::remove_directory(&self.directory.paths.get_data_directory(id))?;
        keys.save(self.directory.paths.get_key_path(id))?;
        self.install_governance()?;
        self.start_new_validator(id)
    }
}
