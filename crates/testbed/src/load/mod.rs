//! The open-loop load generator: several threads, each with a client and connections of its own.

mod availability_readers;
mod checkout_report;
mod draw_queues;
mod gateway;
mod generator;
mod output;
mod sample;
mod sampling;
mod traffic;
mod wallets;

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use mojave_client::{ClientConfig, ClientEvent, Driver};
use mojave_network::Clock;
use mojave_types::{Micros, Network};

use self::availability_readers::AvailabilityReaders;
pub use self::checkout_report::CheckoutReport;
pub use self::draw_queues::DrawQueue;
use self::gateway::GatewayClient;
pub use self::gateway::GatewayEndpoints;
use self::generator::Generator;
pub use self::generator::MAX_CALLS_IN_FLIGHT;
use self::output::ThreadOutput;
pub use self::sample::{
    INFINITE_LATENCY_US, LoadCounters, LoadResult, RequestKind, Resolution, Sample, get_variant_name,
};
pub use self::sampling::Arrival;
pub use self::traffic::{Actor, TrafficModel};
use self::wallets::Wallets;
use crate::local::host;
use crate::workload::CallerKind;
use crate::{SiteLinks, lock};

/// A client gives up after this time.
pub const CLIENT_TIMEOUT: Micros = 60_000_000;
/// The rate per thread for which threads are provisioned. It leaves room for a machine that is busy.
const RATE_PER_THREAD: f64 = 20_000.0;
/// Bots verify few outcomes, so a thread can send more of their requests.
const BOT_RATE_PER_THREAD: f64 = 60_000.0;
/// An HTTP call costs about twice as much as a direct one.
const GATEWAY_RATE_PER_THREAD: f64 = 10_000.0;
const READ_RATE_PER_THREAD: f64 = 20_000.0;
/// A thread wakes at most this often, so that one write and one field inversion serve several requests.
pub const DEFAULT_TURN_INTERVAL: Micros = 4000;
const START_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Progress since the previous call of [`Load::take_live_counts`].
#[derive(Clone, Debug, Default)]
pub struct LiveCounts {
    pub offered: u64,
    pub settled: u64,
    pub rejected: u64,
    pub unresolved: u64,
    pub latencies_us: Vec<u32>,
}

pub struct LoadOptions {
    /// The default follows from the peak rate.
    pub thread_count: Option<usize>,
    pub turn_interval: Micros,
    /// This process is part `part_index` of `part_count`.
    pub part_index: usize,
    pub part_count: usize,
    /// Its fraction of the traffic. With 0, it starts no thread.
    pub traffic_share: f64,
    pub cpus: Vec<usize>,
    pub links: SiteLinks,
    /// Without addresses, requests go directly to the validators. Reads always do.
    pub gateways: GatewayEndpoints,
    /// The history shows each call as starting this much earlier, to allow for the clocks of other machines.
    pub clock_error: Micros,
    /// Each thread writes its history and its samples to files in this directory.
    pub output_directory: PathBuf,
}

struct SharedLoad {
    network: Arc<Network>,
    model: Arc<TrafficModel>,
    wallets: Wallets,
    clock: Clock,
    clock_error: Micros,
    turn_interval: Micros,
    connected_count: AtomicUsize,
    started_at: OnceLock<Micros>,
    is_cancelled: AtomicBool,
    live: Mutex<LiveCounts>,
}

impl SharedLoad {
    fn require_active(&self) -> Result<()> {
        ensure!(!self.is_cancelled.load(Ordering::Relaxed), "the load was cancelled");
        Ok(())
    }

    fn add_live_counts(&self, counts: &mut LiveCounts) {
        let mut total = lock(&self.live);
        total.offered += std::mem::take(&mut counts.offered);
        total.settled += std::mem::take(&mut counts.settled);
        total.rejected += std::mem::take(&mut counts.rejected);
        total.unresolved += std::mem::take(&mut counts.unresolved);
        total.latencies_us.append(&mut counts.latencies_us);
    }

    /// Makes a round trip to every validator, and returns the start of the load once that is set.
    fn wait_for_start(&self, driver: &mut Driver) -> Result<Micros> {
        driver.connect_all();
        let now = driver.now();
        let mut waiting_count = 0;
        for validator in self.network.validators() {
            driver.core.get_validator_status(validator, now)?;
            waiting_count += 1;
        }
        loop {
            self.require_active()?;
            driver.run_once(START_POLL_INTERVAL)?;
            while let Some(event) = driver.core.next_event() {
                waiting_count -= usize::from(matches!(event, ClientEvent::ValidatorStatus { .. }));
                self.connected_count.fetch_add(usize::from(waiting_count == 0), Ordering::Relaxed);
            }
            if let Some(started_at) = self.started_at.get() {
                return Ok(*started_at);
            }
        }
    }
}

/// Running generator threads. Dropping it cancels them.
pub struct Load {
    shared: Arc<SharedLoad>,
    threads: Vec<JoinHandle<Result<LoadResult>>>,
    result: LoadResult,
}

impl Load {
    /// Starts threads that connect and then wait for [`Load::start_at`].
    pub fn connect(
        network: &Arc<Network>,
        model: &Arc<TrafficModel>,
        clock: Clock,
        options: &LoadOptions,
    ) -> Result<Self> {
        let count_threads = |callers, rate_per_thread: f64| {
            let needed_count =
                model.workload.get_peak_rate(callers) * options.traffic_share / rate_per_thread;
            (needed_count.ceil() as usize).min(options.cpus.len())
        };
        let has_gateways = !options.gateways.addresses.is_empty();
        ensure!(
            has_gateways
                || options.traffic_share == 0.0
                || model.workload.get_peak_rate(CallerKind::Readers) == 0.0,
            "availability_read_rate needs gateways; set gateways.count, or pass --gateways"
        );
        let fan_rate_per_thread = if has_gateways { GATEWAY_RATE_PER_THREAD } else { RATE_PER_THREAD };
        let fan_thread_count =
            options.thread_count.unwrap_or(count_threads(CallerKind::Fans, fan_rate_per_thread).max(1));
        let thread_counts = [
            (CallerKind::Fans, if options.traffic_share > 0.0 { fan_thread_count } else { 0 }),
            (CallerKind::Bots, count_threads(CallerKind::Bots, BOT_RATE_PER_THREAD)),
            (CallerKind::Readers, count_threads(CallerKind::Readers, READ_RATE_PER_THREAD)),
        ];
        let shared = Arc::new(SharedLoad {
            network: network.clone(),
            model: model.clone(),
            wallets: Wallets::new(model, model.workload.estimate_request_count() * options.traffic_share),
            clock,
            clock_error: options.clock_error,
            turn_interval: options.turn_interval,
            connected_count: AtomicUsize::new(0),
            started_at: OnceLock::new(),
            is_cancelled: AtomicBool::new(false),
            live: Mutex::default(),
        });
        let mut load = Self { shared, threads: Vec::new(), result: LoadResult::default() };
        // The generator bounds its calls itself.
        let config =
            ClientConfig { timeout: CLIENT_TIMEOUT, max_in_flight: usize::MAX, ..Default::default() };
        let threads = thread_counts.into_iter().flat_map(|(callers, count)| {
            std::iter::repeat_n((callers, options.traffic_share / count as f64), count)
        });
        for (thread_index, (callers, share)) in threads.enumerate() {
            let name = format!("{}-{thread_index}", options.part_index);
            let emulation = options.links.get_link(thread_index);
            let mut output = ThreadOutput::create(&options.output_directory, &name)?;
            let seed =
                model.workload.seed ^ ((options.part_index as u64) << 48 | (thread_index as u64 + 1) << 32);
            let (shared, config, cpus) = (load.shared.clone(), config.clone(), options.cpus.clone());
            let gateways = options.gateways.clone();
            let run = move || {
                host::pin_thread(&cpus)?;
                let mut driver = Driver::new(shared.network.clone(), config, emulation)?;
                let started_at = shared.wait_for_start(&mut driver)?;
                let result = if callers == CallerKind::Readers {
                    drop(driver);
                    AvailabilityReaders::new(&shared, &gateways, &mut output, started_at)?.run(seed, share)
                } else {
                    let create_client = || GatewayClient::new(shared.network.clone(), &gateways);
                    let gateway = has_gateways.then(create_client).transpose()?;
                    Generator::new(&shared, driver, gateway, &mut output, seed, started_at)
                        .run(callers, share)
                };
                output.close()?;
                Ok(LoadResult { cpu_us: host::read_thread_cpu_time().as_micros() as u64, ..result? })
            };
            load.threads.push(std::thread::Builder::new().name(format!("load-{name}")).spawn(run)?);
        }
        Ok(load)
    }

    pub fn is_connected(&self) -> bool {
        self.shared.connected_count.load(Ordering::Relaxed) == self.threads.len()
    }

    pub fn start_at(&self, started_at: Micros) {
        self.shared.started_at.get_or_init(|| started_at);
    }

    pub fn take_live_counts(&self) -> LiveCounts {
        std::mem::take(&mut lock(&self.shared.live))
    }

    /// Returns whether every thread has ended, or the error of one that failed.
    pub fn poll_finished(&mut self) -> Result<bool> {
        for thread in self.threads.extract_if(.., |thread| thread.is_finished()) {
            self.result.merge(thread.join().map_err(|_| anyhow!("a load generator thread panicked"))??);
        }
        Ok(self.threads.is_empty())
    }

    pub fn take_result(&mut self) -> LoadResult {
        std::mem::take(&mut self.result)
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.shared.is_cancelled.store(true, Ordering::Relaxed);
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}
