//! The read of an account's controller.

use axum::Json;
use mojave_types::{self as types, Answer};
use serde::Serialize;
use utoipa::ToSchema;

use crate::error::{ApiError, Code, ErrorResponses};
use crate::extract::Path;
use crate::services::{ApiResult, State};
use crate::text::AccountId;

#[derive(Serialize, ToSchema)]
struct Restrictions {
    blocks_transfers: bool,
    blocks_purchases: bool,
    blocks_listings: bool,
    blocks_issuing: bool,
}

#[derive(Serialize, ToSchema)]
pub struct AccountControls {
    controller: AccountId,
    restrictions: Restrictions,
    /// Whether the account is frozen, and only the controller can unfreeze it.
    is_freeze_locked: bool,
    is_closed: bool,
}

/// Read an account's controller and restrictions
///
/// `not_found` means that the account has no controller, or does not exist. It needs protocol 5.
#[utoipa::path(get, path = "/v1/accounts/{account}/controls", tag = "accounts", params(("account" = AccountId, Path)),
    responses((status = OK, description = "The controls", body = AccountControls), ErrorResponses))]
pub async fn get_controls(
    services: State,
    Path(AccountId(id)): Path<AccountId>,
) -> ApiResult<AccountControls> {
    services.require_protocol(types::ProtocolVersion::V5, "account controls")?;
    let select = |answer| if let Answer::AccountControls(controls) = answer { Some(controls) } else { None };
    let controls = services.read_row(types::Query::AccountControls(id), select).await?;
    let types::AccountControls { controller, restrictions, is_freeze_locked, is_closed } =
        controls.ok_or_else(|| ApiError::new(Code::NotFound, format!("account {id} has no controller")))?;
    let types::Restrictions { blocks_transfers, blocks_purchases, blocks_listings, blocks_issuing } =
        restrictions;
    let restrictions = Restrictions { blocks_transfers, blocks_purchases, blocks_listings, blocks_issuing };
    Ok(Json(AccountControls { controller: AccountId(controller), restrictions, is_freeze_locked, is_closed }))
}
