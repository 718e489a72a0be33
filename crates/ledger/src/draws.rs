//! The schedule of an event's draw, and the check of a buyer's admission time. `docs/draw.md` has the rules.

use mojave_types::{AccountId, Draw, DrawSchedule, EventId, MAX_RESERVATION_MS, PrimaryOrder, RejectCode};

use crate::managed_sale::ManagedSale;
use crate::rows::SaleKey;
use crate::state::{EventReader, LedgerState};
use crate::step::{Environment, require};

/// Returns what the issuer of `event` has scheduled. Only the rows outside the buckets have the seed.
pub fn load_scheduled_draw(state: &mut impl EventReader, event: EventId) -> Option<Draw> {
    let (revision, schedule) = state.load_sale_row(SaleKey::DrawSchedule(event));
    (revision > 0).then_some(Draw { event, revision, schedule, seed: None })
}

/// Returns 0 for an account from genesis or from before protocol 5.
pub fn load_opening_time_ms(state: &mut impl EventReader, account: AccountId) -> u64 {
    state.load_sale_row(SaleKey::OpenedAt(account))
}

pub(crate) fn record_opening(
    state: &mut impl LedgerState,
    environment: &Environment<'_>,
    account: AccountId,
) {
    if environment.protocol.has_draws {
        let time_ms = state.get_account_time_ms(environment, account);
        state.write_sale_row(SaleKey::OpenedAt(account), &time_ms);
    }
}

/// Returns an error if a draw has not admitted `account`, whose bucket is in `state`, to the event of `order`. It changes
/// nothing. A purchase of held seats passes, since it fails without a hold.
#[inline]
pub fn check_admission(
    state: &mut impl LedgerState,
    environment: &Environment<'_>,
    account: AccountId,
    order: &PrimaryOrder<'_>,
) -> Result<(), RejectCode> {
    let is_subject = environment.protocol.has_draws && order.get_held_seats().is_none();
    let Some(draw) = is_subject.then(|| state.load_draw(order.event)).flatten() else {
        return Ok(());
    };
    let time_ms = state.get_account_time_ms(environment, account);
    // The rank comes first, so that a flood of early orders reads no row of its senders.
    let is_admitted = time_ms >= draw.schedule.ends_at_ms
        || time_ms >= draw.compute_admission_time_ms(account, 0)
            && load_opening_time_ms(state, account) <= draw.schedule.closes_at_ms;
    require(is_admitted, RejectCode::BeforeAdmission)
}

impl ManagedSale {
    /// The caller announces the result.
    pub fn schedule_draw(
        &self,
        state: &mut impl LedgerState,
        environment: &Environment<'_>,
        schedule: DrawSchedule,
    ) -> Result<(), RejectCode> {
        let time_ms = state.get_account_time_ms(environment, self.event.issuer);
        let DrawSchedule { closes_at_ms, starts_at_ms, ends_at_ms } = schedule;
        let max_time_ms = time_ms.saturating_add(MAX_RESERVATION_MS);
        let previous = load_scheduled_draw(state, self.event);
        // The seed may be public from the earliest close on, and a later one would then let ids be ground.
        let is_close_valid = previous
            .as_ref()
            .map(|draw| draw.schedule.closes_at_ms)
            .is_none_or(|previous_ms| closes_at_ms == previous_ms || closes_at_ms.max(time_ms) < previous_ms);
        require(
            is_close_valid && [closes_at_ms, starts_at_ms, ends_at_ms, max_time_ms].is_sorted(),
            RejectCode::InvalidArgument,
        )?;
        let revision = previous.map_or(1, |draw| draw.revision + 1);
        state.write_sale_row(SaleKey::DrawSchedule(self.event), &(revision, schedule));
        Ok(())
    }
}
