//! The volumes on this validator's disk, and what it knows of their condition.
//!
//! A file counts as intact once this process has written it or compared every byte, and until its version changes or a
//! read fails. A slow scrub repeats the comparison, since a disk can alter a file without changing its version.

use std::collections::BTreeMap;
use std::time::Duration;

use mojave_crypto::Digest;
use mojave_flow::add_duration;
use mojave_types::Micros;
use mojave_types::volume::{FileVersion, SharedVolumeStore};

use crate::check::{CheckResult, FileCheck};
use crate::output::{JobResult, Outbox};

/// A shell must poll this often, so that an idle validator notices damage too. Each inspection compares the versions of
/// all files, and scrubs one index node: 47 GB per day.
pub const INSPECTION_INTERVAL: Duration = Duration::from_secs(1);
/// Between the index nodes of an unchecked file. That is at most 54 MB/s.
const CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// An intact file is scrubbed at most this often.
const MIN_SCRUB_INTERVAL: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Condition {
    Unchecked,
    Intact {
        checked_at: Micros,
    },
    /// The file stays until a repair replaces it, since its other pages may be the last copies.
    Damaged,
}

/// A volume's file at one time.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct StoredFile {
    pub root: Digest,
    /// `None` if the file does not exist.
    pub version: Option<FileVersion>,
}

impl StoredFile {
    pub fn inspect(store: &SharedVolumeStore, root: Digest) -> Self {
        Self { root, version: store.get_version(&root) }
    }
}

pub(crate) struct Inventory {
    pub store: SharedVolumeStore,
    files: BTreeMap<Digest, (Option<FileVersion>, Condition)>,
    /// Whether a file was added, lost or found damaged. The service resets it.
    pub has_changed: bool,
    /// The check in progress, between its jobs.
    check: Option<(StoredFile, Box<FileCheck>)>,
    /// When to continue with the unchecked files, if there may be any.
    check_due_at: Option<Micros>,
    inspection_due_at: Micros,
    /// One job runs at a time.
    is_busy: bool,
}

impl Inventory {
    pub fn open(store: SharedVolumeStore) -> Self {
        let inspect_file = |root| (root, (store.get_version(&root), Condition::Unchecked));
        let files: BTreeMap<_, _> = store.list_roots().into_iter().map(inspect_file).collect();
        let check_due_at = (!files.is_empty()).then_some(0);
        Self {
            store,
            files,
            has_changed: true,
            check: None,
            check_due_at,
            inspection_due_at: 0,
            is_busy: false,
        }
    }

    pub fn contains(&self, root: &Digest) -> bool {
        self.files.contains_key(root)
    }

    pub fn is_intact(&self, root: &Digest) -> bool {
        matches!(self.files.get(root), Some((_, Condition::Intact { .. })))
    }

    pub fn needs_repair(&self, root: &Digest) -> bool {
        matches!(self.files.get(root), None | Some((_, Condition::Damaged)))
    }

    fn is_current(&self, file: StoredFile) -> bool {
        self.files.get(&file.root).is_some_and(|(version, _)| *version == file.version)
    }

    pub fn insert_intact(&mut self, file: StoredFile, now: Micros) {
        self.has_changed |= self.needs_repair(&file.root);
        self.files.insert(file.root, (file.version, Condition::Intact { checked_at: now }));
    }

    pub fn set_damaged(&mut self, root: Digest) {
        if let Some((_, condition)) = self.files.get_mut(&root)
            && std::mem::replace(condition, Condition::Damaged) != Condition::Damaged
        {
            tracing::warn!(%root, "a volume is damaged or missing; repairing it");
            self.has_changed = true;
        }
    }

    pub fn delete_volumes(&mut self, is_selected: impl Fn(&Digest) -> bool, outbox: &mut Outbox) {
        for (root, _) in self.files.extract_if(.., |root, _| is_selected(root)) {
            let store = self.store.clone();
            outbox.run(move || {
                store.delete_volume(&root);
                JobResult::Deleted
            });
        }
    }

    /// Inspections have no deadline, so that a simulated validator can become idle.
    pub fn poll(&mut self, outbox: &mut Outbox, now: Micros) {
        if self.is_busy || self.files.is_empty() {
            self.check_due_at.take_if(|_| self.files.is_empty());
        } else if self.inspection_due_at <= now {
            (self.inspection_due_at, self.is_busy) = (add_duration(now, INSPECTION_INTERVAL), true);
            let files: Vec<_> =
                self.files.iter().map(|(&root, &(version, _))| StoredFile { root, version }).collect();
            let store = self.store.clone();
            outbox.run(move || {
                let pairs = files.into_iter().map(|file| (file, store.get_version(&file.root)));
                JobResult::Inspected(pairs.filter(|(file, version)| file.version != *version).collect())
            });
        } else if self.check_due_at.take_if(|due_at| *due_at <= now).is_some() {
            self.start_check(outbox, now);
        }
        outbox.schedule_poll(self.check_due_at.filter(|_| !self.is_busy));
    }

    /// Checks the next index node of an unchecked file, or else of the file whose last check is the oldest.
    fn start_check(&mut self, outbox: &mut Outbox, now: Micros) {
        let Some((&root, &(version, condition))) =
            self.files.iter().min_by_key(|(_, (_, condition))| condition)
        else {
            return;
        };
        let is_due = match condition {
            Condition::Unchecked => true,
            Condition::Intact { checked_at } => add_duration(checked_at, MIN_SCRUB_INTERVAL) <= now,
            Condition::Damaged => false,
        };
        let file = StoredFile { root, version };
        let check = self.check.take().filter(|(checked_file, _)| *checked_file == file);
        if is_due {
            let check =
                check.map_or_else(|| Box::new(FileCheck::new(self.store.clone(), root)), |(_, check)| check);
            self.is_busy = true;
            outbox.run(move || JobResult::Checked(file, check.check_node()));
        }
    }

    /// `changes` has the files that no longer have their known version, each with its new one.
    pub fn handle_inspection(&mut self, changes: Vec<(StoredFile, Option<FileVersion>)>, now: Micros) {
        for (file, version) in changes {
            if self.is_current(file) {
                self.files.insert(file.root, (version, Condition::Unchecked));
            }
        }
        (self.check_due_at, self.is_busy) = (Some(now), false);
    }

    pub fn handle_check(&mut self, file: StoredFile, result: CheckResult, now: Micros) {
        self.is_busy = false;
        // A failed read may have found damage in a part that this check had passed.
        if self.is_current(file) && !self.needs_repair(&file.root) {
            match result {
                CheckResult::Partial(check) => self.check = Some((file, check)),
                CheckResult::Intact => self.insert_intact(file, now),
                CheckResult::Damaged => self.set_damaged(file.root),
            }
        }
        let has_unchecked = self.files.values().any(|(_, condition)| *condition == Condition::Unchecked);
        self.check_due_at = has_unchecked.then_some(add_duration(now, CHECK_INTERVAL));
    }
}
