//! The rows from which a shard's validators start a generation.

use std::sync::Arc;

use mojave_sync::{StateStore, build_flush_row};
use mojave_types::storage::{ChangeSet, ChangeVisitor, Partition};
use mojave_types::{Certificate, Network};

use crate::ShardCut;

/// The pieces are written in parallel.
const PIECE_COUNT: usize = 16;

struct PartitionCopies {
    store: Arc<dyn StateStore>,
    partitions: Vec<Partition>,
}

impl ChangeSet for PartitionCopies {
    fn visit_sorted(&mut self, visit: &mut ChangeVisitor<'_>) {
        for partition in &self.partitions {
            self.store.scan(&partition.prefix(), &Partition(partition.0 + 1).prefix(), &mut |key, value| {
                visit(key, Some(value));
                true
            });
        }
    }
}

/// Returns the whole store of a validator of `network`, as ascending pieces. `cut` must be from [`crate::replay_shard`], and
/// `certificate` that of its last commit, if it has replayed one. The result is `None` if no generation begins at the cut.
pub fn build_first_rows(
    network: &Network,
    cut: ShardCut,
    certificate: Option<Certificate>,
) -> Option<Vec<Box<dyn ChangeSet>>> {
    let header = cut.get_header().clone();
    let certificate =
        match network.find_uncertified_hash(header.shard, header.height, header.epoch.get_generation()) {
            Some(_) => Some(Certificate {
                header,
                descendants: Vec::new(),
                signers: Default::default(),
                signatures: Vec::new(),
            }),
            None => certificate.or(cut.checkpoint.map(|(_, checkpoint)| checkpoint.certificate)),
        };
    let position = cut.replay.get_executor().get_position()?.to_vec();
    let (store, scope) = cut.replay.into_first_state()?;
    let copy_partitions = |partitions: &[Partition]| {
        Box::new(PartitionCopies { store: store.clone(), partitions: partitions.to_vec() })
            as Box<dyn ChangeSet>
    };
    let piece_length = scope.live_partitions.len().div_ceil(PIECE_COUNT);
    let mut rows: Vec<_> = scope.live_partitions.chunks(piece_length).map(copy_partitions).collect();
    rows.extend(certificate.map(|certificate| build_flush_row(certificate, position, scope)));
    Some(rows)
}
