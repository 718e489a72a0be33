//! Adds a shard. Every other shard introduces it to what all shards replicate, before it may take a bucket.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_state::keys::RowKey;
use mojave_types::{
    Epoch, Governance, Network, Ownership, ProtocolConfig, ShardEvent, ShardId, SignedProposal, SystemConfig,
    decode, encode,
};

use super::Executor;
use crate::block::ExecutionError;
use crate::cancellations::list_known_cancellations;
use crate::channels::Message;
use crate::system_row::write_optional_row;

/// The most events in one `Message::KnownCancellations`.
const MAX_EVENTS_PER_MESSAGE: usize = 512;
const INTRODUCTION_PART_BYTES: usize = 64 << 10;

/// The first message to an added shard, in place of the marker of the epoch that adds it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Introduction {
    /// It includes the addition.
    governance: Governance,
    ownership: Ownership,
    config: SystemConfig,
    /// The sender's. An index may have published it as complete, so no entry of the new shard is earlier.
    ledger_time_ms: u64,
}

impl Introduction {
    fn into_messages(self, protocol: &ProtocolConfig) -> Vec<Message> {
        let bytes = encode(&self);
        if !protocol.splits_introductions || bytes.len() <= INTRODUCTION_PART_BYTES {
            return vec![Message::Introduction(Box::new(self))];
        }
        let parts = bytes.chunks(INTRODUCTION_PART_BYTES);
        let last_index = parts.len() - 1;
        let create_message = |(index, part): (usize, &[u8])| Message::IntroductionPart {
            bytes: part.to_vec(),
            is_last: index == last_index,
        };
        parts.enumerate().map(create_message).collect()
    }
}

/// Returns the governance of `shard` at height 0, which does not depend on the later proposals that `network` knows.
pub(super) fn build_first_governance(network: &Network, shard: ShardId) -> Governance {
    let added_count = (shard.index() + 1).saturating_sub(network.genesis.committees.len());
    let additions = network.governance.additions[..added_count].to_vec();
    Governance { additions, ..Governance::for_genesis(&network.genesis) }
}

impl Executor {
    /// Returns whether a shard may know of a cancellation or a draw that this one will never be sent again.
    pub(super) fn awaits_introductions(&self) -> bool {
        !self.awaited_introductions.is_empty()
    }

    /// Runs on every earlier shard, after the marker of the epoch has gone to the others.
    pub(super) fn introduce_shard(&mut self, peer: ShardId) {
        self.channels.add_peer();
        self.cancellations.add_peer(peer);
        if let Some(control) = &mut self.control {
            Arc::make_mut(control).add_shard(&self.network, self.system_config.protocol_version);
        }
        let introduction = Introduction {
            governance: Governance::clone(&self.network.governance),
            ownership: Ownership::clone(&self.ownership),
            config: self.system_config.clone(),
            ledger_time_ms: self.block.header.ledger_time_ms,
        };
        let mut messages = introduction.into_messages(self.protocol);
        let events = list_known_cancellations(&self.state);
        messages.extend(
            events.chunks(MAX_EVENTS_PER_MESSAGE).map(|events| Message::KnownCancellations(events.to_vec())),
        );
        messages.extend(self.order_rates.list_active_rates().map(Message::OrderRate));
        let (start, end) = RowKey::get_draw_range();
        self.state.rows.scan(start, end, |_, row| {
            messages.push(Message::Draw(mojave_state::keys::decode_row(row)));
            true
        });
        for message in messages.into_iter().chain([Message::IntroductionEnd]) {
            self.channels.send_message(&mut self.state, peer, message);
        }
    }

    /// Applies the introduction of `sender` once it is complete. The parts of several senders may interleave.
    pub(super) fn add_introduction_part(
        &mut self,
        sender: ShardId,
        epoch: Epoch,
        part: &[u8],
        is_last: bool,
    ) -> Result<(), ExecutionError> {
        let bytes = self.partial_introductions.entry(sender).or_default();
        bytes.extend_from_slice(part);
        if !is_last {
            return Ok(());
        }
        let sequence = self.channels[sender].get_state(sender).received_count;
        let introduction =
            decode(bytes).map_err(|_| ExecutionError::UndecodableMessage { sender, sequence })?;
        self.apply_introduction(epoch, introduction)
    }

    /// Starts the first epoch of this added shard, with the first introduction that arrives.
    pub(super) fn apply_introduction(
        &mut self,
        epoch: Epoch,
        introduction: Introduction,
    ) -> Result<(), ExecutionError> {
        let Introduction { governance, ownership, config, ledger_time_ms } = introduction;
        let signed: SignedProposal = governance.additions.last().expect("it includes the addition").clone();
        self.finish_block();
        if ledger_time_ms > self.block.header.ledger_time_ms {
            self.advance_ledger_time(ledger_time_ms);
        }
        self.block.header.epoch = epoch;
        self.ownership = Arc::new(Ownership { epoch, ..ownership });
        self.channels.start_epoch(&mut self.state, epoch, &Message::ProposalEpoch(Box::new(signed.clone())));
        self.set_governance(governance);
        self.system_config = config;
        self.awaited_introductions = self.list_live_peers();
        self.partial_introductions.clear();
        self.block.events.push(ShardEvent::EpochStarted { moves: Vec::new() });
        self.block.events.push(ShardEvent::ProposalApplied(Box::new(signed)));
        self.snapshots.require_snapshot();
        self.select_protocol()?;
        self.advance_order_rates();
        Ok(())
    }

    pub(super) fn write_introduction_row(&mut self) {
        write_optional_row(&mut self.state, RowKey::for_awaited_introductions(), &self.awaited_introductions);
        write_optional_row(&mut self.state, RowKey::for_partial_introductions(), &self.partial_introductions);
    }
}
