//! Prints proposals and the governance in force.

use std::fmt::{Display, Write};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use mojave_types::{
    Change, GovernanceView, Parameters, Proposal, Retirement, Settings, ShardId, SignedProposal, ValidatorId,
};
use serde_json::{Value, json};

use crate::session::Session;

/// The last second of the year 9999, beyond which a time has no RFC 3339 form.
const MAX_PRINTABLE_TIME_MS: u64 = 253_402_300_799_000;

fn join_items(items: impl IntoIterator<Item = impl Display>) -> String {
    items.into_iter().map(|item| item.to_string()).collect::<Vec<_>>().join(", ")
}

fn list_parameters(parameters: &Parameters) -> serde_json::Map<String, Value> {
    json!(parameters).as_object().cloned().unwrap_or_default()
}

/// It lists every parameter, since the `settings` of an offline approver may be outdated.
fn describe_change(change: &Change, settings: &Settings) -> String {
    match change {
        Change::SetOperatorKeys { keys, threshold } => {
            format!("the operator keys become any {threshold} of {}", join_items(keys))
        }
        Change::LimitCredentials { issuer, client_keys } => {
            format!("all credentials by {issuer} become invalid, except [{}]", join_items(client_keys))
        }
        Change::AddShard(addition) => {
            let describe = |member: &mojave_types::Member| {
                format!("\n            {} at {:?}", member.public_key, member.address)
            };
            format!(
                "shard {} is added, with{}",
                addition.start.shard,
                String::from_iter(addition.members.iter().map(describe))
            )
        }
        Change::RetireShard(shard) => format!("shard {shard} is drained, and then retired"),
        Change::SetPlannerKey(key) => format!("the planner's key becomes {key}"),
        Change::SetRegistrar(account) => format!("the registrar becomes {account}"),
        Change::SetParameters(parameters) => {
            let current = list_parameters(&settings.parameters);
            let describe = |(name, value): (String, Value)| match current[&name] == value {
                true => format!("\n            {name} = {value}"),
                false => format!("\n          * {name} = {value}, in place of {}", current[&name]),
            };
            let lines: String = list_parameters(parameters).into_iter().map(describe).collect();
            format!("the parameters become{lines}")
        }
        Change::ReplaceCommittee { shard, members } => {
            let describe = |member: &mojave_types::Member| {
                format!("\n            {} at {:?}", member.public_key, member.address)
            };
            format!("the members of shard {shard} become{}", String::from_iter(members.iter().map(describe)))
        }
        Change::SetAddress { validator_key, address } => {
            format!("the address of validator {validator_key} becomes {address:?}")
        }
    }
}

pub fn describe_proposal(proposal: &Proposal, settings: &Settings) -> String {
    let lifetime = Duration::from_millis(proposal.expires_at_ms.min(MAX_PRINTABLE_TIME_MS));
    let expiry = humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + lifetime);
    let changes =
        proposal.changes.iter().map(|change| format!("change    {}\n", describe_change(change, settings)));
    let (digest, number) = (proposal.compute_digest(), proposal.number);
    format!("proposal  {digest}\nnumber    {number}\nexpires   {expiry}\n{}", String::from_iter(changes))
}

pub fn build_json(signed: &SignedProposal) -> Value {
    let approved_by = Vec::from_iter(signed.approvals.iter().map(|approval| approval.key));
    json!({ "digest": signed.proposal.compute_digest(), "proposal": signed.proposal, "approved_by": approved_by })
}

pub fn show_proposal(session: &Session, view: &GovernanceView, signed: &SignedProposal) -> Result<()> {
    let network = session.client.network();
    let (mut text, mut json) =
        (describe_proposal(&signed.proposal, &view.governance.settings), build_json(signed));
    let (is_applied, mut rows) = (view.governance.has_applied(&signed.proposal), Vec::new());
    for requirement in view.list_requirements(network, &signed.proposal).iter().filter(|_| !is_applied) {
        let (count, required_count) = (requirement.count_approvals(signed), requirement.required_count);
        writeln!(text, "approvals {count} of {required_count} by {}", requirement.approvers)?;
        let absent_keys = Vec::from_iter(requirement.keys.iter().filter(|key| !signed.is_approved_by(key)));
        for key in absent_keys.iter().filter(|_| count < required_count) {
            writeln!(text, "            not yet {key}")?;
        }
        rows.push(json!({
            "approvers": requirement.approvers,
            "count": count,
            "required_count": required_count,
            "absent_keys": absent_keys,
        }));
    }
    let rejection = view.check_proposal(network, signed).err().filter(|_| !is_applied);
    let status = match (&rejection, is_applied) {
        (Some(_), _) => "not_acceptable",
        (None, true) => "applied",
        (None, false) => "ready",
    };
    let reason = rejection.map(|rejection| rejection.to_string());
    writeln!(text, "status    {}", reason.as_deref().unwrap_or(status))?;
    (json["requirements"], json["status"], json["reason"]) = (json!(rows), json!(status), json!(reason));
    session.options.print(text, json)
}

/// Returns whether the validators of a retired shard have found its blocks in the archive, or `None` if too few answer.
fn is_archived(session: &Session, retirement: &Retirement) -> Option<bool> {
    let (size, shard) = (session.client.network().committee_size, retirement.shard);
    let request_status = |index| session.client.get_validator_status(ValidatorId { shard, index });
    let calls = Vec::from_iter(size.members().iter().map(request_status));
    let statuses = Vec::from_iter(calls.into_iter().filter_map(|call| call.wait().ok()));
    let confirmed_count =
        statuses.iter().filter(|status| status.archived_height >= retirement.height).count();
    match confirmed_count >= size.weak_quorum() {
        true => Some(true),
        false => (confirmed_count < statuses.len()).then_some(false),
    }
}

pub fn show_governance(session: &Session) -> Result<()> {
    let governance = session.client.require_governance()?.governance;
    let Settings { parameters, operator_keys, operator_threshold, planner_key, registrar, .. } =
        &governance.settings;
    let mut text = format!("applied   {} proposals\n", governance.applied_digests.len());
    writeln!(text, "operators any {operator_threshold} of {}", join_items(operator_keys))?;
    for (key, client_keys) in &governance.settings.former_operator_keys {
        let count = client_keys.as_ref().map_or("all".to_owned(), |keys| keys.len().to_string());
        writeln!(text, "former    {key}, {count} of whose credentials stay valid")?;
    }
    writeln!(text, "planner   {planner_key}\nregistrar {registrar}")?;
    for (name, value) in list_parameters(parameters) {
        writeln!(text, "parameter {name} = {value}")?;
    }
    for addition in governance.additions.iter().filter_map(|signed| signed.proposal.find_addition()) {
        writeln!(text, "added     shard {}", addition.start.shard)?;
    }
    let (mut archiving_shards, mut silent_shards) = (Vec::<ShardId>::new(), Vec::<ShardId>::new());
    for shard in &governance.draining_shards {
        let result = governance.retired_shards.get(shard).map(|retirement| is_archived(session, retirement));
        let state = match result {
            None => "draining",
            Some(Some(true)) => "retired",
            Some(Some(false)) => "archiving",
            Some(None) => "silent",
        };
        archiving_shards.extend((result == Some(Some(false))).then_some(shard));
        silent_shards.extend((result == Some(None)).then_some(shard));
        writeln!(text, "{state:<10}shard {shard}")?;
        if result == Some(None) {
            writeln!(
                text,
                "            it has left the ledger; `mojave archive verify --shard {shard}` checks its blocks"
            )?;
        }
    }
    for (key, announced) in &governance.addresses {
        writeln!(text, "address   {} of validator {key}", announced.address)?;
    }
    let mut json = json!(governance);
    (json["archiving_shards"], json["silent_shards"]) = (json!(archiving_shards), json!(silent_shards));
    session.options.print(text, json)
}
