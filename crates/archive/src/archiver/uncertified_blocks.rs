//! Stores the blocks that f+1 validators report as executed, while their committee certifies none.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Result;
use mojave_crypto::Signature;
use mojave_types::archive::UncertifiedSignature;
use mojave_types::{BlockId, MAX_CERTIFICATE_DESCENDANTS, Network, ValidatorId, ValidatorIndex};

use super::committee::Committee;
use super::shard::ShardContext;

type Signatures = BTreeMap<ValidatorIndex, Signature>;

/// Returns the blocks with valid signatures of f+1 validators in `lists`.
fn select_signed_blocks(
    network: &Network,
    lists: BTreeMap<ValidatorId, Vec<UncertifiedSignature>>,
) -> BTreeMap<BlockId, Signatures> {
    let mut blocks = BTreeMap::<BlockId, Signatures>::new();
    for (signer, list) in lists {
        let Some(info) = network.get_validator(signer) else { continue };
        for UncertifiedSignature { height, header_hash, signature } in
            list.into_iter().take(MAX_CERTIFICATE_DESCENDANTS)
        {
            if info.public_key.verify(&network.uncertified_block_domain, &header_hash, &signature) {
                let id = BlockId { shard: signer.shard, height, header_hash };
                blocks.entry(id).or_default().insert(signer.index, signature);
            }
        }
    }
    blocks.retain(|_, signatures| signatures.len() >= network.committee_size.weak_quorum());
    blocks
}

pub struct UncertifiedBlocks {
    context: Arc<ShardContext>,
    /// Those of the last round's blocks that the archive has.
    stored_ids: BTreeSet<BlockId>,
}

impl UncertifiedBlocks {
    pub fn new(context: Arc<ShardContext>) -> Self {
        Self { context, stored_ids: BTreeSet::new() }
    }

    pub fn run_round(&mut self, committee: &mut Committee) -> Result<()> {
        let Self { context, stored_ids } = self;
        let blocks = select_signed_blocks(context.get_network(), committee.take_uncertified_signatures());
        stored_ids.retain(|id| blocks.contains_key(id));
        for (id, signatures) in blocks {
            if stored_ids.contains(&id) {
                continue;
            }
            let signers = signatures.keys().copied().collect();
            let mut block = committee.fetch_uncertified_block(id, signers)?;
            let certificate = &mut block.certificate;
            (certificate.signers, certificate.signatures) = (signers, signatures.into_values().collect());
            certificate.descendants.clear();
            context.record_restores_before(id.height)?;
            context.get_segments().store_uncertified_block(&context.credential, &block)?;
            tracing::warn!(height = %id.height, "stored a block that gets no certificate");
            stored_ids.insert(id);
        }
        Ok(())
    }
}
