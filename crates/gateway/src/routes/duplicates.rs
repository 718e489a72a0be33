//! Callers take `duplicate_reference` as the success of an earlier request, so it is sent only once that has settled.

use std::time::Duration;

use mojave_client::{Client, ClientError, PollTimer, RELEASED_REFERENCE_MESSAGE};
use mojave_types::{AccountId, Reference, RejectCode};
use tokio::time::{Instant, sleep, timeout_at};

use super::submission::Resolution;
use crate::error::{ApiError, Code, ErrorCode};

struct RuntimeTimer;

impl PollTimer for RuntimeTimer {
    async fn sleep(&self, duration: Duration) -> Result<(), ClientError> {
        sleep(duration).await;
        Ok(())
    }
}

pub fn is_duplicate(resolution: &Resolution) -> bool {
    let expected_code = ErrorCode::Rejection(RejectCode::DuplicateReference);
    resolution.error.as_ref().is_some_and(|error| error.get_code() == expected_code)
}

/// Returns what the caller may be told of `duplicate`. `outage` resolves if the first request cannot finish.
pub async fn confirm_duplicate(
    client: &Client,
    duplicate: Resolution,
    claim: (AccountId, Reference),
    counterparty: Option<AccountId>,
    (deadline, outage): (Instant, impl Future<Output = ApiError>),
) -> Resolution {
    let message =
        "timeout_ms passed while the first request with this reference was in transit; resend this one";
    let error = tokio::select! {
        biased;
        result = timeout_at(deadline, client.confirm_claim(claim, counterparty, &RuntimeTimer)) => match result {
            Ok(Ok(true)) => return duplicate,
            Ok(Ok(false)) => {
                let error = ApiError::new(Code::ReferenceReleased, RELEASED_REFERENCE_MESSAGE);
                return Resolution { error: Some(error), ..duplicate };
            }
            Ok(Err(error)) => error.into(),
            Err(_) => ApiError::new(Code::Timeout, message),
        },
        error = outage => error,
    };
    Resolution { outcome: None, error: Some(error) }
}
