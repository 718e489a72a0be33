//! Connects the volume service to execution, and defers client messages until the sealed records that they name have
//! been fetched. A message whose records could not be fetched is handled all the same, and refused with a retry hint.
//!
//! Such messages wait in a fair queue, since each costs a scan, a read, and a witness of about 2.5 kB in a batch.

use std::collections::{BTreeMap, BTreeSet};

use mojave_execution::{Executor, SealedLookup, StoreReads};
use mojave_flow::{FairClass, FairQueue};
use mojave_types::volume::RecordWitness;
use mojave_types::{
    AccountId, Attestation, BucketId, ClientId, ClientMessage, MAX_READ_WEIGHT, Micros, Query, Refusal,
    RequestKey, Round, ServerMessage,
};
use mojave_volume::{Output, VolumeService};

use crate::chain::Chain;
use crate::disk_reads::StateTask;
use crate::effect::{JobQueue, JobResult};
use crate::mempool::Mempool;
use crate::message::PeerMessage;
use crate::outbox::Outbox;
use crate::recent_replays::RecentReplays;

/// It keeps the witnesses of a vertex near 160 kB.
const MAX_RECORDS_PER_ROUND: usize = 64;
const MAX_AWAITED_RECORDS: usize = 256;
/// About 5,000 submissions, which take four seconds at 20 rounds per second.
const MAX_QUEUED_BYTES: usize = 2 << 20;
/// Per record, besides the encoding of its message.
const QUEUED_RECORD_BYTES: usize = 256;

pub(crate) type RecordId = (BucketId, RequestKey);

/// A gateway has one connection for all its callers, so its reads must not delay its resends.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Class {
    Client(ClientId),
    Reads(ClientId),
    Outcomes(ClientId),
}

impl Class {
    fn get_client(self) -> ClientId {
        let (Self::Client(client) | Self::Reads(client) | Self::Outcomes(client)) = self;
        client
    }
}

impl FairClass for Class {
    fn get_parent(&self) -> Option<Self> {
        match *self {
            Self::Client(client) => client.get_parent().map(Self::Client),
            Self::Reads(client) | Self::Outcomes(client) => Some(Self::Client(client)),
        }
    }
}

struct DeferredMessage {
    client: ClientId,
    message: ClientMessage,
    missing_count: usize,
}

pub(crate) struct SealedRecords {
    pub volumes: VolumeService,
    pub replays: RecentReplays,
    queue: FairQueue<Class, ClientMessage>,
    /// The records that have left the queue in this round.
    round_usage: (Option<Round>, usize),
    /// The messages that wait for look-ups, keyed by a number that increases.
    deferred: BTreeMap<u64, DeferredMessage>,
    awaited: BTreeSet<(RecordId, u64)>,
    /// The messages that the client service can now handle.
    resumed: Vec<(ClientId, ClientMessage)>,
    next_number: u64,
}

/// Returns the request and the account whose outcome `message` asks for.
fn find_outcome_target(message: &ClientMessage) -> Option<(RequestKey, AccountId)> {
    match message {
        ClientMessage::Submit(signed) => Some((signed.request.key, signed.request.key.account)),
        ClientMessage::Watch { key, account } => Some((*key, *account)),
        _ => None,
    }
}

/// Returns the sealed records for which `message` causes work: a look-up, or a witness in a batch.
fn list_records(message: &ClientMessage, sealed: &SealedLookup<'_>) -> impl Iterator<Item = RecordId> {
    let queries = match message {
        // A longer read is refused.
        ClientMessage::Read { queries, .. } | ClientMessage::ReadFrom { queries, .. }
            if queries.len() <= MAX_READ_WEIGHT =>
        {
            queries.as_slice()
        }
        _ => &[],
    };
    let queried = queries.iter().filter_map(|query| {
        let Query::Record { key, account } = query else { return None };
        Some((account.bucket(), *key)).filter(|(bucket, key)| sealed.lacks_witness(*bucket, *key))
    });
    let target = find_outcome_target(message).map(|(key, account)| (account.bucket(), key));
    target.filter(|(bucket, key)| sealed.is_sealed(*bucket, *key)).into_iter().chain(queried)
}

fn refuse_message(client: ClientId, message: ClientMessage, outbox: &mut Outbox) {
    if let Some((key, account)) = find_outcome_target(&message) {
        outbox.refuse(client, key, account, Refusal::RecordUnavailable);
    } else if let ClientMessage::Read { id, .. } | ClientMessage::ReadFrom { id, .. } = message {
        outbox.reply(client, ServerMessage::ReadDropped { id });
    }
}

impl SealedRecords {
    pub fn new(volumes: VolumeService) -> Self {
        Self {
            volumes,
            replays: RecentReplays::default(),
            queue: FairQueue::new(1, MAX_QUEUED_BYTES),
            round_usage: (None, 0),
            deferred: BTreeMap::new(),
            awaited: BTreeSet::new(),
            resumed: Vec::new(),
            next_number: 0,
        }
    }

    /// Returns `message` unless it must wait for its turn.
    #[inline]
    pub fn defer_if_sealed(
        &mut self,
        client: ClientId,
        message: ClientMessage,
        executor: &Executor,
        outbox: &mut Outbox,
    ) -> Option<ClientMessage> {
        let record_count = list_records(&message, &executor.borrow_sealed()).count();
        if record_count == 0 {
            return Some(message);
        }
        let class = find_outcome_target(&message).map_or(Class::Reads(client), |_| Class::Outcomes(client));
        let size_bytes = borsh::object_length(&message).unwrap_or(0) + record_count * QUEUED_RECORD_BYTES;
        for (class, dropped) in self.queue.push(class, message, size_bytes, record_count as u64) {
            refuse_message(class.get_client(), dropped, outbox);
        }
        None
    }

    /// The look-ups of `client` still count, so that reconnecting gains nothing.
    pub fn remove_client(&mut self, client: ClientId) {
        self.queue.remove_class(&Class::Client(client));
        self.deferred.retain(|_, deferred| deferred.client != client);
    }

    /// Starts the messages whose turn has come. `active_round` is `None` while consensus is idle. Returns whether more
    /// can start in the next turn.
    pub fn serve_queue(
        &mut self,
        active_round: Option<Round>,
        executor: &mut Executor,
        chain: &Chain,
        outbox: &mut Outbox,
        now: Micros,
    ) -> bool {
        if active_round.is_none() || active_round != self.round_usage.0 {
            self.round_usage = (active_round, 0);
        }
        while self.round_usage.1 < MAX_RECORDS_PER_ROUND
            && self.awaited.len() < MAX_AWAITED_RECORDS
            && let Some((class, message)) = self.queue.pop()
        {
            let (client, number, sealed) = (class.get_client(), self.next_number, executor.borrow_sealed());
            self.next_number += 1;
            self.round_usage.1 += list_records(&message, &sealed).count().max(1);
            let target = find_outcome_target(&message);
            if let Some(reply) = target.and_then(|(key, _)| self.replays.prove_outcome(key, chain)) {
                outbox.reply(client, reply);
                continue;
            }
            let records = list_records(&message, &sealed);
            let missing: BTreeSet<_> =
                records.filter(|(bucket, key)| sealed.lacks_witness(*bucket, *key)).collect();
            if missing.is_empty() {
                self.resumed.push((client, message));
                continue;
            }
            self.deferred.insert(number, DeferredMessage { client, message, missing_count: missing.len() });
            self.awaited.extend(missing.iter().map(|record| (*record, number)));
            for record in missing {
                self.start_lookup(record, StoreReads::default(), executor, outbox, now);
            }
        }
        active_round.is_none() && !self.queue.is_empty() && self.awaited.len() < MAX_AWAITED_RECORDS
    }

    /// Carries out what the volume service asks for.
    pub fn process_outputs(
        &mut self,
        executor: &mut Executor,
        mempool: &mut Mempool,
        outbox: &mut Outbox,
        now: Micros,
    ) {
        for output in self.volumes.take_outputs() {
            match output {
                Output::Send { to, message } => outbox.send(to, PeerMessage::Volume(message)),
                Output::Run(job) => outbox.run(JobQueue::Bulk, || JobResult::Volume(job())),
                Output::ReadArchive(job) => outbox.run(JobQueue::Archive, || JobResult::Volume(job())),
                Output::Sealed { height, root } => {
                    mempool.protocol_queue.push_attestation(Attestation::Sealed { height, root })
                }
                Output::LookedUp { witness: Some(witness), .. } => {
                    self.insert_witness(Box::new(witness), StoreReads::default(), executor, outbox, now)
                }
                Output::LookedUp { bucket, key, witness: None } => {
                    // The volume may have expired, while the ledger time of this shard stands still.
                    mempool.protocol_queue.push_tick();
                    self.finish_lookup((bucket, key));
                }
            }
        }
    }

    /// Finds the volume of `record`, and starts fetching its witness.
    pub fn start_lookup(
        &mut self,
        record @ (bucket, key): RecordId,
        mut reads: StoreReads,
        executor: &mut Executor,
        outbox: &mut Outbox,
        now: Micros,
    ) {
        match executor
            .try_read(&mut reads, |executor| executor.borrow_sealed().find_missing_range(bucket, key))
        {
            Some(Some(range)) => self.volumes.look_up(bucket, key, range, now),
            Some(None) => self.finish_lookup(record),
            None => outbox.disk_reads.push_task(StateTask::FindRange(record), reads, now),
        }
    }

    pub fn insert_witness(
        &mut self,
        witness: Box<RecordWitness>,
        mut reads: StoreReads,
        executor: &mut Executor,
        outbox: &mut Outbox,
        now: Micros,
    ) {
        match executor.try_read(&mut reads, |executor| executor.insert_witness((*witness).clone())) {
            Some(()) => self.finish_lookup((witness.bucket, witness.key)),
            None => outbox.disk_reads.push_task(StateTask::VerifyWitness(witness), reads, now),
        }
    }

    pub fn finish_lookup(&mut self, record: RecordId) {
        for (_, number) in self.awaited.extract_if((record, 0)..=(record, u64::MAX), |_| true) {
            let is_complete = |_: &u64, deferred: &mut DeferredMessage| {
                deferred.missing_count -= 1;
                deferred.missing_count == 0
            };
            let complete = self.deferred.extract_if(number..=number, is_complete);
            self.resumed.extend(complete.map(|(_, deferred)| (deferred.client, deferred.message)));
        }
    }

    /// Returns the messages whose turn has come and whose look-ups have ended.
    pub fn take_resumed(&mut self) -> Vec<(ClientId, ClientMessage)> {
        std::mem::take(&mut self.resumed)
    }
}
