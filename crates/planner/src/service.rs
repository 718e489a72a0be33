//! The planner's loop against a running network.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant, SystemTime};

use mojave_client::{Client, ClientError, Pending};
use mojave_crypto::SecretKey;
use mojave_monitor::ServiceStatus;
use mojave_types::{Answer, ControlView, DemandView, PlanAction, Query, ValidatorId, ValidatorStatus};

use crate::config::PlannerConfig;
use crate::planner::Planner;
use crate::submission::PlanSubmitter;
use crate::view_timer::ViewTimer;

/// The least time from one view to the next while ledger time or the loads change.
const BUSY_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The same once neither has changed for `IDLE_VIEW_COUNT` views. Reads cause no rounds or writes.
const IDLE_POLL_INTERVAL: Duration = Duration::from_secs(1);
const IDLE_VIEW_COUNT: u32 = 20;
/// The planner is not ready once its newest view is this old.
const VIEW_TIMEOUT: Duration = Duration::from_secs(10);
const STATUS_POLL_INTERVAL_MS: u64 = 1000;

/// Asks all validators for their status, without waiting for the answers.
#[derive(Default)]
struct StatusPoller {
    calls: BTreeMap<ValidatorId, Pending<ValidatorStatus>>,
    next_poll_ms: u64,
}

impl StatusPoller {
    fn poll_validators(
        &mut self,
        client: &Client,
        network: &mojave_types::Network,
        now_ms: u64,
        planner: &mut Planner,
    ) {
        self.calls.retain(|validator, call| {
            let result = call.try_take();
            if let Some(result) = &result {
                planner.record_status(*validator, result.as_ref().ok());
            }
            result.is_none()
        });
        if now_ms < self.next_poll_ms {
            return;
        }
        self.next_poll_ms = now_ms + STATUS_POLL_INTERVAL_MS;
        for validator in network.validators().filter(|validator| !network.is_retired(validator.shard)) {
            self.calls.entry(validator).or_insert_with(|| client.get_validator_status(validator));
        }
    }
}

/// A release without `ProtocolConfig::reports_demand` cannot decode the query for the demand.
fn read_views(client: &Client, reports_demand: bool) -> Result<(ControlView, DemandView), ClientError> {
    let select = |answer| if let Answer::Demand(demand) = answer { Some(demand) } else { None };
    let sale_time_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    let demand = reports_demand.then(|| client.read_with(Query::Demand { sale_time_ms }, select));
    Ok((client.get_control_view().wait()?, demand.map(Pending::wait).transpose()?.unwrap_or_default()))
}

/// Reads the control state and submits plans until `should_stop` is set. It outlasts outages of the network.
pub fn run_planner(
    client: &Client,
    secret_key: &SecretKey,
    config: PlannerConfig,
    status: &ServiceStatus,
    should_stop: &AtomicBool,
) {
    let read_task = status.add_task("read_control_state", VIEW_TIMEOUT);
    let (mut planner, mut submitter) = (Planner::new(config), PlanSubmitter::new(client, secret_key));
    let (started_at, mut timer, mut unchanged_count) = (Instant::now(), ViewTimer::default(), 0_u32);
    let (mut poller, mut reports_demand) = (StatusPoller::default(), false);
    let mut network = mojave_types::Network::clone(client.network());
    while !should_stop.load(Ordering::Relaxed) {
        let governance = network.get_known_governance();
        if governance.get_version() != network.governance.get_version() {
            network = network.with_governance((*governance).clone());
        }
        // The answers to the first requests arrive before the first view, so they delay no plan.
        poller.poll_validators(client, &network, started_at.elapsed().as_millis() as u64, &mut planner);
        unchanged_count = unchanged_count.saturating_add(1);
        let read_started_at = Instant::now();
        let result = read_views(client, reports_demand);
        read_task.record_result(result.is_ok());
        match result {
            Ok((view, _)) if view.supported_versions.len() != network.shard_count() => {
                _ = client.fetch_governance()
            }
            Ok((view, demand)) => {
                let protocol = view.system_config.protocol_version.find_config();
                reports_demand = protocol.is_some_and(|protocol| protocol.reports_demand);
                status.set_gauge(
                    "paused",
                    "1 while the operator has paused the planner.",
                    vec![],
                    view.is_planner_paused,
                );
                status.set_gauge("moves", "Moves in progress.", vec![], view.moves.len() as f64);
                let now_ms = started_at.elapsed().as_millis() as u64;
                if timer.observe_view(&view, now_ms).is_some() {
                    unchanged_count = 0;
                }
                // A read takes two round trips.
                let round_trip_ms = read_started_at.elapsed().as_millis() as u64 / 2;
                poller.poll_validators(client, &network, now_ms, &mut planner);
                if let Some(action) = planner.propose_action(&network, &view, &demand, now_ms, round_trip_ms)
                {
                    submit_action(&mut submitter, &view, action, status);
                }
            }
            Err(ClientError::Stopped) => return,
            Err(error) => tracing::warn!(%error, "cannot read the control state"),
        }
        let interval =
            if unchanged_count >= IDLE_VIEW_COUNT { IDLE_POLL_INTERVAL } else { BUSY_POLL_INTERVAL };
        std::thread::sleep(interval.saturating_sub(read_started_at.elapsed()));
    }
}

fn submit_action(
    submitter: &mut PlanSubmitter,
    view: &ControlView,
    action: PlanAction,
    status: &ServiceStatus,
) {
    let number = view.next_plan_number;
    let description = match &action {
        PlanAction::Move(routes) => format!("move {} buckets", routes.len()),
        action => format!("{action:?}"),
    };
    let result = submitter.submit_action(view, action).map(|verdict| verdict.rejection);
    let verdict = result.as_ref().map_or("none", |rejection| rejection.map_or("accepted", |_| "rejected"));
    status.add_count("plans", "Submitted plans, by verdict.", vec![("verdict", verdict.to_owned())], 1);
    match result {
        Ok(None) => tracing::info!(number, action = description, "the plan was accepted"),
        Ok(Some(rejection)) => {
            tracing::info!(number, action = description, %rejection, "the plan was rejected")
        }
        Err(error) => tracing::warn!(number, action = description, %error, "the plan has no verdict"),
    }
}
