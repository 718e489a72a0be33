//! Reads the events of an issuer and their recalls in transit from the ledger, for an index that may lack them.

use mojave_client::{Client, ClientError};
use mojave_types::{AccountId, Answer, EventId, EventSummary, Query, Refusal};

/// Returns whether the shard of `issuer` has activated protocol 4. Otherwise its validators may not decode the query.
pub fn supports_next_event(client: &Client, issuer: AccountId) -> Result<bool, ClientError> {
    let shard = client.read(Query::Account(issuer)).wait()?.shard;
    match client.read_shard(shard, Query::SEGMENT_COUNTS).wait() {
        Ok(read) => Ok(matches!(read.answer, Answer::SegmentCounts(_))),
        Err(ClientError::Refused(Refusal::Malformed)) => Ok(false),
        Err(error) => Err(error),
    }
}

fn read_next_event(client: &Client, first_event: EventId) -> Result<Option<EventSummary>, ClientError> {
    let select = |answer| if let Answer::NextEvent(summary) = answer { Some(summary) } else { None };
    client.read_with(Query::NextEvent(first_event), select).wait()
}

/// Returns all events of `issuer`, in ascending order. It requires [`supports_next_event`].
pub fn read_issuer_events(client: &Client, issuer: AccountId) -> Result<Vec<EventId>, ClientError> {
    let (mut events, mut next_number) = (Vec::new(), Some(0));
    while let Some(number) = next_number
        && let Some(EventSummary { number, .. }) = read_next_event(client, EventId { issuer, number })?
    {
        events.push(EventId { issuer, number });
        next_number = number.checked_add(1);
    }
    Ok(events)
}

/// It requires [`supports_next_event`].
pub fn has_pending_recalls(client: &Client, event: EventId) -> Result<bool, ClientError> {
    let summary = read_next_event(client, event)?;
    Ok(summary.is_some_and(|summary| summary.number == event.number && summary.pending_recall_count > 0))
}
