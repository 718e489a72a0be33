//! The result of an audit.

use std::fmt;

use mojave_crypto::Digest;
use mojave_types::{AccountId, BlockHeader, Epoch, Height, Network, RequestKey, ShardId, Totals, Value};
use serde::Serialize;

/// `Display` lists this many requests in flight, and all of them in its alternate form.
const MAX_DISPLAYED_REQUESTS: usize = 10;

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct AccountSum {
    pub account_count: u64,
    pub held: Value,
}

#[derive(Clone, Debug, Serialize)]
pub struct ShardBalance {
    pub shard: ShardId,
    pub height: Height,
    pub header_hash: Digest,
    pub totals: Totals,
    /// Present with `AuditOptions::sums_accounts`.
    pub accounts: Option<AccountSum>,
}

/// A request whose value is on a channel or parked.
#[derive(Clone, Debug, Serialize)]
pub struct InFlightRequest {
    pub key: RequestKey,
    pub counterparty: Option<AccountId>,
    pub started_at_ms: u64,
    pub value: Value,
}

#[derive(Clone, Debug, Serialize)]
pub struct AuditReport {
    pub epoch: Epoch,
    /// The money in genesis, and the tickets issued up to the cut.
    pub supply: Value,
    pub held: Value,
    pub parked: Value,
    /// On channels: all that was sent minus all that was received.
    pub in_flight: Value,
    pub shards: Vec<ShardBalance>,
    /// Oldest first. With `moving` and `sent_before_window`, they add up to `parked` plus `in_flight`.
    pub requests: Vec<InFlightRequest>,
    /// The part of `in_flight` in buckets that are between their owners.
    pub moving: Value,
    /// The part of `in_flight` that a stalled channel has held since before the oldest blocks that could be read.
    pub sent_before_window: Value,
    /// The part of `parked` and `in_flight` that neither arrived nor was found in the stored segments. It may include
    /// a lost receipt, so the report is balanced only if it is zero.
    pub unverified: Value,
    /// Why `unverified` could not be compared with the stored segments.
    pub unverified_reason: Option<&'static str>,
    /// The value that has not arrived, minus that of the unexecuted segments. Anything but zero is a discrepancy.
    pub missing: Value,
    /// The sender and the recipient of each channel with segments that are acknowledged but not executed.
    pub broken_channels: Vec<(ShardId, ShardId)>,
    /// The blocks whose header and entries disagree about the change in held money.
    pub mismatched_blocks: Vec<(ShardId, Height)>,
    pub verified_block_count: u64,
}

fn sum_values(values: impl Iterator<Item = Value>) -> Value {
    values.fold(Value::default(), Value::wrapping_add)
}

impl AuditReport {
    pub(super) fn new(network: &Network, cut: &[BlockHeader]) -> Self {
        let sum =
            |get_value: fn(&Totals) -> Value| sum_values(cut.iter().map(|header| get_value(&header.totals)));
        let issued = sum(|totals| Value { money: 0, tickets: totals.issued_tickets });
        let shards = cut.iter().map(|header| ShardBalance {
            shard: header.shard,
            height: header.height,
            header_hash: header.compute_hash(),
            totals: header.totals,
            accounts: None,
        });
        Self {
            epoch: cut.first().map_or(Epoch(0), |header| header.epoch),
            supply: Value { money: network.genesis.compute_supply() as u64, ..issued },
            held: sum(|totals| totals.held),
            parked: sum(|totals| totals.parked),
            in_flight: sum(|totals| totals.sent.wrapping_sub(totals.received)),
            shards: shards.collect(),
            requests: Vec::new(),
            moving: Value::default(),
            sent_before_window: Value::default(),
            unverified: Value::default(),
            unverified_reason: None,
            missing: Value::default(),
            broken_channels: Vec::new(),
            mismatched_blocks: Vec::new(),
            verified_block_count: 0,
        }
    }

    pub(super) fn sum_requests(&self) -> Value {
        sum_values(self.requests.iter().map(|request| request.value))
    }

    fn is_itemized(&self) -> bool {
        self.sum_requests().wrapping_add(self.moving).wrapping_add(self.sent_before_window)
            == self.parked.wrapping_add(self.in_flight)
    }

    fn compute_total(&self) -> Value {
        self.held.wrapping_add(self.parked).wrapping_add(self.in_flight)
    }

    /// Describes each test that fails.
    pub fn list_discrepancies(&self) -> Vec<String> {
        let mut discrepancies = Vec::new();
        if self.compute_total() != self.supply {
            discrepancies.push("the total differs from the supply".to_owned());
        }
        if self.missing != Value::default() {
            let (money, tickets) = (self.missing.money.cast_signed(), self.missing.tickets.cast_signed());
            discrepancies
                .push(format!("money {money} and {tickets} tickets are in flight but on no channel"));
        } else if !self.is_itemized() {
            let Value { money, tickets } = self.sum_requests();
            discrepancies
                .push(format!("the requests in flight add up to money {money} and {tickets} tickets"));
        }
        for (sender, recipient) in &self.broken_channels {
            discrepancies.push(format!(
                "shard {recipient} has lost segments of shard {sender} that it had acknowledged"
            ));
        }
        if let Some((shard, height)) = self.mismatched_blocks.first() {
            discrepancies.push(format!(
                "the totals of {} blocks differ from their entries, such as block {height} of shard {shard}",
                self.mismatched_blocks.len()
            ));
        }
        for shard in
            self.shards.iter().filter(|shard| shard.accounts.is_some_and(|sum| sum.held != shard.totals.held))
        {
            discrepancies
                .push(format!("the accounts of shard {} do not add up to what it holds", shard.shard));
        }
        discrepancies
    }

    pub fn is_balanced(&self) -> bool {
        self.unverified == Value::default() && self.list_discrepancies().is_empty()
    }

    pub(super) fn describe_unverified_value(&self) -> String {
        let (Value { money, tickets }, reason) =
            (self.unverified, self.unverified_reason.unwrap_or_default());
        format!("money {money} and {tickets} tickets have not arrived, and may be delayed or lost; {reason}")
    }
}

impl fmt::Display for AuditReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (epoch, block_count) = (self.epoch, self.verified_block_count);
        writeln!(
            formatter,
            "Trial balance in epoch {epoch}, with {block_count} block certificates verified"
        )?;
        writeln!(formatter, "{:<44}{:>21}{:>11}", "", "money", "tickets")?;
        let mut write_row = |label: &str, value: Value| {
            writeln!(
                formatter,
                "{label:<44}{:>21}{:>11}",
                value.money.cast_signed(),
                value.tickets.cast_signed()
            )
        };
        for shard in &self.shards {
            let accounts =
                shard.accounts.map(|sum| format!(", {} accounts", sum.account_count)).unwrap_or_default();
            write_row(
                &format!("shard {} at height {}{accounts}", shard.shard, shard.height),
                shard.totals.held,
            )?;
        }
        write_row("parked", self.parked)?;
        write_row("in flight", self.in_flight)?;
        write_row("total", self.compute_total())?;
        write_row("supply", self.supply)?;

        let limit = if formatter.alternate() { usize::MAX } else { MAX_DISPLAYED_REQUESTS };
        if !self.requests.is_empty() {
            writeln!(
                formatter,
                "\nRequests in flight: {} (sender, id, money, tickets)",
                self.requests.len()
            )?;
        }
        for InFlightRequest { key, value, .. } in self.requests.iter().take(limit) {
            writeln!(formatter, "{} {} {:>10} {:>3}", key.account, key.id, value.money, value.tickets)?;
        }
        if self.requests.len() > limit {
            writeln!(formatter, "and {} more", self.requests.len() - limit)?;
        }
        if self.moving != Value::default() {
            let Value { money, tickets } = self.moving;
            writeln!(formatter, "\nIn moving buckets: money {money} and {tickets} tickets")?;
        }
        if self.sent_before_window != Value::default() {
            let Value { money, tickets } = self.sent_before_window;
            writeln!(
                formatter,
                "\nOn a stalled channel, and too old to list: money {money} and {tickets} tickets"
            )?;
        }
        match self.list_discrepancies() {
            _ if self.is_balanced() => write!(formatter, "\nBalanced."),
            discrepancies if discrepancies.is_empty() => {
                write!(formatter, "\nINCONCLUSIVE: {}.", self.describe_unverified_value())
            }
            discrepancies => write!(formatter, "\nNOT BALANCED: {}.", discrepancies.join("; ")),
        }
    }
}
