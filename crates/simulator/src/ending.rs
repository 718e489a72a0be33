//! The end of every run: heals the network, demands that everything resolves, and checks the history.

use mojave_checker::{CheckOptions, check_history};
use mojave_types::{BucketId, Height, Micros, Query, ShardId};

use crate::client_host::ClientHost;
use crate::heap::measure_retained_bytes;
use crate::invariants::resources::check_client_heap;
use crate::scenario::{Focus, Role};
use crate::setup::{ACCOUNT_COUNT, USED_BUCKET_COUNT, get_account_id};
use crate::summary::{Counter, RunSummary};
use crate::world::{CLIENT_COUNT, World};

/// A network that needs longer than this, scaled like its timers, has lost liveness.
const MAX_RECOVERY_TIME: Micros = 120_000_000;
/// The same in one-way delays, for networks on which that is longer.
const MAX_RECOVERY_DELAYS: u64 = 20;
/// The same after faults, when timeouts have backed off and delays may have a tail of 40 times the typical one.
const MAX_HEALING_DELAYS: u64 = 2000;
/// The requests that are sent again at the end, after all moves.
const FINAL_RESEND_COUNT: usize = 8;

impl World {
    pub fn finish(mut self) -> Result<RunSummary, String> {
        self.heal()?;
        self.run_until("all requests to resolve", Self::are_clients_idle)?;
        self.end_coalition();
        self.finish_moves()?;
        for index in 0..FINAL_RESEND_COUNT {
            if let Some(request) = self.traffic.draw_resend() {
                self.clients[index % CLIENT_COUNT].submit(request, &mut self.records, &mut self.agenda);
            }
        }
        self.finish_moves()?;
        self.read_final_state()?;

        let options = CheckOptions { use_threads: false, use_porcupine: true };
        let report = check_history(&self.network, &self.records.history, &self.records.blocks, options);
        if !report.passed {
            return Err(report.to_string());
        }
        let block_count = self.blocks.iter().map(|blocks| blocks.len() as u64).sum();
        for client in self.clients.into_iter().filter(|_| self.scenario.focus == Focus::Coalition) {
            check_client_heap(measure_retained_bytes(client.core), block_count)?;
        }
        let mut summary = self.records.summary;
        summary.add(Counter::Events, self.agenda.scheduled_count);
        summary.add(Counter::Requests, report.requests_checked);
        summary.add(Counter::Reads, report.reads_checked);
        summary.add(Counter::Blocks, report.blocks_checked);
        summary.add(
            Counter::ReleasedLogs,
            self.nodes.iter().filter(|node| node.has_released_log()).count() as u64,
        );
        Ok(summary)
    }

    fn get_recovery_timeout(&self) -> Micros {
        let scaled =
            [self.scenario.timers, self.scenario.client_timers].map(|timers| timers.scale(MAX_RECOVERY_TIME));
        let max_delay = self.scenario.base_delay.max(self.links.client_delay.unwrap_or(0));
        let delay_count = if self.is_healed { MAX_HEALING_DELAYS } else { MAX_RECOVERY_DELAYS };
        scaled.into_iter().fold(MAX_RECOVERY_TIME.max(delay_count * max_delay), Micros::max)
    }

    /// Runs until `is_reached` holds. The error names `goal` and shows the state of every validator.
    pub fn run_until(&mut self, goal: &str, is_reached: impl Fn(&Self) -> bool) -> Result<(), String> {
        let is_reached = self.run_at_most(self.get_recovery_timeout(), is_reached)?;
        if is_reached { Ok(()) } else { Err(self.describe_stall(goal)) }
    }

    pub fn are_clients_idle(&self) -> bool {
        self.clients.iter().all(ClientHost::is_idle)
    }

    /// Returns the height at which all honest validators of `shard` have nothing left to do.
    fn find_settled_height(&self, shard: ShardId) -> Option<Height> {
        let height = self.get_height(shard);
        let mut nodes = self.nodes.iter().filter(|node| node.id().shard == shard && node.is_honest());
        let is_settled = nodes.all(|node| {
            node.role == Some(Role::Crash)
                || node.get_status(&self.agenda).is_some_and(|status| {
                    status.is_ready
                        && (status.certified_height, status.executed_height) == (height, height)
                        && status.unacknowledged_segment_count == 0
                        && status.pending_request_count == 0
                })
        });
        is_settled.then_some(height)
    }

    /// Returns whether every call has resolved, every channel is empty, and all honest validators agree.
    pub fn is_settled(&self) -> bool {
        self.are_clients_idle()
            && self.network.shards().all(|shard| self.find_settled_height(shard).is_some())
    }

    /// Runs until the network is settled and no bucket is moving.
    pub fn finish_moves(&mut self) -> Result<(), String> {
        let deadline = self.agenda.now + self.get_recovery_timeout();
        while self.agenda.now < deadline {
            self.run_until("all requests to resolve and all validators to agree", Self::is_settled)?;
            self.read(Query::Control)?;
            if self.control_view.as_ref().is_some_and(|view| view.moves.is_empty()) {
                return Ok(());
            }
            self.run_for(self.scenario.estimate_round_time())?;
        }
        Err(self.describe_stall("moves to finish"))
    }

    fn read_final_state(&mut self) -> Result<(), String> {
        let buckets = (0..USED_BUCKET_COUNT).map(BucketId).chain([self.network.genesis.registrar.bucket()]);
        let accounts = buckets.map(|bucket| Query::Accounts { bucket, after: None, limit: 100 });
        let tickets = (0..ACCOUNT_COUNT).map(|index| Query::Tickets {
            holder: get_account_id(index),
            after: None,
            limit: 100,
        });
        accounts.chain(tickets).for_each(|query| _ = self.clients[0].read(query, &mut self.agenda));
        self.run_until("the final reads", Self::is_settled)?;
        for shard in self.network.shards() {
            // State sync does not copy the archive, so replacing the disks of correct validators may lose old blocks.
            let has_archive = !self
                .nodes
                .iter()
                .any(|node| node.id().shard == shard && node.role.is_none() && node.was_wiped);
            if has_archive && self.get_height(shard) > Height(0) {
                self.clients[0].fetch_blocks(
                    shard,
                    Height(self.blocks[shard.index()].len() as u64),
                    &mut self.agenda,
                );
            }
        }
        self.run_until("the certified blocks", Self::is_settled)
    }

    pub(crate) fn describe_stall(&self, goal: &str) -> String {
        let elapsed_ms = self.agenda.get_elapsed_ms();
        let mut lines = vec![format!(
            "still waiting for {goal} after {elapsed_ms} ms and {} events",
            self.agenda.scheduled_count
        )];
        lines.extend(self.clients.iter().flat_map(ClientHost::describe_calls));
        lines.extend(self.control_view.iter().map(|view| format!("moves: {:?}", view.moves)));
        lines.extend(self.nodes.iter().filter_map(|node| {
            let status = node.get_status(&self.agenda)?;
            Some(format!(
                "{} {:?}: ready {}, round {}, executed {}, certified {}, epoch {}, pending requests {}, unacknowledged segments {}",
                node.id(),
                node.role,
                status.is_ready,
                status.round,
                status.executed_height,
                status.certified_height,
                status.epoch,
                status.pending_request_count,
                status.unacknowledged_segment_count
            ))
        }));
        lines.join("\n  ")
    }
}
