//! Reads at a recent height.

use std::collections::VecDeque;
use std::sync::Arc;

use mojave_control::ControlState;
use mojave_ledger::{
    EventRow, TicketRow, list_unsold_seats, load_buyer, load_reserves, read_availability, read_event,
    read_event_summary, read_order_limits, read_sale, read_seat_map,
};
use mojave_state::keys::RowKey;
use mojave_state::{FrozenRecord, State};
use mojave_types::{
    Account, AccountId, Answer, Availability, BUCKET_COUNT, BlockHeader, BucketId, CONTROL_SHARD,
    Certificate, ChannelBooks, EventId, Height, MAX_PAGE_SIZE, MAX_SEGMENTS_PER_QUERY, Ownership, Parameters,
    ProtocolConfig, Query, Refusal, SegmentCounts, ShardBooks, ShardId, Ticket, TicketId,
};

use crate::channels::sum_segment_values;
use crate::hops::{RecordKeeper, RowReader, get_account_time_ms};
use crate::routing::check_route;
use crate::segment_values::SegmentValues;

/// The most readable heights. It bounds their memory while ledger time stands still.
const MAX_VERSION_COUNT: usize = 512;

/// The clock of a validator. It changes no answer, but makes a height unreadable whose answer shows an overdue hold.
#[derive(Clone, Copy)]
pub struct ReadClock {
    pub time_ms: u64,
    /// A hold is overdue if it has ended in a longer period without a block.
    pub max_idle_ms: u64,
}

/// What a read needs at one height besides rows.
pub struct Version {
    pub header: BlockHeader,
    pub protocol: &'static ProtocolConfig,
    pub network: Arc<mojave_types::Network>,
    pub records: Vec<Arc<mojave_types::CommitteeRecord>>,
    pub ownership: Arc<Ownership>,
    pub control: Option<Arc<ControlState>>,
    pub lead_certificate: Option<Arc<Certificate>>,
    pub segment_counts: Vec<SegmentCounts>,
    pub restored_receipt_count: u64,
    /// Indexed by the peer shard.
    pub acknowledged_counts: Vec<u64>,
}

/// The readable heights.
#[derive(Default)]
pub struct VersionHistory {
    /// In ascending order. The last is that of the newest block.
    versions: VecDeque<Version>,
    /// Indexed by the peer shard.
    segment_values: Vec<SegmentValues>,
    /// The work of the queries since `take_read_row_count`.
    read_row_count: u64,
}

fn get_page_size(limit: u16) -> usize {
    limit.min(MAX_PAGE_SIZE).into()
}

fn hide_stored_flags(account: Account) -> Account {
    Account { has_reserves: false, control_flags: Default::default(), ..account }
}

/// Returns the work of `answer` that the `RowStore` does not count, in rows.
fn count_other_rows(answer: &Answer) -> usize {
    const BUCKETS_PER_ROW: usize = 16;
    const SEATS_PER_ROW: usize = 64;
    match answer {
        // An account has a balance row too.
        Answer::Accounts { accounts, .. } => 1 + 2 * accounts.len(),
        Answer::SeatMap(seats) => 1 + seats.len() / SEATS_PER_ROW,
        Answer::Availability(availability) => {
            let seat_count: u64 = availability.iter().flat_map(Availability::sum_counts).sum();
            1 + seat_count as usize / (4 * SEATS_PER_ROW)
        }
        Answer::SegmentCounts(counts) => counts.len(),
        Answer::Books(books) => {
            let count_rows = |channel: &ChannelBooks| {
                (channel.queued_count - channel.acknowledged_count) as usize / BUCKETS_PER_ROW
            };
            books.channels.len() + books.channels.iter().map(count_rows).sum::<usize>()
        }
        Answer::BucketTotals { buckets, .. } => 1 + buckets.len(),
        Answer::SegmentValue { message_count, .. } => 1 + *message_count as usize,
        Answer::Ownership(_) | Answer::Control(_) | Answer::Governance(_) | Answer::InheritedTimes { .. } => {
            BUCKET_COUNT / BUCKETS_PER_ROW
        }
        Answer::Account(_)
        | Answer::Record(_)
        | Answer::Ticket(_)
        | Answer::Tickets(_)
        | Answer::Event(_)
        | Answer::Demand(_)
        | Answer::NextEvent(_)
        | Answer::UnsoldSeats(_)
        | Answer::PayoutBatch { .. }
        | Answer::Sale(_)
        | Answer::ReferenceClaim(_)
        | Answer::ClaimedOperation(_)
        | Answer::AccountControls(_)
        | Answer::OrderLimits(_)
        | Answer::Draw { .. }
        | Answer::Buyer(_)
        | Answer::Reserves(_)
        | Answer::Header(_)
        | Answer::Refused(_) => 1,
    }
}

impl VersionHistory {
    pub fn push_version(&mut self, state: &State, version: Version) {
        self.segment_values.resize_with(version.segment_counts.len(), Default::default);
        let oldest = self.versions.front().unwrap_or(&version);
        for (index, values) in self.segment_values.iter_mut().enumerate() {
            values.remove_before(oldest.acknowledged_counts.get(index).copied().unwrap_or(0));
            let sequences = version.acknowledged_counts[index]..version.segment_counts[index].queued_count;
            values.add_segments(&state.rows, ShardId(index as u16), sequences);
        }
        self.versions.push_back(version);
    }

    pub fn prune_versions(&mut self, state: &mut State, ledger_time_ms: u64) {
        let oldest_time_ms = ledger_time_ms.saturating_sub(state.config.version_retention_ms);
        while let Some(successor) = self.versions.get(1)
            && (successor.header.ledger_time_ms < oldest_time_ms
                || self.versions.len() > MAX_VERSION_COUNT
                || state.journal.undo.get_size_bytes() > state.config.version_bytes)
        {
            self.versions.pop_front();
            state.journal.undo.remove_oldest();
        }
    }

    pub fn take_read_row_count(&mut self) -> u64 {
        std::mem::take(&mut self.read_row_count)
    }

    pub fn answer_query(
        &mut self,
        state: &mut State,
        parameters: &Parameters,
        height: Height,
        query: &Query,
        clock: Option<ReadClock>,
    ) -> Option<Answer> {
        let previous_count = state.rows.get_read_count();
        let mut answer = self.build_answer(state, parameters, height, query, 0);
        if matches!(
            answer,
            Some(Answer::Buyer(_) | Answer::SeatMap(_) | Answer::Availability(_) | Answer::Reserves(_))
        ) && let Some(end_ms) = clock.and_then(|clock| self.find_idle_end_ms(state, height, clock))
        {
            let later = self.build_answer(state, parameters, height, query, end_ms);
            answer = answer.filter(|answer| Some(answer) == later.as_ref());
        }
        self.read_row_count += state.rows.get_read_count().wrapping_sub(previous_count);
        self.read_row_count += answer.as_ref().map_or(1, count_other_rows) as u64;
        answer
    }

    fn find_version(&self, state: &State, height: Height) -> Option<&Version> {
        let index = height.0.checked_sub(state.journal.undo.get_oldest_height().0)?;
        self.versions.get(usize::try_from(index).ok()?)
    }

    /// Returns the time that the idle period after `height` has reached, if there is one.
    fn find_idle_end_ms(&self, state: &State, height: Height, clock: ReadClock) -> Option<u64> {
        let get_time_ms = |height| Some(self.find_version(state, height)?.header.ledger_time_ms);
        let min_end_ms = get_time_ms(height)?.saturating_add(clock.max_idle_ms);
        get_time_ms(height + 1).or(Some(clock.time_ms)).filter(|end_ms| *end_ms > min_end_ms)
    }

    /// Returns `None` if an acknowledgement after `version` has deleted one of the segments.
    fn read_segment_value(
        &self,
        state: &State,
        version: &Version,
        peer: ShardId,
        first_sequence: u64,
        segment_count: u16,
    ) -> Option<Answer> {
        let is_valid = version.protocol.returns_pruned_outcomes && segment_count <= MAX_SEGMENTS_PER_QUERY;
        let Some(counts) = version.segment_counts.get(peer.index()).filter(|_| is_valid) else {
            return Some(Answer::Refused(Refusal::Malformed));
        };
        let sequences = first_sequence..first_sequence.saturating_add(segment_count.into());
        let is_deleted_at = |version: &Version| first_sequence < version.acknowledged_counts[peer.index()];
        if is_deleted_at(version) || sequences.end > counts.queued_count {
            return Some(Answer::SegmentValue { value: None, message_count: 0 });
        }
        if is_deleted_at(self.versions.back()?) {
            return None;
        }
        let (value, message_count) = sum_segment_values(&state.rows, peer, sequences);
        Some(Answer::SegmentValue { value: Some(value), message_count })
    }

    fn build_books(&self, version: &Version) -> ShardBooks {
        let build_channel = |(index, values): (usize, &SegmentValues)| {
            let SegmentCounts { queued_count, executed_count } = version.segment_counts[index];
            let acknowledged_count = version.acknowledged_counts[index];
            let segment_values = values.list_values(acknowledged_count..queued_count);
            ChannelBooks { acknowledged_count, queued_count, executed_count, segment_values }
        };
        let channels = self
            .segment_values
            .iter()
            .take(version.segment_counts.len())
            .enumerate()
            .map(build_channel)
            .collect();
        ShardBooks { header: version.header.clone(), channels }
    }

    fn build_answer(
        &self,
        state: &mut State,
        parameters: &Parameters,
        height: Height,
        query: &Query,
        min_hold_time_ms: u64,
    ) -> Option<Answer> {
        let version = self.find_version(state, height)?;
        let ledger_time_ms = version.header.ledger_time_ms;
        if let Some(bucket) = query.get_bucket() {
            let route = check_route(&state.buckets, &version.ownership, bucket);
            if route != Err(Refusal::Malformed) && state.buckets.get_status_height(bucket) > height {
                return None;
            }
            if let Err(refusal) = route {
                return Some(Answer::Refused(refusal));
            }
        }
        let get_time_ms = |reader: &RowReader<'_>, account: AccountId| {
            get_account_time_ms(reader.state, parameters, ledger_time_ms, account.bucket())
                .max(min_hold_time_ms)
        };
        let reader = &mut RowReader { state, height };
        Some(match *query {
            Query::Header => Answer::Header(Box::new(version.header.clone())),
            Query::INHERITED_TIMES => match version.protocol.accepts_inherited_id_times {
                true => {
                    let times_ms = list_inherited_times(state, parameters, &version.header)?;
                    let certificate = version.lead_certificate.as_deref().filter(|_| !times_ms.is_empty());
                    Answer::InheritedTimes { times_ms, certificate: certificate.cloned().map(Box::new) }
                }
                false => Answer::Refused(Refusal::Malformed),
            },
            Query::BOOKS => Answer::Books(Box::new(self.build_books(version))),
            Query::BUCKET_TOTALS if have_buckets_moved(reader.state, height) => return None,
            Query::BUCKET_TOTALS => {
                let State { buckets, journal, .. } = state;
                let totals = buckets
                    .list_active()
                    .map(|bucket| (bucket, buckets.get_held_at(journal, height, bucket)));
                Answer::BucketTotals { held: version.header.totals.held, buckets: totals.collect() }
            }
            Query::GOVERNANCE => Answer::Governance(Box::new(crate::executor::build_governance_view(
                &version.network,
                &version.header,
                version.protocol,
                &version.records,
            ))),
            Query::SEGMENT_COUNTS => match version.protocol.returns_pruned_outcomes {
                true => {
                    let mut counts = version.segment_counts.clone();
                    counts[version.header.shard.index()].queued_count = version.restored_receipt_count;
                    Answer::SegmentCounts(counts)
                }
                false => Answer::Refused(Refusal::Malformed),
            },
            Query::SegmentValue { peer, first_sequence, segment_count } => {
                self.read_segment_value(state, version, peer, first_sequence, segment_count)?
            }
            Query::Ownership => Answer::Ownership(Ownership::clone(&version.ownership)),
            Query::Demand { sale_time_ms } => match &version.control {
                Some(control) => Answer::Demand(control.build_demand_view(ledger_time_ms, sale_time_ms)),
                None => Answer::Refused(Refusal::WrongShard { owner: CONTROL_SHARD }),
            },
            Query::Control => match &version.control {
                Some(control) => Answer::Control(Box::new(control.build_view(ledger_time_ms))),
                None => Answer::Refused(Refusal::WrongShard { owner: CONTROL_SHARD }),
            },
            Query::Account(id) => Answer::Account(
                state.accounts.get_at(&state.buckets, &mut state.journal, height, id).map(hide_stored_flags),
            ),
            Query::Record { key, account } => {
                let bucket = account.bucket();
                let is_pruned_at =
                    |time_ms| RecordKeeper::new(parameters, time_ms).is_pruned(state, bucket, key);
                if is_pruned_at(ledger_time_ms) {
                    return Some(Answer::Refused(Refusal::OutcomeUnknown));
                }
                // The store may already have pruned a record that expired after `height`.
                if is_pruned_at(self.versions.back()?.header.ledger_time_ms) {
                    return None;
                }
                Answer::Record(match FrozenRecord::find(state, bucket, key) {
                    Some(frozen) => frozen.get_at(state, height)?,
                    None => state.records.get_at(&state.buckets, &mut state.journal, height, bucket, key),
                })
            }
            Query::Ticket { holder, ticket } => {
                Answer::Ticket(reader.load_ticket(holder, ticket).map(|row| row.to_ticket(ticket)))
            }
            Query::Tickets { holder, after, limit } => {
                Answer::Tickets(list_tickets(state, height, holder, after, get_page_size(limit))?)
            }
            Query::PayoutBatch { payer, batch: id, first_page } => {
                let batch = reader.load_payout_batch(payer, id);
                let indexes = (first_page..batch.page_count).take(MAX_PAGE_SIZE.into());
                let pages =
                    indexes.map(|page_index| reader.load_payout_page(payer, id, page_index)).collect();
                Answer::PayoutBatch { batch, pages }
            }
            Query::Sale(event) => Answer::Sale(read_sale(reader, event)),
            Query::ReferenceClaim { sender, id, code } => {
                let claim = mojave_ledger::read_reference_claim(reader, sender, id, code);
                Answer::ReferenceClaim(claim.map(|claim| claim.request_id))
            }
            Query::ClaimedOperation { sender, id, code } => {
                Answer::ClaimedOperation(mojave_ledger::read_reference_claim(reader, sender, id, code))
            }
            Query::Draw { event, account } => {
                let opened_at_ms = mojave_ledger::load_opening_time_ms(reader, account);
                let draw = state.rows.get_at(&mut state.journal, height, RowKey::for_draw(event));
                Answer::Draw { draw, opened_at_ms }
            }
            Query::AccountControls(id) => {
                let State { accounts, buckets, journal, .. } = reader.state;
                let account = accounts.get_at(buckets, journal, height, id);
                Answer::AccountControls(
                    account.and_then(|account| mojave_ledger::read_controls(reader, id, &account)),
                )
            }
            Query::OrderLimits(event) => Answer::OrderLimits(read_order_limits(reader, event)),
            Query::Buyer { event, account } => {
                let time_ms = get_time_ms(reader, event.issuer);
                Answer::Buyer(load_buyer(reader, event, account, time_ms))
            }
            Query::SeatMap { event, first_seat, limit } => {
                let time_ms = get_time_ms(reader, event.issuer);
                Answer::SeatMap(read_seat_map(reader, event, first_seat, get_page_size(limit), time_ms))
            }
            Query::Availability { event, page } => {
                let time_ms = get_time_ms(reader, event.issuer);
                Answer::Availability(read_availability(reader, event, page, time_ms))
            }
            Query::Reserves(account) => {
                let time_ms = get_time_ms(reader, account);
                Answer::Reserves(load_reserves(reader, account, time_ms))
            }
            Query::Event(event) => Answer::Event(read_event(reader, event)),
            Query::NextEvent(first_event) => read_next_event(reader, first_event)?,
            Query::UnsoldSeats { event, first_seat, limit } => {
                Answer::UnsoldSeats(list_unsold_seats(reader, event, first_seat, get_page_size(limit)))
            }
            Query::Accounts { bucket, after, limit } => {
                let State { accounts, buckets, journal, .. } = state;
                let page = accounts.list_at(buckets, journal, height, bucket, after, get_page_size(limit));
                Answer::Accounts {
                    accounts: page
                        .into_iter()
                        .map(|(id, account)| (id, hide_stored_flags(account)))
                        .collect(),
                    bucket_total: buckets.get_held_at(journal, height, bucket),
                }
            }
        })
    }
}

/// Returns whether a bucket has arrived or left since `height`.
fn have_buckets_moved(state: &State, height: Height) -> bool {
    (0..BUCKET_COUNT as u16).any(|bucket| state.buckets.get_status_height(BucketId(bucket)) > height)
}

/// Returns `None` if a bucket has arrived or left since `header`.
fn list_inherited_times(
    state: &State,
    parameters: &Parameters,
    header: &BlockHeader,
) -> Option<Vec<(BucketId, u64)>> {
    (!have_buckets_moved(state, header.height)).then(|| {
        (state.buckets.list_active())
            .map(|bucket| (bucket, get_account_time_ms(state, parameters, header.ledger_time_ms, bucket)))
            .filter(|(_, time_ms)| *time_ms > header.ledger_time_ms)
            .collect()
    })
}

fn read_next_event(reader: &mut RowReader<'_>, first_event: EventId) -> Option<Answer> {
    let State { buckets, rows, journal, .. } = reader.state;
    let partition = buckets[first_event.issuer.bucket()].partition;
    let start = RowKey::for_event(partition, first_event);
    let end = RowKey::for_event(partition, EventId { number: u32::MAX, ..first_event }).get_successor();
    let row = rows.list_at::<EventRow>(journal, reader.height, start..end, 1)?.pop();
    let event = row.map(|(key, _)| EventId { number: key.parse_event_number(), ..first_event });
    Some(Answer::NextEvent(event.map(|event| read_event_summary(reader, event))))
}

fn list_tickets(
    state: &mut State,
    height: Height,
    holder: AccountId,
    after: Option<TicketId>,
    limit: usize,
) -> Option<Vec<Ticket>> {
    let partition = state.buckets[holder.bucket()].partition;
    let prefix = RowKey::for_holder(partition, holder);
    let start = after.map_or(prefix, |ticket| RowKey::for_ticket(partition, holder, ticket).get_successor());
    let rows =
        state.rows.list_at::<TicketRow>(&mut state.journal, height, start..prefix.get_prefix_end(), limit)?;
    Some(rows.into_iter().map(|(key, row)| row.to_ticket(key.parse_ticket_id())).collect())
}
