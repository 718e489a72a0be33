//! A fair queue for a resource whose capacity is a rate, such as a part of a thread or of a link.
//!
//! The rate paces the turns that give out credit, and not the jobs. So a class within its share always has credit and
//! runs at once, however expensive the jobs of others are. Each outermost class has a burst of its own. Where their
//! number is not bounded, nest them in one class.

use super::{FairClass, FairQueue, NodeIndex, ROOT};
use crate::pacing::{NANOS_PER_MICROSECOND, compute_duration_ns};
use mojave_types::Micros;
use mojave_types::planted_bugs::{self, PlantedBug};

/// Costs are in any one unit.
#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    /// For all classes together.
    pub cost_per_s: u64,
    /// The most credit that an outermost class can have.
    pub burst_cost: u64,
    /// The credit per turn of a class of weight 1.
    pub quantum: u64,
    /// For the queued jobs of all classes together.
    pub max_bytes: usize,
}

/// A job may start while its class has credit, and the owner calls [`Self::charge`] once its cost is known.
pub struct PacedQueue<C, J> {
    capacity: Capacity,
    /// Of the outermost classes, only the first can have both a job and credit for long.
    queue: FairQueue<C, J>,
    next_turn_ns: u64,
}

fn find_outermost<C: FairClass>(class: &C) -> C {
    class.get_parent().map_or_else(|| class.clone(), |parent| find_outermost(&parent))
}

impl<C: FairClass, J> PacedQueue<C, J> {
    pub fn new(capacity: Capacity) -> Self {
        let Capacity { cost_per_s, burst_cost, quantum, max_bytes } = capacity;
        Self {
            capacity: Capacity { cost_per_s: cost_per_s.max(1), burst_cost: burst_cost.max(1), ..capacity },
            queue: FairQueue::new(quantum, max_bytes),
            next_turn_ns: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn get_class_bytes(&self, class: &C) -> usize {
        self.queue.get_class_bytes(class)
    }

    pub fn iter_jobs(&self, class: &C) -> impl Iterator<Item = &J> {
        self.queue.iter_jobs(class)
    }

    pub fn remove_class(&mut self, class: &C) -> Vec<(C, J)> {
        self.queue.remove_class(class)
    }

    /// Returns whether a job of `class` may run now without being pushed.
    pub fn can_run(&mut self, class: &C, now: Micros) -> bool {
        self.advance_turns(now);
        let node = self.queue.node_indexes.get(&find_outermost(class)).map(|&index| &self.queue.nodes[index]);
        node.is_none_or(|node| node.size_bytes == 0 && node.credit > 0)
    }

    /// Like [`FairQueue::push`].
    pub fn push(&mut self, class: C, job: J, size_bytes: usize, now: Micros) -> Vec<(C, J)> {
        if planted_bugs::is_selected(PlantedBug::NewClassPruned) {
            self.get_or_insert_outermost(&class, now);
            return self.queue.push(class, job, size_bytes, 0);
        }
        // A new outermost class is idle until it has the job, and would lose its burst if it were pruned.
        self.queue.prune_idle_classes();
        self.get_or_insert_outermost(&class, now);
        self.queue.insert_job(class, job, size_bytes, 0)
    }

    /// Removes a job whose class has credit.
    pub fn pop(&mut self, now: Micros) -> Option<(C, J)> {
        if self.is_empty() {
            return None;
        }
        let index = self.advance_turns(now)?;
        // The time for which the owner left a job waiting is not made up for.
        let burst_ns = compute_duration_ns(self.capacity.burst_cost, self.capacity.cost_per_s);
        self.next_turn_ns =
            self.next_turn_ns.max(now.saturating_mul(NANOS_PER_MICROSECOND).saturating_sub(burst_ns));
        self.queue.pop_below(index)
    }

    pub fn charge(&mut self, class: &C, cost: u64, now: Micros) {
        let outermost = self.get_or_insert_outermost(class, now);
        // Subclasses owe each other nothing while none of them waits.
        let is_contended = self.queue.nodes[outermost].size_bytes > 0;
        let index = if is_contended { self.queue.get_or_insert_node(class) } else { outermost };
        self.queue.charge_node(index, cost);
    }

    /// Returns when to call [`Self::pop`] again, if a job is queued.
    pub fn get_turn_time(&self) -> Option<Micros> {
        let turn_time = self.next_turn_ns.div_ceil(NANOS_PER_MICROSECOND);
        (!self.is_empty()).then(|| if self.find_runnable().is_some() { 0 } else { turn_time })
    }

    fn get_or_insert_outermost(&mut self, class: &C, now: Micros) -> NodeIndex {
        self.advance_turns(now);
        let class = find_outermost(class);
        if let Some(&index) = self.queue.node_indexes.get(&class) {
            return index;
        }
        if self.queue.nodes[ROOT].children.is_empty() {
            self.next_turn_ns = self.next_turn_ns.max(now.saturating_mul(NANOS_PER_MICROSECOND));
        }
        let index = self.queue.get_or_insert_node(&class);
        let node = &mut self.queue.nodes[index];
        node.idle_credit = self.capacity.burst_cost.min(i64::MAX as u64) as i64;
        node.credit = node.idle_credit;
        index
    }

    fn find_runnable(&self) -> Option<NodeIndex> {
        let first = self.queue.nodes[ROOT].children.front().copied();
        first.filter(|&index| self.queue.nodes[index].size_bytes > 0 && self.queue.nodes[index].credit > 0)
    }

    /// Gives out the credit of the time up to `now`, until a class can run a job. Returns that class.
    fn advance_turns(&mut self, now: Micros) -> Option<NodeIndex> {
        while self.find_runnable().is_none() && self.next_turn_ns <= now.saturating_mul(NANOS_PER_MICROSECOND)
        {
            let previous = self.queue.nodes[ROOT].children.pop_front()?;
            if self.queue.nodes[previous].is_idle() {
                self.queue.free_node(previous);
            } else {
                self.queue.nodes[ROOT].children.push_back(previous);
            }
            let index = *self.queue.nodes[ROOT].children.front()?;
            let quantum = self.queue.get_quantum(index);
            let node = &mut self.queue.nodes[index];
            let added_credit = quantum.min(node.idle_credit.saturating_sub(node.credit));
            node.credit += added_credit;
            let duration_ns = compute_duration_ns(added_credit as u64, self.capacity.cost_per_s);
            self.next_turn_ns = self.next_turn_ns.saturating_add(duration_ns);
        }
        self.find_runnable()
    }
}
