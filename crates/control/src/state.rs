//! The replicated control state and its transitions.

mod replay;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::{
    BUCKET_COUNT, BucketId, BucketLoad, BucketMove, ControlView, DemandReport, DemandView, Epoch, MoveId,
    MovePhase, MoveStatus, Network, Ownership, PlanAction, PlanVerdict, ShardEvent, ShardId, SignedPlan,
    SystemConfig,
};

use crate::demand::ShardDemands;
use crate::inflows::{InflowReport, Inflows};
use crate::plan_check::{check_plan, check_sale_plan};
use crate::sale_forecast::{SaleForecast, UpcomingSale};
use crate::system::SystemControl;
use crate::verdict_history::VerdictHistory;

/// A shard's loads count as 0 once this many report intervals have passed without a report.
const REPORT_LIFETIME_INTERVALS: u64 = 8;
/// For this many report intervals after a move, a report may cover time before the bucket's activation.
const PARTIAL_REPORT_INTERVALS: u64 = 4;
/// A staged move switches at once if its bucket has had at most this cost since the plan, which is about 0.5 MB of changed
/// rows. The bucket is unavailable while the source sends those that remain at the cut.
const MAX_EARLY_SWITCH_COST: u64 = 10_000;
/// The last report says little about the cost over a longer time.
const MAX_EARLY_SWITCH_MS: u64 = 10_000;

/// What the control shard must do after a transition.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ControlEffect {
    /// Tell the source and the destination to start the move.
    Prepare {
        id: MoveId,
        route: BucketMove,
    },
    /// Tell the source and the destination to discard the move.
    Abort {
        id: MoveId,
        route: BucketMove,
    },
    /// Start `epoch`, in which the destinations own the buckets.
    Switch {
        epoch: Epoch,
        moves: Vec<(MoveId, BucketMove)>,
        /// Present if it changes.
        config: Option<SystemConfig>,
    },
    Event(ShardEvent),
}

/// One shard's loads over one interval. A bucket that is left out has no cost and an unchanged size.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LoadReport {
    pub buckets: Vec<(BucketId, BucketLoad)>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ControlState {
    cooldown_ms: u64,
    report_interval_ms: u64,
    ownership: Ownership,
    next_plan_number: u64,
    next_move_id: MoveId,
    is_planner_paused: bool,
    /// Indexed by bucket.
    loads: Vec<BucketLoad>,
    /// The ledger time of the newest report, indexed by shard.
    reported_at_ms: Vec<u64>,
    /// In ascending order of id.
    moves: Vec<MoveStatus>,
    pinned: BTreeSet<BucketId>,
    /// The ledger time at which each bucket's last move was activated or aborted.
    move_ended_at_ms: BTreeMap<BucketId, u64>,
    verdicts: VerdictHistory,
    /// It is stored separately, because the encoding of the other fields is released.
    #[borsh(skip)]
    pub system: SystemControl,
    /// It is stored separately too.
    #[borsh(skip)]
    pub sales: Arc<SaleForecast>,
    /// It is stored separately too.
    #[borsh(skip)]
    pub demands: ShardDemands,
    /// It is stored separately too.
    #[borsh(skip)]
    pub inflows: Inflows,
    /// The time of the validators' clocks, while ledger time stands still ahead of it. Sales open by that time.
    #[borsh(skip)]
    clock_time_ms: Option<u64>,
}

impl ControlState {
    pub fn new(network: &Network) -> Self {
        let parameters = &network.settings.parameters;
        Self {
            cooldown_ms: parameters.move_cooldown_ms,
            report_interval_ms: parameters.load_report_interval_ms,
            ownership: network.build_genesis_ownership(),
            next_plan_number: 0,
            next_move_id: MoveId(0),
            is_planner_paused: false,
            loads: vec![BucketLoad::default(); BUCKET_COUNT],
            reported_at_ms: vec![0; network.shard_count()],
            moves: Vec::new(),
            pinned: BTreeSet::new(),
            move_ended_at_ms: BTreeMap::new(),
            verdicts: VerdictHistory::default(),
            system: SystemControl::new(network),
            sales: Arc::default(),
            demands: ShardDemands::default(),
            inflows: Inflows::default(),
            clock_time_ms: None,
        }
    }

    /// Lets `standstill_ms` pass without ledger time, by dating the reports and the moves earlier.
    pub fn observe_standstill(&mut self, standstill_ms: u64, clock_time_ms: Option<u64>) {
        self.clock_time_ms = clock_time_ms;
        let times_ms = (self.reported_at_ms.iter_mut())
            .chain(self.moves.iter_mut().map(|status| &mut status.started_at_ms))
            .chain(self.move_ended_at_ms.values_mut())
            .chain(self.inflows.list_times_mut());
        times_ms.for_each(|time_ms| *time_ms = time_ms.saturating_sub(standstill_ms));
    }

    /// Decides a plan whose signature is valid. A plan from a key that is not in genesis or is revoked, and a plan
    /// whose verdict is in the history, change nothing.
    pub fn apply_plan(
        &mut self,
        network: &Network,
        signed: &SignedPlan,
        ledger_time_ms: u64,
        effects: &mut Vec<ControlEffect>,
    ) {
        let is_from_operator = network.settings.is_operator_key(&signed.public_key);
        let digest = signed.plan.compute_digest();
        let is_from_planner = signed.public_key == network.settings.planner_key
            && !self.system.ignores_plans_of(&signed.public_key);
        if !(is_from_operator || is_from_planner) || self.verdicts.contains(&digest, is_from_operator) {
            return;
        }
        let view = self.build_view(ledger_time_ms);
        let rejection = if self.reports_demand() && !is_from_operator {
            let seat_counts = self.sales.list_upcoming_seats(self.clock_time_ms.unwrap_or(ledger_time_ms));
            check_sale_plan(network, &view, &signed.plan, &seat_counts).err()
        } else {
            check_plan(network, &view, &signed.plan, is_from_operator).err()
        };

        let mut plan = signed.plan.clone();
        // Only a rejected plan can be longer. This bounds the size of the history.
        match &mut plan.action {
            PlanAction::Move(routes) => {
                routes.truncate(network.settings.parameters.max_concurrent_moves as usize)
            }
            PlanAction::ActivateProtocol { ignored_validators, .. } => {
                ignored_validators.truncate(network.validators().count())
            }
            PlanAction::Abort(_)
            | PlanAction::Pin { .. }
            | PlanAction::PausePlanner { .. }
            | PlanAction::RevokeCredential { .. } => {}
        }
        let verdict = PlanVerdict { digest, plan, is_from_operator, ledger_time_ms, rejection };
        effects.push(ControlEffect::Event(ShardEvent::PlanDecided(verdict.clone())));
        self.verdicts.push(verdict);
        if rejection.is_none() {
            self.next_plan_number += 1;
            self.apply_action(&signed.plan.action, ledger_time_ms, effects);
        }
    }

    fn apply_action(&mut self, action: &PlanAction, ledger_time_ms: u64, effects: &mut Vec<ControlEffect>) {
        match *action {
            PlanAction::Move(ref routes) => {
                for &route in routes {
                    let id = self.next_move_id;
                    self.next_move_id.0 += 1;
                    self.moves.push(MoveStatus {
                        id,
                        route,
                        phase: MovePhase::Copying,
                        started_at_ms: ledger_time_ms,
                    });
                    effects.push(ControlEffect::Prepare { id, route });
                    effects.push(ControlEffect::Event(ShardEvent::MoveStarted { id, route }));
                }
            }
            PlanAction::Abort(id) => self.abort_move(id, ledger_time_ms, effects),
            PlanAction::Pin { bucket, is_pinned: true } => _ = self.pinned.insert(bucket),
            PlanAction::Pin { bucket, is_pinned: false } => _ = self.pinned.remove(&bucket),
            PlanAction::PausePlanner { is_paused } => self.is_planner_paused = is_paused,
            PlanAction::ActivateProtocol { version, .. } => self.system.activate_protocol(version),
            PlanAction::RevokeCredential { key, expires_at_ms } => {
                self.system.revoke_credential(key, expires_at_ms)
            }
        }
    }

    /// Aborts the move unless it is unknown, finished or switched.
    pub fn abort_move(&mut self, id: MoveId, ledger_time_ms: u64, effects: &mut Vec<ControlEffect>) {
        if self.moves.iter().any(|status| status.id == id && status.phase != MovePhase::Switched)
            && let Some(route) = self.end_move(id, ledger_time_ms)
        {
            effects.push(ControlEffect::Abort { id, route });
            effects.push(ControlEffect::Event(ShardEvent::MoveAborted { id }));
        }
    }

    /// Aborts the moves to `shard` that have not switched, so that it gets no further bucket.
    pub fn abort_moves_to(&mut self, shard: ShardId, ledger_time_ms: u64, effects: &mut Vec<ControlEffect>) {
        let incoming = self.moves.iter().filter(|status| status.route.destination == shard);
        for id in Vec::from_iter(incoming.map(|status| status.id)) {
            self.abort_move(id, ledger_time_ms, effects);
        }
    }

    fn end_move(&mut self, id: MoveId, ledger_time_ms: u64) -> Option<BucketMove> {
        let index = self.moves.iter().position(|status| status.id == id)?;
        let route = self.moves.remove(index).route;
        self.move_ended_at_ms.insert(route.bucket, ledger_time_ms);
        Some(route)
    }

    /// Replaces the loads of the buckets that `shard` owns. A bucket that has just moved keeps the cost that its
    /// source reported, because the destination has not yet measured it for a whole interval.
    pub fn apply_load_report(&mut self, shard: ShardId, report: LoadReport, ledger_time_ms: u64) {
        let Some(reported_at_ms) = self.reported_at_ms.get_mut(shard.index()) else { return };
        *reported_at_ms = ledger_time_ms;
        self.demands.0.remove(&shard);
        self.inflows.remove_expired(self.report_interval_ms, ledger_time_ms);

        let mut is_measured: Vec<bool> = self.ownership.owners.iter().map(|owner| *owner == shard).collect();
        for status in self.moves.iter().filter(|status| status.phase == MovePhase::Switched) {
            is_measured[status.route.bucket.index()] = false;
        }
        let partial_ms = self.report_interval_ms.saturating_mul(PARTIAL_REPORT_INTERVALS);
        for (bucket, ended_at_ms) in &self.move_ended_at_ms {
            is_measured[bucket.index()] &= ledger_time_ms >= ended_at_ms.saturating_add(partial_ms);
        }
        for (load, _) in self.loads.iter_mut().zip(&is_measured).filter(|(_, is_measured)| **is_measured) {
            load.cost_per_s = 0;
        }
        for (bucket, load) in report.buckets {
            if is_measured.get(bucket.index()) == Some(&true) {
                self.loads[bucket.index()] = load;
            }
        }
    }

    /// Adds to the load report that `shard` has just sent.
    pub fn apply_demand_report(&mut self, shard: ShardId, mut report: DemandReport) {
        for costs in [&mut report.refused_costs, &mut report.read_costs] {
            costs.retain(|(bucket, _)| bucket.index() < BUCKET_COUNT);
        }
        report.read_costs.retain(|(bucket, _)| self.ownership.get_owner(*bucket) == shard);
        self.demands.0.insert(shard, Arc::new(report));
    }

    pub fn apply_inflow_report(&mut self, shard: ShardId, report: InflowReport, ledger_time_ms: u64) {
        self.inflows.add_report(shard, report, self.report_interval_ms, ledger_time_ms);
    }

    pub fn apply_upcoming_sale(&mut self, sale: UpcomingSale, ledger_time_ms: u64) {
        Arc::make_mut(&mut self.sales).add_sale(sale, self.clock_time_ms.unwrap_or(ledger_time_ms));
    }

    /// Marks a move whose destination has its copy for the next switch, if its backlog is small.
    pub fn apply_staged(&mut self, id: MoveId, ledger_time_ms: u64) {
        let Some(status) = self.moves.iter().find(|status| status.id == id) else { return };
        let elapsed_ms = ledger_time_ms.saturating_sub(status.started_at_ms);
        let cost_per_s = u64::from(self.loads[status.route.bucket.index()].cost_per_s);
        if elapsed_ms <= MAX_EARLY_SWITCH_MS && cost_per_s * elapsed_ms / 1000 <= MAX_EARLY_SWITCH_COST {
            self.apply_caught_up(id);
        }
    }

    /// Marks the move for the next switch. An unknown or finished `id` is ignored.
    pub fn apply_caught_up(&mut self, id: MoveId) {
        let is_copying = |status: &&mut MoveStatus| status.id == id && status.phase == MovePhase::Copying;
        if let Some(status) = self.moves.iter_mut().find(is_copying) {
            status.phase = MovePhase::CaughtUp;
        }
    }

    /// Ends a switched move and starts its bucket's cooldown. Any other `id` is ignored.
    pub fn apply_activated(&mut self, id: MoveId, ledger_time_ms: u64) {
        if self.moves.iter().any(|status| status.id == id && status.phase == MovePhase::Switched) {
            self.end_move(id, ledger_time_ms);
        }
    }

    /// Starts one epoch with all moves that have caught up and the new configuration, if there is either.
    pub fn end_block(&mut self, ledger_time_ms: u64, effects: &mut Vec<ControlEffect>) {
        let retention_ms =
            self.cooldown_ms.max(self.report_interval_ms.saturating_mul(PARTIAL_REPORT_INTERVALS));
        self.move_ended_at_ms
            .retain(|_, ended_at_ms| ledger_time_ms < ended_at_ms.saturating_add(retention_ms));

        let mut moves = Vec::new();
        for status in self.moves.iter_mut().filter(|status| status.phase == MovePhase::CaughtUp) {
            status.phase = MovePhase::Switched;
            self.ownership.owners[status.route.bucket.index()] = status.route.destination;
            moves.push((status.id, status.route));
        }
        let config = self.system.take_change(ledger_time_ms);
        if !moves.is_empty() || config.is_some() {
            self.ownership.epoch += 1;
            effects.push(ControlEffect::Switch { epoch: self.ownership.epoch, moves, config });
        }
    }

    /// Starts an epoch without moves, and returns it.
    pub fn start_epoch(&mut self) -> Epoch {
        self.ownership.epoch += 1;
        self.ownership.epoch
    }

    /// The validators of the new shard must support `version`, since they start with it.
    pub fn add_shard(&mut self, network: &Network, version: mojave_types::ProtocolVersion) {
        self.reported_at_ms.push(0);
        self.system.supported_versions.push(vec![version; network.committee_size.0]);
    }

    pub fn set_parameters(&mut self, parameters: &mojave_types::Parameters) {
        self.cooldown_ms = parameters.move_cooldown_ms;
        self.report_interval_ms = parameters.load_report_interval_ms;
    }

    fn reports_demand(&self) -> bool {
        self.system.config.protocol_version.find_config().is_some_and(|protocol| protocol.reports_demand)
    }

    fn is_report_outdated(&self, shard: ShardId, ledger_time_ms: u64) -> bool {
        let lifetime_ms = self.report_interval_ms.saturating_mul(REPORT_LIFETIME_INTERVALS);
        let reported_at_ms = self.reported_at_ms.get(shard.index());
        reported_at_ms.is_none_or(|time_ms| ledger_time_ms > time_ms.saturating_add(lifetime_ms))
    }

    fn list_current_demands(&self, ledger_time_ms: u64) -> ShardDemands {
        let mut demands = self.demands.clone();
        demands.0.retain(|shard, _| !self.is_report_outdated(*shard, ledger_time_ms));
        demands
    }

    /// The upcoming seats are those at `sale_time_ms`, since ledger time stands still on an idle network.
    pub fn build_demand_view(&self, ledger_time_ms: u64, sale_time_ms: u64) -> DemandView {
        DemandView {
            upcoming_seat_counts: self.sales.list_upcoming_seats(sale_time_ms),
            ..self.list_current_demands(ledger_time_ms).build_view(&self.ownership)
        }
    }

    pub fn build_view(&self, ledger_time_ms: u64) -> ControlView {
        let loads = self.loads.iter().zip(&self.ownership.owners).map(|(load, owner)| {
            let is_outdated = self.is_report_outdated(*owner, ledger_time_ms);
            if is_outdated { BucketLoad { cost_per_s: 0, ..*load } } else { *load }
        });
        let mut loads: Vec<_> = loads.collect();
        self.list_current_demands(ledger_time_ms).add_costs(&mut loads);
        // A shard that is silent while most others report may be cut off from them, which must show as no load.
        let is_reporting = |shard: ShardId| !self.is_report_outdated(shard, ledger_time_ms);
        let shard_count = self.reported_at_ms.len();
        let reporting_count = (0..shard_count as u16).filter(|shard| is_reporting(ShardId(*shard))).count();
        let has_inflow =
            |bucket| 2 * reporting_count <= shard_count || is_reporting(self.ownership.get_owner(bucket));
        self.inflows.raise_costs(&mut loads, has_inflow, self.report_interval_ms, ledger_time_ms);
        if !self.reports_demand() {
            let protocol = self.system.config.protocol_version.find_config();
            let min_base_cost = protocol.map_or(0, |protocol| protocol.min_forecast_base_cost);
            let sale_time_ms = self.clock_time_ms.unwrap_or(ledger_time_ms);
            self.sales.add_costs(&mut loads, min_base_cost, self.reported_at_ms.len(), sale_time_ms);
        }
        let cooling_down = (self.move_ended_at_ms.iter())
            .map(|(bucket, ended_at_ms)| (*bucket, ended_at_ms.saturating_add(self.cooldown_ms)))
            .filter(|(_, until_ms)| ledger_time_ms < *until_ms);
        ControlView {
            ledger_time_ms,
            ownership: self.ownership.clone(),
            next_plan_number: self.next_plan_number,
            is_planner_paused: self.is_planner_paused,
            loads,
            moves: self.moves.clone(),
            pinned: self.pinned.iter().copied().collect(),
            cooling_down: cooling_down.collect(),
            verdicts: self.verdicts.to_vec(),
            system_config: self.system.config.clone(),
            supported_versions: self.system.supported_versions.clone(),
        }
    }
}
