//! One subscription of a submission: a `Submit` or `Watch` on one account, at one validator at a time.

use mojave_types::{AccountId, Micros, ShardId, ValidatorId, ValidatorIndex, ValidatorSet};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Sender,
    Recipient,
}

pub const ROLES: [Role; 2] = [Role::Sender, Role::Recipient];

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LegState {
    Idle,
    /// It is sent at `due_at`.
    Delayed,
    /// It is sent when its shard's send queue releases it.
    Queued,
    Sent,
    /// Sent and unanswered, although the shard has answered a later submission.
    Overtaken,
}

#[derive(Clone, Copy)]
pub struct Attempt {
    pub validator: ValidatorId,
    pub sent_at: Micros,
    pub was_refused: bool,
}

pub struct Leg {
    pub account: AccountId,
    pub state: LegState,
    /// When the leg next needs attention. It is `Micros::MAX` if only a message can change it.
    pub due_at: Micros,
    pub current: Attempt,
    pub previous: Option<Attempt>,
    /// The indexes used so far, on any shard.
    pub tried: ValidatorSet,
    /// A validator's unverified claim about the owner. It overrides the routing table until a timeout.
    pub hint: Option<ShardId>,
    pub timeout_count: u8,
    pub refusal_count: u8,
    pub failure_count: u8,
}

impl Leg {
    pub fn new(account: AccountId) -> Self {
        let validator = ValidatorId { shard: ShardId(0), index: ValidatorIndex(0) };
        Self {
            account,
            state: LegState::Idle,
            due_at: Micros::MAX,
            current: Attempt { validator, sent_at: 0, was_refused: false },
            previous: None,
            tried: ValidatorSet::default(),
            hint: None,
            timeout_count: 0,
            refusal_count: 0,
            failure_count: 0,
        }
    }

    pub fn is_waiting(&self) -> bool {
        matches!(self.state, LegState::Sent | LegState::Overtaken)
    }

    pub fn is_waiting_for(&self, validator: ValidatorId) -> bool {
        self.is_waiting() && self.current.validator == validator
    }

    /// Returns whether `validator` got one of the last two attempts of a leg that is still in use.
    pub fn was_sent_to(&self, validator: ValidatorId) -> bool {
        let mut attempts = self.previous.iter().chain([&self.current]);
        !matches!(self.state, LegState::Idle | LegState::Queued)
            && attempts.any(|attempt| attempt.validator == validator)
    }

    pub fn start_attempt(&mut self, validator: ValidatorId, now: Micros) {
        // Under overload a refusal says nothing about the validator that sent it.
        self.previous = (!matches!(self.state, LegState::Idle | LegState::Queued)).then_some(self.current);
        self.current = Attempt { validator, sent_at: now, was_refused: false };
        self.state = LegState::Sent;
    }

    pub fn stop(&mut self) {
        (self.state, self.due_at, self.timeout_count) = (LegState::Idle, Micros::MAX, 0);
    }
}

/// Increments `count` and returns its previous value.
pub fn increment(count: &mut u8) -> u8 {
    std::mem::replace(count, count.saturating_add(1))
}
