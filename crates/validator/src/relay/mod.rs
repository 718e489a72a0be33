//! Carries the segments and acknowledgements of channels between this shard and the others.

mod inbound;
mod outbound;
mod pulls;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use mojave_consensus::MAX_BATCH_BYTES;
use mojave_execution::Executor;
use mojave_types::{
    Bundle, Item, MAX_CERTIFICATE_DESCENDANTS, Micros, Round, SegmentRun, ShardId, ValidatorId, VerifiedItem,
};
use rand_chacha::ChaCha20Rng;

use self::inbound::InboundRelay;
use self::outbound::OutboundRelay;
use crate::chain::CertifiedTip;
use crate::commit_time::CommitTime;
use crate::config::Config;
use crate::cost::{self, Cost};
use crate::message::{BundlePurpose, ChannelPull};
use crate::outbox::Outbox;

pub(crate) struct Relay {
    config: Arc<Config>,
    inbound: InboundRelay,
    outbound: OutboundRelay,
}

fn get_bundle(item: &Item) -> Option<&Bundle> {
    if let Item::Bundle(bundle) = item { Some(bundle) } else { None }
}

impl Relay {
    pub fn new(config: Arc<Config>, rng: ChaCha20Rng) -> Self {
        Self {
            inbound: InboundRelay::new(config.clone(), rng),
            outbound: OutboundRelay::new(config.clone()),
            config,
        }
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
            BundlePurpose::Repair => self.outbound.claim_reply(from),
        };
        if !is_expected
            || bundle.source() != from.shard
            || size_bytes > MAX_BATCH_BYTES
            || bundle.certificate.descendants.len() > MAX_CERTIFICATE_DESCENDANTS
        {
            return cost::estimate_bytes(size_bytes);
        }
        let verification_cost = cost::estimate_verification(&bundle.certificate)
            + cost::DIGEST * (2 * bundle.run.segments.len() + bundle.run.later_digests.len()) as Cost;
        if self.inbound.is_proposed_at_once(&bundle, purpose, executor) {
            self.outbound.continue_pull(from, &bundle, executor, outbox);
        }
        self.inbound.hold_bundle(from, (bundle, size_bytes), purpose, executor, now);
        cost::estimate_bytes(size_bytes) + verification_cost
    }

    pub fn handle_pull(
        &mut self,
        from: ValidatorId,
        pull: ChannelPull,
        tip: Option<&CertifiedTip>,
        executor: &mut Executor,
        outbox: &mut Outbox,
    ) -> Cost {
        self.outbound.handle_pull(from, pull, tip, executor, outbox)
    }

    /// Notes the bundles in an unverified batch of this committee.
    pub fn observe_proposed<'a>(&mut self, items: impl Iterator<Item = &'a Item>, executor: &Executor) {
        items.filter_map(get_bundle).for_each(|bundle| self.inbound.observe_proposal(bundle, executor));
    }

    pub fn observe_executed<'a>(&mut self, items: impl Iterator<Item = &'a VerifiedItem>) {
        items
            .filter_map(|item| get_bundle(item.item()))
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

    /// Pushes the segments that the block `tip` has `sent`, on each channel where it is this validator's turn.
    pub fn push_segments(
        &self,
        tip: &CertifiedTip,
        sent: &[(ShardId, SegmentRun)],
        executor: &mut Executor,
        outbox: &mut Outbox,
    ) {
        for (peer, run) in sent {
            self.outbound.push_segments(tip, *peer, run.first_sequence, executor, outbox);
        }
    }

    pub fn has_due_bundle(&self, now: Micros) -> bool {
        self.inbound.has_due_bundle(now)
    }

    /// Returns the bundles for this validator's next vertex.
    pub fn take_due_bundles(&mut self, executor: &Executor, now: Micros) -> Vec<VerifiedItem> {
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
