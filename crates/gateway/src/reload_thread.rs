//! Reloads a file on a thread of its own, since a read can block for good, as on a network mount that hangs.

use std::io;
use std::sync::mpsc::{SyncSender, sync_channel};

/// Dropping it ends the thread, without waiting for that.
pub struct ReloadThread {
    requests: SyncSender<()>,
    missed_count: usize,
}

impl ReloadThread {
    pub fn spawn(name: &str, mut reload: impl FnMut() + Send + 'static) -> io::Result<Self> {
        let (requests, receiver) = sync_channel(1);
        std::thread::Builder::new()
            .name(name.to_owned())
            .spawn(move || receiver.iter().for_each(|()| reload()))?;
        Ok(Self { requests, missed_count: 0 })
    }

    /// Returns how many consecutive requests have found the thread still in one reload. Unlike a duration, that count does
    /// not grow while the process is paused.
    pub fn request_reload(&mut self) -> usize {
        self.missed_count = if self.requests.try_send(()).is_ok() { 0 } else { self.missed_count + 1 };
        self.missed_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocked_reload_is_counted_and_blocks_no_request() {
        let (release, released) = sync_channel::<()>(0);
        let mut thread = ReloadThread::spawn("test", move || _ = released.recv()).unwrap();
        // The thread takes one request at any time, which restarts the count once.
        assert!((0..100).map(|_| thread.request_reload()).max() >= Some(49));
        drop(release);
        while thread.request_reload() > 0 {
            std::thread::yield_now();
        }
    }
}
