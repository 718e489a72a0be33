//! Linearizable reads. Reads of one shard share a height probe that starts after they do, and then one message.

mod batch;
mod probe;

use std::collections::{BTreeMap, BTreeSet};

use batch::{Batch, Progress};
use mojave_types::{
    Answer, CONTROL_SHARD, Height, MAX_READ_WEIGHT, Micros, Query, Refusal, ShardId, ValidatorId,
    ValidatorSet,
};
use probe::Probe;

use super::context::Context;
use super::timers::Timer;
use crate::{CallId, ClientError, ReadResult};

/// The probes of one shard start at least this far apart, and at most four per round trip.
const MIN_PROBE_INTERVAL: Micros = 1000;
const MAX_PROBE_INTERVAL: Micros = 25_000;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Target {
    /// The owner of the query's bucket, or the control shard.
    Owner,
    Shard(ShardId),
    Height(ShardId, Height),
}

struct Read {
    query: Query,
    target: Target,
    /// Where the read is, or is about to be, in progress.
    shard: ShardId,
    /// The owner in the routing table when `shard` was chosen. `shard` differs from it after a refusal.
    routed_shard: ShardId,
    started_at: Micros,
    timeout_count: u8,
    refusal_count: u8,
    last_refusal: Option<Refusal>,
}

#[derive(Default)]
pub struct Reads {
    /// Start times ascend with the id.
    calls: BTreeMap<CallId, Read>,
    /// The reads that wait for their shard's next probe.
    unprobed: BTreeMap<ShardId, Vec<CallId>>,
    next_probe_at: BTreeMap<ShardId, Micros>,
    /// The reads at a given height that wait for the next poll.
    unsent: BTreeMap<(ShardId, Height), Vec<CallId>>,
    probes: BTreeMap<u64, Probe>,
    /// The probes that lack a quorum of replies.
    unanswered_probes: BTreeSet<(ShardId, u64)>,
    batches: BTreeMap<u64, Batch>,
    last_message_id: u64,
    pub finished: Vec<(CallId, Result<ReadResult, ClientError>)>,
}

fn find_shard(query: &Query, target: Target, context: &Context) -> ShardId {
    match target {
        Target::Owner => query.get_bucket().map_or(CONTROL_SHARD, |bucket| context.routes.get_owner(bucket)),
        Target::Shard(shard) | Target::Height(shard, _) => shard,
    }
}

fn get_probe_interval(shard: ShardId, context: &Context) -> Micros {
    let round_trip = context.shards[shard.index()].probe_latency.get_mean().unwrap_or(0);
    (round_trip / 4).clamp(MIN_PROBE_INTERVAL, MAX_PROBE_INTERVAL)
}

impl Reads {
    pub fn len(&self) -> usize {
        self.calls.len() + self.finished.len()
    }

    pub fn start(
        &mut self,
        call: CallId,
        query: Query,
        target: Target,
        delay: Micros,
        started_at: Micros,
        context: &mut Context,
    ) {
        let shard = find_shard(&query, target, context);
        let read = Read {
            query,
            target,
            shard,
            routed_shard: shard,
            started_at,
            timeout_count: 0,
            refusal_count: 0,
            last_refusal: None,
        };
        self.calls.insert(call, read);
        self.enqueue_after(call, delay, context);
    }

    pub fn remove(&mut self, call: CallId) {
        if self.calls.remove(&call).is_none() {
            self.finished.retain(|(finished, _)| *finished != call);
        }
    }

    fn finish(&mut self, call: CallId, result: Result<ReadResult, ClientError>) {
        if self.calls.remove(&call).is_some() {
            self.finished.push((call, result));
        }
    }

    pub fn enqueue(&mut self, call: CallId) {
        match self.calls.get(&call) {
            Some(Read { target: Target::Height(shard, height), .. }) => {
                self.unsent.entry((*shard, *height)).or_default().push(call);
            }
            Some(read) => self.unprobed.entry(read.shard).or_default().push(call),
            None => {}
        }
    }

    fn enqueue_after(&mut self, call: CallId, delay: Micros, context: &mut Context) {
        if delay == 0 {
            self.enqueue(call);
        } else {
            context.timers.schedule(context.add_to_now(delay), Timer::DelayedRead(call));
        }
    }

    /// Starts `calls` again, with a new probe, because their shard did not answer.
    fn restart(&mut self, calls: Vec<CallId>, context: &mut Context) {
        for call in calls {
            let Some(read) = self.calls.get_mut(&call) else { continue };
            let delay =
                context.compute_refusal_delay(Refusal::Migrating { retry_after_ms: 0 }, read.timeout_count);
            read.timeout_count = read.timeout_count.saturating_add(1);
            read.shard = find_shard(&read.query, read.target, context);
            read.routed_shard = read.shard;
            if read.target == Target::Owner {
                context.refresh_routes_anywhere();
            }
            self.enqueue_after(call, delay, context);
        }
    }

    /// Counts a timeout of `calls`. Returns those whose bucket has moved; the replies to the others may only be slow.
    fn record_timeout(&mut self, calls: &[CallId], context: &mut Context) -> Vec<CallId> {
        let mut moved = Vec::new();
        for call in calls {
            let Some(read) = self.calls.get_mut(call) else { continue };
            if read.timeout_count > 0 {
                context.measure_round_trip(read.shard);
                if read.target == Target::Owner {
                    context.refresh_routes_anywhere();
                }
            }
            read.timeout_count = read.timeout_count.saturating_add(1);
            if ![read.shard, read.routed_shard].contains(&find_shard(&read.query, read.target, context)) {
                moved.push(*call);
            }
        }
        moved
    }

    fn count_timeouts(&self, calls: &[CallId]) -> u8 {
        calls.iter().filter_map(|call| self.calls.get(call)).map(|read| read.timeout_count).max().unwrap_or(0)
    }

    /// Fails the reads that have reached their deadline.
    pub fn expire(&mut self, context: &Context) {
        while let Some((&call, read)) =
            self.calls.iter().next().filter(|(_, read)| context.get_deadline(read.started_at) <= context.now)
        {
            self.finish(call, Err(context.build_timeout_error(read.shard, read.last_refusal)));
        }
    }

    /// Sends the probes and the reads at a given height that are due.
    pub fn send_due(&mut self, context: &mut Context) {
        for ((shard, height), calls) in std::mem::take(&mut self.unsent) {
            self.start_batches(shard, height, None, calls, context);
        }
        let (now, next_probe_at) = (context.now, &self.next_probe_at);
        let is_due =
            |shard: &ShardId, _: &mut Vec<CallId>| next_probe_at.get(shard).is_none_or(|time| *time <= now);
        for (shard, calls) in self.unprobed.extract_if(.., is_due).collect::<Vec<_>>() {
            self.last_message_id += 1;
            let id = self.last_message_id;
            let probe = Probe::new(shard, calls, now, now);
            probe.send(id, context);
            self.await_probe(id, probe, context);
            self.next_probe_at.insert(shard, context.add_to_now(get_probe_interval(shard, context)));
        }
    }

    fn await_probe(&mut self, id: u64, mut probe: Probe, context: &mut Context) {
        let timeout_count = self.count_timeouts(&probe.reads).saturating_add(1);
        let timeout =
            context.shards[probe.shard.index()].probe_latency.get_timeout(&context.config, timeout_count);
        probe.due_at = context.compute_resend_time(probe.shard, timeout, 1);
        context.timers.schedule(probe.due_at, Timer::Probe(id));
        self.unanswered_probes.insert((probe.shard, id));
        self.probes.insert(id, probe);
    }

    pub fn next_deadline(&self, context: &Context) -> Option<Micros> {
        let probe_times =
            self.unprobed.keys().map(|shard| self.next_probe_at.get(shard).copied().unwrap_or(0));
        let has_work = !self.unsent.is_empty() || !self.finished.is_empty();
        probe_times
            .chain(self.calls.values().next().map(|read| context.get_deadline(read.started_at)))
            .chain(has_work.then_some(0))
            .min()
    }

    pub fn handle_height(&mut self, from: ValidatorId, id: u64, executed: Height, context: &mut Context) {
        let size = context.network.committee_size;
        let Some(probe) = self.probes.get_mut(&id).filter(|probe| probe.shard == from.shard) else { return };
        let previous_height = probe.get_height(size);
        if !probe.add_reply(from.index, executed) {
            return;
        }
        let Some(height) = probe.get_height(size) else { return };
        if previous_height.is_none() {
            context.shards[from.shard.index()]
                .probe_latency
                .record_bounded(context.now.saturating_sub(probe.sent_at), &context.config);
            // A height that f or fewer report may be false, so wait briefly for replies that lower it.
            probe.due_at = context.add_to_now(get_probe_interval(from.shard, context));
            context.timers.schedule(probe.due_at, Timer::Probe(id));
        }
        if previous_height.is_some_and(|previous| height < previous && !probe.is_confirmed(previous, size)) {
            for batch in probe.batches.drain(..).filter_map(|id| self.batches.remove(&id)) {
                probe.reads.extend(batch.reads);
            }
        }
        let is_ready = probe.is_confirmed(height, size) || probe.due_at <= context.now;
        // The probe also started after the reads of all older ones.
        let answered = self.unanswered_probes.extract_if((from.shard, 0)..=(from.shard, id), |_| true);
        let older =
            answered.filter(|(_, other)| *other != id).filter_map(|(_, other)| self.probes.remove(&other));
        let older_reads: Vec<_> = older.flat_map(|probe| probe.reads).collect();
        self.probes.entry(id).and_modify(|probe| probe.reads.extend(older_reads));
        if is_ready {
            self.release_reads(id, height, context);
        }
    }

    pub fn handle_probe_timer(&mut self, id: u64, context: &mut Context) {
        let Some(probe) = self.probes.get(&id).filter(|probe| probe.due_at <= context.now) else { return };
        if let Some(height) = probe.get_height(context.network.committee_size) {
            self.release_reads(id, height, context);
        } else if let Some(mut probe) = self.probes.remove(&id) {
            self.unanswered_probes.remove(&(probe.shard, id));
            let moved = BTreeSet::from_iter(self.record_timeout(&probe.reads, context));
            probe.reads.retain(|call| self.calls.contains_key(call) && !moved.contains(call));
            self.restart(Vec::from_iter(moved), context);
            let newer = self.unanswered_probes.range((probe.shard, id)..=(probe.shard, u64::MAX)).next();
            if !probe.reads.is_empty() {
                if newer.is_none() {
                    probe.send(id, context);
                }
                self.await_probe(id, probe, context);
            }
        }
    }

    /// Sends the reads that wait for probe `id`. The probe lives on while it has batches, to lower their height.
    fn release_reads(&mut self, id: u64, height: Height, context: &mut Context) {
        let Some(mut probe) = self.probes.remove(&id) else { return };
        let calls = std::mem::take(&mut probe.reads);
        let batches = self.start_batches(probe.shard, height, Some((id, probe.responders)), calls, context);
        probe.batches.extend(batches);
        if !probe.batches.is_empty() {
            self.probes.insert(id, probe);
        }
    }

    fn start_batches(
        &mut self,
        shard: ShardId,
        height: Height,
        probe: Option<(u64, ValidatorSet)>,
        calls: Vec<CallId>,
        context: &mut Context,
    ) -> Vec<u64> {
        let timeout_count = self.count_timeouts(&calls);
        let mut remaining = calls
            .into_iter()
            .filter_map(|call| Some((call, self.calls.get(&call)?.query.clone())))
            .peekable();
        let mut ids = Vec::new();
        while remaining.peek().is_some() {
            let mut weight = 0;
            let mut has_room = |(_, query): &(CallId, Query)| {
                weight += query.get_weight();
                weight <= MAX_READ_WEIGHT
            };
            let (reads, queries) = std::iter::from_fn(|| remaining.next_if(&mut has_room)).unzip();
            self.last_message_id += 1;
            let mut batch = Batch {
                id: self.last_message_id,
                shard,
                height,
                probe: probe.map(|(id, _)| id),
                reads,
                queries,
                preferred: probe.map(|(_, responders)| responders).unwrap_or_default(),
                progress: Progress::default(),
            };
            batch.start(timeout_count, context);
            ids.push(batch.id);
            self.batches.insert(batch.id, batch);
        }
        ids
    }

    fn remove_batch(&mut self, id: u64) -> Option<Batch> {
        let batch = self.batches.remove(&id)?;
        if let Some(probe_id) = batch.probe
            && let Some(probe) = self.probes.get_mut(&probe_id)
        {
            probe.batches.retain(|other| *other != id);
            if probe.batches.is_empty() {
                self.probes.remove(&probe_id);
            }
        }
        Some(batch)
    }

    /// Handles `Answers`, or `ReadUnavailable` for `None`.
    pub fn handle_answers(
        &mut self,
        from: ValidatorId,
        id: u64,
        answers: Option<Vec<Answer>>,
        context: &mut Context,
    ) {
        if answers.is_some() {
            context.shards[from.shard.index()].read_health.finish_test(from.index, [id], context.now);
        }
        let Some(batch) = self.batches.get_mut(&id).filter(|batch| batch.shard == from.shard) else { return };
        if !batch.stop_waiting(from.index) {
            return;
        }
        match answers {
            Some(answers) if batch.is_answered_by(&answers) => {
                if let Some(answers) = batch.add_answers(from.index, answers, context) {
                    return self.finish_batch(id, answers, context);
                }
            }
            Some(_) => context.report_invalid_reply(from),
            None => {
                batch.progress.unavailable.insert(from.index);
                context.shards[from.shard.index()].read_health.record_miss(from.index, context.now);
            }
        }
        if !batch.ask_enough(context) {
            self.abandon_batch(id, context);
        }
    }

    pub fn handle_disconnect(&mut self, validator: ValidatorId, context: &mut Context) {
        let mut abandoned = Vec::new();
        for batch in self.batches.values_mut().filter(|batch| batch.shard == validator.shard) {
            if batch.stop_waiting(validator.index) && !batch.ask_enough(context) {
                abandoned.push(batch.id);
            }
        }
        abandoned.into_iter().for_each(|id| self.abandon_batch(id, context));
    }

    pub fn handle_batch_timer(&mut self, id: u64, context: &mut Context) {
        let Some(batch) = self.batches.get(&id).filter(|batch| batch.progress.due_at <= context.now) else {
            return;
        };
        let calls = batch.reads.clone();
        let is_needed = self.record_timeout(&calls, context).is_empty()
            && calls.iter().any(|call| self.calls.contains_key(call));
        let timeout_count = self.count_timeouts(&calls);
        let Some(batch) = self.batches.get_mut(&id) else { return };
        if !(is_needed && batch.handle_timeout(timeout_count, context)) {
            self.abandon_batch(id, context);
        } else if let Some((probe_id, probe)) =
            batch.probe.and_then(|probe_id| self.probes.get_key_value(&probe_id))
        {
            // The height may be false, and a lost reply may be the one that lowers it.
            probe.send(*probe_id, context);
        }
    }

    fn abandon_batch(&mut self, id: u64, context: &mut Context) {
        let Some(Batch { shard, height, probe, reads, progress, .. }) = self.remove_batch(id) else { return };
        if probe.is_none() && progress.unavailable.len() >= context.network.committee_size.weak_quorum() {
            for call in reads {
                self.finish(call, Err(ClientError::HeightUnavailable { shard, height }));
            }
        } else {
            self.restart(reads, context);
        }
    }

    fn finish_batch(&mut self, id: u64, answers: Vec<Answer>, context: &mut Context) {
        let Some(Batch { shard, height, reads, .. }) = self.remove_batch(id) else { return };
        for (call, answer) in reads.into_iter().zip(answers) {
            match answer {
                Answer::Refused(refusal) => self.handle_refusal(call, refusal, context),
                answer => self.finish(call, Ok(ReadResult { shard, height, answer })),
            }
        }
    }

    /// f+1 validators agree on `refusal`, so its hint is true.
    fn handle_refusal(&mut self, call: CallId, refusal: Refusal, context: &mut Context) {
        let Some(read) = self.calls.get_mut(&call) else { return };
        match (refusal, read.target) {
            (Refusal::WrongShard { owner }, Target::Owner)
                if context.network.get_committee(owner).is_some() =>
            {
                context.routes.request_refresh(read.shard);
                read.shard = owner;
            }
            (Refusal::Migrating { .. } | Refusal::Overloaded { .. }, Target::Owner) => {}
            _ => return self.finish(call, Err(ClientError::Refused(refusal))),
        }
        let delay = context.compute_refusal_delay(refusal, read.refusal_count);
        (read.refusal_count, read.last_refusal) = (read.refusal_count.saturating_add(1), Some(refusal));
        self.enqueue_after(call, delay, context);
    }
}
