//! What a generator measures: one compact sample per request, and counters.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::{AccountId, BucketId, Micros};
use serde::Serialize;

use super::CheckoutReport;

/// The latency of a request that has no answer.
pub const INFINITE_LATENCY_US: u32 = u32::MAX;

/// Returns the name of a unit variant, as it appears in JSON.
pub fn get_variant_name(variant: impl Serialize) -> String {
    serde_json::to_value(variant).ok().and_then(|value| value.as_str().map(str::to_owned)).unwrap_or_default()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RequestKind {
    /// Including payments to and refunds from promoters.
    Transfer,
    /// Primary sale, resale and seat hold.
    Purchase,
    /// Listing, transferring or redeeming a ticket.
    TicketOperation,
    Read,
    Invalid,
    /// A resend or a first submission with an id from any earlier time of the run.
    Old,
    /// A read of an event's seats from a gateway. It counts only in its own figures.
    Availability,
    /// A cart of seats, or a split payment.
    Cart,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Resolution {
    Unresolved,
    Settled,
    /// By a certified rejection or id conflict.
    Rejected,
    /// A read that was answered, or an invalid request that was sent.
    Completed,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Sample {
    /// The scheduled arrival, from the start of the load.
    pub scheduled_ms: u32,
    /// From the scheduled arrival to the first certificate.
    pub saved_us: u32,
    /// From the scheduled arrival to the first certified entry that fixes the outcome.
    pub decided_us: u32,
    /// The number of requests for which `decided_us` counts.
    pub decided_weight: u32,
    /// From the scheduled arrival to the final outcome.
    pub final_us: u32,
    /// Of the sender and of the counterparty, or of the sender twice.
    pub buckets: [BucketId; 2],
    pub kind: RequestKind,
    pub resolution: Resolution,
    /// Whether it was drawn from `background_mix`.
    pub is_background: bool,
    /// Whether the generator sent it well behind its schedule.
    pub is_late: bool,
    /// Whether it waited because its thread was at the limit of calls in flight.
    pub is_held_back: bool,
}

impl Sample {
    /// `offset` is the scheduled arrival, from the start of the load.
    pub fn new(offset: Micros, kind: RequestKind, buckets: [BucketId; 2]) -> Self {
        Self {
            scheduled_ms: (offset / 1000) as u32,
            saved_us: INFINITE_LATENCY_US,
            decided_us: INFINITE_LATENCY_US,
            decided_weight: 1,
            final_us: INFINITE_LATENCY_US,
            buckets,
            kind,
            resolution: if kind == RequestKind::Invalid {
                Resolution::Completed
            } else {
                Resolution::Unresolved
            },
            is_background: false,
            is_late: false,
            is_held_back: false,
        }
    }

    /// Returns whether it counts in `latency_ms.all`.
    pub fn is_write(&self) -> bool {
        !matches!(
            self.kind,
            RequestKind::Read | RequestKind::Invalid | RequestKind::Old | RequestKind::Availability
        )
    }

    /// Returns the time of the final outcome, from the start of the load.
    pub fn get_finished_ms(&self) -> u32 {
        self.scheduled_ms.saturating_add(self.final_us / 1000)
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, BorshSerialize, BorshDeserialize)]
pub struct LoadCounters {
    pub sent_late: u64,
    /// Requests that were still unsent at their timeout. They are unresolved.
    pub never_sent: u64,
    pub duplicates: u64,
    /// Delayed duplicates that got no certified outcome.
    pub unresolved_duplicates: u64,
    pub conflicting_pairs: u64,
    pub id_conflicts: u64,
    /// Purchases of held seats that settled.
    pub confirmed_checkouts: u64,
    pub substitutions: u64,
    /// All that bots sent. They are in no other count.
    pub bot_requests: u64,
    /// The distinct accounts that sent a purchase to a promoter or a hold, counted per generator process.
    pub ordering_fans: u64,
    pub ordering_bots: u64,
    /// Requests of bots, duplicates and invalid ones that were dropped for lack of a connection to a gateway.
    pub dropped_untracked: u64,
    /// All that were scheduled. They are in no other count but the next three.
    pub availability_reads: u64,
    pub late_availability_reads: u64,
    pub failed_availability_reads: u64,
    pub checked_availability_reads: u64,
    pub client_resends: u64,
    pub client_refusals: u64,
    pub client_invalid_replies: u64,
}

/// The result of one or more generator threads.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct LoadResult {
    pub counters: LoadCounters,
    /// How often each reject code and client error occurred.
    pub reasons: std::collections::BTreeMap<String, u64>,
    /// Some accounts that hold tickets, for the read of the final state.
    pub ticket_holders: Vec<AccountId>,
    pub checkouts: CheckoutReport,
    pub max_availability_age_ms: Option<u64>,
    pub thread_count: u32,
    pub cpu_us: u64,
}

impl LoadResult {
    pub fn merge(&mut self, other: Self) {
        self.ticket_holders.extend(other.ticket_holders);
        self.thread_count += other.thread_count;
        self.max_availability_age_ms = self.max_availability_age_ms.max(other.max_availability_age_ms);
        self.checkouts.merge(other.checkouts);
        self.cpu_us += other.cpu_us;
        for (reason, count) in other.reasons {
            *self.reasons.entry(reason).or_default() += count;
        }
        let (total, part) = (&mut self.counters, other.counters);
        total.sent_late += part.sent_late;
        total.never_sent += part.never_sent;
        total.duplicates += part.duplicates;
        total.unresolved_duplicates += part.unresolved_duplicates;
        total.conflicting_pairs += part.conflicting_pairs;
        total.id_conflicts += part.id_conflicts;
        total.confirmed_checkouts += part.confirmed_checkouts;
        total.substitutions += part.substitutions;
        total.bot_requests += part.bot_requests;
        total.ordering_fans += part.ordering_fans;
        total.ordering_bots += part.ordering_bots;
        total.dropped_untracked += part.dropped_untracked;
        total.availability_reads += part.availability_reads;
        total.late_availability_reads += part.late_availability_reads;
        total.failed_availability_reads += part.failed_availability_reads;
        total.checked_availability_reads += part.checked_availability_reads;
        total.client_resends += part.client_resends;
        total.client_refusals += part.client_refusals;
        total.client_invalid_replies += part.client_invalid_replies;
    }
}
