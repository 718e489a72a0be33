//! Linearizable reads. Reads of one shard share a height probe that starts after they do, and then one message.

mod batch;
mod probe;
mod read_calls;
mod series;

use std::collections::{BTreeMap, BTreeSet};

use batch::{Batch, Progress};
use mojave_types::{Answer, Height, MAX_READ_WEIGHT, Micros, Query, ShardId, ValidatorId, ValidatorSet};
use probe::Probe;
use read_calls::ReadCalls;
pub use read_calls::Target;
use series::AnswerSeries;

use super::context::Context;
use super::timers::Timer;
use crate::{CallId, ClientError, ReadResult};

/// The probes of one shard start at least this far apart, and at most four per round trip.
const MIN_PROBE_INTERVAL: Micros = 1000;
const MAX_PROBE_INTERVAL: Micros = 25_000;

#[derive(Default)]
pub struct Reads {
    pub calls: ReadCalls,
    next_probe_at: BTreeMap<ShardId, Micros>,
    probes: BTreeMap<u64, Probe>,
    /// The probes that lack a quorum of replies.
    unanswered_probes: BTreeSet<(ShardId, u64)>,
    batches: BTreeMap<u64, Batch>,
    /// The batches for which a validator had no room.
    dropped: BTreeSet<(ValidatorId, u64)>,
    last_message_id: u64,
}

fn get_probe_interval(shard: ShardId, context: &Context) -> Micros {
    let round_trip = context.shards[shard.index()].probe_latency.get_mean().unwrap_or(0);
    (round_trip / 4).clamp(MIN_PROBE_INTERVAL, MAX_PROBE_INTERVAL)
}

impl Reads {
    /// Sends the probes and the reads at a given height that are due.
    pub fn send_due(&mut self, context: &mut Context) {
        for ((shard, height), calls) in std::mem::take(&mut self.calls.unsent) {
            self.start_batches(shard, height, None, calls, context);
        }
        let (now, next_probe_at) = (context.now, &self.next_probe_at);
        let is_due =
            |shard: &ShardId, _: &mut Vec<CallId>| next_probe_at.get(shard).is_none_or(|time| *time <= now);
        for (shard, calls) in self.calls.unprobed.extract_if(.., is_due).collect::<Vec<_>>() {
            self.last_message_id += 1;
            let id = self.last_message_id;
            let probe = Probe::new(shard, calls, now, now);
            probe.send(id, context);
            self.await_probe(id, probe, context);
            self.next_probe_at.insert(shard, context.add_to_now(get_probe_interval(shard, context)));
        }
    }

    fn await_probe(&mut self, id: u64, mut probe: Probe, context: &mut Context) {
        let timeout_count = self.calls.count_timeouts(&probe.reads).saturating_add(1);
        let timeout =
            context.shards[probe.shard.index()].probe_latency.get_timeout(&context.config, timeout_count);
        probe.due_at = context.compute_resend_time(probe.shard, timeout, 1);
        context.timers.schedule(probe.due_at, Timer::Probe(id));
        self.unanswered_probes.insert((probe.shard, id));
        self.probes.insert(id, probe);
    }

    pub fn next_deadline(&self, context: &Context) -> Option<Micros> {
        let probe_times =
            self.calls.unprobed.keys().map(|shard| self.next_probe_at.get(shard).copied().unwrap_or(0));
        probe_times.chain(self.calls.next_deadline(context)).min()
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
            let moved = BTreeSet::from_iter(self.calls.record_timeout(&probe.reads, context));
            probe.reads.retain(|call| self.calls.contains(call) && !moved.contains(call));
            self.calls.restart(Vec::from_iter(moved), context);
            let newer = self.unanswered_probes.range((probe.shard, id)..=(probe.shard, u64::MAX)).next();
            if !probe.reads.is_empty() {
                if newer.is_none() {
                    probe.send(id, context);
                }
                self.await_probe(id, probe, context);
            }
        }
    }

    /// Redirects the reads that wait for the probe of a shard that no longer owns their bucket.
    pub fn handle_new_routes(&mut self, context: &mut Context) {
        let mut moved = Vec::new();
        for probe in self.probes.values_mut() {
            moved.extend(probe.reads.extract_if(.., |call| self.calls.has_moved(*call, context)));
        }
        self.calls.restart(moved, context);
    }

    /// Starts the linearizable reads of `shard` again, with a new probe.
    pub fn restart_shard(&mut self, shard: ShardId, context: &mut Context) {
        let probes = self.probes.extract_if(.., |_, probe| probe.shard == shard);
        let mut reads: Vec<_> = probes.flat_map(|(_, probe)| probe.reads).collect();
        self.unanswered_probes.retain(|(probed_shard, _)| *probed_shard != shard);
        let batches = self.batches.values().filter(|batch| batch.shard == shard && batch.probe.is_some());
        for id in Vec::from_iter(batches.map(|batch| batch.id)) {
            reads.extend(self.remove_batch(id).into_iter().flat_map(|batch| batch.reads));
        }
        self.calls.restart(reads, context);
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
        let groups = self.calls.group_calls(calls).into_iter();
        groups.flat_map(|calls| self.start_group(shard, height, probe, calls, context)).collect()
    }

    fn start_group(
        &mut self,
        shard: ShardId,
        height: Height,
        probe: Option<(u64, ValidatorSet)>,
        calls: Vec<CallId>,
        context: &mut Context,
    ) -> Vec<u64> {
        let timeout_count = self.calls.count_timeouts(&calls);
        let mut remaining =
            calls.into_iter().filter_map(|call| Some((call, self.calls.get_query(call)?.clone()))).peekable();
        let mut ids = Vec::new();
        while remaining.peek().is_some() {
            let mut weight = 0;
            let mut has_room = |(_, query): &(CallId, Query)| {
                weight += query.get_weight();
                weight <= MAX_READ_WEIGHT
            };
            let (reads, queries): (Vec<_>, _) =
                std::iter::from_fn(|| remaining.next_if(&mut has_room)).unzip();
            self.last_message_id += 1;
            let mut batch = Batch {
                id: self.last_message_id,
                shard,
                height,
                probe: probe.map(|(id, _)| id),
                series: self.calls.has_missed_height(&reads).then(AnswerSeries::new),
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
        for index in batch.progress.asked.iter() {
            self.dropped.remove(&(ValidatorId { shard: batch.shard, index }, id));
        }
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

    /// Handles `ReadDropped`. The batch stays, since the answers of other validators still count.
    pub fn handle_dropped(&mut self, from: ValidatorId, id: u64) {
        if self
            .batches
            .get(&id)
            .is_some_and(|batch| batch.shard == from.shard && batch.progress.asked.contains(from.index))
        {
            self.dropped.insert((from, id));
        }
    }

    /// Each answer frees room in the queue of `validator`, so a backlog drains at its speed and not by timeouts.
    fn resend_dropped(&mut self, validator: ValidatorId, context: &mut Context) {
        let mut dropped = self.dropped.extract_if((validator, 0)..=(validator, u64::MAX), |_| true);
        if let Some(batch) = dropped.find_map(|(_, id)| self.batches.get(&id)) {
            batch.send(ValidatorSet::from_iter([validator.index]), context);
        }
    }

    /// Handles `Answers`, or `ReadUnavailable` for `None`.
    pub fn handle_answers(
        &mut self,
        from: ValidatorId,
        id: u64,
        answers: Option<Vec<Answer>>,
        context: &mut Context,
    ) {
        self.resend_dropped(from, context);
        if answers.is_some() {
            context.shards[from.shard.index()].read_health.finish_test(from.index, [id], context.now);
        }
        let Some(batch) = self.batches.get_mut(&id).filter(|batch| batch.shard == from.shard) else { return };
        if !batch.stop_waiting(from.index) {
            return;
        }
        match answers {
            Some(answers) if batch.is_answered_by(&answers, &context.network) => {
                if let Some(answers) = batch.add_answers(from.index, answers, context) {
                    let height = batch.height;
                    return self.finish_batch(id, height, answers, context);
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

    /// Handles `AnswersAt`.
    pub fn handle_answers_at(
        &mut self,
        from: ValidatorId,
        id: u64,
        height: Height,
        answers: Vec<Answer>,
        context: &mut Context,
    ) {
        self.resend_dropped(from, context);
        let Some(batch) = self.batches.get_mut(&id).filter(|batch| batch.shard == from.shard) else { return };
        let is_valid = height >= batch.height && batch.is_answered_by(&answers, &context.network);
        let Some(series) = batch.series.as_mut().filter(|_| is_valid) else {
            return context.report_invalid_reply(from);
        };
        if series.add_answers(from.index, height, &answers) >= context.network.committee_size.weak_quorum() {
            self.finish_batch(id, height, answers, context);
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
        let is_needed = self.calls.record_timeout(&calls, context).is_empty()
            && calls.iter().any(|call| self.calls.contains(call));
        let timeout_count = self.calls.count_timeouts(&calls);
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
        let is_unavailable = progress.unavailable.len() >= context.network.committee_size.weak_quorum();
        if is_unavailable && probe.is_none() {
            for call in reads {
                self.calls.finish(call, Err(ClientError::HeightUnavailable { shard, height }));
            }
            return;
        }
        if is_unavailable {
            self.calls.record_missed_height(&reads);
        }
        self.calls.restart(reads, context);
    }

    fn finish_batch(&mut self, id: u64, height: Height, answers: Vec<Answer>, context: &mut Context) {
        let Some(Batch { shard, reads, .. }) = self.remove_batch(id) else { return };
        for (call, answer) in reads.into_iter().zip(answers) {
            self.calls.handle_result(call, ReadResult { shard, height, answer }, context);
        }
    }
}
