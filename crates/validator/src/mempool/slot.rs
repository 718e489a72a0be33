//! What flow control knows about a request.

use std::hash::{Hash, Hasher};

use mojave_flow::{FairClass, SenderRank, SlotClass};
use mojave_types::{AccountId, ClientId, ShardId};

/// In a full window, the other requests of a credential may have about three times the slots of those for hot accounts.
const HOT_SLOT_COST: u64 = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Priority {
    /// Any operation that ends at its counterparty, other than a `Hold`.
    Payment,
    /// A seat hold or its release.
    Hold,
    /// An order for an event with a rate, which most likely ends on the sender's shard.
    RateLimited,
    /// Any operation that its counterparty answers with a receipt.
    Order,
    /// No window refuses it.
    Exempt,
}

/// The account of a request's second hop.
#[derive(Clone, Copy)]
pub(crate) struct Counterparty {
    pub shard: ShardId,
    pub account: AccountId,
    pub priority: Priority,
}

/// The levels at which requests share a window, from the outermost. A sender chooses its counterparties, so those only
/// divide the share of its credential.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct RequestClass {
    /// The ranks have equal shares, so one with few requests does not wait, whichever the bots have.
    pub rank: SenderRank,
    /// Wasteful connections are counted apart, so many of them can have any rank. They share none with other connections.
    pub is_wasteful: bool,
    pub credential: Option<ClientId>,
    pub is_counterparty_hot: Option<bool>,
    pub client: Option<ClientId>,
}

impl RequestClass {
    pub fn is_hot(&self) -> bool {
        self.is_counterparty_hot == Some(true)
    }
}

/// Each request hashes eight classes, so this writes one word where the derived implementation writes eight.
impl Hash for RequestClass {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let levels = [self.credential.is_some(), self.is_counterparty_hot.is_some(), self.client.is_some()];
        let flags = [self.is_wasteful, self.is_hot()].into_iter().chain(levels);
        let bits = flags.fold(u64::from(self.rank.0), |bits, flag| bits << 1 | u64::from(flag));
        let id = self.client.or(self.credential).map_or(0, |id| id.0);
        hasher.write_u128(u128::from(bits) << 64 | u128::from(id));
    }
}

impl FairClass for RequestClass {
    fn get_parent(&self) -> Option<Self> {
        let mut parent = *self;
        (parent.client.take().is_some()
            || parent.is_counterparty_hot.take().is_some()
            || parent.credential.take().is_some())
        .then_some(parent)
    }
}

impl SlotClass for RequestClass {
    fn get_slot_cost(&self) -> u64 {
        if self.is_hot() && self.client.is_none() { HOT_SLOT_COST } else { 1 }
    }
}

/// The destinations of the channels in whose windows a request has a slot.
#[derive(Clone, Copy)]
pub(crate) enum Channels {
    None,
    One(ShardId),
    /// The key of the list that the windows keep for a cart.
    Several(u64),
}

/// What an admitted request occupies.
#[derive(Clone, Copy)]
pub(crate) struct Slot {
    pub class: RequestClass,
    pub counterparty: Option<Counterparty>,
    pub is_counterparty_rare: bool,
    pub channels: Channels,
}

impl Slot {
    pub fn is_light(&self) -> bool {
        self.class.rank.is_light()
    }

    /// Returns the shard that will execute the second hop, unless a grant or a rate bounds the request's load there.
    pub fn get_destination(&self) -> Option<ShardId> {
        let counterparty = self.counterparty?;
        (!matches!(counterparty.priority, Priority::Exempt | Priority::RateLimited))
            .then_some(counterparty.shard)
    }

    pub fn is_hot_sale(&self) -> bool {
        self.class.is_hot() && self.counterparty.is_some_and(|other| other.priority != Priority::Payment)
    }

    pub fn is_exempt(&self) -> bool {
        self.counterparty.is_some_and(|other| other.priority == Priority::Exempt)
    }
}
