//! The unfinished reads: where each goes, when it starts again, and its result.

use std::collections::BTreeMap;

use mojave_types::{Answer, BucketId, CONTROL_SHARD, Height, Micros, Query, Refusal, ShardId};

use crate::protocol::context::Context;
use crate::protocol::timers::Timer;
use crate::{CallId, ClientError, ReadResult};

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
    /// Whether the height of a probe was no longer readable when the read arrived.
    has_missed_height: bool,
    last_refusal: Option<Refusal>,
}

#[derive(Default)]
pub struct ReadCalls {
    /// Start times ascend with the id.
    calls: BTreeMap<CallId, Read>,
    /// The reads that wait for their shard's next probe.
    pub(super) unprobed: BTreeMap<ShardId, Vec<CallId>>,
    /// The reads at a given height that wait for the next poll.
    pub(super) unsent: BTreeMap<(ShardId, Height), Vec<CallId>>,
    pub finished: Vec<(CallId, Result<ReadResult, ClientError>)>,
}

fn find_shard(query: &Query, target: Target, context: &Context) -> ShardId {
    match target {
        Target::Owner => query.get_bucket().map_or(CONTROL_SHARD, |bucket| context.routes.get_owner(bucket)),
        Target::Shard(shard) | Target::Height(shard, _) => shard,
    }
}

impl Read {
    fn has_moved(&self, context: &Context) -> bool {
        ![self.shard, self.routed_shard].contains(&find_shard(&self.query, self.target, context))
    }
}

/// The reads that may share a message. A validator answers all its queries or none, and a sealed record may need
/// a shard that is down.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum MessageClass {
    State,
    /// Any move makes older heights unreadable for it.
    InheritedTimes,
    Records(BucketId),
    RetriedRecord(CallId),
}

impl ReadCalls {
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
            has_missed_height: false,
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

    pub(super) fn finish(&mut self, call: CallId, result: Result<ReadResult, ClientError>) {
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
    pub(super) fn restart(&mut self, calls: Vec<CallId>, context: &mut Context) {
        for call in calls {
            let Some(read) = self.calls.get_mut(&call) else { continue };
            let delay =
                context.compute_refusal_delay(Refusal::Migrating { retry_after_ms: 0 }, read.timeout_count);
            read.timeout_count = read.timeout_count.saturating_add(1);
            read.shard = find_shard(&read.query, read.target, context);
            read.routed_shard = read.shard;
            if read.target == Target::Owner {
                context.refresh_routes(None);
            }
            self.enqueue_after(call, delay, context);
        }
    }

    /// Counts a timeout of `calls`. Returns those whose bucket has moved; the replies to the others may only be slow.
    pub(super) fn record_timeout(&mut self, calls: &[CallId], context: &mut Context) -> Vec<CallId> {
        let mut moved = Vec::new();
        for call in calls {
            let Some(read) = self.calls.get_mut(call) else { continue };
            if read.timeout_count > 0 {
                context.measure_round_trip(read.shard);
            }
            if read.target == Target::Owner {
                context.refresh_routes(Some(read.shard));
            }
            read.timeout_count = read.timeout_count.saturating_add(1);
            // A hint may come from a shard with an outdated map, so it overrides the routing table only until a timeout.
            read.routed_shard = read.shard;
            if read.has_moved(context) {
                moved.push(*call);
            }
        }
        moved
    }

    pub(super) fn has_moved(&self, call: CallId, context: &Context) -> bool {
        self.calls.get(&call).is_some_and(|read| read.has_moved(context))
    }

    /// Divides the unfinished ones of `calls` by their `MessageClass`.
    pub(super) fn group_calls(&self, calls: Vec<CallId>) -> Vec<Vec<CallId>> {
        let mut groups: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (call, read) in calls.into_iter().filter_map(|call| Some((call, self.calls.get(&call)?))) {
            let class = match read.query {
                Query::Record { .. } if read.timeout_count > 0 => MessageClass::RetriedRecord(call),
                Query::Record { account, .. } => MessageClass::Records(account.bucket()),
                Query::INHERITED_TIMES => MessageClass::InheritedTimes,
                _ => MessageClass::State,
            };
            groups.entry(class).or_default().push(call);
        }
        groups.into_values().collect()
    }

    pub(super) fn count_timeouts(&self, calls: &[CallId]) -> u8 {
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

    pub(super) fn contains(&self, call: &CallId) -> bool {
        self.calls.contains_key(call)
    }

    pub fn get_shard(&self, call: CallId) -> Option<ShardId> {
        self.calls.get(&call).map(|read| read.shard)
    }

    /// Returns whether the routing table selects the shard of `call`.
    pub fn is_routed(&self, call: CallId) -> bool {
        self.calls
            .get(&call)
            .is_some_and(|read| read.target == Target::Owner && read.query.get_bucket().is_some())
    }

    pub(super) fn get_query(&self, call: CallId) -> Option<&Query> {
        self.calls.get(&call).map(|read| &read.query)
    }

    pub(super) fn next_deadline(&self, context: &Context) -> Option<Micros> {
        let has_work = !self.unsent.is_empty() || !self.finished.is_empty();
        has_work
            .then_some(0)
            .or_else(|| self.calls.values().next().map(|read| context.get_deadline(read.started_at)))
    }

    pub(super) fn record_missed_height(&mut self, calls: &[CallId]) {
        for call in calls {
            self.calls.entry(*call).and_modify(|read| read.has_missed_height = true);
        }
    }

    pub(super) fn has_missed_height(&self, calls: &[CallId]) -> bool {
        calls.iter().filter_map(|call| self.calls.get(call)).any(|read| read.has_missed_height)
    }

    /// Ends `call` with the `result` on which f+1 validators agree, unless that is a refusal to retry after.
    pub(super) fn handle_result(&mut self, call: CallId, result: ReadResult, context: &mut Context) {
        match result.answer {
            Answer::Refused(refusal) => self.handle_refusal(call, refusal, context),
            _ => self.finish(call, Ok(result)),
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
            (Refusal::WrongShard { .. }, Target::Owner) => context.routes.request_governance(read.shard),
            (Refusal::Migrating { .. } | Refusal::Overloaded { .. }, Target::Owner) => {}
            _ => return self.finish(call, Err(ClientError::Refused(refusal))),
        }
        let delay = context.compute_refusal_delay(refusal, read.refusal_count);
        (read.refusal_count, read.last_refusal) = (read.refusal_count.saturating_add(1), Some(refusal));
        self.enqueue_after(call, delay, context);
    }
}
