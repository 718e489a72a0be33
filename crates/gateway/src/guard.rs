//! Runs around every call: refuses other web origins, bounds memory and time, and sets the security headers.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::body::HttpBody;
use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderValue, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use tokio::sync::Semaphore;

use crate::error::{ApiError, Code};

/// Fits a full batch of the largest requests.
pub const MAX_BODY_BYTES: usize = 1 << 20;
/// The most body bytes in all calls in progress.
const MAX_ADMITTED_BYTES: usize = 256 << 20;
/// Longer than any wait that a caller can ask for. It ends calls whose body never arrives.
const MAX_CALL_DURATION: Duration = Duration::from_secs(70);

const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    connect-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

pub struct Guard {
    allowed_hosts: Vec<String>,
    admitted_bytes: Semaphore,
}

impl Guard {
    pub fn new(allowed_hosts: Vec<String>) -> Self {
        Self { allowed_hosts, admitted_bytes: Semaphore::new(MAX_ADMITTED_BYTES) }
    }

    /// Another site can point its own name at this address (DNS rebinding), but not an IP address or `localhost`.
    fn is_host_allowed(&self, host: &str) -> bool {
        let Ok(authority) = host.parse::<Authority>() else { return false };
        let name = authority.host();
        name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
            || name.eq_ignore_ascii_case("localhost")
            || self.allowed_hosts.iter().any(|allowed| allowed.eq_ignore_ascii_case(name))
    }

    fn check_origin(&self, headers: &HeaderMap) -> Result<(), ApiError> {
        let get_text = |name: &str| headers.get(name).map(|value| value.to_str().unwrap_or_default());
        let host = get_text("host").unwrap_or_default();
        if !self.is_host_allowed(host) {
            let message = format!("the Host header is {host:?}; pass --allowed-host to accept that name");
            return Err(ApiError::new(Code::ForbiddenOrigin, message));
        }
        let has_other_origin = get_text("origin").is_some_and(|origin| {
            origin.split_once("://").is_none_or(|(_, rest)| !rest.eq_ignore_ascii_case(host))
        });
        // Images and scripts are fetched without an Origin header. A link to the dashboard stays allowed.
        let is_embedded = matches!(get_text("sec-fetch-site"), Some("cross-site" | "same-site"))
            && get_text("sec-fetch-dest") != Some("document");
        if has_other_origin || is_embedded {
            return Err(ApiError::new(
                Code::ForbiddenOrigin,
                "pages of other origins may not call the gateway",
            ));
        }
        Ok(())
    }

    async fn run_call(&self, request: Request, next: Next) -> Result<Response, ApiError> {
        self.check_origin(request.headers())?;
        let body_bytes = request.body().size_hint().upper().unwrap_or(u64::MAX);
        let charged_bytes = body_bytes.min(MAX_BODY_BYTES as u64) as u32;
        let _permit = self.admitted_bytes.try_acquire_many(charged_bytes).map_err(|_| {
            ApiError::new(
                Code::Overloaded,
                format!("calls in progress hold {MAX_ADMITTED_BYTES} bytes, the limit"),
            )
        })?;
        tokio::time::timeout(MAX_CALL_DURATION, next.run(request)).await.map_err(|_| {
            ApiError::new(Code::Timeout, format!("the call took more than {MAX_CALL_DURATION:?}"))
        })
    }
}

pub async fn guard_call(State(guard): State<Arc<Guard>>, request: Request, next: Next) -> Response {
    let mut response = guard.run_call(request, next).await.into_response();
    for (name, value) in [
        (header::CACHE_CONTROL, "no-store"),
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    ] {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}
