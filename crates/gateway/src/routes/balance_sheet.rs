//! All balances at a past time, with the money in flight.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use axum::{Extension, Json};
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use mojave_indexer::{BalanceSheet, IndexError, IndexReader, SheetPosition};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use utoipa::{IntoParams, ToSchema};

use super::books::wait_for_watermark;
use crate::access::CallerId;
use crate::error::{ApiError, Code, ErrorResponses};
use crate::extract::Query;
use crate::services::{ApiResult, State};
use crate::text::{AccountId, Decimal, LedgerTimeMs, OpaqueCursor, PageLimit, RequestId};

/// It is below a call's default timeout, so that the caller gets the reason.
const MAX_WAIT: Duration = Duration::from_secs(5);
/// A sheet takes about 50 bytes for each account that has changed since a snapshot.
const MAX_SHEET_COUNT: usize = 2;
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

type PendingSheet = Shared<BoxFuture<'static, Result<Arc<BalanceSheet>, ApiError>>>;

struct CachedSheet {
    time_ms: u64,
    used_at: Instant,
    sheet: PendingSheet,
}

/// The sheets that callers are reading, least recently used first. Computing one can take minutes, and outlasts its call.
#[derive(Clone, Default)]
pub struct SheetCache(Arc<Mutex<Vec<CachedSheet>>>);

impl SheetCache {
    fn lock_sheets(&self) -> MutexGuard<'_, Vec<CachedSheet>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn get_or_compute(&self, index: IndexReader, time_ms: u64) -> Result<PendingSheet, ApiError> {
        let mut sheets = self.lock_sheets();
        let sheet = match sheets.iter().position(|cached| cached.time_ms == time_ms) {
            Some(position) => sheets.remove(position).sheet,
            None => {
                if sheets.len() == MAX_SHEET_COUNT {
                    let position = sheets.iter().position(|cached| cached.sheet.peek().is_some());
                    let message = format!("the balances of {MAX_SHEET_COUNT} other times are being computed");
                    sheets.remove(position.ok_or_else(|| ApiError::new(Code::Unavailable, message))?);
                }
                let task = tokio::task::spawn_blocking(move || index.compute_balance_sheet(time_ms));
                let sheet = task.map(|result| {
                    Ok(Arc::new(result.map_err(|error| ApiError::new(Code::Internal, error))??))
                });
                let sheet = sheet.boxed().shared();
                tokio::spawn(self.clone().expire_sheet(time_ms, sheet.clone()));
                sheet
            }
        };
        sheets.push(CachedSheet { time_ms, used_at: Instant::now(), sheet: sheet.clone() });
        Ok(sheet)
    }

    fn remove_sheet(&self, sheet: &Arc<BalanceSheet>) {
        self.lock_sheets()
            .retain(|cached| !matches!(cached.sheet.peek(), Some(Ok(other)) if Arc::ptr_eq(other, sheet)));
    }

    /// Removes the sheet once it has failed or is idle.
    async fn expire_sheet(self, time_ms: u64, sheet: PendingSheet) {
        if sheet.await.is_ok() {
            let find_use = || {
                self.lock_sheets()
                    .iter()
                    .find(|cached| cached.time_ms == time_ms)
                    .map(|cached| cached.used_at)
            };
            while let Some(used_at) = find_use().filter(|used_at| used_at.elapsed() < IDLE_TIMEOUT) {
                tokio::time::sleep_until(used_at + IDLE_TIMEOUT).await;
            }
        }
        self.lock_sheets().retain(|cached| cached.time_ms != time_ms || cached.sheet.peek().is_none());
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct SheetQuery {
    /// The ledger time. It must have passed.
    time_ms: LedgerTimeMs,
    /// The `next_cursor` of the previous page.
    #[param(value_type = Option<String>, pattern = "^[0-9a-fA-F]{12}$")]
    cursor: Option<OpaqueCursor<SheetPosition>>,
    #[serde(default)]
    limit: PageLimit,
}

#[derive(Serialize, ToSchema)]
struct BalanceRow {
    account: AccountId,
    /// Null for the account's balance. Otherwise the row has the money in flight of this request of the account.
    request_id: Option<RequestId>,
    amount: Decimal,
}

#[derive(Serialize, ToSchema)]
pub struct BalancePage {
    items: Vec<BalanceRow>,
    #[schema(value_type = Option<String>)]
    next_cursor: Option<OpaqueCursor<SheetPosition>>,
}

/// List all balances at a past time
///
/// The amounts of all pages add up to the supply. Balances of 0 are omitted. The call is `unavailable` until no shard can
/// add an entry up to that time, and while the gateway computes the list.
#[utoipa::path(get, path = "/v1/balances", tag = "history", params(SheetQuery),
    responses((status = OK, description = "One page", body = BalancePage), ErrorResponses))]
pub async fn list_balances(
    services: State,
    Extension(caller): Extension<CallerId>,
    Query(SheetQuery { time_ms: LedgerTimeMs(time_ms), cursor, limit }): Query<SheetQuery>,
) -> ApiResult<BalancePage> {
    wait_for_watermark(&services, caller, move |index| index.require_balances(time_ms)).await?;
    let (start, deadline) = (cursor.map(|cursor| cursor.0).unwrap_or_default(), Instant::now() + MAX_WAIT);
    // The rows of one time are the same in every database, so a position outlasts its sheet.
    let (rows, next) = loop {
        let pending = services.sheets.get_or_compute(services.get_index()?.clone(), time_ms)?;
        let message = "the balances are being computed; repeat the call";
        let sheet = tokio::time::timeout_at(deadline, pending)
            .await
            .map_err(|_| ApiError::new(Code::Unavailable, message))??;
        let read_sheet = sheet.clone();
        let read_page =
            move |index: &IndexReader| match index.list_sheet_rows(&read_sheet, start, limit.0.into()) {
                Err(IndexError::ReplacedBalances) => Ok(None),
                result => result.map(Some),
            };
        match services.query_index(read_page).await? {
            Some(page) => break page,
            None => services.sheets.remove_sheet(&sheet),
        }
    };
    let items = rows.into_iter().map(|row| BalanceRow {
        account: AccountId(row.account),
        request_id: row.request_id.map(RequestId),
        amount: Decimal(row.amount),
    });
    Ok(Json(BalancePage { items: items.collect(), next_cursor: next.map(OpaqueCursor) }))
}
