//! Keeps payload out of the rounds whose block may get a time from before an idle period, a stall, a restart
//! or a clock jump.
//!
//! A block's time comes from the parents of its leaders. So the **round time** of round r, the time that its block can
//! be expected to reach, is the timestamp of the newest own vertex below r. Only own clock readings are compared with it.
//! An author that has missed a stall has no own vertex from before it, so for a few rounds it also looks at its parents.

use std::collections::BTreeMap;

use mojave_types::{Micros, Round};

use crate::context::Context;
use crate::dag::Dag;

/// After this many own vertices without payload, old parents no longer count. The own clock may be ahead of theirs.
const MAX_WITHHELD_COUNT: u8 = 8;

#[derive(Default)]
pub(crate) struct Freshness {
    /// The timestamps of own vertices, from the newest one below the first undecided round.
    timestamps_ms: BTreeMap<Round, u64>,
    has_proposed_since_start: bool,
    /// When the proposer first became idle after its last proposal.
    idle_start: Option<Micros>,
    /// The first round that may carry own payload after the newest stall.
    stall_end_round: Round,
    /// Whether no own vertex has had current parents, or payload, since the newest pause.
    needs_current_parents: bool,
    /// The consecutive own vertices that could not carry payload, since the proposer was last idle.
    withheld_count: u8,
}

impl Freshness {
    pub fn observe_idleness(&mut self, now: Micros) {
        self.idle_start.get_or_insert(now);
    }

    pub fn track_timestamp(&mut self, round: Round, timestamp_ms: u64) {
        self.timestamps_ms.insert(round, timestamp_ms);
    }

    pub fn evict_before(&mut self, undecided_round: Round) {
        while self.timestamps_ms.keys().nth(1).is_some_and(|round| *round < undecided_round) {
            self.timestamps_ms.pop_first();
        }
    }

    pub fn get_round_time_ms(&self, round: Round) -> u64 {
        self.timestamps_ms.range(..round).next_back().map_or(0, |(_, timestamp_ms)| *timestamp_ms)
    }

    /// Returns whether the own vertex of `round` may carry payload.
    pub(super) fn observe_proposal(
        &mut self,
        round: Round,
        timestamp_ms: u64,
        dag: &Dag,
        context: &Context,
    ) -> bool {
        let idle_duration = self.idle_start.take().map(|start| context.now.saturating_sub(start));
        let is_first = !std::mem::replace(&mut self.has_proposed_since_start, true);
        let measure_age = |time_ms: u64| timestamp_ms.saturating_sub(time_ms).saturating_mul(1000);
        let (age, stall_duration) =
            (measure_age(self.get_round_time_ms(round)), context.timeouts.get_stall_duration());
        self.needs_current_parents = is_first
            || age > stall_duration
            || self.needs_current_parents
                && measure_age(compute_parent_time_ms(round, dag, context)) > stall_duration;
        // Peers may have proposed `round` before the stall, and the next one before this timestamp reaches them.
        // If every round stalls, every fourth has payload.
        let has_stalled = !is_first && age.saturating_sub(idle_duration.unwrap_or(0)) > stall_duration;
        if has_stalled && round > self.stall_end_round {
            self.stall_end_round = round + 3;
        }
        let withheld_count = if idle_duration.is_some() { 0 } else { self.withheld_count };
        let is_fresh = round >= self.stall_end_round
            && (!self.needs_current_parents || has_stalled || withheld_count >= MAX_WITHHELD_COUNT)
            && idle_duration.is_none_or(|duration| duration < context.timeouts.timing.max_timestamp_age);
        self.needs_current_parents &= !is_fresh;
        self.withheld_count = if is_fresh { 0 } else { withheld_count.saturating_add(1) };
        is_fresh
    }
}

/// Returns the highest time that f other authors have reached in the parents of the own vertex of `round`. With that
/// vertex, its block has at least this time.
fn compute_parent_time_ms(round: Round, dag: &Dag, context: &Context) -> u64 {
    let parents = dag
        .iter_entries(round - 1)
        .filter(|(author, entry)| *author != context.own_index && entry.certified_digest.is_some());
    let mut timestamps_ms: Vec<_> =
        parents.filter_map(|(_, entry)| Some(entry.node.as_ref()?.vertex().timestamp_ms)).collect();
    timestamps_ms.sort_unstable();
    timestamps_ms.into_iter().nth_back(context.size.max_faulty().saturating_sub(1)).unwrap_or(0)
}
