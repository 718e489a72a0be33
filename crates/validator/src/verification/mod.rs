//! Decodes and verifies batches while consensus orders them.
//!
//! An honest author proposes only valid items, and the f eligible validators after it verify each of its batches
//! and send their verdict. With the author they are f+1, so one is honest, and the others skip the signatures. Without
//! enough verdicts a validator verifies the batch itself. Either way all validators execute the same items.

mod early_batches;
#[cfg(test)]
mod tests;
mod valid_heights;
mod verdicts;

use std::sync::Arc;

use hashbrown::HashMap;
use mojave_consensus::Batch;
use mojave_crypto::Digest;
use mojave_types::{
    Height, Item, Micros, ProtocolConfig, UnverifiedItems, ValidatorIndex, ValidatorSet, VerifiedItem,
    VerifiedItems, VerifierQuorum,
};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use self::early_batches::EarlyBatches;
use self::valid_heights::RangeVerdicts;
use self::verdicts::Verdicts;
use crate::commit_time::CommitTime;
use crate::config::Config;
use crate::effect::{JobQueue, JobResult};
use crate::outbox::Outbox;
use crate::prepared_batch::{Preparation, PreparedBatch, are_decodable, count_items};

/// Relayed bundles of this size take about as long to decode and hash as one request takes to verify.
const BYTES_PER_ITEM_OF_WORK: usize = 1024;
/// The signatures of one commit that the protocol thread verifies itself. Jobs take the others.
const MAX_INLINE_SIGNATURES: usize = 1024;
/// How much longer a large batch waits for verdicts while jobs are in flight.
const BUSY_TIMEOUT_FACTOR: u64 = 6;

struct Slot {
    received_at: Micros,
    /// `None` while a job works on the batch.
    prepared: Option<PreparedBatch>,
}

/// Small batches that this validator is designated to verify. They wait until no vote or signature is due.
#[derive(Default)]
struct DeferredBatches {
    batches: Vec<(ValidatorIndex, Digest)>,
    lists: Vec<UnverifiedItems>,
    signature_count: usize,
    deadline: Option<Micros>,
}

pub(crate) struct Verification {
    config: Arc<Config>,
    rng: ChaCha20Rng,
    slots: HashMap<Digest, Slot>,
    /// Indexed by author.
    early_batches: Vec<EarlyBatches>,
    /// The batches of the commit that is next, whose slots are not evicted. That commit may be tentative.
    pinned_batches: Vec<(ValidatorIndex, Batch)>,
    deferred: DeferredBatches,
    pub verdicts: Verdicts,
    pub range_verdicts: RangeVerdicts,
    /// The height before the commit that is passed to `get_valid_items`, if that is decided.
    pub decided_height: Option<Height>,
    pub commit_time: CommitTime,
    /// Batches decoded since the last `take_decoded`.
    decoded: Vec<UnverifiedItems>,
    /// The validators that consensus finds reliable, among which the verifiers of each author are designated.
    eligible: ValidatorSet,
    /// The authors of batches with an invalid item.
    pub misbehaving: ValidatorSet,
}

/// Returns the work that `batch` takes at least, in items.
fn estimate_work(batch: &Batch) -> usize {
    count_items(batch).max(batch.bytes().len() / BYTES_PER_ITEM_OF_WORK)
}

fn count_signatures(items: &UnverifiedItems) -> usize {
    items
        .iter()
        .map(|item| match item {
            Item::Handover(ordered) => ordered.handover.certificate.signatures.len(),
            _ => item.get_bundle().map_or(1, |bundle| bundle.certificate.signatures.len()),
        })
        .sum()
}

impl Verification {
    pub fn new(config: Arc<Config>, rng: ChaCha20Rng) -> Self {
        let size = config.network.committee_size;
        Self {
            commit_time: CommitTime::new(&config.tuning),
            config,
            rng,
            slots: HashMap::new(),
            early_batches: (0..size.0).map(|_| EarlyBatches::new()).collect(),
            pinned_batches: Vec::new(),
            deferred: DeferredBatches::default(),
            verdicts: Verdicts::new(size),
            range_verdicts: RangeVerdicts::new(size),
            decided_height: None,
            decoded: Vec::new(),
            eligible: size.members(),
            misbehaving: ValidatorSet::default(),
        }
    }

    fn is_designated(&self, author: ValidatorIndex) -> bool {
        let after = self.eligible.iter().filter(|index| *index > author);
        let before = self.eligible.iter().filter(|index| *index < author);
        let count = self.config.network.committee_size.max_faulty();
        after.chain(before).take(count).any(|index| index == self.config.id.index)
    }

    /// Returns a quorum if f+1 validators claim that a batch of the next commit is valid. `author` does so by proposing it.
    fn find_quorum(&self, author: ValidatorIndex, digest: &Digest) -> Option<VerifierQuorum> {
        let mut verifiers = self.verdicts.list_verifiers(digest);
        verifiers.0 |=
            self.decided_height.map_or(0, |height| self.range_verdicts.list_verifiers(author, height).0);
        verifiers.insert(author);
        VerifierQuorum::new(verifiers, self.config.network.committee_size)
    }

    /// Notes a decided commit between `heights`, of whose `batches` the `lists` were executed.
    pub fn record_commit(
        &mut self,
        heights: (Height, Height),
        batches: &[(ValidatorIndex, Batch)],
        lists: &[VerifiedItems],
    ) {
        let invalid =
            batches.iter().zip(lists).filter(|((_, batch), items)| items.len() != count_items(batch));
        self.range_verdicts.record_commit(heights, invalid.map(|((author, _), _)| *author));
    }

    fn is_large(&self, item_count: usize) -> bool {
        item_count >= self.config.tuning.min_offloaded_item_count
    }

    fn get_prepared(&self, digest: &Digest) -> Option<&PreparedBatch> {
        self.slots.get(digest)?.prepared.as_ref()
    }

    /// Returns the items of a valid batch that is not released yet.
    pub fn find_verified_items(&self, digest: &Digest) -> Option<VerifiedItems> {
        if let PreparedBatch::Valid(items) = self.get_prepared(digest)? { Some(items.clone()) } else { None }
    }

    pub fn forget_verdicts(&mut self) {
        let size = self.config.network.committee_size;
        (self.verdicts, self.range_verdicts) = (Verdicts::new(size), RangeVerdicts::new(size));
    }

    /// Returns the items and the arrival time of a batch that is decoded, not verified and in no job.
    fn find_unverified(&self, batch: &Batch) -> Option<(UnverifiedItems, Micros)> {
        match self.slots.get(&batch.digest())? {
            Slot { prepared: Some(PreparedBatch::Unverified(items)), received_at } => {
                Some((items.clone(), *received_at))
            }
            _ => None,
        }
    }

    /// Keeps the slot of `batch` until its commit, or until newer batches of `author` displace it.
    fn retain_slot(&mut self, author: ValidatorIndex, batch: &Batch, now: Micros) {
        self.early_batches[author.index()].push_prepared(batch, now, |digest| _ = self.slots.remove(digest));
    }

    /// Notes a batch of this validator.
    pub fn insert_own(&mut self, batch: &Batch, items: Vec<VerifiedItem>, now: Micros) {
        let prepared = PreparedBatch::Valid(Arc::new(items));
        self.decoded.extend(prepared.get_items());
        self.retain_slot(self.config.id.index, batch, now);
        self.slots.insert(batch.digest(), Slot { received_at: now, prepared: Some(prepared) });
    }

    pub fn push_received(&mut self, author: ValidatorIndex, batch: Batch, now: Micros) {
        self.early_batches[author.index()].push_received(batch, now);
    }

    /// Returns whether [`Self::prepare_received`] has work.
    pub fn has_received(&self) -> bool {
        self.early_batches.iter().any(EarlyBatches::can_prepare)
    }

    /// Prepares received batches: of each author, about as much as is worth a job.
    pub fn prepare_received(&mut self, eligible: ValidatorSet, outbox: &mut Outbox, now: Micros) {
        self.eligible = eligible;
        for author in self.config.network.committee_size.members().iter() {
            let mut item_count = 0;
            while item_count <= self.config.tuning.min_offloaded_item_count
                && let Some(batch) = self.early_batches[author.index()].pop_received(now)
            {
                if !self.slots.contains_key(&batch.digest()) {
                    self.retain_slot(author, &batch, now);
                }
                item_count += estimate_work(&batch).max(self.prepare_batch(author, &batch, outbox, now));
            }
        }
    }

    /// Decodes a batch that has just arrived, and verifies it if this validator is designated to. Returns the number
    /// of signatures that it has left to this thread.
    fn prepare_batch(
        &mut self,
        author: ValidatorIndex,
        batch: &Batch,
        outbox: &mut Outbox,
        now: Micros,
    ) -> usize {
        let is_designated = self.is_designated(author);
        self.create_slot(author, batch, is_designated, now, outbox);
        let Some((items, _)) = self.find_unverified(batch).filter(|_| is_designated) else { return 0 };
        let signature_count = count_signatures(&items);
        if self.is_large(signature_count) {
            self.start_job(author, batch, Preparation::Verify, outbox);
            return 0;
        }
        let deferred = &mut self.deferred;
        deferred.batches.push((author, batch.digest()));
        deferred.lists.push(items);
        deferred.signature_count += signature_count.max(1);
        deferred
            .deadline
            .get_or_insert(now.saturating_add(self.config.tuning.max_pipeline_delay.saturating_mul(2)));
        if deferred.signature_count >= MAX_INLINE_SIGNATURES / 2 {
            self.verify_deferred(now);
        }
        signature_count
    }

    /// Returns the latest time to call [`Self::verify_deferred`].
    pub fn get_deferred_deadline(&self) -> Option<Micros> {
        self.deferred.deadline
    }

    pub fn verify_deferred(&mut self, now: Micros) {
        let DeferredBatches { batches, lists, .. } = std::mem::take(&mut self.deferred);
        if !batches.is_empty() {
            self.verify_inline(&batches, &lists, now);
            self.verdicts.expedite(now);
        }
    }

    /// Decodes `batch` unless it has a slot. If that takes a job, then with `should_verify` the job also verifies it.
    fn create_slot(
        &mut self,
        author: ValidatorIndex,
        batch: &Batch,
        should_verify: bool,
        received_at: Micros,
        outbox: &mut Outbox,
    ) {
        if self.slots.contains_key(&batch.digest()) {
            return;
        }
        let is_large = self.is_large(estimate_work(batch));
        let prepared = (!is_large).then(|| {
            PreparedBatch::new(batch, Preparation::Decode, self.config.get_item_verifier(), &mut self.rng)
        });
        self.decoded.extend(prepared.as_ref().and_then(PreparedBatch::get_items));
        self.slots.insert(batch.digest(), Slot { received_at, prepared });
        if is_large {
            self.start_job(
                author,
                batch,
                if should_verify { Preparation::Verify } else { Preparation::Decode },
                outbox,
            );
        }
    }

    fn start_job(
        &mut self,
        author: ValidatorIndex,
        batch: &Batch,
        preparation: Preparation,
        outbox: &mut Outbox,
    ) {
        self.slots.entry(batch.digest()).and_modify(|slot| slot.prepared = None);
        self.early_batches[author.index()].job_bytes += batch.bytes().len();
        let (batch, config, mut rng) =
            (batch.clone(), self.config.clone(), ChaCha20Rng::from_rng(&mut self.rng));
        outbox.run(JobQueue::Compute, move || {
            let prepared = PreparedBatch::new(&batch, preparation, config.get_item_verifier(), &mut rng);
            JobResult::Batch { author, batch, prepared }
        });
    }

    pub fn handle_job_result(
        &mut self,
        author: ValidatorIndex,
        batch: &Batch,
        prepared: PreparedBatch,
        now: Micros,
    ) {
        self.early_batches[author.index()].job_bytes -= batch.bytes().len();
        self.decoded.extend(prepared.get_items());
        self.store_prepared(author, batch.digest(), prepared, now);
    }

    /// Verifies the `lists` of small `batches` on this thread: all together, and each alone if that fails.
    fn verify_inline(
        &mut self,
        batches: &[(ValidatorIndex, Digest)],
        lists: &[UnverifiedItems],
        now: Micros,
    ) {
        if let Some(lists) = self.config.get_item_verifier().verify_all(lists, &mut self.rng) {
            for ((author, digest), items) in batches.iter().zip(lists) {
                self.store_prepared(*author, *digest, PreparedBatch::Valid(items), now);
            }
        } else if let [(author, digest)] = *batches {
            self.store_prepared(author, digest, PreparedBatch::Invalid, now);
        } else {
            batches
                .chunks(1)
                .zip(lists.chunks(1))
                .for_each(|(batch, list)| self.verify_inline(batch, list, now));
        }
    }

    fn store_prepared(
        &mut self,
        author: ValidatorIndex,
        digest: Digest,
        prepared: PreparedBatch,
        now: Micros,
    ) {
        if let PreparedBatch::Valid(_) = prepared {
            self.verdicts.push_own(digest, now.saturating_add(self.config.tuning.verdict_delay));
        } else if let PreparedBatch::Invalid = prepared {
            self.misbehaving.insert(author);
            self.early_batches[author.index()].charge_invalid_batch(now);
        }
        self.slots.entry(digest).and_modify(|slot| slot.prepared = Some(prepared));
    }

    /// Verifying at once would make a busy committee busier: each late verdict would add 2f verifiers. While this
    /// validator's own jobs are queued, those of the designated verifiers probably are too.
    fn get_verdict_timeout(&self, batch: &Batch) -> Micros {
        let factor = if !self.is_large(estimate_work(batch)) {
            0
        } else if self.early_batches.iter().any(|batches| batches.job_bytes > 0) {
            BUSY_TIMEOUT_FACTOR
        } else {
            1
        };
        // The commit time includes this wait, so a multiple of it above 1 would grow with each timeout.
        self.config.tuning.verdict_timeout.saturating_mul(factor).max(self.commit_time.get_verdict_timeout())
    }

    /// Replaces `pinned_batches`. Those of a commit that was not decided can then be evicted again.
    fn pin_batches(&mut self, batches: &[(ValidatorIndex, Batch)], now: Micros) {
        for (author, batch) in std::mem::replace(&mut self.pinned_batches, batches.to_vec()) {
            if batches.iter().all(|(_, pinned)| pinned.digest() != batch.digest()) {
                self.retain_slot(author, &batch, now);
            }
        }
    }

    /// Returns the items to execute of each committed batch under `protocol`, or starts the work on all that lack
    /// them. The error is the time to try again even if no job finishes and no verdict arrives.
    pub fn get_valid_items(
        &mut self,
        batches: &[(ValidatorIndex, Batch)],
        protocol: &ProtocolConfig,
        outbox: &mut Outbox,
        now: Micros,
    ) -> Result<Vec<VerifiedItems>, Option<Micros>> {
        let mut retry_at = None;
        let (mut inline_batches, mut inline_lists, mut inline_count) = (Vec::new(), Vec::new(), 0);
        for &(author, ref batch) in batches {
            if self.early_batches[author.index()].remove_committed(batch)
                && self.find_quorum(author, &batch.digest()).is_none()
            {
                inline_count += self.prepare_batch(author, batch, outbox, now);
            }
        }
        self.pin_batches(batches, now);
        if batches.iter().any(|(author, batch)| self.deferred.batches.contains(&(*author, batch.digest()))) {
            self.verify_deferred(now);
        }
        for &(author, ref batch) in batches {
            let lacks_verdicts = self.find_quorum(author, &batch.digest()).is_none();
            // Verdicts on a batch that is replayed or fetched late will not come.
            self.create_slot(author, batch, lacks_verdicts, 0, outbox);
            let Some((items, received_at)) = self.find_unverified(batch).filter(|_| lacks_verdicts) else {
                continue;
            };
            let (until, signature_count) =
                (received_at.saturating_add(self.get_verdict_timeout(batch)), count_signatures(&items));
            if now < until && !self.misbehaving.contains(author) {
                retry_at = retry_at.into_iter().chain([until]).min();
            } else if self.is_large(signature_count.max(estimate_work(batch)))
                || inline_count >= MAX_INLINE_SIGNATURES
            {
                self.start_job(author, batch, Preparation::Verify, outbox);
            } else {
                inline_count += signature_count;
                inline_batches.push((author, batch.digest()));
                inline_lists.push(items);
            }
        }
        self.verify_inline(&inline_batches, &inline_lists, now);
        for (author, batch) in batches.iter().filter(|_| !protocol.voids_invalid_batches) {
            if let Some(PreparedBatch::Invalid) = self.get_prepared(&batch.digest()) {
                self.start_job(*author, batch, Preparation::Filter(protocol.version), outbox);
            }
        }
        let items =
            batches.iter().map(|(author, batch)| self.find_valid_items(*author, &batch.digest(), protocol));
        let mut lists: Vec<_> = items.collect::<Option<_>>().ok_or(retry_at)?;
        for items in &mut lists {
            if !are_decodable(items.iter().map(VerifiedItem::item), protocol.version) {
                *items = Arc::default();
            }
        }
        Ok(lists)
    }

    fn find_valid_items(
        &self,
        author: ValidatorIndex,
        digest: &Digest,
        protocol: &ProtocolConfig,
    ) -> Option<VerifiedItems> {
        match self.get_prepared(digest)? {
            PreparedBatch::Valid(items) => Some(items.clone()),
            PreparedBatch::Unverified(items) => Some(items.accept(self.find_quorum(author, digest)?)),
            PreparedBatch::Filtered(items) if !protocol.voids_invalid_batches => Some(items.clone()),
            PreparedBatch::Invalid if !protocol.voids_invalid_batches => None,
            PreparedBatch::Undecodable | PreparedBatch::Invalid | PreparedBatch::Filtered(_) => {
                Some(Arc::default())
            }
        }
    }

    /// Forgets the batches of a commit that was executed or skipped. It keeps the result for invalid ones, since
    /// their author may name them again and no peer sends a verdict on them.
    pub fn release_batches(&mut self, batches: &[(ValidatorIndex, Batch)], now: Micros) {
        self.pinned_batches.retain(|pinned| !batches.contains(pinned));
        for (author, batch) in batches {
            match self.get_prepared(&batch.digest()) {
                Some(PreparedBatch::Invalid | PreparedBatch::Filtered(_)) => {
                    self.early_batches[author.index()].remove_committed(batch);
                    self.retain_slot(*author, batch, now)
                }
                _ => _ = self.slots.remove(&batch.digest()),
            }
        }
    }

    pub fn take_decoded(&mut self) -> Vec<UnverifiedItems> {
        std::mem::take(&mut self.decoded)
    }
}
