//! The validators' unverifiable reports on themselves.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use mojave_client::{Client, ClientError};
use mojave_types::{CommitteeSize, ShardId, ValidatorId, ValidatorStatus};

use crate::logging::print_notice;

const POLL_INTERVAL: Duration = Duration::from_millis(2);
/// A connection that fails later than this may have hit a handshake timeout, which grows for the next one.
const MAX_REFUSAL_DELAY: Duration = Duration::from_secs(5);
const NOTICE_DELAY: Duration = Duration::from_secs(10);

/// One report per member, or `None` if it did not answer.
pub struct CommitteeReports(pub Vec<(ValidatorId, Option<ValidatorStatus>)>);

impl CommitteeReports {
    /// Asks all validators at once. The result is indexed by shard.
    ///
    /// A status call's deadline follows only the round trips measured so far, which may be those of nearer validators. So if
    /// timeouts leave a committee without a quorum of answers, it asks again, up to the client's timeout.
    pub fn fetch_all(client: &Client) -> Vec<Self> {
        Self::fetch_all_within(client, Duration::MAX)
    }

    /// Like [`Self::fetch_all`], but does not ask again after `max_wait`.
    pub fn fetch_all_within(client: &Client, max_wait: Duration) -> Vec<Self> {
        let started_at = Instant::now();
        let awaits_quorum = |replies: &StatusReplies| {
            replies.iter().filter(|(_, reply)| reply.is_ok()).count()
                < client.network().committee_size.quorum()
                && replies.iter().any(|(_, reply)| matches!(reply, Err(ClientError::Timeout { .. })))
        };
        let handover_counts = client.network().count_handovers();
        let mut replies = fetch_statuses(client);
        // Validators send the handovers before their replies, so the first requests may have gone to former members.
        if client.network().count_handovers() != handover_counts {
            replies = fetch_statuses(client);
        }
        while replies.iter().any(awaits_quorum)
            && started_at.elapsed() < Duration::from_micros(client.get_timeout()).min(max_wait)
        {
            replies = fetch_statuses(client);
        }
        let build_reports =
            |replies: StatusReplies| Self(replies.into_iter().map(|(id, reply)| (id, reply.ok())).collect());
        replies.into_iter().map(build_reports).collect()
    }

    pub fn list_statuses(&self) -> impl Iterator<Item = &ValidatorStatus> {
        self.0.iter().filter_map(|(_, status)| status.as_ref())
    }

    pub fn count_ready(&self) -> usize {
        self.list_statuses().filter(|status| status.is_ready).count()
    }

    /// Unlike [`Self::has_quorum`], it counts validators that are not ready.
    pub fn has_answering_quorum(&self) -> bool {
        !self.0.is_empty() && self.list_statuses().count() >= CommitteeSize(self.0.len()).quorum()
    }

    pub fn has_quorum(&self) -> bool {
        !self.0.is_empty() && self.count_ready() >= CommitteeSize(self.0.len()).quorum()
    }

    /// Returns the (f+1)-th largest value, which an honest validator has reached.
    pub fn find_confirmed<T: Ord + Default>(&self, get_value: fn(&ValidatorStatus) -> T) -> T {
        let mut values: Vec<T> = self.list_statuses().map(get_value).collect();
        values.sort_unstable();
        values.into_iter().rev().take(CommitteeSize(self.0.len()).weak_quorum()).min().unwrap_or_default()
    }
}

type StatusReplies = Vec<(ValidatorId, Result<ValidatorStatus, ClientError>)>;

/// Asks every validator once. The result is indexed by shard.
fn fetch_statuses(client: &Client) -> Vec<StatusReplies> {
    let network = client.network();
    let pending: Vec<_> = network.live_validators().map(|id| (id, client.get_validator_status(id))).collect();
    let mut replies = pending.into_iter().map(|(id, status)| (id, status.wait()));
    let count_members = |shard| if network.is_retired(shard) { 0 } else { network.committee_size.0 };
    network.shards().map(|shard| replies.by_ref().take(count_members(shard)).collect()).collect()
}

/// Returns as soon as one validator of `shard` answers. It fails with `Unreachable` only if all connections failed.
fn contact_committee(client: &Client, shard: ShardId) -> Result<(), ClientError> {
    let members = client.network().committee_size.members().iter();
    let mut calls: Vec<_> =
        members.map(|index| client.get_validator_status(ValidatorId { shard, index })).collect();
    let mut result = Err(ClientError::Unreachable { shard });
    while result.is_err() && !calls.is_empty() {
        std::thread::sleep(POLL_INTERVAL);
        calls.retain_mut(|call| {
            match call.try_take() {
                None => return true,
                Some(Err(ClientError::Unreachable { .. })) => {}
                Some(reply) => result = result.clone().or(reply.map(drop)),
            }
            false
        });
    }
    result
}

/// Waits for the first answer of any validator, by which time the client has measured a long round trip. It fails at
/// once if all of them refuse the connection.
pub fn wait_for_first_answer(client: &Client, timeout: Duration) -> Result<()> {
    let (started_at, mut has_given_notice) = (Instant::now(), false);
    loop {
        let mut is_connecting = false;
        for shard in client.network().shards() {
            match contact_committee(client, shard) {
                Ok(()) => return Ok(()),
                Err(ClientError::Unreachable { .. }) => {}
                Err(ClientError::Timeout { .. }) => is_connecting = true,
                Err(error) => bail!(error),
            }
        }
        let cause = client.get_connection_error().map(|cause| format!(" ({cause})")).unwrap_or_default();
        ensure!(
            is_connecting || started_at.elapsed() >= MAX_REFUSAL_DELAY,
            "no validator is reachable; is the network running?{cause}"
        );
        ensure!(
            started_at.elapsed() < timeout,
            "no answer from any validator within {} s; nothing was sent{cause}",
            timeout.as_secs()
        );
        if started_at.elapsed() >= NOTICE_DELAY && !std::mem::replace(&mut has_given_notice, true) {
            print_notice(format_args!(
                "no validator has answered yet{cause}; waiting up to {} s. Nothing was sent, so Ctrl-C is safe",
                timeout.as_secs()
            ));
        }
    }
}
