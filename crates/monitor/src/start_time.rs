//! The start time of the process, by whose changes an alert counts restarts.

use std::sync::OnceLock;
use std::time::UNIX_EPOCH;

/// Returns the Unix time of the first call, which the set-up of the HTTP routes makes.
pub fn get_start_time_s() -> u64 {
    static START_TIME_S: OnceLock<u64> = OnceLock::new();
    *START_TIME_S.get_or_init(|| UNIX_EPOCH.elapsed().unwrap_or_default().as_secs())
}
