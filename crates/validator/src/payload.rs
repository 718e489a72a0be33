//! Assembles this validator's batches at the moment of proposing: protocol items first, then client requests.

use std::collections::{BTreeSet, VecDeque};

use mojave_consensus::{Batch, MAX_BATCH_BYTES, PayloadSource};
use mojave_crypto::Digest;
use mojave_types::{BucketId, Item, Micros, RequestKey, VerifiedItem, accept_unsigned, encode_into};

use crate::mempool::Mempool;
use crate::outbox::Outbox;
use crate::pipeline::SharedExecutor;
use crate::prepared_batch::{MAX_ITEMS_PER_BATCH, MIN_ITEM_WEIGHT, compute_batch_weight};
use crate::relay::Relay;
use crate::submission::Origin;
use crate::verification::Verification;

/// A batch takes no further request above this size.
const TARGET_BATCH_BYTES: usize = 256 << 10;
/// The part of the budget that is left for the request which passes the target weight.
const LAST_REQUEST_WEIGHT: usize = 2048;
/// Verified requests and bundles of this weight are sent ahead of the next vertex, so that the round does not wait for
/// their transmission. Less rides with the vertex, which saves a write to each peer. So many requests are also enough for
/// `Tuning::min_offloaded_item_count`, and peers do not verify them on their protocol threads.
const MIN_STREAMED_WEIGHT: usize = 24 << 10;

/// Builds the encoding of a `Vec<Item>` one item at a time.
struct BatchBuilder {
    bytes: Vec<u8>,
    items: Vec<VerifiedItem>,
    origins: Vec<Origin>,
    /// The records whose witness is in the batch.
    witnessed: BTreeSet<(BucketId, RequestKey)>,
}

impl BatchBuilder {
    fn new() -> Self {
        Self {
            bytes: vec![0; size_of::<u32>()],
            items: Vec::new(),
            origins: Vec::new(),
            witnessed: BTreeSet::new(),
        }
    }

    fn get_weight(&self) -> usize {
        self.bytes.len().max(self.items.len() * MIN_ITEM_WEIGHT)
    }

    /// Returns whether an item and its witness fit.
    fn has_item_capacity(&self) -> bool {
        self.items.len() + 2 <= MAX_ITEMS_PER_BATCH
    }

    /// Appends `item`, after the witness of its record if that is sealed.
    fn push(&mut self, item: VerifiedItem, executor: &SharedExecutor) {
        if let Some(witness) = executor.find_witness(item.item())
            && self.witnessed.insert((witness.bucket, witness.key))
        {
            self.push(
                accept_unsigned(Item::Witness(Box::new(witness.clone())))
                    .expect("a witness has no signature"),
                executor,
            );
        }
        encode_into(item.item(), &mut self.bytes);
        self.items.push(item);
    }

    /// Moves items from the front of `queue` while they fit.
    fn fill_from(&mut self, queue: &mut VecDeque<VerifiedItem>, executor: &SharedExecutor) {
        while self.has_item_capacity()
            && let Some(item) = queue.pop_front()
        {
            let (previous_length, previous_count) = (self.bytes.len(), self.items.len());
            self.push(item, executor);
            if self.bytes.len() > MAX_BATCH_BYTES {
                self.bytes.truncate(previous_length);
                self.witnessed.clear();
                // The relay passes on only what `fits_in_batch`, and other items are far smaller. Any other is dropped.
                if let Some(item) =
                    self.items.drain(previous_count..).next_back().filter(|_| previous_count > 0)
                {
                    queue.push_front(item);
                    return;
                }
            }
        }
    }
}

/// The parts of a validator that a proposal draws on.
pub(crate) struct Payload<'a> {
    pub mempool: &'a mut Mempool,
    pub relay: &'a mut Relay,
    pub verification: &'a mut Verification,
    pub executor: &'a SharedExecutor,
    pub outbox: &'a mut Outbox,
    /// False under back-pressure: the vertex then carries protocol items only.
    pub allows_requests: bool,
    pub now: Micros,
}

impl Payload<'_> {
    /// Adds requests while the weight of the batch is below `target_weight`.
    fn finish_batch(&mut self, mut builder: BatchBuilder, target_weight: usize) -> Option<Batch> {
        while self.allows_requests
            && builder.get_weight() < target_weight.min(TARGET_BATCH_BYTES)
            && builder.has_item_capacity()
            && let Some((origin, item)) = self.mempool.admission.pop_verified()
        {
            builder.push(item, self.executor);
            builder.origins.push(origin);
        }
        if builder.items.is_empty() {
            return None;
        }
        builder.bytes[..size_of::<u32>()].copy_from_slice(&(builder.items.len() as u32).to_le_bytes());
        let batch = Batch::new(builder.bytes);
        let attestations = builder.items.iter().filter_map(|item| match item.item() {
            Item::Attestation(attestation) => Some(*attestation),
            _ => None,
        });
        self.mempool.admission.record_proposal(
            batch.digest(),
            builder.origins,
            attestations.collect(),
            self.now,
        );
        self.verification.insert_own(&batch, builder.items, self.now);
        Some(batch)
    }

    /// Returns a batch to send ahead of the next vertex, if enough is verified.
    pub fn take_streamed_batch(&mut self) -> Option<Batch> {
        let request_count = if self.allows_requests { self.mempool.admission.count_verified() } else { 0 };
        if self.relay.get_verified_bytes() + request_count * MIN_ITEM_WEIGHT < MIN_STREAMED_WEIGHT {
            return None;
        }
        let (mut builder, mut bundles) = (BatchBuilder::new(), self.relay.take_verified_bundles());
        builder.fill_from(&mut bundles, self.executor);
        self.mempool.protocol_queue.restore_items(bundles);
        self.finish_batch(builder, TARGET_BATCH_BYTES)
    }
}

impl PayloadSource for Payload<'_> {
    fn has_payload(&self) -> bool {
        self.allows_requests && self.mempool.admission.has_requests()
            || !self.mempool.protocol_queue.is_empty()
            || self.relay.has_due_bundle(self.now)
    }

    fn discard_batch(&mut self, digest: &Digest) {
        for attestation in self.mempool.admission.discard_batch(digest) {
            self.mempool.protocol_queue.push_attestation(attestation);
        }
    }

    fn take_batches(&mut self, max_count: usize, max_weight: usize) -> Vec<Batch> {
        // Proofs take at most half of the budget, so that watches cannot displace payments.
        let (executor, mut proof_weight) = (self.executor, 0);
        let admit_proof = |proof: &Item| {
            let has_capacity = proof_weight < max_weight / 2;
            let witness_bytes =
                executor.find_witness(proof).and_then(|witness| borsh::object_length(witness).ok());
            proof_weight += MIN_ITEM_WEIGHT + witness_bytes.unwrap_or(0);
            has_capacity
        };
        let demand =
            self.mempool.demand.take_report(self.now).filter(|_| self.executor.get_protocol().reports_demand);
        let mut items = self
            .mempool
            .protocol_queue
            .take_items(|| self.relay.take_due_bundles(self.executor, self.now), admit_proof);
        items.extend(demand.and_then(|report| accept_unsigned(Item::Demand(Box::new(report)))));
        if self.allows_requests {
            self.mempool.admission.verify_remainder(self.outbox, self.now);
        }
        // Requests above the budget stay in admission, where protocol items and light clients can pass them.
        let mut target_weight = max_weight.saturating_sub(LAST_REQUEST_WEIGHT);
        let mut batches = Vec::new();
        while batches.len() < max_count {
            let mut builder = BatchBuilder::new();
            builder.fill_from(&mut items, self.executor);
            let Some(batch) = self.finish_batch(builder, target_weight) else { break };
            target_weight =
                target_weight.saturating_sub(compute_batch_weight(batch.bytes()).max(batch.bytes().len()));
            batches.push(batch);
        }
        self.mempool.protocol_queue.restore_items(items);
        batches
    }
}

#[cfg(test)]
mod tests {
    use mojave_execution::{CacheConfig, Executor, genesis};
    use mojave_storage::memory::MemoryDisk;
    use mojave_types::{Attestation, MoveId, ShardId, decode};

    use super::*;
    use crate::test_support::{START, create_config, create_rng};

    #[test]
    fn attestation_of_a_discarded_batch_is_proposed_again_until_it_is_committed() {
        let config = create_config();
        let store = MemoryDisk::new(genesis::plan_rows(&config.network, ShardId(0))).open().store;
        let mut payload = Payload {
            mempool: &mut Mempool::new(config.clone(), create_rng()),
            relay: &mut Relay::new(config.clone(), create_rng()),
            verification: &mut Verification::new(config.clone(), create_rng()),
            executor: &SharedExecutor::new(Executor::open(
                config.network.clone(),
                ShardId(0),
                store,
                CacheConfig::default(),
            )),
            outbox: &mut Outbox::new(&config),
            allows_requests: true,
            now: START,
        };
        let attestation = Attestation::Staged { id: MoveId(1) };
        payload.mempool.protocol_queue.push_attestation(attestation);
        let discarded = payload.take_batches(1, MAX_BATCH_BYTES).remove(0);
        payload.discard_batch(&discarded.digest());

        let batches = payload.take_batches(1, MAX_BATCH_BYTES);
        let items: Vec<Item> =
            batches.iter().flat_map(|batch| decode::<Vec<Item>>(batch.bytes()).unwrap()).collect();
        assert_eq!(items, [Item::Attestation(attestation)]);
        payload.mempool.admission.commit_batch(&batches[0].digest(), START);
        payload.discard_batch(&batches[0].digest());
        assert!(!payload.has_payload());
    }
}
