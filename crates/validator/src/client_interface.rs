//! How a validator answers clients.

use mojave_types::{
    Answer, CONTROL_SHARD, ClientId, ClientMessage, Height, MAX_READ_WEIGHT, Micros, Query, Refusal,
    RequestKey, ServerMessage, SignedPlan, SignedRequest, ValidatorSet, ValidatorStatus,
};

use crate::Validator;
use crate::admission::OVERLOADED;
use crate::query_queue::ClientQuery;
use crate::watches::{Watch, is_on_route};

/// A reply to `GetBlocks` takes no further block above this size.
const TARGET_BLOCKS_REPLY_BYTES: usize = 1 << 20;
const MAX_BLOCKS_PER_REPLY: usize = 256;
/// A client may submit 50 plans per second.
const PLAN_COST: Micros = 20_000;

impl Validator {
    pub fn handle_client_message(&mut self, client: ClientId, message: ClientMessage, now: Micros) {
        match message {
            ClientMessage::Submit(request) => {
                let key = request.request.key;
                if let Err(refusal) = self.submit(client, request, now) {
                    self.statistics.overloaded_refusal_count +=
                        u64::from(matches!(refusal, Refusal::Overloaded { .. }));
                    self.outbox.refuse(client, key, key.account, refusal);
                }
            }
            ClientMessage::Watch { key, account } if self.is_ready && self.watches.has_capacity(client) => {
                self.start_watch(
                    key,
                    Watch {
                        client,
                        account,
                        awaits_final: account == key.account,
                        signature: None,
                        created_at: now,
                    },
                );
            }
            ClientMessage::Watch { key, account } => self.outbox.refuse(client, key, account, OVERLOADED),
            ClientMessage::ProbeHeight { id } => {
                if self.can_report_height {
                    self.outbox
                        .reply(client, ServerMessage::Height { id, executed: self.executor.get_height() });
                }
            }
            ClientMessage::Read { id, height, queries } => {
                if queries.iter().map(Query::get_weight).sum::<usize>() > MAX_READ_WEIGHT {
                    self.outbox.reply(client, ServerMessage::Malformed);
                } else if !self.queries.push(client, ClientQuery::Read { id, height, queries }, now) {
                    self.outbox.reply(client, ServerMessage::ReadUnavailable { id });
                }
            }
            ClientMessage::SubmitPlan(plan) => {
                if self.plan_submissions.try_spend(client, PLAN_COST, now) {
                    self.submit_plan(*plan);
                }
            }
            // A client whose queue is full gets no reply to these two, and retries after its timeout.
            ClientMessage::GetBlocks { id, first_height } => {
                self.queries.push(client, ClientQuery::Blocks { id, first_height }, now);
            }
            ClientMessage::GetStatus { id } => {
                self.queries.push(client, ClientQuery::Status { id }, now);
            }
        }
    }

    pub fn handle_client_closed(&mut self, client: ClientId) {
        self.queries.remove_client(client);
        self.watches.remove_client(client);
    }

    fn submit(&mut self, client: ClientId, request: SignedRequest, now: Micros) -> Result<(), Refusal> {
        if !request.request.operation.is_well_formed() {
            return Err(Refusal::Malformed);
        }
        if !self.is_ready || self.is_behind || !self.watches.has_capacity(client) {
            return Err(OVERLOADED);
        }
        self.executor.check_admission(&request)?;
        let (key, awaits_final) = (request.request.key, request.request.operation.is_round_trip());
        let signature = Some(request.signature);
        self.admission.submit(client, request, now)?;
        self.watches
            .insert(key, Watch { client, account: key.account, awaits_final, signature, created_at: now });
        Ok(())
    }

    fn submit_plan(&mut self, signed: SignedPlan) {
        let network = &self.config.network;
        if self.config.id.shard == CONTROL_SHARD
            && [network.genesis.planner_key, network.genesis.operator_key].contains(&signed.public_key)
            && signed.public_key.verify(
                &network.plan_domain,
                &signed.plan.compute_digest(),
                &signed.signature,
            )
        {
            self.protocol_queue.push_plan(signed);
        }
    }

    /// Registers `watch`, and proves the record that it asks for if that exists already.
    pub(crate) fn start_watch(&mut self, key: RequestKey, watch: Watch) {
        let Watch { client, account, .. } = watch;
        if self.sync.is_replacing_store() {
            return self.outbox.refuse(client, key, account, OVERLOADED);
        }
        let record = match self.executor.get_record(key, account) {
            Ok(record) => record,
            // The watch starts again when the bucket is activated.
            Err(Refusal::Migrating { .. }) => None,
            Err(refusal) => return self.outbox.refuse(client, key, account, refusal),
        };
        if let Some(record) = record.filter(|record| record.status.is_final() || !watch.awaits_final) {
            let recent = self.chain.get_recent(record.height).and_then(|block| {
                let mut indexes =
                    (0..block.entries.len()).rev().filter(|index| block.entries.get_key(*index) == key);
                let index = indexes.find(|index| {
                    let entry = block.entries.get(*index);
                    entry.status == record.status && is_on_route(&entry)
                })?;
                Some(block.prove_entries(vec![index as u32]))
            });
            if let Some(message) = recent {
                return self.outbox.reply(client, message);
            }
            if !self.protocol_queue.push_proof(key, account) {
                return self.outbox.refuse(client, key, account, OVERLOADED);
            }
        }
        self.watches.insert(key, watch);
    }

    pub(crate) fn serve_queries(&mut self, now: Micros) {
        for (client, query) in self.queries.take_turn() {
            let reply = match query {
                ClientQuery::Read { id, height, queries } => {
                    let is_available = !self.sync.is_replacing_store();
                    let read = |query| is_available.then(|| self.executor.read(height, query)).flatten();
                    match queries.iter().map(read).collect::<Option<Vec<Answer>>>() {
                        Some(answers) => ServerMessage::Answers { id, answers },
                        None => ServerMessage::ReadUnavailable { id },
                    }
                }
                ClientQuery::Blocks { id, first_height } => self.read_blocks(id, first_height),
                ClientQuery::Status { id } => {
                    ServerMessage::Status { id, status: Box::new(self.get_status(now)) }
                }
            };
            self.outbox.reply(client, reply);
        }
    }

    fn read_blocks(&self, id: u64, first_height: Height) -> ServerMessage {
        let mut blocks = Vec::new();
        let mut size_bytes = 0;
        for height in first_height.iter_through(self.chain.get_height()).take(MAX_BLOCKS_PER_REPLY) {
            let Some(block) = self.chain.read_block(height) else { break };
            size_bytes += block.len();
            blocks.push(block);
            if size_bytes >= TARGET_BLOCKS_REPLY_BYTES {
                break;
            }
        }
        if blocks.is_empty() {
            return ServerMessage::BlocksUnavailable {
                id,
                next_height: self.chain.find_next_block(first_height),
            };
        }
        ServerMessage::Blocks { id, blocks }
    }

    pub fn get_status(&self, now: Micros) -> ValidatorStatus {
        let consensus = self.consensus.get_status();
        let progress = self.list_other_shards().map(|peer| self.executor.get_channel_progress(peer));
        ValidatorStatus {
            is_ready: self.is_ready && !self.is_behind,
            round: consensus.round,
            executed_height: self.executor.get_height(),
            certified_height: self.chain.get_height(),
            epoch: self.executor.get_header().epoch,
            eligible: consensus.eligible,
            misbehaving: ValidatorSet(consensus.misbehaving.0 | self.certification.misbehaving.0),
            dag_bytes: consensus.dag_bytes,
            log_bytes: self.log.get_size_bytes(),
            pending_request_count: self.admission.count_pending() as u64,
            unacknowledged_segment_count: progress
                .map(|channel| channel.sent_count - channel.acknowledged_count)
                .sum(),
            executed_entry_count: self.statistics.executed_entry_count,
            overloaded_refusal_count: self.statistics.overloaded_refusal_count,
            max_commit_gap_ms: self.statistics.get_max_commit_gap_ms(now),
            injected_fault_count: 0,
            commit_latency_counts: self.statistics.list_commit_latencies(),
        }
    }
}
