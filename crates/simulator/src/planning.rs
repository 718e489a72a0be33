//! Draws plans: an operator that moves buckets back and forth, and a planner that aborts, replays and lies.

use std::collections::BTreeSet;

use mojave_types::testing::{derive_key, derive_validator_key};
use mojave_types::{
    BucketId, BucketMove, Change, ControlView, MoveId, Network, Parameters, Plan, PlanAction, Proposal,
    ProtocolVersion, ShardId, SignedPlan, SignedProposal, ValidatorId,
};
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha20Rng;

use crate::setup::USED_BUCKET_COUNT;

pub struct Planning {
    rng: ChaCha20Rng,
    submitted: Vec<SignedPlan>,
    /// The validators that any activation plan has ignored.
    pub ignored_validators: BTreeSet<ValidatorId>,
}

impl Planning {
    pub fn new(rng: ChaCha20Rng) -> Self {
        Self { rng, submitted: Vec::new(), ignored_validators: BTreeSet::new() }
    }

    fn draw_moves(&mut self, view: &ControlView) -> PlanAction {
        let shard_count = view.supported_versions.len() as u16;
        let is_settled = |bucket: &BucketId| view.moves.iter().all(|status| status.route.bucket != *bucket);
        let mut moves = Vec::new();
        for bucket in (0..USED_BUCKET_COUNT).map(BucketId).filter(is_settled) {
            let source = view.ownership.get_owner(bucket);
            let destination =
                ShardId((source.0 + self.rng.random_range(1..shard_count.max(2))) % shard_count);
            moves.extend(self.rng.random_bool(0.5).then_some(BucketMove { bucket, source, destination }));
        }
        PlanAction::Move(moves)
    }

    fn draw_malicious_action(&mut self) -> PlanAction {
        let mut draw_shard = || ShardId(self.rng.random_range(0..4));
        let (source, destination) = (draw_shard(), draw_shard());
        let bucket = BucketId(if self.rng.random_bool(0.8) {
            self.rng.random_range(0..USED_BUCKET_COUNT)
        } else {
            u16::MAX
        });
        match self.rng.random_range(0..4) {
            0 => PlanAction::Abort(MoveId(self.rng.random_range(0..8))),
            1 => PlanAction::Pin { bucket, is_pinned: true },
            _ => PlanAction::Move(vec![
                BucketMove { bucket, source, destination };
                self.rng.random_range(1..3)
            ]),
        }
    }

    /// Returns a plan that activates the latest protocol without the validators that have not reported it.
    pub fn sign_activation(&mut self, network: &Network, view: &ControlView) -> SignedPlan {
        let version = ProtocolVersion::LATEST;
        let is_outdated = |id: &ValidatorId| {
            view.supported_versions
                .get(id.shard.index())
                .is_some_and(|versions| versions[id.index.index()] < version)
        };
        let ignored_validators: Vec<_> = network.validators().filter(is_outdated).collect();
        self.ignored_validators.extend(&ignored_validators);
        let action = PlanAction::ActivateProtocol { version, ignored_validators };
        // A copy of a rejected plan would keep its verdict, so each attempt has an expiry of its own.
        let expires_at_ms = self.rng.random_range(u64::MAX / 2..u64::MAX);
        Plan { number: view.next_plan_number, expires_at_ms, action }.sign(network, &derive_key("operator"))
    }

    /// Returns a proposal of other parameters. One in five is stale, and one in four lacks an approval.
    pub fn draw_proposal(&mut self, network: &Network) -> SignedProposal {
        let (rng, genesis) = (&mut self.rng, &network.genesis);
        let parameters = Parameters {
            fee_bps: rng.random_range(0..2000),
            snapshot_interval_ms: genesis.parameters.snapshot_interval_ms * rng.random_range(1..3),
            load_report_interval_ms: genesis.parameters.load_report_interval_ms * rng.random_range(1..3),
            max_channel_backlog_bytes: genesis.parameters.max_channel_backlog_bytes * rng.random_range(1..3),
            ..genesis.parameters.clone()
        };
        let mut signed = SignedProposal::new(Proposal {
            network_id: network.id,
            number: network
                .get_known_governance()
                .get_next_number(None)
                .saturating_sub(rng.random_bool(0.2).into()),
            expires_at_ms: u64::MAX,
            changes: vec![Change::SetParameters(parameters)],
        });
        let members = network.validators().take(network.committee_size.quorum());
        members
            .map(derive_validator_key)
            .chain([derive_key("operator")])
            .for_each(|key| signed.add_approval(&key));
        if rng.random_bool(0.25) {
            signed.approvals.remove(rng.random_range(0..signed.approvals.len()));
        }
        signed
    }

    pub fn draw_plan(&mut self, network: &Network, view: &ControlView) -> Option<SignedPlan> {
        if view.system_config.protocol_version < ProtocolVersion::LATEST && self.rng.random_bool(0.5) {
            return Some(self.sign_activation(network, view));
        }
        let (action, signer) = match self.rng.random_range(0..20) {
            0 => return self.submitted.choose(&mut self.rng).cloned(),
            1..4 => (self.draw_malicious_action(), "planner"),
            4..7 if !view.moves.is_empty() => {
                (PlanAction::Abort(view.moves.choose(&mut self.rng)?.id), "planner")
            }
            _ => (self.draw_moves(view), "operator"),
        };
        let plan = Plan { number: view.next_plan_number, expires_at_ms: u64::MAX, action }
            .sign(network, &derive_key(signer));
        self.submitted.push(plan.clone());
        Some(plan)
    }
}
