//! Statements, ticket histories and the change feed, from the indexer's database.

use std::time::Duration;

use axum::{Extension, Json};
use mojave_indexer::{
    Cursor, FeedFilter, IndexReader, IndexedEntry, TimeRange, compute_watermark_ms, list_entry_tickets,
};
use mojave_types::{CartReceipt, Operation, ReceiptBody, Step};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use utoipa::{IntoParams, ToSchema};

use super::books::{TimeRangeQuery, wait_for_watermark};
use super::parameters::WaitQuery;
use super::references::Reference;
use super::requests::RequestState;
use super::tickets::{TicketId, TicketPath};
use crate::access::CallerId;
use crate::error::{ApiError, Code, ErrorResponses};
use crate::extract::{Path, Query};
use crate::overview::Freshness;
use crate::services::{ApiResult, LAG_REPORT_TIMEOUT, State};
use crate::text::{AccountId, Decimal, OpaqueCursor, PageLimit, RequestId};

type TextCursor = OpaqueCursor<Cursor>;

/// An operation, on the sender's account, or from `open` on, a receipt that it caused.
#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum EntryKind {
    OpenAccount,
    Transfer,
    IssueTickets,
    ListTicket,
    CancelListing,
    Purchase,
    TransferTicket,
    RedeemTicket,
    CancelEvent,
    RefundTicket,
    RotateKey,
    FreezeAccount,
    UnfreezeAccount,
    Payout,
    ScanTicket,
    RepriceListing,
    SetSaleRules,
    AdmitAccounts,
    UpdateSeats,
    SetRows,
    HoldSeats,
    ReleaseSeats,
    HoldFunds,
    CaptureFunds,
    RecallTicket,
    ReleaseEscrow,
    SetOrderLimits,
    ScheduleDraw,
    SetResaleCap,
    OpenControlledAccount,
    AcceptController,
    DebitAccount,
    ControlAccount,
    Cart,
    ListTicketForBuyer,
    Open,
    Credit,
    Ticket,
    Order,
    Delivery,
    RefundClaim,
    Refund,
    Return,
    ReturnTicket,
    Royalty,
    Fee,
    Cancellation,
    Scan,
    SeatHold,
    SeatRelease,
    Capture,
    Captured,
    Recall,
    Recalled,
    RecallReturn,
    OpenControlled,
    Debit,
    Debited,
    Control,
    Leg,
    LegOffer,
    LegRefusal,
    CartTimeout,
    CartSettlement,
    CartRejection,
    LegPayment,
    LegReturn,
}

impl EntryKind {
    /// Returns `None` for a replay and for a grant, which are never indexed.
    fn from_step(step: &Step) -> Option<Self> {
        macro_rules! map_variants {
            ($value:expr, $source:ident: $($name:ident)* $(, except $($other:ident)*)?) => {
                match $value { $($source::$name { .. } => Self::$name,)* $($($source::$other { .. } => return None,)*)? }
            };
        }
        match step {
            Step::Request { operation, .. } => Some(map_variants!(operation, Operation:
                OpenControlledAccount AcceptController DebitAccount ControlAccount
                OpenAccount Transfer IssueTickets ListTicket CancelListing Purchase TransferTicket RedeemTicket
                CancelEvent RefundTicket RotateKey FreezeAccount UnfreezeAccount Payout ScanTicket RepriceListing
                SetSaleRules AdmitAccounts UpdateSeats SetRows HoldSeats ReleaseSeats HoldFunds CaptureFunds
                RecallTicket Cart ListTicketForBuyer ReleaseEscrow SetOrderLimits ScheduleDraw SetResaleCap)),
            Step::Receipt(ReceiptBody::Cart(receipt)) => Some(match receipt {
                CartReceipt::Leg { .. } => Self::Leg,
                CartReceipt::LegOffer { .. } => Self::LegOffer,
                CartReceipt::LegRefusal { .. } => Self::LegRefusal,
                CartReceipt::Timeout => Self::CartTimeout,
                CartReceipt::Settlement { .. } => Self::CartSettlement,
                CartReceipt::Rejection { .. } => Self::CartRejection,
                CartReceipt::LegPayment { .. } => Self::LegPayment,
                CartReceipt::LegReturn { .. } => Self::LegReturn,
            }),
            Step::Receipt(body) => Some(map_variants!(body, ReceiptBody:
                OpenControlled Debit Debited Control
                Open Credit Ticket Order Delivery RefundClaim Refund Return ReturnTicket Royalty Fee Cancellation
                Scan SeatHold SeatRelease Capture Captured Recall Recalled RecallReturn, except SeatGrant Cart)),
            Step::Replay => None,
        }
    }
}

/// The seller receives `gross - fee - royalty`.
#[derive(Serialize, ToSchema)]
struct SaleAmounts {
    gross: Decimal,
    fee: Decimal,
    royalty: Decimal,
}

#[derive(Serialize, ToSchema)]
struct EntryEvent {
    issuer: AccountId,
    #[schema(format = Int64)]
    number: u32,
}

/// One hop of one request, on one account.
#[derive(Serialize, ToSchema)]
struct Entry {
    /// The index in the change feed.
    sequence: u64,
    shard: u16,
    height: u64,
    ledger_time_ms: u64,
    account: AccountId,
    /// The account that sent the request.
    sender: AccountId,
    request_id: RequestId,
    /// That of the request, on each of its hops.
    #[serde(skip_serializing_if = "Option::is_none")]
    reference: Option<Reference>,
    kind: EntryKind,
    #[serde(flatten)]
    state: RequestState,
    /// The other account that the request names, or on any account but the sender's, the sender.
    counterparty: Option<AccountId>,
    /// The event of the request, on each of its hops.
    event: Option<EntryEvent>,
    /// The amount that a transfer, a payout, a hold of funds or a capture names, also if it was rejected.
    amount: Option<Decimal>,
    balance_change: Decimal,
    /// After this hop.
    balance: Decimal,
    tickets: Vec<TicketId>,
    /// The asking price of `list_ticket` and `reprice_listing`.
    price: Option<Decimal>,
    /// The amounts of a successful `order`, or of a `leg_payment` for seats.
    #[serde(skip_serializing_if = "Option::is_none")]
    sale: Option<SaleAmounts>,
    /// The leg of a cart that the hop belongs to, or that has caused a `cart_rejection`.
    #[serde(skip_serializing_if = "Option::is_none")]
    leg_index: Option<u8>,
}

fn convert_entry(indexed: IndexedEntry) -> Option<Entry> {
    let state = if indexed.is_returned() {
        RequestState::from_rejection(indexed.return_code)
    } else {
        indexed.entry.status.into()
    };
    let IndexedEntry { sequence, shard, height, ledger_time_ms, ref entry, .. } = indexed;
    Some(Entry {
        sequence,
        shard: shard.0,
        height: height.0,
        ledger_time_ms,
        account: AccountId(entry.account),
        sender: AccountId(entry.key.account),
        request_id: RequestId(entry.key.id),
        reference: entry.reference.map(Reference::from),
        kind: EntryKind::from_step(&entry.step)?,
        state,
        counterparty: indexed.get_counterparty().map(AccountId),
        event: indexed
            .get_event()
            .map(|event| EntryEvent { issuer: AccountId(event.issuer), number: event.number }),
        amount: indexed.get_requested_amount().map(Decimal::from),
        balance_change: Decimal(entry.balance_change.into()),
        balance: entry.balance.into(),
        tickets: list_entry_tickets(entry).into_iter().map(TicketId::from).collect(),
        price: indexed.get_listed_price().map(Decimal::from),
        leg_index: indexed.get_cart_receipt().and_then(CartReceipt::get_leg_index),
        sale: indexed.get_sale_amounts().map(|sale| SaleAmounts {
            gross: sale.gross.into(),
            fee: sale.fee.into(),
            royalty: sale.royalty.into(),
        }),
    })
}

#[derive(Serialize, ToSchema)]
pub struct EntryPage {
    items: Vec<Entry>,
    /// Null on the last page of a history. The change feed always has one.
    #[schema(value_type = Option<String>)]
    next_cursor: Option<TextCursor>,
    /// Present for a statement whose period has ended, which never changes.
    #[serde(skip_serializing_if = "Option::is_none")]
    is_final: Option<bool>,
}

impl From<mojave_indexer::EntryPage> for EntryPage {
    fn from(page: mojave_indexer::EntryPage) -> Self {
        let items = page.entries.into_iter().filter_map(convert_entry).collect();
        Self {
            items,
            next_cursor: page.next_cursor.map(OpaqueCursor),
            is_final: page.is_final.then_some(true),
        }
    }
}

#[derive(Clone, Copy, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct EntryPageQuery {
    /// The `next_cursor` of the previous page.
    #[param(value_type = Option<String>, pattern = "^([0-9a-fA-F]{24}){1,2}$")]
    cursor: Option<TextCursor>,
    #[serde(default)]
    limit: PageLimit,
}

impl EntryPageQuery {
    pub fn into_parts(self) -> (Option<Cursor>, usize) {
        (self.cursor.map(|cursor| cursor.0), self.limit.0.into())
    }
}

/// List an account's entries
///
/// Newest first. With `until_ms` the answer is final: the call waits until no shard can add an entry up to that time, or
/// is `unavailable`. Without it the newest entries may be missing, since the index trails the ledger.
#[utoipa::path(get, path = "/v1/accounts/{account}/statement", tag = "history",
    params(("account" = AccountId, Path), EntryPageQuery, TimeRangeQuery),
    responses((status = OK, description = "One page", body = EntryPage), ErrorResponses))]
pub async fn get_statement(
    services: State,
    Extension(caller): Extension<CallerId>,
    Path(account): Path<AccountId>,
    Query(TimeRangeQuery { since_ms, until_ms }): Query<TimeRangeQuery>,
    Query(page): Query<EntryPageQuery>,
) -> ApiResult<EntryPage> {
    let (cursor, limit) = page.into_parts();
    let range = TimeRange { since_ms: since_ms.map(|time| time.0), until_ms: until_ms.map(|time| time.0) };
    let read_page = || {
        wait_for_watermark(&services, caller, move |index| {
            index.list_statement(account.0, range, cursor, limit)
        })
    };
    let mut page = read_page().await?;
    if !page.is_final && services.require_account_entries(account.0, &page.shards).await? {
        page = read_page().await?;
    }
    Ok(Json(page.into()))
}

/// List a ticket's entries
///
/// Newest first, back to the primary sale.
#[utoipa::path(get, path = "/v1/events/{issuer}/{number}/seats/{seat}/history", tag = "history",
    params(TicketPath, EntryPageQuery),
    responses((status = OK, description = "One page", body = EntryPage), ErrorResponses))]
pub async fn get_ticket_history(
    services: State,
    Path(path): Path<TicketPath>,
    Query(page): Query<EntryPageQuery>,
) -> ApiResult<EntryPage> {
    let (cursor, limit) = page.into_parts();
    let page =
        services.query_index(move |index| index.list_ticket_entries(path.into(), cursor, limit)).await?;
    services.require_current_index(&page.shards).await?;
    Ok(Json(page.into()))
}

/// Follow all entries
///
/// Oldest first, each exactly once. A request's hops are in order, and so are an account's entries across moves.
#[utoipa::path(get, path = "/v1/changes", tag = "history", params(EntryPageQuery, WaitQuery),
    responses((status = OK, description = "One page", body = EntryPage), ErrorResponses))]
pub async fn list_changes(
    services: State,
    Extension(caller): Extension<CallerId>,
    Query(page): Query<EntryPageQuery>,
    Query(wait): Query<WaitQuery>,
) -> ApiResult<EntryPage> {
    wait_for_changes(services, caller, None, page, wait).await
}

pub async fn wait_for_changes(
    services: State,
    caller: CallerId,
    filter: Option<FeedFilter>,
    page: EntryPageQuery,
    wait: WaitQuery,
) -> ApiResult<EntryPage> {
    let duration = wait.get_duration()?;
    let (cursor, limit) = page.into_parts();
    let read_page = || async {
        let page = services
            .query_index(move |index| match filter {
                Some(filter) => index.list_filtered_changes(filter, cursor, limit),
                None => index.list_changes(cursor, limit),
            })
            .await?;
        // A lag concerns only empty pages.
        let freshness = match page.entries.is_empty() {
            true => services.list_freshness(&page.shards).await.into_iter().max(),
            false => None,
        };
        Ok::<_, ApiError>((page, freshness.unwrap_or(Freshness::Current)))
    };
    let (page, freshness) = if duration.is_zero() {
        read_page().await?
    } else {
        let light_slot = services.light_long_polls.try_acquire_slot(caller);
        services.long_polls[usize::from(light_slot.is_none())]
            .repeat_query(
                Instant::now() + duration,
                read_page,
                |(page, freshness)| page.entries.is_empty() && *freshness != Freshness::Outdated,
                ApiError::is_unavailable,
            )
            .await?
            .ok_or_else(|| {
                ApiError::new(Code::Unavailable, "the index has no connection left for calls with wait_ms")
            })?
    };
    // Only the last page awaits quorum reads, so a slow shard neither holds a slot nor delays new entries.
    if freshness != Freshness::Current {
        services.require_current_index(&page.shards).await?;
    }
    Ok(Json(page.into()))
}

#[derive(Serialize, ToSchema)]
struct IndexedShard {
    height: u64,
    ledger_time_ms: u64,
}

/// Blocks that an older release has skipped.
#[derive(Serialize, ToSchema)]
struct Gap {
    shard: u16,
    first_height: u64,
    last_height: u64,
}

#[derive(Serialize, ToSchema)]
pub struct IndexStatus {
    entry_count: u64,
    /// Follows the change feed from now on.
    #[schema(value_type = String)]
    end_cursor: TextCursor,
    /// The newest indexed block of each shard.
    shards: Vec<IndexedShard>,
    gaps: Vec<Gap>,
    /// No shard can add an entry before this ledger time. On an idle network, a query for a later time advances it.
    watermark_ms: u64,
    /// The retention has deleted no entry from this ledger time on. It is 0 if the index has all entries.
    retained_since_ms: u64,
    /// An upper bound of the age of the oldest block that the index lacks. It also grows while a shard has no quorum.
    lag_ms: u64,
}

/// Read the indexer's progress
#[utoipa::path(get, path = "/v1/index", tag = "history",
    responses((status = OK, description = "The progress", body = IndexStatus), ErrorResponses))]
pub async fn get_index_status(services: State) -> ApiResult<IndexStatus> {
    let status = services.query_index(IndexReader::get_status).await?;
    let shards = status
        .shards
        .iter()
        .map(|shard| IndexedShard { height: shard.height.0, ledger_time_ms: shard.ledger_time_ms });
    let gaps = status.gaps.iter().map(|gap| Gap {
        shard: gap.shard.0,
        first_height: gap.first_height.0,
        last_height: gap.last_height.0,
    });
    Ok(Json(IndexStatus {
        entry_count: status.end_cursor.sequence,
        end_cursor: OpaqueCursor(status.end_cursor),
        shards: shards.collect(),
        gaps: gaps.collect(),
        retained_since_ms: status.retained.since_ms,
        watermark_ms: compute_watermark_ms(&status.shards),
        lag_ms: services
            .measure_index_lag(&status.shards, Duration::ZERO, LAG_REPORT_TIMEOUT)
            .await
            .0
            .as_millis() as u64,
    }))
}
