//! Keeps runs in memory up to a limit, and the rest in a temporary file.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use crate::frames::decompress;
use crate::workers::lock;

enum Location {
    Memory(Vec<u8>),
    File(Arc<File>),
}

/// The chunks of a run that have not been read.
pub struct Run {
    location: Location,
    offset: u64,
    chunk_sizes: std::vec::IntoIter<u32>,
}

pub struct RunStore {
    max_memory_bytes: u64,
    received_bytes: AtomicU64,
    directory: Option<PathBuf>,
    /// The file, which has no name, and its length.
    spill: Mutex<Option<(Arc<File>, u64)>>,
}

impl Run {
    pub fn get_size(&self) -> u64 {
        self.chunk_sizes.as_slice().iter().map(|size| u64::from(*size)).sum()
    }
}

impl RunStore {
    /// Without a `directory`, all runs stay in memory.
    pub fn new(max_memory_bytes: u64, directory: Option<PathBuf>) -> Self {
        Self { max_memory_bytes, received_bytes: AtomicU64::new(0), directory, spill: Mutex::new(None) }
    }

    fn describe_error(&self, error: &io::Error) -> io::Error {
        let directory = self.directory.clone().unwrap_or_default();
        io::Error::new(
            error.kind(),
            format!("cannot use a temporary file in {}: {error}", directory.display()),
        )
    }

    pub fn store_run(&self, chunk_sizes: Vec<u32>, bytes: &[u8]) -> io::Result<Run> {
        let chunk_sizes = chunk_sizes.into_iter();
        let is_full = self.received_bytes.fetch_add(bytes.len() as u64, Relaxed) > self.max_memory_bytes;
        let Some(directory) = self.directory.as_ref().filter(|_| is_full) else {
            return Ok(Run { location: Location::Memory(bytes.to_vec()), offset: 0, chunk_sizes });
        };
        let write = || {
            let mut spill = lock(&self.spill);
            let (file, length) = match &mut *spill {
                Some(spill) => spill,
                None => spill.insert((Arc::new(tempfile::tempfile_in(directory)?), 0)),
            };
            let (file, offset) = (file.clone(), *length);
            *length += bytes.len() as u64;
            drop(spill);
            file.write_all_at(bytes, offset)?;
            Ok(Run { location: Location::File(file), offset, chunk_sizes })
        };
        write().map_err(|error| self.describe_error(&error))
    }

    /// Returns the next chunk of `run`, decompressed.
    pub fn read_chunk(&self, run: &mut Run) -> io::Result<Option<Vec<u8>>> {
        let Some(size) = run.chunk_sizes.next() else { return Ok(None) };
        let offset = run.offset;
        run.offset += u64::from(size);
        match &run.location {
            Location::Memory(bytes) => decompress(&bytes[offset as usize..run.offset as usize]).map(Some),
            Location::File(file) => {
                let mut bytes = vec![0; size as usize];
                file.read_exact_at(&mut bytes, offset).map_err(|error| self.describe_error(&error))?;
                decompress(&bytes).map(Some)
            }
        }
    }
}
