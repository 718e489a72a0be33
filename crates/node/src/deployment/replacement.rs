//! The files with which the operators replace members: a plan, a ceremony for each new coin, and the approvals.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use borsh::BorshSerialize;
use mojave_crypto::{Digest, PublicKey};
use mojave_types::{
    Approval, Change, Handover, Member, Network, Proposal, ShardId, SignedProposal, ValidatorId,
    ValidatorIndex, hash_value,
};
use serde::{Deserialize, Serialize};

use super::ceremony::{CeremonyFiles, create_ceremony_secret, has_file, read_confirmed_keys};
use super::exchange::{Confirmation, Identity};
use super::{CeremonyProgress, ExchangeDirectory, HostDirectory};
use crate::files::{Access, FormatVersion, read_json, write_json};
use crate::keys::{Candidacy, KeyFile, SecretBytes};
use crate::{ValidatorKeys, initialize_missing_data_directory, repair_genesis_store};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PlannedMember {
    pub address: String,
    pub public_key: PublicKey,
}

/// A proposal before its committees have coins.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplacementPlan {
    pub network_id: Digest,
    pub number: u64,
    pub expires_at_ms: u64,
    pub committees: BTreeMap<ShardId, Vec<PlannedMember>>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct PlanFile {
    format_version: FormatVersion,
    plan: ReplacementPlan,
    /// They bring the genesis.json of every party up to date.
    handovers: Vec<Handover>,
}

impl ReplacementPlan {
    pub fn compute_digest(&self) -> Digest {
        hash_value("mojave/replacement-plan:", self)
    }

    pub fn iter_members(&self) -> impl Iterator<Item = (ValidatorId, &PlannedMember)> {
        self.committees.iter().flat_map(|(shard, members)| {
            (0..).map(|index| ValidatorId { shard: *shard, index: ValidatorIndex(index) }).zip(members)
        })
    }

    /// Returns the proposal in which each member has the result of `get_coin_key`.
    pub fn build_proposal(&self, get_coin_key: impl Fn(ValidatorId) -> [u8; 32]) -> Proposal {
        let build_change = |shard: &ShardId| {
            let members =
                self.iter_members().filter(|(id, _)| id.shard == *shard).map(|(id, member)| Member {
                    address: member.address.clone(),
                    public_key: member.public_key,
                    coin_key: get_coin_key(id),
                });
            Change::ReplaceCommittee { shard: *shard, members: members.collect() }
        };
        let Self { network_id, number, expires_at_ms, .. } = *self;
        Proposal {
            network_id,
            number,
            expires_at_ms,
            changes: self.committees.keys().map(build_change).collect(),
        }
    }
}

/// Creates the key of a new member unless `directory` has it already, and returns its public key.
pub fn create_candidate(directory: &HostDirectory, candidacy: Candidacy) -> Result<PublicKey> {
    let path = directory.get_key_path(candidacy.validator);
    if !has_file(&path)? {
        KeyFile { candidacy: Some(candidacy.clone()), ..KeyFile::new(SecretBytes(rand::random())) }
            .save(&path)?;
    }
    let file = KeyFile::load(&path)?;
    ensure!(
        file.candidacy.as_ref() == Some(&candidacy),
        "{} holds the key of another member or address; a new member needs a new directory, since the old one must run until the handover is complete",
        path.display()
    );
    Ok(file.get_secret_key().public_key())
}

/// Prepares the first start of a new member, which records that it has signed nothing.
///
/// It cannot start without a coin share. Once it has one, its data directory may be in use or lost, and is left alone.
pub fn initialize_candidate(
    network: &Arc<Network>,
    directory: &HostDirectory,
    id: ValidatorId,
) -> Result<()> {
    if KeyFile::load(&directory.get_key_path(id))?.coin_secret.is_some() {
        return Ok(());
    }
    let genesis_store = directory.get_genesis_store(id.shard);
    repair_genesis_store(network, id.shard, &genesis_store)?;
    initialize_missing_data_directory(network, id, &directory.get_data_directory(id), &genesis_store)
}

/// The exchange directory of one replacement.
pub struct Replacement {
    pub plan: ReplacementPlan,
    network: Arc<Network>,
    path: PathBuf,
    exchange: ExchangeDirectory,
}

impl Replacement {
    pub fn get_plan_path(directory: &Path) -> PathBuf {
        directory.join("plan.json")
    }

    pub fn publish_plan(directory: &Path, network: &Network, plan: ReplacementPlan) -> Result<()> {
        let handovers = network.iter_handovers(&[]).cloned().collect();
        write_json(
            &Self::get_plan_path(directory),
            &PlanFile { format_version: FormatVersion, plan, handovers },
            Access::Public,
        )
    }

    /// Reads the plan in `directory`, and adds its handovers to `network`.
    pub fn open(directory: &Path, network: Arc<Network>) -> Result<Self> {
        let path = Self::get_plan_path(directory);
        let PlanFile { plan, handovers, .. } = read_json(&path, Access::Public)?;
        ensure!(
            plan.network_id == network.id,
            "{} is for network {}, not {}",
            path.display(),
            plan.network_id,
            network.id
        );
        for handover in &handovers {
            network
                .add_handover(handover)
                .with_context(|| format!("{} has an invalid handover", path.display()))?;
        }
        for (shard, members) in &plan.committees {
            let size = network.get_committee(*shard).map(|committee| committee.validators.len());
            ensure!(
                size == Some(members.len()),
                "{} has an unknown shard or the wrong size for shard {shard}",
                path.display()
            );
        }
        let exchange = ExchangeDirectory::new(directory.to_owned(), &plan.compute_digest().to_string());
        Ok(Self { plan, network, path: directory.to_owned(), exchange })
    }

    /// Returns the members of the planned committees whose keys are in `directory`.
    pub fn list_own_members(&self, directory: &HostDirectory) -> Result<Vec<ValidatorId>> {
        let mut members = Vec::new();
        for (id, member) in self.plan.iter_members() {
            let path = directory.get_key_path(id);
            if has_file(&path)? && KeyFile::load(&path)?.get_secret_key().public_key() == member.public_key {
                members.push(id);
            }
        }
        Ok(members)
    }

    fn get_approval_path(&self, id: ValidatorId) -> PathBuf {
        self.path.join(format!("{id}.approval.json"))
    }

    fn list_keys(&self, shard: ShardId) -> Vec<PublicKey> {
        self.plan.committees[&shard].iter().map(|member| member.public_key).collect()
    }

    /// Returns the proposal if every member has confirmed its coin, and otherwise the missing files.
    fn read_proposal(&self) -> Result<Result<Proposal, Vec<PathBuf>>> {
        let ids: Vec<_> = self.plan.iter_members().map(|(id, _)| id).collect();
        let missing_files = self.exchange.list_missing_files::<Confirmation>(&ids);
        if !missing_files.is_empty() {
            return Ok(Err(missing_files));
        }
        let mut coin_keys = BTreeMap::new();
        for shard in self.plan.committees.keys() {
            let members: Vec<_> = ids.iter().copied().filter(|id| id.shard == *shard).collect();
            let (keys, coins): (Vec<_>, Vec<_>) =
                read_confirmed_keys(&self.exchange, &members)?.into_iter().unzip();
            ensure!(
                keys == self.list_keys(*shard),
                "the identity files of shard {shard} have other keys than the plan"
            );
            coin_keys.extend(members.into_iter().zip(coins));
        }
        Ok(Ok(self.plan.build_proposal(|id| coin_keys[&id])))
    }

    /// Takes the steps of member `id` for which the files have arrived. The last publishes its approval. It may be repeated.
    pub fn advance_member(&self, directory: &HostDirectory, id: ValidatorId) -> Result<CeremonyProgress> {
        let (size, key_path) = (self.network.committee_size, directory.get_key_path(id));
        let secret_path = key_path.with_file_name(format!("ceremony-{}.key", self.plan.compute_digest()));
        let files = CeremonyFiles { key_path, secret_path };
        if !has_file(&self.exchange.get_path::<Identity>(id))? {
            if !has_file(&files.secret_path)? {
                create_ceremony_secret(id, size, &files.secret_path)?;
            }
            files.publish_identity(id, &self.exchange)?;
        }
        let progress = files.advance_ceremony(id, size, &self.exchange, Some(&self.list_keys(id.shard)))?;
        let proposal = match (progress, self.read_proposal()?) {
            (CeremonyProgress::Waiting(paths), _) | (_, Err(paths)) => {
                return Ok(CeremonyProgress::Waiting(paths));
            }
            (CeremonyProgress::Finished, Ok(proposal)) => proposal,
        };
        let keys = ValidatorKeys::load(&files.key_path)?;
        let has_share = |change: &Change| {
            matches!(change, Change::ReplaceCommittee { shard, members }
                if *shard == id.shard && keys.find_coin_secret(&members[id.index.index()].coin_key).is_some())
        };
        ensure!(
            proposal.changes.iter().any(has_share),
            "{} lacks the share of the new coin",
            files.key_path.display()
        );
        let mut signed = SignedProposal::new(proposal);
        signed.add_approval(&keys.secret_key);
        write_json(&self.get_approval_path(id), &signed.approvals[0], Access::Public)?;
        Ok(CeremonyProgress::Finished)
    }

    /// Returns the proposal with the approvals of all members, or else the files that are needed next.
    pub fn collect_approvals(&self) -> Result<Result<SignedProposal, Vec<PathBuf>>> {
        let ids: Vec<_> = self.plan.iter_members().map(|(id, _)| id).collect();
        let missing_files = self.exchange.list_missing_files::<Identity>(&ids);
        if !missing_files.is_empty() {
            return Ok(Err(missing_files));
        }
        let mut signed = match self.read_proposal()? {
            Ok(proposal) => SignedProposal::new(proposal),
            Err(paths) => return Ok(Err(paths)),
        };
        let paths: Vec<_> = ids.into_iter().map(|id| self.get_approval_path(id)).collect();
        let missing_files: Vec<_> = paths.iter().filter(|path| !path.exists()).cloned().collect();
        if !missing_files.is_empty() {
            return Ok(Err(missing_files));
        }
        signed.approvals =
            paths.iter().map(|path| read_json::<Approval>(path, Access::Public)).collect::<Result<_>>()?;
        match signed.find_invalid_approval() {
            Some(key) => anyhow::bail!("the approval by {key} is not for this plan and these coins"),
            None => Ok(Ok(signed)),
        }
    }
}
