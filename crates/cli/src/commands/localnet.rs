//! `mojave localnet`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use mojave_gateway::{Gateway, GatewayConfig};
use mojave_indexer::{DatabaseLocation, IndexError};
use mojave_network::LinkEmulation;
use mojave_node::{Behavior, FaultCommand};
use mojave_testbed::{Console, LaunchOptions, LocalNetwork, NetworkDirectory, NetworkSpec};
use mojave_types::ValidatorId;

use super::gateway::{load_authentication, open_index};
use super::indexer::{DEFAULT_DATABASE_NAME, follow_shards, start_indexer};
use crate::standard_output::print_progress;
use crate::terminal::Terminal;

pub const ANY_LOOPBACK_PORT: &str = "127.0.0.1:0";
const WATCH_INTERVAL: Duration = Duration::from_millis(200);

/// Run a test network on this machine until Ctrl-C
///
/// The state stays in the network directory, and the next start continues from it on the same
/// validator ports. A validator that exits is restarted.
#[derive(clap::Args)]
pub struct Arguments {
    /// The network directory, which is created if it does not exist
    #[arg(long, value_name = "DIR", env = "MOJAVE_NETWORK", default_value = "mojave-network")]
    network: PathBuf,
    #[command(flatten)]
    shape: ShapeArguments,
    /// Do not start the planner
    #[arg(long)]
    no_planner: bool,
    /// Delay what validators send: round trip in ms, jitter in ms, loss in percent
    #[arg(long, value_name = "RTT,JITTER,LOSS")]
    emulate_link: Option<LinkEmulation>,
    /// Make the first f validators of each committee Byzantine
    #[arg(long, value_name = "BEHAVIOR")]
    byzantine: Option<ByzantineBehavior>,
    /// The address of the gateway and its dashboard; port 0 selects a free one
    #[arg(long, value_name = "HOST:PORT", default_value = ANY_LOOPBACK_PORT)]
    listen: String,
    /// Do not start the indexer, which serves statements and the change feed
    #[arg(long)]
    no_indexer: bool,
}

#[derive(clap::Args)]
pub struct ShapeArguments {
    /// The number of shards
    #[arg(long, value_name = "COUNT", default_value_t = 4)]
    pub shards: usize,
    /// The size of each committee: 4, 7, 10, ...
    #[arg(long, value_name = "COUNT", default_value_t = 4)]
    pub validators_per_shard: usize,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum ByzantineBehavior {
    /// Send no votes, block signatures or replies, and drop client requests
    Withhold,
    /// Send conflicting messages to validators, and false answers to clients
    #[value(alias = "lie")]
    Equivocate,
    /// Serve altered snapshot chunks, and attest to copies that do not exist
    CorruptSnapshot,
}

fn open_or_create(arguments: &Arguments, console: Console) -> Result<LocalNetwork> {
    let directory = NetworkDirectory::new(&arguments.network)?;
    let options =
        LaunchOptions { links: arguments.emulate_link.into(), ..LaunchOptions::for_current_executable()? };
    let ShapeArguments { shards, validators_per_shard } = arguments.shape;
    if !directory.paths.get_genesis_path().exists() {
        let spec = NetworkSpec::for_loopback("localnet", shards, validators_per_shard)?;
        return LocalNetwork::create(&spec, directory, options, console);
    }
    let local = LocalNetwork::open(directory, options, console)?;
    let network = local.get_network();
    if (network.genesis.committees.len(), network.committee_size.0) != (shards, validators_per_shard) {
        console.progress.show_warning(&format!(
            "{} already holds {} shards of {} validators, so --shards and --validators-per-shard have no effect",
            arguments.network.display(),
            network.shard_count(),
            network.committee_size.0
        ));
    }
    Ok(local)
}

/// Gives `behavior` to those of `validators` that are among the first f of their committee.
fn set_behavior(
    local: &mut LocalNetwork,
    validators: impl IntoIterator<Item = ValidatorId>,
    behavior: Option<ByzantineBehavior>,
) -> Result<()> {
    let command = FaultCommand::SetBehavior(Some(match behavior {
        None => return Ok(()),
        Some(ByzantineBehavior::Withhold) => Behavior::Withhold,
        Some(ByzantineBehavior::Equivocate) => Behavior::Equivocate,
        Some(ByzantineBehavior::CorruptSnapshot) => Behavior::CorruptSnapshot,
    }));
    let faulty_count = local.get_network().committee_size.max_faulty();
    let mut faulty = validators.into_iter().filter(|id| id.index.index() < faulty_count);
    faulty.try_for_each(|id| local.send_fault_command(id, &command))
}

fn build_gateway_config(
    local: &LocalNetwork,
    listen_address: &str,
    database: Option<DatabaseLocation>,
) -> Result<GatewayConfig> {
    let index = database.map(|database| open_index(database, local.get_network())).transpose()?;
    Ok(GatewayConfig {
        listen_address: listen_address.to_owned(),
        authentication: load_authentication(None)?,
        index,
        ..GatewayConfig::default()
    })
}

pub fn start_local_gateway(
    local: &LocalNetwork,
    listen_address: &str,
    database: Option<DatabaseLocation>,
) -> Result<Gateway> {
    Gateway::start(|| local.connect_client(), build_gateway_config(local, listen_address, database)?)
}

pub fn run(arguments: Arguments) -> Result<()> {
    let terminal = Terminal::open()?;
    let mut local = open_or_create(&arguments, terminal.get_console())?;
    local.start_validators(terminal.get_console())?;
    let network = local.get_network().clone();
    if !arguments.no_planner {
        local.start_planner()?;
    }
    set_behavior(
        &mut local,
        network.validators().filter(|id| !network.is_added_shard(id.shard)),
        arguments.byzantine,
    )?;
    let database = DatabaseLocation::Sqlite(local.directory.get_root().join(DEFAULT_DATABASE_NAME));
    let database = (!arguments.no_indexer).then_some(database);
    let start = |local: &LocalNetwork, database: &DatabaseLocation| {
        start_indexer(local.connect_client()?, Some(local.open_archive()?), database, |_| {})
    };
    let mut indexer = database.as_ref().map(|database| start(&local, database)).transpose()?;
    let mut gateway = start_local_gateway(&local, &arguments.listen, database.clone())?;
    terminal.clear();
    print_progress(format!("network   {}", local.directory.get_root().display()));
    print_progress(format!("shards    {} of {} validators", network.shard_count(), network.committee_size.0));
    print_progress(format!("id        {}", network.id));
    print_progress(format!("gateway   {}", gateway.get_url()));
    print_progress(format!("treasury  {}", network.genesis.fee_account));
    print_progress("Ready. Other commands find the network by --network or MOJAVE_NETWORK. Ctrl-C stops it.");
    let service =
        crate::governance::ServiceNetwork::connect(network.clone(), None, Default::default(), None)?;
    while !terminal.interrupt.is_set() {
        if service.network.get_known_governance().count_shard_changes()
            != local.get_network().governance.count_shard_changes()
        {
            local.install_governance()?;
            if let Some(indexer) = &indexer {
                follow_shards(indexer, local.connect_client()?, Some(local.open_archive()?));
            }
            let config = build_gateway_config(&local, &arguments.listen, database.clone())?;
            gateway = gateway.start_successor(|| local.connect_client(), config)?;
        }
        let restarted = local.restart_exited(terminal.get_console())?;
        set_behavior(&mut local, restarted, arguments.byzantine)?;
        match indexer.iter_mut().try_for_each(|indexer| indexer.require_running()) {
            // A release without an archive may have deleted them, and its network must still run.
            Err(error @ IndexError::MissingBlocks(_)) => {
                terminal.get_console().progress.show_warning(&format!("history is unavailable: {error}"))
            }
            result => result?,
        }
        std::thread::sleep(WATCH_INTERVAL);
    }
    Ok(())
}
