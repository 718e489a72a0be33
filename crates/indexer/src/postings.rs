//! The index from an account, ticket or event to its entries: sorted runs of postings, packed into rows.
//!
//! A B-tree index on the account would dirty one random page per entry (`journal/decisions/indexer-storage.md`). Here
//! each commit appends one sorted run, and runs of similar size are merged a key range at a time. Every merge step is
//! part of a commit, so a reader's snapshot has each posting in at least one listed run.

use std::collections::BTreeSet;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::{
    AccountId, BucketId, CartReceipt, Entry, EventId, Operation, ReceiptBody, RejectCode, Status, Step,
    TicketId, hash_value,
};

use crate::IndexError;
use crate::database::{Connection, Parameter};

const KEY_BYTES: usize = 17;
const POSTING_BYTES: usize = KEY_BYTES + 8;
/// Two pages fit in a PostgreSQL block, and four in a SQLite page.
const POSTINGS_PER_PAGE: usize = 158;
/// The number of runs of one size class that are merged into one.
const MERGE_FAN_IN: usize = 8;
/// The most pages that one merge step reads from each input.
const MAX_PAGES_PER_STEP: usize = 64;

/// The key, then the complement of the sequence number in big-endian order, so that newer entries sort first.
pub(crate) type Posting = [u8; POSTING_BYTES];

/// A kind byte, then an account id, a number, or the first 16 bytes of the hash of a ticket's, an event's or a reference's id.
#[derive(Clone, Copy)]
pub(crate) struct PostingKey([u8; KEY_BYTES]);

impl PostingKey {
    fn new(kind: u8, id: &[u8]) -> Self {
        let mut key = [kind; KEY_BYTES];
        key[1..].copy_from_slice(&id[..KEY_BYTES - 1]);
        Self(key)
    }

    pub fn for_account(account: AccountId) -> Self {
        Self::new(1, &account.0)
    }

    pub fn for_ticket(ticket: TicketId) -> Self {
        Self::new(2, &hash_value("mojave/ticket:", &ticket).0)
    }

    pub fn for_event(event: EventId) -> Self {
        Self::new(3, &hash_value("mojave/event:", &event).0)
    }

    pub fn for_bucket(bucket: BucketId) -> Self {
        Self::new(4, &u128::from(bucket.0).to_be_bytes())
    }

    pub fn for_cancellation(event: EventId) -> Self {
        Self::new(5, &hash_value("mojave/event:", &event).0)
    }

    pub fn for_settled_cancellation(event: EventId) -> Self {
        Self::new(16, &hash_value("mojave/event:", &event).0)
    }

    /// `interval` numbers the intervals of id times.
    pub fn for_id_interval(interval: u64) -> Self {
        Self::new(6, &u128::from(interval).to_be_bytes())
    }

    pub fn for_reference(sender: AccountId, id: mojave_types::ReferenceId) -> Self {
        Self::new(7, &hash_value("mojave/sender-reference:", &(sender, id)).0)
    }

    pub fn build_posting(self, sequence: u64) -> Posting {
        let mut posting = [0; POSTING_BYTES];
        posting[..KEY_BYTES].copy_from_slice(&self.0);
        posting[KEY_BYTES..].copy_from_slice(&(!sequence).to_be_bytes());
        posting
    }
}

fn get_sequence(posting: &Posting) -> u64 {
    !u64::from_be_bytes(std::array::from_fn(|index| posting[KEY_BYTES + index]))
}

/// The postings of a cancellation are its only record, so they stay after their entries.
fn is_retained(posting: &Posting, first_sequence: u64) -> bool {
    matches!(posting[0], 5 | 16) || get_sequence(posting) >= first_sequence
}

/// Returns the tickets that `entry` names, carries or sells.
pub fn list_entry_tickets(entry: &Entry) -> Vec<TicketId> {
    match &entry.step {
        Step::Request {
            operation:
                Operation::ListTicket { ticket, .. }
                | Operation::CancelListing { ticket }
                | Operation::TransferTicket { ticket, .. }
                | Operation::RedeemTicket { ticket }
                | Operation::RefundTicket { ticket }
                | Operation::RepriceListing { ticket, .. }
                | Operation::ListTicketForBuyer { ticket, .. }
                | Operation::RecallTicket { ticket, .. },
            ..
        } => vec![*ticket],
        Step::Receipt(ReceiptBody::Scan { ticket, .. } | ReceiptBody::Recall { ticket, .. }) => vec![*ticket],
        Step::Receipt(ReceiptBody::SeatRelease { event, seats }) => {
            seats.iter().map(|seat| TicketId { event: *event, seat: *seat }).collect()
        }
        Step::Receipt(ReceiptBody::Order { event, .. } | ReceiptBody::SeatHold { event, .. }) => {
            entry.seats.iter().map(|seat| TicketId { event: *event, seat: *seat }).collect()
        }
        Step::Receipt(ReceiptBody::Cart(CartReceipt::Leg { leg, .. })) => {
            mojave_types::list_cart_tickets(std::slice::from_ref(leg), &entry.seats)
        }
        Step::Receipt(ReceiptBody::Cart(CartReceipt::LegPayment { offer })) => offer.list_tickets().collect(),
        Step::Receipt(body) => body.list_tickets(),
        Step::Request {
            operation:
                Operation::OpenAccount { .. }
                | Operation::Transfer { .. }
                | Operation::Payout { .. }
                | Operation::IssueTickets { .. }
                | Operation::Purchase { .. }
                | Operation::Cart { .. }
                | Operation::CancelEvent { .. }
                | Operation::RotateKey { .. }
                | Operation::FreezeAccount
                | Operation::OpenControlledAccount { .. }
                | Operation::AcceptController
                | Operation::DebitAccount { .. }
                | Operation::ControlAccount { .. }
                | Operation::UnfreezeAccount
                | Operation::ScanTicket { .. }
                | Operation::SetSaleRules { .. }
                | Operation::AdmitAccounts { .. }
                | Operation::UpdateSeats { .. }
                | Operation::SetResaleCap { .. }
                | Operation::SetRows { .. }
                | Operation::HoldSeats { .. }
                | Operation::ReleaseSeats { .. }
                | Operation::HoldFunds { .. }
                | Operation::CaptureFunds { .. }
                | Operation::ReleaseEscrow { .. }
                | Operation::SetOrderLimits { .. }
                | Operation::ScheduleDraw { .. },
            ..
        }
        | Step::Replay => Vec::new(),
    }
}

/// Returns whether `entry` belongs to the histories of its tickets. Any account can send a rejected request about any
/// ticket, but a second scan comes from the holder. A failed hop that carries a ticket shows where that ticket went.
pub(crate) fn is_in_ticket_history(entry: &Entry) -> bool {
    let is_rejected = matches!(entry.status, Status::Rejected(_));
    match &entry.step {
        Step::Request { operation: Operation::RedeemTicket { .. }, .. }
        | Step::Receipt(ReceiptBody::Scan { .. }) => {
            !is_rejected || entry.status == Status::Rejected(RejectCode::TicketRedeemed)
        }
        Step::Receipt(ReceiptBody::Cart(CartReceipt::LegOffer { .. })) => false,
        Step::Receipt(ReceiptBody::Recall { .. }) => !entry.seats.is_empty(),
        Step::Receipt(body) => !is_rejected || body.get_seats().is_some(),
        Step::Request { .. } | Step::Replay => !is_rejected,
    }
}

/// Returns the keys under which `entry` is found.
pub(crate) fn list_posting_keys(entry: &Entry) -> impl Iterator<Item = PostingKey> {
    let tickets = if is_in_ticket_history(entry) { list_entry_tickets(entry) } else { Vec::new() };
    tickets.into_iter().map(PostingKey::for_ticket).chain([PostingKey::for_account(entry.account)])
}

/// Returns the page's postings above `after`, of which there is at least one.
fn decode_page(bytes: &[u8], after: &Posting) -> Result<Vec<Posting>, IndexError> {
    match bytes.as_chunks::<POSTING_BYTES>() {
        (page, []) if page.last() > Some(after) => {
            Ok(page[page.partition_point(|posting| posting <= after)..].to_vec())
        }
        _ => Err(IndexError::Damaged("table posting_pages has an invalid page".into())),
    }
}

/// Reads the first page above `after` of each of `run_ids`, in one round trip.
fn read_first_pages(
    connection: &mut Connection,
    run_ids: &[i64],
    after: &Posting,
) -> Result<Vec<(i64, Vec<Posting>)>, IndexError> {
    let sql = connection.select_dialect(
        "SELECT run, postings FROM json_each($1) AS ids CROSS JOIN posting_pages ON posting_pages.rowid = ( \
         SELECT rowid FROM posting_pages WHERE run = ids.value AND last_posting > $2 ORDER BY last_posting LIMIT 1)",
        "SELECT run, postings FROM unnest($1::bigint[]) AS ids(value) CROSS JOIN LATERAL ( \
         SELECT * FROM posting_pages WHERE run = ids.value AND last_posting > $2 ORDER BY last_posting LIMIT 1) page",
    );
    connection.query_rows(sql, &[Parameter::Integers(run_ids), Parameter::Bytes(after)], |row| {
        Ok((row.get_unsigned(0)? as i64, decode_page(row.get_bytes(1)?, after)?))
    })
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
struct Run {
    id: u64,
    posting_count: u64,
}

impl Run {
    fn get_size_class(&self) -> u32 {
        self.posting_count.div_ceil(POSTINGS_PER_PAGE as u64).max(1).ilog(MERGE_FAN_IN as u64)
    }

    fn write_pages(&self, connection: &mut Connection, postings: &[Posting]) -> Result<(), IndexError> {
        let rows = postings.chunks(POSTINGS_PER_PAGE).map(|page| {
            let last_posting = &page[page.len() - 1];
            [
                Parameter::from_unsigned(self.id),
                Parameter::Bytes(last_posting),
                Parameter::Bytes(page.as_flattened()),
            ]
        });
        connection.insert_rows("posting_pages", rows)
    }

    /// Reads up to `page_count` pages and returns, for each, its postings above `after`.
    fn read_pages(
        &self,
        connection: &mut Connection,
        after: &Posting,
        page_count: usize,
    ) -> Result<Vec<Vec<Posting>>, IndexError> {
        connection.query_rows(
            "SELECT postings FROM posting_pages WHERE run = $1 AND last_posting > $2 ORDER BY last_posting LIMIT $3",
            &[Parameter::from_unsigned(self.id), Parameter::Bytes(after), Parameter::Integer(page_count as i64)],
            |row| decode_page(row.get_bytes(0)?, after),
        )
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
struct Merge {
    inputs: Vec<Run>,
    output: Run,
    /// The output has all postings up to this one. The first page of each input may still repeat some of them.
    boundary: Posting,
    is_finished: bool,
}

impl Merge {
    /// Moves the next key range from the inputs to the output, and returns the number of postings moved.
    fn run_step(
        &mut self,
        connection: &mut Connection,
        page_count: usize,
        first_sequence: u64,
    ) -> Result<usize, IndexError> {
        let mut postings = Vec::new();
        let mut boundary = [u8::MAX; POSTING_BYTES];
        self.is_finished = true;
        for input in &self.inputs {
            let pages = input.read_pages(connection, &self.boundary, page_count)?;
            if let Some(last_posting) = pages.get(page_count - 1).and_then(|page| page.last()) {
                boundary = boundary.min(*last_posting);
                self.is_finished = false;
            }
            postings.extend(pages.into_iter().flatten());
        }
        postings.retain(|posting| *posting <= boundary);
        postings.sort();
        // A migration repeats postings.
        postings.dedup();
        let moved_count = postings.len();
        postings.retain(|posting| is_retained(posting, first_sequence));
        self.output.posting_count =
            self.output.posting_count.saturating_sub((moved_count - postings.len()) as u64);
        for input in &self.inputs {
            connection.execute_statement(
                "DELETE FROM posting_pages WHERE run = $1 AND last_posting > $2 AND last_posting <= $3",
                &[
                    Parameter::from_unsigned(input.id),
                    Parameter::Bytes(&self.boundary),
                    Parameter::Bytes(&boundary),
                ],
            )?;
        }
        self.output.write_pages(connection, &postings)?;
        self.boundary = boundary;
        Ok(moved_count)
    }

    fn advance(
        &mut self,
        connection: &mut Connection,
        posting_budget: usize,
        first_sequence: u64,
    ) -> Result<(), IndexError> {
        let page_count = (posting_budget / POSTINGS_PER_PAGE / MERGE_FAN_IN).clamp(2, MAX_PAGES_PER_STEP);
        let mut moved_count = 0;
        while !self.is_finished && moved_count < posting_budget {
            moved_count += self.run_step(connection, page_count, first_sequence)?;
        }
        Ok(())
    }
}

/// The list of runs. Their pages are in table `posting_pages`.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct PostingIndex {
    next_run_id: u64,
    /// The runs that are not part of a merge.
    runs: Vec<Run>,
    merges: Vec<Merge>,
    /// Queries skip the postings of earlier entries, and merges drop them. The books store it.
    #[borsh(skip)]
    pub first_sequence: u64,
}

impl PostingIndex {
    fn create_run(&mut self, posting_count: u64) -> Run {
        self.next_run_id += 1;
        Run { id: self.next_run_id, posting_count }
    }

    /// Adds `postings` as one run, and advances each merge by twice as many, so that merges outpace insertion.
    pub fn insert_postings(
        &mut self,
        connection: &mut Connection,
        mut postings: Vec<Posting>,
    ) -> Result<(), IndexError> {
        if postings.is_empty() {
            return Ok(());
        }
        postings.sort_unstable();
        postings.dedup();
        let run = self.create_run(postings.len() as u64);
        run.write_pages(connection, &postings)?;
        self.runs.push(run);
        self.start_merges();
        for merge in &mut self.merges {
            merge.advance(connection, 2 * postings.len(), self.first_sequence)?;
        }
        self.runs.extend(self.merges.extract_if(.., |merge| merge.is_finished).map(|merge| merge.output));
        Ok(())
    }

    fn start_merges(&mut self) {
        self.runs.sort_by_key(|run| run.posting_count);
        let is_one_class = |runs: &[Run]| runs[0].get_size_class() == runs[MERGE_FAN_IN - 1].get_size_class();
        while let Some(start) = self.runs.windows(MERGE_FAN_IN).position(is_one_class) {
            self.start_merge(start..start + MERGE_FAN_IN);
        }
    }

    fn start_merge(&mut self, run_indexes: Range<usize>) {
        let inputs: Vec<_> = self.runs.drain(run_indexes).collect();
        let output = self.create_run(inputs.iter().map(|run| run.posting_count).sum());
        self.merges.push(Merge { inputs, output, boundary: [0; POSTING_BYTES], is_finished: false });
    }

    /// The largest runs would otherwise keep the postings of deleted entries for several retentions.
    pub fn merge_all_runs(&mut self) {
        self.start_merge(0..self.runs.len());
    }

    fn list_run_ids(&self) -> Vec<i64> {
        let merging_runs = self.merges.iter().flat_map(|merge| merge.inputs.iter().chain([&merge.output]));
        self.runs.iter().chain(merging_runs).map(|run| run.id as i64).collect()
    }

    /// Returns the sequence numbers of `key` in `range` among the postings that `sql` selects, in ascending order. Its
    /// parameters are the runs, and the postings of the range's end and start.
    fn query_sequences(
        &self,
        connection: &mut Connection,
        sql: &'static str,
        key: PostingKey,
        range: Range<u64>,
    ) -> Result<Vec<u64>, IndexError> {
        if range.is_empty() {
            return Ok(Vec::new());
        }
        let (run_ids, after, last) =
            (self.list_run_ids(), key.build_posting(range.end), key.build_posting(range.start));
        let parameters = [Parameter::Integers(&run_ids), Parameter::Bytes(&after), Parameter::Bytes(&last)];
        let pages = connection.query_rows(sql, &parameters, |row| decode_page(row.get_bytes(0)?, &after))?;
        let postings = pages
            .iter()
            .flatten()
            .filter(|posting| **posting <= last && is_retained(posting, self.first_sequence));
        Ok(postings.map(get_sequence).collect::<BTreeSet<_>>().into_iter().collect())
    }

    /// Returns all sequence numbers of `key` in `range`, in ascending order and in one round trip.
    pub fn list_sequences(
        &self,
        connection: &mut Connection,
        key: PostingKey,
        range: Range<u64>,
    ) -> Result<Vec<u64>, IndexError> {
        let sql = connection.select_dialect(
            "SELECT postings FROM json_each($1) AS ids CROSS JOIN posting_pages \
             WHERE run = ids.value AND last_posting > $2 AND last_posting <= coalesce(( \
             SELECT min(last_posting) FROM posting_pages WHERE run = ids.value AND last_posting >= $3), $3)",
            "SELECT postings FROM unnest($1::bigint[]) AS ids(value) CROSS JOIN LATERAL ( \
             (SELECT postings FROM posting_pages WHERE run = ids.value AND last_posting > $2 AND last_posting < $3) \
             UNION ALL (SELECT postings FROM posting_pages WHERE run = ids.value AND last_posting >= $3 \
             ORDER BY last_posting LIMIT 1)) pages",
        );
        self.query_sequences(connection, sql, key, range)
    }

    /// Like [`Self::list_sequences`], for those that end a page. Between two of them, each run has at most one page.
    pub fn list_page_ends(
        &self,
        connection: &mut Connection,
        key: PostingKey,
        range: Range<u64>,
    ) -> Result<Vec<u64>, IndexError> {
        let sql = connection.select_dialect(
            "SELECT last_posting FROM json_each($1) AS ids CROSS JOIN posting_pages \
             WHERE run = ids.value AND last_posting > $2 AND last_posting <= $3",
            "SELECT last_posting FROM unnest($1::bigint[]) AS ids(value) CROSS JOIN LATERAL ( \
             SELECT last_posting FROM posting_pages \
             WHERE run = ids.value AND last_posting > $2 AND last_posting <= $3 OFFSET 0) pages",
        );
        self.query_sequences(connection, sql, key, range)
    }

    /// Returns the `limit` highest sequence numbers of `key` below `end_sequence`, in descending order.
    pub fn find_sequences(
        &self,
        connection: &mut Connection,
        key: PostingKey,
        end_sequence: u64,
        limit: usize,
    ) -> Result<Vec<u64>, IndexError> {
        let mut pages = read_first_pages(connection, &self.list_run_ids(), &key.build_posting(end_sequence))?;
        let mut postings = BTreeSet::new();
        // The last posting read and the id of each run that may have more of `key`.
        let mut open_runs = BTreeSet::new();
        let is_listed =
            |posting: &Posting| posting.starts_with(&key.0) && is_retained(posting, self.first_sequence);
        loop {
            for (run_id, page) in pages {
                open_runs.extend(page.last().filter(|last| is_listed(last)).map(|last| (*last, run_id)));
                postings.extend(page.into_iter().take_while(is_listed));
            }
            match open_runs.pop_first() {
                Some((last, run_id)) if postings.range(..=last).count() < limit => {
                    pages = read_first_pages(connection, &[run_id], &last)?;
                }
                _ => return Ok(postings.iter().take(limit).map(get_sequence).collect()),
            }
        }
    }
}
