//! What the scans of blocks and histories pass on: facts sorted by request key, and facts sorted by bucket.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::PublicKey;
use mojave_types::{Answer, BucketId, Entry, Micros, Query, RequestKey, Status};

use crate::history::OutcomeClaim;
use crate::logs::{BlockIndex, Position};
use crate::model::Neighbors;
use crate::sorter::{KEY_BITS, PREFIX_BITS, SortKey, SortWriter, create_hash_key};

/// A key with a valid signature of a request.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Signer {
    /// The key that the sender, a derived account, has in genesis.
    Derived,
    Other(PublicKey),
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub enum StepKind {
    /// `short_digest` is `None` if the entry's digest is not that of its body.
    Request {
        short_digest: Option<u64>,
    },
    Receipt,
    Replay,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct EntryFact {
    pub position: Position,
    pub bucket: BucketId,
    pub status: Status,
    pub step: StepKind,
    pub entry_hash: u64,
}

/// Its sort key is [`hash_key`].
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub enum KeyFact {
    /// `signer` is `None` if the signature is invalid.
    Request {
        sent_at: Micros,
        short_digest: u64,
        signer: Option<Signer>,
    },
    Outcome {
        position: Position,
        claim: OutcomeClaim,
    },
    Entry(EntryFact),
}

/// The facts of one position are sorted in this order.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum BucketFact {
    /// A replay or a read asks for the record of this key. It precedes all positions.
    RecordUse(RequestKey),
    /// It is omitted if the only signer is [`Signer::Derived`].
    Signers(Vec<Signer>),
    /// The request of the receipt at this position was rejected as `route_congested`.
    Congestion,
    /// The final receipt of the request that is replayed at this position, and its bucket.
    LastHop(Position, BucketId),
    Entry(Entry, Neighbors),
    /// It follows all entries of its block.
    Read(Query, Answer),
}

const RANK_BITS: u32 = 4;

pub fn hash_key(key: &RequestKey) -> SortKey {
    const MULTIPLIER: u128 = 0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835;
    let mix = |value: u128| (value ^ value >> 64).wrapping_mul(MULTIPLIER);
    let [account, id] = [key.account.0, key.id.0].map(u128::from_le_bytes);
    create_hash_key(mix(mix(mix(mix(account)) ^ id)))
}

/// Returns the highest sort key of the facts of `bucket`.
pub fn get_last_key(bucket: BucketId) -> SortKey {
    ((SortKey::from(bucket.0) + 1) << (KEY_BITS - PREFIX_BITS)) - 1
}

pub fn split_bucket_key(key: SortKey) -> (BucketId, Position) {
    let key = key >> RANK_BITS;
    (BucketId((key >> 64) as u16), Position { block: (key >> 32) as u32, index: key as u32 })
}

impl SortWriter<'_, BucketFact> {
    pub fn push_at(&mut self, bucket: BucketId, position: Position, fact: &BucketFact) {
        let rank = match fact {
            BucketFact::RecordUse(_) => 0,
            BucketFact::Signers(_) => 1,
            BucketFact::Congestion | BucketFact::LastHop(..) => 2,
            BucketFact::Entry(..) => 3,
            BucketFact::Read(..) => 4,
        };
        let key = SortKey::from(bucket.0) << 64
            | SortKey::from(position.block) << 32
            | SortKey::from(position.index);
        self.push(key << RANK_BITS | rank, fact);
    }

    pub fn push_record_use(&mut self, bucket: BucketId, key: RequestKey) {
        self.push_at(bucket, Position { block: 0, index: 0 }, &BucketFact::RecordUse(key));
    }

    pub fn push_read(&mut self, bucket: BucketId, block: BlockIndex, query: Query, answer: Answer) {
        if let Query::Record { key, .. } = query {
            self.push_record_use(bucket, key);
        }
        self.push_at(bucket, Position { block, index: u32::MAX }, &BucketFact::Read(query, answer));
    }
}
