//! What the two threads of a shard share.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};

use mojave_types::{AuthenticatedClient, ClientCredential, Network, ShardId};

use crate::archive::Archive;
use crate::segments::Segments;

pub struct ShardContext {
    pub archive: Arc<Archive>,
    pub credential: ClientCredential,
    pub shard: ShardId,
    /// The blocks from this height on are left to the follower. It is `u64::MAX` while no validator sends the follower
    /// its next block, which may be lost.
    pub repair_end_height: AtomicU64,
    /// Set by a repair, and cleared by a stalled follower, which then looks for a later segment.
    pub has_repaired: AtomicBool,
}

impl ShardContext {
    pub fn new(archive: Arc<Archive>, credential: ClientCredential, shard: ShardId) -> Self {
        Self { archive, credential, shard, repair_end_height: 0.into(), has_repaired: false.into() }
    }

    pub fn get_network(&self) -> &Arc<Network> {
        &self.archive.objects.network
    }

    pub fn get_segments(&self) -> Segments<'_> {
        self.archive.get_segments(self.shard)
    }

    pub fn is_own_key(&self, archiver: &AuthenticatedClient) -> bool {
        archiver.key == Some(self.credential.secret_key.public_key())
    }
}
