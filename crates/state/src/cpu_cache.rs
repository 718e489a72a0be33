//! Hints to the CPU cache. On a host with many validators, all state is cold when a block starts, and a hop that loads
//! its rows one after the other spends most of its time waiting for memory.

/// The size of a cache line.
const LINE_BYTES: usize = 64;

/// Starts loading the cache line in which `value` starts.
#[inline(always)]
pub fn prefetch_value<T>(value: &T) {
    prefetch_address(std::ptr::from_ref(value).cast());
}

/// Starts loading the two cache lines from the one in which `value` starts.
#[inline(always)]
pub fn prefetch_two_lines<T>(value: &T) {
    prefetch_value(value);
    prefetch_address(std::ptr::from_ref(value).cast::<i8>().wrapping_add(LINE_BYTES));
}

/// Starts loading every cache line of `value`.
#[inline(always)]
pub fn prefetch_all_lines<T>(value: &T) {
    for offset in (0..size_of::<T>()).step_by(LINE_BYTES).chain([size_of::<T>().saturating_sub(1)]) {
        prefetch_address(std::ptr::from_ref(value).cast::<i8>().wrapping_add(offset));
    }
}

#[inline(always)]
#[allow(unsafe_code, unused_variables)]
fn prefetch_address(address: *const i8) {
    // SAFETY: every x86-64 CPU has the instruction, which has no effect on memory and never faults.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address);
    }
}
