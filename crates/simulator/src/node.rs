//! One simulated validator process with its disk, clock and job threads.

use std::collections::{BTreeMap, VecDeque};

use mojave_byzantine::Adversary;
use mojave_consensus::Message;
use mojave_crypto::Signature;
use mojave_storage::memory::{MemoryArchive, MemoryDisk, MemoryLog};
use mojave_types::storage::{BlockArchive, Job, Log, LogPosition};
use mojave_types::{ClientId, Height, Micros, ValidatorId, ValidatorStatus, decode};
use mojave_validator::{Completion, Config, Effect, JobQueue, PeerMessage, Storage, Validator};
use rand::RngExt;
use rand_chacha::ChaCha20Rng;

use crate::agenda::{Agenda, Event, Input, NodeIndex, PollTimer};
use crate::scenario::Role;

/// The shortest time between two turns of one process.
const TURN_DURATION: Micros = 1000;

struct Process {
    validator: Validator,
    adversary: Option<Adversary>,
    inputs: Vec<Input>,
    completions: Vec<Completion>,
    jobs: BTreeMap<JobQueue, VecDeque<Job<Completion>>>,
    is_sync_scheduled: bool,
    /// A second handle on the validator's archive.
    archive: MemoryArchive,
    /// The sequence and the signature of the newest proposal or vote that has left the process.
    newest_signature: Option<(u64, Signature)>,
    reported_sync_count: u64,
}

pub struct Node {
    pub index: NodeIndex,
    pub role: Option<Role>,
    pub disk: MemoryDisk,
    pub backup: MemoryDisk,
    pub is_paused: bool,
    /// While set, `start` does nothing.
    pub is_stopped: bool,
    pub was_wiped: bool,
    pub incarnation: u64,
    /// The node crashes after this many further flush or bulk jobs, before it learns their result.
    pub crash_after_job_count: Option<u32>,
    config: Config,
    clock_offset: Micros,
    rng: ChaCha20Rng,
    process: Option<Process>,
    poll_timer: PollTimer,
}

fn find_signature(effect: &Effect) -> Option<(u64, Signature)> {
    let Effect::SendPeer { message: PeerMessage::Consensus(message), .. } = effect else { return None };
    match message {
        Message::Proposal(proposal) => Some((proposal.sequence, proposal.signature)),
        Message::Votes(votes) => Some((votes.sequence, votes.signature)),
        _ => None,
    }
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
        role: Option<Role>,
        disk: MemoryDisk,
        clock_offset: Micros,
        rng: ChaCha20Rng,
    ) -> Self {
        Self {
            index,
            role,
            backup: disk.clone(),
            disk,
            is_paused: false,
            is_stopped: false,
            was_wiped: false,
            incarnation: 0,
            crash_after_job_count: None,
            config,
            clock_offset,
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
        if self.process.is_some() || self.is_stopped {
            return;
        }
        self.incarnation += 1;
        let directory = self.disk.open();
        let storage = Storage {
            condition: directory.condition,
            log: Box::new(directory.log),
            store: directory.store,
            archive: Box::new(directory.archive),
        };
        let config = Config { seed: self.rng.random(), ..self.config.clone() };
        let adversary = match self.role {
            Some(Role::Byzantine(behavior)) => Some(Adversary::new(
                behavior,
                config.network.clone(),
                config.id,
                config.secret_key.clone(),
                self.rng.random(),
            )),
            _ => None,
        };
        let validator = Validator::open(config, storage, agenda.now + self.clock_offset);
        let (inputs, completions, jobs) = Default::default();
        self.process = Some(Process {
            validator,
            adversary,
            inputs,
            completions,
            jobs,
            is_sync_scheduled: false,
            archive: self.disk.open().archive,
            newest_signature: None,
            reported_sync_count: 0,
        });
        self.wake(agenda);
    }

    pub fn is_running(&self) -> bool {
        self.process.is_some()
    }

    /// Stops the process. Any prefix of its unsynced log records may have reached the disk. Fails if that loses a
    /// signature that an honest validator has sent.
    pub fn crash(&mut self) -> Result<(), String> {
        let Some(process) = self.process.take() else { return Ok(()) };
        let previous_log = self.disk.open().log;
        self.disk.crash_keeping([0, 0, 1, 3, 10, usize::MAX][self.rng.random_range(0..6)]);
        let log = self.disk.open().log;
        match process.newest_signature.filter(|_| self.is_honest()) {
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
        let Some(job) = process.jobs.entry(queue).or_default().pop_front() else { return false };
        process.completions.push(job());
        self.wake(agenda);
        if queue != JobQueue::Compute {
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
        let Some(process) = self.process.as_mut().filter(|_| is_due) else { return Vec::new() };
        let _span = tracing::info_span!("node", id = %self.config.id, ms = agenda.get_elapsed_ms()).entered();
        let now = agenda.now + self.clock_offset;
        let validator = &mut process.validator;
        for completion in process.completions.drain(..) {
            validator.handle_completion(completion, now);
        }
        for input in process.inputs.drain(..) {
            match input {
                Input::Peer(from, frame) => {
                    if let Ok(message) = decode(&frame)
                        && process
                            .adversary
                            .as_mut()
                            .is_none_or(|adversary| adversary.accepts_peer_message(&message))
                    {
                        validator.handle_peer_message(from, message, now);
                    }
                }
                Input::Client(client, frame) => {
                    if let Ok(message) = decode(&frame)
                        && process
                            .adversary
                            .as_mut()
                            .is_none_or(|adversary| adversary.accepts_client_message(&message))
                    {
                        validator.handle_client_message(ClientId(client as u64), message, now);
                    }
                }
            }
        }
        validator.poll(now);
        let mut effects = validator.take_effects();
        let mut deadline = validator.next_deadline();
        if let Some(adversary) = &mut process.adversary {
            effects = adversary.filter(effects, now);
            deadline = deadline.into_iter().chain(adversary.next_deadline()).min();
        }

        let signatures = effects.iter().filter_map(find_signature);
        process.newest_signature = signatures.chain(process.newest_signature).max();

        let (node, incarnation) = (self.index, self.incarnation);
        if let Some(deadline) = deadline {
            let time = deadline.saturating_sub(self.clock_offset).max(agenda.now + TURN_DURATION);
            self.poll_timer.request(time, Event::PollNode(node), agenda);
        }
        if self.disk.has_pending_sync() && !std::mem::replace(&mut process.is_sync_scheduled, true) {
            agenda.schedule_after(
                Self::draw_disk_delay(&mut self.rng),
                Event::CompleteSync { node, incarnation },
            );
        }
        for effect in effects.extract_if(.., |effect| matches!(effect, Effect::Run { .. })) {
            if let Effect::Run { queue, job } = effect {
                process.jobs.entry(queue).or_default().push_back(job);
                agenda.schedule_after(
                    Self::draw_disk_delay(&mut self.rng),
                    Event::RunJob { node, incarnation, queue },
                );
            }
        }
        effects
    }

    pub fn get_status(&self, agenda: &Agenda) -> Option<ValidatorStatus> {
        Some(self.process.as_ref()?.validator.get_status(agenda.now + self.clock_offset))
    }
}
