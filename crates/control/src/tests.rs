//! The plan check and the control state.

use mojave_types::testing::{build_genesis, derive_key};
use mojave_types::{
    BucketId, BucketLoad, BucketMove, ControlView, DemandReport, Epoch, Genesis, MoveId, MovePhase, Network,
    Plan, PlanAction, PlanRejection, ProtocolVersion, ShardEvent, ShardId, SignedPlan, decode, encode,
};

use crate::verdict_history::MAX_STALE_VERDICTS_PER_AUTHOR;
use crate::*;

/// Four shards. Buckets 1, 5, 9 and 13 make shard 1 hot.
struct Fixture {
    network: Network,
    state: ControlState,
    now_ms: u64,
}

fn route(bucket: u16, source: u16, destination: u16) -> BucketMove {
    BucketMove { bucket: BucketId(bucket), source: ShardId(source), destination: ShardId(destination) }
}

impl Fixture {
    fn new() -> Self {
        let network = Network::new(build_genesis(4, 4)).unwrap();
        let mut fixture = Self { state: ControlState::new(&network), network, now_ms: 1_000_000 };
        fixture.report(1, &[(1, 1000), (5, 1000), (9, 1000), (13, 1000)], 100);
        fixture
    }

    fn report(&mut self, shard: u16, costs: &[(u16, u32)], size_bytes: u64) {
        let buckets = costs
            .iter()
            .map(|&(bucket, cost_per_s)| (BucketId(bucket), BucketLoad { cost_per_s, size_bytes }));
        self.state.apply_load_report(ShardId(shard), LoadReport { buckets: buckets.collect() }, self.now_ms);
    }

    fn build_view(&self) -> ControlView {
        self.state.build_view(self.now_ms)
    }

    fn sign(&mut self, author: &str, action: PlanAction) -> SignedPlan {
        self.now_ms += 1;
        let plan =
            Plan { number: self.build_view().next_plan_number, expires_at_ms: self.now_ms + 10, action };
        plan.sign(&self.network, &derive_key(author))
    }

    fn apply(&mut self, plan: &SignedPlan) -> Vec<ControlEffect> {
        let mut effects = Vec::new();
        self.state.apply_plan(&self.network, plan, self.now_ms, &mut effects);
        effects
    }

    fn decide(&mut self, plan: &SignedPlan) -> Option<PlanRejection> {
        match self.apply(plan).as_slice() {
            [ControlEffect::Event(ShardEvent::PlanDecided(verdict)), others @ ..] => {
                assert!(verdict.rejection.is_none() || others.is_empty());
                verdict.rejection
            }
            effects => panic!("expected a verdict, got {effects:?}"),
        }
    }

    fn submit(&mut self, author: &str, action: PlanAction) -> Option<PlanRejection> {
        let plan = self.sign(author, action);
        self.decide(&plan)
    }

    fn submit_moves(&mut self, author: &str, routes: &[BucketMove]) -> Option<PlanRejection> {
        self.submit(author, PlanAction::Move(routes.to_vec()))
    }

    fn switch(&mut self, id: u32) -> Vec<ControlEffect> {
        let mut effects = Vec::new();
        self.state.apply_caught_up(MoveId(id));
        self.state.end_block(self.now_ms, &mut effects);
        effects
    }
}

#[test]
fn epoch_contains_only_the_moves_that_caught_up() {
    let mut fixture = Fixture::new();
    let plan = fixture.sign("planner", PlanAction::Move(vec![route(1, 1, 2), route(5, 1, 3)]));
    let effects = fixture.apply(&plan);
    assert!(effects.contains(&ControlEffect::Prepare { id: MoveId(1), route: route(5, 1, 3) }));

    let expected =
        ControlEffect::Switch { epoch: Epoch(1), moves: vec![(MoveId(1), route(5, 1, 3))], config: None };
    assert_eq!(fixture.switch(1), [expected]);
    assert_eq!(fixture.switch(1), []);
    fixture.state.apply_activated(MoveId(0), fixture.now_ms);
    fixture.state.apply_activated(MoveId(1), fixture.now_ms);

    let view = fixture.build_view();
    assert_eq!((view.ownership.owners[1], view.ownership.owners[5]), (ShardId(1), ShardId(3)));
    assert_eq!(view.moves.iter().map(|status| status.phase).collect::<Vec<_>>(), [MovePhase::Copying]);
    let mut decoded: ControlState = decode(&encode(&fixture.state)).unwrap();
    decoded.system = decode(&encode(&fixture.state.system)).unwrap();
    assert_eq!(decoded, fixture.state);
}

#[test]
fn aborted_move_never_switches_and_its_id_is_not_reused() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.submit_moves("operator", &[route(1, 1, 2)]), None);
    fixture.state.apply_caught_up(MoveId(0));
    let abort = fixture.sign("operator", PlanAction::Abort(MoveId(0)));
    assert!(fixture.apply(&abort).contains(&ControlEffect::Abort { id: MoveId(0), route: route(1, 1, 2) }));
    assert_eq!(fixture.submit_moves("operator", &[route(1, 1, 2)]), None);
    assert_eq!(fixture.switch(0), []);
    assert_eq!(fixture.build_view().moves[0].id, MoveId(1));
}

#[test]
fn planner_may_not_pin_or_pause() {
    let mut fixture = Fixture::new();
    let pin = PlanAction::Pin { bucket: BucketId(1), is_pinned: true };
    for action in [pin, PlanAction::PausePlanner { is_paused: true }] {
        assert_eq!(fixture.submit("planner", action), Some(PlanRejection::Unauthorized));
    }
}

#[test]
fn outdated_number_expiry_or_source_is_stale() {
    let mut fixture = Fixture::new();
    let superseded = fixture.sign("planner", PlanAction::Move(vec![route(5, 1, 3)]));
    assert_eq!(fixture.submit_moves("planner", &[route(1, 1, 2)]), None);
    assert_eq!(fixture.decide(&superseded), Some(PlanRejection::Stale));
    let expired = fixture.sign("planner", PlanAction::Move(vec![route(5, 1, 3)]));
    fixture.now_ms += 11;
    assert_eq!(fixture.decide(&expired), Some(PlanRejection::Stale));
    assert_eq!(fixture.submit_moves("planner", &[route(5, 2, 3)]), Some(PlanRejection::Stale));
}

#[test]
fn invalid_routes_are_malformed() {
    let mut fixture = Fixture::new();
    let repeated = [route(1, 1, 2), route(1, 1, 3)];
    for routes in [&[][..], &[route(4096, 0, 1)], &[route(1, 1, 4)], &[route(1, 1, 1)], &repeated] {
        assert_eq!(fixture.submit_moves("operator", routes), Some(PlanRejection::Malformed), "{routes:?}");
    }
    let pin = PlanAction::Pin { bucket: BucketId(4096), is_pinned: true };
    assert_eq!(fixture.submit("operator", pin), Some(PlanRejection::Malformed));
}

#[test]
fn bucket_conflicts_until_it_is_activated() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.submit_moves("planner", &[route(1, 1, 2)]), None);
    assert_eq!(fixture.submit_moves("operator", &[route(1, 1, 3)]), Some(PlanRejection::Conflicting));
    fixture.switch(0);
    assert_eq!(fixture.submit_moves("operator", &[route(1, 2, 3)]), Some(PlanRejection::Conflicting));
}

#[test]
fn pinned_bucket_moves_only_after_it_is_unpinned() {
    let mut fixture = Fixture::new();
    for (is_pinned, expected) in [(true, Some(PlanRejection::Pinned)), (false, None)] {
        assert_eq!(fixture.submit("operator", PlanAction::Pin { bucket: BucketId(1), is_pinned }), None);
        assert_eq!(fixture.submit_moves("operator", &[route(1, 1, 2)]), expected);
    }
}

#[test]
fn cooldown_binds_the_planner_only() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.submit_moves("planner", &[route(1, 1, 2)]), None);
    fixture.switch(0);
    fixture.state.apply_activated(MoveId(0), fixture.now_ms);
    assert_eq!(fixture.submit_moves("planner", &[route(1, 2, 3)]), Some(PlanRejection::CoolingDown));
    assert_eq!(fixture.submit_moves("operator", &[route(1, 2, 3)]), None);
    fixture.now_ms += fixture.network.genesis.parameters.move_cooldown_ms;
    assert_eq!(fixture.build_view().cooling_down, []);
}

#[test]
fn too_many_moves_or_bytes_are_oversized() {
    let mut fixture = Fixture::new();
    let routes: Vec<_> = (0..129).map(|index| route(index * 4, 0, 1)).collect();
    assert_eq!(fixture.submit_moves("operator", &routes), Some(PlanRejection::Oversized));
    fixture.report(2, &[(2, 0), (6, 0)], u64::MAX);
    assert_eq!(fixture.submit_moves("operator", &[route(2, 2, 0)]), None);
    assert_eq!(fixture.submit_moves("operator", &[route(6, 2, 0)]), Some(PlanRejection::Oversized));
}

#[test]
fn plan_that_keeps_the_peak_is_useless_unless_from_the_operator() {
    let mut fixture = Fixture::new();
    fixture.report(2, &[(2, 100), (6, 100)], 100);
    let shift_peak = [route(1, 1, 3), route(5, 1, 3), route(9, 1, 3), route(13, 1, 3)];
    for routes in [&[route(17, 1, 2)][..], &[route(2, 2, 3)], &[route(2, 2, 1)], &shift_peak] {
        assert_eq!(fixture.submit_moves("planner", routes), Some(PlanRejection::Useless), "{routes:?}");
    }
    assert_eq!(fixture.submit_moves("operator", &[route(17, 1, 2)]), None);
}

#[test]
fn paused_planner_is_rejected() {
    let mut fixture = Fixture::new();
    for (is_paused, expected) in [(true, Some(PlanRejection::PlannerPaused)), (false, None)] {
        assert_eq!(fixture.submit("operator", PlanAction::PausePlanner { is_paused }), None);
        assert_eq!(fixture.submit_moves("planner", &[route(1, 1, 2)]), expected);
    }
}

#[test]
fn unknown_or_switched_move_is_not_abortable() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.submit_moves("planner", &[route(1, 1, 2)]), None);
    fixture.switch(0);
    for id in [MoveId(0), MoveId(7)] {
        assert_eq!(fixture.submit("operator", PlanAction::Abort(id)), Some(PlanRejection::NotAbortable));
    }
}

#[test]
fn foreign_and_replayed_plans_do_not_flush_the_history() {
    let mut fixture = Fixture::new();
    let mut old_plans = Vec::new();
    for _ in 0..100 {
        let plan = fixture.sign("operator", PlanAction::PausePlanner { is_paused: false });
        assert_eq!(fixture.decide(&plan), None);
        old_plans.push(plan);
    }
    let before = fixture.build_view();
    let foreign = fixture.sign("stranger", PlanAction::Move(vec![route(1, 1, 2)]));
    assert_eq!(fixture.apply(&foreign), []);
    for plan in &old_plans {
        fixture.apply(plan);
    }
    let after = fixture.build_view();
    assert_eq!(after.next_plan_number, before.next_plan_number);
    assert!(after.verdicts.starts_with(&before.verdicts));
    assert_eq!(after.verdicts.len(), before.verdicts.len() + MAX_STALE_VERDICTS_PER_AUTHOR);
}

#[test]
fn report_covers_only_owned_buckets_and_expires() {
    let mut fixture = Fixture::new();
    fixture.report(2, &[(1, 7), (2, 7), (9999, 7)], 100);
    fixture.report(9, &[(2, 9)], 100);
    fixture.report(1, &[(1, 500)], 100);
    assert_eq!(project_shard_loads(&fixture.network, &fixture.build_view(), &[]), [0, 500, 7, 0]);
    fixture.now_ms += 5000;
    assert_eq!(fixture.build_view().loads[1], BucketLoad { cost_per_s: 0, size_bytes: 100 });
}

#[test]
fn moved_bucket_keeps_its_cost_until_the_destination_has_measured_it() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.submit_moves("planner", &[route(1, 1, 2)]), None);
    fixture.switch(0);
    fixture.report(2, &[], 100);
    fixture.state.apply_activated(MoveId(0), fixture.now_ms);
    fixture.report(2, &[(1, 10)], 100);
    assert_eq!(fixture.build_view().loads[1].cost_per_s, 1000);
    fixture.now_ms += 2000;
    fixture.report(2, &[(1, 900)], 100);
    assert_eq!(fixture.build_view().loads[1].cost_per_s, 900);
}

#[test]
fn forecasts_on_a_quiet_network_are_bounded_by_its_measured_load_from_protocol_4() {
    for (protocol_version, expected_cost) in [(ProtocolVersion::V3, 7800), (ProtocolVersion::V4, 20 * 62)] {
        let network = Network::new(Genesis { protocol_version, ..build_genesis(4, 4) }).unwrap();
        let mut fixture = Fixture { state: ControlState::new(&network), network, now_ms: 1_000_000 };
        fixture.report(0, &[(0, 4000)], 100);
        for bucket in (1..=20).map(BucketId) {
            let sale = UpcomingSale { bucket, opens_at_ms: fixture.now_ms + 100_000, seat_count: 100_000 };
            fixture.state.apply_upcoming_sale(sale, fixture.now_ms);
        }
        let forecast_cost: u32 = fixture.build_view().loads[1..].iter().map(|load| load.cost_per_s).sum();
        assert_eq!(forecast_cost, expected_cost, "protocol {protocol_version}");
    }
}

#[test]
fn demand_adds_to_the_loads_until_its_shard_reports_again_or_is_silent() {
    let mut fixture = Fixture::new();
    let get_costs =
        |fixture: &Fixture| [1, 5, 17, 2].map(|bucket| fixture.build_view().loads[bucket].cost_per_s);
    let report_demand = |fixture: &mut Fixture| {
        fixture.report(2, &[], 0);
        let refused_costs =
            [(1, 500), (5, 9000), (17, 9000), (4096, 1)].map(|(id, cost)| (BucketId(id), cost));
        let read_costs = vec![(BucketId(2), 70), (BucketId(1), 70)];
        fixture.state.apply_demand_report(
            ShardId(2),
            DemandReport { refused_costs: refused_costs.into(), read_costs },
        );
    };
    report_demand(&mut fixture);
    assert_eq!(get_costs(&fixture), [1500, 4000, 0, 70]);
    fixture.report(2, &[], 0);
    assert_eq!(get_costs(&fixture), [1000, 1000, 0, 0]);
    report_demand(&mut fixture);
    fixture.now_ms += 4001;
    fixture.report(1, &[(1, 1000)], 100);
    assert_eq!(get_costs(&fixture), [1000, 0, 0, 0]);
}

#[test]
fn a_plan_may_spread_upcoming_seats_from_protocol_5() {
    let useless = Some(PlanRejection::Useless);
    let decide = |protocol_version, hot_cost, routes: &[BucketMove]| {
        let network = Network::new(Genesis { protocol_version, ..build_genesis(4, 4) }).unwrap();
        let mut fixture = Fixture { state: ControlState::new(&network), network, now_ms: 1_000_000 };
        fixture.report(2, &[(2, hot_cost)], 100);
        for (bucket, delay_ms) in [(1, 100_000), (5, 100_000), (9, 200_000)] {
            let opens_at_ms = fixture.now_ms + delay_ms;
            let sale = UpcomingSale { bucket: BucketId(bucket), opens_at_ms, seat_count: 1000 };
            fixture.state.apply_upcoming_sale(sale, fixture.now_ms);
        }
        let plan = fixture.sign("planner", PlanAction::Move(routes.to_vec()));
        fixture.decide(&plan)
    };
    assert_eq!(decide(ProtocolVersion::V4, 0, &[route(1, 1, 2)]), useless);
    assert_eq!(decide(ProtocolVersion::V5, 0, &[route(1, 1, 2)]), None);
    assert_eq!(decide(ProtocolVersion::V5, 5000, &[route(1, 1, 2)]), useless);
    assert_eq!(decide(ProtocolVersion::V5, 0, &[route(1, 1, 2), route(5, 1, 2)]), useless);
    assert_eq!(decide(ProtocolVersion::V5, 0, &[route(1, 1, 2), route(9, 1, 3)]), useless);
}

#[test]
fn inflows_of_the_last_interval_raise_the_loads_even_if_older_ones_arrive_with_them() {
    let mut fixture = Fixture::new();
    let get_costs = |fixture: &Fixture| [1, 17].map(|bucket| fixture.build_view().loads[bucket].cost_per_s);
    for (shard, timer_ms) in [(2, 1000), (2, 1400), (2, 1800), (3, 77)] {
        let costs = [1, 17, 4096].map(|bucket| (BucketId(bucket), 100)).into();
        fixture.state.apply_inflow_report(ShardId(shard), InflowReport { timer_ms, costs }, fixture.now_ms);
    }
    assert_eq!(get_costs(&fixture), [1000, 600]);
    fixture.now_ms += 100;
    assert_eq!(get_costs(&fixture), [1000, 400]);
    fixture.now_ms += 400;
    assert_eq!(get_costs(&fixture), [1000, 0]);
    fixture.report(1, &[], 0);
    assert_eq!(fixture.state.inflows, Inflows::default());
}
