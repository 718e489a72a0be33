//! The second scan of the blocks: verifies their contents, and turns each entry into facts.

use std::io;

use borsh::BorshDeserialize;
use mojave_crypto::{Digest, MerkleTree, hash_leaves};
use mojave_types::{Entry, ProofError, Request, Step, hash_events};

use crate::facts::{BucketFact, EntryFact, KeyFact, StepKind, hash_key};
use crate::history::shorten_digest;
use crate::logs::{BlockIndex, BlockPrefix, Origin, Position, describe_header};
use crate::model::Neighbors;
use crate::report::{Findings, ViolationKind};
use crate::sorter::SortWriter;
use crate::{CheckInput, Context};

/// Returns the entries and their leaf hashes, and reports contents that do not match the header.
fn parse_entries(
    prefix: &BlockPrefix,
    mut bytes: &[u8],
    findings: &Findings,
) -> io::Result<(Vec<Entry>, Vec<Digest>)> {
    let capacity = bytes.len().min(prefix.entry_count as usize);
    let (mut entries, mut encodings) = (Vec::with_capacity(capacity), Vec::with_capacity(capacity));
    for _ in 0..prefix.entry_count {
        let start = bytes;
        entries.push(Entry::deserialize(&mut bytes)?);
        encodings.push(&start[..start.len() - bytes.len()]);
    }
    let (leaves, header) = (hash_leaves(encodings.into_iter()), &prefix.certificate.header);
    if !bytes.is_empty()
        || MerkleTree::new(leaves.clone()).root() != header.entries_root
        || hash_events(&prefix.events) != header.events_hash
    {
        let message = format!("{}: {}", describe_header(header), ProofError::WrongContents);
        findings.add(ViolationKind::InvalidCertificate, message);
    }
    Ok((entries, leaves))
}

fn classify_step(entry: &Entry) -> StepKind {
    match &entry.step {
        Step::Request { expires_at_ms, operation } => {
            let request = Request {
                key: entry.key,
                expires_at_ms: *expires_at_ms,
                reference: entry.reference,
                operation: operation.clone(),
            };
            let is_own_digest = request.compute_digest() == entry.digest;
            StepKind::Request { short_digest: is_own_digest.then(|| shorten_digest(&entry.digest)) }
        }
        Step::Receipt(_) => StepKind::Receipt,
        Step::Replay => StepKind::Replay,
    }
}

/// Returns the block that this copy of it stands for, unless the log has taken another copy.
pub fn find_own_block(context: &Context, frame_index: u32, prefix: &BlockPrefix) -> Option<BlockIndex> {
    let (header, origin) = (&prefix.certificate.header, Origin::new(context.mesh, frame_index));
    let block = context.logs.find_block(header.shard, header.height);
    block.filter(|block| context.logs.get_block(*block).origin == Some(origin))
}

pub fn scan_block(
    context: &Context,
    input: &dyn CheckInput,
    frame_index: u32,
    mut bytes: &[u8],
    key_facts: &mut SortWriter<KeyFact>,
    bucket_facts: &mut SortWriter<BucketFact>,
) {
    // The first scan has reported a prefix that does not decode.
    let Ok(prefix) = BlockPrefix::deserialize(&mut bytes) else { return };
    let (entries, leaves) = match parse_entries(&prefix, bytes, context.findings) {
        Ok(contents) => contents,
        Err(error) => {
            let location = describe_header(&prefix.certificate.header);
            let message = format!("{location}: an entry does not decode: {error}");
            return context.findings.add(ViolationKind::MalformedInput, message);
        }
    };
    let Some(block) = find_own_block(context, frame_index, &prefix) else { return };
    input.observe_entries(&entries);
    let neighbors: Vec<_> = (0..entries.len()).map(|index| Neighbors::new(&entries, index)).collect();
    for (index, ((entry, neighbors), leaf)) in (0..).zip(entries.into_iter().zip(neighbors).zip(&leaves)) {
        let (position, bucket) = (Position { block, index }, entry.account.bucket());
        let (status, step, entry_hash) = (entry.status, classify_step(&entry), shorten_digest(leaf));
        key_facts.push(
            hash_key(&entry.key),
            &KeyFact::Entry(EntryFact { position, bucket, status, step, entry_hash }),
        );
        if entry.step == Step::Replay {
            bucket_facts.push_record_use(bucket, entry.key);
        }
        bucket_facts.push_at(bucket, position, &BucketFact::Entry(entry, neighbors));
    }
}
