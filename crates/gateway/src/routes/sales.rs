//! Linearizable reads of sale rules, seat maps, holds and escrow. They need protocol 3.

use axum::{Extension, Json};
use mojave_types::{self as types, Answer};
use serde::Serialize;
use utoipa::ToSchema;

use super::tickets::{EventId, HolderPath, SeatPageQuery, TicketTerms, add_lookahead, truncate_page};
use crate::access::CallerId;
use crate::error::ErrorResponses;
use crate::extract::{Path, Query};
use crate::services::{ApiResult, State};
use crate::text::{AccountId, Decimal, OpaqueCursor, RequestId};

#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum RefundPolicy {
    FacePrice,
    ResalePrice,
}

/// A null rule does not apply.
#[derive(Serialize, ToSchema)]
struct SaleRules {
    #[schema(format = Int64)]
    max_tickets_per_account: Option<u32>,
    #[schema(format = Int64)]
    hold_ms: Option<u32>,
    presale_ends_at_ms: Option<u64>,
    escrow_until_ms: Option<u64>,
    refund_policy: Option<RefundPolicy>,
}

#[derive(Serialize, ToSchema)]
pub struct Sale {
    rules: SaleRules,
    /// The part of the issuer's balance that is reserved for refunds of this event.
    escrow: Decimal,
}

/// Read the rules and the escrow of an event's sale
#[utoipa::path(get, path = "/v1/events/{issuer}/{number}/sale", tag = "sales", params(EventId),
    responses((status = OK, description = "The sale", body = Sale), ErrorResponses))]
pub async fn get_sale(services: State, Path(id): Path<EventId>) -> ApiResult<Sale> {
    let select = |answer| if let Answer::Sale(sale) = answer { Some(sale) } else { None };
    let sale = services.read_row(types::Query::Sale(id.into()), select).await?;
    let types::Sale { rules, escrow } = sale.ok_or_else(|| id.build_not_found_error())?;
    let rules = SaleRules {
        max_tickets_per_account: rules.max_tickets_per_account,
        hold_ms: rules.hold_ms,
        presale_ends_at_ms: rules.presale_ends_at_ms,
        escrow_until_ms: rules.escrow_until_ms,
        refund_policy: rules.refund_policy.map(|policy| match policy {
            types::RefundPolicy::FacePrice => RefundPolicy::FacePrice,
            types::RefundPolicy::ResalePrice => RefundPolicy::ResalePrice,
        }),
    };
    Ok(Json(Sale { rules, escrow: escrow.into() }))
}

#[derive(Serialize, ToSchema)]
pub struct OrderLimits {
    /// Null if the rate is automatic.
    #[schema(format = Int64)]
    orders_per_s: Option<u32>,
    #[schema(format = Int64)]
    max_holds_per_account: Option<u32>,
}

/// Read the order rate and the limit on holds that an event's issuer has set
///
/// It needs protocol 5.
#[utoipa::path(get, path = "/v1/events/{issuer}/{number}/order-limits", tag = "sales", params(EventId),
    responses((status = OK, description = "The limits", body = OrderLimits), ErrorResponses))]
pub async fn get_order_limits(services: State, Path(id): Path<EventId>) -> ApiResult<OrderLimits> {
    services.require_protocol(types::ProtocolVersion::V5, "order limits")?;
    let select = |answer| if let Answer::OrderLimits(limits) = answer { Some(limits) } else { None };
    let limits = services.read_row(types::Query::OrderLimits(id.into()), select).await?;
    let types::OrderLimits { orders_per_s, max_holds_per_account } =
        limits.ok_or_else(|| id.build_not_found_error())?;
    Ok(Json(OrderLimits { orders_per_s, max_holds_per_account }))
}

#[derive(Serialize, ToSchema)]
struct HeldSeat {
    #[schema(format = Int64)]
    seat: u32,
    terms: TicketTerms,
    /// The first ledger time at which the hold no longer exists.
    until_ms: u64,
}

#[derive(Serialize, ToSchema)]
pub struct Buyer {
    /// Whether it may buy in the presale.
    is_admitted: bool,
    /// The seats that it has bought under a limit.
    bought_count: u32,
    holds: Vec<HeldSeat>,
}

/// Read an account's admission, purchases and seat holds in a sale
///
/// An unknown event or account has none.
#[utoipa::path(get, path = "/v1/events/{issuer}/{number}/buyers/{account}", tag = "sales", params(EventId, HolderPath),
    responses((status = OK, description = "The buyer", body = Buyer), ErrorResponses))]
pub async fn get_buyer(
    services: State,
    Extension(caller): Extension<CallerId>,
    Path(id): Path<EventId>,
    Path(path): Path<HolderPath>,
) -> ApiResult<Buyer> {
    let query = types::Query::Buyer { event: id.into(), account: path.account.0 };
    let select = |answer| if let Answer::Buyer(buyer) = answer { Some(buyer) } else { None };
    let types::Buyer { is_admitted, bought_count, holds } = services.read_page(caller, query, select).await?;
    let convert_hold = |types::HeldSeat { seat, until_ms }| HeldSeat {
        seat: seat.number,
        terms: seat.terms.into(),
        until_ms,
    };
    Ok(Json(Buyer { is_admitted, bought_count, holds: holds.into_iter().map(convert_hold).collect() }))
}

/// An `available` seat can be bought once its range is open.
#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum SeatState {
    Available,
    Held,
    Sold,
    Withdrawn,
}

#[derive(Serialize, ToSchema)]
struct SeatStatus {
    #[schema(format = Int64)]
    seat: u32,
    state: SeatState,
    /// Whether the seat is not adjacent to the previous one.
    is_row_start: bool,
}

#[derive(Serialize, ToSchema)]
pub struct SeatMapPage {
    items: Vec<SeatStatus>,
    /// Null on the last page.
    #[schema(value_type = Option<String>)]
    next_cursor: Option<OpaqueCursor<u32>>,
}

/// List an event's seats with their states
///
/// In ascending order. An unknown event has none.
#[utoipa::path(get, path = "/v1/events/{issuer}/{number}/seats", tag = "sales", params(EventId, SeatPageQuery),
    responses((status = OK, description = "One page", body = SeatMapPage), ErrorResponses))]
pub async fn list_seats(
    services: State,
    Extension(caller): Extension<CallerId>,
    Path(id): Path<EventId>,
    Query(page): Query<SeatPageQuery>,
) -> ApiResult<SeatMapPage> {
    let first_seat = page.cursor.map_or(0, |cursor| cursor.0);
    let query = types::Query::SeatMap { event: id.into(), first_seat, limit: add_lookahead(page.limit) };
    let select = |answer| if let Answer::SeatMap(seats) = answer { Some(seats) } else { None };
    let mut seats = services.read_page(caller, query, select).await?;
    let next_cursor =
        truncate_page(&mut seats, page.limit).and_then(|last| last.seat.checked_add(1)).map(OpaqueCursor);
    let convert_status = |types::SeatStatus { seat, state, is_row_start }| {
        let state = match state {
            types::SeatState::Available => SeatState::Available,
            types::SeatState::Held => SeatState::Held,
            types::SeatState::Sold => SeatState::Sold,
            types::SeatState::Withdrawn => SeatState::Withdrawn,
        };
        SeatStatus { seat, state, is_row_start }
    };
    Ok(Json(SeatMapPage { items: seats.into_iter().map(convert_status).collect(), next_cursor }))
}

#[derive(Serialize, ToSchema)]
struct FundsHold {
    /// The id of the `hold_funds` request.
    id: RequestId,
    to: AccountId,
    amount: Decimal,
    /// The first ledger time at which the hold no longer exists.
    until_ms: u64,
}

#[derive(Serialize, ToSchema)]
pub struct Reserves {
    /// The part of the balance that cannot be spent: `escrow` and all `holds`.
    total: Decimal,
    /// The sum over the account's events.
    escrow: Decimal,
    holds: Vec<FundsHold>,
}

/// Read an account's holds of money and its escrow
///
/// An unknown account has none.
#[utoipa::path(get, path = "/v1/accounts/{account}/reserves", tag = "sales", params(HolderPath),
    responses((status = OK, description = "The reserves", body = Reserves), ErrorResponses))]
pub async fn get_reserves(
    services: State,
    Extension(caller): Extension<CallerId>,
    Path(path): Path<HolderPath>,
) -> ApiResult<Reserves> {
    let select = |answer| if let Answer::Reserves(reserves) = answer { Some(reserves) } else { None };
    let reserves = services.read_page(caller, types::Query::Reserves(path.account.0), select).await?;
    let convert_hold = |&types::FundsHold { id, to, amount, until_ms }| FundsHold {
        id: RequestId(id),
        to: AccountId(to),
        amount: amount.into(),
        until_ms,
    };
    Ok(Json(Reserves {
        total: reserves.compute_total().into(),
        escrow: reserves.escrow.into(),
        holds: reserves.holds.iter().map(convert_hold).collect(),
    }))
}
