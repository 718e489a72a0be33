//! Answers `mojave restore plan` at the address of one stopped validator.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use mojave_crypto::{Digest, PublicKey, SecretKey, Signature};
use mojave_network::{Endpoint, Event, Peer};
use mojave_types::{Lane, Network, ShardId, ValidatorIndex};

use super::disk::SurvivingDisk;
use crate::progress::lock;
use crate::protocol::{
    HostOutcome, HostReply, HostRequest, MAX_PLAN_BYTES, Plan, ValidatorSummary, compute_plan_message,
    decode_frame, encode_frame,
};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A plan repeats its request at once after each reply, and after 60 s without one.
const PLAN_SILENCE_TIMEOUT: Duration = Duration::from_secs(60);

/// The plan that a host installs. It accepts no second one.
pub struct AcceptedPlan {
    pub plan: Plan,
    pub signer: PublicKey,
    /// Of its JSON.
    pub digest: Digest,
    signature: Signature,
}

/// What the servers of one host share with the thread that installs the plan.
pub struct HostState {
    pub network: Arc<Network>,
    pub plan: OnceLock<AcceptedPlan>,
    pub outcome: OnceLock<HostOutcome>,
    pub is_awaiting_approvals: AtomicBool,
    /// They are not verified.
    pub approvals: Mutex<BTreeMap<ShardId, Vec<(ValidatorIndex, Signature)>>>,
    pub has_all_approvals: AtomicBool,
    pub is_stopping: AtomicBool,
}

pub struct Server {
    pub key: SecretKey,
    /// Of the accepted plan.
    pub approval: OnceLock<Signature>,
    pub nonce: Digest,
    /// It is emptied before the directory is replaced.
    pub disk: Mutex<SurvivingDisk>,
    /// Whether the plan has acknowledged the final outcome.
    pub is_acknowledged: AtomicBool,
    /// Whether a connection that has sent a part of a plan is open, and not silent like that of a suspended process.
    pub is_connected: AtomicBool,
}

impl Server {
    /// Returns whether `plan` was made with this validator's summary.
    pub fn is_in_plan(&self, plan: &Plan) -> bool {
        let manifest = plan.genesis.restores.last().into_iter().flat_map(|restore| &restore.manifest);
        manifest.flat_map(|shard| &shard.nonces).any(|nonce| nonce.value == self.nonce)
    }

    fn verify_plan(&self, host: &HostState, json: &[u8], signature: Signature) -> Result<AcceptedPlan> {
        let (domain, digest) = compute_plan_message(&host.network, json);
        let mut keys = host.network.settings.operator_keys.iter().copied();
        let signer = keys.find(|key| key.verify(&domain, &digest, &signature));
        let signer = signer.context("the plan lacks the signature of the operator's key")?;
        let plan: Plan = serde_json::from_slice(json).context("the plan is from another release")?;
        ensure!(self.is_in_plan(&plan), "the plan was made before this host's `mojave restore` started");
        Ok(AcceptedPlan { plan, signer, digest, signature })
    }

    /// Returns the outcome of the plan with `signature`, and of no other.
    fn accept_plan(&self, host: &HostState, json: &[u8], signature: Signature) -> Result<HostOutcome> {
        let accepted = match host.plan.get() {
            Some(accepted) => accepted,
            None => {
                let plan = self.verify_plan(host, json, signature)?;
                host.plan.get_or_init(|| plan)
            }
        };
        ensure!(accepted.signature == signature, "its host is installing another plan");
        Ok(host.outcome.get().cloned().unwrap_or(match host.is_awaiting_approvals.load(Ordering::Acquire) {
            true => HostOutcome::AwaitingApprovals,
            false => HostOutcome::Running,
        }))
    }

    fn handle_request(&self, host: &HostState, json: &mut Vec<u8>, request: HostRequest) -> HostReply {
        let mut disk = lock(&self.disk);
        match request {
            HostRequest::GetSummary if host.plan.get().is_some() => HostReply::Installing,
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
                HostReply::Received
            }
            HostRequest::Install(signature) => HostReply::Outcome(
                self.accept_plan(host, json, signature)
                    .unwrap_or_else(|error| HostOutcome::Failed(format!("{error:#}"))),
            ),
            HostRequest::Acknowledge => {
                self.is_acknowledged.store(host.outcome.get().is_some(), Ordering::Relaxed);
                HostReply::Received
            }
            HostRequest::GetApproval => HostReply::Approval(self.approval.get().copied()),
            HostRequest::WriteApprovals { shard, mut signatures } => {
                signatures.truncate(host.network.committee_size.0);
                lock(&host.approvals).insert(shard, signatures);
                HostReply::Received
            }
            HostRequest::EndApprovals => {
                host.has_all_approvals.store(host.plan.get().is_some(), Ordering::Release);
                HostReply::Received
            }
        }
    }

    /// Serves until the host stops.
    pub fn serve_requests(&self, host: &HostState, mut endpoint: Endpoint) -> Result<()> {
        let (mut json, mut plan_clients) = (Vec::new(), BTreeMap::new());
        while !host.is_stopping.load(Ordering::Relaxed) {
            let (mut requests, mut closed_clients) = (Vec::new(), Vec::new());
            endpoint.poll(Some(POLL_INTERVAL), &mut |event| match event {
                Event::Frame { from: Peer::Client(client), bytes } => {
                    requests.extend(decode_frame::<HostRequest>(bytes).map(|call| (client, call)));
                }
                Event::Disconnected(Peer::Client(client)) => closed_clients.push(client),
                _ => {}
            })?;
            for (client, (call_id, request)) in requests {
                if endpoint.is_archiver(client) {
                    if matches!(request, HostRequest::WritePlan { .. } | HostRequest::Install(_))
                        || plan_clients.contains_key(&client)
                    {
                        plan_clients.insert(client, Instant::now());
                    }
                    let reply = self.handle_request(host, &mut json, request);
                    endpoint.send(Peer::Client(client), Lane::Data, &encode_frame(call_id, &reply));
                }
            }
            plan_clients.retain(|client, requested_at| {
                !closed_clients.contains(client) && requested_at.elapsed() < PLAN_SILENCE_TIMEOUT
            });
            self.is_connected.store(!plan_clients.is_empty(), Ordering::Relaxed);
            endpoint.flush();
        }
        Ok(())
    }
}
