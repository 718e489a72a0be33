//! Reads the governance, submits proposals, and lets a process follow them.

use std::collections::BTreeSet;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use mojave_types::{
    AccountId, Answer, CONTROL_SHARD, ClientMessage, GovernanceView, Height, ProposalRejection,
    ProtocolVersion, Query, Refusal, SignedProposal, ValidatorId, ValidatorStatus, encode,
};

use crate::{Client, ClientError, Pending, ReadResult};

const RESEND_INTERVAL: Duration = Duration::from_millis(200);
const FOLLOW_INTERVAL: Duration = Duration::from_secs(1);
const MIN_FALLBACK_DELAY: Duration = Duration::from_millis(500);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Debug, thiserror::Error)]
pub enum ProposalError {
    #[error("the proposal is refused, and nothing has changed: {0}")]
    Refused(ProposalRejection),
    #[error("proposals need protocol 5; see `mojave protocol show`")]
    Unsupported,
    #[error("the proposal was not applied within the timeout, but may still be; submit it again")]
    Timeout,
    #[error(transparent)]
    Client(#[from] ClientError),
}

/// The message has the reason, so it is not the source too.
impl From<ProposalRejection> for ProposalError {
    fn from(rejection: ProposalRejection) -> Self {
        Self::Refused(rejection)
    }
}

/// The reads of the governance that need no quorum of the control shard.
struct FallbackReads {
    statuses: Vec<Pending<ValidatorStatus>>,
    reads: Vec<Pending<ReadResult>>,
    /// The heights of the control shard that `reads` has had.
    heights: BTreeSet<Height>,
    has_answer: bool,
}

impl FallbackReads {
    fn start(client: &Client) -> Self {
        let network = client.with_known_governance().network().clone();
        let get_status = |index| client.get_validator_status(ValidatorId { shard: CONTROL_SHARD, index });
        let other_shards = network.live_shards().filter(|shard| *shard != CONTROL_SHARD);
        Self {
            statuses: network.committee_size.members().iter().map(get_status).collect(),
            reads: other_shards.map(|shard| client.read_shard(shard, Query::GOVERNANCE)).collect(),
            heights: BTreeSet::new(),
            has_answer: false,
        }
    }

    fn poll_replies(&mut self, client: &Client) {
        self.statuses.retain_mut(|status| {
            let Some(result) = status.try_take() else { return true };
            let height = result.ok().map(|status| status.executed_height);
            let new_height = height.filter(|height| self.heights.insert(*height));
            self.reads
                .extend(new_height.map(|height| client.read_at(CONTROL_SHARD, height, Query::GOVERNANCE)));
            false
        });
        self.reads.retain_mut(|read| {
            let Some(result) = read.try_take() else { return true };
            result.iter().for_each(|read| client.adopt_governance(read));
            self.has_answer |= result.is_ok();
            false
        });
    }
}

impl Client {
    /// Reads the governance from the control shard, and makes it known to everything that shares the client's `Network`.
    /// Returns `None` if the validators run a release without proposals.
    pub fn fetch_governance(&self) -> Result<Option<GovernanceView>, ClientError> {
        let extract = |answer| if let Answer::Governance(view) = answer { Some(*view) } else { None };
        match self.read_with(Query::GOVERNANCE, extract).wait() {
            Ok(view) => Ok(Some(view)),
            Err(ClientError::Refused(Refusal::Malformed)) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Makes the answer of `read`, a quorum read of the governance, known to everything that shares the `Network`.
    pub fn adopt_governance(&self, read: &ReadResult) {
        let Answer::Governance(view) = &read.answer else { return };
        self.network().observe_governance(&Arc::new(view.governance.clone()));
        if read.shard == CONTROL_SHARD {
            self.network().observe_governance_height(read.height);
        }
    }

    /// Like [`Self::fetch_governance`], for a caller that can go on without the newest one after `max_wait`.
    ///
    /// While the control shard is silent, it takes the governance of the other shards, and that on which f+1 validators
    /// of the control shard agree. Those may be old, but the ledger has decided them.
    ///
    /// Returns whether any shard has answered, also if its release has no governance.
    pub fn wait_for_governance(&self, max_wait: Duration) -> bool {
        let (started_at, mut newest_read) = (Instant::now(), self.read(Query::GOVERNANCE));
        let fallback_delay = MIN_FALLBACK_DELAY.max(Duration::from_micros(self.get_max_round_trip()) * 4);
        let mut fallback = None;
        while started_at.elapsed() < max_wait {
            match newest_read.try_take() {
                Some(Ok(read)) => {
                    self.adopt_governance(&read);
                    return true;
                }
                Some(Err(ClientError::Refused(Refusal::Malformed))) => return true,
                Some(Err(_)) => break,
                None => {}
            }
            if started_at.elapsed() >= fallback_delay {
                fallback.get_or_insert_with(|| FallbackReads::start(self)).poll_replies(self);
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        fallback.is_some_and(|fallback| fallback.has_answer)
    }

    /// Returns the protocol that is active on the shard of `account`. It needs another shard only if the validators run a
    /// release without proposals.
    pub fn fetch_protocol_version(&self, account: AccountId) -> Result<ProtocolVersion, ClientError> {
        if self.network().genesis.protocol_version == ProtocolVersion::LATEST {
            return Ok(ProtocolVersion::LATEST);
        }
        let shard = self.read(Query::Account(account)).wait()?.shard;
        match self.read_shard(shard, Query::GOVERNANCE).wait().map(|read| read.answer) {
            Ok(Answer::Governance(view)) => Ok(view.next_shard.protocol_version),
            Ok(_) | Err(ClientError::Refused(Refusal::Malformed)) => {
                Ok(self.get_control_view().wait()?.system_config.protocol_version)
            }
            Err(error) => Err(error),
        }
    }

    /// Like [`Self::fetch_governance`], but fails unless the active protocol has proposals.
    pub fn require_governance(&self) -> Result<GovernanceView, ProposalError> {
        let protocol = self.get_control_view().wait()?.system_config.protocol_version.find_config();
        let view = self.fetch_governance()?;
        view.filter(|_| protocol.is_none_or(|protocol| protocol.has_proposals))
            .ok_or(ProposalError::Unsupported)
    }

    /// Sends `signed` until the control shard has applied it, which it may have done before. Returns the state after it.
    pub fn submit_proposal(&self, signed: &SignedProposal) -> Result<GovernanceView, ProposalError> {
        let (started_at, mut view) = (Instant::now(), self.require_governance()?);
        let frame = encode(&ClientMessage::SubmitProposal(Box::new(signed.clone())));
        while !view.governance.has_applied(&signed.proposal) {
            view.check_proposal(self.network(), signed)?;
            if let Some(key) = signed.find_invalid_approval() {
                let reason = format!("the signature of key {key} does not match the proposal");
                return Err(ProposalRejection::Invalid(reason).into());
            } else if started_at.elapsed() > Duration::from_micros(self.get_timeout()) {
                return Err(ProposalError::Timeout);
            }
            self.connection.broadcast_frame(CONTROL_SHARD, frame.clone());
            std::thread::sleep(RESEND_INTERVAL);
            view = self.fetch_governance()?.ok_or(ProposalError::Unsupported)?;
        }
        Ok(view)
    }
}

/// Keeps the governance that a process knows up to date, on a thread and a client of its own. Dropping it stops the thread.
pub struct GovernanceFollower {
    _stop_sender: mpsc::Sender<()>,
}

impl GovernanceFollower {
    /// Waits up to `max_wait` for the first answer.
    pub fn start(client: Client, max_wait: Duration) -> std::io::Result<Self> {
        client.wait_for_governance(max_wait);
        let (stop_sender, stop_receiver) = mpsc::channel();
        std::thread::Builder::new().name("governance".to_owned()).spawn(move || {
            loop {
                // The service itself reports an outage.
                client.wait_for_governance(Duration::from_micros(client.get_timeout()));
                if stop_receiver.recv_timeout(FOLLOW_INTERVAL) != Err(mpsc::RecvTimeoutError::Timeout) {
                    return;
                }
            }
        })?;
        Ok(Self { _stop_sender: stop_sender })
    }
}
