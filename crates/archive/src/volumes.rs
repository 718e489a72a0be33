//! Sealed volumes in the archive: the volume's file in parts of equal size, and a confirmed manifest.

use std::collections::btree_map::{BTreeMap, Entry};
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::{Digest, hash_bulk};
use mojave_types::volume::{ProvenPages, VolumeFile, VolumeKey};
use mojave_types::{AuthenticatedClient, ClientCredential};
use mojave_volume::{Extent, VolumeWriter, read_pages_with};
use object_store::PutMode;

use crate::confirmation::{DamagedObject, read_confirmed, write_confirmed};
use crate::objects::Objects;

const PART_BYTES: usize = 4 << 20;
/// It covers the root node.
const TAIL_BYTES: usize = 24 << 10;
/// It limits a read-back to 40 MB/s, since a validator's link also carries consensus.
const PART_READ_INTERVAL: Duration = Duration::from_millis(100);
/// About two parts.
const NODES_PER_READ: usize = 16;

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Manifest {
    part_digests: Vec<Digest>,
    /// The size of all parts. The file continues with `tail`.
    tail_offset: u64,
    tail: Vec<u8>,
}

#[derive(Clone, Copy)]
pub(crate) struct ArchivedVolume<'a> {
    pub objects: &'a Objects,
    pub root: Digest,
}

impl ArchivedVolume<'_> {
    fn get_manifest_name(self) -> String {
        format!("volumes/{}/manifest", self.root)
    }

    fn get_part_name(self, index: u64) -> String {
        format!("volumes/{}/{index:06}", self.root)
    }

    pub fn check(self, reads_contents: bool) -> Result<Option<AuthenticatedClient>> {
        let Some((manifest, archiver)) = read_confirmed::<Manifest>(self.objects, &self.get_manifest_name())?
        else {
            return Ok(None);
        };
        for (index, digest) in (0..).zip(manifest.part_digests).filter(|_| reads_contents) {
            std::thread::sleep(PART_READ_INTERVAL);
            let name = self.get_part_name(index);
            let part = self.objects.read(&name, None)?;
            ensure!(part.is_some_and(|part| hash_bulk(&part) == digest), DamagedObject(name));
        }
        Ok(Some(archiver))
    }

    /// Reads whole parts into `parts`, since some stores ignore ranges.
    fn read_range(
        self,
        manifest: &Manifest,
        parts: &mut BTreeMap<u64, Vec<u8>>,
        mut offset: u64,
        length: usize,
    ) -> Result<Vec<u8>> {
        let (end, part_bytes) = (offset.saturating_add(length as u64), PART_BYTES as u64);
        let mut bytes = Vec::new();
        while offset < end.min(manifest.tail_offset) {
            let (index, start) = (offset / part_bytes, offset % part_bytes);
            let count = (end.min(manifest.tail_offset) - offset).min(part_bytes - start);
            let part = match parts.entry(index) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => entry.insert(
                    self.objects.read(&self.get_part_name(index), None)?.unwrap_or_default().to_vec(),
                ),
            };
            bytes.extend_from_slice(part.get(start as usize..(start + count) as usize).unwrap_or_default());
            offset += count;
        }
        let [start, end] = [offset, end].map(|offset| offset.saturating_sub(manifest.tail_offset) as usize);
        bytes.extend_from_slice(manifest.tail.get(start..end).unwrap_or_default());
        Ok(bytes)
    }

    /// Fails only if the first node is unreadable.
    pub fn read_nodes(self, mut key: VolumeKey) -> Result<Vec<ProvenPages>> {
        let Some((manifest, _)) = read_confirmed::<Manifest>(self.objects, &self.get_manifest_name())? else {
            return Ok(Vec::new());
        };
        let size_bytes = manifest.tail_offset.saturating_add(manifest.tail.len() as u64);
        let (mut parts, mut nodes, mut read_error) = (BTreeMap::new(), Vec::new(), None);
        let mut read_range = |offset, length| {
            self.read_range(&manifest, &mut parts, offset, length)
                .map_err(|error| read_error = Some(error))
                .ok()
        };
        while nodes.len() < NODES_PER_READ
            && key != VolumeKey::MAX
            && let Some(node) = read_pages_with(&mut read_range, size_bytes, &self.root, key, Extent::Node)
        {
            key = node.iter_from(key).last().map_or(VolumeKey::MAX, |page| page.end);
            nodes.push(node);
        }
        if nodes.is_empty() {
            return Err(read_error.unwrap_or_else(|| DamagedObject(format!("volumes/{}", self.root)).into()));
        }
        Ok(nodes)
    }
}

/// Passes a writer's output to the upload, since a `VolumeFile` cannot return an error.
struct ChannelFile(Sender<Vec<u8>>);

impl VolumeFile for ChannelFile {
    fn append(&mut self, bytes: &[u8]) {
        self.0.send(bytes.to_vec()).expect("the receiver outlives the writer");
    }

    fn commit(self: Box<Self>, _: &Digest) {}
}

struct PartWriter<'a> {
    volume: ArchivedVolume<'a>,
    file_contents: Receiver<Vec<u8>>,
    /// Its tail holds all bytes that are in no part yet.
    manifest: Manifest,
}

impl PartWriter<'_> {
    /// Writes parts while at least `min_bytes` precede the tail.
    fn write_parts(&mut self, min_bytes: usize) -> Result<()> {
        let manifest = &mut self.manifest;
        self.file_contents.try_iter().for_each(|bytes| manifest.tail.extend(bytes));
        while manifest.tail.len() >= min_bytes + TAIL_BYTES {
            let remainder = manifest.tail.split_off(PART_BYTES.min(manifest.tail.len() - TAIL_BYTES));
            let part = std::mem::replace(&mut manifest.tail, remainder);
            let name = self.volume.get_part_name(manifest.part_digests.len() as u64);
            manifest.part_digests.push(hash_bulk(&part));
            manifest.tail_offset += part.len() as u64;
            self.volume.objects.write(&name, part.into(), PutMode::Overwrite)?;
        }
        Ok(())
    }
}

/// Rebuilds the volume's file from its pages and stores it. `fetch_pages` must return verified pages, one of which
/// covers its key. Only the root determines the parts, so overwriting those of another upload changes nothing.
pub(crate) fn store_volume(
    volume: ArchivedVolume,
    credential: &ClientCredential,
    mut fetch_pages: impl FnMut(VolumeKey) -> Result<ProvenPages>,
) -> Result<()> {
    let (sender, file_contents) = mpsc::channel();
    let mut parts = PartWriter { volume, file_contents, manifest: Manifest::default() };
    let mut writer = VolumeWriter::for_file(Box::new(ChannelFile(sender)));
    let mut cursor = VolumeKey::MIN;
    while cursor != VolumeKey::MAX {
        for page in fetch_pages(cursor)?.iter_from(cursor) {
            page.iter_rows().for_each(|(key, value)| writer.append_row(key, value));
            cursor = page.end;
        }
        parts.write_parts(PART_BYTES)?;
    }
    let root = writer.commit();
    ensure!(root == volume.root, "the pages of volume {} rebuild to root {root}", volume.root);
    parts.write_parts(1)?;
    write_confirmed(
        volume.objects,
        credential,
        &volume.get_manifest_name(),
        &parts.manifest,
        PutMode::Overwrite,
    )
    .map(drop)
}
