//! The key generation ceremony for the coin.

use std::path::PathBuf;

use anyhow::Result;
use mojave_crypto::Digest;
use mojave_crypto::coin::{CoinBase, CoinVerifier};
use mojave_node::ValidatorKeys;
use mojave_node::deployment::*;
use mojave_types::{CommitteeSize, Network, ShardId, ValidatorId, ValidatorIndex};
use tempfile::TempDir;

use crate::{assert_error_contains, build_hosts_file};

struct Ceremony {
    root: TempDir,
    file: HostsFile,
    exchange: ExchangeDirectory,
}

fn make_id(index: usize) -> ValidatorId {
    ValidatorId { shard: ShardId(0), index: ValidatorIndex(index as u8) }
}

impl Ceremony {
    /// Generates the keys of all members.
    fn start(size: usize) -> Self {
        let root = tempfile::tempdir().expect("temporary directory");
        let file = build_hosts_file(1, size, &[size]);
        let exchange = ExchangeDirectory::new(root.path().join("exchange"), &file.name);
        let ceremony = Self { root, file, exchange };
        (0..size).for_each(|index| ceremony.generate_keys(index));
        ceremony
    }

    fn get_directory(&self, index: usize) -> HostDirectory {
        HostDirectory(self.root.path().join(index.to_string()))
    }

    fn get_exchange_path(&self, name: &str) -> PathBuf {
        self.root.path().join("exchange").join(name)
    }

    fn generate_keys(&self, index: usize) {
        let size = self.file.get_committee_size();
        generate_validator_keys(make_id(index), size, &self.get_directory(index), &self.exchange)
            .expect("keygen");
    }

    fn replace_keys(&self, index: usize) {
        std::fs::remove_dir_all(self.get_directory(index).0).expect("the directory exists");
        self.generate_keys(index);
    }

    fn advance_member(&self, index: usize) -> Result<CeremonyProgress> {
        advance_ceremony(
            make_id(index),
            self.file.get_committee_size(),
            &self.get_directory(index),
            &self.exchange,
        )
    }

    fn advance_all(&self) -> Result<()> {
        (0..self.file.validators_per_shard).try_for_each(|index| self.advance_member(index).map(drop))
    }

    fn assemble_network(&self) -> Result<Network> {
        assemble_genesis(&self.file, &Placement::compute(&self.file)?, &self.exchange)
    }
}

#[test]
fn every_quorum_computes_the_same_coin_and_no_smaller_set_does() {
    let ceremony = Ceremony::start(7);
    for _ in 0..3 {
        ceremony.advance_all().unwrap();
    }
    let network = ceremony.assemble_network().unwrap();
    assert!(!network.genesis.is_test_network);

    let base = CoinBase::new(Digest([1; 32]));
    let create_share = |index| {
        let path = ceremony.get_directory(index).get_key_path(make_id(index));
        assert!(!path.with_file_name("ceremony.key").exists());
        let (id, keys) = ValidatorKeys::load_for_network(&path, &network).unwrap();
        assert_eq!(id, make_id(index));
        (index, keys.coin_secret.create_share(&base).1)
    };
    let shares: Vec<_> = (0..7).map(create_share).collect();
    let mut verifier =
        CoinVerifier::new(network.genesis.committees[0].validators.iter().map(|info| info.coin_key));
    let coin = verifier.combine_shares(&base, &shares);
    assert!(shares.windows(5).all(|quorum| verifier.combine_shares(&base, quorum) == coin));
    assert!(shares.windows(4).all(|subset| verifier.combine_shares(&base, subset) != coin));
}

#[test]
fn progress_names_the_missing_files() {
    let ceremony = Ceremony::start(4);
    let identity_path = ceremony.get_exchange_path("0-3.identity.json");
    std::fs::remove_file(&identity_path).unwrap();
    assert_eq!(ceremony.advance_member(0).unwrap(), CeremonyProgress::Waiting(vec![identity_path]));
    ceremony.generate_keys(3);
    ceremony.advance_all().unwrap();
    assert_error_contains(ceremony.assemble_network(), "0-0.confirmation.json");
    assert_error_contains(
        ValidatorKeys::load(ceremony.get_directory(0).get_key_path(make_id(0))),
        "no coin_secret",
    );
}

#[test]
fn member_does_not_deal_to_a_second_roster() {
    let ceremony = Ceremony::start(4);
    ceremony.advance_member(0).unwrap();
    ceremony.replace_keys(3);
    assert_error_contains(ceremony.advance_member(0), "changed after 0-0 dealt its shares");
    ceremony.advance_member(1).unwrap();
    ceremony.advance_member(2).unwrap();
    assert_error_contains(ceremony.advance_member(3), "0-0 and 0-3 have different identity files");
}

#[test]
fn altered_or_renamed_file_is_rejected() {
    let ceremony = Ceremony::start(4);
    ceremony.advance_all().unwrap();
    let path = ceremony.get_exchange_path("0-1.shares.json");
    std::fs::write(
        &path,
        std::fs::read_to_string(&path).unwrap().replace("\"ciphertext\": \"", "\"ciphertext\": \"00"),
    )
    .unwrap();
    assert_error_contains(ceremony.advance_member(0), "0-1.shares.json has an invalid signature");
    std::fs::copy(ceremony.get_exchange_path("0-2.shares.json"), &path).unwrap();
    assert_error_contains(ceremony.advance_member(0), "0-1.shares.json has an invalid signature");
}

#[test]
fn genesis_rejects_an_identity_that_the_members_did_not_confirm() {
    let ceremony = Ceremony::start(4);
    ceremony.advance_all().unwrap();
    ceremony.advance_all().unwrap();
    ceremony.replace_keys(2);
    assert_error_contains(ceremony.assemble_network(), "confirmed other identity files");
}

#[test]
fn dealer_whose_shares_contradict_its_commitment_is_named() {
    let (ceremony, other_ceremony) = (Ceremony::start(4), Ceremony::start(4));
    let get_secret_path = |ceremony: &Ceremony| {
        ceremony.get_directory(1).get_key_path(make_id(1)).with_file_name("ceremony.key")
    };
    std::fs::copy(get_secret_path(&other_ceremony), get_secret_path(&ceremony)).unwrap();
    assert_error_contains(ceremony.advance_all(), "validator 0-1 published invalid ceremony data");
}

#[test]
fn real_network_refuses_keys_that_anyone_can_derive() {
    let mut ceremony = Ceremony::start(4);
    (0..3).for_each(|_| ceremony.advance_all().unwrap());
    let file = ceremony.file.clone();
    let rehearsal_file = HostsFile { name: "staging".to_owned(), ..file.clone() };
    let rehearsal = derive_test_network(&rehearsal_file, &Placement::compute(&file).unwrap()).unwrap();
    for key in rehearsal.role_keys.iter().map(|(.., key)| key.public_key()) {
        for role in ["operator_key", "planner_key", "key of account", "recovery_key of account"] {
            ceremony.file = file.clone();
            match role {
                "operator_key" => ceremony.file.operator_key = Some(key),
                "planner_key" => ceremony.file.planner_key = Some(key),
                "key of account" => ceremony.file.accounts[0].key = key,
                _ => ceremony.file.accounts[0].recovery_key = Some(key),
            }
            assert_error_contains(ceremony.assemble_network(), &format!("the {role}"));
        }
    }
    ceremony.file = HostsFile { planner_key: file.operator_key, ..file.clone() };
    assert_error_contains(ceremony.assemble_network(), "planner_key must differ from operator_key");
    ceremony.file = file;
    ceremony.assemble_network().unwrap();
}

#[test]
fn member_with_another_committee_size_is_named() {
    let ceremony = Ceremony::start(4);
    let directory = ceremony.get_directory(2);
    std::fs::remove_dir_all(&directory.0).unwrap();
    generate_validator_keys(make_id(2), CommitteeSize(7), &directory, &ceremony.exchange).unwrap();
    assert_error_contains(ceremony.advance_member(0), "validator 0-2 has the threshold 5");
}

#[test]
fn key_file_that_cannot_be_examined_is_not_replaced() {
    let ceremony = Ceremony::start(4);
    let (directory, size) = (ceremony.get_directory(0), ceremony.file.get_committee_size());
    let (key_path, secret_path) = (
        directory.get_key_path(make_id(0)),
        directory.get_key_path(make_id(0)).with_file_name("ceremony.key"),
    );
    let secret = std::fs::read(&secret_path).unwrap();
    std::fs::remove_file(&key_path).unwrap();
    std::os::unix::fs::symlink(&key_path, &key_path).unwrap();
    assert_error_contains(
        generate_validator_keys(make_id(0), size, &directory, &ceremony.exchange),
        "cannot examine",
    );
    assert_eq!(std::fs::read(&secret_path).unwrap(), secret);
}
