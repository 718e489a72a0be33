//! Sealed volumes in the archive: the volume's file in parts of equal size, and a manifest.
//!
//! The root determines every byte of both, and readers verify pages against it, so they need no confirmation.

use std::collections::BTreeSet;
use std::collections::btree_map::{BTreeMap, Entry};
use std::sync::mpsc::{self, Receiver, Sender};

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use mojave_crypto::{Digest, hash_bulk};
use mojave_types::volume::{ProvenPages, VolumeFile, VolumeKey};
use mojave_types::{decode, encode, hash_value};
use mojave_volume::{Extent, VolumeWriter, read_pages_with};

use crate::confirmation::decode_confirmed;
use crate::objects::{DamagedObject, Objects, ignore_damage};

const PART_BYTES: usize = 4 << 20;
/// It covers the root node.
const TAIL_BYTES: usize = 24 << 10;
/// It allows a volume of 500 GB.
const MAX_MANIFEST_BYTES: u64 = 4 << 20;
/// About two parts.
const NODES_PER_READ: usize = 16;
const MANIFEST_NAME: &str = "manifest-2";
/// The confirmed manifest of format 1, whose parts are named by their indexes alone.
const OLD_MANIFEST_NAME: &str = "manifest";

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Manifest {
    part_digests: Vec<Digest>,
    /// The size of all parts. The file continues with `tail`.
    tail_offset: u64,
    tail: Vec<u8>,
    #[borsh(skip)]
    is_format_1: bool,
}

#[derive(Clone, Copy)]
pub(crate) struct ArchivedVolume<'a> {
    pub objects: &'a Objects,
    pub root: Digest,
}

impl ArchivedVolume<'_> {
    fn get_name(self, file_name: &str) -> String {
        format!("volumes/{}/{file_name}", self.root)
    }

    fn get_part_name(self, manifest: &Manifest, index: usize) -> String {
        match manifest.is_format_1 {
            true => self.get_name(&format!("{index:06}")),
            false => self.get_name(&format!("{index:06}-{}", manifest.part_digests[index])),
        }
    }

    fn compute_checksum(self, manifest: &Manifest) -> Digest {
        hash_value("mojave/volume-manifest:", &(self.root, manifest))
    }

    fn read_manifest(self) -> Result<Option<Manifest>> {
        let (name, old_name) = (self.get_name(MANIFEST_NAME), self.get_name(OLD_MANIFEST_NAME));
        if let Some(bytes) = self.objects.read(&name, MAX_MANIFEST_BYTES)? {
            let is_intact =
                |(manifest, checksum): &(Manifest, Digest)| self.compute_checksum(manifest) == *checksum;
            return Ok(Some(decode(&bytes).ok().filter(is_intact).ok_or(DamagedObject(name))?.0));
        }
        let Some(bytes) = self.objects.read(&old_name, MAX_MANIFEST_BYTES)? else { return Ok(None) };
        let confirmed = decode_confirmed::<Manifest>(&self.objects.network, &old_name, &bytes);
        Ok(Some(Manifest { is_format_1: true, ..confirmed.ok_or(DamagedObject(old_name))?.value }))
    }

    fn read_part(self, manifest: &Manifest, index: usize) -> Result<Bytes> {
        let digest = manifest.part_digests.get(index).ok_or_else(|| DamagedObject(self.get_name("")))?;
        let name = self.get_part_name(manifest, index);
        let part = self.objects.read(&name, PART_BYTES as u64)?;
        Ok(part.filter(|part| hash_bulk(part) == *digest).ok_or(DamagedObject(name))?)
    }

    /// Reads every byte, and returns the size of the volume's file.
    pub fn check(self) -> Result<Option<u64>> {
        let Some(manifest) = self.read_manifest()? else { return Ok(None) };
        (0..manifest.part_digests.len()).try_for_each(|index| self.read_part(&manifest, index).map(drop))?;
        Ok(Some(manifest.tail_offset.saturating_add(manifest.tail.len() as u64)))
    }

    /// Returns whether the manifest is intact, and each of its parts is listed.
    pub fn has_listed_parts(self) -> Result<bool> {
        let Some(manifest) = ignore_damage(self.read_manifest())? else { return Ok(false) };
        let names = self
            .objects
            .list_objects(&format!("volumes/{}", self.root), |name, _| Some(self.get_name(name)))?;
        let names = BTreeSet::from_iter(names);
        Ok((0..manifest.part_digests.len())
            .all(|index| names.contains(&self.get_part_name(&manifest, index))))
    }

    /// Reads whole parts into `parts`, since some stores ignore ranges.
    fn read_range(
        self,
        manifest: &Manifest,
        parts: &mut BTreeMap<u64, Bytes>,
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
                Entry::Vacant(entry) => entry.insert(self.read_part(manifest, index as usize)?),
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
        let Some(manifest) = self.read_manifest()? else {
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
            return Err(read_error.unwrap_or_else(|| DamagedObject(self.get_name("")).into()));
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
            manifest.part_digests.push(hash_bulk(&part));
            manifest.tail_offset += part.len() as u64;
            let name = self.volume.get_part_name(manifest, manifest.part_digests.len() - 1);
            self.volume.objects.write(&name, part.into())?;
        }
        Ok(())
    }
}

/// Rebuilds the volume's file from its pages and stores it. `fetch_pages` must return verified pages, one of which
/// covers its key.
pub(crate) fn store_volume(
    volume: ArchivedVolume,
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
    let bytes = encode(&(&parts.manifest, volume.compute_checksum(&parts.manifest)));
    volume.objects.write(&volume.get_name(MANIFEST_NAME), bytes.into())
}
