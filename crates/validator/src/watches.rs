//! Which clients wait for which requests, and the proofs that they get when a block is certified.

use std::collections::BTreeMap;

use hashbrown::HashMap;
use mojave_types::{
    AccountId, BucketId, ClientId, Entry, Height, Micros, ProvenEntry, ReceiptBody, Refusal, RequestKey,
    SUBSCRIPTION_LIFETIME_MS, ServerMessage, Step,
};

use crate::chain::RecentBlock;
use crate::outbox::Outbox;

/// The limits on `ClientMessage::Watch`. Admission bounds the watches of submissions.
const MAX_WATCHES: usize = 1 << 19;
const MAX_WATCHES_PER_CLIENT: usize = 1 << 17;
const LIFETIME: Micros = SUBSCRIPTION_LIFETIME_MS * 1000;

#[derive(Clone, Copy)]
pub(crate) struct Watch {
    pub client: ClientId,
    pub account: AccountId,
    /// Whether it outlasts entries that are not final.
    pub awaits_final: bool,
    pub created_at: Micros,
}

/// Returns whether `entry` says anything about the outcome of its request.
pub(crate) fn is_on_route(entry: &Entry) -> bool {
    !matches!(entry.step, Step::Receipt(ReceiptBody::Royalty { .. } | ReceiptBody::Fee { .. }))
}

#[derive(Default)]
pub(crate) struct Watches {
    by_key: HashMap<RequestKey, Vec<(Watch, Height)>>,
    /// The watches that each client has added since the last sweep, or had at it.
    client_counts: HashMap<ClientId, usize>,
    next_sweep_at: Micros,
}

impl Watches {
    pub fn has_capacity(&self, client: ClientId) -> bool {
        self.by_key.len() < MAX_WATCHES && self.client_counts.get(&client).is_none_or(|count| *count < MAX_WATCHES_PER_CLIENT)
    }

    pub fn insert(&mut self, key: RequestKey, watch: Watch) {
        let watches = self.by_key.entry(key).or_insert_with(|| Vec::with_capacity(1));
        // A client has at most two watches per key: on the sender and on the counterparty.
        let is_on_sender = watch.account == key.account;
        match watches.iter_mut().find(|(old, _)| old.client == watch.client && (old.account == key.account) == is_on_sender) {
            Some((old, _)) => *old = Watch { awaits_final: old.awaits_final || watch.awaits_final, ..watch },
            None => {
                watches.push((watch, 0));
                *self.client_counts.entry(watch.client).or_default() += 1;
            }
        }
    }

    /// Drops expired watches and recounts the others, once per second.
    pub fn sweep(&mut self, now: Micros) {
        if now < self.next_sweep_at {
            return;
        }
        self.next_sweep_at = now.saturating_add(1_000_000);
        self.client_counts.clear();
        self.by_key.retain(|_, watches| {
            watches.retain(|(watch, _)| now.saturating_sub(watch.created_at) < LIFETIME);
            watches.iter().for_each(|(watch, _)| *self.client_counts.entry(watch.client).or_default() += 1);
            !watches.is_empty()
        });
    }

    /// Sends each watcher a final entry of its request if `block` has one, and otherwise the last on its account.
    pub fn notify(&mut self, block: &RecentBlock, outbox: &mut Outbox) {
        let height = block.certificate.header.height;
        let mut replies: BTreeMap<ClientId, Vec<ProvenEntry>> = BTreeMap::new();
        for index in (0..block.entries.len()).rev() {
            let key = block.entries.get_key(index);
            let Some(watches) = self.by_key.get_mut(&key) else { continue };
            let entry = block.entries.get(index);
            if !is_on_route(&entry) {
                continue;
            }
            watches.retain_mut(|(watch, notified_height)| {
                let is_final = entry.status.is_final();
                if !is_final && (watch.account != entry.account || *notified_height == height) {
                    return true;
                }
                *notified_height = height;
                replies.entry(watch.client).or_default().push(block.prove_entry(index));
                !is_final && watch.awaits_final
            });
            if watches.is_empty() {
                self.by_key.remove(&key);
            }
        }
        for (client, entries) in replies {
            outbox.reply(client, ServerMessage::Entries { certificate: block.certificate.clone(), entries });
        }
    }

    /// Passes on a refusal by execution. Anyone can have a request refused under another's key, so the watch stays.
    pub fn refuse(&self, key: RequestKey, account: AccountId, refusal: Refusal, outbox: &mut Outbox) {
        for (watch, _) in self.by_key.get(&key).into_iter().flatten().filter(|(watch, _)| watch.account == account) {
            outbox.refuse(watch.client, key, account, refusal);
        }
    }

    /// Removes and returns the watches on the buckets for which `is_selected` holds, in a deterministic order.
    pub fn take_buckets(&mut self, is_selected: impl Fn(BucketId) -> bool) -> Vec<(RequestKey, Watch)> {
        let mut taken = Vec::new();
        self.by_key.retain(|key, watches| {
            taken.extend(watches.extract_if(.., |(watch, _)| is_selected(watch.account.bucket())).map(|(watch, _)| (*key, watch)));
            !watches.is_empty()
        });
        taken.sort_by_key(|(key, watch)| (*key, watch.client, watch.account));
        taken
    }
}
