//! Checks that an applied proposal had the authority that `docs/proposals.md` requires.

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
    let committees = governance.list_committees(network);
    let list_keys = |shard: mojave_types::ShardId| -> Vec<PublicKey> {
        committees
            .get(shard.index())
            .iter()
            .flat_map(|committee| &committee.validators)
            .map(|info| info.public_key)
            .collect()
    };
    let has_quorum = |shard| {
        list_keys(shard).iter().filter(|key| signers.contains(key)).count() >= network.committee_size.quorum()
    };
    let has_quorums = has_operators && has_quorum(CONTROL_SHARD);
    let is_authorized = |change: &Change| match change {
        Change::SetPlannerKey(_) | Change::LimitCredentials { .. } => has_operators,
        Change::SetOperatorKeys { .. }
        | Change::SetRegistrar(_)
        | Change::SetParameters(_)
        | Change::AddShard(_)
        | Change::RetireShard(_) => has_quorums,
        Change::ReplaceCommittee { shard, members } => {
            let previous_keys = list_keys(*shard);
            let new_keys =
                members.iter().map(|member| member.public_key).filter(|key| !previous_keys.contains(key));
            has_operators
                && has_quorum(*shard)
                && new_keys.clone().count() <= network.committee_size.max_faulty()
                && new_keys.into_iter().all(|key| signers.contains(&key))
        }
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
