//! A map by partition with a row of its own, which exists only while the map has an entry.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::encode;
use mojave_types::storage::{Partition, StateReader};

use crate::journal::Journal;
use crate::keys::{RowKey, decode_row};

pub(super) struct PartitionMap<T> {
    pub by_partition: BTreeMap<Partition, T>,
    has_row: bool,
}

impl<T> Default for PartitionMap<T> {
    fn default() -> Self {
        Self { by_partition: BTreeMap::new(), has_row: false }
    }
}

impl<T: BorshSerialize + BorshDeserialize> PartitionMap<T> {
    pub fn load(store: &dyn StateReader, key: RowKey) -> Self {
        let row = store.get(key.as_bytes());
        Self { has_row: row.is_some(), by_partition: row.map(|row| decode_row(&row)).unwrap_or_default() }
    }

    pub fn write_row(&mut self, journal: &mut Journal, key: RowKey) {
        let value = Some(&self.by_partition).filter(|entries| !entries.is_empty()).map(encode);
        if std::mem::replace(&mut self.has_row, value.is_some()) || value.is_some() {
            journal.write_log.append(&key, value.as_deref());
        }
    }
}
