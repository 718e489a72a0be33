//! The main thread of a run: it keeps the schedule of faults and moves, takes samples and waits for the drain.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use indicatif::HumanBytes;
use mojave_network::Clock;
use mojave_types::Micros;

use super::chain::ObservedMove;
use super::faults::{FaultContext, FaultInjector};
use super::follower::Follower;
use super::gateway_faults::{self, GatewayFaultRecord};
use super::monitor::Monitor;
use super::operator::Operator;
use super::recording::{Recording, ResourceUsage};
use super::report::Percentiles;
use super::run_options::RunOptions;
use super::site_outages::{self, SiteOutage};
use super::to_micros;
use super::usage::UsageSampler;
use crate::load::{LiveCounts, Load, LoadResult, TrafficModel};
use crate::local::host::{self, CpuTime};
use crate::workload::{FaultKind, OperatorMove};
use crate::{Console, LocalNetwork};

const TICK: Duration = Duration::from_millis(10);
const SECOND: Micros = 1_000_000;
/// The network is drained once no block has had an entry for this long, and nothing is in flight.
const QUIET_TIME: Micros = 500_000;
/// The same when other machines have generated load. Their requests that were sent once, or timed out, may still execute.
pub const SHARED_QUIET_TIME: Micros = 5 * SECOND;
pub const DRAIN_TIMEOUT: Micros = 120 * SECOND;
/// It takes a system call per process.
const EXIT_CHECK_INTERVAL: Micros = 250_000;
/// A run stops before it fills the disk.
const MIN_FREE_BYTES: u64 = 256 << 20;

/// One second of a run in progress.
#[derive(Clone, Debug)]
pub struct LiveSecond {
    pub second: usize,
    pub counts: LiveCounts,
    /// Of the writes that ended in this second.
    pub latencies: Option<Percentiles>,
    /// Indexed by shard.
    pub entry_counts: Vec<u64>,
    /// All moves so far.
    pub moves: Vec<ObservedMove>,
    pub active_faults: Vec<FaultKind>,
    pub validator_cpu_s: f64,
}

impl std::fmt::Display for LiveSecond {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let LiveCounts { offered, settled, unresolved, .. } = self.counts;
        write!(formatter, "{} s: {offered} offered, {settled} settled", self.second + 1)?;
        if unresolved > 0 {
            write!(formatter, ", {unresolved} unresolved")?;
        }
        if let Some(Percentiles { p50, p99, .. }) = self.latencies {
            write!(formatter, ", p50 {p50} ms, p99 {p99} ms")?;
        }
        write!(formatter, ", {:.1} cores, {} moves", self.validator_cpu_s, self.moves.len())?;
        self.active_faults.iter().try_for_each(|kind| write!(formatter, ", {kind}"))
    }
}

pub struct Supervisor<'a> {
    local: Option<&'a mut LocalNetwork>,
    output_directory: &'a Path,
    model: &'a TrafficModel,
    console: Console<'a>,
    clock: Clock,
    started_at: Micros,
    operator: Operator,
    /// In descending order of time.
    pending_moves: Vec<OperatorMove>,
    /// When the processes were last checked for an exit.
    checked_at: Micros,
    quiet_time: Micros,
    pub follower: Follower,
    monitor: Monitor,
    injector: FaultInjector,
    reconfigurer: super::reconfigurations::Reconfigurer,
    gateway_faults: Vec<GatewayFaultRecord>,
    site_outages: Vec<SiteOutage>,
    /// Present once the load on a local network has started.
    sampler: Option<UsageSampler>,
    /// From the start to the end of the schedule.
    shard_cpu: Option<Vec<CpuTime>>,
}

impl<'a> Supervisor<'a> {
    pub fn new(
        run: &'a RunOptions,
        local: Option<&'a mut LocalNetwork>,
        model: &'a TrafficModel,
        follower: Follower,
        operator: Operator,
        clock: Clock,
        started_at: Micros,
    ) -> Result<Self> {
        let mut pending_moves = run.workload.moves.clone();
        pending_moves.sort_by(|left, right| right.at_s.total_cmp(&left.at_s));
        Ok(Self {
            monitor: Monitor::new(&run.network, clock, started_at)?,
            injector: FaultInjector::new(&run.workload.faults, started_at),
            reconfigurer: super::reconfigurations::Reconfigurer::new(
                operator.get_client().clone(),
                &run.workload.reconfigurations,
                started_at,
            ),
            gateway_faults: gateway_faults::create_records(&run.workload.list_gateway_faults()),
            site_outages: if local.is_some() {
                Vec::new()
            } else {
                site_outages::list_outages(run.workload, &run.network, started_at)
            },
            checked_at: 0,
            quiet_time: if run.load.part_count == 1 { QUIET_TIME } else { SHARED_QUIET_TIME },
            sampler: None,
            shard_cpu: None,
            output_directory: &run.load.output_directory,
            console: run.console,
            pending_moves,
            local,
            model,
            operator,
            clock,
            started_at,
            follower,
        })
    }

    pub fn into_recording(mut self, load: LoadResult) -> Result<Recording> {
        self.follower.stop()?;
        let chain = self.follower.lock_chain().clone();
        Ok(Recording {
            measurements: self.monitor.measurements,
            faults: self.injector.records,
            reconfigurations: self
                .reconfigurer
                .build_reports(&chain, self.started_at + to_micros(self.model.workload.get_duration_s())),
            gateway_faults: self.gateway_faults,
            site_outages: self.site_outages,
            usage: (self.sampler.zip(self.shard_cpu))
                .map(|(sampler, shard_cpu)| ResourceUsage { shard_cpu, ..sampler.usage }),
            ..Recording::new(self.started_at, load, chain)
        })
    }

    /// Returns the CPU time of each shard since the start of the load.
    fn measure_shards(&mut self) -> Vec<CpuTime> {
        let local = self.local.as_deref();
        self.sampler
            .as_mut()
            .zip(local)
            .map(|(sampler, local)| sampler.measure_shards(local))
            .unwrap_or_default()
    }

    /// Returns when the schedule has ended and every request has been resolved or given up.
    pub fn run_load(&mut self, load: &mut Load, on_second: &mut dyn FnMut(&LiveSecond)) -> Result<()> {
        self.monitor.request_all_statuses();
        while self.clock.now() < self.started_at {
            self.console.interrupt.require_unset()?;
            self.monitor.poll(TICK)?;
        }
        self.sampler = self.local.as_deref().map(UsageSampler::start);
        let ends_at = self.started_at + to_micros(self.model.workload.get_duration_s());
        let planner = self.model.workload.planner;
        let mut planner_start = (planner.enabled && self.model.workload.count_shards_at(f64::MAX) > 1)
            .then(|| self.started_at + to_micros(planner.start_at_s));
        loop {
            self.tick(false)?;
            let now = self.clock.now();
            if planner_start.take_if(|start| (*start..ends_at).contains(&now)).is_some() {
                self.local.iter_mut().try_for_each(|local| local.start_planner())?;
            }
            if now >= ends_at && self.shard_cpu.is_none() {
                self.shard_cpu = Some(self.measure_shards());
                self.local.iter_mut().for_each(|local| local.stop_planner());
            }
            self.start_due_moves(now);
            let is_finished = now >= ends_at && load.poll_finished()?;
            let second = self.monitor.measurements.seconds.len();
            if is_finished || now >= self.started_at + (second as Micros + 1) * SECOND {
                load.poll_finished()?;
                on_second(&self.sample_second(second, load.take_live_counts())?);
            }
            if is_finished {
                return Ok(());
            }
        }
    }

    fn start_due_moves(&mut self, now: Micros) {
        while let Some(due) = self.pending_moves.pop_if(|next| now >= self.started_at + to_micros(next.at_s))
        {
            if let Some(promoter_index) = self.model.workload.find_promoter(&due.promoter) {
                self.operator.start_move(self.model.get_first_bucket(promoter_index));
            }
        }
    }

    pub fn tick(&mut self, is_drained: bool) -> Result<()> {
        self.console.interrupt.require_unset()?;
        self.follower.require_running()?;
        self.monitor.poll(TICK)?;
        for error in self.operator.take_errors() {
            self.console.progress.show_warning(&format!("{error:#}"));
        }
        let now = self.clock.now();
        self.site_outages.iter_mut().for_each(|outage| outage.observe_statuses(&mut self.monitor, now));
        let Some(local) = &mut self.local else { return Ok(()) };
        if now - self.checked_at >= EXIT_CHECK_INTERVAL {
            self.checked_at = now;
            local.require_running()?;
        }
        let time_s = (now.saturating_sub(self.started_at) / 1000) as f64 / 1000.0;
        gateway_faults::apply_faults(
            &self.model.workload.list_gateway_faults(),
            &mut self.gateway_faults,
            local,
            time_s,
        )?;
        let mut context = FaultContext {
            local,
            monitor: &mut self.monitor,
            operator: &mut self.operator,
            follower: &self.follower,
            model: self.model,
        };
        self.reconfigurer.poll(&mut context, now, is_drained)?;
        self.injector.poll(&mut context, now, is_drained)
    }

    fn sample_second(&mut self, second: usize, mut counts: LiveCounts) -> Result<LiveSecond> {
        let sampler = self.sampler.as_mut().zip(self.local.as_deref());
        let sample = sampler.map(|(sampler, local)| sampler.sample_second(local, second)).unwrap_or_default();
        self.monitor.add_second(sample);
        self.monitor.request_all_statuses();
        let root = self.output_directory;
        let free_bytes = host::get_free_bytes(root)?;
        ensure!(free_bytes >= MIN_FREE_BYTES, "{} has only {} free", root.display(), HumanBytes(free_bytes));
        let start = self.started_at + second as Micros * SECOND;
        let chain = self.follower.lock_chain();
        let active = self.injector.records.iter().filter(|record| record.is_active());
        Ok(LiveSecond {
            second,
            latencies: Percentiles::from_values(&mut counts.latencies_us),
            counts,
            entry_counts: chain
                .shards
                .iter()
                .map(|shard| shard.count_entries(start, start + SECOND))
                .collect(),
            moves: chain.list_moves().collect(),
            active_faults: active.map(|record| record.fault.kind).collect(),
            validator_cpu_s: sample.cpu.validator_s,
        })
    }

    /// Returns what the drain is waiting for.
    fn find_drain_obstacle(&self, since: Micros) -> Option<&'static str> {
        let chain = self.follower.lock_chain();
        let get_height = |shard: usize| chain.shards[shard].get_height();
        let mut views = self.monitor.views.iter();
        if !self.operator.stop() {
            Some("the verdict on an operator's plan")
        } else if self.reconfigurer.is_busy() {
            Some("a reconfiguration")
        } else if !chain.is_settled() {
            Some("moves and receipts in flight")
        } else if self.injector.is_recovering() || self.site_outages.iter().any(SiteOutage::is_recovering) {
            Some("validators that are recovering from a fault")
        } else if self.local.is_some()
            && views.any(|(id, view)| view.status.certified_height > get_height(id.shard.index()))
        {
            Some("blocks that have not been copied")
        } else if self.clock.now() < chain.last_entry_at.max(since) + self.quiet_time {
            Some("requests that are still executing")
        } else {
            None
        }
    }

    /// Waits until the sites on other machines have recovered, or for `DRAIN_TIMEOUT`.
    pub fn wait_for_sites(&mut self) -> Result<()> {
        let deadline = self.clock.now() + DRAIN_TIMEOUT;
        while self.site_outages.iter().any(SiteOutage::is_recovering) && self.clock.now() < deadline {
            self.tick(true)?;
        }
        Ok(())
    }

    /// Ends all faults and waits until nothing is in flight. On a timeout it warns, and leaves the verdict to the
    /// checker.
    pub fn drain(&mut self) -> Result<()> {
        self.console.progress.show_stage("Draining");
        let started_at = self.clock.now();
        while let Some(obstacle) = self.find_drain_obstacle(started_at) {
            self.console.progress.show_detail(obstacle);
            if self.clock.now() - started_at > DRAIN_TIMEOUT {
                let timeout_s = DRAIN_TIMEOUT / SECOND;
                self.console.progress.show_warning(&format!("the drain waited {timeout_s} s for {obstacle}"));
                break;
            }
            self.monitor.request_all_statuses();
            self.tick(true)?;
        }
        // It also updates the peak resident size.
        self.measure_shards();
        self.local.iter_mut().try_for_each(|local| local.require_running())
    }
}
