//! `mojave validator`.

use std::io::IsTerminal;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use mojave_archive::ArchiveLocation;
use mojave_network::{Limits, LinkEmulation};
use mojave_node::{
    Behavior, HALT_EXIT_CODE, Marker, ProcessOptions, StandardInput, StopReason, Tuning, load_network,
    run_validator,
};
use mojave_types::{Network, ProtocolVersion};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;

/// Run one validator until SIGTERM or SIGINT.
///
/// It exits with code 3 if its state differs from its committee's. RUST_LOG sets the log level.
#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// The validator's key file, which determines its shard and index.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// An empty or missing directory counts as a lost disk. `mojave host --initialize` prepares a first start.
    #[arg(long, value_name = "DIRECTORY")]
    data_directory: PathBuf,
    /// The shard's initial state. It is built if it is missing.
    #[arg(long, value_name = "DIRECTORY")]
    genesis_store: PathBuf,
    /// Where to accept validators and clients [default: the port in genesis, on all interfaces].
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// Serves /metrics, /health and /ready over HTTP, without authentication.
    #[arg(long, value_name = "IP:PORT")]
    metrics_listen: Option<SocketAddr>,
    /// Stops when standard input closes.
    #[arg(long)]
    stop_at_eof: bool,
    /// Reads fault commands from standard input, and stops when it closes. Test networks only.
    #[arg(long)]
    supervised: bool,
    /// Starts with a Byzantine behavior, such as withhold. Test networks only.
    #[arg(long, value_parser = parse_behavior)]
    behavior: Option<Behavior>,
    #[command(flatten)]
    settings: Settings,
}

/// The options that `mojave host` passes on to each validator.
#[derive(clap::Args)]
pub struct Settings {
    /// Delays what the validator sends. Test networks on one machine only.
    #[arg(long, value_name = "RTT_MS,JITTER_MS,LOSS_PERCENT")]
    emulate_link: Option<LinkEmulation>,
    /// Where `mojave archiver` writes: a directory, or s3://BUCKET/PREFIX with the AWS_* variables, or two as FIRST,SECOND. The validator
    /// deletes the blocks that it can read back from there, and serves them from there.
    #[arg(long, value_name = "DIR|URL", env = "MOJAVE_ARCHIVE")]
    archive: Option<ArchiveLocation>,
    /// Lets a real network run without --archive. It then has no backup, and deletes history after --archive-retention-s.
    #[arg(long, env = "MOJAVE_ALLOW_NO_ARCHIVE", value_parser = clap::builder::FalseyValueParser::new())]
    allow_no_archive: bool,
    /// How long a block stays on the validator after it was read back from --archive. It is then read again, and
    /// stored again if it is lost. 0 saves that read and the disk space, but makes any loss by the store final.
    // See journal/decisions/archive.md.
    #[arg(long, value_name = "SECONDS", env = "MOJAVE_DELETION_DELAY_S", default_value_t = Tuning::default().deletion_delay_ms / 1000)]
    deletion_delay_s: u64,
    /// How long certified blocks are kept for indexers and auditors, if there is no --archive.
    #[arg(long, value_name = "SECONDS", default_value_t = Tuning::default().archive_retention_ms / 1000)]
    archive_retention_s: u64,
    /// Archives certificates but no entries, which saves a quarter of the disk writes. It is off because indexers
    /// and auditors need at least f+1 validators per committee without it. Use it on the others when many
    /// validators share a disk.
    // See journal/decisions/one-machine-on-sale.md.
    #[arg(long)]
    archive_certificates_only: bool,
    /// Faults in this much heap at the start, so that the first burst of load does not stall on page faults [default:
    /// at the first start, 300 bytes per account of the shard, up to 512 MiB and this validator's share of a quarter
    /// of the memory; later 0].
    // See journal/decisions/automatic-tuning.md.
    #[arg(long, value_name = "MIB")]
    prefault_heap_mib: Option<u16>,
    /// Writes this much log space at the start, so that syncs are cheap before the first segments are recycled
    /// [default: a quarter of the default of --prefault-heap-mib].
    #[arg(long, value_name = "MIB")]
    preallocate_log_mib: Option<u16>,
    /// The most memory for cached accounts. An uncached one costs two reads of the store, so allow 100 MiB per
    /// million active accounts of the shard [default: a quarter of the memory, divided by the host's validators in
    /// genesis, from 256 to 4096].
    // See journal/decisions/large-state.md.
    #[arg(long, value_name = "MIB")]
    account_cache_mib: Option<u32>,
    /// The most client connections.
    #[arg(long, value_name = "COUNT", default_value_t = Limits::default().max_clients)]
    max_clients: usize,
    /// The shortest time between wake-ups for messages. It saves CPU, and adds half its value to each hop [default:
    /// 3000 to 24000, by the wait for a CPU, if genesis places more validators on this host than it has CPUs, otherwise 0].
    // See journal/decisions/turn-pacing.md.
    #[arg(long, value_name = "MICROSECONDS")]
    min_turn_interval_us: Option<u32>,
    /// Sends everything over TCP, which is much slower under packet loss. Validators fall back to TCP by themselves
    /// where UDP is blocked, so use it only if a network forbids UDP or treats it badly.
    // See journal/decisions/packet-loss.md.
    #[arg(long, env = "MOJAVE_NO_DATAGRAMS", value_parser = clap::builder::BoolishValueParser::new())]
    no_datagrams: bool,
    /// Acts as a release that supports no higher protocol version, to rehearse an upgrade. Test networks only.
    #[arg(long, value_name = "VERSION", value_parser = clap::value_parser!(u16).range(1..=i64::from(ProtocolVersion::LATEST.0)))]
    max_protocol_version: Option<u16>,
    /// Writes logs to standard error as JSON lines.
    #[arg(long)]
    log_json: bool,
}

impl Settings {
    pub fn to_arguments(&self) -> Vec<String> {
        let mut arguments = vec![
            format!("--archive-retention-s={}", self.archive_retention_s),
            format!("--deletion-delay-s={}", self.deletion_delay_s),
            format!("--max-clients={}", self.max_clients),
        ];
        arguments.extend(self.archive.as_ref().map(|location| format!("--archive={location}")));
        arguments.extend(self.allow_no_archive.then(|| "--allow-no-archive".to_owned()));
        arguments.extend(self.account_cache_mib.map(|size_mib| format!("--account-cache-mib={size_mib}")));
        arguments.extend(self.prefault_heap_mib.map(|value| format!("--prefault-heap-mib={value}")));
        arguments.extend(self.preallocate_log_mib.map(|value| format!("--preallocate-log-mib={value}")));
        arguments.extend(self.min_turn_interval_us.map(|value| format!("--min-turn-interval-us={value}")));
        arguments.extend(self.emulate_link.map(|emulation| format!("--emulate-link={emulation}")));
        arguments.extend(self.archive_certificates_only.then(|| "--archive-certificates-only".to_owned()));
        arguments
            .extend(self.max_protocol_version.map(|version| format!("--max-protocol-version={version}")));
        arguments.extend(self.no_datagrams.then(|| "--no-datagrams".to_owned()));
        arguments.extend(self.log_json.then(|| "--log-json".to_owned()));
        arguments
    }

    pub fn requires_test_network(&self) -> bool {
        self.emulate_link.is_some() || self.max_protocol_version.is_some()
    }

    pub fn require_archive(&self, network: &Network) -> Result<()> {
        ensure!(
            network.genesis.is_test_network || self.archive.is_some() || self.allow_no_archive,
            "a real network needs --archive or MOJAVE_ARCHIVE. To run without a backup, and delete blocks after {} s, \
             pass --allow-no-archive",
            self.archive_retention_s
        );
        Ok(())
    }

    pub fn initialize_logging(&self) {
        let filter = EnvFilter::builder().with_default_directive(LevelFilter::INFO.into()).from_env_lossy();
        let builder = crate::logging::configure_logging().with_env_filter(filter);
        if self.log_json {
            builder.json().flatten_event(true).with_span_list(false).init();
        } else {
            builder.with_ansi(std::io::stderr().is_terminal()).init();
        }
    }
}

pub fn parse_behavior(text: &str) -> Result<Behavior, serde_json::Error> {
    serde_json::from_value(text.into())
}

pub fn run(arguments: Arguments) -> Result<()> {
    let settings = arguments.settings;
    settings.initialize_logging();
    let marker = Marker::for_divergence(&arguments.data_directory);
    if marker.exists()? {
        exit_if_halted(StopReason::Halted(format!(
            "{} records an earlier halt; move the data directory away to recover from the other validators",
            marker.get_path().display()
        )));
    }
    let standard_input = match (arguments.supervised, arguments.stop_at_eof) {
        (true, _) => StandardInput::FaultCommands,
        (false, true) => StandardInput::StopAtEnd,
        (false, false) => StandardInput::Ignored,
    };
    let network = load_network(arguments.genesis)?;
    settings.require_archive(&network)?;
    let options = ProcessOptions {
        network,
        key_path: arguments.key,
        data_directory: arguments.data_directory,
        genesis_store: arguments.genesis_store,
        archive: settings.archive,
        listen_address: arguments.listen,
        metrics_address: arguments.metrics_listen,
        standard_input,
        emulation: settings.emulate_link,
        behavior: arguments.behavior,
        tuning: Tuning {
            archive_retention_ms: settings.archive_retention_s.saturating_mul(1000),
            deletion_delay_ms: settings.deletion_delay_s.saturating_mul(1000),
            archives_entries: !settings.archive_certificates_only,
            supported_protocol: settings
                .max_protocol_version
                .map_or(ProtocolVersion::LATEST, ProtocolVersion),
            ..Tuning::default()
        },
        account_cache_bytes: settings.account_cache_mib.map(|size_mib| (size_mib as usize) << 20),
        preallocated_log_bytes: settings.preallocate_log_mib.map(|size_mib| u64::from(size_mib) << 20),
        prefaulted_heap_bytes: settings.prefault_heap_mib.map(|size_mib| usize::from(size_mib) << 20),
        min_turn_interval: settings
            .min_turn_interval_us
            .map(|interval_us| Duration::from_micros(interval_us.into())),
        limits: Limits {
            max_clients: settings.max_clients,
            uses_datagrams: !settings.no_datagrams,
            ..Limits::default()
        },
    };
    abort_on_panic();
    crate::allocator::enable_thread_cache();
    let stop_reason = run_validator(options)?;
    if let StopReason::Halted(reason) = &stop_reason
        && let Err(error) = marker.create(reason)
    {
        tracing::error!(error = format!("{error:#}"), "cannot record the halt");
    }
    exit_if_halted(stop_reason);
    Ok(())
}

pub fn exit_if_halted(reason: StopReason) {
    if let StopReason::Halted(reason) | StopReason::Outdated(reason) = reason {
        tracing::error!(reason, "halted");
        std::process::exit(HALT_EXIT_CODE);
    }
}

/// In a build that unwinds, a validator would otherwise keep running without one of its threads.
fn abort_on_panic() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |information| {
        print_panic(information);
        std::process::abort();
    }));
}
