//! How a long operation reports its progress and learns of Ctrl-C.

use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result};
pub use mojave_node::Interrupt;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Receives messages for the user.
pub trait Progress: Sync {
    /// Announces the next step.
    fn show_stage(&self, text: &str);
    /// Replaces the detail of the current step. It is called several times per second.
    fn show_detail(&self, text: &str);
    fn show_warning(&self, text: &str);
}

/// The user's side of a long operation.
#[derive(Clone, Copy)]
pub struct Console<'a> {
    pub progress: &'a dyn Progress,
    pub interrupt: &'a Interrupt,
}

impl Console<'_> {
    /// Runs `job` on a thread of its own, and calls `on_wait` several times per second until it ends. After
    /// Ctrl-C it returns at once and leaves the thread to end with the process.
    pub fn run_interruptibly<T: Send + 'static>(
        self,
        job: impl FnOnce() -> T + Send + 'static,
        on_wait: impl Fn(),
    ) -> Result<T> {
        let (sender, receiver) = mpsc::channel();
        std::thread::spawn(move || sender.send(job()));
        loop {
            match receiver.recv_timeout(POLL_INTERVAL) {
                Err(mpsc::RecvTimeoutError::Timeout) => self.interrupt.require_unset()?,
                result => return result.context("a worker thread panicked"),
            }
            on_wait();
        }
    }
}
