//! Ownership, bucket loads, moves and plan verdicts.

use mojave_types::{ControlView, MovePhase, MoveStatus, PlanAction, PlanRejection, PlanVerdict};
use serde::Serialize;
use utoipa::ToSchema;

#[derive(Clone, Serialize, ToSchema)]
struct Move {
    id: u32,
    bucket: u16,
    source: u16,
    destination: u16,
    /// `copying`, `caught_up` or `switched`.
    #[schema(value_type = String)]
    phase: MovePhase,
    started_at_ms: u64,
    size_bytes: u64,
}

#[derive(Clone, Serialize, ToSchema)]
struct Verdict {
    ledger_time_ms: u64,
    is_from_operator: bool,
    description: String,
    /// The reason code. Null if the plan was accepted.
    #[schema(value_type = Option<String>)]
    rejection: Option<PlanRejection>,
    reason: Option<String>,
}

impl From<&PlanVerdict> for Verdict {
    fn from(verdict: &PlanVerdict) -> Self {
        let description = match &verdict.plan.action {
            PlanAction::Move(moves) => match moves.as_slice() {
                [only] => {
                    format!("Move bucket {} from shard {} to {}", only.bucket, only.source, only.destination)
                }
                _ => format!("Move {} buckets", moves.len()),
            },
            PlanAction::Abort(id) => format!("Abort move {id}"),
            PlanAction::Pin { bucket, is_pinned: true } => format!("Pin bucket {bucket}"),
            PlanAction::Pin { bucket, is_pinned: false } => format!("Unpin bucket {bucket}"),
            PlanAction::PausePlanner { is_paused: true } => "Pause the planner".to_owned(),
            PlanAction::PausePlanner { is_paused: false } => "Resume the planner".to_owned(),
        };
        Self {
            ledger_time_ms: verdict.ledger_time_ms,
            is_from_operator: verdict.is_from_operator,
            description,
            rejection: verdict.rejection,
            reason: verdict.rejection.map(|rejection| rejection.to_string()),
        }
    }
}

#[derive(Clone, Serialize, ToSchema)]
pub struct ControlOverview {
    epoch: u64,
    ledger_time_ms: u64,
    is_planner_paused: bool,
    /// The shard of each bucket.
    owners: Vec<u16>,
    /// The reported cost per second of each bucket: 3 per request and 1 per receipt.
    loads: Vec<u32>,
    pinned: Vec<u16>,
    moves: Vec<Move>,
    /// Newest first.
    verdicts: Vec<Verdict>,
}

impl ControlOverview {
    pub fn new(view: &ControlView) -> Self {
        let convert_move = |&MoveStatus { id, route, phase, started_at_ms }| Move {
            id: id.0,
            bucket: route.bucket.0,
            source: route.source.0,
            destination: route.destination.0,
            phase,
            started_at_ms,
            size_bytes: view.loads.get(route.bucket.index()).map_or(0, |load| load.size_bytes),
        };
        Self {
            epoch: view.ownership.epoch.0,
            ledger_time_ms: view.ledger_time_ms,
            is_planner_paused: view.is_planner_paused,
            owners: view.ownership.owners.iter().map(|shard| shard.0).collect(),
            loads: view.loads.iter().map(|load| load.cost_per_s).collect(),
            pinned: view.pinned.iter().map(|bucket| bucket.0).collect(),
            moves: view.moves.iter().map(convert_move).collect(),
            verdicts: view.verdicts.iter().rev().map(Verdict::from).collect(),
        }
    }
}
