//! Chooses the validators of a source that scan each bucket of a plan, and that its destination asks first.

use mojave_types::{CommitteeSize, MAX_STAGGERED_EXPORT_COUNT, ValidatorSet};

/// The links of f+1 validators carry this much in about the time that the others need for their flush.
const MAX_UNSHARED_BYTES: u64 = 8 << 20;

/// Returns f+1 validators for each bucket, whose estimated sizes are `sizes_bytes`. A small plan gets the first `eligible`
/// ones, which flush first. A large one is divided among all of `eligible`, so that none scans or sends every bucket.
pub fn choose_exporters(
    size: CommitteeSize,
    eligible: ValidatorSet,
    sizes_bytes: &[u64],
) -> Vec<ValidatorSet> {
    let (mut candidates, others): (Vec<_>, Vec<_>) =
        size.members().iter().partition(|index| eligible.contains(*index));
    candidates.extend(others.into_iter().take(size.weak_quorum().saturating_sub(candidates.len())));
    let is_shared = sizes_bytes.len() > MAX_STAGGERED_EXPORT_COUNT
        || sizes_bytes.iter().sum::<u64>() > MAX_UNSHARED_BYTES;
    let choose_from = |index: usize| {
        let offset = if is_shared { index % candidates.len() } else { 0 };
        candidates.iter().copied().cycle().skip(offset).take(size.weak_quorum()).collect()
    };
    (0..sizes_bytes.len()).map(choose_from).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const SIZE: CommitteeSize = CommitteeSize(10);
    const ELIGIBLE: ValidatorSet = ValidatorSet(0b11_1011_1010);

    #[test]
    fn small_plan_and_single_bucket_have_the_first_eligible_exporters() {
        for sizes_bytes in [&[1000; 32][..], &[3 << 30]] {
            let sets = choose_exporters(SIZE, ELIGIBLE, sizes_bytes);
            assert_eq!(sets, vec![ValidatorSet(0b11_1010); sizes_bytes.len()]);
        }
        assert_eq!(choose_exporters(SIZE, ValidatorSet(0b10_0000), &[1]), [ValidatorSet(0b10_0111)]);
    }

    #[test]
    fn large_plan_is_divided_evenly_among_the_eligible_validators() {
        for sizes_bytes in [&[1000; 35][..], &[2 << 20; 7]] {
            let sets = choose_exporters(SIZE, ELIGIBLE, sizes_bytes);
            assert!(sets.iter().all(|set| set.len() == 4 && set.is_subset(ELIGIBLE)));
            for index in ELIGIBLE.iter() {
                assert_eq!(sets.iter().filter(|set| set.contains(index)).count(), sizes_bytes.len() * 4 / 7);
            }
        }
    }
}
