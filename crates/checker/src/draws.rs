//! Rebuilds what each shard knew of each draw, and checks the seeds. It is written from `docs/draw.md`.

use std::collections::BTreeMap;

use mojave_crypto::hash_parts;
use mojave_types::{AccountId, CONTROL_SHARD, Draw, DrawSeed, EventId, Network, ShardId};

use crate::logs::{Logs, Position};

#[derive(Default)]
pub struct DrawLog {
    /// In ascending order of position.
    updates: BTreeMap<(EventId, ShardId), Vec<(Position, Draw)>>,
    seeds: BTreeMap<EventId, DrawSeed>,
}

impl DrawLog {
    /// Returns what is wrong with `draw`, which applies from `position` on.
    pub fn add_update(
        &mut self,
        (network, logs): (&Network, &Logs),
        position: Position,
        draw: &Draw,
    ) -> Result<(), String> {
        let (event, shard) = (draw.event, logs.get_header(position.block).shard);
        let updates = self.updates.entry((event, shard)).or_default();
        if updates
            .last()
            .is_some_and(|(_, old)| draw.revision < old.revision || old.seed.is_some() && draw.seed.is_none())
        {
            return Err(format!("the draw of {event:?} loses its seed or a revision"));
        }
        updates.push((position, draw.clone()));
        let Some(seed) = &draw.seed else { return Ok(()) };
        if let Some(first) = self.seeds.get(&event) {
            return (first == seed).then_some(()).ok_or_else(|| format!("{event:?} gets a second seed"));
        }
        // The control shard's chain is read first.
        let closing_block = logs.chains[CONTROL_SHARD.index()].get(seed.closing_height.0 as usize);
        let is_closed = shard == CONTROL_SHARD
            && closing_block.map(|block| logs.get_header(*block)).is_some_and(|header| {
                header.ledger_time_ms >= draw.schedule.closes_at_ms
                    && header.height <= logs.get_header(position.block).height
            });
        if !is_closed || !seed.verify(network, event) {
            return Err(format!("the seed of {event:?} is invalid, or precedes the control shard's close"));
        }
        self.seeds.insert(event, seed.clone());
        Ok(())
    }

    pub fn find_draw(&self, shard: ShardId, event: EventId, position: Position) -> Option<&Draw> {
        let updates = self.updates.get(&(event, shard))?;
        updates.iter().rev().find(|(first, _)| *first <= position).map(|(_, draw)| draw)
    }

    pub fn list_updates(&self) -> impl Iterator<Item = &(Position, Draw)> {
        self.updates.values().flatten()
    }
}

pub fn is_admitted(draw: &Draw, account: AccountId, opened_at_ms: u64, time_ms: u64) -> bool {
    let (schedule, seed) = (draw.schedule, draw.seed.as_ref());
    let Some(seed) = seed.filter(|_| opened_at_ms <= schedule.closes_at_ms) else {
        return time_ms >= schedule.ends_at_ms;
    };
    let hash = hash_parts(&[b"mojave/rank:", &seed.value.0, &account.0]);
    let rank = hash.0[..4].iter().fold(0, |rank, byte| rank * 256 + u128::from(*byte));
    let wait_ms = rank * u128::from(schedule.ends_at_ms.saturating_sub(schedule.starts_at_ms)) / (1 << 32);
    u128::from(time_ms) >= u128::from(schedule.starts_at_ms) + wait_ms
}
