//! Look-ups by request id and by reference.

use axum::Json;
use mojave_types::{self as types, Answer, ReferenceId, RequestKey};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::history::{EntryPage, EntryPageQuery};
use crate::error::{ApiError, Code, ErrorResponses};
use crate::extract::{Path, Query};
use crate::services::{ApiResult, State};
use crate::text::{AccountId, RequestId};

/// The sender's own name for a request.
#[derive(Serialize, ToSchema)]
pub struct Reference {
    #[schema(value_type = String, pattern = "^[0-9a-f]{32}$")]
    id: ReferenceId,
    code: u16,
    is_unique: bool,
}

impl From<types::Reference> for Reference {
    fn from(types::Reference { id, code, is_unique }: types::Reference) -> Self {
        Self { id, code, is_unique }
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct ReferencePath {
    /// The sender of the requests.
    account: AccountId,
    /// The reference's id in hexadecimal, or the text that it was made from.
    #[param(min_length = 1)]
    reference: String,
}

impl ReferencePath {
    fn parse_id(&self) -> Result<ReferenceId, ApiError> {
        ReferenceId::from_text(&self.reference).map_err(|error| ApiError::new(Code::InvalidParameter, error))
    }
}

/// List a request's entries
///
/// Every indexed hop, oldest first, on one page. It is empty if the index does not have the request yet.
#[utoipa::path(get, path = "/v1/accounts/{account}/requests/{request_id}/entries", tag = "history",
    params(("account" = AccountId, Path), ("request_id" = RequestId, Path)),
    responses((status = OK, description = "The only page", body = EntryPage), ErrorResponses))]
pub async fn list_request_entries(
    services: State,
    Path(path): Path<(AccountId, RequestId)>,
) -> ApiResult<EntryPage> {
    let key = RequestKey { account: path.0.0, id: path.1.0 };
    let page = services.query_index(move |index| index.list_request_entries(key)).await?;
    services.require_current_index(&page.shards).await?;
    Ok(Json(page.into()))
}

/// List the entries with a reference
///
/// Every indexed hop of the account's requests with that reference and any code, newest first.
#[utoipa::path(get, path = "/v1/accounts/{account}/references/{reference}/entries", tag = "history",
    params(ReferencePath, EntryPageQuery),
    responses((status = OK, description = "One page", body = EntryPage), ErrorResponses))]
pub async fn list_reference_entries(
    services: State,
    Path(path): Path<ReferencePath>,
    Query(page): Query<EntryPageQuery>,
) -> ApiResult<EntryPage> {
    let (sender, id, (cursor, limit)) = (path.account.0, path.parse_id()?, page.into_parts());
    let page =
        services.query_index(move |index| index.list_reference_entries(sender, id, cursor, limit)).await?;
    services.require_current_index(&page.shards).await?;
    Ok(Json(page.into()))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct CodeQuery {
    #[serde(default)]
    #[param(maximum = 65535)]
    code: u16,
}

#[derive(Serialize, ToSchema)]
pub struct ReferenceClaim {
    /// It has settled, or is still in transit.
    request_id: RequestId,
}

/// Read which request has claimed a unique reference
///
/// The read is linearizable, and needs protocol 5. `not_found` means that the reference is free.
#[utoipa::path(get, path = "/v1/accounts/{account}/references/{reference}", tag = "requests",
    params(ReferencePath, CodeQuery),
    responses((status = OK, description = "The claim", body = ReferenceClaim), ErrorResponses))]
pub async fn get_reference_claim(
    services: State,
    Path(path): Path<ReferencePath>,
    Query(CodeQuery { code }): Query<CodeQuery>,
) -> ApiResult<ReferenceClaim> {
    let (sender, id) = (path.account.0, path.parse_id()?);
    services.require_protocol(types::ProtocolVersion::V5, "references")?;
    let select = |answer| if let Answer::ReferenceClaim(claim) = answer { Some(claim) } else { None };
    let claim = services.read_row(types::Query::ReferenceClaim { sender, id, code }, select).await?;
    let request_id = claim.ok_or_else(|| {
        ApiError::new(
            Code::NotFound,
            format!("account {sender} has not claimed reference {id} with code {code}"),
        )
    })?;
    Ok(Json(ReferenceClaim { request_id: RequestId(request_id) }))
}
