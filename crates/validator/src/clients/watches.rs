//! Which clients wait for which requests, and the proofs that they get when a block is certified.

use std::collections::{BTreeMap, BTreeSet};

use hashbrown::HashMap;
use mojave_crypto::Signature;
use mojave_execution::{ExecutedBlock, RefusedItem};
use mojave_types::{
    AccountId, BucketId, ClientId, Entry, Height, Refusal, RequestKey, ServerMessage, Step, TentativeEntries,
};

use super::occupancy::Occupancy;
use super::subscription::ChainTime;
use crate::chain::RecentBlock;
use crate::outbox::Outbox;

/// The limits count weights. A watch has the weight 1, or `CROWDED_WEIGHT` if its key has many other watches, since one
/// entry then causes a reply to each of their clients in a single turn.
const MAX_WATCHES_PER_CLIENT: usize = 1 << 17;
const MAX_WATCHES: usize = 1 << 19;
const MAX_UNCROWDED_WATCHES: usize = 4;
const CROWDED_WEIGHT: usize = 32;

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

/// Returns whether `entry` says anything about the outcome of its request.
pub(super) fn is_on_route(entry: &Entry) -> bool {
    !matches!(&entry.step, Step::Receipt(body) if body.is_outside_route())
}

struct RegisteredWatch {
    watch: Watch,
    /// The newest blocks for which it was sent an entry, and a refusal.
    notified_height: Height,
    refused_height: Height,
}

/// Returns the weight of a watch whose key has `other_count` other watches.
fn get_weight(other_count: usize) -> usize {
    if other_count < MAX_UNCROWDED_WATCHES { 1 } else { CROWDED_WEIGHT }
}

/// Returns the index of `watch` among the `watches` of `key`, or else the index at which to insert it.
fn find_index(watches: &[RegisteredWatch], key: RequestKey, watch: &Watch) -> Result<usize, usize> {
    // A client has at most two watches per key: on the sender and on the counterparty.
    let get_sort_key = |watch: &Watch| (watch.client, watch.account == key.account);
    watches.binary_search_by_key(&get_sort_key(watch), |other| get_sort_key(&other.watch))
}

pub(super) struct Watches {
    /// Sorted by client, and then by whether the watch is on the sender.
    by_key: HashMap<RequestKey, Vec<RegisteredWatch>>,
    /// Of the watches that were added since the last sweep, or that it kept.
    occupancy: Occupancy,
    /// The clients that have asked for tentative entries.
    pub tentative_clients: BTreeSet<ClientId>,
}

fn create_occupancy() -> Occupancy {
    Occupancy::new(MAX_WATCHES_PER_CLIENT, MAX_WATCHES)
}

impl Default for Watches {
    fn default() -> Self {
        Self { by_key: HashMap::new(), occupancy: create_occupancy(), tentative_clients: BTreeSet::new() }
    }
}

impl Watches {
    pub fn has_capacity(&self, client: ClientId) -> bool {
        self.occupancy.has_capacity(client)
    }

    pub fn insert(&mut self, key: RequestKey, watch: Watch) {
        let watches = self.by_key.entry(key).or_insert_with(|| Vec::with_capacity(1));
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
                self.occupancy.add_weight(watch.client, get_weight(watches.len()));
                watches.insert(
                    index,
                    RegisteredWatch { watch, notified_height: Height(0), refused_height: Height(0) },
                );
            }
        }
    }

    /// Returns false once `watch` is answered or has expired.
    pub fn contains(&self, key: RequestKey, watch: &Watch) -> bool {
        self.by_key.get(&key).is_some_and(|watches| find_index(watches, key, watch).is_ok())
    }

    /// Removes `watch`, unless a submission shares it and awaits its own result.
    pub fn remove_answered(&mut self, key: RequestKey, watch: &Watch) {
        let Some(watches) = self.by_key.get_mut(&key) else { return };
        if let Ok(index) = find_index(watches, key, watch)
            && watches[index].watch.signature.is_none()
        {
            watches.remove(index);
        }
        if watches.is_empty() {
            self.by_key.remove(&key);
        }
    }

    /// The next sweep drops the watches of `client`.
    pub fn remove_client(&mut self, client: ClientId) {
        self.occupancy.forget_client(client);
        self.tentative_clients.remove(&client);
    }

    /// Drops the watches that have expired or lost their client, and recounts the others.
    pub fn sweep(&mut self, now: ChainTime) {
        let previous = std::mem::replace(&mut self.occupancy, create_occupancy());
        self.by_key.retain(|_, watches| {
            watches.retain(|RegisteredWatch { watch, .. }| {
                previous.get_weight(watch.client) > 0
                    && !watch.created_at.has_expired(now, || !previous.has_capacity(watch.client))
            });
            watches.shrink_to(2 * watches.len());
            for (index, registered) in watches.iter().enumerate() {
                self.occupancy.add_weight(registered.watch.client, get_weight(index));
            }
            !watches.is_empty()
        });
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
        for index in (0..block.entries.len()).rev() {
            let key = block.entries.get_key(index);
            let Some(watches) = self.by_key.get_mut(&key) else { continue };
            let entry = block.entries.get(index);
            if !is_on_route(&entry) {
                continue;
            }
            watches.retain_mut(|RegisteredWatch { watch, notified_height, .. }| {
                let is_final = entry.status.is_final();
                if !is_final && (watch.account != entry.account || *notified_height == height) {
                    return true;
                }
                if std::mem::replace(notified_height, height) == Height(0) && watch.signature.is_some() {
                    record_result(watch.client, entry.step == Step::Replay);
                }
                replies.entry(watch.client).or_default().push(index as u32);
                !is_final && watch.awaits_final
            });
            if watches.is_empty() {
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
        for index in 0..block.entries.len() {
            let Some(watches) = self.by_key.get(&block.entries.get_key(index)) else { continue };
            let entry = block.entries.get(index);
            let clients = watches.iter().map(|registered| registered.watch.client);
            for client in clients.filter(|client| self.tentative_clients.contains(client)) {
                let indexes = replies.entry(client).or_default();
                indexes.extend((entry.status.is_final() && is_on_route(&entry)).then_some(index as u32));
            }
        }
        for (client, mut indexes) in replies {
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
        for RegisteredWatch { watch, refused_height, .. } in self.by_key.get_mut(&key).into_iter().flatten() {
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
        self.by_key.retain(|key, watches| {
            taken.extend(
                watches
                    .extract_if(.., |registered| is_selected(registered.watch.account.bucket()))
                    .map(|registered| (*key, registered.watch)),
            );
            !watches.is_empty()
        });
        taken.sort_by_key(|(key, watch)| (*key, watch.client, watch.account));
        taken
    }
}
