//! Distributed generation of each committee's coin key: the Pedersen protocol of FROST, over files.
//!
//! Every member deals a random polynomial, and a coin secret is the sum of the values dealt to its holder, so nobody
//! learns the whole secret. All members must confirm the same identities, which rules out equivocation. Any member
//! can make the ceremony fail, and the error names it; none can make it succeed with a wrong key.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use frost_core::keys::dkg::{self, round1, round2};
use hpke::aead::ChaCha20Poly1305;
use hpke::kdf::HkdfSha256;
use hpke::kem::X25519HkdfSha256;
use hpke::{Deserializable, Kem, OpModeR, OpModeS, Serializable};
use mojave_crypto::coin::CoinSecret;
use mojave_crypto::{Digest, PublicKey, SecretKey};
use mojave_types::{Committee, CommitteeSize, Network, ValidatorId, ValidatorInfo, encode, hash_value};
use serde::{Deserialize, Serialize};

use super::ciphersuite::Ristretto255;
use super::dealer::{list_genesis_keys, refuse_derived_keys};
use super::exchange::{Confirmation, EncryptedShare, HexBytes, Identity, Shares, Signed};
use super::{Assignment, ExchangeDirectory, HostDirectory, HostsFile, Placement};
use crate::files::{Access, FormatVersion, read_json, write_json};
use crate::keys::{KeyFile, SecretBytes};

type Identifier = frost_core::Identifier<Ristretto255>;
type Share = round2::Package<Ristretto255>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CeremonyProgress {
    /// These files of other members are needed next.
    Waiting(Vec<PathBuf>),
    /// The key file has its coin secret, and the confirmation is in the exchange directory.
    Finished,
}

/// What a validator keeps between the steps. It is deleted at the end.
#[derive(Serialize, Deserialize)]
struct CeremonySecret {
    format_version: FormatVersion,
    encryption_seed: SecretBytes,
    polynomial: round1::SecretPackage<Ristretto255>,
    commitment: HexBytes,
    /// Set before the shares are published. Dealing again to another roster would reveal further shares.
    roster: Option<Digest>,
}

/// The identities of one committee.
struct Roster {
    members: Vec<(ValidatorId, Signed<Identity>)>,
    digest: Digest,
}

impl Roster {
    fn read(exchange: &ExchangeDirectory, members: &[ValidatorId]) -> Result<Self> {
        let members =
            members.iter().map(|id| Ok((*id, exchange.read_signed(*id)?))).collect::<Result<Vec<_>>>()?;
        Ok(Self { digest: hash_value("mojave/ceremony-roster:", &members), members })
    }

    fn list_others(&self, id: ValidatorId) -> impl Iterator<Item = &(ValidatorId, Signed<Identity>)> {
        self.members.iter().filter(move |(member, _)| *member != id)
    }

    /// Names the member that a FROST error blames.
    fn explain_error(&self, error: frost_core::Error<Ristretto255>) -> anyhow::Error {
        match self.members.iter().find(|(id, _)| error.culprits().contains(&get_identifier(*id))) {
            Some((id, _)) => anyhow!("validator {id} published invalid ceremony data: {error}"),
            None => anyhow!("invalid ceremony data: {error}"),
        }
    }
}

/// Validator `i` holds the value at `i + 1`, as the coin requires.
fn get_identifier(id: ValidatorId) -> Identifier {
    Identifier::try_from(u16::from(id.index.0) + 1).expect("the identifier is not zero")
}

impl CeremonySecret {
    fn build_identity(&self) -> Identity {
        let (_, encryption_key) = X25519HkdfSha256::derive_keypair(&self.encryption_seed.0);
        Identity {
            encryption_key: HexBytes(encryption_key.to_bytes().to_vec()),
            commitment: self.commitment.clone(),
        }
    }

    fn decrypt_share(&self, share: &EncryptedShare, context: &[u8]) -> Result<Share> {
        let (decryption_key, _) = X25519HkdfSha256::derive_keypair(&self.encryption_seed.0);
        let plaintext = hpke::single_shot_open::<ChaCha20Poly1305, HkdfSha256, X25519HkdfSha256>(
            &OpModeR::Base,
            &decryption_key,
            &Deserializable::from_bytes(&share.encapsulated_key.0)?,
            context,
            &share.ciphertext.0,
            &[],
        )?;
        Ok(postcard::from_bytes(&plaintext)?)
    }
}

fn encrypt_share(share: &Share, recipient: &Identity, context: &[u8]) -> Result<EncryptedShare> {
    let (encapsulated_key, ciphertext) =
        hpke::single_shot_seal::<ChaCha20Poly1305, HkdfSha256, X25519HkdfSha256>(
            &OpModeS::Base,
            &Deserializable::from_bytes(&recipient.encryption_key.0)?,
            context,
            &postcard::to_allocvec(share)?,
            &[],
        )?;
    let encapsulated_key = HexBytes(encapsulated_key.to_bytes().to_vec());
    Ok(EncryptedShare { encapsulated_key, ciphertext: HexBytes(ciphertext) })
}

pub(super) fn has_file(path: &Path) -> Result<bool> {
    path.try_exists().with_context(|| format!("cannot examine {}", path.display()))
}

pub(super) fn create_ceremony_secret(id: ValidatorId, size: CommitteeSize, path: &Path) -> Result<()> {
    let (polynomial, commitment) =
        dkg::part1(get_identifier(id), size.0 as u16, size.quorum() as u16, rand_core::OsRng)?;
    let secret = CeremonySecret {
        format_version: FormatVersion,
        encryption_seed: SecretBytes(rand::random()),
        polynomial,
        commitment: HexBytes(postcard::to_allocvec(&commitment)?),
        roster: None,
    };
    write_json(path, &secret, Access::Private)
}

/// Step 1: creates the validator's private files and publishes its identity. Existing keys are kept.
pub fn generate_validator_keys(
    id: ValidatorId,
    size: CommitteeSize,
    directory: &HostDirectory,
    exchange: &ExchangeDirectory,
) -> Result<()> {
    let files = CeremonyFiles::for_first_coin(id, directory);
    if !has_file(&files.key_path)? {
        create_ceremony_secret(id, size, &files.secret_path)?;
        KeyFile::new(SecretBytes(rand::random())).save(&files.key_path)?;
    }
    ensure!(
        KeyFile::load(&files.key_path)?.coin_secret.is_none(),
        "{} is already complete; use a new directory",
        files.key_path.display()
    );
    files.publish_identity(id, exchange)
}

/// Steps 2 and 3, as far as the files in `exchange` allow. It may be repeated.
pub fn advance_ceremony(
    id: ValidatorId,
    size: CommitteeSize,
    directory: &HostDirectory,
    exchange: &ExchangeDirectory,
) -> Result<CeremonyProgress> {
    CeremonyFiles::for_first_coin(id, directory).advance_ceremony(id, size, exchange, None)
}

/// Returns the first file of validator `id` that `exchange` lacks, or `None` if it has finished. It verifies the signatures of
/// the earlier ones, and needs no private file.
pub fn find_next_file(id: ValidatorId, exchange: &ExchangeDirectory) -> Result<Option<PathBuf>> {
    if let Some(path) = exchange.list_missing_files::<Identity>(&[id]).pop() {
        return Ok(Some(path));
    }
    let key = exchange.read_signed::<Identity>(id)?.public_key;
    if let Some(path) = exchange.list_missing_files::<Shares>(&[id]).pop() {
        return Ok(Some(path));
    }
    exchange.read_body::<Shares>(id, &key)?;
    if let Some(path) = exchange.list_missing_files::<Confirmation>(&[id]).pop() {
        return Ok(Some(path));
    }
    exchange.read_body::<Confirmation>(id, &key).map(|_| None)
}

/// The private files of one validator in one ceremony.
pub(super) struct CeremonyFiles {
    pub key_path: PathBuf,
    pub secret_path: PathBuf,
}

impl CeremonyFiles {
    fn for_first_coin(id: ValidatorId, directory: &HostDirectory) -> Self {
        Self { key_path: directory.get_key_path(id), secret_path: directory.get_ceremony_secret_path(id) }
    }

    pub fn publish_identity(&self, id: ValidatorId, exchange: &ExchangeDirectory) -> Result<()> {
        let secret: CeremonySecret = read_json(&self.secret_path, Access::Private)?;
        exchange.publish(id, &KeyFile::load(&self.key_path)?.get_secret_key(), secret.build_identity())
    }

    /// It deals no share unless the members have `expected_keys`, if those are known.
    pub fn advance_ceremony(
        &self,
        id: ValidatorId,
        size: CommitteeSize,
        exchange: &ExchangeDirectory,
        expected_keys: Option<&[PublicKey]>,
    ) -> Result<CeremonyProgress> {
        let Self { key_path, secret_path } = self;
        let mut key_file = KeyFile::load(key_path)?;
        if key_file.coin_secret.is_some() && !has_file(secret_path)? {
            return Ok(CeremonyProgress::Finished);
        }
        let mut secret: CeremonySecret = read_json(secret_path, Access::Private)?;
        let members: Vec<_> = size.members().iter().map(|index| ValidatorId { index, ..id }).collect();
        let missing_files = exchange.list_missing_files::<Identity>(&members);
        if !missing_files.is_empty() {
            return Ok(CeremonyProgress::Waiting(missing_files));
        }
        let (key, roster) = (key_file.get_secret_key(), Roster::read(exchange, &members)?);
        exchange.read_body::<Identity>(id, &key.public_key())?;
        for ((member, identity), expected) in roster.members.iter().zip(expected_keys.unwrap_or_default()) {
            ensure!(
                identity.public_key == *expected,
                "the identity file of {member} has another key than the plan"
            );
        }
        ensure!(
            *secret.roster.get_or_insert(roster.digest) == roster.digest,
            "an identity of shard {} changed after {id} dealt its shares; start again with new keys",
            id.shard
        );
        write_json(secret_path, &secret, Access::Private)?;

        let mut commitments = BTreeMap::new();
        for (member, identity) in roster.list_others(id) {
            let package: round1::Package<Ristretto255> = postcard::from_bytes(&identity.body.commitment.0)
                .with_context(|| format!("commitment of {member}"))?;
            // FROST checks this too, but blames nobody.
            let threshold = package.commitment().serialize()?.len();
            ensure!(
                threshold == size.quorum(),
                "the commitment of validator {member} has the threshold {threshold}, expected {}; its hosts file has \
             another validators_per_shard",
                size.quorum()
            );
            commitments.insert(get_identifier(*member), package);
        }
        let (state, shares) = dkg::part2(secret.polynomial.clone(), &commitments)
            .map_err(|error| roster.explain_error(error))?;
        if !has_file(&exchange.get_path::<Shares>(id))? {
            publish_shares(id, &key, &roster, &shares, exchange)?;
        }
        let missing_files = exchange.list_missing_files::<Shares>(&members);
        if !missing_files.is_empty() {
            return Ok(CeremonyProgress::Waiting(missing_files));
        }

        let received_shares = receive_shares(id, &secret, &roster, exchange)?;
        let (own_keys, public_keys) = dkg::part3(&state, &commitments, &received_shares)
            .map_err(|error| roster.explain_error(error))?;
        let coin_keys = public_keys.verifying_shares().values().map(|key| Ok(HexBytes(key.serialize()?)));
        let coin_secret = own_keys.signing_share().serialize().try_into().ok();
        let coin_secret =
            coin_secret.and_then(|bytes| CoinSecret::from_bytes(&bytes)).context("invalid coin secret")?;
        let bytes = SecretBytes(coin_secret.to_bytes());
        if key_file.coin_secret.get_or_insert(bytes).0 != bytes.0
            && key_file.later_coin_secrets.iter().all(|known| known.0 != bytes.0)
        {
            key_file.later_coin_secrets.push(bytes);
        }
        key_file.save(key_path)?;
        exchange.publish(
            id,
            &key,
            Confirmation { roster: roster.digest, coin_keys: coin_keys.collect::<Result<_>>()? },
        )?;
        std::fs::remove_file(secret_path)
            .with_context(|| format!("cannot delete {}", secret_path.display()))?;
        Ok(CeremonyProgress::Finished)
    }
}

fn publish_shares(
    id: ValidatorId,
    key: &SecretKey,
    roster: &Roster,
    shares: &BTreeMap<Identifier, Share>,
    exchange: &ExchangeDirectory,
) -> Result<()> {
    let encrypted_shares = roster.members.iter().map(|(member, identity)| {
        let context = encode(&(roster.digest, id, member));
        let share =
            shares.get(&get_identifier(*member)).map(|share| encrypt_share(share, &identity.body, &context));
        share
            .transpose()
            .with_context(|| format!("cannot encrypt to the encryption_key of validator {member}"))
    });
    exchange.publish(
        id,
        key,
        Shares { roster: roster.digest, shares: encrypted_shares.collect::<Result<_>>()? },
    )
}

fn receive_shares(
    id: ValidatorId,
    secret: &CeremonySecret,
    roster: &Roster,
    exchange: &ExchangeDirectory,
) -> Result<BTreeMap<Identifier, Share>> {
    let receive_share = |(author, identity): &(ValidatorId, Signed<Identity>)| {
        let shares: Shares = exchange.read_body(*author, &identity.public_key)?;
        ensure!(shares.roster == roster.digest, "validators {author} and {id} have different identity files");
        let share = shares.shares.get(id.index.index()).and_then(Option::as_ref).context("it is missing");
        let share =
            share.and_then(|share| secret.decrypt_share(share, &encode(&(roster.digest, author, id))));
        Ok((get_identifier(*author), share.with_context(|| format!("invalid share from {author} to {id}"))?))
    };
    roster.list_others(id).map(receive_share).collect()
}

/// Returns the key and the coin key of each of `members`, if all have confirmed the same.
pub(super) fn read_confirmed_keys(
    exchange: &ExchangeDirectory,
    members: &[ValidatorId],
) -> Result<Vec<(PublicKey, [u8; 32])>> {
    let roster = Roster::read(exchange, members)?;
    let mut first_confirmation = None;
    let mut keys = Vec::new();
    for (id, identity) in &roster.members {
        let confirmation: Confirmation = exchange.read_body(*id, &identity.public_key)?;
        ensure!(confirmation.roster == roster.digest, "validator {id} confirmed other identity files");
        let coin_keys = confirmation.coin_keys;
        let coin_key = coin_keys.get(id.index.index()).and_then(|key| key.0.as_slice().try_into().ok());
        let coin_key =
            coin_key.with_context(|| format!("validator {id} confirmed no coin key of its own"))?;
        ensure!(
            *first_confirmation.get_or_insert_with(|| coin_keys.clone()) == coin_keys,
            "validators {} and {id} confirmed different coin keys",
            members[0]
        );
        keys.push((identity.public_key, coin_key));
    }
    Ok(keys)
}

/// Builds the genesis of a real network, if all members of each committee have confirmed the same keys.
pub fn assemble_genesis(
    file: &HostsFile,
    placement: &Placement,
    exchange: &ExchangeDirectory,
) -> Result<Network> {
    ensure!(
        file.first_shard == 0,
        "a hosts file with first_shard is for `mojave proposal create --add-shard`"
    );
    build_real_network(file, assemble_committees(placement, exchange)?)
}

/// Returns the committees of `placement`, whose ceremonies must have finished.
pub fn assemble_committees(placement: &Placement, exchange: &ExchangeDirectory) -> Result<Vec<Committee>> {
    let mut committees = Vec::new();
    for assignments in &placement.committees {
        let members: Vec<_> = assignments.iter().map(|assignment| assignment.id).collect();
        let build_info = |((public_key, coin_key), assignment): (_, &Assignment)| ValidatorInfo {
            address: assignment.address.clone(),
            public_key,
            coin_key,
        };
        let validators =
            read_confirmed_keys(exchange, &members)?.into_iter().zip(assignments).map(build_info).collect();
        committees.push(Committee { validators });
    }
    Ok(committees)
}

fn build_real_network(file: &HostsFile, committees: Vec<Committee>) -> Result<Network> {
    let genesis = file.build_genesis(committees, false)?;
    refuse_derived_keys(&genesis, &list_genesis_keys(&genesis))?;
    ensure!(
        genesis.planner_key != genesis.operator_key,
        "planner_key must differ from operator_key, since the planner is untrusted; both are {}",
        genesis.planner_key
    );
    Ok(Network::new(genesis)?)
}
