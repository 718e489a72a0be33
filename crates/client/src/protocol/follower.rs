//! Follows one shard's certified blocks, a page at a time and from each validator in turn.

use std::collections::BTreeMap;

use mojave_types::{
    CertifiedBlock, ClientMessage, Height, Micros, ShardId, ValidatorId, ValidatorIndex, ValidatorSet, decode,
};

use super::context::Context;
use super::latency::MAX_RETRY_TIMEOUT;
use super::timers::Timer;
use crate::{CallId, ClientError};

/// The pause before the next validator is asked, once all have been asked for one height.
const CYCLE_DELAY: Micros = 250_000;
/// A validator that has not replied gets no further request until it has sent no byte for this long.
/// It keeps a request for a future block while the shard is idle.
const REPLY_TIMEOUT: Micros = 30_000_000;

/// A page that has had no byte for this long does not keep the next validator from being asked.
const MAX_READ_PAUSE: Micros = 2_000_000;

pub struct Follower {
    call: CallId,
    pub shard: ShardId,
    next_height: Height,
    /// The validator asked last, and when the next one is. It is `None` while the caller has not taken a page.
    request: Option<(ValidatorIndex, Micros)>,
    is_resumed: bool,
    /// When each validator's unanswered request counts as lost, and its `first_height`.
    reply_deadlines: BTreeMap<ValidatorId, (Micros, Height)>,
    /// When the first and the newest bytes of each validator's incomplete reply arrived.
    read_times: BTreeMap<ValidatorId, (Micros, Micros)>,
    /// How long each validator's last page took from its first byte.
    page_durations: BTreeMap<ValidatorId, Micros>,
    /// The last height for which each validator has answered `BlocksUnavailable`.
    pub unavailable_heights: BTreeMap<ValidatorId, Height>,
    /// The validator of `request`, if its message waits for the reply to an earlier one.
    deferred_validator: Option<ValidatorId>,
    /// The validators asked for `next_height` in this cycle through the committee.
    tried: ValidatorSet,
    unavailable: ValidatorSet,
    /// The lowest height above `next_height` that a validator in `unavailable` claims to have.
    next_available_height: Option<Height>,
}

impl Follower {
    pub fn new(call: CallId, shard: ShardId, first_height: Height) -> Self {
        Self {
            call,
            shard,
            next_height: first_height,
            request: None,
            is_resumed: false,
            reply_deadlines: BTreeMap::new(),
            read_times: BTreeMap::new(),
            page_durations: BTreeMap::new(),
            unavailable_heights: BTreeMap::new(),
            deferred_validator: None,
            tried: ValidatorSet::default(),
            unavailable: ValidatorSet::default(),
            next_available_height: None,
        }
    }

    pub fn request_page(&mut self, context: &mut Context) {
        let state = &mut context.shards[self.shard.index()];
        let preferred = ValidatorSet(state.eligible.0 & !state.avoided_block_sources.0);
        let index = state.read_health.choose(preferred, self.tried).unwrap_or_default();
        self.tried.insert(index);
        self.send_request(ValidatorId { shard: self.shard, index }, context);
        let timeout = context.config.initial_retry_timeout.min(MAX_RETRY_TIMEOUT);
        self.wait_until(index, context.compute_resend_time(self.shard, timeout, 1), context);
    }

    fn send_request(&mut self, to: ValidatorId, context: &mut Context) {
        let is_awaited = self.reply_deadlines.get(&to).is_some_and(|(deadline, _)| context.now < *deadline);
        self.deferred_validator = is_awaited.then_some(to);
        if !is_awaited {
            self.reply_deadlines.insert(to, (context.add_to_now(REPLY_TIMEOUT), self.next_height));
            context.send(to, &ClientMessage::GetBlocks { id: self.call.0, first_height: self.next_height });
        }
    }

    /// `get_read_time` returns when bytes of a validator's incomplete frame last arrived.
    pub fn observe_partial_frames(&mut self, get_read_time: impl Fn(ValidatorId) -> Option<Micros>) {
        for (validator, (deadline, _)) in &mut self.reply_deadlines {
            if let Some(time) = get_read_time(*validator) {
                *deadline = time.saturating_add(REPLY_TIMEOUT).max(*deadline);
                self.read_times.entry(*validator).or_insert((time, time)).1 = time;
            }
        }
    }

    /// Returns until when the arriving page of `validator` is awaited. It may take twice as long as the last one of the
    /// fastest validator, so a faulty one gains little by sending slowly.
    fn find_page_deadline(&self, validator: ValidatorId) -> Option<Micros> {
        let (first_time, newest_time) = self.read_times.get(&validator)?;
        let max_duration = self.page_durations.values().min()?.saturating_mul(2);
        Some(first_time.saturating_add(max_duration).min(newest_time.saturating_add(MAX_READ_PAUSE)))
    }

    /// Requests the next page at the next timer tick.
    pub fn resume(&mut self, context: &mut Context) {
        context.timers.schedule(context.now, Timer::Follower(self.call));
        self.is_resumed = true;
    }

    fn wait_until(&mut self, validator: ValidatorIndex, due_at: Micros, context: &mut Context) {
        self.request = Some((validator, due_at));
        context.timers.schedule(due_at, Timer::Follower(self.call));
    }

    /// Silence is normal while the shard is idle, so it only moves the request to the next validator.
    pub fn handle_timer(&mut self, context: &mut Context) -> Result<(), ClientError> {
        if std::mem::take(&mut self.is_resumed) {
            self.request_page(context);
        }
        let Some((validator, _)) = self.request.filter(|(_, due_at)| *due_at <= context.now) else {
            return Ok(());
        };
        let deadline = self.find_page_deadline(ValidatorId { shard: self.shard, index: validator });
        if let Some(deadline) = deadline.filter(|deadline| context.now < *deadline) {
            self.wait_until(validator, deadline, context);
            return Ok(());
        }
        let size = context.network.committee_size;
        let avoided = &mut context.shards[self.shard.index()].avoided_block_sources;
        if avoided.len() >= size.max_faulty() && !avoided.contains(validator) {
            *avoided = ValidatorSet::default();
        }
        avoided.insert(validator);
        if self.tried == size.members() {
            // f+1 would not do: state sync leaves gaps on correct validators, and the others may only be restarting.
            if self.unavailable.len() >= size.quorum() {
                let (shard, height) = (self.shard, self.next_height);
                return Err(ClientError::BlocksUnavailable {
                    shard,
                    height,
                    next_height: self.next_available_height,
                });
            }
            self.start_cycle();
            context.measure_round_trip(self.shard);
        }
        self.request_page(context);
        Ok(())
    }

    fn start_cycle(&mut self) {
        (self.tried, self.unavailable, self.next_available_height) = Default::default();
    }

    /// Moves on without waiting for the timeout, if `validator` is the one asked last.
    pub fn handle_failure(&mut self, validator: ValidatorId, context: &mut Context) {
        self.reply_deadlines.remove(&validator);
        self.read_times.remove(&validator);
        if validator.shard == self.shard && self.request.is_some_and(|(index, _)| index == validator.index) {
            let is_cycle_complete = self.tried == context.network.committee_size.members();
            let delay = if is_cycle_complete { CYCLE_DELAY } else { 0 };
            self.wait_until(validator.index, context.add_to_now(delay), context);
        }
    }

    pub fn handle_unavailable(
        &mut self,
        from: ValidatorId,
        next_height: Option<Height>,
        context: &mut Context,
    ) {
        self.read_times.remove(&from);
        if let Some((_, requested_height)) = self.reply_deadlines.remove(&from) {
            self.unavailable_heights.insert(from, requested_height);
        }
        if from.shard == self.shard && self.tried.contains(from.index) && self.unavailable.insert(from.index)
        {
            let claimed = next_height.filter(|height| *height > self.next_height);
            self.next_available_height = self.next_available_height.into_iter().chain(claimed).min();
            self.handle_failure(from, context);
        }
    }

    /// Returns the verified blocks from `next_height` on. A reply to an earlier request may overlap them.
    pub fn handle_blocks(
        &mut self,
        from: ValidatorId,
        encoded_blocks: Vec<Vec<u8>>,
        context: &mut Context,
    ) -> Option<Vec<CertifiedBlock>> {
        if self.reply_deadlines.remove(&from).is_some() {
            let first_time = self.read_times.remove(&from).map_or(context.now, |(first_time, _)| first_time);
            self.page_durations.insert(from, context.now.saturating_sub(first_time));
        }
        if from.shard != self.shard || self.request.is_none() {
            return None;
        }
        let mut blocks = Vec::new();
        for bytes in encoded_blocks {
            let block = decode::<CertifiedBlock>(&bytes).ok();
            if block.as_ref().is_some_and(|block| block.certificate.header.height < self.next_height) {
                continue;
            }
            let Some(block) = block.filter(|block| {
                let header = &block.certificate.header;
                (header.shard, header.height) == (self.shard, self.next_height)
                    && (block.verify(&context.network, &mut context.rng))
                        .inspect_err(|_| context.record_unverified_certificate(from, &block.certificate))
                        .is_ok()
            }) else {
                context.report_invalid_reply(from);
                self.handle_failure(from, context);
                break;
            };
            self.next_height += 1;
            blocks.push(block);
        }
        if blocks.is_empty() && self.deferred_validator == Some(from) {
            self.send_request(from, context);
        }
        blocks.last()?;
        self.request = None;
        context.shards[self.shard.index()].avoided_block_sources.remove(from.index);
        self.start_cycle();
        Some(blocks)
    }
}
