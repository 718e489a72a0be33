//! The output of `mojave plan`.

use std::fmt::Write;

use anyhow::{Result, bail};
use indicatif::HumanBytes;
use mojave_control::{check_plan, project_shard_loads};
use mojave_planner::{build_plan, estimate_ledger_time_ms};
use mojave_types::{BUCKET_COUNT, BucketId, BucketMove, ControlView, PlanAction, PlanVerdict};
use serde_json::json;

use super::compute_route_limit;
use crate::session::Session;

const LISTED_BUCKET_COUNT: usize = 10;
const LISTED_VERDICT_COUNT: usize = 10;

pub fn describe_routes(routes: &[BucketMove]) -> String {
    let describe = |route: &BucketMove| {
        format!("bucket {}: shard {} to {}\n", route.bucket, route.source, route.destination)
    };
    routes.iter().map(describe).collect()
}

pub fn describe_verdict(verdict: &PlanVerdict) -> String {
    let action = match &verdict.plan.action {
        PlanAction::Move(routes) => format!("move {} buckets", routes.len()),
        PlanAction::Abort(id) => format!("abort move {id}"),
        PlanAction::Pin { bucket, is_pinned } => {
            format!("{} bucket {bucket}", if *is_pinned { "pin" } else { "unpin" })
        }
        PlanAction::ActivateProtocol { version, .. } => format!("activate protocol {version}"),
        PlanAction::RevokeCredential { key, .. } => format!("revoke credential {key}"),
        PlanAction::PausePlanner { is_paused } => {
            format!("{} the planner", if *is_paused { "pause" } else { "resume" })
        }
    };
    let author = if verdict.is_from_operator { "operator" } else { "planner" };
    let result =
        verdict.rejection.map_or("accepted".to_owned(), |rejection| format!("rejected: {rejection}"));
    format!("plan {} of the {author} ({action}): {result}", verdict.plan.number)
}

/// Runs the control state's own check on the first plan that `routes` need.
pub fn preview(session: &Session, view: &ControlView, routes: &[BucketMove]) -> Result<()> {
    let network = session.client.network();
    let first_routes = routes.chunks(compute_route_limit(session, view)).next();
    let plan = first_routes.map(|routes| build_plan(view, PlanAction::Move(routes.to_vec())));
    let rejection = plan.and_then(|plan| check_plan(network, view, &plan, true).err());
    let (before, after) =
        (project_shard_loads(network, view, &[]), project_shard_loads(network, view, routes));
    let size_bytes =
        routes.iter().map(|route| view.loads[route.bucket.index()].size_bytes).fold(0, u64::saturating_add);

    let mut text = describe_routes(routes);
    writeln!(
        text,
        "{} buckets would move, with {} at their last report",
        routes.len(),
        HumanBytes(size_bytes)
    )?;
    for shard in network.shards().filter(|shard| before[shard.index()] != after[shard.index()]) {
        writeln!(text, "shard {shard}: load {}/s to {}/s", before[shard.index()], after[shard.index()])?;
    }
    let json = json!({ "moves": routes, "size_bytes": size_bytes, "loads_before": before, "loads_after": after, "rejection": rejection });
    session.options.print(text, json)?;
    if let Some(rejection) = rejection {
        bail!("the plan would be rejected as {}: {rejection}", json!(rejection));
    }
    Ok(())
}

pub fn show_control_state(session: &Session, view: &ControlView) -> Result<()> {
    let mut text = format!("epoch     {}\n", view.ownership.epoch);
    writeln!(text, "planner   {}", if view.is_planner_paused { "paused" } else { "not paused" })?;
    writeln!(text, "pinned    {:?}", view.pinned.iter().map(|bucket| bucket.0).collect::<Vec<_>>())?;
    writeln!(text, "loads/s   {:?}", project_shard_loads(session.client.network(), view, &[]))?;

    let get_load = |bucket: &BucketId| view.loads[bucket.index()];
    let mut buckets: Vec<_> =
        (0..BUCKET_COUNT as u16).map(BucketId).filter(|bucket| get_load(bucket).cost_per_s > 0).collect();
    buckets.sort_by_key(|bucket| std::cmp::Reverse(get_load(bucket).cost_per_s));
    for bucket in buckets.iter().take(LISTED_BUCKET_COUNT) {
        let (owner, load) = (view.ownership.get_owner(*bucket), get_load(bucket));
        writeln!(
            text,
            "bucket {bucket} on shard {owner}: load {}/s, {}",
            load.cost_per_s,
            HumanBytes(load.size_bytes)
        )?;
    }
    for status in &view.moves {
        let age_s = estimate_ledger_time_ms(view).saturating_sub(status.started_at_ms) / 1000;
        let route = describe_routes(&[status.route]);
        writeln!(text, "move {} ({:?} after {age_s} s): {}", status.id, status.phase, route.trim_end())?;
    }
    for verdict in &view.verdicts[view.verdicts.len().saturating_sub(LISTED_VERDICT_COUNT)..] {
        writeln!(text, "{}", describe_verdict(verdict))?;
    }
    session.options.print(text, view)
}
