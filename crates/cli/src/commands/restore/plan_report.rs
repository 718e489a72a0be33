//! The text and the exit status of a plan.

use std::ops::RangeInclusive;

use anyhow::{Result, ensure};
use mojave_restore::{PlanReport, PlannedShard};
use mojave_types::{Height, Value};

use crate::standard_output::format_time;

fn describe_heights(heights: &RangeInclusive<Height>) -> String {
    format!("blocks {} to {}", heights.start(), heights.end())
}

fn describe_shard(report: &PlannedShard) -> Vec<String> {
    let PlannedShard { shard, height, checkpoint_height, known_height, .. } = *report;
    let time = format_time(report.ledger_time_ms);
    let mut lines = vec![match report.is_retired {
        true => format!("Shard {shard}: retired, and kept up to block {height}"),
        false => format!(
            "Shard {shard}: the last block recovered is {height}, of {time}; replayed from block {checkpoint_height}"
        ),
    }];
    if !report.is_linked {
        lines.push(format!("  no source links block {checkpoint_height} to the archived blocks before it, so they may be of two chains"));
    }
    if known_height > height {
        let cause = match report.is_blocked {
            true => "depends on a block that another shard has lost",
            false => {
                "needs a commit or a bucket that is missing or damaged in the archive, and that no survivor has"
            }
        };
        lines.push(format!(
            "  discards {}: block {} {cause}",
            describe_heights(&(height + 1..=known_height)),
            height + 1
        ));
        if report.has_dependent_checkpoint && !report.is_blocked {
            lines.push(
                "  cannot use a later checkpoint, which depends on a block that another shard has lost"
                    .to_owned(),
            );
        }
    }
    if report.has_fork {
        let blocks = report.fork_heights.as_ref().map_or("blocks".to_owned(), describe_heights);
        lines.push(format!(
            "  discards {blocks} of a second chain, as validators certify after a start from old disks"
        ));
    }
    if report.first_provable_height > Height(1) {
        lines.push(format!(
            "  the proofs of the blocks before {} no longer verify, since the archive has a gap there",
            report.first_provable_height
        ));
    }
    let describe_handover =
        |height| format!("  undoes the handover in block {height}, so the former members return");
    lines.extend(report.undone_handovers.iter().map(describe_handover));
    let describe_unlisted = |heights| {
        format!(
            "  cannot list the requests of the discarded {}, which no source has",
            describe_heights(heights)
        )
    };
    lines.extend(report.unlisted_heights.iter().map(describe_unlisted));
    let remedy = match report.is_retired {
        true => "; if a disk of this shard is left, repeat the restore with its host before the start",
        false => "",
    };
    let describe_missing = |heights| {
        format!("  the archive keeps a gap at {}, which no survivor has{remedy}", describe_heights(heights))
    };
    lines.extend(report.missing_heights.iter().map(describe_missing));
    lines.extend(
        report
            .missing_volumes
            .iter()
            .map(|root| format!("  volume {root} is lost, so resends of its requests get no outcome")),
    );
    lines
}

/// Describes what concerns all shards.
fn describe_cut(report: &PlanReport) -> Vec<String> {
    let mut lines = Vec::from_iter(report.forked_validators.iter().map(|id| {
        format!("Validator {id} has certified blocks that contradict the archive. The restore keeps the archive's, and discards those.")
    }));
    let start_time_ms = report.shards.iter().map(|shard| shard.checkpoint_time_ms).max().unwrap_or(0);
    let has_fork = report.shards.iter().any(|shard| shard.has_fork);
    if report.shards.len() > 1 && start_time_ms > 0 && has_fork && !report.has_verified_channels {
        lines.push(format!(
            "The replay starts as late as {}. Of what a shard has received from a second chain before that and before protocol 6, it checks only the totals.",
            format_time(start_time_ms)
        ));
    }
    lines.extend(report.forked_channel.map(|[recipient, sender]| {
        format!("In the longest cut, shard {recipient} has received from a second chain of shard {sender}. Only --allow-imbalance keeps that cut.")
    }));
    if report.missing_value != Value::default() {
        lines.push(format!(
            "The longest cut has money {} and {} tickets in flight but on no channel. Only --allow-imbalance keeps that cut.",
            report.missing_value.money.cast_signed(),
            report.missing_value.tickets.cast_signed()
        ));
    }
    lines.extend(report.undone_proposals.iter().map(|number| {
        format!("The restore discards proposal {number}, so the keys and settings that it has replaced are valid again. Repeat it after the start.")
    }));
    if report.undone_restore_count > 0 {
        lines.push("No block was certified after the last restore in genesis.json, so its cut does not limit this one.".to_owned());
    }
    lines
}

pub fn describe_plan(report: &PlanReport) -> String {
    let mut lines: Vec<_> =
        report.shards.iter().flat_map(describe_shard).chain(describe_cut(report)).collect();
    if let Some(path) = &report.discarded_requests_path {
        lines.push(format!(
            "{} lists {} discarded requests, and {} discarded later hops of requests.",
            path.display(),
            report.discarded_request_count,
            report.discarded_receipt_count
        ));
    }
    if let Some(path) = &report.receipts_path {
        lines.push(format!(
            "{} lists the requests that are in transit. One that had ended in a lost block may now end differently.",
            path.display()
        ));
    }
    let Some(generation_id) = &report.generation_id else { return lines.join("\n") };
    let uncertain: Vec<_> = report
        .shards
        .iter()
        .filter(|shard| shard.may_have_later_blocks)
        .map(|shard| shard.shard.to_string())
        .collect();
    if !uncertain.is_empty() {
        lines.push(format!(
            "The shards {} have fewer than f+1 intact disks, so the plan cannot rule out the loss of later settled payments. Resend \
             the requests since their last recovered blocks.",
            uncertain.join(", ")
        ));
    }
    lines.extend(
        report
            .unrestored_validators
            .iter()
            .map(|(id, cause)| format!("Validator {id} is not restored: {cause}")),
    );
    if report.is_restored {
        lines.push(format!(
            "Restored. Restore {} has the id {generation_id}. Back up the new genesis.json, and give it to every service and client.",
            report.generation
        ));
    }
    lines.join("\n")
}

pub fn require_complete_rehearsal(report: &PlanReport, max_discarded_block_count: u64) -> Result<()> {
    let block_count = report.discarded_block_count;
    ensure!(
        block_count <= max_discarded_block_count,
        "a restore from the archive alone would discard {block_count} archived blocks"
    );
    let volume_count: usize = report.shards.iter().map(|shard| shard.missing_volumes.len()).sum();
    ensure!(volume_count == 0, "a restore from the archive alone would lack {volume_count} volumes");
    Ok(())
}

pub fn require_restored(report: &PlanReport) -> Result<()> {
    let block_count = report.discarded_block_count;
    ensure!(
        report.generation_id.is_some(),
        "nothing was restored, because that would discard {block_count} blocks; run `mojave restore` on every host that still has a \
         disk, or accept the loss with --max-discarded-blocks {block_count}"
    );
    ensure!(
        report.is_restored,
        "the validators {} are not restored; remove the cause, run `mojave restore` on all hosts again, and then the plan with this \
         genesis.json",
        Vec::from_iter(report.unrestored_validators.keys().map(String::as_str)).join(", ")
    );
    Ok(())
}
