//! `mojave demo`.

use std::fmt::Write as _;

use anyhow::{Result, ensure};
use console::{Term, style};
use indicatif::HumanCount;
use mojave_testbed::workload::Workload;
use mojave_testbed::{Bench, BenchOptions, LiveSecond};

use super::localnet::{ANY_LOOPBACK_PORT, start_local_gateway};
use crate::standard_output::FormatArguments;
use crate::terminal::Terminal;

const WORKLOAD: &str = include_str!("../../../../workloads/on-sale-small.toml");
const BAR_WIDTH: u64 = 40;
const SHOWN_MOVE_COUNT: usize = 5;

/// Watch a short ticket sale on a local network: the load per shard, the planner's moves and the final audit
#[derive(clap::Args)]
pub struct Arguments {
    /// Multiply the rate of 2,000 requests/s by this factor
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0, allow_negative_numbers = true)]
    rate_scale: f64,
    #[command(flatten)]
    format: FormatArguments,
}

/// Redraws itself on a terminal, and prints a line per second elsewhere.
struct LiveView {
    output: Term,
    duration_s: f64,
    drawn_line_count: usize,
    /// The load that fills a bar: the highest so far.
    full_scale: u64,
}

impl LiveView {
    fn show(&mut self, second: &LiveSecond) -> Result<()> {
        if second.second as f64 >= self.duration_s {
            return Ok(());
        }
        if !self.output.is_term() {
            return Ok(self
                .output
                .write_line(&format!("{second}; entries per shard {:?}", second.entry_counts))?);
        }
        let (text, width) = (self.render(second)?, usize::from(self.output.size().1));
        self.output.clear_last_lines(self.drawn_line_count)?;
        for line in text.lines() {
            self.output.write_line(&console::truncate_str(line, width, ""))?;
        }
        self.drawn_line_count = text.lines().count();
        Ok(())
    }

    fn render(&mut self, second: &LiveSecond) -> Result<String> {
        let mut text = String::new();
        let elapsed_s = second.second + 1;
        write!(
            text,
            "{elapsed_s:>2} of {} s   {} settled/s",
            self.duration_s,
            HumanCount(second.counts.settled)
        )?;
        if let Some(latencies) = second.latencies {
            write!(text, "   p50 {} ms   p99 {} ms", latencies.p50, latencies.p99)?;
        }
        writeln!(text, "\n\n{}", style("Ledger entries per second").bold())?;
        self.full_scale = second.entry_counts.iter().copied().fold(self.full_scale, u64::max);
        let mean = second.entry_counts.iter().sum::<u64>() / second.entry_counts.len() as u64;
        for (shard, count) in second.entry_counts.iter().enumerate() {
            let bar = style(format!(
                "{:<1$}",
                "█".repeat((count * BAR_WIDTH / self.full_scale) as usize),
                BAR_WIDTH as usize
            ));
            let bar = if *count > mean * 5 / 4 { bar.red() } else { bar.green() };
            writeln!(text, "  shard {shard}  {bar} {:>7}", HumanCount(*count).to_string())?;
        }
        writeln!(text, "\n{}", style(format!("Bucket moves: {}", second.moves.len())).bold())?;
        for observed in &second.moves[second.moves.len().saturating_sub(SHOWN_MOVE_COUNT)..] {
            let route = observed.route;
            let state = match (observed.cut_at, observed.activated_at) {
                _ if observed.aborted_at.is_some() => "aborted".to_owned(),
                (Some(cut), Some(active)) => {
                    format!("moved, unavailable for {} ms", active.saturating_sub(cut) / 1000)
                }
                (None, None) => "copying".to_owned(),
                _ => "switching".to_owned(),
            };
            writeln!(
                text,
                "  bucket {:>4}  shard {} -> {}  {state}",
                route.bucket, route.source, route.destination
            )?;
        }
        Ok(text)
    }
}

pub fn run(arguments: Arguments) -> Result<()> {
    let mut workload = Workload::parse(WORKLOAD)?;
    workload.scale_rates(arguments.rate_scale)?;
    arguments.format.print_progress(format!(
        "{} shards of {} validator processes, {} funded wallets, an emulated round trip of {} ms.",
        workload.network.shards,
        workload.network.validators_per_shard,
        HumanCount(workload.population.wallets.into()),
        workload.wan.as_ref().and_then(|wan| wan.rtt_ms).unwrap_or(0.0)
    ));
    arguments.format.print_progress(
        "After 5 s a sale opens on one shard, and the planner moves its buckets to the others.\n",
    );
    let mut view = LiveView {
        output: if arguments.format.json { Term::stderr() } else { Term::stdout() },
        duration_s: workload.get_duration_s(),
        drawn_line_count: 0,
        full_scale: 1,
    };
    let terminal = Terminal::open()?;
    let console = terminal.get_console();
    let options = BenchOptions {
        executable: std::env::current_exe()?,
        parent_directory: None,
        generator_thread_count: None,
    };
    let mut bench = Bench::start(workload, options, console)?;
    let gateway = start_local_gateway(&bench.local, ANY_LOOPBACK_PORT, None)?;
    terminal.clear();
    arguments
        .format
        .print_progress(format!("The dashboard is at {} while the demo runs.\n", gateway.get_url()));
    let recording = bench.run(console, &mut |second| {
        terminal.clear();
        // A closed output ends the command when it prints the results.
        let _ = view.show(second);
    })?;
    console.progress.show_stage("Auditing");
    let client = bench.local.connect_client()?;
    let audit =
        console.run_interruptibly(move || mojave_audit::audit(&client, &Default::default()), || ())??;
    let report = bench.finish(recording, console)?;
    terminal.clear();
    arguments
        .format
        .print(format!("\n{audit}\n\n{report}"), serde_json::json!({ "audit": audit, "report": report }))?;
    ensure!(audit.is_balanced(), "the audit does not balance");
    ensure!(report.check.passed, "the history check failed");
    Ok(())
}
