//! `mojave member`.

mod status;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use mojave_crypto::{Digest, PublicKey};
use mojave_node::deployment::{
    CeremonyProgress, HostDirectory, PlannedMember, Replacement, ReplacementPlan, create_candidate,
    initialize_candidate, parse_validator_id,
};
use mojave_node::{Candidacy, load_governance, load_handovers, load_network, save_genesis};
use mojave_types::{GovernanceView, Network, ShardId, ValidatorId, is_valid_address};
use serde_json::json;

use super::proposal::{apply_proposal, load_secret_key, read_proposal, write_proposal};
use crate::session::{NetworkArguments, Session, compute_expiry_ms};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const MAX_LISTED_FILES: usize = 4;
/// How long the parties have for a plan.
const PLAN_LIFETIME: Duration = Duration::from_secs(7 * 24 * 3600);

/// Replace members of committees, or their keys, while the ledger runs
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(clap::Subcommand)]
enum Command {
    /// For a new member: create its keys in a new host directory, and take part in the ceremony
    Join {
        /// The member to replace and the new address, such as 0-2=host:7000
        #[arg(required = true, value_name = "VALIDATOR=HOST:PORT", value_parser = parse_candidacy)]
        validators: Vec<Candidacy>,
        #[command(flatten)]
        host: HostArguments,
    },
    /// For the operator: publish the plan, collect the approvals, submit the proposal and wait for the handovers
    Replace {
        /// As `mojave member join` prints them
        #[arg(required = true, value_name = "VALIDATOR=KEY@HOST:PORT", value_parser = parse_candidate)]
        candidates: Vec<(ValidatorId, PlannedMember)>,
        /// The directory of public files that the parties share or copy. Each replacement needs a new one
        #[arg(long, value_name = "DIRECTORY")]
        exchange: PathBuf,
        /// An operator key: NAME for keys/NAME.key, or a path. With too few, the proposal is left in the exchange directory
        #[arg(long, value_name = "KEY")]
        key: Vec<String>,
    },
    /// For each host whose validators stay: take part in the ceremony and approve the plan. Its validators keep running
    Approve {
        /// The plan's digest, as the operator has told you. Without it, the plan is only shown
        #[arg(long, value_name = "DIGEST")]
        plan: Option<Digest>,
        #[command(flatten)]
        host: HostArguments,
    },
    /// Show the committees and the progress of their handovers, and add those to genesis.json
    Status {
        /// Wait until every handover is complete
        #[arg(long)]
        wait: bool,
    },
}

#[derive(clap::Args)]
struct HostArguments {
    /// This host's private directory
    #[arg(long)]
    directory: PathBuf,
    /// The directory of public files that the parties share or copy
    #[arg(long, value_name = "DIRECTORY")]
    exchange: PathBuf,
}

fn parse_candidacy(text: &str) -> Result<Candidacy> {
    let (id, address) = text.split_once('=').context("expected SHARD-INDEX= before the address")?;
    let validator =
        parse_validator_id(id).with_context(|| format!("a validator must be SHARD-INDEX, got {id:?}"))?;
    ensure!(is_valid_address(address), "the address must be HOST:PORT, got {address:?}");
    Ok(Candidacy { validator, address: address.to_owned() })
}

fn parse_candidate(text: &str) -> Result<(ValidatorId, PlannedMember)> {
    let parts = text.split_once('=').and_then(|(id, rest)| Some((id, rest.split_once('@')?)));
    let (id, (key, address)) = parts.context("expected SHARD-INDEX=KEY@HOST:PORT")?;
    let Candidacy { validator, address } = parse_candidacy(&format!("{id}={address}"))?;
    let public_key: PublicKey =
        key.parse().ok().with_context(|| format!("the key must be 64 hexadecimal digits, got {key:?}"))?;
    Ok((validator, PlannedMember { address, public_key }))
}

/// Repeats `poll` until it has a result, and reports each new set of missing files.
fn wait_for_files<T>(
    options: &NetworkArguments,
    mut poll: impl FnMut() -> Result<Result<T, Vec<PathBuf>>>,
) -> Result<T> {
    let mut reported_paths = BTreeSet::new();
    loop {
        let paths = match poll()? {
            Ok(result) => return Ok(result),
            Err(paths) => BTreeSet::from_iter(paths),
        };
        if paths != reported_paths {
            let names: Vec<_> =
                paths.iter().take(MAX_LISTED_FILES).map(|path| path.to_string_lossy()).collect();
            let more = if paths.len() > names.len() {
                format!(" and {} more", paths.len() - names.len())
            } else {
                String::new()
            };
            options.print_progress(format!("waiting   {}{more}", names.join(", ")));
            reported_paths = paths;
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

fn wait_for_plan(options: &NetworkArguments, exchange: &Path, network: Arc<Network>) -> Result<Replacement> {
    let path = Replacement::get_plan_path(exchange);
    wait_for_files(options, || Ok(if path.try_exists()? { Ok(()) } else { Err(vec![path.clone()]) }))?;
    Replacement::open(exchange, network)
}

/// Lists the members whose keys `plan` replaces in the newest committees of `network`.
fn describe_plan(plan: &ReplacementPlan, network: &Network) -> String {
    let mut text = String::new();
    for (id, member) in plan.iter_members() {
        if let Some(old) = network.get_validator(id).filter(|old| old.public_key != member.public_key) {
            text += &format!(
                "replaces  {id} {} by {} at {}\n",
                old.public_key, member.public_key, member.address
            );
        }
    }
    text + &format!("plan      {}", plan.compute_digest())
}

/// Runs the ceremonies of the members in `directory` to their approvals, and returns those members.
fn approve_plan(
    options: &NetworkArguments,
    replacement: &Replacement,
    directory: &HostDirectory,
) -> Result<Vec<ValidatorId>> {
    let members = replacement.list_own_members(directory)?;
    ensure!(
        !members.is_empty(),
        "{} has the key of no member of the planned committees",
        directory.0.display()
    );
    wait_for_files(options, || {
        let mut missing_paths = Vec::new();
        for id in &members {
            if let CeremonyProgress::Waiting(paths) = replacement.advance_member(directory, *id)? {
                missing_paths.extend(paths);
            }
        }
        Ok(if missing_paths.is_empty() { Ok(()) } else { Err(missing_paths) })
    })?;
    Ok(members)
}

fn print_approvals(options: &NetworkArguments, members: &[ValidatorId], advice: &str) -> Result<()> {
    let ids: Vec<_> = members.iter().map(ToString::to_string).collect();
    options.print(format!("approved  {}\n{advice}", ids.join(" ")), json!({ "approved": ids }))
}

fn join_committees(
    options: &NetworkArguments,
    candidacies: Vec<Candidacy>,
    host: HostArguments,
) -> Result<()> {
    let network = options.load_sufficient_network(|network| {
        candidacies.iter().all(|candidacy| network.get_validator(candidacy.validator).is_some())
    })?;
    let directory = HostDirectory(host.directory);
    for Candidacy { validator, .. } in &candidacies {
        ensure!(
            network.get_validator(*validator).is_some(),
            "the network has no validator {validator}; if its shard was added, copy a current genesis.json"
        );
    }
    let mut candidates = Vec::new();
    for candidacy in candidacies {
        let public_key = create_candidate(&directory, candidacy.clone())?;
        options
            .print_progress(format!("candidate {}={public_key}@{}", candidacy.validator, candidacy.address));
        candidates.push((candidacy.validator, PlannedMember { address: candidacy.address, public_key }));
    }
    let replacement = wait_for_plan(options, &host.exchange, network.clone())?;
    for (id, member) in &candidates {
        let is_planned = replacement.plan.iter_members().any(|planned| planned == (*id, member));
        ensure!(is_planned, "the plan in {} lacks this key or address for {id}", host.exchange.display());
    }
    save_genesis(directory.get_genesis_path(), &network.build_current_genesis())?;
    // The operator submits the proposal as soon as it has every approval.
    candidates.iter().try_for_each(|(id, _)| initialize_candidate(&network, &directory, *id))?;
    let members = approve_plan(options, &replacement, &directory)?;
    let advice = format!(
        "Start it now with `mojave host --directory {}`. It waits for its handover.",
        directory.0.display()
    );
    print_approvals(options, &members, &advice)
}

fn approve_replacement(
    options: &NetworkArguments,
    digest: Option<Digest>,
    host: HostArguments,
) -> Result<()> {
    let directory = HostDirectory(host.directory);
    let data_directories =
        Vec::from_iter(directory.list_validators()?.into_iter().map(|id| directory.get_data_directory(id)));
    // The validators may know of shards that were added after this host's genesis.json.
    let network = (data_directories.iter())
        .fold(load_network(directory.get_genesis_path())?, |network, path| load_governance(network, path));
    data_directories.iter().for_each(|path| load_handovers(&network, path));
    let replacement = wait_for_plan(options, &host.exchange, network.clone())?;
    options.print_progress(describe_plan(&replacement.plan, &network));
    let expected = digest
        .context("nothing is approved; compare the digest with the operator's, and pass it in --plan")?;
    let actual = replacement.plan.compute_digest();
    ensure!(
        expected == actual,
        "nothing is approved, since --plan is {expected}, but the plan in the exchange directory is {actual}"
    );
    let members = approve_plan(options, &replacement, &directory)?;
    print_approvals(
        options,
        &members,
        "Each validator.key now has a share of the new coin. Back them up again.",
    )
}

/// Returns the committees of `candidates`, in which nothing else changes.
fn plan_committees(
    network: &Network,
    view: &GovernanceView,
    candidates: &[(ValidatorId, PlannedMember)],
) -> Result<BTreeMap<ShardId, Vec<PlannedMember>>> {
    let mut committees = BTreeMap::new();
    for (index, (id, candidate)) in candidates.iter().enumerate() {
        ensure!(candidates[..index].iter().all(|(other, _)| other != id), "validator {id} is repeated");
        let committee =
            view.committees.get(id.shard.index()).filter(|_| network.get_validator(*id).is_some());
        let committee = committee.with_context(|| format!("the network has no validator {id}"))?;
        let plan_member = |(info, index): (&mojave_types::ValidatorInfo, _)| PlannedMember {
            address: network.find_address(ValidatorId { index, ..*id }).unwrap_or_default(),
            public_key: info.public_key,
        };
        let members: &mut Vec<_> = committees.entry(id.shard).or_insert_with(|| {
            committee
                .validators
                .iter()
                .zip(network.committee_size.members().iter())
                .map(plan_member)
                .collect()
        });
        members[id.index.index()] = candidate.clone();
    }
    Ok(committees)
}

fn build_plan(
    network: &Network,
    view: &GovernanceView,
    candidates: &[(ValidatorId, PlannedMember)],
) -> Result<ReplacementPlan> {
    let committees = plan_committees(network, view, candidates)?;
    for (id, PlannedMember { address, public_key }) in candidates {
        ensure!(
            view.committees[id.shard.index()].validators[id.index.index()].public_key != *public_key,
            "validator {id} has the key {public_key} already; `mojave member status` shows its handover"
        );
        let get_address = |other: ValidatorId| match committees.get(&other.shard) {
            Some(members) => Some(members[other.index.index()].address.clone()),
            None => network.find_address(other),
        };
        let is_conflict = |other: &ValidatorId| other != id && get_address(*other).as_ref() == Some(address);
        if let Some(other) = network.validators().find(is_conflict) {
            bail!("the address {address} of the new validator {id} is that of validator {other}");
        }
    }
    let (number, expires_at_ms) =
        (view.governance.get_next_number(None), compute_expiry_ms(view, PLAN_LIFETIME));
    let plan = ReplacementPlan { network_id: network.id, number, expires_at_ms, committees };
    // The coins do not exist yet.
    view.check_contents(network, &plan.build_proposal(|_| [u8::MAX; 32]))
        .map_err(|error| anyhow::anyhow!("the replacement is refused, and nothing has changed: {error}"))?;
    Ok(plan)
}

fn replace_members(
    session: &Session,
    candidates: &[(ValidatorId, PlannedMember)],
    exchange: &Path,
    key_names: &[String],
) -> Result<()> {
    let (options, network) = (&session.options, session.client.network());
    let keys: Vec<_> = key_names.iter().map(|name| load_secret_key(options, name)).collect::<Result<_>>()?;
    let view = session.client.require_governance()?;
    for (name, key) in key_names.iter().zip(&keys) {
        let is_operator = view.governance.settings.operator_keys.contains(&key.public_key());
        ensure!(is_operator, "--key {name} is not one of the operator keys");
    }
    if !Replacement::get_plan_path(exchange).try_exists()? {
        let plan = build_plan(network, &view, candidates)?;
        status::require_spare_members(session, &plan)?;
        Replacement::publish_plan(exchange, network, plan)?;
    }
    let replacement = Replacement::open(exchange, network.clone())?;
    // Every party can write to `exchange`, and the operator's keys sign what its plan says.
    ensure!(
        replacement.plan.committees == plan_committees(network, &view, candidates)?,
        "{} has the plan of another replacement; use a new directory",
        exchange.display()
    );
    options.print_progress(describe_plan(&replacement.plan, network));
    let mut signed = wait_for_files(options, || replacement.collect_approvals())?;
    let path = exchange.join("proposal.json");
    if path.try_exists()? {
        // Other operators may have approved it since an earlier run.
        let stored = read_proposal(std::slice::from_ref(&path))?;
        ensure!(stored.proposal == signed.proposal, "{} holds another proposal", path.display());
        signed.approvals.retain(|own| stored.approvals.iter().all(|other| other.key != own.key));
        signed.approvals.extend(stored.approvals);
    }
    keys.iter().for_each(|key| signed.add_approval(key));
    write_proposal(&path, &signed)?;
    apply_proposal(session, &signed).with_context(|| {
        format!("the proposal is in {}; `mojave proposal approve` adds operator keys, and `mojave proposal submit` submits it", path.display())
    })?;
    options.print_progress(format!("applied   {}", signed.proposal.compute_digest()));
    status::show_status(session, |shard| replacement.plan.committees.contains_key(&shard))
}

/// Returns a session whose network has the shards that were added after genesis.json. It needs the control shard.
fn connect_to_all_shards(options: NetworkArguments) -> Result<Session> {
    let session = options.connect()?;
    session.client.require_governance()?;
    Ok(Session { client: session.client.with_known_governance(), ..session })
}

pub fn run(Arguments { command, network }: Arguments) -> Result<()> {
    match command {
        Command::Join { validators, host } => join_committees(&network, validators, host),
        Command::Replace { candidates, exchange, key } => {
            replace_members(&connect_to_all_shards(network)?, &candidates, &exchange, &key)
        }
        Command::Approve { plan, host } => approve_replacement(&network, plan, host),
        Command::Status { wait } => status::show_status(&connect_to_all_shards(network)?, |_| wait),
    }
}
