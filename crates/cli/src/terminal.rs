//! Shows the progress of long commands on standard error: a spinner on a terminal, plain lines elsewhere.

use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use anyhow::Result;
use indicatif::{ProgressBar, ProgressStyle};
use mojave_testbed::{Console, Interrupt, Progress};

use crate::logging::print_notice;

const SPINNER_INTERVAL: Duration = Duration::from_millis(120);
/// Without a terminal, a detail is printed at most this often.
const PLAIN_DETAIL_INTERVAL: Duration = Duration::from_secs(5);

pub struct Terminal {
    spinner: ProgressBar,
    printed_at: Mutex<Instant>,
    pub interrupt: Interrupt,
}

impl Terminal {
    /// Also installs the handler of Ctrl-C.
    pub fn open() -> Result<Self> {
        let style = ProgressStyle::with_template("{spinner} {prefix} ({elapsed}) {wide_msg}")?;
        let spinner = ProgressBar::new_spinner().with_style(style);
        Ok(Self { spinner, printed_at: Mutex::new(Instant::now()), interrupt: Interrupt::install()? })
    }

    pub fn get_console(&self) -> Console<'_> {
        Console { progress: self, interrupt: &self.interrupt }
    }

    /// Removes the spinner until the next stage.
    pub fn clear(&self) {
        self.spinner.disable_steady_tick();
        self.spinner.finish_and_clear();
    }
}

impl Drop for Terminal {
    fn drop(&mut self) {
        self.clear();
    }
}

impl Progress for Terminal {
    fn show_stage(&self, text: &str) {
        if self.spinner.is_hidden() {
            print_notice(text);
            *self.printed_at.lock().unwrap_or_else(PoisonError::into_inner) = Instant::now();
            return;
        }
        self.spinner.reset();
        self.spinner.set_prefix(text.to_owned());
        self.spinner.set_message("");
        self.spinner.enable_steady_tick(SPINNER_INTERVAL);
    }

    fn show_detail(&self, text: &str) {
        let mut printed_at = self.printed_at.lock().unwrap_or_else(PoisonError::into_inner);
        if !self.spinner.is_hidden() {
            self.spinner.set_message(text.to_owned());
        } else if printed_at.elapsed() >= PLAIN_DETAIL_INTERVAL {
            print_notice(format_args!("  {text}"));
            *printed_at = Instant::now();
        }
    }

    fn show_warning(&self, text: &str) {
        self.spinner.suspend(|| print_notice(format_args!("warning: {text}")));
    }
}
