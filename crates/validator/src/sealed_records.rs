//! Connects the volume service to execution, and defers client messages until the sealed records that they name have
//! been fetched. A message whose records could not be fetched is handled all the same, and refused with a retry hint.

use std::collections::{BTreeMap, BTreeSet};

use mojave_execution::Executor;
use mojave_types::{
    Attestation, BucketId, ClientId, ClientMessage, MAX_READ_WEIGHT, Micros, Query, RateLimiter,
    RateLimiters, RequestKey,
};
use mojave_volume::{Output, VolumeService};

use crate::effect::{JobQueue, JobResult};
use crate::mempool::Mempool;
use crate::message::PeerMessage;
use crate::outbox::Outbox;

/// A look-up scans the store on the protocol thread, and adds a witness of about 2.5 kB to a batch.
const LOOKUPS_PER_S: u64 = 1000;
const CLIENT_LOOKUPS_PER_S: u64 = 400;

type RecordId = (BucketId, RequestKey);

struct DeferredMessage {
    client: ClientId,
    message: ClientMessage,
    missing_count: usize,
}

pub(crate) struct SealedRecords {
    pub volumes: VolumeService,
    /// Keyed by a number that increases. Look-ups are rate-limited and end within seconds, which bounds the size.
    deferred: BTreeMap<u64, DeferredMessage>,
    awaited: BTreeSet<(RecordId, u64)>,
    limiter: RateLimiter,
    client_limiters: RateLimiters<ClientId>,
}

fn list_records(message: &ClientMessage) -> impl Iterator<Item = RecordId> {
    let (record, queries) = match message {
        ClientMessage::Submit(signed) => {
            (Some((signed.request.key.account, signed.request.key)), [].as_slice())
        }
        ClientMessage::Watch { key, account } => (Some((*account, *key)), [].as_slice()),
        ClientMessage::Read { queries, .. } | ClientMessage::ReadFrom { queries, .. } => {
            (None, queries.as_slice())
        }
        _ => (None, [].as_slice()),
    };
    let queried = queries.iter().filter_map(|query| {
        if let Query::Record { key, account } = query { Some((*account, *key)) } else { None }
    });
    record.into_iter().chain(queried).map(|(account, key)| (account.bucket(), key))
}

impl SealedRecords {
    pub fn new(volumes: VolumeService) -> Self {
        Self {
            volumes,
            deferred: BTreeMap::new(),
            awaited: BTreeSet::new(),
            limiter: RateLimiter::new(LOOKUPS_PER_S, MAX_READ_WEIGHT as u64),
            client_limiters: RateLimiters::new(CLIENT_LOOKUPS_PER_S, MAX_READ_WEIGHT as u64 / 2),
        }
    }

    /// Returns `message` unless it must wait for a look-up.
    #[inline]
    pub fn defer_if_sealed(
        &mut self,
        client: ClientId,
        message: ClientMessage,
        executor: &Executor,
        now: Micros,
    ) -> Option<ClientMessage> {
        let sealed = executor.borrow_sealed();
        let number = self.deferred.last_key_value().map_or(0, |(number, _)| number + 1);
        let mut missing_count = 0;
        for (bucket, key) in
            list_records(&message).filter(|(bucket, key)| sealed.lacks_witness(*bucket, *key))
        {
            if self.client_limiters.try_spend(client, 1, now)
                && self.limiter.try_spend(1, now)
                && let Some(range) = sealed.find_missing_range(bucket, key)
            {
                self.volumes.look_up(bucket, key, range, now);
                missing_count += usize::from(self.awaited.insert(((bucket, key), number)));
            }
        }
        if missing_count == 0 {
            return Some(message);
        }
        self.deferred.insert(number, DeferredMessage { client, message, missing_count });
        None
    }

    pub fn remove_client(&mut self, client: ClientId) {
        self.deferred.retain(|_, deferred| deferred.client != client);
        self.awaited.retain(|(_, number)| self.deferred.contains_key(number));
    }

    /// Carries out what the volume service asks for, and returns the messages whose look-ups have ended.
    pub fn process_outputs(
        &mut self,
        executor: &mut Executor,
        mempool: &mut Mempool,
        outbox: &mut Outbox,
    ) -> Vec<(ClientId, ClientMessage)> {
        let mut messages = Vec::new();
        for output in self.volumes.take_outputs() {
            match output {
                Output::Send { to, message } => outbox.send(to, PeerMessage::Volume(message)),
                Output::Run(job) => outbox.run(JobQueue::Bulk, || JobResult::Volume(job())),
                Output::ReadArchive(job) => outbox.run(JobQueue::Archive, || JobResult::Volume(job())),
                Output::Sealed { height, root } => {
                    mempool.protocol_queue.push_attestation(Attestation::Sealed { height, root })
                }
                Output::LookedUp { bucket, key, witness } => {
                    match witness {
                        Some(witness) => executor.insert_witness(witness),
                        // The volume may have expired, while the ledger time of this shard stands still.
                        None => mempool.protocol_queue.push_tick(),
                    }
                    for (_, number) in
                        self.awaited.extract_if(((bucket, key), 0)..=((bucket, key), u64::MAX), |_| true)
                    {
                        let is_complete = |_: &u64, deferred: &mut DeferredMessage| {
                            deferred.missing_count -= 1;
                            deferred.missing_count == 0
                        };
                        let complete = self.deferred.extract_if(number..=number, is_complete);
                        messages.extend(complete.map(|(_, deferred)| (deferred.client, deferred.message)));
                    }
                }
            }
        }
        messages
    }
}
