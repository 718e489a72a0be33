//! Splitting a block into fragments with Reed-Solomon parity, and restoring it from any `data_count` of them.

use borsh::{BorshDeserialize, BorshSerialize};
use reed_solomon_simd::ReedSolomonEncoder;
use reed_solomon_simd::rate::{DefaultRateDecoder, RateDecoder};

use super::small_code::{MAX_POSITION_COUNT, SmallCodeEngine};

/// With its usual parity, such a block fills one segmentation offload at an MTU of 1,500.
pub(super) const MAX_DATA_COUNT: usize = 40;
const MAX_PARITY_COUNT: u8 = 8;
const _: () = assert!(MAX_DATA_COUNT + MAX_PARITY_COUNT.next_power_of_two() as usize <= MAX_POSITION_COUNT);
/// A block counts as at least this much of a window, which bounds the number of blocks.
pub(super) const MIN_BLOCK_COST_BYTES: usize = 256;

/// The packet loss against which parity protects a block, so that fewer than one in 20,000 needs a repair.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Protection {
    None = 0,
    /// 0.5%
    Normal = 1,
    /// 3%
    High = 2,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Layout {
    block_bytes: u32,
    data_count: u8,
    parity_count: u8,
}

impl Layout {
    /// `max_fragment_bytes` is even, and `block_bytes` fits `MAX_DATA_COUNT` fragments.
    pub fn plan(block_bytes: usize, max_fragment_bytes: usize, protection: Protection) -> Self {
        let data_count = block_bytes.div_ceil(max_fragment_bytes) as u8;
        let normal_count = match data_count {
            ..=1 => 1,
            2..=9 => 2,
            10..=26 => 3,
            _ => 4,
        };
        Self { block_bytes: block_bytes as u32, data_count, parity_count: normal_count * protection as u8 }
    }

    pub fn is_valid(self) -> bool {
        (1..=MAX_DATA_COUNT).contains(&self.get_data_count())
            && self.parity_count <= MAX_PARITY_COUNT.min(2 * self.data_count)
            && self.block_bytes > 0
    }

    pub fn get_block_bytes(self) -> usize {
        self.block_bytes as usize
    }

    pub fn get_data_count(self) -> usize {
        self.data_count.into()
    }

    pub fn count_fragments(self) -> usize {
        self.get_data_count() + usize::from(self.parity_count)
    }

    /// The code works on pairs of bytes.
    pub fn get_fragment_bytes(self) -> usize {
        self.get_block_bytes().div_ceil(self.get_data_count()).next_multiple_of(2)
    }

    /// Returns the bits of the data fragments.
    pub fn get_data_bits(self) -> u64 {
        (1 << self.data_count) - 1
    }

    /// Returns the memory that the block takes at either end.
    pub fn get_cost_bytes(self) -> usize {
        (self.count_fragments() * self.get_fragment_bytes()).max(MIN_BLOCK_COST_BYTES)
    }
}

/// The working memory of the code, which all paths share. It is created on first use.
#[derive(Default)]
pub(super) struct Coder {
    encoder: Option<ReedSolomonEncoder>,
    decoder: Option<DefaultRateDecoder<SmallCodeEngine>>,
}

impl Coder {
    /// Builds the library's tables, which takes 9 ms, on another thread.
    pub fn start_building_tables() {
        static START: std::sync::Once = std::sync::Once::new();
        let build_tables = || {
            let layout = Layout::plan(4, 2, Protection::Normal);
            let (mut coder, mut fragments) = (Self::default(), vec![0; 4]);
            coder.append_parity(layout, &mut fragments);
            coder.restore_data(layout, &mut fragments, !1);
        };
        // Without the thread, the first use builds them.
        START
            .call_once(|| drop(std::thread::Builder::new().name("parity-tables".into()).spawn(build_tables)));
    }

    /// Extends a block to all fragments of its `layout`. The parity of a single fragment is a copy.
    pub fn append_parity(&mut self, layout: Layout, block: &mut Vec<u8>) {
        let size = layout.get_fragment_bytes();
        block.reserve_exact(layout.count_fragments() * size - block.len());
        block.resize(layout.get_data_count() * size, 0);
        if layout.data_count == 1 || layout.parity_count == 0 {
            return (0..layout.parity_count).for_each(|_| block.extend_from_within(..size));
        }
        self.encode_parity(layout, block).expect("the library supports every valid layout");
    }

    fn encode_parity(&mut self, layout: Layout, block: &mut Vec<u8>) -> Result<(), reed_solomon_simd::Error> {
        let size = layout.get_fragment_bytes();
        let encoder = match &mut self.encoder {
            Some(encoder) => encoder,
            empty => empty.insert(ReedSolomonEncoder::new(1, 1, 2)?),
        };
        encoder.reset(layout.get_data_count(), layout.parity_count.into(), size)?;
        block.chunks(size).try_for_each(|fragment| encoder.add_original_shard(fragment))?;
        encoder.encode()?.recovery_iter().for_each(|fragment| block.extend_from_slice(fragment));
        Ok(())
    }

    /// Fills in the missing data fragments, given at least `data_count` in `received_bits`.
    pub fn restore_data(&mut self, layout: Layout, fragments: &mut [u8], received_bits: u64) {
        self.decode_data(layout, fragments, received_bits).expect("any data_count fragments restore a block");
    }

    fn decode_data(
        &mut self,
        layout: Layout,
        fragments: &mut [u8],
        received_bits: u64,
    ) -> Result<(), reed_solomon_simd::Error> {
        let size = layout.get_fragment_bytes();
        let decoder = match &mut self.decoder {
            Some(decoder) => decoder,
            empty => empty.insert(DefaultRateDecoder::new(1, 1, 2, SmallCodeEngine::default(), None)?),
        };
        decoder.reset(layout.get_data_count(), layout.parity_count.into(), size)?;
        for (index, fragment) in fragments.chunks(size).enumerate() {
            match index.checked_sub(layout.get_data_count()) {
                _ if received_bits >> index & 1 == 0 => {}
                None => decoder.add_original_shard(index, fragment)?,
                Some(parity_index) => decoder.add_recovery_shard(parity_index, fragment)?,
            }
        }
        for (index, fragment) in decoder.decode()?.restored_original_iter() {
            fragments[index * size..][..size].copy_from_slice(fragment);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::index::sample;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Returns the probability that more fragments are lost than `layout` has parity.
    fn compute_failure_probability(layout: Layout, loss: f64) -> f64 {
        let count = layout.count_fragments() as i32;
        let compute_term = |lost_count: i32| {
            let combinations: f64 =
                (0..lost_count).map(|i| f64::from(count - i) / f64::from(i + 1)).product();
            combinations * loss.powi(lost_count) * (1.0 - loss).powi(count - lost_count)
        };
        (i32::from(layout.parity_count) + 1..=count).map(compute_term).sum()
    }

    #[test]
    fn fewer_than_one_block_in_20_000_needs_a_repair() {
        for (protection, loss) in [(Protection::Normal, 0.005), (Protection::High, 0.03)] {
            for data_count in 1..=MAX_DATA_COUNT {
                let layout = Layout::plan(1000 * data_count, 1000, protection);
                assert!(layout.is_valid() && compute_failure_probability(layout, loss) < 5e-5, "{layout:?}");
            }
        }
        // A frame of 600 kB has 11 full blocks.
        let layout = Layout::plan(1370 * MAX_DATA_COUNT, 1370, Protection::Normal);
        assert!(11.0 * compute_failure_probability(layout, 0.005) < 5e-5);
    }

    #[test]
    fn any_data_count_fragments_restore_a_block() {
        let (mut coder, mut rng) = (Coder::default(), StdRng::seed_from_u64(1));
        for block_bytes in (101..=100 * MAX_DATA_COUNT).step_by(13) {
            let layout =
                Layout::plan(block_bytes, 100, [Protection::Normal, Protection::High][block_bytes % 2]);
            let block: Vec<u8> = (0..block_bytes).map(|_| rng.random()).collect();
            let (mut fragments, mut received_bits) = (block.clone(), u64::MAX);
            coder.append_parity(layout, &mut fragments);
            for index in sample(&mut rng, layout.count_fragments(), layout.parity_count.into()) {
                fragments.chunks_mut(layout.get_fragment_bytes()).nth(index).unwrap().fill(0);
                received_bits &= !(1 << index);
            }
            coder.restore_data(layout, &mut fragments, received_bits);
            assert!(fragments[..block_bytes] == block, "{layout:?}");
        }
    }

    #[test]
    fn every_valid_layout_restores_any_run_of_lost_fragments() {
        let (mut coder, mut rng) = (Coder::default(), StdRng::seed_from_u64(2));
        for data_count in 1..=MAX_DATA_COUNT as u8 {
            for parity_count in 1..=MAX_PARITY_COUNT.min(2 * data_count) {
                let layout = Layout { block_bytes: 4 * u32::from(data_count), data_count, parity_count };
                let block: Vec<u8> = (0..layout.block_bytes).map(|_| rng.random()).collect();
                let mut complete = block.clone();
                coder.append_parity(layout, &mut complete);
                for first_lost in 0..layout.get_data_count() {
                    let (mut fragments, mut received_bits) = (complete.clone(), u64::MAX);
                    for index in first_lost..first_lost + usize::from(parity_count) {
                        fragments[4 * index..][..4].fill(0);
                        received_bits &= !(1 << index);
                        let mut restored = fragments.clone();
                        coder.restore_data(layout, &mut restored, received_bits);
                        assert!(restored[..block.len()] == block, "{layout:?} lost {first_lost}..={index}");
                    }
                }
            }
        }
    }
}
