//! The replies to queries.

use mojave_crypto::Signature;
use mojave_execution::StoreReads;
use mojave_types::{Answer, Height, Query, RequestKey, ServerMessage, Status};

use super::context::ClientContext;
use crate::chain::RecentBlock;
use crate::config::Config;
use crate::cost::{self, Cost};

/// A reply to `GetBlocks` takes no further block above this size.
pub(super) const TARGET_BLOCKS_REPLY_BYTES: usize = 1 << 20;
const MAX_BLOCKS_PER_REPLY: usize = 256;

/// Returns `Some(None)` if the state at `height` cannot be read, and `None` if a job must read rows first.
pub(super) fn read_answers(
    height: Height,
    queries: &[Query],
    reads: &mut StoreReads,
    context: &mut ClientContext<'_>,
) -> Option<Option<Vec<Answer>>> {
    if !context.can_read_state {
        return Some(None);
    }
    let clock = Some(context.get_read_clock());
    let answers = context.executor.try_read(reads, |executor| {
        queries.iter().map(|query| executor.read_current(height, query, clock)).collect::<Option<Vec<_>>>()
    })?;
    if answers.is_none() {
        context.refresh_ledger_time();
    }
    Some(answers)
}

/// Signs the additions at the certified height, since a tentative block may be refuted. It signs none if it cannot read that.
pub(super) fn sign_additions(
    config: &Config,
    reads: &mut StoreReads,
    context: &mut ClientContext<'_>,
) -> Option<Vec<Signature>> {
    let answers = read_answers(context.chain.get_height(), &[Query::GOVERNANCE], reads, context)?;
    let Some([Answer::Governance(view)]) = answers.as_deref() else { return Some(Vec::new()) };
    let domain = config.network.create_addition_domain();
    let digests = view.governance.additions.iter().map(|signed| signed.proposal.compute_digest());
    Some(digests.map(|digest| config.secret_key.sign(&domain, &digest)).collect())
}

/// Returns the consecutive blocks from `first_height` that `get_block` has and that fit in one reply.
pub(super) fn collect_page(
    first_height: Height,
    mut get_block: impl FnMut(Height) -> Option<Vec<u8>>,
) -> Vec<Vec<u8>> {
    let mut blocks = Vec::new();
    let mut size_bytes = 0;
    for height in first_height.iter_through(Height::MAX).take(MAX_BLOCKS_PER_REPLY) {
        let Some(block) = get_block(height) else { break };
        size_bytes += block.len();
        blocks.push(block);
        if size_bytes >= TARGET_BLOCKS_REPLY_BYTES {
            break;
        }
    }
    blocks
}

/// Returns the proof of the entry of `block` that gave the request `key` its `status`, and the cost of the search.
pub(super) fn prove_status(
    block: &RecentBlock,
    key: RequestKey,
    status: Status,
) -> (Option<ServerMessage>, Cost) {
    let mut indexes = (0..block.entries.len()).rev().filter(|index| block.entries.get_key(*index) == key);
    let index = indexes.find(|index| {
        block.entries.get_flags(*index).is_on_route && block.entries.get(*index).status == status
    });
    let scanned_count = block.entries.len() - index.unwrap_or(0);
    (index.map(|index| block.prove_entries(vec![index as u32])), cost::SCANNED_ENTRY * scanned_count as Cost)
}
