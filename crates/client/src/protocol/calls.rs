//! The methods that start a call.

use mojave_types::{
    AccountId, BUCKET_COUNT, ClientMessage, Height, MAX_CLIENT_FRAME_BYTES, Micros, Query, Refusal,
    RequestId, RequestKey, ShardId, SignedPlan, SignedRequest, ValidatorId, ValidatorSet, encode,
};
use rand::RngExt;

use super::ClientCore;
use super::follower::Follower;
use super::header_paths::HeaderPathCall;
use super::procedures::Procedure;
use super::reads::Target;
use crate::{CallId, ClientError};

/// An id of another format than UUIDv7 is taken to contain a time only if that is less than this far ahead.
const MAX_FOREIGN_ID_LEAD_MS: u64 = 24 * 3600 * 1000;

fn require(condition: bool, describe: impl FnOnce() -> String) -> Result<(), ClientError> {
    if condition { Ok(()) } else { Err(ClientError::InvalidArgument(describe())) }
}

impl ClientCore {
    fn allocate_call(&mut self, now: Micros) -> Result<CallId, ClientError> {
        let limit = self.context.config.max_in_flight;
        if self.count_in_flight() >= limit {
            return Err(ClientError::TooManyCalls { limit });
        }
        self.set_time(now);
        self.context.measure_slow_round_trips();
        self.call_count += 1;
        Ok(CallId(self.call_count - 1))
    }

    fn check_shard(&mut self, shard: ShardId) -> Result<(), ClientError> {
        if shard.index() >= self.context.network.shard_count() {
            self.context.follow_added_shards();
        }
        let shard_count = self.context.network.shard_count();
        require(shard.index() < shard_count, || format!("shard must be below {shard_count}, got {shard}"))
    }

    pub fn create_request_id(&mut self, now: Micros) -> RequestId {
        RequestId::new(self.id_clock().get_id_time_ms(None, now / 1000), self.context.rng.random())
    }

    /// Sends `request`, always as the same bytes, until it is final. Several calls may share one request key.
    pub fn submit(&mut self, request: SignedRequest, now: Micros) -> Result<CallId, ClientError> {
        if !request.request.operation.is_well_formed() {
            return Err(ClientError::Refused(Refusal::Malformed));
        }
        let id = request.request.key.id;
        require(id.0[6] >> 4 == 7 || id.timestamp_ms() < now / 1000 + MAX_FOREIGN_ID_LEAD_MS, || {
            format!(
                "request id {id} does not start with the current time, so it cannot execute; use a UUIDv7"
            )
        })?;
        let call = self.allocate_call(now)?;
        self.submissions.submit(call, request, &mut self.context);
        Ok(call)
    }

    /// Like [`Self::submit`], and also watches the seller of a purchase, whose entry causes an `Allocated` event one hop
    /// before the end. That event is omitted if the order fails, or if the final entry arrives first.
    pub fn submit_with_allocation(
        &mut self,
        request: SignedRequest,
        now: Micros,
    ) -> Result<CallId, ClientError> {
        let is_purchase = matches!(request.request.operation, mojave_types::Operation::Purchase { .. });
        let call = self.submit(request, now)?;
        if is_purchase {
            self.submissions.await_allocation(call, &mut self.context);
        }
        Ok(call)
    }

    /// Makes the submission `call` end instead of waiting in a send queue at or after `deadline`. Its error is then
    /// `Refused(Overloaded)` if it has sent nothing, and otherwise `Timeout` with the last refusal.
    pub fn set_queue_deadline(&mut self, call: CallId, deadline: Micros) {
        self.submissions.set_queue_deadline(call, deadline, &mut self.context);
    }

    /// Reads linearizably from the owner of the query's bucket, or from the control shard if it has none.
    pub fn read(&mut self, query: Query, now: Micros) -> Result<CallId, ClientError> {
        self.start_read(query, Target::Owner, now)
    }

    /// Reads linearizably from `shard`. Every refusal is an error.
    pub fn read_shard(&mut self, shard: ShardId, query: Query, now: Micros) -> Result<CallId, ClientError> {
        self.check_shard(shard)?;
        self.start_read(query, Target::Shard(shard), now)
    }

    /// Reads from `shard` at exactly `height`, which must be recent. Every refusal is an error.
    pub fn read_at(
        &mut self,
        shard: ShardId,
        height: Height,
        query: Query,
        now: Micros,
    ) -> Result<CallId, ClientError> {
        self.check_shard(shard)?;
        self.start_read(query, Target::Height(shard, height), now)
    }

    fn start_read(&mut self, query: Query, target: Target, now: Micros) -> Result<CallId, ClientError> {
        let bucket = query.get_bucket().unwrap_or_default();
        require(bucket.index() < BUCKET_COUNT, || {
            format!("bucket must be below {BUCKET_COUNT}, got {bucket}")
        })?;
        let call = self.allocate_call(now)?;
        self.reads.calls.start(call, query, target, 0, self.context.now, &mut self.context);
        Ok(call)
    }

    /// Reads the records of `key` along its route, and returns the last one.
    pub fn look_up(&mut self, key: RequestKey, now: Micros) -> Result<CallId, ClientError> {
        self.start_procedure(Procedure::LookUp { key, sender_record: None, outcome_deadline: None }, now)
    }

    /// Waits for the final outcome of `key` and obtains a proof of it, without the request's body.
    pub fn prove(&mut self, key: RequestKey, now: Micros) -> Result<CallId, ClientError> {
        self.start_procedure(Procedure::Prove { key }, now)
    }

    /// Sends `plan` until the control state shows its verdict.
    pub fn submit_plan(&mut self, plan: SignedPlan, now: Micros) -> Result<CallId, ClientError> {
        require(self.context.network.get_known_governance().settings.is_role_key(&plan.public_key), || {
            format!("key {} is neither operator_key nor planner_key", plan.public_key)
        })?;
        let size = encode(&plan).len();
        require(size < MAX_CLIENT_FRAME_BYTES, || {
            format!("a plan must be below {MAX_CLIENT_FRAME_BYTES} bytes, got {size}")
        })?;
        self.start_procedure(Procedure::Plan { signed: Box::new(plan), resend_at: 0 }, now)
    }

    fn start_procedure(&mut self, mut procedure: Procedure, now: Micros) -> Result<CallId, ClientError> {
        let call = self.allocate_call(now)?;
        let continuation = procedure.start(&mut self.context);
        self.continue_procedure(call, procedure, self.context.now, continuation);
        Ok(call)
    }

    /// Emits the blocks of `shard` from `first_height` on, until the call is cancelled or finds a gap.
    pub fn follow_blocks(
        &mut self,
        shard: ShardId,
        first_height: Height,
        now: Micros,
    ) -> Result<CallId, ClientError> {
        self.check_shard(shard)?;
        require(first_height > Height(0), || "first_height must be at least 1, got 0".to_owned())?;
        let call = self.allocate_call(now)?;
        let mut follower = Follower::new(call, shard, first_height);
        follower.request_page(&mut self.context);
        self.followers.insert(call, follower);
        Ok(call)
    }

    /// Obtains the path of block `height` among the headers that the newest restore has kept. The call has no timeout.
    pub fn get_header_path(
        &mut self,
        shard: ShardId,
        height: Height,
        now: Micros,
    ) -> Result<CallId, ClientError> {
        let is_listed = self.context.network.find_kept_headers(shard, height).is_some();
        require(is_listed, || format!("no restore lists block {height} of shard {shard}"))?;
        let call = self.allocate_call(now)?;
        self.header_path_calls.insert(call, HeaderPathCall::start(call, shard, height, &mut self.context));
        Ok(call)
    }

    /// Asks `validator`, once, for its unverifiable report on itself.
    pub fn get_validator_status(
        &mut self,
        validator: ValidatorId,
        now: Micros,
    ) -> Result<CallId, ClientError> {
        _ = self.check_shard(validator.shard);
        let is_known = self.context.network.get_validator(validator).is_some();
        require(is_known, || format!("validator {validator} is not in genesis"))?;
        let call = self.allocate_call(now)?;
        self.context.send(validator, &ClientMessage::GetStatus { id: call.0 });
        self.status_calls.insert(call, (validator, self.context.now));
        Ok(call)
    }

    /// Asks `validator`, once, to sign the additions that it has applied. The call has no timeout.
    pub fn get_addition_signatures(
        &mut self,
        validator: ValidatorId,
        now: Micros,
    ) -> Result<CallId, ClientError> {
        let is_known = self.context.network.get_validator(validator).is_some();
        require(is_known, || format!("validator {validator} is not in genesis"))?;
        let call = self.allocate_call(now)?;
        self.context.send(validator, &ClientMessage::SignAdditions { id: call.0 });
        self.addition_calls.insert(call, validator);
        Ok(call)
    }

    /// Ends `call` without a further event, apart from those already queued. A sent request may still execute.
    pub fn cancel(&mut self, call: CallId) {
        self.submissions.cancel(call, &mut self.context);
        self.reads.calls.remove(call);
        self.procedures.remove(&call);
        self.followers.remove(&call);
        self.header_path_calls.remove(&call);
        self.status_calls.remove(&call);
        self.addition_calls.remove(&call);
    }

    /// Sends `frame` as it is, and ignores any answer.
    pub fn send_raw(&mut self, to: ValidatorId, frame: &[u8]) {
        self.context.send_raw(to, frame);
    }

    /// Submits `request` once, without tracking it, to another validator than the one that has it.
    pub fn send_duplicate(&mut self, request: &SignedRequest, now: Micros) -> ValidatorId {
        self.set_time(now);
        let key = request.request.key;
        let mut excluded =
            self.submissions.find_validator(&key).iter().map(|validator| validator.index).collect();
        let validator = self.context.choose_writer(self.get_owner(key.account.bucket()), &mut excluded);
        self.context.send(validator, &ClientMessage::Submit(request.clone()));
        validator
    }

    /// Returns a responsive validator of the shard that owns `account`.
    pub fn choose_validator(&mut self, account: AccountId, now: Micros) -> ValidatorId {
        self.set_time(now);
        self.context.choose_writer(self.get_owner(account.bucket()), &mut ValidatorSet::default())
    }
}
