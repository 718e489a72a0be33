//! Which moves the planner aborts. Ledger time stands still, as on an idle network.

use mojave_planner::{Planner, PlannerConfig};
use mojave_types::*;

use crate::model::Model;

struct Fixture {
    network: Network,
    view: ControlView,
    planner: Planner,
    now_ms: u64,
    round_trip_ms: u64,
    /// How many validators of shard 2 report progress.
    reporter_count: usize,
}

impl Fixture {
    fn new(round_trip_ms: u64) -> Self {
        let (model, planner) = (Model::new(4, 0.0), Planner::new(PlannerConfig::default()));
        let reporter_count = model.network.committee_size.weak_quorum();
        Self {
            view: model.build_view(),
            network: model.network,
            planner,
            now_ms: 0,
            round_trip_ms,
            reporter_count,
        }
    }

    fn start_move(&mut self, id: u32, bucket: u16, destination: u16) {
        let route = BucketMove {
            bucket: BucketId(bucket),
            source: ShardId(bucket % 4),
            destination: ShardId(destination),
        };
        let started_at_ms = self.view.ledger_time_ms;
        self.view.moves.push(MoveStatus { id: MoveId(id), route, phase: MovePhase::Copying, started_at_ms });
    }

    /// Returns the seconds until the first action, and that action. Shard 2 copies a byte per second for `progress_s`.
    fn wait_for_action(&mut self, progress_s: u64) -> (u64, PlanAction) {
        let poll_planner = |elapsed_s: u64| {
            self.now_ms += 1000;
            let validators = self.network.validators().filter(|validator| validator.shard == ShardId(2));
            for validator in validators.take(self.reporter_count) {
                let status = ValidatorStatus { moved_bytes: elapsed_s.min(progress_s), ..Default::default() };
                self.planner.record_status(validator, Some(&status));
            }
            Some((
                elapsed_s,
                self.planner.propose_action(
                    &self.network,
                    &self.view,
                    &Default::default(),
                    self.now_ms,
                    self.round_trip_ms,
                )?,
            ))
        };
        (0..10_000).find_map(poll_planner).unwrap()
    }
}

#[test]
fn each_abort_of_a_bucket_doubles_the_timeout_of_its_next_move() {
    let mut fixture = Fixture::new(50);
    for (id, expected_s) in [(0, 21), (1, 41), (2, 81)] {
        fixture.start_move(id, 1, 2);
        assert_eq!(fixture.wait_for_action(0), (expected_s, PlanAction::Abort(MoveId(id))));
        fixture.view.moves.clear();
    }
}

#[test]
fn progress_of_at_most_f_validators_defers_an_abort_by_a_time_that_doubles() {
    let mut fixture = Fixture::new(50);
    fixture.reporter_count = fixture.network.committee_size.max_faulty();
    for (id, expected_s) in (0..).zip([81, 161, 321, 641, 1281, 2561, 5121]) {
        fixture.start_move(id, 1, 2);
        assert_eq!(fixture.wait_for_action(u64::MAX), (expected_s, PlanAction::Abort(MoveId(id))));
        fixture.view.moves.clear();
    }
}

#[test]
fn timeout_follows_the_round_trip() {
    let mut fixture = Fixture::new(60_000);
    fixture.start_move(0, 1, 2);
    assert_eq!(fixture.wait_for_action(0).0, 64 * 60 + 1);
}

#[test]
fn neither_a_slow_move_nor_one_queued_behind_it_is_aborted() {
    let mut fixture = Fixture::new(50);
    fixture.start_move(0, 1, 2);
    fixture.start_move(1, 5, 3);
    assert_eq!(fixture.wait_for_action(3600), (3621, PlanAction::Abort(MoveId(0))));
}

#[test]
fn progress_between_other_shards_does_not_hide_a_stall() {
    let mut fixture = Fixture::new(50);
    fixture.start_move(0, 1, 2);
    fixture.start_move(1, 0, 3);
    assert_eq!(fixture.wait_for_action(3600), (21, PlanAction::Abort(MoveId(1))));
}
