//! When a restore is final.
//!
//! **Invariant:** a restore supersedes the previous generation only once a block of its own generation may be certified.
//! Until then, the next plan undoes it, and so can keep the blocks that it has not seen.

use mojave_consensus::{LogReplay, encode_first_position};
use rand::RngExt;
use rand_chacha::ChaCha20Rng;

use crate::{PlanError, ShardChain};

/// Returns whether the survivors' logs have a first commit of the newest generation, be it only tentative.
fn has_logged_commit(chain: &ShardChain<'_>, rng: &mut ChaCha20Rng) -> Result<bool, PlanError> {
    let (network, shard) = (chain.generations.get_newest(), chain.shard);
    let (pinned, position) =
        (network.pin_term(shard, network.get_first_term(shard)), encode_first_position(network));
    let mut logs = LogReplay::new(&pinned, shard, Some(&position), rng.random())
        .map_err(PlanError::UnsupportedVersion)?;
    for source in &chain.sources {
        let mut record_count = 0;
        loop {
            let records = source.read_log_records(network.get_generation(), record_count)?;
            records.iter().for_each(|record| logs.insert_record(record));
            if logs.next_commit().is_some() {
                return Ok(true);
            }
            if records.is_empty() {
                break;
            }
            record_count += records.len();
        }
    }
    Ok(logs.peek_tentative_commit().is_some())
}

/// Returns whether a source shows that the generation after the last restore has run.
pub fn has_generation_run(chains: &[ShardChain<'_>], rng: &mut ChaCha20Rng) -> Result<bool, PlanError> {
    for chain in chains {
        if chain.get_certified_height() > chain.generations.get_last_cut_height(chain.shard)
            || has_logged_commit(chain, rng)?
        {
            return Ok(true);
        }
    }
    Ok(false)
}
