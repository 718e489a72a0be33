//! Fetches the witnesses of sealed records from one source at a time: the own disk, and then the validators of the
//! sealing shard.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use mojave_flow::add_duration;
use mojave_types::volume::{ProvenPages, RecordWitness, SealedRange, VolumeKey};
use mojave_types::{BucketId, CommitteeSize, Micros, RequestKey, ShardId, ValidatorId, ValidatorSet};

use crate::file::Extent;
use crate::message::{Message, PageRequest};
use crate::output::{Outbox, Output};

/// The next source is asked after this time. A look-up fails when f+1 were silent, or all have been asked.
const SOURCE_TIMEOUT: Duration = Duration::from_millis(400);
/// This many look-ups that have failed still accept a reply, so they succeed under any delay.
const MAX_FAILED_LOOKUPS: usize = 4096;
/// Further look-ups on an unreachable shard fail at once, which leaves the caller's other slots to other shards.
const MAX_LOOKUPS_IF_UNREACHABLE: usize = 64;

struct Lookup {
    bucket: BucketId,
    key: RequestKey,
    range: SealedRange,
    /// The members of the sealing shard that were asked.
    asked_peers: ValidatorSet,
    timeout_count: usize,
    /// The last source and its deadline. It is `None` after a failure.
    awaited: Option<(ValidatorId, Micros)>,
}

/// The caller bounds the number of look-ups that have not ended.
pub(crate) struct Lookups {
    id: ValidatorId,
    committee_size: CommitteeSize,
    lookups: BTreeMap<VolumeKey, Lookup>,
    deadlines: BTreeSet<(Micros, VolumeKey)>,
    failed_keys: VecDeque<VolumeKey>,
    /// Per peer, its requests without a valid reply. The lowest is asked next, which avoids slow and faulty ones.
    unanswered_counts: BTreeMap<ValidatorId, u64>,
    /// The shards of which f+1 members were silent in one look-up, and none has answered since.
    unreachable_shards: BTreeSet<ShardId>,
}

impl Lookups {
    pub fn new(id: ValidatorId, committee_size: CommitteeSize) -> Self {
        let (lookups, deadlines, failed_keys, unanswered_counts, unreachable_shards) = Default::default();
        Self { id, committee_size, lookups, deadlines, failed_keys, unanswered_counts, unreachable_shards }
    }

    /// Returns the request for the own disk, unless the record is being looked up already. The caller must pass its
    /// result to [`Self::handle_reply`].
    pub fn start(
        &mut self,
        bucket: BucketId,
        key: RequestKey,
        range: SealedRange,
        now: Micros,
    ) -> Option<PageRequest> {
        let volume_key = VolumeKey::new(bucket, key);
        if self.lookups.get(&volume_key).is_some_and(|lookup| lookup.awaited.is_some()) {
            return None;
        }
        let deadline = add_duration(now, SOURCE_TIMEOUT);
        self.deadlines.insert((deadline, volume_key));
        let (asked_peers, awaited) = (ValidatorSet::default(), Some((self.id, deadline)));
        self.lookups
            .insert(volume_key, Lookup { bucket, key, range, asked_peers, timeout_count: 0, awaited });
        Some(PageRequest { root: range.root, key: volume_key, extent: Extent::Page })
    }

    pub fn handle_reply(
        &mut self,
        from: ValidatorId,
        volume_key: VolumeKey,
        proof: Option<ProvenPages>,
        outbox: &mut Outbox,
        now: Micros,
    ) {
        let Some(&Lookup { bucket, key, range, awaited, .. }) = self.lookups.get(&volume_key) else {
            return;
        };
        let is_valid = |proof: &ProvenPages| proof.is_single_page() && proof.verify(&range.root, volume_key);
        if let Some(proof) = proof.filter(is_valid) {
            self.lookups.remove(&volume_key);
            if let Some((_, deadline)) = awaited {
                self.deadlines.remove(&(deadline, volume_key));
            }
            if from != self.id {
                self.unreachable_shards.remove(&from.shard);
            }
            self.unanswered_counts.entry(from).and_modify(|count| *count = count.saturating_sub(1));
            let witness = Some(RecordWitness { bucket, key, end_ms: range.end_ms, proof });
            outbox.outputs.push(Output::LookedUp { bucket, key, witness });
        } else if awaited.is_some_and(|(source, _)| source == from) {
            self.ask_next_source(volume_key, outbox, now);
        }
    }

    /// Returns whether the look-up of `volume_key` has asked a peer already, or may ask its first.
    fn may_ask_peers(&self, volume_key: VolumeKey) -> bool {
        let Lookup { range, asked_peers, .. } = &self.lookups[&volume_key];
        let open_lookups = self.deadlines.iter().map(|(_, key)| &self.lookups[key]);
        let waiting =
            open_lookups.filter(|other| other.range.shard == range.shard && !other.asked_peers.is_empty());
        !asked_peers.is_empty()
            || !self.unreachable_shards.contains(&range.shard)
            || waiting.count() < MAX_LOOKUPS_IF_UNREACHABLE
    }

    fn ask_next_source(&mut self, volume_key: VolumeKey, outbox: &mut Outbox, now: Micros) {
        let may_ask = self.may_ask_peers(volume_key);
        let lookup = self.lookups.get_mut(&volume_key).expect("a look-up with a deadline is not removed");
        if let Some((_, deadline)) = lookup.awaited.take() {
            self.deadlines.remove(&(deadline, volume_key));
            lookup.timeout_count += usize::from(deadline <= now);
        }
        let size = self.committee_size.0;
        // The distance breaks ties, so that validators do not all prefer the same peer.
        let get_rank = |peer: &ValidatorId| {
            let distance = (peer.index.index() + size - self.id.index.index()) % size;
            (self.unanswered_counts.get(peer).copied().unwrap_or(0), distance)
        };
        let members = self.committee_size.members().iter();
        let next_peer = members
            .map(|index| ValidatorId { shard: lookup.range.shard, index })
            .filter(|peer| *peer != self.id && !lookup.asked_peers.contains(peer.index))
            .min_by_key(get_rank);
        if lookup.timeout_count > self.committee_size.max_faulty() {
            self.unreachable_shards.insert(lookup.range.shard);
        } else if let Some(peer) = next_peer.filter(|_| may_ask) {
            let deadline = add_duration(now, SOURCE_TIMEOUT);
            lookup.asked_peers.insert(peer.index);
            lookup.awaited = Some((peer, deadline));
            self.deadlines.insert((deadline, volume_key));
            *self.unanswered_counts.entry(peer).or_default() += 1;
            let request = PageRequest { root: lookup.range.root, key: volume_key, extent: Extent::Page };
            return outbox.send(peer, Message::GetPages(request));
        }
        outbox.outputs.push(Output::LookedUp { bucket: lookup.bucket, key: lookup.key, witness: None });
        if !may_ask {
            self.lookups.remove(&volume_key);
            return;
        }
        self.failed_keys.push_back(volume_key);
        if self.failed_keys.len() > MAX_FAILED_LOOKUPS
            && let Some(oldest) = self.failed_keys.pop_front()
            && self.lookups.get(&oldest).is_some_and(|lookup| lookup.awaited.is_none())
        {
            self.lookups.remove(&oldest);
        }
    }

    pub fn poll(&mut self, outbox: &mut Outbox, now: Micros) {
        while let Some(&(deadline, volume_key)) = self.deadlines.first()
            && deadline <= now
        {
            self.ask_next_source(volume_key, outbox, now);
        }
        outbox.schedule_poll(self.deadlines.first().map(|(deadline, _)| *deadline));
    }
}
