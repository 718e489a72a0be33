//! Controllers: debits, holds, restrictions, freezes and closures.

use mojave_crypto::SecretKey;
use mojave_types::AccountAction::*;
use mojave_types::RejectCode::*;
use mojave_types::Status::{Rejected, Settled};
use mojave_types::testing::derive_key;
use mojave_types::*;

use crate::harness::*;
use crate::references::sign_with_reference;

const BALANCE: Amount = 20_000;
const PRICE: Amount = DERIVED_TICKET_TERMS.face_price;
const ESCROW_DURATION_MS: u64 = 3_600_000;

/// `fan` is on shard 1 and its controller on shard 0.
struct Scene {
    test: TestNetwork,
    fan: AccountId,
    key: SecretKey,
    controller: AccountId,
    other: AccountId,
}

impl Scene {
    fn new() -> Self {
        let mut test = TestNetwork::with_parameters(2, Parameters { fee_bps: 200, ..Parameters::default() });
        let ([controller, _, other], fan) = (test.get_wallets(), get_unknown_account(1));
        let (key, recovery_key) = (derive_key("fan"), Some(Box::new(derive_key("recovery").public_key())));
        let restrictions = Restrictions::default();
        let opening = Operation::OpenControlledAccount {
            account: fan,
            key: key.public_key(),
            controller,
            restrictions,
            recovery_key,
        };
        assert_eq!(test.run(other, opening.clone()), Rejected(NotAuthorized));
        assert_eq!(test.run(test.network.genesis.registrar, opening), Settled);
        assert_eq!(test.run(other, Operation::Transfer { to: fan, amount: BALANCE }), Settled);
        Self { test, fan, key, controller, other }
    }

    fn run_as_fan(&mut self, operation: Operation) -> Status {
        self.test.run_with(self.fan, &self.key, operation)
    }

    fn recover(&mut self, operation: Operation) -> Status {
        self.test.run_with(self.fan, &derive_key("recovery"), operation)
    }

    fn run_action(&mut self, action: AccountAction) -> Status {
        self.test.run(self.controller, Operation::ControlAccount { account: self.fan, action })
    }

    fn debit(&mut self, amount: Amount, allows_partial: bool) -> Status {
        self.test.run(self.controller, Operation::DebitAccount { account: self.fan, amount, allows_partial })
    }

    fn hold_funds(&mut self, amount: Amount) -> RequestId {
        let operation =
            Operation::HoldFunds { to: self.other, amount, until_ms: self.test.now_ms + 3_600_000 };
        let request = self.test.build_request(self.fan, operation);
        let signed = self.test.sign_with(request, &self.key);
        assert_eq!(self.test.settle(&signed).status, Settled);
        signed.request.key.id
    }

    fn capture_funds(&mut self, hold: RequestId) -> Status {
        self.test.run(self.other, Operation::CaptureFunds { payer: self.fan, hold, amount: 1 })
    }

    /// Issues an event of the fan, and sells its only seat to `other`.
    fn sell_ticket(&mut self, event_number: u32, has_escrow: bool) -> TicketId {
        let event = EventId { issuer: self.fan, number: event_number };
        let range = SeatRange { first_seat: 0, seat_count: 1, terms: DERIVED_TICKET_TERMS, opens_at_ms: 0 };
        let escrow_until_ms = has_escrow.then_some(self.test.now_ms + ESCROW_DURATION_MS);
        let rules = SaleRules { escrow_until_ms, ..SaleRules::default() };
        assert_eq!(self.run_as_fan(Operation::IssueTickets { event_number, range }), Settled);
        assert_eq!(self.run_as_fan(Operation::SetSaleRules { event_number, rules }), Settled);
        assert_eq!(self.test.run(self.other, build_purchase(self.fan, event, &[0], PRICE)), Settled);
        TicketId { event, seat: 0 }
    }

    /// Closes the fan's account while the first receipt of its `operation` is in transit to shard 0.
    fn close_during_request(&mut self, operation: Operation) -> Status {
        let closure =
            self.test.sign(self.controller, Operation::ControlAccount { account: self.fan, action: Close });
        let request = self.test.build_request(self.fan, operation);
        let signed = self.test.sign_with(request, &self.key);
        self.test.submit(&closure).unwrap();
        assert_eq!(self.test.submit(&signed).unwrap().status, Status::Saved);
        self.test.relay(0, 1);
        assert_eq!(self.test.get_final_entry(closure.request.key).status, Settled);
        self.test.drain();
        self.test.get_final_entry(signed.request.key).status
    }

    fn read_controls(&mut self, account: AccountId) -> Option<AccountControls> {
        match self.test.read(Query::AccountControls(account)) {
            Answer::AccountControls(controls) => controls,
            answer => panic!("expected controls, got {answer:?}"),
        }
    }
}

#[test]
fn controller_debits_up_to_the_available_balance() {
    let mut scene = Scene::new();
    scene.hold_funds(5000);
    assert_eq!(scene.debit(0, true), Rejected(InvalidArgument));
    assert_eq!(scene.debit(BALANCE - 4999, false), Rejected(InsufficientFunds));
    assert_eq!(scene.debit(1000, false), Settled);
    assert_eq!(scene.debit(Amount::MAX, true), Settled);
    assert_eq!(scene.test.get_balance(scene.fan), 5000);
    assert_eq!(scene.debit(1, true), Rejected(InsufficientFunds));
    assert_eq!(scene.run_action(VoidHolds { hold: None }), Settled);
    assert_eq!(scene.debit(5000, false), Settled);
    assert_eq!(scene.test.get_balance(scene.controller), INITIAL_BALANCE + BALANCE);
    scene.test.verify_history();
}

#[test]
fn chargeback_with_a_unique_reference_is_made_once_after_a_failed_try() {
    let Scene { mut test, fan, controller, other, .. } = Scene::new();
    let reference = Reference { id: ReferenceId([9; 16]), code: 2, is_unique: true };
    for expected in [Rejected(InsufficientFunds), Settled, Rejected(DuplicateReference)] {
        let operation = Operation::DebitAccount { account: fan, amount: BALANCE + 1, allows_partial: false };
        let signed = sign_with_reference(&mut test, controller, reference, operation);
        assert_eq!(test.settle(&signed).status, expected);
        assert_eq!(test.run(other, Operation::Transfer { to: fan, amount: BALANCE + 1 }), Settled);
    }
    test.verify_history();
}

#[test]
fn only_the_current_controller_acts_and_its_state_survives_a_move_and_a_restart() {
    let mut scene = Scene::new();
    let (fan, controller, other) = (scene.fan, scene.controller, scene.other);
    for (sender, account) in [(other, fan), (controller, other), (controller, get_unknown_account(0))] {
        let debit = Operation::DebitAccount { account, amount: 1, allows_partial: true };
        for operation in [debit, Operation::ControlAccount { account, action: Close }] {
            assert_eq!(scene.test.run(sender, operation), Rejected(NotAuthorized));
        }
    }
    let restrictions = Restrictions { blocks_issuing: true, ..Restrictions::default() };
    assert_eq!(scene.run_action(Restrict { restrictions }), Settled);
    assert_eq!(scene.run_action(SetController { controller: fan }), Rejected(InvalidArgument));
    assert_eq!(scene.run_action(SetController { controller: other }), Settled);
    scene.test.move_bucket(fan.bucket(), 0);
    scene.test.wait_for_snapshots();
    scene.test.restart_secondary(0);
    assert_eq!(scene.debit(1, true), Rejected(NotAuthorized));
    scene.controller = other;
    assert_eq!(scene.run_action(Freeze), Settled);
    assert_eq!(scene.recover(Operation::UnfreezeAccount), Rejected(NotAuthorized));
    let expected =
        AccountControls { controller: other, restrictions, is_freeze_locked: true, is_closed: false };
    assert_eq!(scene.read_controls(fan), Some(expected));
    // Older clients decode the answer.
    let account = scene.test.get_account(fan).unwrap();
    assert_eq!(encode(&account).last(), Some(&1));
    scene.test.verify_history();
}

#[test]
fn existing_account_gets_a_controller_only_by_its_own_highest_key() {
    let mut scene = Scene::new();
    let (registrar, account, controller) =
        (scene.test.network.genesis.registrar, scene.other, scene.controller);
    let (key, restrictions) = (scene.test.get_genesis_key(account).public_key(), Restrictions::default());
    let opening =
        Operation::OpenControlledAccount { account, key, controller, restrictions, recovery_key: None };
    assert_eq!(scene.test.run(registrar, opening), Rejected(AccountExists));
    let takeover = Operation::ControlAccount { account, action: SetController { controller } };
    assert_eq!(scene.test.run(registrar, takeover.clone()), Rejected(NotAuthorized));
    let recovery_key = derive_key("recovery");
    assert_eq!(
        scene.test.run(account, Operation::RotateKey { key, recovery_key: Some(recovery_key.public_key()) }),
        Settled
    );
    assert_eq!(scene.test.run(account, Operation::AcceptController), Rejected(NotAuthorized));
    assert_eq!(scene.read_controls(account), None);

    let hold = scene.test.sign(
        account,
        Operation::HoldFunds { to: controller, amount: 5, until_ms: scene.test.now_ms + 3_600_000 },
    );
    assert_eq!(scene.test.settle(&hold).status, Settled);
    for operation in [Operation::FreezeAccount, Operation::AcceptController] {
        assert_eq!(scene.test.run_with(account, &recovery_key, operation), Settled);
    }
    let capture = Operation::CaptureFunds { payer: account, hold: hold.request.key.id, amount: 5 };
    assert_eq!(scene.test.run(controller, capture), Rejected(AccountFrozen));
    assert!(scene.read_controls(account).unwrap().is_freeze_locked);
    assert_eq!(scene.test.run(registrar, takeover), Settled);
    // No account escapes its controller by accepting the registrar.
    assert_eq!(scene.recover(Operation::AcceptController), Rejected(InvalidArgument));
    scene.test.verify_history();
}

#[test]
fn freeze_stops_the_capture_of_a_thief_and_does_not_cancel_the_hold_of_a_merchant() {
    let mut scene = Scene::new();
    for operation in [Operation::FreezeAccount, Operation::UnfreezeAccount] {
        assert_eq!(scene.recover(operation), Settled);
    }
    let (merchant_hold, thief_hold) = (scene.hold_funds(10), scene.hold_funds(10_000));
    assert_eq!(scene.recover(Operation::FreezeAccount), Settled);
    assert_eq!(scene.capture_funds(thief_hold), Rejected(AccountFrozen));
    assert_eq!(scene.recover(Operation::UnfreezeAccount), Rejected(NotAuthorized));
    assert_eq!(scene.run_action(VoidHolds { hold: Some(thief_hold) }), Settled);
    assert_eq!(scene.run_action(VoidHolds { hold: Some(thief_hold) }), Rejected(HoldNotFound));
    assert_eq!(scene.run_action(Unfreeze), Settled);
    assert_eq!(scene.capture_funds(thief_hold), Rejected(HoldNotFound));
    assert_eq!(scene.capture_funds(merchant_hold), Settled);
    scene.test.verify_history();
}

#[test]
fn each_restriction_blocks_only_its_operations() {
    let mut scene = Scene::new();
    let (to, event) = (scene.other, scene.test.get_genesis_event());
    let ticket = TicketId { event, seat: 1 };
    let range = SeatRange { first_seat: 0, seat_count: 0, terms: DERIVED_TICKET_TERMS, opens_at_ms: 0 };
    let operations = [
        (0, Operation::Transfer { to, amount: 1 }),
        (0, Operation::TransferTicket { ticket, to }),
        (0, Operation::HoldFunds { to, amount: 1, until_ms: 0 }),
        (0, Operation::RecallTicket { ticket, holder: to, refund: 0, premium: 1 }),
        (1, build_purchase(event.issuer, event, &[1], 1)),
        (1, Operation::HoldSeats { event, seats: SeatChoice::Any(1), max_total: 1 }),
        (2, Operation::ListTicket { ticket, price: 1 }),
        (3, Operation::IssueTickets { event_number: 1, range }),
        (5, Operation::RedeemTicket { ticket }),
    ];
    for blocked_index in 0..5 {
        let [blocks_transfers, blocks_purchases, blocks_listings, blocks_issuing] =
            [0, 1, 2, 3].map(|index| index == blocked_index);
        let restrictions =
            Restrictions { blocks_transfers, blocks_purchases, blocks_listings, blocks_issuing };
        assert_eq!(scene.run_action(Restrict { restrictions }), Settled);
        for (index, operation) in &operations {
            let is_blocked = scene.run_as_fan(operation.clone()) == Rejected(AccountRestricted);
            assert_eq!(is_blocked, *index == blocked_index, "{operation:?} under {restrictions:?}");
        }
    }
    scene.test.verify_history();
}

#[test]
fn closed_account_returns_what_is_sent_and_keeps_what_was_in_transit() {
    let mut scene = Scene::new();
    let (fan, other) = (scene.fan, scene.other);
    let (hold, ticket) = (scene.hold_funds(10), scene.test.buy_ticket(other, 1));
    let closure =
        scene.test.sign(scene.controller, Operation::ControlAccount { account: fan, action: Close });
    let request =
        scene.test.build_request(fan, Operation::Transfer { to: get_unknown_account(0), amount: 7 });
    let returning = scene.test.sign_with(request, &scene.key);
    scene.test.submit(&closure).unwrap();
    scene.test.submit(&returning).unwrap();
    scene.test.relay(0, 1);
    assert_eq!(
        (scene.read_controls(fan).unwrap().is_closed, scene.test.get_balance(fan)),
        (true, BALANCE - 7)
    );
    scene.test.drain();

    let balance = scene.test.get_balance(other);
    for operation in
        [Operation::Transfer { to: fan, amount: 5 }, Operation::TransferTicket { ticket, to: fan }]
    {
        assert_eq!(scene.test.run(other, operation), Rejected(AccountClosed));
    }
    assert_eq!(scene.test.get_balance(other), balance);
    assert_eq!(scene.test.get_ticket_state(other, ticket), Some(TicketState::Held));
    assert_eq!(scene.capture_funds(hold), Rejected(HoldNotFound));
    assert_eq!(scene.recover(Operation::UnfreezeAccount), Rejected(AccountClosed));
    assert_eq!(scene.run_action(Unfreeze), Rejected(AccountClosed));
    assert_eq!(scene.debit(BALANCE, false), Settled);

    assert_eq!(scene.run_action(Reopen), Settled);
    assert_eq!(scene.test.run(other, Operation::Transfer { to: fan, amount: 5 }), Settled);
    assert_eq!(scene.run_as_fan(Operation::Transfer { to: other, amount: 5 }), Rejected(AccountFrozen));
    assert_eq!(scene.run_action(Unfreeze), Settled);
    assert_eq!(scene.run_as_fan(Operation::Transfer { to: other, amount: 5 }), Settled);
    scene.test.verify_history();
}

#[test]
fn escrow_prevents_no_closure_and_is_debited_only_after_its_release() {
    let mut scene = Scene::new();
    scene.sell_ticket(1, true);
    assert_eq!(scene.run_action(VoidHolds { hold: None }), Settled);
    assert_eq!(scene.run_action(Close), Settled);
    assert_eq!(scene.debit(Amount::MAX, true), Settled);
    assert_eq!(scene.test.get_balance(scene.fan), PRICE);

    let release = ReleaseEscrow { event_number: 1 };
    assert_eq!(scene.run_action(release), Rejected(EscrowLocked));
    scene.test.now_ms += ESCROW_DURATION_MS;
    let operation = Operation::ControlAccount { account: scene.fan, action: release };
    assert_eq!(scene.test.run(scene.other, operation), Rejected(NotAuthorized));
    assert_eq!(scene.run_action(ReleaseEscrow { event_number: 2 }), Rejected(UnknownEvent));
    let fee_account = scene.test.network.genesis.fee_account;
    let fee_balance = scene.test.get_balance(fee_account);
    assert_eq!(scene.run_action(release), Settled);
    assert_eq!(scene.run_action(release), Rejected(InvalidArgument));
    assert_eq!(scene.test.get_balance(fee_account), fee_balance + 100);
    assert_eq!(scene.debit(PRICE - 100, false), Settled);
    assert_eq!(scene.test.get_balance(scene.fan), 0);
    scene.test.verify_history();
}

#[test]
fn closed_issuer_refunds_from_an_escrow_that_was_in_transit_and_from_nothing_else() {
    let mut scene = Scene::new();
    let [ticket, unescrowed] =
        [(1, true), (2, false)].map(|(number, has_escrow)| scene.sell_ticket(number, has_escrow));
    for event_number in [1, 2] {
        assert_eq!(scene.run_as_fan(Operation::CancelEvent { event_number }), Settled);
    }
    let recall = Operation::RecallTicket { ticket, holder: scene.controller, refund: PRICE, premium: 0 };
    assert_eq!(scene.close_during_request(recall), Rejected(TicketNotHeld));
    scene.test.now_ms += ESCROW_DURATION_MS;
    assert_eq!(scene.run_action(ReleaseEscrow { event_number: 1 }), Rejected(EscrowLocked));

    let balance = scene.test.get_balance(scene.other);
    for (ticket, expected) in [(unescrowed, Rejected(IssuerCannotPay)), (ticket, Settled)] {
        assert_eq!(scene.test.run(scene.other, Operation::RefundTicket { ticket }), expected);
    }
    assert_eq!(scene.test.get_balance(scene.other), balance + PRICE);
    assert_eq!(scene.debit(Amount::MAX, true), Settled);
    assert_eq!(scene.test.get_balance(scene.fan), 0);
    scene.test.verify_history();
}

#[test]
fn pending_cart_prevents_no_closure_and_keeps_its_reserve() {
    for (payee_index, expected, amount) in [(0, Settled, 700), (1, Rejected(UnknownRecipient), 0)] {
        let mut scene = Scene::new();
        let to = [scene.other, get_unknown_account(0)][payee_index];
        let cart = Operation::Cart { legs: vec![CartLeg::Payment { to, amount: 700 }] };
        assert_eq!(scene.close_during_request(cart), expected);
        assert_eq!(scene.debit(BALANCE - amount, false), Settled);
        assert_eq!(scene.test.get_balance(scene.fan), 0);
        scene.test.verify_history();
    }
}

/// A draw puts accounts that were opened after its close last.
#[test]
fn controlled_account_has_an_opening_time() {
    let Scene { mut test, fan, .. } = Scene::new();
    let answer = test.read(Query::Draw { event: test.get_genesis_event(), account: fan });
    assert!(matches!(answer, Answer::Draw { opened_at_ms: 1.., .. }), "{answer:?}");
    test.verify_history();
}

#[test]
fn cart_obeys_restrictions_and_is_rejected_by_a_closed_payee() {
    let mut scene = Scene::new();
    let (event, seats) = (scene.test.get_genesis_event(), SeatChoice::Any(1));
    let purchase = CartLeg::Purchase { seller: event.issuer, event, seats, max_total: 5000 };
    let build_cart =
        |to| Operation::Cart { legs: vec![purchase.clone(), CartLeg::Payment { to, amount: 1 }] };
    for (blocks_transfers, blocks_purchases) in [(true, false), (false, true)] {
        let restrictions = Restrictions { blocks_transfers, blocks_purchases, ..Restrictions::default() };
        assert_eq!(scene.run_action(Restrict { restrictions }), Settled);
        assert_eq!(scene.run_as_fan(build_cart(scene.other)), Rejected(AccountRestricted));
    }
    let reference = Reference { id: ReferenceId([9; 16]), code: 0, is_unique: true };
    for (action, expected) in
        [(Close, Rejected(AccountClosed)), (Reopen, Settled), (Reopen, Rejected(DuplicateReference))]
    {
        assert_eq!(scene.run_action(action), Settled);
        let signed = sign_with_reference(&mut scene.test, scene.other, reference, build_cart(scene.fan));
        assert_eq!(scene.test.settle(&signed).status, expected);
    }
    scene.test.verify_history();
}

#[test]
fn resend_and_look_up_of_a_partial_debit_have_the_amount_taken() {
    for is_local in [false, true] {
        let Scene { mut test, fan, controller, .. } = Scene::new();
        if is_local {
            test.move_bucket(fan.bucket(), 0);
        }
        let debit = Operation::DebitAccount { account: fan, amount: 3 * BALANCE, allows_partial: true };
        let signed = test.sign(controller, debit);
        assert_eq!(test.settle(&signed).get_debited_amount(), Some(BALANCE));
        test.move_bucket(controller.bucket(), 1);
        test.wait_for_snapshots();
        test.restart_secondary(1);
        let replay = test.submit(&signed).unwrap();
        let record = test.get_record(signed.request.key, controller).unwrap();
        assert_eq!(replay.step, Step::Replay);
        assert_eq!([replay.get_debited_amount(), record.get_debited_amount()], [Some(BALANCE); 2]);
        assert!(replay.get_seats().is_empty() && record.get_seats().is_empty());
        let seats = encode_debited_amount(Amount::MAX - 1);
        assert_eq!(Record { seats, ..record }.get_debited_amount(), Some(Amount::MAX - 1));
        test.verify_history();
    }
}

#[test]
fn holders_reclaim_the_locked_escrow_of_a_closed_issuer_without_a_cancellation() {
    let mut scene = Scene::new();
    let [ticket, released, unescrowed] =
        [(1, true), (2, true), (3, false)].map(|(number, has_escrow)| scene.sell_ticket(number, has_escrow));
    let claim_refund =
        |scene: &mut Scene, ticket| scene.test.run(scene.other, Operation::RefundTicket { ticket });
    assert_eq!(scene.run_action(Freeze), Settled);
    assert_eq!(claim_refund(&mut scene, ticket), Rejected(EventNotCancelled));
    assert_eq!(scene.run_action(Close), Settled);
    let balance = scene.test.get_balance(scene.other);
    assert_eq!(claim_refund(&mut scene, unescrowed), Rejected(EventNotCancelled));
    assert_eq!(claim_refund(&mut scene, ticket), Settled);
    assert_eq!(scene.test.get_balance(scene.other), balance + PRICE);

    scene.test.now_ms += ESCROW_DURATION_MS;
    assert_eq!(claim_refund(&mut scene, released), Rejected(EventNotCancelled));
    for event_number in [1, 2] {
        assert_eq!(scene.run_action(ReleaseEscrow { event_number }), Settled);
    }
    assert_eq!(scene.debit(Amount::MAX, true), Settled);
    assert_eq!(scene.test.get_balance(scene.fan), 0);
    scene.test.verify_history();
}
