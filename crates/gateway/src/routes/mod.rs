//! The routes and their OpenAPI document, which is derived from the handlers.

mod accounts;
mod availability;
pub(crate) mod balance_sheet;
mod books;
mod controls;
mod draws;
pub(crate) mod duplicates;
mod history;
mod holdings;
mod monitoring;
mod parameters;
mod references;
mod requests;
mod restores;
mod sales;
mod submission;
mod tickets;

use std::sync::Arc;

use axum::http::{Method, Uri};
use axum::routing::get;
use axum::{Json, Router};
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

pub use self::parameters::MAX_TIMEOUT_MS;
use self::parameters::complete_route;
pub use self::requests::MAX_BATCH_SIZE;
pub use self::tickets::TicketTerms;
use crate::dashboard::add_dashboard_routes;
use crate::error::{ApiError, Code, ErrorBody};
use crate::services::Services;
use crate::subject::Subject;
use crate::text::{LedgerTimeMs, PageLimit};

#[derive(OpenApi)]
#[openapi(
    info(title = "mojave", description = "Submits signed requests to a mojave ledger and reads its state."),
    components(schemas(availability::Availability, ErrorBody, LedgerTimeMs, PageLimit, Subject)),
    security((), ("token" = []))
)]
struct ApiDocument;

pub fn build_router(services: Arc<Services>, monitor_routes: Router) -> Router {
    let routes = [
        routes!(requests::submit_request),
        routes!(requests::submit_batch),
        routes!(accounts::get_account),
        routes!(accounts::get_accounts),
        routes!(accounts::get_request),
        routes!(references::list_request_entries),
        routes!(references::list_reference_entries),
        routes!(references::get_reference_claim),
        routes!(controls::get_controls),
        routes!(tickets::list_tickets),
        routes!(tickets::get_ticket),
        routes!(tickets::get_event),
        routes!(tickets::list_unsold_seats),
        routes!(sales::get_sale),
        routes!(sales::get_order_limits),
        routes!(draws::get_draw),
        routes!(draws::get_admission),
        routes!(sales::get_buyer),
        routes!(sales::list_seats),
        routes!(sales::get_reserves),
        routes!(availability::get_availability),
        routes!(availability::get_availability_counts),
        routes!(availability::stream_availability),
        routes!(history::get_statement),
        routes!(books::get_past_balance),
        routes!(balance_sheet::list_balances),
        routes!(history::get_ticket_history),
        routes!(holdings::list_listings),
        routes!(holdings::list_holdings),
        routes!(history::list_changes),
        routes!(books::list_account_changes),
        routes!(books::list_event_changes),
        routes!(history::get_index_status),
        routes!(monitoring::get_network),
        routes!(restores::get_kept_header),
        routes!(monitoring::get_overview),
    ];
    let mut document = ApiDocument::openapi();
    let token_scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", token_scheme);
    let router = routes
        .into_iter()
        .map(complete_route)
        .fold(OpenApiRouter::with_openapi(document), OpenApiRouter::routes);
    let (router, document) = router.with_state(services).split_for_parts();
    add_dashboard_routes(router)
        .merge(monitor_routes)
        .route("/openapi.json", get(async move || Json(document)))
        .fallback(async |uri: Uri| {
            ApiError::new(Code::RouteNotFound, format!("no route matches {}; see /openapi.json", uri.path()))
        })
        .method_not_allowed_fallback(async |method: Method| {
            ApiError::new(Code::MethodNotAllowed, format!("this route does not accept {method}"))
        })
}
