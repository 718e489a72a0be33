//! One thread's connections to all gateways.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use mio::{Events, Poll, Token};
use mojave_types::Micros;
use slab::Slab;

use super::connection::Connection;

/// After a failure, a gateway gets no call for this long.
const FAILURE_BACKOFF: Micros = 250_000;
const SWEEP_INTERVAL: Micros = 1_000_000;
const EVENT_CAPACITY: usize = 4096;
const READ_BUFFER_BYTES: usize = 64 << 10;

/// Where the gateways are.
#[derive(Clone)]
pub struct GatewayEndpoints {
    pub addresses: Vec<SocketAddr>,
    token: Option<String>,
}

impl GatewayEndpoints {
    /// Takes the token from the environment, as gateways and SDKs do.
    pub fn new(addresses: Vec<SocketAddr>) -> Self {
        let tokens = std::env::var("MOJAVE_GATEWAY_TOKEN").unwrap_or_default();
        Self { addresses, token: tokens.split_whitespace().next().map(str::to_owned) }
    }
}

struct Gateway {
    address: SocketAddr,
    /// The headers that all calls share.
    headers: String,
    /// Keys of `ConnectionPool::slots`.
    idle_keys: Vec<usize>,
    open_count: usize,
    avoided_until: Micros,
}

struct Slot<T> {
    connection: Connection,
    gateway_index: usize,
    /// The call in progress, and when the connection is given up.
    call: Option<(T, Micros)>,
}

/// `T` is the caller's state of one call.
pub struct ConnectionPool<T> {
    poll: Poll,
    events: Events,
    read_buffer: Vec<u8>,
    gateways: Vec<Gateway>,
    max_count_per_gateway: usize,
    slots: Slab<Slot<T>>,
    next_gateway_index: usize,
    swept_at: Micros,
    /// Each ended call, and the body of its response unless the connection failed.
    pub ended: Vec<(T, Option<Vec<u8>>)>,
}

impl<T> ConnectionPool<T> {
    pub fn new(endpoints: &GatewayEndpoints, max_count_per_gateway: usize) -> io::Result<Self> {
        let authorization =
            endpoints.token.as_ref().map(|token| format!("Authorization: Bearer {token}\r\n"));
        let create_gateway = |address: &SocketAddr| Gateway {
            address: *address,
            headers: format!(
                "Host: {address}\r\nContent-Type: application/json\r\n{}",
                authorization.as_deref().unwrap_or_default()
            ),
            idle_keys: Vec::new(),
            open_count: 0,
            avoided_until: 0,
        };
        Ok(Self {
            poll: Poll::new()?,
            events: Events::with_capacity(EVENT_CAPACITY),
            read_buffer: vec![0; READ_BUFFER_BYTES],
            gateways: endpoints.addresses.iter().map(create_gateway).collect(),
            max_count_per_gateway,
            slots: Slab::new(),
            next_gateway_index: 0,
            swept_at: 0,
            ended: Vec::new(),
        })
    }

    /// Returns the next gateway in turn that has room for a call, and has not failed recently.
    pub fn choose_gateway(&mut self, now: Micros) -> Option<usize> {
        let count = self.gateways.len();
        let index = (0..count).map(|offset| (self.next_gateway_index + offset) % count).find(|index| {
            let gateway = &self.gateways[*index];
            gateway.avoided_until <= now
                && (!gateway.idle_keys.is_empty() || gateway.open_count < self.max_count_per_gateway)
        })?;
        self.next_gateway_index = index + 1;
        Some(index)
    }

    /// Posts `body` to `path`. The call ends by `deadline`, give or take a second.
    pub fn post(
        &mut self,
        gateway_index: usize,
        (path, body): (&str, &str),
        call: T,
        now: Micros,
        deadline: Micros,
    ) {
        let gateway = &mut self.gateways[gateway_index];
        let message = format!(
            "POST {path} HTTP/1.1\r\n{}Content-Length: {}\r\n\r\n{body}",
            gateway.headers,
            body.len()
        );
        let key = match gateway.idle_keys.pop() {
            Some(key) => key,
            None => {
                match Connection::open(gateway.address, self.poll.registry(), Token(self.slots.vacant_key()))
                {
                    Ok(connection) => {
                        gateway.open_count += 1;
                        self.slots.insert(Slot { connection, gateway_index, call: None })
                    }
                    Err(_) => {
                        gateway.avoided_until = now + FAILURE_BACKOFF;
                        return self.ended.push((call, None));
                    }
                }
            }
        };
        self.slots[key].call = Some((call, deadline));
        if self.slots[key].connection.send_call(message.into_bytes()).is_err() {
            self.close_connection(key, now);
        }
    }

    fn close_connection(&mut self, key: usize, now: Micros) {
        let slot = self.slots.remove(key);
        let gateway = &mut self.gateways[slot.gateway_index];
        gateway.open_count -= 1;
        match slot.call {
            Some((call, _)) => {
                gateway.avoided_until = now + FAILURE_BACKOFF;
                self.ended.push((call, None));
            }
            None => gateway.idle_keys.retain(|idle_key| *idle_key != key),
        }
    }

    fn serve_connection(&mut self, key: usize, is_readable: bool) -> io::Result<()> {
        let Some(slot) = self.slots.get_mut(key) else { return Ok(()) };
        slot.connection.flush()?;
        if is_readable && let Some(body) = slot.connection.receive_body(&mut self.read_buffer)? {
            let (call, _) = slot.call.take().ok_or(io::ErrorKind::InvalidData)?;
            self.gateways[slot.gateway_index].idle_keys.push(key);
            self.ended.push((call, Some(body)));
        }
        Ok(())
    }

    /// Serves the connections that are ready, without waiting.
    pub fn poll(&mut self, now: Micros) -> io::Result<()> {
        match self.poll.poll(&mut self.events, Some(Duration::ZERO)) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => return Ok(()),
            result => result?,
        }
        let ready: Vec<_> = self
            .events
            .iter()
            .map(|event| (event.token().0, event.is_readable() || event.is_error()))
            .collect();
        for (key, is_readable) in ready {
            if self.serve_connection(key, is_readable).is_err() {
                self.close_connection(key, now);
            }
        }
        if now - self.swept_at >= SWEEP_INTERVAL {
            self.swept_at = now;
            let is_overdue = |slot: &Slot<T>| slot.call.as_ref().is_some_and(|(_, deadline)| *deadline < now);
            let overdue: Vec<usize> =
                self.slots.iter().filter(|(_, slot)| is_overdue(slot)).map(|(key, _)| key).collect();
            overdue.into_iter().for_each(|key| self.close_connection(key, now));
        }
        Ok(())
    }
}
