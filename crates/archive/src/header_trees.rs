//! The Merkle tree of each shard's headers, which the archiver stores at regular heights.
//!
//! The stored trees follow from the segments. With them, a restore and a path read a few hundred blocks instead of all.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use borsh::BorshDeserialize;
use mojave_crypto::Digest;
use mojave_types::{BlockHeader, ClientCredential, HeaderPath, HeaderTree, Height, ShardId};

use crate::archive::Archive;
use crate::confirmation::{decode_confirmed, encode_confirmed};
use crate::objects::{OfflineObject, ignore_damage};

/// A tree is stored at each height that precedes a multiple of this power of two.
const INTERVAL_BLOCKS: u64 = 256;
/// The heights of one directory.
const GROUP_BLOCKS: u64 = 1_000_000;
/// A path does without this many consecutive trees. Validators build paths for any client, so their reads need a bound.
const MAX_REBUILT_TREE_COUNT: usize = 8;
/// The archiver lists the newest directory and a random one this often, and stores the missing trees again.
const REPAIR_INTERVAL: Duration = Duration::from_secs(300);
const MAX_OBJECT_BYTES: u64 = 1 << 16;
/// How long the archiver waits for the repair of a gap, before it starts a new tree after it.
const GAP_TIMEOUT: Duration = Duration::from_secs(600);

/// Returns the heights up to `height` at which a tree may be stored, in descending order.
fn iter_stored_heights(height: Height) -> impl Iterator<Item = Height> {
    (1..=height.0.saturating_add(1) / INTERVAL_BLOCKS).rev().map(|index| Height(index * INTERVAL_BLOCKS - 1))
}

fn get_group_directory(shard: ShardId, group: u64) -> String {
    format!("headers/{}/{group:06}", shard.0)
}

impl Archive {
    fn get_tree_name(&self, shard: ShardId, height: Height) -> String {
        format!("{:012}-{}", height.0, self.objects.network.find_generation(shard, height))
    }

    fn get_tree_directory(&self, shard: ShardId, height: Height) -> String {
        format!(
            "{}/{}",
            get_group_directory(shard, height.0 / GROUP_BLOCKS),
            self.get_tree_name(shard, height)
        )
    }

    /// Returns the first height in the tree of the newest restore, or 0.
    fn get_first_kept_height(&self, shard: ShardId) -> Height {
        let restore = self.objects.network.genesis.restores.last();
        let manifest = restore.and_then(|restore| restore.manifest.get(shard.index()));
        manifest.map_or(Height(0), |manifest| manifest.kept_headers.first_height)
    }

    /// Archivers may have stored several, which start after different gaps. It prefers the start of the newest restore's tree,
    /// and otherwise the earliest start after that.
    fn read_stored_tree(&self, shard: ShardId, height: Height) -> Result<Option<HeaderTree>> {
        let (network, directory) = (&self.objects.network, self.get_tree_directory(shard, height));
        let mut trees: Vec<HeaderTree> = Vec::new();
        for digest in self.objects.list_objects(&directory, |name, _| name.parse::<Digest>().ok())? {
            let bytes = ignore_damage(self.objects.read(&format!("{directory}/{digest}"), MAX_OBJECT_BYTES))?;
            let confirmed = bytes.and_then(|bytes| decode_confirmed(network, &directory, &bytes));
            trees.extend(confirmed.map(|confirmed| confirmed.value));
        }
        let first_kept_height = self.get_first_kept_height(shard);
        Ok(trees
            .into_iter()
            .max_by_key(|tree| (tree.first_height >= first_kept_height, Reverse(tree.first_height))))
    }

    /// Returns the last stored tree up to `height`, or the empty one.
    fn find_stored_tree(&self, shard: ShardId, height: Height) -> Result<HeaderTree> {
        let mut trees = iter_stored_heights(height).map(|height| self.read_stored_tree(shard, height));
        trees.find_map(Result::transpose).unwrap_or(Ok(HeaderTree::default()))
    }

    /// Returns consecutive headers from `height`, or none if that block is missing or damaged. They are not verified.
    pub(crate) fn read_headers(&self, shard: ShardId, height: Height) -> Result<Vec<BlockHeader>> {
        if let Some(block) = self.uncertified_blocks.get(&(shard, height)) {
            return Ok(vec![block.certificate.header.clone()]);
        }
        let segment = ignore_damage(self.get_segments(shard).read_blocks(height, &|_| true))?;
        let blocks = self
            .confirm_absence(Ok(segment), Option::is_none)?
            .into_iter()
            .flat_map(|segment| segment.blocks);
        let headers = blocks.map_while(|block| BlockHeader::deserialize(&mut block.as_slice()).ok());
        Ok(headers
            .zip(height.0..)
            .map_while(|(header, height)| (header.height.0 == height).then_some(header))
            .collect())
    }

    /// Returns the height and the parent of the next header of `tree`. An empty one starts where that of the newest restore does.
    fn get_next_link(&self, shard: ShardId, tree: &HeaderTree) -> (Height, Option<Digest>) {
        match tree.last.height {
            Height(0) => (self.get_first_kept_height(shard).max(Height(1)), None),
            height => (height + 1, Some(tree.last.header_hash)),
        }
    }

    /// Appends the archived headers up to `last_height`, and passes each result to `observe`. Returns false at a block that is
    /// missing, damaged, offline or of another chain.
    fn extend_tree(
        &self,
        (shard, last_height): (ShardId, Height),
        tree: &mut HeaderTree,
        mut observe: impl FnMut(&HeaderTree) -> Result<()>,
    ) -> Result<bool> {
        let mut headers = Vec::new().into_iter();
        while tree.last.height < last_height {
            let (height, parent) = self.get_next_link(shard, tree);
            if headers.len() == 0 {
                headers = self.read_online_headers(shard, height)?.into_iter();
            }
            let header = headers.next().filter(|header| parent.is_none_or(|parent| parent == header.parent));
            let Some(header) = header else { return Ok(false) };
            tree.push(&header);
            observe(tree)?;
        }
        Ok(true)
    }

    fn read_online_headers(&self, shard: ShardId, height: Height) -> Result<Vec<BlockHeader>> {
        match self.read_headers(shard, height) {
            Err(error) if error.is::<OfflineObject>() => Ok(Vec::new()),
            result => result,
        }
    }

    /// If `tree` starts after a gap whose last block has returned, returns the stored tree before that.
    fn find_tree_before_repaired_gap(&self, shard: ShardId, tree: &HeaderTree) -> Result<Option<HeaderTree>> {
        let first_kept_height = self.get_first_kept_height(shard);
        if tree.first_height <= first_kept_height.max(Height(1))
            || self.read_online_headers(shard, tree.first_height - 1)?.is_empty()
        {
            return Ok(None);
        }
        let earlier = self.find_stored_tree(shard, tree.first_height - 1)?;
        Ok(Some(if earlier.first_height < first_kept_height { HeaderTree::default() } else { earlier }))
    }

    /// Returns the tree of the longest known hash chain that ends with `newest_headers`, which are consecutive and need not be
    /// archived.
    pub fn build_header_tree(&self, newest_headers: &[BlockHeader]) -> Result<HeaderTree> {
        let mut tree = self.continue_stored_tree(newest_headers)?;
        let BlockHeader { shard, height: first_new_height, .. } = newest_headers[0];
        while let Some(mut earlier) = self.find_tree_before_repaired_gap(shard, &tree)?
            && self.extend_tree((shard, first_new_height.saturating_sub(1)), &mut earlier, |_| Ok(()))?
        {
            let end_height = earlier.last.height;
            newest_headers
                .iter()
                .filter(|header| header.height > end_height)
                .for_each(|header| earlier.push(header));
            if earlier.first_height >= tree.first_height || earlier.last.header_hash != tree.last.header_hash
            {
                break;
            }
            tree = earlier;
        }
        Ok(tree)
    }

    fn continue_stored_tree(&self, newest_headers: &[BlockHeader]) -> Result<HeaderTree> {
        let BlockHeader { shard, height: end_height, .. } =
            *newest_headers.first().context("no header is given")?;
        // Older segments may be offline, so it starts at the newest tree that is of this chain.
        let is_on_chain = |tree: &HeaderTree| {
            *tree == HeaderTree::default() || {
                let header = tree
                    .last
                    .height
                    .0
                    .checked_sub(end_height.0)
                    .and_then(|index| newest_headers.get(index as usize));
                header.is_none_or(|header| header.compute_hash() == tree.last.header_hash)
            }
        };
        let mut tree = self.find_stored_tree(shard, end_height + (newest_headers.len() as u64 - 1))?;
        while !is_on_chain(&tree) {
            tree = self.find_stored_tree(shard, tree.last.height.saturating_sub(1))?;
        }
        let stored_height = tree.last.height;
        let mut next_height = tree.last.height + 1;
        while next_height < end_height {
            let headers = self.read_headers(shard, next_height)?;
            headers
                .iter()
                .take_while(|header| header.height < end_height)
                .for_each(|header| tree.push(header));
            next_height = match headers.last() {
                Some(header) => header.height + 1,
                None => {
                    let uncertified =
                        self.uncertified_blocks.range((shard, next_height)..(shard, end_height));
                    let starts = uncertified.map(|((_, height), _)| *height).take(1);
                    starts
                        .chain(self.get_segments(shard).find_next_start(next_height)?)
                        .min()
                        .unwrap_or(end_height)
                }
            };
        }
        let is_new = |header: &&BlockHeader| header.height > stored_height || stored_height == Height(0);
        newest_headers.iter().filter(is_new).for_each(|header| tree.push(header));
        Ok(tree)
    }

    pub(crate) fn build_header_path(&self, shard: ShardId, height: Height) -> Result<Option<HeaderPath>> {
        let Some(kept) = self.objects.network.find_kept_headers(shard, height) else { return Ok(None) };
        let (mut tree, mut headers) = (HeaderTree::default(), Vec::new().into_iter());
        let path = kept.build_path(height, |height| {
            let is_useful = |stored: &Height| *stored >= kept.first_height && *stored > tree.last.height;
            let stored_heights = Vec::from_iter(
                iter_stored_heights(height).take_while(is_useful).take(MAX_REBUILT_TREE_COUNT + 1),
            );
            let read_tree = |height: &Height| {
                let result = self.read_stored_tree(shard, *height);
                result
                    .map(|stored| stored.filter(|stored| stored.first_height == kept.first_height))
                    .transpose()
            };
            match stored_heights.iter().find_map(read_tree).transpose()? {
                Some(stored) => (tree, headers) = (stored, Default::default()),
                None => ensure!(
                    stored_heights.len() <= MAX_REBUILT_TREE_COUNT,
                    "the archiver has not stored the tree of block {} yet",
                    stored_heights[0]
                ),
            }
            while tree.last.height < height {
                let next_height = kept.first_height.max(tree.last.height + 1);
                if headers.len() == 0 {
                    headers = self.read_headers(shard, next_height)?.into_iter();
                }
                tree.push(
                    &headers.next().with_context(|| format!("block {next_height} is missing or damaged"))?,
                );
            }
            anyhow::Ok(tree.clone())
        });
        let path =
            path.with_context(|| format!("cannot build the path of block {height} of shard {shard}"))?;
        ensure!(
            kept.contains(&path),
            "the archived headers of shard {shard} are not those that the restore has kept"
        );
        Ok(Some(path))
    }
}

/// Stores the trees of one shard, from the last stored one on.
pub(crate) struct HeaderTreeWriter {
    archive: Arc<Archive>,
    credential: ClientCredential,
    shard: ShardId,
    tree: Option<HeaderTree>,
    gap_found_at: Option<Instant>,
    gap_timeout: Duration,
    repair_at: Instant,
    /// How far a tree from before a gap has been extended, with the first height of the tree that it is to replace.
    earlier_tree: Option<(Height, HeaderTree)>,
}

impl HeaderTreeWriter {
    /// Makes it start a new tree at the next gap.
    #[cfg(test)]
    pub fn expire_gap_timeout(&mut self) {
        self.gap_timeout = Duration::ZERO;
    }

    pub fn new(archive: Arc<Archive>, credential: ClientCredential, shard: ShardId) -> Self {
        Self {
            archive,
            credential,
            shard,
            tree: None,
            gap_found_at: None,
            gap_timeout: GAP_TIMEOUT,
            repair_at: Instant::now(),
            earlier_tree: None,
        }
    }

    fn store_tree_if_due(&self, tree: &HeaderTree) -> Result<()> {
        if tree.last.height.0 % INTERVAL_BLOCKS == INTERVAL_BLOCKS - 1 {
            let (objects, directory) =
                (&self.archive.objects, self.archive.get_tree_directory(self.shard, tree.last.height));
            let (digest, pieces) = encode_confirmed(&objects.network, &self.credential, &directory, tree);
            objects.write(&format!("{directory}/{digest}"), pieces.into_iter().collect())?;
        }
        Ok(())
    }

    /// Stores the trees from `first_height` to `last_height` again, as far as the archive has their blocks.
    fn rebuild_trees(&self, first_height: Height, last_height: Height) -> Result<()> {
        let (archive, first_kept_height) = (&self.archive, self.archive.get_first_kept_height(self.shard));
        let previous_height = first_height.saturating_sub(INTERVAL_BLOCKS);
        let mut tree = match archive.read_stored_tree(self.shard, previous_height)? {
            Some(tree) if tree.first_height >= first_kept_height => tree,
            _ if previous_height < first_kept_height.max(Height(1)) => HeaderTree::default(),
            _ => return Ok(()),
        };
        archive
            .extend_tree((self.shard, last_height), &mut tree, |tree| self.store_tree_if_due(tree))
            .map(drop)
    }

    /// Replaces `tree` by one that starts before it, if the gap between them has been repaired. Returns whether it has.
    fn rejoin_earlier_tree(&mut self, tree: &mut HeaderTree) -> Result<bool> {
        let earlier = self.earlier_tree.take().filter(|(first_height, _)| *first_height == tree.first_height);
        let earlier = match earlier {
            Some((_, earlier)) => Some(earlier),
            None => self.archive.find_tree_before_repaired_gap(self.shard, tree)?,
        };
        let Some(mut earlier) = earlier else { return Ok(false) };
        let result = self
            .archive
            .extend_tree((self.shard, tree.last.height), &mut earlier, |tree| self.store_tree_if_due(tree));
        if !matches!(result, Ok(true)) {
            self.earlier_tree = Some((tree.first_height, earlier));
            return result;
        }
        *tree = earlier;
        Ok(true)
    }

    /// Rebuilds the trees below `end_height` that the listing of `group` lacks.
    fn repair_group(&self, group: u64, end_height: Height) -> Result<()> {
        let (archive, shard) = (&self.archive, self.shard);
        let names =
            BTreeSet::from_iter(archive.objects.list_directory_names(&get_group_directory(shard, group))?);
        let min_height = archive.get_first_kept_height(shard).max(Height(group * GROUP_BLOCKS));
        let heights =
            iter_stored_heights(end_height.min(Height((group + 1) * GROUP_BLOCKS)).saturating_sub(1));
        let mut missing_heights = Vec::from_iter(
            heights
                .take_while(|height| *height >= min_height)
                .filter(|height| !names.contains(&archive.get_tree_name(shard, *height))),
        );
        missing_heights.reverse();
        let mut runs = missing_heights.chunk_by(|left, right| *left + INTERVAL_BLOCKS == *right);
        runs.try_for_each(|run| self.rebuild_trees(run[0], run[run.len() - 1]))
    }

    /// Reads one segment, if a tree is due before `end_height`, which no archived block has reached. Returns whether it has.
    pub fn run_step(&mut self, end_height: Height) -> Result<bool> {
        let (archive, shard) = (self.archive.clone(), self.shard);
        let mut tree = self.tree.clone().map_or_else(|| archive.find_stored_tree(shard, end_height), Ok)?;
        self.tree = Some(tree.clone());
        let next_height = tree.last.height + 1;
        if self.repair_at <= Instant::now() && tree.last.height > Height(0) {
            self.repair_at = Instant::now() + REPAIR_INTERVAL;
            while self.rejoin_earlier_tree(&mut tree)? {
                self.tree = Some(tree.clone());
            }
            let last_group = tree.last.height.0 / GROUP_BLOCKS;
            let groups = BTreeSet::from([rand::random_range(0..=last_group), last_group]);
            groups.into_iter().try_for_each(|group| self.repair_group(group, next_height))?;
        }
        if next_height.0 | (INTERVAL_BLOCKS - 1) >= end_height.0 {
            return Ok(false);
        }
        // Up to the cut of a restore, the trees must be prefixes of the one in its manifest, even if a gap was repaired since.
        let first_kept_height = archive.get_first_kept_height(shard);
        if tree.first_height < first_kept_height {
            tree = HeaderTree::default();
        }
        let next_height = first_kept_height.max(tree.last.height + 1);
        let mut headers = archive.read_headers(shard, next_height)?;
        if headers.is_empty() {
            let mut start_height = next_height;
            let is_overdue = self.gap_found_at.get_or_insert_with(Instant::now).elapsed() >= self.gap_timeout;
            while is_overdue
                && headers.is_empty()
                && let Some(height) = archive.get_segments(shard).find_next_start(start_height)?
            {
                (start_height, headers) = (height, archive.read_headers(shard, height)?);
            }
        }
        for header in &headers {
            tree.push(header);
            self.store_tree_if_due(&tree)?;
            self.gap_found_at = None;
        }
        self.tree = Some(tree);
        Ok(!headers.is_empty())
    }
}
