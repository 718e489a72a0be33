//! Finds the balance of an account at a past time, unless a skipped entry may decide it.

use mojave_types::{AccountId, Amount};

use crate::database::Connection;
use crate::gap_order::is_after_gaps;
use crate::key_search::KeySearch;
use crate::postings::PostingKey;
use crate::progress::Progress;
use crate::{Gap, IndexError};

/// Returns `None` if the balance at `time_ms` is the current one in the ledger.
pub(crate) fn find_balance(
    connection: &mut Connection,
    progress: &Progress,
    account: AccountId,
    time_ms: u64,
    max_id_lead_ms: u64,
) -> Result<Option<Amount>, IndexError> {
    let mut search = KeySearch { connection, progress, key: PostingKey::for_account(account) };
    let boundary = search.find_time_boundary(account.bucket(), time_ms, 0, &[])?;
    let (previous, cut) = (search.read_newest(0, boundary)?, &progress.cut);
    let balance_after_previous = previous.as_ref().map(|previous| previous.entry.balance);
    if previous.is_some() && cut.gaps.is_empty() {
        return Ok(balance_after_previous);
    }
    let next = search.read_oldest(boundary, 1)?.0.pop();
    let balance_before_next =
        next.as_ref().map(|next| next.entry.balance.wrapping_sub_signed(next.entry.balance_change));
    let may_be_between = |gap: &Gap| {
        cut.may_have_moves()
            || previous
                .iter()
                .all(|previous| previous.shard == gap.shard && previous.height < gap.first_height)
                && next.iter().all(|next| next.shard == gap.shard && next.height > gap.last_height)
    };
    if !cut.gaps.iter().any(may_be_between) {
        return Ok(balance_after_previous.or(balance_before_next));
    }
    // No skipped entry has a later ledger time, so none between `previous` and `next` is after `time_ms`.
    let gap_end_ms = cut.ordered_from_ms.saturating_sub(max_id_lead_ms.saturating_add(1));
    let is_known = time_ms >= gap_end_ms
        && match &next {
            Some(next) if cut.may_have_moves() && balance_after_previous != balance_before_next => {
                is_after_gaps(connection, progress, next, &cut.gaps)?
            }
            _ => true,
        };
    if is_known { Ok(balance_before_next) } else { Err(IndexError::SkippedBalance { account, time_ms }) }
}
