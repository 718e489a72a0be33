//! The signed requests of one call, from their start to their results.

use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, Stream};
use mojave_client::{Client, ClientError, Outcome, Pending};
use mojave_types::{SignedRequest, Status};
use serde::Deserialize;
use tokio::time::{Instant, timeout_at};
use utoipa::ToSchema;

use crate::error::{ApiError, Code};
use crate::text::decode_hex;

/// `saved`: committed and irreversible on the sender's shard. `settled`: every hop is committed.
#[derive(Clone, Copy, Default, PartialEq, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum WaitFor {
    Saved,
    #[default]
    Settled,
}

/// At least one field is present.
pub struct Resolution {
    pub outcome: Option<Outcome>,
    pub error: Option<ApiError>,
}

/// The first and the final outcome of a request in progress.
struct Call {
    first: Pending<Outcome>,
    last: Pending<Outcome>,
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

    async fn finish(mut self, wait_for: WaitFor, deadline: Instant) -> Resolution {
        let awaited = if wait_for == WaitFor::Saved { &mut self.first } else { &mut self.last };
        let error = match timeout_at(deadline, awaited).await {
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

/// Starts the hexadecimal `requests`, and yields each one's index and result as it ends. Dropping it cancels the rest.
pub fn submit_requests(
    client: &Client,
    requests: Vec<String>,
    wait_for: WaitFor,
    timeout: Duration,
) -> impl Stream<Item = (usize, Resolution)> + Unpin + use<> {
    let deadline = Instant::now() + timeout;
    let calls = requests.into_iter().enumerate().map(|(index, text)| {
        let call = Call::start(client, &text);
        let finish = async move {
            match call {
                Ok(call) => call.finish(wait_for, deadline).await,
                Err(error) => Resolution { outcome: None, error: Some(error) },
            }
        };
        finish.map(move |resolution| (index, resolution))
    });
    calls.collect::<FuturesUnordered<_>>()
}
