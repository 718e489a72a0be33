//! Stores a value of any size as rows of a bounded size, so that every chunk of a checkpoint fits in a frame.
//!
//! It is for the values outside buckets that a snapshot writes whole. The first part has the value's own key, and a full part
//! may be followed by another. So a smaller value, and a larger one from before protocol 6, are one ordinary row.

use crate::keys::RowKey;
use crate::state::State;

/// From protocol 6 on, no replicated row has a larger value.
pub const MAX_ROW_BYTES: usize = 1 << 20;

/// Returns the value at `key`, whose rows `get_row` reads.
pub fn read_split_row(key: RowKey, get_row: impl Fn(RowKey) -> Option<Vec<u8>>) -> Option<Vec<u8>> {
    let mut bytes = get_row(key)?;
    for part_index in 1.. {
        let is_full = bytes.len() == part_index as usize * MAX_ROW_BYTES;
        let Some(part) = is_full.then(|| get_row(key.get_part_key(part_index))).flatten() else { break };
        bytes.extend(part);
    }
    Some(bytes)
}

impl State {
    /// Writes `bytes`, in parts if `splits_rows` is set, and deletes the further parts of the previous value.
    pub fn write_split_row(&mut self, key: RowKey, bytes: Vec<u8>) {
        if !self.splits_rows {
            return self.write_unversioned_row(key, Some(bytes));
        }
        let (first_part, rest) = bytes.split_at(bytes.len().min(MAX_ROW_BYTES));
        self.write_unversioned_row(key, Some(first_part.to_vec()));
        let mut part_keys = (1..).map(|part_index| key.get_part_key(part_index));
        for (part, part_key) in rest.chunks(MAX_ROW_BYTES).zip(&mut part_keys) {
            self.write_unversioned_row(part_key, Some(part.to_vec()));
        }
        while part_keys.next().and_then(|part_key| self.take_optional_row(part_key)).is_some() {}
    }
}
