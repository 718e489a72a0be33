//! The planner's loop against a running network.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use mojave_client::{Client, ClientError};
use mojave_crypto::SecretKey;
use mojave_types::{Plan, PlanAction};

use crate::{Planner, PlannerConfig};

/// The pause between views while ledger time advances.
const BUSY_POLL_INTERVAL: Duration = Duration::from_millis(150);
/// The pause while ledger time advances and a step waits for its confirmation.
const STEP_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The pause once ledger time has stood still for `IDLE_VIEW_COUNT` views. Reads cause no rounds or writes.
const IDLE_POLL_INTERVAL: Duration = Duration::from_secs(1);
const IDLE_VIEW_COUNT: u32 = 10;

/// Reads the control state and submits plans until `should_stop` is set. It outlasts outages of the network.
pub fn run_planner(client: &Client, secret_key: &SecretKey, config: PlannerConfig, should_stop: &AtomicBool) {
    let mut planner = Planner::new(config);
    let (mut ledger_time_ms, mut unchanged_count) = (0, 0_u32);
    while !should_stop.load(Ordering::Relaxed) {
        unchanged_count = unchanged_count.saturating_add(1);
        match client.get_control_view().wait() {
            Ok(view) => {
                if std::mem::replace(&mut ledger_time_ms, view.ledger_time_ms) != view.ledger_time_ms {
                    unchanged_count = 0;
                }
                if let Some(plan) = planner.propose_plan(client.network(), &view)
                    && let Err(error) = submit_plan(client, secret_key, plan)
                {
                    tracing::warn!(%error, "the plan has no verdict");
                }
            }
            Err(ClientError::Stopped) => return,
            Err(error) => tracing::warn!(%error, "cannot read the control state"),
        }
        std::thread::sleep(if unchanged_count >= IDLE_VIEW_COUNT {
            IDLE_POLL_INTERVAL
        } else if unchanged_count <= 1 && planner.is_step_suspected() {
            STEP_POLL_INTERVAL
        } else {
            BUSY_POLL_INTERVAL
        });
    }
}

fn submit_plan(client: &Client, secret_key: &SecretKey, plan: Plan) -> Result<(), ClientError> {
    let number = plan.number;
    let action = match &plan.action {
        PlanAction::Move(routes) => format!("move {} buckets", routes.len()),
        action => format!("{action:?}"),
    };
    match client.submit_plan(plan.sign(client.network(), secret_key)).wait()?.rejection {
        None => tracing::info!(number, action, "the plan was accepted"),
        Some(rejection) => tracing::info!(number, action, %rejection, "the plan was rejected"),
    }
    Ok(())
}
