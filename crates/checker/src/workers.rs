//! Threads that take their tasks from a shared queue.

use std::borrow::Cow;
use std::io;
use std::sync::{Mutex, MutexGuard, PoisonError};

use crate::frames::Frames;

/// A task verifies the signatures of about this many bytes of frames in one batch.
const TASK_BYTES: usize = 1 << 20;

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

pub fn join_thread<T>(thread: std::thread::ScopedJoinHandle<'_, T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// Calls `work` on each of `thread_count` threads, of which the caller's is one. Each gets an iterator over the `tasks`
/// that it takes. An error empties the queue.
pub fn run_tasks<T>(
    thread_count: usize,
    tasks: impl Iterator<Item = T> + Send,
    work: impl Fn(&mut dyn Iterator<Item = T>) -> io::Result<()> + Sync,
) -> io::Result<()> {
    let queue = Mutex::new(Some(tasks.fuse()));
    let run_thread = || {
        work(&mut std::iter::from_fn(|| lock(&queue).as_mut()?.next())).inspect_err(|_| *lock(&queue) = None)
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> = (1..thread_count).map(|_| scope.spawn(run_thread)).collect();
        threads.into_iter().fold(run_thread(), |result, thread| result.and(join_thread(thread)))
    })
}

/// Consecutive frames of the input.
pub struct FrameBatch<'a>(io::Result<Vec<(u32, crate::Frame<'a>)>>);

impl<'a> FrameBatch<'a> {
    /// Returns each frame with its index in the input.
    pub fn decompress(self) -> io::Result<Vec<(u32, Cow<'a, [u8]>)>> {
        self.0?.into_iter().map(|(index, frame)| Ok((index, frame.into_bytes()?))).collect()
    }
}

pub fn batch_frames<'a>(frames: Frames<'a>) -> impl Iterator<Item = FrameBatch<'a>> + Send {
    let mut frames = (0..).zip(frames.fuse());
    std::iter::from_fn(move || {
        let (mut batch, mut byte_count) = (Vec::new(), 0);
        while byte_count < TASK_BYTES {
            match frames.next() {
                Some((index, Ok(frame))) => {
                    byte_count += frame.get_stored_size();
                    batch.push((index, frame));
                }
                Some((_, Err(error))) => return Some(FrameBatch(Err(error))),
                None => break,
            }
        }
        (!batch.is_empty()).then_some(FrameBatch(Ok(batch)))
    })
}
