//! Finds the recovery point that an earlier process has left, so that a start does not report a current backup as behind
//! until it has stored its own checkpoint.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::Result;
use mojave_types::Height;

use super::shard::ShardContext;
use crate::input_check::InputCheck;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// It reads the commits, but only lists the chunks of rows. The checkpoint that each start stores replaces those.
pub fn check_previous_inputs(context: &ShardContext) -> Result<()> {
    let started_at = Instant::now();
    let start_height = loop {
        let inputs = context.lock_inputs();
        if inputs.base_height.is_some() {
            return Ok(());
        }
        // A restore also needs the volumes.
        let has_volumes = context.complete_volume_round_count.load(Ordering::Relaxed) > 0;
        if let Some(height) = inputs.start_height.filter(|_| has_volumes) {
            break height;
        }
        drop(inputs);
        std::thread::sleep(POLL_INTERVAL);
    };
    let network = context.get_network();
    let mut check = InputCheck::new(&context.archive, context.shard).without_chunk_reads();
    let checkpoint_height = check.find_checkpoint_height(Height(0))?;
    let Some(height) = checkpoint_height.or(network.is_genesis_checkpoint().then_some(Height(0))) else {
        return Ok(());
    };
    if network.find_generation(context.shard, height) == network.get_generation()
        && check.follow_commits(height, start_height)? >= start_height
    {
        context.lock_inputs().record_previous_inputs(height, started_at);
    }
    Ok(())
}
