//! The network's identity and its health.

use std::time::SystemTime;

use axum::Json;
use mojave_types::{self as types, CONTROL_SHARD, Handover, Query};
use serde::Serialize;
use utoipa::ToSchema;

use crate::error::ErrorResponses;
use crate::overview::Overview;
use crate::services::State;
use crate::text::{AccountId, Digest, Encoded};

#[derive(Serialize, ToSchema)]
pub struct Network {
    /// The hash of `genesis`. Compare it with an id that you got from somewhere else.
    network_id: Digest,
    name: String,
    registrar: AccountId,
    fee_account: AccountId,
    fee_bps: u16,
    genesis: Encoded,
    /// The buckets whose ledger time is ahead of the gateway's clock. It is empty unless a clock is or was wrong.
    ledger_leads: Vec<LedgerLead>,
    /// The restores in the gateway's genesis.json, oldest first. The network id does not cover them.
    restores: Vec<Restore>,
    /// The hash of the record with which each shard has started after the last restore. It is empty until a restore with a manifest.
    committee_records: Vec<Digest>,
    /// An encoded `Handover` for each committee that has ended since the last restore, each shard's in order. They verify by themselves.
    handovers: Vec<Encoded>,
    /// An encoded `SignedProposal` for each shard that has been added, in order, with its approvals. The SDKs of 0.2.0 use it.
    shard_additions: Vec<Encoded>,
    /// The same proposals, each with the signatures by which a current committee states that the ledger has applied it. It lacks
    /// those for which no committee has answered yet.
    applied_additions: Vec<Encoded>,
    /// The gateway's clock, in milliseconds since the Unix epoch.
    time_ms: u64,
    /// The certificate of a recent block, whose ledger time shows a caller's clock to be slow.
    newest_certificate: Option<Encoded>,
}

/// The last block that a restore has kept of each shard. Certificates of later blocks of earlier generations are invalid.
#[derive(Serialize, ToSchema)]
pub struct Restore {
    heights: Vec<u64>,
    /// The ledger times of those blocks. It is empty for a restore of the release with protocol 3.
    shard_times_ms: Vec<u64>,
}

/// The request ids of accounts in `buckets` should have `time_ms`, or the ledger time of `certificate` if that is earlier.
#[derive(Serialize, ToSchema)]
pub struct LedgerLead {
    certificate: Encoded,
    time_ms: u64,
    buckets: Vec<u16>,
}

/// Returns whether the known governance has every shard that the committee which `handover` ends has added.
///
/// An SDK accepts no shard from a committee whose end it has seen, so it must get the additions with the handover.
fn has_earlier_additions(network: &types::Network, handover: &Handover) -> bool {
    let header = &handover.certificate.header;
    header.shard != CONTROL_SHARD
        || header.height <= network.get_governance_height()
        || network.genesis.handovers.iter().any(|listed| listed.certificate.header == *header)
}

/// Read the network's identity
///
/// It answers without any validator. The gateway's health check is `/ready`.
#[utoipa::path(get, path = "/v1/network", tag = "network",
    responses((status = OK, description = "The network", body = Network), ErrorResponses))]
pub async fn get_network(services: State) -> Json<Network> {
    let network = services.client.network();
    if !network.iter_handovers(&[]).all(|handover| has_earlier_additions(network, handover)) {
        tokio::select! {
            biased;
            _ = services.monitor.wait_for_outage(CONTROL_SHARD) => {}
            result = async { services.client.read(Query::GOVERNANCE).await } => {
                result.iter().for_each(|read| services.client.adopt_governance(read));
            }
        }
    }
    let applied_additions = services.applied_additions.list_additions(&services.client).await;
    let handovers = network.iter_handovers(&[]).filter(|handover| has_earlier_additions(network, handover));
    let handovers = handovers.map(Encoded::new).collect();
    let (genesis, governance) = (&network.genesis, network.get_known_governance());
    let leads = services.monitor.leads.list_certified().into_iter().map(|certified| LedgerLead {
        certificate: Encoded::new(&certified.certificate),
        time_ms: certified.lead.ledger_time_ms,
        buckets: certified.lead.buckets.iter().map(|bucket| bucket.0).collect(),
    });
    let restores = genesis.restores.iter().map(|restore| Restore {
        heights: restore.heights.iter().map(|height| height.0).collect(),
        shard_times_ms: restore.shard_times_ms.clone(),
    });
    Json(Network {
        network_id: Digest(network.id),
        name: genesis.name.clone(),
        registrar: AccountId(governance.settings.registrar),
        fee_account: AccountId(genesis.fee_account),
        fee_bps: governance.settings.parameters.fee_bps,
        genesis: Encoded::new(genesis),
        handovers,
        shard_additions: governance.additions.iter().map(Encoded::new).collect(),
        applied_additions: applied_additions.iter().map(Encoded::new).collect(),
        time_ms: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64,
        newest_certificate: services.monitor.newest_certificate.get().as_ref().map(Encoded::new),
        ledger_leads: leads.collect(),
        restores: restores.collect(),
        committee_records: network
            .shards()
            .filter(|shard| !network.is_added_shard(*shard))
            .filter_map(|shard| network.get_first_term(shard).record_hash)
            .map(Digest)
            .collect(),
    })
}

/// Read what the dashboard shows
///
/// All callers share one sample per second. Rates and latencies cover the time since the previous sample.
#[utoipa::path(get, path = "/v1/overview", tag = "network",
    responses((status = OK, description = "The newest sample", body = Overview), ErrorResponses))]
pub async fn get_overview(services: State) -> Json<Overview> {
    Json(services.monitor.build_overview().await)
}
