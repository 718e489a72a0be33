//! Reads pages from this validator's disk. Its own look-ups and those of its peers share the reads in a fair queue.

use mojave_flow::{FairClass, FairQueue};
use mojave_types::ValidatorId;
use mojave_types::volume::{ProvenPages, SharedVolumeStore};

use crate::file::{Extent, read_pages};
use crate::message::PageRequest;
use crate::output::{JobResult, Outbox};

/// A job takes no further request from this cost on. A page costs 1, and an index node a whole job.
const JOB_COST: u64 = 64;
const MAX_QUEUED_BYTES: usize = 4096 * size_of::<PageRequest>();
/// The share of this validator's own clients, relative to that of one peer.
const OWN_WEIGHT: u32 = 8;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Requester {
    Own,
    Peer(ValidatorId),
}

impl FairClass for Requester {
    fn get_weight(&self) -> u32 {
        if *self == Self::Own { OWN_WEIGHT } else { 1 }
    }
}

/// `proof` is `None` if the volume is missing or damaged.
pub(crate) struct PageRead {
    pub requester: Requester,
    pub request: PageRequest,
    pub proof: Option<ProvenPages>,
}

pub(crate) struct Server {
    store: SharedVolumeStore,
    queue: FairQueue<Requester, PageRequest>,
    /// One job runs at a time, so that the queue decides the order.
    is_busy: bool,
}

fn get_cost(request: &PageRequest) -> u64 {
    match request.extent {
        Extent::Page => 1,
        Extent::Node => JOB_COST,
    }
}

impl Server {
    pub fn new(store: SharedVolumeStore) -> Self {
        Self { store, queue: FairQueue::new(1, MAX_QUEUED_BYTES), is_busy: false }
    }

    /// Returns the requests that were dropped to make room.
    pub fn push(&mut self, requester: Requester, request: PageRequest) -> Vec<(Requester, PageRequest)> {
        self.queue.push(requester, request, size_of::<PageRequest>(), get_cost(&request))
    }

    pub fn poll(&mut self, outbox: &mut Outbox) {
        if self.is_busy || self.queue.is_empty() {
            return;
        }
        let (mut requests, mut cost) = (Vec::new(), 0);
        while cost < JOB_COST
            && let Some((requester, request)) = self.queue.pop()
        {
            cost += get_cost(&request);
            requests.push((requester, request));
        }
        self.is_busy = true;
        let store = self.store.clone();
        outbox.run(move || {
            let read_request = |(requester, request): (Requester, PageRequest)| {
                let proof = read_pages(&*store, &request.root, request.key, request.extent);
                PageRead { requester, request, proof }
            };
            JobResult::Read(requests.into_iter().map(read_request).collect())
        });
    }

    pub fn finish_job(&mut self) {
        self.is_busy = false;
    }
}
