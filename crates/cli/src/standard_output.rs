//! Standard output. `println!` would panic on a closed pipe or a full disk.

use std::fmt::Display;
use std::io::{self, Write};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};

use crate::escaping::escape_controls;
use crate::logging::print_notice;

#[derive(Clone, Copy, clap::Args)]
pub struct FormatArguments {
    /// Print the result as JSON
    #[arg(long, global = true)]
    pub json: bool,
}

impl FormatArguments {
    /// Prints `json` with `--json`, and `text` without.
    pub fn print(self, text: impl Display, json: impl serde::Serialize) -> Result<()> {
        let output = if self.json { serde_json::to_string_pretty(&json)? } else { text.to_string() };
        print_result(escape_controls(output.trim_end()))
    }

    /// Like [`print_progress`]. With `--json`, standard output has only the result, so `text` goes to standard error.
    pub fn print_progress(self, text: impl Display) {
        if self.json { print_notice(format_args!("{text}")) } else { print_progress(text) }
    }
}

pub fn format_time(time_ms: u64) -> String {
    const END_OF_YEAR_9999_MS: u64 = 253_402_300_799_999;
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(time_ms.min(END_OF_YEAR_9999_MS)))
        .to_string()
}

/// Treats a closed pipe as success, since its reader needs no more output.
pub fn ignore_closed_pipe(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == io::ErrorKind::BrokenPipe { Ok(()) } else { Err(error) })
}

/// Prints `text` and a newline. The error repeats `text`, so that it is not lost.
pub fn print_result(text: impl Display) -> Result<()> {
    ignore_closed_pipe(writeln!(io::stdout(), "{text}"))
        .with_context(|| format!("{text}\ncannot write this result to standard output"))
}

/// Like [`print_result`], for a command that must continue after a failed write. `text` then goes to standard error.
pub fn print_progress(text: impl Display) {
    if let Err(error) = print_result(text) {
        print_notice(format_args!("warning: {error:#}"));
    }
}
