//! What an attacker who also controls the network and some clients does to correct validators: outages and hot spots.
//! They favor the coalition's victim.

use std::collections::BTreeMap;

use mojave_types::{Height, Micros, ShardId};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::fault::{Fault, NodeIndex};
use crate::invariants::progress::check_catch_up;
use crate::links::Hold;
use crate::scenario::Disturbance;
use crate::world::World;

const SECOND: Micros = 1_000_000;
const HOT_SPOT_DURATION: Micros = 5 * SECOND;

/// One outage, or two that overlap.
struct Outages {
    duration: Micros,
    ends_at: Micros,
    /// The height of the shard at `ends_at`, once that has passed.
    final_height: Option<Height>,
}

pub struct Disturbances {
    correct_nodes: Vec<NodeIndex>,
    pub victim: NodeIndex,
    outages: Option<Outages>,
    recovered_at: Micros,
    next_outage_at: Micros,
    hot_spot_start: Micros,
}

impl Disturbances {
    pub fn new(world: &mut World) -> Self {
        let cluster = &mut world.cluster;
        let mut correct_nodes = cluster.list_nodes(ShardId(0));
        correct_nodes.retain(|node| cluster.nodes[*node].is_honest());
        let victim =
            cluster.scenario.build_coalition().get_victim(ShardId(0), cluster.network.committee_size).index();
        let start = cluster.agenda.now + cluster.rng.random_range(SECOND..4 * SECOND);
        let mut disturbances = Self {
            correct_nodes,
            victim,
            outages: None,
            recovered_at: 0,
            next_outage_at: start,
            hot_spot_start: start,
        };
        if cluster.scenario.disturbance == Disturbance::EarlyOutage {
            let duration = cluster.scenario.coalition_delay + 4 * cluster.scenario.estimate_round_time();
            disturbances.start_outages(victim, duration, world);
        }
        disturbances
    }

    /// Returns the requests per second that the victim receives now.
    pub fn get_hot_spot_rate(&self, world: &World) -> u64 {
        let is_active =
            (self.hot_spot_start..self.hot_spot_start + HOT_SPOT_DURATION).contains(&world.get_time());
        match world.cluster.scenario.disturbance {
            Disturbance::HotSpot { requests_per_s } if is_active => requests_per_s,
            _ => 0,
        }
    }

    /// Returns whether a correct validator has an outage, or has not caught up since.
    pub fn has_outage(&self) -> bool {
        self.outages.is_some()
    }

    /// Returns since when, or from when on, all correct validators can reach each other.
    pub fn get_connection_time(&self) -> Micros {
        self.outages.as_ref().map_or(self.recovered_at, |outages| outages.ends_at)
    }

    fn schedule_outage(node: NodeIndex, delay: Micros, duration: Micros, world: &mut World) {
        let cluster = &mut world.cluster;
        let is_partial = cluster.scenario.coalition_delay == 0 || delay > 0;
        if is_partial && cluster.rng.random_bool(0.7) {
            let start = cluster.agenda.now + delay;
            let hold = Hold {
                period: start..start + duration,
                seed: cluster.rng.random_bool(0.7).then(|| cluster.rng.random()),
                release_times: (delay > 0).then(BTreeMap::new),
            };
            tracing::info!(node, ?hold);
            cluster.links.holds.insert(node, hold);
        } else {
            let set_absent =
                [Fault::SetStopped, Fault::SetIsolated, Fault::SetPaused][cluster.rng.random_range(0..3)];
            cluster.schedule_fault(delay, set_absent(node, true));
            cluster.schedule_fault(delay + duration, set_absent(node, false));
        }
    }

    fn start_outages(&mut self, node: NodeIndex, mut duration: Micros, world: &mut World) {
        Self::schedule_outage(node, 0, duration, world);
        let rng = &mut world.cluster.rng;
        if let Some(&other) = self.correct_nodes.choose(rng).filter(|other| **other != node) {
            // The second outage meets the recovery from the first.
            let (delay, other_duration) =
                (duration - duration.min(SECOND / 10), rng.random_range(0..3 * SECOND));
            Self::schedule_outage(other, delay, other_duration, world);
            duration = duration.max(delay + other_duration);
        }
        self.outages = Some(Outages { duration, ends_at: world.get_time() + duration, final_height: None });
    }

    /// Starts the next outage if `can_start`, and checks the recovery from the last.
    pub fn poll(&mut self, can_start: bool, world: &mut World) -> Result<(), String> {
        let now = world.get_time();
        if let Some(outages) = &mut self.outages {
            let release_times = world.cluster.links.holds.values().map(Hold::get_release_time);
            outages.ends_at = release_times.fold(outages.ends_at, Micros::max);
        }
        if let Some(outages) = self.outages.as_mut().filter(|outages| outages.ends_at < now) {
            // The next block shows that the shard runs again.
            let height = *outages.final_height.get_or_insert(world.get_height(ShardId(0)) + 1);
            let is_behind = |node: &&NodeIndex| {
                world
                    .get_status(**node)
                    .is_none_or(|status| !status.is_ready || status.certified_height < height)
            };
            if let Some(node) = self.correct_nodes.iter().find(is_behind) {
                return check_catch_up(
                    world.cluster.nodes[*node].id(),
                    now - outages.ends_at,
                    outages.duration,
                );
            }
            tracing::debug!(elapsed = now - outages.ends_at, outages.duration, "caught up");
            world.cluster.links.holds.clear();
            (self.outages, self.recovered_at) = (None, now);
            self.next_outage_at = now + world.cluster.rng.random_range(SECOND..8 * SECOND);
        }
        let has_outages = world.cluster.scenario.disturbance == Disturbance::Outages;
        if has_outages && can_start && self.outages.is_none() && self.next_outage_at <= now {
            let rng = &mut world.cluster.rng;
            let node = *self.correct_nodes.choose(rng).unwrap_or(&self.victim);
            let duration = rng.random_range(SECOND / 2..SECOND) << rng.random_range(0..4);
            self.start_outages(node, duration, world);
        }
        Ok(())
    }
}
