//! Compact encodings of the two values that every transfer writes. They dominate the size of a flush.

use std::io::{self, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::Digest;
use mojave_types::{AccountId, Amount, Height, Operation, Record, Request, RequestKey, Status};

/// In a record's flag byte, above its seat count.
const HAS_NEXT_HOP: u8 = 0x80;
/// The size of the shortest [`RecordValue`]. A [`TransferRecordValue`] is shorter, which tells them apart.
const MIN_RECORD_VALUE_BYTES: usize = 35;

// The flag byte of a `TransferRecordValue`. Its lowest 3 bits are the size of the amount, less 1.
const AMOUNT_SIZE_MASK: u8 = 0x07;
const IS_SETTLED: u8 = 0x08;
const HAS_EXPIRY: u8 = 0x10;
const EXPIRY_BYTES: usize = 6;

/// Returns the size of `value` without high zero bytes, and at least 1.
#[inline]
fn count_bytes(value: u64) -> usize {
    (value | 1).ilog2() as usize / 8 + 1
}

/// An integer at the end of a value: little-endian, without high zero bytes, and at least one byte.
pub struct TrailingInteger(pub u64);

impl BorshSerialize for TrailingInteger {
    #[inline]
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        // A copy of a variable size would be a call of `memcpy`.
        self.0.to_le_bytes()[..count_bytes(self.0)].iter().try_for_each(|byte| writer.write_all(&[*byte]))
    }
}

pub fn decode_trailing_integer(bytes: &[u8]) -> u64 {
    bytes.iter().rev().fold(0, |value, byte| value << 8 | u64::from(*byte))
}

/// `digest || status || flags || next hop || seats || height`.
pub struct RecordValue<'a>(pub &'a Record);

impl BorshSerialize for RecordValue<'_> {
    #[inline]
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Record { digest, status, height, next_hop, seats } = self.0;
        let flags = seats.len() as u8 | if next_hop.is_some() { HAS_NEXT_HOP } else { 0 };
        (digest, status, flags).serialize(writer)?;
        next_hop.iter().try_for_each(|account| account.serialize(writer))?;
        seats.iter().try_for_each(|seat| seat.serialize(writer))?;
        TrailingInteger(height.0).serialize(writer)
    }
}

/// The record of a settled transfer, or of a saved one in its sender's bucket, with the fields of the request in place of
/// their digest: `flags || recipient || amount || expiry || height`.
pub struct TransferRecordValue {
    to: AccountId,
    amount: Amount,
    expires_at_ms: Option<u64>,
    is_settled: bool,
    height: Height,
}

impl TransferRecordValue {
    /// Returns `None` unless `record`, which has the digest of `request`, fits this encoding.
    #[inline]
    pub fn new(record: &Record, request: &Request) -> Option<Self> {
        let &Request {
            expires_at_ms, reference: None, operation: Operation::Transfer { to, amount }, ..
        } = request
        else {
            return None;
        };
        let value =
            Self { to, amount, expires_at_ms, is_settled: record.status.is_final(), height: record.height };
        let expiry_bytes = if expires_at_ms.is_some() { EXPIRY_BYTES } else { 0 };
        let size_bytes =
            1 + size_of::<AccountId>() + count_bytes(amount) + expiry_bytes + count_bytes(record.height.0);
        (value.get_outcome() == (record.status, record.next_hop)
            && record.seats.is_empty()
            && count_bytes(expires_at_ms.unwrap_or(0)) <= EXPIRY_BYTES
            && size_bytes < MIN_RECORD_VALUE_BYTES)
            .then_some(value)
    }

    #[inline]
    fn get_outcome(&self) -> (Status, Option<AccountId>) {
        if self.is_settled { (Status::Settled, None) } else { (Status::Saved, Some(self.to)) }
    }

    fn decode(mut bytes: &[u8]) -> Option<Self> {
        let (flags, to) = <(u8, AccountId)>::deserialize(&mut bytes).ok()?;
        let mut take_integer = |size_bytes| bytes.split_off(..size_bytes).map(decode_trailing_integer);
        let amount = take_integer(usize::from(flags & AMOUNT_SIZE_MASK) + 1)?;
        let expires_at_ms = if flags & HAS_EXPIRY == 0 { None } else { Some(take_integer(EXPIRY_BYTES)?) };
        let height = Height(decode_trailing_integer(bytes));
        Some(Self { to, amount, expires_at_ms, is_settled: flags & IS_SETTLED != 0, height })
    }

    fn build_record(&self, key: RequestKey) -> Record {
        let (&Self { to, amount, expires_at_ms, height, .. }, (status, next_hop)) =
            (self, self.get_outcome());
        let digest =
            Request { key, expires_at_ms, reference: None, operation: Operation::Transfer { to, amount } }
                .compute_digest();
        Record { digest, status, height, next_hop, seats: Vec::new() }
    }
}

impl BorshSerialize for TransferRecordValue {
    #[inline]
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let flags = (count_bytes(self.amount) - 1) as u8
            | if self.is_settled { IS_SETTLED } else { 0 }
            | if self.expires_at_ms.is_some() { HAS_EXPIRY } else { 0 };
        (flags, self.to, TrailingInteger(self.amount)).serialize(writer)?;
        self.expires_at_ms
            .iter()
            .try_for_each(|time_ms| writer.write_all(&time_ms.to_le_bytes()[..EXPIRY_BYTES]))?;
        TrailingInteger(self.height.0).serialize(writer)
    }
}

/// Decodes the record of `key` from either encoding.
pub fn decode_record(key: RequestKey, mut bytes: &[u8]) -> Record {
    if bytes.len() < MIN_RECORD_VALUE_BYTES {
        return TransferRecordValue::decode(bytes)
            .expect("a record row has the encoding of its table")
            .build_record(key);
    }
    let mut decode = || -> io::Result<Record> {
        let (digest, status, flags) = <(Digest, Status, u8)>::deserialize(&mut bytes)?;
        let next_hop = (flags & HAS_NEXT_HOP != 0).then(|| AccountId::deserialize(&mut bytes)).transpose()?;
        let seats =
            (0..flags & !HAS_NEXT_HOP).map(|_| u32::deserialize(&mut bytes)).collect::<io::Result<_>>()?;
        Ok(Record { digest, status, height: Height(decode_trailing_integer(bytes)), next_hop, seats })
    };
    decode().expect("a record row has the encoding of its table")
}

#[cfg(test)]
mod tests {
    use mojave_types::{MAX_SEATS_PER_PURCHASE, RejectCode, RequestId, encode};
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const KEY: RequestKey = RequestKey { account: AccountId([1; 16]), id: RequestId([2; 16]) };

    #[test]
    fn random_records_round_trip() {
        let mut rng = StdRng::seed_from_u64(1);
        let statuses = [Status::Saved, Status::Settled, Status::Rejected(RejectCode::RouteCongested)];
        for _ in 0..20_000 {
            let record = Record {
                digest: Digest(rng.random()),
                status: statuses[rng.random_range(0..statuses.len())],
                height: Height(rng.random::<u64>() >> rng.random_range(0..64)),
                next_hop: rng.random_bool(0.5).then(|| AccountId(rng.random())),
                seats: (0..rng.random_range(0..=MAX_SEATS_PER_PURCHASE)).map(|_| rng.random()).collect(),
            };
            assert_eq!(decode_record(KEY, &encode(&RecordValue(&record))), record);
        }
    }

    #[test]
    fn compact_records_of_transfers_round_trip() {
        let mut rng = StdRng::seed_from_u64(1);
        let draw_integer = |rng: &mut StdRng| rng.random::<u64>() >> rng.random_range(0..64);
        let statuses = [Status::Saved, Status::Settled, Status::Rejected(RejectCode::UnknownRecipient)];
        let mut sizes = std::collections::BTreeSet::new();
        for _ in 0..50_000 {
            let to = AccountId(rng.random());
            let operation = Operation::Transfer { to, amount: draw_integer(&mut rng) };
            let expires_at_ms = rng.random_bool(0.5).then(|| draw_integer(&mut rng));
            let request = Request { key: KEY, expires_at_ms, reference: None, operation };
            let record = Record {
                digest: request.compute_digest(),
                status: statuses[rng.random_range(0..statuses.len())],
                height: Height(draw_integer(&mut rng)),
                next_hop: [None, Some(to), Some(KEY.account)][rng.random_range(0..3)],
                seats: Vec::new(),
            };
            if let Some(bytes) = TransferRecordValue::new(&record, &request).as_ref().map(encode) {
                assert_eq!(decode_record(KEY, &bytes), record);
                sizes.insert(bytes.len());
            }
        }
        assert_eq!(sizes, (19..MIN_RECORD_VALUE_BYTES).collect());
    }
}
