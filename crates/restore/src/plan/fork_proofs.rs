//! The evidence with which a host gives up the blocks of a second chain.

use anyhow::Result;
use mojave_archive::{Archive, ArchivedInputs};
use mojave_recovery::{Generations, ShardCut};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use super::cut_search::list_sources;
use super::hosts::Survivor;
use crate::protocol::ForkProof;

/// Returns two certificates that contradict each other at the first known block of another chain, if the sources have them.
pub fn find_fork_proof(
    generations: &Generations,
    (archive, survivors): (&Archive, &[Survivor<'_>]),
    cut: &ShardCut,
) -> Result<Option<ForkProof>> {
    let Some(id) = cut.discarded.fork_ids.first() else { return Ok(None) };
    let (inputs, mut rng) = (ArchivedInputs::new(archive, id.shard), ChaCha20Rng::from_seed(rand::random()));
    let mut certificates = Vec::new();
    for source in list_sources(&inputs, survivors).list_all() {
        let page = source.read_certificates(id.height)?.certificates.into_iter().take(2);
        certificates.extend(page.filter(|certificate| {
            !certificate.signatures.is_empty() && generations.verify_certificate(certificate, &mut rng)
        }));
    }
    let pairs = certificates
        .iter()
        .flat_map(|first| certificates.iter().map(|second| ForkProof([first.clone(), second.clone()])));
    Ok(pairs.filter(ForkProof::is_contradiction).min_by_key(|ForkProof([first, _])| first.header.height))
}
