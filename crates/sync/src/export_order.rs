//! The order in which a committee flushes and scans a snapshot that moves export.
//!
//! A move waits for only f+1 validators. If all started at once, the whole quorum of a hot shard would be slowed by work
//! that most of it need not do (journal/decisions/move-latency.md).

use mojave_types::{CommitteeSize, Micros, ValidatorIndex, ValidatorSet};

/// Returns how long validator `index` waits before it flushes. The first f+1 `eligible` validators do not wait. The others
/// follow in turn, from `backup_delay` to twice that, and attest too if one of the first has not.
pub fn compute_flush_delay(
    size: CommitteeSize,
    index: ValidatorIndex,
    eligible: ValidatorSet,
    backup_delay: Micros,
) -> Micros {
    let get_order = |member: ValidatorIndex| (!eligible.contains(member), member);
    let rank = size.members().iter().filter(|member| get_order(*member) < get_order(index)).count();
    rank.checked_sub(size.weak_quorum()).map_or(0, |backup_rank| {
        let backup_count = size.0 - size.weak_quorum();
        backup_delay.saturating_add(backup_delay / backup_count as Micros * backup_rank as Micros)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_eligible_validators_flush_at_once_and_the_others_in_turn() {
        let (size, eligible) = (CommitteeSize(10), ValidatorSet(0b11_1111_1010));
        let delays = size.members().iter().map(|index| compute_flush_delay(size, index, eligible, 60));
        assert_eq!(delays.collect::<Vec<_>>(), [100, 0, 110, 0, 0, 0, 60, 70, 80, 90]);
    }
}
