//! `mojave planner`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::atomic::AtomicBool;

use anyhow::{Result, ensure};
use mojave_client::{Client, ClientConfig, KeyFile, LinkEmulation};
use mojave_monitor::ServiceStatus;
use mojave_planner::{PlannerConfig, run_planner};
use mojave_types::ClientCredential;

use crate::governance::ServiceNetwork;
use crate::standard_output::print_progress;

/// Run the planner, which moves buckets away from hot shards
#[derive(clap::Args)]
pub struct Arguments {
    /// The network's genesis file
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// The key file of planner_key in genesis
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// A shard is hot above this multiple of the mean load
    #[arg(long, value_name = "RATIO", default_value_t = PlannerConfig::default().trigger_ratio)]
    trigger_ratio: f64,
    /// A plan brings a hot shard down to this multiple of the mean load
    #[arg(long, value_name = "RATIO", default_value_t = PlannerConfig::default().target_ratio)]
    target_ratio: f64,
    /// A shard with a lower cost per second is never hot; a request costs 3 and a receipt 1
    #[arg(long, value_name = "COST", default_value_t = PlannerConfig::default().min_hot_cost_per_s)]
    min_hot_cost_per_s: u64,
    #[command(flatten)]
    monitor: MonitorArguments,
    /// Exit when standard input is closed
    #[arg(long)]
    supervised: bool,
    /// Delay what the planner sends: round trip in ms, jitter in ms, loss in percent. Test networks only
    #[arg(long, value_name = "RTT,JITTER,LOSS")]
    emulate_link: Option<LinkEmulation>,
}

#[derive(clap::Args)]
pub struct MonitorArguments {
    /// Serve /health, /ready and /metrics on this address, without authentication; port 0 selects a free one
    #[arg(long, value_name = "IP:PORT")]
    metrics_listen: Option<SocketAddr>,
}

impl MonitorArguments {
    pub fn start_monitor(&self, service: &'static str) -> Result<ServiceStatus> {
        let status = ServiceStatus::default();
        if let Some(address) = self.metrics_listen {
            print_progress(format!("metrics   http://{}", status.start_listener(service, address)?));
        }
        Ok(status)
    }
}

/// For a process that keeps no state, and can therefore exit at any point.
pub fn exit_at_end_of_input() {
    std::thread::spawn(|| {
        _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
        std::process::exit(0);
    });
}

pub fn run(arguments: Arguments) -> Result<()> {
    let Arguments { trigger_ratio, target_ratio, min_hot_cost_per_s, .. } = arguments;
    ensure!(
        (1.0..trigger_ratio).contains(&target_ratio),
        "--target-ratio must be at least 1 and below --trigger-ratio {trigger_ratio}, got {target_ratio}"
    );
    let network = mojave_node::load_network(&arguments.genesis)?;
    let secret_key = KeyFile::load(&arguments.key)?.secret_key;
    if arguments.supervised {
        exit_at_end_of_input();
    }
    let credential = Some(ClientCredential { secret_key: secret_key.clone(), signed: None });
    let client_config = ClientConfig { credential, reports_clock: false, ..ClientConfig::default() };
    let directory = arguments.genesis.parent();
    let service = ServiceNetwork::connect(network, directory, client_config.clone(), arguments.emulate_link)?;
    ensure!(
        secret_key.public_key() == service.network.settings.planner_key,
        "--key holds {}, but planner_key in genesis is {}; after its replacement, run `mojave proposal install`",
        secret_key.public_key(),
        service.network.settings.planner_key
    );
    crate::logging::configure_logging().with_ansi(false).init();
    let client = Client::connect(service.network.clone(), client_config, arguments.emulate_link)?;
    let config =
        PlannerConfig { trigger_ratio, target_ratio, min_hot_cost_per_s, ..PlannerConfig::default() };
    let status = arguments.monitor.start_monitor("planner")?;
    run_planner(&client, &secret_key, config, &status, &AtomicBool::new(false));
    Ok(())
}
