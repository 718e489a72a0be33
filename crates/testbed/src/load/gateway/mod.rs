//! Submits requests through gateways, as a backend does: one HTTP/2 call each, resent to any gateway until it is final.

mod connection;
mod pool;
mod verification;

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use mojave_checker::RequestTag;
use mojave_client::ClientCounters;
use mojave_types::{Micros, Network, OutcomeProof, SignedRequest, encode};

pub use self::pool::{ConnectionPool, GatewayEndpoints};
use self::verification::{ResponseVerifier, Verdict};
use super::CLIENT_TIMEOUT;

const MAX_BATCH_SIZE: usize = 1000;
/// Untracked requests are collected for this long.
const BATCH_INTERVAL: Micros = 20_000;
/// The `timeout_ms` of a batch whose results nobody reads. Its requests stay in the gateway.
const BATCH_TIMEOUT_MS: u64 = 1000;

struct Submission<T> {
    body: Bytes,
    tag: RequestTag,
    started_at: Micros,
    /// Why the last attempt failed.
    last_error: Option<String>,
    payload: T,
}

/// The end of a submission.
pub struct Completion<T> {
    pub payload: T,
    /// From the submission to its first attempt.
    pub queue_time: Micros,
    pub result: Result<Box<OutcomeProof>, String>,
}

/// `T` is the caller's state of one submission.
pub struct GatewayClient<T> {
    /// A call without a submission is sent once, and its response is ignored. The time is that of the first attempt.
    pool: ConnectionPool<Option<(Submission<T>, Micros)>>,
    verifier: ResponseVerifier,
    /// The submissions that wait for a gateway.
    waiting: VecDeque<(Submission<T>, Option<Micros>)>,
    /// Keyed by the time to resend and a unique number.
    delayed: BTreeMap<(Micros, u64), (Submission<T>, Micros)>,
    /// Hexadecimal requests that are sent once, in batches.
    untracked: Vec<String>,
    batched_at: Micros,
    pub submission_count: usize,
    /// The untracked requests that were dropped for lack of a gateway.
    pub dropped_count: u64,
    pub counters: ClientCounters,
}

impl<T> GatewayClient<T> {
    pub fn new(network: Arc<Network>, endpoints: &GatewayEndpoints) -> io::Result<Self> {
        Ok(Self {
            pool: ConnectionPool::new(endpoints)?,
            verifier: ResponseVerifier::new(network),
            waiting: VecDeque::new(),
            delayed: BTreeMap::new(),
            untracked: Vec::new(),
            batched_at: 0,
            submission_count: 0,
            dropped_count: 0,
            counters: ClientCounters::default(),
        })
    }

    pub fn submit(&mut self, request: &SignedRequest, tag: RequestTag, payload: T, now: Micros) {
        let body = format!(r#"{{"request":"{}"}}"#, const_hex::encode(encode(request))).into();
        self.submission_count += 1;
        self.waiting.push_back((Submission { body, tag, started_at: now, last_error: None, payload }, None));
    }

    /// Sends `bytes` in place of an encoded request with the next batch, and ignores the result.
    pub fn send_once(&mut self, bytes: &[u8]) {
        self.untracked.push(const_hex::encode(bytes));
    }

    /// Sends what is due, and returns the submissions that have ended. It does not wait.
    pub fn poll(&mut self, now: Micros) -> Vec<Completion<T>> {
        let mut completions = Vec::new();
        for (call, response) in self.pool.poll(now) {
            if let Some((submission, sent_at)) = call {
                let body = response.map(http::Response::into_body);
                completions.extend(self.handle_response(submission, sent_at, body, now));
            }
        }
        if now - self.batched_at >= BATCH_INTERVAL {
            self.batched_at = now;
            self.send_untracked(now);
        }
        while let Some(entry) = self.delayed.first_entry().filter(|entry| entry.key().0 <= now) {
            let (submission, sent_at) = entry.remove();
            self.waiting.push_front((submission, Some(sent_at)));
        }
        while let Some((submission, sent_at)) = self.waiting.pop_front() {
            if now - submission.started_at > CLIENT_TIMEOUT {
                let reason = format!(
                    "timeout after {}",
                    submission.last_error.as_deref().unwrap_or("no available gateway")
                );
                completions.push(complete(submission, sent_at.unwrap_or(now), Err(reason)));
                continue;
            }
            let Some(gateway_index) = self.pool.choose_gateway(now) else {
                self.waiting.push_front((submission, sent_at));
                break;
            };
            let (body, call) = (submission.body.clone(), Some((submission, sent_at.unwrap_or(now))));
            self.pool.post(gateway_index, "/v1/requests", body, call);
        }
        self.pool.flush();
        self.submission_count -= completions.len();
        completions
    }

    fn send_untracked(&mut self, now: Micros) {
        for batch in std::mem::take(&mut self.untracked).chunks(MAX_BATCH_SIZE) {
            let Some(gateway_index) = self.pool.choose_gateway(now) else {
                self.dropped_count += batch.len() as u64;
                continue;
            };
            let body =
                format!(r#"{{"requests":["{}"],"timeout_ms":{BATCH_TIMEOUT_MS}}}"#, batch.join(r#"",""#));
            self.pool.post(gateway_index, "/v1/batches", body.into(), None);
        }
    }

    /// `body` is `None` if the connection failed.
    fn handle_response(
        &mut self,
        mut submission: Submission<T>,
        sent_at: Micros,
        body: Option<Vec<u8>>,
        now: Micros,
    ) -> Option<Completion<T>> {
        let RequestTag { key, digest } = submission.tag;
        let (error, delay) = match body.map(|body| self.verifier.judge_response(&body, key, digest)) {
            Some(Verdict::Proven(proof)) => return Some(complete(submission, sent_at, Ok(proof))),
            Some(Verdict::Failed(code)) => return Some(complete(submission, sent_at, Err(code))),
            Some(Verdict::Retry { code, delay }) => {
                self.counters.refusals += 1;
                (code, delay)
            }
            Some(Verdict::Invalid) => {
                self.counters.invalid_replies += 1;
                ("an invalid response".to_owned(), 0)
            }
            None => {
                self.counters.resends += 1;
                ("a failed connection".to_owned(), 0)
            }
        };
        submission.last_error = Some(error);
        let ClientCounters { refusals, invalid_replies, resends, .. } = self.counters;
        let due_at = now + delay.min(CLIENT_TIMEOUT);
        self.delayed.insert((due_at, refusals + invalid_replies + resends), (submission, sent_at));
        None
    }
}

fn complete<T>(
    submission: Submission<T>,
    sent_at: Micros,
    result: Result<Box<OutcomeProof>, String>,
) -> Completion<T> {
    Completion { payload: submission.payload, queue_time: sent_at - submission.started_at, result }
}
