//! What clients sent, and what they were told.

use mojave_checker::ViolationKind::*;
use mojave_types::Status::{Rejected, Saved, Settled};
use mojave_types::testing::derive_key;
use mojave_types::*;

use crate::script::*;

#[test]
fn resends_conflicts_and_unexecuted_requests_pass() {
    let mut script = Script::new();
    let (sender, recipient) = (get_wallet(0), get_wallet(1));
    let (request, debit, credit) = script.send_transfer(sender, recipient, 70);
    let conflicting = Request { operation: Operation::FreezeAccount, ..request.clone() };
    script.record_request(&conflicting);
    script.send_with_key(sender, &derive_key("stranger"), Operation::FreezeAccount);
    let first = script.commit(0, [debit, create_replay_entry(&request, sender, Saved)]);
    script.observe_outcome(&request, first, 0);
    let (header, proven) = script.prove_entry(first, 1);
    script.history.record_conflict(
        script.now,
        get_tag(&conflicting),
        &header,
        proven.path.index,
        &proven.entry,
    );
    let second = script.commit(1, [credit, create_replay_entry(&request, recipient, Settled)]);
    script.observe_outcome(&request, second, 1);

    let digest = request.compute_digest();
    let record =
        Record { digest, status: Saved, height: Height(1), next_hop: Some(recipient), seats: Vec::new() };
    script.observe_read(
        first,
        Query::Record { key: request.key, account: sender },
        Answer::Record(Some(record)),
    );
    script.observe_balance(second, recipient, INITIAL_BALANCE + 70);
    script.assert_violations(&[]);
    assert_eq!(script.check().unresolved_applied_count, 0);

    script.observe_outcome(&conflicting, first, 1);
    script.assert_violations(&[WrongOutcome]);
}

#[test]
fn stale_read_is_rejected_by_heights_and_by_porcupine() {
    let mut script = Script::new();
    let before = script.commit(0, []);
    let (request, debit, credit) = script.send_transfer(get_wallet(0), get_wallet(2), 70);
    let after = script.commit(0, [debit, credit]);
    script.observe_balance(before, get_wallet(2), INITIAL_BALANCE);
    script.observe_outcome(&request, after, 1);
    script.assert_violations(&[]);
    script.observe_balance(before, get_wallet(2), INITIAL_BALANCE);
    script.assert_violations(&[StaleRead, NotLinearizable]);
}

#[test]
fn read_that_misses_an_earlier_read_is_rejected() {
    let mut script = Script::new();
    let before = script.commit(0, []);
    let (_, debit, credit) = script.send_transfer(get_wallet(0), get_wallet(2), 70);
    let after = script.commit(0, [debit, credit]);
    script.observe_balance(after, get_wallet(2), INITIAL_BALANCE + 70);
    script.observe_balance(before, get_wallet(2), INITIAL_BALANCE);
    script.assert_violations(&[StaleRead, NotLinearizable]);
}

#[test]
fn read_that_misses_the_debit_of_a_settled_transfer_is_rejected() {
    let mut script = Script::new();
    let before = script.commit(0, []);
    let (request, debit, credit) = script.send_transfer(get_wallet(0), get_wallet(1), 70);
    script.commit(0, [debit]);
    let settled = script.commit(1, [credit]);
    script.observe_outcome(&request, settled, 0);
    script.observe_balance(before, get_wallet(0), INITIAL_BALANCE);
    script.assert_violations(&[StaleRead, NotLinearizable]);
}

#[test]
fn read_of_a_request_that_was_not_sent_yet_is_rejected() {
    let mut script = Script::new();
    let sent_at = script.now;
    let (_, debit, credit) = script.send_transfer(get_wallet(0), get_wallet(2), 70);
    let block = script.commit(0, [debit, credit]);
    script.now = sent_at - 5000;
    script.observe_balance(block, get_wallet(2), INITIAL_BALANCE + 70);
    script.assert_violations(&[RealTimeOrder, NotLinearizable]);
}

#[test]
fn wrong_final_state_is_rejected() {
    let mut script = Script::new();
    let account = get_wallet(0);
    let answer = Answer::Accounts {
        accounts: vec![(account, create_account(account, INITIAL_BALANCE - 1))],
        bucket_total: Value { money: INITIAL_BALANCE, tickets: 0 },
    };
    script.history.record_state(
        ShardId(0),
        Height(0),
        Query::Accounts { bucket: account.bucket(), after: None, limit: 9 },
        answer,
    );
    script.assert_violations(&[WrongRead]);
}

#[test]
fn request_executed_twice_is_rejected() {
    let mut script = Script::new();
    let (_, debit, credit) = script.send_transfer(get_wallet(0), get_wallet(2), 70);
    script.commit(0, [debit.clone(), credit.clone(), debit, credit]);
    script.assert_violations(&[DuplicateExecution]);
}

#[test]
fn request_that_nobody_sent_is_rejected() {
    let mut script = Script::new();
    let request = script.create_request(get_wallet(0), Operation::FreezeAccount);
    script.commit(0, [create_request_entry(&request, Settled, 0)]);
    script.assert_violations(&[UnsentRequest, InvalidRequestExecuted]);
}

#[test]
fn executed_bad_signature_is_rejected() {
    let mut script = Script::new();
    let request = script.create_request(get_wallet(0), Operation::FreezeAccount);
    let mut signed = script.sign_request(&request);
    signed.signature.0[40] ^= 1;
    script.history.record_request(script.now, &signed);
    script.commit(0, [create_request_entry(&request, Settled, 0)]);
    script.assert_violations(&[InvalidRequestExecuted]);
}

#[test]
fn replaced_key_cannot_sign_and_new_key_cannot_undo_a_freeze() {
    let mut script = Script::new();
    let (account, key, recovery_key) = (get_wallet(0), derive_key("new"), derive_key("recovery"));
    let rotation =
        Operation::RotateKey { key: key.public_key(), recovery_key: Some(recovery_key.public_key()) };
    let request = script.send(account, rotation.clone());
    script.commit(0, [create_request_entry(&request, Settled, 0)]);
    let transfer = Operation::Transfer { to: account, amount: 1 };
    for (signer, operation, status) in [
        (&key, rotation, Rejected(RejectCode::NotAuthorized)),
        (&recovery_key, transfer.clone(), Rejected(RejectCode::NotAuthorized)),
        (&recovery_key, Operation::FreezeAccount, Settled),
        (&key, Operation::UnfreezeAccount, Rejected(RejectCode::NotAuthorized)),
        (&key, transfer, Rejected(RejectCode::AccountFrozen)),
        (&recovery_key, Operation::UnfreezeAccount, Settled),
    ] {
        let request = script.send_with_key(account, signer, operation);
        script.commit(0, [create_request_entry(&request, status, 0)]);
    }
    script.assert_violations(&[]);
    let request = script.send(account, Operation::FreezeAccount);
    script.commit(0, [create_request_entry(&request, Settled, 0)]);
    script.assert_violations(&[InvalidRequestExecuted]);
}

#[test]
fn request_below_the_watermark_must_not_execute() {
    for (age_ms, expected) in [(RETENTION_MS, &[][..]), (RETENTION_MS + 1, &[InvalidRequestExecuted])] {
        let mut script = Script::new();
        let request = script.send(get_wallet(0), Operation::FreezeAccount);
        script.now += age_ms * 1000;
        script.commit(0, [create_request_entry(&request, Settled, 0)]);
        script.assert_violations(expected);
    }
}

#[test]
fn replay_of_another_status_is_rejected() {
    let mut script = Script::new();
    let request = script.send(get_wallet(0), Operation::FreezeAccount);
    let replay = create_replay_entry(&request, get_wallet(0), Rejected(RejectCode::Expired));
    script.commit(0, [create_request_entry(&request, Settled, 0), replay]);
    script.assert_violations(&[WrongEntry, WrongOutcome]);
}

#[test]
fn outcome_that_differs_from_the_log_is_rejected() {
    let mut script = Script::new();
    let request = script.send(get_wallet(0), Operation::FreezeAccount);
    let block = script.commit(0, [create_request_entry(&request, Settled, 0)]);
    let (header, mut proven) = script.prove_entry(block, 0);
    proven.entry.status = Rejected(RejectCode::Expired);
    script.history.record_outcome(script.now, get_tag(&request), &header, proven.path.index, &proven.entry);
    script.assert_violations(&[WrongOutcome]);
}
