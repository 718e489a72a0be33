//! Matches each receipt that the model emitted with the one entry that applied it.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::hash_parts;
use mojave_types::{AccountId, Entry, ReceiptBody, encode};

use crate::Context;
use crate::logs::Position;
use crate::report::ViolationKind;
use crate::sorter::{SortKey, create_hash_key};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum HopRole {
    /// `ordinal` counts the receipts that the same entry emitted before this one. It is the maximum in a cart.
    Emitted {
        ordinal: u8,
        is_local: bool,
    },
    Applied,
}

/// The emission or the application of a receipt. Its sort key is [`hash_receipt`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct HopEnd {
    pub role: HopRole,
    pub position: Position,
}

/// `entry` emits or applies the receipt, which thus has its key, digest and reference.
pub fn hash_receipt(entry: &Entry, account: &AccountId, body: &ReceiptBody) -> SortKey {
    let hash = hash_parts(&[&encode(&(entry.key, entry.digest, entry.reference, account, body))]);
    create_hash_key(u128::from_le_bytes(hash.0.as_chunks().0[0]))
}

fn check_hop(context: &Context, emission: &HopEnd, applied: Position) {
    let emitted = emission.position;
    let (source, destination) =
        (context.logs.get_header(emitted.block), context.logs.get_header(applied.block));
    let is_in_order = match emission.role {
        HopRole::Emitted { ordinal, is_local: true } => {
            let distance = applied.index.saturating_sub(emitted.index);
            applied.block == emitted.block && (1..=u32::from(ordinal) + 1).contains(&distance)
        }
        _ if source.shard == destination.shard => emitted < applied,
        _ => source.epoch <= destination.epoch,
    };
    if !is_in_order {
        let problem = format!("its receipt was emitted at {}", context.logs.describe_entry(emitted));
        context.report_entry(ViolationKind::CausalOrder, applied, &problem);
    } else if source.shard != destination.shard {
        context.causality.add_dependency(applied.block, source);
    }
}

/// `ends` are all those of one receipt.
pub fn match_receipt(context: &Context, ends: &mut [HopEnd]) {
    ends.sort_unstable();
    let (emissions, applications) = ends.split_at(ends.partition_point(|end| end.role != HopRole::Applied));
    for (emission, application) in emissions.iter().zip(applications) {
        check_hop(context, emission, application.position);
    }
    for emission in emissions.iter().skip(applications.len()) {
        context.report_entry(ViolationKind::LostReceipt, emission.position, "no entry applies its receipt");
    }
    for application in applications.iter().skip(emissions.len()) {
        let (kind, problem) = match emissions {
            [] => (ViolationKind::ForgedReceipt, "no entry emits its receipt"),
            _ => (ViolationKind::DuplicateReceipt, "another entry applies the same receipt"),
        };
        context.report_entry(kind, application.position, problem);
    }
}
