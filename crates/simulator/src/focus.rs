//! The fault phase of a seeded run. Each focus waits for protocol progress rather than for time, so it reaches its
//! rare state whatever the delays and timers are.

use mojave_consensus::GC_DEPTH;
use mojave_types::Round;
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::agenda::Event;
use crate::attack::run_attack;
use crate::faults::Fault;
use crate::scenario::Focus;
use crate::step_faults::StepFaults;
use crate::summary::Counter;
use crate::world::World;

/// The fault phase ends after this many events, even if its focus is unfinished.
const MAX_FAULT_PHASE_EVENTS: u64 = 150_000;
/// Under the leader scheduler, each fallback leader is supported with a probability of at least 2/3, and there is
/// one every two rounds. Correct code therefore exceeds this with a probability below 10^-12.
const MAX_ROUNDS_WITHOUT_BLOCK: u64 = 64;

impl World {
    pub(crate) fn run_focus(&mut self) -> Result<(), String> {
        self.start_traffic();
        if self.scenario.focus.has_random_faults() {
            self.start_random_faults();
            self.step_faults = Some(StepFaults::default());
        }
        if self.network.shard_count() > 1 && self.scenario.focus.has_random_faults() {
            self.is_planning = true;
            self.agenda.schedule_after(0, Event::ReadControlState);
        }
        let is_small = self.scenario.committee_size == 4;
        match self.scenario.focus {
            Focus::Crashes => self.run_rounds(if is_small { 80 } else { 40 }),
            Focus::Moves => {
                let move_count = if is_small { self.rng.random_range(3..9) } else { 2 };
                self.wait_for(400, |world| world.records.summary.get_count(Counter::Moves) >= move_count)
                    .map(drop)
            }
            Focus::Coalition => run_attack(self),
            Focus::Laggard => self.leave_validator_behind(),
            Focus::DiskReplacement => self.replace_every_disk(),
            Focus::ShardOutage => self.stop_shard(),
            Focus::StarveLeaders | Focus::SplitViews => self.commit_against_leader_scheduler(),
        }
    }

    /// Waits for about `round_count` rounds at most, and returns whether `is_reached` holds. Faults may prevent any
    /// progress, so a timeout is no violation.
    fn wait_for(&mut self, round_count: u64, is_reached: impl Fn(&Self) -> bool) -> Result<bool, String> {
        let timeout = round_count * self.scenario.estimate_round_time();
        self.run_at_most(timeout, |world| {
            world.agenda.scheduled_count > MAX_FAULT_PHASE_EVENTS || is_reached(world)
        })?;
        Ok(is_reached(self))
    }

    /// Runs for between half of `round_count` rounds and all of them.
    fn run_rounds(&mut self, round_count: u64) -> Result<(), String> {
        let round_count = self.rng.random_range(round_count / 2..=round_count);
        self.wait_for(round_count, |_| false).map(drop)
    }

    fn get_focus_round(&self) -> Round {
        self.get_round(self.scenario.focus_shard)
    }

    /// Stops, pauses or isolates a correct validator until its committee is about a garbage collection depth ahead.
    fn leave_validator_behind(&mut self) -> Result<(), String> {
        self.run_rounds(8)?;
        let mut candidates = self.list_nodes(self.scenario.focus_shard);
        candidates.retain(|node| self.nodes[*node].role.is_none());
        let node = *candidates.choose(&mut self.rng).expect("a committee has correct validators");
        let set_absent =
            [Fault::SetStopped, Fault::SetIsolated, Fault::SetPaused][self.rng.random_range(0..3)];
        let is_small = self.scenario.committee_size == 4;
        let lag = GC_DEPTH + self.rng.random_range(0..GC_DEPTH);
        let last_round = self.get_focus_round() + lag;
        self.inject_fault(set_absent(node, true))?;
        if self.wait_for(400, |world| world.get_focus_round() > last_round)? {
            self.count(Counter::DeepLags);
        }
        self.inject_fault(set_absent(node, false))?;
        let height = self.get_height(self.scenario.focus_shard);
        self.wait_for(if is_small { 60 } else { 15 }, |world| {
            world.get_status(node).is_some_and(|status| status.certified_height > height)
        })?;
        self.run_rounds(6)
    }

    /// Wipes the validators of one committee in turn, each as soon as the previous one reports ready.
    fn replace_every_disk(&mut self) -> Result<(), String> {
        // After a long start the logs are released, and recovery needs a snapshot.
        let is_long = self.rng.random_bool(if self.scenario.committee_size == 4 { 0.7 } else { 0.3 });
        let first_round = Round(if is_long { GC_DEPTH + 16 } else { 6 });
        self.wait_for(200, |world| world.get_focus_round() > first_round)?;
        let mut nodes = self.list_nodes(self.scenario.focus_shard);
        nodes.retain(|node| self.nodes[*node].role.is_none());
        nodes.shuffle(&mut self.rng);
        for node in nodes {
            self.inject_fault(Fault::Wipe(node))?;
            self.inject_fault(Fault::Start(node))?;
            if !self.wait_for(100 + 2 * GC_DEPTH, |world| world.is_ready(node))? {
                return Ok(());
            }
        }
        self.count(Counter::ReplacedCommittees);
        self.run_rounds(6)
    }

    /// Stops a whole shard while the others fill their channels to it.
    fn stop_shard(&mut self) -> Result<(), String> {
        let is_small = self.scenario.committee_size == 4;
        self.run_rounds(if is_small { 50 } else { 10 })?;
        let mut nodes = self.list_nodes(self.scenario.focus_shard);
        nodes.retain(|node| !self.nodes[*node].is_stopped);
        nodes.iter().try_for_each(|node| self.inject_fault(Fault::SetStopped(*node, true)))?;
        self.run_rounds(if is_small { 80 } else { 30 })?;
        nodes.iter().try_for_each(|node| self.inject_fault(Fault::SetStopped(*node, false)))?;
        self.run_rounds(if is_small { 30 } else { 6 })
    }

    /// Demands blocks while the scheduler is still hostile: it only delays messages, so it must not stop commits.
    fn commit_against_leader_scheduler(&mut self) -> Result<(), String> {
        self.start_leader_scheduler();
        let shard = self.scenario.focus_shard;
        let last_round = Round(if self.scenario.committee_size == 4 { 150 } else { 24 });
        while self.get_focus_round() < last_round {
            let (height, round_limit) =
                (self.get_height(shard), self.get_focus_round() + MAX_ROUNDS_WITHOUT_BLOCK);
            self.run_until("a block under the leader scheduler", |world| {
                world.get_height(shard) > height || world.get_focus_round() > round_limit
            })?;
            if self.get_height(shard) == height {
                return Err(format!(
                    "the scheduler prevented any block for {MAX_ROUNDS_WITHOUT_BLOCK} rounds"
                ));
            }
        }
        Ok(())
    }
}
