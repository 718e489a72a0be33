//! Passes a submitted request through the throttle to admission, and subscribes its client.

use mojave_execution::StoreReads;
use mojave_types::{
    AccountId, ClientId, OrderClass, OverloadCause, Refusal, RequestKey, ShardId, SignedRequest,
};

use super::watches::Watch;
use super::{ClientContext, ClientService};
use crate::demand_meter::RequestCosts;
use crate::disk_reads::StateTask;
use crate::mempool::{Counterparty, Priority, Slot};

fn is_backlog_refusal(refusal: Refusal) -> bool {
    matches!(refusal, Refusal::Overloaded { cause: OverloadCause::ChannelBacklog, .. })
}

impl ClientService {
    /// Returns whether `signed` would use a channel that is over its backlog limit, or whose destination has stopped.
    #[inline]
    pub fn needs_blocked_channel(&self, signed: &SignedRequest, context: &ClientContext<'_>) -> bool {
        let operation = &signed.request.operation;
        let legs = operation.get_legs().iter().map(|leg| leg.get_account());
        let is_stalled = |account| {
            context.mempool.admission.windows.is_stalled(self.find_owner(account, context), context.now)
        };
        context.executor.check_admission(signed).is_err_and(is_backlog_refusal)
            || operation.get_counterparty().into_iter().chain(legs).any(is_stalled)
    }

    /// With `is_replay`, no channel's window or backlog limit applies. `reads` has the rows that a job has read for `request`.
    pub fn submit_request(
        &mut self,
        client: ClientId,
        request: SignedRequest,
        is_replay: bool,
        mut reads: StoreReads,
        context: &mut ClientContext<'_>,
    ) {
        let key = request.request.key;
        let costs = RequestCosts::from(&request.request);
        let counterparty =
            if is_replay { None } else { self.find_counterparty(client, &request, &mut reads, context) };
        // It may be a confirmation whose grants are on disk. They are read only if it would otherwise be refused.
        let unclassified = reads.has_misses().then(|| Box::new(request.clone()));
        let result = self.check_request(client, &request, is_replay, context).and_then(|()| {
            match context.mempool.admission.throttle_request(client, request, counterparty, context.now)? {
                Some((request, slot)) => self.admit_request(client, request, slot, context),
                None => Ok(()),
            }
        });
        if let Err(Refusal::Overloaded {
            cause: OverloadCause::PendingRequests | OverloadCause::ChannelBacklog,
            ..
        }) = result
            && let Some(request) = unclassified
        {
            context.outbox.disk_reads.push_task(StateTask::Resend(client, request), reads, context.now);
        } else if let Err(refusal) = result {
            // An operation of an inactive protocol may have expired by now.
            if refusal == Refusal::Malformed {
                context.refresh_ledger_time();
            }
            self.refuse_request(client, key, costs, refusal, context);
        }
    }

    /// Decides which lane and which channel's window `request` is charged to.
    fn find_counterparty(
        &self,
        client: ClientId,
        signed: &SignedRequest,
        reads: &mut StoreReads,
        context: &mut ClientContext<'_>,
    ) -> Option<Counterparty> {
        let request = &signed.request;
        let account = request.operation.get_counterparty()?;
        let class = if context.can_read_state {
            context.executor.classify_with_reads(signed, reads)
        } else {
            OrderClass::Ordinary
        };
        let local_priority = match class {
            OrderClass::Confirmation if context.mempool.admission.may_exempt(client, request.key.account) => {
                Some(Priority::Exempt)
            }
            // The rate bounds what reaches the channel, and most of these end at their commit.
            OrderClass::RateLimited => Some(Priority::RateLimited),
            OrderClass::Confirmation | OrderClass::Ordinary => None,
        };
        if let Some(priority) = local_priority {
            return Some(Counterparty { shard: self.config.id.shard, account, priority });
        }
        let shard = self.find_owner(account, context);
        let priority = match &request.operation {
            operation if operation.is_round_trip() => Priority::Order,
            operation if operation.is_seat_hold_or_release() => Priority::Hold,
            _ => Priority::Payment,
        };
        Some(Counterparty { shard, account, priority })
    }

    fn find_owner(&self, account: AccountId, context: &ClientContext<'_>) -> ShardId {
        match context.executor.check_route(account.bucket()) {
            Err(Refusal::WrongShard { owner }) => owner,
            _ => self.config.id.shard,
        }
    }

    /// Returns the legs of a cart that need a slot in their channel's window. A rate exempts only the legs of its event.
    fn list_charged_legs(
        &self,
        signed: &SignedRequest,
        slot: &Slot,
        context: &mut ClientContext<'_>,
    ) -> Vec<Counterparty> {
        let (buyer, mut counterparties) = (signed.request.key.account, Vec::new());
        for leg in signed
            .request
            .operation
            .get_legs()
            .iter()
            .filter(|_| slot.counterparty.is_some() && !slot.is_exempt())
        {
            let is_limited = context.can_read_state
                && leg
                    .get_primary_order()
                    .is_some_and(|order| context.executor.is_limited_locally(buyer, &order));
            if !is_limited {
                let (account, priority) = (leg.get_account(), Priority::Order);
                counterparties.push(Counterparty {
                    shard: self.find_owner(account, context),
                    account,
                    priority,
                });
            }
        }
        counterparties
    }

    /// Admits the queued requests for which the throttle has slots now, and refuses those that it has dropped.
    pub(super) fn admit_throttled_requests(&mut self, context: &mut ClientContext<'_>) {
        while let Some((client, request, slot)) = context.mempool.admission.throttle.pop_request(context.now)
        {
            let (key, costs) = (request.request.key, RequestCosts::from(&request.request));
            // Its bucket may have moved meanwhile, for example.
            match self
                .check_request(client, &request, slot.counterparty.is_none(), context)
                .and_then(|()| self.admit_request(client, request, slot, context))
            {
                // Verification has had its part of this turn.
                Ok(()) => context.outbox.schedule_poll(Some(context.now)),
                Err(refusal) => self.refuse_request(client, key, costs, refusal, context),
            }
        }
        for (client, request) in context.mempool.admission.throttle.take_dropped() {
            self.refuse_request(
                client,
                request.request.key,
                RequestCosts::from(&request.request),
                OverloadCause::PendingRequests.into(),
                context,
            );
        }
    }

    fn refuse_request(
        &mut self,
        client: ClientId,
        key: RequestKey,
        costs: RequestCosts,
        refusal: Refusal,
        context: &mut ClientContext<'_>,
    ) {
        context.mempool.demand.record_refusal(costs, refusal);
        self.overloaded_refusal_count += u64::from(matches!(refusal, Refusal::Overloaded { .. }));
        context.outbox.refuse(client, key, key.account, refusal);
    }

    fn check_request(
        &self,
        client: ClientId,
        request: &SignedRequest,
        ignores_backlog: bool,
        context: &mut ClientContext<'_>,
    ) -> Result<(), Refusal> {
        if !request.request.operation.is_well_formed() {
            return Err(Refusal::Malformed);
        }
        if !context.readiness.admits_requests() {
            return Err(OverloadCause::NotReady.into());
        }
        if !self.watches.has_capacity(client) {
            return Err(OverloadCause::ConnectionLimit.into());
        }
        match context.executor.check_admission(request) {
            Err(refusal) if ignores_backlog && is_backlog_refusal(refusal) => Ok(()),
            result => result,
        }
    }

    fn admit_request(
        &mut self,
        client: ClientId,
        request: SignedRequest,
        slot: Slot,
        context: &mut ClientContext<'_>,
    ) -> Result<(), Refusal> {
        let key = request.request.key;
        let watch = Watch {
            client,
            account: key.account,
            awaits_final: request.request.operation.is_round_trip(),
            signature: Some(request.signature),
            created_at: context.get_chain_time(),
        };
        let legs = self.list_charged_legs(&request, &slot, context);
        context.mempool.admission.admit(client, request, slot, &legs, context.now)?;
        self.watches.insert(key, watch);
        Ok(())
    }
}
