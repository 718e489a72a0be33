//! A window that nested classes share without a queue. Once it is full, only the classes that hold far less than their
//! siblings get slots, so they never wait, and the largest ones pay for it.

use std::collections::hash_map::Entry;

use crate::FairClass;
use foldhash::HashMap;
use mojave_types::Micros;

use crate::{Window, WindowConfig};

/// Small classes may fill the window to this multiple of its size, or of its initial size if that is larger.
const MAX_OVERSHOOT_FACTOR: usize = 2;
/// A class is small if it holds less than the usual amount of its siblings divided by this.
const SMALL_CLASS_DIVISOR: u64 = 2;

pub trait SlotClass: FairClass {
    /// Returns how many times each slot of this class counts when it is compared with its siblings.
    fn get_slot_cost(&self) -> u64 {
        1
    }
}

#[derive(Clone, Copy, Default)]
struct Usage {
    slot_count: u64,
    /// The sum, over the slots, of the cost of the subclass that holds each. Its mean is near the largest subclass.
    total_subclass_cost: u64,
}

pub struct SharedWindow<C> {
    /// Its slots change only through the methods below.
    pub window: Window,
    initial_size: usize,
    /// By class, and `None` for the whole window. It is never iterated.
    usages: HashMap<Option<C>, Usage>,
}

impl<C: SlotClass> SharedWindow<C> {
    pub fn new(config: WindowConfig) -> Self {
        Self { window: Window::new(config), initial_size: config.initial_size, usages: HashMap::default() }
    }

    /// Returns whether `class` or one that encloses it is small.
    pub fn is_small(&self, class: &C) -> bool {
        let get_usage = |class: &Option<C>| self.usages.get(class).copied().unwrap_or_default();
        std::iter::successors(Some(class.clone()), C::get_parent).any(|class| {
            let (parent, slot_cost) = (get_usage(&class.get_parent()), class.get_slot_cost());
            let cost = slot_cost * (get_usage(&Some(class)).slot_count + 1);
            SMALL_CLASS_DIVISOR * cost * parent.slot_count < parent.total_subclass_cost
        })
    }

    /// Returns whether a request of `class` may take a slot, and notes if the window is full.
    pub fn check_slot(&mut self, class: &C) -> bool {
        self.check_unreserved_slot(class, 0)
    }

    /// Like [`Self::check_slot`], but the window counts as full with `reserved_count` free slots.
    pub fn check_unreserved_slot(&mut self, class: &C, reserved_count: usize) -> bool {
        if self.window.count_in_flight() + reserved_count < self.window.get_size() {
            return true;
        }
        self.window.record_shortage();
        let max_count = MAX_OVERSHOOT_FACTOR * self.window.get_size().max(self.initial_size);
        self.window.count_in_flight() < max_count && self.is_small(class)
    }

    fn change_usage(&mut self, class: C, change: i64) {
        let (mut key, mut cost_change) = (Some(class), 0);
        loop {
            let mut entry = match self.usages.entry(key.clone()) {
                Entry::Occupied(entry) => entry,
                Entry::Vacant(entry) => entry.insert_entry(Usage::default()),
            };
            let usage = entry.get_mut();
            let square_change = change * (2 * usage.slot_count as i64 + change);
            usage.slot_count = usage.slot_count.saturating_add_signed(change);
            usage.total_subclass_cost = usage.total_subclass_cost.saturating_add_signed(cost_change);
            if usage.slot_count == 0 {
                entry.remove();
            }
            let Some(class) = key else { return };
            (key, cost_change) = (class.get_parent(), square_change * class.get_slot_cost() as i64);
        }
    }

    /// Takes a slot, free or not. [`Self::complete_request`] or [`Self::free_slot`] must follow.
    pub fn occupy_slot(&mut self, class: C, now: Micros) {
        self.change_usage(class, 1);
        self.window.occupy_slot(now);
    }

    /// Frees the slot of a request whose latency says nothing about the queue.
    pub fn free_slot(&mut self, class: C) {
        self.change_usage(class, -1);
        self.window.free_slot();
    }

    pub fn complete_request(&mut self, class: C, latency: Micros, now: Micros) {
        self.change_usage(class, -1);
        self.window.complete_request(latency, now);
    }
}
