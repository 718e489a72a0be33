//! What is kept for validators in state sync: for each peer at most two snapshots, for as long as it renews its lease.

use std::collections::BTreeMap;

use mojave_types::{Height, Micros, ValidatorId};

use crate::catalog::Catalog;
use crate::config::compute_deadline;
use crate::output::Outbox;

/// A request for an offer, which leases the first snapshot from `first_height` on. That may be a future one.
#[derive(Clone, Copy)]
struct Search {
    id: u64,
    min_height: Height,
    first_height: Height,
    /// Whether that snapshot is a certified checkpoint.
    is_certified: bool,
}

#[derive(Default)]
struct Lease {
    search: Option<Search>,
    downloaded_height: Option<Height>,
    expires_at: Micros,
}

pub struct Leases {
    timeout: Micros,
    leases: BTreeMap<ValidatorId, Lease>,
    /// How often each peer's lease has expired since that peer last ended one.
    expiry_counts: BTreeMap<ValidatorId, u32>,
    /// Whether a snapshot may have lost its last lease.
    has_released: bool,
}

impl Leases {
    pub fn new(timeout: Micros) -> Self {
        Self { timeout, leases: BTreeMap::new(), expiry_counts: BTreeMap::new(), has_released: false }
    }

    pub fn is_empty(&self) -> bool {
        self.leases.is_empty()
    }

    fn renew_lease(&mut self, peer: ValidatorId, now: Micros) -> &mut Lease {
        let lease = self.leases.entry(peer).or_default();
        lease.expires_at =
            compute_deadline(now, self.timeout, self.expiry_counts.get(&peer).copied().unwrap_or(0));
        lease
    }

    /// Returns the height from which the first snapshot is leased. A repeated request gets the same one.
    pub fn lease_offer(
        &mut self,
        peer: ValidatorId,
        id: u64,
        min_height: Height,
        newest: Height,
        now: Micros,
    ) -> Height {
        let search = &mut self.renew_lease(peer, now).search;
        let has_released =
            search.take_if(|search| search.id != id || search.min_height < min_height).is_some();
        let first_height = min_height.max(newest);
        let first_height =
            search.get_or_insert(Search { id, min_height, first_height, is_certified: false }).first_height;
        self.has_released |= has_released;
        first_height
    }

    /// Leases the `newest` certified checkpoint and returns its height. A repeated request gets the same one.
    pub fn lease_checkpoint(&mut self, peer: ValidatorId, id: u64, newest: Height, now: Micros) -> Height {
        let search = &mut self.renew_lease(peer, now).search;
        let has_released = search.take_if(|search| search.id != id || !search.is_certified).is_some();
        let new_search = Search { id, min_height: newest, first_height: newest, is_certified: true };
        let height = search.get_or_insert(new_search).first_height;
        self.has_released |= has_released;
        height
    }

    /// Leases the snapshot that `peer` downloads, if any, instead of the offer that led to it.
    pub fn lease_download(&mut self, peer: ValidatorId, height: Option<Height>, now: Micros) {
        let lease = self.renew_lease(peer, now);
        if std::mem::replace(&mut lease.downloaded_height, height) != height {
            lease.search.take_if(|search| Some(search.min_height) <= height);
            self.has_released = true;
        }
    }

    pub fn end_lease(&mut self, peer: ValidatorId) {
        self.has_released |= self.leases.remove(&peer).is_some();
        self.expiry_counts.remove(&peer);
    }

    /// Removes the expired leases, and returns whether anything was released since the last call.
    pub fn poll_releases(&mut self, now: Micros, outbox: &mut Outbox) -> bool {
        for (peer, _) in self.leases.extract_if(.., |_, lease| outbox.poll_timer(lease.expires_at, now)) {
            *self.expiry_counts.entry(peer).or_default() += 1;
            self.has_released = true;
        }
        std::mem::take(&mut self.has_released)
    }

    pub fn is_downloading(&self, peer: ValidatorId, height: Height) -> bool {
        self.leases.get(&peer).is_some_and(|lease| lease.downloaded_height == Some(height))
    }

    pub fn list_heights(&self, catalog: &Catalog) -> impl Iterator<Item = Height> {
        let find_offered =
            |search: Search| catalog.snapshots.range(search.first_height..).next().map(|(height, _)| *height);
        self.leases
            .values()
            .flat_map(move |lease| [lease.search.and_then(find_offered), lease.downloaded_height])
            .flatten()
    }
}
