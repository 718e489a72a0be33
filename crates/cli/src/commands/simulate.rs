//! `mojave simulate`.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering};

use indicatif::ProgressBar;
use mojave_simulator::{RunSummary, Scenario, simulate_seed};
use rayon::prelude::*;

use crate::standard_output::{print_progress, print_result};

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
}

thread_local! {
    static RUNNING_SEED: Cell<Option<u64>> = const { Cell::new(None) };
}

fn print_failure(seed: u64, violation: &str) {
    print_progress(format!("seed {seed} failed: {violation}\n  {:?}", Scenario::generate(seed)));
}

/// A release build cannot catch a panic, so the first one ends the command.
fn report_seed_on_panic() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        print_panic(panic);
        if let Some(seed) = RUNNING_SEED.take() {
            print_failure(seed, "the protocol code panicked");
        }
        std::process::exit(1);
    }));
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let filter = tracing_subscriber::EnvFilter::builder()
        .with_default_directive(tracing_subscriber::filter::LevelFilter::OFF.into());
    crate::logging::configure_logging().without_time().with_env_filter(filter.from_env_lossy()).init();
    let progress = ProgressBar::new(arguments.seed_count);
    let failure_count = AtomicU64::new(0);
    let seeds = arguments.seed_start..arguments.seed_start.saturating_add(arguments.seed_count);
    report_seed_on_panic();
    let summary = seeds
        .take_while(|_| failure_count.load(Ordering::Relaxed) < arguments.max_failures)
        .par_bridge()
        .filter_map(|seed| {
            RUNNING_SEED.set(Some(seed));
            let result = simulate_seed(seed);
            progress.inc(1);
            result
                .inspect_err(|violation| {
                    failure_count.fetch_add(1, Ordering::Relaxed);
                    progress.suspend(|| print_failure(seed, violation));
                })
                .ok()
        })
        .reduce(RunSummary::default, RunSummary::merge);
    progress.finish_and_clear();

    let failure_count = failure_count.into_inner();
    let text = format!("{} seeds passed, with\n{summary}", progress.position() - failure_count);
    print_result(text.trim_end())?;
    anyhow::ensure!(failure_count == 0, "{failure_count} seeds failed");
    Ok(())
}
