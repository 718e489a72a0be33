//! How many batch bytes each author may have logged and ordered.
//!
//! The budget is relative, so it limits no load that f+1 authors share: f authors can order a small multiple of what
//! an honest one does, and no more. Credit must cover a batch in advance, which also bounds a burst. Only certified
//! vertices raise it, because all validators see the same ones.

use std::collections::BTreeMap;

use mojave_types::{CommitteeSize, Micros, Round, ValidatorIndex};

use crate::batch::MAX_BATCH_BYTES;
use crate::dag::Dag;
use crate::vertex::VertexId;

/// The rate that an author may use whatever the others do.
const MIN_BYTES_PER_MS: u64 = 1500;
/// An author charges itself this much, so that its vertices are within the budget as each peer computes it.
const OWN_CHARGE_PERCENT: u64 = 125;
/// Two full batches, which carry a sudden load until its first vertices are certified.
const MIN_CAPACITY_BYTES: u64 = 2 * MAX_BATCH_BYTES as u64 * OWN_CHARGE_PERCENT / 100;
/// The credit per round and its limit, in multiples of the reference size.
const REFILL_FACTOR: u64 = 3;
const CAPACITY_FACTOR: u64 = 12;
/// Each round removes this fraction of a peak size.
const PEAK_DECAY_ROUNDS: u64 = 16;

#[derive(Clone, Copy)]
struct Account {
    credit_bytes: u64,
    /// The decaying weight of the largest recent certified vertex.
    peak_bytes: u64,
}

#[derive(Default)]
struct VertexWeight {
    /// Of the batches that are logged for it.
    bytes: u64,
    /// Whether that has been applied to the peak of its author.
    is_counted: bool,
}

pub(crate) struct PayloadBudget {
    size: CommitteeSize,
    own_index: ValidatorIndex,
    compute_weight: fn(&[u8]) -> usize,
    accounts: Vec<Account>,
    vertices: BTreeMap<VertexId, VertexWeight>,
    /// The round and the time of the last refill.
    refilled_at: (Round, Micros),
    /// The credit for the time since the last round.
    timed_bytes: u64,
    /// The limit of every credit.
    capacity_bytes: u64,
}

impl PayloadBudget {
    pub fn new(size: CommitteeSize, own_index: ValidatorIndex, compute_weight: fn(&[u8]) -> usize) -> Self {
        let account = Account { credit_bytes: MIN_CAPACITY_BYTES, peak_bytes: 0 };
        Self {
            size,
            own_index,
            compute_weight,
            accounts: vec![account; size.0],
            vertices: BTreeMap::new(),
            refilled_at: (Round(0), 0),
            timed_bytes: 0,
            capacity_bytes: MIN_CAPACITY_BYTES,
        }
    }

    /// Returns the number of bytes that a batch counts as. The limit lets every batch fit in the budget.
    pub fn compute_weight(&self, bytes: &[u8]) -> usize {
        (self.compute_weight)(bytes).max(bytes.len()).min(MAX_BATCH_BYTES)
    }

    /// Adds credit for the time since the last call, and at each new round whatever the reference size allows beyond that.
    pub fn refill_accounts(&mut self, dag: &Dag, now: Micros) {
        let quorum_round = dag.quorum_round();
        let (previous_round, previous_time) = std::mem::replace(&mut self.refilled_at, (quorum_round, now));
        let timed_bytes = now.saturating_sub(previous_time).saturating_mul(MIN_BYTES_PER_MS) / 1000;
        self.add_credit(timed_bytes, MIN_CAPACITY_BYTES);
        self.timed_bytes = self.timed_bytes.saturating_add(timed_bytes).min(MIN_CAPACITY_BYTES);
        for _ in 0..quorum_round.count_since(previous_round).min(CAPACITY_FACTOR / REFILL_FACTOR) {
            self.count_certified_vertices(dag);
            let reference_bytes = self.compute_reference_bytes();
            let added_bytes =
                (REFILL_FACTOR * reference_bytes).saturating_sub(std::mem::take(&mut self.timed_bytes));
            self.add_credit(added_bytes, CAPACITY_FACTOR * reference_bytes);
            self.capacity_bytes = MIN_CAPACITY_BYTES.max(CAPACITY_FACTOR * reference_bytes);
            for account in &mut self.accounts {
                account.credit_bytes = account.credit_bytes.min(self.capacity_bytes);
                account.peak_bytes -= account.peak_bytes / PEAK_DECAY_ROUNDS;
            }
        }
    }

    fn count_certified_vertices(&mut self, dag: &Dag) {
        self.vertices.retain(|id, weight| {
            if !weight.is_counted
                && dag.get_entry(*id).is_some_and(|entry| entry.get_certified_node().is_some())
            {
                weight.is_counted = true;
                let peak_bytes = &mut self.accounts[id.author.index()].peak_bytes;
                *peak_bytes = weight.bytes.max(*peak_bytes);
            }
            id.round + PEAK_DECAY_ROUNDS >= dag.quorum_round()
        });
    }

    fn add_credit(&mut self, added_bytes: u64, capacity_bytes: u64) {
        for Account { credit_bytes, .. } in &mut self.accounts {
            *credit_bytes = credit_bytes.saturating_add(added_bytes).min(capacity_bytes).max(*credit_bytes);
        }
    }

    /// Returns a vertex size that f+1 authors have recently reached, and so an honest one.
    fn compute_reference_bytes(&self) -> u64 {
        let mut sizes: Vec<_> = self.accounts.iter().map(|account| account.peak_bytes).collect();
        sizes.sort_unstable();
        sizes[self.size.0 - self.size.weak_quorum()]
    }

    fn compute_charge(&self, author: ValidatorIndex, weight: usize) -> u64 {
        weight as u64 * if author == self.own_index { OWN_CHARGE_PERCENT } else { 100 } / 100
    }

    pub fn has_credit(&self, author: ValidatorIndex, weight: usize) -> bool {
        self.compute_charge(author, weight) <= self.accounts[author.index()].credit_bytes
    }

    /// Returns whether one vertex may have this `weight`. An author that pays batch by batch could otherwise save up for
    /// a larger burst than its credit ever covers.
    pub fn is_within_capacity(&self, weight: usize) -> bool {
        weight as u64 <= self.capacity_bytes
    }

    /// Returns the weight that this validator may still propose.
    pub fn get_own_credit(&self) -> usize {
        (self.accounts[self.own_index.index()].credit_bytes * 100 / OWN_CHARGE_PERCENT) as usize
    }

    pub fn spend_credit(&mut self, author: ValidatorIndex, weight: usize) {
        let charge = self.compute_charge(author, weight);
        let credit_bytes = &mut self.accounts[author.index()].credit_bytes;
        *credit_bytes = credit_bytes.saturating_sub(charge);
    }

    pub fn refund_credit(&mut self, author: ValidatorIndex, weight: usize) {
        self.accounts[author.index()].credit_bytes += self.compute_charge(author, weight);
    }

    /// Charges one batch of the vertex `id`, whether or not there is credit.
    pub fn charge_batch(&mut self, id: VertexId, weight: usize) {
        self.spend_credit(id.author, weight);
        self.add_vertex_weight(id, weight);
    }

    pub fn add_vertex_weight(&mut self, id: VertexId, weight: usize) {
        let vertex = self.vertices.entry(id).or_default();
        *vertex = VertexWeight { bytes: vertex.bytes + weight as u64, is_counted: false };
    }

    /// Drops the weight of a vertex that the certified one of an equivocating author replaces.
    pub fn forget_vertex(&mut self, id: VertexId) {
        self.vertices.remove(&id);
    }
}
