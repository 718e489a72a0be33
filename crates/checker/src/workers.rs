//! Data parallelism that can be turned off.

use rayon::prelude::*;

#[derive(Clone, Copy)]
pub struct Workers {
    pub use_threads: bool,
}

impl Workers {
    /// Returns the results in the order of `items`.
    pub fn map<'a, T: Sync, R: Send>(
        self,
        items: &'a [T],
        apply: impl Fn(&'a T) -> R + Sync + Send,
    ) -> Vec<R> {
        if self.use_threads {
            items.par_iter().with_max_len(1).map(apply).collect()
        } else {
            items.iter().map(apply).collect()
        }
    }

    /// Concatenates `parts` and sorts the result.
    pub fn merge_sorted<T: Ord + Send>(self, parts: Vec<Vec<T>>) -> Vec<T> {
        let mut items = Vec::with_capacity(parts.iter().map(Vec::len).sum());
        parts.into_iter().for_each(|part| items.extend(part));
        if self.use_threads {
            items.par_sort_unstable();
        } else {
            items.sort_unstable();
        }
        items
    }
}

/// Splits sorted `items` into tasks of about `task_size` items, without splitting a group.
pub fn split_between_groups<T>(
    mut items: &[T],
    task_size: usize,
    is_same_group: impl Fn(&T, &T) -> bool,
) -> Vec<&[T]> {
    let mut tasks = Vec::new();
    while !items.is_empty() {
        let mut end = task_size.min(items.len());
        while end < items.len() && is_same_group(&items[end - 1], &items[end]) {
            end += 1;
        }
        let (task, rest) = items.split_at(end);
        tasks.push(task);
        items = rest;
    }
    tasks
}
