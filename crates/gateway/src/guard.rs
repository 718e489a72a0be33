//! Runs around every call: checks access, receives the body within the limits, and completes the response.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use std::pin::pin;
use std::sync::atomic::Ordering;

use axum::Router;
use axum::body::{Body, Bytes, HttpBody};
use axum::extract::Request;
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue, Method, Uri, header};
use axum::response::{IntoResponse, Response};
use futures_util::FutureExt;
use futures_util::future::{OptionFuture, poll_immediate};
use http_body_util::BodyExt;
use hyper::service::Service;
use hyper_util::service::TowerToHyperService;
use mojave_crypto::Digest;
use mojave_types::MAX_SIGNED_REQUEST_BYTES;
use tokio::sync::mpsc;

use crate::access::{AccessPolicy, CallerId};
use crate::call_counts::CallCounts;
use crate::call_slots::{CallKind, CallSlot, CallSlots};
use crate::caller::{ActiveCall, Caller};
use crate::connections::{ConnectionLimits, MAX_STREAMS_PER_CONNECTION};
use crate::dashboard::is_dashboard_file;
use crate::error::{ApiError, Code, ErrorCode};
use crate::readiness::is_probe_path;
use crate::routes::MAX_BATCH_SIZE;
use crate::subject::{HasSubject, Subject};
use crate::traffic::Traffic;

/// Fits a full batch of the largest requests in hexadecimal, each with 16 bytes of JSON syntax and whitespace.
const MAX_BODY_BYTES: usize =
    (MAX_BATCH_SIZE as usize * (2 * MAX_SIGNED_REQUEST_BYTES + 16)).next_power_of_two();
/// The most body bytes in all calls that the gateway works on.
const MAX_ADMITTED_BYTES: usize = 256 << 20;
/// A call whose body is within an equal share of this does not count, so that large batches cannot lock small calls out.
/// With the default limits, that share is 18 KiB for HTTP/1 and 2 KiB for HTTP/2.
const MAX_UNCOUNTED_BYTES: usize = 128 << 20;

/// The entry of a header in its map. Compression lets a caller send hundreds in as many bytes.
const HEADER_OVERHEAD_BYTES: usize = 64;

/// The type of a response whose every frame is one JSON object. The guard makes each a line.
pub const STREAM_TYPE: &str = "application/x-ndjson";
/// The same, but the guard makes each a server-sent event.
pub const EVENT_STREAM_TYPE: &str = "text/event-stream";

const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    connect-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

/// The streams of a connection beyond this number are for reads, confirmations and releases.
const MAX_UNCROWDED_CALL_COUNT: usize = MAX_STREAMS_PER_CONNECTION as usize / 8 * 7;

/// The extension of a call whose HTTP/2 connection has few free streams. Without one, the caller would hold back its next
/// calls in their order, however urgent they are.
#[derive(Clone, Copy)]
pub struct CrowdedConnection;

pub struct Guard {
    network_id: Digest,
    access: AccessPolicy,
    counts: Arc<CallCounts>,
    traffic: Arc<Traffic>,
    routes: TowerToHyperService<Router>,
    admitted_bytes: Arc<CallSlots>,
    /// For HTTP/1, where each call holds a connection.
    connection_slots: Arc<CallSlots>,
    stream_slots: Arc<CallSlots>,
}

/// What a call holds from when it first waits until its response's body ends.
struct CallPermit {
    slot: CallSlot,
    admitted_bytes: Option<CallSlot>,
    /// A read can last for minutes, in which its token may be revoked.
    read_token: Option<Digest>,
    _call: ActiveCall,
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
        caller.record_progress();
        consume(&data);
    }
    Ok(())
}

fn measure_head(request: &Request) -> usize {
    let target_size = request.uri().path_and_query().map_or(0, |target| target.as_str().len());
    target_size
        + request
            .headers()
            .iter()
            .map(|(name, value)| HEADER_OVERHEAD_BYTES + name.as_str().len() + value.len())
            .sum::<usize>()
}

impl Guard {
    pub fn new(
        network_id: Digest,
        access: AccessPolicy,
        counts: Arc<CallCounts>,
        traffic: Arc<Traffic>,
        limits: ConnectionLimits,
        router: Router,
    ) -> Self {
        Self {
            network_id,
            access,
            counts,
            traffic,
            routes: TowerToHyperService::new(router),
            admitted_bytes: CallSlots::new(MAX_ADMITTED_BYTES),
            // An eighth of the connections stays idle, so that a new one can send its head before the next one replaces it.
            connection_slots: CallSlots::new(limits.max_connections - limits.max_connections / 8),
            stream_slots: CallSlots::new(limits.max_multiplexed_calls),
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

    /// Returns the caller, and the whole body.
    async fn receive_call(
        &self,
        caller: &Caller,
        head: &Parts,
        body: Body,
        head_size: usize,
    ) -> Result<(CallerId, Vec<u8>), ApiError> {
        let (access, mut bytes) = (self.check_access(&head.uri, &head.headers), Vec::new());
        if !body.is_end_stream() {
            let message = "too many calls of this connection have an incomplete body; resend it";
            let _token =
                caller.try_start_receiving().ok_or_else(|| ApiError::new(Code::Overloaded, message))?;
            let lease = caller.create_buffer_lease(head_size);
            // Closing with unread input would reset the connection before a refused caller has read the error.
            let append_data = |data: &[u8]| {
                if access.is_ok() {
                    lease.add_amount(data.len());
                    bytes.extend_from_slice(data);
                }
            };
            let result = Box::pin(receive_body(body, caller, append_data)).await;
            access.clone().and(result)?;
        }
        let token = access?;
        if token.is_none() && head.uri.path().starts_with("/v1/") {
            self.counts.anonymous_count.fetch_add(1, Ordering::Relaxed);
        }
        Ok((CallerId { address: caller.address, token }, bytes))
    }

    async fn run_call(
        &self,
        caller: &Arc<Caller>,
        request: Request,
    ) -> Result<(Response, Option<CallPermit>), ApiError> {
        // The head of an HTTP/1 call is in its connection's buffer.
        let (slots, head_size) = match caller.is_multiplexed() {
            true => (&self.stream_slots, measure_head(&request)),
            false => (&self.connection_slots, 0),
        };
        let (mut head, body) = request.into_parts();
        let (caller_id, bytes) = self.receive_call(caller, &head, body, head_size).await?;
        head.extensions.insert(caller_id);
        let (kind, size) = (CallKind::classify_call(&head.method, &head.uri), head_size + bytes.len());
        let call = caller.start_call();
        if call.concurrent_count > MAX_UNCROWDED_CALL_COUNT {
            head.extensions.insert(CrowdedConnection);
        }
        let response = self.routes.call(Request::from_parts(head, Body::from(bytes)));
        let mut response = pin!(response.map(|Ok(response)| response));
        let ready_response = match poll_immediate(&mut response).await {
            Some(response) if find_delimiters(response.headers()).is_none() => return Ok((response, None)),
            other => other,
        };
        let mut permit = CallPermit {
            admitted_bytes: (size * slots.capacity > MAX_UNCOUNTED_BYTES)
                .then(|| self.admitted_bytes.acquire_slot(kind, caller_id, size)),
            slot: slots.acquire_slot(kind, caller_id, 1),
            read_token: caller_id.token.filter(|_| kind != CallKind::Write),
            _call: call,
        };
        let response = match ready_response {
            Some(response) => response,
            None => tokio::select! {
                biased;
                response = response => response,
                () = permit.wait_for_eviction() => {
                    let limit = slots.capacity;
                    let message = format!("{limit} calls or {MAX_ADMITTED_BYTES} bytes of bodies are in progress, the limit, and \
                         this call was evicted; resend it");
                    return Err(ApiError::new(Code::Overloaded, message));
                }
            },
        };
        self.access.recheck_token(permit.read_token)?;
        Ok((response, Some(permit)))
    }
}

/// Returns what precedes and follows each object, if `headers` are those of a stream.
fn find_delimiters(headers: &HeaderMap) -> Option<[&'static [u8]; 2]> {
    match headers.get(header::CONTENT_TYPE)? {
        value if value == STREAM_TYPE => Some([b"", b"\n"]),
        value if value == EVENT_STREAM_TYPE => Some([b"data: ", b"\n\n"]),
        _ => None,
    }
}

/// Reads `body` at its own pace, so that a caller that reads slowly holds only buffers, which can be evicted.
fn forward_objects(
    mut body: Body,
    [prefix, suffix]: [&'static [u8]; 2],
    subject: Subject,
    guard: Arc<Guard>,
    caller: Arc<Caller>,
    mut permit: CallPermit,
) -> Body {
    let read_token = permit.read_token;
    let (sender, mut receiver) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        let forward = async {
            while let Some(Ok(frame)) = body.frame().await
                && guard.access.recheck_token(read_token).is_ok()
            {
                let object =
                    frame.data_ref().and_then(|data| subject.add_to_object(data)).unwrap_or_default();
                drop(sender.send(Ok(caller.lease_response([prefix, &object, suffix].concat().into()))));
            }
        };
        tokio::select! {
            () = forward => {}
            () = sender.closed() => {}
            () = permit.wait_for_eviction() => {
                // The status is already sent. The error keeps the partial body from ending like a complete one.
                drop(sender.send(Err(io::Error::other("the call was evicted"))));
                if !caller.is_multiplexed() { caller.close_connection(); }
            }
        }
        drop(permit);
    });
    Body::from_stream(futures_util::stream::poll_fn(move |context| receiver.poll_recv(context)))
}

pub async fn guard_call(guard: Arc<Guard>, caller: Arc<Caller>, request: Request) -> Response {
    let subject = Subject::for_api_call(guard.network_id, request.uri());
    let is_head_call = request.method() == Method::HEAD;
    let is_submission = request.method() == Method::POST;
    let (response, permit) = guard.run_call(&caller, request).await.unwrap_or_else(|error| {
        // No route records this answer. A batch counts once, since its body may be unread.
        if is_submission && error.get_code() == ErrorCode::Gateway(Code::Overloaded) {
            guard.traffic.record_answer(Some(&error), Duration::ZERO, None);
        }
        (error.into_response(), None)
    });
    let (mut head, body) = response.into_parts();
    if subject.is_some() {
        guard.counts.record_response(head.status);
    } else {
        // The API's responses are never documents.
        let policy = const { HeaderValue::from_static(CONTENT_SECURITY_POLICY) };
        head.headers.insert(header::CONTENT_SECURITY_POLICY, policy);
    }
    let delimiters = find_delimiters(&head.headers);
    let cache_control =
        head.headers.entry(header::CACHE_CONTROL).or_insert(const { HeaderValue::from_static("no-store") });
    // Every unsent HTTP/2 response has a lease. It is in the head unless a body is certain to follow.
    if caller.is_multiplexed() && (is_head_call || body.is_end_stream() || delimiters.is_some()) {
        *cache_control = caller.lease_header(cache_control);
    }
    if body.is_end_stream() {
        return Response::from_parts(head, body);
    }
    head.headers.insert(header::X_CONTENT_TYPE_OPTIONS, const { HeaderValue::from_static("nosniff") });
    let (subject, _permit) = match (delimiters, subject, permit) {
        (Some(delimiters), Some(subject), Some(permit)) => {
            let body = forward_objects(body, delimiters, subject, guard, caller, permit);
            return Response::from_parts(head, body);
        }
        (_, subject, permit) => (subject.filter(|_| head.extensions.get::<HasSubject>().is_none()), permit),
    };
    let mut bytes: Bytes = body.collect().await.unwrap_or_default().to_bytes();
    if let Some(object) = subject.and_then(|subject| subject.add_to_object(&bytes)) {
        head.headers.remove(header::CONTENT_LENGTH);
        bytes = object.into();
    }
    Response::from_parts(head, caller.lease_response(bytes).into())
}
