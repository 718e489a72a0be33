//! Standard output. `println!` would panic on a closed pipe or a full disk.

use std::fmt::Display;
use std::io::{self, Write};

use anyhow::{Context, Result};

use crate::logging::print_notice;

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
