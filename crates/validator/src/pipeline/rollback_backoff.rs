//! How long a validator executes only decided commits after a rollback.
//!
//! Faulty validators may try to cause rollbacks with their own messages: a leader reveals its certificate to a few
//! validators only, and the anchor omits their vertices. If they also withhold their signatures, the shard certifies
//! nothing until those validators have replayed their commits. So rollbacks must stay rare however they are timed.

/// After the first rollback this many commits wait for their decision. It doubles with each further one.
const FIRST_PAUSE_COMMITS: u64 = 64;
const MAX_PAUSE_COMMITS: u64 = 1 << 14;
/// The pause halves for this many commits after its end.
const HALF_LIFE_COMMITS: u64 = 1 << 12;

#[derive(Default)]
pub(crate) struct RollbackBackoff {
    pause_commits: u64,
    /// The decided commits since the last rollback.
    commit_count: u64,
}

impl RollbackBackoff {
    pub fn is_paused(&self) -> bool {
        self.commit_count < self.pause_commits
    }

    pub fn record_commit(&mut self) {
        self.commit_count += 1;
    }

    pub fn record_rollback(&mut self) {
        let unpaused_count = std::mem::take(&mut self.commit_count).saturating_sub(self.pause_commits);
        let remainder = self.pause_commits >> (unpaused_count / HALF_LIFE_COMMITS).min(63);
        self.pause_commits = (2 * remainder).clamp(FIRST_PAUSE_COMMITS, MAX_PAUSE_COMMITS);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the rollbacks in a million commits, if each follows `confirmed_count` confirmed tentative commits.
    fn count_rollbacks(backoff: &mut RollbackBackoff, confirmed_count: u64) -> u64 {
        let (mut rollback_count, mut tentative_count) = (0, 0);
        for _ in 0..1_000_000 {
            tentative_count += u64::from(!backoff.is_paused());
            if tentative_count > confirmed_count {
                backoff.record_rollback();
                (rollback_count, tentative_count) = (rollback_count + 1, 0);
            }
            backoff.record_commit();
        }
        rollback_count
    }

    #[test]
    fn no_interval_between_attacks_causes_more_than_one_rollback_per_4000_commits() {
        for confirmed_count in [0, 1, 32, 64, 1000, 4095, 4096, 8192] {
            let rollback_count = count_rollbacks(&mut RollbackBackoff::default(), confirmed_count);
            assert!(rollback_count <= 250, "{rollback_count} rollbacks at confirmed_count {confirmed_count}");
        }
    }

    #[test]
    fn pause_returns_to_its_first_length_after_an_attack() {
        let mut backoff = RollbackBackoff::default();
        count_rollbacks(&mut backoff, 0);
        assert_eq!(backoff.pause_commits, MAX_PAUSE_COMMITS);
        count_rollbacks(&mut backoff, 50_000);
        assert_eq!(backoff.pause_commits, FIRST_PAUSE_COMMITS);
    }
}
