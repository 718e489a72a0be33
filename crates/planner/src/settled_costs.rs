//! Estimates the load of a plan's destinations from the time before the event that causes the plan.
//!
//! A plan adds about a tenth of the mean load to each destination. One report errs by more than that: a commit falls just
//! outside it, the shard stalls, or it was sent before a general rise.

use mojave_types::{ControlView, ShardId};

use crate::bucket_costs::BucketCosts;
use crate::buckets::project_owners;

/// The averages in use are one to two such periods old.
const PERIOD_MS: u64 = 1000;

#[derive(Default)]
pub struct SettledCosts {
    /// Two copies of the moving averages, oldest first.
    copies: Option<[BucketCosts; 2]>,
    copied_at_ms: u64,
}

impl SettledCosts {
    pub fn follow_averages(&mut self, averages: &BucketCosts, time_ms: u64) {
        if time_ms >= self.copied_at_ms + PERIOD_MS {
            let previous = self.copies.take().map_or_else(|| averages.clone(), |[_, newer]| newer);
            (self.copies, self.copied_at_ms) = (Some([previous, averages.clone()]), time_ms);
        }
    }

    pub fn get_averages(&self) -> Option<&BucketCosts> {
        self.copies.as_ref().map(|[settled, _]| settled)
    }

    /// Divides the sum of the `loads` of `shards` among them as it was divided before. A bucket that is moving or has just
    /// moved may be the cause of the plan, so it counts with its current average.
    pub fn correct_loads(
        &self,
        view: &ControlView,
        averages: &BucketCosts,
        shards: &[ShardId],
        loads: &mut [u64],
    ) {
        let Some([settled, _]) = &self.copies else { return };
        let owners = project_owners(view);
        let (mut settled_loads, mut moved_loads) =
            (settled.sum_by_owner(&owners, loads.len()), vec![0.0; loads.len()]);
        let moving = view.moves.iter().map(|status| status.route.bucket);
        for bucket in moving.chain(view.cooling_down.iter().map(|(bucket, _)| *bucket)) {
            let owner = owners[bucket.index()].index();
            settled_loads[owner] -= settled.get_cost(bucket);
            moved_loads[owner] += averages.get_cost(bucket);
        }
        let sum_loads =
            |get_load: &dyn Fn(usize) -> f64| shards.iter().map(|shard| get_load(shard.index())).sum::<f64>();
        let settled_total = sum_loads(&|index| settled_loads[index]);
        if shards.iter().all(|shard| settled_loads[shard.index()] >= 1.0) {
            let scale = sum_loads(&|index| loads[index] as f64 - moved_loads[index]).max(0.0) / settled_total;
            for index in shards.iter().map(|shard| shard.index()) {
                loads[index] = (settled_loads[index] * scale + moved_loads[index]) as u64;
            }
        }
    }
}
