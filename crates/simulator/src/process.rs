//! One validator process from its start to its crash, and the cost of its turns.

use std::collections::BTreeMap;

use mojave_byzantine::Adversary;
use mojave_consensus::Message;
use mojave_crypto::Signature;
use mojave_storage::memory::{MemoryArchive, MemoryDisk, MemoryLog};
use mojave_types::storage::Log;
use mojave_types::{ClientId, ClientMessage, Item, Micros, decode};
use mojave_validator::{Config, DiskSpace, Effect, JobQueue, PeerMessage, Storage, Validator};

use crate::agenda::Input;
use crate::cluster::CLIENT_COUNT;
use crate::cpu::{CpuMeter, JobThread, Usage};

/// One turn reads no further frame from a connection after this many bytes, like the transport.
const MAX_READ_BYTES: usize = 1 << 20;

/// This client reports its clock on each new connection. The others do not, like those of wire version 3.
const CLOCK_REPORTING_CLIENT: usize = 1;

pub struct Process {
    pub validator: Validator,
    pub adversary: Option<Adversary>,
    pub inputs: Vec<Input>,
    pub job_threads: BTreeMap<JobQueue, JobThread>,
    /// The end of the protocol thread's newest turn.
    pub busy_until: Micros,
    pub is_sync_scheduled: bool,
    /// Second handles on the validator's archive and log.
    pub archive: MemoryArchive,
    pub log: MemoryLog,
    /// The sequence and the signature of the newest proposal or vote that has left the process.
    pub newest_signature: Option<(u64, Signature)>,
    pub reported_sync_count: u64,
    pub reported_refuted_count: u64,
    has_clock_report: bool,
    /// Whether each production client follows the handovers, as it does from the start of each connection.
    has_subscriptions: [bool; CLIENT_COUNT],
}

fn find_signature(effect: &Effect) -> Option<(u64, Signature)> {
    let Effect::SendPeer { message: PeerMessage::Consensus(message), .. } = effect else { return None };
    match message {
        Message::Proposal(proposal) => Some((proposal.sequence, proposal.signature)),
        Message::Votes(votes) => Some((votes.sequence, votes.signature)),
        _ => None,
    }
}

/// Removes and returns the frames that one turn reads.
fn take_readable_inputs(inputs: &mut Vec<Input>) -> Vec<Input> {
    let mut read_bytes = BTreeMap::new();
    let is_readable = |input: &mut Input| {
        let connection = match input {
            Input::Peer(from, _) => (Some(*from), 0),
            Input::Client(client, _) => (None, *client),
        };
        let total: &mut usize = read_bytes.entry(connection).or_default();
        std::mem::replace(total, *total + input.get_frame().len()) < MAX_READ_BYTES
    };
    inputs.extract_if(.., is_readable).collect()
}

fn add_send_cost(effect: &Effect, meter: &mut CpuMeter, usage: &mut Usage) {
    if let Effect::SendPeer { message: PeerMessage::Consensus(Message::Batch(batch)), .. } = effect {
        let mut items: Vec<Item> = decode(batch.bytes()).unwrap_or_default();
        items.retain(|item| !matches!(item, Item::Witness(_)));
        usage.proposed_bytes += borsh::object_length(&items).unwrap_or(0) as u64;
    }
    let (frame_count, frame_bytes) = match effect {
        Effect::SendPeer { to, message, .. } => (to.len() as u64, borsh::object_length(message)),
        Effect::SendClient { message, .. } => (1, borsh::object_length(message)),
        _ => return,
    };
    let byte_count = frame_count * frame_bytes.unwrap_or(0) as u64;
    usage.sent_bytes += byte_count;
    meter.add_io(frame_count, byte_count);
}

impl Process {
    pub fn start(
        config: Config,
        disk: &MemoryDisk,
        adversary: Option<Adversary>,
        local_time: Micros,
    ) -> Self {
        let directory = disk.open();
        let storage = Storage {
            condition: directory.condition,
            log: Box::new(directory.log),
            store: directory.store,
            archive: Box::new(directory.archive),
            volumes: directory.volumes,
        };
        Self {
            validator: Validator::open(config, storage, local_time),
            adversary,
            inputs: Vec::new(),
            job_threads: BTreeMap::new(),
            busy_until: 0,
            is_sync_scheduled: false,
            archive: disk.open().archive,
            log: disk.open().log,
            newest_signature: None,
            reported_sync_count: 0,
            reported_refuted_count: 0,
            has_clock_report: false,
            has_subscriptions: [false; CLIENT_COUNT],
        }
    }

    fn handle_input(&mut self, input: Input, meter: &mut CpuMeter, usage: &mut Usage, local_time: Micros) {
        let (adversary, frame_bytes) = (self.adversary.as_mut(), input.get_frame().len() as u64);
        meter.add_io(1, frame_bytes);
        match input {
            Input::Peer(from, frame) => {
                if let Some(message) = self.validator.decode_peer_frame(from, &frame, local_time)
                    && adversary.is_none_or(|adversary| adversary.accepts_peer_message(from, &message))
                {
                    self.validator.handle_peer_message(from, message, local_time);
                }
            }
            Input::Client(client, frame) => {
                usage.client_input_bytes += frame_bytes;
                if let Ok(message) = decode(&frame)
                    && adversary.is_none_or(|adversary| adversary.accepts_client_message(&message))
                {
                    self.validator.handle_client_message(ClientId(client as u64), message, local_time);
                }
            }
        }
    }

    /// Tells the validator the free space of a disk that holds only its log.
    pub fn report_disk_space(&mut self, capacity_bytes: u64) {
        let available_bytes = capacity_bytes.saturating_sub(self.log.get_size_bytes());
        self.validator.set_disk_space(DiskSpace { available_bytes, capacity_bytes });
    }

    /// Returns the effects of one turn at the true time `now`, and the true time of the next turn without new input.
    pub fn run_turn(
        &mut self,
        usage: &mut Usage,
        now: Micros,
        local_time: Micros,
    ) -> (Vec<Effect>, Option<Micros>) {
        let (mut meter, initial_log_end) = (CpuMeter::start(), self.log.get_end());
        for thread in self.job_threads.values_mut() {
            while let Some(completion) = thread.take_completion(now) {
                self.validator.handle_completion(completion, local_time);
            }
        }
        for input in take_readable_inputs(&mut self.inputs) {
            if matches!(input, Input::Client(CLOCK_REPORTING_CLIENT, _))
                && !std::mem::replace(&mut self.has_clock_report, true)
            {
                let report = ClientMessage::ReportClock { time_ms: now / 1000 };
                self.validator.handle_client_message(
                    ClientId(CLOCK_REPORTING_CLIENT as u64),
                    report,
                    local_time,
                );
            }
            if let Input::Client(client @ ..CLIENT_COUNT, _) = input
                && !std::mem::replace(&mut self.has_subscriptions[client], true)
            {
                let request = ClientMessage::FollowHandovers { counts: Vec::new() };
                self.validator.handle_client_message(ClientId(client as u64), request, local_time);
            }
            self.handle_input(input, &mut meter, usage, local_time);
        }
        self.adversary
            .iter_mut()
            .for_each(|adversary| adversary.query_validator(&mut self.validator, local_time));
        let term_index = self.validator.get_term().index;
        self.validator.poll(local_time);
        self.newest_signature.take_if(|_| self.validator.get_term().index != term_index);
        let (mut effects, mut deadline) = (self.validator.take_effects(), self.validator.next_deadline());

        let logged_bytes = self.log.get_end().0 - initial_log_end.0;
        usage.written_bytes += logged_bytes;
        meter.add_io(0, logged_bytes);
        effects.iter().for_each(|effect| add_send_cost(effect, &mut meter, usage));
        let turn_time = meter.get_elapsed();
        self.busy_until = now + turn_time;
        usage.cpu_time += turn_time;
        usage.add_file_time(meter.get_file_time(), now);
        usage.max_turn_time = usage.max_turn_time.max(turn_time);

        // An adversary's own work takes no time.
        if let Some(adversary) = &mut self.adversary {
            effects = adversary.filter(effects, local_time);
            deadline = deadline.into_iter().chain(adversary.next_deadline()).min();
        }
        self.newest_signature = effects.iter().filter_map(find_signature).chain(self.newest_signature).max();
        let deadlines = [
            deadline.map(|deadline| now.saturating_add(deadline).saturating_sub(local_time)),
            self.job_threads.values().filter_map(JobThread::next_deadline).min(),
            (!self.inputs.is_empty()).then_some(now),
        ];
        (effects, deadlines.into_iter().flatten().min())
    }
}
