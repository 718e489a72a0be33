//! Finds entries by their request's id or reference.
//!
//! A posting per request id would add half to the postings of every request (`journal/decisions/references.md`). But
//! ids start with a time, and neighboring entries have similar ones. So one posting says that a span of entries has ids
//! of an interval.

use foldhash::HashMap;
use mojave_types::{RequestId, RequestKey, encode};

use crate::database::{Connection, Parameter};
use crate::entries::read_listed_entries;
use crate::postings::{Posting, PostingKey};
use crate::progress::Progress;
use crate::{IndexError, IndexedEntry};

/// Both are part of the stored format.
const ID_INTERVAL_MS: u64 = 256;
const SPAN_ENTRY_COUNT: u64 = 256;

fn get_interval(id: RequestId) -> u64 {
    id.timestamp_ms() / ID_INTERVAL_MS
}

/// Appends the postings of the ids and the references of `entries`, which are consecutive.
pub(crate) fn append_lookup_postings(entries: &[IndexedEntry], postings: &mut Vec<Posting>) {
    let mut span_ends = HashMap::default();
    for IndexedEntry { sequence, entry, .. } in entries {
        let interval = get_interval(entry.key.id);
        let span_end = span_ends.entry(interval).or_insert(0);
        if sequence >= span_end {
            *span_end = sequence + SPAN_ENTRY_COUNT;
            postings.push(PostingKey::for_id_interval(interval).build_posting(*sequence));
        }
        if let Some(reference) = entry.reference {
            postings
                .push(PostingKey::for_reference(entry.key.account, reference.id).build_posting(*sequence));
        }
    }
}

/// Returns the indexed hops of the request `key`, oldest first.
pub(crate) fn read_request_entries(
    connection: &mut Connection,
    progress: &Progress,
    key: RequestKey,
) -> Result<Vec<IndexedEntry>, IndexError> {
    progress.require_current_books()?;
    let posting_key = PostingKey::for_id_interval(get_interval(key.id));
    let starts = progress.postings.list_sequences(connection, posting_key, 0..progress.cut.entry_count)?;
    // A span may have started at a deleted entry.
    let first_sequence = Some(progress.books.retained.first_sequence).filter(|sequence| *sequence > 0);
    let starts: Vec<_> = starts.into_iter().chain(first_sequence).map(|start| start as i64).collect();
    // An encoded entry starts with its key.
    let sql = connection.select_dialect(
        "SELECT DISTINCT sequence FROM json_each($1) AS starts CROSS JOIN entries \
         WHERE sequence >= starts.value AND sequence < starts.value + $2 AND substr(entry, 1, 32) = $3",
        "SELECT DISTINCT sequence FROM unnest($1::bigint[]) AS starts(value) CROSS JOIN LATERAL ( \
         SELECT sequence FROM entries WHERE sequence >= starts.value AND sequence < starts.value + $2 \
         AND substr(entry, 1, 32) = $3 OFFSET 0) span",
    );
    let prefix = encode(&key);
    let parameters =
        [Parameter::Integers(&starts), Parameter::from_unsigned(SPAN_ENTRY_COUNT), Parameter::Bytes(&prefix)];
    let sequences = connection.query_rows(sql, &parameters, |row| row.get_unsigned(0))?;
    let mut entries = read_listed_entries(connection, &sequences)?;
    entries.reverse();
    Ok(entries)
}
