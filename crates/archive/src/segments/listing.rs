//! Finds the names of segments. A listing costs twelve times as much as a read, so recent ones are cached.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use anyhow::Result;
use mojave_crypto::Signature;
use mojave_types::{BlockHeader, Height, ShardId, encode};

use super::Segments;
use super::layout::{Format, GROUPS_PER_DIRECTORY, SegmentName};
use crate::objects::ignore_damage;
use crate::restores::OutdatedGenesis;

const MAX_LISTING_AGE: Duration = Duration::from_secs(300);
const MAX_CACHED_LISTINGS: usize = 128;

/// The segments of one group, in ascending order of their first heights.
pub(super) type Listing = Arc<[SegmentName]>;
type Listings = BTreeMap<(ShardId, Format, u64), (Instant, Listing)>;

/// It only suggests names. Before a reader reports a block as missing, it lists again.
#[derive(Default)]
pub(crate) struct ListingCache(Mutex<Listings>);

impl Segments<'_> {
    fn lock_cache(&self) -> MutexGuard<'_, Listings> {
        self.cache.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn get_cached_listing(&self, format: Format, group: u64) -> Option<Listing> {
        let (listed_at, listing) = self.lock_cache().get(&(self.shard, format, group))?.clone();
        (listed_at.elapsed() < MAX_LISTING_AGE).then_some(listing)
    }

    /// Adds a certified segment that this process has written to the cached listing of its group, which keeps its age.
    pub(super) fn cache_name(&self, name: SegmentName) {
        let key = (self.shard, Format::V2, Format::V2.get_group(name.first_height));
        if let Some((_, listing)) = self.lock_cache().get_mut(&key)
            && !listing.contains(&name)
        {
            let mut names = [listing, &[name][..]].concat();
            names.sort_by_key(|name| (name.first_height, name.last_height));
            *listing = names.into();
        }
    }

    /// Returns all names in `group`, also those that readers must not see.
    pub(super) fn list_names(&self, format: Format, group: u64) -> Result<Vec<SegmentName>> {
        let signature_bytes = self.objects.network.committee_size.quorum() * size_of::<Signature>();
        let min_block_bytes = (encode(&BlockHeader::default()).len() + signature_bytes) as u64;
        let parse_object = |file_name: &str, size_bytes| {
            SegmentName::parse(format, file_name, size_bytes, min_block_bytes)
                .filter(|name| format.get_group(name.first_height) == group)
        };
        self.objects.list_objects(&format.get_group_directory(self.shard, group), parse_object)
    }

    pub(super) fn list_group(&self, format: Format, group: u64) -> Result<Listing> {
        let (mut names, network) = (self.list_names(format, group)?, &self.objects.network);
        // An uncertified block is part of the ledger only if a restore has kept it.
        names.retain(|name| {
            name.uncertified.is_none_or(|suffix| {
                network.find_uncertified_hash(self.shard, name.first_height, name.generation)
                    == Some(suffix.header_hash)
            })
        });
        // A reader reaches the group with the first segment of a generation before any block that its restore has discarded.
        if let Some(name) = names.iter().find(|name| name.generation > network.get_generation())
            && !self.objects.ignores_later_restores
        {
            return Err(OutdatedGenesis(name.generation).into());
        }
        names.retain(|name| name.generation == network.find_generation(self.shard, name.first_height));
        names.sort_by_key(|name| (name.first_height, name.last_height));
        let (listing, mut cache) = (Listing::from(names), self.lock_cache());
        cache.insert((self.shard, format, group), (Instant::now(), listing.clone()));
        if cache.len() > MAX_CACHED_LISTINGS
            && let Some((&oldest, _)) = cache.iter().min_by_key(|(_, (listed_at, _))| *listed_at)
        {
            cache.remove(&oldest);
        }
        Ok(listing)
    }

    /// Returns the first result of `search` over the groups from `min_group` up, or else from the last one down.
    fn search_groups<T>(
        &self,
        format: Format,
        min_group: Option<u64>,
        mut search: impl FnMut(Listing) -> Result<Option<T>>,
    ) -> Result<Option<T>> {
        self.search_group_numbers(format, min_group, |group| search(self.list_group(format, group)?))
    }

    /// Like [`Self::search_groups`], but `search` gets each group's number.
    pub(super) fn search_group_numbers<T>(
        &self,
        format: Format,
        min_group: Option<u64>,
        mut search: impl FnMut(u64) -> Result<Option<T>>,
    ) -> Result<Option<T>> {
        let list_numbers = |directory: String, min_number: Option<u64>| {
            let mut numbers = self.objects.list_directories(&directory)?;
            match min_number {
                Some(min_number) => numbers.retain(|number| *number >= min_number),
                None => numbers.reverse(),
            }
            anyhow::Ok(numbers)
        };
        let min_parent = min_group.map(|group| group / GROUPS_PER_DIRECTORY);
        let parents = match format {
            Format::V1 => vec![0],
            Format::V2 => list_numbers(format.get_shard_directory(self.shard), min_parent)?,
        };
        for first_group in parents.into_iter().filter_map(|parent| parent.checked_mul(GROUPS_PER_DIRECTORY)) {
            for group in list_numbers(format.get_parent_directory(self.shard, first_group), min_group)? {
                if let Some(result) = search(group)? {
                    return Ok(Some(result));
                }
            }
        }
        Ok(None)
    }

    /// Lists the group of `height`. Returns its first height from there that no name has, and the start of the next group.
    /// It ignores format 1, whose names do not state their last heights.
    pub fn find_unlisted_height(&self, height: Height) -> Result<(Option<Height>, Height)> {
        let end_height = Format::V2.get_last_height(height) + 1;
        Ok((self.list_last_gaps(height..end_height)?.0.first().copied(), end_height))
    }

    /// Lists the last group of `heights`, which must not be empty. Returns the start of each run of those heights that no name
    /// of format 2 has, and the first of `heights` in that group.
    pub fn list_last_gaps(&self, heights: Range<Height>) -> Result<(Vec<Height>, Height)> {
        let first_height = Format::V2.get_first_height(heights.end - 1).max(heights.start);
        let (mut gap_heights, mut next_height) = (Vec::new(), first_height);
        for name in self.list_group(Format::V2, Format::V2.get_group(first_height))?.iter() {
            gap_heights.extend((name.first_height > next_height).then_some(next_height));
            next_height = next_height.max(self.get_last_kept_height(name).saturating_add(1));
        }
        gap_heights.push(next_height);
        gap_heights.retain(|height| *height < heights.end);
        Ok((gap_heights, first_height))
    }

    /// Returns the lowest height above `height` at which a segment starts.
    pub fn find_next_start(&self, height: Height) -> Result<Option<Height>> {
        let find_start =
            |listing: Listing| listing.iter().map(|name| name.first_height).find(|start| *start > height);
        let mut starts = Vec::new();
        for format in Format::ALL {
            let group = format.get_group(height);
            starts.extend(match find_start(self.list_group(format, group)?) {
                None => self.search_groups(format, Some(group + 1), |listing| Ok(find_start(listing)))?,
                start => start,
            });
        }
        Ok(starts.into_iter().min())
    }

    /// Returns the last height that the archive is known to have had, even if its segment is damaged.
    pub fn find_last_named_height(&self) -> Result<Height> {
        let find_height =
            |listing: Listing| Ok(listing.iter().map(|name| self.get_last_kept_height(name)).max());
        // A name of format 1 states only the first height, which is all that is known of a damaged segment.
        let find_old_height = |listing: Listing| {
            Ok(listing.last().map(|name| name.first_height).max(self.find_last_intact_height(&listing)?))
        };
        Ok(self
            .search_groups(Format::V2, None, find_height)?
            .max(self.search_groups(Format::V1, None, find_old_height)?)
            .unwrap_or_default())
    }

    fn find_last_intact_height(&self, listing: &[SegmentName]) -> Result<Option<Height>> {
        let mut names = listing.to_vec();
        names.sort_by_key(|name| (name.digest.map(|_| self.get_last_kept_height(name)), name.first_height));
        for name in names.iter().rev() {
            if let Some(segment) = ignore_damage(self.read_segment(name))? {
                return Ok(Some(name.first_height + (segment.blocks.len() as u64 - 1)));
            }
        }
        Ok(None)
    }

    /// Returns the last height of the newest intact segment.
    pub fn find_last_height(&self) -> Result<Option<Height>> {
        let find_height = |listing: Listing| self.find_last_intact_height(&listing);
        // Format 1 lists all its groups at once, so it is only searched if it continues after format 2.
        let last_height = self.search_groups(Format::V2, None, find_height)?;
        if let Some(next_height) = last_height.map(|height| height + 1) {
            let listing = self.list_group(Format::V1, Format::V1.get_group(next_height))?;
            if !listing.iter().any(|name| name.last_height >= next_height) {
                return Ok(last_height);
            }
        }
        Ok(last_height.max(self.search_groups(Format::V1, None, find_height)?))
    }
}
