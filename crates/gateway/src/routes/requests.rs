//! Submits signed requests and returns their certified outcomes.

use std::collections::HashMap;
use std::time::Duration;

use axum::body::Body;
use axum::http::{HeaderMap, HeaderValue, header};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use futures_util::{Stream, StreamExt};
use mojave_types::{Height, RejectCode, ShardId};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};
use utoipa::ToSchema;

use super::parameters::TimeoutMs;
use super::submission::{CallConnection, Resolution, WaitFor, submit_requests};
use crate::access::CallerId;
use crate::error::{ApiError, Code, ErrorCode, ErrorResponses};
use crate::extract::JsonBody;
use crate::guard::STREAM_TYPE;
use crate::services::State;
use crate::text::{AccountId, Decimal, Encoded, RequestId, require_range};

pub const MAX_BATCH_SIZE: u64 = 1000;
const RESULT_CAPACITY_BYTES: usize = 4 << 10;
/// A line of a streamed response waits this long for further results, since each line costs its reader a wake-up.
const LINE_DELAY: Duration = Duration::from_millis(5);

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Submission {
    /// An encoded `SignedRequest` in hexadecimal.
    request: String,
    #[serde(default)]
    wait_for: WaitFor,
    #[serde(default)]
    timeout_ms: TimeoutMs,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BatchSubmission {
    /// Encoded `SignedRequest`s in hexadecimal. They are independent, and are executed in no particular order.
    #[schema(min_items = 1, max_items = 1000)]
    requests: Vec<String>,
    #[serde(default)]
    wait_for: WaitFor,
    #[serde(default)]
    timeout_ms: TimeoutMs,
}

#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Status {
    Saved,
    Settled,
    Rejected,
}

/// The state of a request after a hop.
#[derive(Serialize, ToSchema)]
pub struct RequestState {
    status: Status,
    /// Why the status is `rejected`.
    rejection: Option<ErrorCode>,
}

impl RequestState {
    pub fn from_rejection(code: Option<RejectCode>) -> Self {
        Self { status: Status::Rejected, rejection: code.map(ErrorCode::Rejection) }
    }
}

impl From<mojave_types::Status> for RequestState {
    fn from(status: mojave_types::Status) -> Self {
        match status {
            mojave_types::Status::Saved => Self { status: Status::Saved, rejection: None },
            mojave_types::Status::Settled => Self { status: Status::Settled, rejection: None },
            mojave_types::Status::Rejected(code) => Self::from_rejection(Some(code)),
        }
    }
}

/// A certified entry, which the gateway has verified.
#[derive(Serialize, ToSchema)]
struct Outcome {
    sender: AccountId,
    request_id: RequestId,
    #[serde(flatten)]
    state: RequestState,
    /// The seats of a purchase: delivered if the status is `settled`, and allocated if it is `saved`. A settled cart has
    /// those of all legs, in their order.
    seats: Vec<u32>,
    /// The leg that has caused the rejection of a cart.
    #[serde(skip_serializing_if = "Option::is_none")]
    leg_index: Option<u8>,
    /// What a settled debit has taken. A record from before protocol 6 lacks it.
    #[serde(skip_serializing_if = "Option::is_none")]
    debited_amount: Option<Decimal>,
    /// The index in `certificates`. That certificate followed by `proven_entry` is an encoded `OutcomeProof`.
    certificate_index: usize,
    proven_entry: Encoded,
}

/// A rejection has both `outcome` and `error`. So have a timeout after `saved`, and `id_conflict`, whose outcome is that of the
/// other body.
#[derive(Serialize, ToSchema)]
struct RequestResult {
    #[serde(skip_serializing_if = "Option::is_none")]
    outcome: Option<Outcome>,
    /// Only with the error `reference_released`: the rejection of this request as `duplicate_reference`.
    #[serde(skip_serializing_if = "Option::is_none")]
    duplicate_outcome: Option<Outcome>,
    /// The final outcome of the request that a duplicate's entry names: `settled` with `duplicate_reference`, and
    /// `rejected` with `reference_released`. It is absent before protocol 6, and once that request's record has expired.
    #[serde(skip_serializing_if = "Option::is_none")]
    claimant_outcome: Option<Outcome>,
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<ApiError>,
}

#[derive(Serialize, ToSchema)]
struct SubmissionResult {
    #[serde(flatten)]
    result: RequestResult,
    certificates: Vec<Encoded>,
}

#[derive(Serialize, ToSchema)]
pub struct BatchResult {
    /// In the order of `requests`, or in a line of a stream, of `indexes`.
    results: Vec<RequestResult>,
    /// Only in a line of a stream: the index in `requests` of each result.
    #[serde(skip_serializing_if = "Option::is_none")]
    indexes: Option<Vec<usize>>,
    /// One per block, however many results it proves.
    certificates: Vec<Encoded>,
}

#[derive(Default)]
struct CertificateTable {
    indexes: HashMap<(ShardId, Height), usize>,
    certificates: Vec<Encoded>,
}

impl CertificateTable {
    fn convert_outcome(&mut self, outcome: &mojave_client::Outcome) -> Outcome {
        let (header, entry) = (outcome.header(), outcome.entry());
        let certificate_index = *self.indexes.entry((header.shard, header.height)).or_insert_with(|| {
            self.certificates.push(Encoded::new(&**outcome.certificate()));
            self.certificates.len() - 1
        });
        Outcome {
            sender: AccountId(entry.key.account),
            request_id: RequestId(entry.key.id),
            state: entry.status.into(),
            seats: entry.get_seats().to_vec(),
            leg_index: entry.get_rejected_leg_index(),
            debited_amount: entry.get_debited_amount().map(Decimal::from),
            certificate_index,
            proven_entry: Encoded::new(&outcome.to_proven_entry()),
        }
    }
}

impl BatchResult {
    fn new(resolutions: Vec<(usize, Resolution)>, is_line: bool) -> Self {
        let indexes = is_line.then(|| resolutions.iter().map(|(index, _)| *index).collect());
        let mut table = CertificateTable::default();
        let results = resolutions.into_iter().map(|(_, Resolution { outcome, claimant_outcome, error })| {
            let mut outcome = outcome.map(|outcome| table.convert_outcome(&outcome));
            // A released SDK would report the code in `outcome`, which its caller takes as a success.
            let released_code = ErrorCode::Gateway(Code::ReferenceReleased);
            let duplicate_outcome =
                outcome.take_if(|_| error.as_ref().map(ApiError::get_code) == Some(released_code));
            let claimant_outcome = claimant_outcome.map(|outcome| table.convert_outcome(&outcome));
            RequestResult { outcome, duplicate_outcome, claimant_outcome, error }
        });
        Self { results: results.collect(), indexes, certificates: table.certificates }
    }
}

async fn collect_results(resolutions: impl Stream<Item = (usize, Resolution)>) -> BatchResult {
    let mut resolutions: Vec<_> = resolutions.collect().await;
    resolutions.sort_unstable_by_key(|(index, _)| *index);
    BatchResult::new(resolutions, false)
}

/// Sends results as they arrive, so that a slow request delays no other one of its batch.
fn stream_results(resolutions: impl Stream<Item = (usize, Resolution)> + Send + Unpin + 'static) -> Response {
    let lines = futures_util::stream::unfold(resolutions.fuse(), async |mut resolutions| {
        let mut ready = vec![resolutions.next().await?];
        let deadline = Instant::now() + LINE_DELAY;
        while let Ok(Some(resolution)) = timeout_at(deadline, resolutions.next()).await {
            ready.push(resolution);
        }
        Some((serde_json::to_vec(&BatchResult::new(ready, true)), resolutions))
    });
    // The second header turns off nginx's buffering.
    ([("content-type", STREAM_TYPE), ("x-accel-buffering", "no")], Body::from_stream(lines)).into_response()
}

/// Submit a request
///
/// Sending the same bytes again is always safe: the ledger executes them at most once.
#[utoipa::path(post, path = "/v1/requests", tag = "requests", request_body = Submission, responses(
    (status = OK, description = "Saved, allocated or settled, as `wait_for` asked", body = SubmissionResult),
    (status = UNPROCESSABLE_ENTITY, description = "Rejected, with a proof", body = SubmissionResult),
    ErrorResponses,
))]
pub async fn submit_request(
    services: State,
    Extension(caller): Extension<CallerId>,
    connection: CallConnection,
    JsonBody(submission): JsonBody<Submission>,
) -> Response {
    let Submission { request, wait_for, timeout_ms } = submission;
    let timeout = Duration::from_millis(timeout_ms.0);
    let resolutions = submit_requests(&services, caller, connection, vec![request], wait_for, timeout);
    let BatchResult { mut results, certificates, .. } = collect_results(resolutions).await;
    let body = SubmissionResult { result: results.swap_remove(0), certificates };
    match &body.result.error {
        Some(error) => error.wrap_body(&body),
        None => {
            // A growing buffer would copy the certificate several times.
            let mut json = Vec::with_capacity(RESULT_CAPACITY_BYTES);
            serde_json::to_writer(&mut json, &body).expect("the result has only string keys");
            ([(header::CONTENT_TYPE, HeaderValue::from_static("application/json"))], json).into_response()
        }
    }
}

/// Submit up to 1,000 requests
///
/// The response has status 200 and one result per request, whatever their outcomes are. With
/// `Accept: application/x-ndjson`, it is a stream of such objects, one per line, which has each result as it arrives.
#[utoipa::path(post, path = "/v1/batches", tag = "requests", request_body = BatchSubmission, responses(
    (status = OK, description = "One result per request", body = BatchResult),
    ErrorResponses,
))]
pub async fn submit_batch(
    services: State,
    Extension(caller): Extension<CallerId>,
    connection: CallConnection,
    headers: HeaderMap,
    JsonBody(batch): JsonBody<BatchSubmission>,
) -> Result<Response, ApiError> {
    require_range(batch.requests.len() as u64, 1, MAX_BATCH_SIZE)
        .map_err(|error| ApiError::new(Code::InvalidParameter, format!("the length of requests {error}")))?;
    let timeout = Duration::from_millis(batch.timeout_ms.0);
    let resolutions = submit_requests(&services, caller, connection, batch.requests, batch.wait_for, timeout);
    let accepted_types = headers.get(header::ACCEPT).and_then(|value| value.to_str().ok());
    if accepted_types.is_some_and(|types| types.contains(STREAM_TYPE)) {
        return Ok(stream_results(resolutions));
    }
    Ok(Json(collect_results(resolutions).await).into_response())
}
