//! Relates requests and blocks to the moves and faults of a run. Times are milliseconds from its start.

use std::collections::BTreeSet;
use std::ops::Range;

use mojave_node::Behavior;
use mojave_types::{BUCKET_COUNT, BucketId, Micros, Network, Ownership, ShardId, ValidatorId};

use super::samples::TimeSet;
use crate::bench::faults::FaultRecord;
use crate::bench::recording::Recording;
use crate::load::Sample;
use crate::workload::FaultKind;

pub struct Disruptions<'a> {
    pub network: &'a Network,
    pub recording: &'a Recording,
    initial_ownership: Ownership,
    /// Per bucket, the time of each cut and the new owner.
    cuts: Vec<Vec<(u32, ShardId)>>,
    /// Per shard, from the start of each fault to the recovery from it.
    faulted: Vec<Vec<Range<u32>>>,
    moved_buckets: Vec<bool>,
}

impl Recording {
    pub(super) fn get_elapsed_ms(&self, time: Micros) -> u32 {
        (time.saturating_sub(self.started_at) / 1000).try_into().unwrap_or(u32::MAX)
    }
}

impl<'a> Disruptions<'a> {
    pub fn new(network: &'a Network, recording: &'a Recording) -> Self {
        let (mut cuts, mut moved_buckets) = (vec![Vec::new(); BUCKET_COUNT], vec![false; BUCKET_COUNT]);
        for observed in
            recording.chain.list_moves().filter(|observed| observed.route.bucket.index() < BUCKET_COUNT)
        {
            let cut =
                observed.cut_at.map(|time| (recording.get_elapsed_ms(time), observed.route.destination));
            cuts[observed.route.bucket.index()].extend(cut);
            moved_buckets[observed.route.bucket.index()] = true;
        }
        let mut faulted = vec![Vec::new(); network.shard_count()];
        for record in &recording.faults {
            let [start, end] = [record.started_at, record.recovered_at]
                .map(|time| recording.get_elapsed_ms(time.unwrap_or(u64::MAX)));
            for shard in record.validators.iter().map(|id| id.shard).collect::<BTreeSet<_>>() {
                faulted[shard.index()].push(start..end);
            }
        }
        let initial_ownership = network.build_genesis_ownership();
        Self { network, recording, initial_ownership, cuts, faulted, moved_buckets }
    }

    pub fn get_owner(&self, bucket: BucketId, time_ms: u32) -> ShardId {
        let cut = self.cuts[bucket.index()].iter().rfind(|(cut_ms, _)| *cut_ms <= time_ms);
        cut.map_or(self.initial_ownership.get_owner(bucket), |(_, owner)| *owner)
    }

    /// Returns whether a bucket of the request moves at any time in the run.
    pub fn touches_moved_bucket(&self, sample: &Sample) -> bool {
        sample.buckets.iter().any(|bucket| self.moved_buckets[bucket.index()])
    }

    /// Returns whether a shard of the request had a fault between its arrival and its outcome.
    pub fn touches_faulted_shard(&self, sample: &Sample) -> bool {
        sample.buckets.iter().any(|bucket| {
            let mut faults = self.faulted[self.get_owner(*bucket, sample.scheduled_ms).index()].iter();
            faults.any(|fault| fault.start <= sample.get_finished_ms() && sample.scheduled_ms < fault.end)
        })
    }

    /// Returns whether 2f+1 validators of `shard` run, vote and reach each other at `time`.
    fn has_quorum(&self, shard: ShardId, time: Micros) -> bool {
        let is_active = |record: &&FaultRecord| {
            record.started_at.is_some_and(|start| start <= time)
                && record.ended_at.is_none_or(|end| time < end)
        };
        let active: Vec<&FaultRecord> = self.recording.faults.iter().filter(is_active).collect();
        // Validators reach each other if the same partitions list them.
        let mut sides = Vec::new();
        for index in self.network.committee_size.members().iter() {
            let applies = |record: &&FaultRecord| record.validators.contains(&ValidatorId { shard, index });
            let is_silent = |record: &FaultRecord| {
                record.fault.kind.ends_process()
                    || matches!(
                        record.fault.kind,
                        FaultKind::Pause | FaultKind::Byzantine(Behavior::Withhold)
                    )
            };
            if !active.iter().any(|record| applies(record) && is_silent(record)) {
                let partitions = active.iter().filter(|record| record.fault.kind == FaultKind::Partition);
                sides.push(partitions.map(applies).collect::<Vec<bool>>());
            }
        }
        let quorum = self.network.committee_size.quorum();
        sides.iter().any(|side| sides.iter().filter(|other| *other == side).count() >= quorum)
    }

    /// Returns, per shard, the longest time in which it had a quorum and requests without a first certificate,
    /// and no block arrived from it.
    pub fn measure_commit_gaps_ms(&self, waiting_times: &[TimeSet], end_ms: u32) -> Vec<u32> {
        let recording = self.recording;
        let changes: BTreeSet<Micros> = recording
            .faults
            .iter()
            .flat_map(|record| [record.started_at, record.ended_at])
            .flatten()
            .collect();
        let measure_gap = |(shard, waiting_times): (ShardId, &TimeSet)| {
            let blocks = &recording.chain.shards[shard.index()].blocks;
            let mut block_times =
                blocks.iter().map(|block| recording.get_elapsed_ms(block.received_at)).peekable();
            let mut changes = changes.iter().peekable();
            let (mut has_quorum, mut gap_ms, mut max_gap_ms) = (true, 0, 0);
            for time_ms in 0..=end_ms {
                while let Some(time) = changes.next_if(|time| recording.get_elapsed_ms(**time) <= time_ms) {
                    has_quorum = self.has_quorum(shard, *time);
                }
                while block_times.next_if(|block_ms| *block_ms <= time_ms).is_some() {
                    gap_ms = 0;
                }
                gap_ms = if has_quorum && waiting_times.contains(time_ms) { gap_ms + 1 } else { 0 };
                max_gap_ms = max_gap_ms.max(gap_ms);
            }
            max_gap_ms
        };
        self.network.shards().zip(waiting_times).map(measure_gap).collect()
    }
}
