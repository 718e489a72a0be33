//! Which validators of one committee answer one kind of message, and the choice among them.
//!
//! A suspect gets no traffic that a call depends on. It is tested with a duplicate, at intervals that grow each
//! time it becomes a suspect again, so a validator that answers only tests gains little.

use mojave_flow::compute_backoff;
use mojave_types::{CommitteeSize, Micros, ValidatorIndex, ValidatorSet};

const MIN_TEST_INTERVAL: Micros = 500_000;
const MAX_TEST_INTERVAL: Micros = 16_000_000;
/// A validator's strikes are forgotten once it has not been a suspect for this long.
const STRIKE_LIFETIME: Micros = 10_000_000;
/// A miss adds this to a validator's score, and an answer subtracts 1.
const MISS_SCORE: u32 = 8;
/// The score at which a validator that answers only some messages becomes a suspect.
const SUSPECT_SCORE: u32 = 8 * MISS_SCORE;

#[derive(Clone, Default)]
struct ValidatorHealth {
    /// The send time of the newest message that it answered.
    answered_sent_at: Option<Micros>,
    miss_score: u32,
    /// Whether its unanswered messages were sent elsewhere during the current suspicion.
    is_abandoned: bool,
    strike_count: u8,
    /// When it last became, or ceased to be, a suspect.
    changed_at: Micros,
    next_test_at: Micros,
    /// Identifies the duplicate whose answer clears the suspicion.
    test_token: Option<u64>,
}

pub struct Health {
    size: CommitteeSize,
    validators: Vec<ValidatorHealth>,
    suspects: ValidatorSet,
    last_chosen: ValidatorIndex,
}

impl Health {
    pub fn new(size: CommitteeSize, last_chosen: ValidatorIndex) -> Self {
        let validators = vec![ValidatorHealth::default(); size.0];
        Self { size, validators, suspects: ValidatorSet::default(), last_chosen }
    }

    /// Returns the next validator outside `excluded` in round-robin order: a trusted one in `preferred`, else
    /// any trusted one, else any. A class of f or fewer is skipped, since it could not carry the load.
    pub fn choose(&mut self, preferred: ValidatorSet, excluded: ValidatorSet) -> Option<ValidatorIndex> {
        let members = self.size.members().0;
        let trusted = members & !self.suspects.0;
        let candidates = [trusted & preferred.0, trusted, members]
            .into_iter()
            .filter(|class| ValidatorSet(*class).len() >= self.size.weak_quorum())
            .map(|class| class & !excluded.0)
            .find(|candidates| *candidates != 0)?;
        let later = ValidatorSet(candidates & u32::MAX << (self.last_chosen.0 + 1));
        self.last_chosen = later.iter().chain(ValidatorSet(candidates).iter()).next()?;
        Some(self.last_chosen)
    }

    pub fn is_suspect(&self, validator: ValidatorIndex) -> bool {
        self.suspects.contains(validator)
    }

    /// Returns the validators that answered a message sent at `sent_at` or later.
    pub fn list_answered_since(&self, sent_at: Micros) -> ValidatorSet {
        let members = self.size.members().iter();
        members.filter(|member| self.validators[member.index()].answered_sent_at >= Some(sent_at)).collect()
    }

    /// Returns the validators that answered a message sent over `margin` after the last one that `validator` did.
    pub fn list_more_recent(&self, validator: ValidatorIndex, margin: Micros) -> ValidatorSet {
        let answered_sent_at = self.validators[validator.index()].answered_sent_at;
        self.list_answered_since(
            answered_sent_at.map_or(0, |time| time.saturating_add(margin).saturating_add(1)),
        )
    }

    pub fn record_answer(&mut self, validator: ValidatorIndex, sent_at: Micros, now: Micros) {
        let health = &mut self.validators[validator.index()];
        health.answered_sent_at = health.answered_sent_at.max(Some(sent_at));
        health.miss_score = health.miss_score.saturating_sub(1);
        if sent_at >= health.changed_at {
            self.clear_suspicion(validator, now);
        }
    }

    /// Withdraws a suspicion, and its strike, because the validator was only slow.
    pub fn record_late_answer(&mut self, validator: ValidatorIndex, now: Micros) {
        if self.clear_suspicion(validator, now) {
            let health = &mut self.validators[validator.index()];
            health.strike_count = health.strike_count.saturating_sub(1);
        }
    }

    /// Records one message that `validator` dropped or refused although its peers served it.
    pub fn record_miss(&mut self, validator: ValidatorIndex, now: Micros) {
        let health = &mut self.validators[validator.index()];
        health.miss_score = (health.miss_score + MISS_SCORE).min(SUSPECT_SCORE);
        if health.miss_score == SUSPECT_SCORE {
            self.suspect_tentatively(validator, now);
        }
    }

    /// Acts on weak evidence, which never raises the number of suspects above f.
    pub fn suspect_tentatively(&mut self, validator: ValidatorIndex, now: Micros) {
        if self.suspects.len() < self.size.max_faulty() {
            self.suspect(validator, now);
        }
    }

    /// Returns whether `validator` was trusted until now.
    pub fn suspect(&mut self, validator: ValidatorIndex, now: Micros) -> bool {
        if !self.suspects.insert(validator) {
            return false;
        }
        let health = &mut self.validators[validator.index()];
        let is_repeat = now < health.changed_at.saturating_add(STRIKE_LIFETIME);
        let strike_count = if is_repeat { health.strike_count } else { 0 };
        *health = ValidatorHealth {
            strike_count: strike_count.saturating_add(1),
            changed_at: now,
            next_test_at: now.saturating_add(compute_backoff(
                MIN_TEST_INTERVAL,
                strike_count,
                MAX_TEST_INTERVAL,
            )),
            answered_sent_at: health.answered_sent_at,
            ..ValidatorHealth::default()
        };
        true
    }

    /// Returns true once per suspicion, when it has lasted for `duration` without a late answer.
    pub fn try_abandon(&mut self, validator: ValidatorIndex, duration: Micros, now: Micros) -> bool {
        let health = &mut self.validators[validator.index()];
        self.suspects.contains(validator)
            && now.saturating_sub(health.changed_at) >= duration
            && !std::mem::replace(&mut health.is_abandoned, true)
    }

    /// Returns a suspect that is due for a test, to which the caller sends a duplicate identified by `token`.
    pub fn start_test(&mut self, token: u64, excluded: ValidatorSet, now: Micros) -> Option<ValidatorIndex> {
        let mut candidates = ValidatorSet(self.suspects.0 & !excluded.0).iter();
        let validator =
            candidates.find(|validator| self.validators[validator.index()].next_test_at <= now)?;
        let health = &mut self.validators[validator.index()];
        health.test_token = Some(token);
        health.next_test_at =
            now.saturating_add(compute_backoff(MIN_TEST_INTERVAL, health.strike_count, MAX_TEST_INTERVAL));
        Some(validator)
    }

    /// Clears the suspicion of `validator` if its test is among `answered_tokens`.
    pub fn finish_test(
        &mut self,
        validator: ValidatorIndex,
        answered_tokens: impl IntoIterator<Item = u64>,
        now: Micros,
    ) {
        let Some(token) = self.validators[validator.index()].test_token else { return };
        if answered_tokens.into_iter().any(|answered| answered == token) {
            self.clear_suspicion(validator, now);
        }
    }

    fn clear_suspicion(&mut self, validator: ValidatorIndex, now: Micros) -> bool {
        let was_suspect = self.suspects.contains(validator);
        if was_suspect {
            self.suspects.remove(validator);
            let health = &mut self.validators[validator.index()];
            (health.changed_at, health.test_token, health.miss_score) = (now, None, 0);
        }
        was_suspect
    }
}
