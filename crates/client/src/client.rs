//! A cloneable handle to a [`Driver`] on a background thread.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use mojave_crypto::SecretKey;
use mojave_network::{LinkEmulation, read_wall_clock};
use mojave_types::{
    Account, AccountId, Answer, CertifiedBlock, ControlView, Height, Micros, Network, Operation, PlanVerdict,
    Query, Request, RequestId, RequestKey, ShardId, SignedPlan, SignedRequest, ValidatorId, ValidatorStatus,
};

use crate::pending::Promise;
use crate::worker::{CallGuard, Connection};
use crate::{
    CallId, ClientConfig, ClientCore, ClientError, ClientEvent, Driver, IdClock, Outcome, Pending,
    ReadResult, RequestRecord,
};

const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Extracts the result from the event variant that ends a kind of call.
macro_rules! extract_result {
    ($variant:ident) => {
        |event| match event {
            ClientEvent::$variant { result, .. } => Some(result),
            _ => None,
        }
    };
}

/// Completes `promise`, unless it is complete already or nobody waits for it.
fn resolve<T>(promise: &mut Option<Promise<T>>, result: Result<T, ClientError>) {
    if let Some(promise) = promise.take() {
        _ = promise.send(result);
    }
}

/// Every method starts its call at once; the method of the same name on [`ClientCore`] describes it. The
/// thread stops when the last handle and the last [`Pending`] are dropped.
#[derive(Clone)]
pub struct Client {
    network: Arc<Network>,
    pub(crate) connection: Arc<Connection>,
    id_clock: IdClock,
}

impl Client {
    /// Starts the thread. Validators are dialed when a call first needs them.
    pub fn connect(
        network: Arc<Network>,
        config: ClientConfig,
        emulation: Option<LinkEmulation>,
    ) -> io::Result<Self> {
        let max_in_flight = config.max_in_flight;
        let driver = Driver::new(network.clone(), config, emulation)?;
        let id_clock = driver.core.id_clock().clone();
        Ok(Self { network, id_clock, connection: Arc::new(Connection::spawn(driver, max_in_flight)?) })
    }

    /// Returns a handle whose [`Self::network`] has the governance and the shards that the process knows by now.
    pub fn with_known_governance(&self) -> Self {
        let network = Arc::new(self.network.with_governance((*self.network.get_known_governance()).clone()));
        Self { network, ..self.clone() }
    }

    /// It stays the same, although calls follow added shards.
    pub fn network(&self) -> &Arc<Network> {
        &self.network
    }

    /// Describes the newest connection failure, which may explain why a call found a shard unreachable.
    pub fn get_connection_error(&self) -> Option<String> {
        self.connection.get_connection_error()
    }

    pub fn get_timeout(&self) -> Micros {
        self.connection.get_timeout()
    }

    /// Returns the round trip to the farthest shard. It is 0 until a late answer has caused a measurement.
    pub fn get_max_round_trip(&self) -> Micros {
        self.connection.get_max_round_trip()
    }

    pub fn get_invalid_reply_counts(&self) -> BTreeMap<ValidatorId, u64> {
        self.connection.get_invalid_reply_counts()
    }

    pub fn id_clock(&self) -> &IdClock {
        &self.id_clock
    }

    /// Prefer [`Self::create_sender_request_id`], which is also right if only some shards' ledger times are ahead.
    pub fn create_request_id(&self) -> RequestId {
        RequestId::new(self.id_clock.get_id_time_ms(None, read_wall_clock() / 1000), rand::random())
    }

    pub fn create_sender_request_id(&self, sender: AccountId) -> RequestId {
        RequestId::new(self.id_clock.get_id_time_ms(Some(sender), read_wall_clock() / 1000), rand::random())
    }

    /// Reads the ledger time of the shard of `sender`, or of all shards, so that even a first request has a usable id.
    /// It blocks for at most `max_wait`. Ids for a shard that does not answer keep following the wall clock. Returns false if
    /// `max_wait` has ended a read.
    pub fn synchronize_id_clock(&self, sender: Option<AccountId>, max_wait: Duration) -> bool {
        let started_at = Instant::now();
        let list_shards = || -> Vec<ShardId> {
            sender.map_or_else(
                || self.network.live_shards().collect(),
                |sender| vec![self.id_clock.get_owner(sender)],
            )
        };
        let (mut read_shards, mut is_complete) = (Vec::new(), true);
        // The first answers may show that the account has moved.
        while read_shards != list_shards() {
            read_shards = list_shards();
            let start_reads = |shard: &ShardId| {
                [Query::Header, Query::Ownership, Query::INHERITED_TIMES]
                    .map(|query| self.read_shard(*shard, query))
            };
            let mut reads: Vec<_> = read_shards.iter().flat_map(start_reads).collect();
            let mut map_reads = Vec::new();
            while !reads.is_empty() && started_at.elapsed() < max_wait && read_shards == list_shards() {
                std::thread::sleep(POLL_INTERVAL);
                reads.retain_mut(|read| read.try_take().is_none());
                // The account may have left a shard that is silent now.
                if map_reads.is_empty() && started_at.elapsed() >= max_wait / 3 {
                    let other_shards = self.network.shards().filter(|shard| !read_shards.contains(shard));
                    map_reads.extend(other_shards.map(|shard| self.read_shard(shard, Query::Ownership)));
                }
            }
            is_complete = reads.is_empty();
        }
        is_complete
    }

    /// Signs `operation` under a new id, without an expiry. To retry, submit the result again; never sign again.
    pub fn sign(&self, account: AccountId, secret_key: &SecretKey, operation: Operation) -> SignedRequest {
        let key = RequestKey { account, id: self.create_sender_request_id(account) };
        Request { key, expires_at_ms: None, reference: None, operation }.sign(&self.network, secret_key)
    }

    fn create_guard(&self) -> Arc<CallGuard> {
        Arc::new(CallGuard::new(self.connection.clone()))
    }

    fn start_call<T: Send + 'static>(
        &self,
        start: impl FnOnce(&mut ClientCore, Micros) -> Result<CallId, ClientError> + Send + 'static,
        extract: impl Fn(ClientEvent) -> Option<Result<T, ClientError>> + Send + 'static,
        needs_deadline: bool,
    ) -> Pending<T> {
        let (promise, pending) = Pending::new(self.create_guard());
        let mut promise = Some(promise);
        let handler = move |event: Result<ClientEvent, ClientError>| {
            if let Some(result) = event.map_or_else(|error| Some(Err(error)), &extract) {
                resolve(&mut promise, result);
            }
        };
        pending.get_guard().start(Box::new(start), Box::new(handler), needs_deadline);
        pending
    }

    /// Resolves to the final outcome.
    pub fn submit(&self, request: SignedRequest) -> Pending<Outcome> {
        self.start_call(|core, now| core.submit(request, now), extract_result!(Finished), false)
    }

    /// Resolves first to the first certified entry, which may be final, and second to the final outcome.
    pub fn submit_with_saved(&self, request: SignedRequest) -> (Pending<Outcome>, Pending<Outcome>) {
        let [saved, _, finished] = self.submit_in_stages(request, false);
        (saved, finished)
    }

    /// Resolves first to the seller's entry with the seats of a purchase, or else to the final outcome, and second to
    /// the final outcome.
    pub fn submit_with_allocation(&self, request: SignedRequest) -> (Pending<Outcome>, Pending<Outcome>) {
        let [_, allocated, finished] = self.submit_in_stages(request, true);
        (allocated, finished)
    }

    /// Resolves to the first certified entry, to the seller's entry if `awaits_allocation`, and to the final outcome. A
    /// stage that is skipped gets the result of the next one.
    pub fn submit_in_stages(&self, request: SignedRequest, awaits_allocation: bool) -> [Pending<Outcome>; 3] {
        self.submit_with_queue_timeout(request, awaits_allocation, Micros::MAX)
    }

    /// Like [`Self::submit_in_stages`], for a caller that waits for less than the client's timeout. After `queue_timeout`,
    /// the call ends if it still waits in a send queue. See [`ClientCore::set_queue_deadline`].
    pub fn submit_with_queue_timeout(
        &self,
        request: SignedRequest,
        awaits_allocation: bool,
        queue_timeout: Micros,
    ) -> [Pending<Outcome>; 3] {
        let (guard, mut promises) = (self.create_guard(), [None, None, None]);
        let stages = promises.each_mut().map(|stage_promise| {
            let (promise, pending) = Pending::new(guard.clone());
            *stage_promise = Some(promise);
            pending
        });
        let handler = move |event: Result<ClientEvent, ClientError>| {
            let (stage_index, result) = match event {
                Ok(ClientEvent::Saved { outcome, .. }) => (0, Ok(outcome)),
                Ok(ClientEvent::Allocated { outcome, .. }) => (1, Ok(outcome)),
                Ok(ClientEvent::Finished { result, .. }) => (2, result),
                Ok(_) => return,
                Err(error) => (2, Err(error)),
            };
            promises[..=stage_index].iter_mut().for_each(|promise| resolve(promise, result.clone()));
        };
        let submit = if awaits_allocation { ClientCore::submit_with_allocation } else { ClientCore::submit };
        let start = move |core: &mut ClientCore, now: Micros| {
            submit(core, request, now)
                .inspect(|call| core.set_queue_deadline(*call, now.saturating_add(queue_timeout)))
        };
        guard.start(Box::new(start), Box::new(handler), false);
        stages
    }

    pub fn read(&self, query: Query) -> Pending<ReadResult> {
        self.start_call(|core, now| core.read(query, now), extract_result!(Read), false)
    }

    pub fn read_shard(&self, shard: ShardId, query: Query) -> Pending<ReadResult> {
        self.start_call(move |core, now| core.read_shard(shard, query, now), extract_result!(Read), false)
    }

    pub fn read_at(&self, shard: ShardId, height: Height, query: Query) -> Pending<ReadResult> {
        self.start_call(
            move |core, now| core.read_at(shard, height, query, now),
            extract_result!(Read),
            false,
        )
    }

    /// Reads `query`, and resolves to what `extract` takes from the answer of the matching variant.
    pub fn read_with<T: Send + 'static>(&self, query: Query, extract: fn(Answer) -> Option<T>) -> Pending<T> {
        let convert = move |read: ReadResult| {
            let describe =
                || ClientError::InvalidArgument("the answer is not of the expected variant".to_owned());
            extract(read.answer).ok_or_else(describe)
        };
        let extract_read = extract_result!(Read);
        let extract = move |event| extract_read(event).map(|result: Result<_, _>| result.and_then(convert));
        self.start_call(|core, now| core.read(query, now), extract, false)
    }

    pub fn get_account(&self, account: AccountId) -> Pending<Option<Account>> {
        self.read_with(Query::Account(account), |answer| match answer {
            Answer::Account(account) => Some(account),
            _ => None,
        })
    }

    pub fn get_control_view(&self) -> Pending<ControlView> {
        self.read_with(Query::Control, |answer| match answer {
            Answer::Control(view) => Some(*view),
            _ => None,
        })
    }

    pub fn look_up(&self, key: RequestKey) -> Pending<Option<RequestRecord>> {
        self.start_call(move |core, now| core.look_up(key, now), extract_result!(LookedUp), false)
    }

    pub fn prove(&self, key: RequestKey) -> Pending<Outcome> {
        self.start_call(move |core, now| core.prove(key, now), extract_result!(Finished), false)
    }

    pub fn submit_plan(&self, plan: SignedPlan) -> Pending<PlanVerdict> {
        self.start_call(|core, now| core.submit_plan(plan, now), extract_result!(PlanDecided), false)
    }

    /// Resolves to one or more verified blocks from `first_height`. It waits for that block until the timeout.
    pub fn get_blocks(&self, shard: ShardId, first_height: Height) -> Pending<Vec<CertifiedBlock>> {
        self.start_call(
            move |core, now| core.follow_blocks(shard, first_height, now),
            extract_result!(Blocks),
            true,
        )
    }

    /// Asks `shard` for a block, unless its ledger time has reached `min_time_ms` or its clocks have not. Nothing answers or
    /// resends it, and the block may have an earlier time.
    pub fn request_tick(&self, shard: ShardId, min_time_ms: u64) {
        self.connection.request_tick(shard, min_time_ms);
    }

    /// Resolves to what [`mojave_types::OutcomeProof::verify_with_path`] needs for a block from before the newest restore.
    pub fn get_header_path(&self, shard: ShardId, height: Height) -> Pending<mojave_types::HeaderPath> {
        self.start_call(
            move |core, now| core.get_header_path(shard, height, now),
            extract_result!(HeaderPath),
            true,
        )
    }

    /// Resolves to the unverified [`mojave_types::ServerMessage::AdditionSignatures`] of `validator`.
    pub fn get_addition_signatures(&self, validator: ValidatorId) -> Pending<Vec<mojave_crypto::Signature>> {
        self.start_call(
            move |core, now| core.get_addition_signatures(validator, now),
            extract_result!(AdditionSignatures),
            true,
        )
    }

    pub fn get_validator_status(&self, validator: ValidatorId) -> Pending<ValidatorStatus> {
        let extract_status = extract_result!(ValidatorStatus);
        let extract =
            move |event| extract_status(event).map(|result: Result<Box<_>, _>| result.map(|status| *status));
        self.start_call(move |core, now| core.get_validator_status(validator, now), extract, false)
    }
}
