//! Certificates and hash chains.

use mojave_checker::ViolationKind::*;
use mojave_types::*;

use crate::script::*;

/// Returns a script whose only block has two freezes in the order `senders`, and the first of them.
fn commit_freezes(senders: [usize; 2]) -> (Script, Request) {
    let mut script = Script::new();
    let requests = [0, 2].map(|wallet| script.send(get_wallet(wallet), Operation::FreezeAccount));
    script.commit(0, senders.map(|index| create_request_entry(&requests[index], Status::Settled, 0)));
    (script, requests[senders[0]].clone())
}

#[test]
fn forked_order_between_validators_is_rejected() {
    let (mut script, _) = commit_freezes([0, 1]);
    script.blocks.extend(commit_freezes([0, 1]).0.blocks);
    script.assert_violations(&[]);
    script.blocks.extend(commit_freezes([1, 0]).0.blocks);
    script.assert_violations(&[Fork]);
}

#[test]
fn forked_order_seen_by_a_client_is_rejected() {
    let (mut script, request) = commit_freezes([0, 1]);
    script.observe_outcome(&request, 0, 0);
    script.blocks = commit_freezes([1, 0]).0.blocks;
    script.assert_violations(&[Fork, WrongOutcome]);
}

#[test]
fn saved_block_that_reverts_is_rejected() {
    let (mut script, request) = commit_freezes([0, 1]);
    script.observe_outcome(&request, 0, 0);
    script.blocks.clear();
    script.assert_violations(&[MissingBlock]);
}

#[test]
fn certificate_of_2f_signatures_is_rejected() {
    let (mut script, _) = commit_freezes([0, 1]);
    let certificate = &mut script.blocks[0].certificate;
    certificate.signatures.pop();
    certificate.signers = ValidatorSet::full(2);
    script.assert_violations(&[InvalidCertificate]);
}

#[test]
fn certificate_with_a_repeated_signature_is_rejected() {
    let (mut script, _) = commit_freezes([0, 1]);
    let signatures = &mut script.blocks[0].certificate.signatures;
    signatures[2] = signatures[1];
    script.assert_violations(&[InvalidCertificate]);
}

#[test]
fn entries_that_differ_from_the_root_are_rejected() {
    let (mut script, _) = commit_freezes([0, 1]);
    script.blocks[0].entries.reverse();
    script.assert_violations(&[InvalidCertificate]);
}

#[test]
fn block_may_be_certified_by_a_descendant() {
    let (mut script, _) = commit_freezes([0, 1]);
    script.commit(0, []);
    let Certificate { header, signatures, .. } = script.blocks[1].certificate.clone();
    script.blocks[0].certificate.descendants = vec![header];
    script.blocks[0].certificate.signatures = signatures;
    script.assert_violations(&[]);
}

#[test]
fn gap_and_wrong_parent_are_rejected() {
    let (mut script, _) = commit_freezes([0, 1]);
    script.commit(0, []);
    script.blocks.remove(0);
    script.assert_violations(&[MissingBlock]);
    script.blocks.extend(commit_freezes([1, 0]).0.blocks);
    script.assert_violations(&[BrokenChain]);
}
