//! Finds the planner's own moves that were aborted, also if one started and ended between two views.

use mojave_types::{BucketMove, ControlView, PlanAction};

#[derive(Default)]
pub struct AbortDetector {
    /// That of the previous view.
    next_plan_number: Option<u64>,
    /// The accepted moves that had not ended in the previous view.
    routes: Vec<BucketMove>,
}

impl AbortDetector {
    /// Returns the moves that were aborted since the previous view.
    pub fn take_aborted_routes(&mut self, view: &ControlView) -> Vec<BucketMove> {
        let first_number = self.next_plan_number.replace(view.next_plan_number).unwrap_or(u64::MAX);
        for verdict in &view.verdicts {
            if let PlanAction::Move(routes) = &verdict.plan.action
                && verdict.plan.number >= first_number
                && verdict.rejection.is_none()
                && !verdict.is_from_operator
            {
                self.routes.extend(routes);
            }
        }
        let ended =
            self.routes.extract_if(.., |route| view.moves.iter().all(|status| status.route != *route));
        ended.filter(|route| view.ownership.get_owner(route.bucket) == route.source).collect()
    }
}
