//! Crashes aimed at the steps of a move and of a state sync, which are too short for random times to hit often.

use std::collections::BTreeSet;

use mojave_execution::{ChannelMessage, parse_segment};
use mojave_sync::Subject;
use mojave_types::ShardId;
use mojave_validator::PeerMessage;
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::cluster::Cluster;
use crate::fault::{Fault, NodeIndex};
use crate::summary::Counter;

/// A run has at most this many crashes at one kind of step, so that the step completes in the end.
const MAX_CRASHES_PER_STEP: u64 = 3;

#[derive(Default)]
pub(crate) struct StepFaults {
    /// The source, the destination and the sequence of each segment that was relayed.
    seen_segments: BTreeSet<(ShardId, ShardId, u64)>,
}

fn find_step(message: ChannelMessage) -> Option<Counter> {
    match message {
        ChannelMessage::Prepare { .. } => Some(Counter::CrashesAtPrepare),
        ChannelMessage::Manifest { .. } => Some(Counter::CrashesAtManifest),
        ChannelMessage::Ready { .. } | ChannelMessage::Staged { .. } => Some(Counter::CrashesAtReady),
        ChannelMessage::Delta { .. } => Some(Counter::CrashesAtDelta),
        ChannelMessage::CaughtUp { .. } => Some(Counter::CrashesAtCaughtUp),
        ChannelMessage::Epoch { .. } | ChannelMessage::ConfiguredEpoch { .. } => {
            Some(Counter::CrashesAtEpoch)
        }
        ChannelMessage::Handoff { .. }
        | ChannelMessage::SealBounds { .. }
        | ChannelMessage::SealedRange { .. } => Some(Counter::CrashesAtHandoff),
        ChannelMessage::Activated { .. } => Some(Counter::CrashesAtActivated),
        ChannelMessage::Abort { .. }
        | ChannelMessage::ExportLost { .. }
        | ChannelMessage::DestinationAhead { .. } => Some(Counter::CrashesAtAbort),
        ChannelMessage::Receipt(_)
        | ChannelMessage::FirstReceipt { .. }
        | ChannelMessage::Load(_)
        | ChannelMessage::UpcomingSale(_)
        | ChannelMessage::Demand(_)
        | ChannelMessage::Inflow(_)
        | ChannelMessage::CartTimeout { .. }
        | ChannelMessage::ReturnApplied { .. }
        | ChannelMessage::IntroductionPart { .. }
        | ChannelMessage::OrderRate(_)
        | ChannelMessage::Draw(_)
        | ChannelMessage::SupportedVersions(_)
        | ChannelMessage::EventCancelled(_)
        | ChannelMessage::Outcome { .. }
        | ChannelMessage::MoveCongested { .. }
        | ChannelMessage::MoveDecongested { .. }
        | ChannelMessage::DeltaCongestion { .. }
        | ChannelMessage::TimeProbe { .. }
        | ChannelMessage::TimeSample { .. }
        | ChannelMessage::ProposalEpoch(_)
        | ChannelMessage::Introduction(_)
        | ChannelMessage::KnownCancellations(_)
        | ChannelMessage::IntroductionEnd
        | ChannelMessage::DrainProbe
        | ChannelMessage::DrainReply
        | ChannelMessage::Drained(_)
        | ChannelMessage::RetirementEpoch(_)
        | ChannelMessage::CancellationConfirmed => None,
    }
}

impl StepFaults {
    /// Looks for steps in a `message` that `node` sends to `shard`.
    pub(crate) fn observe_steps(
        &mut self,
        cluster: &mut Cluster,
        node: NodeIndex,
        shard: ShardId,
        message: &PeerMessage,
    ) {
        let source = cluster.nodes[node].id().shard;
        match message {
            PeerMessage::Bundle { bundle, .. } => {
                let segments = (bundle.run.first_sequence..).zip(&bundle.run.segments);
                let steps: BTreeSet<_> = segments
                    .filter(|(sequence, _)| self.seen_segments.insert((source, shard, *sequence)))
                    .flat_map(|(_, segment)| parse_segment(segment).1.filter_map(find_step))
                    .collect();
                for step in steps {
                    let side = if cluster.rng.random_bool(0.3) { source } else { shard };
                    let members = cluster.list_nodes(side);
                    let count = [1, 1, members.len() / 2, members.len()][cluster.rng.random_range(0..4)];
                    let victims: Vec<_> = members.sample(&mut cluster.rng, count).copied().collect();
                    self.reach_step(cluster, step, &victims);
                }
            }
            PeerMessage::Sync(mojave_sync::Message::GetChunk { subject, .. }) => match subject {
                Subject::Move(_) => self.reach_step(cluster, Counter::CrashesAtChunk, &[node]),
                Subject::Snapshot(_) => self.reach_step(cluster, Counter::CrashesDuringSync, &[node]),
            },
            _ => {}
        }
    }

    /// Sometimes restarts `victims`, which have just taken `step` or are about to.
    pub(crate) fn reach_step(&self, cluster: &mut Cluster, step: Counter, victims: &[NodeIndex]) {
        // A channel message takes about four rounds to be executed by its recipient.
        let (probability, round_count) = match step {
            Counter::CrashesAtChunk => (0.02, 1),
            Counter::CrashesDuringSync => (0.06, 1),
            Counter::CrashesAfterSync => (0.3, 1),
            _ => (0.15, 4),
        };
        if cluster.records.summary.get_count(step) >= MAX_CRASHES_PER_STEP
            || !cluster.rng.random_bool(probability)
        {
            return;
        }
        cluster.count(step);
        let delay = if cluster.rng.random_bool(0.2) { 0 } else { cluster.draw_duration(round_count) };
        for victim in victims {
            let downtime = cluster.draw_duration(3);
            cluster.schedule_fault(delay, Fault::Crash(*victim));
            cluster.schedule_fault(delay + downtime, Fault::Start(*victim));
        }
    }
}
