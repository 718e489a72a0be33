//! Measures the state store with the rows of one shard: genesis, flushes with compaction, point reads and scans.
//!
//! Usage: `cargo run --release -p mojave-storage --example measure_store -- TRANSFERS_PER_S SECONDS`. Linux only.

use std::error::Error;
use std::time::{Duration, Instant};

use mojave_crypto::Digest;
use mojave_storage::StateStore;
use mojave_sync::CheckpointId;
use mojave_types::storage::{ChangeSet, ChangeVisitor, FIRST_EXPIRING_TABLE, Partition, Watermarks};
use mojave_types::{ShardId, ValidatorId, ValidatorIndex};

const PARTITION_COUNT: u32 = 256;
const ACCOUNTS_PER_PARTITION: u64 = 7400;
const RETENTION_MS: u64 = 120_000;
const READ_COUNT: u64 = 300_000;

fn mix_bits(value: u64) -> u64 {
    (value ^ value >> 29)
        .wrapping_mul(0x9e37_79b9_7f4a_7c15)
        .rotate_left(31)
        .wrapping_mul(0xbf58_476d_1ce4_e5b9)
}

fn create_account_key(partition: u32, index: u64) -> [u8; 21] {
    let mut key = [1; 21];
    key[..4].copy_from_slice(&partition.to_be_bytes());
    key[5..13].copy_from_slice(&(index * (u64::MAX / ACCOUNTS_PER_PARTITION)).to_be_bytes());
    key[13..].copy_from_slice(&mix_bits(index).to_be_bytes());
    key
}

/// Per partition: about `account_count` rows of 63 bytes, and `record_count` rows of 100 bytes in `times_ms`.
struct Rows {
    account_count: u64,
    record_count: u64,
    times_ms: std::ops::Range<u64>,
}

impl ChangeSet for Rows {
    fn visit_sorted(&mut self, visit: &mut ChangeVisitor<'_>) {
        let duration_ms = self.times_ms.end - self.times_ms.start;
        for partition in 0..PARTITION_COUNT {
            let is_changed = |index: &u64| {
                mix_bits(index + (self.times_ms.start << 20)) % ACCOUNTS_PER_PARTITION < self.account_count
            };
            for index in (0..ACCOUNTS_PER_PARTITION).filter(is_changed) {
                visit(&create_account_key(partition, index), Some(&[7; 42]));
            }
            let mut key = [FIRST_EXPIRING_TABLE; 37];
            key[..4].copy_from_slice(&partition.to_be_bytes());
            for index in 0..self.record_count {
                let time_ms = self.times_ms.start + index * duration_ms / self.record_count;
                key[5..11].copy_from_slice(&time_ms.to_be_bytes()[2..]);
                key[11..19].copy_from_slice(&index.to_be_bytes());
                visit(&key, Some(&[7; 63]));
            }
        }
    }
}

/// Returns field `index` of a line of /proc/self/`name` that starts with `prefix`.
fn read_process_field(name: &str, prefix: &str, index: usize) -> f64 {
    let text = std::fs::read_to_string(format!("/proc/self/{name}")).unwrap_or_default();
    let line = text.lines().find(|line| line.starts_with(prefix)).unwrap_or_default();
    line.split_whitespace().nth(index).and_then(|field| field.parse().ok()).unwrap_or(f64::NAN)
}

/// Returns the user and system time of all threads, from ticks of 10 ms.
fn get_cpu_us() -> f64 {
    (read_process_field("stat", "", 13) + read_process_field("stat", "", 14)) * 1e4
}

fn wait_for_compaction() {
    loop {
        let before = get_cpu_us();
        std::thread::sleep(Duration::from_millis(100));
        if get_cpu_us() <= before {
            return;
        }
    }
}

fn measure_reads(store: &dyn StateStore) {
    let start = Instant::now();
    for random in (0..READ_COUNT).map(mix_bits) {
        let key =
            create_account_key((random >> 40) as u32 % PARTITION_COUNT, random % ACCOUNTS_PER_PARTITION);
        assert!(store.get(&key).is_some());
    }
    print!("read {:.2} us, ", start.elapsed().as_secs_f64() * 1e6 / READ_COUNT as f64);
    let start = Instant::now();
    for random in (0..READ_COUNT).map(mix_bits) {
        let mut key = create_account_key((random >> 40) as u32 % PARTITION_COUNT, 0);
        key[4..12].copy_from_slice(&(random | 1 << 63).to_be_bytes());
        assert!(store.get(&key).is_none());
    }
    print!("miss {:.2} us, ", start.elapsed().as_secs_f64() * 1e6 / READ_COUNT as f64);
    let (start, mut row_count) = (Instant::now(), 0_u32);
    store.scan(&[0], &[0xff], &mut |_, _| {
        row_count += 1;
        true
    });
    println!(
        "scan {:.3} us for each of {row_count} rows",
        start.elapsed().as_secs_f64() * 1e6 / f64::from(row_count)
    );
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments =
        std::env::args().skip(1).map(|argument| argument.parse()).collect::<Result<Vec<u64>, _>>()?;
    let [transfers_per_s, duration_s] = arguments[..] else {
        return Err("expected TRANSFERS_PER_S SECONDS".into());
    };
    let root = tempfile::tempdir()?;
    let (data, genesis) = (root.path().join("data"), root.path().join("genesis"));
    let id = ValidatorId { shard: ShardId(0), index: ValidatorIndex(0) };
    let accounts = Rows { account_count: ACCOUNTS_PER_PARTITION, record_count: 0, times_ms: 0..0 };
    mojave_storage::write_genesis_store(&genesis, Digest::default(), id.shard, vec![Box::new(accounts)])?;
    let directory = mojave_storage::open(&data, &genesis, Digest::default(), id, Box::new(|| {}))?;
    let store = &*directory.store;
    print!("genesis: ");
    measure_reads(store);

    // A transfer has two entries, and a flush follows 15 s or a million entries.
    let interval_ms = (500_000_000 / transfers_per_s).min(15_000);
    let transfer_count = transfers_per_s * interval_ms / 1000 / u64::from(PARTITION_COUNT);
    let partitions: Vec<_> = (0..PARTITION_COUNT).map(Partition).collect();
    let (start_cpu_us, start_bytes) = (get_cpu_us(), read_process_field("io", "wchar", 1));
    for index in 0..duration_s * 1000 / interval_ms {
        let times_ms = index * interval_ms..(index + 1) * interval_ms;
        let watermark_ms = times_ms.end.saturating_sub(RETENTION_MS);
        store.ingest(vec![Box::new(Rows {
            account_count: transfer_count,
            record_count: transfer_count,
            times_ms,
        })]);
        store.create_checkpoint(CheckpointId(index), &[]);
        store.allow_expiry(&partitions, &Watermarks { watermark_ms, ..Watermarks::default() });
        index
            .checked_sub(2)
            .into_iter()
            .for_each(|old_index| store.delete_checkpoint(CheckpointId(old_index)));
        wait_for_compaction();
    }
    let total_count = (transfers_per_s * duration_s) as f64;
    print!(
        "loaded: {:.2} us and {:.0} written bytes per transfer, peak RSS {:.0} MiB, ",
        (get_cpu_us() - start_cpu_us) / total_count,
        (read_process_field("io", "wchar", 1) - start_bytes) / total_count,
        read_process_field("status", "VmHWM", 1) / 1024.0,
    );
    measure_reads(store);
    Ok(())
}
