//! Stores again the blocks that a validator cannot read back, because they are missing, damaged or confirmed by a key
//! that is no longer valid. A repair only adds segments of the archived chain, so a false report costs requests but never
//! a block.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use borsh::BorshDeserialize;
use mojave_types::archive::{Announcement, Backlog, ConfirmedBlocks};
use mojave_types::{BlockHeader, Height, ValidatorId};

use super::committee::Committee;
use super::shard::ShardContext;
use crate::objects::{OfflineObject, ignore_damage};
use crate::restores::OutdatedGenesis;
use crate::segments::SegmentName;

/// A repair follows once a validator has reported the same height for this long. Each of its reports that is of no use
/// doubles the time, and each round without one shortens it.
const MIN_REPAIR_DELAY: Duration = Duration::from_secs(5);
const MAX_REPAIR_DELAY: Duration = Duration::from_secs(300);
/// A repair then yields to other work.
const MAX_REPAIR_DURATION: Duration = Duration::from_secs(10);

struct Report {
    height: Option<Height>,
    since: Instant,
    delay: Duration,
}

pub struct BlockRepairs {
    context: Arc<ShardContext>,
    reports: BTreeMap<ValidatorId, Report>,
}

impl BlockRepairs {
    pub fn new(context: Arc<ShardContext>) -> Self {
        Self { context, reports: BTreeMap::new() }
    }

    pub fn run_round(
        &mut self,
        committee: &mut Committee,
        backlogs: &BTreeMap<ValidatorId, Backlog>,
    ) -> Result<()> {
        let mut result = Ok(());
        for (validator, backlog) in backlogs {
            let (height, since) = (backlog.first_height.filter(|height| height.0 > 0), Instant::now());
            let report =
                self.reports.entry(*validator).or_insert(Report { height, since, delay: MIN_REPAIR_DELAY });
            if report.height != height || height.is_none() {
                *report = Report { height, since, delay: (report.delay * 31 / 32).max(MIN_REPAIR_DELAY) };
            }
            let is_due = report.since.elapsed() >= report.delay;
            let Some(height) = height.filter(|height| is_due && may_repair(&self.context, *height)) else {
                continue;
            };
            match repair_blocks(&self.context, committee, *validator, height) {
                Ok(end_height) if end_height > height => report.delay = MIN_REPAIR_DELAY,
                Ok(_) => report.delay = (2 * report.delay).min(MAX_REPAIR_DELAY),
                Err(error) => result = Err(error),
            }
            report.since = Instant::now();
        }
        result
    }
}

fn may_repair(context: &ShardContext, height: Height) -> bool {
    height.0 < context.repair_end_height.load(Ordering::Relaxed)
}

/// Fails if `blocks`, from `first_height`, contradict an archived block. Validators that were started from old disks
/// certify such blocks.
fn require_archived_chain(context: &ShardContext, first_height: Height, blocks: &[Vec<u8>]) -> Result<()> {
    let (segments, headers) = (context.get_segments(), decode_headers(blocks)?);
    let (Some(first), Some(last)) = (headers.first(), headers.last()) else { return Ok(()) };
    let generation = last.epoch.get_generation();
    ensure!(generation <= context.get_network().get_generation(), OutdatedGenesis(generation));
    let read_headers = |height: Height| -> Result<Vec<BlockHeader>> {
        let segment = ignore_damage(segments.read_blocks(height, &|_| true))?;
        decode_headers(&segment.map(|segment| segment.blocks).unwrap_or_default())
    };
    let is_consistent = |archived: &BlockHeader| match archived.height {
        height if height < first_height => archived.compute_hash() == first.parent,
        height if height <= last.height => *archived == headers[(height - first_height) as usize],
        height if height == last.height + 1 => archived.parent == last.compute_hash(),
        // No hash spans a gap, but ledger time never falls.
        _ => archived.ledger_time_ms >= last.ledger_time_ms,
    };
    // These are the predecessor, the overlapping blocks and the next block that the archive has.
    let mut next_height = Some((first_height - 1).max(Height(1)));
    while let Some(height) = next_height {
        let archived = read_headers(height)?;
        for (offset, header) in archived.iter().enumerate() {
            ensure!(
                header.height == height + offset as u64 && is_consistent(header),
                "blocks {first_height} to {} of the validators are not on the archived chain; only `mojave restore` can \
                 take a ledger back",
                last.height
            );
            if header.height > last.height {
                return Ok(());
            }
        }
        next_height = match archived.len() as u64 {
            0 if height < first_height => Some(first_height),
            0 => segments.find_next_start(height)?,
            block_count => Some(height + block_count),
        };
    }
    Ok(())
}

fn decode_headers(blocks: &[Vec<u8>]) -> Result<Vec<BlockHeader>> {
    blocks.iter().map(|block| Ok(BlockHeader::deserialize(&mut block.as_slice())?)).collect()
}

/// Repairs from `first_height` up to an intact segment of this archiver. Returns the first height that it has not stored.
pub fn repair_blocks(
    context: &ShardContext,
    committee: &mut Committee,
    reporter: ValidatorId,
    first_height: Height,
) -> Result<Height> {
    let (segments, deadline) = (context.get_segments(), Instant::now() + MAX_REPAIR_DURATION);
    // The height of the first of `blocks`, which are fetched but not stored.
    let (mut height, mut blocks) = (first_height, Vec::new());
    while may_repair(context, height) && Instant::now() < deadline {
        let accept_own = |name: &SegmentName, segment: ConfirmedBlocks, _| {
            Ok(context.is_own_key(&segment.archiver).then_some(*name))
        };
        let own_name = match ignore_damage(segments.search_segments(height, accept_own)) {
            Err(error) if error.is::<OfflineObject>() => break,
            result => result?,
        };
        if let Some(name) = own_name {
            // The validator may have missed it, and be waiting long for its next listing.
            name.get_id()
                .into_iter()
                .for_each(|id| context.announcer.send(reporter, Announcement::Segment(id)));
            break;
        }
        let next_start = segments.find_next_start(height)?.unwrap_or(Height(u64::MAX));
        let end_height = next_start.min(Height(context.repair_end_height.load(Ordering::Relaxed)));
        let max_count = end_height.0.saturating_sub(height.0) as usize;
        while blocks.len() < max_count && segments.count_fitting_blocks(height, &blocks) == blocks.len() {
            // The timeouts of lost validators would use up the time before `deadline`.
            let sources = Vec::from_iter(context.lock_reachable_validators().iter().copied());
            let page = committee.fetch_blocks(sources, reporter, height + blocks.len() as u64, deadline)?;
            if page.is_empty() {
                break;
            }
            blocks.extend(page);
        }
        let segment: Vec<_> =
            blocks.drain(..segments.count_fitting_blocks(height, &blocks).min(max_count)).collect();
        if segment.is_empty() {
            break;
        }
        require_archived_chain(context, height, &segment)?;
        context.publish_segment(height, &segment)?;
        context.has_repaired.store(true, Ordering::Relaxed);
        context.has_lost_blocks.store(true, Ordering::Relaxed);
        context.count_repaired_blocks(segment.len() as u64);
        height += segment.len() as u64;
    }
    if height > first_height {
        tracing::info!(%first_height, end_height = %height, %reporter, "repaired blocks");
    }
    Ok(height)
}
