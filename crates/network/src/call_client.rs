//! Blocking calls to validators' addresses from any number of threads.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use mojave_types::{Lane, ValidatorId};

use crate::{ConnectionError, Endpoint, Event, Peer, Waker};

const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);

struct Call<Key, Reply> {
    to: ValidatorId,
    key: Key,
    frame: Vec<u8>,
    deadline: Instant,
    replies: Sender<(ValidatorId, Reply)>,
}

/// A thread owns the endpoint until this is dropped. A `Key` pairs a reply with its request.
pub struct CallClient<Key, Reply> {
    calls: Sender<Call<Key, Reply>>,
    waker: Waker,
    foreign_ids: Arc<Mutex<BTreeSet<ValidatorId>>>,
}

fn run_calls<Key: Ord, Reply>(
    mut endpoint: Endpoint,
    calls: &Receiver<Call<Key, Reply>>,
    foreign_ids: &Mutex<BTreeSet<ValidatorId>>,
    min_wire_version: u16,
    decode_reply: fn(&[u8]) -> Option<(Key, Reply)>,
) -> io::Result<()> {
    let (mut unsent, mut pending) = (Vec::new(), BTreeMap::new());
    loop {
        loop {
            match calls.try_recv() {
                Ok(call) => unsent.push(call),
                Err(TryRecvError::Empty) => break,
                Err(TryRecvError::Disconnected) => return Ok(()),
            }
        }
        let now = Instant::now();
        pending.retain(|_, (deadline, _)| *deadline > now);
        for call in std::mem::take(&mut unsent).into_iter().filter(|call| call.deadline > now) {
            endpoint.connect(call.to, Lane::Data);
            let mut foreign_ids = foreign_ids.lock().unwrap_or_else(PoisonError::into_inner);
            match endpoint.get_last_error(call.to, Lane::Data) {
                Some(ConnectionError::WrongNetwork(_)) => foreign_ids.insert(call.to),
                _ => foreign_ids.remove(&call.to),
            };
            match endpoint.get_wire_version(Peer::Validator(call.to), Lane::Data) {
                Some(version) if version >= min_wire_version => {
                    endpoint.send(Peer::Validator(call.to), Lane::Data, &call.frame);
                    pending.insert((call.to, call.key), (call.deadline, call.replies));
                }
                None if endpoint.get_last_error(call.to, Lane::Data).is_none() => unsent.push(call),
                _ => {}
            }
        }
        endpoint.flush();
        endpoint.poll(Some(MAX_POLL_INTERVAL), &mut |event| match event {
            Event::Frame { from: Peer::Validator(from), bytes } => {
                if let Some((key, reply)) = decode_reply(bytes)
                    && let Some((_, replies)) = pending.remove(&(from, key))
                {
                    _ = replies.send((from, reply));
                }
            }
            Event::Disconnected(Peer::Validator(id)) | Event::Refused(id) => {
                pending.retain(|(to, _), _| *to != id)
            }
            _ => {}
        })?;
    }
}

impl<Key: Clone + Ord + Send + 'static, Reply: Send + 'static> CallClient<Key, Reply> {
    /// It sends nothing to a peer below `min_wire_version`.
    pub fn start(
        endpoint: Endpoint,
        min_wire_version: u16,
        decode_reply: fn(&[u8]) -> Option<(Key, Reply)>,
    ) -> io::Result<Self> {
        let ((calls, receiver), waker) = (mpsc::channel(), endpoint.get_waker());
        let foreign_ids = Arc::new(Mutex::default());
        let shared_ids = foreign_ids.clone();
        let run = move || {
            let result = run_calls(endpoint, &receiver, &shared_ids, min_wire_version, decode_reply);
            result.unwrap_or_else(|error| tracing::error!("cannot poll the sockets: {error}"));
        };
        std::thread::Builder::new().name("calls".into()).spawn(run)?;
        Ok(Self { calls, waker, foreign_ids })
    }

    /// Returns the validators at whose addresses the last call has found another network or an incompatible release.
    pub fn list_foreign_validators(&self) -> BTreeSet<ValidatorId> {
        self.foreign_ids.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Sends each request, and passes to `replies` what arrives within `timeout`. A call with the validator and the key of an
    /// earlier one takes over its reply.
    pub fn send_calls(
        &self,
        requests: impl IntoIterator<Item = (ValidatorId, Key, Vec<u8>)>,
        timeout: Duration,
        replies: &Sender<(ValidatorId, Reply)>,
    ) {
        let deadline = Instant::now() + timeout;
        for (to, key, frame) in requests {
            _ = self.calls.send(Call { to, key, frame, deadline, replies: replies.clone() });
        }
        self.waker.wake();
    }

    /// Sends each request, and iterates over the replies as they arrive. It ends after `timeout`, or once each call has
    /// been answered or has lost its connection.
    pub fn call_all(
        &self,
        requests: impl IntoIterator<Item = (ValidatorId, Key, Vec<u8>)>,
        timeout: Duration,
    ) -> impl Iterator<Item = (ValidatorId, Reply)> {
        let ((replies, receiver), deadline) = (mpsc::channel(), Instant::now() + timeout);
        self.send_calls(requests, timeout, &replies);
        std::iter::from_fn(move || {
            receiver.recv_timeout(deadline.saturating_duration_since(Instant::now())).ok()
        })
    }
}
