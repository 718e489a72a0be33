//! Passes a submitted request through the throttle to admission, and subscribes its client.

use mojave_types::{ClientId, OverloadCause, Refusal, RequestKey, SignedRequest};

use super::watches::Watch;
use super::{ClientContext, ClientService};
use crate::demand_meter::RequestCosts;
use crate::mempool::{Seller, Slot};

impl ClientService {
    pub(super) fn submit_request(
        &mut self,
        client: ClientId,
        request: SignedRequest,
        context: &mut ClientContext<'_>,
    ) {
        let (key, operation) = (request.request.key, &request.request.operation);
        let costs = RequestCosts::from(&request.request);
        let sends_reply = operation.is_round_trip();
        let seller =
            operation.get_counterparty().filter(|_| sends_reply || operation.is_seat_hold_or_release());
        let seller = seller.map(|account| match context.executor.check_route(account.bucket()) {
            Err(Refusal::WrongShard { owner }) => Seller { shard: owner, account, sends_reply },
            _ => Seller { shard: self.config.id.shard, account, sends_reply },
        });
        let result = self.check_request(client, &request, context).and_then(|()| {
            match context.mempool.admission.throttle_request(client, request, seller, context.now)? {
                Some((request, slot)) => self.admit_request(client, request, slot, context),
                None => Ok(()),
            }
        });
        if let Err(refusal) = result {
            // An operation of an inactive protocol may have expired by now.
            if refusal == Refusal::Malformed {
                context.refresh_ledger_time();
            }
            self.refuse_request(client, key, costs, refusal, context);
        }
    }

    /// Admits the queued requests for which the throttle has slots now, and refuses those that it has dropped.
    pub(super) fn admit_throttled_requests(&mut self, context: &mut ClientContext<'_>) {
        while let Some((client, request, slot)) = context.mempool.admission.throttle.pop_request(context.now)
        {
            let (key, costs) = (request.request.key, RequestCosts::from(&request.request));
            // Its bucket may have moved meanwhile, for example.
            match self
                .check_request(client, &request, context)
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
        context.executor.check_admission(request)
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
        context.mempool.admission.admit(client, request, slot, context.now)?;
        self.watches.insert(key, watch);
        Ok(())
    }
}
