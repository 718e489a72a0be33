//! Finds the balance of an account at a past time.

use mojave_types::{AccountId, Amount};

use crate::IndexError;
use crate::database::Connection;
use crate::key_search::KeySearch;
use crate::postings::PostingKey;
use crate::progress::Progress;
use crate::watermark::require_watermark;

/// Returns `None` if no entry from `time_ms` to the end of the index shows or changes the balance.
pub(crate) fn find_balance(
    connection: &mut Connection,
    progress: &Progress,
    account: AccountId,
    time_ms: u64,
) -> Result<Option<Amount>, IndexError> {
    progress.books.retained.require_end_time(time_ms)?;
    require_watermark(progress, time_ms)?;
    let mut search = KeySearch { connection, progress, key: PostingKey::for_account(account) };
    let boundary = search.find_time_boundary(account.bucket(), time_ms, 0, &[])?;
    let gap_spans = &progress.books.gap_spans;
    if let Some(previous) = search.read_newest(0, boundary)?
        && gap_spans.require_times(Some(previous.ledger_time_ms), Some(time_ms)).is_ok()
    {
        return Ok(Some(previous.entry.balance));
    }
    let next = search.read_oldest(boundary, 1)?.0.pop();
    gap_spans.require_times(Some(time_ms), next.as_ref().map(|next| next.ledger_time_ms))?;
    Ok(next.map(|next| next.entry.balance.wrapping_sub_signed(next.entry.balance_change)))
}
