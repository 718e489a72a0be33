//! The routes and their OpenAPI document, which is derived from the handlers.

mod accounts;
mod history;
mod monitoring;
mod requests;
mod tickets;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use axum::extract::DefaultBodyLimit;
use axum::http::{Method, Uri, header};
use axum::routing::{MethodRouter, get};
use axum::{Json, Router};
use mojave_client::{Client, ClientError};
use mojave_indexer::IndexReader;
use mojave_types::{Answer, Query};
use utoipa::OpenApi;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::error::{ApiError, Code, ErrorBody};
use crate::guard::{Guard, MAX_BODY_BYTES, guard_call};
use crate::overview::OverviewCache;
use crate::text::PageLimit;

/// How long a read waits for a quorum.
const READ_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(OpenApi)]
#[openapi(
    info(title = "mojave", description = "Submits signed requests to a mojave ledger and reads its state."),
    components(schemas(ErrorBody, PageLimit))
)]
struct ApiDocument;

pub struct Services {
    /// Serves everything but batches.
    client: Client,
    batch_clients: Vec<Client>,
    batch_count: AtomicUsize,
    index: Option<Arc<IndexReader>>,
    overview: OverviewCache,
}

type State = axum::extract::State<Arc<Services>>;
type ApiResult<T> = Result<Json<T>, ApiError>;

async fn wait_for_read<T>(read: impl Future<Output = Result<T, ClientError>>) -> Result<T, ApiError> {
    let result = tokio::time::timeout(READ_TIMEOUT, read).await;
    Ok(result
        .map_err(|_| ApiError::new(Code::Timeout, format!("no quorum answered within {READ_TIMEOUT:?}")))??)
}

impl Services {
    fn select_batch_client(&self) -> &Client {
        &self.batch_clients[self.batch_count.fetch_add(1, Ordering::Relaxed) % self.batch_clients.len()]
    }

    /// Makes a linearizable read. `select` returns the contents of the variant that answers `query`.
    async fn read<T: Send + 'static>(
        &self,
        query: Query,
        select: fn(Answer) -> Option<T>,
    ) -> Result<T, ApiError> {
        wait_for_read(self.client.read_with(query, select)).await
    }
}

fn serve_file(content_type: &'static str, text: &'static str) -> MethodRouter {
    get(async move || ([(header::CONTENT_TYPE, content_type)], text))
}

/// `clients` must not be empty.
pub fn build_router(
    clients: Vec<Client>,
    index: Option<Arc<IndexReader>>,
    allowed_hosts: Vec<String>,
) -> Router {
    let services = Services {
        client: clients[0].clone(),
        batch_clients: clients,
        batch_count: AtomicUsize::new(0),
        index,
        overview: OverviewCache::default(),
    };
    let (router, document) = OpenApiRouter::with_openapi(ApiDocument::openapi())
        .routes(routes!(requests::submit_request))
        .routes(routes!(requests::submit_batch))
        .routes(routes!(accounts::get_account))
        .routes(routes!(accounts::get_request))
        .routes(routes!(tickets::list_tickets))
        .routes(routes!(tickets::get_ticket))
        .routes(routes!(tickets::get_event))
        .routes(routes!(tickets::list_unsold_seats))
        .routes(routes!(history::get_statement))
        .routes(routes!(history::get_ticket_history))
        .routes(routes!(history::list_changes))
        .routes(routes!(history::get_index_status))
        .routes(routes!(monitoring::get_network))
        .routes(routes!(monitoring::get_overview))
        .with_state(Arc::new(services))
        .split_for_parts();
    router
        .route("/openapi.json", get(async move || Json(document)))
        .route("/", serve_file("text/html; charset=utf-8", include_str!("../../dashboard/index.html")))
        .route(
            "/dashboard.css",
            serve_file("text/css; charset=utf-8", include_str!("../../dashboard/dashboard.css")),
        )
        .route(
            "/dashboard.js",
            serve_file("text/javascript; charset=utf-8", include_str!("../../dashboard/dashboard.js")),
        )
        .fallback(async |uri: Uri| {
            ApiError::new(Code::RouteNotFound, format!("no route matches {}; see /openapi.json", uri.path()))
        })
        .method_not_allowed_fallback(async |method: Method| {
            ApiError::new(Code::MethodNotAllowed, format!("this route does not accept {method}"))
        })
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .layer(axum::middleware::from_fn_with_state(Arc::new(Guard::new(allowed_hosts)), guard_call))
}
