//! The items that go ahead of client requests in this validator's next vertex.

use std::collections::{BTreeMap, VecDeque};

use mojave_crypto::PublicKey;
use mojave_flow::FairQueue;
use mojave_types::{AccountId, Attestation, ClientId, Item, RequestKey, VerifiedItem, accept_unsigned};

const MAX_QUEUED_PLANS_PER_KEY: usize = 8;
const MAX_PROOFS_PER_VERTEX: usize = 512;
const MAX_QUEUED_PROOFS: usize = 4 * MAX_PROOFS_PER_VERTEX;

/// The record to prove.
type ProofSubject = (RequestKey, AccountId);

/// Valid items other than requests and bundles that wait for the next proposal.
pub(crate) struct ProtocolQueue {
    /// Attestations, ticks, and bundles that did not fit the last proposal.
    items: VecDeque<VerifiedItem>,
    /// Each with its signer if it has only one, and its number and expiry.
    plans: Vec<(Option<PublicKey>, (u64, u64), VerifiedItem)>,
    proofs: FairQueue<ClientId, ProofSubject>,
    /// The jobs in `proofs` per key. A key that a block has answered is absent, so its jobs are skipped.
    proof_counts: BTreeMap<RequestKey, usize>,
    /// The proof whose turn came when the last vertex was full.
    next_proof: Option<ProofSubject>,
}

impl Default for ProtocolQueue {
    fn default() -> Self {
        let proofs = FairQueue::new(1, MAX_QUEUED_PROOFS * size_of::<ProofSubject>());
        Self {
            items: VecDeque::new(),
            plans: Vec::new(),
            proofs,
            proof_counts: BTreeMap::new(),
            next_proof: None,
        }
    }
}

fn create_unsigned(item: Item) -> VerifiedItem {
    accept_unsigned(item).expect("the item has no signature")
}

impl ProtocolQueue {
    pub fn push_attestation(&mut self, attestation: Attestation) {
        self.items.push_back(create_unsigned(Item::Attestation(attestation)));
    }

    /// Queues an item without a signature, unless an equal one is queued.
    pub fn push_unique(&mut self, item: Item) {
        if !self.items.iter().any(|queued| *queued.item() == item) {
            self.items.push_back(create_unsigned(item));
        }
    }

    pub fn has_handover(&self) -> bool {
        self.items.iter().any(|queued| matches!(queued.item(), Item::Handover(_)))
    }

    pub fn push_tick(&mut self) {
        if self.items.is_empty() {
            self.items.push_back(create_unsigned(Item::Tick));
        }
    }

    /// Queues a plan or a proposal. A full queue keeps the newest numbers, which replays do not have.
    pub fn push_plan(&mut self, item: VerifiedItem) {
        let (key, rank) = if let Item::Plan(signed) = item.item() {
            (Some(signed.public_key), (signed.plan.number, signed.plan.expires_at_ms))
        } else if let Item::Proposal(signed) = item.item() {
            (signed.proposal.find_announcer(), (signed.proposal.number, signed.proposal.expires_at_ms))
        } else {
            return;
        };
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

    /// Returns the proofs that a full queue has dropped, which may include this one.
    pub fn push_proof(&mut self, client: ClientId, subject: ProofSubject) -> Vec<(ClientId, ProofSubject)> {
        *self.proof_counts.entry(subject.0).or_default() += 1;
        let mut dropped = self.proofs.push(client, subject, size_of::<ProofSubject>(), 1);
        dropped.retain(|(_, (key, _))| self.release_proof(*key));
        dropped
    }

    /// Cancels the queued proofs of `answered_keys`. Another validator has usually ordered them.
    pub fn cancel_proofs(&mut self, answered_keys: impl Iterator<Item = RequestKey>) {
        if !self.proof_counts.is_empty() {
            answered_keys.for_each(|key| _ = self.proof_counts.remove(&key));
        }
    }

    /// Accounts for a job that has left `proofs`. Returns false if it was cancelled.
    fn release_proof(&mut self, key: RequestKey) -> bool {
        let Some(count) = self.proof_counts.remove(&key) else { return false };
        self.proof_counts.extend((count > 1).then_some((key, count - 1)));
        true
    }

    fn pop_proof(&mut self) -> Option<ProofSubject> {
        loop {
            let (_, subject) = self.proofs.pop()?;
            if self.release_proof(subject.0) {
                return Some(subject);
            }
        }
    }

    /// Returns the items to propose. Unless many are left from the last vertex, they include the result of
    /// `take_bundles`, the plans, and the proofs of the clients in turn while `admit_proof` accepts them.
    pub fn take_items(
        &mut self,
        take_bundles: impl FnOnce() -> Vec<VerifiedItem>,
        mut admit_proof: impl FnMut(&Item) -> bool,
    ) -> VecDeque<VerifiedItem> {
        if self.items.len() < MAX_PROOFS_PER_VERTEX {
            self.items.extend(take_bundles());
            self.items.extend(self.plans.drain(..).map(|(.., item)| item));
            for _ in 0..MAX_PROOFS_PER_VERTEX {
                let Some((key, account)) = self.next_proof.take().or_else(|| self.pop_proof()) else {
                    break;
                };
                let proof = Item::Prove { key, account };
                if !admit_proof(&proof) {
                    self.next_proof = Some((key, account));
                    break;
                }
                self.items.push_back(create_unsigned(proof));
            }
        }
        std::mem::take(&mut self.items)
    }

    /// Keeps the part of the result of [`Self::take_items`] that did not fit the vertex.
    pub fn restore_items(&mut self, items: VecDeque<VerifiedItem>) {
        self.items.extend(items);
    }

    pub fn is_empty(&self) -> bool {
        self.items.is_empty() && self.plans.is_empty() && self.proofs.is_empty() && self.next_proof.is_none()
    }
}
