//! Checks that the archive has every certified block and every live volume of a shard, and all of its newest snapshot.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use mojave_client::Client;
use mojave_crypto::Digest;
use mojave_types::archive::ArchiveRequest;
use mojave_types::{ClientCredential, Height, Query, ShardId};
use serde::Serialize;

use crate::archive::Archive;
use crate::archiver::committee::Committee;
use crate::objects::DamagedObject;
use crate::segments::Certificates;
use crate::snapshots::Snapshot;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const VOLUME_LIST_TIMEOUT: Duration = Duration::from_secs(10);
const MISSING: &str = "missing";

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Gap {
    Blocks { first_height: Height, last_height: Height, cause: String },
    Volume { root: Digest, cause: String },
    Snapshot { cause: String },
}

impl fmt::Display for Gap {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Blocks { first_height, last_height, cause } => {
                write!(formatter, "blocks {first_height} to {last_height}: {cause}")
            }
            Self::Volume { root, cause } => write!(formatter, "volume {root}: {cause}"),
            Self::Snapshot { cause } => write!(formatter, "snapshot of all shards: {cause}"),
        }
    }
}

#[derive(Debug, Serialize)]
pub struct ShardReport {
    pub shard: ShardId,
    pub certified_height: Height,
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
/// last. It waits for missing ones at the end while `deadline` has not passed.
pub(crate) fn find_block_gaps(
    archive: &Archive,
    shard: ShardId,
    (first_height, last_height): (Height, Height),
    tip_hash: Digest,
    deadline: Instant,
) -> Result<Vec<Gap>> {
    let segments = archive.get_segments(shard);
    let (mut height, mut gaps) = (first_height.max(Height(1)), Vec::new());
    let mut parent = (height == Height(1)).then_some(archive.objects.network.id);
    while height <= last_height {
        let result = segments.read_range(height, Certificates::Verify);
        match classify_result(result.map(|blocks| Some(blocks).filter(|blocks| !blocks.is_empty())))? {
            Ok(blocks) => {
                for header in blocks.iter().map(|block| &block.certificate.header) {
                    let hash = header.compute_hash();
                    let is_linked = parent.replace(hash).is_none_or(|parent| parent == header.parent);
                    if height <= last_height && (!is_linked || height == last_height && hash != tip_hash) {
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

/// Returns the roots that f+1 of at least 2f+1 validators name.
fn fetch_live_roots(
    archive: &Archive,
    shard: ShardId,
    credential: Option<ClientCredential>,
) -> Result<BTreeSet<Digest>> {
    let (network, started_at) = (archive.objects.network.clone(), Instant::now());
    let quorum = network.committee_size.quorum();
    let mut committee = Committee::connect(network, shard, credential, None)?;
    while committee.count_volume_lists() < quorum {
        ensure!(
            started_at.elapsed() < VOLUME_LIST_TIMEOUT,
            "{} validators of shard {shard} have listed its volumes, but {quorum} are needed; \
             those of earlier releases cannot",
            committee.count_volume_lists()
        );
        committee.send_to_all(ArchiveRequest::GetVolumes);
        committee.collect_backlogs(POLL_INTERVAL)?;
    }
    Ok(committee.list_authentic_roots(&BTreeMap::new()))
}

/// Verifies the volumes of `shard`, and its blocks from `first_height`. What was certified before the call has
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
    let answer = client.read_shard(shard, Query::Header).wait().map(|read| read.answer);
    let mojave_types::Answer::Header(tip) = answer.with_context(|| format!("cannot read shard {shard}"))?
    else {
        anyhow::bail!("shard {shard} has not answered with a header")
    };
    let roots = fetch_live_roots(archive, shard, credential.clone())?;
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
        let live_roots = fetch_live_roots(archive, shard, credential)?;
        volume_gaps.retain(|root, _| live_roots.contains(root));
    }
    let mut gaps = find_block_gaps(archive, shard, (first_height, tip.height), tip.compute_hash(), deadline)?;
    gaps.extend(volume_gaps.into_iter().map(|(root, cause)| Gap::Volume { root, cause }));
    let gaps = archive.confirm_absence(Ok(gaps), |gaps| !gaps.is_empty())?;
    Ok(ShardReport { shard, certified_height: tip.height, volume_count: roots.len(), gaps })
}
