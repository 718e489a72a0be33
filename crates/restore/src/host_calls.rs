//! The plan's calls to the hosts. No timeout ends a call while its host is connected, and a late reply counts.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use mojave_network::{CallClient, Endpoint, EndpointConfig, Identity, Limits};
use mojave_types::{ClientCredential, Network, ValidatorId};

use crate::progress::{RestoreProgress, lock};
use crate::protocol::{HostReply, HostRequest, SUMMARY_CALL_ID, decode_reply, encode_frame};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const SUMMARY_TIMEOUT: Duration = Duration::from_secs(5);
/// A request is repeated after this time, which then doubles. A survivor may have to hash its checkpoint before it answers.
const RESEND_TIMEOUT: Duration = Duration::from_secs(60);
/// A host has ended if no connection succeeds within this time, plus that of the round trips of a handshake.
const RECONNECT_TIMEOUT: Duration = Duration::from_secs(60);
const HANDSHAKE_ROUND_TRIP_COUNT: u32 = 4;

pub struct HostCalls<'a> {
    client: CallClient<u64, HostReply>,
    progress: &'a RestoreProgress,
    next_call_id: AtomicU64,
    /// The longest wait for a reply so far, which bounds the round trip.
    max_latency: Mutex<Duration>,
}

impl<'a> HostCalls<'a> {
    pub fn connect(
        network: &Arc<Network>,
        credential: &ClientCredential,
        progress: &'a RestoreProgress,
    ) -> Result<Self> {
        let endpoint = Endpoint::new(EndpointConfig {
            network: network.clone(),
            identity: Identity::Client(Some(credential.clone())),
            listener: None,
            emulation: None,
            limits: Limits::default(),
        })?;
        let client = CallClient::start(endpoint, 0, decode_reply)?;
        Ok(Self {
            client,
            progress,
            next_call_id: (SUMMARY_CALL_ID + 1).into(),
            max_latency: Mutex::default(),
        })
    }

    /// Asks the hosts of `ids` for their summaries. A reply that comes after [`SUMMARY_TIMEOUT`] counts for the next call.
    pub fn poll_summaries(&self, ids: &[ValidatorId]) -> Vec<(ValidatorId, HostReply)> {
        let frame = encode_frame(SUMMARY_CALL_ID, &HostRequest::GetSummary);
        self.client
            .call_all(ids.iter().map(|id| (*id, SUMMARY_CALL_ID, frame.clone())), SUMMARY_TIMEOUT)
            .collect()
    }

    pub fn list_foreign_validators(&self) -> BTreeSet<ValidatorId> {
        self.client.list_foreign_validators()
    }

    /// Sends `request` once. Returns `None` after `timeout`, or as soon as there is no connection.
    fn send_request(
        &self,
        id: ValidatorId,
        (call_id, request): (u64, &HostRequest),
        timeout: Duration,
    ) -> Result<Option<HostReply>> {
        let ((sender, replies), sent_at) = (mpsc::channel(), Instant::now());
        self.client.send_calls([(id, call_id, encode_frame(call_id, request))], timeout, &sender);
        drop(sender);
        loop {
            self.progress.require_active()?;
            match replies.recv_timeout(POLL_INTERVAL) {
                Ok((_, reply)) => {
                    let mut max_latency = lock(&self.max_latency);
                    *max_latency = sent_at.elapsed().max(*max_latency);
                    return Ok(Some(reply));
                }
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return Ok(None),
            }
        }
    }

    /// Repeats `request`, which must be idempotent, until the host of `id` replies or has ended.
    pub fn call_host(&self, id: ValidatorId, request: &HostRequest) -> Result<HostReply> {
        let call_id = self.next_call_id.fetch_add(1, Ordering::Relaxed);
        let (mut timeout, mut disconnected_at) = (RESEND_TIMEOUT, None);
        loop {
            let sent_at = Instant::now();
            if let Some(reply) = self.send_request(id, (call_id, request), timeout)? {
                return Ok(reply);
            }
            if sent_at.elapsed() >= timeout {
                (timeout, disconnected_at) = (timeout * 2, None);
                let stage = format!("Waiting for the host of validator {id}; --exclude plans without it");
                self.progress.set_stage(stage)?;
                continue;
            }
            let limit = RECONNECT_TIMEOUT + *lock(&self.max_latency) * HANDSHAKE_ROUND_TRIP_COUNT;
            ensure!(
                disconnected_at.get_or_insert_with(Instant::now).elapsed() < limit,
                "the host of validator {id} has stopped answering; --exclude plans without it"
            );
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// Sends `request` once, and returns when its host has replied or closed the connection.
    pub fn notify_host(&self, id: ValidatorId, request: &HostRequest) {
        let call_id = self.next_call_id.fetch_add(1, Ordering::Relaxed);
        _ = self.send_request(id, (call_id, request), RESEND_TIMEOUT);
    }
}
