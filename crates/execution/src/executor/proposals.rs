//! Decides proposals on the control shard, and applies them on every shard.

use std::sync::Arc;

use mojave_crypto::Digest;
use mojave_state::keys::RowKey;
use mojave_types::storage::StateReader;
use mojave_types::{
    BlockHeader, CommitteeRecord, Governance, GovernanceView, Network, ProtocolConfig, ShardEvent,
    ShardStart, SignedProposal,
};

use super::Executor;
use crate::block::ExecutionError;
use crate::system_row::{load_optional_row, write_optional_row};

/// What an epoch changes in the governance.
pub(super) enum GovernanceStep<'a> {
    Proposal(&'a SignedProposal),
    Retirement(mojave_types::Retirement),
}

impl Executor {
    /// Returns the result of the proposals up to the newest block.
    pub fn get_governance(&self) -> &Arc<Governance> {
        &self.network.governance
    }

    /// Returns the network with the settings and the shards of the newest block.
    pub fn get_network(&self) -> &Arc<Network> {
        &self.network
    }

    /// Returns whether this is the control shard, and it would apply `signed` if its signatures are valid.
    pub fn accepts_proposal(&self, signed: &SignedProposal) -> bool {
        self.decide_proposal(signed).is_some()
    }

    /// Returns what the ledger stores of `signed`, if it is accepted.
    fn decide_proposal(&self, signed: &SignedProposal) -> Option<SignedProposal> {
        (self.control.is_some() && self.protocol.has_proposals).then_some(())?;
        let records = self.committees.list_records();
        let view = build_governance_view(&self.network, &self.block.header, self.protocol, &records);
        view.check_proposal(&self.network, signed).ok()?;
        Some(view.strip_approvals(&self.network, signed))
    }

    /// An accepted proposal starts an epoch of its own. Any other changes nothing.
    pub(super) fn execute_proposal(&mut self, signed: &SignedProposal) -> Result<(), ExecutionError> {
        if let Some(signed) = self.decide_proposal(signed)
            && let Some(control) = &mut self.control
        {
            let epoch = Arc::make_mut(control).start_epoch();
            self.start_epoch(epoch, Vec::new(), None, Some(GovernanceStep::Proposal(&signed)))?;
            for shard in self.network.governance.draining_shards.clone() {
                self.run_control(|control, time_ms, effects| {
                    control.abort_moves_to(shard, time_ms, effects)
                })?;
            }
        }
        self.deliver_local_messages()
    }

    /// Adds the governance to the snapshot being taken, unless it is that of genesis.
    pub(super) fn write_governance_row(&mut self) {
        let governance = Some(&*self.network.governance).filter(|governance| governance.get_version() > 0);
        write_optional_row(
            &mut self.state,
            RowKey::for_governance(),
            &governance.map(|governance| (self.network.id, governance)),
        );
    }

    pub(super) fn set_governance(&mut self, governance: Governance) {
        self.network = Arc::new(self.network.with_governance(governance));
        self.close_retired_channels();
        let parameters = &self.network.settings.parameters;
        self.channels.max_backlog_bytes = parameters.max_channel_backlog_bytes;
        if let Some(control) = &mut self.control {
            Arc::make_mut(control).set_parameters(parameters);
        }
    }

    /// Runs on every shard, at the start of the proposal's epoch.
    pub(super) fn apply_proposal(&mut self, signed: &SignedProposal) {
        let mut governance = Governance::clone(&self.network.governance);
        governance.apply_proposal(signed);
        self.set_governance(governance);
        if let Some(addition) = signed.proposal.find_addition() {
            self.introduce_shard(addition.start.shard);
        }
        for change in &signed.proposal.changes {
            if let mojave_types::Change::ReplaceCommittee { shard, members } = change
                && *shard == self.shard
            {
                self.schedule_handover(members.clone());
            }
        }
        self.block.events.push(ShardEvent::ProposalApplied(Box::new(signed.clone())));
    }
}

/// Returns `network` under the governance of the snapshot in `store`, whatever genesis.json has installed.
pub(super) fn load_network(
    network: &Network,
    shard: mojave_types::ShardId,
    store: &dyn StateReader,
) -> Arc<Network> {
    let stored: Option<(Digest, Governance)> = load_optional_row(store, RowKey::for_governance());
    let stored = stored.map(|(network_id, governance)| match network_id == network.id {
        true => governance,
        false => governance.into_copy(&network.genesis, &network.governance.additions),
    });
    Arc::new(network.with_governance(
        stored.unwrap_or_else(|| super::added_shards::build_first_governance(network, shard)),
    ))
}

pub(crate) fn build_governance_view(
    network: &Network,
    header: &BlockHeader,
    protocol: &ProtocolConfig,
    records: &[Arc<CommitteeRecord>],
) -> GovernanceView {
    GovernanceView {
        ledger_time_ms: header.ledger_time_ms,
        next_shard: ShardStart {
            shard: mojave_types::ShardId(network.shard_count() as u16),
            generation: header.epoch.get_generation() as u32,
            protocol_version: protocol.version,
            records: records.iter().map(|record| CommitteeRecord::clone(record)).collect(),
        },
        governance: Governance::clone(&network.governance),
        committees: network.governance.list_committees(network),
    }
}
