//! Samples the network for the dashboard, only while someone is looking.
//!
//! Headers and the control state come from quorum reads. Validators' reports on themselves cannot be verified.

mod control;
mod shard;

use std::time::Duration;

use mojave_client::{Client, ClientError};
use mojave_types::{Answer, BlockHeader, ControlView, Network, Query, Totals, ValidatorStatus, Value};
use serde::Serialize;
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout_at};
use utoipa::ToSchema;

use self::control::ControlOverview;
use self::shard::ShardOverview;
use crate::text::Decimal;

const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(900);
/// An older sample is no basis for current rates.
const MAX_RATE_INTERVAL: Duration = Duration::from_secs(10);
/// A shard or validator that takes longer is shown as unreachable.
const SAMPLE_TIMEOUT: Duration = Duration::from_millis(1500);

struct ShardSample {
    header: Option<BlockHeader>,
    statuses: Vec<Option<ValidatorStatus>>,
}

struct Sample {
    taken_at: Instant,
    control: Option<ControlView>,
    shards: Vec<ShardSample>,
}

async fn wait_for_reply<T>(
    deadline: Instant,
    reply: impl Future<Output = Result<T, ClientError>>,
) -> Option<T> {
    timeout_at(deadline, reply).await.ok()?.ok()
}

async fn take_sample(client: &Client) -> Sample {
    let network = client.network();
    let taken_at = Instant::now();
    let deadline = taken_at + SAMPLE_TIMEOUT;
    let control = client.get_control_view();
    let headers: Vec<_> = network.shards().map(|shard| client.read_shard(shard, Query::Header)).collect();
    let statuses: Vec<_> = network.validators().map(|id| client.get_validator_status(id)).collect();
    let mut statuses = statuses.into_iter();
    let mut shards = Vec::new();
    for header in headers {
        let header = match wait_for_reply(deadline, header).await.map(|result| result.answer) {
            Some(Answer::Header(header)) => Some(*header),
            _ => None,
        };
        let mut shard = ShardSample { header, statuses: Vec::new() };
        for status in statuses.by_ref().take(network.committee_size.0) {
            shard.statuses.push(wait_for_reply(deadline, status).await);
        }
        shards.push(shard);
    }
    Sample { taken_at, control: wait_for_reply(deadline, control).await, shards }
}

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
struct Conservation {
    money: Balance,
    tickets: Balance,
}

#[derive(Clone, Serialize, ToSchema)]
pub struct Overview {
    network_name: String,
    shards: Vec<ShardOverview>,
    /// Null unless shard 0 answered.
    control: Option<ControlOverview>,
    /// Null unless every shard answered.
    conservation: Option<Conservation>,
}

fn build_overview(network: &Network, sample: &Sample, previous: Option<&Sample>) -> Overview {
    let shards = sample.shards.iter().enumerate().map(|(index, shard)| {
        let previous =
            previous.map(|previous| (&previous.shards[index], sample.taken_at - previous.taken_at));
        ShardOverview::new(network.committee_size, shard, previous)
    });
    let totals: Option<Vec<_>> =
        sample.shards.iter().map(|shard| Some(shard.header.as_ref()?.totals)).collect();
    let conservation = totals.map(|totals| {
        let issued_count = totals.iter().map(|shard| i128::from(shard.issued_tickets)).sum();
        Conservation {
            money: Balance::new(&totals, network.genesis.compute_supply() as i128, |value| value.money),
            tickets: Balance::new(&totals, issued_count, |value| value.tickets),
        }
    });
    Overview {
        network_name: network.genesis.name.clone(),
        shards: shards.collect(),
        control: sample.control.as_ref().map(ControlOverview::new),
        conservation,
    }
}

#[derive(Default)]
pub struct OverviewCache(Mutex<Option<(Sample, Overview)>>);

impl OverviewCache {
    pub async fn get_overview(&self, client: &Client) -> Overview {
        let requested_at = Instant::now();
        let mut cached = self.0.lock().await;
        if let Some((sample, overview)) = &*cached
            && requested_at < sample.taken_at + MIN_SAMPLE_INTERVAL
        {
            return overview.clone();
        }
        let sample = take_sample(client).await;
        let previous = cached.as_ref().map(|(previous, _)| previous);
        let previous = previous.filter(|previous| sample.taken_at - previous.taken_at < MAX_RATE_INTERVAL);
        let overview = build_overview(client.network(), &sample, previous);
        *cached = Some((sample, overview.clone()));
        overview
    }
}
