//! The requests that wait for a slot of one window, in turns by rank, caller, counterparty and account.

use mojave_types::{AccountId, FairClass, FairQueue, Micros, SenderRank, SenderRanks};
use tokio::sync::oneshot;

use crate::access::CallerId;

/// Beyond it, the newest requests of the longest queue are refused.
pub const MAX_QUEUED_COUNT: usize = 16_384;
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

pub struct SlotQueue(FairQueue<Class, QueuedRequest>);

impl Default for SlotQueue {
    fn default() -> Self {
        Self(FairQueue::new(GRANT_COST, MAX_QUEUED_COUNT))
    }
}

impl SlotQueue {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether the queue is full, and this account is among those that lose the overflow.
    pub fn is_full_for(&self, rank: SenderRank, parties: Parties) -> bool {
        self.len() >= MAX_QUEUED_COUNT && self.0.is_among_longest(&Class::Account(rank, parties))
    }

    pub fn push_request(
        &mut self,
        rank: SenderRank,
        parties: Parties,
        sender_key: u32,
    ) -> oneshot::Receiver<Micros> {
        let (grant, receiver) = oneshot::channel();
        drop(self.0.push(Class::Account(rank, parties), QueuedRequest { sender_key, grant }, 1, 1));
        receiver
    }

    pub fn pop_request(&mut self, ranks: &SenderRanks) -> Option<oneshot::Sender<Micros>> {
        loop {
            let (class, request) = self.0.pop()?;
            let current_rank = ranks.get_rank(request.sender_key);
            match class {
                Class::Account(rank, parties)
                    if rank <= MAX_PROVISIONAL_RANK && current_rank.0 >= rank.0 + 2 =>
                {
                    drop(self.0.push(Class::Account(current_rank, parties), request, 1, 1))
                }
                _ => {
                    self.0.charge(&class, GRANT_COST - 1);
                    return Some(request.grant);
                }
            }
        }
    }
}
