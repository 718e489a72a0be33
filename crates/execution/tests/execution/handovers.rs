//! The approvals of a handover, the last block, and the bundles of retired keys.

use mojave_crypto::Digest;
use mojave_types::testing::{certify_header, derive_successor_key, derive_validator_key, replace_member};
use mojave_types::*;

use crate::harness::*;
use crate::proposals::assert_refused;
use crate::seals::SealingNetwork;

fn get_member_id(index: u8) -> ValidatorId {
    ValidatorId { shard: ShardId(1), index: ValidatorIndex(index) }
}

impl TestNetwork {
    /// Returns the members of shard 1 with a new key for member 3, and with addresses and other coin keys.
    fn build_successors(&self) -> Vec<Member> {
        let mut members = replace_member(&self.network, get_member_id(3));
        for (member, port) in members.iter_mut().zip(7000..) {
            member.coin_key[1] ^= 1;
            member.address = format!("host:{port}");
        }
        members
    }

    /// Returns a proposal of `members` for shard 1, approved by the keys `names` and `validator_count` of its members.
    fn build_replacement(
        &mut self,
        members: &[Member],
        names: &[&str],
        validator_count: u8,
    ) -> SignedProposal {
        let change = Change::ReplaceCommittee { shard: ShardId(1), members: members.to_vec() };
        let mut signed = self.build_proposal(change, names, 4);
        (0..validator_count)
            .for_each(|index| signed.add_approval(&derive_validator_key(get_member_id(index))));
        signed
    }

    /// Makes the control shard accept a new key for member 3 of shard 1.
    pub fn approve_handover(&mut self) {
        let members = self.build_successors();
        let mut signed = self.build_replacement(&members, &["operator"], 3);
        signed.add_approval(&derive_successor_key(get_member_id(3), 1));
        self.decide_proposal(&signed).unwrap();
    }

    /// Returns the handover in the newest block of shard 1, if there is one.
    pub fn find_handover(&self) -> Option<Handover> {
        let block = self.shards[1].blocks.last()?;
        Handover::from_block(&certify_header(&self.network, block.header.clone()), &block.events)
    }

    /// Replaces member 3 of shard 1. Both replicas then continue from the snapshot of the last block.
    pub fn complete_handover(&mut self) {
        self.approve_handover();
        self.relay(0, 1);
        let handover = self.find_handover().unwrap();
        self.network.add_handover(&handover).unwrap();
        let item = Item::Handover(Box::new(OrderedHandover { signers: None, handover }));
        for shard in (0..self.shards.len() as u16).filter(|shard| *shard != 1) {
            self.commit(shard, vec![item.clone()]);
        }
        self.sync_secondary(1);
    }

    /// Commits `attestation` of each of `authors` on shard 1, and returns the events.
    fn commit_attestation(&mut self, authors: &[u8], attestation: Attestation) -> Vec<ShardEvent> {
        let items = authors.iter().map(|index| (ValidatorIndex(*index), Item::Attestation(attestation)));
        self.commit_from(1, items.collect()).iter().flat_map(|block| block.events.clone()).collect()
    }

    /// Returns the id of a move from shard 0 that shard 1 is staging.
    fn start_staging(&mut self) -> MoveId {
        let id = self.start_move(BucketId(0), 1);
        assert!(self.finish_exports(0) && self.relay(0, 1));
        id
    }
}

#[test]
fn replacement_needs_the_operator_its_own_committee_and_the_new_key() {
    let mut test = TestNetwork::new(2);
    let members = test.build_successors();
    let new_key = derive_successor_key(get_member_id(3), 1);
    for (names, validator_count, has_new_key, expected) in [
        (&["operator"], 2, true, "3 approvals by validators of shard 1, and has 2"),
        (&["planner"], 4, true, "1 approvals by operator keys"),
        (&["operator"], 4, false, "1 approvals by the keys that it names"),
    ] {
        let mut signed = test.build_replacement(&members, names, validator_count);
        if has_new_key {
            signed.add_approval(&new_key);
        }
        assert_refused(test.decide_proposal(&signed), expected);
    }
    test.verify_history();
}

#[test]
fn replacement_refuses_too_many_keys_and_used_ones() {
    let mut test = TestNetwork::new(2);
    let mut members = test.build_successors();
    members[2].public_key = derive_successor_key(get_member_id(2), 1).public_key();
    let mut signed = test.build_replacement(&members, &["operator"], 4);
    [2, 3].into_iter().for_each(|index| signed.add_approval(&derive_successor_key(get_member_id(index), 1)));
    assert_refused(test.decide_proposal(&signed), "at most 1 members");

    test.approve_handover();
    let (mut members, retired_key) = (test.build_successors(), derive_validator_key(get_member_id(3)));
    members[3].public_key = retired_key.public_key();
    let signed = test.build_replacement(&members, &["operator"], 4);
    assert_refused(test.decide_proposal(&signed), &format!("{} is retired", retired_key.public_key()));
}

#[test]
fn payment_in_transit_arrives_once_and_only_under_the_record_that_its_destination_has_ordered() {
    let mut test = TestNetwork::new(2);
    let [recipient, sender] = test.get_wallets();
    let initial_balance = test.get_balance(recipient);
    let transfer = test.sign(sender, Operation::Transfer { to: recipient, amount: 7 });
    test.submit_to(1, &transfer).unwrap();
    test.approve_handover();
    test.relay(0, 1);
    let handover = test.find_handover().unwrap();
    assert!(test.get_executor(1).has_ended_term());
    assert!(test.shards[1].blocks.last().unwrap().entries.is_empty());
    test.network.add_handover(&handover).unwrap();
    test.commit(1, vec![Item::Tick]);
    assert!(!test.get_executor(1).has_ended_term());

    let Some(Item::RecordedBundle(bundle, _)) = test.build_missing_bundle(1, 0) else {
        panic!("expected a bundle")
    };
    let record = test.get_executor(1).get_committees().find_record(ShardId(1)).unwrap().clone();
    let forged_record = std::sync::Arc::new(CommitteeRecord { link: test.network.id, ..(*record).clone() });
    let order = |signers| Item::Handover(Box::new(OrderedHandover { signers, handover: handover.clone() }));
    let current = Item::RecordedBundle(bundle.clone(), record);
    // A restore must not wait for the source block of an item that execution ignores.
    let network = test.network.clone();
    let forged =
        [order(Some(forged_record.clone())), Item::RecordedBundle(bundle.clone(), forged_record.clone())];
    assert_eq!(test.get_executor(0).list_source_blocks(&network, 0, forged.iter()), []);
    let items = [order(None), Item::Bundle(bundle.clone()), current.clone()];
    assert_eq!(
        test.get_executor(0).list_source_blocks(&network, 0, items.iter()),
        [&handover.certificate, &bundle.certificate].map(|certificate| certificate.header.compute_id())
    );
    for items in [
        vec![current.clone()],
        vec![order(Some(forged_record.clone())), current.clone()],
        vec![order(None), Item::Bundle(bundle.clone())],
        vec![order(None), Item::RecordedBundle(bundle, forged_record)],
    ] {
        test.commit(0, items);
        assert_eq!(test.get_balance(recipient), initial_balance);
    }
    test.restart_secondary(0);
    test.commit(0, vec![current.clone(), current]);
    assert_eq!(test.get_balance(recipient), initial_balance + 7);
}

#[test]
fn former_member_and_one_of_the_next_committee_certify_no_staged_root() {
    let mut test = TestNetwork::new(2);
    let id = test.start_staging();
    let [correct, forged] =
        [1, 2].map(|byte| Attestation::StagedWithRoot { id, manifest_root: Digest([byte; 32]) });
    test.commit_attestation(&[3], forged);
    test.complete_handover();
    test.commit_attestation(&[2], forged);
    let events = test.commit_attestation(&[0, 1, 3], correct);
    assert_eq!(events, [ShardEvent::BucketStaged { id, manifest_root: Digest([1; 32]) }]);
}

#[test]
fn staged_copy_of_a_former_member_completes_no_quorum() {
    let parameters = Parameters { staging_grace_ms: 1000, ..Parameters::default() };
    let mut test = TestNetwork::with_parameters(2, parameters);
    let id = test.start_staging();
    let attestation = test.create_staged_attestation(1, id);
    test.commit_attestation(&[1, 2, 3], attestation);
    test.complete_handover();
    test.now_ms += 2000;
    assert_eq!(test.commit_attestation(&[], attestation), []);
    test.drain();
    assert_eq!(test.find_active_shard(BucketId(0)), Some(1));
}

#[test]
fn former_member_and_one_of_the_next_committee_neither_export_a_bucket_nor_abort_its_move() {
    for version in [ProtocolVersion::V5, ProtocolVersion::LATEST] {
        let mut test = TestNetwork::with_protocol(2, version);
        let id = test.start_move(BucketId(1), 0);
        test.relay(0, 1);
        let manifest = ManifestId { digest: Digest([2; 32]), size_bytes: 1 };
        let attestations = [Attestation::Exported { id, manifest }, Attestation::ExportLost { id }];
        attestations.iter().for_each(|attestation| _ = test.commit_attestation(&[3], *attestation));
        test.complete_handover();
        attestations.iter().for_each(|attestation| _ = test.commit_attestation(&[2], *attestation));
        test.relay(1, 0);
        let task_count = usize::from(version.get_config().sends_manifest_with_snapshot);
        assert_eq!(test.get_executor(0).list_move_tasks(ValidatorIndex(0)).len(), task_count);
        test.drain();
        assert_eq!(test.find_active_shard(BucketId(1)), Some(0));
    }
}

#[test]
fn volume_of_a_former_member_completes_no_seal() {
    let mut sealing = SealingNetwork::with_parameters(Parameters {
        record_retention_ms: 7 * 24 * 3_600_000,
        ..Parameters::default()
    });
    let [recipient, sender] = sealing.test.get_wallets();
    sealing.test.run(sender, Operation::Transfer { to: recipient, amount: 7 });
    sealing.start_seal(1);
    let height = sealing.test.get_executor(1).borrow_sealed().get_pending_seal().unwrap().height;
    let attestation = Attestation::Sealed { height, root: Digest([1; 32]) };
    let is_pending = |test: &mut TestNetwork| {
        test.get_executor(1).borrow_sealed().get_pending_seal().is_some_and(|task| task.height == height)
    };
    let test = &mut sealing.test;
    test.commit_attestation(&[2, 3], attestation);
    test.complete_handover();
    test.commit_attestation(&[1], attestation);
    assert!(is_pending(test));
    test.commit_attestation(&[3], attestation);
    assert!(!is_pending(test));
}
