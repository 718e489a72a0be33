//! Reuses the small blocks that a thread has freed last, which are still in its CPU cache.
//!
//! mimalloc reuses a freed block only after all other free blocks of its page, and reads each block that it hands out.
//! A validator's thread runs for a millisecond at a time, so most allocations then miss the CPU cache. See
//! `journal/decisions/execution-cost.md`.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;

/// The alignment and the smallest size of a cached block.
const BLOCK_ALIGNMENT: usize = 16;
const MAX_BLOCK_BYTES: usize = 8 << 10;
/// Sizes are rounded up to four steps per doubling, as mimalloc does.
const STEP_BITS: u32 = 2;
const CLASS_COUNT: usize = SizeClass::for_size(MAX_BLOCK_BYTES).index + 1;
/// A thread thus keeps at most 1.7 MiB.
const MAX_BLOCKS_PER_CLASS: u8 = 32;

#[derive(Clone, Copy, PartialEq, Eq)]
struct SizeClass {
    index: usize,
    size_bytes: usize,
}

impl SizeClass {
    /// `size_bytes` is in `1..=MAX_BLOCK_BYTES`.
    #[inline]
    const fn for_size(size_bytes: usize) -> Self {
        let last_unit = size_bytes.wrapping_sub(1) / BLOCK_ALIGNMENT;
        let shift = (last_unit | 1 << STEP_BITS).ilog2().wrapping_sub(STEP_BITS);
        let step = last_unit >> shift;
        Self {
            index: ((shift as usize) << STEP_BITS).wrapping_add(step),
            size_bytes: (step.wrapping_add(1) << shift).wrapping_mul(BLOCK_ALIGNMENT),
        }
    }

    /// Returns `None` for a `layout` that is never cached.
    #[inline]
    fn find(layout: Layout) -> Option<Self> {
        (layout.size() <= MAX_BLOCK_BYTES && layout.align() <= BLOCK_ALIGNMENT)
            .then(|| Self::for_size(layout.size()))
    }

    #[inline]
    fn get_layout(self) -> Layout {
        // SAFETY: the alignment is a power of two, and the size is at most `MAX_BLOCK_BYTES`.
        unsafe { Layout::from_size_align_unchecked(self.size_bytes, BLOCK_ALIGNMENT) }
    }
}

/// One stack of free blocks per size class.
struct FreeBlocks {
    /// The capacity of each stack. It is 0 until `enable_thread_cache`.
    capacity: Cell<u8>,
    counts: [Cell<u8>; CLASS_COUNT],
    stacks: [[Cell<*mut u8>; MAX_BLOCKS_PER_CLASS as usize]; CLASS_COUNT],
}

thread_local! {
    static FREE_BLOCKS: FreeBlocks = const {
        FreeBlocks {
            capacity: Cell::new(0),
            counts: [const { Cell::new(0) }; _],
            stacks: [const { [const { Cell::new(std::ptr::null_mut()) }; _] }; _],
        }
    };
}

impl FreeBlocks {
    #[inline]
    fn pop_block(&self, class: SizeClass) -> Option<*mut u8> {
        let index = self.counts[class.index].get().checked_sub(1)?;
        self.counts[class.index].set(index);
        Some(self.stacks[class.index][usize::from(index)].get())
    }

    /// Returns false if the stack is full.
    #[inline]
    fn push_block(&self, class: SizeClass, block: *mut u8) -> bool {
        let count = self.counts[class.index].get();
        let has_room = count < self.capacity.get();
        if has_room {
            self.stacks[class.index][usize::from(count)].set(block);
            self.counts[class.index].set(count + 1);
        }
        has_room
    }
}

/// Makes the calling thread keep freed blocks. It must live as long as the process, because its end would leak them.
pub fn enable_thread_cache() {
    FREE_BLOCKS.with(|blocks| blocks.capacity.set(MAX_BLOCKS_PER_CLASS));
}

/// All instances share the blocks of a thread, so a thread with a cache may use only one.
pub(super) struct ThreadCache<A>(pub A);

// SAFETY: every thread allocates and frees a block of a size class with the layout of that class, which fits each layout
// in it. A block is in a stack only between its deallocation and its next allocation. Other layouts pass unchanged.
unsafe impl<A: GlobalAlloc> GlobalAlloc for ThreadCache<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = SizeClass::find(layout);
        let cached = class.and_then(|class| FREE_BLOCKS.with(|blocks| blocks.pop_block(class)));
        cached.unwrap_or_else(|| unsafe { self.0.alloc(class.map_or(layout, SizeClass::get_layout)) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if SizeClass::find(layout).is_none() {
            return unsafe { self.0.alloc_zeroed(layout) };
        }
        let block = unsafe { self.alloc(layout) };
        if !block.is_null() {
            unsafe { block.write_bytes(0, layout.size()) };
        }
        block
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let class = SizeClass::find(layout);
        if !class.is_some_and(|class| FREE_BLOCKS.with(|blocks| blocks.push_block(class, block))) {
            unsafe { self.0.dealloc(block, class.map_or(layout, SizeClass::get_layout)) };
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `new_size` is valid with this alignment.
        let new_layout = unsafe { Layout::from_size_align_unchecked(new_size, layout.align()) };
        match (SizeClass::find(layout), SizeClass::find(new_layout)) {
            (None, None) => unsafe { self.0.realloc(block, layout, new_size) },
            (old_class, new_class) if old_class == new_class => block,
            _ => unsafe {
                let new_block = self.alloc(new_layout);
                if !new_block.is_null() {
                    new_block.copy_from_nonoverlapping(block, layout.size().min(new_size));
                    self.dealloc(block, layout);
                }
                new_block
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn each_size_has_the_smallest_class_that_fits_it() {
        let mut expected = SizeClass { index: 0, size_bytes: BLOCK_ALIGNMENT };
        for size_bytes in 1..=MAX_BLOCK_BYTES {
            let actual = SizeClass::for_size(size_bytes);
            if size_bytes > expected.size_bytes {
                expected = SizeClass { index: expected.index + 1, ..actual };
            }
            assert!(actual == expected, "{size_bytes}");
            assert!(
                (size_bytes..size_bytes + BLOCK_ALIGNMENT.max(size_bytes / 4)).contains(&actual.size_bytes)
            );
        }
    }

    /// It runs on the global allocator.
    #[test]
    fn blocks_keep_their_contents_and_the_last_freed_one_is_reused() {
        let run_test = || {
            enable_thread_cache();
            let addresses = [100, 110].map(|length| {
                let vector = std::hint::black_box(vec![1_u8; length]);
                vector.as_ptr().addr()
            });
            assert_eq!(addresses[0], addresses[1]);

            let mut rng = StdRng::seed_from_u64(1);
            let mut vectors = vec![Vec::<u8>::new(); 200];
            for _ in 0..20_000 {
                let (index, length) =
                    (rng.random_range(0..200), rng.random_range(0..20_000) >> rng.random_range(0..12));
                let vector = &mut vectors[index];
                assert!(vector.iter().all(|byte| usize::from(*byte) == index));
                if rng.random() {
                    *vector = vec![0; length];
                    assert!(vector.iter().all(|byte| *byte == 0));
                    vector.fill(index as u8);
                }
                vector.resize(length / 2 + 1, index as u8);
                vector.shrink_to_fit();
            }
        };
        std::thread::spawn(run_test).join().unwrap();
    }
}
