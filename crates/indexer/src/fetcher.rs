//! Downloads one shard's blocks, and checks that the ledger still has the chain that is indexed.

use std::sync::mpsc::SyncSender;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use mojave_client::{Client, ClientError};
use mojave_crypto::Digest;
use mojave_types::{Answer, BlockHeader, CONTROL_SHARD, CertifiedBlock, Height, Query, ShardId};

use crate::sequencer::PreparedBlock;
use crate::{Gap, IndexError};

const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Provides verified blocks.
pub trait BlockSource: Send + Sync + 'static {
    /// Waits for block `first_height` and returns it with any number of its successors.
    fn fetch_blocks(&self, shard: ShardId, first_height: Height) -> Result<Vec<CertifiedBlock>, ClientError>;

    /// Returns the last height with an entry if `shard` has retired.
    fn find_last_height(&self, _shard: ShardId) -> Option<Height> {
        None
    }

    /// Returns a header that is at least as high as every block certified before the call, if a quorum answers.
    fn fetch_newest_header(&self, shard: ShardId) -> Option<BlockHeader>;
}

impl BlockSource for Client {
    fn find_last_height(&self, shard: ShardId) -> Option<Height> {
        self.network().find_retirement(shard).map(|retirement| retirement.height)
    }

    fn fetch_blocks(&self, shard: ShardId, first_height: Height) -> Result<Vec<CertifiedBlock>, ClientError> {
        self.get_blocks(shard, first_height).wait()
    }

    fn fetch_newest_header(&self, shard: ShardId) -> Option<BlockHeader> {
        let answer = self.read_shard(shard, Query::Header).wait().ok()?.answer;
        if let Answer::Header(header) = answer { Some(*header) } else { None }
    }
}

/// The newest block that is indexed or queued for the index.
#[derive(Clone, Copy)]
pub(crate) struct ChainTip {
    pub height: Height,
    pub ledger_time_ms: u64,
    /// Unknown for a block that release 0.1.0 indexed, which its time then identifies.
    pub hash: Option<Digest>,
    /// Whether `height` is the end of a gap, so that nothing is known about its block.
    pub is_skipped: bool,
}

impl ChainTip {
    fn is_contradicted_by(&self, header: &BlockHeader) -> bool {
        // The parent of block 1 is a network id, which in a copy is that of its source.
        if self.is_skipped || self.height == Height(0) {
            return false;
        }
        if header.height == self.height + 1 {
            return self.hash.is_some_and(|hash| hash != header.parent);
        }
        let is_other_block = || match self.hash {
            Some(hash) => hash != header.compute_hash(),
            None => header.ledger_time_ms != self.ledger_time_ms,
        };
        header.height == self.height && is_other_block()
    }
}

pub(crate) type Page = Result<Vec<PreparedBlock>, IndexError>;

pub(crate) struct ShardFetcher {
    source: Arc<dyn BlockSource>,
    shard: ShardId,
    tip: Mutex<ChainTip>,
}

impl ShardFetcher {
    pub fn new(source: Arc<dyn BlockSource>, shard: ShardId, tip: ChainTip) -> Self {
        Self { source, shard, tip: Mutex::new(tip) }
    }

    fn lock_tip(&self) -> MutexGuard<'_, ChainTip> {
        self.tip.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn is_complete(&self) -> bool {
        self.source.find_last_height(self.shard).is_some_and(|height| height <= self.lock_tip().height)
    }

    /// Detects a ledger that was restored to an earlier height, from which no next block would arrive for long.
    pub fn check_ledger(&self) -> Result<(), IndexError> {
        if self.is_complete() {
            return Ok(());
        }
        let tip = *self.lock_tip();
        match self.source.fetch_newest_header(self.shard) {
            Some(header) if header.height < tip.height || tip.is_contradicted_by(&header) => {
                Err(IndexError::BrokenChain { shard: self.shard, height: tip.height })
            }
            _ => Ok(()),
        }
    }

    fn extend_chain(&self, blocks: Vec<CertifiedBlock>) -> Page {
        let mut tip = self.lock_tip();
        let mut page = Vec::new();
        for block in blocks {
            let header = &block.certificate.header;
            if tip.is_contradicted_by(header) {
                return Err(IndexError::BrokenChain { shard: self.shard, height: tip.height });
            }
            let is_new = header.height > tip.height;
            *tip = ChainTip {
                height: header.height,
                ledger_time_ms: header.ledger_time_ms,
                hash: Some(header.compute_hash()),
                is_skipped: false,
            };
            page.extend(is_new.then(|| PreparedBlock::new(block)));
        }
        Ok(page)
    }

    /// Sends pages until the receiver is dropped or an error occurs. A gap is sent after the blocks before it.
    pub fn fetch_pages(&self, sender: &SyncSender<Page>) -> Result<(), IndexError> {
        let (shard, tip) = (self.shard, *self.lock_tip());
        let mut height = tip.height + u64::from(tip.hash.is_some() || tip.is_skipped);
        loop {
            let result = match self.is_complete() {
                true => {
                    std::thread::sleep(RETRY_DELAY);
                    Ok(Vec::new())
                }
                false => self.source.fetch_blocks(shard, height),
            };
            let page = match result {
                Ok(blocks) => {
                    height += blocks.len() as u64;
                    self.extend_chain(blocks)?
                }
                // An idle shard has no new block. The empty page detects a stopped sequencer.
                Err(ClientError::Timeout { .. }) => Vec::new(),
                Err(ClientError::Unreachable { .. }) => {
                    tracing::warn!(%shard, %height, "no validator has answered; retrying");
                    Vec::new()
                }
                // Any other shard may have missed the proposal that has given the credential's issuer its role.
                Err(error @ ClientError::CredentialRefused(_)) if shard != CONTROL_SHARD => {
                    tracing::warn!(%shard, %height, "{error}; retrying");
                    std::thread::sleep(RETRY_DELAY);
                    Vec::new()
                }
                Err(ClientError::BlocksUnavailable { .. }) if height == tip.height => {
                    tracing::warn!(%shard, %height, "cannot compare the newest indexed block: no validator has it");
                    height += 1;
                    continue;
                }
                Err(ClientError::BlocksUnavailable { next_height, .. }) => {
                    let last_height = next_height.map_or(height, |next| next.saturating_sub(1).max(height));
                    let gap = Gap { shard, first_height: height, last_height };
                    drop(sender.send(Err(IndexError::MissingBlocks(gap))));
                    return Ok(());
                }
                Err(error) => return Err(IndexError::Source(error)),
            };
            if sender.send(Ok(page)).is_err() {
                return Ok(());
            }
        }
    }
}
