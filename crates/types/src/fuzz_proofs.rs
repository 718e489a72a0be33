//! The fuzz target of Merkle paths, multi-proofs and certificates: whatever verifies is in the one certified block.

use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::{Digest, MerkleTree, MultiProof, hash_leaf};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::fuzzing::FuzzTarget;
use crate::testing::{build_genesis, certify_header};
use crate::{
    AccountId, BlockHeader, Certificate, Entry, Height, Network, OutcomeProof, ProvenEntry, RequestId,
    RequestKey, Status, Step, decode, encode,
};

pub const PROOFS: FuzzTarget = FuzzTarget { build_samples, check_input };

const ENTRY_COUNT: u8 = 11;

#[derive(BorshSerialize, BorshDeserialize)]
enum Input {
    Outcome(Box<OutcomeProof>),
    /// With the arguments of `build_entry` for the leaves that it claims.
    Entries(MultiProof, Vec<u8>),
}

fn build_entry(index: u8) -> Entry {
    let account = AccountId([index; 16]);
    let (key, digest) = (RequestKey { account, id: RequestId([0; 16]) }, Digest::default());
    let (step, status) = (Step::Replay, Status::Settled);
    Entry {
        key,
        digest,
        account,
        reference: None,
        step,
        status,
        balance_change: 0,
        balance: 0,
        seats: Vec::new(),
    }
}

fn hash_entries(indexes: impl IntoIterator<Item = u8>) -> Vec<Digest> {
    indexes.into_iter().map(|index| hash_leaf(&encode(&build_entry(index)))).collect()
}

/// The certificate is that of the block's child.
static BLOCK: LazyLock<(Network, MerkleTree, Certificate)> = LazyLock::new(|| {
    let network = Network::new(build_genesis(1, 4)).expect("the test genesis is valid");
    let tree = MerkleTree::new(hash_entries(0..ENTRY_COUNT));
    let header = BlockHeader { height: Height(1), entries_root: tree.root(), ..BlockHeader::default() };
    let child = BlockHeader { height: Height(2), parent: header.compute_hash(), ..BlockHeader::default() };
    let certificate =
        Certificate { header, descendants: vec![child.clone()], ..certify_header(&network, child) };
    (network, tree, certificate)
});

fn build_samples() -> Vec<Vec<u8>> {
    let (_, tree, certificate) = &*BLOCK;
    let proven = ProvenEntry { entry: build_entry(10), path: tree.build_path(10) };
    vec![
        encode(&Input::Outcome(Box::new(OutcomeProof { certificate: certificate.clone(), proven }))),
        encode(&Input::Entries(tree.build_multi_proof(vec![0, 1, 6, 10]), vec![0, 1, 6, 10])),
    ]
}

fn check_input(input: &[u8]) -> bool {
    let (network, tree, certificate) = &*BLOCK;
    let Ok(decoded) = decode::<Input>(input) else { return false };
    assert_eq!(encode(&decoded), input, "two encodings decode to one value");
    match decoded {
        Input::Outcome(proof) if proof.verify(network, &mut StdRng::seed_from_u64(0)).is_err() => {
            return false;
        }
        Input::Outcome(proof) => {
            assert_eq!(proof.certificate.header, certificate.header);
            assert!((0..ENTRY_COUNT).any(|index| build_entry(index) == proof.proven.entry));
        }
        Input::Entries(proof, indexes) => {
            let leaves = hash_entries(indexes.iter().copied());
            let Some(partial_tree) = proof.verify(leaves.clone(), &tree.root()) else { return false };
            for (offset, index) in indexes.into_iter().enumerate() {
                assert_eq!(partial_tree.get_index(offset), u32::from(index));
                assert!(partial_tree.build_path(offset).verify(leaves[offset], &tree.root()));
            }
        }
    }
    true
}

#[test]
fn mutated_proof_proves_only_certified_entries() {
    PROOFS.check_seeded_inputs(20_000);
}
