//! Host name resolution off the event loop.

use std::collections::VecDeque;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::mpsc;

use crate::sockets::Waker;

/// Several, so that one unresponsive name server does not delay every other lookup.
const MAX_LOOKUP_THREADS: usize = 8;

type Lookup<K> = (K, io::Result<Vec<SocketAddr>>);

/// The caller bounds the queue by starting at most one lookup per key.
pub(crate) struct Resolver<K> {
    queue: VecDeque<(K, String)>,
    running_count: usize,
    sender: mpsc::Sender<Lookup<K>>,
    receiver: mpsc::Receiver<Lookup<K>>,
    waker: Waker,
}

impl<K: Copy + Send + 'static> Resolver<K> {
    pub fn new(waker: Waker) -> Self {
        let (sender, receiver) = mpsc::channel();
        Self { queue: VecDeque::new(), running_count: 0, sender, receiver, waker }
    }

    pub fn start_lookup(&mut self, key: K, address: String) {
        self.queue.push_back((key, address));
        self.spawn_lookups();
    }

    /// Returns one finished lookup. IPv4 addresses come first.
    pub fn take_result(&mut self) -> Option<Lookup<K>> {
        if self.running_count == 0 {
            return None;
        }
        let result = self.receiver.try_recv().ok()?;
        self.running_count -= 1;
        self.spawn_lookups();
        Some(result)
    }

    fn spawn_lookups(&mut self) {
        while self.running_count < MAX_LOOKUP_THREADS
            && let Some((key, address)) = self.queue.pop_front()
        {
            self.running_count += 1;
            let (sender, waker) = (self.sender.clone(), self.waker.clone());
            // A send fails only when the endpoint was dropped.
            let report = move |result| {
                sender.send((key, result)).ok();
                waker.wake();
            };
            let report_from_thread = report.clone();
            let thread = std::thread::Builder::new().name("resolver".to_owned());
            if let Err(error) = thread.spawn(move || report_from_thread(resolve_address(&address))) {
                report(Err(error));
            }
        }
    }
}

fn resolve_address(address: &str) -> io::Result<Vec<SocketAddr>> {
    let mut addresses: Vec<_> = address.to_socket_addrs()?.collect();
    addresses.sort_by_key(SocketAddr::is_ipv6);
    if addresses.is_empty() { Err(io::Error::other("it has no address")) } else { Ok(addresses) }
}
