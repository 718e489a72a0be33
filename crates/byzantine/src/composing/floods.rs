//! Composes requests and unsolicited messages of every kind, each as large as is accepted.

use std::sync::Arc;

use mojave_consensus::{Evidence, GC_DEPTH, Message, Progress, VertexId, VertexRef};
use mojave_crypto::Digest;
use mojave_sync::{SectionSet, SnapshotId, Subject};
use mojave_types::storage::Partition;
use mojave_types::{Height, MoveId, Round, ValidatorIndex};
use mojave_validator::{BlockSignature, ChannelPull, PeerMessage};
use rand::RngExt;

use super::observations::Observations;
use super::tactics::{Flood, Tactics};
use super::vertices::compute_sequence;
use crate::context::Context;
use crate::sampling::{CounterRange, choose_one};

/// The limits above which a consensus message is malformed.
pub const MAX_ROUND: u64 = 1 << 43;
const MAX_VERTEX_COUNT: usize = 64;
const MAX_FETCHED_BATCH_COUNT: usize = 16;

fn compose_message(
    kind: Flood,
    range: CounterRange,
    observations: &Observations,
    context: &mut Context,
) -> PeerMessage {
    let (round, height, rng) = (observations.newest_round, observations.signed_height, &mut context.rng);
    let mut draw_round = || Round(range.draw_counter(round.0, MAX_ROUND, rng));
    let list_digests = |count| observations.batch_digests.iter().rev().take(count).copied().collect();
    PeerMessage::Consensus(match kind {
        Flood::FetchVertices => {
            let references =
                observations.list_certified(round.saturating_sub(rng.random_range(0..2 * GC_DEPTH)), round);
            Message::FetchVertices(
                references.iter().take(MAX_VERTEX_COUNT).map(|reference| reference.id).collect(),
            )
        }
        Flood::FetchRounds => Message::FetchRounds { first_round: draw_round() },
        Flood::FetchBatches => {
            Message::FetchBatches { digests: list_digests(MAX_FETCHED_BATCH_COUNT), is_bulk: rng.random() }
        }
        Flood::Progress => {
            let mut progress = Progress::default();
            let Progress { round, required_round, commit_round, oldest_round, .. } = &mut progress;
            [round, required_round, commit_round, oldest_round]
                .into_iter()
                .for_each(|field| *field = draw_round());
            Message::Progress { progress, needs_reply: rng.random() }
        }
        Flood::FenceQuery => Message::FenceQuery { nonce: rng.random() },
        Flood::Pings => {
            let sent_at = context.now.saturating_sub(choose_one(&[0, 1_000_000, 100_000_000, u64::MAX], rng));
            match rng.random_range(0..4) {
                0 => Message::Ping { sent_at },
                1 => Message::Pong { sent_at },
                2 => return PeerMessage::Sync(mojave_sync::Message::Probe { sent_at }),
                _ => return PeerMessage::Sync(mojave_sync::Message::ProbeReply { sent_at }),
            }
        }
        Flood::Votes => {
            let draw_reference = |_| {
                let author = ValidatorIndex(rng.random_range(0..context.network.committee_size.0 as u8));
                let id = VertexId { round: round + rng.random_range(1..3 * GC_DEPTH), author };
                VertexRef { id, digest: Digest(rng.random()) }
            };
            let references = (0..MAX_VERTEX_COUNT).map(draw_reference).collect();
            Message::Votes(Arc::new(context.signer.sign_votes(references, compute_sequence(round))))
        }
        Flood::Evidence => {
            let proposals = observations.proposals.iter().rev().take(MAX_VERTEX_COUNT).cloned().collect();
            Message::Vertices(Evidence { proposals, ..Evidence::default() })
        }
        Flood::Verdicts => return PeerMessage::BatchesVerified(list_digests(usize::MAX)),
        Flood::BlockSignatures => {
            let (height, header_hash) =
                (Height(range.draw_counter(height.0, u64::MAX, rng)), Digest(rng.random()));
            let signature =
                context.secret_key.sign(context.network.get_block_domain(context.id.shard), &header_hash);
            return PeerMessage::BlockSignature(BlockSignature { height, header_hash, signature });
        }
        Flood::GetCertificate => {
            let executed = Height(range.draw_counter(height.0, u64::MAX, rng));
            return PeerMessage::GetCertificate { certified: Height(0), executed };
        }
        Flood::ChannelPull => {
            let sequence = observations.inbound_bundles.back().map_or(0, |bundle| bundle.run.first_sequence);
            return PeerMessage::ChannelPull(ChannelPull {
                first_sequence: range.draw_counter(sequence, u64::MAX, rng),
                sent_count: choose_one(&[sequence, u64::MAX, u64::MAX], rng),
                acknowledged_count: range.draw_counter(sequence, u64::MAX, rng),
                is_reply: rng.random_bool(0.1),
            });
        }
        Flood::GetOffers => {
            let above = Height(range.draw_counter(height.0, u64::MAX, rng));
            let (search_id, base, min_height) = (rng.random_range(0..4), Height(0), above.saturating_add(1));
            return PeerMessage::Sync(mojave_sync::Message::GetOffer { search_id, base, above, min_height });
        }
        Flood::RenewLease => return PeerMessage::Sync(mojave_sync::Message::RenewLease { height: None }),
        Flood::SyncRequest => {
            let sections =
                SectionSet::from_partitions(&[Partition(rng.random_range(0..8)), Partition::SHARD]);
            let subjects = [
                Subject::Snapshot(SnapshotId {
                    height: observations.snapshot_height,
                    sections: sections.compute_digest(),
                }),
                Subject::Move(MoveId(rng.random_range(0..8))),
            ];
            let subject = choose_one(&subjects, rng);
            let index = rng.random_range(0..4);
            return PeerMessage::Sync(if rng.random() {
                mojave_sync::Message::GetManifest { subject, first_index: index, sections: Some(sections) }
            } else {
                mojave_sync::Message::GetChunk { subject, index, start_key: Vec::new(), sections }
            });
        }
    })
}

/// Sends the messages of one step.
pub fn send_burst(tactics: &Tactics, observations: &Observations, context: &mut Context) {
    let (network, own_shard) = (context.network.clone(), context.id.shard);
    for &kind in tactics.floods.iter().flat_map(|kind| std::iter::repeat_n(kind, tactics.burst_message_count))
    {
        let message = compose_message(kind, tactics.counter_range, observations, context);
        if kind == Flood::ChannelPull {
            for shard in network.shards().filter(|shard| *shard != own_shard) {
                context.send_faulty(shard, context.list_correct(shard), message.clone(), 0);
            }
        } else {
            context.send_faulty(own_shard, context.list_correct(own_shard), message, 0);
        }
    }
}
