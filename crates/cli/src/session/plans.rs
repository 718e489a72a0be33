//! Submits the operator's plans.

use anyhow::{Context, Result, bail};
use mojave_planner::PlanSubmitter;
use mojave_types::{PlanAction, PlanRejection, PlanVerdict};
use serde_json::json;

use super::connection::Session;

/// A plan is stale if another was accepted first.
const MAX_STALE_ATTEMPTS: usize = 10;

/// Signs `action` with the key `signer`, and returns the verdict of the accepted plan.
pub fn submit_action(session: &Session, signer: &str, action: PlanAction) -> Result<PlanVerdict> {
    let secret_key = session.names.load_key(signer)?.secret_key;
    let mut submitter = PlanSubmitter::new(&session.client, &secret_key);
    let mut attempt_count = 0;
    loop {
        let view = session.client.get_control_view().wait()?;
        let verdict = submitter.submit_action(&view, action.clone()).context("the plan has no verdict")?;
        attempt_count += 1;
        match verdict.rejection {
            None => return Ok(verdict),
            Some(PlanRejection::Stale) if attempt_count < MAX_STALE_ATTEMPTS => {}
            Some(rejection) => bail!("the plan was rejected as {}: {rejection}", json!(rejection)),
        }
    }
}
