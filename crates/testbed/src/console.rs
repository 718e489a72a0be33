//! How a long operation reports its progress and learns of Ctrl-C.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

/// The exit code of a shell command that SIGINT ended.
const INTERRUPTED_EXIT_CODE: i32 = 130;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Receives messages for the user.
pub trait Progress: Sync {
    /// Announces the next step.
    fn show_stage(&self, text: &str);
    /// Replaces the detail of the current step. It is called several times per second.
    fn show_detail(&self, text: &str);
    fn show_warning(&self, text: &str);
}

/// A flag that SIGINT, SIGTERM and SIGHUP set.
#[derive(Clone, Debug, Default)]
pub struct Interrupt(Arc<AtomicBool>);

impl Interrupt {
    /// Installs the signal handlers. A second Ctrl-C ends the process at once, and its children with it.
    pub fn install() -> Result<Self> {
        let flag = Arc::new(AtomicBool::new(false));
        signal_hook::flag::register_conditional_shutdown(SIGINT, INTERRUPTED_EXIT_CODE, flag.clone())?;
        for signal in [SIGINT, SIGTERM, SIGHUP] {
            signal_hook::flag::register(signal, flag.clone()).context("cannot install a signal handler")?;
        }
        Ok(Self(flag))
    }

    pub fn is_set(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }

    pub fn require_unset(&self) -> Result<()> {
        ensure!(!self.is_set(), "interrupted");
        Ok(())
    }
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
