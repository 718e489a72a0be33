//! The snapshots that are kept for validators in state sync. Each peer has one lease.

use std::collections::BTreeMap;

use mojave_types::{Height, Micros, ValidatorId};

use crate::Tuning;
use crate::catalog::Catalog;

struct Lease {
    /// Newest first.
    heights: Vec<Height>,
    started_at: Micros,
    renewed_at: Micros,
    /// The last time at which the peer downloaded from these snapshots or waited for their manifests.
    used_at: Micros,
}

#[derive(Default)]
pub struct Leases(BTreeMap<ValidatorId, Lease>);

impl Leases {
    pub fn remove_expired(&mut self, tuning: &Tuning, now: Micros) {
        self.0.retain(|_, lease| {
            now.saturating_sub(lease.renewed_at) <= tuning.lease_timeout
                && now.saturating_sub(lease.started_at) <= tuning.max_lease_duration
        });
    }

    pub fn remove(&mut self, peer: ValidatorId) {
        self.0.remove(&peer);
    }

    /// Leases snapshots above a height. A peer keeps its earlier ones for a while, because its committee must
    /// offer the same snapshot although each member finishes its manifest at another time.
    pub fn lease_offers(
        &mut self,
        peer: ValidatorId,
        above: Height,
        is_pending: impl Fn(Height) -> bool,
        catalog: &Catalog,
        tuning: &Tuning,
        now: Micros,
    ) {
        if let Some(lease) = self.0.get_mut(&peer) {
            lease.heights.retain(|height| *height > above);
            lease.renewed_at = now;
            if lease.heights.iter().any(|height| is_pending(*height)) {
                lease.used_at = now;
            }
            if !lease.heights.is_empty() && now.saturating_sub(lease.used_at) <= tuning.stall_timeout {
                return;
            }
        }
        let heights = catalog.list_recent_heights().filter(|height| *height > above).collect();
        self.0.insert(peer, Lease { heights, started_at: now, renewed_at: now, used_at: now });
    }

    /// Leases only the snapshot that `peer` downloads, and returns whether it may. Only a recent snapshot
    /// starts a new lease, so that a peer cannot keep one forever.
    pub fn lease_download(
        &mut self,
        peer: ValidatorId,
        height: Height,
        catalog: &Catalog,
        now: Micros,
    ) -> bool {
        let started_at = match self.0.get(&peer) {
            Some(lease) if lease.heights.contains(&height) => lease.started_at,
            _ if catalog.list_recent_heights().any(|recent| recent == height) => now,
            _ => return false,
        };
        self.0.insert(peer, Lease { heights: vec![height], started_at, renewed_at: now, used_at: now });
        true
    }

    pub fn get_heights(&self, peer: ValidatorId) -> &[Height] {
        self.0.get(&peer).map_or(&[], |lease| &lease.heights)
    }

    pub fn list_peers(&self) -> impl Iterator<Item = ValidatorId> + '_ {
        self.0.keys().copied()
    }

    /// Returns the heights of the leases that started at or after `time`.
    pub fn list_heights_since(&self, time: Micros) -> impl Iterator<Item = Height> + '_ {
        self.0
            .values()
            .filter(move |lease| lease.started_at >= time)
            .flat_map(|lease| lease.heights.iter().copied())
    }
}
