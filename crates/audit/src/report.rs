//! The result of an audit.

use std::fmt;

use mojave_crypto::Digest;
use mojave_types::{Epoch, Height, Network, SegmentValue, ShardBooks, ShardId, Totals, Value};
use serde::Serialize;

use super::cut::ChannelId;

/// `Display` lists this many channels, and all of them in its alternate form.
const MAX_DISPLAYED_CHANNELS: usize = 10;

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct AccountSum {
    pub account_count: u64,
    /// What the shard holds at the cut, plus each difference between its header and its buckets, or a bucket and its accounts.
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

/// The segments of a channel that are queued and not executed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ChannelBalance {
    pub sender: ShardId,
    pub recipient: ShardId,
    pub segment_count: u64,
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
    /// Those that hold value.
    pub channels: Vec<ChannelBalance>,
    /// The part of `in_flight` in buckets that are between their owners.
    pub moving: Value,
    /// `in_flight` minus the value in `channels`. Anything but zero is a discrepancy.
    pub missing: Value,
    /// The sender and the recipient of each channel of which one end has lost segments that the other has seen.
    pub broken_channels: Vec<ChannelId>,
    /// The blocks whose header and entries disagree about the change in held money.
    pub mismatched_blocks: Vec<(ShardId, Height)>,
    pub verified_block_count: u64,
}

fn sum_values(values: impl Iterator<Item = Value>) -> Value {
    values.fold(Value::default(), Value::wrapping_add)
}

impl AuditReport {
    pub(crate) fn new(network: &Network, cut: &[ShardBooks], broken_channels: Vec<ChannelId>) -> Self {
        let sum = |get_value: fn(&Totals) -> Value| {
            sum_values(cut.iter().map(|books| get_value(&books.header.totals)))
        };
        let issued = sum(|totals| Value { money: 0, tickets: totals.issued_tickets });
        let shards = cut.iter().map(|ShardBooks { header, .. }| ShardBalance {
            shard: header.shard,
            height: header.height,
            header_hash: header.compute_hash(),
            totals: header.totals,
            accounts: None,
        });
        let (mut channels, mut stored) = (Vec::new(), SegmentValue::default());
        for (sender, books) in network.shards().zip(cut) {
            for (recipient, channel) in network.shards().zip(&books.channels) {
                let executed_count = cut[recipient.index()].channels[sender.index()].executed_count;
                let skipped_count = executed_count.saturating_sub(channel.acknowledged_count) as usize;
                let values = channel.segment_values.iter().copied().skip(skipped_count);
                let value = values.fold(SegmentValue::default(), SegmentValue::wrapping_add);
                stored = stored.wrapping_add(value);
                if value.total != Value::default() {
                    let segment_count = channel.queued_count.saturating_sub(executed_count);
                    channels.push(ChannelBalance { sender, recipient, segment_count, value: value.total });
                }
            }
        }
        let in_flight = sum(|totals| totals.sent.wrapping_sub(totals.received));
        Self {
            epoch: cut.first().map_or(Epoch(0), |books| books.header.epoch),
            supply: Value { money: network.genesis.compute_supply() as u64, ..issued },
            held: sum(|totals| totals.held),
            parked: sum(|totals| totals.parked),
            in_flight,
            shards: shards.collect(),
            channels,
            moving: stored.moving,
            missing: in_flight.wrapping_sub(stored.total),
            broken_channels,
            mismatched_blocks: Vec::new(),
            verified_block_count: 0,
        }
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
        }
        for (sender, recipient) in &self.broken_channels {
            discrepancies.push(format!(
                "the channel from shard {sender} to shard {recipient} has lost segments at one end"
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
        self.list_discrepancies().is_empty()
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

        let limit = if formatter.alternate() { usize::MAX } else { MAX_DISPLAYED_CHANNELS };
        if !self.channels.is_empty() {
            writeln!(formatter, "\nChannels with value in flight: {}", self.channels.len())?;
        }
        for ChannelBalance { sender, recipient, segment_count, value } in self.channels.iter().take(limit) {
            let Value { money, tickets } = value;
            writeln!(
                formatter,
                "shard {sender} to {recipient}: money {money} and {tickets} tickets in {segment_count} segments"
            )?;
        }
        if self.channels.len() > limit {
            writeln!(formatter, "and {} more", self.channels.len() - limit)?;
        }
        if self.moving != Value::default() {
            let Value { money, tickets } = self.moving;
            writeln!(formatter, "\nIn moving buckets: money {money} and {tickets} tickets")?;
        }
        match self.list_discrepancies() {
            _ if self.is_balanced() => write!(formatter, "\nBalanced."),
            discrepancies => write!(formatter, "\nNOT BALANCED: {}.", discrepancies.join("; ")),
        }
    }
}
