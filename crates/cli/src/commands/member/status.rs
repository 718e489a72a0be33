//! The progress of handovers, from the approved committees, the certified handovers and each member's own report.

use std::time::Duration;

use anyhow::{Result, ensure};
use mojave_node::deployment::ReplacementPlan;
use mojave_types::{Committee, Genesis, Height, Query, ShardId, ValidatorId, ValidatorStatus};
use serde::Serialize;
use serde_json::json;

use crate::commands::proposal::install_governance;
use crate::logging::print_notice;
use crate::session::{Session, locate_network};

const POLL_INTERVAL: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
enum MemberState {
    Unreachable,
    Syncing,
    /// It has the state, but not every sealed record, or it lacks blocks that the archive lacks too.
    Repairing,
    Ready,
}

#[derive(Serialize)]
struct MemberReport {
    validator: String,
    public_key: mojave_crypto::PublicKey,
    address: String,
    /// Whether the last handover has added it.
    is_new: bool,
    state: MemberState,
}

#[derive(Serialize)]
struct ShardReport {
    shard: ShardId,
    handover_count: u32,
    first_height: Height,
    /// Whether an approved handover has not taken place yet.
    is_pending: bool,
    /// Whether the members that have left are no longer needed.
    is_complete: bool,
    has_archive: bool,
    members: Vec<MemberReport>,
}

/// Without an archive, a new member never has the blocks before its first snapshot, which counts as one volume.
fn classify_member(status: Option<&ValidatorStatus>, min_height: Height, has_archive: bool) -> MemberState {
    match status {
        None => MemberState::Unreachable,
        Some(status) if !status.is_ready || status.certified_height < min_height => MemberState::Syncing,
        Some(status) if status.missing_volume_count > u64::from(!has_archive) => MemberState::Repairing,
        Some(_) => MemberState::Ready,
    }
}

fn build_report(session: &Session, shard: ShardId, approved: &Committee) -> ShardReport {
    let (client, network) = (&session.client, session.client.network());
    let ids: Vec<_> = network.validators().filter(|id| id.shard == shard).collect();
    let term = network.get_newest_term(shard);
    let calls: Vec<_> = ids.iter().map(|id| client.get_validator_status(*id)).collect();
    let statuses: Vec<_> = calls.into_iter().map(|call| call.wait().ok()).collect();
    let archiving_count =
        statuses.iter().flatten().filter(|status| status.archived_height > Height(0)).count();
    let has_archive = archiving_count > network.committee_size.max_faulty();
    let previous = network.get_term(shard, term.first_height - 1);
    let new_indexes = previous.committee.list_replaced_indexes(&term.committee.to_members());
    let min_height = if term.index > 0 { term.first_height } else { Height(0) };
    let build_member = |(id, status): (&ValidatorId, &Option<ValidatorStatus>)| MemberReport {
        validator: id.to_string(),
        public_key: term.committee.validators[id.index.index()].public_key,
        address: network.find_address(*id).unwrap_or_default(),
        is_new: new_indexes.contains(id.index),
        state: classify_member(status.as_ref(), min_height, has_archive),
    };
    let members: Vec<_> = ids.iter().zip(&statuses).map(build_member).collect();
    let is_pending = mojave_types::encode(approved) != mojave_types::encode(&term.committee);
    // A member that lags or is unreachable may lack the last block, and need one that has left.
    let is_complete =
        !is_pending && (term.index == 0 || members.iter().all(|member| member.state == MemberState::Ready));
    ShardReport {
        shard,
        handover_count: term.index,
        first_height: term.first_height,
        is_pending,
        is_complete,
        has_archive,
        members,
    }
}

fn describe_progress(report: &ShardReport) -> String {
    let is_awaited = |member: &&MemberReport| member.state != MemberState::Ready;
    let describe =
        |member: &MemberReport| format!("{} is {}", member.validator, describe_state(member.state));
    let awaited: Vec<_> = report.members.iter().filter(is_awaited).map(describe).collect();
    let progress = match report {
        ShardReport { is_pending: true, .. } => {
            "a handover is approved, and waits for the committee's last block".to_owned()
        }
        ShardReport { handover_count: 0, .. } => "no handover".to_owned(),
        ShardReport { handover_count, first_height, is_complete: true, .. } => {
            format!("handover {handover_count} at height {first_height} is complete")
        }
        ShardReport { handover_count, first_height, .. } => {
            format!(
                "handover {handover_count} at height {first_height} is in progress: {}",
                awaited.join(", ")
            )
        }
    };
    format!("shard {}: {progress}", report.shard)
}

fn describe_state(state: MemberState) -> &'static str {
    match state {
        MemberState::Unreachable => "unreachable",
        MemberState::Syncing => "syncing",
        MemberState::Repairing => "repairing",
        MemberState::Ready => "ready",
    }
}

fn collect_reports(session: &Session) -> Result<Vec<ShardReport>> {
    let view = session.client.require_governance()?;
    let network = session.client.network();
    ensure!(
        view.committees.len() <= network.shard_count(),
        "the network now has {} shards instead of {}; run this command again",
        view.committees.len(),
        network.shard_count()
    );
    let committees = network.shards().zip(&view.committees);
    let committees = committees.filter(|(shard, _)| !view.governance.retired_shards.contains_key(shard));
    Ok(committees.map(|(shard, approved)| build_report(session, shard, approved)).collect())
}

/// Fails unless each planned committee keeps a quorum of ready members while its new ones sync.
pub fn require_spare_members(session: &Session, plan: &ReplacementPlan) -> Result<()> {
    let quorum = session.client.network().committee_size.quorum();
    for report in collect_reports(session)? {
        let Some(planned) = plan.committees.get(&report.shard) else { continue };
        ensure!(
            !report.is_pending,
            "the replacement is refused, and nothing has changed: {}",
            describe_progress(&report)
        );
        let stays_ready = |(member, planned): &(&MemberReport, &mojave_node::deployment::PlannedMember)| {
            member.public_key == planned.public_key && member.state == MemberState::Ready
        };
        let ready_count = report.members.iter().zip(planned).filter(stays_ready).count();
        let new_count =
            report.members.iter().zip(planned).filter(|(old, new)| old.public_key != new.public_key).count();
        ensure!(
            ready_count + new_count >= quorum,
            "the replacement is refused, and nothing has changed: shard {} needs {quorum} members, but only {ready_count} of those that stay are ready",
            report.shard
        );
        if ready_count < quorum {
            print_notice(format_args!(
                "warning: only {ready_count} members of shard {} that stay are ready, so it stops until a new one has synced",
                report.shard
            ));
        }
    }
    Ok(())
}

/// Adds the known handovers to genesis.json, with which later commands find the members even once all have been replaced.
fn install_handovers(session: &Session) -> Result<()> {
    // A verifier that knows of a handover takes no added shard from the committee before it.
    install_governance(session, &session.client.require_governance()?.governance)?;
    let (stored, known) = (session.options.load_network()?, session.client.network());
    if known.iter_handovers(&stored.count_handovers()).next().is_some() {
        let genesis =
            Genesis { handovers: known.build_current_genesis().handovers, ..stored.genesis.clone() };
        mojave_node::save_genesis(locate_network(&session.options.network).1, &genesis)?;
    }
    Ok(())
}

/// First waits until the handover is complete on each shard for which `is_awaited` returns true.
pub fn show_status(session: &Session, is_awaited: impl Fn(ShardId) -> bool) -> Result<()> {
    let mut reported_lines = Vec::new();
    let reports = loop {
        let reports = collect_reports(session)?;
        let awaited = reports.iter().filter(|report| is_awaited(report.shard) && !report.is_complete);
        let lines: Vec<_> = awaited.map(describe_progress).collect();
        if lines.is_empty() {
            break reports;
        }
        lines
            .iter()
            .filter(|line| !reported_lines.contains(*line))
            .for_each(|line| session.options.print_progress(line));
        reported_lines = lines;
        std::thread::sleep(POLL_INTERVAL);
    };
    if let Err(error) = install_handovers(session) {
        print_notice(format_args!("warning: {error:#}"));
    }
    // A shard orders each handover as soon as it runs. Until then it would accept bundles under the retired keys.
    let calls = Vec::from_iter(
        reports.iter().map(|report| (report.shard, session.client.read_shard(report.shard, Query::Header))),
    );
    let stopped_shards =
        Vec::from_iter(calls.into_iter().filter_map(|(shard, call)| call.wait().is_err().then_some(shard)));
    let mut text = String::new();
    for report in &reports {
        text += &(describe_progress(report) + "\n");
        for MemberReport { validator, public_key, address, is_new, state } in &report.members {
            let suffix = if *is_new { " (new)" } else { "" };
            text +=
                &format!("  {validator:<6}{:<12}{public_key} {address}{suffix}\n", describe_state(*state));
        }
    }
    let is_complete = stopped_shards.is_empty() && reports.iter().all(|report| report.is_complete);
    if let Some(shard) = stopped_shards.first() {
        text += &format!(
            "Shard {shard} does not answer, so it may still accept retired keys. Keep those secret."
        );
    } else if is_complete && reports.iter().any(|report| report.handover_count > 0) {
        text += "The members that have left may be stopped. Delete their keys once no restore to an earlier time needs them.";
        if reports.iter().any(|report| report.handover_count > 0 && !report.has_archive) {
            text += "\nWithout an archive the new members lack the earlier blocks, as `mojave status` reports. Keep the former members' data directories.";
        }
    } else if !is_complete {
        text += "Keep the former members of each shard running until its handover is complete.";
    }
    session.options.print(text, json!({ "is_complete": is_complete, "shards": reports }))
}
