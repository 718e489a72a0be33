//! Assembles this validator's batches at the moment of proposing: protocol items first, then client requests.

use std::collections::VecDeque;

use mojave_consensus::{Batch, MAX_BATCH_BYTES, PayloadSource};
use mojave_execution::{Executor, VerifiedItem};
use mojave_types::{AccountId, Attestation, Item, Micros, RequestKey, SignedPlan, encode_into};

use crate::admission::{Admission, Origin};
use crate::inbound_relay::InboundRelay;
use crate::item_check::attach_digest;
use crate::outbox::Outbox;
use crate::prepared_batch::MAX_ITEMS_PER_BATCH;
use crate::verification::Verification;

/// A batch takes no further request above this size.
const TARGET_BATCH_BYTES: usize = 256 << 10;
/// This many verified requests are sent as a batch ahead of the next vertex.
pub(crate) const STREAMED_BATCH_REQUESTS: usize = 1024;
const MAX_QUEUED_PLANS_PER_KEY: usize = 8;
/// It also bounds the proofs in one vertex, so that status queries cannot displace payments.
const MAX_QUEUED_PROOFS: usize = 512;

/// Valid items other than requests and bundles that wait for the next proposal.
#[derive(Default)]
pub(crate) struct ProtocolQueue {
    /// Attestations, ticks, and bundles that did not fit the last proposal.
    items: VecDeque<VerifiedItem>,
    plans: Vec<SignedPlan>,
    proofs: Vec<(RequestKey, AccountId)>,
}

impl ProtocolQueue {
    pub fn push_attestation(&mut self, attestation: Attestation) {
        self.items.push_back(attach_digest(Item::Attestation(attestation)));
    }

    pub fn push_tick(&mut self) {
        if self.items.is_empty() {
            self.items.push_back(attach_digest(Item::Tick));
        }
    }

    /// Queues a plan with a valid signature. A full queue keeps the newest plan numbers, which replays do not have.
    pub fn push_plan(&mut self, plan: SignedPlan) {
        let key = plan.public_key;
        if !self.plans.contains(&plan) {
            self.plans.push(plan);
        }
        let of_key = self.plans.iter().enumerate().filter(|(_, signed)| signed.public_key == key);
        if of_key.clone().count() > MAX_QUEUED_PLANS_PER_KEY
            && let Some((index, _)) =
                of_key.min_by_key(|(_, signed)| (signed.plan.number, signed.plan.expires_at_ms))
        {
            self.plans.remove(index);
        }
    }

    /// Returns false if the queue is full.
    pub fn push_proof(&mut self, key: RequestKey, account: AccountId) -> bool {
        let has_capacity = self.proofs.len() < MAX_QUEUED_PROOFS;
        if has_capacity {
            self.proofs.push((key, account));
        }
        has_capacity
    }

    pub fn is_empty(&self) -> bool {
        self.items.is_empty() && self.plans.is_empty() && self.proofs.is_empty()
    }
}

/// Builds the encoding of a `Vec<Item>` one item at a time.
struct BatchBuilder {
    bytes: Vec<u8>,
    items: Vec<VerifiedItem>,
    origins: Vec<Origin>,
}

impl BatchBuilder {
    fn new() -> Self {
        Self { bytes: vec![0; size_of::<u32>()], items: Vec::new(), origins: Vec::new() }
    }

    fn push(&mut self, item: VerifiedItem) {
        encode_into(&item.item, &mut self.bytes);
        self.items.push(item);
    }

    /// Moves items from the front of `queue` while they fit.
    fn fill_from(&mut self, queue: &mut VecDeque<VerifiedItem>) {
        while self.items.len() < MAX_ITEMS_PER_BATCH
            && let Some(item) = queue.pop_front()
        {
            let previous_length = self.bytes.len();
            self.push(item);
            if self.bytes.len() > MAX_BATCH_BYTES {
                self.bytes.truncate(previous_length);
                // An item that fits no batch is dropped; no honest peer or client produces one.
                if let Some(item) = self.items.pop().filter(|_| !self.items.is_empty()) {
                    queue.push_front(item);
                    return;
                }
            }
        }
    }
}

/// The parts of a validator that a proposal draws on.
pub(crate) struct Payload<'a> {
    pub admission: &'a mut Admission,
    pub queue: &'a mut ProtocolQueue,
    pub inbound: &'a mut InboundRelay,
    pub verification: &'a mut Verification,
    pub executor: &'a Executor,
    pub outbox: &'a mut Outbox,
    /// False under back-pressure: the vertex then carries protocol items only.
    pub allows_requests: bool,
    pub now: Micros,
}

impl Payload<'_> {
    fn seal(&mut self, mut builder: BatchBuilder, includes_requests: bool) -> Option<Batch> {
        while includes_requests
            && builder.bytes.len() < TARGET_BATCH_BYTES
            && builder.items.len() < MAX_ITEMS_PER_BATCH
            && let Some((origin, item)) = self.admission.pop_verified()
        {
            builder.push(item);
            builder.origins.push(origin);
        }
        if builder.items.is_empty() {
            return None;
        }
        builder.bytes[..size_of::<u32>()].copy_from_slice(&(builder.items.len() as u32).to_le_bytes());
        let batch = Batch::new(builder.bytes);
        self.admission.record_proposal(batch.digest(), builder.origins, self.now);
        self.verification.insert_own(&batch, builder.items, self.now);
        Some(batch)
    }

    /// Returns a batch of verified requests alone.
    pub fn take_request_batch(&mut self) -> Option<Batch> {
        self.seal(BatchBuilder::new(), self.allows_requests)
    }
}

impl PayloadSource for Payload<'_> {
    fn has_payload(&self) -> bool {
        self.allows_requests && self.admission.has_requests()
            || !self.queue.is_empty()
            || self.inbound.has_due_bundle(self.now)
    }

    fn take_batches(&mut self, max_count: usize) -> Vec<Batch> {
        let queue = &mut *self.queue;
        if queue.items.len() < MAX_QUEUED_PROOFS {
            queue.items.extend(self.inbound.take_due_bundles(self.executor, self.now));
            queue.items.extend(queue.plans.drain(..).map(|plan| attach_digest(Item::Plan(Box::new(plan)))));
            queue.items.extend(
                queue.proofs.drain(..).map(|(key, account)| attach_digest(Item::Prove { key, account })),
            );
        }
        if self.allows_requests {
            self.admission.verify_remainder(self.outbox, self.now);
        }
        let mut batches = Vec::new();
        while batches.len() < max_count {
            let mut builder = BatchBuilder::new();
            builder.fill_from(&mut self.queue.items);
            let Some(batch) = self.seal(builder, self.allows_requests) else { break };
            batches.push(batch);
        }
        batches
    }
}
