//! Dispatches channel messages and the effects of the control state, and starts epochs.

use std::sync::Arc;

use mojave_control::{ControlEffect, ControlState};
use mojave_state::PREFETCH_BATCH_SIZE;
use mojave_types::{
    BucketMove, Bundle, Certificate, Epoch, MoveId, Receipt, Request, ShardEvent, ShardId, SignedPlan,
    SystemConfig,
};

use super::Executor;
use super::proposals::GovernanceStep;
use crate::block::ExecutionError;
use crate::cancellations::store_cancellation;
use crate::channels::{Message, parse_segment};
use crate::moves::route_sealed_range;

impl Executor {
    pub(super) fn execute_bundle(&mut self, bundle: &Bundle) -> Result<(), ExecutionError> {
        if !self.channels.accept_bundle(&mut self.state, bundle) {
            return Ok(());
        }
        if self.protocol.aborts_moves_to_leading_shards {
            self.ledger_leads.observe_header(&bundle.certificate.header);
        }
        self.observe_peer_certificate(&bundle.certificate);
        let (source, run) = (bundle.source(), &bundle.run);
        for (sequence, segment) in (run.first_sequence..run.end_sequence()).zip(&run.segments) {
            if !self.channels.closed_peers.contains(&source)
                && self.channels.accept_segment(&mut self.state, source, sequence, segment)
            {
                if self.protocol.chains_received_segments {
                    self.channels.start_received_chain(source, run);
                }
                self.execute_segment(source, segment)?;
                self.execute_early_segments(source)?;
            }
        }
        Ok(())
    }

    fn observe_peer_certificate(&mut self, certificate: &Certificate) {
        let tolerance_ms = self.network.settings.parameters.max_id_lead_ms;
        let time_ms = certificate.header.ledger_time_ms;
        if self.protocol.accepts_inherited_id_times
            && time_ms > self.block.header.ledger_time_ms.saturating_add(tolerance_ms)
            && self.lead_certificate.as_ref().is_none_or(|stored| time_ms > stored.header.ledger_time_ms)
        {
            self.lead_certificate = Some(Arc::new(certificate.clone()));
        }
    }

    /// Continues with the segments that the previous commit's limit left in the windows.
    pub(super) fn resume_early_segments(&mut self) -> Result<(), ExecutionError> {
        // The first source rotates, so that no channel starves the others.
        let shard_count = self.network.shard_count() as u64;
        let first_index = self.state.journal.get_open_height().0;
        for index in first_index..first_index + shard_count {
            self.execute_early_segments(ShardId((index % shard_count) as u16))?;
        }
        Ok(())
    }

    fn execute_early_segments(&mut self, source: ShardId) -> Result<(), ExecutionError> {
        while let Some(segment) = self.channels.take_early_segment(&mut self.state, source) {
            self.execute_segment(source, &segment)?;
        }
        Ok(())
    }

    fn execute_segment(&mut self, source: ShardId, segment: &[u8]) -> Result<(), ExecutionError> {
        self.finish_full_block();
        let (epoch, mut messages) = parse_segment(segment);
        // It may have been sent before a restore.
        let epoch = epoch.move_to_generation(self.ownership.epoch.get_generation());
        let mut batch = Vec::with_capacity(PREFETCH_BATCH_SIZE.min(segment.len() / 48));
        loop {
            batch.extend(messages.by_ref().take(PREFETCH_BATCH_SIZE));
            if batch.is_empty() {
                break;
            }
            for (key, account) in batch.iter().filter_map(Message::get_hop) {
                self.state.records.prefetch(key);
                self.state.accounts.start_prefetch(&self.state.buckets, account.bucket(), account);
            }
            self.state.accounts.finish_prefetch();
            for message in batch.drain(..) {
                self.execute_message(source, epoch, message)?;
            }
        }
        if self.protocol.halts_on_undecodable_message && !messages.is_fully_decoded() {
            // The acknowledgement of a skipped message would destroy the value in it.
            let sequence = self.channels[source].get_state(source).received_count;
            return Err(ExecutionError::UndecodableMessage { sender: source, sequence });
        }
        // After the messages, so that a segment that starts an epoch counts in that epoch's block.
        self.channels.finish_segment(source, segment);
        self.deliver_local_messages()
    }

    pub(super) fn deliver_local_messages(&mut self) -> Result<(), ExecutionError> {
        while let Some(message) = self.channels.take_local_message() {
            self.execute_message(self.shard, self.block.header.epoch, message)?;
        }
        Ok(())
    }

    /// `epoch` is the one in which `sender` sent `message`.
    #[inline]
    fn execute_message(
        &mut self,
        sender: ShardId,
        epoch: Epoch,
        message: Message,
    ) -> Result<(), ExecutionError> {
        let Self { state, source, destination, .. } = self;
        match message {
            Message::Receipt(receipt) => self.create_hop_executor().accept_receipt(receipt, None),
            Message::FirstReceipt { key, expires_at_ms, account, body } => {
                let Some(request) = Request::infer_from_receipt(key, expires_at_ms, account, &body) else {
                    let sequence = self.channels[sender].get_state(sender).received_count;
                    return Err(ExecutionError::UndecodableMessage { sender, sequence });
                };
                let receipt = Receipt {
                    key,
                    digest: request.compute_digest(),
                    account,
                    reference: None,
                    body,
                    payout_slot: None,
                };
                self.create_hop_executor().accept_receipt(receipt, Some(&request));
            }
            Message::Outcome { key, record } => self.create_hop_executor().route_outcome(key, record),
            Message::ReturnApplied { buyer, seller } => {
                self.create_hop_executor().route_applied_return(buyer, seller)
            }
            Message::Epoch { .. }
            | Message::ConfiguredEpoch { .. }
            | Message::ProposalEpoch(_)
            | Message::RetirementEpoch(_)
            | Message::Introduction(_)
            | Message::IntroductionPart { .. }
                if epoch <= self.block.header.epoch => {}
            Message::Epoch { moves } => self.start_epoch(epoch, moves, None, None)?,
            Message::ProposalEpoch(signed) => {
                self.start_epoch(epoch, Vec::new(), None, Some(GovernanceStep::Proposal(&signed)))?
            }
            Message::RetirementEpoch(retirement) => {
                self.start_epoch(epoch, Vec::new(), None, Some(GovernanceStep::Retirement(*retirement)))?
            }
            Message::DrainProbe => self.channels.send_message(state, sender, Message::DrainReply),
            Message::DrainReply => self.count_drain_reply(sender),
            Message::Drained(retirement) => self.retire_shard(*retirement)?,
            Message::ConfiguredEpoch { moves, config } => {
                self.start_epoch(epoch, moves, Some(config), None)?
            }
            Message::Introduction(introduction) => self.apply_introduction(epoch, *introduction)?,
            Message::IntroductionPart { bytes, is_last } => {
                self.add_introduction_part(sender, epoch, &bytes, is_last)?
            }
            Message::CartTimeout { remaining_ms, receipt } => {
                self.cart_timeouts.insert_timeout(self.get_timer_ms().saturating_add(remaining_ms), *receipt)
            }
            Message::KnownCancellations(events) => {
                for event in events {
                    if !crate::cancellations::is_cancellation_known(state, event) {
                        store_cancellation(state, &mut self.block, event);
                    }
                }
            }
            Message::IntroductionEnd => _ = self.awaited_introductions.remove(&sender),
            Message::SupportedVersions(versions) => {
                self.update_control(|control, _| control.system.apply_version_report(sender, versions));
            }
            Message::EventCancelled(event) => {
                store_cancellation(state, &mut self.block, event);
                self.channels.send_message(state, sender, Message::CancellationConfirmed);
            }
            Message::Draw(draw) => self.create_hop_executor().apply_draw(*draw),
            Message::OrderRate(rate) => self.create_hop_executor().apply_order_rate(rate),
            Message::CancellationConfirmed => {
                if let Some(receipt) = self.cancellations.count_confirmation(state, sender) {
                    self.create_hop_executor().route_receipt(receipt, None);
                }
            }
            Message::Prepare { id, route } => source.prepare_move(state, self.protocol, id, route),
            Message::Abort { id, route } if route.source == self.shard => {
                source.abort_move(state, &mut self.channels, id)
            }
            Message::Abort { id, route } => destination.discard_moves(state, route.bucket, MoveId(id.0 + 1)),
            Message::Manifest { id, route, manifest, exporters } => {
                let started_at_ms = self
                    .protocol
                    .scales_staging_grace
                    .then_some(self.timer.get_time_ms(self.block.header.ledger_time_ms));
                destination.start_staging(state, id, route, manifest, exporters, started_at_ms);
                if self.protocol.has_checkpoints {
                    self.checkpoints.start_staging(id, manifest.size_bytes);
                }
            }
            Message::Ready { id } => source.start_catch_up(id),
            Message::TimeProbe { id, destination_time_ms } => {
                let may_lead = self.ledger_leads.may_lead_source(sender, self.block.header.ledger_time_ms);
                let sample = Message::TimeSample { id, may_lead, probed_time_ms: Some(destination_time_ms) };
                self.channels.send_message(state, sender, sample);
            }
            Message::TimeSample { id, may_lead, probed_time_ms } => {
                let ledger_time_ms = self.block.header.ledger_time_ms;
                self.ledger_leads.apply_sample((id, sender), may_lead, probed_time_ms, ledger_time_ms);
            }
            Message::Delta { id, suffix, value } => destination.apply_delta(state, id, &suffix, value),
            Message::SealBounds { id, bounds } => destination.apply_seal_bounds(state, id, bounds),
            Message::SealedRange { bucket, range } => {
                route_sealed_range(state, &mut self.channels, destination, &self.ownership, (bucket, range));
            }
            Message::Staged { id } => {
                self.update_control(|control, time_ms| control.apply_staged(id, time_ms))
            }
            Message::CaughtUp { id } => self.update_control(|control, _| control.apply_caught_up(id)),
            Message::Handoff { id, summary } => {
                let parameters = &self.network.settings.parameters;
                destination.apply_handoff(state, &mut self.block, parameters, id, summary);
                self.channels.release_parked_backlog(state, id);
            }
            // Another shard's marker has overtaken these announcements, so `clear_congestion` has already run.
            Message::MoveCongested { id, bucket } if id < state.buckets[bucket].min_move_id => {}
            Message::DeltaCongestion { id, bucket, is_congested: true }
                if id < state.buckets[bucket].min_move_id || self.ownership.get_owner(bucket) != sender => {}
            Message::MoveCongested { id, bucket } => {
                self.channels.parked_backlogs.congested_moves.insert(id, bucket);
            }
            Message::MoveDecongested { id } => _ = self.channels.parked_backlogs.congested_moves.remove(&id),
            Message::DeltaCongestion { id, bucket, is_congested } => {
                self.channels.parked_backlogs.set_delta_congestion(id, bucket, is_congested);
            }
            Message::Activated { id } => {
                source.finish_move(state, id);
                self.update_control(|control, time_ms| control.apply_activated(id, time_ms));
            }
            Message::ExportLost { id } | Message::DestinationAhead { id } => {
                self.run_control(|control, time_ms, effects| control.abort_move(id, time_ms, effects))?;
            }
            Message::UpcomingSale(sale) => {
                self.update_control(|control, time_ms| control.apply_upcoming_sale(sale, time_ms));
            }
            Message::Demand(report) => {
                self.update_control(|control, _| control.apply_demand_report(sender, report))
            }
            Message::Inflow(report) => {
                self.update_control(|control, time_ms| control.apply_inflow_report(sender, report, time_ms));
            }
            Message::Load(report) => {
                self.update_control(|control, time_ms| control.apply_load_report(sender, report, time_ms));
            }
        }
        Ok(())
    }

    /// Ends the current block and starts the first one of `epoch`. That boundary is the cut of `moves`, and
    /// `config` applies from it on. An epoch with a `step` has neither.
    pub(super) fn start_epoch(
        &mut self,
        epoch: Epoch,
        moves: Vec<(MoveId, BucketMove)>,
        config: Option<SystemConfig>,
        step: Option<GovernanceStep<'_>>,
    ) -> Result<(), ExecutionError> {
        self.finish_block();
        let timer_ms = self.get_timer_ms();
        let Self { state, channels, block, .. } = self;
        block.header.epoch = epoch;
        let ownership = Arc::make_mut(&mut self.ownership);
        ownership.epoch = epoch;
        let marker = match (&step, config.clone()) {
            (&Some(GovernanceStep::Proposal(signed)), _) => Message::ProposalEpoch(Box::new(signed.clone())),
            (&Some(GovernanceStep::Retirement(retirement)), _) => {
                Message::RetirementEpoch(Box::new(retirement))
            }
            (None, Some(config)) => Message::ConfiguredEpoch { moves: moves.clone(), config },
            (None, None) => Message::Epoch { moves: moves.clone() },
        };
        channels.start_epoch(state, epoch, &marker);
        if self.protocol.moves_cart_timeouts {
            let routes = moves.iter().map(|(_, route)| route).filter(|route| route.source == self.shard);
            self.cart_timeouts.hand_off_timeouts(state, channels, routes, timer_ms);
        }
        for &(id, route) in &moves {
            ownership.owners[route.bucket.index()] = route.destination;
            self.destination.discard_moves(state, route.bucket, id);
            if route.source == self.shard {
                let parameters = &self.network.settings.parameters;
                if self.protocol.pins_residue_watermarks {
                    let watermark_ms =
                        block.header.ledger_time_ms.saturating_sub(parameters.record_retention_ms);
                    state.seals.pin_watermark(state.buckets[route.bucket].partition, watermark_ms);
                }
                self.source.hand_off_bucket(state, channels, parameters, &mut block.header, id);
            } else if route.destination == self.shard {
                state.await_handoff(route.bucket, id);
            }
            channels.parked_backlogs.clear_congestion(id, route.bucket);
        }
        block.events.push(ShardEvent::EpochStarted { moves });
        if let Some(config) = config {
            block.events.push(ShardEvent::SystemConfigChanged(config.clone()));
            self.system_config = config;
        }
        match step {
            Some(GovernanceStep::Proposal(signed)) => self.apply_proposal(signed),
            Some(GovernanceStep::Retirement(retirement)) => self.apply_retirement(retirement),
            None => {}
        }
        let had_checkpoints = self.protocol.has_checkpoints;
        self.select_protocol()?;
        if !had_checkpoints {
            self.close_archive_gate();
        }
        self.advance_order_rates();
        Ok(())
    }

    pub(super) fn execute_plan(&mut self, plan: &SignedPlan) -> Result<(), ExecutionError> {
        let network = self.network.clone();
        self.run_control(|control, time_ms, effects| control.apply_plan(&network, plan, time_ms, effects))
    }

    /// Lets the control state start an epoch at the end of a commit that changed it.
    pub(super) fn switch_epoch(&mut self) -> Result<(), ExecutionError> {
        if self.has_control_changed {
            self.run_control(ControlState::end_block)?;
            self.has_control_changed = false;
        }
        Ok(())
    }

    /// Calls `update` with the control state and ledger time if this is the control shard.
    fn update_control(&mut self, update: impl FnOnce(&mut ControlState, u64)) {
        if let Some(control) = &mut self.control {
            update(Arc::make_mut(control), self.block.header.ledger_time_ms);
            self.has_control_changed = true;
        }
    }

    /// Like `update_control`, for a `transition` that has effects.
    pub(super) fn run_control(
        &mut self,
        transition: impl FnOnce(&mut ControlState, u64, &mut Vec<ControlEffect>),
    ) -> Result<(), ExecutionError> {
        let mut effects = Vec::new();
        self.update_control(|control, time_ms| transition(control, time_ms, &mut effects));
        for effect in effects {
            self.apply_control_effect(effect)?;
        }
        self.deliver_local_messages()
    }

    fn apply_control_effect(&mut self, effect: ControlEffect) -> Result<(), ExecutionError> {
        let Self { state, channels, .. } = self;
        match effect {
            ControlEffect::Prepare { id, route } => {
                channels.send_message(state, route.source, Message::Prepare { id, route });
            }
            ControlEffect::Abort { id, route } => {
                channels.send_message(state, route.source, Message::Abort { id, route });
                channels.send_message(state, route.destination, Message::Abort { id, route });
            }
            ControlEffect::Switch { epoch, moves, config } => self.start_epoch(epoch, moves, config, None)?,
            ControlEffect::Event(event) => self.block.events.push(event),
        }
        Ok(())
    }
}
