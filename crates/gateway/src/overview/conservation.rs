//! Whether the shards' books add up to the supply of money and the issued tickets.

use mojave_types::{Network, Totals, Value};
use serde::Serialize;
use utoipa::ToSchema;

use super::sample::Sample;
use crate::text::Decimal;

/// The shards are read at slightly different times, so `in_flight` is approximate. The sum is exact.
#[derive(Clone, Serialize, ToSchema)]
struct Balance {
    /// The genesis supply of money, or the number of issued tickets.
    expected: Decimal,
    held: Decimal,
    /// On channels, or parked during a move.
    in_flight: Decimal,
    is_conserved: bool,
}

impl Balance {
    fn new(totals: &[Totals], expected: i128, select: fn(Value) -> u64) -> Self {
        let held: i128 = totals.iter().map(|shard| i128::from(select(shard.held))).sum();
        let in_flight = totals.iter().fold(Value::default(), |sum, shard| {
            sum.wrapping_add(shard.parked).wrapping_add(shard.sent).wrapping_sub(shard.received)
        });
        let in_flight = i128::from(select(in_flight) as i64);
        let is_conserved = held + in_flight == expected;
        Self { expected: Decimal(expected), held: Decimal(held), in_flight: Decimal(in_flight), is_conserved }
    }
}

#[derive(Clone, Serialize, ToSchema)]
pub struct Conservation {
    money: Balance,
    tickets: Balance,
}

impl Conservation {
    /// Returns `None` unless every live shard has answered with a header of one generation. A restore resets the totals.
    pub fn new(network: &Network, sample: &Sample) -> Option<Self> {
        let live_shards = sample.shards.iter().filter(|shard| shard.retirement.is_none());
        let headers: Vec<_> = live_shards.map(|shard| shard.header.as_ref()).collect::<Option<_>>()?;
        if headers.iter().any(|header| header.epoch.get_generation() != headers[0].epoch.get_generation()) {
            return None;
        }
        let retired_totals = sample.shards.iter().filter_map(|shard| Some(shard.retirement?.totals));
        let totals: Vec<_> = headers.iter().map(|header| header.totals).chain(retired_totals).collect();
        let issued_count = totals.iter().map(|shard| i128::from(shard.issued_tickets)).sum();
        Some(Self {
            money: Balance::new(&totals, network.genesis.compute_supply() as i128, |value| value.money),
            tickets: Balance::new(&totals, issued_count, |value| value.tickets),
        })
    }
}

#[cfg(test)]
mod tests {
    use mojave_types::testing::build_genesis;
    use mojave_types::{BlockHeader, Epoch};

    use super::*;
    use crate::overview::sample::ShardSample;

    #[test]
    fn totals_of_different_generations_are_not_added() {
        let network = Network::new(build_genesis(2, 4)).unwrap();
        for (epochs, is_known) in [([0, 1], true), ([0, u64::MAX], false), ([u64::MAX; 2], true)] {
            let shards = epochs.map(|epoch| ShardSample {
                header: Some(BlockHeader { epoch: Epoch(epoch), ..BlockHeader::default() }),
                ..ShardSample::default()
            });
            let sample = Sample { control: None, shards: shards.into() };
            assert_eq!(Conservation::new(&network, &sample).is_some(), is_known, "epochs {epochs:?}");
        }
    }
}
