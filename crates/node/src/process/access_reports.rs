//! Keeps the revocations of a former member current. It executes no further epoch, but still serves the blocks that it has.
//!
//! It asks the control shard's validators, and refuses each client that the reports of f+1 of them refuse. A report grants
//! nothing, so an old or forged one lets nobody in.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::PublicKey;
use mojave_network::{Endpoint, Peer};
use mojave_types::{
    AuthenticatedClient, CONTROL_SHARD, Epoch, Lane, Micros, Settings, ValidatorId, decode, encode,
};
use mojave_validator::{HandoverExchange, PeerMessage, Validator};
use serde::{Deserialize, Serialize};

use crate::files::{Access, read_json, write_json};

const REQUEST_INTERVAL: Micros = 1_000_000;
/// A report with the most revocations takes 40 KiB.
const MAX_REPORT_BYTES: usize = 1 << 20;
/// No `PeerMessage` and no term prefix starts with it, so an older release drops the frame.
const FRAME_MARKER: u8 = 0xfd;

/// What decides on a client's access at one validator of the control shard.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
struct AccessRules {
    revoked_credentials: BTreeMap<PublicKey, u64>,
    governance_version: u64,
    settings: Settings,
}

impl AccessRules {
    /// Settings from before `known_version` may lack the operator key that has issued the credential.
    fn refuses_client(&self, client: &AuthenticatedClient, known_version: u64) -> bool {
        client.check_validity(&self.revoked_credentials, 0).is_err()
            || self.governance_version > known_version && client.has_lost_authority(&self.settings)
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub(super) struct AccessReport {
    epoch: Epoch,
    rules: AccessRules,
}

impl AccessReport {
    pub fn new(validator: &Validator) -> Self {
        let (epoch, config) = validator.get_system_config();
        let governance = validator.get_config().network.get_known_governance();
        let rules = AccessRules {
            revoked_credentials: config.revoked_credentials.clone(),
            governance_version: governance.get_version(),
            settings: governance.settings.clone(),
        };
        Self { epoch, rules }
    }

    pub fn encode_frame(&self) -> Vec<u8> {
        encode(&(FRAME_MARKER, self))
    }
}

pub(super) struct AccessReports {
    path: PathBuf,
    /// The newest one of each member of the control shard, by its index.
    reports: BTreeMap<u8, AccessReport>,
    /// Whether the endpoint has the rules of `reports`.
    is_applied: bool,
    is_stored: bool,
    next_request_at: Option<Micros>,
}

impl AccessReports {
    /// Loads the stored reports, so that a restart admits no revoked client while the control shard is unreachable.
    pub fn open(data_directory: &Path) -> Self {
        let path = data_directory.join("access-reports.json");
        let reports = path.exists().then(|| read_json(&path, Access::Public)).and_then(|result| {
            result.inspect_err(|error| tracing::warn!("ignoring the stored revocations: {error:#}")).ok()
        });
        Self {
            path,
            reports: reports.unwrap_or_default(),
            is_applied: false,
            is_stored: true,
            next_request_at: None,
        }
    }

    /// Returns false if `frame` is no report.
    pub fn handle_frame(&mut self, from: ValidatorId, frame: &[u8]) -> bool {
        let Some(bytes) = frame.strip_prefix(&[FRAME_MARKER]) else { return false };
        let stored = self.reports.get(&from.index.0);
        if from.shard == CONTROL_SHARD
            && bytes.len() <= MAX_REPORT_BYTES
            && let Ok(report) = decode::<AccessReport>(bytes)
            && stored.is_none_or(|stored| stored.epoch <= report.epoch && stored.rules != report.rules)
        {
            self.reports.insert(from.index.0, report);
            (self.is_applied, self.is_stored) = (false, false);
        }
        true
    }

    /// Must run before the endpoint admits its first client.
    pub fn poll(&mut self, validator: &Validator, endpoint: &mut Endpoint, now: Micros) -> Result<()> {
        let (network, id) = (&validator.get_config().network, validator.get_config().id);
        if !std::mem::replace(&mut self.is_applied, true) && !self.reports.is_empty() {
            let (network, reports) = (network.clone(), self.reports.clone());
            endpoint.set_revocation_check(Box::new(move |client| {
                let version = network.get_known_governance().get_version();
                let refusals = reports.values().filter(|report| report.rules.refuses_client(client, version));
                refusals.count() >= network.committee_size.weak_quorum()
            }));
        }
        // A shard is not told of its retirement, so it asks from the start of its drain. A validator that has missed that
        // learns it from f+1 reports, since only a former key gets one.
        if self.next_request_at.is_none_or(|time| time <= now)
            && (validator.is_retired()
                || !network.get_known_governance().accepts_buckets(id.shard)
                || self.reports.len() >= network.committee_size.weak_quorum())
        {
            self.next_request_at = Some(now + REQUEST_INTERVAL);
            let request = encode(&PeerMessage::Handovers(HandoverExchange::for_request(network).into()));
            for peer in network.validators().filter(|peer| peer.shard == CONTROL_SHARD && *peer != id) {
                endpoint.send(Peer::Validator(peer), Lane::Data, &request);
            }
            // At most once per interval, however many reports a faulty validator sends.
            if !std::mem::replace(&mut self.is_stored, true) {
                write_json(&self.path, &self.reports, Access::Public)?;
            }
        }
        Ok(())
    }
}
