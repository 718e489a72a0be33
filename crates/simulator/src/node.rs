//! One simulated machine: its disk, its clock and the validator process on it.

use mojave_byzantine::{Adversary, Behavior, Coalition};
use mojave_crypto::Signature;
use mojave_storage::memory::{MemoryDisk, MemoryLog};
use mojave_types::storage::{BlockArchive, Log, LogPosition, forbid_blocking_reads};
use mojave_types::{Height, Micros, ValidatorId, ValidatorStatus};
use mojave_validator::{Config, DiskPressure, Effect, JobQueue};
use rand::RngExt;
use rand_chacha::ChaCha20Rng;

use crate::agenda::{Agenda, Event, Input, PollTimer};
use crate::cpu::Usage;
use crate::fault::NodeIndex;
use crate::heap::measure_retained_bytes;
use crate::process::Process;
use crate::scenario::{Role, Scenario};

/// The shortest time between two turns of one process.
const TURN_DURATION: Micros = 1000;

pub struct Node {
    pub index: NodeIndex,
    pub role: Option<Role>,
    pub disk: MemoryDisk,
    pub backup: MemoryDisk,
    pub is_paused: bool,
    /// While set, `start` does nothing.
    pub is_stopped: bool,
    /// A handover has replaced it, and it never starts again.
    pub is_retired: bool,
    /// Of the term that its last process has run.
    pub term_index: u32,
    /// Of the term whose members that process has taken as its peers.
    pub peer_term_index: u32,
    pub has_synced: bool,
    pub was_wiped: bool,
    /// Whether its disk was wiped since the last restore.
    pub has_lost_log: bool,
    pub incarnation: u64,
    pub usage: Usage,
    /// The node crashes after this many further flush or bulk jobs, before it learns their result.
    pub crash_after_job_count: Option<u32>,
    /// If set, the protocol and compute threads share one core that is this many times slower than the usual one.
    pub cpu_slowdown: Option<u64>,
    /// Added to each sync of the log.
    pub sync_delay: Micros,
    pub config: Config,
    disk_capacity_bytes: Option<u64>,
    coalition: Coalition,
    behavior: Option<Behavior>,
    clock_offset: Micros,
    /// In microseconds, and negative while the clock is ahead.
    clock_lag: i64,
    /// The `clock_lag` at the start of the process, whose monotonic clock continues from there.
    initial_clock_lag: i64,
    rng: ChaCha20Rng,
    process: Option<Process>,
    poll_timer: PollTimer,
}

fn contains_signature(log: &MemoryLog, start: LogPosition, signature: &Signature) -> bool {
    let mut is_found = false;
    log.replay(&mut |position, record| {
        is_found |= position >= start && record.windows(signature.0.len()).any(|bytes| bytes == signature.0);
    });
    is_found
}

impl Node {
    pub fn new(
        index: NodeIndex,
        config: Config,
        scenario: &Scenario,
        disk: MemoryDisk,
        clock_offset: Micros,
        rng: ChaCha20Rng,
    ) -> Self {
        let role = scenario.get_role(config.id);
        Self {
            coalition: scenario.build_coalition(),
            behavior: if let Some(Role::Byzantine(behavior)) = role { Some(behavior) } else { None },
            index,
            role,
            backup: disk.clone(),
            disk,
            is_paused: false,
            is_stopped: false,
            is_retired: false,
            term_index: 0,
            peer_term_index: 0,
            has_synced: false,
            was_wiped: false,
            has_lost_log: false,
            incarnation: 0,
            usage: Usage::default(),
            crash_after_job_count: None,
            cpu_slowdown: None,
            sync_delay: 0,
            config,
            disk_capacity_bytes: scenario.disk_capacity_bytes,
            clock_offset,
            clock_lag: 0,
            initial_clock_lag: 0,
            rng,
            process: None,
            poll_timer: PollTimer::default(),
        }
    }

    pub fn id(&self) -> ValidatorId {
        self.config.id
    }

    /// Returns whether it runs the protocol as written, though perhaps on a lost disk.
    pub fn is_honest(&self) -> bool {
        !matches!(self.role, Some(Role::Byzantine(_) | Role::Twins))
    }

    pub fn start(&mut self, agenda: &mut Agenda) {
        if self.process.is_some() || self.is_stopped || self.is_retired || self.awaits_handover() {
            return;
        }
        self.incarnation += 1;
        let config = Config { seed: self.rng.random(), ..self.config.clone() };
        let adversary =
            self.behavior.map(|behavior| Adversary::new(behavior, &config, self.coalition.clone()));
        self.initial_clock_lag = self.clock_lag;
        let process = Process::start(config, &self.disk, adversary, self.get_local_time(agenda));
        self.peer_term_index = process.validator.get_peer_term().index;
        (self.term_index, self.process) = (process.validator.get_term().index, Some(process));
        self.wake(agenda);
    }

    pub fn add_coin_secret(&mut self, secret: mojave_crypto::coin::CoinSecret) {
        self.process.iter_mut().for_each(|process| process.validator.add_coin_secret(secret.clone()));
        self.config.later_coin_secrets.push(secret);
    }

    fn get_local_time(&self, agenda: &Agenda) -> Micros {
        (agenda.now + self.clock_offset).saturating_add_signed(-self.initial_clock_lag)
    }

    pub fn set_clock_lag(&mut self, lag: i64, agenda: &mut Agenda) {
        self.clock_lag = lag;
        let (offset_us, local_time) = (self.initial_clock_lag - lag, self.get_local_time(agenda));
        if let Some(process) = &mut self.process {
            process.validator.set_clock_offset(offset_us, local_time);
        }
        self.wake(agenda);
    }

    /// Removes the behavior of a coalition, and returns the number of faults that its last process has injected.
    pub fn leave_coalition(&mut self) -> u64 {
        let behavior = self.behavior.take_if(|behavior| !Behavior::FILTERING.contains(behavior));
        let adversary = behavior.and_then(|_| self.process.as_mut()?.adversary.take());
        adversary.map_or(0, |adversary| adversary.count_faults())
    }

    pub fn is_running(&self) -> bool {
        self.process.is_some()
    }

    /// Stops the process. Any prefix of its unsynced log records may have reached the disk. Fails if that loses a
    /// signature that an honest validator has sent.
    pub fn crash(&mut self) -> Result<(), String> {
        let Some(process) = self.process.take() else { return Ok(()) };
        let newest_signature = process.newest_signature;
        self.usage.max_heap_bytes = self.usage.max_heap_bytes.max(measure_retained_bytes(process.validator));
        let previous_log = self.disk.open().log;
        self.disk.crash_keeping([0, 0, 1, 3, 10, usize::MAX][self.rng.random_range(0..6)]);
        let log = self.disk.open().log;
        match newest_signature.filter(|_| self.is_honest()) {
            Some((sequence, signature))
                if contains_signature(&previous_log, log.get_end(), &signature)
                    && !contains_signature(&log, LogPosition(0), &signature) =>
            {
                Err(format!("validator {} sent signature {sequence} before it was durable", self.id()))
            }
            _ => Ok(()),
        }
    }

    pub fn has_released_log(&self) -> bool {
        let log = self.disk.open().log;
        log.get_size_bytes() < log.get_end().0
    }

    pub fn read_block(&self, height: Height) -> Option<Vec<u8>> {
        self.process.as_ref()?.archive.read(height)
    }

    /// Returns how many state syncs have completed since the last call.
    pub fn take_sync_count(&mut self) -> u64 {
        self.process.as_mut().map_or(0, |process| {
            let count = process.validator.count_state_syncs();
            count - std::mem::replace(&mut process.reported_sync_count, count)
        })
    }

    /// Returns how many tentative commits were refuted since the last call.
    pub fn take_refuted_count(&mut self) -> u64 {
        self.process.as_mut().map_or(0, |process| {
            let (_, count) = process.validator.count_tentative_commits();
            count - std::mem::replace(&mut process.reported_refuted_count, count)
        })
    }

    pub fn wake(&mut self, agenda: &mut Agenda) {
        self.poll_timer.request(agenda.now + TURN_DURATION, Event::PollNode(self.index), agenda);
    }

    pub fn deliver(&mut self, input: Input, agenda: &mut Agenda) {
        if let Some(process) = &mut self.process {
            process.inputs.push(input);
            self.wake(agenda);
        }
    }

    pub fn complete_sync(&mut self, incarnation: u64, agenda: &mut Agenda) {
        if let Some(process) = self.process.as_mut().filter(|_| incarnation == self.incarnation) {
            process.is_sync_scheduled = false;
            self.disk.complete_sync();
            self.wake(agenda);
        }
    }

    /// Runs the oldest job of `queue`. Returns whether the node must crash right after it.
    pub fn run_job(&mut self, incarnation: u64, queue: JobQueue, agenda: &mut Agenda) -> bool {
        let Some(process) = self.process.as_mut().filter(|_| incarnation == self.incarnation) else {
            return false;
        };
        let thread = process.job_threads.entry(queue).or_default();
        if thread.busy_until > agenda.now {
            agenda.schedule_at(thread.busy_until, Event::RunJob { node: self.index, incarnation, queue });
            return false;
        }
        if !thread.run_job(&mut self.usage, agenda.now) {
            return false;
        }
        let is_computation = matches!(queue, JobQueue::Compute | JobQueue::Execution);
        if let Some(slowdown) = self.cpu_slowdown.filter(|_| is_computation) {
            let duration = slowdown * (thread.busy_until - agenda.now);
            process.busy_until = process.busy_until.max(agenda.now) + duration;
        }
        self.wake(agenda);
        if !is_computation {
            if self.crash_after_job_count.take_if(|count| *count == 0).is_some() {
                return true;
            }
            self.crash_after_job_count.iter_mut().for_each(|count| *count -= 1);
        }
        false
    }

    fn draw_disk_delay(rng: &mut ChaCha20Rng) -> Micros {
        if rng.random_bool(0.03) { rng.random_range(0..100_000) } else { rng.random_range(0..4000) }
    }

    /// Runs one turn of the event loop, and returns the effects other than jobs.
    pub fn poll(&mut self, agenda: &mut Agenda) -> Vec<Effect> {
        let is_due = self.poll_timer.fire(agenda.now) && !self.is_paused;
        let local_time = self.get_local_time(agenda);
        let Some(process) = self.process.as_mut().filter(|_| is_due) else { return Vec::new() };
        if process.busy_until > agenda.now {
            self.poll_timer.request(process.busy_until, Event::PollNode(self.index), agenda);
            return Vec::new();
        }
        let _span = tracing::info_span!("node", id = %self.config.id, ms = agenda.get_elapsed_ms()).entered();
        self.disk_capacity_bytes
            .into_iter()
            .for_each(|capacity_bytes| process.report_disk_space(capacity_bytes));
        let (mut effects, deadline) =
            forbid_blocking_reads(|| process.run_turn(&mut self.usage, agenda.now, local_time));
        process.busy_until = agenda.now + self.cpu_slowdown.unwrap_or(1) * (process.busy_until - agenda.now);
        self.term_index = process.validator.get_term().index;
        self.peer_term_index = process.validator.get_peer_term().index;
        let (node, incarnation) = (self.index, self.incarnation);
        if let Some(time) = deadline {
            self.poll_timer.request(time.max(agenda.now + TURN_DURATION), Event::PollNode(node), agenda);
        }
        if self.disk.has_pending_sync() && !std::mem::replace(&mut process.is_sync_scheduled, true) {
            agenda.schedule_after(
                Self::draw_disk_delay(&mut self.rng) + self.sync_delay,
                Event::CompleteSync { node, incarnation },
            );
        }
        for effect in effects.extract_if(.., |effect| matches!(effect, Effect::Run { .. })) {
            if let Effect::Run { queue, job } = effect {
                process.job_threads.entry(queue).or_default().submit_job(job);
                // Execution reads no disk as a rule. Scenarios that offload every commit delay it like other jobs.
                let is_prompt =
                    queue == JobQueue::Execution && self.config.tuning.min_offloaded_commit_bytes > 0;
                agenda.schedule_after(
                    if is_prompt { 0 } else { Self::draw_disk_delay(&mut self.rng) },
                    Event::RunJob { node, incarnation, queue },
                );
            }
        }
        effects
    }

    pub fn get_disk_pressure(&self) -> Option<DiskPressure> {
        Some(self.process.as_ref()?.validator.get_disk_pressure())
    }

    pub fn is_ready(&self, agenda: &Agenda) -> bool {
        self.get_status(agenda).is_some_and(|status| status.is_ready)
    }

    pub fn get_status(&self, agenda: &Agenda) -> Option<ValidatorStatus> {
        Some(self.process.as_ref()?.validator.get_status(self.get_local_time(agenda)))
    }
}
