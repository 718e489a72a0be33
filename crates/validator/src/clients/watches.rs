//! Which clients wait for which requests, and the proofs that they get when a block is certified.

use std::collections::{BTreeMap, BTreeSet};

use hashlink::LinkedHashMap;
use hashlink::linked_hash_map::Entry as MapEntry;
use mojave_crypto::Signature;
use mojave_execution::{ExecutedBlock, RefusedItem};
use mojave_types::{
    AccountId, BucketId, ClientId, Height, Micros, Refusal, RequestKey, SUBSCRIPTION_LIFETIME_MS,
    ServerMessage, TentativeEntries,
};
use smallvec::SmallVec;

use super::occupancy::Occupancy;
use super::subscription::ChainTime;
use crate::chain::RecentBlock;
use crate::outbox::Outbox;

/// The limits count weights. A watch has the weight 1, or `CROWDED_WEIGHT` if its key has many other watches, since one
/// entry then causes a reply to each of their clients in a single turn.
const MAX_WATCHES_PER_CLIENT: usize = 1 << 17;
const MAX_WATCHES: usize = 1 << 19;
const MAX_UNCROWDED_WATCHES: usize = 4;
const CROWDED_WEIGHT: u8 = 32;

#[derive(Clone, Copy)]
pub(crate) struct Watch {
    pub client: ClientId,
    pub account: AccountId,
    /// Whether it outlasts entries that are not final.
    pub awaits_final: bool,
    /// The signature of the submitted request, if the watch came with one.
    pub signature: Option<Signature>,
    pub created_at: ChainTime,
}

struct RegisteredWatch {
    watch: Watch,
    /// The newest blocks for which it was sent an entry, and a refusal.
    notified_height: Height,
    refused_height: Height,
    weight: u8,
}

struct KeyWatches {
    /// Sorted by client, and then by whether the watch is on the sender.
    watches: SmallVec<[RegisteredWatch; 1]>,
    /// When the key was inserted, or last checked for expired watches.
    checked_at: Micros,
}

impl KeyWatches {
    /// Removes the watches for which `keep` is false, and returns whether any is left.
    fn retain_watches(
        &mut self,
        occupancy: &mut Occupancy,
        mut keep: impl FnMut(&mut RegisteredWatch, &Occupancy) -> bool,
    ) -> bool {
        self.watches.retain_mut(|registered| {
            let is_kept = keep(registered, occupancy);
            if !is_kept {
                occupancy.remove_weight(registered.watch.client, registered.weight.into());
            }
            is_kept
        });
        !self.watches.is_empty()
    }
}

/// Returns the index of `watch` among the `watches` of `key`, or else the index at which to insert it.
fn find_index(watches: &[RegisteredWatch], key: RequestKey, watch: &Watch) -> Result<usize, usize> {
    // A client has at most two watches per key: on the sender and on the counterparty.
    let get_sort_key = |watch: &Watch| (watch.client, watch.account == key.account);
    watches.binary_search_by_key(&get_sort_key(watch), |other| get_sort_key(&other.watch))
}

pub(super) struct Watches {
    /// In the order of `checked_at`.
    by_key: LinkedHashMap<RequestKey, KeyWatches>,
    occupancy: Occupancy,
    /// The disconnected clients that may still have watches.
    closed_clients: BTreeSet<ClientId>,
    /// The clients that have asked for tentative entries.
    pub tentative_clients: BTreeSet<ClientId>,
}

impl Default for Watches {
    fn default() -> Self {
        Self {
            by_key: LinkedHashMap::new(),
            occupancy: Occupancy::new(MAX_WATCHES_PER_CLIENT, MAX_WATCHES),
            closed_clients: BTreeSet::new(),
            tentative_clients: BTreeSet::new(),
        }
    }
}

impl Watches {
    pub fn has_capacity(&self, client: ClientId) -> bool {
        self.occupancy.has_capacity(client)
    }

    pub fn insert(&mut self, key: RequestKey, watch: Watch) {
        let watches = match self.by_key.entry(key) {
            MapEntry::Occupied(entry) => &mut entry.into_mut().watches,
            MapEntry::Vacant(entry) => {
                let checked_at = watch.created_at.time;
                &mut entry.insert(KeyWatches { watches: SmallVec::new(), checked_at }).watches
            }
        };
        match find_index(watches, key, &watch) {
            Ok(index) => {
                let old = &mut watches[index].watch;
                *old = Watch {
                    awaits_final: old.awaits_final || watch.awaits_final,
                    signature: watch.signature.or(old.signature),
                    ..watch
                }
            }
            Err(index) => {
                let weight = if watches.len() < MAX_UNCROWDED_WATCHES { 1 } else { CROWDED_WEIGHT };
                self.occupancy.add_weight(watch.client, weight.into());
                watches.insert(
                    index,
                    RegisteredWatch { watch, notified_height: Height(0), refused_height: Height(0), weight },
                );
            }
        }
    }

    /// Returns false once `watch` is answered or has expired.
    pub fn contains(&self, key: RequestKey, watch: &Watch) -> bool {
        self.by_key.get(&key).is_some_and(|found| find_index(&found.watches, key, watch).is_ok())
    }

    /// Removes `watch`, unless a submission shares it and awaits its own result.
    pub fn remove_answered(&mut self, key: RequestKey, watch: &Watch) {
        let Some(KeyWatches { watches, .. }) = self.by_key.get_mut(&key) else { return };
        if let Ok(index) = find_index(watches, key, watch)
            && watches[index].watch.signature.is_none()
        {
            self.occupancy.remove_weight(watch.client, watches.remove(index).weight.into());
        }
        if watches.is_empty() {
            self.by_key.remove(&key);
        }
    }

    /// Its watches end when their keys are next checked.
    pub fn remove_client(&mut self, client: ClientId) {
        self.closed_clients.insert(client);
        self.tentative_clients.remove(&client);
    }

    /// Drops the watches that have expired or lost their client. It checks a key once per subscription lifetime, so
    /// watches that are answered in time cost nothing here.
    pub fn sweep(&mut self, now: ChainTime) {
        let Self { by_key, occupancy, closed_clients, .. } = self;
        let is_due =
            |found: &KeyWatches| now.time.saturating_sub(found.checked_at) >= SUBSCRIPTION_LIFETIME_MS * 1000;
        // Once some of its watches are dropped, a client has capacity again.
        let mut lacks_capacity = BTreeMap::new();
        while by_key.front().is_some_and(|(_, found)| is_due(found))
            && let Some((key, mut found)) = by_key.pop_front()
        {
            if found.retain_watches(occupancy, |RegisteredWatch { watch, .. }, occupancy| {
                let client = watch.client;
                let is_full =
                    *lacks_capacity.entry(client).or_insert_with(|| !occupancy.has_capacity(client));
                !closed_clients.contains(&client) && !watch.created_at.has_expired(now, || is_full)
            }) {
                found.watches.shrink_to_fit();
                by_key.insert(key, KeyWatches { checked_at: now.time, ..found });
            }
        }
        closed_clients.retain(|client| occupancy.get_weight(*client) > 0);
    }

    /// Sends each watcher a final entry of its request if `block` has one, and otherwise the last on its account. It
    /// passes each submitter to `record_result` once, with whether its request was only a replay.
    pub fn notify(
        &mut self,
        block: &RecentBlock,
        mut record_result: impl FnMut(ClientId, bool),
        outbox: &mut Outbox,
    ) {
        let height = block.certificate.header.height;
        let mut replies: BTreeMap<ClientId, Vec<u32>> = BTreeMap::new();
        for (key, run) in block.entries.iter_runs_backwards() {
            let Some(found) = self.by_key.get_mut(&key) else { continue };
            for index in run.rev().filter(|index| block.entries.get_flags(*index).is_on_route) {
                let (flags, account) = (block.entries.get_flags(index), block.entries.get_account(index));
                found.retain_watches(
                    &mut self.occupancy,
                    |RegisteredWatch { watch, notified_height, .. }, _| {
                        if !flags.is_outcome && (watch.account != account || *notified_height == height) {
                            return true;
                        }
                        if std::mem::replace(notified_height, height) == Height(0)
                            && watch.signature.is_some()
                        {
                            record_result(watch.client, flags.is_replay);
                        }
                        replies.entry(watch.client).or_default().push(index as u32);
                        !flags.is_outcome && watch.awaits_final
                    },
                );
            }
            if found.watches.is_empty() {
                self.by_key.remove(&key);
            }
        }
        for (client, mut indexes) in replies {
            indexes.reverse();
            indexes.dedup();
            outbox.reply(client, block.prove_entries(indexes));
        }
    }

    /// Sends the own `signature` on the uncertified `block` to those of its watchers who have asked for that, with their
    /// final entries. No watch changes, since the block may be rolled back.
    pub fn notify_tentatively(&self, block: &ExecutedBlock, signature: Signature, outbox: &mut Outbox) {
        if self.tentative_clients.is_empty() {
            return;
        }
        let mut replies: BTreeMap<ClientId, Vec<u32>> = BTreeMap::new();
        for (key, run) in block.entries.iter_runs_backwards() {
            let Some(KeyWatches { watches, .. }) = self.by_key.get(&key) else { continue };
            for index in run.rev() {
                let outcome_index = block.entries.get_flags(index).is_outcome.then_some(index as u32);
                for registered in watches {
                    replies.entry(registered.watch.client).or_default().extend(outcome_index);
                }
            }
        }
        for (client, mut indexes) in
            replies.extract_if(.., |client, _| self.tentative_clients.contains(client))
        {
            indexes.reverse();
            indexes.dedup();
            let entries = (!indexes.is_empty()).then(|| {
                let entries = indexes.iter().map(|index| block.entries.get(*index as usize)).collect();
                (entries, block.entry_tree.build_multi_proof(indexes))
            });
            let reply = TentativeEntries { header: block.header.clone(), signature, entries };
            outbox.reply(client, ServerMessage::TentativeEntries(Box::new(reply)));
        }
    }

    /// Passes on a refusal by execution. Anyone can have a request refused under another's key, so only those who
    /// sent the very same request hear of it, once per block.
    pub fn refuse(
        &mut self,
        refused: RefusedItem,
        height: Height,
        mut record_result: impl FnMut(ClientId, bool),
        outbox: &mut Outbox,
    ) {
        let RefusedItem { key, account, signature, refusal } = refused;
        let Some(KeyWatches { watches, .. }) = self.by_key.get_mut(&key) else { return };
        for RegisteredWatch { watch, refused_height, .. } in watches {
            if watch.account == account
                && watch.signature == signature
                && std::mem::replace(refused_height, height) != height
            {
                if matches!(
                    refusal,
                    Refusal::UnknownKey | Refusal::IdInFuture | Refusal::OutcomeUnknown | Refusal::Expired
                ) {
                    record_result(watch.client, true);
                }
                outbox.reply(watch.client, ServerMessage::Refused { key, account, signature, refusal });
            }
        }
    }

    /// Removes and returns the watches on the buckets for which `is_selected` holds, in a deterministic order.
    pub fn take_buckets(&mut self, is_selected: impl Fn(BucketId) -> bool) -> Vec<(RequestKey, Watch)> {
        let mut taken = Vec::new();
        self.by_key.retain(|key, found| {
            found.retain_watches(&mut self.occupancy, |RegisteredWatch { watch, .. }, _| {
                let is_taken = is_selected(watch.account.bucket());
                taken.extend(is_taken.then_some((*key, *watch)));
                !is_taken
            })
        });
        taken.sort_by_key(|(key, watch)| (*key, watch.client, watch.account));
        taken
    }
}
