//! What every component may use: the membership, the time, the timeouts, peers' reputations and the outputs.

use mojave_crypto::hash_parts;
use mojave_flow::{RetryTimer, TimerTable};
use mojave_types::storage::LogPosition;
use mojave_types::{CommitteeSize, Micros, ValidatorIndex, ValidatorSet};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use crate::api::{Config, Output};
use crate::message::{Message, Progress};
use crate::reputation::Reputation;
use crate::retry::Timeouts;

/// Marks a message that depends on nothing in the log.
pub(crate) const IMMEDIATELY: LogPosition = LogPosition(0);

pub(crate) struct Context {
    pub size: CommitteeSize,
    pub own_index: ValidatorIndex,
    pub peers: ValidatorSet,
    /// The time of the newest call.
    pub now: Micros,
    pub timeouts: Timeouts,
    pub reputation: Reputation,
    pub rng: ChaCha20Rng,
    pub outputs: Vec<Output>,
    pub timers: TimerTable,
}

impl Context {
    pub fn new(config: &Config, now: Micros) -> Self {
        let size = config.network.committee_size;
        let mut peers = size.members();
        peers.remove(config.id.index);
        let mut timers = TimerTable::default();
        timers.schedule_poll(Some(0));
        Self {
            size,
            own_index: config.id.index,
            peers,
            now,
            timeouts: Timeouts::new(config.timing.clone(), size),
            reputation: Reputation::new(size),
            rng: ChaCha20Rng::from_seed(
                hash_parts(&[b"mojave/consensus", &config.seed, &now.to_le_bytes()]).0,
            ),
            outputs: Vec::new(),
            timers,
        }
    }

    pub fn request_poll(&mut self) {
        self.schedule_poll(Some(0));
    }

    pub fn schedule_poll(&mut self, deadline: Option<Micros>) {
        self.timers.schedule_poll(deadline);
    }

    /// Returns whether `duration` has passed since `start`, and otherwise schedules a poll for then.
    pub fn poll_elapsed(&mut self, start: Micros, duration: Micros) -> bool {
        self.timers.poll_deadline(start.saturating_add(duration), self.now)
    }

    /// Returns whether a small message is due for its repetition.
    pub fn poll_retry(&mut self, timer: &mut RetryTimer) -> bool {
        self.timers.poll_retry(timer, self.timeouts.get_backoff(false), self.now)
    }

    pub fn send_to_all(&mut self, to: ValidatorSet, message: Message, after: LogPosition) {
        let to = ValidatorSet(to.0 & self.peers.0);
        if !to.is_empty() {
            self.outputs.push(Output::Send { to, message, after });
        }
    }

    pub fn send_to(&mut self, to: ValidatorIndex, message: Message, after: LogPosition) {
        self.send_to_all(ValidatorSet::from_iter([to]), message, after);
    }

    pub fn send_progress(&mut self, to: ValidatorIndex, progress: Progress) {
        self.send_to(to, Message::Progress { progress, needs_reply: false }, IMMEDIATELY);
    }

    /// Sends the own `progress`, and asks for that of the receivers.
    pub fn exchange_progress(&mut self, to: ValidatorSet, progress: Progress) {
        self.send_to_all(to, Message::Progress { progress, needs_reply: true }, IMMEDIATELY);
    }
}
