use rand::SeedableRng;
use rand::rngs::StdRng;

use super::*;
use crate::Genesis;
use crate::testing::{build_genesis, build_restore, certify_header};
use crate::{BlockHeader, Certificate, ProofError, Restore};

fn build_network(restores: Vec<Restore>) -> Network {
    Network::new(Genesis { restores, ..build_genesis(2, 4) }).unwrap()
}

/// Returns a certificate of the newest committee of shard 1.
fn certify_block(network: &Network, height: u64) -> Certificate {
    let (shard, epoch) = (ShardId(1), network.get_first_epoch());
    certify_header(network, BlockHeader { shard, epoch, height: Height(height), ..BlockHeader::default() })
}

fn verify(certificate: &Certificate, network: &Network) -> Result<(), ProofError> {
    certificate.verify(network, &mut StdRng::seed_from_u64(0))
}

#[test]
fn block_of_a_drill_verifies_only_with_its_own_manifest() {
    let [drill, restored] = [1, 2].map(|seed| build_network(vec![build_restore(&[5, 5], seed)]));
    let certificate = certify_block(&drill, 6);
    assert_eq!(verify(&certificate, &drill), Ok(()));
    assert_eq!(verify(&certificate, &build_network(Vec::new())), Err(ProofError::UnknownCommittee(1)));
    assert_eq!(verify(&certificate, &restored), Err(ProofError::BadSignature));
    assert_ne!(drill.compute_consensus_id(ShardId(1)), restored.compute_consensus_id(ShardId(1)));
}

#[test]
fn block_of_a_drill_does_not_certify_an_ancestor_in_production() {
    let (production, drill) = (build_network(Vec::new()), build_network(vec![build_restore(&[5, 5], 1)]));
    let header = certify_block(&production, 5).header;
    let child = BlockHeader { parent: header.compute_hash(), ..certify_block(&drill, 6).header };
    let certificate =
        Certificate { header, descendants: vec![child.clone()], ..certify_header(&drill, child) };
    assert_eq!(verify(&certificate, &drill), Ok(()));
    assert_eq!(verify(&certificate, &production), Err(ProofError::UnknownCommittee(1)));
}

#[test]
fn record_covers_all_earlier_records() {
    let [left, right] =
        [1, 2].map(|seed| build_network(vec![build_restore(&[5, 5], seed), build_restore(&[9, 9], 3)]));
    assert_eq!(verify(&certify_block(&left, 10), &right), Err(ProofError::BadSignature));
}

#[test]
fn restore_without_a_manifest_keeps_the_domain_of_genesis_until_a_manifest_is_known() {
    let released = Restore { manifest: Vec::new(), ..build_restore(&[5, 5], 1) };
    let certificate = certify_block(&build_network(vec![released.clone()]), 6);
    assert_eq!(verify(&certificate, &build_network(Vec::new())), Ok(()));
    let restored = build_network(vec![released.clone(), build_restore(&[9, 9], 1)]);
    assert_eq!(verify(&certificate, &restored), Ok(()));
    let later = certify_block(&build_network(vec![released; 3]), 10);
    assert_eq!(verify(&later, &restored), Err(ProofError::UnknownCommittee(3)));
}

#[test]
fn manifest_needs_the_nonces_of_a_quorum_of_each_committee() {
    let mutations: [fn(&mut Vec<ShardManifest>); 4] = [
        |manifest| _ = manifest.pop(),
        |manifest| manifest[1].nonces.truncate(2),
        |manifest| manifest[1].nonces[1].index = ValidatorIndex(0),
        |manifest| manifest[1].nonces[2].index = ValidatorIndex(4),
    ];
    for mutate in mutations {
        let mut restore = build_restore(&[5, 5], 1);
        mutate(&mut restore.manifest);
        let error = Network::new(Genesis { restores: vec![restore], ..build_genesis(2, 4) }).unwrap_err();
        assert!(error.to_string().contains("nonces of at least 3"), "{error}");
    }
}

#[test]
fn restores_with_and_without_a_manifest_round_trip() {
    let restore = build_restore(&[5, 5], 1);
    let uncertified_blocks = vec![BlockHeader::default().compute_id()];
    let restores = vec![
        restore.clone(),
        Restore { manifest: Vec::new(), ..restore.clone() },
        Restore { uncertified_blocks, ..restore },
    ];
    assert_eq!(crate::decode::<Vec<Restore>>(&crate::encode(&restores)).unwrap(), restores);
}
