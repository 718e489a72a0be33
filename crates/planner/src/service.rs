//! The planner's loop against a running network.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use mojave_client::{Client, ClientError};
use mojave_crypto::SecretKey;
use mojave_types::{ControlView, PlanAction};

use crate::config::PlannerConfig;
use crate::planner::Planner;
use crate::submission::PlanSubmitter;

/// The least time from one view to the next while ledger time advances.
const BUSY_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The same once ledger time has stood still for `IDLE_VIEW_COUNT` views. Reads cause no rounds or writes.
const IDLE_POLL_INTERVAL: Duration = Duration::from_secs(1);
const IDLE_VIEW_COUNT: u32 = 20;

/// Reads the control state and submits plans until `should_stop` is set. It outlasts outages of the network.
pub fn run_planner(client: &Client, secret_key: &SecretKey, config: PlannerConfig, should_stop: &AtomicBool) {
    let (mut planner, mut submitter) = (Planner::new(config), PlanSubmitter::new(client, secret_key));
    let (started_at, mut ledger_time_ms, mut unchanged_count) = (Instant::now(), 0, 0_u32);
    while !should_stop.load(Ordering::Relaxed) {
        unchanged_count = unchanged_count.saturating_add(1);
        let read_started_at = Instant::now();
        match client.get_control_view().wait() {
            Ok(view) => {
                if std::mem::replace(&mut ledger_time_ms, view.ledger_time_ms) != view.ledger_time_ms {
                    unchanged_count = 0;
                }
                let now_ms = started_at.elapsed().as_millis() as u64;
                // A read takes two round trips.
                let round_trip_ms = read_started_at.elapsed().as_millis() as u64 / 2;
                if let Some(action) = planner.propose_action(client.network(), &view, now_ms, round_trip_ms) {
                    submit_action(&mut submitter, &view, action);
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

fn submit_action(submitter: &mut PlanSubmitter, view: &ControlView, action: PlanAction) {
    let number = view.next_plan_number;
    let description = match &action {
        PlanAction::Move(routes) => format!("move {} buckets", routes.len()),
        action => format!("{action:?}"),
    };
    match submitter.submit_action(view, action).map(|verdict| verdict.rejection) {
        Ok(None) => tracing::info!(number, action = description, "the plan was accepted"),
        Ok(Some(rejection)) => {
            tracing::info!(number, action = description, %rejection, "the plan was rejected")
        }
        Err(error) => tracing::warn!(number, action = description, %error, "the plan has no verdict"),
    }
}
