//! The signed requests of one call, from their admission to their results.

use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{MaybeDone, maybe_done};
use futures_util::{FutureExt, Stream, StreamExt, stream};
use mojave_client::{Client, ClientError, Outcome, Pending};
use mojave_types::{Network, Refusal, SignedRequest, Status, Step};
use serde::Deserialize;
use tokio::runtime::Handle;
use tokio::time::{Instant, timeout_at};
use utoipa::ToSchema;

use crate::access::CallerId;
use crate::admission::{Admission, Completion, Effect, Permit, Route, RouteSlot};
use crate::error::{ApiError, Code};
use crate::overview::{Monitor, Topology};
use crate::services::Services;
use crate::text::decode_hex;

/// A batch lets other connections have its thread after admitting this many requests.
const REQUESTS_PER_TURN: usize = 16;

/// `saved`: committed and irreversible on the sender's shard. `allocated`: the seller's shard has certified the
/// seats of a purchase, and only their delivery remains; the status is then `saved` with `seats`, unless the final outcome
/// comes first. `settled`: every hop is committed.
#[derive(Clone, Copy, Default, PartialEq, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum WaitFor {
    Saved,
    Allocated,
    #[default]
    Settled,
}

/// At least one field is present.
pub struct Resolution {
    pub outcome: Option<Outcome>,
    pub error: Option<ApiError>,
}

#[derive(Clone, Copy)]
struct LatencyLimit {
    sent_at: Instant,
    duration: Duration,
}

/// A request that is in a client. Dropping it cancels the client's call.
struct SentRequest {
    first: MaybeDone<Pending<Outcome>>,
    last: Pending<Outcome>,
    permit: Option<Permit>,
    /// Set while it has no slot of a window.
    route_slot: Option<RouteSlot>,
    route: Route,
    limit: LatencyLimit,
    monitor: Arc<Monitor>,
}

/// Keeps a request until its permit ends, whether or not its caller waits that long.
struct Call(Option<SentRequest>);

impl SentRequest {
    /// Returns the result, unless `limit` passes first or the request is saved for a shard without a quorum. Each of
    /// these ends `permit`.
    async fn wait_with_permit(&mut self) -> Option<Result<Outcome, ClientError>> {
        let (limit, (source, destination)) = (self.limit, self.route);
        let wait_for_outage = async {
            (&mut self.first).await;
            self.monitor.wait_for_outage(destination).await;
        };
        let result = tokio::select! {
            biased;
            result = timeout_at(limit.sent_at + limit.duration, &mut self.last) => result.ok(),
            // The source shard has done its part in time, and its backlog limit bounds such requests.
            () = wait_for_outage, if source != destination => {
                self.permit.take()?.completion = Completion::Timely;
                return None;
            }
        };
        let mut permit = self.permit.take()?;
        permit.effect = match &result {
            Some(Ok(outcome)) if outcome.entry().step != Step::Replay => {
                Some(Effect::Executed(outcome.status()))
            }
            Some(Ok(_) | Err(ClientError::Refused(_) | ClientError::IdConflict(_))) => Some(Effect::Wasted),
            _ => None,
        };
        permit.completion = match result {
            Some(Ok(_)) if limit.sent_at.elapsed() < limit.duration / 4 => Completion::Fast,
            Some(Ok(_)) => Completion::Timely,
            Some(Err(_)) => Completion::Inconclusive,
            None => Completion::Late,
        };
        result
    }

    /// Returns `None` if the request has outlived its permit and its route has no free slot.
    async fn wait_for_last(&mut self, admission: &Admission) -> Option<Result<Outcome, ClientError>> {
        if let Some(result) = self.wait_with_permit().await {
            return Some(result);
        }
        let _slot = self.route_slot.take().or_else(|| admission.route_slots.try_acquire_slot(self.route))?;
        Some((&mut self.last).await)
    }

    fn get_first_result(&mut self) -> Option<Result<Outcome, ClientError>> {
        (&mut self.first).now_or_never()?;
        Pin::new(&mut self.first).output_mut().cloned()
    }

    async fn wait_for_resolution(&mut self, batch: &Batch) -> Resolution {
        let result = match batch.wait_for {
            WaitFor::Saved | WaitFor::Allocated => {
                timeout_at(batch.deadline, &mut self.first).await.map(|()| self.get_first_result())
            }
            WaitFor::Settled => timeout_at(batch.deadline, self.wait_for_last(&batch.admission)).await,
        };
        let error = match result {
            Ok(Some(Ok(outcome))) => {
                let error = match outcome.status() {
                    Status::Rejected(code) => Some(ApiError::from_rejection(code)),
                    _ => None,
                };
                return Resolution { outcome: Some(outcome), error };
            }
            Ok(Some(Err(ClientError::IdConflict(outcome)))) => {
                let error = ClientError::IdConflict(outcome.clone()).into();
                return Resolution { outcome: Some(*outcome), error: Some(error) };
            }
            Ok(Some(Err(error))) => error.into(),
            Ok(None) => ApiError::new(
                Code::Overloaded,
                "too many requests wait for these shards; the request may still settle, so resend it",
            ),
            Err(_) => {
                ApiError::new(Code::Timeout, "timeout_ms passed; the request may still settle, so resend it")
            }
        };
        let saved = if batch.wait_for == WaitFor::Settled {
            self.get_first_result().and_then(Result::ok)
        } else {
            None
        };
        Resolution { outcome: saved, error: Some(error) }
    }
}

impl Drop for Call {
    /// Otherwise a caller could escape its share by not waiting.
    fn drop(&mut self) {
        let request = self.0.take().filter(|request| request.permit.is_some());
        if let (Some(mut request), Ok(runtime)) = (request, Handle::try_current()) {
            runtime.spawn(async move { request.wait_with_permit().await });
        }
    }
}

/// What the requests of one HTTP call have in common.
struct Batch {
    admission: Arc<Admission>,
    monitor: Arc<Monitor>,
    light_client: Client,
    busy_client: Client,
    topology: Topology,
    wait_for: WaitFor,
    deadline: Instant,
}

impl Batch {
    async fn resolve_request(
        &self,
        request: SignedRequest,
        route: Route,
        mut permit: Permit,
    ) -> Result<Resolution, ApiError> {
        if permit.is_queued() {
            let message =
                "timeout_ms passed while the request was queued behind others of its account; resend it";
            let turn = timeout_at(self.deadline, permit.wait_for_turn()).await;
            turn.map_err(|_| ApiError::new(Code::Timeout, message))??;
        }
        let client = if permit.has_window() { &self.busy_client } else { &self.light_client };
        let (first, last) = match self.wait_for {
            WaitFor::Allocated => client.submit_with_allocation(request),
            WaitFor::Saved | WaitFor::Settled => client.submit_with_saved(request),
        };
        let duration = self.topology.get_normal_latency_limit() * permit.limit_factor;
        let limit = LatencyLimit { sent_at: Instant::now(), duration };
        let (first, route_slot, monitor) =
            (maybe_done(first), permit.route_slot.take(), self.monitor.clone());
        let mut call = Call(None);
        let sent = call.0.insert(SentRequest {
            first,
            last,
            permit: Some(permit),
            route_slot,
            route,
            limit,
            monitor,
        });
        Ok(sent.wait_for_resolution(self).await)
    }
}

/// Validators throttle a connection for invalid signatures, and all callers share the connections, so none may pass.
fn decode_request(text: &str, network: &Network) -> Result<SignedRequest, ApiError> {
    let request: SignedRequest = decode_hex(text).map_err(|error| ApiError::new(Code::Malformed, error))?;
    request.request.operation.check_form().map_err(|error| ApiError::new(Code::Malformed, error))?;
    if !request.verify(network) {
        return Err(Refusal::BadSignature.into());
    }
    Ok(request)
}

/// Sends the hexadecimal `requests`, and yields each one's index and result as it ends.
pub fn submit_requests(
    services: &Services,
    caller: CallerId,
    requests: Vec<String>,
    wait_for: WaitFor,
    timeout: Duration,
) -> impl Stream<Item = (usize, Resolution)> + Unpin + use<> {
    let (topology, deadline) = (services.monitor.get_topology(), Instant::now() + timeout);
    let [light_client, busy_client] = services.select_clients();
    let batch = Arc::new(Batch {
        admission: services.admission.clone(),
        monitor: services.monitor.clone(),
        light_client,
        busy_client,
        topology,
        wait_for,
        deadline,
    });
    services.status.add_count(
        "submitted_requests",
        "Signed requests received.",
        vec![],
        requests.len() as u64,
    );
    let batch_size = requests.len();
    let requests = stream::iter(requests).enumerate().then(async |(index, text): (usize, String)| {
        if index % REQUESTS_PER_TURN == REQUESTS_PER_TURN - 1 {
            tokio::task::yield_now().await;
        }
        (index, text)
    });
    let calls = requests.map(move |(index, text)| {
        let admitted = decode_request(&text, batch.light_client.network()).and_then(|signed| {
            let route = batch.topology.find_route(&signed.request);
            Ok((batch.admission.request_permit(caller, &signed, route, batch_size)?, route, signed))
        });
        let batch = batch.clone();
        async move {
            let result = match admitted {
                Ok((permit, route, request)) => batch.resolve_request(request, route, permit).await,
                Err(error) => Err(error),
            };
            let resolution = result.unwrap_or_else(|error| Resolution { outcome: None, error: Some(error) });
            (index, resolution)
        }
    });
    Box::pin(calls.buffer_unordered(batch_size))
}
