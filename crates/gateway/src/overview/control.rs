//! Ownership, bucket loads, moves and plan verdicts.

use std::collections::BTreeMap;

use mojave_crypto::Digest;
use mojave_types::{
    BucketMove, CONTROL_SHARD, ControlView, MovePhase, MoveStatus, Network, PlanAction, PlanRejection,
    PlanVerdict, ShardId,
};
use serde::Serialize;
use utoipa::ToSchema;

use super::move_log::{MoveLog, MoveOutcome};
use super::sample::Sample;
use super::timeline::ShardTimeline;

/// The control state expires a load report after this many intervals, but only while its ledger time advances.
const REPORT_LIFETIME_INTERVALS: u64 = 8;

/// The shards' loads when a plan was decided.
#[derive(Clone, Copy, Serialize, ToSchema)]
struct PlanLoad {
    hottest_shard: usize,
    cost_per_s: u64,
    mean_cost_per_s: u64,
}

/// Remembers why each plan was made, which the control state does not.
#[derive(Default)]
pub struct PlanLoads {
    /// Empty before the first view.
    previous_owners: Vec<ShardId>,
    by_plan: BTreeMap<Digest, Option<PlanLoad>>,
}

impl PlanLoads {
    pub fn record_view(&mut self, view: &ControlView, timelines: &[ShardTimeline], live_shard_count: usize) {
        // A small bucket can have moved since the previous view.
        let owners = std::mem::replace(&mut self.previous_owners, view.ownership.owners.clone());
        let mut costs = BTreeMap::<_, u64>::new();
        for (owner, load) in owners.iter().zip(&view.loads) {
            *costs.entry(owner.index()).or_default() += u64::from(load.cost_per_s);
        }
        costs.retain(|shard, _| timelines.get(*shard).is_some_and(ShardTimeline::has_recent_entries));
        let mean_cost_per_s = costs.values().sum::<u64>() / live_shard_count as u64;
        let hottest = costs.into_iter().filter(|(_, cost)| *cost > 0).max_by_key(|(_, cost)| *cost);
        let load = hottest.map(|(hottest_shard, cost_per_s)| PlanLoad {
            hottest_shard,
            cost_per_s,
            mean_cost_per_s,
        });
        let moves = view.verdicts.iter().filter(|verdict| matches!(verdict.plan.action, PlanAction::Move(_)));
        self.by_plan = moves
            .map(|verdict| (verdict.digest, *self.by_plan.get(&verdict.digest).unwrap_or(&load)))
            .collect();
    }
}

#[derive(Clone, Serialize, ToSchema)]
struct Route {
    source: u16,
    destination: u16,
    buckets: Vec<u16>,
}

fn group_routes(moves: &[BucketMove]) -> Vec<Route> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for route in moves {
        groups.entry((route.source.0, route.destination.0)).or_default().push(route.bucket.0);
    }
    groups
        .into_iter()
        .map(|((source, destination), buckets)| Route { source, destination, buckets })
        .collect()
}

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
    age_ms: u64,
    size_bytes: u64,
}

#[derive(Clone, Serialize, ToSchema)]
struct BucketOutcome {
    bucket: u16,
    outcome: MoveOutcome,
}

#[derive(Clone, Serialize, ToSchema)]
struct Verdict {
    ledger_time_ms: u64,
    is_from_operator: bool,
    description: String,
    /// Empty unless the plan moves several buckets.
    routes: Vec<Route>,
    /// Null unless the plan moves buckets, and this gateway saw load when it was decided.
    load: Option<PlanLoad>,
    /// The reason code. Null if the plan was accepted.
    #[schema(value_type = Option<String>)]
    rejection: Option<PlanRejection>,
    reason: Option<String>,
    /// What became of each move. Empty unless the plan is accepted and moves buckets.
    outcomes: Vec<BucketOutcome>,
    is_abort: bool,
}

impl Verdict {
    fn new(verdict: &PlanVerdict, loads: &PlanLoads, log: &MoveLog) -> Self {
        let description = match &verdict.plan.action {
            PlanAction::Move(moves) => match moves.as_slice() {
                [only] => {
                    format!("Move bucket {} from shard {} to {}", only.bucket, only.source, only.destination)
                }
                _ => format!("Move {} buckets", moves.len()),
            },
            PlanAction::Abort(id) => match log.find_route(*id) {
                Some(BucketMove { bucket, source, destination }) => {
                    format!("Abort move {id}, of bucket {bucket} from shard {source} to {destination}")
                }
                None => format!("Abort move {id}, whose plan this gateway has not seen"),
            },
            PlanAction::Pin { bucket, is_pinned: true } => format!("Pin bucket {bucket}"),
            PlanAction::Pin { bucket, is_pinned: false } => format!("Unpin bucket {bucket}"),
            PlanAction::PausePlanner { is_paused: true } => "Pause the planner".to_owned(),
            PlanAction::PausePlanner { is_paused: false } => "Resume the planner".to_owned(),
            PlanAction::ActivateProtocol { version, .. } => format!("Activate protocol {version}"),
            PlanAction::RevokeCredential { key, .. } => format!("Revoke credential {key}"),
        };
        Self {
            ledger_time_ms: verdict.ledger_time_ms,
            is_from_operator: verdict.is_from_operator,
            description,
            routes: match &verdict.plan.action {
                PlanAction::Move(moves) if moves.len() > 1 => group_routes(moves),
                _ => Vec::new(),
            },
            load: loads.by_plan.get(&verdict.digest).copied().flatten(),
            rejection: verdict.rejection,
            reason: verdict.rejection.map(|rejection| rejection.to_string()),
            outcomes: (log.list_moves(verdict).iter())
                .map(|(route, outcome)| BucketOutcome { bucket: route.bucket.0, outcome: *outcome })
                .collect(),
            is_abort: matches!(verdict.plan.action, PlanAction::Abort(_)),
        }
    }
}

#[derive(Clone, Serialize, ToSchema)]
pub struct ControlOverview {
    epoch: u64,
    protocol_version: u64,
    /// The highest version that every validator has reported to support.
    supported_protocol_version: Option<u64>,
    ledger_time_ms: u64,
    is_planner_paused: bool,
    /// The shard of each bucket.
    owners: Vec<u16>,
    /// The reported cost per second of each bucket: 3 per request and 1 per receipt. Null if its shard has no quorum.
    loads: Vec<Option<u32>>,
    pinned: Vec<u16>,
    moves: Vec<Move>,
    /// Newest first.
    verdicts: Vec<Verdict>,
}

impl ControlOverview {
    pub fn new(
        network: &Network,
        sample: &Sample,
        timelines: &[ShardTimeline],
        plan_loads: &PlanLoads,
        move_log: &MoveLog,
    ) -> Option<Self> {
        let view = &sample.control.as_ref()?.value;
        // Ledger time stopped at the control shard's last block.
        let view_age_ms =
            timelines[CONTROL_SHARD.index()].get_block_age().unwrap_or_default().as_millis() as u64;
        let report_interval_ms = network.get_known_governance().settings.parameters.load_report_interval_ms;
        let are_loads_current = view_age_ms <= report_interval_ms.saturating_mul(REPORT_LIFETIME_INTERVALS);
        let loads = view.loads.iter().zip(&view.ownership.owners).map(|(load, owner)| {
            sample.shards.get(owner.index())?.header.as_ref()?;
            Some(if are_loads_current && timelines[owner.index()].has_recent_entries() {
                load.cost_per_s
            } else {
                0
            })
        });
        let convert_move = |&MoveStatus { id, route, phase, started_at_ms }| Move {
            id: id.0,
            bucket: route.bucket.0,
            source: route.source.0,
            destination: route.destination.0,
            phase,
            started_at_ms,
            age_ms: view.ledger_time_ms.saturating_sub(started_at_ms).saturating_add(view_age_ms),
            size_bytes: view.loads.get(route.bucket.index()).map_or(0, |load| load.size_bytes),
        };
        Some(Self {
            epoch: view.ownership.epoch.0,
            protocol_version: view.system_config.protocol_version.0.into(),
            supported_protocol_version: view
                .supported_versions
                .iter()
                .flatten()
                .min()
                .map(|version| version.0.into()),
            ledger_time_ms: view.ledger_time_ms,
            is_planner_paused: view.is_planner_paused,
            owners: view.ownership.owners.iter().map(|shard| shard.0).collect(),
            loads: loads.collect(),
            pinned: view.pinned.iter().map(|bucket| bucket.0).collect(),
            moves: view.moves.iter().map(convert_move).collect(),
            verdicts: view
                .verdicts
                .iter()
                .rev()
                .map(|verdict| Verdict::new(verdict, plan_loads, move_log))
                .collect(),
        })
    }
}
