//! The checks on every request, and request records.

use mojave_crypto::Digest;
use mojave_types::{
    AccountId, BucketId, Entry, Operation, REQUEST_COST, Receipt, Record, Refusal, RejectCode, RequestKey,
    SignedRequest, Status, Step,
};

use super::operations::Sender;
use super::{Outcome, to_change};
use crate::Executor;

fn is_key_operation(operation: &Operation) -> bool {
    matches!(operation, Operation::RotateKey { .. } | Operation::FreezeAccount | Operation::UnfreezeAccount)
}

impl Executor {
    #[inline]
    pub(crate) fn execute_request(&mut self, signed: &SignedRequest, digest: Digest) -> Result<(), Refusal> {
        let request = &signed.request;
        let (key, id) = (request.key, request.key.account);
        let bucket = id.bucket();
        if !request.operation.is_well_formed() {
            return Err(Refusal::Malformed);
        }
        if self.replay_record(key, id, bucket)? {
            self.add_cost(bucket, REQUEST_COST);
            return Ok(());
        }
        let sender = self.authenticate_sender(signed, bucket)?;
        self.check_backlog(signed)?;
        self.add_cost(bucket, REQUEST_COST);

        let result = self.check_permission(signed, &sender);
        let (status, body) = match result.and_then(|()| self.execute_operation(&sender, &request.operation)) {
            Ok(Some(body)) => (Status::Saved, Some(body)),
            Ok(None) => (Status::Settled, None),
            Err(code) => (Status::Rejected(code), None),
        };
        let balance_change = body.as_ref().map_or(0, |body| -to_change(body.get_amount()));
        self.block.entries.push(&Entry {
            key,
            digest,
            account: id,
            step: Step::Request {
                expires_at_ms: request.expires_at_ms,
                operation: request.operation.clone(),
            },
            status,
            balance_change,
            balance: self.state.change_balance(sender.slot, balance_change),
            seats: Vec::new(),
        });

        let counterparty = request.operation.get_counterparty();
        self.request_outcome = Some(Outcome { status, seats: Vec::new() });
        if let (Some(body), Some(account)) = (body, counterparty) {
            self.route_receipt(Receipt { key, digest, account, body });
        }
        let Outcome { status, seats } = self.request_outcome.take().expect("receipts leave the outcome set");
        let next_hop = counterparty.filter(|_| !status.is_final());
        let record = Record { digest, status, height: self.get_open_height(), next_hop, seats };
        self.state.insert_record(bucket, key, &record);
        Ok(())
    }

    #[inline]
    fn authenticate_sender(&mut self, signed: &SignedRequest, bucket: BucketId) -> Result<Sender, Refusal> {
        let RequestKey { account: id, id: request_id } = signed.request.key;
        if request_id.timestamp_ms()
            > self.get_ledger_time_ms().saturating_add(self.get_parameters().max_id_lead_ms)
        {
            return Err(Refusal::IdInFuture);
        }
        let slot = self.state.load_account(bucket, id).ok_or(Refusal::UnknownKey)?;
        let account = self.state.get_account(slot);
        let is_recovery_signer = account.recovery_key == Some(signed.public_key);
        if account.key != signed.public_key && !is_recovery_signer {
            return Err(Refusal::UnknownKey);
        }
        Ok(Sender { id, slot, account, is_recovery_signer })
    }

    #[inline]
    fn check_permission(&self, signed: &SignedRequest, sender: &Sender) -> Result<(), RejectCode> {
        if signed.request.expires_at_ms.is_some_and(|expires_at_ms| self.get_ledger_time_ms() > expires_at_ms)
        {
            Err(RejectCode::Expired)
        } else if is_key_operation(&signed.request.operation) {
            Ok(())
        } else if sender.account.is_frozen {
            Err(RejectCode::AccountFrozen)
        } else if sender.account.key != signed.public_key {
            Err(RejectCode::NotAuthorized)
        } else {
            Ok(())
        }
    }

    #[inline]
    fn is_pruned(&self, bucket: BucketId, key: RequestKey) -> bool {
        key.id.timestamp_ms() < self.get_watermark_ms(bucket, self.get_ledger_time_ms())
    }

    #[inline]
    fn find_record(&self, bucket: BucketId, key: RequestKey) -> Result<Option<Record>, Refusal> {
        self.check_route(bucket)?;
        if self.is_pruned(bucket, key) {
            return Err(Refusal::OutcomeUnknown);
        }
        Ok(self.state.get_record(bucket, key))
    }

    /// Returns the newest record of `key` in the bucket of `account`, or why this shard cannot tell.
    pub fn get_record(&mut self, key: RequestKey, account: AccountId) -> Result<Option<Record>, Refusal> {
        self.find_record(account.bucket(), key)
    }

    /// Emits the record of `key` in `bucket`, the bucket of `account`. Returns whether there is one.
    #[inline]
    pub(crate) fn replay_record(
        &mut self,
        key: RequestKey,
        account: AccountId,
        bucket: BucketId,
    ) -> Result<bool, Refusal> {
        let Some(Record { digest, status, seats, .. }) = self.find_record(bucket, key)? else {
            return Ok(false);
        };
        let step = Step::Replay;
        self.block.entries.push(&Entry {
            key,
            digest,
            account,
            step,
            status,
            balance_change: 0,
            balance: 0,
            seats,
        });
        Ok(true)
    }

    /// Records a hop on the counterparty of a one-way operation, whose bucket is `bucket`.
    #[inline]
    pub(super) fn record_counterparty_hop(
        &mut self,
        bucket: BucketId,
        key: RequestKey,
        digest: Digest,
        status: Status,
    ) {
        if let Some(outcome) = &mut self.request_outcome {
            outcome.status = status;
        } else if !self.is_pruned(bucket, key) {
            let next_hop = (!status.is_final()).then_some(key.account);
            let record =
                Record { digest, status, height: self.get_open_height(), next_hop, seats: Vec::new() };
            self.state.insert_record(bucket, key, &record);
        }
    }

    /// Records the last hop of a request on its sender, whose bucket is `bucket`.
    pub(super) fn record_sender_hop(&mut self, bucket: BucketId, key: RequestKey, outcome: Outcome) {
        if self.request_outcome.is_some() {
            self.request_outcome = Some(outcome);
        } else if let Ok(Some(old_record)) = self.find_record(bucket, key) {
            let Outcome { status, seats } = outcome;
            let height = self.get_open_height();
            let record = Record { digest: old_record.digest, status, height, next_hop: None, seats };
            self.state.replace_record(bucket, key, &old_record, &record);
        }
    }
}
