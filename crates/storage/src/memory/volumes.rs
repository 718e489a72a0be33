//! The volumes of a simulated disk.

use std::collections::BTreeMap;
use std::sync::Arc;

use mojave_crypto::{Digest, hash_bulk};
use mojave_types::volume::{FileVersion, VolumeFile, VolumeStore};

use super::Shared;
use super::reads::count_file_read;

pub(super) type Volumes = BTreeMap<Digest, (Arc<[u8]>, FileVersion)>;

pub(super) struct MemoryVolumes(pub Shared<Volumes>);

struct MemoryVolumeFile {
    volumes: Shared<Volumes>,
    bytes: Vec<u8>,
}

impl VolumeStore for MemoryVolumes {
    fn create_file(&self) -> Box<dyn VolumeFile> {
        Box::new(MemoryVolumeFile { volumes: self.0.share(), bytes: Vec::new() })
    }

    fn get_size_bytes(&self, root: &Digest) -> Option<u64> {
        Some(self.0.lock().get(root)?.0.len() as u64)
    }

    fn get_version(&self, root: &Digest) -> Option<FileVersion> {
        Some(self.0.lock().get(root)?.1)
    }

    fn read_range(&self, root: &Digest, offset: u64, length: usize) -> Option<Vec<u8>> {
        count_file_read(1, length);
        Some(self.0.lock().get(root)?.0.get(usize::try_from(offset).ok()?..)?.get(..length)?.to_vec())
    }

    fn list_roots(&self) -> Vec<Digest> {
        self.0.lock().keys().copied().collect()
    }

    fn delete_volume(&self, root: &Digest) {
        self.0.lock().remove(root);
    }
}

impl VolumeFile for MemoryVolumeFile {
    fn append(&mut self, bytes: &[u8]) {
        self.bytes.extend_from_slice(bytes);
    }

    fn commit(self: Box<Self>, root: &Digest) {
        let version = FileVersion(hash_bulk(&self.bytes));
        self.volumes.lock().insert(*root, (self.bytes.into(), version));
    }
}
