//! The memory allocator.

mod thread_cache;

use mimalloc::MiMalloc;
use mojave_simulator::CountingAllocator;

use self::thread_cache::ThreadCache;
pub use self::thread_cache::enable_thread_cache;

/// The count lets `mojave simulate` check its bounds on memory. See `journal/decisions/simulated-cost.md`.
#[global_allocator]
static ALLOCATOR: CountingAllocator<ThreadCache<MiMalloc>> = CountingAllocator(ThreadCache(MiMalloc));

/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY_OPTION: libmimalloc_sys::mi_option_t = 15;
/// Longer than the time between the flushes and moves of a sale, so that each reuses the buffers of the one before.
const PURGE_DELAY_MS: std::ffi::c_long = 600_000;

/// Makes the allocator keep freed memory. A virtual machine can take several CPU-seconds to fault in a gigabyte.
/// Call it before any thread starts.
pub fn configure_allocator() {
    // SAFETY: the function only stores an integer, and no other thread reads the options yet.
    #[allow(unsafe_code)]
    unsafe {
        libmimalloc_sys::mi_option_set_default(PURGE_DELAY_OPTION, PURGE_DELAY_MS);
    }
}
