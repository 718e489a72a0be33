//! The names of segments. Heights are divided into *groups*, each of which is one directory. No segment crosses the end
//! of a group, so one listing finds every segment that holds a block.

use mojave_crypto::Digest;
use mojave_types::archive::SegmentId;
use mojave_types::{Height, ShardId};

/// The groups of format 2 are in directories of this many, which keeps every listing short.
pub(super) const GROUPS_PER_DIRECTORY: u64 = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Format {
    /// `blocks/<shard>/<group>/<first height>`. It is only read.
    V1,
    /// `segments/<shard>/<group / 1000>/<group>/<first height>-<last height>-<size>-<digest>`, and after a restore `-<generation>`.
    V2,
}

impl Format {
    /// In the order in which readers try them.
    pub const ALL: [Self; 2] = [Self::V2, Self::V1];

    fn get_group_block_count(self) -> u64 {
        match self {
            Self::V1 => 1000,
            Self::V2 => 10_000,
        }
    }

    pub fn get_group(self, height: Height) -> u64 {
        height.0 / self.get_group_block_count()
    }

    /// Returns the first height in the group of `height`.
    pub fn get_first_height(self, height: Height) -> Height {
        Height(height.0 - height.0 % self.get_group_block_count())
    }

    /// Returns the last height in the group of `height`.
    pub fn get_last_height(self, height: Height) -> Height {
        self.get_first_height(height).saturating_add(self.get_group_block_count() - 1)
    }

    pub fn get_shard_directory(self, shard: ShardId) -> String {
        match self {
            Self::V1 => format!("blocks/{}", shard.0),
            Self::V2 => format!("segments/{}", shard.0),
        }
    }

    /// Returns the directory that contains the directory of `group`.
    pub fn get_parent_directory(self, shard: ShardId, group: u64) -> String {
        match self {
            Self::V1 => self.get_shard_directory(shard),
            Self::V2 => format!("{}/{:06}", self.get_shard_directory(shard), group / GROUPS_PER_DIRECTORY),
        }
    }

    pub fn get_group_directory(self, shard: ShardId, group: u64) -> String {
        format!("{}/{group:09}", self.get_parent_directory(shard, group))
    }
}

/// What a listing or an announcement says about a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct SegmentName {
    pub first_height: Height,
    /// Format 1 does not state it, so there it is an upper bound.
    pub last_height: Height,
    pub size_bytes: u64,
    /// `None` in format 1.
    pub digest: Option<Digest>,
    /// That of its blocks.
    pub generation: usize,
    /// It is set for the segment of one uncertified block.
    pub uncertified: Option<UncertifiedSuffix>,
}

/// `.uncertified-<sequence number>-<header hash>` after a name of format 2.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct UncertifiedSuffix {
    /// It is higher than that of every block that was stored earlier at the same height.
    pub sequence_number: u64,
    pub header_hash: Digest,
}

const UNCERTIFIED_INFIX: &str = ".uncertified-";

impl From<SegmentId> for SegmentName {
    fn from(SegmentId { first_height, last_height, size_bytes, digest }: SegmentId) -> Self {
        Self { first_height, last_height, size_bytes, digest: Some(digest), generation: 0, uncertified: None }
    }
}

impl SegmentName {
    /// Parses the file name of an object of `size_bytes`. No block is smaller than `min_block_bytes`.
    pub fn parse(format: Format, file_name: &str, size_bytes: u64, min_block_bytes: u64) -> Option<Self> {
        let parse_height = |text: &str| text.parse().ok().filter(|height| *height > 0).map(Height);
        let (stem, uncertified) = match file_name.split_once(UNCERTIFIED_INFIX) {
            None => (file_name, None),
            Some((stem, suffix)) => {
                let (number, hash) = suffix.split_once('-')?;
                (
                    stem,
                    Some(UncertifiedSuffix {
                        sequence_number: number.parse().ok()?,
                        header_hash: hash.parse().ok()?,
                    }),
                )
            }
        };
        let name = match (format, &stem.split('-').collect::<Vec<_>>()[..]) {
            (Format::V1, [first]) => {
                let first_height = parse_height(first)?;
                let last_height = Height(first_height.0.saturating_add(size_bytes / min_block_bytes));
                let last_height = last_height.min(format.get_last_height(first_height));
                Self { first_height, last_height, size_bytes, digest: None, generation: 0, uncertified: None }
            }
            (Format::V2, [first, last, size, digest, generation @ ..]) => Self {
                first_height: parse_height(first)?,
                last_height: parse_height(last)?,
                size_bytes: size.parse().ok()?,
                digest: Some(digest.parse().ok()?),
                generation: generation.first().map_or(Some(0), |text| text.parse().ok())?,
                uncertified,
            },
            _ => return None,
        };
        let is_in_group = name.contains(name.first_height)
            && name.last_height <= format.get_last_height(name.first_height)
            && name.last_height.0 < u64::MAX;
        (is_in_group && name.get_file_name() == file_name).then_some(name)
    }

    pub fn contains(&self, height: Height) -> bool {
        (self.first_height..=self.last_height).contains(&height)
    }

    pub fn get_id(&self) -> Option<SegmentId> {
        let Self { first_height, last_height, size_bytes, digest, .. } = *self;
        Some(SegmentId {
            first_height,
            last_height,
            size_bytes,
            digest: digest.filter(|_| self.uncertified.is_none())?,
        })
    }

    fn get_file_name(&self) -> String {
        let (first, last) = (self.first_height.0, self.last_height.0);
        let stem = match (self.digest, self.generation) {
            (None, _) => format!("{first:012}"),
            (Some(digest), 0) => format!("{first:012}-{last:012}-{}-{digest}", self.size_bytes),
            (Some(digest), generation) => {
                format!("{first:012}-{last:012}-{}-{digest}-{generation}", self.size_bytes)
            }
        };
        match self.uncertified {
            None => stem,
            Some(UncertifiedSuffix { sequence_number, header_hash }) => {
                format!("{stem}{UNCERTIFIED_INFIX}{sequence_number}-{header_hash}")
            }
        }
    }

    pub fn get_path(&self, shard: ShardId) -> String {
        let format = if self.digest.is_some() { Format::V2 } else { Format::V1 };
        let directory = format.get_group_directory(shard, format.get_group(self.first_height));
        format!("{directory}/{}", self.get_file_name())
    }
}

/// Returns what the confirmation of a segment of format 2 is for. It cannot be the name, which depends on it.
pub(super) fn get_subject(shard: ShardId, first_height: Height) -> String {
    format!("{}/{}", Format::V2.get_shard_directory(shard), first_height.0)
}
