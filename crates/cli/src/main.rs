//! The `mojave` command.

#![deny(clippy::print_stdout, clippy::print_stderr)]

mod allocator;
mod commands;
mod credential;
mod environment;
mod escaping;
mod governance;
mod logging;
mod output_file;
mod session;
mod standard_output;
mod terminal;

use std::io::Write;
use std::process::ExitCode;

use clap::Parser;

/// A sharded, asynchronous BFT ledger for payments and tickets.
#[derive(Parser)]
#[command(name = "mojave", version)]
struct Arguments {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    allocator::configure_allocator();
    environment::remove_empty_variables();
    mojave_node::restore_process_name();
    mojave_node::bind_lifetime_to_launcher();
    match Arguments::parse().command.run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            // Standard error may be on a full disk too, where `eprintln!` would panic.
            _ = writeln!(std::io::stderr(), "error: {}", escaping::escape_controls(&format!("{error:#}")));
            ExitCode::from(mojave_node::choose_exit_code(&error))
        }
    }
}
