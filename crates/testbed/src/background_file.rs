//! Appends to a file from a thread of its own. The validators keep the file system busy, and a thread that measures
//! time must not wait for it.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::sync::mpsc::{self, SyncSender};
use std::thread::JoinHandle;

use anyhow::{Context, Result, anyhow};

const CHUNK_BYTES: usize = 256 << 10;
/// Left to itself, the kernel writes 30 s of data in one burst, which stalls the validators' logs.
const CHUNKS_PER_SYNC: usize = 4;
/// With this many chunks unwritten, a write blocks.
const MAX_QUEUED_CHUNKS: usize = 1024;

pub struct BackgroundFile {
    chunk: Vec<u8>,
    sender: SyncSender<Vec<u8>>,
    thread: JoinHandle<Result<()>>,
}

impl BackgroundFile {
    /// Fails if `path` exists.
    pub fn create(path: &Path) -> Result<Self> {
        let mut file = File::create_new(path).with_context(|| format!("cannot create {}", path.display()))?;
        let (sender, receiver) = mpsc::sync_channel::<Vec<u8>>(MAX_QUEUED_CHUNKS);
        let path = path.to_owned();
        let thread = std::thread::Builder::new().name("file-writer".into()).spawn(move || {
            let result = receiver.iter().zip(1_usize..).try_for_each(|(chunk, number)| {
                file.write_all(&chunk)?;
                if number % CHUNKS_PER_SYNC == 0 { file.sync_data() } else { Ok(()) }
            });
            result.with_context(|| format!("cannot write {}", path.display()))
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
        self.sender.send(std::mem::take(&mut self.chunk)).map_err(|_| io::ErrorKind::BrokenPipe.into())
    }
}
