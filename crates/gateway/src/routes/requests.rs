//! Submits signed requests and returns their certified outcomes.

use std::collections::HashMap;
use std::time::Duration;

use axum::Json;
use axum::response::{IntoResponse, Response};
use mojave_client::{Client, ClientError, Pending};
use mojave_types::{Height, RejectCode, ShardId, SignedRequest};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};
use utoipa::ToSchema;

use super::parameters::TimeoutMs;
use crate::error::{ApiError, Code, ErrorCode, ErrorResponses};
use crate::extract::JsonBody;
use crate::services::{ApiResult, State};
use crate::text::{AccountId, Encoded, RequestId, decode_hex, require_range};

const MAX_BATCH_SIZE: u64 = 1000;

/// `saved`: committed and irreversible on the sender's shard. `settled`: every hop is committed.
#[derive(Clone, Copy, Default, PartialEq, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum WaitFor {
    Saved,
    #[default]
    Settled,
}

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
    /// The seats of a settled purchase.
    seats: Vec<u32>,
    /// The index in `certificates`. That certificate followed by `proven_entry` is an encoded `OutcomeProof`.
    certificate_index: usize,
    proven_entry: Encoded,
}

/// A rejection has both fields. So have a timeout after `saved`, and `id_conflict`, whose outcome is that of the
/// other body.
#[derive(Serialize, ToSchema)]
struct RequestResult {
    #[serde(skip_serializing_if = "Option::is_none")]
    outcome: Option<Outcome>,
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
    /// In the order of `requests`.
    results: Vec<RequestResult>,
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
            seats: entry.seats.clone(),
            certificate_index,
            proven_entry: Encoded::new(&outcome.to_proven_entry()),
        }
    }
}

/// The first and the final outcome of a request in progress.
struct Call {
    first: Pending<mojave_client::Outcome>,
    last: Pending<mojave_client::Outcome>,
}

impl Call {
    fn start(client: &Client, text: &str) -> Result<Self, ApiError> {
        let request: SignedRequest =
            decode_hex(text).map_err(|error| ApiError::new(Code::Malformed, error))?;
        if !request.request.operation.is_well_formed() {
            return Err(ApiError::new(
                Code::Malformed,
                "seats must be 1 to 8, distinct and in ascending order",
            ));
        }
        let (first, last) = client.submit_with_saved(request);
        Ok(Self { first, last })
    }

    async fn finish(
        mut self,
        wait_for: WaitFor,
        deadline: Instant,
        table: &mut CertificateTable,
    ) -> RequestResult {
        let awaited = if wait_for == WaitFor::Saved { &mut self.first } else { &mut self.last };
        let error = match timeout_at(deadline, awaited).await {
            Ok(Ok(outcome)) => {
                let error = match outcome.status() {
                    mojave_types::Status::Rejected(code) => Some(ApiError::from_rejection(code)),
                    _ => None,
                };
                return RequestResult { outcome: Some(table.convert_outcome(&outcome)), error };
            }
            Ok(Err(ClientError::IdConflict(outcome))) => {
                let converted = table.convert_outcome(&outcome);
                return RequestResult {
                    outcome: Some(converted),
                    error: Some(ClientError::IdConflict(outcome).into()),
                };
            }
            Ok(Err(error)) => error.into(),
            Err(_) => {
                ApiError::new(Code::Timeout, "timeout_ms passed; the request may still settle, so resend it")
            }
        };
        let saved = match wait_for {
            WaitFor::Saved => None,
            WaitFor::Settled => timeout_at(Instant::now(), self.first).await.ok().and_then(Result::ok),
        };
        RequestResult { outcome: saved.map(|outcome| table.convert_outcome(&outcome)), error: Some(error) }
    }
}

async fn run_batch(client: &Client, batch: BatchSubmission) -> BatchResult {
    let deadline = Instant::now() + Duration::from_millis(batch.timeout_ms.0);
    let calls: Vec<_> = batch.requests.into_iter().map(|text| Call::start(client, &text)).collect();
    let mut table = CertificateTable::default();
    let mut results = Vec::with_capacity(calls.len());
    for call in calls {
        results.push(match call {
            Ok(call) => call.finish(batch.wait_for, deadline, &mut table).await,
            Err(error) => RequestResult { outcome: None, error: Some(error) },
        });
    }
    BatchResult { results, certificates: table.certificates }
}

/// Submit a request
///
/// Sending the same bytes again is always safe: the ledger executes them at most once.
#[utoipa::path(post, path = "/v1/requests", tag = "requests", request_body = Submission, responses(
    (status = OK, description = "Saved or settled, as `wait_for` asked", body = SubmissionResult),
    (status = UNPROCESSABLE_ENTITY, description = "Rejected, with a proof", body = SubmissionResult),
    ErrorResponses,
))]
pub async fn submit_request(services: State, JsonBody(submission): JsonBody<Submission>) -> Response {
    let Submission { request, wait_for, timeout_ms } = submission;
    let batch = BatchSubmission { requests: vec![request], wait_for, timeout_ms };
    let BatchResult { mut results, certificates } = run_batch(&services.client, batch).await;
    let body = SubmissionResult { result: results.swap_remove(0), certificates };
    match &body.result.error {
        Some(error) => error.wrap_body(&body),
        None => Json(body).into_response(),
    }
}

/// Submit up to 1,000 requests
///
/// The response has status 200 and one result per request, whatever their outcomes are.
#[utoipa::path(post, path = "/v1/batches", tag = "requests", request_body = BatchSubmission, responses(
    (status = OK, description = "One result per request", body = BatchResult),
    ErrorResponses,
))]
pub async fn submit_batch(
    services: State,
    JsonBody(batch): JsonBody<BatchSubmission>,
) -> ApiResult<BatchResult> {
    require_range(batch.requests.len() as u64, 1, MAX_BATCH_SIZE)
        .map_err(|error| ApiError::new(Code::InvalidParameter, format!("the length of requests {error}")))?;
    Ok(Json(run_batch(services.select_batch_client(), batch).await))
}
