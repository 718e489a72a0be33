//! Crashes, pauses, partitions and lost disks: drawn at the start of a run, and applied at their times.

use mojave_types::Micros;
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha20Rng;

use crate::agenda::{Agenda, Event, NodeIndex};
use crate::links::Links;
use crate::node::Node;
use crate::scenario::{Role, Scenario};

#[derive(Debug)]
pub enum Fault {
    Crash(NodeIndex),
    /// Crashes the node after this many disk jobs, which puts the crash between two steps of a flush or a move.
    CrashAfterJobs(NodeIndex, u32),
    Start(NodeIndex),
    SetPaused(NodeIndex, bool),
    SaveBackup(NodeIndex),
    RestoreBackup(NodeIndex),
    Wipe(NodeIndex),
    /// Replaces the blocked pairs of (sender, recipient).
    Partition(Vec<(NodeIndex, NodeIndex)>),
}

fn draw_partition(node_count: usize, rng: &mut ChaCha20Rng) -> Vec<(NodeIndex, NodeIndex)> {
    let share = [0.15, 0.3, 0.5][rng.random_range(0..3)];
    let (inside, outside): (Vec<_>, Vec<_>) = (0..node_count).partition(|_| rng.random_bool(share));
    let outgoing = inside.iter().flat_map(|from| outside.iter().map(move |to| (*from, *to)));
    let incoming = outgoing.clone().map(|(from, to)| (to, from));
    match rng.random_range(0..3) {
        0 => outgoing.collect(),
        1 => incoming.collect(),
        _ => outgoing.chain(incoming).collect(),
    }
}

pub fn schedule_faults(scenario: &Scenario, nodes: &[Node], rng: &mut ChaCha20Rng, agenda: &mut Agenda) {
    let duration = scenario.fault_duration;
    let mut schedule =
        |time: Micros, fault| agenda.schedule_after(time.min(duration - 1), Event::Fault(fault));
    let draw_interval = |rng: &mut ChaCha20Rng| {
        let start = rng.random_range(0..duration);
        let longest = if rng.random_bool(0.5) { duration } else { 20_000 };
        (start, start + rng.random_range(1..longest))
    };
    for node in nodes {
        let (start, end) = draw_interval(rng);
        match node.role {
            Some(Role::Crash) => schedule(start, Fault::Crash(node.index)),
            Some(Role::DiskLoss) => {
                schedule(rng.random_range(0..=start), Fault::SaveBackup(node.index));
                schedule(
                    start,
                    if rng.random_bool(0.6) {
                        Fault::Wipe(node.index)
                    } else {
                        Fault::RestoreBackup(node.index)
                    },
                );
                schedule(end, Fault::Start(node.index));
            }
            _ => {}
        }
    }
    for _ in 0..rng.random_range(0..8) {
        let (start, end) = draw_interval(rng);
        let Some(node) = nodes.choose(rng) else { return };
        match rng.random_range(0..10) {
            0..3 => {
                schedule(start, Fault::Crash(node.index));
                schedule(end, Fault::Start(node.index));
            }
            3..5 => schedule(start, Fault::CrashAfterJobs(node.index, rng.random_range(0..8))),
            5 => {
                schedule(start, Fault::SetPaused(node.index, true));
                schedule(end, Fault::SetPaused(node.index, false));
            }
            6..9 => {
                schedule(start, Fault::Partition(draw_partition(nodes.len(), rng)));
                schedule(end, Fault::Partition(Vec::new()));
            }
            _ => {
                for member in nodes.iter().filter(|member| member.id().shard == node.id().shard) {
                    schedule(start, Fault::Crash(member.index));
                    schedule(end + rng.random_range(0..50_000), Fault::Start(member.index));
                }
            }
        }
    }
}

pub fn apply_fault(fault: Fault, nodes: &mut [Node], links: &mut Links, agenda: &mut Agenda) {
    tracing::info!(?fault, ms = (agenda.now - crate::agenda::START_TIME) / 1000);
    match fault {
        Fault::Crash(index) => nodes[index].crash(),
        Fault::CrashAfterJobs(index, count) => nodes[index].crash_after_job_count = Some(count),
        Fault::Start(index) => nodes[index].start(agenda),
        Fault::SetPaused(index, is_paused) => {
            nodes[index].is_paused = is_paused;
            nodes[index].wake(agenda);
        }
        Fault::SaveBackup(index) => nodes[index].backup = nodes[index].disk.clone(),
        Fault::RestoreBackup(index) => {
            let node = &mut nodes[index];
            node.crash();
            node.disk = node.backup.clone();
            node.disk.crash();
        }
        Fault::Wipe(index) => {
            nodes[index].crash();
            nodes[index].disk.wipe();
        }
        Fault::Partition(pairs) => links.blocked = pairs.into_iter().collect(),
    }
}

/// Ends every fault but those of Byzantine and permanently crashed validators.
pub fn heal_faults(nodes: &mut [Node], links: &mut Links, agenda: &mut Agenda) {
    links.heal();
    for node in nodes.iter_mut().filter(|node| node.role != Some(Role::Crash)) {
        (node.is_paused, node.crash_after_job_count) = (false, None);
        node.start(agenda);
        node.wake(agenda);
    }
}
