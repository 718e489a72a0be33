//! What a validator stops doing as its disk fills, so that no write fails.

use mojave_sync::DiskBudget;

use crate::message::PeerMessage;

/// The reserve for the log, a flush and a volume, besides twice the state for compaction and state sync.
const BASE_RESERVE_BYTES: u64 = 1 << 30;
/// Leases stop this fraction of the reserve above it. Any more would keep state syncs from converging on disks that still serve.
const LEASE_MARGIN_DIVISOR: u64 = 8;
/// The margin on a small disk, up to half its reserve. It covers the batches that arrive before a release.
const MIN_LEASE_MARGIN_BYTES: u64 = 16 << 20;

/// The file system of the data directory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskSpace {
    pub available_bytes: u64,
    pub capacity_bytes: u64,
}

impl DiskSpace {
    /// Returns the free space below which a validator with `state_bytes` refuses new requests.
    pub fn compute_reserve_bytes(self, state_bytes: u64) -> u64 {
        compute_needed_bytes(state_bytes).min(self.capacity_bytes / 5)
    }

    /// Returns whether a further state of `state_bytes` leaves the reserve free.
    pub fn has_room_for_state(self, state_bytes: u64) -> bool {
        self.available_bytes >= state_bytes.saturating_add(self.compute_reserve_bytes(state_bytes))
    }

    /// Returns the free space that leases and a growing log may still take, without causing a refusal.
    pub(crate) fn compute_spare_bytes(self, state_bytes: u64) -> u64 {
        let reserve_bytes = self.compute_reserve_bytes(state_bytes);
        let margin_bytes =
            (reserve_bytes / LEASE_MARGIN_DIVISOR).max(MIN_LEASE_MARGIN_BYTES.min(reserve_bytes / 2));
        self.available_bytes.saturating_sub(reserve_bytes + margin_bytes)
    }

    /// A move must leave half a reserve more than the state needs with its `incoming_bytes`, so that the shard keeps
    /// accepting requests. An urgent download may continue until the validator pauses.
    pub(crate) fn compute_download_budget(self, state_bytes: u64, incoming_bytes: u64) -> DiskBudget {
        let future_reserve_bytes = self.compute_reserve_bytes(state_bytes.saturating_add(incoming_bytes));
        DiskBudget {
            optional_bytes: self.available_bytes.saturating_sub(future_reserve_bytes / 2 * 3),
            urgent_bytes: self.available_bytes.saturating_sub(self.compute_reserve_bytes(state_bytes) / 4),
        }
    }
}

fn compute_needed_bytes(state_bytes: u64) -> u64 {
    BASE_RESERVE_BYTES.saturating_add(state_bytes.saturating_mul(2))
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum DiskPressure {
    #[default]
    Normal,
    /// The validator has logged a warning.
    Warning,
    /// It refuses new requests and repairs no volume. It still executes what others order.
    Refusing,
    /// It also ignores its peers, as in a partition, so that it writes nothing more.
    Paused,
}

#[derive(Default)]
pub(crate) struct DiskGuard {
    pub pressure: DiskPressure,
}

impl DiskGuard {
    /// `state_bytes` is the size of the live state.
    pub fn update(&mut self, space: DiskSpace, state_bytes: u64) {
        let DiskSpace { available_bytes, capacity_bytes } = space;
        let (needed_bytes, reserve_bytes) =
            (compute_needed_bytes(state_bytes), space.compute_reserve_bytes(state_bytes));
        let thresholds = [
            (DiskPressure::Paused, reserve_bytes / 4),
            (DiskPressure::Refusing, reserve_bytes),
            (DiskPressure::Warning, needed_bytes.saturating_mul(8).min(capacity_bytes / 3)),
        ];
        // A level ends a quarter above its threshold, so that temporary files do not toggle it.
        let is_reached = |&(pressure, bytes): &(DiskPressure, u64)| {
            available_bytes < if pressure <= self.pressure { bytes + bytes / 4 } else { bytes }
        };
        let pressure =
            thresholds.into_iter().find(is_reached).map_or(DiskPressure::Normal, |(pressure, _)| pressure);
        if std::mem::replace(&mut self.pressure, pressure) == pressure {
            return;
        }
        match pressure {
            DiskPressure::Normal => tracing::info!(available_bytes, "the disk has enough space again"),
            DiskPressure::Warning => tracing::warn!(
                available_bytes,
                reserve_bytes,
                "the disk is filling; new requests are refused below reserve_bytes"
            ),
            DiskPressure::Refusing => {
                tracing::error!(
                    available_bytes,
                    reserve_bytes,
                    "the disk is nearly full; refusing new requests"
                )
            }
            DiskPressure::Paused => {
                tracing::error!(available_bytes, "the disk is full; leaving consensus until space is freed")
            }
        }
    }

    /// A paused validator still serves its volumes, which may be the last copies.
    pub fn accepts_message(&self, message: &PeerMessage) -> bool {
        self.pressure < DiskPressure::Paused || matches!(message, PeerMessage::Volume(_))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn leases_last_through_most_of_the_warning_level_and_end_above_the_reserve() {
        for (capacity_mib, lasting_mib, ending_mib) in
            [(160, 49, 47), (1000, 230, 220), (100_000, 1200, 1100)]
        {
            let [lasting, ending] = [lasting_mib, ending_mib]
                .map(|mib| DiskSpace { available_bytes: mib << 20, capacity_bytes: capacity_mib << 20 });
            let mut guard = DiskGuard::default();
            guard.update(ending, 0);
            assert!(lasting.compute_spare_bytes(0) > 0, "{lasting:?}");
            assert_eq!((ending.compute_spare_bytes(0), guard.pressure), (0, DiskPressure::Warning));
        }
    }

    #[test]
    fn move_that_uses_its_whole_budget_causes_no_refusal() {
        for (capacity_mib, available_mib) in [(120, 45), (120, 57), (100_000, 3000), (100_000, 30_000)] {
            let space =
                DiskSpace { available_bytes: available_mib << 20, capacity_bytes: capacity_mib << 20 };
            let fits = |size_bytes: &u64| {
                space.compute_download_budget(0, *size_bytes).optional_bytes >= *size_bytes
            };
            let size_bytes = (1..=available_mib).map(|mib| mib << 20).take_while(fits).last().unwrap();
            let mut guard = DiskGuard::default();
            guard.update(
                DiskSpace { available_bytes: space.available_bytes - size_bytes, ..space },
                size_bytes,
            );
            assert!(guard.pressure < DiskPressure::Refusing, "{space:?}");
        }
    }
}
