use rand::SeedableRng;

use super::*;
use crate::testing::{
    build_genesis, build_handover, build_restore, certify_header, certify_in_term, replace_member,
};
use crate::{EPOCHS_PER_GENERATION, Epoch, Genesis, Item, ItemVerifier, ValidatorId};

const SHARD: ShardId = ShardId(1);

fn create_network() -> Network {
    Network::new(build_genesis(2, 4)).unwrap()
}

fn create_header(height: u64) -> BlockHeader {
    BlockHeader { shard: SHARD, height: Height(height), ledger_time_ms: height, ..BlockHeader::default() }
}

fn create_rng() -> rand::rngs::StdRng {
    SeedableRng::from_seed([0; 32])
}

/// Replaces member i after block 10 * (i + 1), for the first `count` members.
fn replace_members(network: &Network, count: u8) -> Vec<Handover> {
    let replace = |index| {
        let members = replace_member(network, ValidatorId { shard: SHARD, index: ValidatorIndex(index) });
        let handover = build_handover(network, create_header(10 * (u64::from(index) + 1)), members);
        assert_eq!(network.add_handover(&handover), Ok(true));
        handover
    };
    (0..count).map(replace).collect()
}

#[test]
fn each_height_verifies_only_under_its_own_committee() {
    let network = create_network();
    replace_members(&network, 4);
    for term in network.get_first_term(SHARD).iter_terms() {
        for height in [1, 10, 11, 20, 21, 40, 41, 1000] {
            let certificate = certify_in_term(&network, term, create_header(height));
            let expected = u64::from(term.index) == ((height - 1) / 10).min(4);
            assert_eq!(certificate.verify(&network, &mut create_rng()).is_ok(), expected, "{height}");
        }
    }
}

#[test]
fn retired_keys_certify_neither_a_later_time_nor_a_later_height_through_a_descendant() {
    let network = create_network();
    replace_members(&network, 1);
    let retired = network.get_first_term(SHARD);
    let late = certify_in_term(&network, retired, BlockHeader { ledger_time_ms: 11, ..create_header(5) });
    assert_eq!(late.verify(&network, &mut create_rng()), Err(ProofError::RetiredCommittee));
    let header = BlockHeader { ledger_time_ms: 0, ..create_header(11) };
    let descendant = BlockHeader { parent: header.compute_hash(), ..create_header(5) };
    let signed = certify_in_term(&network, retired, descendant.clone());
    let forged = Certificate { header, descendants: vec![descendant], ..signed };
    assert_eq!(forged.verify(&network, &mut create_rng()), Err(ProofError::BadSignature));
}

#[test]
fn verifier_accepts_handovers_only_in_order_and_unchanged() {
    let (source, verifier) = (create_network(), create_network());
    let handovers = replace_members(&source, 2);
    let clone = verifier.clone();
    assert_eq!(verifier.add_handover(&handovers[1]), Err(ProofError::BadSignature));
    let mut changed = handovers[0].clone();
    changed.members[0].address = "elsewhere:1".to_owned();
    assert_eq!(verifier.add_handover(&changed), Err(ProofError::WrongContents));
    for expected in [true, false] {
        assert!(source.iter_handovers(&[]).all(|handover| verifier.add_handover(handover) == Ok(expected)));
    }
    assert_eq!(clone.count_handovers(), [0, 2]);
    assert_eq!(clone.find_record_hash(SHARD), source.find_record_hash(SHARD));
    assert_eq!(Vec::from_iter(source.iter_handovers(&[0, 1])), [&handovers[1]]);
}

#[test]
fn current_genesis_has_the_same_id_and_committees() {
    let network = create_network();
    replace_members(&network, 3);
    let mut genesis = network.build_current_genesis();
    let loaded = Network::new(genesis.clone()).unwrap();
    assert_eq!((loaded.id, loaded.find_record_hash(SHARD)), (network.id, network.find_record_hash(SHARD)));
    genesis.handovers.remove(1);
    assert!(Network::new(genesis).is_err());
}

#[test]
fn restore_continues_with_the_committee_at_its_cut() {
    let network = create_network();
    let handovers = replace_members(&network, 2);
    for (cut, expected_index) in [(9, 0), (10, 1), (19, 1), (25, 2)] {
        let restores = vec![build_restore(&[1, cut], 0)];
        let restored = Network::new(Genesis { restores, ..network.build_current_genesis() }).unwrap();
        let expected = network.get_first_term(SHARD).iter_terms().nth(expected_index).unwrap();
        assert_eq!(restored.get_committee(SHARD), Some(&expected.committee), "cut {cut}");
        assert!(handovers.iter().all(|handover| restored.add_handover(handover) == Ok(false)));
        let header = BlockHeader { epoch: Epoch(EPOCHS_PER_GENERATION), ..create_header(cut + 1) };
        assert_eq!(certify_header(&restored, header).verify(&restored, &mut create_rng()), Ok(()));
    }
}

#[test]
fn validity_of_an_item_does_not_depend_on_the_known_handovers() {
    let (informed, uninformed) = (create_network(), create_network());
    let handovers = replace_members(&informed, 2);
    let record = informed.get_term(SHARD, Height(11)).get_handover_record().cloned();
    let mut truncated = CommitteeRecord::clone(record.as_ref().unwrap());
    truncated.committee.validators.truncate(1);
    let cases = [
        (0, None, true),
        (1, None, false),
        (0, record.clone(), false),
        (1, record, true),
        (1, Some(truncated.into()), false),
    ];
    for (index, signers, expected) in cases {
        let item = Item::Handover(Box::new(OrderedHandover { signers, handover: handovers[index].clone() }));
        for network in [&informed, &uninformed] {
            let mut results = ItemVerifier { network, shard: ShardId(0) }
                .verify_each(vec![item.clone()], &mut create_rng());
            assert_eq!(results.next().unwrap().is_ok(), expected);
        }
    }
}

#[test]
fn successor_must_keep_the_size_and_all_but_f_keys() {
    let network = create_network();
    let committee = network.get_committee(SHARD).unwrap();
    let [first, second] = [0, 1]
        .map(|index| replace_member(&network, ValidatorId { shard: SHARD, index: ValidatorIndex(index) }));
    assert_eq!(committee.check_successor(&first), Ok(()));
    assert_eq!(
        committee.check_successor(&first[1..]),
        Err(SuccessorError::WrongSize { expected: 4, actual: 3 })
    );
    let both = [&first[..1], &second[1..]].concat();
    assert_eq!(
        committee.check_successor(&both),
        Err(SuccessorError::TooManyReplacements { limit: 1, actual: 2 })
    );
    let repeated = [&first[1..2], &first[1..]].concat();
    assert_eq!(committee.check_successor(&repeated), Err(SuccessorError::InvalidKey(ValidatorIndex(0))));
}

#[test]
fn item_of_an_unknown_generation_is_equally_valid_before_and_after_a_handover() {
    let (informed, uninformed) = (create_network(), create_network());
    let members = replace_members(&informed, 1).remove(0).members;
    let header = BlockHeader { epoch: Epoch(EPOCHS_PER_GENERATION), ..create_header(5) };
    let handover = build_handover(&uninformed, header, members);
    assert_eq!(
        handover.certificate.verify(&informed, &mut create_rng()),
        Err(ProofError::UnknownCommittee(1))
    );
    let item = Item::Handover(Box::new(OrderedHandover { signers: None, handover }));
    let [after, before] = [&informed, &uninformed].map(|network| {
        let verifier = ItemVerifier { network, shard: ShardId(0) };
        verifier.verify_each(vec![item.clone()], &mut create_rng()).all(|result| result.is_ok())
    });
    assert_eq!(after, before);
}

/// The forged certificate differs from a true one only in data that its signers choose.
#[test]
#[should_panic(expected = "retired keys have forged a certificate")]
fn retired_keys_certify_no_block_from_before_their_handover() {
    let network = create_network();
    replace_members(&network, 4);
    let header = BlockHeader { entries_root: Digest([1; 32]), ..create_header(5) };
    let forged = certify_in_term(&network, network.get_first_term(SHARD), header);
    assert!(forged.verify(&network, &mut create_rng()).is_err(), "retired keys have forged a certificate");
}
