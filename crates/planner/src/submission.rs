//! Numbers, dates, signs and submits plans, for the planner and for the operator.

use std::time::SystemTime;

use mojave_client::{Client, ClientError};
use mojave_crypto::SecretKey;
use mojave_types::{ControlView, Plan, PlanAction, PlanRejection, PlanVerdict};

const MIN_PLAN_LIFETIME_MS: u64 = 10_000;

/// Returns the plan for `action` that follows the plans in `view`, and is valid at the time of `view`.
pub fn build_plan(view: &ControlView, action: PlanAction) -> Plan {
    Plan { number: view.next_plan_number, expires_at_ms: view.ledger_time_ms, action }
}

/// Returns the time that the control shard's next block would have. That of `view` is old on an idle network.
pub fn estimate_ledger_time_ms(view: &ControlView) -> u64 {
    view.ledger_time_ms.max(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64)
}

pub struct PlanSubmitter<'a> {
    client: &'a Client,
    secret_key: &'a SecretKey,
    /// The consecutive plans that expired on their way. Each doubles the lifetime of the next.
    expired_count: u32,
}

impl<'a> PlanSubmitter<'a> {
    pub fn new(client: &'a Client, secret_key: &'a SecretKey) -> Self {
        Self { client, secret_key, expired_count: 0 }
    }

    /// The plan stays valid for as long as the client waits for its verdict, which follows the network's delay.
    pub fn submit_action(
        &mut self,
        view: &ControlView,
        action: PlanAction,
    ) -> Result<PlanVerdict, ClientError> {
        let lifetime_ms = MIN_PLAN_LIFETIME_MS.max(self.client.get_timeout() / 1000);
        let lifetime_ms = lifetime_ms.saturating_mul(2_u64.saturating_pow(self.expired_count));
        let expires_at_ms = estimate_ledger_time_ms(view).saturating_add(lifetime_ms);
        let plan = Plan { expires_at_ms, ..build_plan(view, action) };
        let verdict = self.client.submit_plan(plan.sign(self.client.network(), self.secret_key)).wait()?;
        let has_expired =
            verdict.rejection == Some(PlanRejection::Stale) && verdict.ledger_time_ms > expires_at_ms;
        self.expired_count = if has_expired { self.expired_count + 1 } else { 0 };
        Ok(verdict)
    }
}
