//! `mojave restore --nonces`, for an archive from before protocol 5.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use mojave_node::deployment::RestoreNonces;
use mojave_restore::PlanOptions;
use mojave_restore::entry_replay::{
    ProgressSink, REPLAY_DEFECT, ReplayStart, Report, RestoreOptions, ShardReport, restore_host,
};
use mojave_testbed::Progress;

use super::Arguments;
use crate::standard_output::{format_time, print_result};
use crate::terminal::Terminal;

pub fn describe_start(start: &ReplayStart) -> Vec<String> {
    let origin = start.snapshot_time_ms.map_or(
        if start.is_from_validators { "the validators' state" } else { "genesis" }.to_owned(),
        |time_ms| format!("the snapshot of {}", format_time(time_ms)),
    );
    start.snapshot_errors.iter().cloned().chain([format!("Replayed from {origin}")]).collect()
}

/// Shows the progress of `replay`, which can be repeated after an interruption at any step.
pub fn run_replay<T>(replay: impl FnOnce(ProgressSink<'_>) -> Result<T>) -> Result<T> {
    mojave_node::raise_file_limit();
    let terminal = Terminal::open()?;
    terminal.show_stage("Replaying the archive");
    replay(&|text| {
        terminal.show_detail(text);
        terminal.interrupt.require_unset()
    })
}

fn describe_shard(
    report: &ShardReport,
    &Report { required_intact_count, has_replay_defect, limiting_restore, .. }: &Report,
) -> Vec<String> {
    let ShardReport {
        shard, height, ledger_time_ms, archived_height, known_height, unreadable_height, ..
    } = *report;
    let time = format_time(ledger_time_ms);
    let mut lines = vec![format!("Shard {shard}: the last block recovered is {height}, of {time}")];
    if archived_height > height {
        let cause = match unreadable_height.filter(|unreadable| *unreadable == height + 1) {
            Some(unreadable) => format!("block {unreadable} is missing or damaged in the archive"),
            None if report.needs_execution => format!(
                "block {} has an operation or a proposal of protocol 5, which only `mojave restore plan` reproduces, from a checkpoint in the archive or on any host",
                height + 1
            ),
            None if let Some(number) = limiting_restore => format!(
                "restore {number} in genesis.json ends before them; to keep them, undo it on all hosts, and restore again"
            ),
            None if has_replay_defect => format!("block {} is archived, but {REPLAY_DEFECT}", height + 1),
            None => format!("block {} depends on a block that another shard has lost", height + 1),
        };
        lines.push(format!("  discards blocks {} to {archived_height}: {cause}", height + 1));
    }
    if known_height > archived_height {
        lines.push(format!(
            "  discards blocks {} to {known_height}: this host has them, but the archive does not",
            archived_height + 1
        ));
    }
    if report.may_have_later_blocks {
        lines.push(format!(
            "  cannot rule out the loss of certified blocks after {known_height}: that takes {required_intact_count} \
             intact data directories of the shard, and this host has {}",
            report.intact_validators.len()
        ));
    }
    lines
}

fn describe_report(report: &Report) -> String {
    let mut lines = describe_start(&report.start);
    lines.extend(report.start.describe_untrusted_snapshot());
    lines.extend(report.shards.iter().flat_map(|shard| describe_shard(shard, report)));
    if report.shards.iter().any(|shard| shard.may_have_later_blocks) {
        lines.push(
            "Unless all hosts together have enough intact directories and name no later block, settled payments may be \
             lost. Resend the requests since the last recovered block."
                .into(),
        );
    }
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
    if report.is_restored {
        let Report { generation, generation_id, receipt_count, .. } = report;
        lines.push(format!("Receipts in transit, which the first new blocks deliver: {receipt_count}"));
        lines.push(format!(
            "Restored. Restore {generation} has the id {generation_id}, which must be equal on all hosts."
        ));
    }
    lines.join("\n")
}

pub(super) fn run(arguments: &Arguments, nonces_path: &Path, options: PlanOptions) -> Result<()> {
    let read_nonces = || RestoreNonces::parse(&encoding_rs::UTF_8.decode(&std::fs::read(nonces_path)?).0);
    let PlanOptions { directory, archive, archived_restores, max_discarded_block_count, .. } = options;
    let options = RestoreOptions {
        nonces: read_nonces()
            .with_context(|| format!("cannot read nonces from {}", nonces_path.display()))?,
        snapshot_signer: arguments.snapshot_signer,
        archive,
        directory,
        archived_restores,
        max_discarded_block_count,
    };
    let report = run_replay(|show_progress| restore_host(&options, show_progress))?;
    print_result(if arguments.json {
        serde_json::to_string_pretty(&report)?
    } else {
        describe_report(&report)
    })?;
    let block_count = report.discarded_block_count;
    ensure!(
        report.is_restored,
        "nothing was restored, because that would discard {block_count} blocks; let the archiver store the missing ones from \
         any validator that has them, or accept the loss with --max-discarded-blocks {block_count}"
    );
    Ok(())
}
