//! Checks the order of blocks across shards, and against the clients' clock.
//!
//! A block depends on its parent, on the blocks whose receipts it applies and on the cuts of the buckets that it
//! activates. Only certified blocks are relayed, so a client that sees a block proves that all of its past was
//! certified by then. A read that starts later must include that past on its shard.

use std::io;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};

use mojave_types::{BlockHeader, Micros};

use crate::Context;
use crate::logs::{BlockIndex, Logs};
use crate::mesh::Mesh;
use crate::ownership::OwnershipLog;
use crate::report::ViolationKind;

pub struct Causality {
    shard_count: usize,
    /// Per block and shard, the highest height of that shard on which the block directly depends.
    dependencies: Vec<AtomicU32>,
    /// Per block, the earliest time at which a client saw it.
    observed_at: Vec<AtomicU64>,
    /// Per block, the latest time at which one of its requests was first sent.
    last_sent_at: Vec<AtomicU64>,
    /// Per block, the latest start of a linearizable read at its height.
    last_read_at: Vec<AtomicU64>,
}

/// Most updates change nothing, and reading first keeps the cache line shared between threads.
fn raise_time(cell: &AtomicU64, time: Micros) {
    if cell.load(Relaxed) < time {
        cell.fetch_max(time, Relaxed);
    }
}

fn lower_time(cell: &AtomicU64, time: Micros) {
    if cell.load(Relaxed) > time {
        cell.fetch_min(time, Relaxed);
    }
}

fn raise_height(cell: &AtomicU32, height: u32) {
    if cell.load(Relaxed) < height {
        cell.fetch_max(height, Relaxed);
    }
}

impl Causality {
    pub fn new(logs: &Logs, ownership: &OwnershipLog) -> Self {
        let (shard_count, block_count) = (logs.chains.len(), logs.blocks.len());
        let causality = Self {
            shard_count,
            dependencies: (0..block_count * shard_count).map(|_| AtomicU32::new(0)).collect(),
            observed_at: (0..block_count).map(|_| AtomicU64::new(Micros::MAX)).collect(),
            last_sent_at: (0..block_count).map(|_| AtomicU64::new(0)).collect(),
            last_read_at: (0..block_count).map(|_| AtomicU64::new(0)).collect(),
        };
        for (cut, activation) in
            ownership.list_switches().filter_map(|switch| switch.cut.zip(switch.activation))
        {
            causality.add_dependency(activation, logs.get_header(cut));
        }
        causality
    }

    pub fn add_dependency(&self, block: BlockIndex, source: &BlockHeader) {
        raise_height(&self.get_dependencies(block)[source.shard.index()], source.height.0 as u32);
    }

    pub fn add_observation(&self, block: BlockIndex, time: Micros) {
        lower_time(&self.observed_at[block as usize], time);
    }

    pub fn add_request(&self, block: BlockIndex, first_sent_at: Micros) {
        raise_time(&self.last_sent_at[block as usize], first_sent_at);
    }

    pub fn add_read(&self, block: BlockIndex, started_at: Micros) {
        raise_time(&self.last_read_at[block as usize], started_at);
    }

    /// Gives machine 0 what all machines have added.
    pub fn merge_on_first(&self, mesh: &Mesh) -> io::Result<()> {
        let load_time = |cell: &AtomicU64| cell.load(Relaxed);
        mesh.merge_cells(&self.dependencies, |cell| cell.load(Relaxed), raise_height)?;
        mesh.merge_cells(&self.observed_at, load_time, lower_time)?;
        mesh.merge_cells(&self.last_sent_at, load_time, raise_time)?;
        mesh.merge_cells(&self.last_read_at, load_time, raise_time)
    }

    fn get_dependencies(&self, block: BlockIndex) -> &[AtomicU32] {
        &self.dependencies[block as usize * self.shard_count..][..self.shard_count]
    }

    /// Returns the blocks, each after its dependencies, or a block that is in or after a cycle.
    fn sort_topologically(&self, logs: &Logs) -> Result<Vec<BlockIndex>, BlockIndex> {
        let mut order: Vec<_> = logs.chains.iter().map(|chain| chain[0]).collect();
        let mut heights = vec![0_u32; self.shard_count];
        while order.len() < logs.blocks.len() {
            let previous_count = order.len();
            let mut blocked = 0;
            for (shard, chain) in logs.chains.iter().enumerate() {
                while let Some(&block) = chain.get(heights[shard] as usize + 1) {
                    let mut dependencies = self.get_dependencies(block).iter().zip(&heights);
                    if dependencies.any(|(required, reached)| required.load(Relaxed) > *reached) {
                        blocked = block;
                        break;
                    }
                    heights[shard] += 1;
                    order.push(block);
                }
            }
            if order.len() == previous_count {
                return Err(blocked);
            }
        }
        Ok(order)
    }

    /// Lowers each block's observation time to that of the blocks that depend on it.
    fn propagate_observations(&self, logs: &Logs, order: &[BlockIndex]) {
        for &block in order.iter().rev() {
            let header = logs.get_header(block);
            let time = self.observed_at[block as usize].load(Relaxed);
            for (chain, height) in logs.chains.iter().zip(self.get_dependencies(block)) {
                self.add_observation(chain[height.load(Relaxed) as usize], time);
            }
            self.add_observation(
                logs.chains[header.shard.index()][header.height.saturating_sub(1).0 as usize],
                time,
            );
        }
    }
}

pub fn check_order(context: &Context) {
    let Context { causality, logs, findings, .. } = context;
    let report = |kind, block, problem: String| {
        findings.add(kind, format!("{}: {problem}", logs.get_block(block).describe()));
    };
    match causality.sort_topologically(logs) {
        Ok(order) => causality.propagate_observations(logs, &order),
        Err(block) => report(ViolationKind::CausalOrder, block, "its dependencies form a cycle".to_owned()),
    }
    for (block, (sent_at, observed_at)) in
        (0..).zip(causality.last_sent_at.iter().zip(&causality.observed_at))
    {
        let (sent_at, observed_at) = (sent_at.load(Relaxed), observed_at.load(Relaxed));
        if observed_at < sent_at {
            let problem =
                format!("it was certified by {observed_at} us, but has a request sent at {sent_at} us");
            report(ViolationKind::RealTimeOrder, block, problem);
        }
    }
    for (block, started_at) in (0..).zip(&causality.last_read_at) {
        let (header, started_at) = (logs.get_header(block), started_at.load(Relaxed));
        if let Some(next_block) = logs.find_block(header.shard, header.height + 1)
            && let observed_at = causality.observed_at[next_block as usize].load(Relaxed)
            && observed_at < started_at
        {
            let problem = format!(
                "a read at this height started at {started_at} us, but the next block was certified by {observed_at} us"
            );
            report(ViolationKind::StaleRead, block, problem);
        }
    }
}
