//! Measures heap memory per thread, and thereby per simulated network.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;

thread_local! {
    static ALLOCATED_BYTES: Cell<isize> = const { Cell::new(0) };
}

/// A global allocator that counts the bytes of `A` per thread, at the cost of one addition per call. In a program
/// without it every measurement is 0.
pub struct CountingAllocator<A>(pub A);

#[inline]
fn add_allocated_bytes(byte_count: isize) {
    ALLOCATED_BYTES.with(|total| total.update(|total| total.wrapping_add(byte_count)));
}

// SAFETY: every method forwards its arguments to `A` unchanged, and the counter neither allocates nor panics.
#[allow(unsafe_code)]
unsafe impl<A: GlobalAlloc> GlobalAlloc for CountingAllocator<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        add_allocated_bytes(layout.size() as isize);
        unsafe { self.0.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        add_allocated_bytes(layout.size() as isize);
        unsafe { self.0.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        add_allocated_bytes(-(layout.size() as isize));
        unsafe { self.0.dealloc(pointer, layout) }
    }

    #[inline]
    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        add_allocated_bytes((new_size as isize).wrapping_sub(layout.size() as isize));
        unsafe { self.0.realloc(pointer, layout, new_size) }
    }
}

/// Drops `value`, and returns the heap bytes that nothing else shared with it.
pub fn measure_retained_bytes<T>(value: T) -> u64 {
    let allocated_bytes = ALLOCATED_BYTES.get();
    drop(value);
    allocated_bytes.wrapping_sub(ALLOCATED_BYTES.get()).max(0) as u64
}
