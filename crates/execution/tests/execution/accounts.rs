//! Transfers, new accounts and keys.

use mojave_crypto::PublicKey;
use mojave_types::Status::{Rejected, Saved, Settled};
use mojave_types::testing::derive_key;
use mojave_types::*;

use crate::harness::*;

#[test]
fn local_transfer_settles_in_one_block_with_one_record() {
    let mut test = TestNetwork::new(2);
    let [sender, _, recipient] = test.get_wallets();
    let signed = test.sign(sender, Operation::Transfer { to: recipient, amount: 30 });
    let key = signed.request.key;
    test.submit(&signed).unwrap();

    let steps: Vec<_> =
        test.list_entries(key).iter().map(|entry| (entry.account, entry.status, entry.balance)).collect();
    assert_eq!(steps, [(sender, Saved, INITIAL_BALANCE - 30), (recipient, Settled, INITIAL_BALANCE + 30)]);
    assert_eq!(
        test.get_record(key, sender).map(|record| (record.status, record.next_hop)),
        Some((Settled, None))
    );
    assert_eq!(test.get_record(key, recipient), None);
    test.verify_history();
}

#[test]
fn cross_shard_transfer_is_saved_on_the_sender_and_settled_on_the_recipient() {
    let mut test = TestNetwork::new(2);
    let [sender, recipient] = test.get_wallets();
    let signed = test.sign(sender, Operation::Transfer { to: recipient, amount: 30 });
    let key = signed.request.key;
    assert_eq!(test.submit(&signed).unwrap().status, Saved);
    assert_eq!(test.get_balance(recipient), INITIAL_BALANCE);
    test.drain();

    assert_eq!(test.get_balance(recipient), INITIAL_BALANCE + 30);
    let record = test.get_record(key, sender).unwrap();
    assert_eq!((record.status, record.next_hop), (Saved, Some(recipient)));
    assert_eq!(test.get_record(key, recipient).unwrap().status, Settled);
    test.verify_history();
}

#[test]
fn transfer_to_an_unknown_account_returns_the_money() {
    let mut test = TestNetwork::new(2);
    let [sender] = test.get_wallets();
    for to in [get_unknown_account(0), get_unknown_account(1)] {
        let signed = test.sign(sender, Operation::Transfer { to, amount: 30 });
        assert_eq!(test.settle(&signed).status, Rejected(RejectCode::UnknownRecipient));
        assert_eq!(
            test.get_record(signed.request.key, sender).unwrap().status,
            Rejected(RejectCode::UnknownRecipient)
        );
        assert_eq!(test.get_balance(sender), INITIAL_BALANCE);
    }
    test.verify_history();
}

#[test]
fn rejected_request_is_not_charged() {
    let mut test = TestNetwork::new(2);
    let [sender, to] = test.get_wallets();
    let event = test.get_genesis_event();
    for amount in [INITIAL_BALANCE + 1, i64::MAX as u64 + 1, u64::MAX] {
        assert_eq!(
            test.run(sender, Operation::Transfer { to, amount }),
            Rejected(RejectCode::InsufficientFunds)
        );
        assert_eq!(
            test.run(sender, build_purchase(event.issuer, event, &[0], amount)),
            Rejected(RejectCode::InsufficientFunds)
        );
    }
    assert_eq!(test.run(sender, Operation::Transfer { to: sender, amount: INITIAL_BALANCE }), Settled);
    assert_eq!(test.run(sender, Operation::Transfer { to, amount: INITIAL_BALANCE }), Settled);
    assert_eq!(test.get_balance(sender), 0);
    test.verify_history();
}

#[test]
fn only_the_registrar_opens_accounts_and_never_overwrites_one() {
    let mut test = TestNetwork::new(2);
    let ([wallet], registrar) = (test.get_wallets(), test.network.genesis.registrar);
    let secret_key = derive_key("new");
    let open = |account, key| Operation::OpenAccount { account, key, recovery_key: None };
    for account in [get_unknown_account(0), get_unknown_account(1)] {
        assert_eq!(
            test.run(wallet, open(account, secret_key.public_key())),
            Rejected(RejectCode::NotAuthorized)
        );
        assert_eq!(
            test.run(registrar, open(account, PublicKey([0; 32]))),
            Rejected(RejectCode::InvalidArgument)
        );
        assert_eq!(test.run(registrar, open(account, secret_key.public_key())), Settled);
        assert_eq!(test.run(wallet, Operation::Transfer { to: account, amount: 9 }), Settled);

        let other_key = derive_key("other").public_key();
        assert_eq!(test.run(registrar, open(account, other_key)), Rejected(RejectCode::AccountExists));
        assert_eq!(
            test.run_with(account, &secret_key, Operation::Transfer { to: wallet, amount: 9 }),
            Settled
        );
    }
    test.verify_history();
}

#[test]
fn recovery_key_outranks_the_key_but_cannot_spend() {
    let mut test = TestNetwork::new(2);
    let [account, other] = test.get_wallets();
    let (key, recovery, replacement) =
        (test.get_genesis_key(account), derive_key("recovery"), derive_key("new"));
    let pay = Operation::Transfer { to: other, amount: 1 };
    let set_recovery =
        Operation::RotateKey { key: key.public_key(), recovery_key: Some(recovery.public_key()) };
    let rotate = Operation::RotateKey { key: replacement.public_key(), recovery_key: None };

    assert_eq!(test.run(account, set_recovery.clone()), Settled);
    assert_eq!(test.run(account, set_recovery), Rejected(RejectCode::NotAuthorized));
    assert_eq!(test.run_with(account, &recovery, pay.clone()), Rejected(RejectCode::NotAuthorized));
    assert_eq!(test.run(account, Operation::FreezeAccount), Settled);
    assert_eq!(test.run(account, pay.clone()), Rejected(RejectCode::AccountFrozen));
    assert_eq!(test.run(other, Operation::Transfer { to: account, amount: 5 }), Settled);
    assert_eq!(test.run(account, Operation::UnfreezeAccount), Rejected(RejectCode::NotAuthorized));
    assert_eq!(test.run(account, rotate.clone()), Rejected(RejectCode::NotAuthorized));

    assert_eq!(test.run_with(account, &recovery, rotate), Settled);
    assert_eq!(test.run_with(account, &recovery, Operation::UnfreezeAccount), Settled);
    assert_eq!(test.run_with(account, &replacement, pay), Settled);
    assert_eq!(test.get_account(account).unwrap().recovery_key, Some(recovery.public_key()));
    test.verify_history();
}

#[test]
fn key_rotation_neither_consumes_early_ids_nor_hides_settled_ones() {
    let mut test = TestNetwork::new(1);
    let [account, to] = test.get_wallets();
    let new_key = derive_key("new");
    let old_request = test.sign(account, Operation::Transfer { to, amount: 1 });
    let request = test.build_request(account, Operation::Transfer { to, amount: 2 });
    let early_request = test.sign_with(request, &new_key);

    assert_eq!(test.settle(&old_request).status, Settled);
    assert_eq!(test.submit(&early_request), Err(Refusal::UnknownKey));
    assert_eq!(
        test.run(account, Operation::RotateKey { key: new_key.public_key(), recovery_key: None }),
        Settled
    );
    assert_eq!(test.settle(&early_request).status, Settled);

    let replay = test.submit(&old_request).unwrap();
    assert_eq!((replay.step, replay.status), (Step::Replay, Settled));
    let late_request = test.sign(account, Operation::Transfer { to, amount: 4 });
    assert_eq!(test.submit(&late_request), Err(Refusal::UnknownKey));
    assert_eq!(test.get_balance(to), INITIAL_BALANCE + 3);
    test.verify_history();
}
