//! Injects the faults of a workload on schedule, and measures the recovery from each.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use mojave_node::{Behavior, FaultCommand};
use mojave_types::{
    BucketId, CONTROL_SHARD, Height, MAX_COMMITTEE_SIZE, Micros, Network, ShardId, ValidatorId,
    ValidatorIndex, ValidatorSet,
};

use super::client_flood::ClientFlood;
use super::follower::Follower;
use super::monitor::Monitor;
use super::operator::Operator;
use super::to_micros;
use crate::LocalNetwork;
use crate::load::{Arrival, TrafficModel};
use crate::workload::{Fault, FaultKind, ShardSelector, ValidatorSelector};

/// How long a fault waits for a move before it starts one.
const MOVE_WAIT: Micros = 2_000_000;
/// A validator this many blocks behind its committee is not followed.
const MAX_SOURCE_LAG_BLOCKS: u64 = 40;

/// What happened to one `[[faults]]` table.
#[derive(Clone, Debug)]
pub struct FaultRecord {
    pub fault: Fault,
    pub validators: Vec<ValidatorId>,
    pub started_at: Option<Micros>,
    pub ended_at: Option<Micros>,
    pub recovered_at: Option<Micros>,
    pub is_exercised: bool,
    /// The bucket that the operator was asked to move for this fault.
    requested_bucket: Option<BucketId>,
    /// Those of `validators` that have not caught up since the end.
    recovering: Vec<ValidatorId>,
    /// The `injected_fault_count` of each of `validators` at the start.
    initial_injection_counts: Vec<u64>,
}

/// The combined effect of the active faults on one validator.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Condition {
    is_down: bool,
    is_paused: bool,
    behavior: Option<Behavior>,
    unreachable: BTreeSet<ValidatorId>,
}

/// What the injector acts on and observes.
pub struct FaultContext<'a> {
    pub local: &'a mut LocalNetwork,
    pub monitor: &'a mut Monitor,
    pub operator: &'a mut Operator,
    pub follower: &'a Follower,
    pub model: &'a TrafficModel,
}

pub struct FaultInjector {
    pub records: Vec<FaultRecord>,
    applied: BTreeMap<ValidatorId, Condition>,
    /// By the index of their record.
    client_floods: BTreeMap<usize, ClientFlood>,
    load_started_at: Micros,
}

impl FaultRecord {
    pub fn new(fault: Fault) -> Self {
        Self {
            fault,
            validators: Vec::new(),
            started_at: None,
            ended_at: None,
            recovered_at: None,
            is_exercised: false,
            requested_bucket: None,
            recovering: Vec::new(),
            initial_injection_counts: Vec::new(),
        }
    }

    pub fn is_active(&self) -> bool {
        self.started_at.is_some() && self.ended_at.is_none()
    }

    /// Returns whether this is a Byzantine source that has altered nothing yet, and its move has not ended.
    fn awaits_export(&self, context: &FaultContext) -> bool {
        if self.is_exercised || self.fault.shard != ShardSelector::MigrationSource {
            return false;
        }
        let chain = context.follower.lock_chain();
        let is_at_source =
            |bucket| self.validators.iter().any(|id| id.shard == chain.ownership.get_owner(bucket));
        self.fault.kind.is_byzantine()
            && (self.requested_bucket.is_some_and(is_at_source)
                || chain.list_moves().any(|observed| observed.is_active()))
    }
}

/// Returns how many of the lowest indexes `fault` can reach, given the faults that may hold the very lowest.
fn count_low_candidates(faults: &[Fault], fault: &Fault) -> usize {
    let overlaps = |other: &&Fault| {
        (other.kind.is_byzantine() || other.kind.replaces_disk())
            && (other.at_s..=other.at_s + other.duration_s).contains(&fault.at_s)
    };
    let count_validators = |other: &Fault| match other.validators {
        ValidatorSelector::Count(count) => count,
        ValidatorSelector::Site(_) => MAX_COMMITTEE_SIZE,
    };
    faults.iter().filter(overlaps).map(count_validators).sum()
}

/// Copies the disk of every validator that a `restore_old_disk` fault may choose.
pub fn back_up_disks(faults: &[Fault], local: &mut LocalNetwork) -> Result<()> {
    let restores = faults.iter().filter(|fault| fault.kind == FaultKind::RestoreOldDisk);
    let count = restores.map(|fault| count_low_candidates(faults, fault)).max().unwrap_or(0);
    let mut candidates = local.get_network().validators().filter(|id| id.index.index() < count);
    candidates.try_for_each(|id| local.back_up_disk(id))
}

/// Returns the shard whose buckets have the most scheduled load at `time_s`.
pub fn find_hot_shard(context: &FaultContext, time_s: f64) -> ShardId {
    let (network, bucket_loads) = (context.local.get_network(), context.model.estimate_bucket_loads(time_s));
    let mut loads = vec![0; network.shard_count()];
    for (owner, load) in context.follower.lock_chain().ownership.owners.iter().zip(bucket_loads) {
        loads[owner.index()] += load;
    }
    network.shards().max_by_key(|shard| loads[shard.index()]).unwrap_or(CONTROL_SHARD)
}

impl FaultInjector {
    pub fn new(faults: &[Fault], load_started_at: Micros) -> Self {
        Self {
            records: faults.iter().copied().map(FaultRecord::new).collect(),
            applied: BTreeMap::new(),
            client_floods: BTreeMap::new(),
            load_started_at,
        }
    }

    pub fn is_recovering(&self) -> bool {
        self.records.iter().any(|record| record.started_at.is_some() && record.recovered_at.is_none())
    }

    /// Starts and ends the faults that are due. Once `is_drained`, it ends all of them and starts none.
    pub fn poll(&mut self, context: &mut FaultContext, now: Micros, is_drained: bool) -> Result<()> {
        let load_started_at = self.load_started_at;
        let get_end = |fault: &Fault| load_started_at + to_micros(fault.at_s + fault.duration_s);
        // Ends come first, so that a fault can reuse the validators of one that ends at the same time.
        for record in self.records.iter_mut().filter(|record| record.is_active()) {
            if is_drained || (now >= get_end(&record.fault) && !record.awaits_export(context)) {
                record.ended_at = Some(now);
                record.recovering.clone_from(&record.validators);
            }
        }
        for (index, flood) in self
            .client_floods
            .extract_if(.., |index, _| !self.records[*index].is_active())
            .collect::<Vec<_>>()
        {
            self.records[index].is_exercised = flood.stop()? > 0;
        }
        self.apply_conditions(context)?;
        for index in 0..self.records.len() {
            let FaultRecord { fault, started_at, requested_bucket, .. } = self.records[index];
            let is_due = now >= load_started_at + to_micros(fault.at_s);
            let binds_late =
                matches!(fault.shard, ShardSelector::MigrationSource | ShardSelector::MigrationDestination);
            let is_missed = binds_late && now >= get_end(&fault) && requested_bucket.is_none();
            if started_at.is_none() && is_due && !is_drained && !is_missed {
                let shards = self.bind_shards(index, context, now);
                if !shards.is_empty() {
                    self.start_fault(index, &shards, context, now)?;
                }
            }
        }
        self.observe(context, now, is_drained);
        self.update_sources(context);
        Ok(())
    }

    /// Returns no shard while the fault waits for a move.
    fn bind_shards(&mut self, index: usize, context: &mut FaultContext, now: Micros) -> Vec<ShardId> {
        let Fault { at_s, shard: selector, kind, .. } = self.records[index].fault;
        let network = context.local.get_network();
        match selector {
            ShardSelector::Number(shard) => vec![ShardId(shard as u16)],
            ShardSelector::All => network.shards().collect(),
            ShardSelector::Control => vec![CONTROL_SHARD],
            ShardSelector::Hot => vec![find_hot_shard(context, at_s)],
            ShardSelector::MigrationSource | ShardSelector::MigrationDestination => {
                let active = context.follower.lock_chain().list_moves().find(|observed| observed.is_active());
                let has_waited = now >= self.load_started_at + to_micros(at_s) + MOVE_WAIT;
                if active.is_none() && has_waited && self.records[index].requested_bucket.is_none() {
                    let bucket = find_busiest_bucket(context.model, at_s);
                    context.operator.start_move(bucket);
                    // One move serves all faults that are waiting.
                    let is_waiting = |record: &&mut FaultRecord| {
                        self.load_started_at + to_micros(record.fault.at_s) <= now
                    };
                    self.records
                        .iter_mut()
                        .filter(is_waiting)
                        .for_each(|record| record.requested_bucket = Some(bucket));
                }
                let is_source = selector == ShardSelector::MigrationSource;
                // A Byzantine source starts with the plan. Once the move is observed, its export may be over.
                if let Some(bucket) = self.records[index].requested_bucket
                    && is_source
                    && kind.is_byzantine()
                {
                    return vec![context.follower.lock_chain().ownership.get_owner(bucket)];
                }
                let route = active.map(|observed| observed.route);
                route
                    .map(|route| if is_source { route.source } else { route.destination })
                    .into_iter()
                    .collect()
            }
        }
    }

    fn choose_validators(&self, fault: Fault, shard: ShardId, context: &FaultContext) -> Vec<ValidatorId> {
        let members = context.local.get_network().committee_size.members();
        let mut candidates: Vec<_> = members.iter().map(|index| ValidatorId { shard, index }).collect();
        let count = match fault.validators {
            ValidatorSelector::Count(count) => count,
            ValidatorSelector::Site(site) => {
                candidates.retain(|id| context.model.workload.get_site(id.index.index()) == site);
                return candidates;
            }
        };
        if !fault.kind.is_byzantine() && !fault.kind.replaces_disk() {
            candidates.reverse();
        }
        if fault.kind == FaultKind::RestoreOldDisk {
            candidates.retain(|id| context.local.directory.get_backup_path(*id).exists());
        }
        if fault.kind == FaultKind::Byzantine(Behavior::CorruptSnapshot) {
            // The first eligible validators export a bucket. A move may end without a request to any other.
            let statuses = candidates.iter().map(|id| &context.monitor.views[id].status);
            let eligible = statuses.max_by_key(|status| status.round).map(|status| status.eligible);
            candidates.sort_by_key(|id| eligible.is_some_and(|eligible| !eligible.contains(id.index)));
        }
        // Faults share validators only if the committee has too few.
        candidates.sort_by_key(|id| {
            self.records.iter().any(|other| other.is_active() && other.validators.contains(id))
        });
        candidates.truncate(count);
        candidates
    }

    fn start_fault(
        &mut self,
        index: usize,
        shards: &[ShardId],
        context: &mut FaultContext,
        now: Micros,
    ) -> Result<()> {
        let fault = self.records[index].fault;
        let validators: Vec<_> =
            shards.iter().flat_map(|shard| self.choose_validators(fault, *shard, context)).collect();
        let get_count = |id| context.monitor.views[id].status.injected_fault_count;
        let record = &mut self.records[index];
        record.initial_injection_counts = validators.iter().map(get_count).collect();
        record.validators.clone_from(&validators);
        record.started_at = Some(now);
        record.is_exercised = match fault.kind {
            FaultKind::Partition => (1..context.monitor.views.len()).contains(&validators.len()),
            kind => !kind.is_byzantine() && !validators.is_empty(),
        };
        if fault.kind == FaultKind::FaultyClient {
            self.client_floods
                .insert(index, ClientFlood::start(context.local.get_network().clone(), validators.clone())?);
        }
        self.update_sources(context);
        self.apply_conditions(context)?;
        validators.into_iter().try_for_each(|id| match fault.kind {
            FaultKind::WipeDisk => context.local.wipe_disk(id),
            FaultKind::RestoreOldDisk => context.local.restore_disk(id),
            _ => Ok(()),
        })
    }

    fn compute_conditions(&self, network: &Network) -> BTreeMap<ValidatorId, Condition> {
        let mut conditions: BTreeMap<_, _> =
            self.applied.keys().map(|id| (*id, Condition::default())).collect();
        for record in self.records.iter().filter(|record| record.is_active()) {
            for id in &record.validators {
                let condition = conditions.entry(*id).or_default();
                match record.fault.kind {
                    FaultKind::Kill | FaultKind::WipeDisk | FaultKind::RestoreOldDisk => {
                        condition.is_down = true
                    }
                    FaultKind::Pause => condition.is_paused = true,
                    FaultKind::Partition => {
                        condition
                            .unreachable
                            .extend(network.validators().filter(|id| !record.validators.contains(id)));
                    }
                    FaultKind::Byzantine(behavior) => condition.behavior = Some(behavior),
                    FaultKind::FaultyClient => {}
                }
            }
        }
        conditions
    }

    /// Brings each process to the condition that the active faults ask for.
    fn apply_conditions(&mut self, context: &mut FaultContext) -> Result<()> {
        let conditions = self.compute_conditions(context.local.get_network());
        let mut victims = Vec::new();
        for (id, expected) in conditions {
            let actual = self.applied.entry(id).or_default();
            if expected.is_down != actual.is_down {
                context.monitor.reset_validator(id);
                *actual = Condition { is_down: expected.is_down, ..Condition::default() };
                if expected.is_down {
                    victims.push(id);
                } else {
                    context.local.start_validator(id)?;
                }
            }
            if expected.is_down {
                continue;
            }
            if expected.behavior != actual.behavior {
                context.local.send_fault_command(id, &FaultCommand::SetBehavior(expected.behavior))?;
            }
            if expected.unreachable != actual.unreachable {
                let command = FaultCommand::SetUnreachable(expected.unreachable.iter().copied().collect());
                context.local.send_fault_command(id, &command)?;
            }
            if expected.is_paused != actual.is_paused {
                context.local.set_paused(id, expected.is_paused)?;
            }
            *actual = expected;
        }
        context.local.kill_validators(&victims);
        Ok(())
    }

    /// A Byzantine fault is exercised once a validator has dropped or altered a message. A fault is recovered from
    /// once its validators are ready and level with their shards, and those have certified a new block.
    fn observe(&mut self, context: &mut FaultContext, now: Micros, is_drained: bool) {
        let chain = context.follower.lock_chain();
        for record in self.records.iter_mut().filter(|record| record.recovered_at.is_none()) {
            if record.fault.kind.is_byzantine() && !record.is_exercised {
                for (id, initial_count) in record.validators.iter().zip(&record.initial_injection_counts) {
                    context.monitor.request_status(*id);
                    let count = context.monitor.views[id].status.injected_fault_count;
                    record.is_exercised |= count != 0 && count != *initial_count;
                }
            }
            let Some(ended_at) = record.ended_at else { continue };
            record.recovering.retain(|id| {
                context.monitor.request_status(*id);
                let (view, shard) = (&context.monitor.views[id], &chain.shards[id.shard.index()]);
                let has_caught_up = view.valid_at > ended_at
                    && view.status.is_ready
                    && view.status.certified_height >= shard.get_height_at(view.valid_at);
                !(has_caught_up && (is_drained || shard.get_height() > shard.get_height_at(ended_at)))
            });
            if record.recovering.is_empty() {
                record.recovered_at = Some(now);
            }
        }
    }

    /// Tells the follower which validators are honest and up to date.
    fn update_sources(&self, context: &FaultContext) {
        let network = context.local.get_network();
        let members = network.committee_size.members();
        for shard in network.shards() {
            let get_height =
                |index| context.monitor.views[&ValidatorId { shard, index }].status.certified_height;
            let max_height = members.iter().map(get_height).max().unwrap_or(Height(0));
            let is_affected = |index: ValidatorIndex, is_relevant: fn(FaultKind) -> bool| {
                self.records.iter().filter(|record| is_relevant(record.fault.kind)).any(|record| {
                    let affected = if record.is_active() { &record.validators } else { &record.recovering };
                    affected.contains(&ValidatorId { shard, index })
                })
            };
            let honest: ValidatorSet =
                members.iter().filter(|index| !is_affected(*index, FaultKind::is_byzantine)).collect();
            let is_healthy = |index: &ValidatorIndex| {
                !is_affected(*index, |_| true)
                    && get_height(*index).saturating_add(MAX_SOURCE_LAG_BLOCKS) >= max_height
            };
            let preferences = [members.iter().filter(is_healthy).collect(), honest];
            context
                .follower
                .set_sources(shard, preferences.into_iter().find(|set| !set.is_empty()).unwrap_or(members));
        }
    }
}

/// Returns the first bucket of the promoter with the highest share, or without promoters the busiest bucket.
fn find_busiest_bucket(model: &TrafficModel, time_s: f64) -> BucketId {
    let shares = model.list_shares(Arrival::locate(&model.workload.phases, time_s)).enumerate();
    match shares.reduce(|best, next| if next.1 > best.1 { next } else { best }) {
        Some((promoter_index, _)) => model.get_first_bucket(promoter_index),
        None => {
            let loads = model.estimate_bucket_loads(time_s);
            BucketId((0..loads.len()).max_by_key(|bucket| loads[*bucket]).unwrap_or(0) as u16)
        }
    }
}
