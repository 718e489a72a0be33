//! The validators whose replies the gateway's own clients have recently found to be false.

use std::collections::BTreeMap;
use std::time::Duration;

use mojave_client::Client;
use mojave_types::ValidatorId;
use tokio::time::Instant;

/// A validator counts as lying for this long after its last false reply.
const RETENTION: Duration = Duration::from_secs(600);

/// Each validator's count, and when it last rose.
#[derive(Default)]
pub struct FalseReplies(BTreeMap<ValidatorId, (u64, Instant)>);

impl FalseReplies {
    pub fn update_counts(&mut self, clients: &[Client]) {
        let mut totals = BTreeMap::<_, u64>::new();
        for (validator, count) in clients.iter().flat_map(Client::get_invalid_reply_counts) {
            *totals.entry(validator).or_default() += count;
        }
        totals.retain(|validator, total| self.0.get(validator).is_none_or(|(count, _)| count != total));
        self.0.extend(totals.into_iter().map(|(validator, total)| (validator, (total, Instant::now()))));
    }

    pub fn get_count(&self, validator: ValidatorId) -> u64 {
        self.0
            .get(&validator)
            .filter(|(_, rose_at)| rose_at.elapsed() < RETENTION)
            .map_or(0, |(count, _)| *count)
    }
}
