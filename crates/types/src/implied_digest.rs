//! Request digests that follow from other fields. A digest is a third of a receipt, a record or an entry, and does not
//! compress, so channels and disks leave it out where the reader can compute it.
//!
//! The mappings here are part of stored formats, and never change.

use borsh::BorshDeserialize;

use crate::{AccountId, Certificate, Entry, Operation, ReceiptBody, Request, RequestKey, ShardEvent, Step};

impl Request {
    /// Returns the transfer or purchase whose first receipt is `body` to `account`. Other operations, such as a payout,
    /// emit the same receipts, so only the shard that executed the request knows whether the result is right.
    #[inline]
    pub fn infer_from_receipt(
        key: RequestKey,
        expires_at_ms: Option<u64>,
        account: AccountId,
        body: &ReceiptBody,
    ) -> Option<Self> {
        let operation = if let ReceiptBody::Credit { amount } = *body {
            Operation::Transfer { to: account, amount }
        } else if let ReceiptBody::Order { event, ref seats, payment } = *body {
            Operation::Purchase { seller: account, event, seats: seats.clone(), max_total: payment }
        } else {
            return None;
        };
        Some(Self { key, expires_at_ms, reference: None, operation })
    }
}

/// Replaces the digest of each entry in `block`, an encoded `CertifiedBlock`, by its exclusive-or with the digest that
/// the rest of the entry suggests. Most become zeros, which compress.
///
/// A second call restores any input, because the digests affect neither the decoding nor the suggestions. Bytes that do
/// not decode stay as they are.
pub fn toggle_digest_masks(block: &mut [u8]) {
    let mut remainder = &*block;
    let Ok((_, _, entry_count)) = <(Certificate, Vec<ShardEvent>, u32)>::deserialize(&mut remainder) else {
        return;
    };
    let mut offset = block.len() - remainder.len();
    // The expiry of the latest request, whose local hops follow it directly.
    let mut latest_request = None;
    for _ in 0..entry_count {
        let mut remainder = &block[offset..];
        let Ok(Entry { key, account, reference, step, .. }) = Entry::deserialize(&mut remainder) else {
            return;
        };
        let end_offset = block.len() - remainder.len();
        let request = match step {
            Step::Request { expires_at_ms, operation } => {
                latest_request = Some((key, expires_at_ms));
                Some(Request { key, expires_at_ms, reference: None, operation })
            }
            Step::Receipt(body) => {
                let expires_at_ms =
                    latest_request.filter(|latest| latest.0 == key).and_then(|latest| latest.1);
                Request::infer_from_receipt(key, expires_at_ms, account, &body)
            }
            Step::Replay => None,
        };
        if let Some(request) = request {
            let request = Request { reference, ..request };
            let digest = &mut block[offset + size_of::<RequestKey>()..];
            digest.iter_mut().zip(request.compute_digest().0).for_each(|(byte, mask)| *byte ^= mask);
        }
        offset = end_offset;
    }
}

#[cfg(test)]
mod tests {
    use mojave_crypto::Digest;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::{BlockHeader, CertifiedBlock, RequestId, Status, ValidatorSet, decode, encode};

    /// Returns both entries of a transfer.
    fn build_entries(number: u8, expires_at_ms: Option<u64>) -> [Entry; 2] {
        let key = RequestKey { account: AccountId([1; 16]), id: RequestId([number; 16]) };
        let (to, amount) = (AccountId([2; 16]), 5);
        let operation = Operation::Transfer { to, amount };
        let digest =
            Request { key, expires_at_ms, reference: None, operation: operation.clone() }.compute_digest();
        let hops = [
            (key.account, Step::Request { expires_at_ms, operation }),
            (to, Step::Receipt(ReceiptBody::Credit { amount })),
        ];
        hops.map(|(account, step)| Entry {
            key,
            digest,
            account,
            reference: None,
            step,
            status: Status::Saved,
            balance_change: 0,
            balance: 0,
            seats: Vec::new(),
        })
    }

    fn encode_block() -> Vec<u8> {
        let [_, remote_credit] = build_entries(1, None);
        let [_, expiring_remote_credit] = build_entries(2, Some(7));
        let certificate = Certificate {
            header: BlockHeader::default(),
            descendants: Vec::new(),
            signers: ValidatorSet(0),
            signatures: Vec::new(),
        };
        let entries = [build_entries(3, Some(7)), [remote_credit, expiring_remote_credit]].concat();
        encode(&CertifiedBlock { certificate, events: Vec::new(), entries })
    }

    #[test]
    fn implied_digests_become_zeros() {
        let mut bytes = encode_block();
        toggle_digest_masks(&mut bytes);
        let entries = decode::<CertifiedBlock>(&bytes).unwrap().entries;
        let zero_flags: Vec<_> = entries.iter().map(|entry| entry.digest == Digest::default()).collect();
        assert_eq!(zero_flags, [true, true, true, false]);
    }

    #[test]
    fn second_call_restores_altered_and_truncated_blocks() {
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..20_000 {
            let mut expected = encode_block();
            let index = rng.random_range(0..expected.len());
            expected[index] = rng.random_range(0..4);
            expected.truncate(rng.random_range(0..2 * expected.len()));
            let mut actual = expected.clone();
            (0..2).for_each(|_| toggle_digest_masks(&mut actual));
            assert_eq!(actual, expected);
        }
    }
}
