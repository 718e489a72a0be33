//! Reads at a recent height.

use std::sync::Arc;

use mojave_types::{
    AccountId, Answer, BlockHeader, CONTROL_SHARD, Height, MAX_PAGE_SIZE, Ownership, Query, Refusal,
    RequestKey, Ticket, TicketId,
};

use crate::Executor;
use crate::control::ControlState;
use crate::ledger::TicketRow;
use crate::shard_state::ShardState;
use crate::state::keys::{RowKey, decode_row};

/// The most readable heights. It bounds their memory while ledger time stands still.
const MAX_VERSION_COUNT: usize = 512;

/// What a read needs at one height besides rows.
pub struct Version {
    pub header: BlockHeader,
    ownership: Arc<Ownership>,
    control: Option<Arc<ControlState>>,
}

impl Version {
    pub fn new(state: &ShardState) -> Self {
        Self {
            header: state.header.clone(),
            ownership: state.ownership.clone(),
            control: state.control.clone(),
        }
    }
}

fn get_page_size(limit: u16) -> usize {
    limit.min(MAX_PAGE_SIZE).into()
}

impl Executor {
    pub(crate) fn prune_versions(&mut self) {
        let oldest_time_ms = self.get_ledger_time_ms().saturating_sub(self.state.config.version_retention_ms);
        while let Some(successor) = self.versions.get(1)
            && (successor.header.ledger_time_ms < oldest_time_ms
                || self.versions.len() > MAX_VERSION_COUNT
                || self.state.undo.get_size_bytes() > self.state.config.version_bytes)
        {
            self.versions.pop_front();
            self.state.undo.remove_oldest();
        }
    }

    /// Answers `query` at `height`, exactly as every honest validator does. Returns `None` if that height is not
    /// executed yet or no longer readable.
    pub fn read(&mut self, height: Height, query: &Query) -> Option<Answer> {
        self.state.evict_loaded_rows();
        let index = height.0.checked_sub(self.state.undo.get_oldest_height().0)?;
        let version = self.versions.get(usize::try_from(index).ok()?)?;
        let ledger_time_ms = version.header.ledger_time_ms;
        if let Some(bucket) = query.get_bucket() {
            let route = self.check_route(bucket);
            if route != Err(Refusal::Malformed) && self.state.get_status_height(bucket) > height {
                return None;
            }
            match route {
                Ok(()) => {}
                Err(Refusal::WrongShard { .. }) => {
                    return Some(Answer::Refused(Refusal::WrongShard {
                        owner: version.ownership.get_owner(bucket),
                    }));
                }
                Err(refusal) => return Some(Answer::Refused(refusal)),
            }
        }
        Some(match *query {
            Query::Header => Answer::Header(Box::new(version.header.clone())),
            Query::Ownership => Answer::Ownership(Ownership::clone(&version.ownership)),
            Query::Control => match &version.control {
                Some(control) => Answer::Control(Box::new(control.build_view(ledger_time_ms))),
                None => Answer::Refused(Refusal::WrongShard { owner: CONTROL_SHARD }),
            },
            Query::Account(id) => Answer::Account(self.state.get_account_at(height, id)),
            Query::Record { key, account } => self.read_record(height, ledger_time_ms, key, account)?,
            Query::Ticket { holder, ticket } => {
                let row: Option<TicketRow> =
                    self.state.get_row_at(height, self.get_ticket_key(holder, ticket));
                Answer::Ticket(row.map(|row| row.to_ticket(ticket)))
            }
            Query::Tickets { holder, after, limit } => {
                Answer::Tickets(self.list_tickets_at(height, holder, after, get_page_size(limit)))
            }
            Query::Event(event) => Answer::Event(self.get_event_at(height, event)),
            Query::UnsoldSeats { event, first_seat, limit } => Answer::UnsoldSeats(
                self.list_unsold_seats_at(height, event, first_seat, get_page_size(limit)),
            ),
            Query::Accounts { bucket, after, limit } => Answer::Accounts {
                accounts: self.state.list_accounts_at(height, bucket, after, get_page_size(limit)),
                bucket_total: self.state.get_bucket_total_at(height, bucket),
            },
        })
    }

    fn read_record(
        &mut self,
        height: Height,
        ledger_time_ms: u64,
        key: RequestKey,
        account: AccountId,
    ) -> Option<Answer> {
        let (bucket, id_time_ms) = (account.bucket(), key.id.timestamp_ms());
        if id_time_ms < self.get_watermark_ms(bucket, ledger_time_ms) {
            return Some(Answer::Refused(Refusal::OutcomeUnknown));
        }
        // The store may already have pruned a record that expired after `height`.
        let is_retained = id_time_ms >= self.get_watermark_ms(bucket, self.get_ledger_time_ms());
        is_retained.then(|| Answer::Record(self.state.get_record_at(height, bucket, key)))
    }

    fn list_tickets_at(
        &mut self,
        height: Height,
        holder: AccountId,
        after: Option<TicketId>,
        limit: usize,
    ) -> Vec<Ticket> {
        let prefix = RowKey::for_holder(self.state.get_partition(holder.bucket()), holder);
        let start = after.map_or(prefix, |ticket| self.get_ticket_key(holder, ticket).get_successor());
        let mut tickets = Vec::new();
        self.state.scan_rows_at(height, start, prefix.get_prefix_end(), |key, value| {
            tickets.push(decode_row::<TicketRow>(value).to_ticket(key.parse_ticket_id()));
            tickets.len() < limit
        });
        tickets.truncate(limit);
        tickets
    }
}
