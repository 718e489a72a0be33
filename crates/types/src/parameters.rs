//! The parameters in genesis, and their valid ranges.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{BASIS_POINTS, BUCKET_COUNT};

const HOUR_MS: u64 = 3_600_000;
/// About 35 years. The default retention in nanoseconds is above it.
const MAX_DURATION_MS: u64 = 1 << 40;

/// Limits that execution depends on, and that all validators must therefore share.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Parameters {
    /// How long request records are kept after the time in their id.
    pub record_retention_ms: u64,
    /// How far the time in a request id may be ahead of ledger time.
    pub max_id_lead_ms: u64,
    /// The platform's share of each purchase, rounded down.
    pub fee_bps: u16,
    /// A shard flushes and pins a snapshot after this much ledger time with entries...
    pub snapshot_interval_ms: u64,
    /// ...or after this many entries.
    pub snapshot_interval_entries: u64,
    /// The unacknowledged bytes above which a channel takes no new requests.
    pub max_channel_backlog_bytes: u64,
    pub load_report_interval_ms: u64,
    pub max_concurrent_moves: u32,
    /// The most bytes in concurrent moves. One bucket alone may be larger.
    pub max_moving_bytes: u64,
    /// How long the planner may not move a bucket again.
    pub move_cooldown_ms: u64,
    /// How long a destination waits for its remaining validators after 2f+1 have staged a bucket.
    pub staging_grace_ms: u64,
}

impl Default for Parameters {
    fn default() -> Self {
        Self {
            record_retention_ms: 24 * 3_600_000,
            max_id_lead_ms: 60_000,
            fee_bps: 0,
            snapshot_interval_ms: 15_000,
            snapshot_interval_entries: 1_000_000,
            max_channel_backlog_bytes: 16 << 20,
            load_report_interval_ms: 500,
            max_concurrent_moves: 128,
            max_moving_bytes: 4 << 30,
            move_cooldown_ms: 30_000,
            staging_grace_ms: 300,
        }
    }
}

/// Which values of [`Parameters`] are accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Strictness {
    /// All with which a network of release 0.1.0 could settle a request.
    Released,
    /// Also the tiny values with which tests in simulated time reach a limit often.
    Simulated,
    /// Those that work with real clocks, links and disks.
    Practical,
}

impl Parameters {
    pub(crate) fn validate(&self, strictness: Strictness) -> Result<(), String> {
        // The pattern has no `..`, so a new parameter does not compile without a range.
        macro_rules! list_ranges {
            ($($name:ident: $range:expr,)*) => {{
                let Self { $($name),* } = *self;
                [$((stringify!($name), u64::from($name), $range)),*]
            }};
        }
        let ranges = list_ranges! {
            record_retention_ms: 1000..=MAX_DURATION_MS,
            max_id_lead_ms: 1000..=MAX_DURATION_MS,
            fee_bps: 0..=u64::from(BASIS_POINTS),
            snapshot_interval_ms: 100..=24 * HOUR_MS,
            snapshot_interval_entries: 100..=u64::MAX,
            max_channel_backlog_bytes: 4 << 10..=1 << 40,
            load_report_interval_ms: 10..=24 * HOUR_MS,
            max_concurrent_moves: 1..=BUCKET_COUNT as u64,
            max_moving_bytes: 1..=u64::MAX,
            move_cooldown_ms: 0..=MAX_DURATION_MS,
            staging_grace_ms: 0..=HOUR_MS,
        };
        for (name, value, range) in ranges {
            let (min, max) = match (strictness, name) {
                (Strictness::Practical, _) | (_, "fee_bps") => range.into_inner(),
                (Strictness::Simulated, _) => (1.min(*range.start()), *range.end()),
                (Strictness::Released, "record_retention_ms") => (1, u64::MAX),
                (Strictness::Released, _) => continue,
            };
            if value < min {
                return Err(format!("{name} must be at least {min}, got {value}"));
            } else if value > max {
                return Err(format!("{name} must be at most {max}, got {value}"));
            }
        }
        Ok(())
    }
}
