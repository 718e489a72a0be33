//! `mojave genesis show`.

use anyhow::Result;
use mojave_types::{Network, Parameters};
use serde_json::{Value, json};

use crate::standard_output::{FormatArguments, format_time};

/// Returns a line for each parameter that differs from its default.
fn describe_parameters(parameters: &Parameters) -> Vec<String> {
    let (values, defaults) = (json!(parameters), json!(Parameters::default()));
    let changed = values.as_object().into_iter().flatten().filter(|(name, value)| defaults[name] != **value);
    changed
        .map(|(name, value)| format!("parameter  {name} = {value}, by default {}", defaults[name]))
        .collect()
}

/// The settings and the members are the newest that the file records.
pub fn print_genesis(network: &Network, format: FormatArguments) -> Result<()> {
    let Network { genesis, settings, governance, committee_size, .. } = network;
    let derived_count = genesis.population.as_ref().map(|population| population.wallet_count);
    let operator_keys = Vec::from_iter(settings.operator_keys.iter().map(ToString::to_string));
    let (shard_count, supply) = (network.live_shards().count(), genesis.compute_supply());
    // A hosts file need not set the time.
    let creation_time = Some(genesis.created_at_ms)
        .filter(|time_ms| *time_ms > 0)
        .map(|time_ms| format!("at {} ", format_time(time_ms)));
    let mut lines = vec![
        format!("name       {}", genesis.name),
        format!("network id {}", network.id),
        format!(
            "kind       {}",
            if genesis.is_test_network {
                "test network; anyone can compute its keys"
            } else {
                "real network"
            }
        ),
        format!(
            "created    {}under protocol {}",
            creation_time.unwrap_or_default(),
            genesis.protocol_version
        ),
        format!(
            "shards     {shard_count}, each with {} validators, of which {} may fail",
            committee_size.0,
            committee_size.max_faulty()
        ),
        format!("operators  {} of {}", settings.operator_threshold, operator_keys.join(", ")),
        format!("planner    {}", settings.planner_key),
        format!("registrar  {}", settings.registrar),
        format!("fees       {}", settings.fee_account),
        format!(
            "supply     {supply}, in {} listed accounts{}",
            genesis.accounts.len(),
            derived_count.map(|count| format!(" and {count} derived wallets")).unwrap_or_default()
        ),
        format!(
            "changes    {} proposals, {} handovers, {} restores",
            governance.applied_digests.len(),
            genesis.handovers.len(),
            genesis.restores.len()
        ),
    ];
    lines.extend(describe_parameters(&settings.parameters));
    let mut validators = Vec::<Value>::new();
    for (id, info) in network.live_validators().filter_map(|id| Some((id, network.get_validator(id)?))) {
        let address = network.find_address(id).unwrap_or_default();
        lines.push(format!("validator  {id} {} {address}", info.public_key));
        validators.push(json!({ "id": id.to_string(), "public_key": info.public_key, "address": address }));
    }
    let json = json!({
        "name": genesis.name, "network": network.id, "is_test_network": genesis.is_test_network,
        "created_at_ms": genesis.created_at_ms, "protocol_version": genesis.protocol_version,
        "shard_count": shard_count, "validators_per_shard": committee_size.0, "settings": settings,
        "supply": supply.to_string(), "account_count": genesis.accounts.len(), "derived_wallet_count": derived_count,
        "proposal_count": governance.applied_digests.len(), "handover_count": genesis.handovers.len(),
        "restore_count": genesis.restores.len(), "validators": validators,
    });
    format.print(lines.join("\n"), json)
}
