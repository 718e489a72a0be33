//! `mojave protocol`.

use std::fmt::Write;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use mojave_types::{
    CONTROL_SHARD, ControlView, Network, PlanAction, ProtocolVersion, ValidatorId, ValidatorStatus,
};
use serde_json::json;

use crate::session::{CommitteeReports, NetworkArguments, Session, submit_action};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Show each validator's release and protocol versions, and activate a version
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// The operator's key: NAME for keys/NAME.key in the network directory, or a path
    #[arg(long, global = true, value_name = "KEY", default_value = "operator")]
    from: String,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show the active version, and what each validator runs and supports
    Show,
    /// Switch all shards to a higher version, and wait for them; this cannot be undone
    Activate {
        version: u16,
        /// Do not require the support of these validators, at most f per shard; they stop until they are upgraded
        #[arg(long, value_name = "SHARD-INDEX", value_delimiter = ',')]
        ignore: Vec<String>,
    },
}

/// Returns the highest version whose support `id` has put on the ledger.
fn get_recorded_support(view: &ControlView, id: ValidatorId) -> ProtocolVersion {
    let versions = view.supported_versions.get(id.shard.index());
    versions.and_then(|versions| versions.get(id.index.index())).copied().unwrap_or_default()
}

fn show_versions(session: &Session) -> Result<()> {
    let committees = CommitteeReports::fetch_all(&session.client);
    let has_control = committees[CONTROL_SHARD.index()].has_quorum();
    let view = has_control.then(|| session.client.get_control_view().wait()).transpose()?;
    let (mut text, mut rows) = ("validator  release           supported  active\n".to_owned(), Vec::new());
    for (id, status) in committees.iter().flat_map(|committee| &committee.0) {
        let (name, status) = (id.to_string(), status.as_ref());
        match status {
            Some(status) => {
                let (supported, active) = (status.supported_protocol, status.active_protocol);
                writeln!(
                    text,
                    "{name:<11}{:<17.17}{supported:>10}{active:>8}",
                    status.release.escape_debug().to_string()
                )?;
            }
            None => writeln!(text, "{name:<11}does not answer")?,
        }
        rows.push(json!({
            "validator": name,
            "release": status.map(|status| &status.release),
            "supported_protocol": status.map(|status| status.supported_protocol),
            "active_protocol": status.map(|status| status.active_protocol),
        }));
    }
    let active = view.as_ref().map(|view| view.system_config.protocol_version);
    let validators = session.client.network().live_validators();
    let reported =
        committees.iter().flat_map(CommitteeReports::list_statuses).map(|status| status.supported_protocol);
    let supported =
        view.and_then(|view| validators.map(|id| get_recorded_support(&view, id)).chain(reported).min());
    let has_all_statuses =
        committees.iter().flat_map(|committee| &committee.0).all(|(_, status)| status.is_some());
    match active.zip(supported) {
        None => {
            writeln!(text, "\nShard {CONTROL_SHARD} has no quorum, so the network's version is unknown.")?
        }
        Some((active, supported)) if supported > active && has_all_statuses => writeln!(
            text,
            "\nProtocol {active} is active. Every validator is ready for `mojave protocol activate {supported}`."
        )?,
        Some((active, _)) => writeln!(text, "\nProtocol {active} is active.")?,
    }
    session.options.print(
        text,
        json!({ "active_protocol": active, "supported_protocol": supported, "validators": rows }),
    )
}

/// Repeats `describe_pending` until it returns `None`. At the session's timeout, its text is the error.
fn wait_until_empty(session: &Session, describe_pending: impl Fn() -> Result<Option<String>>) -> Result<()> {
    let started_at = Instant::now();
    while let Some(pending) = describe_pending()? {
        ensure!(started_at.elapsed() < Duration::from_micros(session.client.get_timeout()), pending);
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}

fn describe_names(description: &str, names: &[String]) -> Option<String> {
    (!names.is_empty()).then(|| format!("{description}: {}", names.join(",")))
}

/// Describes the support for `version` that is not yet recorded or confirmed. It fails if validators lack that support.
fn describe_pending_support(
    session: &Session,
    version: ProtocolVersion,
    ignored: &[ValidatorId],
) -> Result<Option<String>> {
    let view = session.client.get_control_view().wait()?;
    let committees = CommitteeReports::fetch_all(&session.client);
    let (mut unrecorded, mut outdated) = (Vec::new(), Vec::new());
    for &(id, ref status) in committees.iter().flat_map(|committee| &committee.0) {
        let recorded = get_recorded_support(&view, id);
        // The ledger lags a downgrade too, so its version stands only for a validator that does not answer.
        let current = status.as_ref().map_or(recorded, |status| status.supported_protocol);
        if recorded.min(current) < version && !ignored.contains(&id) {
            if current >= version { &mut unrecorded } else { &mut outdated }.push(id.to_string());
        }
    }
    ensure!(
        outdated.is_empty(),
        "validators {} are down or do not support protocol {version}; upgrade them, or name at most {} per shard in --ignore",
        outdated.join(","),
        session.client.network().committee_size.max_faulty()
    );
    // Any silent validator may have been downgraded, and would halt. The others must be a quorum.
    let unconfirmed =
        list_outdated_shards(session, &committees, |status| status.supported_protocol >= version);
    Ok(describe_names("nothing was activated, because fewer than 2f+1 validators of these shards confirm their support", &unconfirmed)
        .or_else(|| describe_names("these validators have not yet recorded their support on the ledger (name faulty ones in --ignore)", &unrecorded)))
}

/// Returns the shards in which fewer than 2f+1 validators answer with a status that satisfies `is_current`.
fn list_outdated_shards(
    session: &Session,
    committees: &[CommitteeReports],
    is_current: impl Fn(&ValidatorStatus) -> bool,
) -> Vec<String> {
    let network = session.client.network();
    let is_outdated = |committee: &CommitteeReports| {
        committee.list_statuses().filter(|status| is_current(status)).count()
            < network.committee_size.quorum()
    };
    let committees = network.shards().zip(committees).filter(|(shard, _)| !network.is_retired(*shard));
    committees.filter(|(_, committee)| is_outdated(committee)).map(|(shard, _)| shard.to_string()).collect()
}

fn resolve_validator(network: &Network, text: &str) -> Result<ValidatorId> {
    let id = network.validators().find(|id| id.to_string() == text);
    id.with_context(|| format!("--ignore must name validators of this network as SHARD-INDEX, got {text:?}"))
}

fn activate_version(
    session: &Session,
    signer: &str,
    version: ProtocolVersion,
    ignore: &[String],
) -> Result<()> {
    let ignored_validators: Vec<_> =
        ignore.iter().map(|text| resolve_validator(session.client.network(), text)).collect::<Result<_>>()?;
    // A repeated command only waits.
    if session.client.get_control_view().wait()?.system_config.protocol_version != version {
        wait_until_empty(session, || describe_pending_support(session, version, &ignored_validators))?;
        submit_action(session, signer, PlanAction::ActivateProtocol { version, ignored_validators })?;
    }
    wait_until_empty(session, || {
        let committees = CommitteeReports::fetch_all(&session.client);
        let outdated = list_outdated_shards(session, &committees, |status| status.active_protocol >= version);
        Ok(describe_names("the activation is final, but these shards have not switched yet", &outdated))
    })?;
    session
        .options
        .print(format!("Protocol {version} is active on every shard."), json!({ "active_protocol": version }))
}

pub fn run(Arguments { command, from, mut network }: Arguments) -> Result<()> {
    network.select_credential(&from, !matches!(command, Command::Show));
    let session = network.connect_with_governance()?;
    match command {
        Command::Show => show_versions(&session),
        Command::Activate { version, ignore } => {
            activate_version(&session, &from, ProtocolVersion(version), &ignore)
        }
    }
}
