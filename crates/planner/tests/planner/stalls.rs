//! Which moves the planner aborts. Ledger time stands still, as on an idle network.

use mojave_planner::{Planner, PlannerConfig};
use mojave_types::*;

use crate::model::Model;

const DESTINATION_VALIDATOR: ValidatorId = ValidatorId { shard: ShardId(2), index: ValidatorIndex(3) };

struct Fixture {
    network: Network,
    view: ControlView,
    planner: Planner,
    now_ms: u64,
    round_trip_ms: u64,
}

impl Fixture {
    fn new(round_trip_ms: u64) -> Self {
        let (model, planner) = (Model::new(4, 0.0), Planner::new(PlannerConfig::default()));
        Self { view: model.build_view(), network: model.network, planner, now_ms: 0, round_trip_ms }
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
            self.planner.record_moved_bytes(DESTINATION_VALIDATOR, elapsed_s.min(progress_s));
            Some((
                elapsed_s,
                self.planner.propose_action(&self.network, &self.view, self.now_ms, self.round_trip_ms)?,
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
