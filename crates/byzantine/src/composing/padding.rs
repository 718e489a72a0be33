//! Makes valid bundles and certificates as large as possible.

use std::collections::{BTreeMap, BTreeSet};

use mojave_consensus::MAX_BATCH_BYTES;
use mojave_types::{Bundle, ClientId, Height, ServerMessage, ShardId, ValidatorId};
use mojave_validator::{BundlePurpose, ChannelPull, PeerMessage};
use rand::RngExt;

use super::observations::Observations;
use super::tactics::Tactics;
use crate::context::Context;
use crate::sampling::choose_one;

/// The part of a batch that is left for the length prefixes around a bundle.
const ENCODING_RESERVE_BYTES: usize = 64;
const PADDED_COPY_COUNT: usize = 4;

#[derive(Default)]
pub struct Padding {
    /// The certified height at the last query for segments, and at the last padded reply.
    pulled_height: Height,
    replied_height: Height,
    replied_clients: BTreeSet<ClientId>,
    /// Per destination, the end of the newest padded bundle.
    padded_sequences: BTreeMap<ShardId, u64>,
}

fn get_certified_height(observations: &Observations) -> Option<Height> {
    observations.certificate.as_ref().map(|certificate| certificate.header.height)
}

impl Padding {
    /// Returns requests, in the name of peers, whose replies reveal the next certificate and the new segments.
    pub fn list_queries(
        &mut self,
        observations: &Observations,
        context: &Context,
    ) -> Vec<(ValidatorId, PeerMessage)> {
        let certified =
            get_certified_height(observations).unwrap_or(observations.signed_height.saturating_sub(2));
        let is_new_height = std::mem::replace(&mut self.pulled_height, certified) < certified;
        let build_query = |shard: ShardId| {
            let from = ValidatorId { shard, index: context.list_correct(shard).iter().next()? };
            if shard == context.id.shard {
                let request = PeerMessage::GetCertificate { certified, executed: certified + 1 };
                return (certified < observations.signed_height).then_some((from, request));
            }
            let first_sequence = observations.segments.get(&shard)?.keys().next_back()?.saturating_add(1);
            let pull =
                ChannelPull { first_sequence, sent_count: 0, acknowledged_count: u64::MAX, is_reply: true };
            is_new_height.then_some((from, PeerMessage::ChannelPull(pull)))
        };
        context.network.shards().filter_map(build_query).collect()
    }

    /// Sends the new segments of `bundle` to every correct validator of their destination, after executed ones.
    pub fn send_padded_bundle(
        &mut self,
        mut bundle: Box<Bundle>,
        tactics: &Tactics,
        observations: &Observations,
        context: &mut Context,
    ) {
        let shard = bundle.state.peer;
        let padded_sequence = self.padded_sequences.entry(shard).or_default();
        if bundle.run.end_sequence() <= *padded_sequence {
            return;
        }
        *padded_sequence = bundle.run.end_sequence();
        let mut size_bytes = borsh::object_length(&bundle).unwrap_or(0) + ENCODING_RESERVE_BYTES;
        let (run, mut padding) = (&mut bundle.run, Vec::new());
        while padding.len() < tactics.padding_segment_count
            && let Some(sequence) = run.first_sequence.checked_sub(1)
            && let Some((head, segment)) =
                observations.segments.get(&shard).and_then(|segments| segments.get(&sequence))
            && size_bytes + segment.len() < MAX_BATCH_BYTES
        {
            size_bytes += segment.len() + size_of::<u32>();
            padding.push(segment.clone());
            (run.first_sequence, run.previous_head) = (sequence, *head);
        }
        run.segments.splice(..0, padding.into_iter().rev());
        let purposes =
            [BundlePurpose::Primary, BundlePurpose::Primary, BundlePurpose::Backup, BundlePurpose::Repair];
        let purpose = choose_one(&purposes, &mut context.rng);
        context.send_faulty(shard, context.list_correct(shard), PeerMessage::Bundle { bundle, purpose }, 0);
    }

    /// Once per block, sends `client` copies of `reply` under the certificates of older blocks, and sends peers one.
    pub fn send_padded_replies(
        &mut self,
        client: ClientId,
        reply: &ServerMessage,
        tactics: &Tactics,
        observations: &Observations,
        context: &mut Context,
    ) {
        let height = get_certified_height(observations).unwrap_or_default();
        let draw_certificate = |context: &mut Context| {
            let max_count = tactics.descendant_count.min(height.0 as usize);
            observations.build_padded_certificate(context.rng.random_range(max_count / 2..=max_count))
        };
        if std::mem::replace(&mut self.replied_height, height) != height {
            self.replied_clients.clear();
            if let Some(certificate) = draw_certificate(context) {
                let (shard, message) = (context.id.shard, PeerMessage::Certificate(Box::new(certificate)));
                context.send_faulty(shard, context.list_correct(shard), message, 0);
            }
        }
        if !matches!(reply, ServerMessage::Entries { .. }) || !self.replied_clients.insert(client) {
            return;
        }
        for mut reply in std::iter::repeat_n(reply.clone(), PADDED_COPY_COUNT) {
            if let (ServerMessage::Entries { certificate, .. }, Some(padded)) =
                (&mut reply, draw_certificate(context))
            {
                *certificate = padded;
                context.reply(client, reply);
            }
        }
    }
}
