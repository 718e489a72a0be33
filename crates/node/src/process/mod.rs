//! The validator process: its start-up, threads and shutdown.

mod access_reports;
mod channel_watch;
mod checkpoint_gate;
mod copy_cleanup;
mod disk_watch;
mod event_loop;
mod faults;
mod governance;
mod handovers;
mod input;
mod jobs;
mod metrics;
mod monitor;
mod peer_watch;
mod protocol;
mod quorum_watch;
mod resources;
mod sockets;
mod start_gate;
mod turn_pacer;
mod unknown_peers;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use mojave_archive::{Archive, ArchiveLocation};
use mojave_network::{Clock, Endpoint, EndpointConfig, Identity, Limits, LinkEmulation};
use mojave_types::Network;
use mojave_types::storage::{DiskCondition, Log};
use mojave_validator::{Config, Storage, Tuning, Validator};

use self::access_reports::AccessReports;
use self::checkpoint_gate::CheckpointGate;
use self::copy_cleanup::{CopyCleanup, EarlyCleanup};
use self::disk_watch::DiskWatch;
pub use self::disk_watch::measure_disk_space;
use self::event_loop::EventLoop;
pub use self::event_loop::StopReason;
use self::faults::FaultyValidator;
pub use self::governance::load_governance;
use self::handovers::{HandoverWatch, wait_for_handover};
pub use self::handovers::{load_handovers, pin_own_committee};
use self::input::InputSender;
use self::jobs::JobThreads;
use self::monitor::Monitor;
use self::protocol::Protocol;
use self::resources::Resources;
pub use self::sockets::bind_listener;
use self::sockets::{dial_regular_peers, fit_limits_to_descriptors};
use self::start_gate::StartGate;
use self::turn_pacer::TurnPacer;
use crate::store::open_data_directory;
use crate::{Behavior, ValidatorKeys};

pub struct ProcessOptions {
    pub network: Arc<Network>,
    pub key_path: PathBuf,
    pub data_directory: PathBuf,
    /// It is built if it does not exist.
    pub genesis_store: PathBuf,
    pub archive: Option<ArchiveLocation>,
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
    /// The defaults of these three follow from the host and from genesis.
    pub preallocated_log_bytes: Option<u64>,
    /// Beyond the memory of the loaded state.
    pub prefaulted_heap_bytes: Option<usize>,
    /// It replaces the value in `limits`.
    pub min_turn_interval: Option<Duration>,
    pub limits: Limits,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StandardInput {
    Ignored,
    /// The validator stops when it closes, so it does not outlive its supervisor.
    StopAtEnd,
    /// The same, and each line is a [`crate::FaultCommand`]. Test networks only.
    FaultCommands,
}

/// Runs a validator on the calling thread until it stops. It installs the handlers of SIGTERM and SIGINT.
pub fn run_validator(options: ProcessOptions) -> Result<StopReason> {
    let network = load_governance(options.network, &options.data_directory);
    let has_faults = options.behavior.is_some() || options.standard_input == StandardInput::FaultCommands;
    ensure!(
        network.genesis.is_test_network || !has_faults,
        "injected faults require a test network, but {:?} is a real one",
        network.genesis.name
    );
    ensure!(
        network.genesis.is_test_network
            || options.tuning.supported_protocol == mojave_types::ProtocolVersion::LATEST,
        "--max-protocol-version requires a test network, but {:?} is a real one",
        network.genesis.name
    );
    load_handovers(&network, &options.data_directory);
    let (id, mut keys) = ValidatorKeys::load_for_network(&options.key_path, &network)?;
    let _span = tracing::error_span!("validator", %id).entered();
    let archive = options
        .archive
        .map(|location| Archive::open(&location, network.clone()))
        .transpose()?
        .map(Archive::without_later_restores);
    let resources = Resources::detect(&network, id);
    let min_turn_interval = options.min_turn_interval.unwrap_or_default();
    let paces_turns = options.min_turn_interval.is_none() && resources.shares_cpus();
    let key = keys.secret_key.public_key();
    let candidacy = ValidatorKeys::load_candidacy(&options.key_path)?;
    let own_view =
        pin_own_committee(&network, id, key, candidacy.as_ref().map_or("", |candidacy| &candidacy.address));
    let mut endpoint = Endpoint::new(EndpointConfig {
        network: own_view.clone(),
        identity: Identity::Validator(id, keys.secret_key.clone()),
        listener: None,
        emulation: options.emulation,
        limits: fit_limits_to_descriptors(Limits { min_turn_interval, ..options.limits }, &network),
    })?;
    let waker = endpoint.get_waker();
    let monitor =
        options.metrics_address.map(|address| Monitor::start(address, id, waker.clone())).transpose()?;

    let (inputs, input_receiver) = InputSender::new(waker.clone());
    let on_durable = move || waker.wake();
    let (line_sender, lines) = std::sync::mpsc::sync_channel(1);
    if options.standard_input != StandardInput::Ignored {
        let has_commands = options.standard_input == StandardInput::FaultCommands;
        inputs.forward_standard_input(has_commands.then_some(line_sender))?;
    }
    let data_directory = &options.data_directory;
    let mut cleanup = EarlyCleanup {
        id,
        committee_size: network.committee_size,
        data_directory,
        endpoint: &mut endpoint,
        inputs: &input_receiver,
        is_stop_requested: false,
    };
    let disk = open_data_directory(
        &network,
        id,
        data_directory,
        &options.genesis_store,
        on_durable,
        &mut |copies| {
            let result = cleanup.should_delete(copies);
            result
                .inspect_err(|error| tracing::warn!("keeping the damaged files: {error:#}"))
                .unwrap_or(false)
        },
    );
    if cleanup.is_stop_requested {
        return Ok(StopReason::Requested);
    }
    let mut disk = disk?;
    // A start that fails on the lock of the directory must change nothing.
    crate::deployment::delete_nonce(data_directory)?;
    if disk.damaged_copies.is_some() {
        tracing::warn!("keeping the damaged files until this validator has recovered from its peers");
    }
    let is_first_start = disk.condition == DiskCondition::Intact && disk.log.get_end().0 == 0;
    let (heap_bytes, log_bytes) = resources.choose_preallocation_bytes(is_first_start);
    disk.log.preallocate(options.preallocated_log_bytes.unwrap_or(log_bytes))?;
    let (condition, sync_durations) = (disk.condition, disk.log.get_sync_durations());
    let storage = Storage {
        condition,
        log: Box::new(disk.log),
        store: disk.store.clone(),
        volumes: disk.volumes,
        archive: Box::new(disk.archive),
    };
    let mut tuning = options.tuning;
    tuning.cache.preload_thread_count = resources.choose_preload_thread_count();
    tuning.cache.account_bytes =
        options.account_cache_bytes.unwrap_or_else(|| resources.choose_account_cache_bytes());
    let start_listening = |endpoint: &mut Endpoint| -> Result<SocketAddr> {
        let listener = bind_listener(&own_view.find_address(id).unwrap_or_default(), options.listen_address)?;
        let address = listener.local_addr()?;
        endpoint.start_listening(listener)?;
        inputs.forward_signals()?;
        Ok(address)
    };
    let is_candidate = mojave_validator::choose_term(&network, id, key, Default::default()).is_none();
    let early_address = is_candidate.then(|| start_listening(&mut endpoint)).transpose()?;
    if is_candidate {
        if !wait_for_handover(&network, (id, key), &mut endpoint, &input_receiver)? {
            return Ok(StopReason::Requested);
        }
        // The handover may be that of a later ceremony, which has added its share to the file during the wait.
        keys = ValidatorKeys::load_for_network(&options.key_path, &network)?.1;
        ensure!(
            keys.secret_key.public_key() == key,
            "{} no longer holds key {key}",
            options.key_path.display()
        );
    }
    let ValidatorKeys { secret_key, coin_secret, later_coin_secrets } = keys;
    let config =
        Config { network, id, secret_key, coin_secret, later_coin_secrets, tuning, seed: rand::random() };
    let clock = Clock::new();
    let mut validator = Validator::open(config.clone(), storage, clock.now());
    let archive = archive.map(Arc::new);
    if let Some(archive) = archive.clone() {
        archive.probe_in_background();
        validator.attach_archive(archive);
    }
    prefault_heap(options.prefaulted_heap_bytes.unwrap_or(heap_bytes));

    let governance_watch = governance::GovernanceWatch::new(&validator.get_config().network, data_directory);
    let mut handover_watch = HandoverWatch::new(options.key_path, data_directory);
    handover_watch.poll(&mut validator, &mut endpoint, clock.now())?;
    let listen_address = early_address.map_or_else(|| start_listening(&mut endpoint), Ok)?;
    dial_regular_peers(&mut endpoint, &config.network, id);
    let jobs = JobThreads::spawn(&inputs)?;
    tracing::info!(address = %listen_address, network_id = %config.network.id, disk = ?condition,
        is_first_start, ?min_turn_interval, paces_turns,
        account_cache_mib = config.tuning.cache.account_bytes >> 20, "started");

    let checkpoint_gate = CheckpointGate::new(&mut validator, archive.clone(), data_directory);
    let start_gate = StartGate::start(&config.network, validator.awaits_first_block(), archive)?;
    let protocol: Box<dyn Protocol> = if has_faults {
        Box::new(FaultyValidator::new(validator, config, options.behavior, lines))
    } else {
        Box::new(validator)
    };
    let disk_watch = DiskWatch::open(&options.data_directory)?;
    let mut event_loop =
        EventLoop::new(protocol, endpoint, clock, jobs, monitor, disk_watch, (start_gate, checkpoint_gate));
    let reason = event_loop.run(
        &input_receiver,
        CopyCleanup(disk.damaged_copies),
        paces_turns.then(TurnPacer::open),
        (handover_watch, governance_watch),
        AccessReports::open(data_directory),
        &sync_durations,
    )?;
    // The job threads finish a running flush.
    disk.store.set_flush_urgency(true);
    drop((disk.store, event_loop));
    tracing::info!("stopped");
    Ok(reason)
}

/// Writes to `size_bytes` of heap and frees them, which leaves their pages with the allocator.
fn prefault_heap(size_bytes: usize) {
    // mimalloc places only one piece of 16 MiB in each chunk of 32 MiB, which leaves half of the heap untouched.
    const PIECE_BYTES: usize = 32 << 10;
    std::hint::black_box(vec![vec![1_u8; PIECE_BYTES.min(size_bytes)]; size_bytes.div_ceil(PIECE_BYTES)]);
}
