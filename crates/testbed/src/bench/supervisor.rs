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
use super::monitor::{Monitor, Writes};
use super::operator::Operator;
use super::recording::{Recording, ResourceUsage};
use super::report::Percentiles;
use super::run_options::RunOptions;
use super::to_micros;
use crate::load::{LiveCounts, Load, LoadResult, TrafficModel};
use crate::local::host::{self, CpuTime};
use crate::workload::{FaultKind, OperatorMove};
use crate::{Console, LocalNetwork};

const TICK: Duration = Duration::from_millis(10);
const SECOND: Micros = 1_000_000;
/// The network is drained once no block has had an entry for this long, and nothing is in flight.
const QUIET_TIME: Micros = 500_000;
/// The same when generators on other machines may still be retrying.
pub const SHARED_QUIET_TIME: Micros = 5 * SECOND;
pub const DRAIN_TIMEOUT: Micros = 120 * SECOND;
const DISK_SAMPLE_INTERVAL_S: usize = 5;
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
    /// Per shard, at the start of the load and at the newest sample.
    initial_cpu: Vec<CpuTime>,
    sampled_cpu_s: f64,
    /// The sum over all validators, as `measure_validators` last found it.
    dirtied_bytes: u64,
    /// The counters at the newest sample.
    sampled_writes: Writes,
    /// The largest data directory at the newest sample.
    max_directory_bytes: u64,
    quiet_time: Micros,
    pub follower: Follower,
    monitor: Monitor,
    injector: FaultInjector,
    usage: ResourceUsage,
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
            initial_cpu: Vec::new(),
            sampled_cpu_s: 0.0,
            dirtied_bytes: 0,
            max_directory_bytes: 0,
            sampled_writes: Writes::default(),
            quiet_time: if run.load.part_count == 1 { QUIET_TIME } else { SHARED_QUIET_TIME },
            usage: ResourceUsage::default(),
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
            usage: self.local.map(|_| self.usage),
            ..Recording::new(self.started_at, load, chain)
        })
    }

    /// Returns the CPU time of each shard since the start of the load, and the largest resident size.
    fn measure_validators(&mut self) -> (Vec<CpuTime>, u64) {
        let Some(local) = &self.local else { return (Vec::new(), 0) };
        let network = local.get_network();
        let (mut shard_cpu, mut max_rss_bytes) = (vec![CpuTime::default(); network.shard_count()], 0);
        self.dirtied_bytes = 0;
        for id in network.validators() {
            let usage = local.read_usage(id);
            self.dirtied_bytes += usage.dirtied_bytes;
            shard_cpu[id.shard.index()] = shard_cpu[id.shard.index()].plus(usage.cpu);
            max_rss_bytes = max_rss_bytes.max(usage.rss_bytes);
            self.usage.max_rss_bytes = self.usage.max_rss_bytes.max(usage.peak_rss_bytes);
        }
        if self.initial_cpu.is_empty() {
            self.initial_cpu.clone_from(&shard_cpu);
        }
        (
            shard_cpu.iter().zip(&self.initial_cpu).map(|(cpu, initial)| cpu.minus(*initial)).collect(),
            max_rss_bytes,
        )
    }

    /// Returns the writes since the previous call.
    fn take_writes(&mut self) -> Writes {
        if self.local.is_none() {
            return Writes::default();
        }
        let counters = Writes {
            device_bytes: host::read_device_written_bytes(self.output_directory),
            dirtied_bytes: self.dirtied_bytes,
        };
        let previous = std::mem::replace(&mut self.sampled_writes, counters);
        Writes {
            device_bytes: counters.device_bytes.saturating_sub(previous.device_bytes),
            dirtied_bytes: counters.dirtied_bytes.saturating_sub(previous.dirtied_bytes),
        }
    }

    /// Returns when the schedule has ended and every request has been resolved or given up.
    pub fn run_load(&mut self, load: &mut Load, on_second: &mut dyn FnMut(&LiveSecond)) -> Result<()> {
        self.monitor.request_all_statuses();
        while self.clock.now() < self.started_at {
            self.console.interrupt.require_unset()?;
            self.monitor.poll(TICK)?;
        }
        self.measure_validators();
        self.take_writes();
        let ends_at = self.started_at + to_micros(self.model.workload.get_duration_s());
        let planner = self.model.workload.planner;
        let mut planner_start = (planner.enabled && self.model.workload.network.shards > 1)
            .then(|| self.started_at + to_micros(planner.start_at_s));
        loop {
            self.tick(false)?;
            let now = self.clock.now();
            if planner_start.take_if(|start| (*start..ends_at).contains(&now)).is_some() {
                self.local.iter_mut().try_for_each(|local| local.start_planner())?;
            }
            if now >= ends_at && self.usage.shard_cpu.is_empty() {
                self.usage.shard_cpu = self.measure_validators().0;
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
                self.usage.cpu_with_drain_s = self.sampled_cpu_s;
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

    fn tick(&mut self, is_drained: bool) -> Result<()> {
        self.console.interrupt.require_unset()?;
        self.follower.require_running()?;
        self.monitor.poll(TICK)?;
        for error in self.operator.take_errors() {
            self.console.progress.show_warning(&format!("{error:#}"));
        }
        let Some(local) = &mut self.local else { return Ok(()) };
        local.require_running()?;
        let mut context = FaultContext {
            local,
            monitor: &mut self.monitor,
            operator: &mut self.operator,
            follower: &self.follower,
            model: self.model,
        };
        self.injector.poll(&mut context, self.clock.now(), is_drained)
    }

    fn sample_second(&mut self, second: usize, mut counts: LiveCounts) -> Result<LiveSecond> {
        let (shard_cpu, max_rss_bytes) = self.measure_validators();
        let cpu_s: f64 = shard_cpu.iter().map(|cpu| cpu.get_total_s()).sum();
        let validator_cpu_s = cpu_s - std::mem::replace(&mut self.sampled_cpu_s, cpu_s);
        let writes = self.take_writes();
        if let Some(local) = self.local.as_ref().filter(|_| second.is_multiple_of(DISK_SAMPLE_INTERVAL_S)) {
            let total_bytes = host::measure_disk_usage(local.directory.get_root());
            self.usage.max_disk_bytes = self.usage.max_disk_bytes.max(total_bytes);
            let measure = |id| host::measure_disk_usage(&local.directory.paths.get_data_directory(id));
            self.max_directory_bytes = local.get_network().validators().map(measure).max().unwrap_or(0);
        }
        self.monitor.add_second(max_rss_bytes, self.max_directory_bytes, validator_cpu_s, writes);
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
            validator_cpu_s,
        })
    }

    /// Returns what the drain is waiting for.
    fn find_drain_obstacle(&self, since: Micros) -> Option<&'static str> {
        let chain = self.follower.lock_chain();
        let get_height = |shard: usize| chain.shards[shard].get_height();
        let mut views = self.monitor.views.iter();
        if !self.operator.stop() {
            Some("the verdict on an operator's plan")
        } else if !chain.is_settled() {
            Some("moves and receipts in flight")
        } else if self.injector.is_recovering() {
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
        self.measure_validators();
        Ok(())
    }
}
