//! The validator process: its start-up, threads and shutdown.

mod event_loop;
mod input;
mod jobs;
mod memory;
mod metrics;
mod monitor;

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use mojave_network::{Clock, Endpoint, EndpointConfig, Identity, Limits, LinkEmulation};
use mojave_types::{Lane, Network, ValidatorId};
use mojave_validator::{Config, Storage, Tuning, Validator};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use self::event_loop::EventLoop;
use self::input::{Input, InputSender};
use self::jobs::JobThreads;
use self::monitor::Monitor;
use crate::{Behavior, FaultCommand, ValidatorKeys, build_missing_genesis_store};

/// The file descriptors that are kept for state tables, log segments and snapshots.
const STORAGE_DESCRIPTOR_COUNT: usize = 4096;
/// The fewest clients and handshakes that are admitted, however low the descriptor limit is.
const MIN_CONNECTION_LIMIT: usize = 32;

pub struct ProcessOptions {
    pub network: Arc<Network>,
    pub key_path: PathBuf,
    pub data_directory: PathBuf,
    /// It is built if it does not exist.
    pub genesis_store: PathBuf,
    /// The default is the port in genesis on all interfaces, or on loopback if genesis names loopback.
    pub listen_address: Option<SocketAddr>,
    pub metrics_address: Option<SocketAddr>,
    pub standard_input: StandardInput,
    /// Test networks only.
    pub emulation: Option<LinkEmulation>,
    /// Test networks only.
    pub behavior: Option<Behavior>,
    pub tuning: Tuning,
    /// It replaces the value in `tuning`. The default is a share of the host's memory.
    pub account_cache_bytes: Option<usize>,
    pub preallocated_log_bytes: u64,
    /// Beyond the memory of the loaded state.
    pub prefaulted_heap_bytes: usize,
    pub limits: Limits,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StandardInput {
    Ignored,
    /// The validator stops when it closes, so it does not outlive its supervisor.
    StopAtEnd,
    /// The same, and each line is a [`FaultCommand`]. Test networks only.
    FaultCommands,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StopReason {
    /// A signal arrived or standard input closed.
    Requested,
    /// The validator's state differs from its committee's, so it must not be restarted.
    Halted(String),
}

/// Runs a validator on the calling thread until it stops. It installs the handlers of SIGTERM and SIGINT.
pub fn run_validator(options: ProcessOptions) -> Result<StopReason> {
    let network = options.network;
    let has_faults = options.behavior.is_some() || options.standard_input == StandardInput::FaultCommands;
    ensure!(
        network.genesis.is_test_network || !has_faults,
        "injected faults require a test network, but {:?} is a real one",
        network.genesis.name
    );
    let (id, ValidatorKeys { secret_key, coin_secret }) =
        ValidatorKeys::load_for_network(&options.key_path, &network)?;
    let _span = tracing::error_span!("validator", %id).entered();
    let listen_address = options.listen_address.map_or_else(|| choose_listen_address(&network, id), Ok)?;
    let mut endpoint = Endpoint::new(EndpointConfig {
        network: network.clone(),
        identity: Identity::Validator(id, secret_key.clone()),
        listener: None,
        emulation: options.emulation,
        limits: fit_limits_to_descriptors(options.limits, &network),
    })?;
    let waker = endpoint.get_waker();
    let monitor =
        options.metrics_address.map(|address| Monitor::start(address, id, waker.clone())).transpose()?;

    build_missing_genesis_store(&network, id.shard, &options.genesis_store)?;
    let (inputs, input_receiver) = InputSender::new(waker.clone());
    let on_durable = Box::new(move || waker.wake());
    let mut disk =
        mojave_storage::open(&options.data_directory, &options.genesis_store, network.id, id, on_durable)?;
    disk.log.preallocate(options.preallocated_log_bytes)?;
    let condition = disk.condition;
    let storage =
        Storage { condition, log: Box::new(disk.log), store: disk.store, archive: Box::new(disk.archive) };
    let mut tuning = options.tuning;
    tuning.cache.account_bytes =
        options.account_cache_bytes.unwrap_or_else(|| memory::choose_account_cache_bytes(&network, id));
    let config = Config { network, id, secret_key, coin_secret, tuning, seed: rand::random() };
    let clock = Clock::new();
    let validator = Validator::open(config.clone(), storage, clock.now());
    prefault_heap(options.prefaulted_heap_bytes);

    let listener =
        TcpListener::bind(listen_address).with_context(|| format!("cannot listen on {listen_address}"))?;
    endpoint.start_listening(listener)?;
    dial_regular_peers(&mut endpoint, &config.network, id);
    inputs.send(Input::Fault(FaultCommand::SetBehavior(options.behavior)));
    inputs.forward_signals()?;
    inputs.forward_standard_input(options.standard_input)?;
    let jobs = JobThreads::spawn(&inputs)?;
    tracing::info!(address = %listen_address, network_id = %config.network.id, disk = ?condition,
        account_cache_mib = config.tuning.cache.account_bytes >> 20, "started");

    let reason = EventLoop::new(config, validator, endpoint, clock, jobs, monitor).run(&input_receiver)?;
    tracing::info!("stopped");
    Ok(reason)
}

/// Writes to `size_bytes` of heap and frees them, which leaves their pages with the allocator.
fn prefault_heap(size_bytes: usize) {
    // mimalloc places only one piece of 16 MiB in each chunk of 32 MiB, which leaves half of the heap untouched.
    const PIECE_BYTES: usize = 32 << 10;
    std::hint::black_box(vec![vec![1_u8; PIECE_BYTES.min(size_bytes)]; size_bytes.div_ceil(PIECE_BYTES)]);
}

fn choose_listen_address(network: &Network, id: ValidatorId) -> Result<SocketAddr> {
    let address = network.get_validator(id).map_or("", |validator| &validator.address);
    let (host, port) =
        (address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?))))
            .with_context(|| format!("the address of validator {id} must be HOST:PORT, got {address:?}"))?;
    // A public address may belong to a NAT gateway, so it cannot be bound.
    let ip: IpAddr = match address.parse().map(|address: SocketAddr| address.ip()) {
        Ok(ip) if ip.is_loopback() => ip,
        Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
        _ if host == "localhost" => Ipv4Addr::LOCALHOST.into(),
        _ => Ipv4Addr::UNSPECIFIED.into(),
    };
    Ok(SocketAddr::new(ip, port))
}

/// Raises the descriptor limit, and lowers the client limits if need be, so that clients cannot take the descriptors
/// that storage and validator connections need.
fn fit_limits_to_descriptors(mut limits: Limits, network: &Network) -> Limits {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    let descriptor_limit = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize);
    // Two connections on each of three lanes, to the own committee and to one validator of each other shard.
    let reserved_count = STORAGE_DESCRIPTOR_COUNT + 6 * (network.committee_size.0 + network.shard_count());
    let required_count = reserved_count + limits.max_clients + limits.max_handshakes;
    if descriptor_limit < required_count {
        let spare_count = descriptor_limit.saturating_sub(reserved_count);
        limits.max_handshakes = limits.max_handshakes.min((spare_count / 4).max(MIN_CONNECTION_LIMIT));
        let client_count = spare_count.saturating_sub(limits.max_handshakes).max(MIN_CONNECTION_LIMIT);
        limits.max_clients = limits.max_clients.min(client_count);
        tracing::warn!(
            descriptor_limit,
            required_count,
            limits.max_clients,
            "the limit on open files is low"
        );
    }
    limits
}

/// Dials the own committee, and the validators of other shards with the same index, which relay to this one.
fn dial_regular_peers(endpoint: &mut Endpoint, network: &Network, id: ValidatorId) {
    for peer in network.validators() {
        if peer.shard == id.shard {
            endpoint.connect(peer, Lane::Control);
        }
        if peer.shard == id.shard || peer.index == id.index {
            endpoint.connect(peer, Lane::Data);
        }
    }
}
