//! Checks that the archive has every certified block and every live volume of a shard, the inputs that a restore needs to
//! reach its last block, and all of its newest snapshot.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use mojave_client::Client;
use mojave_crypto::Digest;
use mojave_types::archive::ArchiveRequest;
use mojave_types::{ClientCredential, Height, Query, Retirement, ShardId};
use serde::Serialize;

use crate::archive::Archive;
use crate::archiver::committee::Committee;
use crate::archiver::recovery_point::uses_checkpoints;
use crate::input_check::InputCheck;
use crate::objects::DamagedObject;
use crate::segments::Certificates;
use crate::snapshots::Snapshot;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const INPUT_POLL_INTERVAL: Duration = Duration::from_secs(1);
const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(10);
const MISSING: &str = "missing";

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Gap {
    Blocks {
        first_height: Height,
        last_height: Height,
        cause: String,
    },
    Volume {
        root: Digest,
        cause: String,
    },
    Snapshot {
        cause: String,
    },
    /// The archive has blocks from after a restore or a handover, but not its record.
    Record {
        cause: String,
    },
    /// A restore from the archive alone cannot reach these blocks.
    Inputs {
        first_height: Height,
        last_height: Height,
    },
    /// From this block on, some inputs are of another chain than the archived blocks.
    Fork {
        height: Height,
    },
}

impl fmt::Display for Gap {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Blocks { first_height, last_height, cause } => {
                write!(formatter, "blocks {first_height} to {last_height}: {cause}")
            }
            Self::Volume { root, cause } => write!(formatter, "volume {root}: {cause}"),
            Self::Snapshot { cause } => write!(formatter, "snapshot of all shards: {cause}"),
            Self::Record { cause } => write!(formatter, "record of {cause}"),
            Self::Inputs { first_height, last_height } => write!(
                formatter,
                "inputs of blocks {first_height} to {last_height}: a checkpoint, commit or bucket is missing or damaged, so a restore would lose them"
            ),
            Self::Fork { height } => write!(
                formatter,
                "inputs from block {height} on: some are of another chain, as after a start from old disks"
            ),
        }
    }
}

#[derive(Debug, Serialize)]
pub struct ShardReport {
    pub shard: ShardId,
    pub certified_height: Height,
    /// The last block that a restore from the archive alone reaches. It is `None` for a shard that needs no inputs: one that
    /// has retired, or has not activated protocol 5.
    pub recovery_height: Option<Height>,
    pub is_retired: bool,
    pub volume_count: usize,
    pub gaps: Vec<Gap>,
}

/// Returns the value, or why there is none. It fails if the store does not answer, which proves no gap.
fn classify_result<T>(result: Result<Option<T>>) -> Result<Result<T, String>> {
    match result {
        Err(error) if error.is::<DamagedObject>() => Ok(Err(format!("{error:#}"))),
        result => Ok(result?.ok_or_else(|| MISSING.to_owned())),
    }
}

/// Reads blocks `first_height` to `last_height`, and returns those that it cannot read. `tip_hash` is the hash of the
/// last, if known. It waits for missing ones at the end while `deadline` has not passed.
pub(crate) fn find_block_gaps(
    archive: &Archive,
    shard: ShardId,
    (first_height, last_height): (Height, Height),
    tip_hash: impl Into<Option<Digest>>,
    deadline: Instant,
) -> Result<Vec<Gap>> {
    let (segments, tip_hash) = (archive.get_segments(shard), tip_hash.into());
    let (mut height, mut gaps) = (first_height.max(Height(1)), Vec::new());
    let mut parent = (height == Height(1)).then_some(archive.objects.network.id);
    while height <= last_height {
        let result = segments.read_range(height, Certificates::Verify);
        match classify_result(result.map(|blocks| Some(blocks).filter(|blocks| !blocks.is_empty())))? {
            Ok(blocks) => {
                for header in blocks.iter().map(|block| &block.certificate.header) {
                    let hash = header.compute_hash();
                    let is_linked = parent.replace(hash).is_none_or(|parent| parent == header.parent);
                    if height <= last_height
                        && (!is_linked
                            || height == last_height && tip_hash.is_some_and(|tip_hash| hash != tip_hash))
                    {
                        let cause = "of another chain".to_owned();
                        gaps.push(Gap::Blocks { first_height: height, last_height: height, cause });
                    }
                    height += 1;
                }
            }
            Err(cause) => match segments.find_next_start(height)? {
                None if cause == MISSING && Instant::now() < deadline => std::thread::sleep(POLL_INTERVAL),
                next_start => {
                    let end_height = next_start.unwrap_or(last_height + 1).min(last_height + 1);
                    gaps.push(Gap::Blocks { first_height: height, last_height: end_height - 1, cause });
                    (height, parent) = (end_height, None);
                }
            },
        }
    }
    Ok(gaps)
}

/// Reads every part of the newest snapshot. Returns those that are missing or damaged, and damaged manifests.
pub fn find_snapshot_gaps(archive: &Archive) -> Result<Vec<Gap>> {
    let mut damaged_manifests = Vec::new();
    let snapshot = archive.search_snapshots(&[], &mut damaged_manifests)?;
    let mut causes: Vec<_> = damaged_manifests.iter().map(DamagedObject::to_string).collect();
    for part in snapshot.iter().flat_map(Snapshot::list_parts) {
        causes.extend(classify_result(part.read_bytes(archive).map(Some))?.err());
    }
    Ok(causes.into_iter().map(|cause| Gap::Snapshot { cause }).collect())
}

/// Returns the records that a restore with an older genesis needs, and that the archive has lost.
pub fn find_record_gaps(archive: &Archive) -> Result<Vec<Gap>> {
    let generation = archive.objects.network.get_generation();
    let mut subjects = Vec::from_iter(archive.has_lost_restores()?.then(|| format!("restore {generation}")));
    for header in archive.list_lost_handovers()?.iter().map(|handover| &handover.certificate.header) {
        subjects.push(format!("the handover in block {} of shard {}", header.height, header.shard));
    }
    Ok(subjects.into_iter().map(|subject| Gap::Record { cause: format!("{subject}: {MISSING}") }).collect())
}

/// Returns the roots that f+1 of at least 2f+1 validators name.
fn fetch_live_roots(
    archive: &Archive,
    shard: ShardId,
    credential: Option<ClientCredential>,
    timeout: Duration,
) -> Result<BTreeSet<Digest>> {
    let (network, started_at) = (archive.objects.network.clone(), Instant::now());
    let quorum = network.committee_size.quorum();
    let mut committee = Committee::connect(network, shard, credential, None)?;
    while committee.count_volume_lists() < quorum {
        ensure!(
            started_at.elapsed() < timeout,
            "{} validators of shard {shard} have listed its volumes, but {quorum} are needed; \
             those of earlier releases cannot",
            committee.count_volume_lists()
        );
        committee.send_to_all(ArchiveRequest::GetVolumes);
        committee.collect_backlogs(POLL_INTERVAL)?;
    }
    Ok(committee.list_authentic_roots(&BTreeMap::new()))
}

/// Returns whether a restore of `shard` executes inputs, as f+1 of its validators say.
fn fetch_uses_checkpoints(client: &Client, shard: ShardId) -> Result<bool> {
    let network = client.network();
    if network.genesis.protocol_version.get_config().has_checkpoints {
        return Ok(true);
    }
    let members = network.validators().filter(|id| id.shard == shard);
    let (mut calls, mut answers) =
        (Vec::from_iter(members.map(|id| client.get_validator_status(id))), Vec::new());
    while !calls.is_empty() {
        std::thread::sleep(STATUS_POLL_INTERVAL);
        calls.retain_mut(|call| {
            call.try_take().map(|result| answers.extend(result.iter().map(uses_checkpoints))).is_none()
        });
        let is_confirmed = |value: &bool| {
            answers.iter().filter(|answer| *answer == value).count() >= network.committee_size.weak_quorum()
        };
        if let Some(value) = [true, false].into_iter().find(is_confirmed) {
            return Ok(value);
        }
    }
    anyhow::bail!("too few validators of shard {shard} have reported its protocol version")
}

/// Returns the last block up to `tip_height` that a restore reaches, and adds the gaps of the inputs to `gaps`. It waits for
/// further inputs while `deadline` has not passed.
pub(crate) fn find_recovery_height(
    archive: &Archive,
    shard: ShardId,
    (tip_height, deadline): (Height, Instant),
    gaps: &mut Vec<Gap>,
) -> Result<Height> {
    let mut check = InputCheck::new(archive, shard);
    let mut height = check.find_checkpoint_height(Height(0))?;
    let has_genesis_rows = archive.objects.network.genesis.protocol_version.get_config().has_checkpoints;
    height = height.or(has_genesis_rows.then_some(Height(0)));
    loop {
        height = height.map(|height| check.follow_commits(height, tip_height)).transpose()?;
        if height >= Some(tip_height) {
            break;
        }
        // The archiver may have stored a later checkpoint, and deleted what precedes it.
        match check.find_checkpoint_height(height.map_or(Height(0), |height| height + 1))? {
            Some(checkpoint_height) => height = Some(checkpoint_height),
            None if Instant::now() < deadline => std::thread::sleep(INPUT_POLL_INTERVAL),
            None => break,
        }
    }
    let height = height.unwrap_or_default().min(tip_height);
    gaps.extend(check.fork_height.map(|height| Gap::Fork { height }));
    gaps.extend(
        (height < tip_height).then(|| Gap::Inputs { first_height: height + 1, last_height: tip_height }),
    );
    Ok(height)
}

/// Verifies the volumes and the inputs of `shard`, and its blocks from `first_height`. What was certified before the call has
/// `archiver_timeout` to appear in the archive.
pub fn verify_shard(
    archive: &Archive,
    client: &Client,
    credential: Option<ClientCredential>,
    shard: ShardId,
    first_height: Height,
    archiver_timeout: Duration,
) -> Result<ShardReport> {
    let deadline = Instant::now() + archiver_timeout;
    // The earlier blocks of a copy are in the archive of its source.
    let copied_height = archive.open_source()?.map_or(Height(0), |source| source.get_last_height(shard));
    let first_height = first_height.max(copied_height + 1);
    // The archive has the only copy of its blocks, and its volumes have expired.
    if let Some(&Retirement { height, .. }) = archive.objects.network.find_retirement(shard) {
        let gaps = find_block_gaps(archive, shard, (first_height, height), None, deadline);
        let gaps = archive.confirm_absence(gaps, |gaps| !gaps.is_empty())?;
        return Ok(ShardReport {
            shard,
            certified_height: height,
            recovery_height: None,
            is_retired: true,
            volume_count: 0,
            gaps,
        });
    }
    let answer = client.read_shard(shard, Query::Header).wait().map(|read| read.answer);
    let mojave_types::Answer::Header(tip) = answer.with_context(|| format!("cannot read shard {shard}"))?
    else {
        anyhow::bail!("shard {shard} has not answered with a header")
    };
    let (timeout, uses_checkpoints) =
        (Duration::from_micros(client.get_timeout()), fetch_uses_checkpoints(client, shard)?);
    let roots = fetch_live_roots(archive, shard, credential.clone(), timeout)?;
    let mut volume_gaps = BTreeMap::new();
    for root in &roots {
        let mut result = classify_result(archive.get_volume(*root).check())?;
        while result.as_ref().is_err_and(|cause| cause == MISSING) && Instant::now() < deadline {
            std::thread::sleep(POLL_INTERVAL);
            result = classify_result(archive.get_volume(*root).check())?;
        }
        volume_gaps.extend(result.err().map(|cause| (*root, cause)));
    }
    if !volume_gaps.is_empty() {
        // A volume may have expired during a long check.
        let live_roots = fetch_live_roots(archive, shard, credential, timeout)?;
        volume_gaps.retain(|root, _| live_roots.contains(root));
    }
    let mut gaps = find_block_gaps(archive, shard, (first_height, tip.height), tip.compute_hash(), deadline)?;
    gaps.extend(volume_gaps.into_iter().map(|(root, cause)| Gap::Volume { root, cause }));
    let recovery_height = uses_checkpoints
        .then(|| find_recovery_height(archive, shard, (tip.height, deadline), &mut gaps))
        .transpose()?;
    let gaps = archive.confirm_absence(Ok(gaps), |gaps| !gaps.is_empty())?;
    Ok(ShardReport {
        shard,
        certified_height: tip.height,
        recovery_height,
        is_retired: false,
        volume_count: roots.len(),
        gaps,
    })
}
