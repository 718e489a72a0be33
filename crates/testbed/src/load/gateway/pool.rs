//! One thread's connections to all gateways.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use bytes::Bytes;
use http::uri::{Authority, PathAndQuery, Scheme};
use http::{HeaderMap, HeaderValue, Method, Request, Uri, header};
use mojave_types::Micros;
use tokio::runtime::Runtime;

use super::connection::Connection;

/// After a failure, a gateway gets no call for this long.
const FAILURE_BACKOFF: Micros = 250_000;
/// A gateway answers within its default `timeout_ms` of 10 s, so a call without a response for this long has failed.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(12);
/// A gateway's limit for one connection.
const MAX_CALLS_PER_GATEWAY: usize = 16_384;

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
    authority: Authority,
    connection: Arc<Connection>,
    call_count: usize,
    avoided_until: Micros,
}

/// A key of `ConnectionPool::calls`, the call's connection, and its response unless it failed.
type Response = (usize, Arc<Connection>, Option<http::Response<Vec<u8>>>);

/// `T` is the caller's state of one call.
pub struct ConnectionPool<T> {
    /// It runs only inside [`Self::flush`], on the caller's thread.
    runtime: Runtime,
    /// The headers that all calls share.
    headers: HeaderMap,
    gateways: Vec<Gateway>,
    /// Each call in progress, and the index of its gateway.
    calls: slab::Slab<(T, usize)>,
    next_gateway_index: usize,
    responses: (mpsc::Sender<Response>, mpsc::Receiver<Response>),
}

impl<T> ConnectionPool<T> {
    pub fn new(endpoints: &GatewayEndpoints) -> io::Result<Self> {
        let mut headers = HeaderMap::new();
        if let Some(token) = &endpoints.token {
            headers
                .insert(header::AUTHORIZATION, format!("Bearer {token}").parse().map_err(io::Error::other)?);
        }
        let create_gateway = |&address: &SocketAddr| {
            let authority = address.to_string().parse().map_err(io::Error::other)?;
            let connection = Arc::new(Connection::new(address));
            Ok(Gateway { address, authority, connection, call_count: 0, avoided_until: 0 })
        };
        Ok(Self {
            // With this interval, a yield returns only after every ready task has run.
            runtime: tokio::runtime::Builder::new_current_thread()
                .event_interval(u32::MAX)
                .enable_all()
                .build()?,
            headers,
            gateways: endpoints.addresses.iter().map(create_gateway).collect::<io::Result<_>>()?,
            calls: slab::Slab::new(),
            next_gateway_index: 0,
            responses: mpsc::channel(),
        })
    }

    /// Returns the next gateway in turn that has room for a call, and has not failed recently.
    pub fn choose_gateway(&mut self, now: Micros) -> Option<usize> {
        let count = self.gateways.len();
        let index = (0..count).map(|offset| (self.next_gateway_index + offset) % count).find(|index| {
            let gateway = &self.gateways[*index];
            gateway.avoided_until <= now && gateway.call_count < MAX_CALLS_PER_GATEWAY
        })?;
        self.next_gateway_index = index + 1;
        Some(index)
    }

    pub fn build_head(&self, gateway_index: usize, method: Method, path: PathAndQuery) -> Request<()> {
        let authority = self.gateways[gateway_index].authority.clone();
        let uri = Uri::builder().scheme(Scheme::HTTP).authority(authority).path_and_query(path);
        let mut head = Request::new(());
        *head.method_mut() = method;
        *head.uri_mut() = uri.build().expect("each part is valid");
        *head.headers_mut() = self.headers.clone();
        head
    }

    pub fn post(&mut self, gateway_index: usize, path: &'static str, body: Bytes, call: T) {
        let mut head = self.build_head(gateway_index, Method::POST, PathAndQuery::from_static(path));
        head.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static("application/json"));
        self.send_call(gateway_index, head, body, call);
    }

    /// Sends it at the next [`Self::flush`].
    pub fn send_call(&mut self, gateway_index: usize, head: Request<()>, body: Bytes, call: T) {
        let gateway = &mut self.gateways[gateway_index];
        gateway.call_count += 1;
        let key = self.calls.insert((call, gateway_index));
        let (connection, responses) = (gateway.connection.clone(), self.responses.0.clone());
        self.runtime.spawn(async move {
            let response = tokio::time::timeout(RESPONSE_TIMEOUT, connection.send_call(head, body)).await;
            drop(responses.send((key, connection, response.ok().flatten())));
        });
    }

    /// Runs the ready tasks, and then polls the sockets without waiting.
    pub fn flush(&self) {
        self.runtime.block_on(tokio::task::yield_now());
    }

    /// Returns each ended call, and its response unless it failed. It does not wait.
    pub fn poll(&mut self, now: Micros) -> Vec<(T, Option<http::Response<Vec<u8>>>)> {
        // The second one runs the tasks that the sockets have woken.
        self.flush();
        self.flush();
        let end_call = |(key, connection, response): Response| {
            let (call, gateway_index) = self.calls.remove(key);
            let gateway = &mut self.gateways[gateway_index];
            gateway.call_count -= 1;
            if response.is_none() && Arc::ptr_eq(&connection, &gateway.connection) {
                gateway.connection = Arc::new(Connection::new(gateway.address));
                gateway.avoided_until = now + FAILURE_BACKOFF;
            }
            (call, response)
        };
        self.responses.1.try_iter().map(end_call).collect()
    }
}
