//! Holds bundles from other shards and decides when this validator proposes them.
//!
//! The primary recipient of a bundle proposes it at once. The backup recipient steps in when it does not see the
//! segments in any batch, and again when they are not executed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use mojave_execution::{ChannelProgress, Executor, VerifiedItem};
use mojave_types::{Bundle, Item, Micros, ShardId, ValidatorId};
use rand_chacha::ChaCha20Rng;

use crate::Config;
use crate::credit::Credits;
use crate::item_check::{attach_digest, check_items, retain_valid};
use crate::statistics::CommitTime;

const MAX_HELD_BUNDLES_PER_SENDER: usize = 64;
const MAX_HELD_BYTES_PER_SENDER: usize = 2 << 20;
/// The bundle bytes in one vertex. The rest of the vertex is left to client requests.
const MAX_PROPOSED_BYTES: usize = 1 << 20;

/// How long a sender is ignored after an invalid bundle.
const INVALID_BUNDLE_PENALTY: Micros = 10_000_000;

struct HeldBundle {
    bundle: Box<Bundle>,
    size_bytes: usize,
    due_at: Micros,
    /// What `due_at` becomes once a peer has proposed the segments.
    execution_deadline: Micros,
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
    /// The time until which this validator does not propose each segment again.
    own: BTreeMap<u64, Micros>,
    /// The same for its highest acknowledgement.
    own_acknowledgement: (u64, Micros),
}

pub(crate) struct InboundRelay {
    config: Arc<Config>,
    rng: ChaCha20Rng,
    commit_time: CommitTime,
    held: BTreeMap<ValidatorId, VecDeque<HeldBundle>>,
    invalid_bundles: Credits<ValidatorId>,
    /// Indexed by source shard.
    proposals: Vec<Proposals>,
}

impl InboundRelay {
    pub fn new(config: Arc<Config>, rng: ChaCha20Rng) -> Self {
        let proposals = vec![Proposals::default(); config.network.shard_count()];
        Self {
            commit_time: CommitTime::new(&config.tuning),
            config,
            rng,
            held: BTreeMap::new(),
            invalid_bundles: Credits::new(),
            proposals,
        }
    }

    pub fn set_commit_time(&mut self, commit_time: CommitTime) {
        self.commit_time = commit_time;
    }

    pub fn handle_bundle(
        &mut self,
        from: ValidatorId,
        bundle: Box<Bundle>,
        is_backup: bool,
        executor: &Executor,
        now: Micros,
    ) {
        let size_bytes = borsh::object_length(&bundle).unwrap_or(usize::MAX);
        if bundle.source() != from.shard
            || !self.invalid_bundles.has_credit(&from, now)
            || size_bytes > mojave_consensus::MAX_BATCH_BYTES
            || !is_useful(&bundle, &executor.get_channel_progress(from.shard))
        {
            return;
        }
        let execution_deadline = now.saturating_add(self.commit_time.get_execution_timeout());
        let due_at = if !is_backup {
            now
        } else if is_proposed(&self.proposals[from.shard.index()], &bundle) {
            execution_deadline
        } else {
            now.saturating_add(self.commit_time.get_backup_delay())
        };
        let held = self.held.entry(from).or_default();
        held.push_back(HeldBundle { bundle, size_bytes, due_at, execution_deadline });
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
        let needed = get_needed_sequences(bundle, &executor.get_channel_progress(source));
        proposals.by_anyone.extend(needed);
        let senders = self.held.iter_mut().filter(|(sender, _)| sender.shard == source);
        for held in senders.flat_map(|(_, held)| held).filter(|held| is_proposed(proposals, &held.bundle)) {
            held.due_at = held.execution_deadline;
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

    /// Returns the time at which a held bundle becomes due, which may have passed.
    pub fn find_due_time(&self) -> Option<Micros> {
        self.held.values().flatten().map(|held| held.due_at).min()
    }

    pub fn has_due_bundle(&self, now: Micros) -> bool {
        self.find_due_time().is_some_and(|due_at| due_at <= now)
    }

    /// Returns the due bundles that are valid and that add something. Each sender's oldest comes first, so that
    /// none can displace another's.
    pub fn take_due_bundles(&mut self, executor: &Executor, now: Micros) -> Vec<VerifiedItem> {
        let mut items = Vec::new();
        let mut senders = Vec::new();
        let mut size_bytes = 0;
        while size_bytes < MAX_PROPOSED_BYTES {
            let due = self.held.iter_mut().filter_map(|(sender, held)| {
                let index = held.iter().position(|held| held.due_at <= now)?;
                senders.push(*sender);
                held.remove(index)
            });
            let due: Vec<_> = due.collect();
            if due.is_empty() {
                break;
            }
            size_bytes += due.iter().map(|held| held.size_bytes).sum::<usize>();
            items.extend(due.into_iter().map(|held| attach_digest(Item::Bundle(held.bundle))));
        }
        self.held.retain(|_, held| !held.is_empty());
        let validity = check_items(&self.config.network, self.config.id.shard, items.iter(), &mut self.rng);
        for (sender, _) in senders.into_iter().zip(&validity).filter(|(_, is_valid)| !**is_valid) {
            self.held.remove(&sender);
            self.invalid_bundles.try_spend(sender, INVALID_BUNDLE_PENALTY, now);
        }
        retain_valid(&mut items, &validity);
        items.retain(
            |item| matches!(&item.item, Item::Bundle(bundle) if self.claim_proposal(bundle, executor, now)),
        );
        items
    }

    /// Returns whether this validator has not recently proposed all of the valid `bundle`, and notes that it now has.
    fn claim_proposal(&mut self, bundle: &Bundle, executor: &Executor, now: Micros) -> bool {
        let progress = executor.get_channel_progress(bundle.source());
        let proposals = &mut self.proposals[bundle.source().index()];
        let repeat_at = now.saturating_add(self.commit_time.get_execution_timeout());
        let mut is_new = false;
        for sequence in get_needed_sequences(bundle, &progress) {
            if proposals.own.get(&sequence).is_none_or(|until| *until <= now) {
                proposals.own.insert(sequence, repeat_at);
                is_new = true;
            }
        }
        let (count, until) = proposals.own_acknowledgement;
        let acknowledged = bundle.state.received_count;
        let is_new_acknowledgement =
            acknowledged > progress.acknowledged_count && (acknowledged > count || until <= now);
        if is_new_acknowledgement {
            proposals.own_acknowledgement = (acknowledged, repeat_at);
        }
        is_new || is_new_acknowledgement
    }
}

fn is_proposed(proposals: &Proposals, bundle: &Bundle) -> bool {
    !bundle.run.segments.is_empty()
        && get_sequences(bundle).all(|sequence| proposals.by_anyone.contains(&sequence))
}
