//! The text and the exit status of a plan.

use anyhow::{Result, ensure};
use mojave_restore::{PlanReport, PlannedShard};

use crate::standard_output::format_time;

fn describe_shard(report: &PlannedShard) -> Vec<String> {
    let PlannedShard { shard, height, checkpoint_height, known_height, .. } = *report;
    let time = format_time(report.ledger_time_ms);
    let mut lines = vec![format!(
        "Shard {shard}: the last block recovered is {height}, of {time}; replayed from block {checkpoint_height}"
    )];
    if known_height > height {
        let cause = match report.is_blocked {
            true => "depends on a block that another shard has lost",
            false => {
                "needs a commit or a bucket that is missing or damaged in the archive, and that no survivor has"
            }
        };
        lines.push(format!(
            "  discards blocks {} to {known_height}: block {} {cause}",
            height + 1,
            height + 1
        ));
    }
    lines.extend(
        report
            .missing_volumes
            .iter()
            .map(|root| format!("  volume {root} is lost, so resends of its requests get no outcome")),
    );
    lines
}

pub fn describe_plan(report: &PlanReport) -> String {
    let mut lines: Vec<_> = report.shards.iter().flat_map(describe_shard).collect();
    lines.extend(report.forked_validators.iter().map(|id| {
        format!("Validator {id} has certified blocks that contradict the archive. The restore keeps the archive's, and discards those.")
    }));
    if let Some(path) = &report.discarded_requests_path {
        lines.push(format!(
            "{} lists {} discarded requests, and {} discarded later hops of requests.",
            path.display(),
            report.discarded_request_count,
            report.discarded_receipt_count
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
