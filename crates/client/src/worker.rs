//! The background thread of a [`crate::Client`], and the queue through which handles reach it.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use foldhash::HashMap;
use mojave_network::Waker;
use mojave_types::{CredentialError, Micros, ShardId, ValidatorId};

use crate::{CallId, ClientCore, ClientError, ClientEvent, Driver};

/// Starts a call on the core.
pub type Starter = Box<dyn FnOnce(&mut ClientCore, Micros) -> Result<CallId, ClientError> + Send>;
/// Receives the events of a call, or the error with which it failed outside the core.
pub type Handler = Box<dyn FnMut(Result<ClientEvent, ClientError>) + Send>;

const MAX_IDLE_WAIT: Duration = Duration::from_secs(60);
/// With this many calls in progress, turns start at least `MIN_TURN_INTERVAL` apart, so that one wake-up and one write
/// serve several calls. See `journal/decisions/gateway-single-writes.md`.
const MIN_PACED_CALL_COUNT: usize = 32;
const MIN_TURN_INTERVAL: Micros = 1000;

/// What the thread and the handles know about one call.
pub struct CallState {
    /// The call's id plus 1, or 0 before it has started.
    id: AtomicU64,
    is_finished: AtomicBool,
}

enum Command {
    Start { state: Arc<CallState>, start: Starter, handler: Handler, needs_deadline: bool },
    Cancel(Arc<CallState>),
    Broadcast { shard: ShardId, frame: Vec<u8> },
    RequestTick { shard: ShardId, min_time_ms: u64 },
}

#[derive(Default)]
struct Inbox {
    commands: Vec<Command>,
    is_closed: bool,
    connection_error: Option<String>,
    timeout: Micros,
    max_round_trip: Micros,
    invalid_reply_counts: BTreeMap<ValidatorId, u64>,
}

/// The handles' end of the queue. Dropping it stops the thread.
pub struct Connection {
    inbox: Arc<Mutex<Inbox>>,
    waker: Waker,
    max_in_flight: usize,
}

/// Cancels its call when it is dropped, and keeps the thread running until then.
pub struct CallGuard {
    state: Arc<CallState>,
    connection: Arc<Connection>,
}

fn lock(inbox: &Mutex<Inbox>) -> MutexGuard<'_, Inbox> {
    inbox.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Connection {
    pub fn spawn(driver: Driver, max_in_flight: usize) -> std::io::Result<Self> {
        let (inbox, waker) = (Arc::<Mutex<Inbox>>::default(), driver.get_waker());
        let mut worker = Worker {
            driver,
            inbox: inbox.clone(),
            published: (0, 0, 0),
            calls: HashMap::default(),
            start_times: BTreeMap::new(),
            refusals: Vec::new(),
        };
        worker.publish_measurements();
        std::thread::Builder::new().name("mojave-client".to_owned()).spawn(move || worker.run())?;
        Ok(Self { inbox, waker, max_in_flight })
    }

    pub fn get_connection_error(&self) -> Option<String> {
        lock(&self.inbox).connection_error.clone()
    }

    pub fn get_timeout(&self) -> Micros {
        lock(&self.inbox).timeout
    }

    pub fn get_max_round_trip(&self) -> Micros {
        lock(&self.inbox).max_round_trip
    }

    pub fn get_invalid_reply_counts(&self) -> BTreeMap<ValidatorId, u64> {
        lock(&self.inbox).invalid_reply_counts.clone()
    }

    pub fn request_tick(&self, shard: ShardId, min_time_ms: u64) {
        self.push(Command::RequestTick { shard, min_time_ms });
    }

    pub fn broadcast_frame(&self, shard: ShardId, frame: Vec<u8>) {
        self.push(Command::Broadcast { shard, frame });
    }

    fn push(&self, command: Command) {
        let mut inbox = lock(&self.inbox);
        match command {
            _ if inbox.is_closed => {}
            Command::Start { mut handler, .. } if inbox.commands.len() >= self.max_in_flight => {
                drop(inbox);
                handler(Err(ClientError::TooManyCalls { limit: self.max_in_flight }));
            }
            command => {
                inbox.commands.push(command);
                if inbox.commands.len() == 1 {
                    self.waker.wake();
                }
            }
        }
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        lock(&self.inbox).is_closed = true;
        self.waker.wake();
    }
}

impl CallGuard {
    pub fn new(connection: Arc<Connection>) -> Self {
        let state = Arc::new(CallState { id: AtomicU64::new(0), is_finished: AtomicBool::new(false) });
        Self { state, connection }
    }

    /// `needs_deadline` is for a call that the core never times out.
    pub fn start(&self, start: Starter, handler: Handler, needs_deadline: bool) {
        self.connection.push(Command::Start { state: self.state.clone(), start, handler, needs_deadline });
    }
}

impl Drop for CallGuard {
    fn drop(&mut self) {
        if !self.state.is_finished.load(Ordering::Relaxed) {
            self.connection.push(Command::Cancel(self.state.clone()));
        }
    }
}

/// Calls that fail with `cause` if they still wait for `shard` at their deadline.
struct CredentialRefusal {
    shard: ShardId,
    cause: CredentialError,
    calls: Vec<CallId>,
    awaits_routes: bool,
}

impl CredentialRefusal {
    fn get_deadline(&self, core: &ClientCore) -> Micros {
        if self.awaits_routes { core.get_rerouting_deadline(self.shard) } else { 0 }
    }
}

struct Worker {
    driver: Driver,
    inbox: Arc<Mutex<Inbox>>,
    /// The timeout, the round trip and the total of invalid replies that `inbox` shows.
    published: (Micros, Micros, u64),
    calls: HashMap<CallId, (Arc<CallState>, Handler)>,
    /// The calls that need a deadline. Start times ascend with the id.
    start_times: BTreeMap<CallId, Micros>,
    refusals: Vec<CredentialRefusal>,
}

impl Worker {
    fn run(mut self) {
        while let Some(commands) = self.take_commands() {
            let now = self.driver.now();
            commands.into_iter().for_each(|command| self.apply_command(command, now));
            while let Some((call, _)) = self.get_first_deadline().filter(|(_, deadline)| *deadline <= now) {
                self.finish(call, Some(Err(ClientError::Timeout { last_refusal: None })));
            }
            let deadline_wait = (self.refusals.iter().map(|refusal| refusal.get_deadline(&self.driver.core)))
                .chain(self.get_first_deadline().map(|(_, deadline)| deadline))
                .min()
                .map(|deadline| Duration::from_micros(deadline.saturating_sub(now)));
            if let Err(error) =
                self.driver.run_once(deadline_wait.unwrap_or(MAX_IDLE_WAIT).min(MAX_IDLE_WAIT))
            {
                lock(&self.inbox).connection_error = Some(format!("cannot poll the sockets: {error}"));
                break;
            }
            if let Some(error) = self.driver.take_connection_error() {
                lock(&self.inbox).connection_error = Some(error);
            }
            self.publish_measurements();
            while let Some(event) = self.driver.core.next_event() {
                if !matches!(event, ClientEvent::Saved { .. } | ClientEvent::Allocated { .. }) {
                    self.finish(event.call(), Some(Ok(event)));
                } else if let Some((_, handler)) = self.calls.get_mut(&event.call()) {
                    handler(Ok(event));
                }
            }
            self.fail_refused_calls();
            self.fail_unverifiable_calls();
            if self.calls.len() >= MIN_PACED_CALL_COUNT {
                let pause =
                    (now + MIN_TURN_INTERVAL).saturating_sub(self.driver.now()).min(MIN_TURN_INTERVAL);
                std::thread::sleep(Duration::from_micros(pause));
            }
        }
        // Dropping the handlers fails their calls with `ClientError::Stopped`.
        lock(&self.inbox).is_closed = true;
        let commands = std::mem::take(&mut lock(&self.inbox).commands);
        drop(commands);
    }

    /// A refusing shard cannot report that an account has left it, so routed calls first await a route refresh.
    fn fail_refused_calls(&mut self) {
        for (shard, cause) in self.driver.take_credential_refusals() {
            let core = &mut self.driver.core;
            let calls = self.calls.keys().copied().filter(|call| core.is_waiting_for(*call, shard));
            let (routed_calls, calls): (Vec<_>, Vec<_>) = calls.partition(|call| core.is_routed(*call));
            self.refusals.push(CredentialRefusal { shard, cause, calls, awaits_routes: false });
            if !routed_calls.is_empty() {
                core.start_rerouting(shard);
                self.refusals.push(CredentialRefusal {
                    shard,
                    cause,
                    calls: routed_calls,
                    awaits_routes: true,
                });
            }
            core.record_credential_refusal(shard);
        }
        let (core, now) = (&self.driver.core, self.driver.now());
        let due: Vec<_> = self.refusals.extract_if(.., |refusal| refusal.get_deadline(core) <= now).collect();
        for CredentialRefusal { shard, cause, calls, .. } in due {
            for call in calls {
                let core = &mut self.driver.core;
                if core.is_waiting_for(call, shard) && !core.redirect_submission(call, shard) {
                    core.cancel(call);
                    self.finish(call, Some(Err(ClientError::CredentialRefused(cause))));
                }
            }
        }
    }

    /// Fails the calls that wait for a shard whose committee is not in genesis.
    fn fail_unverifiable_calls(&mut self) {
        for shard in self.driver.core.network().shards() {
            let core = &self.driver.core;
            let Some(generation) = core.find_unknown_generation(shard) else { continue };
            for call in
                Vec::from_iter(self.calls.keys().copied().filter(|call| core.is_waiting_for(*call, shard)))
            {
                self.driver.core.cancel(call);
                self.finish(call, Some(Err(ClientError::UnknownCommittee { generation })));
            }
        }
    }

    fn get_first_deadline(&self) -> Option<(CallId, Micros)> {
        let (call, started_at) = self.start_times.first_key_value()?;
        Some((*call, started_at.saturating_add(self.driver.core.get_timeout())))
    }

    fn publish_measurements(&mut self) {
        let core = &self.driver.core;
        let current = (core.get_timeout(), core.get_max_round_trip(), core.get_counters().invalid_replies);
        if std::mem::replace(&mut self.published, current) != current {
            let mut inbox = lock(&self.inbox);
            (inbox.timeout, inbox.max_round_trip, inbox.invalid_reply_counts) =
                (current.0, current.1, core.get_invalid_reply_counts().clone());
        }
    }

    fn take_commands(&self) -> Option<Vec<Command>> {
        let mut inbox = lock(&self.inbox);
        (!inbox.is_closed).then(|| std::mem::take(&mut inbox.commands))
    }

    fn apply_command(&mut self, command: Command, now: Micros) {
        match command {
            Command::Start { state, start, mut handler, needs_deadline } => {
                match start(&mut self.driver.core, now) {
                    Ok(call) => {
                        state.id.store(call.0 + 1, Ordering::Relaxed);
                        self.calls.insert(call, (state, handler));
                        if needs_deadline {
                            self.start_times.insert(call, now);
                        }
                    }
                    Err(error) => handler(Err(error)),
                }
            }
            Command::RequestTick { shard, min_time_ms } => self.driver.request_tick(shard, min_time_ms),
            Command::Broadcast { shard, frame } => {
                let validators = self.driver.core.network().validators().filter(|id| id.shard == shard);
                validators.for_each(|id| self.driver.core.send_raw(id, &frame));
            }
            Command::Cancel(state) => {
                if let Some(id) = state.id.load(Ordering::Relaxed).checked_sub(1) {
                    self.finish(CallId(id), None);
                }
            }
        }
    }

    /// Ends `call`, and passes `result` to its handler unless the call was cancelled.
    fn finish(&mut self, call: CallId, result: Option<Result<ClientEvent, ClientError>>) {
        let Some((state, mut handler)) = self.calls.remove(&call) else { return };
        if self.start_times.remove(&call).is_some() || result.is_none() {
            self.driver.core.cancel(call);
        }
        state.is_finished.store(true, Ordering::Relaxed);
        result.into_iter().for_each(&mut handler);
    }
}
