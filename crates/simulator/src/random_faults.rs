//! The random schedule of faults.

use mojave_types::{Micros, ShardId};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::agenda::Event;
use crate::cluster::Cluster;
use crate::fault::{Fault, NodeIndex};
use crate::scenario::{Focus, Role};
use crate::summary::Counter;

/// The bounds of a clock's error, on both sides of the 10 minutes above which a jump needs a confirmation.
const MAX_CLOCK_ERRORS: [Micros; 5] = [100_000, 5_000_000, 60_000_000, 1_200_000_000, 86_400_000_000];

pub fn start_random_faults(cluster: &mut Cluster) {
    for node in 0..cluster.nodes.len() {
        let delay = cluster.draw_duration(40);
        match cluster.nodes[node].role {
            Some(Role::Crash) => cluster.schedule_fault(delay, Fault::SetStopped(node, true)),
            Some(Role::DiskLoss) => schedule_disk_loss(cluster, node, delay),
            _ => {}
        }
    }
    let delay = cluster.draw_duration(10);
    cluster.agenda.schedule_after(delay, Event::DrawFault);
}

fn schedule_interval(cluster: &mut Cluster, duration: Micros, start: Fault, end: Fault) {
    cluster.schedule_fault(0, start);
    cluster.schedule_fault(duration, end);
}

fn schedule_disk_loss(cluster: &mut Cluster, node: NodeIndex, delay: Micros) {
    let backup_delay = cluster.rng.random_range(0..=delay);
    cluster.schedule_fault(backup_delay, Fault::SaveBackup(node));
    let loss = if cluster.rng.random_bool(0.6) { Fault::Wipe(node) } else { Fault::RestoreBackup(node) };
    cluster.schedule_fault(delay, loss);
    let downtime = draw_fault_duration(cluster);
    cluster.schedule_fault(delay + downtime, Fault::Start(node));
}

/// Half of all faults end while the messages from before them are still in flight.
fn draw_fault_duration(cluster: &mut Cluster) -> Micros {
    if cluster.rng.random_bool(0.5) {
        cluster.draw_duration(15)
    } else {
        cluster.rng.random_range(0..cluster.scenario.base_delay)
    }
}

fn draw_partition(cluster: &mut Cluster) -> Vec<(NodeIndex, NodeIndex)> {
    let share = [0.15, 0.3, 0.5][cluster.rng.random_range(0..3)];
    let (inside, outside): (Vec<_>, Vec<_>) =
        (0..cluster.nodes.len()).partition(|_| cluster.rng.random_bool(share));
    let outgoing = inside.iter().flat_map(|from| outside.iter().map(move |to| (*from, *to)));
    let incoming = outgoing.clone().map(|(from, to)| (to, from));
    match cluster.rng.random_range(0..3) {
        0 => outgoing.collect(),
        1 => incoming.collect(),
        _ => outgoing.chain(incoming).collect(),
    }
}

/// Returns the nodes of f validators of `shard`, including all faulty ones. Their clocks must not advance ledger time.
fn list_fast_clock_nodes(cluster: &Cluster, shard: ShardId) -> Vec<NodeIndex> {
    let (mut indexes, size) = (cluster.scenario.list_faulty(shard), cluster.network.committee_size);
    for index in size.members().iter() {
        if indexes.len() < size.max_faulty() {
            indexes.insert(index);
        }
    }
    let mut nodes = cluster.list_nodes(shard);
    nodes.retain(|node| indexes.contains(cluster.nodes[*node].id().index));
    nodes
}

/// Sets the clocks of one node, a committee or all nodes back, or those of f validators ahead. Half of all steps last
/// until another step or the healing.
fn draw_clock_step(cluster: &mut Cluster) {
    let node = cluster.rng.random_range(0..cluster.nodes.len());
    let shard = cluster.nodes[node].id().shard;
    let (nodes, is_lead) = match cluster.rng.random_range(0..5) {
        0 => (vec![node], false),
        1 => (cluster.list_nodes(shard), false),
        2 => ((0..cluster.nodes.len()).collect(), false),
        _ => (list_fast_clock_nodes(cluster, shard), true),
    };
    cluster.count(if is_lead { Counter::ClockLeads } else { Counter::ClockLags });
    let create_fault = if is_lead { Fault::SetClockLead } else { Fault::SetClockLag };
    let max_error = MAX_CLOCK_ERRORS[cluster.rng.random_range(0..MAX_CLOCK_ERRORS.len())];
    let (error, delay) = (cluster.rng.random_range(1..=max_error), cluster.draw_duration(4));
    let duration = cluster.rng.random_bool(0.5).then(|| draw_fault_duration(cluster));
    for node in nodes {
        cluster.schedule_fault(delay, create_fault(node, error));
        if let Some(duration) = duration {
            cluster.schedule_fault(delay + duration, create_fault(node, 0));
        }
    }
}

/// Starts one random fault, and schedules its end and the next one.
pub fn draw_fault(cluster: &mut Cluster) {
    let node = cluster.rng.random_range(0..cluster.nodes.len());
    let duration = draw_fault_duration(cluster);
    match cluster.rng.random_range(0..12) {
        0..3 => schedule_interval(cluster, duration, Fault::Crash(node), Fault::Start(node)),
        3..5 => {
            let job_count = cluster.rng.random_range(0..8);
            cluster.schedule_fault(0, Fault::CrashAfterJobs(node, job_count));
        }
        5 => {
            schedule_interval(cluster, duration, Fault::SetPaused(node, true), Fault::SetPaused(node, false))
        }
        6..9 => {
            let pairs = draw_partition(cluster);
            schedule_interval(cluster, duration, Fault::Partition(pairs), Fault::Partition(Vec::new()));
        }
        9 => {
            let losers: Vec<_> =
                cluster.nodes.iter().filter(|node| node.role == Some(Role::DiskLoss)).collect();
            if let Some(node) = losers.choose(&mut cluster.rng).map(|node| node.index) {
                schedule_disk_loss(cluster, node, duration);
            }
        }
        _ => {
            for member in cluster.list_nodes(cluster.nodes[node].id().shard) {
                let downtime = duration + cluster.draw_duration(1);
                schedule_interval(cluster, downtime, Fault::Crash(member), Fault::Start(member));
            }
        }
    }
    if cluster.scenario.has_clock_steps {
        draw_clock_step(cluster);
    }
    let gap = cluster.draw_duration(if cluster.scenario.focus == Focus::Crashes { 8 } else { 30 });
    cluster.agenda.schedule_after(gap, Event::DrawFault);
}
