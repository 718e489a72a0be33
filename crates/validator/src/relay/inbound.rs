//! Holds bundles from other shards and decides when this validator proposes them.
//!
//! The primary recipient of a bundle proposes it at once. The backup recipient steps in when it does not see the
//! segments in any batch, and again when they are not executed.
//!
//! A second proposal of a segment waits for a time and also for a number of own vertices. When full links make rounds
//! slow, timeouts alone would fill each vertex with copies, and keep the links full. See
//! `journal/decisions/congestion.md`.

use std::borrow::Borrow;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use mojave_execution::{ChannelProgress, Executor};
use mojave_flow::RateLimiters;
use mojave_types::{Bundle, Item, Micros, SegmentRun, ShardId, ValidatorId, VerifiedItem};
use rand_chacha::ChaCha20Rng;

use super::repairs::{split_at_limit, split_repair};
use crate::commit_time::CommitTime;
use crate::config::Config;
use crate::message::BundlePurpose;
use crate::prepared_batch::fits_in_batch;

const MAX_HELD_BUNDLES_PER_SENDER: usize = 64;
const MAX_HELD_BYTES_PER_SENDER: usize = 2 << 20;
/// The bundle bytes in one vertex. The rest of the vertex is left to client requests.
const MAX_PROPOSED_BYTES: usize = 1 << 20;
/// The segment bytes of repairs in one vertex. It doubles while vertices use it up, since a large vertex on a full link
/// misses its round, and the next validator then repeats it.
const INITIAL_REPAIR_BYTES: usize = 16 << 10;

/// How long a sender is ignored after an invalid bundle.
const INVALID_BUNDLE_PENALTY_S: u64 = 10;

/// The primary's next vertex arrives before the second next of the backup.
const BACKUP_DELAY_VERTICES: u64 = 2;
/// A proposed segment is normally executed within this many rounds.
const EXECUTION_TIMEOUT_VERTICES: u64 = 6;

/// A time and a number of own vertices, which must both be reached.
#[derive(Clone, Copy, Default)]
struct Deadline {
    time: Micros,
    vertex_count: u64,
}

impl Deadline {
    fn has_passed(self, now: Micros, vertex_count: u64) -> bool {
        self.time <= now && self.vertex_count <= vertex_count
    }
}

struct HeldBundle {
    bundle: Box<Bundle>,
    size_bytes: usize,
    purpose: BundlePurpose,
    deadline: Deadline,
    /// The time of `deadline` once a peer has proposed the segments. It is `None` after that, so that a faulty author can
    /// postpone a bundle only once.
    execution_time: Option<Micros>,
}

fn get_sequences(bundle: &Bundle) -> Range<u64> {
    bundle.run.first_sequence..bundle.run.end_sequence()
}

/// Returns the segments of `bundle` that execution would accept now.
fn get_needed_sequences(bundle: &Bundle, progress: &ChannelProgress) -> Range<u64> {
    let sequences = get_sequences(bundle);
    sequences.start.max(progress.next_missing)..sequences.end.min(progress.window_end)
}

fn is_useful(bundle: &Bundle, progress: &ChannelProgress) -> bool {
    if bundle.run.segments.is_empty() {
        bundle.state.received_count > progress.acknowledged_count
    } else {
        bundle.run.end_sequence() > progress.next_missing
    }
}

/// What has been proposed on one incoming channel and is not yet executed.
#[derive(Clone, Default)]
struct Proposals {
    /// Unverified, so it only postpones a backup.
    by_anyone: BTreeSet<u64>,
    /// Until when this validator does not propose each segment again.
    own: BTreeMap<u64, Deadline>,
    /// The same for its highest acknowledgement.
    own_acknowledgement: (u64, Deadline),
}

impl Proposals {
    /// Returns whether `bundle` should wait for the execution of what is proposed. A primary never does.
    fn contains(&self, bundle: &Bundle, purpose: BundlePurpose, progress: &ChannelProgress) -> bool {
        let is_proposed = |sequence| self.by_anyone.contains(&sequence);
        match purpose {
            BundlePurpose::Primary | BundlePurpose::Uncertified => false,
            BundlePurpose::Backup => {
                !bundle.run.segments.is_empty() && get_sequences(bundle).all(is_proposed)
            }
            BundlePurpose::Repair => get_needed_sequences(bundle, progress).next().is_some_and(is_proposed),
        }
    }
}

pub(crate) struct InboundRelay {
    config: Arc<Config>,
    pub(super) rng: ChaCha20Rng,
    commit_time: CommitTime,
    held: BTreeMap<ValidatorId, VecDeque<HeldBundle>>,
    /// Assembled bundles that are valid and wait for the next own batch, and their size.
    verified: VecDeque<VerifiedItem>,
    verified_bytes: usize,
    invalid_bundles: RateLimiters<ValidatorId>,
    /// Indexed by source shard.
    proposals: Vec<Proposals>,
    /// The own vertices that could carry bundles.
    vertex_count: u64,
    /// The segment bytes of repairs that the next vertex may have.
    repair_limit_bytes: usize,
}

impl InboundRelay {
    pub fn new(config: Arc<Config>, rng: ChaCha20Rng) -> Self {
        let proposals = vec![Proposals::default(); config.network.shard_count()];
        Self {
            commit_time: CommitTime::new(&config.tuning),
            config,
            rng,
            held: BTreeMap::new(),
            verified: VecDeque::new(),
            verified_bytes: 0,
            invalid_bundles: RateLimiters::new(1, 0),
            proposals,
            vertex_count: 0,
            repair_limit_bytes: INITIAL_REPAIR_BYTES,
        }
    }

    pub fn set_commit_time(&mut self, commit_time: CommitTime) {
        self.commit_time = commit_time;
    }

    fn create_deadline(&self, now: Micros, delay: Micros, vertex_count: u64) -> Deadline {
        Deadline { time: now.saturating_add(delay), vertex_count: self.vertex_count + vertex_count }
    }

    fn create_execution_deadline(&self, now: Micros) -> Deadline {
        self.create_deadline(now, self.commit_time.get_execution_timeout(), EXECUTION_TIMEOUT_VERTICES)
    }

    pub fn is_proposed(&self, bundle: &Bundle, purpose: BundlePurpose, executor: &Executor) -> bool {
        let proposals = self.proposals.get(bundle.source().index());
        proposals.filter(|_| bundle.source() != self.config.id.shard).is_some_and(|proposals| {
            proposals.contains(bundle, purpose, &executor.get_channel_progress(bundle.source()))
        })
    }

    /// Returns whether `bundle` adds something, and its sender has not recently sent an invalid one.
    pub fn is_acceptable(
        &self,
        from: ValidatorId,
        bundle: &Bundle,
        executor: &Executor,
        now: Micros,
    ) -> bool {
        let term = self.config.network.get_term(from.shard, bundle.certificate.header.height);
        let record = executor.get_committees().find_record(from.shard);
        // Execution ignores any other committee than the one in its registry, and an earlier generation, whose segments have
        // the sequence numbers of current ones.
        bundle.certificate.header.epoch.get_generation() == self.config.network.get_generation()
            && term.get_handover_record().map(|record| record.first_height)
                == record.map(|record| record.first_height)
            && self.invalid_bundles.has_credit(&from, now)
            && is_useful(bundle, &executor.get_channel_progress(from.shard))
    }

    pub fn penalize_sender(&mut self, sender: ValidatorId, now: Micros) {
        self.held.remove(&sender);
        self.invalid_bundles.try_spend(sender, INVALID_BUNDLE_PENALTY_S, now);
    }

    /// Verifies `bundle` now, which keeps that work out of the proposal, and queues it. The error is an invalid bundle.
    pub fn queue_assembled_bundle(
        &mut self,
        mut bundle: Box<Bundle>,
        executor: &Executor,
        now: Micros,
    ) -> Result<(), Box<Item>> {
        if self.verified_bytes >= MAX_PROPOSED_BYTES {
            return Ok(());
        }
        self.trim_bundle(&mut bundle, BundlePurpose::Uncertified, executor, now);
        let size_bytes = borsh::object_length(&bundle).unwrap_or(0);
        let items = vec![Item::for_bundle(bundle, &self.config.network)];
        for item in self.config.get_item_verifier().verify_each(items, &mut self.rng) {
            let item = item?;
            if self.claim_proposal(&item, executor, now) {
                self.verified.push_back(item);
                self.verified_bytes += size_bytes;
            }
        }
        Ok(())
    }

    pub fn get_verified_bytes(&self) -> usize {
        self.verified_bytes
    }

    pub fn take_verified_bundles(&mut self) -> VecDeque<VerifiedItem> {
        self.verified_bytes = 0;
        std::mem::take(&mut self.verified)
    }

    pub fn hold_bundle(
        &mut self,
        from: ValidatorId,
        (bundle, size_bytes): (Box<Bundle>, usize),
        purpose: BundlePurpose,
        executor: &Executor,
        now: Micros,
    ) {
        let execution_deadline = self.create_execution_deadline(now);
        let deadline = if self.is_proposed(&bundle, purpose, executor) {
            execution_deadline
        } else if purpose == BundlePurpose::Backup {
            self.create_deadline(now, self.commit_time.get_backup_delay(), BACKUP_DELAY_VERTICES)
        } else {
            self.create_deadline(now, 0, 0)
        };
        let held = self.held.entry(from).or_default();
        let execution_time = Some(execution_deadline.time);
        held.push_back(HeldBundle { bundle, size_bytes, purpose, deadline, execution_time });
        while held.len() > MAX_HELD_BUNDLES_PER_SENDER
            || held.iter().map(|held| held.size_bytes).sum::<usize>() > MAX_HELD_BYTES_PER_SENDER
        {
            held.pop_back();
        }
    }

    /// Notes a bundle in a batch of this committee.
    pub fn observe_proposal(&mut self, bundle: &Bundle, executor: &Executor) {
        let source = bundle.source();
        let Some(proposals) =
            self.proposals.get_mut(source.index()).filter(|_| source != self.config.id.shard)
        else {
            return;
        };
        let progress = executor.get_channel_progress(source);
        let proposed = get_needed_sequences(bundle, &progress);
        proposals.by_anyone.extend(proposed.clone());
        let senders = self.held.iter_mut().filter(|(sender, _)| sender.shard == source);
        for held in senders.flat_map(|(_, held)| held) {
            let needed = get_needed_sequences(&held.bundle, &progress);
            if needed.start.max(proposed.start) < needed.end.min(proposed.end)
                && proposals.contains(&held.bundle, held.purpose, &progress)
                && let Some(time) = held.execution_time.take()
            {
                // The vertices count from this proposal, which may come long after the bundle on a full link.
                held.deadline =
                    Deadline { time, vertex_count: self.vertex_count + EXECUTION_TIMEOUT_VERTICES };
            }
        }
    }

    /// Drops what execution no longer needs from `source`.
    pub fn prune(&mut self, source: ShardId, progress: &ChannelProgress) {
        let proposals = &mut self.proposals[source.index()];
        proposals.by_anyone.retain(|sequence| *sequence >= progress.next_missing);
        proposals.own.retain(|sequence, _| *sequence >= progress.next_missing);
        self.held.retain(|sender, held| {
            held.retain(|held| sender.shard != source || is_useful(&held.bundle, progress));
            !held.is_empty()
        });
    }

    /// Returns the time at which a held bundle becomes due, which may have passed. From then on, the
    /// validator proposes vertices until it is no longer held.
    pub fn find_due_time(&self) -> Option<Micros> {
        self.held.values().flatten().map(|held| held.deadline.time).min()
    }

    pub fn has_due_bundle(&self, now: Micros) -> bool {
        !self.verified.is_empty() || self.find_due_time().is_some_and(|due_at| due_at <= now)
    }

    /// Removes the segments that are executed or that this validator has just proposed, so that a sender cannot pad
    /// its vertices. A repair that repeats a proposal ends with the last gap, since later segments are probably in
    /// vertices already: whole copies made their vertices too slow to be committed.
    fn trim_bundle(&self, bundle: &mut Bundle, purpose: BundlePurpose, executor: &Executor, now: Micros) {
        let progress = executor.get_channel_progress(bundle.source());
        let own = &self.proposals[bundle.source().index()].own;
        let is_new =
            |sequence: &u64| own.get(sequence).is_none_or(|until| until.has_passed(now, self.vertex_count));
        let mut needed = get_needed_sequences(bundle, &progress);
        let start = needed.find(is_new).unwrap_or(u64::MAX);
        let end = if purpose != BundlePurpose::Repair {
            needed.find(|sequence| !is_new(sequence))
        } else {
            let is_repeated = self.is_proposed(bundle, purpose, executor);
            let last_gap_end = executor.list_early_ranges(bundle.source()).last().map(|stored| stored.start);
            last_gap_end.filter(|end| is_repeated && bundle.run.first_sequence < *end)
        };
        let Bundle { run, state, .. } = &mut *bundle;
        run.retain_segments(start..end.unwrap_or(progress.window_end));
        if run.segments.is_empty() {
            *run = SegmentRun {
                first_sequence: state.sent_count,
                previous_head: state.head,
                ..SegmentRun::default()
            };
        }
    }

    /// Returns the due bundles that are valid and that add something. Each sender's oldest comes first, so that
    /// none can displace another's.
    pub fn take_due_bundles(&mut self, executor: &impl Borrow<Executor>, now: Micros) -> Vec<VerifiedItem> {
        self.vertex_count += 1;
        let mut size_bytes = self.verified_bytes;
        let mut items = Vec::from(self.take_verified_bundles());
        let (mut repair_bytes, mut remainders) = (self.repair_limit_bytes, Vec::new());
        while size_bytes < MAX_PROPOSED_BYTES {
            // Repairs of one channel overlap, so each is trimmed only after the previous one has claimed its segments.
            let mut repaired_shards = BTreeSet::new();
            let due = self.held.iter_mut().filter_map(|(sender, held)| {
                let index = held.iter().position(|held| {
                    held.deadline.has_passed(now, self.vertex_count)
                        && (held.purpose != BundlePurpose::Repair || repaired_shards.insert(sender.shard))
                })?;
                Some((*sender, held.remove(index)?))
            });
            let due: Vec<_> = due.collect();
            if due.is_empty() {
                break;
            }
            let (executor, mut senders, mut bundles) = (executor.borrow(), Vec::new(), Vec::new());
            for (sender, HeldBundle { mut bundle, purpose, .. }) in due {
                self.trim_bundle(&mut bundle, purpose, executor, now);
                let pieces = match purpose {
                    BundlePurpose::Repair => split_repair(bundle, &executor.list_early_ranges(sender.shard)),
                    _ => vec![*bundle],
                };
                for mut piece in pieces {
                    if purpose == BundlePurpose::Repair {
                        let remainder = split_at_limit(&mut piece, &mut repair_bytes);
                        let is_deferred = remainder.is_some() && piece.run.segments.is_empty();
                        remainders.extend(remainder.map(|remainder| (sender, remainder)));
                        if is_deferred {
                            continue;
                        }
                    }
                    size_bytes += borsh::object_length(&piece).unwrap_or(0);
                    senders.push(sender);
                    bundles.push(Item::for_bundle(Box::new(piece), &self.config.network));
                }
            }
            let results = self.config.get_item_verifier().verify_each(bundles, &mut self.rng);
            for (sender, result) in senders.into_iter().zip(results) {
                match result {
                    Ok(item) if self.claim_proposal(&item, executor, now) => items.push(item),
                    Ok(_) => {}
                    Err(_) => self.penalize_sender(sender, now),
                }
            }
        }
        self.held.retain(|_, held| !held.is_empty());
        self.repair_limit_bytes = match remainders.is_empty() {
            true => INITIAL_REPAIR_BYTES,
            false => MAX_PROPOSED_BYTES.min(2 * self.repair_limit_bytes),
        };
        for (sender, bundle) in remainders {
            if self.is_acceptable(sender, &bundle, executor.borrow(), now) {
                let size_bytes = borsh::object_length(&bundle).unwrap_or(0);
                self.hold_bundle(sender, (bundle, size_bytes), BundlePurpose::Repair, executor.borrow(), now);
            }
        }
        items
    }

    /// Returns whether this validator can propose the bundle in `item` and has not recently proposed all of it, and notes
    /// that it now has.
    fn claim_proposal(&mut self, item: &VerifiedItem, executor: &Executor, now: Micros) -> bool {
        let Some(bundle) = item.item().get_bundle() else { return false };
        // Assembly and trimming change the size, so only this one counts. A bundle that no batch takes must claim nothing.
        if !fits_in_batch(item.item()) {
            return false;
        }
        let progress = executor.get_channel_progress(bundle.source());
        let repeat_at = self.create_execution_deadline(now);
        let proposals = &mut self.proposals[bundle.source().index()];
        let mut is_new = false;
        for sequence in get_needed_sequences(bundle, &progress) {
            if proposals.own.get(&sequence).is_none_or(|until| until.has_passed(now, self.vertex_count)) {
                proposals.own.insert(sequence, repeat_at);
                is_new = true;
            }
        }
        let (count, until) = proposals.own_acknowledgement;
        let acknowledged = bundle.state.received_count;
        let is_new_acknowledgement = acknowledged > progress.acknowledged_count
            && (acknowledged > count || until.has_passed(now, self.vertex_count));
        if is_new_acknowledgement {
            proposals.own_acknowledgement = (acknowledged, repeat_at);
        }
        is_new || is_new_acknowledgement
    }
}
