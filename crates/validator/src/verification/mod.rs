//! Decodes and verifies batches while consensus orders them.
//!
//! An honest author proposes only valid items, and the f eligible validators after it verify each of its batches
//! and send their verdict. With the author they are f+1, so one is honest, and the others skip the signatures. Without
//! enough verdicts a validator verifies the batch itself. Either way it executes exactly the valid items.

mod peer_verdicts;

use std::collections::VecDeque;
use std::sync::Arc;

use hashbrown::HashMap;
use mojave_consensus::Batch;
use mojave_crypto::Digest;
use mojave_execution::VerifiedItem;
use mojave_types::{Micros, ValidatorIndex, ValidatorSet};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use self::peer_verdicts::PeerVerdicts;
use crate::config::Config;
use crate::effect::{JobQueue, JobResult};
use crate::message::PeerMessage;
use crate::outbox::Outbox;
use crate::prepared_batch::{
    MAX_ITEMS_PER_BATCH, PreparedBatch, SharedItems, Verdict, count_items, verify_batches,
};

/// The memory of one author's batches that are prepared ahead of their commit.
const MAX_PREPARED_BYTES_PER_AUTHOR: usize = 24 << 20;
const MAX_PREPARED_BATCHES_PER_AUTHOR: usize = 256;
/// Relayed bundles of this size take about as long to verify as one request.
const BYTES_PER_ITEM_OF_WORK: usize = 1024;
/// The most jobs in flight that no commit is waiting for.
const MAX_EARLY_JOBS: usize = 64;
/// How much longer a large batch waits for verdicts while jobs are in flight.
const BUSY_TIMEOUT_FACTOR: u64 = 6;
/// How much shorter a small batch waits. Over a wide-area network its commit takes longer than that anyway.
const SMALL_BATCH_TIMEOUT_DIVISOR: u64 = 3;

struct Slot {
    received_at: Micros,
    /// `None` while a job works on the batch.
    prepared: Option<PreparedBatch>,
}

impl Slot {
    fn is_unchecked(&self) -> bool {
        self.prepared.as_ref().is_some_and(|prepared| prepared.verdict == Verdict::Unchecked)
    }
}

pub(crate) struct Verification {
    config: Arc<Config>,
    rng: ChaCha20Rng,
    slots: HashMap<Digest, Slot>,
    /// The digests and sizes of each author's early batches, oldest first.
    early_batches: Vec<VecDeque<(Digest, usize)>>,
    /// Peers' batches that are not decoded yet.
    received: Vec<(ValidatorIndex, Batch)>,
    peer_verdicts: PeerVerdicts,
    unsent_verdicts: Vec<Digest>,
    verdict_deadline: Option<Micros>,
    job_count: usize,
    /// Batches decoded since the last `take_decoded`.
    decoded: Vec<SharedItems>,
}

impl Verification {
    pub fn new(config: Arc<Config>, rng: ChaCha20Rng) -> Self {
        let size = config.network.committee_size.0;
        Self {
            peer_verdicts: PeerVerdicts::new(config.network.committee_size),
            config,
            rng,
            slots: HashMap::new(),
            early_batches: vec![VecDeque::new(); size],
            received: Vec::new(),
            unsent_verdicts: Vec::new(),
            verdict_deadline: None,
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

    fn has_verdicts(&self, author: ValidatorIndex, digest: &Digest) -> bool {
        self.peer_verdicts.get_verifiers(author, digest).len()
            >= self.config.network.committee_size.weak_quorum()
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

    pub fn push_received(&mut self, author: ValidatorIndex, batch: Batch) {
        self.received.push((author, batch));
    }

    pub fn has_received(&self) -> bool {
        !self.received.is_empty()
    }

    pub fn prepare_received(&mut self, eligible: ValidatorSet, outbox: &mut Outbox, now: Micros) {
        for (author, batch) in std::mem::take(&mut self.received) {
            self.prepare_batch(author, &batch, eligible, outbox, now);
        }
    }

    fn prepare_batch(
        &mut self,
        author: ValidatorIndex,
        batch: &Batch,
        eligible: ValidatorSet,
        outbox: &mut Outbox,
        now: Micros,
    ) {
        if self.job_count >= MAX_EARLY_JOBS || self.slots.contains_key(&batch.digest()) {
            return;
        }
        self.track_early_batch(author, batch);
        let is_designated = self.is_designated(author, eligible);
        if self.is_large(batch) {
            return self.start_job(batch, is_designated, outbox, now);
        }
        self.decode_batch(batch, now);
        if is_designated {
            self.verify_inline(&[batch.digest()], now);
        }
    }

    fn decode_batch(&mut self, batch: &Batch, received_at: Micros) {
        let prepared = PreparedBatch::decode(batch);
        self.decoded.push(prepared.items.clone());
        self.slots.insert(batch.digest(), Slot { received_at, prepared: Some(prepared) });
    }

    fn start_job(&mut self, batch: &Batch, should_verify: bool, outbox: &mut Outbox, now: Micros) {
        self.slots.insert(batch.digest(), Slot { received_at: now, prepared: None });
        self.job_count += 1;
        let (batch, config, mut rng) =
            (batch.clone(), self.config.clone(), ChaCha20Rng::from_rng(&mut self.rng));
        outbox.run(JobQueue::Compute, move || {
            let mut prepared = PreparedBatch::decode(&batch);
            if should_verify {
                verify_batches(std::slice::from_mut(&mut prepared), &config, &mut rng);
            }
            JobResult::Batch(prepared)
        });
    }

    pub fn handle_job_result(&mut self, prepared: PreparedBatch, now: Micros) {
        self.job_count -= 1;
        self.decoded.push(prepared.items.clone());
        self.store_prepared(prepared, now);
    }

    /// Verifies small batches on this thread, all together.
    fn verify_inline(&mut self, digests: &[Digest], now: Micros) {
        let is_unchecked = |prepared: &mut PreparedBatch| prepared.verdict == Verdict::Unchecked;
        let mut batches: Vec<_> = digests
            .iter()
            .filter_map(|digest| self.slots.get_mut(digest)?.prepared.take_if(is_unchecked))
            .collect();
        verify_batches(&mut batches, &self.config, &mut self.rng);
        batches.into_iter().for_each(|prepared| self.store_prepared(prepared, now));
    }

    fn store_prepared(&mut self, prepared: PreparedBatch, now: Micros) {
        if prepared.verdict == Verdict::AllValid {
            self.unsent_verdicts.push(prepared.digest);
            self.verdict_deadline.get_or_insert(now.saturating_add(self.config.tuning.attestation_delay));
        }
        if let Some(slot) = self.slots.get_mut(&prepared.digest) {
            slot.prepared = Some(prepared);
        }
    }

    pub fn handle_verdicts(&mut self, from: ValidatorIndex, digests: &[Digest]) {
        self.peer_verdicts.insert(from, digests);
    }

    /// Returns the valid items of each committed batch, or starts the work on all that lack them. The error
    /// is the time to try again even if no job finishes and no verdict arrives.
    pub fn get_valid_items(
        &mut self,
        batches: &[(ValidatorIndex, Batch)],
        outbox: &mut Outbox,
        now: Micros,
    ) -> Result<Vec<SharedItems>, Option<Micros>> {
        let mut retry_at = None;
        let mut unverified = Vec::new();
        for (author, batch) in batches {
            let (digest, is_large) = (batch.digest(), self.is_large(batch));
            let has_verdicts = self.has_verdicts(*author, &digest);
            match self.slots.get(&digest) {
                None if is_large => self.start_job(batch, !has_verdicts, outbox, now),
                // Verdicts of a batch that is replayed or fetched late will not come.
                None => self.decode_batch(batch, 0),
                Some(_) => {}
            }
            let Some(slot) = self.slots.get(&digest).filter(|slot| !has_verdicts && slot.is_unchecked())
            else {
                continue;
            };
            // Verifying at once would make a busy committee busier: each late verdict would add 2f verifiers.
            // While this validator's own jobs are queued, the verifiers' probably are too.
            let timeout = self.config.tuning.attestation_timeout;
            let timeout = match (is_large, self.job_count) {
                (false, _) => timeout / SMALL_BATCH_TIMEOUT_DIVISOR,
                (true, 0) => timeout,
                (true, _) => timeout.saturating_mul(BUSY_TIMEOUT_FACTOR),
            };
            let until = slot.received_at.saturating_add(timeout);
            if now < until {
                retry_at = Some(retry_at.map_or(until, |earlier: Micros| earlier.min(until)));
            } else if is_large {
                self.start_job(batch, true, outbox, now);
            } else {
                unverified.push(digest);
            }
        }
        self.verify_inline(&unverified, now);
        let get_items = |(author, batch): &(ValidatorIndex, Batch)| {
            let prepared = self.slots.get(&batch.digest())?.prepared.as_ref()?;
            let is_valid =
                prepared.verdict != Verdict::Unchecked || self.has_verdicts(*author, &prepared.digest);
            is_valid.then(|| prepared.items.clone())
        };
        batches.iter().map(get_items).collect::<Option<_>>().ok_or(retry_at)
    }

    /// Forgets the batches of a commit that was executed or skipped.
    pub fn release_batches(&mut self, batches: &[(ValidatorIndex, Batch)]) {
        for (author, batch) in batches {
            self.slots.remove(&batch.digest());
            self.early_batches[author.index()].retain(|(digest, _)| *digest != batch.digest());
        }
    }

    pub fn take_decoded(&mut self) -> Vec<SharedItems> {
        std::mem::take(&mut self.decoded)
    }

    /// Sends the verdicts, if possible together with another message.
    pub fn send_verdicts(&mut self, outbox: &mut Outbox, now: Micros) {
        if self.verdict_deadline.is_some_and(|deadline| now >= deadline || outbox.has_broadcast()) {
            self.verdict_deadline = None;
            outbox.broadcast(PeerMessage::BatchesVerified(std::mem::take(&mut self.unsent_verdicts)));
        }
    }

    pub fn next_deadline(&self) -> Option<Micros> {
        self.verdict_deadline
    }
}
