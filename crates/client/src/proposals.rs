//! Reads the governance, submits proposals, and lets a process follow them.

use std::sync::mpsc;
use std::time::{Duration, Instant};

use mojave_types::{
    Answer, CONTROL_SHARD, ClientMessage, GovernanceView, ProposalRejection, Query, Refusal, SignedProposal,
    encode,
};

use crate::{Client, ClientError};

const RESEND_INTERVAL: Duration = Duration::from_millis(200);
const FOLLOW_INTERVAL: Duration = Duration::from_secs(1);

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

    /// Like [`Self::fetch_governance`], for a caller that can go on without it after `max_wait`.
    pub fn wait_for_governance(&self, max_wait: Duration) {
        let (started_at, mut read) = (Instant::now(), self.read(Query::GOVERNANCE));
        while read.try_take().is_none() && started_at.elapsed() < max_wait {
            std::thread::sleep(Duration::from_millis(1));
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
                _ = client.fetch_governance();
                if stop_receiver.recv_timeout(FOLLOW_INTERVAL) != Err(mpsc::RecvTimeoutError::Timeout) {
                    return;
                }
            }
        })?;
        Ok(Self { _stop_sender: stop_sender })
    }
}
