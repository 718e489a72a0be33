//! Proposals: their approvals, their refusals, and their effect on every shard.

use mojave_crypto::SecretKey;
use mojave_types::testing::{derive_key, derive_validator_key};
use mojave_types::*;

use crate::harness::*;

fn list_control_keys(count: usize) -> Vec<SecretKey> {
    let build_id = |index| ValidatorId { shard: CONTROL_SHARD, index };
    ValidatorSet::full(count).iter().map(build_id).map(derive_validator_key).collect()
}

impl TestNetwork {
    pub fn get_governance_view(&mut self) -> GovernanceView {
        let executor = self.get_executor(0);
        let Some(Answer::Governance(view)) = executor.read(executor.get_height(), &Query::GOVERNANCE) else {
            panic!("expected the governance")
        };
        *view
    }

    /// Returns the next proposal, approved by the keys `names` and by `validator_count` validators of the control shard.
    pub fn build_proposal(
        &mut self,
        change: Change,
        names: &[&str],
        validator_count: usize,
    ) -> SignedProposal {
        let mut proposal = Proposal {
            network_id: self.network.id,
            number: 0,
            expires_at_ms: u64::MAX,
            changes: vec![change],
        };
        proposal.number = self.get_governance_view().governance.get_next_number(proposal.find_announcer());
        let mut signed = SignedProposal::new(proposal);
        let keys = names.iter().map(|name| derive_key(name)).chain(list_control_keys(validator_count));
        keys.for_each(|key| signed.add_approval(&key));
        signed
    }

    /// Commits `signed`, and returns the reason of its refusal. A refusal must change nothing.
    pub fn decide_proposal(&mut self, signed: &SignedProposal) -> Result<(), String> {
        let (view, epoch) = (self.get_governance_view(), self.get_executor(0).get_header().epoch);
        let result = view.check_proposal(&self.network, signed);
        self.commit(0, vec![Item::Proposal(Box::new(signed.clone()))]);
        assert_eq!(self.get_executor(0).get_header().epoch != epoch, result.is_ok());
        assert_eq!(self.get_governance_view().governance != view.governance, result.is_ok());
        result.map_err(|rejection| rejection.to_string())
    }

    pub fn propose_change(
        &mut self,
        change: Change,
        names: &[&str],
        validator_count: usize,
    ) -> Result<(), String> {
        let signed = self.build_proposal(change, names, validator_count);
        self.decide_proposal(&signed)
    }
}

#[track_caller]
pub fn assert_refused(result: Result<(), String>, expected: &str) {
    assert!(
        result.as_ref().is_err_and(|reason| reason.contains(expected)),
        "{result:?}, expected {expected:?}"
    );
}

fn set_fee(fee_bps: u16) -> Change {
    Change::SetParameters(Parameters { fee_bps, ..Parameters::default() })
}

fn set_operator_keys(names: &[&str], threshold: u8) -> Change {
    Change::SetOperatorKeys {
        keys: names.iter().map(|name| derive_key(name).public_key()).collect(),
        threshold,
    }
}

#[test]
fn operator_key_alone_has_no_power_over_money() {
    let mut test = TestNetwork::new(2);
    let registrar = Change::SetRegistrar(test.get_wallet(0));
    for change in [set_fee(10_000), registrar, set_operator_keys(&["thief"], 1)] {
        let names = ["operator", "thief", "validator 1-0", "validator 1-1", "validator 1-2"];
        assert_refused(
            test.propose_change(change.clone(), &names, 2),
            "3 approvals by validators of shard 0, and has 2",
        );
        assert_refused(
            test.propose_change(change.clone(), &["thief", "planner"], 4),
            "1 approvals by operator keys",
        );
        let mut repeated = test.build_proposal(change, &names, 2);
        repeated.approvals.extend(repeated.approvals.clone());
        assert_refused(test.decide_proposal(&repeated), "and has 2");
    }
    test.verify_history();
}

#[test]
fn order_in_transit_pays_the_fee_of_the_block_that_sells_its_seat() {
    let mut test = TestNetwork::new(3);
    let (event, fee_account) = (test.get_genesis_event(), test.network.settings.fee_account);
    let initial_balance = test.get_balance(fee_account);
    let [early, late] = [0, 1]
        .map(|seat| test.sign(test.get_wallet(2), build_purchase(event.issuer, event, &[seat], 50_000)));
    test.submit(&early).unwrap();
    test.propose_change(set_fee(1000), &["operator"], 3).unwrap();
    test.relay(2, 1);
    test.submit(&late).unwrap();
    test.relay(0, 1);
    test.wait_for_snapshots();
    let price = test
        .list_entries(late.request.key)
        .iter()
        .filter(|entry| entry.account == test.get_wallet(2))
        .map(|entry| -entry.balance_change)
        .sum::<i64>() as u64;
    assert!(price > 0);
    assert_eq!(test.get_balance(fee_account), initial_balance + price / 10);
    test.restart_secondary(1);
    test.sync_secondary(1);
    test.buy_ticket(test.get_wallet(0), 2);
    assert_eq!(test.get_balance(fee_account), initial_balance + 2 * (price / 10));
    test.verify_history();
}

#[test]
fn new_role_keys_replace_the_old_ones() {
    let mut test = TestNetwork::new(2);
    let change = set_operator_keys(&["a", "b", "c"], 2);
    assert_refused(test.propose_change(change.clone(), &["operator", "a", "b"], 3), "the keys that it names");
    test.propose_change(change, &["operator", "a", "b", "c"], 3).unwrap();
    let change = Change::SetPlannerKey(derive_key("next planner").public_key());
    assert_refused(
        test.propose_change(change.clone(), &["operator", "a"], 4),
        "2 approvals by operator keys, and has 1",
    );
    test.propose_change(change, &["a", "c"], 0).unwrap();
    assert_refused(
        test.propose_change(set_operator_keys(&["operator"], 1), &["a", "b", "operator"], 3),
        "is or was",
    );
    for (name, has_verdict) in [("operator", false), ("planner", false), ("next planner", true), ("b", true)]
    {
        let plan =
            Plan { number: 0, expires_at_ms: u64::MAX, action: PlanAction::PausePlanner { is_paused: true } };
        let item = Item::Plan(Box::new(plan.sign(&test.network, &derive_key(name))));
        assert_eq!(test.commit(0, vec![item])[0].events.len(), usize::from(has_verdict), "{name}");
    }
    assert!(test.get_control_view().is_planner_paused);

    let (previous, next) = (test.network.genesis.registrar, test.get_wallet(1));
    test.propose_change(Change::SetRegistrar(next), &["a", "b"], 3).unwrap();
    test.drain();
    let (account, key) = (get_unknown_account(7), derive_key("new").public_key());
    let open = Operation::OpenAccount { account, key, recovery_key: None };
    assert_eq!(test.run(previous, open.clone()), Status::Rejected(RejectCode::NotAuthorized));
    assert_eq!(test.run(next, open), Status::Settled);
    test.verify_history();
}

#[test]
fn invalid_stale_and_expired_proposals_change_nothing() {
    let mut test = TestNetwork::new(1);
    let retention = Parameters { record_retention_ms: 5000, ..Parameters::default() };
    let limit =
        Change::LimitCredentials { issuer: derive_key("operator").public_key(), client_keys: [].into() };
    for (change, reason) in [
        (set_fee(10_001), "fee_bps must be at most 10000"),
        (Change::SetParameters(retention), "record_retention_ms must stay"),
        (set_operator_keys(&[], 0), "1 to 32 operator keys"),
        (set_operator_keys(&["a", "a"], 2), "repeated"),
        (set_operator_keys(&["a"], 0), "threshold must be 1 to 1"),
        (set_operator_keys(&["a"], 2), "threshold must be 1 to 1"),
        (set_operator_keys(&["planner"], 1), "is or was"),
        (Change::SetPlannerKey(derive_key("validator 0-3").public_key()), "is or was"),
        (limit, "not a former operator key"),
    ] {
        assert_refused(test.propose_change(change, &["operator", "planner", "a"], 4), reason);
    }
    let signed = test.build_proposal(set_fee(5), &["operator"], 3);
    let edit = |edit: fn(&mut Proposal)| {
        let mut copy = signed.clone();
        edit(&mut copy.proposal);
        copy
    };
    assert_refused(test.decide_proposal(&edit(|proposal| proposal.expires_at_ms = 1)), "expired");
    assert_refused(test.decide_proposal(&edit(|proposal| proposal.network_id.0[0] ^= 1)), "another network");
    assert_refused(test.decide_proposal(&edit(|proposal| proposal.changes.clear())), "at least one");
    let forged = vec![Item::Proposal(Box::new(edit(|proposal| proposal.changes = vec![set_fee(6)])))];
    let verifier = ItemVerifier { network: &test.network, shard: CONTROL_SHARD };
    let mut rng = <rand_chacha::ChaCha20Rng as rand::SeedableRng>::seed_from_u64(0);
    assert!(verifier.verify_each(forged, &mut rng).all(|result| result.is_err()));
    test.decide_proposal(&signed).unwrap();
    assert_refused(test.decide_proposal(&signed), "the next number is 1");
    test.verify_history();
}

#[test]
fn announcements_are_bounded_and_invalidate_no_proposal() {
    let mut test = TestNetwork::new(2);
    let pending = test.build_proposal(set_fee(5), &["operator"], 3);
    let announce = |name: &str, address: &str| Change::SetAddress {
        validator_key: derive_key(name).public_key(),
        address: address.to_owned(),
    };
    let name = "validator 1-2";
    assert_refused(test.propose_change(announce(name, "a:1"), &["operator"], 4), "the keys that it names");
    assert_refused(test.propose_change(announce("a", "a:1"), &["a"], 0), "no validator");
    for address in ["", "host", ":1", "host:0", "host:65536", "a b:1", "\u{1b}:1"] {
        assert_refused(test.propose_change(announce(name, address), &[name], 0), "host:port");
    }
    for port in 1..=16 {
        test.propose_change(announce(name, &format!("[::1]:{port}")), &[name], 0).unwrap();
    }
    assert_refused(test.propose_change(announce(name, "a:1"), &[name], 0), "16 announcements");
    test.decide_proposal(&pending).unwrap();
    test.drain();
    let governance = test.get_executor(1).get_governance().clone();
    assert!(test.network.observe_governance(&governance));
    let address = test.network.find_address(ValidatorId { shard: ShardId(1), index: ValidatorIndex(2) });
    assert_eq!(address.as_deref(), Some("[::1]:16"));
    test.verify_history();
}
