//! `mojave bench`.

use std::fs::File;
use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use mojave_testbed::report::Report;
use mojave_testbed::workload::Workload;
use mojave_testbed::{Bench, BenchOptions, Progress};

use crate::standard_output::FormatArguments;
use crate::terminal::Terminal;

/// Run a workload on a new local network, check the recorded history and report
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    workload: WorkloadArguments,
    #[command(flatten)]
    output: ReportArguments,
    /// Do not start the planner
    #[arg(long)]
    no_planner: bool,
    /// Send the requests through this many gateways, one HTTP call each [default: gateways.count of the workload]
    #[arg(long, value_name = "COUNT")]
    gateways: Option<usize>,
    /// Create the network's temporary directory here [default: the system's temporary directory]
    #[arg(long, value_name = "DIR")]
    directory: Option<PathBuf>,
    /// Keep the logs and data even if the check passes
    #[arg(long)]
    keep_data: bool,
    /// Load generator threads [default: one per 20,000 requests/s]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=1024))]
    generator_threads: Option<u16>,
}

#[derive(clap::Args)]
pub struct WorkloadArguments {
    /// The workload, in TOML; see docs/benchmarks.md
    file: PathBuf,
    /// Multiply every rate by this factor
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0, allow_negative_numbers = true)]
    rate_scale: f64,
}

#[derive(clap::Args)]
pub struct ReportArguments {
    /// Write the report to this file, as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Also print a table over time
    #[arg(long, value_name = "STEP", num_args = 0..=1, default_missing_value = "window")]
    timeline: Option<TimelineStep>,
    #[command(flatten)]
    pub format: FormatArguments,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum TimelineStep {
    Second,
    /// 10 s
    Window,
}

impl WorkloadArguments {
    pub fn load(&self) -> Result<Workload> {
        let mut workload = Workload::load(&self.file)?;
        workload.scale_rates(self.rate_scale)?;
        Ok(workload)
    }
}

impl ReportArguments {
    /// Fails before a long run if its report could not be written.
    pub fn require_writable(&self) -> Result<()> {
        self.report.as_deref().map_or(Ok(()), crate::output_file::require_writable)
    }

    /// Writes and prints `report`, and fails unless its check passed.
    pub fn publish(&self, report: &Report) -> Result<()> {
        if let Some(path) = &self.report {
            let json = serde_json::to_string_pretty(report)?;
            let result = File::create(path).and_then(|mut file| writeln!(file, "{json}"));
            result.with_context(|| format!("cannot write {}", path.display()))?;
        }
        let mut text = match self.timeline {
            Some(TimelineStep::Second) => format!("{}\n{report}", report.format_seconds()),
            Some(TimelineStep::Window) => format!("{}\n{report}", report.format_windows()),
            None => report.to_string(),
        };
        if let Some(directory) = &report.directory {
            text += &format!("\ndata        {}", directory.display());
        }
        self.format.print(text, report)?;
        ensure!(report.check.passed, "the history check failed");
        Ok(())
    }
}

pub fn run(arguments: Arguments) -> Result<()> {
    let mut workload = arguments.workload.load()?;
    workload.planner.enabled &= !arguments.no_planner;
    arguments.gateways.map(|count| workload.set_gateway_count(count)).transpose()?;
    arguments.output.require_writable()?;
    let terminal = Terminal::open()?;
    let options = BenchOptions {
        executable: std::env::current_exe()?,
        parent_directory: arguments.directory,
        generator_thread_count: arguments.generator_threads.map(usize::from),
    };
    let mut bench = Bench::start(workload, options, terminal.get_console())?;
    let kept_directory = arguments.keep_data.then(|| {
        bench.local.directory.keep();
        bench.local.directory.get_root().to_owned()
    });
    let recording =
        bench.run(terminal.get_console(), &mut |second| terminal.show_detail(&second.to_string()))?;
    let mut report = bench.finish(recording, terminal.get_console())?;
    report.directory = report.directory.or(kept_directory);
    terminal.clear();
    arguments.output.publish(&report)
}
