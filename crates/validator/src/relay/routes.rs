//! Which validators relay which segments. A validator relays to the one with its own index on the other shard.
//!
//! The result depends on executed blocks alone, so the validators of a shard agree on it without a message. Where they
//! do not, as after a restart, a backup or a pull delivers the segments.

use std::ops::Range;

use mojave_types::{
    BlockHeader, CommitteeSize, Height, ProtocolConfig, SegmentRun, ShardId, ValidatorIndex, ValidatorSet,
};

/// Relayers change this often in ledger time. With fixed ones, a slow round would have all its bundles in a few vertices.
const ROTATION_INTERVAL_MS: u64 = 128;

/// Consecutive segments of one block on one channel, with their relayers.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Part {
    pub sequences: Range<u64>,
    pub size_bytes: usize,
    pub primary: ValidatorIndex,
    pub backup: ValidatorIndex,
}

pub(super) struct Routes {
    shard: ShardId,
    size: CommitteeSize,
    /// The reliable validators of each shard, with the height of the newest header in its executed bundles.
    eligible: Vec<(Height, ValidatorSet)>,
}

impl Routes {
    pub fn new(shard: ShardId, size: CommitteeSize, shard_count: usize) -> Self {
        Self { shard, size, eligible: vec![(Height(0), size.members()); shard_count] }
    }

    /// Notes the eligible set in a certified header of another shard. Any validator can order an old bundle again.
    pub fn observe_header(&mut self, header: &BlockHeader) {
        // A bundle with a record is valid whatever shard it names.
        if let Some(newest) = self.eligible.get_mut(header.shard.index())
            && newest.0 <= header.height
        {
            *newest = (header.height, header.eligible);
        }
    }

    /// Returns at least two validators that both shards find reliable.
    fn list_preferred(&self, peer: ShardId, eligible: ValidatorSet) -> ValidatorSet {
        // Only f+1 are eligible after a stall of the whole shard, and relaying everything would keep their links full.
        let widen =
            |set: ValidatorSet| if set.len() > self.size.weak_quorum() { set } else { self.size.members() };
        let common = ValidatorSet(widen(eligible).0 & widen(self.eligible[peer.index()].1).0);
        if common.len() >= 2 { common } else { self.size.members() }
    }

    /// Returns the `preferred` validators in the order of their turns, which `shift` rotates.
    fn list_turns(preferred: ValidatorSet, shift: u64) -> impl Iterator<Item = ValidatorIndex> {
        let count = preferred.len();
        let first_position = count - (shift % count as u64) as usize;
        // Neighbors tend to fail together, so turns alternate between the two halves of the committee.
        (0..count).filter_map(move |turn| {
            preferred.iter().nth((first_position + turn / 2 + turn % 2 * count.div_ceil(2)) % count)
        })
    }

    /// Ranks how likely two validators are to fail together. Only a pull would then deliver their part, about five commits later.
    ///
    /// Consecutive indexes go to the sites in turn. A committee that survives the loss of a site has at least four sites, and with
    /// more than five, few members share one. Operators also tend to restart neighbors together.
    fn estimate_shared_risk(&self, first: ValidatorIndex, second: ValidatorIndex) -> u8 {
        match first.0.abs_diff(second.0) {
            _ if self.size.max_faulty() < 2 => 0,
            distance if distance.is_multiple_of(4) || distance.is_multiple_of(5) => 2,
            distance => u8::from(distance == 1),
        }
    }

    fn compute_rotating_shift(&self, peer: ShardId, rotation: u64) -> u64 {
        rotation.wrapping_add(u64::from(peer.0) + 3 * u64::from(self.shard.0))
    }

    /// Returns how many validators precede `index` in repairing the channel with `peer`.
    pub fn compute_rank(
        &self,
        index: ValidatorIndex,
        peer: ShardId,
        eligible: ValidatorSet,
        rotation: u64,
    ) -> usize {
        let preferred = self.list_preferred(peer, eligible);
        Self::list_turns(preferred, self.compute_rotating_shift(peer, rotation))
            .position(|other| other == index)
            .unwrap_or(preferred.len() + index.index())
    }

    /// Returns the validator that pushes an acknowledgement for the block with `header`, which sends `peer` no segment.
    pub fn choose_acknowledger(&self, header: &BlockHeader, peer: ShardId) -> Option<ValidatorIndex> {
        let preferred = self.list_preferred(peer, header.eligible);
        Self::list_turns(preferred, self.compute_rotating_shift(peer, header.height.0)).next()
    }

    /// Divides the `run` that the block with `header` has sent to `peer` among the relayers.
    pub fn plan_parts(
        &self,
        header: &BlockHeader,
        (peer, run): &(ShardId, SegmentRun),
        protocol: &ProtocolConfig,
    ) -> Vec<Part> {
        let preferred = self.list_preferred(*peer, header.eligible);
        // All sources rotate together, which gives each author of the destination equally many of them.
        let (first_shift, part_count) = if protocol.has_early_relay {
            let rotation = header.ledger_time_ms / ROTATION_INTERVAL_MS;
            (rotation + u64::from(peer.0) + u64::from(self.shard.0), preferred.len().min(run.segments.len()))
        } else {
            (self.compute_rotating_shift(*peer, header.height.0), 1)
        };
        let create_part = |number: usize| {
            let [start, end] = [number, number + 1].map(|number| number * run.segments.len() / part_count);
            // A stride of 3 keeps the parts of neighboring shards apart.
            let stride = if preferred.len().is_multiple_of(3) { 1 } else { 3 };
            let mut turns = Self::list_turns(preferred, first_shift.wrapping_add(stride * number as u64));
            let primary = turns.next()?;
            Some(Part {
                sequences: run.first_sequence + start as u64..run.first_sequence + end as u64,
                size_bytes: run.segments[start..end].iter().map(Vec::len).sum(),
                primary,
                backup: turns.min_by_key(|backup| self.estimate_shared_risk(primary, *backup))?,
            })
        };
        (0..part_count).filter_map(create_part).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use mojave_types::ProtocolVersion;

    use super::*;

    fn plan_parts(source: u16, eligible: ValidatorSet, segment_count: usize) -> Vec<Part> {
        let run = SegmentRun {
            first_sequence: 5,
            segments: vec![vec![0; 10]; segment_count],
            ..Default::default()
        };
        let header = BlockHeader { eligible, ..BlockHeader::default() };
        let routes = Routes::new(ShardId(source), CommitteeSize(10), 17);
        routes.plan_parts(&header, &(ShardId(0), run), ProtocolVersion::LATEST.get_config())
    }

    #[test]
    fn parts_cover_the_run_and_have_distinct_eligible_relayers() {
        for (eligible_count, segment_count) in (5..=10).flat_map(|count| (1..30).map(move |n| (count, n))) {
            let eligible = ValidatorSet(ValidatorSet::full(eligible_count).0 << (10 - eligible_count));
            let parts = plan_parts(3, eligible, segment_count);
            let sequences = parts.iter().flat_map(|part| part.sequences.clone());
            assert!(sequences.eq(5..5 + segment_count as u64));
            let primaries: BTreeSet<_> = parts.iter().map(|part| part.primary).collect();
            assert_eq!(primaries.len(), segment_count.min(eligible_count));
            for Part { primary, backup, .. } in parts {
                assert!(primary != backup && eligible.contains(primary) && eligible.contains(backup));
            }
        }
    }

    #[test]
    fn relayers_of_a_part_are_in_different_ones_of_four_or_five_sites() {
        let eligible_sets = (0..1 << 10).map(ValidatorSet).filter(|eligible| eligible.len() >= 5);
        for Part { primary, backup, .. } in eligible_sets.flat_map(|eligible| plan_parts(3, eligible, 10)) {
            assert!(
                [4, 5].iter().all(|count| primary.0 % count != backup.0 % count),
                "{primary} and {backup}"
            );
        }
    }

    #[test]
    fn replayed_header_restores_no_older_eligible_set() {
        let (mut routes, members) = (Routes::new(ShardId(1), CommitteeSize(10), 2), ValidatorSet::full(10));
        let [older, newer] =
            [(5, ValidatorSet::full(5)), (6, ValidatorSet(members.0 & !1))].map(|(height, eligible)| {
                BlockHeader { height: Height(height), eligible, ..BlockHeader::default() }
            });
        [&older, &newer, &older].into_iter().for_each(|header| routes.observe_header(header));
        assert_eq!(routes.list_preferred(ShardId(0), members), newer.eligible);
    }

    #[test]
    fn sixteen_sources_give_each_of_eight_authors_two_bundles() {
        let mut counts = BTreeMap::new();
        for source in 1..=16 {
            *counts.entry(plan_parts(source, ValidatorSet::full(8), 1)[0].primary).or_insert(0) += 1;
        }
        assert_eq!(counts.into_values().collect::<Vec<_>>(), [2; 8]);
    }
}
