//! Collects effects, and holds messages until the log records that they depend on are durable.

use mojave_flow::TimerTable;
use mojave_types::storage::{Log, LogPosition};
use mojave_types::{
    AccountId, ClientId, Lane, Micros, Refusal, RequestKey, ServerMessage, ValidatorId, ValidatorIndex,
    ValidatorSet,
};

use crate::config::Config;
use crate::disk_reads::DiskReads;
use crate::effect::{Completion, Effect, HaltCause, JobQueue, JobResult};
use crate::message::PeerMessage;

pub(crate) struct Outbox {
    id: ValidatorId,
    /// The committee without this validator.
    pub peers: ValidatorSet,
    pub disk_reads: DiskReads,
    effects: Vec<Effect>,
    held: Vec<(LogPosition, ValidatorSet, PeerMessage)>,
    /// The log position up to which a sync was requested.
    sync_requested_end: LogPosition,
    /// After a halt: how many of `effects` were added up to it.
    valid_effect_count: Option<usize>,
    pub timers: TimerTable,
}

impl Outbox {
    pub fn new(config: &Config) -> Self {
        let mut peers = config.network.committee_size.members();
        peers.remove(config.id.index);
        Self {
            id: config.id,
            peers,
            disk_reads: DiskReads::new(),
            effects: Vec::new(),
            held: Vec::new(),
            sync_requested_end: LogPosition(0),
            valid_effect_count: None,
            timers: TimerTable::default(),
        }
    }

    pub fn schedule_poll(&mut self, deadline: Option<Micros>) {
        self.timers.schedule_poll(deadline);
    }

    /// Returns whether `deadline` has passed, and otherwise schedules a poll for then.
    pub fn poll_timer(&mut self, deadline: Micros, now: Micros) -> bool {
        self.timers.poll_deadline(deadline, now)
    }

    pub fn send(&mut self, to: ValidatorId, message: PeerMessage) {
        self.effects.push(Effect::SendPeer {
            shard: to.shard,
            to: ValidatorSet::from_iter([to.index]),
            message,
        });
    }

    pub fn send_to_member(&mut self, index: ValidatorIndex, message: PeerMessage) {
        self.send(ValidatorId { shard: self.id.shard, index }, message);
    }

    pub fn broadcast(&mut self, message: PeerMessage) {
        self.effects.push(Effect::SendPeer { shard: self.id.shard, to: self.peers, message });
    }

    /// Sends `message` to members of the own committee once the log is durable up to `after`.
    pub fn send_when_durable(&mut self, to: ValidatorSet, message: PeerMessage, after: LogPosition) {
        self.held.push((after, to, message));
    }

    /// Starts a sync unless one that covers `position` was already requested.
    pub fn require_durable(&mut self, position: LogPosition, log: &mut dyn Log) {
        if position > self.sync_requested_end.max(log.get_durable_end()) {
            self.sync_requested_end = log.get_end();
            log.request_sync();
        }
    }

    /// Releases the held messages whose records are durable, and requests a sync for the others. Returns whether
    /// it released one.
    pub fn release_durable(&mut self, log: &mut dyn Log) -> bool {
        if let Some(position) = self.held.iter().map(|(after, ..)| *after).max() {
            self.require_durable(position, log);
        }
        let (durable_end, shard) = (log.get_durable_end(), self.id.shard);
        let held_count = self.held.len();
        let released = self.held.extract_if(.., |(after, ..)| *after <= durable_end);
        self.effects.extend(released.map(|(_, to, message)| Effect::SendPeer { shard, to, message }));
        self.held.len() < held_count
    }

    /// Drops the messages of a consensus instance that has ended, since a shell would send them in the next term.
    pub fn discard_consensus_messages(&mut self) {
        self.held.retain(|(.., message)| !matches!(message, PeerMessage::Consensus(_)));
        if self.valid_effect_count.is_none() {
            self.effects.retain(|effect| {
                !matches!(effect, Effect::SendPeer { message: PeerMessage::Consensus(_), .. })
            });
        }
    }

    /// Returns whether a message waits for the log.
    pub fn has_held(&self) -> bool {
        !self.held.is_empty()
    }

    /// Returns whether a write to every peer is due anyway.
    pub fn has_broadcast(&self) -> bool {
        self.effects.iter().any(|effect| {
            matches!(effect, Effect::SendPeer { to, message, .. } if *to == self.peers && message.lane() != Lane::Bulk)
        })
    }

    pub fn reply(&mut self, to: ClientId, message: ServerMessage) {
        self.effects.push(Effect::SendClient { to, message });
    }

    pub fn refuse(&mut self, to: ClientId, key: RequestKey, account: AccountId, refusal: Refusal) {
        self.reply(to, ServerMessage::Refused { key, account, signature: None, refusal });
    }

    pub fn run(&mut self, queue: JobQueue, job: impl FnOnce() -> JobResult + Send + 'static) {
        self.effects.push(Effect::Run { queue, job: Box::new(|| Completion(job())) });
    }

    /// Drops all later effects, since they may rest on a state that is wrong or partly executed.
    pub fn halt(&mut self, cause: HaltCause, reason: String) {
        self.effects.push(Effect::Halt { cause, reason });
        self.valid_effect_count.get_or_insert(self.effects.len());
    }

    pub fn take_effects(&mut self) -> Vec<Effect> {
        if let Some(count) = &mut self.valid_effect_count {
            self.effects.truncate(std::mem::take(count));
        }
        std::mem::take(&mut self.effects)
    }
}
