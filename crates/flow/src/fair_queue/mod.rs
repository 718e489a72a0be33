//! Shares one resource among classes of jobs by deficit round robin.
//!
//! The owner of the resource calls [`FairQueue::pop`] whenever it has capacity, and always gets a job if one is queued.
//! So a class may use all of an idle resource, and under contention it gets a share in proportion to its weight. The
//! owner may also run a job without queueing it while [`FairQueue::is_empty`].
//!
//! The order of jobs depends only on the calls. Each operation takes amortized constant time per level of nesting, if
//! a job costs no more than a few quanta. A class without jobs takes memory for as many rounds as it owes quanta.

mod latency_window;
mod length_index;
mod node;
mod paced;
mod sender_ranks;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::hash::Hash;

pub use self::latency_window::LatencyWindow;
use self::length_index::LengthIndex;
use self::node::{Node, QueuedJob};
pub use self::paced::{Capacity, PacedQueue};
pub use self::sender_ranks::{SenderRank, SenderRanks};
use mojave_types::{ClientId, ValidatorId, ValidatorIndex};

/// Identifies who is charged for a job.
pub trait FairClass: Clone + Eq + Hash {
    /// Returns the enclosing class, whose share its subclasses divide. A class's own jobs precede theirs.
    fn get_parent(&self) -> Option<Self> {
        None
    }

    /// Returns its share of the resource and of the queue's capacity, relative to the classes with the same parent.
    fn get_weight(&self) -> u32 {
        1
    }
}

impl FairClass for ClientId {
    fn get_parent(&self) -> Option<Self> {
        Some(self.get_credential()).filter(|credential| credential != self)
    }
}

impl FairClass for ValidatorId {}
impl FairClass for ValidatorIndex {}

type NodeIndex = usize;
const ROOT: NodeIndex = 0;
const MIN_PRUNING_THRESHOLD: usize = 64;

pub struct FairQueue<C, J> {
    quantum: i64,
    max_bytes: usize,
    job_count: usize,
    nodes: Vec<Node<C, J>>,
    free_nodes: Vec<NodeIndex>,
    /// It is never iterated, so its hash order has no effect.
    node_indexes: HashMap<C, NodeIndex>,
    /// The number of classes at which the idle ones are removed.
    pruning_threshold: usize,
}

impl<C: FairClass, J> FairQueue<C, J> {
    /// A class of weight 1 may spend `quantum` per round, in the caller's unit of cost. About the cost of a typical job
    /// is best. The queued jobs total at most `max_bytes`.
    pub fn new(quantum: u64, max_bytes: usize) -> Self {
        Self {
            quantum: quantum.clamp(1, i64::MAX as u64) as i64,
            max_bytes,
            job_count: 0,
            nodes: vec![Node::new(None, ROOT, 1)],
            free_nodes: Vec::new(),
            node_indexes: HashMap::new(),
            pruning_threshold: MIN_PRUNING_THRESHOLD,
        }
    }

    /// It drops no job before the next [`Self::push`].
    pub fn set_max_bytes(&mut self, max_bytes: usize) {
        self.max_bytes = max_bytes;
    }

    pub fn len(&self) -> usize {
        self.job_count
    }

    pub fn is_empty(&self) -> bool {
        self.job_count == 0
    }

    pub fn get_size_bytes(&self) -> usize {
        self.nodes[ROOT].size_bytes
    }

    /// Returns the size of the jobs of `class` and of its subclasses.
    pub fn get_class_bytes(&self, class: &C) -> usize {
        self.node_indexes.get(class).map_or(0, |&index| self.nodes[index].size_bytes)
    }

    /// Returns whether `class` and each enclosing class have jobs, and with one more byte would be among the longest,
    /// from which [`Self::push`] drops jobs.
    pub fn is_among_longest(&self, class: &C) -> bool {
        let Some(node) = self.node_indexes.get(class).map(|&index| &self.nodes[index]) else { return false };
        let next_bin = (node.size_bytes + 1).div_ceil(node.weight as usize).checked_ilog2();
        let longest = self.nodes[node.parent].child_lengths.get_longest();
        node.size_bytes > 0
            && longest.is_some_and(|index| self.nodes[index].get_length().checked_ilog2() <= next_bin)
            && class.get_parent().is_none_or(|parent| self.is_among_longest(&parent))
    }

    /// Returns the jobs of `class` itself, oldest first.
    pub fn iter_jobs(&self, class: &C) -> impl Iterator<Item = &J> {
        let node = self.node_indexes.get(class).map(|&index| &self.nodes[index]);
        node.into_iter().flat_map(|node| node.jobs.iter().map(|queued| &queued.job))
    }

    /// Queues `job`, which is charged `cost` when it is popped. Returns the jobs that were dropped to stay within
    /// `max_bytes`, which may include this one. They are the newest jobs of the longest classes, in bytes per weight and
    /// within a factor of two.
    pub fn push(&mut self, class: C, job: J, size_bytes: usize, cost: u64) -> Vec<(C, J)> {
        self.prune_idle_classes();
        self.insert_job(class, job, size_bytes, cost)
    }

    fn prune_idle_classes(&mut self) {
        if self.node_indexes.len() >= self.pruning_threshold {
            self.prune_children(ROOT);
            self.pruning_threshold = (2 * self.node_indexes.len()).max(MIN_PRUNING_THRESHOLD);
        }
    }

    /// Like [`Self::push`], but it frees no class.
    fn insert_job(&mut self, class: C, job: J, size_bytes: usize, cost: u64) -> Vec<(C, J)> {
        let (size_bytes, cost) = (size_bytes.max(1), cost.max(1));
        if size_bytes > self.max_bytes {
            return vec![(class, job)];
        }
        let index = self.get_or_insert_node(&class);
        self.nodes[index].jobs.push_back(QueuedJob { job, size_bytes, cost });
        self.job_count += 1;
        self.update_size(index, |bytes| bytes + size_bytes);
        let mut dropped = Vec::new();
        while self.get_size_bytes() > self.max_bytes {
            dropped.extend(self.drop_from_longest());
        }
        dropped
    }

    /// Removes the job whose turn it is, and charges the cost that it was pushed with.
    pub fn pop(&mut self) -> Option<(C, J)> {
        self.pop_below(ROOT)
    }

    /// Charges `class` for work that was not known when its job was pushed, at any time after the job was popped.
    /// It is free while no job is queued, so the use of an idle resource never counts against a class.
    pub fn charge(&mut self, class: &C, cost: u64) {
        if !self.is_empty() {
            let index = self.get_or_insert_node(class);
            self.charge_node(index, cost);
        }
    }

    /// Removes and returns the jobs of `class` and of its subclasses. Debts remain.
    pub fn remove_class(&mut self, class: &C) -> Vec<(C, J)> {
        let mut removed = Vec::new();
        let mut indexes = Vec::from_iter(self.node_indexes.get(class).copied());
        while let Some(index) = indexes.pop() {
            indexes.extend(&self.nodes[index].children);
            for queued in std::mem::take(&mut self.nodes[index].jobs) {
                removed.extend(self.release_job(index, queued));
            }
        }
        removed
    }

    /// Removes the next job of the node `index` or of its descendants.
    fn pop_below(&mut self, mut index: NodeIndex) -> Option<(C, J)> {
        if self.nodes[index].size_bytes == 0 {
            return None;
        }
        while self.nodes[index].jobs.is_empty() {
            index = self.select_child(index);
        }
        let queued = self.nodes[index].jobs.pop_front()?;
        self.charge_node(index, queued.cost);
        self.release_job(index, queued)
    }

    fn get_quantum(&self, index: NodeIndex) -> i64 {
        self.quantum.saturating_mul(self.nodes[index].weight.into())
    }

    fn get_or_insert_node(&mut self, class: &C) -> NodeIndex {
        if let Some(&index) = self.node_indexes.get(class) {
            return index;
        }
        let parent = class.get_parent().map_or(ROOT, |parent| self.get_or_insert_node(&parent));
        let node = Node::new(Some(class.clone()), parent, class.get_weight().max(1));
        let index = self.free_nodes.pop().unwrap_or(self.nodes.len());
        match self.nodes.get_mut(index) {
            Some(unused) => *unused = node,
            None => self.nodes.push(node),
        }
        self.add_rounds(index, 1);
        self.nodes[parent].children.push_back(index);
        self.node_indexes.insert(class.clone(), index);
        index
    }

    /// Frees a node without jobs, and its descendants. The caller removes it from its parent.
    fn free_node(&mut self, index: NodeIndex) {
        let node = std::mem::replace(&mut self.nodes[index], Node::new(None, ROOT, 1));
        node.children.into_iter().for_each(|child| self.free_node(child));
        if let Some(class) = node.class {
            self.node_indexes.remove(&class);
        }
        self.free_nodes.push(index);
    }

    /// Frees the idle descendants of `parent`, which accumulate while jobs are dropped and none is popped.
    fn prune_children(&mut self, parent: NodeIndex) {
        let mut children = std::mem::take(&mut self.nodes[parent].children);
        children.retain(|&child| {
            let is_idle = self.nodes[child].is_idle();
            if is_idle {
                self.free_node(child)
            } else {
                self.prune_children(child)
            }
            !is_idle
        });
        self.nodes[parent].children = children;
    }

    fn add_rounds(&mut self, index: NodeIndex, round_count: i64) {
        let quantum = self.get_quantum(index);
        let credit = &mut self.nodes[index].credit;
        *credit = credit.saturating_add(quantum.saturating_mul(round_count)).min(quantum);
    }

    /// Returns the next child with a job and credit. At least one child of `parent` has a job.
    fn select_child(&mut self, parent: NodeIndex) -> NodeIndex {
        loop {
            for _ in 0..self.nodes[parent].children.len() {
                let child = self.nodes[parent].children[0];
                if self.nodes[child].is_idle() {
                    self.nodes[parent].children.pop_front();
                    self.free_node(child);
                } else if self.nodes[child].credit > 0 {
                    return child;
                } else {
                    self.add_rounds(child, 1);
                    self.nodes[parent].children.rotate_left(1);
                }
            }
            self.skip_empty_rounds(parent);
        }
    }

    /// Adds the credit of all rounds in which no child could run a job, so that a large debt takes no longer to repay.
    fn skip_empty_rounds(&mut self, parent: NodeIndex) {
        let waiting = self.nodes[parent].children.iter().filter(|&&child| self.nodes[child].size_bytes > 0);
        let round_counts =
            waiting.map(|&child| self.nodes[child].credit.saturating_neg().max(0) / self.get_quantum(child));
        if let Some(round_count) = round_counts.min().filter(|count| *count > 0) {
            for position in 0..self.nodes[parent].children.len() {
                self.add_rounds(self.nodes[parent].children[position], round_count);
            }
        }
    }

    fn charge_node(&mut self, mut index: NodeIndex, cost: u64) {
        while index != ROOT {
            let node = &mut self.nodes[index];
            node.credit = node.credit.saturating_sub_unsigned(cost);
            index = node.parent;
        }
    }

    fn drop_from_longest(&mut self) -> Option<(C, J)> {
        let mut index = ROOT;
        while let Some(child) = self.nodes[index].child_lengths.get_longest() {
            index = child;
        }
        let queued = self.nodes[index].jobs.pop_back()?;
        self.release_job(index, queued)
    }

    /// Accounts for a job that has left the node `index`.
    fn release_job(&mut self, index: NodeIndex, queued: QueuedJob<J>) -> Option<(C, J)> {
        self.job_count -= 1;
        self.update_size(index, |bytes| bytes - queued.size_bytes);
        Some((self.nodes[index].class.clone()?, queued.job))
    }

    /// Applies `update` to the size of the node `index` and of each ancestor.
    fn update_size(&mut self, mut index: NodeIndex, update: impl Fn(usize) -> usize) {
        while index != ROOT {
            let node = &mut self.nodes[index];
            let (parent, position, old_length) = (node.parent, node.length_position, node.get_length());
            node.size_bytes = update(node.size_bytes);
            let new_length = node.get_length();
            if !LengthIndex::is_same_bin(old_length, new_length) {
                if let Some(moved) = self.nodes[parent].child_lengths.remove(old_length, position) {
                    self.nodes[moved].length_position = position;
                }
                self.nodes[index].length_position =
                    self.nodes[parent].child_lengths.insert(new_length, index);
            }
            index = parent;
        }
        self.nodes[ROOT].size_bytes = update(self.nodes[ROOT].size_bytes);
    }
}
