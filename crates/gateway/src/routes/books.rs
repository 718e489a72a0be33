//! Past balances, the time range of a statement, and the change feeds of one account or event.

use std::time::Duration;

use axum::{Extension, Json};
use mojave_indexer::{FeedFilter, IndexError, IndexReader};
use mojave_types::{self as types, Answer};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use utoipa::{IntoParams, ToSchema};

use super::history::{EntryPage, EntryPageQuery, wait_for_changes};
use super::parameters::WaitQuery;
use super::tickets::EventId;
use crate::access::CallerId;
use crate::error::{ApiError, Code, ErrorResponses};
use crate::extract::{Path, Query};
use crate::overview::Freshness;
use crate::services::{ApiResult, INDEX_POLL_INTERVAL, State};
use crate::text::{AccountId, Decimal, LedgerTimeMs};

/// It is below a call's default timeout, so that the caller gets the reason.
const MAX_WATERMARK_WAIT: Duration = Duration::from_secs(5);

/// Repeats `query` while its answer can still change, and asks idle shards for the blocks that make it final.
pub async fn wait_for_watermark<T: Send + 'static>(
    services: &State,
    caller: CallerId,
    query: impl Fn(&IndexReader) -> Result<T, IndexError> + Copy + Send + 'static,
) -> Result<T, ApiError> {
    let run_query = || async move {
        let result = services.query_index(move |index| match query(index) {
            Err(IndexError::OpenPeriod(period)) if period.measure_remaining_time() < MAX_WATERMARK_WAIT => {
                Ok(Err(period))
            }
            result => result.map(Ok),
        });
        Ok::<_, ApiError>(result.await?.inspect_err(|period| period.request_ticks(&services.client)))
    };
    let mut result = run_query().await?;
    if result.is_err() {
        let light_slot = services.light_long_polls.try_acquire_slot(caller);
        let (polls, deadline) =
            (&services.long_polls[usize::from(light_slot.is_none())], Instant::now() + MAX_WATERMARK_WAIT);
        result = polls
            .repeat_query(deadline, run_query, Result::is_err, ApiError::is_unavailable)
            .await?
            .unwrap_or(result);
    }
    Ok(result.map_err(IndexError::OpenPeriod)?)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct TimeRangeQuery {
    /// The earliest ledger time to include.
    pub since_ms: Option<LedgerTimeMs>,
    /// The latest ledger time to include. It must have passed. Without `since_ms`, one over 10 minutes ahead counts as omitted.
    pub until_ms: Option<LedgerTimeMs>,
}

/// Follow an account's entries
///
/// Oldest first, each exactly once, with the cursors of `/v1/changes`.
#[utoipa::path(get, path = "/v1/accounts/{account}/changes", tag = "history",
    params(("account" = AccountId, Path), EntryPageQuery, WaitQuery),
    responses((status = OK, description = "One page", body = EntryPage), ErrorResponses))]
pub async fn list_account_changes(
    services: State,
    Extension(caller): Extension<CallerId>,
    Path(account): Path<AccountId>,
    Query(page): Query<EntryPageQuery>,
    Query(wait): Query<WaitQuery>,
) -> ApiResult<EntryPage> {
    wait_for_changes(services, caller, Some(FeedFilter::Account(account.0)), page, wait).await
}

/// Follow every hop of the requests about an event
///
/// Oldest first, each exactly once, with the cursors of `/v1/changes`.
#[utoipa::path(get, path = "/v1/events/{issuer}/{number}/changes", tag = "history",
    params(EventId, EntryPageQuery, WaitQuery),
    responses((status = OK, description = "One page", body = EntryPage), ErrorResponses))]
pub async fn list_event_changes(
    services: State,
    Extension(caller): Extension<CallerId>,
    Path(event): Path<EventId>,
    Query(page): Query<EntryPageQuery>,
    Query(wait): Query<WaitQuery>,
) -> ApiResult<EntryPage> {
    wait_for_changes(services, caller, Some(FeedFilter::Event(event.into())), page, wait).await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct BalanceQuery {
    time_ms: LedgerTimeMs,
}

#[derive(Serialize, ToSchema)]
pub struct PastBalance {
    balance: Decimal,
}

/// Read an account's balance at a past time
///
/// It reflects the account's entries up to that ledger time. The call waits until no shard can add one, or is `unavailable`.
#[utoipa::path(get, path = "/v1/accounts/{account}/balance", tag = "history", params(("account" = AccountId, Path), BalanceQuery),
    responses((status = OK, description = "The balance", body = PastBalance), ErrorResponses))]
pub async fn get_past_balance(
    services: State,
    Extension(caller): Extension<CallerId>,
    Path(AccountId(id)): Path<AccountId>,
    Query(BalanceQuery { time_ms }): Query<BalanceQuery>,
) -> ApiResult<PastBalance> {
    let mut shards = services.query_index(IndexReader::get_status).await?.shards;
    let read = services.client.read(types::Query::Account(id)).await?;
    let Answer::Account(Some(account)) = read.answer else {
        return Err(ApiError::new(Code::NotFound, format!("account {id} does not exist")));
    };
    let find_balance = move |index: &IndexReader| index.find_balance(id, time_ms.0);
    // A balance that an entry shows is final, however far the index lags.
    if let Ok(Some(balance)) = services.query_index(move |index| Ok(find_balance(index))).await? {
        return Ok(Json(PastBalance { balance: balance.into() }));
    }
    // The index must be as new as that read, which has the balance of an account without entries.
    // The shard may have been added after the start.
    while shards.get(read.shard.index()).is_none_or(|indexed| indexed.height < read.height) {
        let freshness = services.list_freshness(&shards).await;
        if freshness.get(read.shard.index()).is_none_or(|freshness| *freshness == Freshness::Outdated) {
            return Err(ApiError::new(
                Code::Unavailable,
                format!("the index is behind the shard of account {id}"),
            ));
        }
        tokio::time::sleep(INDEX_POLL_INTERVAL).await;
        shards = services.query_index(IndexReader::get_status).await?.shards;
    }
    let balance = wait_for_watermark(&services, caller, find_balance).await?;
    Ok(Json(PastBalance { balance: balance.unwrap_or(account.balance).into() }))
}
