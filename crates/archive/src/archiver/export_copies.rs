//! Copies a shard's large exports while their destinations stage them, so that little is left when a commit needs one.
//!
//! The root of a bucket is known only after the last chunk. So the chunks that f+1 exporters list are stored under a key of
//! the move, and `BucketCopies` later links those that match the certified manifest. It copies whatever this has missed.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use mojave_types::checkpoint::ChunkInfo;
use mojave_types::inputs::{InputReply, InputRequest};
use mojave_types::{MoveId, ShardId, ValidatorId, hash_value};

use super::input_client::InputClient;
use super::row_download::{RowDownload, RowDownloader};
use super::shard::ShardContext;
use crate::inputs::ArchivedInputs;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A step stores this many chunks, and only then can they be linked.
const MAX_STEP_CHUNK_COUNT: usize = 256;
const ABSENCE_TIMEOUT: Duration = Duration::from_secs(3);
/// An export that is no longer listed can be linked for this long, and is then deleted with the other old inputs.
const LINK_TIMEOUT: Duration = Duration::from_secs(600);

pub struct ExportCopies {
    context: Arc<ShardContext>,
    downloader: RowDownloader,
}

impl ExportCopies {
    pub fn new(context: Arc<ShardContext>, client: Arc<InputClient>) -> Self {
        Self { context, downloader: RowDownloader::new(client) }
    }

    /// Returns the exports that f+1 members list.
    fn list_exports(&self) -> Vec<(MoveId, ShardId)> {
        let mut exports = Vec::new();
        for reply in self.downloader.client.collect_replies(InputRequest::ListExports).into_values() {
            if let InputReply::Exports(list) = reply {
                exports.extend(std::collections::BTreeSet::from_iter(list));
            }
        }
        exports.sort_unstable();
        let min_count = self.context.get_network().committee_size.weak_quorum();
        exports
            .chunk_by(PartialEq::eq)
            .filter(|equal| equal.len() >= min_count)
            .map(|equal| equal[0])
            .collect()
    }

    /// Returns the entries from `first_index` on that f+1 members list, and the members that list all of those.
    fn fetch_entries(&self, id: MoveId, first_index: usize) -> (Vec<ChunkInfo>, Vec<ValidatorId>) {
        let request = InputRequest::GetExportEntries { id, first_index: first_index as u32 };
        let extract_list = |(from, reply)| match reply {
            InputReply::ExportEntries(entries) => Some((from, entries)),
            _ => None,
        };
        let mut lists = Vec::from_iter(
            self.downloader.client.collect_replies(request).into_iter().filter_map(extract_list),
        );
        let (min_count, mut entries) = (self.context.get_network().committee_size.weak_quorum(), Vec::new());
        for index in 0..MAX_STEP_CHUNK_COUNT {
            let listed = || lists.iter().filter_map(|(_, list)| list.get(index));
            let is_confirmed =
                |entry: &&ChunkInfo| listed().filter(|other| other == entry).count() >= min_count;
            let Some(entry) = listed().find(is_confirmed).cloned() else { break };
            lists.retain(|(_, list)| list.get(index) == Some(&entry));
            entries.push(entry);
        }
        (entries, lists.into_iter().map(|(from, _)| from).collect())
    }

    /// Stores the next chunks of an export, and returns whether there were any.
    fn copy_next_chunks(&self, id: MoveId, destination: ShardId) -> Result<bool> {
        let (generation, progress) =
            (self.context.get_network().get_generation(), &self.context.input_progress);
        let key = hash_value("mojave/export:", &(generation as u64, self.context.shard, id));
        let (first_index, height) = {
            let mut inputs = progress.lock_shard(destination);
            let (listed_at, digests) = inputs.exports.entry(key).or_insert((Instant::now(), Vec::new()));
            *listed_at = Instant::now();
            (digests.len(), inputs.stored_height)
        };
        let (entries, holders) = self.fetch_entries(id, first_index);
        if entries.is_empty() {
            return Ok(false);
        }
        let inputs = ArchivedInputs::new(&self.context.archive, destination);
        if first_index == 0 {
            inputs.record_row_use((generation, height), key)?;
        }
        let download = RowDownload::new(&self.downloader, key, (&holders, holders.len()), ABSENCE_TIMEOUT);
        let is_complete = download.copy_chunks(&inputs, (first_index, &entries), |index| {
            InputRequest::GetExportChunk { id, index }
        })?;
        if let Some((_, digests)) = progress.lock_shard(destination).exports.get_mut(&key)
            && is_complete
            && digests.len() == first_index
        {
            digests.extend(entries.iter().map(|entry| entry.digest));
        }
        Ok(is_complete)
    }

    pub fn run_round(&mut self) -> Result<()> {
        self.context.lock_inputs().exports.retain(|_, (listed_at, _)| listed_at.elapsed() < LINK_TIMEOUT);
        let mut has_progress = false;
        for (id, destination) in self.list_exports() {
            // The archiver starts again once it learns of an added shard. Before protocol 5, no commit needs a bucket.
            if destination.index() < self.context.get_network().shards().count()
                && self.context.input_progress.lock_shard(destination).is_following
                && !self.context.has_contradiction()
            {
                has_progress |= self.copy_next_chunks(id, destination)?;
            }
        }
        std::thread::sleep(if has_progress { Duration::ZERO } else { POLL_INTERVAL });
        Ok(())
    }
}
