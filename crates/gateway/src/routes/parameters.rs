//! What all routes share: each accepts only the input that its OpenAPI operation lists, and a read has `timeout_ms`.

use std::convert::Infallible;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use axum::body::HttpBody;
use axum::extract::Request;
use axum::http::Method;
use axum::response::{IntoResponse, Response};
use axum::routing::Route;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use serde::Deserialize;
use tower::Service;
use tower::layer::layer_fn;
use utoipa::openapi::RefOr;
use utoipa::openapi::path::ParameterIn;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::UtoipaMethodRouter;

use crate::error::{ApiError, Code};
use crate::extract::parse_query;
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

/// Fails unless the query has only `names`. Returns the `timeout_ms` of a read, and how long it may take in all.
fn check_input(names: &[String], request: &Request) -> Result<Option<(u64, Duration)>, ApiError> {
    let (uri, is_read) = (request.uri(), request.method() != Method::POST);
    let (mut timeout, mut wait) = (TimeoutMs::default(), Duration::ZERO);
    if uri.query().is_some() {
        let pairs: Vec<(String, String)> = parse_query(uri)?;
        if let Some((name, _)) = pairs.iter().find(|(name, _)| !names.contains(name)) {
            let accepted = if names.is_empty() { "none".to_owned() } else { names.join(", ") };
            let message = format!("unknown query parameter `{name}`; this route accepts {accepted}");
            return Err(ApiError::new(Code::InvalidParameter, message));
        }
        (timeout, wait) =
            (parse_query::<TimeoutQuery>(uri)?.timeout_ms, parse_query::<WaitQuery>(uri)?.get_duration()?);
    }
    if is_read && !request.body().is_end_stream() {
        let message = "a read must have no body; its parameters belong in the query";
        return Err(ApiError::new(Code::InvalidParameter, message));
    }
    Ok(is_read.then(|| (timeout.0, Duration::from_millis(timeout.0) + wait)))
}

/// Wraps a route. axum's function middleware would box and copy every call once more.
#[derive(Clone)]
struct CheckedRoute {
    names: Arc<[String]>,
    route: Route,
}

impl Service<Request> for CheckedRoute {
    type Response = Response;
    type Error = Infallible;
    type Future = BoxFuture<'static, Result<Response, Infallible>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), Infallible>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, request: Request) -> Self::Future {
        match check_input(&self.names, &request) {
            Err(error) => Box::pin(std::future::ready(Ok(error.into_response()))),
            Ok(None) => Box::pin(self.route.call(request)),
            Ok(Some((timeout_ms, timeout))) => {
                let message = move || format!("the read had no answer within timeout_ms = {timeout_ms}");
                let build_error = move |_| Ok(ApiError::new(Code::Timeout, message()).into_response());
                let response = tokio::time::timeout(timeout, self.route.call(request));
                Box::pin(response.map(move |result| result.unwrap_or_else(build_error)))
            }
        }
    }
}

/// The route must have one operation.
pub fn complete_route<S: Clone + Send + Sync + 'static>(
    (schemas, mut paths, handler): UtoipaMethodRouter<S>,
) -> UtoipaMethodRouter<S> {
    let mut names = Vec::new();
    for item in paths.paths.values_mut() {
        if let Some(read) = &mut item.get {
            read.parameters
                .get_or_insert_default()
                .extend(TimeoutQuery::into_params(|| None).into_iter().map(RefOr::T));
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
    let names: Arc<[String]> = names.into();
    (schemas, paths, handler.route_layer(layer_fn(move |route| CheckedRoute { names: names.clone(), route })))
}
