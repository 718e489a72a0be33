//! Runs around every call: checks access, receives the body within the limits, and completes the response.

use std::io;
use std::sync::Arc;

use axum::Extension;
use axum::body::{Body, Bytes};
use axum::extract::{Request, State};
use axum::http::{HeaderMap, HeaderValue, Method, Uri, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use futures_util::future::OptionFuture;
use http_body_util::BodyExt;
use mojave_crypto::Digest;
use mojave_monitor::ServiceStatus;
use mojave_types::MAX_SIGNED_REQUEST_BYTES;
use tokio::sync::mpsc;

use crate::access::{AccessPolicy, CallerId};
use crate::call_slots::{CallKind, CallSlot, CallSlots};
use crate::connections::Caller;
use crate::dashboard::is_dashboard_file;
use crate::error::{ApiError, Code};
use crate::readiness::is_probe_path;
use crate::routes::MAX_BATCH_SIZE;
use crate::subject::Subject;

/// Fits a full batch of the largest requests in hexadecimal, each with 16 bytes of JSON syntax and whitespace.
const MAX_BODY_BYTES: usize =
    (MAX_BATCH_SIZE as usize * (2 * MAX_SIGNED_REQUEST_BYTES + 16)).next_power_of_two();
/// The most body bytes in all calls that the gateway works on.
const MAX_ADMITTED_BYTES: usize = 256 << 20;
/// A body up to this size does not count, so that large batches cannot lock small calls out. Connections bound those.
const MAX_UNCOUNTED_BODY_BYTES: usize = 16 << 10;

/// The type of a response whose every frame is one JSON object. The guard makes each a line.
pub const STREAM_TYPE: &str = "application/x-ndjson";

const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    connect-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

pub struct Guard {
    network_id: Digest,
    access: AccessPolicy,
    status: ServiceStatus,
    admitted_bytes: Arc<CallSlots>,
    call_slots: Arc<CallSlots>,
}

/// What a call holds until its response's body ends.
struct CallPermit {
    slot: CallSlot,
    admitted_bytes: Option<CallSlot>,
}

impl CallPermit {
    /// It must not be called again after it has returned.
    async fn wait_for_eviction(&mut self) {
        tokio::select! {
            () = self.slot.wait_for_eviction() => {}
            Some(()) = OptionFuture::from(self.admitted_bytes.as_mut().map(CallSlot::wait_for_eviction)) => {}
        }
    }
}

async fn receive_body(
    mut body: Body,
    caller: &Caller,
    mut consume: impl FnMut(&[u8]),
) -> Result<(), ApiError> {
    let timeout = caller.stall_timeout;
    let describe_timeout =
        |_| ApiError::new(Code::Timeout, format!("no part of the body arrived for {timeout:?}"));
    let mut byte_count = 0;
    while let Some(frame) = tokio::time::timeout(timeout, body.frame()).await.map_err(describe_timeout)? {
        let frame = frame.map_err(|error| ApiError::new(Code::InvalidParameter, error))?;
        let data = frame.into_data().unwrap_or_default();
        byte_count += data.len();
        if byte_count > MAX_BODY_BYTES {
            return Err(ApiError::new(
                Code::BodyTooLarge,
                format!("the body must be at most {MAX_BODY_BYTES} bytes"),
            ));
        }
        consume(&data);
    }
    Ok(())
}

impl Guard {
    pub fn new(
        network_id: Digest,
        access: AccessPolicy,
        status: ServiceStatus,
        max_connections: usize,
    ) -> Self {
        Self {
            network_id,
            access,
            status,
            admitted_bytes: CallSlots::new(MAX_ADMITTED_BYTES),
            // An eighth of the connections stays idle, so that a new one can send its head before the next one replaces it.
            call_slots: CallSlots::new(max_connections - max_connections / 8),
        }
    }

    /// Returns the hash of the caller's token, if it needs and has one.
    fn check_access(&self, uri: &Uri, headers: &HeaderMap) -> Result<Option<Digest>, ApiError> {
        if is_probe_path(uri.path()) {
            return Ok(None);
        }
        self.access.check_origin(headers)?;
        if is_dashboard_file(uri.path()) { Ok(None) } else { self.access.check_token(headers) }
    }

    async fn run_call(
        &self,
        caller: &Caller,
        request: Request,
        next: Next,
    ) -> Result<(Response, CallPermit), ApiError> {
        let token = match self.check_access(request.uri(), request.headers()) {
            Ok(token) => token,
            Err(error) => {
                // Closing with unread input would reset the connection before the caller has read the error.
                drop(receive_body(request.into_body(), caller, |_| {}).await);
                return Err(error);
            }
        };
        caller.set_idle(true);
        let (mut head, body) = request.into_parts();
        let caller_id = CallerId { address: caller.address, token };
        head.extensions.insert(caller_id);
        let is_anonymous = token.is_none() && head.uri.path().starts_with("/v1/");
        self.status.add_count(
            "anonymous_calls",
            "API calls accepted without a token.",
            vec![],
            is_anonymous.into(),
        );
        let (mut bytes, lease) = (Vec::new(), caller.create_buffer_lease());
        let append_data = |data: &[u8]| {
            lease.add_amount(data.len());
            bytes.extend_from_slice(data);
        };
        receive_body(body, caller, append_data).await?;
        let kind = CallKind::classify_call(&head.method, &head.uri);
        let admitted_bytes = (bytes.len() > MAX_UNCOUNTED_BODY_BYTES)
            .then(|| self.admitted_bytes.acquire_slot(kind, caller_id, bytes.len()));
        drop(lease);
        caller.set_idle(false);
        // A read can wait for minutes, in which its token may be revoked.
        let read_head = (head.method != Method::POST).then(|| (head.uri.clone(), head.headers.clone()));
        let mut permit =
            CallPermit { slot: self.call_slots.acquire_slot(kind, caller_id, 1), admitted_bytes };
        let response = tokio::select! {
            biased;
            response = next.run(Request::from_parts(head, bytes.into())) => response,
            () = permit.wait_for_eviction() => {
                let limit = self.call_slots.capacity;
                let message = format!("{limit} calls or {MAX_ADMITTED_BYTES} bytes of bodies are in progress, the limit, and this \
                     call was evicted; resend it");
                return Err(ApiError::new(Code::Overloaded, message));
            }
        };
        read_head.map_or(Ok(None), |(uri, headers)| self.check_access(&uri, &headers))?;
        Ok((response, permit))
    }
}

/// Reads `body` at its own pace, so that a caller that reads slowly holds only buffers, which can be evicted.
fn forward_lines(mut body: Body, subject: Subject, caller: Arc<Caller>, mut permit: CallPermit) -> Body {
    let (sender, mut receiver) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        let forward = async {
            while let Some(Ok(frame)) = body.frame().await {
                let mut line =
                    frame.data_ref().and_then(|data| subject.add_to_object(data)).unwrap_or_default();
                line.push(b'\n');
                drop(sender.send(Ok(caller.lease_response(line.into()))));
            }
            caller.set_idle(true);
        };
        tokio::select! {
            () = forward => {}
            () = sender.closed() => {}
            () = permit.wait_for_eviction() => {
                // The status is already sent. The error keeps the partial body from ending like a complete one.
                drop(sender.send(Err(io::Error::other("the call was evicted"))));
                caller.close_connection();
            }
        }
        drop(permit);
    });
    Body::from_stream(futures_util::stream::poll_fn(move |context| receiver.poll_recv(context)))
}

pub async fn guard_call(
    State(guard): State<Arc<Guard>>,
    Extension(caller): Extension<Arc<Caller>>,
    request: Request,
    next: Next,
) -> Response {
    let subject = Subject::for_api_call(guard.network_id, request.uri());
    let (response, permit) = match guard.run_call(&caller, request, next).await {
        Ok((response, permit)) => (response, Some(permit)),
        Err(error) => (error.into_response(), None),
    };
    let (mut head, body) = response.into_parts();
    if subject.is_some() {
        let labels = vec![("status", head.status.as_str().to_owned())];
        guard.status.add_count("calls", "API calls, by HTTP status.", labels, 1);
    }
    for (name, value) in [
        (header::CACHE_CONTROL, "no-store"),
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    ] {
        head.headers.insert(name, HeaderValue::from_static(value));
    }
    let is_stream = head.headers.get(header::CONTENT_TYPE).is_some_and(|value| value == STREAM_TYPE);
    let (subject, _permit) = match (subject, permit) {
        (Some(subject), Some(permit)) if is_stream => {
            return Response::from_parts(head, forward_lines(body, subject, caller, permit));
        }
        other => other,
    };
    let mut bytes: Bytes = body.collect().await.unwrap_or_default().to_bytes();
    if let Some(object) = subject.and_then(|subject| subject.add_to_object(&bytes)) {
        head.headers.remove(header::CONTENT_LENGTH);
        bytes = object.into();
    }
    caller.set_idle(true);
    Response::from_parts(head, caller.lease_response(bytes).into())
}
