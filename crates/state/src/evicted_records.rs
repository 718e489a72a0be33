//! Bloom filters of the records that recently left the cache, so that a request with an old but unused id, such as one
//! from a client's backlog, needs no read of the store.

use std::collections::BTreeMap;

/// With 16 bits per key, about 0.5% of absent keys match.
const KEYS_PER_WORD: usize = 4;
/// Twice the default timeout of a client.
const MAX_AGE_MS: u64 = 120_000;
/// A slice is evicted again if it is written again. Its filters are dropped once it has more than this many.
const MAX_FILTERS_PER_SLICE: usize = 16;

/// Each key sets four bits of one word.
struct Filter(Box<[u64]>);

impl Filter {
    fn locate(&self, hash: u64) -> (usize, u64) {
        let mask = (0..4).fold(0, |mask, index| mask | 1 << (hash >> (6 * index) & 63));
        ((((hash >> 32) * self.0.len() as u64) >> 32) as usize, mask)
    }

    fn may_contain(&self, hash: u64) -> bool {
        let (index, mask) = self.locate(hash);
        self.0[index] & mask == mask
    }

    fn get_size_bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&*self.0)
    }
}

/// A slice of ids is identified by the time at which it ends.
#[derive(Default)]
pub struct EvictedRecords {
    filters: BTreeMap<u64, Vec<Filter>>,
    size_bytes: usize,
    /// Slices that end at this time or earlier have no filters.
    dropped_end_ms: u64,
}

impl EvictedRecords {
    /// Returns false only if no record with `hash` was evicted from the slice that ends at `end_ms`.
    #[inline]
    pub fn may_contain(&self, end_ms: u64, hash: u64) -> bool {
        end_ms <= self.dropped_end_ms
            || self.filters.get(&end_ms).into_iter().flatten().any(|filter| filter.may_contain(hash))
    }

    pub fn insert(&mut self, end_ms: u64, hashes: impl ExactSizeIterator<Item = u64>) {
        if end_ms <= self.dropped_end_ms {
            return;
        }
        let mut filter = Filter(vec![0; hashes.len() / KEYS_PER_WORD + 1].into());
        for hash in hashes {
            let (index, mask) = filter.locate(hash);
            filter.0[index] |= mask;
        }
        self.size_bytes += filter.get_size_bytes();
        let filters = self.filters.entry(end_ms).or_default();
        filters.push(filter);
        if filters.len() > MAX_FILTERS_PER_SLICE {
            self.dropped_end_ms = end_ms;
        }
    }

    /// Drops the oldest filters until none is older than `MAX_AGE_MS` and the rest fit in `max_bytes`.
    pub fn trim(&mut self, ledger_time_ms: u64, max_bytes: usize) {
        let oldest_end_ms = self.dropped_end_ms.max(ledger_time_ms.saturating_sub(MAX_AGE_MS));
        while let Some(oldest) = self.filters.first_entry()
            && (*oldest.key() <= oldest_end_ms || self.size_bytes > max_bytes)
        {
            let (end_ms, filters) = oldest.remove_entry();
            self.size_bytes -= filters.iter().map(Filter::get_size_bytes).sum::<usize>();
            self.dropped_end_ms = self.dropped_end_ms.max(end_ms);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hash_number(number: u32) -> u64 {
        let digest = mojave_crypto::hash_parts(&[&number.to_le_bytes()]);
        u64::from_le_bytes(*digest.0.first_chunk().unwrap())
    }

    fn count_matches(evicted: &EvictedRecords, end_ms: u64, numbers: std::ops::Range<u32>) -> usize {
        numbers.filter(|number| evicted.may_contain(end_ms, hash_number(*number))).count()
    }

    #[test]
    fn evicted_records_always_match_and_others_rarely_until_their_filter_is_dropped() {
        let mut evicted = EvictedRecords::default();
        evicted.insert(128, (0..5000).map(hash_number));
        evicted.insert(128, (5000..6000).map(hash_number));
        evicted.insert(256, (0..1000).map(hash_number));
        evicted.trim(MAX_AGE_MS, 1 << 20);
        assert_eq!(count_matches(&evicted, 128, 0..6000), 6000);
        assert!(count_matches(&evicted, 128, 6000..16_000) < 200);
        assert_eq!(count_matches(&evicted, 384, 0..1000), 0);

        evicted.trim(MAX_AGE_MS, 4096);
        assert_eq!(count_matches(&evicted, 128, 0..16_000), 16_000);
        assert!(count_matches(&evicted, 256, 1000..2000) < 20);
        evicted.trim(MAX_AGE_MS + 256, 4096);
        assert_eq!((count_matches(&evicted, 256, 0..2000), evicted.size_bytes), (2000, 0));
    }
}
