//! Limits how often carts that fail, which costs their buyers nothing, can lock a listed ticket or a releasable escrow.
//!
//! One account locks it at most twice in a series of returns. All accounts together lock it four times, and then once per
//! cooldown. A series ends only with a long pause, so accounts that take turns keep other carts out only until each has had its two.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::{AccountId, EventId, RejectCode, SaleRules, TicketId, hash_value};

use crate::rows::SaleKey;
use crate::state::LedgerState;
use crate::step::{Environment, require};

/// A series ends after this time without a return.
const SERIES_TIMEOUT_MS: u64 = 600_000;
/// A corrected cart is still accepted.
const MAX_RETURNS_PER_BUYER: usize = 2;
const RETURNS_BEFORE_COOLDOWN: usize = 4;
/// It exceeds the timeout of a cart, so a ticket is mostly with its holder even while another leg's shard is stopped.
const COOLDOWN_MS: u64 = 30_000;
/// It bounds the row. An endless series needs half as many accounts.
const MAX_RETURN_COUNT: usize = 512;

#[derive(PartialEq, BorshSerialize, BorshDeserialize)]
struct ReturnedOffer {
    buyer: AccountId,
    time_ms: u64,
}

/// The newest returns of the series, oldest first.
pub(super) struct ReturnedOffers {
    key: SaleKey,
    time_ms: u64,
    returns: Vec<ReturnedOffer>,
}

impl ReturnedOffers {
    /// Returns `None` under a protocol without the limit.
    fn load(state: &mut impl LedgerState, environment: &Environment<'_>, key: SaleKey) -> Option<Self> {
        environment.protocol.limits_failing_carts.then(|| {
            let time_ms = state.get_account_time_ms(environment, key.get_owner());
            let mut returns: Vec<ReturnedOffer> = state.load_sale_row(key);
            if returns.last().is_some_and(|returned| returned.time_ms + SERIES_TIMEOUT_MS <= time_ms) {
                returns.clear();
            }
            Self { key, time_ms, returns }
        })
    }

    pub fn load_for_ticket(
        state: &mut impl LedgerState,
        environment: &Environment<'_>,
        holder: AccountId,
        ticket: TicketId,
    ) -> Option<Self> {
        let digest = hash_value("mojave/ticket:", &ticket);
        Self::load(
            state,
            environment,
            SaleKey::ReturnedOffers(holder, std::array::from_fn(|index| digest.0[index])),
        )
    }

    /// Returns `None` unless `rules` have an escrow whose release time has come, since a leg locks nothing before.
    pub fn load_for_escrow(
        state: &mut impl LedgerState,
        environment: &Environment<'_>,
        event: EventId,
        rules: &SaleRules,
    ) -> Option<Self> {
        rules.escrow_until_ms.filter(|until_ms| *until_ms <= environment.ledger_time_ms)?;
        Self::load(state, environment, SaleKey::ReturnedEscrowOffers(event))
    }

    pub fn check_leg(&self, buyer: AccountId) -> Result<(), RejectCode> {
        let own_count = self.returns.iter().filter(|returned| returned.buyer == buyer).count();
        let is_in_cooldown = self.returns.len() >= RETURNS_BEFORE_COOLDOWN
            && self.returns.last().is_some_and(|returned| self.time_ms < returned.time_ms + COOLDOWN_MS);
        require(own_count < MAX_RETURNS_PER_BUYER && !is_in_cooldown, RejectCode::HoldLimitExceeded)
    }

    pub fn add_return(mut self, state: &mut impl LedgerState, buyer: AccountId) {
        self.returns.push(ReturnedOffer { buyer, time_ms: self.time_ms });
        self.returns.drain(..self.returns.len().saturating_sub(MAX_RETURN_COUNT));
        state.write_sale_row(self.key, &self.returns);
    }
}
