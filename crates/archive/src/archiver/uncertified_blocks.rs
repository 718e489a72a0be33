//! Stores the blocks that f+1 validators report as executed, or that one proves, while their committee certifies none.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::Result;
use mojave_crypto::Signature;
use mojave_types::archive::UncertifiedSignature;
use mojave_types::{
    BlockId, Height, Network, PreparedCertificate, ValidatorId, ValidatorIndex, ValidatorSet,
};

use super::committee::Committee;
use super::shard::ShardContext;

#[derive(Default)]
struct ReportedBlock {
    /// The validators that have reported it.
    sources: ValidatorSet,
    /// It is empty if only a descendant proves the block.
    signatures: BTreeMap<ValidatorIndex, Signature>,
}

/// Returns the blocks from `min_height` on with valid signatures of f+1 validators in `lists`. A list starts at its signer's
/// last stored certificate, so its length has no fixed limit. Only the signatures of a block that f+1 lists name are verified.
fn select_signed_blocks(
    network: &Network,
    lists: BTreeMap<ValidatorId, Vec<UncertifiedSignature>>,
    min_height: Height,
) -> BTreeMap<BlockId, ReportedBlock> {
    let mut blocks = BTreeMap::<BlockId, ReportedBlock>::new();
    for (signer, list) in lists {
        for UncertifiedSignature { height, header_hash, signature } in list {
            if height >= min_height {
                let block = blocks.entry(BlockId { shard: signer.shard, height, header_hash }).or_default();
                block.signatures.insert(signer.index, signature);
            }
        }
    }
    let weak_quorum = network.committee_size.weak_quorum();
    blocks.retain(|id, block| {
        if block.signatures.len() >= weak_quorum {
            block.signatures.retain(|&index, signature| {
                network.get_validator(ValidatorId { shard: id.shard, index }).is_some_and(|info| {
                    info.public_key.verify(&network.uncertified_block_domain, &id.header_hash, signature)
                })
            });
        }
        block.sources = block.signatures.keys().copied().collect();
        block.signatures.len() >= weak_quorum
    });
    blocks
}

/// Adds the blocks from `min_height` on that the valid ones of `certificates` prove. They are final, so they replace any other
/// block of their heights.
fn add_prepared_blocks(
    network: &Network,
    certificates: BTreeMap<ValidatorId, PreparedCertificate>,
    min_height: Height,
    blocks: &mut BTreeMap<BlockId, ReportedBlock>,
) {
    for (source, certificate) in certificates {
        let signed = certificate.get_signed_header();
        if (signed.shard, signed.epoch.get_generation()) != (source.shard, network.get_generation())
            || !certificate.is_valid(network)
        {
            continue;
        }
        for header in certificate.iter_headers().filter(|header| header.height >= min_height) {
            let id = header.compute_id();
            blocks.retain(|other, _| other.height != id.height || *other == id);
            let block = blocks.entry(id).or_default();
            block.sources.insert(source.index);
            if header.height == signed.height {
                block.signatures =
                    certificate.0.signers.iter().zip(certificate.0.signatures.iter().copied()).collect();
            }
        }
    }
}

pub struct UncertifiedBlocks {
    context: Arc<ShardContext>,
    /// Those of the last round's blocks that the archive has.
    stored_ids: BTreeSet<BlockId>,
    /// Those of the last round. Any validator has one for the newest block of a running committee, so each waits a round, in
    /// which the follower receives such a block.
    waiting_certificates: BTreeMap<ValidatorId, PreparedCertificate>,
}

impl UncertifiedBlocks {
    pub fn new(context: Arc<ShardContext>) -> Self {
        Self { context, stored_ids: BTreeSet::new(), waiting_certificates: BTreeMap::new() }
    }

    pub fn run_round(&mut self, committee: &mut Committee) -> Result<()> {
        let Self { context, stored_ids, waiting_certificates } = self;
        let next_height = Height(context.next_height.load(Ordering::Relaxed));
        let mut blocks =
            select_signed_blocks(context.get_network(), committee.take_uncertified_signatures(), next_height);
        let certificates = std::mem::replace(waiting_certificates, committee.take_prepared_certificates());
        add_prepared_blocks(context.get_network(), certificates, next_height, &mut blocks);
        stored_ids.retain(|id| blocks.contains_key(id));
        for (id, ReportedBlock { sources, signatures }) in blocks {
            if stored_ids.contains(&id) {
                continue;
            }
            let mut block = committee.fetch_uncertified_block(id, sources)?;
            let certificate = &mut block.certificate;
            certificate.signers = signatures.keys().copied().collect();
            certificate.signatures = signatures.into_values().collect();
            certificate.descendants.clear();
            context.record_restores_before(id.height)?;
            context.get_segments().store_uncertified_block(&context.credential, &block)?;
            tracing::warn!(height = %id.height, "stored a block that gets no certificate");
            stored_ids.insert(id);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use mojave_types::testing::{build_genesis, certify_header, derive_validator_key};
    use mojave_types::{BlockHeader, ShardId};

    use super::*;

    #[test]
    fn blocks_after_the_archived_ones_are_selected_from_a_long_report() {
        let network = Network::new(build_genesis(1, 4)).unwrap();
        let create_child = |parent: &BlockHeader| {
            Some(BlockHeader { height: parent.height + 1, parent: parent.compute_hash(), ..parent.clone() })
        };
        let headers =
            Vec::from_iter(std::iter::successors(Some(BlockHeader::default()), create_child).take(400));
        let expected = Vec::from_iter(headers[398..].iter().map(BlockHeader::compute_id));
        let get_id = |index| ValidatorId { shard: ShardId(0), index: ValidatorIndex(index) };
        let sign_headers = |index| {
            let secret_key = derive_validator_key(get_id(index));
            Vec::from_iter(headers.iter().map(BlockHeader::compute_id).map(
                |BlockId { height, header_hash, .. }| {
                    let signature = secret_key.sign(&network.uncertified_block_domain, &header_hash);
                    UncertifiedSignature { height, header_hash, signature }
                },
            ))
        };
        // The second list has the signatures of `key_index`.
        for (key_index, expected) in [(1, &expected[..]), (0, &[])] {
            let lists = [(get_id(0), sign_headers(0)), (get_id(1), sign_headers(key_index))].into();
            assert_eq!(
                Vec::from_iter(select_signed_blocks(&network, lists, Height(398)).into_keys()),
                expected
            );
        }

        let mut certificate = certify_header(&network, headers[399].clone());
        (certificate.header, certificate.descendants) = (headers[0].clone(), headers[1..].to_vec());
        let (certificates, mut blocks) =
            ([(get_id(0), PreparedCertificate(certificate))].into(), BTreeMap::new());
        add_prepared_blocks(&network, certificates, Height(398), &mut blocks);
        assert_eq!(Vec::from_iter(blocks.into_keys()), expected);
    }

    #[test]
    fn one_validator_adds_only_blocks_that_2f_plus_1_signatures_prove() {
        let network = Network::new(build_genesis(2, 4)).unwrap();
        let first = BlockHeader { height: Height(5), ..BlockHeader::default() };
        let second =
            BlockHeader { height: Height(6), parent: first.compute_hash(), ..BlockHeader::default() };
        let mut valid = certify_header(&network, second.clone());
        valid.descendants.push(std::mem::replace(&mut valid.header, first.clone()));
        let predicted = BlockHeader { ledger_time_ms: 1, ..first.clone() };
        let select_ids = |certificate, shard, min_height| {
            let source = ValidatorId { shard: ShardId(shard), index: ValidatorIndex(0) };
            let mut blocks = BTreeMap::from([(predicted.compute_id(), ReportedBlock::default())]);
            let certificates = [(source, PreparedCertificate(certificate))].into();
            add_prepared_blocks(&network, certificates, Height(min_height), &mut blocks);
            Vec::from_iter(blocks.into_keys())
        };
        assert_eq!(select_ids(valid.clone(), 0, 5), [first.compute_id(), second.compute_id()]);

        let (mut unsigned, mut unlinked, mut repeated) = (valid.clone(), valid.clone(), valid.clone());
        unsigned.signatures.pop();
        unlinked.header.ledger_time_ms = 2;
        repeated.signatures[1] = repeated.signatures[0];
        for (certificate, shard, min_height) in
            [(unsigned, 0, 5), (unlinked, 0, 5), (repeated, 0, 5), (valid.clone(), 1, 5), (valid, 0, 7)]
        {
            assert_eq!(select_ids(certificate, shard, min_height), [predicted.compute_id()]);
        }
    }
}
