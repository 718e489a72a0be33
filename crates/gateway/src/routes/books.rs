//! Past balances, and the parameters that narrow a statement or the change feed.

use axum::Json;
use mojave_indexer::{FeedFilter, IndexReader};
use mojave_types::EventId;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::error::{ApiError, Code, ErrorResponses};
use crate::extract::{Path, Query};
use crate::services::{ApiResult, State};
use crate::text::{AccountId, Decimal};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct TimeRangeQuery {
    /// The earliest ledger time to include.
    pub since_ms: Option<u64>,
    /// The latest ledger time to include.
    pub until_ms: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct FilterQuery {
    /// Only the entries on this account, or with `event_number`, those about its event.
    #[param(value_type = Option<String>, pattern = "^[0-9a-fA-F]{32}$")]
    account: Option<AccountId>,
    /// It needs `account`.
    #[param(format = Int64, maximum = 4294967295_u32)]
    event_number: Option<u32>,
}

impl FilterQuery {
    pub fn build_filter(&self) -> Result<Option<FeedFilter>, ApiError> {
        match (self.account, self.event_number) {
            (None, None) => Ok(None),
            (Some(account), None) => Ok(Some(FeedFilter::Account(account.0))),
            (Some(issuer), Some(number)) => Ok(Some(FeedFilter::Event(EventId { issuer: issuer.0, number }))),
            (None, Some(_)) => {
                Err(ApiError::new(Code::InvalidParameter, "event_number needs account, the issuer"))
            }
        }
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct BalanceQuery {
    /// A ledger time.
    time_ms: u64,
}

#[derive(Serialize, ToSchema)]
pub struct PastBalance {
    balance: Decimal,
}

/// Read an account's balance at a past time
///
/// It reflects the account's entries up to that ledger time.
#[utoipa::path(get, path = "/v1/accounts/{account}/balance", tag = "history", params(("account" = AccountId, Path), BalanceQuery),
    responses((status = OK, description = "The balance", body = PastBalance), ErrorResponses))]
pub async fn get_past_balance(
    services: State,
    Path(AccountId(id)): Path<AccountId>,
    Query(BalanceQuery { time_ms }): Query<BalanceQuery>,
) -> ApiResult<PastBalance> {
    let shards = services.query_index(IndexReader::get_status).await?.shards;
    let account = services.client.get_account(id).await?;
    let account =
        account.ok_or_else(|| ApiError::new(Code::NotFound, format!("account {id} does not exist")))?;
    // The index must be as new as that read, which has the balance of an account without entries.
    if !services.wait_for_account_entries(id, &shards).await {
        return Err(ApiError::new(
            Code::Unavailable,
            format!("the index is behind the shard of account {id}"),
        ));
    }
    let balance = services.query_index(move |index| index.find_balance(id, time_ms)).await?;
    Ok(Json(PastBalance { balance: balance.unwrap_or(account.balance).into() }))
}
