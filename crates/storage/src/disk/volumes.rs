//! The volumes of sealed records: one file each, named by its root in hex.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use mojave_crypto::{Digest, hash_bulk};
use mojave_types::encode;
use mojave_types::volume::{FileVersion, VolumeFile, VolumeStore};
use tempfile::NamedTempFile;

use super::error::{Context, OrStop, Result};
use super::{files, system};

pub(super) struct DiskVolumes {
    directory: PathBuf,
}

impl DiskVolumes {
    /// Removes the files that a crash left incomplete.
    pub fn open(directory: &Path) -> Result<Self> {
        files::create_directory(directory)?;
        for name in files::list_names(directory)?.iter().filter(|name| name.parse::<Digest>().is_err()) {
            files::remove_path(&directory.join(name))?;
        }
        Ok(Self { directory: directory.to_owned() })
    }

    fn get_path(&self, root: &Digest) -> PathBuf {
        self.directory.join(root.to_string())
    }
}

impl VolumeStore for DiskVolumes {
    fn create_file(&self) -> Box<dyn VolumeFile> {
        // The directory may have been deleted with its volumes.
        files::create_directory(&self.directory).or_stop();
        let file = NamedTempFile::new_in(&self.directory).context("create a file in", &self.directory);
        Box::new(DiskVolumeFile(file.or_stop()))
    }

    fn get_size_bytes(&self, root: &Digest) -> Option<u64> {
        Some(self.get_path(root).metadata().ok()?.len())
    }

    fn get_version(&self, root: &Digest) -> Option<FileVersion> {
        let file = self.get_path(root).metadata().ok()?;
        Some(FileVersion(hash_bulk(&encode(&(file.ino(), file.len(), file.ctime(), file.ctime_nsec())))))
    }

    fn read_range(&self, root: &Digest, offset: u64, length: usize) -> Option<Vec<u8>> {
        let mut bytes = vec![0; length];
        File::open(self.get_path(root)).ok()?.read_exact_at(&mut bytes, offset).ok()?;
        Some(bytes)
    }

    fn list_roots(&self) -> Vec<Digest> {
        files::list_names(&self.directory).or_stop().iter().filter_map(|name| name.parse().ok()).collect()
    }

    fn delete_volume(&self, root: &Digest) {
        files::remove_path(&self.get_path(root)).or_stop();
    }
}

struct DiskVolumeFile(NamedTempFile);

impl VolumeFile for DiskVolumeFile {
    /// Waits for the disk, so that a log sync never queues behind a whole volume.
    fn append(&mut self, bytes: &[u8]) {
        let descriptor = self.0.write_all(bytes).and_then(|()| self.0.reopen());
        system::wait_for_writeback(&descriptor.context("write", self.0.path()).or_stop());
    }

    fn commit(self: Box<Self>, root: &Digest) {
        let path = self.0.path().with_file_name(root.to_string());
        self.0.as_file().sync_data().context("sync", &path).or_stop();
        self.0.persist(&path).map_err(|error| error.error).context("create", &path).or_stop();
        files::sync_parent(&path).or_stop();
    }
}
