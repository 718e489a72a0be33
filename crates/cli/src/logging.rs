//! The log of long-running commands.

use std::io::Write;
use std::io::{Stderr, stderr};

use tracing::level_filters::LevelFilter;
use tracing_subscriber::fmt::SubscriberBuilder;
use tracing_subscriber::fmt::format::{DefaultFields, Format};

/// Logs to standard error, and drops a line that cannot be written. By default the subscriber reports that failure
/// with `eprintln!`, which panics on the same full disk or closed pipe.
pub fn configure_logging() -> SubscriberBuilder<DefaultFields, Format, LevelFilter, fn() -> Stderr> {
    tracing_subscriber::fmt().log_internal_errors(false).with_writer(stderr)
}

/// Writes a line to standard error. Unlike `eprintln!`, it does not panic on a full disk or a closed pipe.
pub fn print_notice(text: impl std::fmt::Display) {
    _ = writeln!(std::io::stderr(), "{text}");
}
