//! The end of every run: heals the network, demands that everything resolves, and checks the history.

use mojave_checker::{CheckOptions, check_history};
use mojave_types::{BucketId, CartReceipt, Height, Query, ReceiptBody, ShardId, Step};

use crate::client_host::ClientHost;
use crate::cluster::CLIENT_COUNT;
use crate::heap::measure_retained_bytes;
use crate::invariants::resources::check_client_heap;
use crate::scenario::{Focus, Role};
use crate::setup::{ACCOUNT_COUNT, USED_BUCKET_COUNT, get_account_id};
use crate::summary::{Counter, RunSummary};
use crate::world::World;

/// The requests that are sent again at the end, after all moves.
const FINAL_RESEND_COUNT: usize = 8;

impl World {
    pub(crate) fn heal(&mut self) -> Result<(), String> {
        (self.filter, self.step_faults) = (None, None);
        if let Some(mut scheduler) = self.leader_scheduler.take() {
            scheduler.release_all(&mut self.cluster);
        }
        self.cluster.heal()
    }

    pub fn finish(mut self) -> Result<RunSummary, String> {
        self.heal()?;
        self.run_until("all requests to resolve", Self::are_clients_idle)?;
        self.cluster.end_coalition();
        self.run_until("the addition", Self::is_addition_complete)?;
        self.run_until("the handover", Self::is_replacement_complete)?;
        self.finish_moves()?;
        for index in 0..FINAL_RESEND_COUNT {
            if let Some(request) = self.workload.traffic.draw_resend() {
                self.cluster.clients[index % CLIENT_COUNT].submit(
                    request,
                    &mut self.cluster.records,
                    &mut self.cluster.agenda,
                );
            }
        }
        self.finish_moves()?;
        self.read_final_state()?;
        self.durable_replay.check_certified_blocks(|shard, (height, hash)| {
            self.cluster.monitor.find_decided_hash(shard, height) == Some(hash)
        })?;

        let options = CheckOptions { use_threads: false, use_porcupine: true };
        let report = check_history(
            &self.cluster.network,
            &self.cluster.records.history,
            &self.cluster.records.blocks,
            options,
        );
        if !report.passed {
            return Err(report.to_string());
        }
        let block_count = self.chains.count_blocks();
        for client in
            self.cluster.clients.into_iter().filter(|_| self.cluster.scenario.focus == Focus::Coalition)
        {
            check_client_heap(measure_retained_bytes(client.core), block_count)?;
        }
        let mut summary = self.cluster.records.summary;
        for block in self.chains.blocks.iter().flatten() {
            for entry in &block.entries {
                match entry.step {
                    Step::Receipt(ReceiptBody::Cart(CartReceipt::Settlement { .. })) => {
                        summary.add(Counter::SettledCarts, 1)
                    }
                    Step::Receipt(ReceiptBody::Cart(CartReceipt::LegReturn { .. })) => {
                        summary.add(Counter::ReturnedLegs, 1)
                    }
                    _ => {}
                }
            }
        }
        summary.add(Counter::Events, self.cluster.agenda.scheduled_count);
        summary.add(Counter::Requests, report.requests_checked);
        summary.add(Counter::Reads, report.reads_checked);
        summary.add(Counter::Blocks, report.blocks_checked);
        summary.add(
            Counter::ReleasedLogs,
            self.cluster.nodes.iter().filter(|node| node.has_released_log()).count() as u64,
        );
        Ok(summary)
    }

    pub fn are_clients_idle(&self) -> bool {
        self.cluster.clients.iter().all(ClientHost::is_idle)
    }

    /// Returns the height at which all honest validators of `shard` have nothing left to do.
    fn find_settled_height(&self, shard: ShardId) -> Option<Height> {
        let height = self.get_height(shard);
        let mut nodes = self.cluster.nodes.iter().filter(|node| node.id().shard == shard && node.is_honest());
        let is_settled = nodes.all(|node| {
            node.role == Some(Role::Crash)
                || node.is_retired
                || node.get_status(&self.cluster.agenda).is_some_and(|status| {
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
            && self.cluster.network.shards().all(|shard| {
                self.chains.retired_shards.contains(&shard) || self.find_settled_height(shard).is_some()
            })
    }

    /// Runs until the network is settled and no bucket is moving.
    pub fn finish_moves(&mut self) -> Result<(), String> {
        let deadline = self.cluster.agenda.now + self.get_recovery_timeout();
        while self.cluster.agenda.now < deadline {
            self.run_until("all requests to resolve and all validators to agree", Self::is_settled)?;
            self.read(Query::Control)?;
            if self.workload.control_view.as_ref().is_some_and(|view| view.moves.is_empty()) {
                return Ok(());
            }
            self.run_for(self.cluster.scenario.estimate_round_time())?;
        }
        Err(self.describe_stall("moves to finish"))
    }

    fn read_final_state(&mut self) -> Result<(), String> {
        let buckets =
            (0..USED_BUCKET_COUNT).map(BucketId).chain([self.cluster.network.genesis.registrar.bucket()]);
        let accounts = buckets.map(|bucket| Query::Accounts { bucket, after: None, limit: 100 });
        let tickets = (0..ACCOUNT_COUNT).map(|index| Query::Tickets {
            holder: get_account_id(index),
            after: None,
            limit: 100,
        });
        accounts
            .chain(tickets)
            .for_each(|query| _ = self.cluster.clients[0].read(query, &mut self.cluster.agenda));
        self.run_until("the final reads", Self::is_settled)?;
        for shard in self.cluster.network.shards() {
            // State sync does not copy the archive, so replacing the disks of correct validators may lose old blocks.
            // The history check has every block all the same, from the first validator that certified it.
            let has_archive = !self.cluster.nodes.iter().any(|node| {
                let expires_blocks = node.config.tuning.archive_retention_ms < u64::MAX;
                node.id().shard == shard && node.role.is_none() && (node.was_wiped || expires_blocks)
            });
            if has_archive && self.get_height(shard) > Height(0) {
                self.cluster.clients[0].fetch_blocks(
                    shard,
                    self.chains.get_height(shard),
                    &mut self.cluster.agenda,
                );
            }
        }
        self.run_until("the certified blocks", Self::is_settled)
    }
}
