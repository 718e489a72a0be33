//! Verifies the last blocks of a cut.

use mojave_client::{Client, ClientError};
use mojave_types::{BlockHeader, CertifiedBlock, Height, ShardEvent};

use super::{AuditError, AuditReport};

const BLOCK_COUNT: u64 = 64;

/// Returns whether the entries of `block` explain the change in held money. A handoff or a restore has no entry.
pub fn matches_totals(parent: &BlockHeader, block: &CertifiedBlock) -> bool {
    let header = &block.certificate.header;
    let changes = block.entries.iter().map(|entry| entry.balance_change);
    parent.epoch != header.epoch
        || block.events.iter().any(|event| matches!(event, ShardEvent::BucketActivated { .. }))
        || changes.fold(parent.totals.held.money, u64::wrapping_add_signed) == header.totals.held.money
}

/// Checks the certificates, the hash chain and the totals of the blocks up to `last`, as far as validators have them.
pub fn verify_recent_blocks(
    client: &Client,
    last: &BlockHeader,
    report: &mut AuditReport,
) -> Result<(), AuditError> {
    let (shard, mut height) = (last.shard, last.height.saturating_sub(BLOCK_COUNT) + 1);
    let mut parent = None::<BlockHeader>;
    while height <= last.height {
        let blocks = match client.get_blocks(shard, height).wait() {
            Err(ClientError::BlocksUnavailable { next_height, .. }) => {
                (height, parent) = (next_height.filter(|next| *next > height).unwrap_or(Height::MAX), None);
                continue;
            }
            blocks => blocks?,
        };
        for block in blocks.iter().take_while(|block| block.certificate.header.height <= last.height) {
            let header = &block.certificate.header;
            let is_linked = parent.as_ref().is_none_or(|parent| parent.compute_hash() == header.parent);
            if !is_linked || (height == last.height && header != last) {
                return Err(AuditError::Conflict { shard, height });
            }
            if parent.replace(header.clone()).is_some_and(|parent| !matches_totals(&parent, block)) {
                report.mismatched_blocks.push((shard, height));
            }
            report.verified_block_count += 1;
            height += 1;
        }
    }
    Ok(())
}
