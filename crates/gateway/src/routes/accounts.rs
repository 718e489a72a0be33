//! Linearizable reads of an account and of its requests.

use axum::{Extension, Json};
use futures_util::future::try_join_all;
use mojave_types::{self as types, Answer, RequestKey};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::requests::RequestState;
use crate::access::CallerId;
use crate::error::{ApiError, Code, ErrorResponses};
use crate::extract::{Path, Query};
use crate::services::{ApiResult, State};
use crate::text::{AccountId, Decimal, Digest, PublicKey, RequestId};

/// The target of a full call stays below 8 KiB, the limit of common proxies.
const MAX_ACCOUNT_COUNT: usize = 200;

#[derive(Serialize, ToSchema)]
pub struct Account {
    id: AccountId,
    bucket: u16,
    balance: Decimal,
    key: PublicKey,
    recovery_key: Option<PublicKey>,
    is_frozen: bool,
}

impl Account {
    fn new(id: AccountId, account: types::Account) -> Self {
        Self {
            id,
            bucket: id.0.bucket().0,
            balance: account.balance.into(),
            key: PublicKey(account.key),
            recovery_key: account.recovery_key.map(PublicKey),
            is_frozen: account.is_frozen,
        }
    }
}

/// Read an account
#[utoipa::path(get, path = "/v1/accounts/{account}", tag = "accounts", params(("account" = AccountId, Path)),
    responses((status = OK, description = "The account", body = Account), ErrorResponses))]
pub async fn get_account(services: State, Path(id): Path<AccountId>) -> ApiResult<Account> {
    let account = services.read_bucket(Some(id.0.bucket()), || services.client.get_account(id.0)).await?;
    let account =
        account.ok_or_else(|| ApiError::new(Code::NotFound, format!("account {} does not exist", id.0)))?;
    Ok(Json(Account::new(id, account)))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct AccountsQuery {
    /// Up to 200 account ids, separated by commas.
    #[param(pattern = "^[0-9a-fA-F]{32}(,[0-9a-fA-F]{32}){0,199}$")]
    ids: String,
}

#[derive(Serialize, ToSchema)]
pub struct Accounts {
    /// In the order of `ids`, with null for an account that does not exist.
    accounts: Vec<Option<Account>>,
}

/// Read many accounts
///
/// Each read is linearizable by itself. They are not one snapshot.
#[utoipa::path(get, path = "/v1/accounts", tag = "accounts", params(AccountsQuery),
    responses((status = OK, description = "The accounts", body = Accounts), ErrorResponses))]
pub async fn get_accounts(
    services: State,
    Extension(caller): Extension<CallerId>,
    Query(AccountsQuery { ids }): Query<AccountsQuery>,
) -> ApiResult<Accounts> {
    let id_count = ids.split(',').count();
    if id_count > MAX_ACCOUNT_COUNT {
        let message = format!("ids has {id_count} items, expected at most {MAX_ACCOUNT_COUNT}");
        return Err(ApiError::new(Code::InvalidParameter, message));
    }
    let parse_id = |(index, text): (usize, &str)| {
        text.parse().map_err(|error| ApiError::new(Code::InvalidParameter, format!("ids[{index}]: {error}")))
    };
    let ids: Vec<types::AccountId> = ids.split(',').enumerate().map(parse_id).collect::<Result<_, _>>()?;
    let select = |answer| if let Answer::Account(account) = answer { Some(account) } else { None };
    let _slot = services.batch_read_slots.acquire().await;
    let reads = ids.iter().map(|id| services.read_page(caller, types::Query::Account(*id), select));
    let accounts = try_join_all(reads).await?.into_iter().zip(ids);
    let accounts = accounts.map(|(account, id)| Some(Account::new(AccountId(id), account?))).collect();
    Ok(Json(Accounts { accounts }))
}

#[derive(Serialize, ToSchema)]
pub struct RequestRecord {
    /// The hash of the body that was executed under this id.
    digest: Digest,
    #[serde(flatten)]
    state: RequestState,
    /// The seats of a settled purchase.
    seats: Vec<u32>,
    /// The leg that has caused the rejection of a cart.
    #[serde(skip_serializing_if = "Option::is_none")]
    leg_index: Option<u8>,
    /// What a settled debit has taken. A record from before protocol 6 lacks it.
    #[serde(skip_serializing_if = "Option::is_none")]
    debited_amount: Option<Decimal>,
}

/// Look up a request
///
/// `not_found` is not final: the request may still be on its way. For a proof, submit the request again.
#[utoipa::path(get, path = "/v1/accounts/{account}/requests/{request_id}", tag = "requests",
    params(("account" = AccountId, Path), ("request_id" = RequestId, Path)),
    responses((status = OK, description = "The request's newest record", body = RequestRecord), ErrorResponses))]
pub async fn get_request(
    services: State,
    Path(path): Path<(AccountId, RequestId)>,
) -> ApiResult<RequestRecord> {
    let key = RequestKey { account: path.0.0, id: path.1.0 };
    let found = services
        .read_bucket(Some(key.account.bucket()), || services.client.look_up(key))
        .await?
        .ok_or_else(|| {
            ApiError::new(
                Code::NotFound,
                format!("account {} has no record of request {}", key.account, key.id),
            )
        })?;
    let record = found.record;
    Ok(Json(RequestRecord {
        digest: Digest(record.digest),
        state: record.status.into(),
        seats: record.get_seats().to_vec(),
        leg_index: record.get_rejected_leg_index(),
        debited_amount: record.get_debited_amount().map(Decimal::from),
    }))
}
