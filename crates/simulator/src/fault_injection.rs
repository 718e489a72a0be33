//! Applies crashes, pauses, partitions and lost disks to a cluster, and ends them.

use mojave_types::{Micros, ProtocolVersion};
use rand::RngExt;

use crate::agenda::Event;
use crate::cluster::Cluster;
use crate::fault::{Fault, NodeIndex};
use crate::node::Node;
use crate::scenario::Role;
use crate::summary::Counter;

impl Cluster {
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
            Fault::Upgrade(node) => self.upgrade_node(node)?,
            Fault::SetClockLag(node, lag) => self.nodes[node].set_clock_lag(lag as i64, &mut self.agenda),
            Fault::SetClockLead(node, lead) => {
                self.nodes[node].set_clock_lag(-(lead as i64), &mut self.agenda)
            }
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
                self.forget_handovers(node);
                (self.nodes[node].was_wiped, self.nodes[node].has_lost_log) = (true, true);
            }
            Fault::Partition(pairs) => {
                self.records.summary.add(Counter::Partitions, (!pairs.is_empty()).into());
                self.links.blocked = pairs.into_iter().collect();
            }
        }
        Ok(())
    }

    fn upgrade_node(&mut self, index: NodeIndex) -> Result<(), String> {
        let node = &mut self.nodes[index];
        let old_version =
            std::mem::replace(&mut node.config.tuning.supported_protocol, ProtocolVersion::LATEST);
        if old_version == ProtocolVersion::LATEST || !node.is_running() {
            return Ok(());
        }
        self.count(Counter::Upgrades);
        self.inject_fault(Fault::Crash(index))?;
        self.inject_fault(Fault::Start(index))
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
    pub fn restart_node(&mut self, node: NodeIndex) -> Result<(), String> {
        let downtime = self.draw_duration(3);
        self.schedule_fault(downtime, Fault::Start(node));
        self.inject_fault(Fault::Crash(node))
    }

    pub fn schedule_fault(&mut self, delay: Micros, fault: Fault) {
        self.agenda.schedule_after(delay, Event::Fault(fault));
    }

    /// Ends random traffic, and every fault but those of Byzantine and permanently crashed validators.
    pub fn heal(&mut self) -> Result<(), String> {
        self.is_healed = true;
        self.clients[0].cancel_plan();
        self.links.heal();
        for node in 0..self.nodes.len() {
            (self.nodes[node].is_paused, self.nodes[node].crash_after_job_count) = (false, None);
            if self.scenario.has_clock_steps {
                self.inject_fault(Fault::SetClockLag(node, 0))?;
            }
            self.inject_fault(Fault::SetStopped(node, self.nodes[node].role == Some(Role::Crash)))?;
            self.nodes[node].wake(&mut self.agenda);
        }
        Ok(())
    }

    /// Makes the members of the coalition follow the protocol, so that the network can become idle.
    pub fn end_coalition(&mut self) {
        let fault_count = self.nodes.iter_mut().map(Node::leave_coalition).sum();
        self.records.summary.add(Counter::CoalitionMessages, fault_count);
    }
}
