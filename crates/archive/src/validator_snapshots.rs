//! Downloads a snapshot from a shard's validators. No header commits to the state, so it accepts what f+1 of them send.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use mojave_crypto::Digest;
use mojave_types::archive::{ArchiveReply, ArchiveRequest, SnapshotChunk, SnapshotRequest};
use mojave_types::volume::{ProvenPages, VolumeKey};
use mojave_types::{ClientCredential, Height, Network, ServerMessage, ShardId, ValidatorId};

use crate::archiver::committee::Committee;

const RESEND_INTERVAL: Duration = Duration::from_secs(1);
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
const HEIGHT_TIMEOUT: Duration = Duration::from_secs(20);

pub struct ValidatorSnapshots {
    committee: Committee,
    shard: ShardId,
    weak_quorum: usize,
}

impl ValidatorSnapshots {
    /// `credential` must be that of an archiver.
    pub fn connect(network: Arc<Network>, shard: ShardId, credential: ClientCredential) -> Result<Self> {
        let weak_quorum = network.committee_size.weak_quorum();
        let mut committee = Committee::connect(network, shard, Some(credential), None)?;
        // After a long stop, a shard takes its next snapshot only once its clocks are confirmed.
        committee.reports_clock = true;
        Ok(Self { committee, shard, weak_quorum })
    }

    /// Repeats `request` until `decide` accepts what `extract` has made of each member's last reply.
    fn collect_replies<Reply, Value>(
        &mut self,
        (request, timeout): (SnapshotRequest, Duration),
        extract: impl Fn(ArchiveReply) -> Option<Reply>,
        decide: impl Fn(&BTreeMap<ValidatorId, Reply>) -> Option<Value>,
    ) -> Result<Value> {
        let (started_at, mut replies) = (Instant::now(), BTreeMap::new());
        while started_at.elapsed() < timeout {
            self.committee.send_to_all(ArchiveRequest::Snapshot(request.clone()));
            let resend_at = Instant::now() + RESEND_INTERVAL;
            let extract_reply = |from, message| {
                let ServerMessage::Archive(reply) = message else { return None };
                Some((from, extract(reply)?))
            };
            while let Some(timeout) = resend_at.checked_duration_since(Instant::now()) {
                replies.extend(self.committee.receive_replies(timeout, extract_reply)?);
                if let Some(value) = decide(&replies) {
                    return Ok(value);
                }
            }
        }
        bail!(
            "no {} validators of shard {} have sent equal answers about a snapshot within {} s; they must run, and have \
             this release",
            self.weak_quorum,
            self.shard,
            timeout.as_secs()
        )
    }

    /// Returns whether f+1 members report a certified block within `STATUS_TIMEOUT`, or `None` if no f+1 agree.
    pub fn has_certified_block(&mut self) -> Result<Option<bool>> {
        let statuses = self.committee.collect_statuses(STATUS_TIMEOUT)?;
        let count_members = |has_block| {
            statuses.values().filter(|status| (status.certified_height > Height(0)) == has_block).count()
        };
        Ok([true, false].into_iter().find(|has_block| count_members(*has_block) >= self.weak_quorum))
    }

    /// Returns whether 2f+1 members report that they are ready within `STATUS_TIMEOUT`.
    pub fn has_quorum(&mut self) -> Result<bool> {
        let statuses = self.committee.collect_statuses(STATUS_TIMEOUT)?;
        Ok(statuses.values().filter(|status| status.is_ready).count() >= 2 * self.weak_quorum - 1)
    }

    /// Returns the newest snapshot from `min_height` on that f+1 members have. If there is none, they start to make one.
    pub fn find_height(&mut self, min_height: Height) -> Result<Option<Height>> {
        let (weak_quorum, started_at) = (self.weak_quorum, Instant::now());
        self.collect_replies(
            (SnapshotRequest::ListHeights { min_height }, HEIGHT_TIMEOUT),
            |reply| {
                let ArchiveReply::SnapshotHeights(heights) = reply else { return None };
                Some(BTreeSet::from_iter(heights))
            },
            |lists| {
                let is_shared = |height: &&Height| {
                    lists.values().filter(|heights| heights.contains(height)).count() >= weak_quorum
                };
                let height =
                    lists.values().flat_map(|heights| heights.range(min_height..)).filter(is_shared).max();
                // One faulty member among the first replies must not hide a snapshot.
                let is_decided = height.is_some()
                    || lists.len()
                        >= if started_at.elapsed() < RESEND_INTERVAL {
                            2 * weak_quorum - 1
                        } else {
                            weak_quorum
                        };
                is_decided.then(|| height.copied())
            },
        )
    }

    /// Returns the rows from `start_key` on of the snapshot at `height`. Each call keeps that snapshot for some minutes.
    pub fn read_chunk(
        &mut self,
        height: Height,
        start_key: &[u8],
        timeout: Duration,
    ) -> Result<SnapshotChunk> {
        let (weak_quorum, expected) = (self.weak_quorum, (height, start_key));
        self.collect_replies(
            (SnapshotRequest::GetChunk { height, start_key: start_key.to_vec() }, timeout),
            |reply| {
                let ArchiveReply::SnapshotChunk { height, start_key, chunk } = reply else { return None };
                ((height, &start_key[..]) == expected).then_some(chunk)
            },
            |chunks| find_shared_chunk(chunks, weak_quorum).cloned(),
        )
    }

    /// Returns the verified pages of at least one index node of a volume, from the one that covers `key`.
    pub fn read_nodes(&mut self, root: Digest, key: VolumeKey) -> Result<Vec<ProvenPages>> {
        self.committee.fetch_nodes(root, key)
    }
}

fn find_shared_chunk(
    chunks: &BTreeMap<ValidatorId, SnapshotChunk>,
    min_count: usize,
) -> Option<&SnapshotChunk> {
    chunks.values().find(|chunk| chunks.values().filter(|other| other == chunk).count() >= min_count)
}

#[cfg(test)]
mod tests {
    use mojave_types::ValidatorIndex;

    use super::*;

    #[test]
    fn chunk_needs_equal_rows_and_an_equal_end_from_enough_members() {
        let create_chunk = |byte, end_key| SnapshotChunk { bytes: vec![byte], end_key };
        let expected = create_chunk(1, Some(vec![2]));
        let replies =
            [create_chunk(9, Some(vec![2])), expected.clone(), create_chunk(1, None), expected.clone()];
        let mut chunks = BTreeMap::new();
        for (index, chunk) in (0..).zip(replies) {
            assert_eq!(find_shared_chunk(&chunks, 2), None);
            chunks.insert(ValidatorId { shard: ShardId(0), index: ValidatorIndex(index) }, chunk);
        }
        assert_eq!(find_shared_chunk(&chunks, 2), Some(&expected));
    }
}
