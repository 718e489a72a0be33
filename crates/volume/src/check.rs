//! Checks every byte of a volume's file, by writing it again from its verified pages into a comparison. The root alone
//! does not cover the pointers that a look-up follows.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use mojave_crypto::Digest;
use mojave_types::volume::{SharedVolumeStore, VolumeFile, VolumeKey};

use crate::file::{Extent, VolumeWriter, read_pages};

struct ComparedFile {
    store: SharedVolumeStore,
    root: Digest,
    offset: u64,
    is_equal: Arc<AtomicBool>,
}

impl VolumeFile for ComparedFile {
    fn append(&mut self, bytes: &[u8]) {
        let stored_bytes = self.store.read_range(&self.root, self.offset, bytes.len());
        self.is_equal.fetch_and(stored_bytes.as_deref() == Some(bytes), Ordering::Relaxed);
        self.offset += bytes.len() as u64;
    }

    fn commit(self: Box<Self>, _: &Digest) {
        self.is_equal
            .fetch_and(self.store.get_size_bytes(&self.root) == Some(self.offset), Ordering::Relaxed);
    }
}

pub(crate) enum CheckResult {
    Partial(Box<FileCheck>),
    Intact,
    Damaged,
}

pub(crate) struct FileCheck {
    store: SharedVolumeStore,
    root: Digest,
    /// The start of the first page that is not checked.
    cursor: VolumeKey,
    writer: VolumeWriter,
    is_equal: Arc<AtomicBool>,
}

impl FileCheck {
    pub fn new(store: SharedVolumeStore, root: Digest) -> Self {
        let is_equal = Arc::new(AtomicBool::new(true));
        let file = ComparedFile { store: store.clone(), root, offset: 0, is_equal: is_equal.clone() };
        Self { store, root, cursor: VolumeKey::MIN, writer: VolumeWriter::for_file(Box::new(file)), is_equal }
    }

    /// Checks the pages of the next index node. It blocks.
    pub fn check_node(mut self: Box<Self>) -> CheckResult {
        let Some(node) = read_pages(&*self.store, &self.root, self.cursor, Extent::Node) else {
            return CheckResult::Damaged;
        };
        self.cursor = self.writer.append_pages(&node, self.cursor);
        if self.cursor != VolumeKey::MAX {
            return CheckResult::Partial(self);
        }
        self.writer.commit();
        if self.is_equal.load(Ordering::Relaxed) { CheckResult::Intact } else { CheckResult::Damaged }
    }
}
