//! What all routes share: each accepts only the input that its OpenAPI operation lists, and a read has `timeout_ms`.

use std::sync::Arc;
use std::time::Duration;

use axum::body::HttpBody;
use axum::extract::{Request, State};
use axum::http::Method;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use serde::Deserialize;
use utoipa::openapi::RefOr;
use utoipa::openapi::path::ParameterIn;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::UtoipaMethodRouter;

use crate::error::{ApiError, Code};
use crate::extract::Query;
use crate::subject::Subject;
use crate::text::require_range;

/// The longest wait for the ledger that a caller can ask for.
pub const MAX_TIMEOUT_MS: u64 = 600_000;
const MAX_WAIT_MS: u64 = 30_000;

/// How long to wait before answering with the error `timeout`.
#[derive(Clone, Copy, Deserialize, ToSchema)]
#[serde(try_from = "f64")]
#[schema(value_type = u32, minimum = 1, maximum = 600000, default = 10000)]
pub struct TimeoutMs(pub u64);

impl Default for TimeoutMs {
    fn default() -> Self {
        Self(10_000)
    }
}

/// JSON Schema counts `238.0` as an integer.
impl TryFrom<f64> for TimeoutMs {
    type Error = String;

    fn try_from(timeout_ms: f64) -> Result<Self, String> {
        if timeout_ms.fract() != 0.0 || timeout_ms < 0.0 {
            return Err(format!("must be a positive integer, got {timeout_ms}"));
        }
        require_range(timeout_ms as u64, 1, MAX_TIMEOUT_MS).map(Self)
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct TimeoutQuery {
    #[serde(default)]
    timeout_ms: TimeoutMs,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct WaitQuery {
    /// How long to wait for an entry if there is none after the cursor. It is added to `timeout_ms`.
    #[serde(default)]
    #[param(maximum = 30000, default = 0)]
    wait_ms: u64,
}

impl WaitQuery {
    pub fn get_duration(&self) -> Result<Duration, ApiError> {
        require_range(self.wait_ms, 0, MAX_WAIT_MS)
            .map(Duration::from_millis)
            .map_err(|error| ApiError::new(Code::InvalidParameter, format!("wait_ms {error}")))
    }
}

async fn refuse_unknown_parameters(
    State(names): State<Arc<Vec<String>>>,
    Query(pairs): Query<Vec<(String, String)>>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let message = if let Some((name, _)) = pairs.iter().find(|(name, _)| !names.contains(name)) {
        let accepted = if names.is_empty() { "none".to_owned() } else { names.join(", ") };
        format!("unknown query parameter `{name}`; this route accepts {accepted}")
    } else if request.method() != Method::POST && !request.body().is_end_stream() {
        "a read must have no body; its parameters belong in the query".to_owned()
    } else {
        return Ok(next.run(request).await);
    };
    Err(ApiError::new(Code::InvalidParameter, message))
}

async fn limit_read_time(
    Query(query): Query<TimeoutQuery>,
    Query(wait): Query<WaitQuery>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let timeout_ms = query.timeout_ms.0;
    let timeout = Duration::from_millis(timeout_ms) + wait.get_duration()?;
    let result = tokio::time::timeout(timeout, next.run(request)).await;
    result.map_err(|_| {
        ApiError::new(Code::Timeout, format!("the read had no answer within timeout_ms = {timeout_ms}"))
    })
}

/// The route must have one operation.
pub fn complete_route<S: Clone + Send + Sync + 'static>(
    (schemas, mut paths, mut handler): UtoipaMethodRouter<S>,
) -> UtoipaMethodRouter<S> {
    let mut names = Vec::new();
    for item in paths.paths.values_mut() {
        if let Some(read) = &mut item.get {
            read.parameters
                .get_or_insert_default()
                .extend(TimeoutQuery::into_params(|| None).into_iter().map(RefOr::T));
            handler = handler.route_layer(axum::middleware::from_fn(limit_read_time));
        }
        for operation in item.get.iter_mut().chain(&mut item.post) {
            Subject::add_to_response_schemas(operation);
            names.extend(operation.parameters.iter().flatten().filter_map(|parameter| match parameter {
                RefOr::T(parameter) if parameter.parameter_in == ParameterIn::Query => {
                    Some(parameter.name.clone())
                }
                _ => None,
            }));
        }
    }
    (schemas, paths, handler.route_layer(from_fn_with_state(Arc::new(names), refuse_unknown_parameters)))
}
