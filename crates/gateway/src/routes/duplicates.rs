//! Callers take `duplicate_reference` as the success of an earlier request, so it is sent only once that has settled.
//!
//! From protocol 6, the duplicate's entry names that request, so its proof shows a caller which result is true.

use std::time::Duration;

use mojave_client::{Client, ClientError, PollTimer, RELEASED_REFERENCE_MESSAGE};
use mojave_types::{Claimant, ProtocolVersion, Refusal, RejectCode, Request, RequestKey, Status};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout_at};

use super::submission::Resolution;
use crate::error::{ApiError, Code, ErrorCode};

const SENDER_GROUP_COUNT: usize = 16;
const MAX_CONFIRMATIONS_PER_GROUP: usize = 64;

/// Bounds the duplicates whose claims are being read, which have left the admission's windows. Others wait for a slot, and
/// only behind the senders of their own group.
pub struct ConfirmationSlots([Semaphore; SENDER_GROUP_COUNT]);

impl Default for ConfirmationSlots {
    fn default() -> Self {
        Self(std::array::from_fn(|_| Semaphore::new(MAX_CONFIRMATIONS_PER_GROUP)))
    }
}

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

/// Returns what the caller may be told of `duplicate`, the result of `request`. `outage` resolves if the first request cannot finish.
pub async fn confirm_duplicate(
    (client, slots): (&Client, &ConfirmationSlots),
    duplicate: Resolution,
    request: &Request,
    version: ProtocolVersion,
    (deadline, outage): (Instant, impl Future<Output = ApiError>),
) -> Resolution {
    let message =
        "timeout_ms passed while the first request with this reference was in transit; resend this one";
    let confirm_claim = async {
        let _slot = slots.0[request.key.account.bucket().index() % SENDER_GROUP_COUNT].acquire().await;
        let claimant = duplicate.outcome.as_ref().and_then(|outcome| outcome.entry().get_claimant());
        if let Some(Claimant { request_id: id, is_expired: false }) = claimant {
            match client.prove(RequestKey { id, ..request.key }).await {
                Ok(outcome) => return Ok((outcome.status() == Status::Settled, Some(Box::new(outcome)))),
                Err(ClientError::Refused(Refusal::OutcomeUnknown)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok((client.confirm_claim(request, version, &RuntimeTimer).await?, None))
    };
    let error = tokio::select! {
        biased;
        result = timeout_at(deadline, confirm_claim) => match result {
            Ok(Ok((true, claimant_outcome))) => return Resolution { claimant_outcome, ..duplicate },
            Ok(Ok((false, claimant_outcome))) => {
                let error = ApiError::new(Code::ReferenceReleased, RELEASED_REFERENCE_MESSAGE);
                return Resolution { error: Some(error), claimant_outcome, ..duplicate };
            }
            Ok(Err(error)) => error.into(),
            Err(_) => ApiError::new(Code::Timeout, message),
        },
        error = outage => error,
    };
    Resolution { error: Some(error), ..Resolution::default() }
}
