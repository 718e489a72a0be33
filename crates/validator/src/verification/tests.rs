//! Which items of a batch are executed, and how many signatures it takes to find out.

use mojave_crypto::Work;
use mojave_types::{Attestation, Height, ProtocolVersion, encode};

use super::*;
use crate::effect::Effect;
use crate::message::PeerMessage;
use crate::test_support::{
    SECOND, START, create_config, create_rng, forge_transfer, sign_transfer, take_peer_messages,
};

/// Validator 1 is the designated verifier of the first author, and validator 3 of the second.
const VERIFIED_AUTHOR: ValidatorIndex = ValidatorIndex(0);
const OTHER_AUTHOR: ValidatorIndex = ValidatorIndex(2);

struct Test {
    config: Arc<Config>,
    verification: Verification,
    outbox: Outbox,
    now: Micros,
}

fn count_verifications() -> u64 {
    Work::SingleVerification.get_count() + Work::BatchedVerification.get_count()
}

impl Test {
    fn new() -> Self {
        let config = create_config();
        Self {
            verification: Verification::new(config.clone(), create_rng()),
            outbox: Outbox::new(&config),
            config,
            now: START,
        }
    }

    /// Returns `valid_count` copies of request `number`, followed by `forged_count` forged requests.
    fn create_batch(&self, number: u64, valid_count: usize, forged_count: usize) -> Batch {
        let mut items = vec![Item::Request(sign_transfer(&self.config, number)); valid_count];
        items.resize(valid_count + forged_count, forge_transfer(&self.config, number));
        Batch::new(encode(&items))
    }

    /// Returns the number of jobs.
    fn run_jobs(&mut self) -> usize {
        let mut job_count = 0;
        for effect in self.outbox.take_effects() {
            if let Effect::Run { job, .. } = effect
                && let JobResult::Batch { author, batch, prepared } = job().0
            {
                self.verification.handle_job_result(author, &batch, prepared, self.now);
                job_count += 1;
            }
        }
        job_count
    }

    fn run_turn(&mut self) {
        self.verification.prepare_received(ValidatorSet::full(4), &mut self.outbox, self.now);
        self.verification.verify_deferred(self.now);
    }

    fn receive_batch(&mut self, author: ValidatorIndex, batch: &Batch) {
        self.verification.push_received(author, batch.clone(), self.now);
        self.run_turn();
        self.run_jobs();
    }

    /// Returns the number of items to execute, or the time to try again.
    fn commit_batch(
        &mut self,
        author: ValidatorIndex,
        batch: &Batch,
        version: ProtocolVersion,
    ) -> Result<usize, Option<Micros>> {
        let batches = [(author, batch.clone())];
        loop {
            let result =
                self.verification.get_valid_items(&batches, version.get_config(), &mut self.outbox, self.now);
            if self.run_jobs() == 0 {
                return result
                    .map(|lists| lists[0].len())
                    .inspect(|_| self.verification.release_batches(&batches, self.now));
            }
        }
    }
}

#[test]
fn invalid_item_voids_its_batch_from_protocol_2_however_the_batch_was_prepared() {
    for (version, is_void) in [(ProtocolVersion::V1, false), (ProtocolVersion::V2, true)] {
        for (author, is_early) in [(VERIFIED_AUTHOR, true), (OTHER_AUTHOR, true), (OTHER_AUTHOR, false)] {
            for valid_count in [3, 300] {
                let mut test = Test::new();
                let batch = test.create_batch(0, valid_count, 1);
                if is_early {
                    test.receive_batch(author, &batch);
                }
                test.now += SECOND;
                assert_eq!(
                    test.commit_batch(author, &batch, version),
                    Ok(if is_void { 0 } else { valid_count })
                );
                assert_eq!(test.verification.misbehaving, ValidatorSet::from_iter([author]));
            }
        }
    }
}

#[test]
fn invalid_batch_is_verified_once_and_judged_under_the_protocol_of_each_commit() {
    let mut test = Test::new();
    let batch = test.create_batch(0, 5, 1);
    assert_eq!(test.commit_batch(OTHER_AUTHOR, &batch, ProtocolVersion::V1), Ok(5));
    let verification_count = count_verifications();
    assert_eq!(test.commit_batch(OTHER_AUTHOR, &batch, ProtocolVersion::V1), Ok(5));
    assert_eq!(test.commit_batch(OTHER_AUTHOR, &batch, ProtocolVersion::V2), Ok(0));
    assert_eq!(count_verifications(), verification_count);
}

#[test]
fn invalid_batch_does_not_void_the_others_of_its_commit() {
    let mut test = Test::new();
    let batches = [(VERIFIED_AUTHOR, test.create_batch(0, 4, 0)), (OTHER_AUTHOR, test.create_batch(1, 4, 1))];
    let lists = test.verification.get_valid_items(
        &batches,
        ProtocolVersion::V2.get_config(),
        &mut test.outbox,
        START,
    );
    assert_eq!(lists.unwrap().iter().map(|items| items.len()).collect::<Vec<_>>(), [4, 0]);
}

#[test]
fn undecodable_batch_has_no_items_and_is_no_evidence_against_its_author() {
    for bytes in [vec![1, 0, 0, 0, 0xff], encode(&vec![Item::Tick; 4097])] {
        let (mut test, batch) = (Test::new(), Batch::new(bytes));
        test.receive_batch(VERIFIED_AUTHOR, &batch);
        assert_eq!(test.commit_batch(VERIFIED_AUTHOR, &batch, ProtocolVersion::V2), Ok(0));
        assert!(
            test.verification.misbehaving.is_empty() && test.verification.verdicts.next_deadline().is_none()
        );
    }
}

#[test]
fn verdicts_replace_verification_only_if_they_come_from_others_than_the_author() {
    let mut test = Test::new();
    let batch = test.create_batch(0, 5, 0);
    let verification_count = count_verifications();
    test.receive_batch(OTHER_AUTHOR, &batch);
    test.verification.verdicts.handle_verdicts(OTHER_AUTHOR, &[batch.digest()]);
    assert_eq!(test.commit_batch(OTHER_AUTHOR, &batch, ProtocolVersion::V2), Err(Some(START + 50_000)));
    test.verification.verdicts.handle_verdicts(ValidatorIndex(3), &[batch.digest()]);
    assert_eq!(test.commit_batch(OTHER_AUTHOR, &batch, ProtocolVersion::V2), Ok(5));
    assert_eq!(count_verifications(), verification_count);
}

#[test]
fn verdicts_are_awaited_longer_on_a_slow_committee() {
    let mut test = Test::new();
    (0..100).for_each(|_| test.verification.commit_time.record(400_000));
    let (batch, verification_count) = (test.create_batch(0, 5, 0), count_verifications());
    test.receive_batch(OTHER_AUTHOR, &batch);
    test.now += 190_000;
    assert!(test.commit_batch(OTHER_AUTHOR, &batch, ProtocolVersion::V2).is_err());
    assert_eq!(count_verifications(), verification_count);
    test.now += 20_000;
    assert_eq!(test.commit_batch(OTHER_AUTHOR, &batch, ProtocolVersion::V2), Ok(5));
}

#[test]
fn designated_verifier_sends_verdicts_on_valid_batches_only() {
    let mut test = Test::new();
    let batches = [test.create_batch(0, 5, 0), test.create_batch(1, 5, 1)];
    batches.iter().for_each(|batch| test.receive_batch(VERIFIED_AUTHOR, batch));
    test.verification.verdicts.poll(&mut test.outbox, START + SECOND);
    let messages = take_peer_messages(&mut test.outbox);
    assert!(
        matches!(&messages[..], [PeerMessage::BatchesVerified(digests)] if *digests == [batches[0].digest()])
    );
}

#[test]
fn only_batches_that_are_never_committed_use_up_the_credit_of_their_author() {
    for (is_committed, expected_counts) in [(true, 1000..1001), (false, 256..400)] {
        let mut test = Test::new();
        let mut early_count = 0;
        for number in 0..1000 {
            let (batch, verification_count) = (test.create_batch(number, 16, 0), count_verifications());
            test.receive_batch(VERIFIED_AUTHOR, &batch);
            early_count += usize::from(count_verifications() > verification_count);
            if is_committed {
                assert_eq!(test.commit_batch(VERIFIED_AUTHOR, &batch, ProtocolVersion::V2), Ok(16));
            }
        }
        assert!(expected_counts.contains(&early_count), "{early_count} batches were verified on arrival");
        assert!(test.verification.slots.len() <= 256);
    }
}

#[test]
fn flood_of_one_author_keeps_few_jobs_ahead_of_another_author() {
    let mut test = Test::new();
    for number in 0..16 {
        let batch = test.create_batch(number, 3000, 0);
        test.verification.push_received(OTHER_AUTHOR, batch, START);
    }
    (0..16).for_each(|_| test.run_turn());
    assert!(!test.verification.has_received());
    let batch = test.create_batch(16, 200, 0);
    test.verification.push_received(VERIFIED_AUTHOR, batch, START);
    test.run_turn();
    assert_eq!(test.run_jobs(), 3);
}

#[test]
fn item_of_a_later_protocol_voids_its_batch_until_that_protocol_is_active() {
    for (forged_count, version, expected_count) in
        [(0, ProtocolVersion::V1, 0), (1, ProtocolVersion::V1, 0), (0, ProtocolVersion::V2, 2)]
    {
        let mut test = Test::new();
        let sealed = Attestation::Sealed { height: Height(1), root: Digest::default() };
        let mut items = vec![Item::Request(sign_transfer(&test.config, 0)), Item::Attestation(sealed)];
        items.resize(2 + forged_count, forge_transfer(&test.config, 1));
        let batch = Batch::new(encode(&items));
        test.receive_batch(VERIFIED_AUTHOR, &batch);
        assert_eq!(test.commit_batch(VERIFIED_AUTHOR, &batch, version), Ok(expected_count));
    }
}

#[test]
fn batches_of_tentative_commits_that_are_never_decided_are_evicted() {
    let mut test = Test::new();
    for number in 0..1000 {
        let batch = test.create_batch(number, 1, 0);
        test.receive_batch(OTHER_AUTHOR, &batch);
        let protocol = ProtocolVersion::LATEST.get_config();
        _ = test.verification.get_valid_items(&[(OTHER_AUTHOR, batch)], protocol, &mut test.outbox, test.now);
    }
    let slot_count = test.verification.slots.len();
    assert!(slot_count <= 257, "{slot_count} batches are retained, expected 256 early ones and one commit");
}

#[test]
fn waiting_for_withheld_verdicts_does_not_raise_the_verdict_timeout() {
    let mut test = Test::new();
    let batch = test.create_batch(0, 300, 0);
    test.verification.early_batches[0].job_bytes = 1;
    let expected = test.verification.get_verdict_timeout(&batch);
    for _ in 0..100 {
        // The next commit is pulled, and thus timed, only after the wait.
        let timeout = test.verification.get_verdict_timeout(&batch);
        test.verification.commit_time.record(timeout);
    }
    assert_eq!(test.verification.get_verdict_timeout(&batch), expected);
}

#[test]
fn signatures_are_skipped_only_in_a_decided_commit_within_the_range_of_f_other_validators() {
    let (peer, height) = (ValidatorIndex(3), Some(Height(5)));
    for (claimant, decided_height, is_skipped) in [
        (peer, height, true),
        (OTHER_AUTHOR, height, false),
        (peer, None, false),
        (peer, Some(Height(9)), false),
    ] {
        let mut test = Test::new();
        let batch = test.create_batch(0, 5, 0);
        let claim = crate::message::ValidHeights { starts: vec![Height(5); 4], end: Height(9) };
        test.verification.range_verdicts.handle_claim(claimant, claim);
        test.verification.decided_height = decided_height;
        let verification_count = count_verifications();
        assert_eq!(test.commit_batch(OTHER_AUTHOR, &batch, ProtocolVersion::LATEST), Ok(5));
        assert_eq!(count_verifications() == verification_count, is_skipped);
    }
}

#[test]
fn void_batch_is_outside_the_own_range() {
    let mut test = Test::new();
    for (height, forged_count) in [(1, 0), (2, 1), (3, 0)] {
        let batches = [(OTHER_AUTHOR, test.create_batch(height, 2, forged_count))];
        let protocol = ProtocolVersion::LATEST.get_config();
        let lists = test.verification.get_valid_items(&batches, protocol, &mut test.outbox, START).unwrap();
        test.verification.record_commit((Height(height), Height(height + 1)), &batches, &lists);
    }
    test.verification.range_verdicts.send_claim(VERIFIED_AUTHOR, &mut test.outbox);
    let claim = test.outbox.take_effects().into_iter().find_map(|effect| match effect {
        Effect::SendPeer { message: PeerMessage::ValidHeights(claim), .. } => Some(claim),
        _ => None,
    });
    assert_eq!(
        claim.map(|claim| (claim.starts, claim.end)),
        Some(([2, 2, 3, 2].map(Height).into(), Height(4)))
    );
}
