//! The callers that have recently sent an invalid signature.
//!
//! Validators throttle a connection for invalid signatures, and all callers share the gateway's connections. Verifying
//! every signature here would cost more than the rest of a request, so only those of such callers are verified.

use std::collections::HashMap;
use std::sync::{PoisonError, RwLock};
use std::time::{Duration, Instant};

use crate::access::CallerId;

const RETENTION: Duration = Duration::from_secs(60);

/// The time of each one's last invalid signature.
#[derive(Default)]
pub struct Suspects(RwLock<HashMap<CallerId, Instant>>);

impl Suspects {
    pub fn insert(&self, caller: CallerId) {
        let mut times = self.0.write().unwrap_or_else(PoisonError::into_inner);
        // Just before the table would grow, which takes amortized constant time.
        if times.len() == times.capacity() {
            times.retain(|_, time| time.elapsed() < RETENTION);
            let count = times.len();
            times.reserve(count);
        }
        times.insert(caller, Instant::now());
    }

    pub fn contains(&self, caller: &CallerId) -> bool {
        let times = self.0.read().unwrap_or_else(PoisonError::into_inner);
        times.get(caller).is_some_and(|time| time.elapsed() < RETENTION)
    }
}
