//! What a directed test can see and do.

use std::rc::Rc;
use std::sync::Arc;

use mojave_client::{ClientCounters, ClientError, Outcome, ReadResult};
use mojave_consensus::create_coin_base;
use mojave_crypto::coin::CoinShare;
use mojave_types::{
    CertifiedBlock, ClientMessage, Height, Micros, Network, Query, RequestKey, Round, ServerMessage, ShardId,
    SignedPlan, SignedRequest, ValidatorId, ValidatorStatus, encode,
};
use mojave_validator::PeerMessage;

use crate::agenda::{Event, Input};
use crate::cluster::CLIENT_COUNT;
use crate::cpu::Usage;
use crate::fault::{Fault, NodeIndex};
use crate::links::Direction;
use crate::summary::Counter;
use crate::world::World;

impl World {
    pub fn get_network(&self) -> &Arc<Network> {
        &self.cluster.network
    }

    pub fn get_time(&self) -> Micros {
        self.cluster.agenda.now
    }

    pub fn get_count(&self, counter: Counter) -> u64 {
        self.cluster.records.summary.get_count(counter)
    }

    pub fn get_node_index(&self, id: ValidatorId) -> NodeIndex {
        self.cluster.get_node_index(id)
    }

    pub fn list_nodes(&self, shard: ShardId) -> Vec<NodeIndex> {
        self.cluster.list_nodes(shard)
    }

    pub fn inject_fault(&mut self, fault: Fault) -> Result<(), String> {
        self.cluster.inject_fault(fault)
    }

    /// Returns `None` while the node is down.
    pub fn get_status(&self, node: NodeIndex) -> Option<ValidatorStatus> {
        self.cluster.nodes[node].get_status(&self.cluster.agenda)
    }

    pub fn copy_disk(
        &self,
        node: NodeIndex,
    ) -> (mojave_storage::memory::MemoryDisk, &mojave_validator::Config) {
        let node = &self.cluster.nodes[node];
        (node.disk.clone(), &node.config)
    }

    pub fn get_usage(&self, node: NodeIndex) -> Usage {
        self.cluster.nodes[node].usage
    }

    pub fn is_ready(&self, node: NodeIndex) -> bool {
        self.get_status(node).is_some_and(|status| status.is_ready && status.missing_volume_count == 0)
    }

    /// Returns the highest round of any running validator of `shard`.
    pub fn get_round(&self, shard: ShardId) -> Round {
        let statuses = self.cluster.list_nodes(shard).into_iter().filter_map(|node| self.get_status(node));
        statuses.map(|status| status.round).max().unwrap_or(Round(0))
    }

    /// Returns the highest height that any validator of `shard` has seen certified.
    pub fn get_height(&self, shard: ShardId) -> Height {
        self.chains.get_height(shard)
    }

    pub fn get_blocks(&self, shard: ShardId) -> &[CertifiedBlock] {
        &self.chains.blocks[shard.index()]
    }

    pub fn run_for(&mut self, duration: Micros) -> Result<(), String> {
        self.run_at_most(duration, |_| false).map(drop)
    }

    /// Drops the messages between validators for which `is_delivered(sender, recipient, message)` is false, until
    /// the next call or the end of the run.
    pub fn set_filter(
        &mut self,
        is_delivered: impl FnMut(ValidatorId, ValidatorId, &PeerMessage) -> bool + 'static,
    ) {
        self.filter = Some(Box::new(is_delivered));
    }

    /// Limits the rate at which `node` sends to other nodes or receives from them. Queued frames keep their times.
    pub fn limit_bandwidth(&mut self, node: NodeIndex, direction: Direction, bytes_per_second: u64) {
        self.cluster.links.bottlenecks.entry((node, direction)).or_default().bytes_per_second =
            bytes_per_second;
    }

    /// Runs the protocol and compute threads of `node` on one core that is `slowdown` times slower than the usual one.
    pub fn slow_down_cpu(&mut self, node: NodeIndex, slowdown: u64) {
        self.cluster.nodes[node].cpu_slowdown = Some(slowdown);
    }

    /// Adds `delay` to each later sync of the log of `node`.
    pub fn set_sync_delay(&mut self, node: NodeIndex, delay: Micros) {
        self.cluster.nodes[node].sync_delay = delay;
    }

    /// Returns the counters of the client that submits.
    pub fn get_client_counters(&self) -> ClientCounters {
        self.cluster.clients[0].core.get_counters()
    }

    /// Sets the typical one-way delay between clients and validators. `None` is that between validators.
    pub fn set_client_delay(&mut self, delay: Option<Micros>) {
        self.cluster.links.client_delay = delay;
    }

    /// Sends random requests and reads until the end of the run.
    pub fn start_traffic(&mut self) {
        self.cluster.agenda.schedule_after(0, Event::SendRequest);
    }

    /// Has a production client send `request` until it is final.
    pub fn submit(&mut self, request: SignedRequest) {
        self.cluster.records.results.remove(&request.request.key);
        self.cluster.clients[0].submit(request, &mut self.cluster.records, &mut self.cluster.agenda);
    }

    /// Returns how the newest submission under `key` has ended.
    pub fn get_result(&self, key: RequestKey) -> Option<&Result<Outcome, ClientError>> {
        self.cluster.records.results.get(&key)
    }

    /// Returns when the request `key` was reported as saved, or else ended, and when it ended.
    pub fn get_result_times(&self, key: RequestKey) -> Option<(Micros, Micros)> {
        let ended_at = *self.cluster.records.end_times.get(&key)?;
        Some((self.cluster.records.saved_times.get(&key).copied().unwrap_or(ended_at), ended_at))
    }

    pub fn submit_plan(&mut self, plan: SignedPlan) {
        self.cluster.clients[0].submit_plan(plan, &mut self.cluster.agenda);
    }

    /// Reads through another production client than the one that submits, so its routes may be stale.
    pub fn read(&mut self, query: Query) -> Result<ReadResult, String> {
        let call = self.cluster.clients[1].read(query, &mut self.cluster.agenda);
        self.cluster.clients[1].awaited_read = Some((call, None));
        let get_result = |world: &Self| world.cluster.clients[1].awaited_read.as_ref()?.1.clone();
        self.run_until("a read", |world| {
            matches!(world.cluster.clients[1].awaited_read, Some((_, Some(_))))
        })?;
        get_result(self).ok_or_else(|| "a read has no result".to_owned())
    }

    /// Sends `message` once on the raw connection number `connection`.
    pub fn send_raw(&mut self, connection: usize, to: ValidatorId, message: &ClientMessage) {
        if let ClientMessage::Submit(request) = message {
            self.cluster.records.history.record_request(self.cluster.agenda.now, request);
        }
        self.cluster.send_client_frame(CLIENT_COUNT + connection, to, &Rc::new(encode(message)));
    }

    /// Delivers `message` to `to` after `delay`, as a message of the faulty validator `from`.
    pub fn inject_peer_message(
        &mut self,
        from: ValidatorId,
        to: ValidatorId,
        message: &PeerMessage,
        delay: Micros,
    ) {
        let input = Input::Peer(from, Rc::new(encode(message)));
        self.cluster
            .agenda
            .schedule_after(delay, Event::DeliverToNode(self.cluster.get_node_index(to), input));
    }

    pub fn create_coin_share(&self, id: ValidatorId, round: Round) -> CoinShare {
        let base = create_coin_base((self.cluster.network.id, id.shard), round);
        self.cluster.coin_secrets[id.shard.index()][id.index.index()].create_share(&base).0
    }

    /// Hands `message` to the client that submits, as a reply of `from`.
    pub fn deliver_reply(&mut self, from: ValidatorId, message: &ServerMessage) {
        self.cluster.clients[0].core.handle_frame(from, &encode(message), self.cluster.agenda.now);
        self.cluster.clients[0].wake(&mut self.cluster.agenda);
    }

    /// Returns what validators have sent on the raw connection number `connection`.
    pub fn list_raw_replies(&self, connection: usize) -> impl Iterator<Item = &ServerMessage> {
        let replies =
            self.cluster.raw_replies.iter().filter(move |(client, _)| *client == CLIENT_COUNT + connection);
        replies.map(|(_, message)| message)
    }
}
