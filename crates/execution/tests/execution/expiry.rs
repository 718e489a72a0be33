//! An expired request ends for its client even if its key no longer controls the account.

use mojave_types::testing::derive_key;
use mojave_types::*;

use crate::harness::*;

/// Returns a transfer of wallet 0 that expires in 10 s, after rotating away the key that signed it.
fn sign_before_rotation(test: &mut TestNetwork) -> SignedRequest {
    let [sender, to] = test.get_wallets();
    let request = test.build_request(sender, Operation::Transfer { to, amount: 7 });
    let request = Request { expires_at_ms: Some(test.now_ms + 10_000), ..request };
    let rotation = Operation::RotateKey { key: derive_key("new").public_key(), recovery_key: None };
    assert_eq!(test.run(sender, rotation), Status::Settled);
    test.sign_with(request, &test.get_genesis_key(sender))
}

#[test]
fn expired_request_that_cannot_be_authenticated_is_refused_as_expired_without_a_record() {
    let mut test = TestNetwork::new(2);
    let rotated = sign_before_rotation(&mut test);
    let mut request = rotated.request.clone();
    request.key.id = RequestId([0xee; 16]);
    let future = test.sign_with(request, &derive_key("new"));
    assert_eq!(test.submit(&rotated), Err(Refusal::UnknownKey));
    assert_eq!(test.submit(&future), Err(Refusal::IdInFuture));

    test.now_ms += 10_000;
    for signed in [rotated, future] {
        assert_eq!(test.submit(&signed), Err(Refusal::Expired));
        assert_eq!(test.get_record(signed.request.key, signed.request.key.account), None);
    }
    test.verify_history();
}

#[test]
fn expiry_stays_final_when_the_key_returns_on_a_shard_whose_time_is_behind() {
    let mut test = TestNetwork::new(2);
    let signed = sign_before_rotation(&mut test);
    let sender = signed.request.key.account;
    (test.now_ms, test.clock_lags_ms[1]) = (test.now_ms + 20_000, 20_000);
    assert_eq!(test.submit(&signed), Err(Refusal::Expired));

    test.move_bucket(sender.bucket(), 1);
    let rotation = Operation::RotateKey { key: signed.public_key, recovery_key: None };
    assert_eq!(test.run_with(sender, &derive_key("new"), rotation), Status::Settled);
    assert_eq!(test.settle(&signed).status, Status::Rejected(RejectCode::Expired));
    assert!(Some(test.get_executor(1).get_header().ledger_time_ms) < signed.request.expires_at_ms);
    test.verify_history();
}
