//! Checks that an applied proposal had the authority that `docs/reconfiguration.md` requires.

use std::collections::BTreeSet;

use mojave_crypto::PublicKey;
use mojave_types::{CONTROL_SHARD, Change, Governance, Network, SignedProposal};

/// `governance` is the state before `signed`, which the control shard has applied at `ledger_time_ms`.
pub fn verify_authority(
    network: &Network,
    governance: &Governance,
    ledger_time_ms: u64,
    signed: &SignedProposal,
) -> Result<(), String> {
    let (proposal, settings) = (&signed.proposal, &governance.settings);
    let signers: BTreeSet<PublicKey> = signed.approvals.iter().map(|approval| approval.key).collect();
    let operator_count = settings.operator_keys.iter().filter(|key| signers.contains(key)).count();
    let has_operators = operator_count >= settings.operator_threshold.into();
    let control_members = &network.genesis.committees[CONTROL_SHARD.index()].validators;
    let member_count = control_members.iter().filter(|info| signers.contains(&info.public_key)).count();
    let has_quorums = has_operators && member_count >= network.committee_size.quorum();
    let is_authorized = |change: &Change| match change {
        Change::SetPlannerKey(_) | Change::LimitCredentials { .. } => has_operators,
        Change::SetOperatorKeys { .. } | Change::SetRegistrar(_) | Change::SetParameters(_) => has_quorums,
        Change::SetAddress { validator_key, .. } => signers.contains(validator_key),
    };
    let problems = [
        (proposal.network_id != network.id, "is for another network"),
        (proposal.number != governance.get_next_number(proposal.find_announcer()), "has the wrong number"),
        (proposal.expires_at_ms < ledger_time_ms, "has expired"),
        (signed.find_invalid_approval().is_some(), "has an invalid signature"),
        (!proposal.changes.iter().all(is_authorized), "lacks an approval"),
    ];
    match problems.into_iter().find(|(is_present, _)| *is_present) {
        Some((_, problem)) => Err(format!("it applies a proposal that {problem}: {signed:?}")),
        None => Ok(()),
    }
}
