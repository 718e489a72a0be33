//! Which clients wait for which requests, and the proofs that they get when a block is certified.

use std::collections::BTreeMap;

use hashbrown::HashMap;
use mojave_crypto::Signature;
use mojave_execution::RefusedItem;
use mojave_types::{
    AccountId, BucketId, ClientId, Entry, Height, Micros, ReceiptBody, RequestKey, SUBSCRIPTION_LIFETIME_MS,
    ServerMessage, Step,
};

use crate::chain::RecentBlock;
use crate::outbox::Outbox;

/// Above this, only light clients get further watches.
const MAX_WATCHES: usize = 1 << 19;
const MAX_WATCHES_PER_CLIENT: usize = 1 << 17;
const LIGHT_CLIENT_WATCHES: usize = 256;
const LIFETIME: Micros = SUBSCRIPTION_LIFETIME_MS * 1000;

#[derive(Clone, Copy)]
pub(crate) struct Watch {
    pub client: ClientId,
    pub account: AccountId,
    /// Whether it outlasts entries that are not final.
    pub awaits_final: bool,
    /// The signature of the submitted request, if the watch came with one.
    pub signature: Option<Signature>,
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
        let limit =
            if self.by_key.len() < MAX_WATCHES { MAX_WATCHES_PER_CLIENT } else { LIGHT_CLIENT_WATCHES };
        self.client_counts.get(&client).is_none_or(|count| *count < limit)
    }

    pub fn insert(&mut self, key: RequestKey, watch: Watch) {
        let watches = self.by_key.entry(key).or_insert_with(|| Vec::with_capacity(1));
        // A client has at most two watches per key: on the sender and on the counterparty.
        let is_on_sender = watch.account == key.account;
        match watches
            .iter_mut()
            .find(|(old, _)| old.client == watch.client && (old.account == key.account) == is_on_sender)
        {
            Some((old, _)) => {
                *old = Watch {
                    awaits_final: old.awaits_final || watch.awaits_final,
                    signature: watch.signature.or(old.signature),
                    ..watch
                }
            }
            None => {
                watches.push((watch, Height(0)));
                *self.client_counts.entry(watch.client).or_default() += 1;
            }
        }
    }

    /// The next sweep drops the watches of `client`.
    pub fn remove_client(&mut self, client: ClientId) {
        self.client_counts.remove(&client);
    }

    /// Drops the watches that have expired or lost their client, and recounts the others, once per second.
    pub fn sweep(&mut self, now: Micros) {
        if now < self.next_sweep_at {
            return;
        }
        self.next_sweep_at = now.saturating_add(1_000_000);
        let connected = std::mem::take(&mut self.client_counts);
        self.by_key.retain(|_, watches| {
            watches.retain(|(watch, _)| {
                now.saturating_sub(watch.created_at) < LIFETIME && connected.contains_key(&watch.client)
            });
            watches.iter().for_each(|(watch, _)| *self.client_counts.entry(watch.client).or_default() += 1);
            !watches.is_empty()
        });
    }

    /// Sends each watcher a final entry of its request if `block` has one, and otherwise the last on its account.
    pub fn notify(&mut self, block: &RecentBlock, outbox: &mut Outbox) {
        let height = block.certificate.header.height;
        let mut replies: BTreeMap<ClientId, Vec<u32>> = BTreeMap::new();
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

    /// Passes on a refusal by execution. Anyone can have a request refused under another's key, so only those who
    /// sent the very same request hear of it.
    pub fn refuse(&self, refused: RefusedItem, outbox: &mut Outbox) {
        let RefusedItem { key, account, signature, refusal } = refused;
        let watches = self.by_key.get(&key).into_iter().flatten();
        for (watch, _) in
            watches.filter(|(watch, _)| watch.account == account && watch.signature == signature)
        {
            outbox.reply(watch.client, ServerMessage::Refused { key, account, signature, refusal });
        }
    }

    /// Removes and returns the watches on the buckets for which `is_selected` holds, in a deterministic order.
    pub fn take_buckets(&mut self, is_selected: impl Fn(BucketId) -> bool) -> Vec<(RequestKey, Watch)> {
        let mut taken = Vec::new();
        self.by_key.retain(|key, watches| {
            taken.extend(
                watches
                    .extract_if(.., |(watch, _)| is_selected(watch.account.bucket()))
                    .map(|(watch, _)| (*key, watch)),
            );
            !watches.is_empty()
        });
        taken.sort_by_key(|(key, watch)| (*key, watch.client, watch.account));
        taken
    }
}
