//! Test rows and flushes.

use std::collections::BTreeMap;

use mojave_types::Height;
use mojave_types::storage::{
    ChangeSet, ChangeVisitor, FIRST_EXPIRING_TABLE, Partition, StateReader, get_row_time_ms,
};

pub type Rows = BTreeMap<Vec<u8>, Vec<u8>>;

/// Rows with an earlier time are expired in every flush.
pub const WATERMARK_MS: u64 = 10;

pub struct Changes(pub BTreeMap<Vec<u8>, Option<Vec<u8>>>);

impl ChangeSet for Changes {
    fn visit_sorted(&mut self, visit: &mut ChangeVisitor<'_>) {
        self.0.iter().for_each(|(key, value)| visit(key, value.as_deref()));
    }
}

/// Returns `row_count` permanent rows and as many expiring ones, whose times are 0, 1, 2 and so on.
pub fn create_rows(partition: Partition, row_count: u64, version: u64) -> Rows {
    let create_row = |table: u8, number: u64| {
        let key = [&partition.prefix()[..], &[table], &number.to_be_bytes()[2..]].concat();
        (key, (number ^ version << 32).to_le_bytes().repeat(number as usize % 20))
    };
    (0..row_count)
        .flat_map(|number| [create_row(0, number), create_row(FIRST_EXPIRING_TABLE, number)])
        .collect()
}

/// Returns the unexpired rows of a partition, without its prefix.
pub fn read_partition(store: &dyn StateReader, partition: Partition) -> Rows {
    let mut rows = Rows::new();
    store.scan(&partition.prefix(), &partition.end(), &mut |key, value| {
        if get_row_time_ms(key).is_none_or(|time_ms| time_ms >= WATERMARK_MS) {
            rows.insert(key[4..].to_vec(), value.to_vec());
        }
        true
    });
    rows
}

#[derive(Clone)]
pub struct Flush {
    pub height: Height,
    pub rows: Rows,
    pub deleted_keys: Vec<Vec<u8>>,
    pub live_partitions: Vec<Partition>,
    pub dropped_partitions: Vec<Partition>,
    pub pinned_heights: Vec<Height>,
    pub record_watermarks_ms: Vec<(Partition, u64)>,
}

impl Flush {
    /// Rewrites `row_count` rows in each of `partitions` and in the shard's partition.
    pub fn new(height: Height, partitions: &[Partition], row_count: u64) -> Self {
        let live_partitions = [partitions, &[Partition::SHARD]].concat();
        let rows = live_partitions
            .iter()
            .flat_map(|partition| create_rows(*partition, row_count, height.0))
            .collect();
        Self {
            height,
            rows,
            deleted_keys: Vec::new(),
            live_partitions,
            dropped_partitions: Vec::new(),
            pinned_heights: Vec::new(),
            record_watermarks_ms: Vec::new(),
        }
    }
}
