//! One client core and the validators of modelled shards, two by default, 25 ms apart.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use mojave_client::{CallId, ClientConfig, ClientCore, ClientError, ClientEvent, Outcome};
use mojave_crypto::MerkleTree;
use mojave_types::testing::{build_genesis, derive_key};
use mojave_types::*;

use crate::ledger::{Ledger, build_entry};
use crate::links::{Direction, Links};

pub const ONE_WAY_DELAY: Micros = 25_000;
pub const BLOCK_INTERVAL: Micros = 55_000;
const TICK: Micros = 1000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Behavior {
    Silent,
    /// Answers height probes, and so pings, but nothing else.
    OnlyProbe,
    /// Every frame for it causes a failed dial.
    Down,
    Refuse(Refusal),
    /// Refuses each cart, as for a leg whose shard has stopped.
    RefuseCarts,
    /// Drops submissions, but reports their entries when another validator orders them.
    OnlyWatch,
    /// Answers at once with an invented outcome under invalid signatures.
    ForgeCertificate,
    /// Sends the true header and entries with invalid signatures, ahead of the honest validators.
    CorruptSignatures,
    /// Sends the true certificate with altered entries, and altered blocks.
    AlterEntries,
    /// Reports this height, and false answers.
    LieAboutState(Height),
    /// Has pruned the blocks and versions below this height.
    Pruned(Height),
    /// Gets no witness for ids of time 0, and so cannot answer a message that asks for such a record.
    LacksWitness,
}

pub struct World {
    pub network: Arc<Network>,
    pub core: ClientCore,
    pub now: Micros,
    pub one_way_delay: Micros,
    pub links: Links,
    /// How long a page of blocks occupies its connection. Later pages queue behind it.
    pub page_transfer_time: Micros,
    page_arrival_times: BTreeMap<ValidatorId, Micros>,
    /// Whether a watch of an existing record is answered at once, without ordering a proof.
    pub proves_from_recent_blocks: bool,
    pub ownership: Ownership,
    /// Its owner refuses submissions.
    pub migrating_bucket: Option<BucketId>,
    pub ledgers: Vec<Ledger>,
    pub behaviors: BTreeMap<ValidatorId, Behavior>,
    pub eligible: ValidatorSet,
    /// Indexed by shard.
    pub ledger_times_ms: Vec<u64>,
    /// By source and destination. On any other channel, one segment is queued and executed.
    pub segment_counts: BTreeMap<(usize, usize), SegmentCounts>,
    pub moves: Vec<MoveStatus>,
    /// The undelivered receipts of a restore, by shard.
    pub restored_receipt_counts: BTreeMap<usize, u64>,
    pub inherited_times_ms: Vec<(BucketId, u64)>,
    pub lead_certificate: Option<mojave_types::Certificate>,
    /// No shard closes a block before this time.
    pub stalled_until: Micros,
    /// A validator holds its replies until this time, as it does while it executes a commit.
    pub busy_until: BTreeMap<ValidatorId, Micros>,
    pub events: Vec<(Micros, ClientEvent)>,
    pub sent: Vec<(ValidatorId, ClientMessage)>,
    /// The watches of these outlast entries that are not final.
    purchases: BTreeSet<RequestKey>,
    watches: BTreeMap<RequestKey, BTreeSet<(ValidatorId, AccountId)>>,
    to_validators: BTreeMap<Micros, Vec<(ValidatorId, ClientMessage)>>,
    to_client: BTreeMap<Micros, Vec<(ValidatorId, Option<ServerMessage>)>>,
}

/// Returns an account in `bucket`, which genesis gives to shard `bucket` modulo 2.
fn lacks_witness(query: &Query) -> bool {
    matches!(query, Query::Record { key, .. } if key.id.timestamp_ms() == 0)
}

pub fn build_account(prefix: u8, bucket: u16) -> AccountId {
    AccountId([prefix; 16]).with_bucket(BucketId(bucket))
}

impl World {
    pub fn new() -> Self {
        Self::with_config(ClientConfig::default())
    }

    pub fn with_config(config: ClientConfig) -> Self {
        Self::with_shard_count(2, config)
    }

    pub fn with_shard_count(shard_count: usize, config: ClientConfig) -> Self {
        let network = Arc::new(Network::new(build_genesis(shard_count as u16, 10)).unwrap());
        Self {
            core: ClientCore::new(network.clone(), config, [7; 32]),
            network,
            now: 1_000_000_000,
            one_way_delay: ONE_WAY_DELAY,
            links: Links::new(0),
            page_transfer_time: 0,
            page_arrival_times: BTreeMap::new(),
            proves_from_recent_blocks: false,
            ownership: Ownership::for_genesis(shard_count),
            migrating_bucket: None,
            ledgers: (0..shard_count).map(|_| Ledger::default()).collect(),
            behaviors: BTreeMap::new(),
            eligible: ValidatorSet::full(10),
            ledger_times_ms: vec![0; shard_count],
            segment_counts: BTreeMap::new(),
            moves: Vec::new(),
            restored_receipt_counts: BTreeMap::new(),
            inherited_times_ms: Vec::new(),
            lead_certificate: None,
            stalled_until: 0,
            busy_until: BTreeMap::new(),
            events: Vec::new(),
            sent: Vec::new(),
            purchases: BTreeSet::new(),
            watches: BTreeMap::new(),
            to_validators: BTreeMap::new(),
            to_client: BTreeMap::new(),
        }
    }

    /// Gives `behavior` to the first `count` validators of each shard.
    pub fn set_behavior(&mut self, count: usize, behavior: Behavior) {
        let faulty = self.network.validators().filter(|id| id.index.index() < count);
        self.behaviors = faulty.map(|id| (id, behavior)).collect();
    }

    pub fn move_bucket(&mut self, bucket: u16, destination: u16) {
        self.ownership.owners[usize::from(bucket)] = ShardId(destination);
        self.ownership.epoch += 1;
    }

    pub fn sign_transfer(&mut self, from: AccountId, to: AccountId) -> SignedRequest {
        self.sign(from, Operation::Transfer { to, amount: 5 })
    }

    pub fn sign(&mut self, account: AccountId, operation: Operation) -> SignedRequest {
        let key = RequestKey { account, id: self.core.create_request_id(self.now) };
        let request = Request { key, expires_at_ms: None, reference: None, operation };
        request.sign(&self.network, &derive_key("sender"))
    }

    /// Submits a transfer from shard 0 to shard 1.
    pub fn submit_transfer(&mut self) -> CallId {
        let request = self.sign_transfer(build_account(1, 0), build_account(2, 1));
        self.core.submit(request, self.now).unwrap()
    }

    /// Submits one transfer per millisecond. Returns their latencies in ascending order, once all have settled.
    pub fn run_transfers(&mut self, count: usize) -> Vec<Micros> {
        let mut started_at = BTreeMap::new();
        for _ in 0..count {
            started_at.insert(self.submit_transfer(), self.now);
            self.run_for(TICK);
        }
        self.run_until_idle();
        let mut latencies = Vec::new();
        for (time, event) in self.events.drain(..) {
            if let ClientEvent::Finished { call, result } = event {
                assert_eq!(result.unwrap().status(), Status::Settled);
                latencies.push(time - started_at.remove(&call).unwrap());
            }
        }
        assert_eq!(started_at.len(), 0);
        latencies.sort_unstable();
        latencies
    }

    /// Returns the last event of `call`.
    pub fn wait(&mut self, call: CallId) -> ClientEvent {
        self.run_until_idle();
        self.events.iter().rfind(|(_, event)| event.call() == call).unwrap().1.clone()
    }

    pub fn wait_for_outcome(&mut self, call: CallId) -> Result<Outcome, ClientError> {
        match self.wait(call) {
            ClientEvent::Finished { result, .. } => result,
            event => panic!("expected Finished, got {event:?}"),
        }
    }

    pub fn count_sent(&self, is_counted: impl Fn(ValidatorId, &ClientMessage) -> bool) -> usize {
        self.sent.iter().filter(|(to, message)| is_counted(*to, message)).count()
    }

    pub fn run_until_idle(&mut self) {
        let limit = self.now + 120_000_000.max(20 * self.one_way_delay);
        while self.core.count_in_flight() > 0 {
            assert!(self.now < limit, "{} calls never end", self.core.count_in_flight());
            self.run_for(TICK);
        }
    }

    /// Polls the core only after input or at its deadline, so that a missing deadline fails the test.
    pub fn run_for(&mut self, duration: Micros) {
        for _ in 0..duration / TICK {
            for (from, message) in self.to_client.remove(&self.now).unwrap_or_default() {
                match message {
                    Some(message) => self.core.handle_frame(from, &encode(&message), self.now),
                    None => self.core.handle_disconnect(from, self.now),
                }
            }
            self.core.observe_partial_frames(|from| {
                self.page_arrival_times
                    .get(&from)
                    .filter(|arrival| self.now + TICK < **arrival)
                    .map(|_| self.now)
            });
            if self.core.next_deadline().is_some_and(|deadline| deadline <= self.now) {
                self.core.poll(self.now);
            }
            self.events.extend(std::iter::from_fn(|| self.core.next_event()).map(|event| (self.now, event)));
            self.transmit_client_frames();
            for (to, message) in self.to_validators.remove(&self.now).unwrap_or_default() {
                self.handle_message(to, message);
            }
            if self.now.is_multiple_of(BLOCK_INTERVAL) && self.now >= self.stalled_until {
                self.network.shards().for_each(|shard| self.close_block(shard));
            }
            self.now += TICK;
        }
    }

    /// The frames of one turn for one validator share a write.
    fn transmit_client_frames(&mut self) {
        let (mut messages, mut byte_counts) = (Vec::new(), BTreeMap::new());
        self.core.drain_frames(|to, frame| {
            messages.push((to, decode(frame).unwrap()));
            *byte_counts.entry(to).or_default() += frame.len();
        });
        let transmit = |(to, byte_count)| {
            (to, self.links.transmit((to, Direction::ToValidator), byte_count, self.one_way_delay, self.now))
        };
        let arrival_times: BTreeMap<_, _> = byte_counts.into_iter().map(transmit).collect();
        self.sent.extend(messages.iter().cloned());
        for (to, message) in messages {
            self.to_validators.entry(arrival_times[&to]).or_default().push((to, message));
        }
    }

    fn reply(&mut self, from: ValidatorId, message: ServerMessage) {
        let lead = if self.behaviors.contains_key(&from) { TICK } else { 0 };
        let link = (from, Direction::ToClient);
        let mut arrival = self.links.transmit(link, encode(&message).len(), self.one_way_delay, self.now);
        arrival += self.busy_until.get(&from).map_or(0, |time| time.saturating_sub(self.now));
        if self.page_transfer_time > 0 && matches!(message, ServerMessage::Blocks { .. }) {
            let previous_arrival = self.page_arrival_times.entry(from).or_default();
            arrival = arrival.max(*previous_arrival) + self.page_transfer_time;
            *previous_arrival = arrival;
        }
        self.to_client.entry(arrival - lead).or_default().push((from, Some(message)));
    }

    fn handle_message(&mut self, to: ValidatorId, message: ClientMessage) {
        let behavior = self.behaviors.get(&to).copied();
        let ledger = &self.ledgers[to.shard.index()];
        let reply = match (message, behavior) {
            (_, Some(Behavior::Silent)) => return,
            (ClientMessage::Submit(_) | ClientMessage::Watch { .. }, Some(Behavior::OnlyProbe)) => return,
            (_, Some(Behavior::Down)) => {
                return self.to_client.entry(self.now + self.one_way_delay).or_default().push((to, None));
            }
            (ClientMessage::Submit(SignedRequest { request, .. }), _) => {
                let (key, digest) = (request.key, request.compute_digest());
                self.purchases.extend(request.operation.is_round_trip().then_some(key));
                let step = Step::Request { expires_at_ms: None, operation: request.operation };
                return self.subscribe(to, Entry { digest, ..build_entry(key, key.account, step) });
            }
            (ClientMessage::Watch { key, account }, _) => {
                return self.subscribe(to, build_entry(key, account, Step::Replay));
            }
            (ClientMessage::ProbeHeight { id }, Some(Behavior::LieAboutState(executed))) => {
                ServerMessage::Height { id, executed }
            }
            (ClientMessage::ProbeHeight { id }, _) => {
                ServerMessage::Height { id, executed: Height(ledger.blocks.len() as u64) }
            }
            (ClientMessage::Read { id, queries, .. }, Some(Behavior::LieAboutState(_))) => {
                ServerMessage::Answers { id, answers: vec![Answer::Account(None); queries.len()] }
            }
            (ClientMessage::Read { id, height, .. }, Some(Behavior::Pruned(oldest))) if height < oldest => {
                ServerMessage::ReadUnavailable { id }
            }
            (ClientMessage::Read { id, queries, .. }, Some(Behavior::LacksWitness))
                if queries.iter().any(lacks_witness) =>
            {
                ServerMessage::ReadUnavailable { id }
            }
            (
                ClientMessage::ReadFrom { id, min_height: height, queries, .. },
                Some(Behavior::LacksWitness),
            ) => {
                if queries.iter().any(lacks_witness) {
                    return;
                }
                let answers =
                    queries.iter().map(|query| self.answer_query(to.shard, height, query)).collect();
                ServerMessage::AnswersAt { id, height, answers }
            }
            (ClientMessage::Read { id, height, queries }, _)
                if height <= Height(ledger.blocks.len() as u64) =>
            {
                let answers =
                    queries.iter().map(|query| self.answer_query(to.shard, height, query)).collect();
                ServerMessage::Answers { id, answers }
            }
            (ClientMessage::GetBlocks { id, first_height }, Some(Behavior::Pruned(oldest)))
                if first_height < oldest =>
            {
                ServerMessage::BlocksUnavailable { id, next_height: Some(oldest) }
            }
            (ClientMessage::GetBlocks { id, first_height }, _)
                if first_height <= Height(ledger.blocks.len() as u64) =>
            {
                let mut blocks: Vec<_> =
                    ledger.blocks[first_height.0 as usize - 1..].iter().take(2).cloned().collect();
                if behavior == Some(Behavior::AlterEntries) {
                    blocks[0].entries.pop();
                }
                ServerMessage::Blocks { id, blocks: blocks.iter().map(encode).collect() }
            }
            _ => return,
        };
        self.reply(to, reply);
    }

    /// Every account exists, and its balance is the height of the read.
    fn answer_query(&self, shard: ShardId, height: Height, query: &Query) -> Answer {
        if *query == Query::INHERITED_TIMES {
            return Answer::InheritedTimes {
                times_ms: self.inherited_times_ms.clone(),
                certificate: self.lead_certificate.clone().map(Box::new),
            };
        }
        if *query == Query::SEGMENT_COUNTS {
            let idle_counts = SegmentCounts { queued_count: 1, executed_count: 1 };
            let get_counts = |channel| self.segment_counts.get(&channel).unwrap_or(&idle_counts);
            let counts = (0..self.ledgers.len()).map(|peer| SegmentCounts {
                queued_count: get_counts((shard.index(), peer)).queued_count,
                executed_count: get_counts((peer, shard.index())).executed_count,
            });
            let mut counts: Vec<_> = counts.collect();
            let queued_count = self.restored_receipt_counts.get(&shard.index()).copied().unwrap_or(0);
            counts[shard.index()] = SegmentCounts { queued_count, executed_count: 0 };
            return Answer::SegmentCounts(counts);
        }
        let owner = query.get_bucket().map_or(shard, |bucket| self.ownership.get_owner(bucket));
        match query {
            _ if owner != shard => Answer::Refused(Refusal::WrongShard { owner }),
            Query::Header => Answer::Header(Box::new(BlockHeader {
                shard,
                height,
                ledger_time_ms: self.ledger_times_ms[shard.index()],
                epoch: self.ownership.epoch,
                ..Default::default()
            })),
            Query::Control => Answer::Control(Box::new(ControlView {
                ledger_time_ms: self.ledger_times_ms[shard.index()],
                ownership: self.ownership.clone(),
                next_plan_number: 0,
                is_planner_paused: false,
                loads: Vec::new(),
                moves: self.moves.clone(),
                pinned: Vec::new(),
                cooling_down: Vec::new(),
                verdicts: Vec::new(),
                system_config: SystemConfig {
                    protocol_version: ProtocolVersion::V4,
                    revoked_credentials: Default::default(),
                },
                supported_versions: Vec::new(),
            })),
            Query::Ownership => Answer::Ownership(self.ownership.clone()),
            Query::Record { key, .. }
                if key.id.timestamp_ms() + self.network.genesis.parameters.record_retention_ms
                    < self.ledger_times_ms[shard.index()] =>
            {
                Answer::Refused(Refusal::OutcomeUnknown)
            }
            Query::Record { key, account } => {
                Answer::Record(self.ledgers[shard.index()].records.get(&(*key, *account)).cloned())
            }
            _ => {
                let key = self.network.genesis.operator_key;
                Answer::Account(Some(Account {
                    balance: height.0,
                    key,
                    recovery_key: None,
                    is_frozen: false,
                    has_reserves: false,
                    control_flags: Default::default(),
                }))
            }
        }
    }

    /// `entry` is a request to order, or the replay that a watch may need.
    fn subscribe(&mut self, to: ValidatorId, entry: Entry) {
        let (key, account) = (entry.key, entry.account);
        let owner = self.ownership.get_owner(account.bucket());
        let ledger = &mut self.ledgers[to.shard.index()];
        let record = ledger.records.get(&(key, account));
        let needs_proof = record.is_some_and(|record| record.status.is_final() || account != key.account);
        let (behavior, is_submit) = (self.behaviors.get(&to).copied(), entry.step != Step::Replay);
        let refusal = match behavior {
            Some(Behavior::Refuse(refusal)) => Some(refusal),
            Some(Behavior::RefuseCarts)
                if matches!(&entry.step, Step::Request { operation: Operation::Cart { .. }, .. }) =>
            {
                Some(OverloadCause::ChannelBacklog.into())
            }
            Some(Behavior::ForgeCertificate) => return self.forge_outcome(to, entry),
            _ if owner != to.shard => Some(Refusal::WrongShard { owner }),
            _ if is_submit && self.migrating_bucket == Some(account.bucket()) => {
                Some(Refusal::Migrating { retry_after_ms: 50 })
            }
            _ => (is_submit && ledger.is_overloaded()).then(|| OverloadCause::PendingRequests.into()),
        };
        if let Some(refusal) = refusal {
            return self.reply(to, ServerMessage::Refused { key, account, signature: None, refusal });
        }
        match behavior {
            Some(Behavior::OnlyWatch) => {}
            _ if !is_submit && needs_proof && self.proves_from_recent_blocks => {
                let message = ledger.prove_record(key, account);
                return self.reply(to, message);
            }
            _ if is_submit || needs_proof => ledger.order(entry, self.now),
            _ => {}
        }
        self.watches.entry(key).or_default().insert((to, account));
    }

    fn forge_outcome(&mut self, from: ValidatorId, entry: Entry) {
        let entry = Entry { status: Status::Rejected(RejectCode::Expired), ..entry };
        let tree = MerkleTree::new(vec![mojave_crypto::hash_leaf(&encode(&entry))]);
        let mut certificate =
            testing::certify_header(&self.network, BlockHeader { shard: from.shard, ..Default::default() });
        certificate.header.entries_root = tree.root();
        let proof = tree.build_multi_proof(vec![0]);
        self.reply(from, ServerMessage::Entries { certificate, entries: vec![entry], proof });
    }

    fn close_block(&mut self, shard: ShardId) {
        let header = BlockHeader {
            shard,
            epoch: self.ownership.epoch,
            eligible: self.eligible,
            ledger_time_ms: self.ledger_times_ms[shard.index()],
            ..Default::default()
        };
        let ledger = &mut self.ledgers[shard.index()];
        let Some((tree, receipts)) = ledger.close_block(&self.network, header, &self.ownership, self.now)
        else {
            return;
        };
        let block = ledger.blocks.last().unwrap().clone();
        let mut replies: BTreeMap<ValidatorId, BTreeSet<u32>> = BTreeMap::new();
        for (index, entry) in block.entries.iter().enumerate().rev() {
            let is_match = |(validator, account): &(ValidatorId, AccountId)| {
                validator.shard == shard && (entry.status.is_final() || *account == entry.account)
            };
            let is_awaiting_delivery = !entry.status.is_final() && self.purchases.contains(&entry.key);
            let watches = self.watches.entry(entry.key).or_default();
            for watch in watches.extract_if(.., is_match).collect::<Vec<_>>() {
                replies.entry(watch.0).or_default().insert(index as u32);
                watches.extend(is_awaiting_delivery.then_some(watch));
            }
        }
        for (validator, indexes) in replies {
            let mut entries: Vec<_> =
                indexes.iter().map(|index| block.entries[*index as usize].clone()).collect();
            let proof = tree.build_multi_proof(indexes.into_iter().collect());
            let mut certificate = block.certificate.clone();
            match self.behaviors.get(&validator) {
                Some(Behavior::Silent | Behavior::OnlyProbe | Behavior::Down) => continue,
                Some(Behavior::CorruptSignatures) => certificate.signatures[0].0[0] ^= 1,
                Some(Behavior::AlterEntries) => entries[0].status = Status::Rejected(RejectCode::Expired),
                _ => {}
            }
            self.reply(validator, ServerMessage::Entries { certificate, entries, proof });
        }
        for receipt in receipts {
            self.ledgers[self.ownership.get_owner(receipt.account.bucket()).index()].order(receipt, self.now);
        }
    }
}
