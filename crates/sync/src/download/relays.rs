//! Which members of a destination committee fetch a chunk from the source, and pass it on to the others.
//!
//! Every member ranks the relays alike for each chunk. The first fetches it, so the source sends one copy instead of n.
//! One more may do so after each delay, and a relay that has timed out is skipped, so no relay can stop a download.

use std::collections::BTreeMap;

use mojave_types::{Micros, ValidatorId, ValidatorSet};

use super::requests::RequestTable;
use super::source::{Source, choose_source, compute_rendezvous_weight};
use crate::output::Outbox;

/// The first 8 MiB of a bucket are relayed. Its further chunks come from all sources at once, at the speed of the links.
pub const MAX_RELAYED_CHUNK_COUNT: u32 = 32;

pub enum Route {
    /// This validator asks the source.
    Direct,
    /// It asks this relay, or waits if none has room for a request.
    Relayed(Option<ValidatorId>),
}

pub struct Relays {
    own_id: ValidatorId,
    /// It includes this validator if that is a relay.
    pub members: BTreeMap<ValidatorId, Source>,
    delay: Micros,
    /// When the first chunk became known, or the source last refused one.
    pub started_at: Option<Micros>,
}

impl Relays {
    pub fn new(own_id: ValidatorId, members: ValidatorSet, delay: Micros) -> Self {
        let members = members.iter().map(|index| (ValidatorId { index, ..own_id }, Source::default()));
        Self { own_id, members: members.collect(), delay, started_at: None }
    }

    /// `chunk_number` identifies the chunk among all moves.
    pub fn choose_route(
        &self,
        chunk_number: u64,
        requests: &RequestTable,
        progressed_at: Micros,
        now: Micros,
        outbox: &mut Outbox,
    ) -> Route {
        let elapsed = now.saturating_sub(self.started_at.unwrap_or(now));
        let mut ranking: Vec<_> = self
            .members
            .iter()
            .filter(|(id, relay)| !relay.is_corrupt && !requests.has_timed_out(**id))
            .collect();
        ranking.sort_by_key(|(id, _)| compute_rendezvous_weight(chunk_number, **id));
        let last_rank = elapsed.checked_div(self.delay).unwrap_or(u64::MAX);
        match usize::try_from(last_rank).ok().and_then(|rank| ranking.get(..=rank)) {
            Some(fetchers) if fetchers.iter().all(|(id, _)| **id != self.own_id) => {
                outbox.schedule_poll(now.saturating_add(self.delay - elapsed % self.delay));
                let fetchers = fetchers.iter().copied();
                Route::Relayed(choose_source(
                    fetchers,
                    |_| true,
                    chunk_number,
                    requests,
                    progressed_at,
                    now,
                    outbox,
                ))
            }
            _ => Route::Direct,
        }
    }
}
