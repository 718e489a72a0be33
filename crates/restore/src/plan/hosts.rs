//! The plan's connections to the hosts.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use mojave_archive::Archive;
use mojave_crypto::Digest;
use mojave_network::{CallClient, Endpoint, EndpointConfig, Identity, Limits};
use mojave_recovery::{Generations, InputSource};
use mojave_types::archive::ArchiveError;
use mojave_types::checkpoint::{CertifiedCheckpoint, ManifestPage};
use mojave_types::volume::{ProvenPages, VolumeKey};
use mojave_types::{Certificate, ClientCredential, Height, Network, ValidatorId};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use crate::progress::RestoreProgress;
use crate::protocol::{
    HostOutcome, HostReply, HostRequest, Plan, SUMMARY_CALL_ID, ValidatorSummary, compute_plan_message,
    decode_reply, encode_frame,
};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const POLL_TIMEOUT: Duration = Duration::from_secs(5);
/// A survivor may have to hash its checkpoint before it answers.
const CALL_TIMEOUT: Duration = Duration::from_secs(600);
/// How long it waits for the validators that may be missing.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(10);
/// A host that has not answered for this long has ended.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(60);
/// A part of the plan fits in a client's frame.
const PLAN_PART_BYTES: usize = 48 << 10;
/// Far more than any validator keeps. It ends the log of a faulty survivor.
const MAX_LOG_BYTES: u64 = 16 << 30;

pub struct Hosts {
    network: Arc<Network>,
    calls: CallClient<u64, HostReply>,
    next_call_id: AtomicU64,
    /// The validators that take part.
    pub summaries: BTreeMap<ValidatorId, ValidatorSummary>,
}

fn join_ids<'a>(ids: impl IntoIterator<Item = &'a ValidatorId>) -> String {
    ids.into_iter().map(ValidatorId::to_string).collect::<Vec<_>>().join(", ")
}

impl Hosts {
    /// Waits until the hosts of all but `max_missing_count` validators of each committee run `mojave restore`. It asks
    /// none of `excluded_ids`, which count towards f but not towards `max_missing_count`.
    pub fn connect(
        network: &Arc<Network>,
        credential: &ClientCredential,
        (max_missing_count, excluded_ids): (usize, &[ValidatorId]),
        progress: &RestoreProgress,
    ) -> Result<Self> {
        let max_faulty = network.committee_size.max_faulty();
        let count_members = |ids: &[ValidatorId], shard| ids.iter().filter(|id| id.shard == shard).count();
        for id in excluded_ids {
            ensure!(network.get_validator(*id).is_some(), "--exclude names {id}, which is no validator");
            let count = count_members(excluded_ids, id.shard);
            ensure!(
                count <= max_faulty,
                "--exclude names {count} validators of shard {}, but the limit is {max_faulty}",
                id.shard
            );
        }
        let ids = Vec::from_iter(network.live_validators().filter(|id| !excluded_ids.contains(id)));
        let (identity, limits) = (Identity::Client(Some(credential.clone())), Limits::default());
        let endpoint = Endpoint::new(EndpointConfig {
            network: network.clone(),
            identity,
            listener: None,
            emulation: None,
            limits,
        })?;
        let (calls, started_at) = (CallClient::start(endpoint, 0, decode_reply)?, Instant::now());
        let mut summaries = BTreeMap::<_, ValidatorSummary>::new();
        loop {
            let frame = encode_frame(SUMMARY_CALL_ID, &HostRequest::GetSummary);
            let requests = ids.iter().map(|id| (*id, SUMMARY_CALL_ID, frame.clone()));
            let mut running_ids = Vec::new();
            for (id, reply) in calls.call_all(requests, POLL_TIMEOUT) {
                match reply {
                    HostReply::Summary(summary) => _ = summaries.insert(id, *summary),
                    _ => running_ids.push(id),
                }
            }
            let counts = network.count_handovers();
            for summary in summaries.values() {
                summary
                    .handovers
                    .iter()
                    .try_for_each(|handover| network.add_handover(handover).map(drop))
                    .ok();
            }
            // Another host may now answer for an index.
            if network.count_handovers() != counts {
                summaries.clear();
                std::thread::sleep(POLL_INTERVAL);
                continue;
            }
            running_ids.sort_unstable();
            ensure!(
                running_ids.is_empty(),
                "validators are running: {}. Stop all hosts first, or name a faulty member in --exclude",
                join_ids(&running_ids)
            );
            let missing_ids: Vec<_> = ids.iter().copied().filter(|id| !summaries.contains_key(id)).collect();
            let has_enough = |shard| {
                count_members(&missing_ids, shard)
                    <= max_missing_count.min(max_faulty - count_members(excluded_ids, shard))
            };
            if missing_ids.is_empty()
                || started_at.elapsed() >= STRAGGLER_TIMEOUT && network.shards().all(has_enough)
            {
                return Ok(Self {
                    network: network.clone(),
                    calls,
                    next_call_id: (SUMMARY_CALL_ID + 1).into(),
                    summaries,
                });
            }
            progress.set_stage(format!(
                "Waiting for `mojave restore` on the hosts of the validators {}",
                join_ids(&missing_ids)
            ))?;
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    fn call_all<'a>(
        &self,
        ids: impl IntoIterator<Item = &'a ValidatorId>,
        request: &HostRequest,
        timeout: Duration,
    ) -> impl Iterator<Item = (ValidatorId, HostReply)> {
        let call_id = self.next_call_id.fetch_add(1, Ordering::Relaxed);
        let frame = encode_frame(call_id, request);
        self.calls.call_all(Vec::from_iter(ids.into_iter().map(|id| (*id, call_id, frame.clone()))), timeout)
    }

    fn call_one(&self, id: ValidatorId, request: &HostRequest) -> Result<HostReply, ArchiveError> {
        let reply = self.call_all([&id], request, CALL_TIMEOUT).next().map(|(_, reply)| reply);
        reply.ok_or_else(|| {
            ArchiveError::Unreachable(format!(
                "the host of validator {id} has stopped answering; --exclude plans without it"
            ))
        })
    }

    pub fn list_survivors(&self) -> impl Iterator<Item = Survivor<'_>> {
        self.summaries.iter().map(|(id, summary)| Survivor {
            hosts: self,
            id: *id,
            summary,
            log_bytes: 0.into(),
        })
    }

    /// Sends `plan` to every host, and waits for their outcomes. Returns the validators that were not restored, with the cause.
    pub fn install_plan(
        &self,
        plan: &Plan,
        credential: &ClientCredential,
        progress: &RestoreProgress,
    ) -> Result<BTreeMap<ValidatorId, String>> {
        let json = serde_json::to_vec(plan)?;
        let (domain, digest) = compute_plan_message(&self.network, &json);
        let parts = json.chunks(PLAN_PART_BYTES).zip((0..).step_by(PLAN_PART_BYTES));
        let writes = parts.map(|(bytes, offset)| HostRequest::WritePlan { offset, bytes: bytes.to_vec() });
        let mut heard_at: BTreeMap<_, _> = self.summaries.keys().map(|id| (*id, Instant::now())).collect();
        let mut failures = BTreeMap::new();
        let requests = writes.chain([HostRequest::Install(credential.secret_key.sign(&domain, &digest))]);
        for request in requests.chain(std::iter::repeat_with(|| HostRequest::GetOutcome)) {
            let is_poll = matches!(request, HostRequest::GetOutcome);
            let ids = Vec::from_iter(heard_at.keys().copied());
            for (id, reply) in
                self.call_all(&ids, &request, if is_poll { POLL_TIMEOUT } else { SILENCE_TIMEOUT })
            {
                match reply {
                    HostReply::Outcome(HostOutcome::Restored) if is_poll => _ = heard_at.remove(&id),
                    HostReply::Outcome(HostOutcome::Failed(cause)) => {
                        heard_at.remove(&id);
                        failures.insert(id, cause);
                    }
                    _ => _ = heard_at.insert(id, Instant::now()),
                }
            }
            let silent = heard_at.extract_if(.., |_, time| time.elapsed() >= SILENCE_TIMEOUT);
            failures.extend(silent.map(|(id, _)| (id, "its host has stopped answering".to_owned())));
            if heard_at.is_empty() {
                return Ok(failures);
            }
            if is_poll {
                progress.set_stage(format!(
                    "Waiting for the replay of the validators {}",
                    join_ids(heard_at.keys())
                ))?;
                std::thread::sleep(POLL_INTERVAL);
            }
        }
        bail!("the polls never end")
    }
}

/// What one validator's host has left. A reply of the wrong kind counts as a lack of the data.
pub struct Survivor<'a> {
    hosts: &'a Hosts,
    pub id: ValidatorId,
    pub summary: &'a ValidatorSummary,
    /// What it has sent of its log since the first record.
    log_bytes: AtomicU64,
}

impl Survivor<'_> {
    /// Returns whether it has a certified block that contradicts `archive`, as after a start of all hosts from old disks.
    pub fn has_fork(&self, generations: &Generations, archive: &Archive) -> Result<bool> {
        let Some(last) = &self.summary.certificate else { return Ok(false) };
        let height = archive.find_last_height(self.id.shard)?.min(last.header.height);
        let archived =
            crate::entry_replay::blocks::read_blocks(archive, self.id.shard, height.max(Height(1)))?;
        let Some(archived) = archived.first().map(|block| block.certificate.header.compute_id()) else {
            return Ok(false);
        };
        let is_contradiction = |certificate: &Certificate| {
            let header = &certificate.header;
            let hash = if header.height == archived.height { header.compute_hash() } else { header.parent };
            header.shard == archived.shard
                && (archived.height..=archived.height + 1).contains(&header.height)
                && hash != archived.header_hash
                && generations.verify_certificate(certificate, &mut ChaCha20Rng::from_seed(rand::random()))
        };
        Ok(self.read_certificates(archived.height)?.first().is_some_and(is_contradiction))
    }

    fn read_records(&self, request: &HostRequest) -> Result<Vec<Vec<u8>>, ArchiveError> {
        let HostReply::Records(records) = self.hosts.call_one(self.id, request)? else {
            return Ok(Vec::new());
        };
        Ok(records)
    }

    /// Returns some of its stored blocks from `first_height` on, with any gaps. They may lack their entries.
    pub fn read_blocks(&self, first_height: Height) -> Result<Vec<Vec<u8>>, ArchiveError> {
        self.read_records(&HostRequest::GetBlocks { first_height })
    }

    pub fn read_certificates(&self, first_height: Height) -> Result<Vec<Certificate>, ArchiveError> {
        let reply = self.hosts.call_one(self.id, &HostRequest::GetCertificates { first_height })?;
        Ok(if let HostReply::Certificates(certificates) = reply { certificates } else { Vec::new() })
    }

    pub fn read_volume_nodes(&self, root: Digest, key: VolumeKey) -> Result<Vec<ProvenPages>, ArchiveError> {
        let reply = self.hosts.call_one(self.id, &HostRequest::GetVolumeNodes { root, key })?;
        Ok(if let HostReply::VolumeNodes(nodes) = reply { nodes } else { Vec::new() })
    }
}

impl InputSource for Survivor<'_> {
    fn list_checkpoints(&self) -> Result<Vec<CertifiedCheckpoint>, ArchiveError> {
        Ok(self.summary.disk.iter().filter_map(|disk| disk.checkpoint.clone()).collect())
    }

    fn read_manifest_page(&self, root: Digest, index: usize) -> Result<Option<ManifestPage>, ArchiveError> {
        let reply = self.hosts.call_one(self.id, &HostRequest::GetPage { root, index: index as u64 })?;
        Ok(if let HostReply::Page(page) = reply { page } else { None })
    }

    fn read_chunk(&self, root: Digest, index: usize) -> Result<Option<Vec<u8>>, ArchiveError> {
        let reply = self.hosts.call_one(self.id, &HostRequest::GetChunk { root, index: index as u64 })?;
        Ok(if let HostReply::Chunk(bytes) = reply { bytes } else { None })
    }

    fn read_log_records(&self, generation: usize, first_index: usize) -> Result<Vec<Vec<u8>>, ArchiveError> {
        let log_bytes = if first_index == 0 { 0 } else { self.log_bytes.load(Ordering::Relaxed) };
        if log_bytes > MAX_LOG_BYTES
            || self.summary.disk.as_ref().is_none_or(|disk| disk.generation != generation as u64)
        {
            return Ok(Vec::new());
        }
        let records = self.read_records(&HostRequest::GetLogRecords { first_index: first_index as u64 })?;
        // Each reply counts as a megabyte at least, so that tiny ones end too.
        let size_bytes = records.iter().map(Vec::len).sum::<usize>().max(1 << 20);
        self.log_bytes.store(log_bytes + size_bytes as u64, Ordering::Relaxed);
        Ok(records)
    }
}
