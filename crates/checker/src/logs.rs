//! Verifies certificates and hash chains, and indexes the headers of all shards.

use std::borrow::Cow;
use std::io;
use std::sync::Mutex;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::{BatchVerifier, Digest};
use mojave_types::{BlockHeader, Certificate, Height, Network, ProofError, ShardEvent, ShardId, encode};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::CheckInput;
use crate::mesh::Mesh;
use crate::report::{Findings, ViolationKind};
use crate::workers::{batch_frames, lock, run_tasks};

/// An index of [`Logs::blocks`].
pub type BlockIndex = u32;

/// Identifies an entry. The entries of one bucket were executed in this order, since it has one owner per epoch.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Position {
    pub block: BlockIndex,
    pub index: u32,
}

/// The start of an encoded `CertifiedBlock`. Its entries follow.
#[derive(BorshDeserialize)]
pub struct BlockPrefix {
    pub certificate: Certificate,
    pub events: Vec<ShardEvent>,
    pub entry_count: u32,
}

/// Identifies one copy of a block in the input.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Origin {
    machine: u32,
    frame_index: u32,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Block {
    pub header: BlockHeader,
    pub hash: Digest,
    pub events: Vec<ShardEvent>,
    pub entry_count: u32,
    /// `None` at height 0.
    pub origin: Option<Origin>,
    /// The height and hash of the descendant whose signatures certify this block, if it has none of its own.
    signed_descendant: Option<Box<(Height, Digest)>>,
}

impl Origin {
    pub fn new(mesh: &Mesh, frame_index: u32) -> Self {
        Self { machine: mesh.get_index() as u32, frame_index }
    }
}

/// Returns the location as text that sorts by height.
pub fn describe_header(header: &BlockHeader) -> String {
    format!("height {:6} of shard {}", header.height, header.shard)
}

impl Block {
    pub fn describe(&self) -> String {
        describe_header(&self.header)
    }
}

pub struct Logs {
    /// Sorted by epoch, shard and height. Each shard has an empty block at height 0 for its genesis state.
    pub blocks: Vec<Block>,
    /// Indexed by shard and height.
    pub chains: Vec<Vec<BlockIndex>>,
}

/// Returns the randomness for batch verification. It is fixed so that a check is reproducible; the signatures
/// under test are not crafted against the checker.
pub fn create_verification_rng() -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(0)
}

/// A restore by execution renumbers the epochs, and changes nothing else. So the check uses only their indexes.
pub fn remove_generation(header: BlockHeader) -> BlockHeader {
    BlockHeader { epoch: header.epoch.move_to_generation(0), ..header }
}

/// The first block after such a restore announces the new number.
fn remove_restore_marker(
    network: &Network,
    header: &BlockHeader,
    mut events: Vec<ShardEvent>,
) -> Vec<ShardEvent> {
    let restore =
        header.epoch.get_generation().checked_sub(1).and_then(|index| network.genesis.restores.get(index));
    let cut_height = restore.and_then(|restore| restore.heights.get(header.shard.index()));
    if cut_height.is_some_and(|height| height.saturating_add(1) == header.height) {
        events.retain(|event| *event != ShardEvent::EpochStarted { moves: Vec::new() });
    }
    events
}

fn verify_certificates(
    network: &Network,
    mesh: &Mesh,
    frames: &[(u32, Cow<[u8]>)],
    findings: &Findings,
) -> Vec<Block> {
    let report = |block: &Block, error: ProofError| {
        findings.add(ViolationKind::InvalidCertificate, format!("{}: {error}", block.describe()));
    };
    let mut verifier = BatchVerifier::default();
    let mut blocks = Vec::new();
    for (frame_index, bytes) in frames {
        match BlockPrefix::deserialize(&mut &bytes[..]) {
            Err(error) => {
                findings.add(ViolationKind::MalformedInput, format!("a block does not decode: {error}"))
            }
            Ok(BlockPrefix { certificate, events, entry_count }) => {
                let result = certificate.prepare_verification(network, &mut verifier);
                let descendant = certificate.descendants.last();
                let block = Block {
                    hash: certificate.header.compute_hash(),
                    signed_descendant: descendant.map(|last| Box::new((last.height, last.compute_hash()))),
                    events: remove_restore_marker(network, &certificate.header, events),
                    header: remove_generation(certificate.header),
                    entry_count,
                    origin: Some(Origin::new(mesh, *frame_index)),
                };
                result.unwrap_or_else(|error| report(&block, error));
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

/// The first scan of the blocks. It returns those of all machines, without their entries, in any order.
pub fn scan_headers(
    network: &Network,
    input: &dyn CheckInput,
    mesh: &Mesh,
    thread_count: usize,
    findings: &Findings,
) -> io::Result<Vec<Block>> {
    let blocks = Mutex::new(Vec::new());
    let receive =
        |_, message: Vec<u8>| Vec::try_from_slice(&message).map(|new: Vec<Block>| lock(&blocks).extend(new));
    mesh.exchange(receive, |outbox| {
        run_tasks(thread_count, batch_frames(input.open_blocks()), |batches| {
            for batch in batches {
                outbox.broadcast(&encode(&verify_certificates(
                    network,
                    mesh,
                    &batch.decompress()?,
                    findings,
                )))?;
            }
            Ok(())
        })
    })?;
    Ok(std::mem::take(&mut lock(&blocks)))
}

/// Checks that `block` follows `previous`, the block before it in the order of shard and height.
fn find_chain_violation(
    network: &Network,
    previous: &Block,
    block: &Block,
) -> Option<(ViolationKind, String)> {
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
    } else if !(matches!(header.epoch.0.checked_sub(parent.epoch.0), Some(0 | 1))
        || network.is_added_shard(header.shard) && parent.epoch.0 == 0)
    {
        Some((ViolationKind::InvalidMove, format!("epoch {} follows epoch {}", header.epoch, parent.epoch)))
    } else {
        None
    }
}

impl Logs {
    /// Returns `None` unless the blocks of each shard form one chain from genesis.
    pub fn verify(network: &Network, mut blocks: Vec<Block>, findings: &Findings) -> Option<Self> {
        let ledger_time_ms = network.genesis.created_at_ms;
        let create_genesis = |shard| Block {
            header: BlockHeader { shard, ledger_time_ms, ..BlockHeader::default() },
            hash: network.id,
            ..Block::default()
        };
        blocks.extend(network.shards().map(create_genesis));
        let descendants: Vec<_> = (blocks.iter())
            .filter_map(|block| Some((block.header.shard, *block.signed_descendant.as_deref()?)))
            .collect();
        blocks.sort_unstable_by_key(|block| {
            (block.header.shard, block.header.height, block.hash, block.origin)
        });
        blocks.dedup_by_key(|block| (block.header.shard, block.hash));

        let mut is_chain = true;
        for pair in blocks.windows(2) {
            if let Some((kind, message)) = find_chain_violation(network, &pair[0], &pair[1]) {
                findings.add(kind, format!("{}: {message}", pair[1].describe()));
                is_chain = false;
            }
        }
        if !is_chain {
            return None;
        }
        blocks.sort_unstable_by_key(|block| (block.header.epoch, block.header.shard, block.header.height));
        let mut chains = vec![Vec::new(); network.shard_count()];
        for (index, block) in blocks.iter().enumerate() {
            chains[block.header.shard.index()].push(index as BlockIndex);
        }
        let logs = Self { blocks, chains };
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

    pub fn get_block(&self, index: BlockIndex) -> &Block {
        &self.blocks[index as usize]
    }

    pub fn get_header(&self, index: BlockIndex) -> &BlockHeader {
        &self.get_block(index).header
    }

    pub fn describe_entry(&self, position: Position) -> String {
        format!("{}, entry {:5}", self.get_block(position.block).describe(), position.index)
    }
}
