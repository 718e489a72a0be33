//! A snapshot interval that does not end during a test. Intervals end at their multiples in ledger time, so no constant does.

use std::time::{SystemTime, UNIX_EPOCH};

const HOUR_MS: u64 = 3_600_000;

/// Returns an interval that ends on neither of two shards in the hour after `now_ms`. Shard 1's is offset by half.
fn select_interval_ms(now_ms: u64) -> u64 {
    let is_constant = |half_ms: &u64| now_ms / half_ms == (now_ms + HOUR_MS) / half_ms;
    2 * (HOUR_MS..=12 * HOUR_MS).rev().find(is_constant).unwrap()
}

pub fn format_settings_without_snapshots() -> String {
    let now_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
    format!("[parameters]\nsnapshot_interval_ms = {}", select_interval_ms(now_ms))
}

#[test]
fn no_snapshot_is_due_within_an_hour_at_any_time_of_day() {
    let midnight_ms = 20_828 * 24 * HOUR_MS;
    for now_ms in (midnight_ms..midnight_ms + 24 * HOUR_MS).step_by(59_000) {
        let interval_ms = select_interval_ms(now_ms);
        for time_ms in [now_ms, now_ms + interval_ms / 2] {
            assert_eq!(time_ms / interval_ms, (time_ms + HOUR_MS) / interval_ms, "at {now_ms}");
        }
    }
}
