//! Keeps a copy of each of a shard's volumes in the archive.
//!
//! A volume counts as archived only after this process has read every byte of it from the store. Validators that report
//! it are then told so. In the background it reads the others again, one at a time, and stores what is lost.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use mojave_crypto::Digest;
use mojave_types::ValidatorId;
use mojave_types::archive::{Announcement, ArchiveRequest, Backlog};

use super::committee::Committee;
use super::shard::ShardContext;
use crate::objects::ignore_damage;
use crate::volumes::store_volume;

/// Also the interval at which it asks for the list of volumes.
const SCRUB_INTERVAL: Duration = Duration::from_secs(20);
const RETRY_DELAY: Duration = Duration::from_secs(5);
/// A round starts no further copy after this time.
const MAX_ROUND_DURATION: Duration = Duration::from_secs(5);
/// A restarted validator reports every volume, and one of an earlier release never stops.
const MAX_ANNOUNCEMENTS_PER_ROUND: usize = 512;
const MAX_CONCURRENT_MANIFEST_READS: usize = 32;
/// The download of a volume may be this many index nodes, of 540 kB each, ahead of its upload.
const MAX_PREFETCHED_NODES: usize = 12;

/// The last check of a volume, which includes the copy if one was needed.
#[derive(Clone, Copy)]
struct Check {
    time: Instant,
    is_archived: bool,
}

pub struct VolumeCopies {
    context: Arc<ShardContext>,
    checks: BTreeMap<Digest, Check>,
    /// Whether the store had the manifest of each volume, when this process first learned of that.
    manifest_results: BTreeMap<Digest, bool>,
    scrub_at: Instant,
}

impl VolumeCopies {
    pub fn new(context: Arc<ShardContext>) -> Self {
        Self { context, checks: BTreeMap::new(), manifest_results: BTreeMap::new(), scrub_at: Instant::now() }
    }

    pub fn run_round(
        &mut self,
        committee: &mut Committee,
        backlogs: &BTreeMap<ValidatorId, Backlog>,
    ) -> Result<()> {
        let (roots, deadline) =
            (committee.list_authentic_roots(backlogs), Instant::now() + MAX_ROUND_DURATION);
        // A round without answers must not discard the checks.
        if backlogs.len() >= self.context.get_network().committee_size.quorum() {
            self.checks.retain(|root, _| roots.contains(root));
            self.manifest_results.retain(|root, _| roots.contains(root));
        }
        let mut result = self.read_manifests(&roots, deadline);
        let missing_roots =
            self.manifest_results.iter().filter(|(_, exists)| !**exists).map(|(root, _)| root);
        // Newest first, since after a restart the older ones are probably stored already.
        let reported_roots = backlogs.values().flat_map(|backlog| backlog.roots.iter().rev());
        let failed_roots = self.checks.iter().filter(|(_, check)| !check.is_archived).map(|(root, _)| root);
        let mut pending_roots: Vec<_> = reported_roots
            .chain(failed_roots)
            .chain(missing_roots)
            .filter(|root| roots.contains(root))
            .copied()
            .collect();
        pending_roots.sort_by_cached_key(|root| self.get_check_time(root));
        for root in pending_roots.into_iter().take_while(|_| Instant::now() < deadline) {
            if self
                .checks
                .get(&root)
                .is_none_or(|check| !check.is_archived && check.time.elapsed() >= RETRY_DELAY)
            {
                result = result.and(self.check_volume(committee, root).map(drop));
            }
        }
        self.announce_volumes(backlogs);
        let mut reported_roots =
            backlogs.values().flat_map(|backlog| &backlog.roots).filter(|root| roots.contains(root));
        let weak_quorum = self.context.get_network().committee_size.weak_quorum();
        let find_check_result = |root: &Digest| self.checks.get(root).map(|check| check.is_archived);
        let is_present =
            |root| find_check_result(root).or(self.manifest_results.get(root).copied()) == Some(true);
        if backlogs.len().min(committee.count_volume_lists()) >= weak_quorum
            && reported_roots.all(|root| find_check_result(root) == Some(true))
            && roots.iter().all(is_present)
        {
            self.context.complete_volume_round_count.fetch_add(1, Ordering::Relaxed);
        } else if committee.count_volume_lists() < weak_quorum {
            committee.send_to_all(ArchiveRequest::GetVolumes);
        }
        if self.scrub_at <= Instant::now() {
            committee.send_to_all(ArchiveRequest::GetVolumes);
            result = result.and(self.scrub_volumes(committee, roots, deadline));
        }
        result
    }

    /// Validators do not report a volume that an earlier archiver has announced, so only this shows that the store lacks one.
    fn read_manifests(&mut self, roots: &BTreeSet<Digest>, deadline: Instant) -> Result<()> {
        let new_roots = Vec::from_iter(roots.iter().filter(|root| !self.manifest_results.contains_key(root)));
        let archive = &self.context.archive;
        for roots in new_roots.chunks(MAX_CONCURRENT_MANIFEST_READS).take_while(|_| Instant::now() < deadline)
        {
            std::thread::scope(|scope| {
                let read_manifest = |root| {
                    ignore_damage(archive.has_volume(root).map(Some)).map(|exists| exists == Some(true))
                };
                let reads = Vec::from_iter(
                    roots.iter().map(|root| (**root, scope.spawn(move || read_manifest(**root)))),
                );
                for (root, read) in reads {
                    self.manifest_results.insert(root, read.join().expect("a read does not panic")?);
                }
                anyhow::Ok(())
            })?;
        }
        Ok(())
    }

    /// Checks the volume whose last check is the oldest. After one loss more are likely, so it then continues.
    fn scrub_volumes(
        &mut self,
        committee: &mut Committee,
        roots: BTreeSet<Digest>,
        deadline: Instant,
    ) -> Result<()> {
        let mut roots = Vec::from_iter(roots);
        roots.sort_by_cached_key(|root| self.get_check_time(root));
        self.scrub_at = Instant::now() + SCRUB_INTERVAL;
        for root in roots {
            if self.check_volume(committee, root)? {
                break;
            }
            if deadline <= Instant::now() {
                self.scrub_at = Instant::now();
                break;
            }
        }
        Ok(())
    }

    fn get_check_time(&self, root: &Digest) -> Option<Instant> {
        self.checks.get(root).map(|check| check.time)
    }

    fn announce_volumes(&self, backlogs: &BTreeMap<ValidatorId, Backlog>) {
        let is_archived = |root: &&Digest| self.checks.get(root).is_some_and(|check| check.is_archived);
        for (validator, backlog) in backlogs.iter().filter(|(_, backlog)| backlog.has_archive) {
            for root in backlog.roots.iter().filter(is_archived).take(MAX_ANNOUNCEMENTS_PER_ROUND) {
                self.context.announcer.send(*validator, Announcement::Volume(*root));
            }
        }
    }

    /// Stores the volume unless it is intact, and returns whether it was.
    fn check_volume(&mut self, committee: &mut Committee, root: Digest) -> Result<bool> {
        let volume = self.context.archive.get_volume(root);
        let result = ignore_damage(volume.check()).and_then(|size_bytes| {
            if size_bytes.is_some() {
                return Ok(true);
            }
            std::thread::scope(|scope| {
                let (sender, nodes) = mpsc::sync_channel(MAX_PREFETCHED_NODES);
                scope.spawn(move || {
                    committee.fetch_volume(root, &sender).or_else(|error| sender.send(Err(error)))
                });
                store_volume(volume, |_| nodes.recv()?)
            })?;
            let size_bytes = volume
                .check()?
                .with_context(|| format!("the store has accepted volume {root}, but lacks it"))?;
            tracing::info!(%root, size_bytes, "stored a volume");
            Ok(false)
        });
        self.checks.insert(root, Check { time: Instant::now(), is_archived: result.is_ok() });
        result
    }
}
