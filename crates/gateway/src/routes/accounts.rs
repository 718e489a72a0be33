//! Linearizable reads of an account and of its requests.

use axum::Json;
use mojave_types::RequestKey;
use serde::Serialize;
use utoipa::ToSchema;

use super::requests::RequestState;
use crate::error::{ApiError, Code, ErrorResponses};
use crate::extract::Path;
use crate::services::{ApiResult, State};
use crate::text::{AccountId, Decimal, Digest, PublicKey, RequestId};

#[derive(Serialize, ToSchema)]
pub struct Account {
    id: AccountId,
    bucket: u16,
    balance: Decimal,
    key: PublicKey,
    recovery_key: Option<PublicKey>,
    is_frozen: bool,
}

/// Read an account
#[utoipa::path(get, path = "/v1/accounts/{account}", tag = "accounts", params(("account" = AccountId, Path)),
    responses((status = OK, description = "The account", body = Account), ErrorResponses))]
pub async fn get_account(services: State, Path(id): Path<AccountId>) -> ApiResult<Account> {
    let account = services.read_bucket(Some(id.0.bucket()), || services.client.get_account(id.0)).await?;
    let account =
        account.ok_or_else(|| ApiError::new(Code::NotFound, format!("account {} does not exist", id.0)))?;
    Ok(Json(Account {
        id,
        bucket: id.0.bucket().0,
        balance: account.balance.into(),
        key: PublicKey(account.key),
        recovery_key: account.recovery_key.map(PublicKey),
        is_frozen: account.is_frozen,
    }))
}

#[derive(Serialize, ToSchema)]
pub struct RequestRecord {
    /// The hash of the body that was executed under this id.
    digest: Digest,
    #[serde(flatten)]
    state: RequestState,
    /// The seats of a settled purchase.
    seats: Vec<u32>,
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
        seats: record.seats,
    }))
}
