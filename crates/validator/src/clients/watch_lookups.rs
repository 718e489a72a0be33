//! Registers a watch that precedes its entry, and proves the entry of a late one.
//!
//! A late watch costs up to 50 times more, so only those wait in the query queue. If all did, the wait would make new
//! watches late too, and the queue would never drain.

use mojave_execution::StoreReads;
use mojave_types::{OverloadCause, Record, Refusal, RequestKey, ServerMessage};

use super::queries::prove_status;
use super::watches::Watch;
use super::{ClientContext, ClientQuery, ClientService};
use crate::cost::Cost;

/// Every validator of the shard executes an ordered proof.
const PROOF_COST: Cost = 50_000;

enum WatchLookup {
    /// A block that is not certified yet will answer the watch.
    Early,
    /// The entry that wrote this record would have answered the watch.
    Late(Record),
    /// A job must read the record first.
    CacheMiss,
}

impl ClientService {
    /// Registers or refuses `watch`, and queues it unless the caches show that it precedes its entry.
    pub(super) fn receive_watch(&mut self, key: RequestKey, watch: Watch, context: &mut ClientContext<'_>) {
        let lookup = if self.watches.has_capacity(watch.client) {
            look_up_watch(key, watch, &mut StoreReads::default(), context)
        } else {
            Err(OverloadCause::ConnectionLimit.into())
        };
        match lookup {
            Ok(WatchLookup::Early) => self.watches.insert(key, watch),
            // It is registered while it waits, so that a proof which another validator orders answers it too.
            Ok(WatchLookup::Late(_) | WatchLookup::CacheMiss) => {
                if self.queries.push(watch.client, ClientQuery::Watch(key, watch), context.now) {
                    self.watches.insert(key, watch);
                }
            }
            Err(refusal) => context.outbox.refuse(watch.client, key, watch.account, refusal),
        }
    }

    /// Returns the proof that the queued `watch` asks for if a recent block has it, and adds the search to `work`.
    /// Otherwise it orders a proof if the watch is late. It does nothing if `reads` gains a miss.
    pub(super) fn serve_watch(
        &mut self,
        key: RequestKey,
        watch: Watch,
        (reads, work): (&mut StoreReads, &mut Cost),
        context: &mut ClientContext<'_>,
    ) -> Result<Option<ServerMessage>, Refusal> {
        if !self.watches.contains(key, &watch) {
            return Ok(None);
        }
        let WatchLookup::Late(record) = look_up_watch(key, watch, reads, context)? else { return Ok(None) };
        if let Some(block) = context.chain.get_recent(record.height) {
            let (proof, search_cost) = prove_status(block, key, record.status);
            *work += search_cost;
            if proof.is_some() {
                self.watches.remove_answered(key, &watch);
                return Ok(proof);
            }
        }
        *work += PROOF_COST;
        for (client, (key, account)) in
            context.mempool.protocol_queue.push_proof(watch.client, (key, watch.account))
        {
            context.outbox.refuse(client, key, account, OverloadCause::PendingRequests.into());
        }
        Ok(None)
    }
}

fn look_up_watch(
    key: RequestKey,
    watch: Watch,
    reads: &mut StoreReads,
    context: &mut ClientContext<'_>,
) -> Result<WatchLookup, Refusal> {
    if !context.can_read_state {
        return Err(OverloadCause::NotReady.into());
    }
    let record = match context.executor.try_read(reads, |executor| executor.get_record(key, watch.account)) {
        None => return Ok(WatchLookup::CacheMiss),
        // The watch starts again when the bucket is activated.
        Some(Err(Refusal::Migrating { .. })) => None,
        Some(result) => result?,
    };
    // The height of a moved record is that of another shard. If it is in this range, the client's resend is answered.
    let uncertified_heights = context.chain.get_height() + 1..=context.executor.get_height();
    let is_late = |record: &Record| {
        if record.status.is_final() {
            !uncertified_heights.contains(&record.height)
        } else {
            !watch.awaits_final
        }
    };
    Ok(record.filter(is_late).map_or(WatchLookup::Early, WatchLookup::Late))
}
