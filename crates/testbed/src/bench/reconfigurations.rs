//! Carries out the `[[reconfigurations]]` of a workload by proposals, as operators would.

use std::thread::JoinHandle;

use anyhow::{Context, Result, anyhow};
use mojave_client::Client;
use mojave_crypto::SecretKey;
use mojave_node::ValidatorKeys;
use mojave_types::{
    CONTROL_SHARD, Change, GovernanceView, Micros, Proposal, ShardAddition, ShardId, SignedProposal,
    ValidatorId, ValidatorIndex,
};
use serde::Serialize;

use super::chain::Chain;
use super::faults::{FaultContext, find_hot_shard};
use super::to_micros;
use crate::workload::{Reconfiguration, ReconfigurationKind, ShardSelector};

#[derive(Clone, Debug, Serialize)]
pub struct ReconfigurationReport {
    pub kind: ReconfigurationKind,
    pub shard: ShardId,
    pub started_s: f64,
    /// Until an added shard has its share of the buckets, a new member is ready, or a drained shard has no bucket. `None` if
    /// the run ended first.
    pub duration_ms: Option<u64>,
    /// The longest time between two blocks meanwhile: on the shard of a new member, or else on any other shard of genesis.
    pub max_commit_gap_ms: u64,
}

enum Stage {
    Submitting(JoinHandle<Result<()>>),
    AwaitingHandover,
    Converging,
    Finished(Micros),
}

struct Step {
    kind: ReconfigurationKind,
    shard: ShardId,
    started_at: Micros,
    successor: Option<(ValidatorId, ValidatorKeys)>,
    stage: Stage,
}

pub struct Reconfigurer {
    client: Client,
    load_started_at: Micros,
    /// In descending order of time.
    pending: Vec<Reconfiguration>,
    steps: Vec<Step>,
}

fn submit_change(
    client: &Client,
    keys: &[SecretKey],
    build_change: impl FnOnce(&GovernanceView) -> Change,
) -> Result<()> {
    let view = client.require_governance()?;
    let mut signed = SignedProposal::new(Proposal {
        network_id: client.network().id,
        number: view.governance.get_next_number(None),
        expires_at_ms: u64::MAX,
        changes: vec![build_change(&view)],
    });
    keys.iter().for_each(|key| signed.add_approval(key));
    Ok(client.submit_proposal(&signed).map(drop)?)
}

impl Step {
    fn start(
        planned: Reconfiguration,
        client: Client,
        context: &mut FaultContext,
        now: Micros,
    ) -> Result<Self> {
        let network = context.local.get_network().clone();
        let shard = match planned.shard {
            None => ShardId(network.shard_count() as u16),
            Some(ShardSelector::Number(shard)) => ShardId(shard as u16),
            Some(ShardSelector::Hot) => find_hot_shard(context, planned.at_s),
            Some(_) => CONTROL_SHARD,
        };
        let (mut members, mut successor) = (Vec::new(), None);
        match planned.kind {
            ReconfigurationKind::AddShard => members = context.local.prepare_shard(shard)?,
            ReconfigurationKind::RetireShard => {}
            ReconfigurationKind::ReplaceValidator => {
                // Faults take the lowest indexes.
                let id = ValidatorId { shard, index: ValidatorIndex(network.committee_size.0 as u8 - 1) };
                let (next_members, keys) = context.local.prepare_replacement(id)?;
                (members, successor) = (next_members, Some((id, keys)));
            }
        }
        let mut keys = context.local.load_approver_keys(shard)?;
        keys.extend(successor.iter().map(|(_, keys)| keys.secret_key.clone()));
        let build_change = move |view: &GovernanceView| match planned.kind {
            ReconfigurationKind::AddShard => {
                Change::AddShard(ShardAddition { members, start: view.next_shard.clone() })
            }
            ReconfigurationKind::ReplaceValidator => Change::ReplaceCommittee { shard, members },
            ReconfigurationKind::RetireShard => Change::RetireShard(shard),
        };
        let thread = std::thread::spawn(move || submit_change(&client, &keys, build_change));
        Ok(Self { kind: planned.kind, shard, started_at: now, successor, stage: Stage::Submitting(thread) })
    }

    fn has_converged(&self, context: &mut FaultContext) -> bool {
        let count_buckets = || {
            context
                .follower
                .lock_chain()
                .ownership
                .owners
                .iter()
                .filter(|owner| **owner == self.shard)
                .count()
        };
        match (&self.successor, self.kind) {
            (Some((id, _)), _) => {
                context.monitor.request_status(*id);
                context.monitor.views[id].status.is_ready
            }
            (None, ReconfigurationKind::AddShard) => {
                count_buckets() >= context.local.get_network().compute_bucket_share()
            }
            (None, _) => count_buckets() == 0,
        }
    }

    fn advance_stage(&mut self, context: &mut FaultContext, now: Micros) -> Result<()> {
        self.stage = match (std::mem::replace(&mut self.stage, Stage::Converging), &self.successor) {
            (Stage::Submitting(thread), successor) if thread.is_finished() => {
                thread.join().map_err(|_| anyhow!("the submission panicked"))??;
                context.local.install_governance()?;
                if self.kind == ReconfigurationKind::AddShard {
                    context.local.start_added_shard(self.shard)?;
                    context.monitor.follow_network(context.local.get_network());
                }
                if successor.is_some() { Stage::AwaitingHandover } else { Stage::Converging }
            }
            (Stage::AwaitingHandover, Some((id, keys)))
                if context.local.get_network().get_validator(*id).map(|info| info.public_key)
                    == Some(keys.secret_key.public_key()) =>
            {
                context.local.start_successor(*id, keys)?;
                context.monitor.reset_validator(*id);
                Stage::Converging
            }
            (Stage::Converging, _) if self.has_converged(context) => Stage::Finished(now),
            (stage, _) => stage,
        };
        Ok(())
    }
}

impl Reconfigurer {
    pub fn new(client: Client, planned: &[Reconfiguration], load_started_at: Micros) -> Self {
        let mut pending = Vec::from_iter(planned.iter().copied().rev());
        pending.sort_by(|left, right| right.at_s.total_cmp(&left.at_s));
        Self { client, load_started_at, pending, steps: Vec::new() }
    }

    /// Returns whether a proposal or a new member is on its way. Buckets move only while the planner runs.
    pub fn is_busy(&self) -> bool {
        self.steps.iter().any(|step| match step.stage {
            Stage::Submitting(_) | Stage::AwaitingHandover => true,
            Stage::Converging => step.successor.is_some(),
            Stage::Finished(_) => false,
        })
    }

    /// Starts a step that is due, unless it is busy or `is_drained`.
    pub fn poll(&mut self, context: &mut FaultContext, now: Micros, is_drained: bool) -> Result<()> {
        for step in &mut self.steps {
            step.advance_stage(context, now)
                .with_context(|| format!("{:?} of shard {} failed", step.kind, step.shard))?;
        }
        if !is_drained
            && !self.is_busy()
            && let Some(planned) =
                self.pending.pop_if(|next| now >= self.load_started_at + to_micros(next.at_s))
        {
            self.steps.push(Step::start(planned, self.client.clone(), context, now)?);
        }
        Ok(())
    }

    /// `load_ended_at` bounds the gaps of a step that has not finished, since an idle shard makes no block.
    pub fn build_reports(&self, chain: &Chain, load_ended_at: Micros) -> Vec<ReconfigurationReport> {
        let genesis_shard_count = self.client.network().genesis.committees.len();
        let build_report = |step: &Step| {
            let ended_at = if let Stage::Finished(time) = step.stage { Some(time) } else { None };
            let period = step.started_at..ended_at.unwrap_or(Micros::MAX).min(load_ended_at);
            let is_drained = |shard| {
                self.steps.iter().any(|other| {
                    other.kind == ReconfigurationKind::RetireShard
                        && other.shard.index() == shard
                        && other.started_at < period.end
                })
            };
            let is_measured = |shard: usize| match step.successor {
                Some(_) => shard == step.shard.index(),
                None => shard < genesis_shard_count && !is_drained(shard),
            };
            let shards = chain.shards.iter().enumerate().filter(|(shard, _)| is_measured(*shard));
            let pairs = shards
                .flat_map(|(_, shard)| shard.blocks.windows(2))
                .filter(|pair| period.contains(&pair[0].received_at));
            ReconfigurationReport {
                kind: step.kind,
                shard: step.shard,
                started_s: ((step.started_at - self.load_started_at) / 1000) as f64 / 1000.0,
                duration_ms: ended_at.map(|time| (time - step.started_at) / 1000),
                max_commit_gap_ms: pairs
                    .map(|pair| (pair[1].received_at.min(load_ended_at) - pair[0].received_at) / 1000)
                    .max()
                    .unwrap_or(0),
            }
        };
        self.steps.iter().map(build_report).collect()
    }
}
