//! A test network whose keys anyone can derive, for the tests of all crates.

use mojave_crypto::{SecretKey, hash_parts};

pub use crate::sale_traffic::{SaleScene, SaleTraffic};
use crate::{
    AccountId, BlockHeader, Certificate, Committee, DOCUMENT_VERSION, Genesis, GenesisAccount, Item, Network,
    Parameters, ProtocolVersion, ValidatorId, ValidatorIndex, ValidatorInfo, ValidatorSet, VerifiedItem,
};

/// [`certify_in_term`] finds the keys of this many handovers.
const MAX_TEST_TERM_INDEX: u32 = 16;

/// Returns the key named `name`. [`build_genesis`] uses `planner`, `operator` and `registrar`.
pub fn derive_key(name: &str) -> SecretKey {
    SecretKey::from_seed(&hash_parts(&[b"mojave/named-test-key:", name.as_bytes()]).0)
}

pub fn derive_validator_key(id: ValidatorId) -> SecretKey {
    derive_key(&format!("validator {id}"))
}

/// Returns a genesis without addresses and coin keys. Its one account is the registrar and the fee account.
pub fn build_genesis(shard_count: u16, committee_size: u8) -> Genesis {
    let build_validator = |shard, index| ValidatorInfo {
        address: String::new(),
        public_key: derive_validator_key(ValidatorId { shard, index }).public_key(),
        coin_key: [0; 32],
    };
    let committees = (0..shard_count).map(crate::ShardId).map(|shard| Committee {
        validators: (0..committee_size).map(|index| build_validator(shard, ValidatorIndex(index))).collect(),
    });
    let registrar = GenesisAccount {
        id: AccountId([1; 16]),
        key: derive_key("registrar").public_key(),
        recovery_key: None,
        balance: 1_000_000,
    };
    Genesis {
        format_version: DOCUMENT_VERSION,
        protocol_version: ProtocolVersion::LATEST,
        name: "test".to_owned(),
        is_test_network: true,
        created_at_ms: 0,
        parameters: Parameters::default(),
        committees: committees.collect(),
        planner_key: derive_key("planner").public_key(),
        operator_key: derive_key("operator").public_key(),
        registrar: registrar.id,
        fee_account: registrar.id,
        accounts: vec![registrar],
        population: None,
        restores: Vec::new(),
        governance: None,
        handovers: Vec::new(),
        source_coins: Vec::new(),
    }
}

/// Returns the key of the member that replaces `id` at the start of the term with `term_index`.
pub fn derive_successor_key(id: ValidatorId, term_index: u32) -> SecretKey {
    derive_key(&format!("validator {id} from term {term_index}"))
}

/// Returns the members of the newest committee of `id.shard`, with a new key for `id`.
pub fn replace_member(network: &Network, id: ValidatorId) -> Vec<crate::Member> {
    let term = network.get_newest_term(id.shard);
    let mut members = term.committee.to_members();
    members[id.index.index()].public_key = derive_successor_key(id, term.index + 1).public_key();
    members
}

/// Returns the certified last block of the newest committee of `header.shard`, which names `members`.
pub fn build_handover(
    network: &Network,
    header: BlockHeader,
    members: Vec<crate::Member>,
) -> crate::Handover {
    let events_hash = crate::hash_events(&[crate::ShardEvent::CommitteeEnded(members.clone())]);
    crate::Handover { certificate: certify_header(network, BlockHeader { events_hash, ..header }), members }
}

/// Signs `header` with the lowest 2f+1 validators of a network from [`build_genesis`].
pub fn certify_header(network: &Network, header: BlockHeader) -> Certificate {
    let first = network.find_first_term(header.shard, header.epoch.get_generation());
    let term = first.expect("the committee is known").find_by_height(header.height);
    certify_in_term(network, term, header)
}

/// Like [`certify_header`], with the members of `term`. Their keys are derived, or come from [`replace_member`].
pub fn certify_in_term(network: &Network, term: &crate::Term, header: BlockHeader) -> Certificate {
    let (shard, hash) = (header.shard, header.compute_hash());
    let signers = ValidatorSet::full(network.committee_size.quorum());
    let sign = |index: ValidatorIndex| {
        let (id, public_key) =
            (ValidatorId { shard, index }, term.committee.validators[index.index()].public_key);
        let successor_keys = (1..=MAX_TEST_TERM_INDEX).map(|term_index| derive_successor_key(id, term_index));
        let mut keys = std::iter::once(derive_validator_key(id)).chain(successor_keys);
        let key = keys.find(|key| key.public_key() == public_key).unwrap_or_else(|| derive_validator_key(id));
        key.sign(&term.block_domain, &hash)
    };
    Certificate { header, descendants: Vec::new(), signers, signatures: signers.iter().map(sign).collect() }
}

/// Skips verification, so that a test of execution needs no signatures.
pub fn assume_verified(item: Item) -> VerifiedItem {
    crate::verified_item::attach_digest(item)
}

/// Returns a restore of committees of four that keeps `heights`. Its nonces follow from `seed`.
pub fn build_restore(heights: &[u64], seed: u8) -> crate::Restore {
    let build_nonce = |index| crate::RestoreNonce { index, value: mojave_crypto::Digest([seed; 32]) };
    let nonces = ValidatorSet::full(3).iter().map(build_nonce).collect();
    crate::Restore {
        heights: heights.iter().copied().map(crate::Height).collect(),
        manifest: vec![crate::ShardManifest { nonces, ..Default::default() }; heights.len()],
        ..Default::default()
    }
}

/// Returns a hash chain of headers, which differs for each `ledger_time_ms`.
pub fn build_header_chain(
    shard: crate::ShardId,
    heights: std::ops::Range<u64>,
    ledger_time_ms: u64,
) -> Vec<BlockHeader> {
    let mut parent = mojave_crypto::Digest([1; 32]);
    let build_header = |height| {
        let header = BlockHeader {
            shard,
            height: crate::Height(height),
            parent,
            ledger_time_ms,
            ..BlockHeader::default()
        };
        parent = header.compute_hash();
        header
    };
    heights.map(build_header).collect()
}
