//! What became of the moves of accepted plans. The control state keeps only those in progress, so it is derived.

use std::collections::BTreeMap;

use mojave_types::{BucketMove, ControlView, MoveId, PlanAction, PlanVerdict};
use serde::Serialize;
use utoipa::ToSchema;

/// `unknown`: it has ended, but the plans that tell how are no longer listed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum MoveOutcome {
    InProgress,
    Finished,
    Aborted,
    Unknown,
}

#[derive(Default)]
struct PlanMoves {
    /// The moves of a plan have consecutive ids, and the next plan continues them.
    first_id: Option<u32>,
    moves: Vec<(BucketMove, MoveOutcome)>,
}

/// The accepted plans that the control state lists, by number.
#[derive(Default)]
pub struct MoveLog(BTreeMap<u64, PlanMoves>);

fn list_routes(verdict: &PlanVerdict) -> &[BucketMove] {
    if let PlanAction::Move(routes) = &verdict.plan.action { routes } else { &[] }
}

impl MoveLog {
    pub fn record_view(&mut self, view: &ControlView) {
        let accepted = view.verdicts.iter().filter(|verdict| verdict.rejection.is_none());
        let accepted: BTreeMap<_, _> = accepted.map(|verdict| (verdict.plan.number, verdict)).collect();
        self.0.retain(|number, _| accepted.contains_key(number));
        // Each bucket's owner after the plan at hand, found by undoing the later ones.
        let mut owners: Vec<_> = view.ownership.owners.iter().copied().map(Some).collect();
        let mut in_progress: BTreeMap<_, _> =
            view.moves.iter().map(|status| (status.route.bucket, status)).collect();
        let mut later_number = view.next_plan_number;
        for (number, verdict) in accepted.into_iter().rev() {
            if std::mem::replace(&mut later_number, number) != number.saturating_add(1) {
                owners.fill(None);
            }
            let plan = self.0.entry(number).or_default();
            let routes = list_routes(verdict);
            plan.moves.extend(
                routes[plan.moves.len().min(routes.len())..]
                    .iter()
                    .map(|route| (*route, MoveOutcome::Unknown)),
            );
            for (offset, (route, outcome)) in (0..).zip(&mut plan.moves) {
                let status = in_progress.remove(&route.bucket);
                let owner =
                    owners.get_mut(route.bucket.index()).and_then(|owner| owner.replace(route.source));
                // A move is dated earlier while ledger time stands still.
                *outcome =
                    match (status.filter(|status| status.started_at_ms <= verdict.ledger_time_ms), owner) {
                        (Some(status), _) => {
                            plan.first_id = status.id.0.checked_sub(offset);
                            MoveOutcome::InProgress
                        }
                        (None, Some(owner)) if owner == route.destination => MoveOutcome::Finished,
                        (None, Some(_)) => MoveOutcome::Aborted,
                        (None, None) if *outcome == MoveOutcome::InProgress => MoveOutcome::Unknown,
                        (None, None) => *outcome,
                    };
            }
        }
        self.derive_ids();
    }

    /// Extends the known ids to the plans before and after, as far as none is missing.
    fn derive_ids(&mut self) {
        let mut next = (0, Some(0));
        for (number, plan) in &mut self.0 {
            plan.first_id = plan.first_id.or(next.1.filter(|_| next.0 == *number));
            next = (
                number.saturating_add(1),
                plan.first_id.and_then(|id| id.checked_add(plan.moves.len() as u32)),
            );
        }
        let mut later = (0, None::<u32>);
        for (number, plan) in self.0.iter_mut().rev() {
            let end_id = later.1.filter(|_| later.0 == number.saturating_add(1));
            plan.first_id = plan.first_id.or(end_id.and_then(|id| id.checked_sub(plan.moves.len() as u32)));
            later = (*number, plan.first_id);
        }
    }

    /// It is empty unless the plan is accepted and moves buckets.
    pub fn list_moves(&self, verdict: &PlanVerdict) -> &[(BucketMove, MoveOutcome)] {
        let plan = self.0.get(&verdict.plan.number).filter(|_| verdict.rejection.is_none());
        plan.map_or(&[], |plan| &plan.moves)
    }

    pub fn find_route(&self, id: MoveId) -> Option<BucketMove> {
        self.0.values().find_map(|plan| Some(plan.moves.get(id.0.checked_sub(plan.first_id?)? as usize)?.0))
    }
}
