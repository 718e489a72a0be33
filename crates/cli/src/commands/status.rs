//! `mojave status`.

use std::fmt::Write;

use anyhow::{Result, ensure};
use mojave_control::project_shard_loads;
use mojave_network::read_wall_clock;
use mojave_types::{
    Answer, BucketId, CONTROL_SHARD, CommitteeSize, MAX_CLOCK_SKEW_MS, Query, ShardId, ValidatorId,
    ValidatorStatus,
};
use serde_json::json;

use crate::session::{CommitteeReports, NetworkArguments};

/// A validator this many blocks below its committee is reported as lagging.
const MAX_LAG_BLOCKS: u64 = 50;

/// Show the health, height, archive lag, protocol version and load of each shard; exit with 1 if one has no quorum
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    network: NetworkArguments,
}

fn is_lagging(status: &ValidatorStatus, height: u64) -> bool {
    height.saturating_sub(status.certified_height.0) > MAX_LAG_BLOCKS
}

fn count_accusers(committee: &CommitteeReports, id: ValidatorId) -> usize {
    committee.list_statuses().filter(|status| status.misbehaving.contains(id.index)).count()
}

fn list_problems(committee: &CommitteeReports) -> Vec<String> {
    let height = committee.find_confirmed(|status| status.certified_height.0);
    let mut problems = Vec::new();
    for (id, status) in &committee.0 {
        match status {
            None => problems.push(format!("validator {id} does not answer")),
            Some(status) if status.unconfirmed_clock_jump_ms > 0 => problems.push(format!(
                "validator {id} {} its clock is {} s ahead of every other clock that it has seen; correct it",
                if status.is_ready { "ignores that" } else { "is not ready, because" },
                status.unconfirmed_clock_jump_ms / 1000
            )),
            Some(status) if !status.is_ready => problems.push(format!("validator {id} is not ready")),
            Some(status) if is_lagging(status, height) => {
                problems.push(format!("validator {id} lags at height {}", status.certified_height.0));
            }
            Some(status) if status.missing_volume_count > 0 => {
                problems.push(format!(
                    "validator {id} has yet to check or repair {} volumes, checkpoints or ranges of unarchived blocks; replace no other disk of its shard",
                    status.missing_volume_count
                ));
            }
            Some(_) => {}
        }
        let accuser_count = count_accusers(committee, *id);
        if accuser_count > 0 {
            problems.push(format!(
                "validator {id} is reported as misbehaving by {accuser_count} of its committee"
            ));
        }
    }
    problems.extend(describe_survivors(committee));
    problems
}

/// Describes the progress of each member that answers, if `committee` has no quorum. A restore must wait until it has ended.
fn describe_survivors(committee: &CommitteeReports) -> impl Iterator<Item = String> {
    committee.0.iter().filter(|_| !committee.has_quorum()).filter_map(|(id, status)| {
        let ValidatorStatus { round, executed_height, certified_height, archived_height, .. } = status.as_ref()?;
        Some(format!(
            "validator {id} has no quorum; it is at round {round}, executed height {executed_height}, certified height {certified_height} and archived height {archived_height}"
        ))
    })
}

/// Returns how many more members may fail without harm. A member that only f others accuse may be correct.
fn count_spare_faults(committee: &CommitteeReports, size: CommitteeSize) -> usize {
    let height = committee.find_confirmed(|status| status.certified_height.0);
    let is_healthy = |(id, status): &&(ValidatorId, Option<ValidatorStatus>)| {
        count_accusers(committee, *id) < size.weak_quorum()
            && status.as_ref().is_some_and(|status| status.is_ready && !is_lagging(status, height))
    };
    committee.0.iter().filter(is_healthy).count().saturating_sub(size.quorum())
}

/// Describes the buckets of `shard` whose time is ahead of the wall clock because a previous owner's was.
fn describe_inherited_lead(
    shard: ShardId,
    times_ms: &[(BucketId, u64)],
    wall_time_ms: u64,
) -> Option<String> {
    let leads_ms = times_ms.iter().map(|(_, time_ms)| time_ms.saturating_sub(wall_time_ms));
    let leads_ms: Vec<_> = leads_ms.filter(|lead_ms| *lead_ms > MAX_CLOCK_SKEW_MS).collect();
    Some(format!(
        "{} buckets of shard {shard} have inherited a time up to {} s ahead of this machine's clock; their request ids, expiries and holds follow it",
        leads_ms.len(),
        leads_ms.iter().max()? / 1000
    ))
}

pub fn run(arguments: Arguments) -> Result<()> {
    let session = arguments.network.connect_with_governance()?;
    let (client, network) = (&session.client, session.client.network());
    let size = network.committee_size;
    let mut committees = CommitteeReports::fetch_all(client);
    // The first request of a connection precedes the report of this machine's clock.
    if committees
        .iter()
        .flat_map(CommitteeReports::list_statuses)
        .any(|status| status.unconfirmed_clock_jump_ms > 0)
    {
        committees = CommitteeReports::fetch_all(client);
    }
    let inherited_reads: Vec<_> = (network.shards().zip(&committees))
        .map(|(shard, committee)| {
            committee.has_quorum().then(|| client.read_shard(shard, Query::INHERITED_TIMES))
        })
        .collect();
    let view = committees[CONTROL_SHARD.index()]
        .has_quorum()
        .then(|| client.get_control_view().wait().ok())
        .flatten();
    let loads = view.as_ref().map(|view| project_shard_loads(network, view, &[]));

    let mut text = format!("network {:?} ({})\n\n", network.genesis.name, network.id);
    writeln!(
        text,
        "shard   ready  spare faults     height  unarchived       epoch  protocol  buckets   load/s"
    )?;
    let (mut rows, mut problems) = (Vec::new(), Vec::new());
    for ((shard, committee), inherited_read) in network.shards().zip(&committees).zip(inherited_reads) {
        if network.is_retired(shard) {
            writeln!(text, "{:>5}   retired", shard.0)?;
            continue;
        }
        let ready_count = committee.count_ready();
        let height = committee.find_confirmed(|status| status.certified_height.0);
        let epoch = committee.find_confirmed(|status| status.epoch.0);
        let unarchived_block_count =
            height.saturating_sub(committee.find_confirmed(|status| status.archived_height.0));
        let protocol_version = committee.find_confirmed(|status| status.active_protocol.0);
        let spare_fault_count = count_spare_faults(committee, size);
        let owners = view.as_ref().map(|view| &view.ownership.owners);
        let bucket_count = owners.map(|owners| owners.iter().filter(|owner| **owner == shard).count() as u64);
        let load = loads.as_ref().map(|loads| loads[shard.index()]);
        let [buckets_text, load_text] =
            [bucket_count, load].map(|value| value.map_or("?".into(), |value| value.to_string()));
        let ready_text = format!("{ready_count}/{}", size.0);
        writeln!(
            text,
            "{:>5}{ready_text:>8}{spare_fault_count:>14}{height:>11}{unarchived_block_count:>12}{epoch:>12}{protocol_version:>10}{buckets_text:>9}{load_text:>9}",
            shard.0
        )?;
        let ledger_time_ms = committee.find_confirmed(|status| status.ledger_time_ms);
        let lead_ms = ledger_time_ms.saturating_sub(read_wall_clock() / 1000);
        if lead_ms > MAX_CLOCK_SKEW_MS {
            problems.push(format!(
                "the ledger time of shard {shard} is {} s ahead of this machine's clock; expiries and sale openings follow it",
                lead_ms / 1000
            ));
        }
        // Before protocol 4, the read is refused.
        if let Some(Answer::InheritedTimes { times_ms, .. }) =
            inherited_read.and_then(|read| Some(read.wait().ok()?.answer))
        {
            problems.extend(describe_inherited_lead(shard, &times_ms, read_wall_clock() / 1000));
        }
        problems.extend(list_problems(committee));
        rows.push(json!({
            "shard": shard, "ready_count": ready_count, "height": height, "epoch": epoch,
            "bucket_count": bucket_count, "cost_per_s": load, "ledger_time_lead_ms": lead_ms,
            "spare_fault_count": spare_fault_count, "unarchived_block_count": unarchived_block_count,
            "protocol_version": protocol_version,
        }));
    }
    let move_count = view.as_ref().map(|view| view.moves.len());
    if let Some(move_count) = move_count.filter(|count| *count > 0) {
        writeln!(text, "\n{move_count} moves are in progress; see `mojave plan show`")?;
    }
    writeln!(text, "\n{}", problems.join("\n"))?;
    let json =
        json!({ "network": network.id, "shards": rows, "move_count": move_count, "problems": problems });
    session.options.print(text, json)?;
    let failed: Vec<_> = network
        .live_shards()
        .filter(|shard| !committees[shard.index()].has_quorum())
        .map(|shard| shard.0)
        .collect();
    ensure!(failed.is_empty(), "shards {failed:?} have fewer than {} ready validators", size.quorum());
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn inherited_time_is_reported_while_it_is_ahead_by_more_than_the_clock_skew() {
        let times_ms = [(BucketId(1), 104_000), (BucketId(2), 640_000), (BucketId(3), 200_000)];
        let problem = describe_inherited_lead(ShardId(1), &times_ms, 100_000).unwrap();
        assert!(
            problem.starts_with("2 buckets of shard 1 have inherited a time up to 540 s ahead"),
            "{problem}"
        );
        assert_eq!(describe_inherited_lead(ShardId(1), &times_ms, 635_000), None);
    }
}
