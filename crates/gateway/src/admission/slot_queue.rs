//! The requests that wait for a slot of one window, in turns by rank, caller, counterparty and account.

use mojave_flow::{FairClass, FairQueue, SenderRank, SenderRanks};
use mojave_types::{AccountId, Micros};
use tokio::sync::oneshot;

use crate::access::CallerId;

/// The bounds of the limit, beyond which the newest requests of the longest queue are refused.
pub const MAX_QUEUED_COUNT: usize = 16_384;
const MIN_QUEUED_COUNT: usize = 256;
/// A standing queue holds what leaves it in this time, or in two target latencies if that is longer. With a wait near
/// the callers' timeout, the ledger would execute only requests that nobody waits for.
const MAX_QUEUE_DELAY: Micros = 2_000_000;
/// A request up to this rank moves to the current rank of its sender, if that is at least two higher at its turn.
/// Otherwise the first requests of thousands of bots would hold up returning fans long after the bots are known.
const MAX_PROVISIONAL_RANK: SenderRank = SenderRank(4);
/// A request that only moves costs 1, so that does not end the turn of its class.
const GRANT_COST: u64 = MAX_QUEUED_COUNT as u64;

/// Each divides the share of the one before it, so a sender that names many counterparties or another's account gains
/// nothing over other ranks and callers.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Class {
    Rank(SenderRank),
    Caller(SenderRank, CallerId),
    Counterparty(SenderRank, CallerId, AccountId),
    Account(SenderRank, Parties),
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Parties {
    pub caller: CallerId,
    pub sender: AccountId,
    /// The sender, if the request has no other.
    pub counterparty: AccountId,
}

impl FairClass for Class {
    fn get_parent(&self) -> Option<Self> {
        match *self {
            Self::Rank(_) => None,
            Self::Caller(rank, _) => Some(Self::Rank(rank)),
            Self::Counterparty(rank, caller, _) => Some(Self::Caller(rank, caller)),
            Self::Account(rank, parties) => {
                Some(Self::Counterparty(rank, parties.caller, parties.counterparty))
            }
        }
    }
}

struct QueuedRequest {
    sender_key: u32,
    /// It carries the window's target latency. Dropping it refuses the request.
    grant: oneshot::Sender<Micros>,
}

pub struct SlotQueue {
    requests: FairQueue<Class, QueuedRequest>,
    limit: usize,
    /// The start of a period in which the queue was never empty, and its grants.
    period_started_at: Micros,
    grant_count: usize,
}

impl Default for SlotQueue {
    fn default() -> Self {
        let requests = FairQueue::new(GRANT_COST, MAX_QUEUED_COUNT);
        Self { requests, limit: MAX_QUEUED_COUNT, period_started_at: 0, grant_count: 0 }
    }
}

impl SlotQueue {
    pub fn len(&self) -> usize {
        self.requests.len()
    }

    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    /// Returns whether the queue is full, and this account is among those that lose the overflow.
    pub fn is_full_for(&self, rank: SenderRank, parties: Parties) -> bool {
        self.len() >= self.limit && self.requests.is_among_longest(&Class::Account(rank, parties))
    }

    pub fn record_grant(&mut self) {
        self.grant_count += 1;
    }

    /// Call it before each push. An empty queue accepts the largest burst.
    pub fn update_limit(&mut self, target_latency: Micros, now: Micros) {
        let (max_delay, duration) =
            (MAX_QUEUE_DELAY.max(2 * target_latency), now.saturating_sub(self.period_started_at));
        self.limit = match self.is_empty() {
            true => MAX_QUEUED_COUNT,
            false if duration < max_delay / 2 => return,
            false => (self.grant_count * max_delay as usize / duration as usize)
                .clamp(MIN_QUEUED_COUNT, MAX_QUEUED_COUNT),
        };
        (self.period_started_at, self.grant_count) = (now, 0);
    }

    pub fn push_request(
        &mut self,
        rank: SenderRank,
        parties: Parties,
        sender_key: u32,
    ) -> oneshot::Receiver<Micros> {
        let (grant, receiver) = oneshot::channel();
        // A lower limit refuses no request that was accepted, unless another takes its position.
        self.requests.set_max_bytes(self.limit.max(self.len()));
        drop(self.requests.push(Class::Account(rank, parties), QueuedRequest { sender_key, grant }, 1, 1));
        receiver
    }

    pub fn pop_request(&mut self, ranks: &SenderRanks) -> Option<oneshot::Sender<Micros>> {
        loop {
            let (class, request) = self.requests.pop()?;
            let current_rank = ranks.get_rank(request.sender_key);
            match class {
                Class::Account(rank, parties)
                    if rank <= MAX_PROVISIONAL_RANK && current_rank.0 >= rank.0 + 2 =>
                {
                    drop(self.requests.push(Class::Account(current_rank, parties), request, 1, 1))
                }
                _ => {
                    self.requests.charge(&class, GRANT_COST - 1);
                    return Some(request.grant);
                }
            }
        }
    }
}
