//! Stores what validators report as unarchived: new volumes, and anything that they could not read back because it is
//! missing, damaged or confirmed by a key that is no longer valid.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use mojave_crypto::Digest;
use mojave_network::LinkEmulation;
use mojave_types::{Height, ValidatorId, ValidatorSet};

use super::committee::Committee;
use super::shard::ShardContext;
use crate::archive::verify_blocks;
use crate::confirmation::ignore_damage;
use crate::segments::count_fitting_blocks;
use crate::volumes::store_volume;

const ROUND_DURATION: Duration = Duration::from_secs(2);
/// A repair follows once a validator has reported the same item for this long. The time doubles for that item...
const MIN_REPAIR_DELAY: Duration = Duration::from_secs(5);
const MAX_REPAIR_DELAY: Duration = Duration::from_secs(300);
/// ...and a validator whose report was of no use is ignored for this multiple of the time that it cost.
const PENALTY_FACTOR: u32 = 10;
/// A repair of blocks then yields to other work.
const MAX_REPAIR_DURATION: Duration = Duration::from_secs(10);
/// Validators need time to read a new volume back, so this multiple of its upload time passes before a repair.
const READ_BACK_FACTOR: u32 = 2;
/// The download of a volume may be this many index nodes, of 540 kB each, ahead of its upload.
const MAX_PREFETCHED_NODES: usize = 12;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Item {
    Block(Height),
    Volume(Digest),
}

pub struct BacklogWorker {
    context: Arc<ShardContext>,
    committee: Committee,
    /// The reported volumes that the archive has had, each with the earliest time of a repair.
    stored_volumes: BTreeMap<Digest, Instant>,
    /// The oldest block and volume in each validator's backlog, with the time of the next repair and the delay before it.
    repairs: BTreeMap<(ValidatorId, Item), (Instant, Duration)>,
    ignored_until: BTreeMap<ValidatorId, Instant>,
}

impl BacklogWorker {
    pub fn connect(context: Arc<ShardContext>, emulation: Option<LinkEmulation>) -> Result<Self> {
        let (stored_volumes, repairs, ignored_until) = Default::default();
        Ok(Self {
            committee: Committee::connect(&context, emulation)?,
            context,
            stored_volumes,
            repairs,
            ignored_until,
        })
    }

    pub fn run_round(&mut self) -> Result<()> {
        let backlogs = self.committee.collect_backlogs(ROUND_DURATION)?;
        let (mut reporters, mut oldest_items) = (BTreeMap::<Digest, ValidatorSet>::new(), BTreeSet::new());
        for (validator, backlog) in backlogs {
            for root in &backlog.roots {
                reporters.entry(*root).or_default().insert(validator.index);
            }
            let root = backlog.roots.first().filter(|_| backlog.has_archive);
            let items =
                backlog.first_height.map(Item::Block).into_iter().chain(root.copied().map(Item::Volume));
            oldest_items.extend(items.map(|item| (validator, item)));
        }
        // One of f+1 validators is correct, so the root is that of a finished seal.
        reporters.retain(|_, validators| {
            validators.len() >= self.context.get_network().committee_size.weak_quorum()
        });
        self.stored_volumes.retain(|root, _| reporters.contains_key(root));
        self.repairs.retain(|key, _| oldest_items.contains(key));
        // One failure must not block the other items.
        let mut result = Ok(());
        for root in reporters.into_keys() {
            result = result.and(self.store_new_volume(root));
        }
        for (validator, item) in oldest_items {
            result = result.and(self.repair_if_due(validator, item));
        }
        result
    }

    fn store_new_volume(&mut self, root: Digest) -> Result<()> {
        if !self.stored_volumes.contains_key(&root) {
            let started_at = Instant::now();
            if ignore_damage(self.context.archive.get_volume(root).check(false))?.is_none() {
                self.copy_volume(root)?;
            }
            self.stored_volumes.insert(root, Instant::now() + READ_BACK_FACTOR * started_at.elapsed());
        }
        Ok(())
    }

    fn copy_volume(&mut self, root: Digest) -> Result<()> {
        let Self { context, committee, .. } = self;
        std::thread::scope(|scope| {
            let (sender, nodes) = mpsc::sync_channel(MAX_PREFETCHED_NODES);
            scope.spawn(move || {
                committee.fetch_volume(root, &sender).or_else(|error| sender.send(Err(error)))
            });
            store_volume(context.archive.get_volume(root), &context.credential, |_| nodes.recv()?)
        })?;
        tracing::info!(%root, "stored a volume");
        Ok(())
    }

    fn repair_if_due(&mut self, validator: ValidatorId, item: Item) -> Result<()> {
        let now = Instant::now();
        let (due_at, delay) =
            *self.repairs.entry((validator, item)).or_insert((now + MIN_REPAIR_DELAY, MIN_REPAIR_DELAY));
        let is_premature = match item {
            Item::Block(height) => !self.may_repair(height),
            Item::Volume(root) => self.stored_volumes.get(&root).is_some_and(|time| now < *time),
        };
        if is_premature || now < due_at || self.ignored_until.get(&validator).is_some_and(|time| now < *time)
        {
            return Ok(());
        }
        let result = match item {
            Item::Block(height) => self.repair_blocks(validator, height),
            Item::Volume(root) => self.repair_volume(root),
        };
        let delay = (2 * delay).min(MAX_REPAIR_DELAY);
        self.repairs.insert((validator, item), (Instant::now() + delay, delay));
        if !matches!(result, Ok(true)) {
            self.ignored_until.insert(validator, now + PENALTY_FACTOR * now.elapsed());
        }
        if let Item::Volume(root) = item {
            let next_repair_at = Instant::now() + READ_BACK_FACTOR * now.elapsed();
            self.stored_volumes.entry(root).and_modify(|time| *time = next_repair_at);
        }
        result.map(drop)
    }

    /// Returns whether it wrote the volume.
    fn repair_volume(&mut self, root: Digest) -> Result<bool> {
        let volume = self.context.archive.get_volume(root);
        // Without a quorum, only an earlier confirmation proves the root.
        let is_authentic =
            self.stored_volumes.contains_key(&root) || ignore_damage(volume.check(false))?.is_some();
        let needs_repair = is_authentic
            && !ignore_damage(volume.check(true))?.is_some_and(|archiver| self.context.is_own_key(&archiver));
        if needs_repair {
            self.copy_volume(root)?;
        }
        Ok(needs_repair)
    }

    fn may_repair(&self, height: Height) -> bool {
        height.0 < self.context.repair_end_height.load(Ordering::Relaxed)
    }

    /// Repairs from `first_height` up to an intact segment of this archiver. Returns whether it wrote any.
    fn repair_blocks(&mut self, source: ValidatorId, first_height: Height) -> Result<bool> {
        let (context, started_at, mut height) = (self.context.clone(), Instant::now(), first_height);
        let segments = context.get_segments();
        while self.may_repair(height) && started_at.elapsed() < MAX_REPAIR_DURATION {
            match ignore_damage(segments.find_segment(height))? {
                Some((_, segment)) if context.is_own_key(&segment.archiver) => break,
                Some((start, segment)) => {
                    verify_blocks(context.get_network(), context.shard, start, &segment.blocks)
                        .with_context(|| {
                            format!("another archiver has confirmed invalid blocks; delete segment {start}")
                        })?;
                    segments.replace_segment(&context.credential, start, &segment.blocks)?;
                    height = start + segment.blocks.len() as u64;
                }
                None => {
                    let mut blocks = self.committee.fetch_blocks(source, height)?;
                    let max_count =
                        segments.find_next_start(height)?.map_or(usize::MAX, |end| (end - height) as usize);
                    blocks.truncate(count_fitting_blocks(height, &blocks).min(max_count));
                    if blocks.is_empty() {
                        break;
                    }
                    let result = verify_blocks(context.get_network(), context.shard, height, &blocks);
                    ensure!(result.is_ok(), "validator {source} has sent invalid blocks for height {height}");
                    height = segments.store_segment(&context.credential, height, &blocks)?;
                    context.has_repaired.store(true, Ordering::Relaxed);
                }
            }
        }
        if height > first_height {
            tracing::info!(%first_height, end_height = %height, %source, "repaired blocks");
        }
        Ok(height > first_height)
    }
}
