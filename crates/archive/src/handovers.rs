//! The handovers of all shards, so that a reader of the archive alone can verify any block. Each verifies by itself.

use std::collections::BTreeSet;
use std::sync::PoisonError;

use anyhow::Result;
use mojave_crypto::{Digest, hash_bulk};
use mojave_types::{Handover, Height, ShardId, decode, encode};

use crate::archive::Archive;
use crate::objects::{Objects, ignore_damage};

const DIRECTORY: &str = "handovers";
const MAX_OBJECT_BYTES: u64 = 64 << 10;

/// The generation, the shard and the height of the last block.
type HandoverId = (usize, ShardId, Height);

fn get_id(handover: &Handover) -> HandoverId {
    let header = &handover.certificate.header;
    (header.epoch.get_generation(), header.shard, header.height)
}

/// The digest is that of the object, since two archivers may have different signatures.
fn get_name(((generation, shard, height), digest): (HandoverId, Digest)) -> String {
    format!("{DIRECTORY}/{generation:06}-{:05}-{:020}-{digest}", shard.0, height.0)
}

fn parse_name(name: &str) -> Option<(HandoverId, Digest)> {
    let [generation, shard, height, digest] = Vec::from_iter(name.split('-')).try_into().ok()?;
    Some((
        (generation.parse().ok()?, ShardId(shard.parse().ok()?), Height(height.parse().ok()?)),
        digest.parse().ok()?,
    ))
}

impl Objects {
    /// Adds the stored handovers of the newest generation to the network. Returns whether one was new.
    pub(crate) fn load_handovers(&self) -> Result<bool> {
        let (network, mut has_new) = (&self.network, false);
        for name in BTreeSet::from_iter(self.list_objects(DIRECTORY, |name, _| parse_name(name))?) {
            let ((generation, shard, height), _) = name;
            let is_next = generation == network.get_generation()
                && network.get_committee(shard).is_some()
                && !network.is_superseded(shard, height);
            if is_next
                && let Some(bytes) = ignore_damage(self.read(&get_name(name), MAX_OBJECT_BYTES))?
                && let Ok(handover) = decode(&bytes)
            {
                has_new |= network.add_handover(&handover) == Ok(true);
            }
        }
        Ok(has_new)
    }
}

impl Archive {
    /// Adds the stored handovers to the network with which it was opened.
    pub fn load_handovers(&self) -> Result<()> {
        self.objects.load_handovers().map(drop)
    }

    pub(crate) fn store_handover(&self, handover: &Handover) -> Result<()> {
        let bytes = encode(handover);
        self.objects.write(&get_name((get_id(handover), hash_bulk(&bytes))), bytes.into())
    }

    /// Returns the known handovers that are not listed, although a later block of their shard is archived.
    pub(crate) fn list_lost_handovers(&self) -> Result<Vec<&Handover>> {
        let mut lost_handovers = Vec::new();
        let mut handovers = self.objects.network.iter_handovers(&[]).peekable();
        let list_ids = || self.objects.list_objects(DIRECTORY, |name, _| parse_name(name).map(|(id, _)| id));
        let ids = if handovers.peek().is_some() { list_ids()? } else { Vec::new() };
        for handover in handovers.filter(|handover| !ids.contains(&get_id(handover))) {
            let (_, shard, height) = get_id(handover);
            if self.get_segments(shard).find_last_named_height()? > height
                && !list_ids()?.contains(&get_id(handover))
            {
                lost_handovers.push(handover);
            }
        }
        Ok(lost_handovers)
    }

    /// Stores the known handovers that this process has not stored yet.
    pub(crate) fn record_handovers(&self) -> Result<()> {
        let mut stored_counts = self.stored_handover_counts.lock().unwrap_or_else(PoisonError::into_inner);
        let counts = self.objects.network.count_handovers();
        for handover in self.objects.network.iter_handovers(&stored_counts) {
            self.store_handover(handover)?;
        }
        *stored_counts = counts;
        Ok(())
    }
}
