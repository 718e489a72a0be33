//! An event's listings and the holders of its tickets, from the indexer's database.

use axum::Json;
use mojave_indexer::{self as indexer, HoldingPage};
use mojave_types::Amount;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::tickets::{EventId, SeatPageQuery};
use crate::error::ErrorResponses;
use crate::extract::{Path, Query};
use crate::services::{ApiResult, State};
use crate::text::{AccountId, Decimal, OpaqueCursor, PageLimit};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ListingPageQuery {
    /// The `next_cursor` of the previous page.
    #[param(value_type = Option<String>, pattern = "^[0-9a-fA-F]{24}$")]
    cursor: Option<OpaqueCursor<(Amount, u32)>>,
    #[serde(default)]
    limit: PageLimit,
}

#[derive(Serialize, ToSchema)]
struct Listing {
    #[schema(format = Int64)]
    seat: u32,
    seller: AccountId,
    price: Decimal,
}

#[derive(Serialize, ToSchema)]
pub struct ListingPage {
    items: Vec<Listing>,
    /// Null on the last page.
    #[schema(value_type = Option<String>)]
    next_cursor: Option<OpaqueCursor<(Amount, u32)>>,
}

/// List an event's tickets for resale
///
/// Cheapest first, then by seat, without those of frozen sellers. The index trails the ledger, so a purchase may still fail.
#[utoipa::path(get, path = "/v1/events/{issuer}/{number}/listings", tag = "history", params(EventId, ListingPageQuery),
    responses((status = OK, description = "One page", body = ListingPage), ErrorResponses))]
pub async fn list_listings(
    services: State,
    Path(id): Path<EventId>,
    Query(page): Query<ListingPageQuery>,
) -> ApiResult<ListingPage> {
    let (after, limit) = (page.cursor.map(|cursor| cursor.0), page.limit.0.into());
    let HoldingPage { holdings, has_more, shards } =
        services.query_index(move |index| index.list_listings(id.into(), after, limit)).await?;
    services.require_current_index(&shards).await?;
    let next_cursor =
        holdings.last().filter(|_| has_more).map(|last| OpaqueCursor((last.listed_price, last.seat)));
    let convert_holding = |holding: &indexer::Holding| Listing {
        seat: holding.seat,
        seller: AccountId(holding.holder),
        price: holding.listed_price.into(),
    };
    Ok(Json(ListingPage { items: holdings.iter().map(convert_holding).collect(), next_cursor }))
}

/// An `in_flight` ticket has left its holder, and a `returned` one was refunded, recalled or in a rejected cart.
#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum HoldingState {
    Held,
    Listed,
    Redeemed,
    InFlight,
    Returned,
}

#[derive(Serialize, ToSchema)]
struct Holding {
    #[schema(format = Int64)]
    seat: u32,
    holder: AccountId,
    state: HoldingState,
    /// 0 until the ticket is first delivered.
    face_price: Decimal,
    /// The price of its last resale, or 0.
    resale_price: Decimal,
}

#[derive(Serialize, ToSchema)]
pub struct HolderPage {
    items: Vec<Holding>,
    /// Null on the last page.
    #[schema(value_type = Option<String>)]
    next_cursor: Option<OpaqueCursor<u32>>,
}

fn convert_holding(holding: indexer::Holding) -> Holding {
    let state = match holding.state {
        indexer::HoldingState::Held => HoldingState::Held,
        indexer::HoldingState::Listed | indexer::HoldingState::Reserved => HoldingState::Listed,
        indexer::HoldingState::Redeemed => HoldingState::Redeemed,
        indexer::HoldingState::InFlight => HoldingState::InFlight,
        indexer::HoldingState::Returned => HoldingState::Returned,
    };
    let (face_price, resale_price) = (holding.face_price.into(), holding.resale_price.into());
    Holding { seat: holding.seat, holder: AccountId(holding.holder), state, face_price, resale_price }
}

/// List the holders of an event's tickets
///
/// Every seat that was ever sold, in ascending order.
#[utoipa::path(get, path = "/v1/events/{issuer}/{number}/holdings", tag = "history", params(EventId, SeatPageQuery),
    responses((status = OK, description = "One page", body = HolderPage), ErrorResponses))]
pub async fn list_holdings(
    services: State,
    Path(id): Path<EventId>,
    Query(page): Query<SeatPageQuery>,
) -> ApiResult<HolderPage> {
    let (after_seat, limit) = (page.cursor.map(|cursor| cursor.0), page.limit.0.into());
    let HoldingPage { holdings, has_more, shards } =
        services.query_index(move |index| index.list_holdings(id.into(), after_seat, limit)).await?;
    services.require_current_index(&shards).await?;
    let next_cursor = holdings.last().filter(|_| has_more).map(|last| OpaqueCursor(last.seat));
    Ok(Json(HolderPage { items: holdings.into_iter().map(convert_holding).collect(), next_cursor }))
}
