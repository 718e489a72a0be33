//! Bounded-stale reads of an event's seats, from the gateway's cache.

use std::convert::Infallible;
use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::extract::Request;
use axum::http::{HeaderMap, HeaderName, HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use tokio::time::Instant;
use utoipa::{IntoParams, IntoResponses, ToSchema};

use super::tickets::EventId;
use crate::access::CallerId;
use crate::availability::snapshot::{AvailabilityPage, Snapshot, View};
use crate::availability::{AvailabilityCache, Feed, MAX_AGE_MS, PageId, Refresh, accepts_gzip};
use crate::error::{ApiError, Code, ErrorResponses};
use crate::extract::{Path, Query};
use crate::guard::EVENT_STREAM_TYPE;
use crate::services::{Services, State};
use crate::subject::{HasSubject, Subject};
use crate::text::require_range;

const DEFAULT_MAX_AGE_MS: u64 = 1000;
/// A stream without changes repeats its height and age this often.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct AvailabilityQuery {
    /// Only an event with over 524,288 seats has more than page 0.
    #[serde(default)]
    #[param(format = Int64, maximum = 4294967295_u32, default = 0)]
    page: u32,
    /// The answer reflects every request that was certified this long before the call. With 0, it is linearizable.
    #[param(maximum = 10000, default = 1000, nullable = false)]
    max_age_ms: Option<u64>,
}

#[derive(ToSchema)]
#[schema(rename_all = "snake_case")]
#[expect(dead_code, reason = "only its schema is used")]
enum Consistency {
    BoundedStale,
}

#[derive(ToSchema)]
#[expect(dead_code, reason = "only its schema is used")]
pub struct Availability {
    consistency: Consistency,
    /// The shard that owned the event. Heights of different shards are not comparable.
    shard: u16,
    height: u64,
    /// The state was current at most this long before the response.
    age_ms: u64,
    #[schema(inline)]
    #[serde(flatten)]
    page: AvailabilityPage,
}

#[derive(IntoResponses)]
#[expect(dead_code, reason = "only its schema is used")]
enum AvailabilityResponses {
    /// The seats at one height
    #[response(status = 200, headers(("ETag" = String), ("Mojave-Height" = u64), ("Mojave-Age-Ms" = u64)))]
    Changed(Availability),
    /// They still match `If-None-Match`
    #[response(status = 304, headers(("ETag" = String), ("Mojave-Height" = u64), ("Mojave-Age-Ms" = u64)))]
    Unchanged,
}

impl AvailabilityQuery {
    fn get_max_age_ms(&self) -> Result<u64, ApiError> {
        require_range(self.max_age_ms.unwrap_or(DEFAULT_MAX_AGE_MS), 0, MAX_AGE_MS)
            .map_err(|error| ApiError::new(Code::InvalidParameter, format!("max_age_ms {error}")))
    }

    /// Returns the feed, and a read that is recent enough.
    async fn open_feed(
        &self,
        services: &Arc<Services>,
        caller: CallerId,
        event: EventId,
    ) -> Result<(Arc<Feed>, Refresh), ApiError> {
        let (now, max_age) = (Instant::now(), Duration::from_millis(self.get_max_age_ms()?));
        let feed = AvailabilityCache::request_feed(
            services,
            caller,
            PageId { event: event.into(), page: self.page },
        );
        let refresh = feed.wait_for_refresh(now.checked_sub(max_age).unwrap_or(now)).await;
        Ok((feed, refresh))
    }
}

fn measure_age_ms(started_at: Instant) -> u64 {
    started_at.elapsed().as_micros().div_ceil(1000) as u64
}

/// Appends the members that differ between responses with the same seats.
fn write_position(json: &mut Vec<u8>, snapshot: &Snapshot, age_ms: u64) {
    let (shard, height) = (snapshot.shard.0, snapshot.height.0);
    _ = write!(json, r#""consistency":"bounded_stale","shard":{shard},"height":{height},"age_ms":{age_ms},"#);
}

/// Compares weakly (RFC 9110, section 13.1.2), since a proxy may remove `W/`.
fn matches_tag(headers: &HeaderMap, tag: &HeaderValue) -> bool {
    let tag = tag.to_str().unwrap_or_default().trim_start_matches("W/");
    let lists = headers.get_all(header::IF_NONE_MATCH).into_iter().filter_map(|value| value.to_str().ok());
    lists
        .flat_map(|list| list.split(','))
        .any(|item| [tag, "*"].contains(&item.trim().trim_start_matches("W/")))
}

async fn serve_view(
    services: &Arc<Services>,
    caller: CallerId,
    event: EventId,
    query: AvailabilityQuery,
    request: Request,
    view: View,
) -> Result<Response, ApiError> {
    let (request, _) = request.into_parts();
    let (_, Refresh { started_at, result }) = query.open_feed(services, caller, event).await?;
    let (snapshot, age_ms) = (result?, measure_age_ms(started_at));
    let representation = snapshot.get_representation(view);
    // A shared cache would serve the response to callers without the token.
    let scope = if caller.token.is_some() { "private" } else { "public" };
    // Some caches ignore `Age`, so the lifetime is what remains.
    let lifetime_s = (query.get_max_age_ms()? / 1000).saturating_sub(age_ms / 1000);
    let cache_control = format!("{scope}, max-age={lifetime_s}");
    let mut response = StatusCode::NOT_MODIFIED.into_response();
    let mut headers = HeaderMap::with_capacity(12);
    let mut age = HeaderValue::from(age_ms);
    // It keeps the value, which seldom repeats, from evicting the others from the compression table of HTTP/2.
    age.set_sensitive(true);
    headers.insert(header::ETAG, representation.tag.clone());
    headers.insert(header::CACHE_CONTROL, cache_control.try_into().expect("the value is visible ASCII"));
    headers.insert(header::VARY, const { HeaderValue::from_static("accept-encoding") });
    headers.insert(const { HeaderName::from_static("mojave-height") }, snapshot.height.0.into());
    headers.insert(const { HeaderName::from_static("mojave-age-ms") }, age);
    if !matches_tag(&request.headers, &representation.tag) {
        let subject = Subject::for_api_call(services.client.network().id, &request.uri);
        let mut prefix = subject.map_or_else(|| b"{".to_vec(), |subject| subject.start_object(0));
        write_position(&mut prefix, &snapshot, age_ms);
        let gzip =
            accepts_gzip(&request.headers).then(|| representation.object.build_gzip(&prefix)).flatten();
        headers.insert(header::CONTENT_TYPE, HeaderValue::from_static("application/json"));
        headers.extend(gzip.is_some().then(|| (header::CONTENT_ENCODING, HeaderValue::from_static("gzip"))));
        response = Response::new(gzip.unwrap_or_else(|| representation.object.build_json(&prefix)).into());
        response.extensions_mut().insert(HasSubject);
    }
    *response.headers_mut() = headers;
    Ok(response)
}

/// Read the states of an event's seats
///
/// Bounded-stale: all callers share a few reads per second. It supports `If-None-Match` and gzip.
#[utoipa::path(
    get,
    path = "/v1/events/{issuer}/{number}/availability",
    tag = "sales",
    params(EventId, AvailabilityQuery),
    responses(AvailabilityResponses, ErrorResponses)
)]
pub async fn get_availability(
    services: State,
    Extension(caller): Extension<CallerId>,
    Path(event): Path<EventId>,
    Query(query): Query<AvailabilityQuery>,
    request: Request,
) -> Result<Response, ApiError> {
    serve_view(&services, caller, event, query, request, View::Map).await
}

/// Count an event's seats by range and state
///
/// It is the availability without each seat's state.
#[utoipa::path(
    get,
    path = "/v1/events/{issuer}/{number}/availability/counts",
    tag = "sales",
    params(EventId, AvailabilityQuery),
    responses(AvailabilityResponses, ErrorResponses)
)]
pub async fn get_availability_counts(
    services: State,
    Extension(caller): Extension<CallerId>,
    Path(event): Path<EventId>,
    Query(query): Query<AvailabilityQuery>,
    request: Request,
) -> Result<Response, ApiError> {
    serve_view(&services, caller, event, query, request, View::Counts).await
}

struct EventStream {
    feed: Arc<Feed>,
    refresh: Refresh,
    /// The version of the last event, and when it was sent.
    last_event: Option<(u64, Instant)>,
}

impl EventStream {
    /// Returns the next event as a JSON object, and the stream unless that is an error.
    async fn build_next_event(mut self) -> (Vec<u8>, Option<Self>) {
        loop {
            if self.last_event.is_some() {
                self.refresh =
                    self.feed.wait_for_refresh(self.refresh.started_at + Duration::from_nanos(1)).await;
            }
            let snapshot = match &self.refresh.result {
                Ok(snapshot) => snapshot,
                Err(error) => {
                    return (serde_json::json!({"type": "error", "error": error}).to_string().into(), None);
                }
            };
            let (kind, object) = match self.last_event {
                Some((version, sent_at)) if version == snapshot.get_version() => {
                    if sent_at.elapsed() < HEARTBEAT_INTERVAL {
                        continue;
                    }
                    ("heartbeat", None)
                }
                last_event => match last_event.and_then(|(version, _)| snapshot.find_delta(version)) {
                    Some(delta) => ("delta", Some(delta)),
                    None => ("snapshot", Some(&snapshot.get_representation(View::Map).object)),
                },
            };
            let mut prefix = b"{".to_vec();
            write_position(&mut prefix, snapshot, measure_age_ms(self.refresh.started_at));
            _ = write!(prefix, r#""type":"{kind}"{}"#, if object.is_some() { ',' } else { '}' });
            let event = object.map(|object| object.build_json(&prefix)).unwrap_or(prefix);
            self.last_event = Some((snapshot.get_version(), Instant::now()));
            return (event, Some(self));
        }
    }
}

/// Follow the states of an event's seats
///
/// Server-sent events, whose `type` is `snapshot`, `delta`, `heartbeat` or `error`. `docs/availability.md` has their
/// members. `timeout_ms` applies to the first one.
#[utoipa::path(get, path = "/v1/events/{issuer}/{number}/availability/stream", tag = "sales",
    params(EventId, AvailabilityQuery),
    responses((status = OK, description = "The events", content_type = "text/event-stream"), ErrorResponses))]
pub async fn stream_availability(
    services: State,
    Extension(caller): Extension<CallerId>,
    Path(event): Path<EventId>,
    Query(query): Query<AvailabilityQuery>,
) -> Result<Response, ApiError> {
    let (feed, refresh) = query.open_feed(&services, caller, event).await?;
    refresh.result.clone()?;
    let first_state = Some(EventStream { feed, refresh, last_event: None });
    let events = futures_util::stream::unfold(first_state, async |stream| {
        let (event, stream) = stream?.build_next_event().await;
        Some((Ok::<_, Infallible>(event), stream))
    });
    let headers = [("content-type", EVENT_STREAM_TYPE), ("x-accel-buffering", "no")];
    Ok((headers, Body::from_stream(events)).into_response())
}
