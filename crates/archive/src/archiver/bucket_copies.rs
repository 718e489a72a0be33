//! Stores the staged buckets that a shard's commits need, several at once.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Result, anyhow};
use mojave_crypto::Digest;
use mojave_types::Height;
use mojave_types::checkpoint::ChunkInfo;

use super::input_client::InputClient;
use super::row_download::{RowDownload, RowDownloader};
use super::shard::ShardContext;
use crate::input_check::InputCheck;
use crate::inputs::ArchivedInputs;

const WAIT_STEP: Duration = Duration::from_millis(10);
const IDLE_WAIT_STEP: Duration = Duration::from_millis(50);
const MAX_COPY_COUNT: usize = 64;
/// A validator that has a bucket sends any part of it at once, unless it is busy.
const ABSENCE_TIMEOUT: Duration = Duration::from_secs(3);

pub struct BucketCopies {
    context: Arc<ShardContext>,
    downloader: Arc<RowDownloader>,
    copies: BTreeMap<Digest, JoinHandle<Result<()>>>,
}

/// Stores the bucket `root` for the blocks up to `height`. If validators have released it, it asks for a checkpoint.
fn store_bucket(
    context: &ShardContext,
    downloader: &RowDownloader,
    root: Digest,
    height: Height,
) -> Result<()> {
    let inputs = ArchivedInputs::new(&context.archive, context.shard);
    let use_id = (context.get_network().get_generation(), height);
    inputs.record_row_use(use_id, root)?;
    let (was_stored, linked_key) = {
        let progress = context.lock_inputs();
        (progress.stored_buckets.contains_key(&root), progress.linked_exports.get(&root).copied())
    };
    linked_key.filter(|_| was_stored).map(|key| inputs.record_row_use(use_id, key)).transpose()?;
    // Another archiver may have deleted them before this use was recorded.
    let was_stored = was_stored && InputCheck::new(&context.archive, context.shard).has_rows(root)?;
    let link_chunks = |chunks: &[ChunkInfo]| {
        let Some((key, chunk_count)) = context.lock_inputs().link_export(root, chunks) else { return Ok(0) };
        inputs.link_export(use_id, root, key).map(|stored_count| stored_count.min(chunk_count))
    };
    let download = RowDownload::new(downloader, root, (&[], usize::MAX), ABSENCE_TIMEOUT);
    if was_stored || download.copy_rows(&inputs, link_chunks)?.is_some() {
        context.lock_inputs().record_stored_bucket(root, height);
        return Ok(());
    }
    tracing::warn!(%root, %height, "no validator has sent a staged bucket; storing a checkpoint instead");
    let mut progress = context.lock_inputs();
    let gap_height = progress.accepted_height;
    progress.record_gap(gap_height);
    progress.pending_buckets.remove(&root);
    Ok(())
}

impl BucketCopies {
    pub fn new(context: Arc<ShardContext>, client: Arc<InputClient>) -> Self {
        Self { context, downloader: Arc::new(RowDownloader::new(client)), copies: BTreeMap::new() }
    }

    pub fn run_round(&mut self) -> Result<()> {
        for (_, copy) in self.copies.extract_if(.., |_, copy| copy.is_finished()) {
            copy.join().map_err(|_| anyhow!("the copy of a bucket has panicked"))??;
        }
        let mut buckets = {
            let inputs = self.context.lock_inputs();
            let is_startable =
                |root: &Digest| !self.copies.contains_key(root) && inputs.deleted_root != Some(*root);
            let startable = inputs.pending_buckets.iter().filter(|(root, _)| is_startable(root));
            Vec::from_iter(startable.map(|(root, heights)| (*heights.start(), *heights.end(), *root)))
        };
        buckets.sort_unstable();
        for (_, height, root) in buckets.into_iter().take(MAX_COPY_COUNT - self.copies.len()) {
            let (context, downloader, span) =
                (self.context.clone(), self.downloader.clone(), tracing::Span::current());
            let store = move || span.in_scope(|| store_bucket(&context, &downloader, root, height));
            self.copies.insert(root, std::thread::Builder::new().name("bucket".into()).spawn(store)?);
        }
        std::thread::sleep(if self.copies.is_empty() { IDLE_WAIT_STEP } else { WAIT_STEP });
        Ok(())
    }
}
