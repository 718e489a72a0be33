//! Decodes and verifies batches while consensus orders them.
//!
//! An honest author proposes only valid items, and the f eligible validators after it verify each of its batches
//! and attest to it. With the author they are f+1, so one is honest, and the others skip the signatures. Without
//! enough attestations a validator verifies the batch itself. Either way it executes exactly the valid items.

use std::collections::VecDeque;
use std::sync::Arc;

use hashbrown::HashMap;
use mojave_consensus::Batch;
use mojave_crypto::Digest;
use mojave_execution::VerifiedItem;
use mojave_types::{Item, Micros, Network, ShardId, ValidatorIndex, ValidatorSet, decode};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use crate::effect::JobResult;
use crate::item_check::{attach_digest, check_items, retain_valid};
use crate::outbox::Outbox;
use crate::{Config, JobQueue, PeerMessage};

/// How many of one peer's attestations are remembered.
const MAX_ATTESTATIONS_PER_PEER: usize = 1024;
/// The memory of one author's batches that are prepared ahead of their commit.
const MAX_PREPARED_BYTES_PER_AUTHOR: usize = 24 << 20;
/// A batch with more items is invalid. This bounds its decoded size, since an item can be a single byte.
pub(crate) const MAX_ITEMS_PER_BATCH: usize = 4096;
const MAX_PREPARED_BATCHES_PER_AUTHOR: usize = 256;
/// Relayed bundles of this size take about as long to verify as one request.
const BYTES_PER_ITEM_OF_WORK: usize = 1024;
/// The most jobs in flight that no commit is waiting for.
const MAX_EARLY_JOBS: usize = 64;

pub(crate) type SharedItems = Arc<Vec<VerifiedItem>>;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Verdict {
    Unchecked,
    AllValid,
    /// The invalid items were removed.
    SomeInvalid,
}

pub(crate) struct PreparedBatch {
    digest: Digest,
    items: SharedItems,
    verdict: Verdict,
}

/// Returns the item count that `batch` declares.
fn count_items(batch: &Batch) -> usize {
    batch.bytes().first_chunk().map_or(0, |count| u32::from_le_bytes(*count) as usize)
}

/// Decodes `batch` and, given an `rng`, verifies it. A batch that does not decode has no items.
fn prepare_batch(
    batch: &Batch,
    network: &Network,
    shard: ShardId,
    rng: Option<ChaCha20Rng>,
) -> PreparedBatch {
    let items = (count_items(batch) <= MAX_ITEMS_PER_BATCH).then(|| decode::<Vec<Item>>(batch.bytes()));
    let Some(Ok(items)) = items else {
        return PreparedBatch {
            digest: batch.digest(),
            items: Arc::default(),
            verdict: Verdict::SomeInvalid,
        };
    };
    let mut items: Vec<_> = items.into_iter().map(attach_digest).collect();
    let verdict = rng.map_or(Verdict::Unchecked, |mut rng| {
        let validity = check_items(network, shard, items.iter(), &mut rng);
        retain_valid(&mut items, &validity);
        if items.len() == validity.len() { Verdict::AllValid } else { Verdict::SomeInvalid }
    });
    PreparedBatch { digest: batch.digest(), items: Arc::new(items), verdict }
}

struct Slot {
    received_at: Micros,
    /// `None` while a job works on the batch.
    prepared: Option<PreparedBatch>,
}

/// Why a committed batch cannot be executed yet.
pub(crate) enum Wait {
    ForJob,
    ForAttestations { until: Micros },
}

pub(crate) struct Verification {
    config: Arc<Config>,
    rng: ChaCha20Rng,
    slots: HashMap<Digest, Slot>,
    /// The digests and sizes of each author's early batches, oldest first.
    early_batches: Vec<VecDeque<(Digest, usize)>>,
    attesters: HashMap<Digest, ValidatorSet>,
    /// Each peer's attestations, oldest first.
    attestation_order: Vec<VecDeque<Digest>>,
    unsent_attestations: Vec<Digest>,
    attestation_deadline: Option<Micros>,
    job_count: usize,
    /// Batches decoded since the last `take_decoded`.
    decoded: Vec<SharedItems>,
}

impl Verification {
    pub fn new(config: Arc<Config>, rng: ChaCha20Rng) -> Self {
        let size = config.network.committee_size.0;
        Self {
            config,
            rng,
            slots: HashMap::new(),
            early_batches: vec![VecDeque::new(); size],
            attesters: HashMap::new(),
            attestation_order: vec![VecDeque::new(); size],
            unsent_attestations: Vec::new(),
            attestation_deadline: None,
            job_count: 0,
            decoded: Vec::new(),
        }
    }

    fn is_designated(&self, author: ValidatorIndex, eligible: ValidatorSet) -> bool {
        let after = eligible.iter().filter(|index| *index > author);
        let before = eligible.iter().filter(|index| *index < author);
        let count = self.config.network.committee_size.max_faulty();
        after.chain(before).take(count).any(|index| index == self.config.id.index)
    }

    fn is_large(&self, batch: &Batch) -> bool {
        count_items(batch).max(batch.bytes().len() / BYTES_PER_ITEM_OF_WORK)
            >= self.config.tuning.min_offloaded_item_count
    }

    fn is_attested(&self, author: ValidatorIndex, digest: &Digest) -> bool {
        let mut attesters = self.attesters.get(digest).copied().unwrap_or_default();
        attesters.insert(author);
        attesters.len() >= self.config.network.committee_size.weak_quorum()
    }

    /// Makes room among the early batches of `author`, and notes `batch` as the newest.
    fn track_early_batch(&mut self, author: ValidatorIndex, batch: &Batch) {
        let batches = &mut self.early_batches[author.index()];
        let item_bytes = count_items(batch).min(MAX_ITEMS_PER_BATCH) * size_of::<VerifiedItem>();
        batches.push_back((batch.digest(), batch.bytes().len() + item_bytes));
        let mut size_bytes: usize = batches.iter().map(|(_, size)| size).sum();
        while (size_bytes > MAX_PREPARED_BYTES_PER_AUTHOR || batches.len() > MAX_PREPARED_BATCHES_PER_AUTHOR)
            && let Some((digest, size)) = batches.pop_front()
        {
            size_bytes -= size;
            self.slots.remove(&digest);
        }
    }

    /// Notes a batch of this validator, whose items admission has verified.
    pub fn insert_own(&mut self, batch: &Batch, items: Vec<VerifiedItem>, now: Micros) {
        let prepared =
            PreparedBatch { digest: batch.digest(), items: Arc::new(items), verdict: Verdict::AllValid };
        self.decoded.push(prepared.items.clone());
        self.track_early_batch(self.config.id.index, batch);
        self.slots.insert(batch.digest(), Slot { received_at: now, prepared: Some(prepared) });
    }

    pub fn handle_batch(
        &mut self,
        author: ValidatorIndex,
        batch: &Batch,
        eligible: ValidatorSet,
        outbox: &mut Outbox,
        now: Micros,
    ) {
        if self.job_count < MAX_EARLY_JOBS && !self.slots.contains_key(&batch.digest()) {
            self.track_early_batch(author, batch);
            self.start_preparation(batch, self.is_designated(author, eligible), outbox, now);
        }
    }

    fn start_preparation(&mut self, batch: &Batch, should_verify: bool, outbox: &mut Outbox, now: Micros) {
        self.slots.insert(batch.digest(), Slot { received_at: now, prepared: None });
        let rng = should_verify.then(|| ChaCha20Rng::from_rng(&mut self.rng));
        let shard = self.config.id.shard;
        if self.is_large(batch) {
            self.job_count += 1;
            let (batch, network) = (batch.clone(), self.config.network.clone());
            outbox.run(JobQueue::Compute, move || {
                JobResult::Batch(prepare_batch(&batch, &network, shard, rng))
            });
        } else {
            self.store_prepared(prepare_batch(batch, &self.config.network, shard, rng), now);
        }
    }

    pub fn handle_job_result(&mut self, prepared: PreparedBatch, now: Micros) {
        self.job_count -= 1;
        self.store_prepared(prepared, now);
    }

    fn store_prepared(&mut self, prepared: PreparedBatch, now: Micros) {
        if prepared.verdict == Verdict::AllValid {
            self.unsent_attestations.push(prepared.digest);
            self.attestation_deadline.get_or_insert(now.saturating_add(self.config.tuning.attestation_delay));
        }
        if let Some(slot) = self.slots.get_mut(&prepared.digest) {
            self.decoded.push(prepared.items.clone());
            slot.prepared = Some(prepared);
        }
    }

    pub fn handle_attestations(&mut self, from: ValidatorIndex, digests: &[Digest]) {
        let order = &mut self.attestation_order[from.index()];
        for digest in digests.iter().take(MAX_ATTESTATIONS_PER_PEER) {
            if self.attesters.entry(*digest).or_default().insert(from) {
                order.push_back(*digest);
            }
            if order.len() > MAX_ATTESTATIONS_PER_PEER
                && let Some(oldest) = order.pop_front()
                && let Some(attesters) = self.attesters.get_mut(&oldest)
            {
                attesters.remove(from);
                if attesters.is_empty() {
                    self.attesters.remove(&oldest);
                }
            }
        }
    }

    /// Returns the valid items of a committed batch, or starts the work that yields them.
    pub fn get_valid_items(
        &mut self,
        author: ValidatorIndex,
        batch: &Batch,
        outbox: &mut Outbox,
        now: Micros,
    ) -> Result<SharedItems, Wait> {
        let digest = batch.digest();
        let is_attested = self.is_attested(author, &digest);
        if let Some(slot) = self.slots.get(&digest) {
            let prepared = slot.prepared.as_ref().ok_or(Wait::ForJob)?;
            if is_attested || prepared.verdict != Verdict::Unchecked {
                return Ok(prepared.items.clone());
            }
            // Verifying at once would make a busy committee busier: every late attestation would add n - f - 1 verifiers.
            let until = slot.received_at.saturating_add(self.config.tuning.attestation_timeout);
            if self.is_large(batch) && now < until {
                return Err(Wait::ForAttestations { until });
            }
        }
        self.start_preparation(batch, !is_attested, outbox, now);
        let prepared = self.slots.get(&digest).and_then(|slot| slot.prepared.as_ref());
        prepared.map(|prepared| prepared.items.clone()).ok_or(Wait::ForJob)
    }

    /// Forgets a batch that was executed or skipped.
    pub fn remove(&mut self, author: ValidatorIndex, digest: &Digest) {
        self.slots.remove(digest);
        self.early_batches[author.index()].retain(|(early, _)| early != digest);
    }

    pub fn take_decoded(&mut self) -> Vec<SharedItems> {
        std::mem::take(&mut self.decoded)
    }

    pub fn send_attestations(&mut self, outbox: &mut Outbox, now: Micros) {
        if self.attestation_deadline.is_some_and(|deadline| now >= deadline || outbox.has_control_broadcast())
        {
            self.attestation_deadline = None;
            outbox.broadcast(PeerMessage::BatchesVerified(std::mem::take(&mut self.unsent_attestations)));
        }
    }

    pub fn next_deadline(&self) -> Option<Micros> {
        self.attestation_deadline
    }
}
