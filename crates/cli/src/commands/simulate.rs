//! `mojave simulate`.

use std::cell::Cell;
use std::sync::{Mutex, PoisonError};

use indicatif::ProgressBar;
use mojave_simulator::{Counter, RunSummary, Scenario, simulate_seed};
use rayon::prelude::*;
use serde_json::{Map, json};

use crate::standard_output::FormatArguments;

/// Run whole networks with faults under a seeded scheduler. Exits 1 on a violation.
///
/// A seed always gives the same run. To see its events, run it alone with RUST_LOG=info.
#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, default_value_t = 0)]
    seed_start: u64,
    #[arg(long, default_value_t = 100)]
    seed_count: u64,
    /// Start no further seed after this many have failed.
    #[arg(long, default_value_t = 10)]
    max_failures: u64,
    #[command(flatten)]
    format: FormatArguments,
}

thread_local! {
    static RUNNING_SEED: Cell<Option<u64>> = const { Cell::new(None) };
}

fn print_failure(format: FormatArguments, seed: u64, violation: &str) {
    format.print_progress(format!("seed {seed} failed: {violation}\n  {:?}", Scenario::generate(seed)));
}

/// A release build cannot catch a panic, so the first one ends the command.
fn report_seed_on_panic(format: FormatArguments) {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        print_panic(panic);
        if let Some(seed) = RUNNING_SEED.take() {
            print_failure(format, seed, "the protocol code panicked");
        }
        std::process::exit(1);
    }));
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let filter = tracing_subscriber::EnvFilter::builder()
        .with_default_directive(tracing_subscriber::filter::LevelFilter::OFF.into());
    crate::logging::configure_logging().without_time().with_env_filter(filter.from_env_lossy()).init();
    let progress = ProgressBar::new(arguments.seed_count);
    let failures = Mutex::new(Vec::new());
    let lock_failures = || failures.lock().unwrap_or_else(PoisonError::into_inner);
    let seeds = arguments.seed_start..arguments.seed_start.saturating_add(arguments.seed_count);
    report_seed_on_panic(arguments.format);
    let summary = seeds
        .take_while(|_| (lock_failures().len() as u64) < arguments.max_failures)
        .par_bridge()
        .filter_map(|seed| {
            RUNNING_SEED.set(Some(seed));
            let result = simulate_seed(seed);
            progress.inc(1);
            result
                .inspect_err(|violation| {
                    lock_failures().push(json!({ "seed": seed, "violation": violation }));
                    progress.suspend(|| print_failure(arguments.format, seed, violation));
                })
                .ok()
        })
        .reduce(RunSummary::default, RunSummary::merge);
    progress.finish_and_clear();

    let failures = lock_failures();
    let failure_count = failures.len() as u64;
    let passed_count = progress.position() - failure_count;
    let counts =
        Counter::ALL.iter().map(|counter| (format!("{counter:?}"), json!(summary.get_count(*counter))));
    let json =
        json!({ "passed_count": passed_count, "failures": *failures, "counts": Map::from_iter(counts) });
    arguments.format.print(format!("{passed_count} seeds passed, with\n{summary}"), json)?;
    anyhow::ensure!(failure_count == 0, "{failure_count} seeds failed");
    Ok(())
}
