//! Checks each shard's use of its order rates, written from `docs/oversubscription.md`. A shard's buckets share a rate, so
//! their replays leave that decision to this pass.

use std::collections::BTreeMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use hashbrown::HashMap;
use mojave_types::{AccountId, Amount, EventId, OrderRate, ShardEvent, ShardId};

use crate::Context;
use crate::logs::Position;
use crate::report::ViolationKind;
use crate::sorter::{KEY_BITS, PREFIX_BITS, PartitionReader, SortKey};

/// A request that passed the checks on its sender.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct SlotRequest {
    pub account: AccountId,
    /// Those that matched no grant. Only a cart has several.
    pub orders: Vec<SlotOrder>,
    pub is_oversubscribed: bool,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct SlotOrder {
    pub event: EventId,
    pub seat_count: u8,
    pub max_total: Amount,
    pub names_held_seats: bool,
}

pub fn create_slot_key(shard: ShardId, position: Position) -> SortKey {
    // Reversed, the ids of a few shards fall in different partitions.
    let prefix = shard.0.reverse_bits() >> (u16::BITS - PREFIX_BITS);
    SortKey::from(prefix) << (KEY_BITS - PREFIX_BITS)
        | SortKey::from(position.block) << 32
        | SortKey::from(position.index)
}

fn get_position(key: SortKey) -> Position {
    Position { block: (key >> 32) as u32, index: key as u32 }
}

/// Credit is in thousandths of a slot.
struct Rate {
    terms: OrderRate,
    received_at_ms: u64,
    credit: u128,
    updated_at_ms: u64,
    last_slot_times_ms: HashMap<AccountId, u64>,
}

impl Rate {
    fn get_capacity(&self) -> u128 {
        (u128::from(self.terms.shard_orders_per_s) * 500).max(2000)
    }

    /// Adds the credit up to `time_ms`. Returns false if the rate has expired.
    fn refill_credit(&mut self, time_ms: u64) -> bool {
        let elapsed_ms = time_ms.saturating_sub(std::mem::replace(&mut self.updated_at_ms, time_ms));
        let credit = self.credit + u128::from(elapsed_ms) * u128::from(self.terms.shard_orders_per_s);
        self.credit = credit.min(self.get_capacity());
        time_ms.saturating_sub(self.received_at_ms) < self.terms.duration_ms
    }

    fn has_slots(&self, account: AccountId, order: &SlotOrder, slot_count: u128, time_ms: u64) -> bool {
        let is_waiting =
            self.last_slot_times_ms.get(&account).is_some_and(|last_ms| time_ms < last_ms + 10_000);
        let is_underpriced = order.max_total / u64::from(order.seat_count.max(1)) < self.terms.min_price;
        let is_spare_only = is_waiting || is_underpriced || order.names_held_seats;
        self.credit
            >= self
                .get_capacity()
                .min(1000 * slot_count + if is_spare_only { self.get_capacity() / 2 } else { 0 })
    }
}

#[derive(Default)]
struct ShardRates {
    rates: BTreeMap<EventId, Rate>,
    timer_lead_ms: u64,
}

impl ShardRates {
    fn receive_rate(&mut self, terms: &OrderRate, time_ms: u64) {
        if let Some(rate) = self.rates.get_mut(&terms.event) {
            if terms.issued_at_ms < rate.terms.issued_at_ms {
                return;
            } else if rate.refill_credit(time_ms) {
                (rate.terms, rate.received_at_ms) = (terms.clone(), time_ms);
                return;
            }
        } else if self.rates.len() == 1024 {
            let oldest =
                self.rates.values().min_by_key(|rate| rate.received_at_ms).map(|rate| rate.terms.event);
            self.rates.retain(|event, _| Some(*event) != oldest);
        }
        let (credit, last_slot_times_ms) = (u64::MAX.into(), HashMap::new());
        let rate = Rate {
            terms: terms.clone(),
            received_at_ms: time_ms,
            credit,
            updated_at_ms: time_ms,
            last_slot_times_ms,
        };
        self.rates.insert(terms.event, rate);
    }

    /// Returns what is wrong with the outcome of `request`.
    fn check_request(&mut self, request: &SlotRequest, time_ms: u64) -> Option<&'static str> {
        let mut slot_counts = BTreeMap::new();
        let denied_order = request.orders.iter().find(|order| {
            let Some(rate) = self.rates.get_mut(&order.event) else { return false };
            rate.refill_credit(time_ms) && {
                let slot_count = slot_counts.entry(order.event).and_modify(|count| *count += 1).or_insert(1);
                !rate.has_slots(request.account, order, *slot_count, time_ms)
            }
        });
        for (event, slot_count) in slot_counts.into_iter().filter(|_| denied_order.is_none()) {
            self.rates.entry(event).and_modify(|rate| {
                rate.credit = rate.credit.saturating_sub(1000 * slot_count);
                rate.last_slot_times_ms.insert(request.account, time_ms);
            });
        }
        match (denied_order.is_none(), request.is_oversubscribed) {
            (true, true) => {
                Some("it is rejected as oversubscribed, although it has a slot or its event has no rate")
            }
            (false, false) => Some("it exceeds the order rate of its event"),
            (false, true) if denied_order.is_some_and(|order| order.names_held_seats) => {
                Some("a confirmation is rejected as oversubscribed")
            }
            (true, false) | (false, true) => None,
        }
    }
}

/// Checks the requests of the shards in one partition.
pub fn check_slots(context: &Context, mut reader: PartitionReader<SlotRequest>) -> io::Result<()> {
    while let Some(key) = reader.peek_key() {
        let shard = context.logs.get_header(get_position(key).block).shard;
        let mut rates = ShardRates::default();
        for &block in &context.logs.chains[shard.index()] {
            let mut announcements = Vec::new();
            for event in &context.logs.get_block(block).events {
                if let ShardEvent::TimerLeadChanged { lead_ms } = event {
                    rates.timer_lead_ms = *lead_ms;
                } else if let ShardEvent::OrderRateReceived { rate, entry_index } = event {
                    announcements.push((*entry_index, rate));
                }
            }
            let time_ms = context.logs.get_header(block).ledger_time_ms.saturating_add(rates.timer_lead_ms);
            let mut announcements = announcements.into_iter().peekable();
            while let Some((key, request)) =
                reader.read_up_to(create_slot_key(shard, Position { block, index: u32::MAX }))?
            {
                let position = get_position(key);
                while let Some((_, rate)) = announcements.next_if(|(index, _)| *index <= position.index) {
                    rates.receive_rate(rate, time_ms);
                }
                if let Some(problem) = rates.check_request(&request, time_ms) {
                    context.report_entry(ViolationKind::WrongEntry, position, problem);
                }
            }
            announcements.for_each(|(_, rate)| rates.receive_rate(rate, time_ms));
        }
    }
    Ok(())
}
