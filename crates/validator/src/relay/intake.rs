//! The verified bundles that wait for this validator's next batch, and the window that limits them during a move.
//!
//! A move waits twice for a message of the control shard, and that cannot pass anything that is ordered already. So while a
//! shard exports a bucket, it orders only as many receipts as keep its executor busy. The rest wait here, where the control
//! shard's bundles pass them. See `journal/decisions/moves-under-overload.md`.

use std::collections::VecDeque;

use mojave_types::{Bundle, CONTROL_SHARD, Micros, ShardId, VerifiedItem};

/// The source of a bundle and its first sequence number.
type BundleKey = (ShardId, u64);

struct QueuedBundle {
    item: VerifiedItem,
    size_bytes: usize,
    /// `None` if the window does not apply to it.
    key: Option<BundleKey>,
}

struct ProposedBundle {
    key: BundleKey,
    size_bytes: usize,
    /// Its batch may never be committed.
    expires_at: Micros,
}

#[derive(Default)]
pub(super) struct Intake {
    queue: VecDeque<QueuedBundle>,
    queued_bytes: usize,
    /// The bundles that were taken under a window, and are not executed.
    proposed: Vec<ProposedBundle>,
    /// A bundle is taken only while `proposed` has at most this size.
    pub window_bytes: Option<usize>,
}

fn get_key(bundle: &Bundle) -> BundleKey {
    (bundle.source(), bundle.run.first_sequence)
}

impl Intake {
    pub fn push_bundle(&mut self, item: VerifiedItem, size_bytes: usize) {
        let is_limited =
            |bundle: &&Bundle| bundle.source() != CONTROL_SHARD && !bundle.run.segments.is_empty();
        let key = item.item().get_bundle().filter(is_limited).map(get_key);
        self.queue.push_back(QueuedBundle { item, size_bytes, key });
        self.queued_bytes += size_bytes;
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    /// Returns a predicate that tells, for each queued bundle in order, whether the window has room for it.
    fn create_filter(&self) -> impl FnMut(&QueuedBundle) -> bool + use<> {
        let window_bytes = self.window_bytes.unwrap_or(usize::MAX);
        let mut used_bytes: usize = self.proposed.iter().map(|proposed| proposed.size_bytes).sum();
        move |queued| {
            let has_room = queued.key.is_none() || used_bytes <= window_bytes;
            used_bytes += queued.key.map_or(0, |_| queued.size_bytes);
            has_room
        }
    }

    /// Returns the size of the result of [`Self::take_bundles`].
    pub fn count_ready_bytes(&self) -> usize {
        let mut has_room = self.create_filter();
        self.queue.iter().filter(|queued| has_room(queued)).map(|queued| queued.size_bytes).sum()
    }

    /// Returns the bundles for which the window has room. They occupy it until their execution, or `expires_at`.
    pub fn take_bundles(&mut self, expires_at: Micros) -> VecDeque<VerifiedItem> {
        let (mut has_room, mut items) = (self.create_filter(), VecDeque::new());
        for queued in std::mem::take(&mut self.queue) {
            if !has_room(&queued) {
                self.queue.push_back(queued);
                continue;
            }
            let QueuedBundle { item, size_bytes, key } = queued;
            self.queued_bytes -= size_bytes;
            self.proposed.extend(key.filter(|_| self.window_bytes.is_some()).map(|key| ProposedBundle {
                key,
                size_bytes,
                expires_at,
            }));
            items.push_back(item);
        }
        items
    }

    pub fn remove_expired(&mut self, now: Micros) {
        self.proposed.retain(|proposed| now < proposed.expires_at);
    }

    pub fn observe_executed(&mut self, bundle: &Bundle) {
        self.proposed.retain(|proposed| proposed.key != get_key(bundle) || bundle.run.segments.is_empty());
    }
}
