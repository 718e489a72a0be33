//! Carries the segments and acknowledgements of channels between this shard and the others.

mod assembly;
mod inbound;
mod outbound;
mod pulls;
mod repairs;
mod routes;
#[cfg(test)]
mod tests;

use std::borrow::Borrow;
use std::collections::VecDeque;
use std::sync::Arc;

use mojave_consensus::MAX_BATCH_BYTES;
use mojave_execution::{ExecutedBlock, Executor};
use mojave_types::{
    Bundle, Certificate, Item, MAX_CERTIFICATE_DESCENDANTS, Micros, Round, ShardId, ValidatorId, VerifiedItem,
};
use rand_chacha::ChaCha20Rng;

use self::assembly::Assembly;
use self::inbound::InboundRelay;
use self::outbound::OutboundRelay;
pub(crate) use self::outbound::build_pull_reply;
use crate::commit_time::CommitTime;
use crate::config::Config;
use crate::cost::{self, Cost};
use crate::message::{BlockSignature, BundlePurpose, ChannelPull};
use crate::outbox::Outbox;

pub(crate) struct Relay {
    config: Arc<Config>,
    /// Indexed by source shard.
    assemblies: Vec<Assembly>,
    inbound: InboundRelay,
    outbound: OutboundRelay,
}

impl Relay {
    pub fn new(config: Arc<Config>, rng: ChaCha20Rng) -> Self {
        Self {
            assemblies: config.network.shards().map(|_| Assembly::default()).collect(),
            inbound: InboundRelay::new(config.clone(), rng),
            outbound: OutboundRelay::new(config.clone()),
            config,
        }
    }

    /// Starts again with the shards of `config`. As after a restart, pulls repair what it forgets.
    pub fn restart(&mut self, config: Arc<Config>) {
        *self = Self::new(config, rand::SeedableRng::from_rng(&mut self.inbound.rng));
    }

    pub fn set_commit_time(&mut self, commit_time: CommitTime) {
        self.inbound.set_commit_time(commit_time);
        self.outbound.set_commit_time(commit_time);
    }

    /// Sets the current round, or `None` while consensus is idle.
    pub fn set_active_round(&mut self, active_round: Option<Round>) {
        self.outbound.set_active_round(active_round);
    }

    pub fn handle_bundle(
        &mut self,
        from: ValidatorId,
        bundle: Box<Bundle>,
        purpose: BundlePurpose,
        executor: &Executor,
        outbox: &mut Outbox,
        now: Micros,
    ) -> Cost {
        let size_bytes = borsh::object_length(&bundle).unwrap_or(0);
        // Honest validators push only to their own index. Otherwise one sender could have all n propose a segment.
        let is_expected = match purpose {
            BundlePurpose::Primary | BundlePurpose::Backup => from.index == self.config.id.index,
            BundlePurpose::Uncertified => {
                from.index == self.config.id.index && bundle.certificate.descendants.is_empty()
            }
            BundlePurpose::Repair => self.outbound.claim_reply(from),
        };
        if !is_expected
            || bundle.source() != from.shard
            || size_bytes > MAX_BATCH_BYTES
            || bundle.certificate.descendants.len() > MAX_CERTIFICATE_DESCENDANTS
            || !self.inbound.is_acceptable(from, &bundle, executor, now)
        {
            return cost::estimate_bytes(size_bytes);
        }
        let verification_cost = cost::estimate_verification(&bundle.certificate)
            + cost::DIGEST * (2 * bundle.run.segments.len() + bundle.run.later_digests.len()) as Cost;
        if purpose == BundlePurpose::Uncertified {
            self.assemblies[from.shard.index()].insert_bundle(bundle);
            let assembly_cost = self.assemble_bundles(from.shard, executor, now);
            return cost::estimate_bytes(size_bytes) + verification_cost + assembly_cost;
        }
        if purpose == BundlePurpose::Repair && !self.inbound.is_proposed(&bundle, purpose, executor) {
            self.outbound.continue_pull(from, &bundle, executor, outbox);
        }
        self.inbound.hold_bundle(from, (bundle, size_bytes), purpose, executor, now);
        cost::estimate_bytes(size_bytes) + verification_cost
    }

    /// Handles a block signature of another shard.
    pub fn handle_signature(
        &mut self,
        from: ValidatorId,
        signature: BlockSignature,
        executor: &Executor,
        now: Micros,
    ) -> Cost {
        self.assemblies[from.shard.index()].insert_signature(from.index, signature);
        cost::TABLE_ENTRY + self.assemble_bundles(from.shard, executor, now)
    }

    /// Verifies and queues the bundles of `source` that have 2f+1 signatures.
    fn assemble_bundles(&mut self, source: ShardId, executor: &Executor, now: Micros) -> Cost {
        let (assembly, network) = (&mut self.assemblies[source.index()], &self.config.network);
        let mut total_cost = 0;
        while let Some(bundle) = assembly.take_signed_bundle(network) {
            total_cost += cost::estimate_verification(&bundle.certificate);
            if let Err(item) = self.inbound.queue_assembled_bundle(bundle, executor, now)
                && let Item::Bundle(bundle) | Item::RecordedBundle(bundle, _) = *item
                && !assembly.restore_bundle(bundle, network)
            {
                self.inbound.penalize_sender(ValidatorId { shard: source, index: self.config.id.index }, now);
            }
        }
        total_cost
    }

    pub fn handle_pull(
        &mut self,
        from: ValidatorId,
        pull: ChannelPull,
        bundle: Option<Box<Bundle>>,
        executor: &Executor,
        outbox: &mut Outbox,
    ) -> Cost {
        self.outbound.handle_pull(from, pull, bundle, executor, outbox)
    }

    /// Notes the bundles in an unverified batch of this committee.
    pub fn observe_proposed<'a>(&mut self, items: impl Iterator<Item = &'a Item>, executor: &Executor) {
        items.filter_map(Item::get_bundle).for_each(|bundle| self.inbound.observe_proposal(bundle, executor));
    }

    pub fn observe_executed<'a>(
        &mut self,
        items: impl Iterator<Item = &'a VerifiedItem>,
        executor: &Executor,
    ) {
        items
            .filter_map(|item| executor.find_current_bundle(item.item()))
            .for_each(|bundle| self.outbound.observe_bundle(bundle));
    }

    /// Drops the bundles that execution no longer needs, and restarts or cancels the pull timers.
    pub fn follow_execution(&mut self, executor: &Executor, outbox: &mut Outbox, now: Micros) {
        let eligible = executor.get_header().eligible;
        for peer in self.config.list_other_shards() {
            let progress = executor.get_channel_progress(peer);
            self.inbound.prune(peer, &progress);
            self.outbound.update_progress(peer, &progress, eligible, outbox, now);
        }
    }

    pub fn push_signed_block(
        &self,
        block: &ExecutedBlock,
        signature: BlockSignature,
        executor: &mut Executor,
        outbox: &mut Outbox,
    ) {
        self.outbound.push_signed_block(block, signature, executor, outbox);
    }

    pub fn push_certified_block(
        &mut self,
        block: (&ExecutedBlock, &Certificate),
        is_pushed: bool,
        executor: &mut Executor,
        outbox: &mut Outbox,
    ) {
        self.outbound.push_certified_block(block, is_pushed, executor, outbox);
    }

    /// Returns the size of the bundles that [`Self::take_verified_bundles`] would return.
    pub fn get_verified_bytes(&self) -> usize {
        self.inbound.get_verified_bytes()
    }

    /// Returns the bundles that may be sent ahead of this validator's next vertex.
    pub fn take_verified_bundles(&mut self) -> VecDeque<VerifiedItem> {
        self.inbound.take_verified_bundles()
    }

    pub fn has_due_bundle(&self, now: Micros) -> bool {
        self.inbound.has_due_bundle(now)
    }

    /// Returns the bundles for this validator's next vertex. It uses `executor` only if a held one is due.
    pub fn take_due_bundles(&mut self, executor: &impl Borrow<Executor>, now: Micros) -> Vec<VerifiedItem> {
        self.inbound.take_due_bundles(executor, now)
    }

    /// Sends the pulls that are due. Only a validator that is ready calls it.
    pub fn poll(&mut self, executor: &Executor, outbox: &mut Outbox, now: Micros) {
        self.outbound.poll(executor, outbox, now);
    }

    pub fn next_deadline(&self, is_ready: bool, now: Micros) -> Option<Micros> {
        // A bundle that is already due has been offered to consensus, which takes it with its next proposal.
        let propose_at = self.inbound.find_due_time().filter(|due_at| *due_at > now);
        propose_at.into_iter().chain(self.outbound.next_deadline().filter(|_| is_ready)).min()
    }
}
