//! Matches each receipt that the model emitted with the one entry that applied it.

use mojave_crypto::{Digest, hash_parts};
use mojave_types::{AccountId, ReceiptBody, RequestKey, encode};

use crate::Context;
use crate::logs::Position;
use crate::report::ViolationKind;
use crate::workers::split_between_groups;

const HOP_ENDS_PER_TASK: usize = 1 << 16;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum HopRole {
    /// `ordinal` counts the receipts that the same entry emitted before this one.
    Emitted {
        ordinal: u8,
        is_local: bool,
    },
    Applied,
}

/// The emission or the application of a receipt.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct HopEnd {
    receipt_hash: [u64; 2],
    role: HopRole,
    position: Position,
}

impl HopEnd {
    pub fn new(
        role: HopRole,
        position: Position,
        receipt: (&RequestKey, &Digest, &AccountId, &ReceiptBody),
    ) -> Self {
        let hash = hash_parts(&[&encode(&receipt)]);
        let (words, _) = hash.0.as_chunks::<8>();
        Self { receipt_hash: [words[0], words[1]].map(u64::from_le_bytes), role, position }
    }

    fn has_same_receipt(&self, other: &Self) -> bool {
        self.receipt_hash == other.receipt_hash
    }
}

fn report(context: &Context, kind: ViolationKind, position: Position, problem: &str) {
    let (location, entry) = (context.logs.describe_entry(position), context.logs.get_entry(position));
    context.findings.add(kind, format!("{location}: {problem}: {entry:?}"));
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
        report(context, ViolationKind::CausalOrder, applied, &problem);
    } else if source.shard != destination.shard {
        context.causality.add_dependency(applied.block, source);
    }
}

pub fn match_receipts(context: &Context, parts: Vec<Vec<HopEnd>>) {
    let ends = context.workers.merge_sorted(parts);
    let tasks = split_between_groups(&ends, HOP_ENDS_PER_TASK, HopEnd::has_same_receipt);
    context.workers.map(&tasks, |task| {
        for group in task.chunk_by(HopEnd::has_same_receipt) {
            let (emissions, applications) =
                group.split_at(group.partition_point(|end| end.role != HopRole::Applied));
            for (emission, application) in emissions.iter().zip(applications) {
                check_hop(context, emission, application.position);
            }
            for emission in emissions.iter().skip(applications.len()) {
                report(
                    context,
                    ViolationKind::LostReceipt,
                    emission.position,
                    "no entry applies its receipt",
                );
            }
            for application in applications.iter().skip(emissions.len()) {
                let (kind, problem) = match emissions {
                    [] => (ViolationKind::ForgedReceipt, "no entry emits its receipt"),
                    _ => (ViolationKind::DuplicateReceipt, "another entry applies the same receipt"),
                };
                report(context, kind, application.position, problem);
            }
        }
    });
}
