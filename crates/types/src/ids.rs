//! Identifiers and units.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::impl_hex_text;
use serde::{Deserialize, Serialize};

/// The number of buckets in the whole network.
pub const BUCKET_COUNT: usize = 4096;
/// The largest committee: f = 10.
pub const MAX_COMMITTEE_SIZE: usize = 31;
/// The shard that also runs the control state.
pub const CONTROL_SHARD: ShardId = ShardId(0);

/// Local time in microseconds since the Unix epoch. It never decreases within one process.
pub type Micros = u64;
/// Minor units of the currency. The supply is at most `i64::MAX`.
pub type Amount = u64;

macro_rules! define_index {
    ($(#[$doc:meta])* $name:ident($integer:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
        pub struct $name(pub $integer);

        impl $name {
            pub fn index(self) -> usize {
                self.0 as usize
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_index!(ShardId(u16));
define_index!(
    /// The unit of ownership. A decoded value may be out of range; check it against [`BUCKET_COUNT`].
    BucketId(u16)
);
define_index!(
    /// A validator's index within its committee.
    ValidatorIndex(u8)
);
define_index!(
    /// Identifies one attempt to move one bucket. The control state never reuses it.
    MoveId(u32)
);

/// Identifies a validator in the whole network.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct ValidatorId {
    pub shard: ShardId,
    pub index: ValidatorIndex,
}

impl fmt::Display for ValidatorId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.shard, self.index)
    }
}

/// A subset of one committee, as a bit mask.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct ValidatorSet(pub u32);

impl ValidatorSet {
    /// Returns the whole committee of `size` validators.
    pub fn full(size: usize) -> Self {
        Self(((1_u64 << size) - 1) as u32)
    }

    /// Returns whether `validator` was absent. `validator` must be a member of the committee.
    pub fn insert(&mut self, validator: ValidatorIndex) -> bool {
        let was_absent = !self.contains(validator);
        self.0 |= 1 << validator.0;
        was_absent
    }

    pub fn remove(&mut self, validator: ValidatorIndex) {
        self.0 &= !(1 << validator.0);
    }

    pub fn contains(self, validator: ValidatorIndex) -> bool {
        self.0.checked_shr(validator.0.into()).is_some_and(|bits| bits & 1 == 1)
    }

    pub fn is_subset(self, other: Self) -> bool {
        self.0 & !other.0 == 0
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Iterates in ascending order.
    pub fn iter(self) -> impl Iterator<Item = ValidatorIndex> + Clone {
        let without_lowest = |bits: &u32| Some(bits & bits.wrapping_sub(1));
        std::iter::successors(Some(self.0), without_lowest)
            .take_while(|bits| *bits != 0)
            .map(|bits| ValidatorIndex(bits.trailing_zeros() as u8))
    }
}

impl FromIterator<ValidatorIndex> for ValidatorSet {
    fn from_iter<I: IntoIterator<Item = ValidatorIndex>>(validators: I) -> Self {
        Self(validators.into_iter().fold(0, |bits, validator| bits | 1 << validator.0))
    }
}

/// The size n = 3f+1 of every committee, and the thresholds that follow from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CommitteeSize(pub usize);

impl CommitteeSize {
    /// Returns f.
    pub fn max_faulty(self) -> usize {
        (self.0 - 1) / 3
    }

    /// Returns f+1: a set of this size has an honest member.
    pub fn weak_quorum(self) -> usize {
        self.max_faulty() + 1
    }

    /// Returns 2f+1: two sets of this size share an honest member.
    pub fn quorum(self) -> usize {
        2 * self.max_faulty() + 1
    }

    pub fn members(self) -> ValidatorSet {
        ValidatorSet::full(self.0)
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct AccountId(pub [u8; 16]);

impl_hex_text!(AccountId);

/// The SplitMix64 finalizer.
pub(crate) fn mix_bits(value: u64) -> u64 {
    let value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}

impl AccountId {
    /// Returns the lowest 12 bits of the big-endian id, exclusive-or a hash of the other 116.
    pub fn bucket(self) -> BucketId {
        let value = u128::from_be_bytes(self.0);
        let (high, low) = ((value >> 64) as u64, value as u64);
        BucketId(((mix_bits(high ^ mix_bits(low >> 12)) ^ low) % BUCKET_COUNT as u64) as u16)
    }

    /// Returns the id in `bucket` that differs from this one in the lowest 12 bits only.
    pub fn with_bucket(self, bucket: BucketId) -> Self {
        Self((u128::from_be_bytes(self.0) ^ u128::from(self.bucket().0 ^ bucket.0)).to_be_bytes())
    }
}

/// A UUIDv7. The ledger interprets only its first 48 bits, a time in milliseconds since the Unix epoch.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct RequestId(pub [u8; 16]);

impl_hex_text!(RequestId);

impl RequestId {
    pub fn new(timestamp_ms: u64, random: u128) -> Self {
        const RANDOM_BITS: u128 = 0x0fff_3fff_ffff_ffff_ffff;
        const VERSION_AND_VARIANT: u128 = 0x7000_8000_0000_0000_0000;
        Self((u128::from(timestamp_ms) << 80 | random & RANDOM_BITS | VERSION_AND_VARIANT).to_be_bytes())
    }

    pub fn timestamp_ms(self) -> u64 {
        (u128::from_be_bytes(self.0) >> 80) as u64
    }
}

/// Identifies a request in the whole network. At most one body is ever executed under one key.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct RequestKey {
    pub account: AccountId,
    pub id: RequestId,
}

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct EventId {
    pub issuer: AccountId,
    pub number: u32,
}

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct TicketId {
    pub event: EventId,
    pub seat: u32,
}
