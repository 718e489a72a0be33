//! Verifies certificates and hash chains, and indexes the blocks of all shards.

use std::collections::BTreeSet;

use borsh::BorshDeserialize;
use mojave_crypto::{BatchVerifier, Digest, MerkleTree, hash_leaf};
use mojave_types::{
    BlockHeader, BucketId, Certificate, Entry, Height, Network, ProofError, RejectCode, RequestKey,
    ShardEvent, ShardId, Status, hash_events,
};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::BlockLog;
use crate::report::{Findings, ViolationKind};
use crate::workers::Workers;

/// The certificates of this many blocks are verified in one batch.
const BLOCKS_PER_TASK: usize = 16;

/// An index of [`Logs::blocks`].
pub type BlockIndex = u32;

/// Identifies an entry. The entries of one bucket were executed in this order, since it has one owner per epoch.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    pub block: BlockIndex,
    pub index: u32,
}

/// What the passes need to group an entry without decoding it again.
#[derive(Clone, Copy)]
pub struct EntrySummary {
    end_offset: u32,
    pub bucket: BucketId,
    pub key_hash: u64,
}

#[derive(Default)]
pub struct Block<'a> {
    pub header: BlockHeader,
    pub hash: Digest,
    pub events: Vec<ShardEvent>,
    pub summaries: Vec<EntrySummary>,
    entry_bytes: &'a [u8],
    congested_keys: Vec<RequestKey>,
    /// The height and hash of the descendant whose signatures certify this block, if it has none of its own.
    signed_descendant: Option<(Height, Digest)>,
}

impl Block<'_> {
    pub fn count_entries(&self) -> usize {
        self.summaries.len()
    }

    /// Returns the location as text that sorts by height.
    pub fn describe(&self) -> String {
        format!("height {:6} of shard {}", self.header.height, self.header.shard)
    }
}

pub struct Logs<'a> {
    /// Sorted by epoch, shard and height. Each shard has an empty block at height 0 for its genesis state.
    pub blocks: Vec<Block<'a>>,
    /// Indexed by shard and height.
    pub chains: Vec<Vec<BlockIndex>>,
    /// The requests that were rejected as `route_congested`.
    pub congested_keys: BTreeSet<RequestKey>,
}

/// Groups the events and entries of one key. Equal hashes of different keys only share a group.
pub fn hash_key(key: &RequestKey) -> u64 {
    let halves = [key.account.0, key.id.0].map(u128::from_le_bytes);
    let words = halves.into_iter().flat_map(|half| [half as u64, (half >> 64) as u64]);
    words.fold(0, |hash: u64, word| (hash.rotate_left(29) ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

/// Returns the randomness for batch verification. It is fixed so that a check is reproducible; the signatures
/// under test are not crafted against the checker.
pub fn create_verification_rng() -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(0)
}

/// Returns the block, its certificate and whether its contents match its header.
fn parse_block(mut bytes: &[u8]) -> std::io::Result<(Block<'_>, Certificate, bool)> {
    let (certificate, events, entry_count) = <(Certificate, Vec<ShardEvent>, u32)>::deserialize(&mut bytes)?;
    let entry_bytes = bytes;
    let mut summaries = Vec::with_capacity(bytes.len().min(entry_count as usize));
    let mut leaves = Vec::with_capacity(summaries.capacity());
    let mut congested_keys = Vec::new();
    for _ in 0..entry_count {
        let start = bytes;
        let entry = Entry::deserialize(&mut bytes)?;
        leaves.push(hash_leaf(&start[..start.len() - bytes.len()]));
        if entry.status == Status::Rejected(RejectCode::RouteCongested) {
            congested_keys.push(entry.key);
        }
        let end_offset = u32::try_from(entry_bytes.len() - bytes.len()).map_err(std::io::Error::other)?;
        summaries.push(EntrySummary {
            end_offset,
            bucket: entry.account.bucket(),
            key_hash: hash_key(&entry.key),
        });
    }
    let header = certificate.header.clone();
    let has_contents = bytes.is_empty()
        && MerkleTree::new(leaves).root() == header.entries_root
        && hash_events(&events) == header.events_hash;
    let signed_descendant = certificate.descendants.last().map(|last| (last.height, last.compute_hash()));
    let block = Block {
        hash: header.compute_hash(),
        header,
        events,
        summaries,
        entry_bytes,
        congested_keys,
        signed_descendant,
    };
    Ok((block, certificate, has_contents))
}

fn verify_blocks<'a>(network: &Network, encoded: &'a [Vec<u8>], findings: &Findings) -> Vec<Block<'a>> {
    let report = |block: &Block, error: ProofError| {
        findings.add(ViolationKind::InvalidCertificate, format!("{}: {error}", block.describe()));
    };
    let mut verifier = BatchVerifier::default();
    let mut blocks = Vec::new();
    for bytes in encoded {
        match parse_block(bytes) {
            Err(error) => {
                findings.add(ViolationKind::MalformedInput, format!("a block does not decode: {error}"))
            }
            Ok((block, certificate, has_contents)) => {
                if !has_contents {
                    report(&block, ProofError::WrongContents);
                }
                if let Err(error) = certificate.prepare_verification(network, &mut verifier) {
                    report(&block, error);
                }
                blocks.push((block, verifier.len()));
            }
        }
    }
    for signature_index in verifier.find_invalid(&mut create_verification_rng()) {
        let block_index = blocks.partition_point(|(_, signature_end)| *signature_end <= signature_index);
        report(&blocks[block_index].0, ProofError::BadSignature);
    }
    let shard_count = network.shard_count();
    blocks
        .into_iter()
        .map(|(block, _)| block)
        .filter(|block| block.header.shard.index() < shard_count)
        .collect()
}

/// Checks that `block` follows `previous`, the block before it in the order of shard and height.
fn find_chain_violation(previous: &Block, block: &Block) -> Option<(ViolationKind, String)> {
    let (parent, header) = (&previous.header, &block.header);
    if header.shard != parent.shard {
        None
    } else if header.height == parent.height {
        Some((
            ViolationKind::Fork,
            format!("headers {} and {} are both in the log", previous.hash, block.hash),
        ))
    } else if header.height - 1 != parent.height {
        Some((
            ViolationKind::MissingBlock,
            format!("the previous block in the log has height {}", parent.height),
        ))
    } else if header.parent != previous.hash {
        Some((
            ViolationKind::BrokenChain,
            format!("the parent is {}, expected {}", header.parent, previous.hash),
        ))
    } else if header.ledger_time_ms < parent.ledger_time_ms {
        let message =
            format!("ledger time falls from {} to {}", parent.ledger_time_ms, header.ledger_time_ms);
        Some((ViolationKind::BrokenChain, message))
    } else if !matches!(header.epoch.0.checked_sub(parent.epoch.0), Some(0 | 1)) {
        Some((ViolationKind::InvalidMove, format!("epoch {} follows epoch {}", header.epoch, parent.epoch)))
    } else {
        None
    }
}

impl<'a> Logs<'a> {
    /// Returns `None` unless the blocks of each shard form one chain from genesis.
    pub fn verify(
        network: &Network,
        log: &'a BlockLog,
        workers: Workers,
        findings: &Findings,
    ) -> Option<Self> {
        let ledger_time_ms = network.genesis.created_at_ms;
        let create_genesis = |shard| Block {
            header: BlockHeader { shard, ledger_time_ms, ..BlockHeader::default() },
            hash: network.id,
            ..Block::default()
        };
        let mut blocks: Vec<_> = network.shards().map(create_genesis).collect();
        let tasks: Vec<_> = log.blocks.chunks(BLOCKS_PER_TASK).collect();
        blocks
            .extend(workers.map(&tasks, |task| verify_blocks(network, task, findings)).into_iter().flatten());
        let descendants: Vec<_> =
            blocks.iter().filter_map(|block| Some((block.header.shard, block.signed_descendant?))).collect();
        blocks.sort_by_key(|block| (block.header.shard, block.header.height, block.hash));
        blocks.dedup_by_key(|block| (block.header.shard, block.hash));

        let mut is_chain = true;
        for pair in blocks.windows(2) {
            if let Some((kind, message)) = find_chain_violation(&pair[0], &pair[1]) {
                findings.add(kind, format!("{}: {message}", pair[1].describe()));
                is_chain = false;
            }
        }
        if !is_chain {
            return None;
        }
        blocks.sort_by_key(|block| block.header.epoch);
        let mut chains = vec![Vec::new(); network.shard_count()];
        for (index, block) in blocks.iter().enumerate() {
            chains[block.header.shard.index()].push(index as BlockIndex);
        }
        let congested_keys = blocks.iter().flat_map(|block| &block.congested_keys).copied().collect();
        let logs = Self { blocks, chains, congested_keys };
        for (shard, (height, hash)) in descendants {
            logs.compare_header(shard, height, &hash, "a certificate", findings);
        }
        Some(logs)
    }

    /// Reports a fork if the log has another header than the one that `witness` has.
    pub fn compare_header(
        &self,
        shard: ShardId,
        height: Height,
        hash: &Digest,
        witness: &str,
        findings: &Findings,
    ) {
        let block = self.find_block(shard, height).map(|index| self.get_block(index));
        if let Some(block) = block.filter(|block| block.hash != *hash) {
            let message =
                format!("{}: {witness} has header {hash}, the log {}", block.describe(), block.hash);
            findings.add(ViolationKind::Fork, message);
        }
    }

    pub fn find_block(&self, shard: ShardId, height: Height) -> Option<BlockIndex> {
        self.chains.get(shard.index())?.get(usize::try_from(height.0).ok()?).copied()
    }

    pub fn get_block(&self, index: BlockIndex) -> &Block<'a> {
        &self.blocks[index as usize]
    }

    pub fn get_header(&self, index: BlockIndex) -> &BlockHeader {
        &self.get_block(index).header
    }

    /// Returns `None` if the block has fewer entries.
    pub fn find_entry_bytes(&self, position: Position) -> Option<&'a [u8]> {
        let block = self.get_block(position.block);
        let index = position.index as usize;
        let end = block.summaries.get(index)?.end_offset;
        let start = index.checked_sub(1).map_or(0, |previous| block.summaries[previous].end_offset);
        Some(&block.entry_bytes[start as usize..end as usize])
    }

    pub fn find_entry(&self, position: Position) -> Option<Entry> {
        Entry::try_from_slice(self.find_entry_bytes(position)?).ok()
    }

    pub fn get_entry(&self, position: Position) -> Entry {
        self.find_entry(position).expect("the position is that of an entry that decoded before")
    }

    /// Returns `summarize` of every entry, one vector per block.
    pub fn map_entries<T: Send>(
        &self,
        workers: Workers,
        summarize: impl Fn(Position, &EntrySummary) -> T + Sync + Send,
    ) -> Vec<Vec<T>> {
        let indexes: Vec<_> = (0..self.blocks.len() as BlockIndex).collect();
        workers.map(&indexes, |&block| {
            let summaries = (0..).zip(&self.get_block(block).summaries);
            summaries.map(|(index, summary)| summarize(Position { block, index }, summary)).collect()
        })
    }

    pub fn describe_entry(&self, position: Position) -> String {
        format!("{}, entry {:5}", self.get_block(position.block).describe(), position.index)
    }
}
