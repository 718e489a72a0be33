//! `mojave plan`.

mod show;

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use mojave_planner::spread_buckets;
use mojave_types::{
    BUCKET_COUNT, BucketId, BucketMove, ControlView, MAX_CLOCK_SKEW_MS, MoveId, MoveStatus, PlanAction,
    ShardId,
};
use serde_json::json;

use crate::logging::print_notice;
use crate::session::{CommitteeReports, DEFAULT_TIMEOUT, NetworkArguments, Session, submit_action};

const MOVE_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Show, preview, submit and abort bucket moves, pin buckets and pause the planner
///
/// A BUCKET is a number from 0 to 4095, or an account (its id or one of its keys) for that account's bucket.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// The operator's key: NAME for keys/NAME.key in the network directory, or a path
    #[arg(long, global = true, value_name = "KEY", default_value = "operator")]
    from: String,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show the hottest buckets, the moves in progress, pins and recent verdicts
    Show,
    /// Check a move and show the resulting loads, without submitting it
    Preview(MoveArguments),
    /// Move buckets to a shard, and wait until they have arrived
    Submit {
        #[command(flatten)]
        moves: MoveArguments,
        /// Return as soon as the plan is accepted
        #[arg(long)]
        no_wait: bool,
    },
    /// Distribute a promoter's buckets evenly over all shards, ahead of a sale
    Spread {
        #[arg(value_name = "BUCKET", required = true)]
        buckets: Vec<String>,
        /// Show the moves without submitting them
        #[arg(long)]
        preview: bool,
    },
    /// Abort a move that has not switched yet
    Abort {
        /// The id that `mojave plan show` prints
        move_id: u32,
    },
    /// Keep a bucket on its shard
    Pin { bucket: String },
    /// Let a pinned bucket move again
    Unpin { bucket: String },
    /// Reject the planner's plans until `resume`
    Pause,
    /// Accept the planner's plans again
    Resume,
}

#[derive(clap::Args)]
struct MoveArguments {
    #[arg(value_name = "BUCKET", required = true)]
    buckets: Vec<String>,
    /// The destination
    #[arg(long, value_name = "SHARD")]
    to: u16,
}

fn resolve_bucket(session: &Session, text: &str) -> Result<BucketId> {
    match text.parse::<u32>() {
        Ok(number) if text.len() < 32 => {
            ensure!((number as usize) < BUCKET_COUNT, "a bucket must be below {BUCKET_COUNT}, got {number}");
            Ok(BucketId(number as u16))
        }
        _ => Ok(session.names.resolve_account(text)?.bucket()),
    }
}

fn resolve_buckets(session: &Session, texts: &[String]) -> Result<Vec<BucketId>> {
    let buckets = texts.iter().map(|text| resolve_bucket(session, text));
    Ok(buckets.collect::<Result<std::collections::BTreeSet<_>>>()?.into_iter().collect())
}

/// Leaves out the buckets that the destination owns already. It fails if one of them is moving to another shard.
fn build_routes(session: &Session, view: &ControlView, moves: &MoveArguments) -> Result<Vec<BucketMove>> {
    let (destination, shard_count) = (ShardId(moves.to), session.client.network().shard_count());
    ensure!(destination.index() < shard_count, "--to must be below {shard_count}, got {destination}");
    let to_route = |bucket| BucketMove { bucket, source: view.ownership.get_owner(bucket), destination };
    let buckets = resolve_buckets(session, &moves.buckets)?;
    for MoveStatus { id, route, .. } in &view.moves {
        ensure!(
            !buckets.contains(&route.bucket)
                || route.source != destination
                || view.ownership.get_owner(route.bucket) != destination,
            "bucket {} is moving from shard {destination} to shard {}; wait for it, or run `mojave plan abort {}`",
            route.bucket.0,
            route.destination,
            id.0
        );
    }
    Ok(buckets.into_iter().map(to_route).filter(|route| route.source != destination).collect())
}

/// Returns the shards with a quorum of ready validators, and the others.
fn partition_shards(session: &Session) -> (Vec<ShardId>, Vec<ShardId>) {
    // `--timeout` must cover the moves, so it can be far longer than a status takes.
    let max_wait = session.options.get_explicit_timeout().map_or(Duration::MAX, |_| DEFAULT_TIMEOUT);
    let committees = CommitteeReports::fetch_all_within(&session.client, max_wait);
    session.client.network().live_shards().partition(|shard| committees[shard.index()].has_quorum())
}

/// Waits until `--timeout`, or without it for as long as the shards of the unfinished moves have a quorum.
/// Returns the first view in which each of `routes` has completed or was aborted.
fn wait_for_moves(session: &Session, routes: &[BucketMove]) -> Result<ControlView> {
    print_notice(format_args!("moving {} buckets; Ctrl-C stops waiting, not the moves", routes.len()));
    let progress = indicatif::ProgressBar::new(routes.len() as u64);
    let (started_at, mut checked_at) = (Instant::now(), Instant::now());
    loop {
        let view = session.client.get_control_view().wait()?;
        let moving: Vec<_> =
            view.moves.iter().map(|status| status.route).filter(|route| routes.contains(route)).collect();
        let moving_count = moving.len();
        progress.set_position(routes.len().saturating_sub(moving_count) as u64);
        if moving_count == 0 {
            progress.finish_and_clear();
            return Ok(view);
        }
        let advice = format!("{moving_count} moves are still in progress; see `mojave plan show`");
        let timeout = session.options.get_explicit_timeout();
        ensure!(
            timeout.is_none_or(|timeout| started_at.elapsed() < timeout),
            "--timeout has passed, and {advice}"
        );
        if timeout.is_none() && checked_at.elapsed() >= DEFAULT_TIMEOUT {
            for shard in partition_shards(session).1 {
                let is_involved =
                    moving.iter().any(|route| [route.source, route.destination].contains(&shard));
                ensure!(!is_involved, "shard {shard} has no quorum, and {advice}");
            }
            checked_at = Instant::now();
        }
        std::thread::sleep(MOVE_POLL_INTERVAL);
    }
}

/// Fails if a bucket of `routes`, whose moves have ended in `view`, is still at its source.
fn check_not_aborted(view: &ControlView, routes: &[BucketMove]) -> Result<()> {
    let aborted = routes.iter().filter(|route| view.ownership.get_owner(route.bucket) == route.source);
    let aborted: Vec<u16> = aborted.map(|route| route.bucket.0).collect();
    ensure!(
        aborted.is_empty(),
        "the moves of buckets {aborted:?} were aborted: by a plan, because the source lost its snapshot, or because \
                 the destination's ledger time is over {MAX_CLOCK_SKEW_MS} ms ahead of the source's; see `mojave status`"
    );
    Ok(())
}

/// Returns `max_concurrent_moves` minus the moves in progress in `view`, and at least 1.
fn compute_route_limit(session: &Session, view: &ControlView) -> usize {
    let limit = session.client.network().settings.parameters.max_concurrent_moves as usize;
    limit.saturating_sub(view.moves.len()).max(1)
}

/// Submits `routes` in as many consecutive plans as the limit on concurrent moves requires. The moves in
/// `unfinished` are awaited first and not submitted again.
fn move_buckets(
    session: &Session,
    signer: &str,
    unfinished: &[BucketMove],
    routes: &[BucketMove],
    waits: bool,
) -> Result<()> {
    if waits && !unfinished.is_empty() {
        check_not_aborted(&wait_for_moves(session, unfinished)?, unfinished)?;
    }
    let new_routes: Vec<_> = routes.iter().copied().filter(|route| !unfinished.contains(route)).collect();
    let mut pending_routes = new_routes.as_slice();
    while !pending_routes.is_empty() {
        let limit = if waits {
            compute_route_limit(session, &session.client.get_control_view().wait()?)
        } else {
            usize::MAX
        };
        let (routes, remainder) = pending_routes.split_at(limit.min(pending_routes.len()));
        pending_routes = remainder;
        submit_action(session, signer, PlanAction::Move(routes.to_vec()))?;
        if waits {
            check_not_aborted(&wait_for_moves(session, routes)?, routes)?;
        }
    }
    let result = if waits { "moved" } else { "started" };
    let text = show::describe_routes(routes) + &format!("{result} {} buckets", routes.len());
    session.options.print(text, json!({ "result": result, "moves": routes }))
}

/// Returns the routes in `moves` that take one of `buckets` from one of `shards` to another.
fn list_routes_between(moves: &[MoveStatus], buckets: &[BucketId], shards: &[ShardId]) -> Vec<BucketMove> {
    let routes = moves.iter().map(|status| status.route).filter(|route| buckets.contains(&route.bucket));
    routes.filter(|route| shards.contains(&route.source) && shards.contains(&route.destination)).collect()
}

/// Plans from a view that is read after the waits for the statuses and for the unfinished moves of `buckets`.
fn run_spread(session: &Session, signer: &str, buckets: &[BucketId], is_preview: bool) -> Result<()> {
    let (ready_shards, stopped_shards) = partition_shards(session);
    for shard in stopped_shards {
        print_notice(format_args!("warning: shard {shard} has no quorum, so no bucket moves to or from it"));
    }
    let mut view = session.client.get_control_view().wait()?;
    let unfinished = list_routes_between(&view.moves, buckets, &ready_shards);
    if !is_preview && !unfinished.is_empty() {
        view = wait_for_moves(session, &unfinished)?;
    }
    let routes = spread_buckets(session.client.network(), &view, buckets, &ready_shards);
    if is_preview {
        show::preview(session, &view, &routes)
    } else {
        move_buckets(session, signer, &[], &routes, true)
    }
}

pub fn run(Arguments { command, from, mut network }: Arguments) -> Result<()> {
    network.select_credential(&from, !matches!(command, Command::Show | Command::Preview(_)));
    let session = network.connect_with_governance()?;
    let view = session.client.get_control_view().wait()?;
    let action = match command {
        Command::Show => return show::show_control_state(&session, &view),
        Command::Preview(moves) => {
            return show::preview(&session, &view, &build_routes(&session, &view, &moves)?);
        }
        Command::Submit { moves, no_wait } => {
            let buckets = resolve_buckets(&session, &moves.buckets)?;
            let routes = build_routes(&session, &view, &moves)?;
            let has_switched =
                |route: &BucketMove| view.ownership.get_owner(route.bucket) == route.destination;
            let unfinished: Vec<_> = (view.moves.iter().map(|status| status.route))
                .filter(|route| {
                    routes.contains(route) || (buckets.contains(&route.bucket) && has_switched(route))
                })
                .collect();
            return move_buckets(&session, &from, &unfinished, &routes, !no_wait);
        }
        Command::Spread { buckets, preview } => {
            return run_spread(&session, &from, &resolve_buckets(&session, &buckets)?, preview);
        }
        Command::Abort { move_id } => PlanAction::Abort(MoveId(move_id)),
        Command::Pin { bucket } => {
            PlanAction::Pin { bucket: resolve_bucket(&session, &bucket)?, is_pinned: true }
        }
        Command::Unpin { bucket } => {
            PlanAction::Pin { bucket: resolve_bucket(&session, &bucket)?, is_pinned: false }
        }
        Command::Pause => PlanAction::PausePlanner { is_paused: true },
        Command::Resume => PlanAction::PausePlanner { is_paused: false },
    };
    let verdict = submit_action(&session, &from, action)?;
    session.options.print(show::describe_verdict(&verdict), &verdict)
}

#[cfg(test)]
mod tests {
    use mojave_types::MovePhase;

    use super::*;

    #[test]
    fn spread_awaits_no_switched_move_of_a_stopped_shard() {
        let moves = [(0, 1, 2), (1, 2, 1), (2, 0, 1), (3, 0, 1)].map(|(bucket, source, destination)| {
            let (source, destination) = (ShardId(source), ShardId(destination));
            let route = BucketMove { bucket: BucketId(bucket), source, destination };
            MoveStatus { id: MoveId(bucket.into()), route, phase: MovePhase::Switched, started_at_ms: 0 }
        });
        let routes = list_routes_between(&moves, &[0, 1, 2].map(BucketId), &[0, 1].map(ShardId));
        assert_eq!(routes, [moves[2].route]);
    }
}
