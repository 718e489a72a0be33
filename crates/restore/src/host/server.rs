//! Answers `mojave restore plan` at the address of one stopped validator.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result};
use mojave_crypto::{Digest, Signature};
use mojave_network::{Endpoint, Event, Peer};
use mojave_types::{Lane, Network};

use super::disk::SurvivingDisk;
use crate::progress::{RestoreProgress, lock};
use crate::protocol::{
    HostOutcome, HostReply, HostRequest, MAX_PLAN_BYTES, Plan, ValidatorSummary, compute_plan_message,
    decode_frame, encode_frame,
};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// What the servers of one host share with the thread that installs the plan.
pub struct HostState<'a> {
    pub network: Arc<Network>,
    pub progress: &'a RestoreProgress,
    pub plan: OnceLock<Plan>,
    pub outcome: OnceLock<HostOutcome>,
    pub is_stopping: AtomicBool,
}

pub struct Server {
    pub nonce: Digest,
    /// It is emptied before the directory is replaced.
    pub disk: Mutex<SurvivingDisk>,
    /// Whether the plan has received the final outcome.
    pub has_reported: AtomicBool,
}

impl Server {
    fn accept_plan(&self, host: &HostState<'_>, json: &[u8], signature: &Signature) -> Result<()> {
        let (domain, digest) = compute_plan_message(&host.network, json);
        let is_signed =
            host.network.settings.operator_keys.iter().any(|key| key.verify(&domain, &digest, signature));
        anyhow::ensure!(is_signed, "the plan lacks the signature of the operator's key");
        let plan: Plan = serde_json::from_slice(json).context("the plan is from another release")?;
        let manifest = plan.genesis.restores.last().into_iter().flat_map(|restore| &restore.manifest);
        let is_fresh = manifest.flat_map(|shard| &shard.nonces).any(|nonce| nonce.value == self.nonce);
        anyhow::ensure!(is_fresh, "the plan was made before this host's `mojave restore` started");
        host.plan.get_or_init(|| plan);
        Ok(())
    }

    fn handle_request(&self, host: &HostState<'_>, json: &mut Vec<u8>, request: HostRequest) -> HostReply {
        let describe_outcome = || {
            let text = [host.progress.get_stage(), host.progress.describe_detail()].join(" ");
            HostReply::Outcome(host.outcome.get().cloned().unwrap_or(HostOutcome::Running(text)))
        };
        let mut disk = lock(&self.disk);
        match request {
            HostRequest::GetSummary => HostReply::Summary(Box::new(ValidatorSummary {
                nonce: self.nonce,
                generation: (host.network.get_generation() as u64, host.network.compute_generation_id()),
                disk: disk.summarize(),
                certificate: disk.read_last_certificate(),
                handovers: host.network.iter_handovers(&[]).cloned().collect(),
            })),
            HostRequest::GetPage { root, index } => {
                HostReply::Page(disk.find_rows(root).and_then(|rows| rows.manifest.get_page(index as usize)))
            }
            HostRequest::GetChunk { root, index } => {
                HostReply::Chunk(disk.find_rows(root).and_then(|rows| rows.read_chunk(index as usize)))
            }
            HostRequest::GetLogRecords { first_index } => {
                HostReply::Records(disk.read_log_records(first_index as usize))
            }
            HostRequest::GetBlocks { first_height } => HostReply::Records(disk.read_blocks(first_height)),
            HostRequest::GetCertificates { first_height } => {
                HostReply::Certificates(disk.read_certificates(first_height))
            }
            HostRequest::GetVolumeNodes { root, key } => {
                HostReply::VolumeNodes(disk.read_volume_nodes(root, key))
            }
            HostRequest::WritePlan { offset, bytes } => {
                json.truncate((offset as usize).min(MAX_PLAN_BYTES));
                json.extend(bytes);
                describe_outcome()
            }
            HostRequest::Install(signature) => match self.accept_plan(host, json, &signature) {
                Ok(()) => describe_outcome(),
                Err(error) => HostReply::Outcome(HostOutcome::Failed(format!("{error:#}"))),
            },
            HostRequest::GetOutcome => {
                self.has_reported.store(host.outcome.get().is_some(), Ordering::Relaxed);
                describe_outcome()
            }
        }
    }

    /// Serves until the host stops.
    pub fn serve_requests(&self, host: &HostState<'_>, mut endpoint: Endpoint) -> Result<()> {
        let mut json = Vec::new();
        while !host.is_stopping.load(Ordering::Relaxed) {
            let mut requests = Vec::new();
            endpoint.poll(Some(POLL_INTERVAL), &mut |event| {
                if let Event::Frame { from: Peer::Client(client), bytes } = event {
                    requests.extend(decode_frame::<HostRequest>(bytes).map(|call| (client, call)));
                }
            })?;
            for (client, (call_id, request)) in requests {
                if endpoint.is_archiver(client) {
                    let reply = self.handle_request(host, &mut json, request);
                    endpoint.send(Peer::Client(client), Lane::Data, &encode_frame(call_id, &reply));
                }
            }
            endpoint.flush();
        }
        Ok(())
    }
}
