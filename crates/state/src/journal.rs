//! What every write leaves besides its row.

use std::collections::BTreeSet;

use mojave_crypto::Digest;
use mojave_types::Height;
use mojave_types::storage::{ChangeSet, Partition};

use crate::undo::UndoLog;
use crate::write_log::WriteLog;

pub struct Journal {
    pub write_log: WriteLog,
    pub undo: UndoLog,
    open_height: Height,
    /// The partitions that the next snapshot deletes.
    dropped_partitions: BTreeSet<Partition>,
    is_snapshot_requested: bool,
}

impl Journal {
    pub(crate) fn new(height: Height) -> Self {
        Self {
            write_log: WriteLog::default(),
            undo: UndoLog::new(height),
            open_height: height + 1,
            dropped_partitions: BTreeSet::new(),
            is_snapshot_requested: false,
        }
    }

    /// Returns the height of the block being executed, or of the next one.
    #[inline]
    pub fn get_open_height(&self) -> Height {
        self.open_height
    }

    /// Returns the hash of the block's writes.
    pub fn finish_block(&mut self) -> Digest {
        self.undo.finish_block();
        self.open_height += 1;
        self.write_log.finish_block()
    }

    /// Asks for a snapshot even if the shard becomes idle.
    pub fn request_snapshot(&mut self) {
        self.is_snapshot_requested = true;
    }

    pub fn is_snapshot_requested(&self) -> bool {
        self.is_snapshot_requested
    }

    /// Deletes `partition` with the next snapshot.
    pub fn drop_partition(&mut self, partition: Partition) {
        self.dropped_partitions.insert(partition);
        self.request_snapshot();
    }

    /// Returns whether the next snapshot would have deleted `partition`.
    pub(crate) fn cancel_drop(&mut self, partition: Partition) -> bool {
        self.dropped_partitions.remove(&partition)
    }

    /// Returns the rows written and the partitions dropped since the previous snapshot.
    pub fn take_changes(&mut self) -> (Box<dyn ChangeSet>, Vec<Partition>) {
        self.is_snapshot_requested = false;
        let partitions = self.dropped_partitions.iter().copied().collect();
        (Box::new(self.write_log.take_changes(std::mem::take(&mut self.dropped_partitions))), partitions)
    }
}
