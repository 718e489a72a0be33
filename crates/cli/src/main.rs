//! The `mojave` command.

mod allocator;
mod amount_text;
mod commands;
mod credential;
mod csv_input;
mod logging;
mod output_file;
mod session;
mod terminal;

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
    mojave_testbed::bind_lifetime_to_launcher();
    match Arguments::parse().command.run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
