//! Snapshots of the whole network's state, which shorten a restore. Here each is only a stream of bytes.
//!
//! Unlike a block, a snapshot has no certificate. Its reader names the key that it trusts.

use std::cmp::Reverse;
use std::io::{self, Cursor, Read, Write};

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::{Digest, PublicKey, hash_bulk};
use mojave_types::{BlockHeader, ClientCredential};

use crate::archive::Archive;
use crate::confirmation::{Confirmed, authenticate_archiver, decode_confirmed, encode_confirmed};
use crate::objects::{DamagedObject, ignore_damage};

const DIRECTORY: &str = "snapshots";
/// The size of a part before compression.
const PART_BYTES: usize = 8 << 20;
/// It allows a snapshot of over 10 TB.
const MAX_MANIFEST_BYTES: u64 = 64 << 20;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Snapshot {
    /// The last block in the snapshot, indexed by shard.
    pub headers: Vec<BlockHeader>,
    part_digests: Vec<Digest>,
}

impl Snapshot {
    fn get_directory(&self) -> String {
        get_directory(self.headers.iter().map(|header| header.ledger_time_ms).max().unwrap_or_default())
    }

    pub(crate) fn list_parts(&self) -> Vec<SnapshotPart> {
        let directory = self.get_directory();
        self.part_digests
            .iter()
            .map(|&digest| SnapshotPart { directory: directory.clone(), digest })
            .collect()
    }
}

#[derive(Clone, PartialEq, Eq)]
pub(crate) struct SnapshotPart {
    directory: String,
    digest: Digest,
}

fn get_directory(ledger_time_ms: u64) -> String {
    format!("{DIRECTORY}/{ledger_time_ms:015}")
}

pub struct SnapshotWriter<'a> {
    archive: &'a Archive,
    snapshot: Snapshot,
    buffer: Vec<u8>,
}

impl Write for SnapshotWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.buffer.len() == PART_BYTES {
            self.flush()?;
        }
        let byte_count = bytes.len().min(PART_BYTES - self.buffer.len());
        self.buffer.extend_from_slice(&bytes[..byte_count]);
        Ok(byte_count)
    }

    fn flush(&mut self) -> io::Result<()> {
        let part = lz4_flex::block::compress(&self.buffer);
        let digest = hash_bulk(&part);
        let name = format!("{}/parts/{digest}", self.snapshot.get_directory());
        self.archive
            .objects
            .write(&name, part.into())
            .map_err(|error| io::Error::other(format!("{error:#}")))?;
        self.snapshot.part_digests.push(digest);
        self.buffer.clear();
        Ok(())
    }
}

impl SnapshotWriter<'_> {
    /// Reads every part back, and then stores the manifest, which makes the snapshot visible. Returns its size.
    pub fn finish(mut self, credential: &ClientCredential) -> Result<u64> {
        self.flush()?;
        let size_bytes = io::copy(&mut self.archive.open_snapshot(&self.snapshot), &mut io::sink())?;
        let objects = &self.archive.objects;
        let (digest, pieces) = encode_confirmed(&objects.network, credential, DIRECTORY, &self.snapshot);
        objects.write(
            &format!("{}/manifest/{digest}", self.snapshot.get_directory()),
            pieces.into_iter().collect(),
        )?;
        Ok(size_bytes)
    }
}

/// Its errors wrap an `ArchiveError`.
pub struct SnapshotReader<'a> {
    archive: &'a Archive,
    next_parts: std::vec::IntoIter<SnapshotPart>,
    part: Cursor<Vec<u8>>,
}

impl SnapshotPart {
    /// A missing part is a `DamagedObject` too.
    pub fn read_bytes(&self, archive: &Archive) -> Result<Vec<u8>> {
        let name = format!("{}/parts/{}", self.directory, self.digest);
        let max_bytes = lz4_flex::block::get_maximum_output_size(PART_BYTES) as u64;
        let bytes = archive.confirm_absence(archive.objects.read(&name, max_bytes), Option::is_none)?;
        let bytes = bytes
            .ok_or_else(|| DamagedObject(self.directory.clone()))
            .with_context(|| format!("{name} is missing"))?;
        let part =
            (hash_bulk(&bytes) == self.digest).then(|| lz4_flex::block::decompress(&bytes, PART_BYTES).ok());
        Ok(part.flatten().ok_or(DamagedObject(name))?)
    }
}

impl Read for SnapshotReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.part.position() == self.part.get_ref().len() as u64
            && let Some(part) = self.next_parts.next()
        {
            self.part = Cursor::new(
                self.archive.report_error(part.read_bytes(self.archive)).map_err(io::Error::other)?,
            );
        }
        self.part.read(buffer)
    }
}

impl Archive {
    /// Fails unless `credential` may sign a snapshot, and the store accepts one.
    pub fn probe_snapshot_writing(&self, credential: &ClientCredential) -> Result<()> {
        authenticate_archiver(&self.objects.network, credential)?;
        self.probe_reading().and_then(|()| self.probe_writing())
    }

    pub fn create_snapshot(&self, headers: Vec<BlockHeader>) -> SnapshotWriter<'_> {
        SnapshotWriter {
            archive: self,
            snapshot: Snapshot { headers, part_digests: Vec::new() },
            buffer: Vec::new(),
        }
    }

    /// Returns the ledger times under which snapshots are stored, newest first.
    pub fn list_snapshot_times(&self) -> Result<Vec<u64>> {
        let times_ms = self.confirm_absence(self.objects.list_directories(DIRECTORY), Vec::is_empty)?;
        Ok(times_ms.into_iter().rev().collect())
    }

    /// Returns the finished snapshots of `ledger_time_ms` whose signer `is_trusted`, newest first. Several share that time
    /// while one shard's ledger time stands still ahead of the others.
    pub fn list_snapshots(
        &self,
        ledger_time_ms: u64,
        mut is_trusted: impl FnMut(PublicKey) -> bool,
    ) -> Result<Vec<Snapshot>> {
        self.search_manifests(ledger_time_ms, &mut Vec::new(), |confirmed| {
            confirmed.archiver.key.is_some_and(&mut is_trusted)
        })
    }

    /// Returns the newest finished snapshot of any signer that no restore has discarded.
    pub(crate) fn find_newest_snapshot(&self) -> Result<Option<Snapshot>> {
        self.search_snapshots(&[], &mut Vec::new())
    }

    /// Returns the headers of all snapshots from `min_time_ms` on that no restore has discarded, and the newest time from
    /// then on that has a damaged manifest. An interrupted snapshot has no manifest, so a missing one counts as damaged only
    /// after `replayed_time_ms`, where its directory proves a block that was not replayed.
    pub fn list_snapshot_headers(
        &self,
        min_time_ms: u64,
        replayed_time_ms: u64,
    ) -> Result<(Vec<BlockHeader>, Option<u64>)> {
        let (mut headers, mut damaged_time_ms) = (Vec::new(), None);
        for time_ms in self.list_snapshot_times()?.into_iter().filter(|time_ms| *time_ms >= min_time_ms) {
            let mut damaged_manifests = Vec::new();
            let snapshots = self.search_manifests(time_ms, &mut damaged_manifests, |_| true)?;
            let is_damaged =
                !damaged_manifests.is_empty() || snapshots.is_empty() && time_ms > replayed_time_ms;
            let kept_snapshots =
                snapshots.into_iter().filter(|snapshot| !self.is_snapshot_discarded(snapshot));
            headers.extend(kept_snapshots.flat_map(|snapshot| snapshot.headers));
            damaged_time_ms = damaged_time_ms.max(is_damaged.then_some(time_ms));
        }
        Ok((headers, damaged_time_ms))
    }

    fn is_snapshot_discarded(&self, snapshot: &Snapshot) -> bool {
        let network = &self.objects.network;
        snapshot.headers.iter().any(|header| {
            network.is_discarded(header) || header.epoch.get_generation() > network.get_generation()
        })
    }

    /// Like [`Self::find_newest_snapshot`], but skips a snapshot with any of `lost_parts`.
    /// It appends the damaged manifests that may be newer to `damaged_manifests`.
    pub(crate) fn search_snapshots(
        &self,
        lost_parts: &[SnapshotPart],
        damaged_manifests: &mut Vec<DamagedObject>,
    ) -> Result<Option<Snapshot>> {
        let is_kept = |confirmed: &Confirmed<Snapshot>| {
            !self.is_snapshot_discarded(&confirmed.value)
                && !confirmed.value.list_parts().iter().any(|part| lost_parts.contains(part))
        };
        let find_newest =
            |time_ms| Ok(self.search_manifests(time_ms, damaged_manifests, is_kept)?.into_iter().next());
        self.list_snapshot_times()?.into_iter().map(find_newest).find_map(Result::transpose).transpose()
    }

    /// Returns the snapshots with the most blocks first.
    fn search_manifests(
        &self,
        ledger_time_ms: u64,
        damaged_manifests: &mut Vec<DamagedObject>,
        mut is_accepted: impl FnMut(&Confirmed<Snapshot>) -> bool,
    ) -> Result<Vec<Snapshot>> {
        let directory = format!("{}/manifest", get_directory(ledger_time_ms));
        let mut snapshots = Vec::new();
        for digest in self.objects.list_objects(&directory, |name, _| name.parse::<Digest>().ok())? {
            let name = format!("{directory}/{digest}");
            let bytes = ignore_damage(self.objects.read(&name, MAX_MANIFEST_BYTES))?;
            let confirmed: Option<Confirmed<Snapshot>> =
                bytes.and_then(|bytes| decode_confirmed(&self.objects.network, DIRECTORY, &bytes));
            damaged_manifests.extend(confirmed.is_none().then_some(DamagedObject(name)));
            snapshots.extend(confirmed.filter(&mut is_accepted).map(|confirmed| confirmed.value));
        }
        snapshots.sort_by_key(|snapshot| {
            Reverse(snapshot.headers.iter().map(|header| u128::from(header.height.0)).sum::<u128>())
        });
        self.confirm_absence(Ok(snapshots), Vec::is_empty)
    }

    pub fn open_snapshot<'a>(&'a self, snapshot: &'a Snapshot) -> SnapshotReader<'a> {
        SnapshotReader {
            archive: self,
            next_parts: snapshot.list_parts().into_iter(),
            part: Cursor::default(),
        }
    }
}
