//! The gateway's and the indexer's `/ready` and `/metrics`.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use mojave_indexer::IndexReader;
use mojave_monitor::{Report, build_routes};

use crate::access::Authentication;
use crate::services::{LAG_REPORT_TIMEOUT, Services};

/// A probe must get its answer even while the database hangs.
const DATABASE_TIMEOUT: Duration = Duration::from_secs(2);

/// What the process is for.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Role {
    /// It is ready without history, since a load balancer would otherwise stop all payments for a slow index.
    #[default]
    Gateway,
    Indexer,
}

/// They say nothing about the ledger's contents, and a load balancer sends neither a token nor a known host name.
pub fn is_probe_path(path: &str) -> bool {
    matches!(path, "/health" | "/ready")
}

/// Returns why history is not served.
async fn report_index(services: &Services, report: &mut Report) -> Option<String> {
    let status = tokio::time::timeout(DATABASE_TIMEOUT, services.query_index(IndexReader::get_status)).await;
    let help = "1 if the index database answers, and its chain is not broken.";
    report.set_gauge("index_readable", help, vec![], matches!(status, Ok(Ok(_))));
    let Ok(Ok(status)) = status else {
        return Some("the index database does not answer, or has a broken chain".to_owned());
    };
    let lags = services.monitor.measure_lags(&status.shards, Duration::MAX, Duration::ZERO).await;
    for (index, (shard, lag)) in status.shards.iter().zip(lags).enumerate() {
        let labels = vec![("shard", index.to_string())];
        report.set_gauge(
            "indexed_height",
            "The newest indexed block.",
            labels.clone(),
            shard.height.0 as f64,
        );
        report.set_gauge(
            "index_lag_seconds",
            "The most that the index can be behind.",
            labels,
            lag.as_secs_f64(),
        );
    }
    report.set_gauge(
        "index_gaps",
        "Ranges of blocks that the index lacks for good.",
        vec![],
        status.gaps.len() as f64,
    );
    let result = services.require_current_index_within(&status.shards, LAG_REPORT_TIMEOUT).await;
    result.err().map(|error| error.into_message())
}

async fn build_report(services: Arc<Services>, role: Role, authentication: Authentication) -> Report {
    let mut report = services.status.build_report();
    services.call_counts.add_to_report(&mut report);
    let quorums = services.monitor.list_quorums().await;
    for (shard, has_quorum) in quorums
        .iter()
        .enumerate()
        .filter(|(index, _)| !services.client.network().is_retired(mojave_types::ShardId(*index as u16)))
    {
        let labels = vec![("shard", shard.to_string())];
        report.set_gauge(
            "shard_has_quorum",
            "1 if a quorum of the shard answers this process.",
            labels,
            *has_quorum,
        );
    }
    for (shard, count) in services.monitor.get_spare_fault_counts() {
        let help = "How many further validators of the shard may fail. It is absent while no quorum answers.";
        report.set_gauge("shard_spare_faults", help, vec![("shard", shard.to_string())], count as f64);
    }
    // One shard's outage is every gateway's, and they must go on serving the other shards.
    if !quorums.contains(&true) {
        report
            .problems
            .push("no shard answers; check the credential, the network and the validators".to_owned());
    }
    report.problems.extend(services.monitor.find_genesis_mismatch());
    if !authentication.admits_callers() {
        report.problems.push("--token-file is unusable or empty".to_owned());
    }
    services.monitor.traffic.add_metrics(&mut report);
    let help = "Requests of busy accounts that wait for their turn.";
    report.set_gauge("queued_requests", help, vec![], services.admission.count_queued() as f64);
    if services.has_index() {
        let problem = report_index(&services, &mut report).await;
        report.set_gauge(
            "history_ready",
            "1 if the index answers and is current.",
            vec![],
            problem.is_none(),
        );
        report.problems.extend(problem.filter(|_| role == Role::Indexer));
    }
    report
}

pub fn build_monitor_routes(services: Arc<Services>, role: Role, authentication: Authentication) -> Router {
    let name = if role == Role::Indexer { "indexer" } else { "gateway" };
    build_routes(name, move || build_report(services.clone(), role, authentication.clone()))
}
