//! Aborts a move to a shard whose ledger time is ahead, where the bucket's sales would open and its holds and records end early.
//!
//! One comparison of two shards' times is not enough: a delayed bundle hides a lead, and a commit whose timestamp precedes its
//! bundles shows a false one. So the destination proves that it has no lead, and the source proves a lead, each with a time of
//! the other shard that is certainly older than its own. The source requests further samples until one of them succeeds.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_state::State;
use mojave_types::{BlockHeader, CONTROL_SHARD, MAX_CLOCK_SKEW_MS, MoveId, ShardId};

use crate::channels::{Channels, Message};

/// A move proceeds after this many samples that neither show nor exclude a lead, as all do at a delay above the clock skew.
const MAX_INCONCLUSIVE_SAMPLES: u8 = 4;
/// A move is aborted after this many consecutive samples that show a lead, even if it is too small to outlast a round trip.
const MAX_LEADING_SAMPLES: u8 = 16;

fn is_ahead(time_ms: u64, reference_ms: u64) -> bool {
    time_ms.saturating_sub(reference_ms) > MAX_CLOCK_SKEW_MS
}

#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Verdict {
    #[default]
    Undecided,
    Accepted,
    Rejected,
    /// `Message::DestinationAhead` has been sent.
    AbortRequested,
}

/// The source's comparison of ledger times for one move.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct LeadCheck {
    verdict: Verdict,
    has_pending_probe: bool,
    inconclusive_count: u8,
    leading_count: u8,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct LedgerLeads {
    /// The highest ledger time in each peer's bundles.
    peer_times_ms: BTreeMap<ShardId, u64>,
    /// One for each outgoing move before its cut.
    checks: BTreeMap<MoveId, LeadCheck>,
}

impl LedgerLeads {
    pub fn observe_header(&mut self, header: &BlockHeader) {
        let time_ms = self.peer_times_ms.entry(header.shard).or_default();
        *time_ms = header.ledger_time_ms.max(*time_ms);
    }

    fn get_peer_time_ms(&self, peer: ShardId) -> u64 {
        self.peer_times_ms.get(&peer).copied().unwrap_or(0)
    }

    /// Returns false only if this shard, at `ledger_time_ms`, is certainly not ahead of `source`.
    pub fn may_lead_source(&self, source: ShardId, ledger_time_ms: u64) -> bool {
        is_ahead(ledger_time_ms, self.get_peer_time_ms(source))
    }

    /// Applies a `Message::TimeSample` from `destination` to the check of move `id`.
    pub fn apply_sample(
        &mut self,
        (id, destination): (MoveId, ShardId),
        may_lead: bool,
        probed_time_ms: Option<u64>,
        ledger_time_ms: u64,
    ) {
        let shows_lead = is_ahead(self.get_peer_time_ms(destination), ledger_time_ms);
        let check = self.checks.entry(id).or_default();
        if matches!(check.verdict, Verdict::Rejected | Verdict::AbortRequested) {
            return;
        }
        check.has_pending_probe &= probed_time_ms.is_none();
        check.leading_count = if shows_lead { check.leading_count + 1 } else { 0 };
        check.inconclusive_count = check.inconclusive_count.saturating_add(u8::from(may_lead && !shows_lead));
        let is_lead_proved = probed_time_ms.is_some_and(|time_ms| is_ahead(time_ms, ledger_time_ms));
        check.verdict = if is_lead_proved || check.leading_count >= MAX_LEADING_SAMPLES {
            Verdict::Rejected
        } else if !shows_lead && (!may_lead || check.inconclusive_count >= MAX_INCONCLUSIVE_SAMPLES) {
            Verdict::Accepted
        } else {
            Verdict::Undecided
        };
    }

    /// Sends the probes and abort requests that are due. `moves` has the id and the destination of each outgoing move before
    /// its cut, and whether its `Message::Ready` has arrived.
    pub fn advance_checks(
        &mut self,
        state: &mut State,
        channels: &mut Channels,
        moves: impl Iterator<Item = (MoveId, ShardId, bool)>,
        ledger_time_ms: u64,
    ) {
        let mut previous_checks = std::mem::take(&mut self.checks);
        for (id, destination, is_ready) in moves {
            let mut check = previous_checks.remove(&id).unwrap_or_default();
            let destination_time_ms = self.get_peer_time_ms(destination);
            let shows_lead = is_ahead(destination_time_ms, ledger_time_ms);
            if check.verdict == Verdict::Accepted && shows_lead {
                check.verdict = Verdict::Undecided;
            }
            if check.verdict == Verdict::Rejected {
                check.verdict = Verdict::AbortRequested;
                channels.send_message(state, CONTROL_SHARD, Message::DestinationAhead { id });
            } else if check.verdict == Verdict::Undecided
                && !check.has_pending_probe
                && (is_ready || shows_lead)
            {
                check.has_pending_probe = true;
                channels.send_message(state, destination, Message::TimeProbe { id, destination_time_ms });
            }
            self.checks.insert(id, check);
        }
    }

    /// Returns whether the source may send `Message::CaughtUp` for move `id`. A protocol without checks always allows it.
    pub fn allows_switch(&self, id: MoveId) -> bool {
        self.checks.get(&id).is_none_or(|check| check.verdict == Verdict::Accepted)
    }
}
