//! How a validator answers clients.

mod archive_queries;
mod client_query;
mod context;
mod job_pool;
mod occupancy;
mod queries;
mod query_queue;
mod submissions;
mod subscription;
#[cfg(test)]
mod tests;
mod waiting_queries;
mod watch_lookups;
mod watches;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use mojave_crypto::Signature;
use mojave_execution::{ExecutedBlock, RefusedItem, StoreReads};
use mojave_flow::add_duration;
use mojave_types::archive::{ArchiveReply, ArchiveRequest};
use mojave_types::{
    BucketId, CONTROL_SHARD, ClientId, ClientMessage, Height, Item, MAX_READ_WEIGHT, Micros, OverloadCause,
    Query, ServerMessage, ShardEvent, SignedPlan, ValidatorStatus,
};
use rand_chacha::ChaCha20Rng;

pub(crate) use self::archive_queries::ArchiveQuery;
use self::archive_queries::{ArchiveQueries, read_pages};
pub(crate) use self::client_query::{ClientClass, ClientQuery};
pub(crate) use self::context::ClientContext;
use self::queries::{collect_page, read_answers, sign_additions};
use self::query_queue::QueryQueue;
use self::subscription::ChainTime;
use self::watches::{Watch, Watches};
use crate::chain::RecentBlock;
use crate::config::Config;
use crate::cost::{self, Cost};
use crate::disk_reads::StateTask;
use crate::mempool::Mempool;
use crate::outbox::Outbox;

/// How often expired watches and queries are dropped.
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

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
    rng: ChaCha20Rng,
    watches: Watches,
    pub queries: QueryQueue,
    pub archive_queries: ArchiveQueries,
    status_requests: Vec<StatusRequest>,
    next_sweep_at: Micros,
    overloaded_refusal_count: u64,
}

/// Refuses a read or a watch that a queue has dropped. The client of any other query retries after a timeout.
fn refuse_query(client: ClientId, query: ClientQuery, outbox: &mut Outbox) {
    match query {
        ClientQuery::Watch(key, watch) => {
            outbox.refuse(client, key, watch.account, OverloadCause::ConnectionLimit.into())
        }
        ClientQuery::Read { id, .. } | ClientQuery::ReadFrom { id, .. } => {
            outbox.reply(client, ServerMessage::ReadDropped { id })
        }
        ClientQuery::Resumed(query, _) => refuse_query(client, *query, outbox),
        ClientQuery::Blocks { .. }
        | ClientQuery::Status { .. }
        | ClientQuery::AdditionSignatures { .. }
        | ClientQuery::Backlog
        | ClientQuery::Volumes
        | ClientQuery::ControlItem(_) => {}
    }
}

impl ClientService {
    pub fn new(config: Arc<Config>, rng: ChaCha20Rng) -> Self {
        let shard = config.id.shard;
        Self {
            config,
            rng,
            watches: Watches::default(),
            queries: QueryQueue::new(),
            archive_queries: ArchiveQueries::new(shard),
            status_requests: Vec::new(),
            next_sweep_at: 0,
            overloaded_refusal_count: 0,
        }
    }

    pub fn count_overloaded_refusals(&self) -> u64 {
        self.overloaded_refusal_count
    }

    /// `reads` has the rows that a job has read for a submission.
    pub fn handle_message(
        &mut self,
        client: ClientId,
        message: ClientMessage,
        reads: StoreReads,
        context: &mut ClientContext<'_>,
    ) {
        let now = context.now;
        match message {
            ClientMessage::Submit(request) => self.submit_request(client, request, false, reads, context),
            ClientMessage::Watch { key, account } => {
                if !context.readiness.is_ready {
                    return context.outbox.refuse(client, key, account, OverloadCause::NotReady.into());
                }
                let (awaits_final, created_at) = (account == key.account, context.get_chain_time());
                let watch = Watch { client, account, awaits_final, signature: None, created_at };
                self.receive_watch(key, watch, context);
            }
            ClientMessage::EnableTentativeEntries => _ = self.watches.tentative_clients.insert(client),
            // Consensus has taken it.
            ClientMessage::ReportClock { .. } => {}
            ClientMessage::ProbeHeight { id } => {
                if context.readiness.can_report_height {
                    let executed = context.executor.get_height();
                    context.outbox.reply(client, ServerMessage::Height { id, executed });
                }
            }
            ClientMessage::Read { queries, .. } | ClientMessage::ReadFrom { queries, .. }
                if queries.iter().map(Query::get_weight).sum::<usize>() > MAX_READ_WEIGHT =>
            {
                context.outbox.reply(client, ServerMessage::Malformed)
            }
            ClientMessage::Read { id, height, queries } => {
                context.mempool.demand.record_reads(&queries);
                self.queries.push(client, ClientQuery::Read { id, height, queries }, now);
            }
            ClientMessage::ReadFrom { id, min_height, height_count, queries } => {
                context.mempool.demand.record_reads(&queries);
                let query = ClientQuery::ReadFrom {
                    id,
                    height: min_height.max(context.chain.get_height()),
                    height_count,
                    queries,
                };
                self.queries.push(client, query, now);
            }
            ClientMessage::SubmitPlan(plan) => {
                if self.is_authorized(&plan) {
                    self.queries.push(client, ClientQuery::ControlItem(Box::new(Item::Plan(plan))), now);
                }
            }
            ClientMessage::SubmitProposal(signed) => {
                self.queries.push(client, ClientQuery::ControlItem(Box::new(Item::Proposal(signed))), now);
            }
            ClientMessage::Archive(ArchiveRequest::GetPages { root, key }) => {
                read_pages(client, root, key, context)
            }
            ClientMessage::Archive(ArchiveRequest::GetHeaderPath { id, height }) => {
                let query = ArchiveQuery::HeaderPath { id, shard: None, height };
                self.archive_queries.push_archive_query(client, query, now)
            }
            ClientMessage::Archive(ArchiveRequest::GetRetiredHeaderPath { id, shard, height }) => {
                let query = ArchiveQuery::HeaderPath { id, shard: Some(shard), height };
                self.archive_queries.push_archive_query(client, query, now)
            }
            // The shell handles these, since only it knows whether the client is an archiver.
            ClientMessage::Archive(
                ArchiveRequest::Announce(_)
                | ArchiveRequest::ConfirmStart(_)
                | ArchiveRequest::Snapshot(_)
                | ArchiveRequest::Input(_)
                | ArchiveRequest::GetUncertifiedBlock(_),
            ) => {}
            ClientMessage::Archive(ArchiveRequest::GetVolumes) => {
                self.queries.push(client, ClientQuery::Volumes, now);
            }
            ClientMessage::Archive(ArchiveRequest::GetBacklog) => {
                self.queries.push(client, ClientQuery::Backlog, now);
            }
            ClientMessage::GetBlocks { id, first_height } => {
                self.queries.push(client, ClientQuery::Blocks { id, height: first_height }, now);
            }
            ClientMessage::FollowHandovers { .. } => {}
            ClientMessage::RequestTick { min_time_ms } => {
                let is_due = context.executor.get_header().ledger_time_ms < min_time_ms
                    && min_time_ms <= context.clock_time_ms;
                if is_due && context.readiness.admits_requests() {
                    context.mempool.protocol_queue.push_tick();
                    context.outbox.schedule_poll(Some(context.now));
                }
            }
            ClientMessage::SignAdditions { id } => {
                self.queries.push(client, ClientQuery::AdditionSignatures { id }, now);
            }
            ClientMessage::GetStatus { id } => {
                self.queries.push(client, ClientQuery::Status { id }, now);
            }
        }
    }

    pub fn remove_client(&mut self, client: ClientId) {
        self.queries.remove_client(client);
        self.archive_queries.remove_client(client);
        self.watches.remove_client(client);
    }

    fn is_authorized(&self, signed: &SignedPlan) -> bool {
        self.config.id.shard == CONTROL_SHARD
            && self.config.network.get_known_governance().settings.is_role_key(&signed.public_key)
    }

    /// Sends the entries of a newly certified block, and the refusals of its execution, to those who watch them.
    pub fn notify_watchers(
        &mut self,
        block: &RecentBlock,
        refusals: Vec<RefusedItem>,
        mempool: &mut Mempool,
        outbox: &mut Outbox,
    ) {
        let mut record_result =
            |client, is_wasted| mempool.admission.throttle.ranks.record_result(client, is_wasted);
        self.watches.notify(block, &mut record_result, outbox);
        let outcomes = (0..block.entries.len()).filter(|index| block.entries.get_flags(*index).is_outcome);
        mempool.protocol_queue.cancel_proofs(outcomes.map(|index| block.entries.get_key(index)));
        let height = block.certificate.header.height;
        refusals
            .into_iter()
            .for_each(|refused| self.watches.refuse(refused, height, &mut record_result, outbox));
    }

    pub fn notify_watchers_tentatively(
        &self,
        block: &ExecutedBlock,
        signature: Signature,
        outbox: &mut Outbox,
    ) {
        self.watches.notify_tentatively(block, signature, outbox);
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
                self.receive_watch(key, watch, context);
            }
        }
    }

    pub fn set_certified_height(&mut self, height: Height, now: Micros) {
        self.queries.advance(ChainTime { time: now, height });
    }

    /// Serves the queries whose turn has come. It returns the status requests among them, which need the whole
    /// validator.
    pub fn poll(&mut self, context: &mut ClientContext<'_>) -> Vec<StatusRequest> {
        // It schedules no poll, so an idle validator stays quiet.
        if self.next_sweep_at <= context.now {
            self.next_sweep_at = add_duration(context.now, SWEEP_INTERVAL);
            self.watches.sweep(context.get_chain_time());
            // An idle shard certifies no block, so nothing else would drop its expired queries.
            self.queries.advance(context.get_chain_time());
        }
        self.admit_throttled_requests(context);
        while let Some((client, query)) = self.queries.pop(context.now) {
            self.serve_query(client, query, context);
        }
        for (client, query) in self.queries.take_dropped() {
            refuse_query(client, query, context.outbox);
        }
        context.outbox.schedule_poll(self.queries.get_turn_time());
        std::mem::take(&mut self.status_requests)
    }

    /// Sends the reply to a query, and returns what `client` was charged for it.
    pub fn send_reply(
        &mut self,
        client: ClientId,
        reply: ServerMessage,
        outbox: &mut Outbox,
        now: Micros,
    ) -> Cost {
        let work = cost::estimate_reply(&reply);
        self.queries.charge(client, work, now);
        outbox.reply(client, reply);
        work
    }

    /// Serves `query`, or leaves it to a job if it needs rows that are not in memory.
    fn serve_query(&mut self, client: ClientId, query: ClientQuery, context: &mut ClientContext<'_>) {
        let (mut query, mut reads) = match query {
            ClientQuery::Resumed(query, reads) => (*query, reads),
            query => (query, StoreReads::default()),
        };
        let mut work = 0;
        if let Some(reply) = self.build_reply(client, &mut query, (&mut reads, &mut work), context) {
            work += cost::estimate_reply(&reply);
            context.outbox.reply(client, reply);
        }
        if reads.has_misses() {
            self.queries.suspend_query(client, &query);
            context.outbox.disk_reads.push_task(StateTask::Query(client, query), reads, context.now);
        }
        work += cost::ROW * (1 + context.executor.take_read_row_count());
        self.queries.charge(client, work, context.now);
    }

    /// Returns the reply to `query`, and adds to `work` whatever it took besides rows of the state. `query` stays whole
    /// if `reads` gains a miss.
    fn build_reply(
        &mut self,
        client: ClientId,
        query: &mut ClientQuery,
        (reads, work): (&mut StoreReads, &mut Cost),
        context: &mut ClientContext<'_>,
    ) -> Option<ServerMessage> {
        match *query {
            ClientQuery::Watch(key, watch) => {
                self.serve_watch(key, watch, (reads, work), context).unwrap_or_else(|refusal| {
                    Some(ServerMessage::Refused { key, account: watch.account, signature: None, refusal })
                })
            }
            ClientQuery::Read { id, height, ref queries } => {
                Some(match read_answers(height, queries, reads, context)? {
                    Some(answers) => ServerMessage::Answers { id, answers },
                    None => ServerMessage::ReadUnavailable { id },
                })
            }
            ClientQuery::ReadFrom { id, height, height_count, ref mut queries } => {
                let answers = read_answers(height, queries, reads, context)?;
                if height_count > 1 {
                    // If this height is no longer readable, the next few are not either.
                    let floor = if answers.is_some() { height } else { context.chain.get_height() };
                    let (height, height_count) = (floor.max(height + 1), height_count - 1);
                    let next =
                        ClientQuery::ReadFrom { id, height, height_count, queries: std::mem::take(queries) };
                    self.queries.push(client, next, context.now);
                }
                answers.map(|answers| ServerMessage::AnswersAt { id, height, answers })
            }
            ClientQuery::Blocks { id, height } => {
                let mut blocks = collect_page(height, |height| context.chain.get_block(height));
                if blocks.is_empty() {
                    self.archive_queries.read_blocks(client, id, height, context);
                    return None;
                }
                self.archive_queries.extend_page(client, &mut blocks, height, context);
                Some(ServerMessage::Blocks { id, blocks })
            }
            ClientQuery::Backlog => {
                self.archive_queries.read_backlog(client, context);
                None
            }
            ClientQuery::Volumes => {
                Some(ServerMessage::Archive(ArchiveReply::Volumes(context.volumes.list_roots())))
            }
            ClientQuery::ControlItem(ref item) => {
                *work += cost::SINGLE_SIGNATURE + cost::estimate_message(item);
                if let Item::Proposal(signed) = &**item {
                    *work += cost::SINGLE_SIGNATURE * signed.approvals.len() as Cost;
                    context.executor.accepts_proposal(signed).then_some(())?;
                }
                let items = vec![Item::clone(item)];
                let results = self.config.get_item_verifier().verify_each(items, &mut self.rng);
                results.flatten().for_each(|item| context.mempool.protocol_queue.push_plan(item));
                None
            }
            ClientQuery::Resumed(ref mut query, _) => self.build_reply(client, query, (reads, work), context),
            ClientQuery::AdditionSignatures { id } => {
                let signatures = sign_additions(&self.config, reads, context)?;
                *work += cost::SINGLE_SIGNATURE * (1 + signatures.len() as Cost);
                Some(ServerMessage::AdditionSignatures { id, signatures })
            }
            ClientQuery::Status { id } => {
                *work += cost::STATUS;
                self.status_requests.push(StatusRequest { client, id });
                None
            }
        }
    }
}
