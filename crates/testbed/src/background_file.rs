//! Appends to a file from a thread of its own. The validators keep the file system busy, and a thread that measures
//! time must not wait for it. The file stands for records on other machines, so it stays in memory while it can, and
//! leaves the disk to the validators.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread::JoinHandle;

use anyhow::{Context, Result, anyhow};

use crate::local::host;

const CHUNK_BYTES: usize = 256 << 10;
/// Left to itself, the kernel writes 30 s of data in one burst, which stalls the validators' logs.
const CHUNKS_PER_SYNC: usize = 4;
/// With this many chunks unwritten, a write blocks.
const MAX_QUEUED_CHUNKS: usize = 1024;

/// All files together hold at most the machine's memory divided by this. The history check needs more afterwards.
const HELD_MEMORY_DIVISOR: u64 = 12;

static HELD_BYTES: AtomicU64 = AtomicU64::new(0);

/// Writes the chunks in order. Over the memory limit, each new chunk displaces the oldest one.
fn write_chunks(mut file: File, chunks: &Receiver<Vec<u8>>) -> io::Result<()> {
    let max_held_bytes = host::get_memory_bytes() / HELD_MEMORY_DIVISOR;
    let mut held = VecDeque::new();
    let write_chunk = |file: &mut File, chunk: Vec<u8>| {
        HELD_BYTES.fetch_sub(chunk.len() as u64, Ordering::Relaxed);
        file.write_all(&chunk)
    };
    let mut written_count = 0;
    for chunk in chunks {
        let held_bytes = HELD_BYTES.fetch_add(chunk.len() as u64, Ordering::Relaxed);
        held.push_back(chunk);
        if let Some(oldest) = held.pop_front_if(|_| held_bytes > max_held_bytes) {
            write_chunk(&mut file, oldest)?;
            written_count += 1;
            if written_count % CHUNKS_PER_SYNC == 0 {
                file.sync_data()?;
            }
        }
    }
    held.into_iter().try_for_each(|chunk| write_chunk(&mut file, chunk))
}

pub struct BackgroundFile {
    chunk: Vec<u8>,
    sender: SyncSender<Vec<u8>>,
    thread: JoinHandle<Result<()>>,
}

impl BackgroundFile {
    /// Fails if `path` exists.
    pub fn create(path: &Path) -> Result<Self> {
        let file = File::create_new(path).with_context(|| format!("cannot create {}", path.display()))?;
        let (sender, receiver) = mpsc::sync_channel::<Vec<u8>>(MAX_QUEUED_CHUNKS);
        let path = path.to_owned();
        let thread = std::thread::Builder::new().name("file-writer".into()).spawn(move || {
            write_chunks(file, &receiver).with_context(|| format!("cannot write {}", path.display()))
        })?;
        Ok(Self { chunk: Vec::new(), sender, thread })
    }

    /// Waits until everything is written. It returns the cause of any earlier failure of `write`.
    pub fn close(mut self) -> Result<()> {
        let flushed = self.flush();
        drop(self.sender);
        self.thread.join().map_err(|_| anyhow!("the file writer panicked"))??;
        Ok(flushed?)
    }
}

impl Write for BackgroundFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.chunk.extend_from_slice(bytes);
        if self.chunk.len() >= CHUNK_BYTES {
            self.flush()?;
        }
        Ok(bytes.len())
    }

    /// Passes the buffered bytes to the thread, without waiting for it.
    fn flush(&mut self) -> io::Result<()> {
        self.chunk.shrink_to_fit();
        self.sender.send(std::mem::take(&mut self.chunk)).map_err(|_| io::ErrorKind::BrokenPipe.into())
    }
}
