//! Checks a request against its record, and decides which records each hop writes.

use mojave_crypto::Digest;
use mojave_state::{FrozenRecord, State};
use mojave_types::volume::RecordWitness;
use mojave_types::{
    AccountId, BucketId, CartReceipt, Entry, Parameters, ProtocolConfig, Receipt, ReceiptBody, Record,
    Refusal, Request, RequestKey, Status, Step, encode_debited_amount,
};

/// The status of a request and the seats that it bought.
struct Outcome {
    status: Status,
    seats: Vec<u32>,
}

/// On whose account a receipt writes the record of its request.
pub enum RecordRole {
    Counterparty,
    Sender,
}

impl RecordRole {
    /// Returns `None` for a receipt that writes no record.
    #[inline]
    pub fn for_receipt(body: &ReceiptBody) -> Option<Self> {
        match body {
            ReceiptBody::Cart(receipt) => receipt.is_decision().then_some(Self::Sender),
            ReceiptBody::Open { .. }
            | ReceiptBody::OpenControlled { .. }
            | ReceiptBody::Control { .. }
            | ReceiptBody::Credit { .. }
            | ReceiptBody::Ticket { .. }
            | ReceiptBody::Scan { .. }
            | ReceiptBody::SeatHold { .. }
            | ReceiptBody::SeatRelease { .. } => Some(Self::Counterparty),
            ReceiptBody::Delivery { .. }
            | ReceiptBody::Refund { .. }
            | ReceiptBody::Return { .. }
            | ReceiptBody::ReturnTicket { .. }
            | ReceiptBody::Cancellation { .. }
            | ReceiptBody::Captured { .. }
            | ReceiptBody::Debited { .. }
            | ReceiptBody::Recalled { .. }
            | ReceiptBody::RecallReturn { .. } => Some(Self::Sender),
            ReceiptBody::Order { .. }
            | ReceiptBody::RefundClaim { .. }
            | ReceiptBody::Royalty { .. }
            | ReceiptBody::Fee { .. }
            | ReceiptBody::SeatGrant { .. }
            | ReceiptBody::Capture { .. }
            | ReceiptBody::Debit { .. }
            | ReceiptBody::Recall { .. } => None,
        }
    }
}

/// The rules for records at one ledger time. Every bucket passed to it is active.
pub struct RecordKeeper {
    ledger_time_ms: u64,
    retention_ms: u64,
    /// The outcome so far of the request being executed, whose record is written after its local hops.
    request_outcome: Option<Outcome>,
}

/// Returns the entry that proves `record` again.
pub fn build_replay_entry(key: RequestKey, account: AccountId, record: Record) -> Entry {
    let Record { digest, status, seats, .. } = record;
    Entry {
        key,
        digest,
        account,
        reference: None,
        step: Step::Replay,
        status,
        balance_change: 0,
        balance: 0,
        seats,
    }
}

/// With `request`, whose digest is that of `record`, the row may be more compact.
#[inline]
fn insert_record(
    state: &mut State,
    bucket: BucketId,
    key: RequestKey,
    record: &Record,
    request: Option<&Request>,
) {
    match FrozenRecord::find(state, bucket, key) {
        None => state.records.insert(&mut state.buckets, &mut state.journal, bucket, key, record, request),
        Some(frozen) => frozen.write(state, record),
    }
}

impl RecordKeeper {
    #[inline]
    pub fn new(parameters: &Parameters, ledger_time_ms: u64) -> Self {
        Self { ledger_time_ms, retention_ms: parameters.record_retention_ms, request_outcome: None }
    }

    #[inline]
    pub fn is_pruned(&self, state: &State, bucket: BucketId, key: RequestKey) -> bool {
        key.id.timestamp_ms() < state.buckets.get_watermark_ms(bucket, self.ledger_time_ms, self.retention_ms)
    }

    /// Returns the newest record of `key` in `bucket`, or why this shard cannot tell.
    #[inline]
    pub fn find_record(
        &self,
        state: &State,
        bucket: BucketId,
        key: RequestKey,
    ) -> Result<Option<Record>, Refusal> {
        if self.is_pruned(state, bucket, key) {
            return Err(Refusal::OutcomeUnknown);
        }
        match FrozenRecord::find(state, bucket, key) {
            None => Ok(state.records.get(&state.buckets, bucket, key)),
            Some(frozen) => frozen.get(state, state.witnesses.ordered.get(&(bucket, key))),
        }
    }

    /// Returns `None` unless the id of `key` is sealed and unexpired in `bucket`, which may have any value.
    #[inline]
    pub fn find_sealed(&self, state: &State, bucket: BucketId, key: RequestKey) -> Option<FrozenRecord> {
        let frozen = state.buckets.is_active(bucket).then(|| FrozenRecord::find(state, bucket, key))?;
        frozen.filter(|frozen| frozen.is_sealed && !self.is_pruned(state, bucket, key))
    }

    /// Returns the sealed record, or its absence, that the untrusted `witness` proves.
    pub fn verify_witness(&self, state: &State, witness: &RecordWitness) -> Option<Option<Record>> {
        self.find_sealed(state, witness.bucket, witness.key)?.verify_witness(state, witness)
    }

    /// The last check before a request writes: the late records of one sender are limited.
    #[inline]
    pub fn reserve_record(
        &self,
        state: &mut State,
        bucket: BucketId,
        key: RequestKey,
    ) -> Result<(), Refusal> {
        FrozenRecord::find(state, bucket, key)
            .map_or(Ok(()), |frozen| frozen.count_late_request(state, self.retention_ms))
    }

    /// Starts a request whose own hop gave `status` and `seats`. Until `finish_request`, hops only update its outcome.
    #[inline]
    pub fn start_request(&mut self, status: Status, seats: Vec<u32>) {
        self.request_outcome = Some(Outcome { status, seats });
    }

    /// Writes the record of the started request in `bucket`, its sender's.
    #[inline]
    pub fn finish_request(
        &mut self,
        state: &mut State,
        bucket: BucketId,
        key: RequestKey,
        (digest, request): (Digest, Option<&Request>),
        counterparty: Option<AccountId>,
    ) {
        let Outcome { status, seats } = self.request_outcome.take().expect("the request was started");
        let next_hop = counterparty.filter(|_| !status.is_final());
        let record = Record { digest, status, height: state.journal.get_open_height(), next_hop, seats };
        insert_record(state, bucket, key, &record, request);
    }

    /// Records that `receipt` was applied in `bucket`, with `status` and `seats` as the result. Returns the final record
    /// if `bucket` is the counterparty's and has pruned the id.
    #[inline]
    pub fn record_hop(
        &mut self,
        state: &mut State,
        bucket: BucketId,
        (receipt, request): (&Receipt, Option<&Request>),
        (status, seats): (Status, &[u32]),
        protocol: &ProtocolConfig,
    ) -> Option<Record> {
        let role = RecordRole::for_receipt(&receipt.body)?;
        let mut seats = seats.to_vec();
        if let ReceiptBody::Cart(CartReceipt::Rejection { leg_index, .. }) = receipt.body {
            seats.push(leg_index.into());
        } else if let ReceiptBody::Debited { amount } = receipt.body
            && protocol.records_debited_amounts
        {
            seats = encode_debited_amount(amount);
        }
        if let Some(request_outcome) = &mut self.request_outcome {
            *request_outcome = Outcome { status, seats };
            return None;
        }
        let Receipt { key, digest, .. } = *receipt;
        let next_hop = (!status.is_final()).then_some(key.account);
        let record = Record { digest, status, height: state.journal.get_open_height(), next_hop, seats };
        match role {
            RecordRole::Counterparty if self.is_pruned(state, bucket, key) => {
                return status.is_final().then_some(record);
            }
            RecordRole::Counterparty => insert_record(state, bucket, key, &record, request),
            RecordRole::Sender => _ = self.replace_sender_record(state, bucket, key, &record),
        }
        None
    }

    /// Makes the final `record` that of `key` in `bucket`, its sender's. Returns false if `bucket` no longer has one.
    pub fn replace_sender_record(
        &self,
        state: &mut State,
        bucket: BucketId,
        key: RequestKey,
        record: &Record,
    ) -> bool {
        if self.is_pruned(state, bucket, key) {
            return false;
        }
        if let Some(frozen) = FrozenRecord::find(state, bucket, key) {
            frozen.write(state, record);
            return true;
        }
        let Some(old_record) = state.records.get(&state.buckets, bucket, key) else { return false };
        state.records.replace(&state.buckets, &mut state.journal, bucket, key, &old_record, record);
        true
    }
}
