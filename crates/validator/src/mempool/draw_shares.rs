//! Releases this validator's shares of the seeds of closed draws.

use mojave_crypto::coin::CoinSecret;
use mojave_execution::ShareTask;
use mojave_types::{Height, Item, Micros, Network, create_draw_base};

#[derive(Default)]
pub(crate) struct DrawShares {
    /// Those of the newest decided state, each with the earliest time at which its share is proposed again.
    tasks: Vec<(ShareTask, Micros)>,
}

impl DrawShares {
    pub fn set_tasks(&mut self, tasks: Vec<ShareTask>) {
        let find_time = |task| self.tasks.iter().find(|(old, _)| *old == task).map_or(0, |(_, time)| *time);
        self.tasks = tasks.into_iter().map(|task| (task, find_time(task))).collect();
    }

    /// Returns the shares to propose. Whoever sees 2f+1 knows the seed, so none leaves before its close is irreversible.
    pub fn take_due_shares(
        &mut self,
        (network, coin_secret): (&Network, &CoinSecret),
        certified_height: Height,
        retry_at: Micros,
        now: Micros,
    ) -> Vec<Item> {
        let due_tasks = self
            .tasks
            .iter_mut()
            .filter(|(task, due_at)| task.closing_height <= certified_height && *due_at <= now);
        let create_share = |(ShareTask { event, .. }, due_at): &mut (ShareTask, Micros)| {
            *due_at = retry_at;
            let (share, _) = coin_secret.create_share(&create_draw_base(network, *event));
            Item::DrawShare { event: *event, share: share.into() }
        };
        due_tasks.map(create_share).collect()
    }

    /// Returns when a released share is due again, in case its vertex is never committed.
    pub fn get_retry_time(&self, certified_height: Height) -> Option<Micros> {
        let released = self.tasks.iter().filter(|(task, _)| task.closing_height <= certified_height);
        released.map(|(_, due_at)| *due_at).min()
    }
}

#[cfg(test)]
mod tests {
    use mojave_types::{AccountId, EventId};

    use super::*;
    use crate::test_support::create_config;

    #[test]
    fn share_waits_for_the_certificate_of_its_close_and_repeats_until_executed() {
        let (config, mut shares) = (create_config(), DrawShares::default());
        let event = EventId { issuer: AccountId([1; 16]), number: 0 };
        let tasks = vec![ShareTask { event, closing_height: Height(5) }];
        let mut count_shares = |tasks: &[ShareTask], height, now| {
            shares.set_tasks(tasks.to_vec());
            shares
                .take_due_shares((&config.network, &config.coin_secret), Height(height), now + 100, now)
                .len()
        };
        assert_eq!(count_shares(&tasks, 4, 1000), 0);
        assert_eq!(count_shares(&tasks, 5, 1001), 1);
        assert_eq!(count_shares(&tasks, 6, 1100), 0);
        assert_eq!(count_shares(&tasks, 6, 1101), 1);
        assert_eq!(count_shares(&[], 7, 2000), 0);
    }
}
