//! The work that a client can queue, and the classes that are charged for it.

use std::ops::RangeInclusive;

use mojave_execution::StoreReads;
use mojave_flow::FairClass;
use mojave_types::{ClientId, Height, Item, Query, RequestKey};

use super::watches::Watch;

/// The limits of a queue. The weight of a point read or a watch is 1.
pub(super) const MAX_CLIENT_WEIGHT: usize = 1 << 15;
pub(super) const MAX_WEIGHT: usize = 1 << 20;
const MESSAGE_WEIGHT: usize = 16;
const SCAN_WEIGHT: usize = 256;
const ROW_BYTES_PER_WEIGHT: usize = 64;
/// The quanta per turn of all clients together, which sets how often a backlog wakes the thread.
const QUANTA_PER_TURN: u32 = 10;

/// Credentials divide a resource, and the connections of each divide its share.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum ClientClass {
    All,
    Client(ClientId),
}

impl FairClass for ClientClass {
    fn get_parent(&self) -> Option<Self> {
        match self {
            Self::All => None,
            Self::Client(client) => Some(client.get_parent().map_or(Self::All, Self::Client)),
        }
    }

    fn get_weight(&self) -> u32 {
        if *self == Self::All { QUANTA_PER_TURN } else { 1 }
    }
}

pub(crate) enum ClientQuery {
    Watch(RequestKey, Watch),
    Read {
        id: u64,
        height: Height,
        queries: Vec<Query>,
    },
    ReadFrom {
        id: u64,
        height: Height,
        height_count: u32,
        queries: Vec<Query>,
    },
    Blocks {
        id: u64,
        height: Height,
    },
    Status {
        id: u64,
    },
    AdditionSignatures {
        id: u64,
    },
    Backlog,
    Volumes,
    /// A plan or a proposal, whose signatures are not verified yet.
    ControlItem(Box<Item>),
    /// A watch or a read, with the rows that a job has read for it.
    Resumed(Box<Self>, StoreReads),
}

/// Reads and block requests are numbered independently.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum QueryId {
    ReadFrom(u64),
    Read(u64),
    Blocks(Height, u64),
}

impl QueryId {
    pub fn get_client_range(client: ClientId) -> RangeInclusive<(ClientId, Self)> {
        (client, Self::ReadFrom(0))..=(client, Self::Blocks(Height(u64::MAX), u64::MAX))
    }
}

impl ClientQuery {
    /// Returns its share of the capacity of the queue.
    pub fn get_weight(&self) -> usize {
        match self {
            Self::Watch(..) => 1,
            Self::Read { queries, .. } | Self::ReadFrom { queries, .. } => {
                let weights =
                    queries.iter().map(|query| if query.get_weight() == 1 { 1 } else { SCAN_WEIGHT });
                MESSAGE_WEIGHT + weights.sum::<usize>()
            }
            Self::Resumed(query, reads) => query.get_weight() + reads.get_size_bytes() / ROW_BYTES_PER_WEIGHT,
            Self::Blocks { .. } | Self::AdditionSignatures { .. } => SCAN_WEIGHT,
            Self::ControlItem(item) => MESSAGE_WEIGHT + borsh::object_length(item).unwrap_or(0),
            Self::Status { .. } | Self::Backlog | Self::Volumes => MESSAGE_WEIGHT,
        }
    }

    /// Returns the memory of its queries.
    pub fn get_heap_bytes(&self) -> usize {
        let (Self::Read { queries, .. } | Self::ReadFrom { queries, .. }) = self else { return 0 };
        size_of_val(queries.as_slice())
    }

    /// Returns its id and the height that must be certified before it is served, if there is one.
    pub(super) fn get_precondition(&self) -> Option<(QueryId, Height)> {
        match *self {
            Self::Read { id, height, .. } => Some((QueryId::Read(id), height)),
            Self::ReadFrom { id, height, .. } => Some((QueryId::ReadFrom(id), height)),
            Self::Blocks { id, height } => Some((QueryId::Blocks(height, id), height)),
            Self::Resumed(ref query, _) => query.get_precondition(),
            Self::Watch(..)
            | Self::Status { .. }
            | Self::AdditionSignatures { .. }
            | Self::Backlog
            | Self::Volumes
            | Self::ControlItem(_) => None,
        }
    }
}
