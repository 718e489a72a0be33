//! Compact encodings of the two values that every transfer writes. They dominate the size of a flush.

use std::io::{self, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::Digest;
use mojave_types::{AccountId, Height, Record, Status};

/// In a record's flag byte, above its seat count.
const HAS_NEXT_HOP: u8 = 0x80;

/// An integer at the end of a value: little-endian, without high zero bytes, and at least one byte.
pub struct TrailingInteger(pub u64);

impl BorshSerialize for TrailingInteger {
    #[inline]
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let length = (self.0 | 1).ilog2() as usize / 8 + 1;
        writer.write_all(&self.0.to_le_bytes()[..length])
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

pub fn decode_record(mut bytes: &[u8]) -> Record {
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
    use mojave_types::{MAX_SEATS_PER_PURCHASE, RejectCode, encode};
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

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
            assert_eq!(decode_record(&encode(&RecordValue(&record))), record);
        }
    }
}
