//! What the two threads of a shard share.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};

use anyhow::Result;
use mojave_types::archive::Announcement;
use mojave_types::{AuthenticatedClient, ClientCredential, Height, Network, ShardId};

use super::announcer::Announcer;
use crate::archive::Archive;
use crate::segments::Segments;

pub struct ShardContext {
    pub archive: Arc<Archive>,
    pub credential: ClientCredential,
    pub announcer: Announcer,
    pub shard: ShardId,
    /// The blocks from this height on are left to the follower. It is `u64::MAX` while no validator has the
    /// follower's next block.
    pub repair_end_height: AtomicU64,
    /// Set by a repair. It ends the follower's wait at a gap.
    pub has_repaired: AtomicBool,
}

impl ShardContext {
    pub fn new(
        archive: Arc<Archive>,
        credential: ClientCredential,
        announcer: Announcer,
        shard: ShardId,
    ) -> Self {
        Self {
            archive,
            credential,
            announcer,
            shard,
            repair_end_height: 0.into(),
            has_repaired: false.into(),
        }
    }

    pub fn get_network(&self) -> &Arc<Network> {
        &self.archive.objects.network
    }

    pub fn get_segments(&self) -> Segments<'_> {
        self.archive.get_segments(self.shard)
    }

    /// Stores verified `blocks`, and tells the shard's validators to read them back.
    pub fn publish_segment(&self, first_height: Height, blocks: &[Vec<u8>]) -> Result<()> {
        let id = self.get_segments().store_segment(&self.credential, first_height, blocks)?;
        let members = self.get_network().validators().filter(|validator| validator.shard == self.shard);
        members.for_each(|validator| self.announcer.send(validator, Announcement::Segment(id)));
        Ok(())
    }

    pub fn is_own_key(&self, archiver: &AuthenticatedClient) -> bool {
        archiver.key == Some(self.credential.secret_key.public_key())
    }
}
