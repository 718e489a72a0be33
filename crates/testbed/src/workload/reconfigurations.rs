//! The `[[reconfigurations]]` of a workload.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::{ShardSelector, Workload};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReconfigurationKind {
    AddShard,
    ReplaceValidator,
    RetireShard,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Reconfiguration {
    pub at_s: f64,
    pub kind: ReconfigurationKind,
    pub shard: Option<ShardSelector>,
}

impl Workload {
    /// Returns the number of shards once all that are added up to `time_s` exist.
    pub fn count_shards_at(&self, time_s: f64) -> usize {
        let is_addition =
            |step: &&Reconfiguration| step.kind == ReconfigurationKind::AddShard && step.at_s <= time_s;
        self.network.shards + self.reconfigurations.iter().filter(is_addition).count()
    }

    pub(super) fn validate_reconfigurations(&self) -> Result<()> {
        use ReconfigurationKind::*;
        for (index, &Reconfiguration { at_s, kind, shard }) in self.reconfigurations.iter().enumerate() {
            let (duration_s, shard_count) = (self.get_duration_s(), self.count_shards_at(at_s));
            ensure!(
                (0.0..duration_s).contains(&at_s),
                "reconfigurations[{index}].at_s must be 0 to below {duration_s}, got {at_s}"
            );
            let (is_valid, expected) = match (kind, shard) {
                (AddShard, shard) => (shard.is_none(), "absent".to_owned()),
                (RetireShard, shard) => (
                    matches!(shard, Some(ShardSelector::Number(number)) if (1..shard_count).contains(&number)),
                    format!("a number above 0 and below {shard_count}"),
                ),
                (ReplaceValidator, shard) => (
                    matches!(shard, Some(ShardSelector::Hot | ShardSelector::Control))
                        || matches!(shard, Some(ShardSelector::Number(number)) if number < shard_count),
                    format!("\"hot\", \"control\" or a number below {shard_count}"),
                ),
            };
            ensure!(is_valid, "reconfigurations[{index}].shard must be {expected}, got {shard:?}");
        }
        Ok(())
    }
}
