//! The schedules of draws and the admission of buyers, written from `docs/draw.md`.

use mojave_types::{AccountId, Answer, Draw, DrawSchedule, EventId, PrimaryOrder, RejectCode};

use super::{Bucket, Conditions, Effect, require};
use crate::draws::is_admitted;

const MAX_LEAD_MS: u64 = 1000 * 24 * 3_600_000;

impl Bucket<'_> {
    pub(super) fn schedule_draw(
        &mut self,
        event: EventId,
        new: DrawSchedule,
        conditions: &Conditions,
    ) -> Result<Effect, RejectCode> {
        self.find_uncancelled_sale(event, conditions)?;
        let (schedules, time_ms) =
            (self.draw_schedules.entry(event).or_default(), conditions.account_time_ms);
        let is_invalid = new.closes_at_ms > new.starts_at_ms
            || new.starts_at_ms > new.ends_at_ms
            || new.ends_at_ms.saturating_sub(time_ms) > MAX_LEAD_MS
            || schedules.last().is_some_and(|old| {
                new.closes_at_ms > old.closes_at_ms
                    || new.closes_at_ms < old.closes_at_ms && old.closes_at_ms <= time_ms
            });
        require(!is_invalid, RejectCode::InvalidArgument)?;
        schedules.push(new);
        Ok(Effect::settle())
    }

    /// Returns the schedules that the issuer of `event` has set, by revision from 1.
    pub fn list_draw_schedules(&self, event: EventId) -> &[DrawSchedule] {
        self.draw_schedules.get(&event).map_or(&[], Vec::as_slice)
    }

    fn get_opening_time_ms(&self, account: AccountId) -> u64 {
        self.opening_times_ms.get(&account).copied().unwrap_or(0)
    }

    /// Applies to an order that has passed the checks on its sender.
    pub fn require_admission(
        &self,
        buyer: AccountId,
        order: &PrimaryOrder,
        conditions: &Conditions,
    ) -> Result<(), RejectCode> {
        let draw = (conditions.find_draw)(order.event).filter(|_| order.get_held_seats().is_none());
        let (opened_at_ms, time_ms) = (self.get_opening_time_ms(buyer), conditions.account_time_ms);
        require(
            draw.is_none_or(|draw| is_admitted(draw, buyer, opened_at_ms, time_ms)),
            RejectCode::BeforeAdmission,
        )
    }

    pub fn describe_draw(&self, draw: Option<&Draw>, account: AccountId) -> Answer {
        Answer::Draw { draw: draw.cloned().map(Box::new), opened_at_ms: self.get_opening_time_ms(account) }
    }
}
