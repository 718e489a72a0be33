//! Finds the destinations of a plan on which a bucket's time would jump ahead, so that its sales open and its holds end early.

use std::collections::{BTreeMap, BTreeSet};

use mojave_types::{BucketMove, ShardId};

/// A smaller lead counts as the skew of correct clocks.
const MAX_LEAD_MS: u64 = 5000;

/// Returns the destinations whose ledger time is unknown, or ahead of both `wall_time_ms` and a source's.
/// `read_times_ms` omits a shard that does not answer. A source may be saturated, so it is read only if that decides.
pub fn find_leading_destinations(
    routes: &[BucketMove],
    wall_time_ms: u64,
    read_times_ms: impl Fn(BTreeSet<ShardId>) -> BTreeMap<ShardId, u64>,
) -> BTreeSet<ShardId> {
    let destination_times_ms = read_times_ms(routes.iter().map(|route| route.destination).collect());
    let is_leading = |route: &BucketMove, time_ms: u64| {
        (destination_times_ms.get(&route.destination))
            .is_none_or(|destination_ms| destination_ms.saturating_sub(time_ms) > MAX_LEAD_MS)
    };
    let routes = routes.iter().filter(|route| is_leading(route, wall_time_ms));
    let source_times_ms = read_times_ms(routes.clone().map(|route| route.source).collect());
    routes
        .filter(|route| is_leading(route, source_times_ms.get(&route.source).copied().unwrap_or(0)))
        .map(|route| route.destination)
        .collect()
}

#[cfg(test)]
mod tests {
    use mojave_types::BucketId;

    use super::*;

    #[test]
    fn destination_leads_only_if_it_is_unknown_or_ahead_of_the_clock_and_its_source() {
        let times_ms = [1000, 100_000, 103_000, 640_000, 641_000];
        let read_times_ms = |shards: BTreeSet<ShardId>| {
            shards.into_iter().filter_map(|shard| Some((shard, *times_ms.get(shard.index())?))).collect()
        };
        for (source, destination, expected) in [
            (0, 1, false),
            (1, 2, false),
            (1, 3, true),
            (3, 4, false),
            (3, 1, false),
            (1, 5, true),
            (5, 1, false),
            (5, 3, true),
        ] {
            let route = BucketMove {
                bucket: BucketId(0),
                source: ShardId(source),
                destination: ShardId(destination),
            };
            let leading = find_leading_destinations(&[route], 100_000, read_times_ms);
            assert_eq!(leading.contains(&route.destination), expected, "{source} to {destination}");
        }
    }
}
