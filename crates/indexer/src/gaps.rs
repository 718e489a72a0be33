//! The blocks that an older release has skipped, and the queries that they can affect.

use std::fmt::{self, Display, Formatter};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::{Height, ShardId};

use crate::progress::LogCut;
use crate::{IndexError, IndexedEntry};

/// Consecutive blocks that an index lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Gap {
    pub shard: ShardId,
    pub first_height: Height,
    pub last_height: Height,
}

impl Display for Gap {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        write!(formatter, "blocks {} to {} of shard {}", self.first_height, self.last_height, self.shard)
    }
}

/// Where the entries of a gap would be: between the indexed entries of its shard around it. All bounds are inclusive.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct GapSpan {
    gap: Gap,
    first_sequence: u64,
    last_sequence: u64,
    first_time_ms: u64,
    last_time_ms: u64,
}

impl Display for GapSpan {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} (ledger times {} to {})", self.gap, self.first_time_ms, self.last_time_ms)
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct GapSpans(Vec<GapSpan>);

impl GapSpans {
    /// Returns spans that cover all entries of `cut`.
    pub fn new(cut: &LogCut) -> Self {
        let build_span = |&gap: &Gap| GapSpan {
            gap,
            first_sequence: 0,
            last_sequence: cut.entry_count.saturating_sub(1),
            first_time_ms: 0,
            last_time_ms: match cut.ends_in_gap(gap.shard) {
                true => cut.ordered_from_ms,
                false => cut.shards[gap.shard.index()].ledger_time_ms,
            },
        };
        Self(cut.gaps.iter().map(build_span).collect())
    }

    /// The migration calls it for each entry, oldest first.
    pub fn narrow_spans(
        &mut self,
        &IndexedEntry { sequence, shard, height, ledger_time_ms, .. }: &IndexedEntry,
    ) {
        for span in self.0.iter_mut().filter(|span| span.gap.shard == shard) {
            if height < span.gap.first_height {
                (span.first_sequence, span.first_time_ms) = (sequence, ledger_time_ms);
            } else if sequence <= span.last_sequence {
                (span.last_sequence, span.last_time_ms) = (sequence, ledger_time_ms);
            }
        }
    }

    fn require_no_span(&self, overlaps: impl Fn(&&GapSpan) -> bool) -> Result<(), IndexError> {
        self.0.iter().rfind(overlaps).map_or(Ok(()), |span| Err(IndexError::SkippedBlocks(*span)))
    }

    /// Fails if a skipped entry would be next to one of `sequences`.
    pub fn require_sequences(&self, sequences: Range<u64>) -> Result<(), IndexError> {
        self.require_no_span(|span| {
            sequences.start <= span.last_sequence && sequences.end > span.first_sequence
        })
    }

    /// Fails if a skipped entry may have a ledger time from `since_ms` to `until_ms`.
    pub fn require_times(&self, since_ms: Option<u64>, until_ms: Option<u64>) -> Result<(), IndexError> {
        let (since_ms, until_ms) = (since_ms.unwrap_or(0), until_ms.unwrap_or(u64::MAX));
        self.require_no_span(|span| since_ms <= span.last_time_ms && until_ms >= span.first_time_ms)
    }
}
