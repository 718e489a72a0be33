//! The state of one class.

use std::collections::VecDeque;

use super::NodeIndex;
use super::length_index::LengthIndex;

pub(super) struct QueuedJob<J> {
    pub job: J,
    pub size_bytes: usize,
    pub cost: u64,
}

pub(super) struct Node<C, J> {
    /// `None` for the root and for unused nodes.
    pub class: Option<C>,
    pub parent: NodeIndex,
    pub weight: u32,
    /// What it may still spend in this round. A class without jobs keeps its node until it has repaid a debt.
    pub credit: i64,
    /// The credit from which it has no debt.
    pub idle_credit: i64,
    /// Of its own jobs and those of its subclasses.
    pub size_bytes: usize,
    pub jobs: VecDeque<QueuedJob<J>>,
    /// In the order of their turns.
    pub children: VecDeque<NodeIndex>,
    pub child_lengths: LengthIndex,
    /// Its position in the `child_lengths` of its parent.
    pub length_position: usize,
}

impl<C, J> Node<C, J> {
    pub fn new(class: Option<C>, parent: NodeIndex, weight: u32) -> Self {
        Self {
            class,
            parent,
            weight,
            credit: 0,
            idle_credit: 1,
            size_bytes: 0,
            jobs: VecDeque::new(),
            children: VecDeque::new(),
            child_lengths: LengthIndex::default(),
            length_position: 0,
        }
    }

    pub fn get_length(&self) -> usize {
        self.size_bytes.div_ceil(self.weight as usize)
    }

    pub fn is_idle(&self) -> bool {
        self.size_bytes == 0 && self.credit >= self.idle_credit
    }
}
