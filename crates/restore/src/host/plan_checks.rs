//! What a host checks of a plan, once it has replayed one of its shards to the cut.

use anyhow::{Context, Result, ensure};
use mojave_crypto::{MerkleTree, PublicKey, hash_leaf};
use mojave_execution::Executor;
use mojave_types::{
    BlockHeader, CONTROL_SHARD, ChannelState, Governance, Height, Network, Restore, ShardId, encode,
};

use crate::protocol::ShardEnd;

/// Fails if the replayed state has newer proposals than `own`, the host's network, and they have removed `signer`.
pub fn require_current_signer(executor: &Executor, own: &Network, signer: PublicKey) -> Result<()> {
    let governance = executor.get_governance();
    ensure!(
        governance.get_version() <= own.governance.get_version()
            || governance.settings.is_operator_key(&signer),
        "the plan's signer {signer} is an operator key in this host's genesis.json, but a proposal has replaced it; copy the \
         current genesis.json to this host"
    );
    Ok(())
}

/// Fails if `executor` is of the control shard, and `planned` has other proposals or their results than its state.
pub fn require_replayed_governance(executor: &Executor, planned: &Network) -> Result<()> {
    // The operator may edit addresses.
    let encode_decisions =
        |governance: &Governance| encode(&Governance { addresses: Default::default(), ..governance.clone() });
    ensure!(
        executor.get_header().shard != CONTROL_SHARD
            || encode_decisions(executor.get_governance()) == encode_decisions(&planned.governance),
        "the governance in the plan's genesis.json is not that of the ledger at the cut"
    );
    Ok(())
}

/// Returns whether `planned` has a handover without a certificate that `own` lacks. Only the hosts of its shard replay that, so
/// the others need their approvals. It fails for one before the cut, which no host may replay.
pub fn has_uncertified_handover(own: &Network, planned: &Network) -> Result<bool> {
    let (known, mut has_handover) = (own.build_current_genesis().handovers, false);
    for header in planned.genesis.handovers.iter().map(|handover| &handover.certificate.header) {
        let BlockHeader { shard, height, epoch, .. } = *header;
        if planned.find_uncertified_hash(shard, height, epoch.get_generation()).is_some()
            && !planned.is_discarded(header)
            && known.iter().all(|handover| handover.certificate.header != *header)
        {
            let cut = planned.genesis.restores.last().and_then(|restore| restore.manifest.get(shard.index()));
            ensure!(
                cut.is_some_and(|cut| cut.kept_headers.last.header_hash == header.compute_hash()),
                "the plan has a handover in block {height} of shard {shard}, which has no certificate; if an earlier restore has \
                 kept that block, copy its genesis.json to this host"
            );
            has_handover = true;
        }
    }
    Ok(has_handover)
}

/// Returns the view that the last block of `peer` in `restore` has of its channels with `shard`.
fn verify_channel(
    restore: &Restore,
    ends: &[ShardEnd],
    peer: ShardId,
    shard: ShardId,
) -> Result<ChannelState> {
    if restore.get_height(peer) == Height(0) {
        return Ok(ChannelState::default());
    }
    let last = restore.manifest.get(peer.index()).map(|manifest| manifest.kept_headers.last.header_hash);
    let is_proven = |end: &&ShardEnd| {
        let leaves = end.channels.iter().map(|state| hash_leaf(&encode(state))).collect();
        Some(end.header.compute_hash()) == last
            && end.header.height == restore.get_height(peer)
            && MerkleTree::new(leaves).root() == end.header.channels_root
    };
    let end = ends.iter().find(|end| end.header.shard == peer).filter(is_proven);
    let end =
        end.with_context(|| format!("the plan does not prove the channels of shard {peer} at its cut"))?;
    Ok(end.channels.get(shard.index()).copied().unwrap_or_default())
}

/// Fails if the shard of `executor` has received anything that the other shards have not sent within `restore`.
///
/// The generation id covers the hash of each shard's last header, and that shard's hosts reproduce it. So all hosts that can
/// work together have checked the same cut.
pub fn require_consistent_cut(executor: &Executor, restore: &Restore, ends: &[ShardEnd]) -> Result<()> {
    let shard = executor.get_header().shard;
    // A retirement follows all that the two have exchanged.
    for peer in executor.get_network().live_shards().filter(|peer| *peer != shard) {
        ensure!(
            !executor.is_ahead_of(peer, &verify_channel(restore, ends, peer, shard)?),
            "the plan's cut is inconsistent: block {} of shard {shard} depends on a block of shard {peer} after {}",
            executor.get_height(),
            restore.get_height(peer)
        );
    }
    Ok(())
}
