//! The plan's connections to the hosts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};
use mojave_crypto::{Digest, Signature};
use mojave_recovery::{CertificatePage, InputSource, SourceTip};
use mojave_types::archive::ArchiveError;
use mojave_types::checkpoint::{CertifiedCheckpoint, ManifestPage};
use mojave_types::volume::{ProvenPages, VolumeKey};
use mojave_types::{ClientCredential, Height, Network, ShardId, ValidatorId};

use crate::host_calls::HostCalls;
use crate::other_members::OtherMembers;
use crate::progress::{RestoreProgress, lock};
use crate::protocol::{HostOutcome, HostReply, HostRequest, Plan, ValidatorSummary, compute_plan_message};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// How long after the last new host it waits for the validators that may be missing, and for [`OtherMembers`].
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(10);
/// A part of the plan fits in a client's frame.
const PLAN_PART_BYTES: usize = 48 << 10;
/// Far more than any validator keeps. It ends the log of a faulty survivor.
const MAX_LOG_BYTES: u64 = 16 << 30;

/// The validators whose hosts have checked the plan or failed, each with its approval.
type Approvals = Mutex<BTreeMap<ValidatorId, Option<Signature>>>;

pub struct Hosts<'a> {
    network: Arc<Network>,
    calls: HostCalls<'a>,
    /// The validators that take part.
    pub summaries: BTreeMap<ValidatorId, ValidatorSummary>,
    other_members: Vec<OtherMembers<'a>>,
    /// The shards of which enough validators take part.
    pub complete_shards: BTreeSet<ShardId>,
}

fn join_ids<'a>(ids: impl IntoIterator<Item = &'a ValidatorId>) -> String {
    ids.into_iter().map(ValidatorId::to_string).collect::<Vec<_>>().join(", ")
}

fn describe_wait(missing_ids: &[ValidatorId], foreign_ids: &BTreeSet<ValidatorId>) -> String {
    if missing_ids.is_empty() {
        return "Waiting briefly for the hosts of former and approved members".to_owned();
    }
    let stage =
        format!("Waiting for `mojave restore` on the hosts of the validators {}", join_ids(missing_ids));
    match foreign_ids.is_empty() {
        true => stage,
        false => format!(
            "{stage}. Those of {} have another network id or release. After a failed drill, give them this genesis.json and \
             delete their data directories",
            join_ids(foreign_ids)
        ),
    }
}

impl<'a> Hosts<'a> {
    /// Waits until the hosts of all but `max_missing_count` validators of each committee run `mojave restore`. It asks
    /// none of `excluded_ids`, which count towards f but not towards `max_missing_count`. It goes on without enough hosts of
    /// `optional_shards`. These include `retired_shards`, whose validators may keep running.
    pub fn connect(
        network: &Arc<Network>,
        credential: &ClientCredential,
        (max_missing_count, excluded_ids): (usize, &[ValidatorId]),
        (optional_shards, retired_shards): (&BTreeSet<ShardId>, &BTreeSet<ShardId>),
        progress: &'a RestoreProgress,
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
        let (calls, mut last_arrival_at) =
            (HostCalls::connect(network, credential, progress)?, Instant::now());
        let mut other_members = OtherMembers::connect_all(network, &ids, credential, progress)?;
        let mut summaries = BTreeMap::<_, ValidatorSummary>::new();
        loop {
            let (replies, other_replies) = std::thread::scope(|scope| {
                let threads = Vec::from_iter(
                    other_members.iter().map(|group| scope.spawn(|| group.calls.poll_summaries(&group.ids))),
                );
                (
                    calls.poll_summaries(&ids),
                    Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap_or_default())),
                )
            });
            let all_replies = replies.iter().chain(other_replies.iter().flatten());
            let outdated = all_replies.filter(|(_, reply)| matches!(reply, HostReply::OutdatedSummary(_)));
            let outdated_ids = BTreeSet::from_iter(outdated.map(|(id, _)| id));
            ensure!(
                outdated_ids.is_empty(),
                "the hosts of the validators {} run `mojave restore` of release 0.2.0. Install this release there, and run it again",
                join_ids(outdated_ids)
            );
            for (group, replies) in other_members.iter_mut().zip(other_replies) {
                for (id, reply) in replies {
                    if let HostReply::Summary(summary) = reply
                        && group.add_summary(id, *summary)
                    {
                        last_arrival_at = Instant::now();
                    }
                }
            }
            let (mut running_ids, mut installing_ids) = (BTreeSet::new(), BTreeSet::new());
            for (id, reply) in replies {
                match reply {
                    HostReply::Summary(summary) => {
                        if summaries.insert(id, *summary).is_none() {
                            last_arrival_at = Instant::now();
                        }
                    }
                    HostReply::Installing => _ = installing_ids.insert(id),
                    _ if retired_shards.contains(&id.shard) => {}
                    _ => _ = running_ids.insert(id),
                }
            }
            let counts = network.count_handovers();
            for summary in
                summaries.values().chain(other_members.iter().flat_map(|group| group.summaries.values()))
            {
                summary
                    .handovers
                    .iter()
                    .try_for_each(|handover| network.add_handover(handover).map(drop))
                    .ok();
            }
            // Another host may now answer for an index.
            if network.count_handovers() != counts {
                summaries.clear();
                other_members = OtherMembers::connect_all(network, &ids, credential, progress)?;
                std::thread::sleep(POLL_INTERVAL);
                continue;
            }
            ensure!(
                installing_ids.is_empty(),
                "the hosts of the validators {} are installing an earlier plan. Once they have ended, run `mojave restore` on all hosts again, and then the plan",
                join_ids(&installing_ids)
            );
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
            let has_others = other_members.iter().all(|group| group.summaries.len() == group.ids.len());
            let complete_shards =
                BTreeSet::from_iter(network.live_shards().filter(|shard| has_enough(*shard)));
            let is_ready = |shard| complete_shards.contains(&shard) || optional_shards.contains(&shard);
            if missing_ids.is_empty() && has_others
                || last_arrival_at.elapsed() >= STRAGGLER_TIMEOUT && network.live_shards().all(is_ready)
            {
                return Ok(Self {
                    network: network.clone(),
                    calls,
                    summaries,
                    other_members,
                    complete_shards,
                });
            }
            progress.set_stage(describe_wait(&missing_ids, &calls.list_foreign_validators()))?;
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    pub fn list_survivors(&self) -> impl Iterator<Item = Survivor<'_>> {
        let others = self.other_members.iter().map(|group| (&group.calls, &group.summaries));
        [(&self.calls, &self.summaries)].into_iter().chain(others).flat_map(|(calls, summaries)| {
            summaries.iter().map(move |(id, summary)| Survivor {
                calls,
                id: *id,
                summary,
                log_bytes: 0.into(),
            })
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
        let (json, signature) = (&json[..], credential.secret_key.sign(&domain, &digest));
        let approvals = &Approvals::default();
        let install = move |id| {
            let result = self.install_on_host(id, (json, signature), approvals);
            lock(approvals).entry(id).or_default();
            result
        };
        std::thread::scope(|scope| {
            let start_thread = |&id| (id, scope.spawn(move || install(id)));
            let mut threads = BTreeMap::from_iter(self.summaries.keys().map(start_thread));
            let mut failures = BTreeMap::new();
            loop {
                for (id, thread) in threads.extract_if(.., |_, thread| thread.is_finished()) {
                    let result = thread.join().map_err(|_| anyhow!("a call has panicked"))?;
                    failures.extend(result.err().map(|error| (id, format!("{error:#}"))));
                }
                if threads.is_empty() {
                    return progress.require_active().map(|()| failures);
                }
                let ids = join_ids(threads.keys());
                progress.set_stage(format!("Waiting for the replay of the validators {ids}"))?;
                std::thread::sleep(POLL_INTERVAL);
            }
        })
    }

    /// Sends the approvals to the host of `id`, if those of all hosts are known. Returns whether it has.
    fn send_approvals(&self, id: ValidatorId, approvals: &Approvals) -> Result<bool> {
        let approvals = lock(approvals).clone();
        if approvals.len() < self.summaries.len() {
            return Ok(false);
        }
        for shard in self.network.shards() {
            let members = approvals.iter().filter(|(id, _)| id.shard == shard);
            let signatures = members.filter_map(|(id, signature)| Some((id.index, (*signature)?))).collect();
            self.calls.call_host(id, &HostRequest::WriteApprovals { shard, signatures })?;
        }
        self.calls.call_host(id, &HostRequest::EndApprovals).map(|_| true)
    }

    fn install_on_host(
        &self,
        id: ValidatorId,
        (json, signature): (&[u8], Signature),
        approvals: &Approvals,
    ) -> Result<()> {
        for (bytes, offset) in json.chunks(PLAN_PART_BYTES).zip((0..).step_by(PLAN_PART_BYTES)) {
            self.calls.call_host(id, &HostRequest::WritePlan { offset, bytes: bytes.to_vec() })?;
        }
        let mut has_sent_approvals = false;
        let result = loop {
            let HostReply::Outcome(outcome) = self.calls.call_host(id, &HostRequest::Install(signature))?
            else {
                bail!("its host has sent no outcome")
            };
            if !matches!(outcome, HostOutcome::Running) && !lock(approvals).contains_key(&id) {
                let reply = self.calls.call_host(id, &HostRequest::GetApproval)?;
                let approval = if let HostReply::Approval(approval) = reply { approval } else { None };
                lock(approvals).insert(id, approval);
            }
            match outcome {
                HostOutcome::Running => {}
                HostOutcome::AwaitingApprovals => {
                    has_sent_approvals = has_sent_approvals || self.send_approvals(id, approvals)?;
                }
                HostOutcome::Restored => break Ok(()),
                HostOutcome::Failed(cause) => break Err(anyhow!(cause)),
            }
            std::thread::sleep(POLL_INTERVAL);
        };
        self.calls.notify_host(id, &HostRequest::Acknowledge);
        result
    }
}

/// What one validator's host has left. A reply of the wrong kind counts as a lack of the data.
pub struct Survivor<'a> {
    calls: &'a HostCalls<'a>,
    pub id: ValidatorId,
    pub summary: &'a ValidatorSummary,
    /// What it has sent of its log since the first record.
    log_bytes: AtomicU64,
}

impl Survivor<'_> {
    fn call_host(&self, request: &HostRequest) -> Result<HostReply, ArchiveError> {
        self.calls
            .call_host(self.id, request)
            .map_err(|error| ArchiveError::Unreachable(format!("{error:#}")))
    }

    fn read_records(&self, request: &HostRequest) -> Result<Vec<Vec<u8>>, ArchiveError> {
        let HostReply::Records(records) = self.call_host(request)? else {
            return Ok(Vec::new());
        };
        Ok(records)
    }

    /// Returns some of its stored blocks from `first_height` on, with any gaps. They may lack their entries.
    pub fn read_blocks(&self, first_height: Height) -> Result<Vec<Vec<u8>>, ArchiveError> {
        self.read_records(&HostRequest::GetBlocks { first_height })
    }

    pub fn read_volume_nodes(&self, root: Digest, key: VolumeKey) -> Result<Vec<ProvenPages>, ArchiveError> {
        let reply = self.call_host(&HostRequest::GetVolumeNodes { root, key })?;
        Ok(if let HostReply::VolumeNodes(nodes) = reply { nodes } else { Vec::new() })
    }
}

impl InputSource for Survivor<'_> {
    fn read_tip(&self) -> Result<SourceTip, ArchiveError> {
        Ok(SourceTip { certificate: self.summary.certificate.clone(), ..SourceTip::default() })
    }

    fn read_certificates(&self, first_height: Height) -> Result<CertificatePage, ArchiveError> {
        let reply = self.call_host(&HostRequest::GetCertificates { first_height })?;
        let certificates =
            if let HostReply::Certificates(certificates) = reply { certificates } else { Vec::new() };
        Ok(CertificatePage::from_survivor(certificates))
    }

    fn list_checkpoints(&self) -> Result<Vec<CertifiedCheckpoint>, ArchiveError> {
        Ok(self.summary.disk.iter().filter_map(|disk| disk.checkpoint.clone()).collect())
    }

    fn read_manifest_page(&self, root: Digest, index: usize) -> Result<Option<ManifestPage>, ArchiveError> {
        let reply = self.call_host(&HostRequest::GetPage { root, index: index as u64 })?;
        Ok(if let HostReply::Page(page) = reply { page } else { None })
    }

    fn read_chunk(&self, root: Digest, index: usize) -> Result<Option<Vec<u8>>, ArchiveError> {
        let reply = self.call_host(&HostRequest::GetChunk { root, index: index as u64 })?;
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
