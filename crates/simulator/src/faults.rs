//! Crashes, pauses, partitions and lost disks, and their random schedule.

use mojave_types::Micros;
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::agenda::{Event, NodeIndex};
use crate::scenario::{Focus, Role};
use crate::summary::Counter;
use crate::world::World;

#[derive(Debug)]
pub enum Fault {
    Crash(NodeIndex),
    /// Restarts the node after this many disk jobs, which puts the crash between two steps of a flush or a move.
    CrashAfterJobs(NodeIndex, u32),
    Start(NodeIndex),
    /// Crashes the node and keeps it from starting, or starts it again.
    SetStopped(NodeIndex, bool),
    SetPaused(NodeIndex, bool),
    /// Cuts the node off from all other nodes, or reconnects it.
    SetIsolated(NodeIndex, bool),
    SaveBackup(NodeIndex),
    /// Like `Wipe`, it crashes the node first and leaves it down.
    RestoreBackup(NodeIndex),
    Wipe(NodeIndex),
    /// Replaces the blocked pairs of (sender, recipient).
    Partition(Vec<(NodeIndex, NodeIndex)>),
}

impl World {
    pub fn inject_fault(&mut self, fault: Fault) -> Result<(), String> {
        tracing::info!(?fault, ms = self.agenda.get_elapsed_ms());
        match fault {
            Fault::Crash(node) => self.crash_node(node)?,
            Fault::CrashAfterJobs(node, count) => self.nodes[node].crash_after_job_count = Some(count),
            Fault::Start(node) => self.nodes[node].start(&mut self.agenda),
            Fault::SetStopped(node, is_stopped) => {
                self.nodes[node].is_stopped = is_stopped;
                self.inject_fault(if is_stopped { Fault::Crash(node) } else { Fault::Start(node) })?;
            }
            Fault::SetPaused(node, is_paused) => {
                self.records.summary.add(Counter::Pauses, is_paused.into());
                self.nodes[node].is_paused = is_paused;
                self.nodes[node].wake(&mut self.agenda);
            }
            Fault::SetIsolated(node, true) => self.links.isolated.extend([node]),
            Fault::SetIsolated(node, false) => self.links.isolated.retain(|isolated| *isolated != node),
            Fault::SaveBackup(node) => self.nodes[node].backup = self.nodes[node].disk.clone(),
            Fault::RestoreBackup(node) => {
                self.crash_node(node)?;
                self.count(Counter::Rollbacks);
                let node = &mut self.nodes[node];
                self.monitor.excuse_rollback(node.id());
                node.disk = node.backup.clone();
                node.disk.crash();
            }
            Fault::Wipe(node) => {
                self.crash_node(node)?;
                self.count(Counter::Wipes);
                self.nodes[node].disk.wipe();
                self.nodes[node].was_wiped = true;
            }
            Fault::Partition(pairs) => {
                self.records.summary.add(Counter::Partitions, (!pairs.is_empty()).into());
                self.links.blocked = pairs.into_iter().collect();
            }
        }
        Ok(())
    }

    fn crash_node(&mut self, node: NodeIndex) -> Result<(), String> {
        if !self.nodes[node].is_running() {
            return Ok(());
        }
        self.count(Counter::Crashes);
        // A killed process closes its connections, and a machine without power does not.
        if self.rng.random_bool(0.5) {
            for client in &mut self.clients {
                client.core.handle_disconnect(self.nodes[node].id(), self.agenda.now);
                client.wake(&mut self.agenda);
            }
        }
        self.nodes[node].crash()
    }

    /// Crashes `node` now, and starts it within a few rounds.
    pub(crate) fn restart_node(&mut self, node: NodeIndex) -> Result<(), String> {
        let downtime = self.draw_duration(3);
        self.schedule_fault(downtime, Fault::Start(node));
        self.inject_fault(Fault::Crash(node))
    }

    pub(crate) fn schedule_fault(&mut self, delay: Micros, fault: Fault) {
        self.agenda.schedule_after(delay, Event::Fault(fault));
    }

    fn schedule_interval(&mut self, duration: Micros, start: Fault, end: Fault) {
        self.schedule_fault(0, start);
        self.schedule_fault(duration, end);
    }

    pub(crate) fn start_random_faults(&mut self) {
        for node in 0..self.nodes.len() {
            let delay = self.draw_duration(40);
            match self.nodes[node].role {
                Some(Role::Crash) => self.schedule_fault(delay, Fault::SetStopped(node, true)),
                Some(Role::DiskLoss) => self.schedule_disk_loss(node, delay),
                _ => {}
            }
        }
        let delay = self.draw_duration(10);
        self.agenda.schedule_after(delay, Event::DrawFault);
    }

    fn schedule_disk_loss(&mut self, node: NodeIndex, delay: Micros) {
        let backup_delay = self.rng.random_range(0..=delay);
        self.schedule_fault(backup_delay, Fault::SaveBackup(node));
        let loss = if self.rng.random_bool(0.6) { Fault::Wipe(node) } else { Fault::RestoreBackup(node) };
        self.schedule_fault(delay, loss);
        let downtime = self.draw_fault_duration();
        self.schedule_fault(delay + downtime, Fault::Start(node));
    }

    /// Half of all faults end while the messages from before them are still in flight.
    fn draw_fault_duration(&mut self) -> Micros {
        if self.rng.random_bool(0.5) {
            self.draw_duration(15)
        } else {
            self.rng.random_range(0..self.scenario.base_delay)
        }
    }

    fn draw_partition(&mut self) -> Vec<(NodeIndex, NodeIndex)> {
        let share = [0.15, 0.3, 0.5][self.rng.random_range(0..3)];
        let (inside, outside): (Vec<_>, Vec<_>) =
            (0..self.nodes.len()).partition(|_| self.rng.random_bool(share));
        let outgoing = inside.iter().flat_map(|from| outside.iter().map(move |to| (*from, *to)));
        let incoming = outgoing.clone().map(|(from, to)| (to, from));
        match self.rng.random_range(0..3) {
            0 => outgoing.collect(),
            1 => incoming.collect(),
            _ => outgoing.chain(incoming).collect(),
        }
    }

    /// Starts one random fault, and schedules its end and the next one.
    pub(crate) fn draw_fault(&mut self) {
        let node = self.rng.random_range(0..self.nodes.len());
        let duration = self.draw_fault_duration();
        match self.rng.random_range(0..12) {
            0..3 => self.schedule_interval(duration, Fault::Crash(node), Fault::Start(node)),
            3..5 => {
                let job_count = self.rng.random_range(0..8);
                self.schedule_fault(0, Fault::CrashAfterJobs(node, job_count));
            }
            5 => {
                self.schedule_interval(duration, Fault::SetPaused(node, true), Fault::SetPaused(node, false))
            }
            6..9 => {
                let pairs = self.draw_partition();
                self.schedule_interval(duration, Fault::Partition(pairs), Fault::Partition(Vec::new()));
            }
            9 => {
                let losers: Vec<_> =
                    self.nodes.iter().filter(|node| node.role == Some(Role::DiskLoss)).collect();
                if let Some(node) = losers.choose(&mut self.rng).map(|node| node.index) {
                    self.schedule_disk_loss(node, duration);
                }
            }
            _ => {
                for member in self.list_nodes(self.nodes[node].id().shard) {
                    let downtime = duration + self.draw_duration(1);
                    self.schedule_interval(downtime, Fault::Crash(member), Fault::Start(member));
                }
            }
        }
        let gap = self.draw_duration(if self.scenario.focus == Focus::Crashes { 8 } else { 30 });
        self.agenda.schedule_after(gap, Event::DrawFault);
    }

    /// Ends random traffic, and every fault but those of Byzantine and permanently crashed validators.
    pub(crate) fn heal(&mut self) -> Result<(), String> {
        self.is_healed = true;
        (self.filter, self.step_faults) = (None, None);
        self.stop_leader_scheduler();
        self.clients[0].cancel_plan();
        self.links.heal();
        for node in 0..self.nodes.len() {
            (self.nodes[node].is_paused, self.nodes[node].crash_after_job_count) = (false, None);
            self.inject_fault(Fault::SetStopped(node, self.nodes[node].role == Some(Role::Crash)))?;
            self.nodes[node].wake(&mut self.agenda);
        }
        Ok(())
    }
}
