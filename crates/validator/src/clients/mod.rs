//! How a validator answers clients.

mod context;
mod query_queue;
mod watches;

use std::collections::BTreeSet;
use std::sync::Arc;

use mojave_execution::RefusedItem;
use mojave_types::{
    Answer, BucketId, CONTROL_SHARD, ClientId, ClientMessage, Height, MAX_READ_WEIGHT, Micros, Query,
    RateLimiters, Refusal, RequestKey, ServerMessage, ShardEvent, SignedPlan, SignedRequest, ValidatorStatus,
};

pub(crate) use self::context::ClientContext;
use self::query_queue::{ClientQuery, QueryQueue};
use self::watches::{Watch, Watches, is_on_route};
use crate::chain::{Chain, RecentBlock};
use crate::config::Config;
use crate::mempool::OVERLOADED;
use crate::outbox::Outbox;

/// A reply to `GetBlocks` takes no further block above this size.
const TARGET_BLOCKS_REPLY_BYTES: usize = 1 << 20;
const MAX_BLOCKS_PER_REPLY: usize = 256;
const MAX_PLANS_PER_S: u64 = 50;

/// A `ClientMessage::GetStatus` whose turn has come.
pub(crate) struct StatusRequest {
    client: ClientId,
    id: u64,
}

impl StatusRequest {
    pub fn reply(self, status: ValidatorStatus, outbox: &mut Outbox) {
        outbox.reply(self.client, ServerMessage::Status { id: self.id, status: Box::new(status) });
    }
}

pub(crate) struct ClientService {
    config: Arc<Config>,
    watches: Watches,
    queries: QueryQueue,
    plan_limiters: RateLimiters<ClientId>,
    overloaded_refusal_count: u64,
}

impl ClientService {
    pub fn new(config: Arc<Config>) -> Self {
        Self {
            config,
            watches: Watches::default(),
            queries: QueryQueue::default(),
            plan_limiters: RateLimiters::new(MAX_PLANS_PER_S, MAX_PLANS_PER_S / 2),
            overloaded_refusal_count: 0,
        }
    }

    pub fn count_overloaded_refusals(&self) -> u64 {
        self.overloaded_refusal_count
    }

    pub fn handle_message(
        &mut self,
        client: ClientId,
        message: ClientMessage,
        context: &mut ClientContext<'_>,
    ) {
        let now = context.now;
        match message {
            ClientMessage::Submit(request) => {
                let key = request.request.key;
                if let Err(refusal) = self.submit_request(client, request, context) {
                    self.overloaded_refusal_count += u64::from(matches!(refusal, Refusal::Overloaded { .. }));
                    context.outbox.refuse(client, key, key.account, refusal);
                }
            }
            ClientMessage::Watch { key, account } => {
                if !context.readiness.is_ready || !self.watches.has_capacity(client) {
                    return context.outbox.refuse(client, key, account, OVERLOADED);
                }
                let awaits_final = account == key.account;
                let watch = Watch { client, account, awaits_final, signature: None, created_at: now };
                self.start_watch(key, watch, context);
            }
            ClientMessage::ProbeHeight { id } => {
                if context.readiness.can_report_height {
                    let executed = context.executor.get_height();
                    context.outbox.reply(client, ServerMessage::Height { id, executed });
                }
            }
            ClientMessage::Read { id, height, queries } => {
                if queries.iter().map(Query::get_weight).sum::<usize>() > MAX_READ_WEIGHT {
                    context.outbox.reply(client, ServerMessage::Malformed);
                } else if !self.queries.push(client, ClientQuery::Read { id, height, queries }, now) {
                    context.outbox.reply(client, ServerMessage::ReadUnavailable { id });
                }
            }
            ClientMessage::SubmitPlan(plan) => {
                if self.plan_limiters.try_spend(client, 1, now) && self.is_authorized(&plan) {
                    context.mempool.protocol_queue.push_plan(*plan);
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

    pub fn remove_client(&mut self, client: ClientId) {
        self.queries.remove_client(client);
        self.watches.remove_client(client);
    }

    fn submit_request(
        &mut self,
        client: ClientId,
        request: SignedRequest,
        context: &mut ClientContext<'_>,
    ) -> Result<(), Refusal> {
        if !request.request.operation.is_well_formed() {
            return Err(Refusal::Malformed);
        }
        if !context.readiness.admits_requests() || !self.watches.has_capacity(client) {
            return Err(OVERLOADED);
        }
        context.executor.check_admission(&request)?;
        let (key, awaits_final) = (request.request.key, request.request.operation.is_round_trip());
        let signature = Some(request.signature);
        context.mempool.admission.submit(client, request, context.now)?;
        let watch = Watch { client, account: key.account, awaits_final, signature, created_at: context.now };
        self.watches.insert(key, watch);
        Ok(())
    }

    fn is_authorized(&self, signed: &SignedPlan) -> bool {
        let network = &self.config.network;
        self.config.id.shard == CONTROL_SHARD
            && [network.genesis.planner_key, network.genesis.operator_key].contains(&signed.public_key)
            && signed.public_key.verify(
                &network.plan_domain,
                &signed.plan.compute_digest(),
                &signed.signature,
            )
    }

    /// Registers `watch`, and proves the record that it asks for if that exists already.
    fn start_watch(&mut self, key: RequestKey, watch: Watch, context: &mut ClientContext<'_>) {
        let Watch { client, account, .. } = watch;
        if !context.can_read_state {
            return context.outbox.refuse(client, key, account, OVERLOADED);
        }
        let record = match context.executor.get_record(key, account) {
            Ok(record) => record,
            // The watch starts again when the bucket is activated.
            Err(Refusal::Migrating { .. }) => None,
            Err(refusal) => return context.outbox.refuse(client, key, account, refusal),
        };
        if let Some(record) = record.filter(|record| record.status.is_final() || !watch.awaits_final) {
            let recent = context.chain.get_recent(record.height).and_then(|block| {
                let mut indexes =
                    (0..block.entries.len()).rev().filter(|index| block.entries.get_key(*index) == key);
                let index = indexes.find(|index| {
                    let entry = block.entries.get(*index);
                    entry.status == record.status && is_on_route(&entry)
                })?;
                Some(block.prove_entries(vec![index as u32]))
            });
            if let Some(message) = recent {
                return context.outbox.reply(client, message);
            }
            if !context.mempool.protocol_queue.push_proof(key, account) {
                return context.outbox.refuse(client, key, account, OVERLOADED);
            }
        }
        self.watches.insert(key, watch);
    }

    /// Sends the entries of a newly certified block, and the refusals of its execution, to those who watch them.
    pub fn notify_watchers(&mut self, block: &RecentBlock, refusals: Vec<RefusedItem>, outbox: &mut Outbox) {
        self.watches.notify(block, outbox);
        refusals.into_iter().for_each(|refused| self.watches.refuse(refused, outbox));
    }

    /// Redirects the watches on buckets that have left, and looks up those on buckets that have arrived.
    pub fn restart_moved_watches(&mut self, events: &[ShardEvent], context: &mut ClientContext<'_>) {
        let mut buckets: BTreeSet<BucketId> = BTreeSet::new();
        for event in events {
            match event {
                ShardEvent::EpochStarted { moves, .. } => {
                    let routes = moves.iter().map(|(_, route)| route);
                    buckets.extend(
                        routes.filter(|route| route.source == self.config.id.shard).map(|route| route.bucket),
                    );
                }
                ShardEvent::BucketActivated { bucket, .. } => buckets.extend([*bucket]),
                _ => {}
            }
        }
        if !buckets.is_empty() {
            for (key, watch) in self.watches.take_buckets(|bucket| buckets.contains(&bucket)) {
                self.start_watch(key, watch, context);
            }
        }
    }

    pub fn set_certified_height(&mut self, height: Height, now: Micros) {
        self.queries.set_certified_height(height, now);
    }

    /// Serves this turn's queries. It returns the status requests among them, which need the whole validator.
    pub fn poll(&mut self, context: &mut ClientContext<'_>) -> Vec<StatusRequest> {
        self.watches.sweep(context.now);
        let mut status_requests = Vec::new();
        for (client, query) in self.queries.take_turn() {
            match query {
                ClientQuery::Read { id, height, queries } => {
                    let read = |query| {
                        context.can_read_state.then(|| context.executor.read(height, query)).flatten()
                    };
                    let reply = match queries.iter().map(read).collect::<Option<Vec<Answer>>>() {
                        Some(answers) => ServerMessage::Answers { id, answers },
                        None => ServerMessage::ReadUnavailable { id },
                    };
                    context.outbox.reply(client, reply);
                }
                ClientQuery::Blocks { id, first_height } => {
                    context.outbox.reply(client, read_blocks(context.chain, id, first_height))
                }
                ClientQuery::Status { id } => status_requests.push(StatusRequest { client, id }),
            }
        }
        status_requests
    }

    pub fn next_deadline(&self, now: Micros) -> Option<Micros> {
        self.queries.has_ready().then_some(now)
    }
}

fn read_blocks(chain: &Chain, id: u64, first_height: Height) -> ServerMessage {
    let mut blocks = Vec::new();
    let mut size_bytes = 0;
    for height in (first_height.0..=chain.get_height().0).take(MAX_BLOCKS_PER_REPLY) {
        let Some(block) = chain.read_block(Height(height)) else { break };
        size_bytes += block.len();
        blocks.push(block);
        if size_bytes >= TARGET_BLOCKS_REPLY_BYTES {
            break;
        }
    }
    if blocks.is_empty() {
        return ServerMessage::BlocksUnavailable { id, next_height: chain.find_next_block(first_height) };
    }
    ServerMessage::Blocks { id, blocks }
}
