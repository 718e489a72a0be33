//! What every shard knows of the draws, and how the control shard closes them and collects the shares of their seeds.
//!
//! Only the control shard's coin gives seeds. If the issuer's shard did, a restore that discards a close could be followed
//! by a move to a committee with another coin.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::coin::CoinShare;
use mojave_state::State;
use mojave_state::keys::{RowKey, decode_row};
use mojave_types::{
    Committee, Draw, DrawSeed, EventId, Height, Network, SeedShare, ShardEvent, ShareBytes, ValidatorIndex,
    create_draw_base, encode,
};

use crate::block_builder::BlockBuilder;

/// The most draws that wait for their seeds at a time. Each takes about 1 ms of execution in a committee of 10.
const MAX_CLOSED_DRAWS: usize = 32;

pub fn load_draw(state: &mut State, event: EventId) -> Option<Draw> {
    state.rows.load(RowKey::for_draw(event))
}

/// Merges `update` into a row outside all buckets, which no move carries away. Updates commute, since they come on
/// several channels. Returns whether the draw is new or closes earlier than before.
pub fn store_draw(state: &mut State, block: &mut BlockBuilder, update: Draw) -> bool {
    let previous = load_draw(state, update.event);
    let draw = match previous.clone() {
        Some(old) if old.revision >= update.revision => Draw { seed: old.seed.or(update.seed), ..old },
        Some(old) => Draw { seed: old.seed.or(update.seed), ..update },
        None => update,
    };
    if previous.as_ref() == Some(&draw) {
        return false;
    }
    let has_new_close = previous.is_none_or(|old| draw.schedule.closes_at_ms < old.schedule.closes_at_ms);
    state.rows.write_shard_row(&mut state.journal, RowKey::for_draw(draw.event), &draw);
    let entry_index = block.entries.len() as u32;
    block.events.push(ShardEvent::DrawReceived { draw: Box::new(draw), entry_index });
    has_new_close
}

/// A row of the queue of closes.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct QueuedClose {
    due_at_ms: u64,
    sequence: u64,
    event: EventId,
}

impl QueuedClose {
    fn get_key(&self) -> RowKey {
        RowKey::for_draw_close(self.due_at_ms, self.sequence)
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
struct ClosedDraw {
    closing_height: Height,
    /// The first share of each validator, or `None` if that was invalid. So a faulty one causes only one verification.
    shares: BTreeMap<ValidatorIndex, Option<ShareBytes>>,
}

/// A closed draw that lacks the share of one validator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShareTask {
    pub event: EventId,
    /// The share must stay secret until this block is certified.
    pub closing_height: Height,
}

/// The control shard's draws that have no seed. It is empty on other shards.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct PendingDraws {
    next_sequence: u64,
    /// The first row of the queue. Every deleted row has a lower key, so no scan passes one.
    next_close: Option<QueuedClose>,
    closed: BTreeMap<EventId, ClosedDraw>,
}

impl PendingDraws {
    pub fn queue_close(&mut self, state: &mut State, event: EventId, closes_at_ms: u64, ledger_time_ms: u64) {
        let close =
            QueuedClose { due_at_ms: closes_at_ms.max(ledger_time_ms), sequence: self.next_sequence, event };
        self.next_sequence += 1;
        state.write_unversioned_row(close.get_key(), Some(encode(&close)));
        self.next_close = self.next_close.into_iter().chain([close]).min_by_key(QueuedClose::get_key);
    }

    pub fn awaits_seed(&self) -> bool {
        !self.closed.is_empty()
    }

    /// Returns the ledger time from which a block would close a draw.
    pub fn get_deadline_ms(&self) -> Option<u64> {
        self.next_close.filter(|_| !self.awaits_seed()).map(|close| close.due_at_ms)
    }

    /// Runs before the items of a commit. It closes nothing while a seed is awaited, so that [`Self::awaits_seed`] is
    /// false after some commits however many draws are due.
    pub fn close_due_draws(&mut self, state: &mut State, ledger_time_ms: u64) {
        if self.awaits_seed() {
            return;
        }
        for _ in 0..MAX_CLOSED_DRAWS {
            let Some(close) = self.next_close.take_if(|close| close.due_at_ms <= ledger_time_ms) else {
                return;
            };
            state.write_unversioned_row(close.get_key(), None);
            let end = RowKey::for_draw_close(u64::MAX, u64::MAX);
            state.rows.scan(close.get_key().get_successor(), end, |_, row| {
                self.next_close = Some(decode_row(row));
                false
            });
            // A draw whose close was advanced is in the queue twice.
            if load_draw(state, close.event).is_some_and(|draw| draw.seed.is_none()) {
                let closing_height = state.journal.get_open_height();
                self.closed.insert(close.event, ClosedDraw { closing_height, shares: BTreeMap::new() });
            }
        }
    }

    /// Returns the seed if `share` completes it.
    pub fn count_share(
        &mut self,
        network: &Network,
        committee: &Committee,
        event: EventId,
        SeedShare { index, share }: SeedShare,
    ) -> Option<DrawSeed> {
        let ClosedDraw { shares, .. } =
            self.closed.get_mut(&event).filter(|closed| !closed.shares.contains_key(&index))?;
        let (base, mut verifier) = (create_draw_base(network, event), committee.create_coin_verifier());
        shares.insert(index, verifier.verify_share(index.index(), &base, &share.into()).map(|_| share));
        let shares: Vec<_> =
            shares.iter().filter_map(|(&index, share)| Some(SeedShare { index, share: (*share)? })).collect();
        if shares.len() < network.committee_size.quorum() {
            return None;
        }
        let decompress_share = |&SeedShare { index, share }: &SeedShare| {
            Some((index.index(), CoinShare::from(share).decompress_element()?))
        };
        let elements: Vec<_> = shares.iter().filter_map(decompress_share).collect();
        let closing_height = self.closed.remove(&event)?.closing_height;
        Some(DrawSeed { value: verifier.combine_shares(&base, &elements), closing_height, shares })
    }

    pub fn list_share_tasks(&self, validator: ValidatorIndex) -> Vec<ShareTask> {
        let lacking = self.closed.iter().filter(|(_, closed)| !closed.shares.contains_key(&validator));
        lacking.map(|(&event, closed)| ShareTask { event, closing_height: closed.closing_height }).collect()
    }

    /// A restore as a new network has other keys and another base.
    pub fn forget_shares(&mut self) {
        self.closed.values_mut().for_each(|closed| closed.shares.clear());
    }
}
