//! The validator options that an operator would choose for a workload when all validators share one machine.

use crate::local::{ValidatorTuning, host};
use crate::workload::Workload;

const SHARED_CPU_TURN_INTERVAL_US: u32 = 3000;
/// The heap that a validator grows by, per request per second on its shard, and its bound.
const HEAP_MIB_PER_REQUEST_RATE: f64 = 0.05;
const MAX_PREFAULTED_MIB: f64 = 512.0;
/// All validators together prefault at most this fraction of the machine's memory.
const PREFAULTED_MEMORY_SHARE: f64 = 0.25;
/// The log that a validator writes before it recycles segments, per request per second on its shard.
const LOG_MIB_PER_REQUEST_RATE: f64 = 0.012;
const MAX_PREALLOCATED_LOG_MIB: f64 = 256.0;

pub(super) fn choose_tuning(workload: &Workload) -> ValidatorTuning {
    let validator_count = workload.network.shards * workload.network.validators_per_shard;
    let shard_rate = workload.get_peak_rate() / workload.network.shards as f64;
    let heap_mib = shard_rate * HEAP_MIB_PER_REQUEST_RATE;
    let memory_mib =
        (host::get_memory_bytes() >> 20) as f64 * PREFAULTED_MEMORY_SHARE / validator_count as f64;
    let cpu_count = std::thread::available_parallelism().map_or(1, usize::from);
    ValidatorTuning {
        min_turn_interval_us: if validator_count > cpu_count { SHARED_CPU_TURN_INTERVAL_US } else { 0 },
        preallocate_log_mib: (shard_rate * LOG_MIB_PER_REQUEST_RATE).min(MAX_PREALLOCATED_LOG_MIB) as u16,
        prefault_heap_mib: heap_mib.min(memory_mib).min(MAX_PREFAULTED_MIB) as u16,
    }
}
