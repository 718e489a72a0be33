//! The items that go ahead of client requests in this validator's next vertex.

use std::collections::VecDeque;

use mojave_crypto::PublicKey;
use mojave_types::{
    AccountId, Attestation, Item, ProtocolVersion, RequestKey, VerifiedItem, accept_unsigned,
};

const MAX_QUEUED_PLANS_PER_KEY: usize = 8;
const MAX_QUEUED_PROOFS: usize = 512;

/// Valid items other than requests and bundles that wait for the next proposal.
#[derive(Default)]
pub(crate) struct ProtocolQueue {
    /// Attestations, ticks, and bundles that did not fit the last proposal.
    items: VecDeque<VerifiedItem>,
    /// Each with its signer, and its number and expiry.
    plans: Vec<(PublicKey, (u64, u64), VerifiedItem)>,
    proofs: Vec<(RequestKey, AccountId)>,
}

fn create_unsigned(item: Item) -> VerifiedItem {
    accept_unsigned(item).expect("the item has no signature")
}

impl ProtocolQueue {
    pub fn push_attestation(&mut self, attestation: Attestation) {
        self.items.push_back(create_unsigned(Item::Attestation(attestation)));
    }

    pub fn push_version_report(&mut self, version: ProtocolVersion) {
        let report = Item::SupportedVersion(version);
        if !self.items.iter().any(|queued| *queued.item() == report) {
            self.items.push_back(create_unsigned(report));
        }
    }

    pub fn push_tick(&mut self) {
        if self.items.is_empty() {
            self.items.push_back(create_unsigned(Item::Tick));
        }
    }

    /// Queues an `Item::Plan`. A full queue keeps the newest plan numbers, which replays do not have.
    pub fn push_plan(&mut self, item: VerifiedItem) {
        let Item::Plan(signed) = item.item() else { return };
        let (key, rank) = (signed.public_key, (signed.plan.number, signed.plan.expires_at_ms));
        if !self.plans.iter().any(|(.., queued)| queued.item() == item.item()) {
            self.plans.push((key, rank, item));
        }
        let of_key = self.plans.iter().enumerate().filter(|(_, (signer, ..))| *signer == key);
        if of_key.clone().count() > MAX_QUEUED_PLANS_PER_KEY
            && let Some((index, _)) = of_key.min_by_key(|(_, (_, rank, _))| *rank)
        {
            self.plans.remove(index);
        }
    }

    /// Returns false if the queue is full.
    pub fn push_proof(&mut self, key: RequestKey, account: AccountId) -> bool {
        let has_capacity = self.proofs.len() < MAX_QUEUED_PROOFS;
        if has_capacity {
            self.proofs.push((key, account));
        }
        has_capacity
    }

    /// Returns the items to propose. Unless many are left from the last vertex, they include the result of
    /// `take_bundles`, the plans, and the oldest proofs while `admit_proof` accepts them.
    pub fn take_items(
        &mut self,
        take_bundles: impl FnOnce() -> Vec<VerifiedItem>,
        admit_proof: impl FnMut(&Item) -> bool,
    ) -> VecDeque<VerifiedItem> {
        if self.items.len() < MAX_QUEUED_PROOFS {
            self.items.extend(take_bundles());
            self.items.extend(self.plans.drain(..).map(|(.., item)| item));
            let proofs = self.proofs.iter().map(|&(key, account)| Item::Prove { key, account });
            let admitted: Vec<_> = proofs.take_while(admit_proof).map(create_unsigned).collect();
            self.proofs.drain(..admitted.len());
            self.items.extend(admitted);
        }
        std::mem::take(&mut self.items)
    }

    /// Keeps the part of the result of [`Self::take_items`] that did not fit the vertex.
    pub fn restore_items(&mut self, items: VecDeque<VerifiedItem>) {
        self.items.extend(items);
    }

    pub fn is_empty(&self) -> bool {
        self.items.is_empty() && self.plans.is_empty() && self.proofs.is_empty()
    }
}
