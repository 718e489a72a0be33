//! The deterministic check of a plan. The planner and previews run it too, before they submit.

use std::collections::{BTreeMap, BTreeSet};

use mojave_types::{
    BUCKET_COUNT, BucketId, BucketMove, ControlView, MAX_REVOKED_CREDENTIALS, MovePhase, Network, Plan,
    PlanAction, PlanRejection, ProtocolVersion, ShardId, ValidatorId, ValidatorIndex,
};

use crate::system::is_revocation_needed;

/// The smallest reduction of the peak load for which the planner may move buckets.
const MIN_PEAK_REDUCTION_PERCENT: u64 = 2;
/// A plan for a sale may raise a destination to this share of the mean load, or to a load that no shard notices.
const MAX_SALE_DESTINATION_PERCENT: u64 = 125;
const NEGLIGIBLE_COST_PER_S: u64 = 2000;

fn require(condition: bool, rejection: PlanRejection) -> Result<(), PlanRejection> {
    if condition { Ok(()) } else { Err(rejection) }
}

/// Returns whether the control state in `view` accepts `plan` from the planner or from the operator.
pub fn check_plan(
    network: &Network,
    view: &ControlView,
    plan: &Plan,
    is_from_operator: bool,
) -> Result<(), PlanRejection> {
    let is_current = plan.number == view.next_plan_number && view.ledger_time_ms <= plan.expires_at_ms;
    require(is_current, PlanRejection::Stale)?;
    require(is_from_operator || !plan.action.needs_operator(), PlanRejection::Unauthorized)?;
    require(is_from_operator || !view.is_planner_paused, PlanRejection::PlannerPaused)?;
    match &plan.action {
        PlanAction::Move(routes) => {
            check_routes(network, view, routes)?;
            check_limits(network, view, routes)?;
            if is_from_operator { Ok(()) } else { check_benefit(network, view, routes) }
        }
        PlanAction::Abort(id) => require(
            view.moves.iter().any(|status| status.id == *id && status.phase != MovePhase::Switched),
            PlanRejection::NotAbortable,
        ),
        PlanAction::Pin { bucket, .. } => require(bucket.index() < BUCKET_COUNT, PlanRejection::Malformed),
        PlanAction::PausePlanner { .. } => Ok(()),
        PlanAction::ActivateProtocol { version, ignored_validators } => {
            check_activation(network, view, *version, ignored_validators)
        }
        PlanAction::RevokeCredential { key, .. } => {
            let others = (view.system_config.revoked_credentials.iter()).filter(|(other, expires_at_ms)| {
                *other != key && is_revocation_needed(**expires_at_ms, view.ledger_time_ms)
            });
            require(others.count() < MAX_REVOKED_CREDENTIALS, PlanRejection::TooManyRevocations)
        }
    }
}

/// A validator without `version` halts at the activation, so no committee may have more than f of them.
fn check_activation(
    network: &Network,
    view: &ControlView,
    version: ProtocolVersion,
    ignored_validators: &[ValidatorId],
) -> Result<(), PlanRejection> {
    let mut ignored = BTreeSet::new();
    let is_well_formed =
        ignored_validators.iter().all(|id| network.get_validator(*id).is_some() && ignored.insert(id));
    require(is_well_formed, PlanRejection::Malformed)?;
    require(version > view.system_config.protocol_version, PlanRejection::VersionNotHigher)?;
    let is_supported = network.shards().zip(&view.supported_versions).all(|(shard, versions)| {
        let mut outdated = (0..).zip(versions).filter(|(_, supported)| **supported < version);
        network.is_retired(shard)
            || outdated.clone().count() <= network.committee_size.max_faulty()
                && outdated
                    .all(|(index, _)| ignored.contains(&ValidatorId { shard, index: ValidatorIndex(index) }))
    });
    require(is_supported, PlanRejection::UnsupportedVersion)
}

fn check_routes(network: &Network, view: &ControlView, routes: &[BucketMove]) -> Result<(), PlanRejection> {
    let mut buckets = BTreeSet::new();
    let is_well_formed = routes.iter().all(|route| {
        route.bucket.index() < BUCKET_COUNT
            && route.source.max(route.destination).index() < network.shard_count()
            && route.source != route.destination
            && network.governance.accepts_buckets(route.destination)
            && buckets.insert(route.bucket)
    });
    require(is_well_formed && !routes.is_empty(), PlanRejection::Malformed)?;
    let is_moving = view.moves.iter().any(|status| buckets.contains(&status.route.bucket));
    require(!is_moving, PlanRejection::Conflicting)?;
    let has_current_sources =
        routes.iter().all(|route| view.ownership.get_owner(route.bucket) == route.source);
    require(has_current_sources, PlanRejection::Stale)?;
    require(!view.pinned.iter().any(|bucket| buckets.contains(bucket)), PlanRejection::Pinned)
}

fn check_limits(network: &Network, view: &ControlView, routes: &[BucketMove]) -> Result<(), PlanRejection> {
    let parameters = &network.settings.parameters;
    let move_count = view.moves.len() + routes.len();
    let moving_bytes = (view.moves.iter().map(|status| &status.route).chain(routes))
        .map(|route| view.loads[route.bucket.index()].size_bytes)
        .fold(0, u64::saturating_add);
    require(
        move_count <= parameters.max_concurrent_moves as usize
            && (move_count == 1 || moving_bytes <= parameters.max_moving_bytes),
        PlanRejection::Oversized,
    )
}

/// The tests that the operator skips. The peak is taken over the shards that the plan touches, so that a
/// shard that no move can relieve does not block the relief of another.
fn check_benefit(network: &Network, view: &ControlView, routes: &[BucketMove]) -> Result<(), PlanRejection> {
    if routes.iter().all(|route| !network.governance.accepts_buckets(route.source)) {
        return Ok(());
    }
    let is_cooling_down = view.cooling_down.iter().any(|(bucket, until_ms)| {
        view.ledger_time_ms < *until_ms && routes.iter().any(|route| route.bucket == *bucket)
    });
    require(!is_cooling_down, PlanRejection::CoolingDown)?;
    let (counts, share) =
        (count_projected_buckets(network, view, routes), network.compute_bucket_share() as u64);
    let fills_added_shard = |route: &BucketMove| {
        network.is_added_shard(route.destination)
            && counts[route.destination.index()] <= share
            && counts[route.source.index()] >= share
    };
    if routes.iter().all(fills_added_shard) {
        return Ok(());
    }
    let [loads_before, loads_after] = [&[], routes].map(|routes| project_shard_loads(network, view, routes));
    let mut shards: Vec<_> =
        network.shards().filter(|shard| network.governance.accepts_buckets(*shard)).collect();
    if view.system_config.protocol_version.find_config().is_some_and(|protocol| protocol.reports_demand) {
        let costs = view.loads.iter().map(|load| f64::from(load.cost_per_s));
        retain_comparable_shards(&mut shards, view, costs, compute_mean(&loads_before) as f64);
    }
    let mean_load = compute_mean(&shards.iter().map(|shard| loads_before[shard.index()]).collect::<Vec<_>>());
    check_peak(routes, mean_load, &loads_before, &loads_after)
}

/// Removes the owners of buckets whose entry in `costs` exceeds `mean_load`. No move can even out such a bucket, so its
/// shard would raise the mean and hide other hot shards.
pub fn retain_comparable_shards(
    shards: &mut Vec<ShardId>,
    view: &ControlView,
    costs: impl Iterator<Item = f64>,
    mean_load: f64,
) {
    for (owner, _) in view.ownership.owners.iter().zip(costs).filter(|(_, cost)| *cost > mean_load) {
        shards.retain(|shard| shard != owner);
    }
}

/// Like [`check_plan`] for the planner, but a plan may lower the peak of the upcoming `seat_counts` instead of that of the
/// load. It may then move only buckets with such seats, and must not make a destination hot.
pub fn check_sale_plan(
    network: &Network,
    view: &ControlView,
    plan: &Plan,
    seat_counts: &[(BucketId, u32)],
) -> Result<(), PlanRejection> {
    let result = check_plan(network, view, plan, false);
    let (Err(PlanRejection::Useless), PlanAction::Move(routes)) = (result, &plan.action) else {
        return result;
    };
    let seat_counts: BTreeMap<_, _> = seat_counts.iter().copied().collect();
    let loads = project_shard_loads(network, view, routes);
    let max_load = (compute_mean(&loads) * MAX_SALE_DESTINATION_PERCENT / 100).max(NEGLIGIBLE_COST_PER_S);
    let is_allowed = |route: &BucketMove| {
        seat_counts.contains_key(&route.bucket) && loads[route.destination.index()] <= max_load
    };
    require(routes.iter().all(is_allowed), PlanRejection::Useless)?;
    let [counts_before, counts_after] =
        [&[], &routes[..]].map(|routes| sum_by_projected_owner(network, view, routes, seat_counts.clone()));
    check_peak(routes, compute_mean(&counts_before), &counts_before, &counts_after)
}

fn compute_mean(loads: &[u64]) -> u64 {
    loads.iter().sum::<u64>() / loads.len().max(1) as u64
}

fn check_peak(
    routes: &[BucketMove],
    mean_load: u64,
    loads_before: &[u64],
    loads_after: &[u64],
) -> Result<(), PlanRejection> {
    let find_peak = |loads: &[u64]| {
        let touched = routes.iter().flat_map(|route| [route.source, route.destination]);
        touched.map(|shard| loads[shard.index()]).max().unwrap_or(0)
    };
    let peak_before = find_peak(loads_before);
    let peak_after = find_peak(loads_after);
    require(
        peak_before > mean_load && peak_after * 100 <= peak_before * (100 - MIN_PEAK_REDUCTION_PERCENT),
        PlanRejection::Useless,
    )
}

/// Returns each shard's cost per second once the moves in progress and `routes` have completed.
/// `routes` must name valid buckets and shards.
pub fn project_shard_loads(network: &Network, view: &ControlView, routes: &[BucketMove]) -> Vec<u64> {
    let costs = (0..).map(BucketId).zip(view.loads.iter().map(|load| load.cost_per_s));
    sum_by_projected_owner(network, view, routes, costs)
}

/// Like [`project_shard_loads`], for the number of buckets.
pub fn count_projected_buckets(network: &Network, view: &ControlView, routes: &[BucketMove]) -> Vec<u64> {
    sum_by_projected_owner(
        network,
        view,
        routes,
        (0..BUCKET_COUNT as u16).map(|bucket| (BucketId(bucket), 1)),
    )
}

fn sum_by_projected_owner(
    network: &Network,
    view: &ControlView,
    routes: &[BucketMove],
    amounts: impl IntoIterator<Item = (BucketId, u32)>,
) -> Vec<u64> {
    let mut owners = view.ownership.owners.clone();
    for route in view.moves.iter().map(|status| &status.route).chain(routes) {
        owners[route.bucket.index()] = route.destination;
    }
    // A caller may not know the newest shard yet.
    let mut loads = vec![0; network.shard_count().max(view.supported_versions.len())];
    for (bucket, amount) in amounts {
        loads[owners[bucket.index()].index()] += u64::from(amount);
    }
    loads
}
