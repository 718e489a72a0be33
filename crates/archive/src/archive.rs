//! The archive as its readers see it.

use std::sync::{Arc, Mutex, PoisonError};

use anyhow::{Context, Result, ensure};
use mojave_crypto::Digest;
use mojave_network::Clock;
use mojave_types::archive::{ArchiveError, ArchiveReader, ConfirmedBlocks};
use mojave_types::volume::{ProvenPages, VolumeKey};
use mojave_types::{AuthenticatedClient, CertifiedBlock, Height, Network, RateLimiter, ShardId, decode};
use object_store::PutMode;

use crate::objects::{ArchiveLocation, Objects};
use crate::segments::Segments;
use crate::volumes::ArchivedVolume;

/// An empty object. It tells an archive that lacks a block from a wrong or unmounted location.
const MARKER_NAME: &str = "format-1";
const MAX_LOG_LINES_PER_S: u64 = 1;

pub struct Archive {
    pub(crate) objects: Objects,
    location: ArchiveLocation,
    clock: Clock,
    log_limiter: Mutex<RateLimiter>,
}

/// Decodes `encoded_blocks`, and checks their certificates, their contents and that they are a chain from `first_height`.
pub(crate) fn verify_blocks(
    network: &Network,
    shard: ShardId,
    first_height: Height,
    encoded_blocks: &[Vec<u8>],
) -> Result<Vec<CertifiedBlock>> {
    let mut parent = None;
    let verify_block = |(offset, bytes): (usize, &Vec<u8>)| {
        let (block, height) = (decode::<CertifiedBlock>(bytes)?, first_height + offset as u64);
        block.verify(network, &mut rand::rng())?;
        let header = &block.certificate.header;
        let is_linked = parent.replace(header.compute_hash()).is_none_or(|hash| hash == header.parent);
        ensure!(
            is_linked && (header.shard, header.height) == (shard, height),
            "expected block {height} of shard {shard}, got one of another height or chain"
        );
        Ok(block)
    };
    encoded_blocks.iter().enumerate().map(verify_block).collect()
}

impl Archive {
    /// It sends no request, so it succeeds while the storage is down.
    pub fn open(location: &ArchiveLocation, network: Arc<Network>) -> Result<Self> {
        Ok(Self {
            objects: Objects::open(location, network)
                .with_context(|| format!("cannot open the archive {location}"))?,
            location: location.clone(),
            clock: Clock::new(),
            log_limiter: Mutex::new(RateLimiter::new(MAX_LOG_LINES_PER_S, 1)),
        })
    }

    /// Returns blocks from `first_height` that verify against genesis, or none if the archive lacks that height.
    pub fn read_verified_blocks(
        &self,
        shard: ShardId,
        first_height: Height,
    ) -> Result<Vec<CertifiedBlock>, ArchiveError> {
        let blocks = self.read_blocks(shard, first_height)?.map(|segment| segment.blocks).unwrap_or_default();
        self.report_error(verify_blocks(&self.objects.network, shard, first_height, &blocks))
    }

    pub(crate) fn get_segments(&self, shard: ShardId) -> Segments<'_> {
        Segments { objects: &self.objects, shard }
    }

    pub(crate) fn get_volume(&self, root: Digest) -> ArchivedVolume<'_> {
        ArchivedVolume { objects: &self.objects, root }
    }

    pub(crate) fn write_marker(&self) -> Result<()> {
        self.objects.write(MARKER_NAME, Default::default(), PutMode::Create).map(drop)
    }

    fn require_marker(&self) -> Result<()> {
        self.objects
            .read(MARKER_NAME, None)?
            .map(drop)
            .context("no archiver of this network has written to it")
    }

    fn report_error<T>(&self, result: Result<T>) -> Result<T, ArchiveError> {
        result.map_err(|error| {
            let error = ArchiveError(format!("archive {}: {error:#}", self.location));
            if self.log_limiter.lock().unwrap_or_else(PoisonError::into_inner).try_spend(1, self.clock.now())
            {
                tracing::warn!("{error}");
            }
            error
        })
    }
}

impl ArchiveReader for Archive {
    fn read_segment(
        &self,
        shard: ShardId,
        first_height: Height,
    ) -> Result<Option<ConfirmedBlocks>, ArchiveError> {
        self.report_error(self.get_segments(shard).read_segment(first_height))
    }

    fn read_blocks(
        &self,
        shard: ShardId,
        first_height: Height,
    ) -> Result<Option<ConfirmedBlocks>, ArchiveError> {
        self.report_error(self.get_segments(shard).read_blocks(first_height))
    }

    fn find_next_segment(&self, shard: ShardId, height: Height) -> Result<Option<Height>, ArchiveError> {
        self.report_error(
            self.require_marker().and_then(|()| self.get_segments(shard).find_next_start(height)),
        )
    }

    fn check_volume(
        &self,
        root: &Digest,
        reads_contents: bool,
    ) -> Result<Option<AuthenticatedClient>, ArchiveError> {
        self.report_error(self.get_volume(*root).check(reads_contents))
    }

    fn read_nodes(&self, root: &Digest, key: VolumeKey) -> Result<Vec<ProvenPages>, ArchiveError> {
        self.report_error(self.get_volume(*root).read_nodes(key))
    }
}
