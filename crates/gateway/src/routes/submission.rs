//! The signed requests of one call, from their admission to their results.

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::FromRequestParts;
use axum::http::Version;
use axum::http::request::Parts;
use futures_util::future::{MaybeDone, OptionFuture, Shared, maybe_done};
use futures_util::stream::{BoxStream, FuturesUnordered};
use futures_util::{FutureExt, Stream, StreamExt, stream};
use mojave_client::{Client, ClientError, Outcome, Pending};
use mojave_types::{AccountId, Micros, ProtocolVersion, Refusal, SignedRequest, Status, Step};
use serde::Deserialize;
use tokio::runtime::Handle;
use tokio::time::error::Elapsed;
use tokio::time::{Instant, timeout_at};
use utoipa::ToSchema;

use super::duplicates::{ConfirmationSlots, confirm_duplicate, is_duplicate};
use crate::access::CallerId;
use crate::admission::{Admission, Completion, Effect, Permit, ProgressKey, Route, RouteEnd, RouteSlot};
use crate::error::{ApiError, Code};
use crate::guard::CrowdedConnection;
use crate::overview::{Monitor, Topology};
use crate::services::Services;
use crate::signatures::{SharedVerifier, verify_requests};
use crate::text::decode_hex;

/// A batch lets other connections have its thread after admitting this many requests.
const REQUESTS_PER_TURN: usize = 16;
/// An HTTP/2 call counts less than a connection by this. By default, 24,576 such calls may then use windows. With those
/// that have a route slot they stay below the limit on calls, at which each new one would evict one that is nearly done.
const STREAMS_PER_CONNECTION: usize = 4;
/// A route is stalled once saved requests are late, and none has ended for this many normal latency limits.
const STALL_LIMIT_FACTOR: u32 = 2;
const STALL_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A request on a healthy route waits this long for its result alone, which is cheaper. An outage takes longer to detect.
const UNMONITORED_WAIT: Duration = Duration::from_secs(1);
/// A request may wait in queues for this part of its call's timeout. Otherwise a standing queue would send each request
/// just before its caller leaves, and the ledger would order its resend too.
const MAX_QUEUE_FRACTION: f64 = 0.6;
/// A client keeps a request in its queue for at least this long, for a caller that does not wait.
const MIN_QUEUE_TIMEOUT: Duration = Duration::from_secs(1);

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

/// What admission needs to know of a call's connection.
pub struct CallConnection {
    is_multiplexed: bool,
    is_crowded: bool,
}

impl<S: Sync> FromRequestParts<S> for CallConnection {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Infallible> {
        let is_crowded = parts.extensions.get::<CrowdedConnection>().is_some();
        Ok(Self { is_multiplexed: parts.version == Version::HTTP_2, is_crowded })
    }
}

/// It has `outcome`, `error` or both.
#[derive(Default)]
pub struct Resolution {
    pub outcome: Option<Outcome>,
    /// The final outcome of the claimant that the `outcome` of a duplicate names.
    pub claimant_outcome: Option<Box<Outcome>>,
    pub error: Option<ApiError>,
}

/// Returns whether the latency of `result`, which is `None` if it is late, says anything about the ledger's capacity.
fn is_latency_sample(result: Option<&SubmitResult>) -> bool {
    // A shard that refuses the credential does no work for a request, so a small window would only delay the error.
    matches!(result, None | Some(Ok(_) | Err(ClientError::CredentialRefused(_))))
}

type AdmissionResult = Result<(SignedRequest, Route, Permit), ApiError>;
type SubmitResult = Result<Outcome, ClientError>;

fn create_full_route_error() -> ApiError {
    let message = "too many requests wait for these shards; the request may still settle, so resend it";
    ApiError::new(Code::Overloaded, message).with_cause("full_route")
}

fn create_queue_timeout_error() -> ApiError {
    let message = "the request waited in a queue for most of timeout_ms; it may still settle, so resend it";
    ApiError::new(Code::Overloaded, message).with_cause("timeout_in_queue")
}

/// Returns whether `error` has ended a request in a send queue of its client.
fn is_queue_timeout(error: &ClientError) -> bool {
    use ClientError::{Refused, Timeout};
    matches!(
        error,
        Refused(Refusal::Overloaded { .. }) | Timeout { last_refusal: Some(Refusal::Overloaded { .. }) }
    )
}

/// A request that is in a client. Dropping it cancels the client's call.
struct SentRequest {
    first: MaybeDone<Shared<Pending<Outcome>>>,
    last: Pending<Outcome>,
    permit: Option<Permit>,
    /// Set while it has no slot of a window.
    route_slot: Option<RouteSlot>,
    progress_key: ProgressKey,
    counterparty: Option<AccountId>,
    /// Whether the progress of its route counts it as saved, late and unfinished.
    is_late: bool,
    late_at: Instant,
    batch: Arc<Batch>,
}

/// Keeps a request until its permit ends, whether or not its caller waits that long.
struct Call(Option<SentRequest>);

impl SentRequest {
    /// Returns the result, unless `late_at` passes first or the request is saved on a stalled route. Each of these ends
    /// `permit`.
    async fn wait_with_permit(&mut self) -> Option<SubmitResult> {
        self.permit.as_ref()?;
        let (source, destination) = self.progress_key.route;
        let wait_for_stall = async {
            (&mut self.first).await;
            while !self.batch.is_route_stalled(self.progress_key) {
                tokio::time::sleep(STALL_POLL_INTERVAL).await;
            }
        };
        let result = tokio::select! {
            biased;
            result = timeout_at(self.late_at, &mut self.last) => result.ok(),
            // The source shard has done its part in time, and its backlog limit bounds such requests.
            () = wait_for_stall, if source != destination => {
                self.permit = None;
                return None;
            }
        };
        self.end_permit(result)
    }

    /// `result` is `None` if it is late.
    fn end_permit(&mut self, result: Option<SubmitResult>) -> Option<SubmitResult> {
        result.iter().for_each(|result| self.record_last_result(result));
        let mut permit = self.permit.take()?;
        permit.effect = match &result {
            Some(Ok(outcome)) if outcome.entry().step != Step::Replay => {
                Some(Effect::Executed(outcome.status()))
            }
            Some(Err(error)) if is_queue_timeout(error) => None,
            Some(Ok(_) | Err(ClientError::Refused(_) | ClientError::IdConflict(_))) => Some(Effect::Wasted),
            _ => None,
        };
        if is_latency_sample(result.as_ref()) {
            permit.completion = if result.is_some() { Completion::Timely } else { Completion::Late };
        }
        result
    }

    fn is_saved_for_other_shard(&mut self) -> bool {
        let (source, destination) = self.progress_key.route;
        source != destination
            && matches!(self.get_first_result(), Some(Ok(outcome)) if !outcome.status().is_final())
    }

    fn set_late(&mut self, is_late: bool) {
        let progress = &self.batch.admission.route_progress;
        match (std::mem::replace(&mut self.is_late, is_late), is_late) {
            (false, true) => progress.add_late_request(self.progress_key, Instant::now()),
            (true, false) => progress.remove_late_request(self.progress_key),
            _ => {}
        }
    }

    fn record_last_result(&mut self, result: &SubmitResult) {
        if result.is_ok() && self.is_saved_for_other_shard() {
            self.batch.admission.route_progress.record_completion(self.progress_key, Instant::now());
        }
        self.set_late(false);
    }

    /// Returns `None` if the request's route has no free slot.
    async fn wait_without_permit(&mut self) -> Option<SubmitResult> {
        if self.route_slot.is_none() {
            self.route_slot = Some(
                self.batch
                    .admission
                    .route_slots
                    .try_acquire_slot(self.progress_key.route, self.counterparty)?,
            );
        }
        (&mut self.first).await;
        let is_saved = self.is_saved_for_other_shard();
        self.set_late(is_saved);
        let result = (&mut self.last).await;
        self.record_last_result(&result);
        Some(result)
    }

    /// Returns `None` if the request has outlived its permit and its route has no free slot.
    async fn wait_for_last(&mut self) -> Option<SubmitResult> {
        match self.wait_with_permit().await {
            Some(result) => Some(result),
            None => self.wait_without_permit().await,
        }
    }

    async fn wait_without_caller(mut self) {
        if self.wait_with_permit().await.is_none()
            && self.is_saved_for_other_shard()
            && self.batch.admission.route_progress.try_start_probe(self.progress_key, Instant::now())
        {
            self.wait_without_permit().await;
        }
    }

    fn get_first_result(&mut self) -> Option<SubmitResult> {
        (&mut self.first).now_or_never()?;
        Pin::new(&mut self.first).output_mut().cloned()
    }

    /// Returns the final result if the route is healthy and the result takes at most [`UNMONITORED_WAIT`].
    async fn wait_unmonitored(&mut self) -> Option<SubmitResult> {
        if self.batch.wait_for != WaitFor::Settled || self.batch.is_route_stalled(self.progress_key) {
            return None;
        }
        let deadline = self.batch.deadline.min(self.late_at).min(Instant::now() + UNMONITORED_WAIT);
        let result = timeout_at(deadline, &mut self.last).await.ok()?;
        if let Some(Ok(saved)) = self.get_first_result() {
            self.batch.monitor.record_progress(saved.header().shard);
        }
        self.end_permit(Some(result))
    }

    /// `awaited_stage` is the stage that `wait_for` names, unless that is the last one. An outage ends the wait early.
    async fn wait_monitored(
        &mut self,
        first: Shared<Pending<Outcome>>,
        awaited_stage: Option<Shared<Pending<Outcome>>>,
    ) -> Result<Result<SubmitResult, ApiError>, Elapsed> {
        let (batch, key) = (self.batch.clone(), self.progress_key);
        let wait_for_result = async {
            tokio::select! {
                biased;
                Some(result) = OptionFuture::from(awaited_stage) => Ok(result),
                result = self.wait_for_last() => result.ok_or_else(create_full_route_error),
                error = batch.wait_for_outage(key, first) => Err(error),
            }
        };
        timeout_at(batch.deadline, wait_for_result).await
    }

    async fn wait_for_resolution(
        &mut self,
        first: Shared<Pending<Outcome>>,
        awaited_stage: Option<Shared<Pending<Outcome>>>,
    ) -> Resolution {
        let result = match self.wait_unmonitored().await {
            Some(result) => Ok(Ok(result)),
            // Its future is large, and most requests never need it.
            None => Box::pin(self.wait_monitored(first, awaited_stage)).await,
        };
        let error = match result {
            Ok(Ok(Ok(outcome))) => {
                let error = match outcome.status() {
                    Status::Rejected(code) => Some(ApiError::from_rejection(code)),
                    _ => None,
                };
                return Resolution { outcome: Some(outcome), error, ..Resolution::default() };
            }
            Ok(Ok(Err(ClientError::IdConflict(outcome)))) => {
                let error = ClientError::IdConflict(outcome.clone()).into();
                return Resolution { outcome: Some(*outcome), error: Some(error), ..Resolution::default() };
            }
            Ok(Ok(Err(error))) if is_queue_timeout(&error) => create_queue_timeout_error(),
            Ok(Ok(Err(error))) => error.into(),
            Ok(Err(error)) => error,
            Err(_) => {
                ApiError::new(Code::Timeout, "timeout_ms passed; the request may still settle, so resend it")
            }
        };
        let saved =
            self.get_first_result().and_then(Result::ok).filter(|_| self.batch.wait_for != WaitFor::Saved);
        Resolution { outcome: saved, error: Some(error), ..Resolution::default() }
    }
}

impl Drop for SentRequest {
    fn drop(&mut self) {
        self.set_late(false);
    }
}

impl Drop for Call {
    /// Otherwise a caller could escape its share by not waiting.
    fn drop(&mut self) {
        let request = self.0.take().filter(|request| request.permit.is_some() || request.is_late);
        if let (Some(request), Ok(runtime)) = (request, Handle::try_current()) {
            runtime.spawn(request.wait_without_caller());
        }
    }
}

/// What the requests of one HTTP call have in common.
struct Batch {
    admission: Arc<Admission>,
    confirmation_slots: Arc<ConfirmationSlots>,
    monitor: Arc<Monitor>,
    verifier: Arc<SharedVerifier>,
    caller: CallerId,
    /// The number of requests that count as one connection.
    requests_per_connection: usize,
    is_connection_crowded: bool,
    light_client: Client,
    busy_client: Client,
    topology: Topology,
    wait_for: WaitFor,
    started_at: Instant,
    deadline: Instant,
}

impl Batch {
    fn is_route_idle(&self, key: ProgressKey) -> bool {
        let max_idle_duration = self.topology.get_normal_latency_limit() * STALL_LIMIT_FACTOR;
        self.admission.route_progress.get_idle_duration(key, Instant::now()) > max_idle_duration
    }

    fn is_end_stopped(&self, end: RouteEnd) -> bool {
        let is_stopped = |shard| self.monitor.require_running_shard(shard).is_err();
        end.handoff_source.into_iter().chain([end.owner]).any(is_stopped)
    }

    fn is_route_stalled(&self, key: ProgressKey) -> bool {
        let (_, destination) = key.route;
        self.is_end_stopped(destination) || self.is_route_idle(key)
    }

    /// Returns once the sender's shard is stopped, or `first` is saved and a later hop cannot execute.
    async fn wait_for_outage(&self, key: ProgressKey, first: Shared<Pending<Outcome>>) -> ApiError {
        let (source, destination) = key.route;
        let wait_until_idle = async {
            while !self.is_route_idle(key) {
                tokio::time::sleep(self.topology.get_normal_latency_limit()).await;
            }
            let message =
                format!("the request is saved, and waits for shard {}; resend it", destination.owner);
            ApiError::new(Code::Unavailable, message).with_cause("stalled_route")
        };
        let result = tokio::select! {
            biased;
            result = first => result,
            error = self.monitor.wait_for_outage(source.owner) => return error,
        };
        result.iter().for_each(|outcome| self.monitor.record_progress(outcome.header().shard));
        if !result.is_ok_and(|outcome| !outcome.status().is_final()) {
            return std::future::pending().await;
        }
        tokio::select! {
            biased;
            error = self.monitor.wait_for_outage(destination.owner) => error,
            error = self.monitor.wait_for_outage(source.owner), if key.is_round_trip => error,
            error = wait_until_idle => error,
        }
    }

    /// Makes the checks that are cheaper than that of the signature.
    fn parse_request(&self, text: &str) -> Result<(SignedRequest, Route), ApiError> {
        let signed: SignedRequest =
            decode_hex(text).map_err(|error| ApiError::new(Code::Malformed, error))?;
        signed.request.operation.check_form().map_err(|error| ApiError::new(Code::Malformed, error))?;
        let route = self.topology.find_route(&signed.request, |end| self.is_end_stopped(end));
        self.monitor.require_running_shard(route.0.owner)?;
        self.admission.check_capacity(self.caller, &signed, route, self.is_connection_crowded)?;
        Ok((signed, route))
    }

    /// Validators throttle a connection for invalid signatures, and all callers share the connections, so none may pass.
    fn admit_request(
        &self,
        (signed, route): (SignedRequest, Route),
        has_valid_signature: bool,
    ) -> AdmissionResult {
        if !has_valid_signature {
            return Err(Refusal::BadSignature.into());
        }
        let permit =
            self.admission.request_permit(self.caller, &signed, route, self.requests_per_connection)?;
        Ok((signed, route, permit))
    }

    fn admit_requests(&self, texts: impl Iterator<Item = String>) -> Vec<AdmissionResult> {
        let parsed: Vec<_> = texts.map(|text| self.parse_request(&text)).collect();
        let requests = parsed.iter().flatten().map(|(signed, _)| signed);
        let mut results = verify_requests(self.light_client.network(), requests).into_iter();
        parsed.into_iter().map(|request| self.admit_request(request?, results.next() == Some(true))).collect()
    }

    async fn admit_only_request(&self, text: &str) -> AdmissionResult {
        let (signed, route) = self.parse_request(text)?;
        let is_valid = self.verifier.verify_request(&signed).await;
        self.admit_request((signed, route), is_valid)
    }

    async fn answer_request(self: Arc<Self>, admitted: AdmissionResult) -> Resolution {
        let key = admitted.as_ref().ok().map(|(signed, ..)| signed.request.key);
        let result = match admitted {
            Ok((request, route, permit)) => self.resolve_request(request, route, permit).await,
            Err(error) => Err(error),
        };
        let resolution = result.unwrap_or_else(|error| Resolution {
            outcome: None,
            error: Some(error),
            ..Resolution::default()
        });
        resolution.outcome.iter().for_each(|outcome| self.monitor.record_progress(outcome.header().shard));
        let latency = self.started_at.elapsed();
        let slow_key = key.filter(|_| latency > self.topology.get_normal_latency_limit());
        self.monitor.traffic.record_answer(resolution.error.as_ref(), latency, slow_key);
        resolution
    }

    async fn resolve_request(
        self: &Arc<Self>,
        request: SignedRequest,
        route: Route,
        mut permit: Permit,
    ) -> Result<Resolution, ApiError> {
        let send_deadline = self.started_at + (self.deadline - self.started_at).mul_f64(MAX_QUEUE_FRACTION);
        if permit.is_queued() {
            tokio::select! {
                turn = timeout_at(send_deadline, permit.wait_for_turn()) => {
                    turn.map_err(|_| create_queue_timeout_error())??
                }
                error = self.monitor.wait_for_outage(route.0.owner) => return Err(error),
            }
        }
        let client = if permit.has_window() { &self.busy_client } else { &self.light_client };
        let progress_key = ProgressKey { route, is_round_trip: request.request.operation.is_round_trip() };
        let counterparty = request.request.operation.get_counterparty();
        let has_unique_reference = request.request.reference.is_some_and(|reference| reference.is_unique);
        let claim = has_unique_reference.then(|| Box::new(request.request.clone()));
        let now = Instant::now();
        let late_at = now + permit.get_latency_limit(self.topology.get_normal_latency_limit());
        let queue_timeout = (send_deadline - now).max(MIN_QUEUE_TIMEOUT).as_micros() as Micros;
        let [first, allocated, last] =
            client.submit_with_queue_timeout(request, self.wait_for == WaitFor::Allocated, queue_timeout);
        let first = first.shared();
        let awaited_stage = match self.wait_for {
            WaitFor::Saved => Some(first.clone()),
            WaitFor::Allocated => Some(allocated.shared()),
            WaitFor::Settled => None,
        };
        let mut call = Call(None);
        let sent = call.0.insert(SentRequest {
            first: maybe_done(first.clone()),
            last,
            route_slot: permit.route_slot.take(),
            permit: Some(permit),
            progress_key,
            counterparty,
            is_late: false,
            late_at,
            batch: self.clone(),
        });
        let resolution = sent.wait_for_resolution(first, awaited_stage).await;
        drop(call);
        let Some(claim) = claim.filter(|_| is_duplicate(&resolution)) else { return Ok(resolution) };
        let outage = async {
            tokio::time::sleep(UNMONITORED_WAIT).await;
            self.monitor.wait_for_outage(route.1.owner).await
        };
        let reader = (client, &*self.confirmation_slots);
        let genesis_version = client.network().genesis.protocol_version;
        let version = match genesis_version {
            ProtocolVersion::LATEST => genesis_version,
            _ => self.monitor.find_supported_protocol(route.0.owner).await,
        };
        Ok(Box::pin(confirm_duplicate(reader, resolution, &claim, version, (self.deadline, outage))).await)
    }
}

/// Runs `calls` concurrently, and yields the thread between turns of creating them. `buffer_unordered` would not yield
/// while some call ends at once.
fn run_in_turns<F: Future>(calls: impl ExactSizeIterator<Item = F>) -> impl Stream<Item = F::Output> {
    stream::unfold((calls, FuturesUnordered::new()), |(mut calls, mut started)| async move {
        while calls.len() > 0 {
            if let Some(Some(output)) = started.next().now_or_never() {
                return Some((output, (calls, started)));
            }
            started.extend(calls.by_ref().take(REQUESTS_PER_TURN));
            if calls.len() > 0 {
                tokio::task::yield_now().await;
            }
        }
        Some((started.next().await?, (calls, started)))
    })
}

/// Sends the hexadecimal `requests`, and yields each one's index and result as it ends.
pub fn submit_requests(
    services: &Services,
    caller: CallerId,
    connection: CallConnection,
    requests: Vec<String>,
    wait_for: WaitFor,
    timeout: Duration,
) -> BoxStream<'static, (usize, Resolution)> {
    let (topology, started_at) = (services.monitor.get_topology(), Instant::now());
    let [light_client, busy_client] = services.select_clients(requests.len());
    let batch = Arc::new(Batch {
        admission: services.admission.clone(),
        confirmation_slots: services.confirmation_slots.clone(),
        monitor: services.monitor.clone(),
        verifier: services.verifier.clone(),
        caller,
        requests_per_connection: requests.len()
            * if connection.is_multiplexed { STREAMS_PER_CONNECTION } else { 1 },
        is_connection_crowded: connection.is_crowded,
        light_client,
        busy_client,
        topology,
        wait_for,
        started_at,
        deadline: started_at + timeout,
    });
    if requests.len() == 1 {
        let call = async move {
            let admitted = batch.admit_only_request(&requests[0]).await;
            (0, batch.answer_request(admitted).await)
        };
        return stream::once(call).boxed();
    }
    let (request_count, mut texts, mut turn) = (requests.len(), requests.into_iter(), Vec::new().into_iter());
    let calls = (0..request_count).map(move |index| {
        if turn.as_slice().is_empty() {
            turn = batch.admit_requests(texts.by_ref().take(REQUESTS_PER_TURN)).into_iter();
        }
        let admitted = turn.next().expect("each text has a result");
        batch.clone().answer_request(admitted).map(move |resolution| (index, resolution))
    });
    run_in_turns(calls).boxed()
}

#[cfg(test)]
mod tests {
    use mojave_types::CredentialError;

    use super::*;

    #[test]
    fn refused_credential_grows_the_window_unlike_a_refused_request() {
        assert!(is_latency_sample(Some(&Err(ClientError::CredentialRefused(CredentialError::Expired)))));
        assert!(!is_latency_sample(Some(&Err(ClientError::Refused(Refusal::UnknownKey)))));
    }

    #[test]
    fn batch_yields_its_thread_although_its_requests_are_refused_at_once() {
        let mut created_count = 0;
        let calls = (0..1000).inspect(|_| created_count += 1).map(std::future::ready);
        assert_eq!(run_in_turns(calls).count().now_or_never(), None);
        assert_eq!(created_count, REQUESTS_PER_TURN);
    }
}
