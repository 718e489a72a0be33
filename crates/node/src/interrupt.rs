//! How a long-running command learns that it must stop.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result, ensure};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

/// The exit code of a shell command that SIGINT ended.
const INTERRUPTED_EXIT_CODE: i32 = 130;

/// Returns whether the process has inherited an ignored SIGHUP, as from `nohup`.
fn is_hangup_ignored() -> bool {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask =
        status.lines().find_map(|line| u128::from_str_radix(line.strip_prefix("SigIgn:")?.trim(), 16).ok());
    mask.is_some_and(|mask| mask & (1 << (SIGHUP - 1)) != 0)
}

/// A flag that SIGINT and SIGTERM set, and SIGHUP unless it is ignored.
#[derive(Clone, Debug, Default)]
pub struct Interrupt(Arc<AtomicBool>);

impl Interrupt {
    /// Installs the signal handlers. A second Ctrl-C ends the process at once, and its children with it.
    pub fn install() -> Result<Self> {
        let flag = Arc::new(AtomicBool::new(false));
        signal_hook::flag::register_conditional_shutdown(SIGINT, INTERRUPTED_EXIT_CODE, flag.clone())?;
        for signal in [SIGINT, SIGTERM].into_iter().chain((!is_hangup_ignored()).then_some(SIGHUP)) {
            signal_hook::flag::register(signal, flag.clone()).context("cannot install a signal handler")?;
        }
        Ok(Self(flag))
    }

    pub fn set_at_end_of_input(&self) {
        let flag = self.0.clone();
        std::thread::spawn(move || {
            _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
            flag.store(true, Ordering::Relaxed);
        });
    }

    pub fn is_set(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }

    pub fn require_unset(&self) -> Result<()> {
        ensure!(!self.is_set(), "interrupted");
        Ok(())
    }
}
