//! The signed requests of one call, from their admission to their results.

use std::sync::Arc;
use std::time::Duration;

use futures_util::{Stream, StreamExt, stream};
use mojave_client::{Client, ClientError, Outcome, Pending};
use mojave_types::{Refusal, SignedRequest, Status, Step};
use serde::Deserialize;
use tokio::runtime::Handle;
use tokio::time::{Instant, timeout_at};
use utoipa::ToSchema;

use crate::access::CallerId;
use crate::admission::{Admission, Completion, Effect, Permit};
use crate::error::{ApiError, Code};
use crate::overview::Topology;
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

/// A request that was sent. It holds its permit until it ends or is late, whether or not its caller waits that long.
struct Call {
    first: Pending<Outcome>,
    /// `None` once it has ended.
    last: Option<Pending<Outcome>>,
    permit: Option<Permit>,
    limit: LatencyLimit,
}

/// Returns the result, unless `limit` passes first. Either ends `permit`.
async fn wait_with_permit(
    last: &mut Pending<Outcome>,
    permit: &mut Option<Permit>,
    limit: LatencyLimit,
) -> Option<Result<Outcome, ClientError>> {
    let result = timeout_at(limit.sent_at + limit.duration, last).await.ok();
    let mut permit = permit.take()?;
    permit.effect = match &result {
        Some(Ok(outcome)) if outcome.entry().step != Step::Replay => Some(Effect::Executed(outcome.status())),
        // Its caller becomes a suspect, whose forgeries go no further.
        Some(Err(ClientError::Refused(Refusal::BadSignature))) => None,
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

impl Call {
    async fn wait_for_last(&mut self) -> Result<Outcome, ClientError> {
        let last = self.last.as_mut().ok_or(ClientError::Stopped)?;
        let result = match wait_with_permit(last, &mut self.permit, self.limit).await {
            Some(result) => result,
            None => last.await,
        };
        self.last = None;
        result
    }

    async fn finish(mut self, wait_for: WaitFor, deadline: Instant) -> Resolution {
        let result = match wait_for {
            WaitFor::Saved | WaitFor::Allocated => timeout_at(deadline, &mut self.first).await,
            WaitFor::Settled => timeout_at(deadline, self.wait_for_last()).await,
        };
        let error = match result {
            Ok(Ok(outcome)) => {
                let error = match outcome.status() {
                    Status::Rejected(code) => Some(ApiError::from_rejection(code)),
                    _ => None,
                };
                return Resolution { outcome: Some(outcome), error };
            }
            Ok(Err(ClientError::IdConflict(outcome))) => {
                let error = ClientError::IdConflict(outcome.clone()).into();
                return Resolution { outcome: Some(*outcome), error: Some(error) };
            }
            Ok(Err(error)) => error.into(),
            Err(_) => {
                ApiError::new(Code::Timeout, "timeout_ms passed; the request may still settle, so resend it")
            }
        };
        let saved =
            if wait_for == WaitFor::Settled { self.first.try_take().and_then(Result::ok) } else { None };
        Resolution { outcome: saved, error: Some(error) }
    }
}

impl Drop for Call {
    /// Otherwise a caller could escape its share by not waiting.
    fn drop(&mut self) {
        let (mut permit, limit) = (self.permit.take(), self.limit);
        if let (Some(mut last), Some(_), Ok(runtime)) = (self.last.take(), &permit, Handle::try_current()) {
            runtime.spawn(async move { wait_with_permit(&mut last, &mut permit, limit).await });
        }
    }
}

/// What the requests of one HTTP call have in common.
struct Batch {
    admission: Arc<Admission>,
    caller: CallerId,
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
        mut permit: Permit,
    ) -> Result<Resolution, ApiError> {
        if permit.is_queued() {
            let message =
                "timeout_ms passed while the request was queued behind others of its account; resend it";
            let turn = timeout_at(self.deadline, permit.wait_for_turn()).await;
            turn.map_err(|_| ApiError::new(Code::Timeout, message))??;
        }
        let client = if permit.has_window() { &self.busy_client } else { &self.light_client };
        if self.admission.suspects.contains(&self.caller) {
            // Other connections get the thread between two signatures.
            tokio::task::yield_now().await;
            if !request.verify(client.network()) {
                self.admission.forget_request(self.caller, &request);
                return Err(Refusal::BadSignature.into());
            }
        }
        let (first, last) = match self.wait_for {
            WaitFor::Allocated => client.submit_with_allocation(request),
            WaitFor::Saved | WaitFor::Settled => client.submit_with_saved(request),
        };
        let duration = self.topology.get_normal_latency_limit() * permit.limit_factor;
        let limit = LatencyLimit { sent_at: Instant::now(), duration };
        let call = Call { first, last: Some(last), permit: Some(permit), limit };
        Ok(call.finish(self.wait_for, self.deadline).await)
    }
}

fn decode_request(text: &str) -> Result<SignedRequest, ApiError> {
    let request: SignedRequest = decode_hex(text).map_err(|error| ApiError::new(Code::Malformed, error))?;
    request.request.operation.check_form().map_err(|error| ApiError::new(Code::Malformed, error))?;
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
        caller,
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
        let admitted = decode_request(&text).and_then(|signed| {
            let route = batch.topology.find_route(&signed.request);
            Ok((batch.admission.request_permit(caller, &signed, route, batch_size)?, signed))
        });
        let batch = batch.clone();
        async move {
            let result = match admitted {
                Ok((permit, request)) => batch.resolve_request(request, permit).await,
                Err(error) => Err(error),
            };
            let resolution = result.unwrap_or_else(|error| Resolution { outcome: None, error: Some(error) });
            if resolution.error.as_ref().is_some_and(|error| error.has_code(Code::BadSignature)) {
                batch.admission.suspects.insert(caller);
            }
            (index, resolution)
        }
    });
    Box::pin(calls.buffer_unordered(batch_size))
}
